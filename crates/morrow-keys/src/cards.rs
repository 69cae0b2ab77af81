//! The secrets of a member's cards. A path names the public key and the epoch in which the card was
//! written, so the validator can erase a secret without unsealing it.
//!
//! ```text
//! cards/card-EPOCH-KEY.key
//! cards/next-card-EPOCH-KEY.key
//! ```
//!
//! Any other `card-*.key` or `used-*.key` in that directory was written for a resharing, by a release
//! up to 0.4.1.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use morrow_crypto::{PublicShare, SigningKey};
use morrow_dkg::MemberSecret;
use morrow_types::{Change, MemberId};
use zeroize::Zeroizing;

use crate::{KeyDirectory, create_sealed_file, list_directory, read_sealed_file};

const CARD_DIRECTORY_NAME: &str = "cards";
const LABEL_KEY_BYTES: usize = 8;

/// Which of a card's two secrets a file holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CardRole {
    /// For the change that the card is written for.
    Current,
    /// For a later change from which the member is absent.
    Next,
}

impl CardRole {
    /// Starts file names and sealing labels. The prefixes differ, because operators destroy the
    /// wrapping keys `card-*` after `finish`, and the next card must survive that.
    fn get_prefix(self) -> &'static str {
        match self {
            Self::Current => "card",
            Self::Next => "next-card",
        }
    }
}

/// The private keys of a card, one per line of its file.
#[derive(Clone)]
pub struct CardSecret {
    /// Decrypts the shares that ceremonies send to the card.
    pub decryption: MemberSecret,
    /// The identity key with which the member takes part in those ceremonies.
    pub identity: SigningKey,
}

/// The file of a card's secret.
pub struct CardFile {
    path: PathBuf,
    role: CardRole,
    epoch: u64,
    /// `None` for the card of a resharing.
    encryption_key: Option<PublicShare>,
}

impl CardSecret {
    /// Draws a secret for `identity`.
    pub fn generate(identity: SigningKey) -> Self {
        Self {
            decryption: MemberSecret::generate(),
            identity,
        }
    }

    /// Durably stores the secret as one of `epoch`, unless that file exists.
    pub fn save(
        &self,
        key_directory: &KeyDirectory,
        role: CardRole,
        epoch: u64,
    ) -> Result<CardFile> {
        let key = self.decryption.derive_encryption_key();
        let file = CardFile {
            path: get_card_directory(key_directory)
                .join(format!("{}-{epoch}-{key}.key", role.get_prefix())),
            role,
            epoch,
            encryption_key: Some(key),
        };
        if !file.path.exists() {
            let seed = MemberSecret::from_bytes(self.identity.to_seed().into());
            let text =
                Zeroizing::new([&self.decryption.format_line()[..], &seed.format_line()].concat());
            let label = file.get_sealing_label();
            create_sealed_file(&file.path, key_directory.sealing.as_ref(), &label, &text)?;
        }
        Ok(file)
    }
}

impl CardFile {
    fn from_path(path: PathBuf) -> Option<Self> {
        let stem = path.file_name()?.to_str()?.strip_suffix(".key")?;
        let (role, stem) = (stem.strip_prefix("next-"))
            .map_or((CardRole::Current, stem), |rest| (CardRole::Next, rest));
        let mut fields = (stem.strip_prefix("card-").or(stem.strip_prefix("used-")))?.split('-');
        Some(Self {
            epoch: fields.next()?.parse().ok()?,
            encryption_key: fields.next().and_then(|field| field.parse().ok()),
            path,
            role,
        })
    }

    /// Returns the file's path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns which secret the file holds.
    pub fn get_role(&self) -> CardRole {
        self.role
    }

    /// Returns the card's public key, or `None` for the card of a resharing.
    pub fn get_encryption_key(&self) -> Option<PublicShare> {
        self.encryption_key
    }

    /// Returns the label under which the file is sealed, which is the start of its name.
    pub fn get_sealing_label(&self) -> String {
        match self.encryption_key {
            Some(key) => format!(
                "{}-{}-{}",
                self.role.get_prefix(),
                self.epoch,
                hex::encode(&key.0[..LABEL_KEY_BYTES])
            ),
            None => (self.path.file_stem().unwrap_or_default().display()).to_string(),
        }
    }

    /// Unseals and parses the file.
    pub fn read_secret(&self, key_directory: &KeyDirectory) -> Result<CardSecret> {
        let text = read_sealed_file(&self.path, key_directory.sealing.as_ref())?;
        let mut lines = text.split(|&byte| byte == b'\n');
        let mut parse_line = || {
            (lines.next().and_then(MemberSecret::parse_line))
                .with_context(|| format!("{} is not a card's secret", self.path.display()))
        };
        Ok(CardSecret {
            decryption: parse_line()?,
            identity: SigningKey::from_seed(*parse_line()?.as_bytes()),
        })
    }

    /// Returns whether `member` erases the file once `current` has a durable block.
    pub(crate) fn is_retired(&self, current: &Change, member: MemberId, lacks_share: bool) -> bool {
        match self.encryption_key {
            Some(key) => current.retires_card(member, key, self.epoch),
            // With it, the earlier release can still compute a share that a resharing has dealt.
            None => !lacks_share || current.key.is_some(),
        }
    }
}

/// Returns every card secret of the member.
pub fn list_card_files(key_directory: &KeyDirectory) -> Result<Vec<CardFile>> {
    let paths = list_directory(&get_card_directory(key_directory))?;
    Ok(paths.into_iter().filter_map(CardFile::from_path).collect())
}

pub(crate) fn get_card_directory(key_directory: &KeyDirectory) -> PathBuf {
    key_directory.key_file.with_file_name(CARD_DIRECTORY_NAME)
}
