//! The paths of card secrets. A path states how far its card has been used, so one rename binds a
//! card to a change, and the validator can erase a secret without unsealing it.
//!
//! ```text
//! cards/card-EPOCH-ID-ordinary.key  unused, and fresh only in EPOCH
//! cards/card-EPOCH-ID.key           unused, and written in EPOCH as a spare card or by release 0.3.0
//! cards/used-EPOCH-CHANGE.key       bound to the change with digest CHANGE, which starts EPOCH
//! epochs/DIGEST/card.key            has yielded the share beside it
//! used-cards/card-ID                the name to which that card was renamed
//! ```
//!
//! A restored backup brings back a card's first path, so `used-cards/` takes precedence over it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use morrow_crypto::{Digest, SigningKey};
use morrow_dkg::{CardState, MemberSecret};
use morrow_keys::{create_public_file, read_sealed_file};
use morrow_types::read_text_file;

use super::shares::{get_share_directory, list_share_directories, read_configuration};
use super::{get_share_label, list_directory};
use crate::Config;

const CARD_DIRECTORY_NAME: &str = "cards";
const USE_DIRECTORY_NAME: &str = "used-cards";
const ORDINARY_SUFFIX: &str = "-ordinary";
const ID_BYTES: usize = 8;
const FINISHED_CARD_FILE_NAME: &str = "card.key";

/// The file of a card's secret.
pub struct CardFile {
    /// Where it is.
    pub path: PathBuf,
    /// What the path states.
    pub state: CardState,
}

impl CardFile {
    /// Durably records that this unused card becomes `bound`. Fails if it already has a record.
    pub fn record_use(&self, config: &Config, bound: &Self) -> Result<()> {
        let name = bound.path.file_name().unwrap_or_default();
        create_public_file(&self.get_use_path(config), name.as_encoded_bytes())
    }

    /// Records the use of a card that an earlier release has bound or finished without a record.
    pub(super) fn record_earlier_use(&self, config: &Config) -> Result<()> {
        let (epoch, change) = match &self.state {
            CardState::Unused { .. } => return Ok(()),
            CardState::Bound { epoch, change } => (*epoch, *change),
            CardState::Finished(configuration) => (configuration.change.epoch, Digest::ZERO),
        };
        let key = self.read_secret(config, 0)?.derive_encryption_keys();
        let [unused, bound] = [
            CardState::Unused { epoch },
            CardState::Bound { epoch, change },
        ]
        .map(|state| Self {
            path: get_card_path(config, &state, &key),
            state,
        });
        if unused.get_use_path(config).exists() {
            Ok(())
        } else {
            unused.record_use(config, &bound)
        }
    }

    /// Changes `path` to that of an unused card which is not spare.
    pub fn mark_ordinary(&mut self) {
        self.path
            .set_file_name(format!("{}{ORDINARY_SUFFIX}.key", self.get_stem()));
    }

    /// Returns whether no change of a later epoch relies on this unused card.
    pub(super) fn is_ordinary(&self) -> bool {
        self.get_stem().ends_with(ORDINARY_SUFFIX) || self.has_unknown_use()
    }

    /// Returns whether this is an ordinary card of release 0.2.0, which recorded no use.
    pub fn has_unknown_use(&self) -> bool {
        let CardState::Unused { epoch } = self.state else {
            return false;
        };
        ["", "-new"]
            .iter()
            .any(|suffix| self.path.ends_with(format!("card-{epoch}{suffix}.key")))
    }

    /// Reads the identity key, which is the second line of the file.
    pub(super) fn read_identity(&self, config: &Config) -> Result<SigningKey> {
        Ok(SigningKey::from_seed(
            *self.read_secret(config, 1)?.as_bytes(),
        ))
    }

    fn read_secret(&self, config: &Config, line_index: usize) -> Result<MemberSecret> {
        let text = read_sealed_file(&self.path, config.sealing.as_ref())?;
        (text.split(|&byte| byte == b'\n').nth(line_index))
            .and_then(MemberSecret::parse_line)
            .with_context(|| format!("{} is not a card's secret", self.path.display()))
    }

    fn get_stem(&self) -> String {
        self.path
            .file_stem()
            .unwrap_or_default()
            .display()
            .to_string()
    }

    /// The names of release 0.2.0 have no id.
    fn get_use_path(&self, config: &Config) -> PathBuf {
        let (directory, stem) = (
            config.key_file.with_file_name(USE_DIRECTORY_NAME),
            self.get_stem(),
        );
        match stem.split('-').find(|field| field.len() == 2 * ID_BYTES) {
            Some(id) => directory.join(format!("card-{id}")),
            None => directory.join(stem),
        }
    }

    fn apply_recorded_use(mut self, config: &Config) -> Result<Self> {
        let path = self.get_use_path(config);
        if !matches!(path.try_exists(), Ok(false)) {
            self.state = parse_state(read_text_file(&path)?.trim().as_ref())
                .with_context(|| format!("{} does not name a used card", path.display()))?;
        }
        Ok(self)
    }

    /// Returns the label under which a file at this path is sealed.
    pub fn get_sealing_label(&self) -> String {
        match &self.state {
            CardState::Finished(configuration) => get_share_label(configuration),
            _ => self.get_stem(),
        }
    }
}

/// Returns the path of the secret of the card that has `encryption_key` and is in `state`.
pub fn get_card_path(config: &Config, state: &CardState, encryption_key: &[u8]) -> PathBuf {
    let directory = get_card_directory(config);
    match state {
        CardState::Unused { epoch } => {
            let id = hex::encode(&morrow_crypto::hash_parts(&[encryption_key]).0[..ID_BYTES]);
            directory.join(format!("card-{epoch}-{id}.key"))
        }
        CardState::Bound { epoch, change } => directory.join(format!("used-{epoch}-{change}.key")),
        CardState::Finished(configuration) => {
            get_share_directory(config, configuration).join(FINISHED_CARD_FILE_NAME)
        }
    }
}

/// Returns every card secret of the member, the finished ones last.
pub fn list_card_files(config: &Config) -> Result<Vec<CardFile>> {
    let mut files = list_unfinished_cards(config)?;
    for directory in list_share_directories(config)? {
        let path = directory.join(FINISHED_CARD_FILE_NAME);
        if path.exists()
            && let Ok(Some(configuration)) = read_configuration(&directory)
        {
            let state = CardState::Finished(configuration);
            files.push(CardFile { path, state });
        }
    }
    Ok(files)
}

pub(super) fn get_card_directory(config: &Config) -> PathBuf {
    config.key_file.with_file_name(CARD_DIRECTORY_NAME)
}

pub(super) fn list_unfinished_cards(config: &Config) -> Result<Vec<CardFile>> {
    let paths = list_directory(&get_card_directory(config))?.into_iter();
    let parse_path = |path: PathBuf| parse_state(&path).map(|state| CardFile { path, state });
    (paths.filter_map(parse_path))
        .map(|card| card.apply_recorded_use(config))
        .collect()
}

fn parse_state(path: &Path) -> Option<CardState> {
    let mut fields = path.file_name()?.to_str()?.strip_suffix(".key")?.split('-');
    let (kind, epoch) = (fields.next()?, fields.next()?.parse().ok()?);
    match kind {
        "card" => Some(CardState::Unused { epoch }),
        "used" => Some(CardState::Bound {
            epoch,
            change: fields.next()?.parse().ok()?,
        }),
        _ => None,
    }
}
