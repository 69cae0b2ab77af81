//! A member's private files, which are beside its `key_file`.
//!
//! ```text
//! cards/card-EPOCH.key       the secret of a card that has not yet yielded a share
//! ceremonies/CHANGE/         the messages that the member has signed
//! epochs/DIGEST/card.key     the secret of the card that yielded this share, and is erased with it
//! ```

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use morrow_crypto::{GroupVerifier, PublicKey, SigningKey};
use morrow_dkg::{MemberSecret, Participant, ProposedChange, Roster};
use morrow_node::{
    Config, Sharing, ValidatorKeys, create_sealed_file, read_sealed_file, read_sharings,
};
use morrow_types::{Configuration, Genesis, MemberId};
use zeroize::Zeroizing;

use super::change_file::{create_roster, load_change};
use crate::commands::dkg::member_directory::{
    Member, MemberDirectory, format_secret, parse_secret,
};

pub const USED_CARD_FILE_NAME: &str = "card.key";
const CARD_DIRECTORY_NAME: &str = "cards";
const CEREMONY_DIRECTORY_NAME: &str = "ceremonies";

pub struct KeyStore {
    pub config: Config,
    pub genesis: Genesis,
    verifier: GroupVerifier,
    /// With the path of each key file.
    sharings: Vec<(PathBuf, Sharing)>,
}

/// The private keys of a card, one per line of its file.
pub struct CardSecret {
    pub decryption: MemberSecret,
    /// The validator of an absent member erases its only other copy along with the retired share.
    pub identity: SigningKey,
}

/// This member as a receiver of a new share.
pub struct Recipient {
    pub id: MemberId,
    pub participant: Participant,
    pub secret: CardSecret,
    pub secret_path: PathBuf,
}

impl KeyStore {
    pub fn open(config_path: &Path) -> Result<Self> {
        let config = Config::load(config_path)?;
        let (genesis, verifier) = Genesis::load(&config.genesis)?;
        Ok(Self {
            sharings: read_sharings(&config, &genesis)?,
            config,
            genesis,
            verifier,
        })
    }

    /// Reads the change in `channel`. Fails if this member's keys prove that it is superseded.
    pub fn load_change(&self, channel: &Path) -> Result<ProposedChange> {
        let proposed = load_change(channel, &self.genesis, &self.verifier)?;
        let epoch = proposed.change.epoch;
        let oldest_epoch = self
            .iter_sharings()
            .map(|sharing| sharing.configuration.change.epoch)
            .min()
            .unwrap_or(0);
        ensure!(
            epoch >= oldest_epoch,
            "the change starts epoch {epoch}, but this member's share is from epoch {oldest_epoch}"
        );
        Ok(proposed)
    }

    pub fn iter_sharings(&self) -> impl Iterator<Item = &Sharing> {
        self.sharings.iter().map(|(_, sharing)| sharing)
    }

    /// Returns `None` for a joiner, and for a member that has lost its key files.
    pub fn get_member_id(&self) -> Option<MemberId> {
        self.iter_sharings().map(|sharing| sharing.member).next()
    }

    pub fn find_sharing(&self, configuration: &Configuration) -> Option<&Sharing> {
        self.iter_sharings()
            .find(|sharing| sharing.configuration.threshold == configuration.threshold)
    }

    pub fn find_identity(&self, key: PublicKey) -> Option<SigningKey> {
        self.iter_sharings()
            .map(|sharing| &sharing.keys.identity)
            .find(|identity| identity.public_key() == key)
            .cloned()
    }

    /// Returns the secret of the card `label`, which is for `identity` or else for a new identity.
    pub fn load_or_create_card_secret(
        &self,
        label: &str,
        identity: Option<SigningKey>,
    ) -> Result<CardSecret> {
        let path = self.get_card_directory().join(label).with_extension("key");
        let decryption = MemberSecret::generate();
        let identity = identity.unwrap_or_else(|| decryption.derive_identity());
        self.save_secret(
            &path,
            label,
            &CardSecret {
                decryption,
                identity,
            },
        )?;
        self.read_secret(&path)
    }

    /// Does nothing if `path` exists.
    pub fn save_secret(&self, path: &Path, label: &str, secret: &CardSecret) -> Result<()> {
        if path.exists() {
            return Ok(());
        }
        let seed = MemberSecret::from_bytes(secret.identity.to_seed().into());
        let text = Zeroizing::new(
            [
                &format_secret(&secret.decryption)[..],
                &format_secret(&seed),
            ]
            .concat(),
        );
        create_sealed_file(path, self.config.sealing.as_ref(), label, &text)
    }

    pub fn get_card_directory(&self) -> PathBuf {
        self.config.key_file.with_file_name(CARD_DIRECTORY_NAME)
    }

    /// Returns the path and the sealing label of each key file.
    pub fn list_key_files(&self) -> Vec<(PathBuf, String)> {
        (self.sharings.iter())
            .map(|(path, sharing)| {
                (
                    path.clone(),
                    ValidatorKeys::get_sealing_label(sharing.configuration.change.epoch),
                )
            })
            .collect()
    }

    /// Returns the path and the sealing label of each card secret, the unused ones first.
    pub fn list_card_files(&self) -> Result<Vec<(PathBuf, String)>> {
        let (mut files, directory) = (Vec::new(), self.get_card_directory());
        if directory.exists() {
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                if let Some(label) = entry.file_name().to_string_lossy().strip_suffix(".key") {
                    files.push((entry.path(), label.to_owned()));
                }
            }
        }
        let used = self
            .list_key_files()
            .into_iter()
            .map(|(path, label)| (path.with_file_name(USED_CARD_FILE_NAME), label));
        files.extend(used.filter(|(path, _)| path.exists()));
        Ok(files)
    }

    /// Locks and loads this member's state in the resharing of an approved change.
    pub fn join_ceremony(
        &self,
        channel: &Path,
        proposed: &ProposedChange,
    ) -> Result<Member<Option<Recipient>>> {
        let roster = create_roster(channel, proposed)?;
        let recipient = self.find_recipient(proposed, &roster)?;
        ensure!(
            recipient.is_some() || self.find_sharing(&proposed.current).is_some(),
            "this member has no share of epoch {}, and {} has the secret of no card in the change",
            proposed.current.change.epoch,
            self.get_card_directory().display()
        );
        let ceremonies = self.config.key_file.with_file_name(CEREMONY_DIRECTORY_NAME);
        let directory =
            MemberDirectory::create(&ceremonies.join(proposed.compute_digest().to_string()))?;
        directory.save_roster(&roster)?;
        Member::open(directory, roster, recipient)
    }

    fn find_recipient(
        &self,
        proposed: &ProposedChange,
        roster: &Roster,
    ) -> Result<Option<Recipient>> {
        for (secret_path, _) in self.list_card_files()? {
            let secret = self.read_secret(&secret_path)?;
            let keys = (
                secret.identity.public_key(),
                &secret.decryption.derive_encryption_keys(),
            );
            let mut cards = proposed
                .resharing
                .iter()
                .flat_map(|resharing| resharing.iter_cards());
            let found = cards.find(|(_, card)| {
                card.is_some_and(|card| (card.keys.identity, &card.keys.encryption_keys) == keys)
            });
            if let Some(id) = found.map(|(member, _)| member.id) {
                let participant = Participant::with_identity(
                    roster,
                    secret.decryption.clone(),
                    secret.identity.clone(),
                )?;
                return Ok(Some(Recipient {
                    id,
                    participant,
                    secret,
                    secret_path,
                }));
            }
        }
        Ok(None)
    }

    fn read_secret(&self, path: &Path) -> Result<CardSecret> {
        let text = read_sealed_file(path, self.config.sealing.as_ref())?;
        let mut lines = text.split(|&byte| byte == b'\n');
        let mut parse_line = || parse_secret(path, lines.next().unwrap_or_default());
        Ok(CardSecret {
            decryption: parse_line()?,
            identity: SigningKey::from_seed(*parse_line()?.as_bytes()),
        })
    }
}
