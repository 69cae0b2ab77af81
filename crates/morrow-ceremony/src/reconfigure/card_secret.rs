//! The private keys of a member's cards.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_crypto::SigningKey;
use morrow_dkg::{CardState, MemberSecret, ProposedChange};
use morrow_keys::{create_sealed_file, read_sealed_file};
use morrow_node::{CardFile, Config, get_card_path, list_card_files};
use morrow_types::MemberId;
use zeroize::Zeroizing;

use super::KeyStore;
use crate::files::{delete_file, sync_parent};
use crate::member_directory::parse_secret;

/// The private keys of a card, one per line of its file.
pub struct CardSecret {
    pub decryption: MemberSecret,
    /// The member's identity key in the next epoch.
    pub identity: SigningKey,
}

/// A card of a change whose secret this member holds.
pub struct OwnCard {
    pub member: MemberId,
    pub secret: CardSecret,
    file: CardFile,
}

impl CardSecret {
    /// Draws a secret for `identity`, or else for a new identity key.
    pub fn generate(identity: Option<SigningKey>) -> Self {
        let decryption = MemberSecret::generate();
        Self {
            identity: identity.unwrap_or_else(|| decryption.derive_identity()),
            decryption,
        }
    }

    /// Creates `file`, unless it exists.
    pub fn save(&self, config: &Config, file: &CardFile) -> Result<()> {
        if !file.path.exists() {
            let seed = MemberSecret::from_bytes(self.identity.to_seed().into());
            let text =
                Zeroizing::new([&self.decryption.format_line()[..], &seed.format_line()].concat());
            create_sealed_file(
                &file.path,
                config.sealing.as_ref(),
                &file.get_sealing_label(),
                &text,
            )?;
        }
        Ok(())
    }

    fn load(config: &Config, path: &Path) -> Result<Self> {
        let text = read_sealed_file(path, config.sealing.as_ref())?;
        let mut lines = text.split(|&byte| byte == b'\n');
        let mut parse_line = || parse_secret(path, lines.next().unwrap_or_default());
        Ok(Self {
            decryption: parse_line()?,
            identity: SigningKey::from_seed(*parse_line()?.as_bytes()),
        })
    }

    pub fn describe_file(&self, config: &Config, state: CardState) -> CardFile {
        CardFile {
            path: get_card_path(config, &state, &self.decryption.derive_encryption_keys()),
            state,
        }
    }
}

impl OwnCard {
    /// Durably reserves an unused card for `proposed`. Of two concurrent calls, only one succeeds.
    pub fn bind_to_change(&mut self, config: &Config, proposed: &ProposedChange) -> Result<()> {
        if let CardState::Unused { .. } = self.file.state {
            let bound = self
                .secret
                .describe_file(config, CardState::from_change(proposed));
            self.file.record_use(config, &bound)?;
            fs::rename(&self.file.path, &bound.path)
                .with_context(|| format!("cannot rename {}", self.file.path.display()))?;
            self.file = bound;
        }
        sync_parent(&self.file.path)
    }

    /// Moves the secret to the file for `state`, which has another sealing label.
    pub fn move_secret(&self, config: &Config, state: CardState) -> Result<()> {
        let file = self.secret.describe_file(config, state);
        self.secret.save(config, &file)?;
        if file.path == self.file.path {
            Ok(())
        } else {
            delete_file(&self.file.path)
        }
    }
}

impl KeyStore {
    /// Iterates over the card secrets that load. The wrapping key of an old one may be destroyed.
    pub(super) fn iter_card_secrets(&self) -> Result<impl Iterator<Item = (CardFile, CardSecret)>> {
        Ok(list_card_files(&self.config)?
            .into_iter()
            .filter_map(|file| match CardSecret::load(&self.config, &file.path) {
                Ok(secret) => Some((file, secret)),
                Err(error) => {
                    tracing::warn!("{error:#}");
                    self.card_error.get_or_init(|| error);
                    None
                }
            }))
    }

    /// Explains why no card was found. `message` applies only if every card secret has loaded.
    pub(super) fn describe_missing_card(&self, message: &str) -> String {
        match self.card_error.get() {
            None => message.to_owned(),
            Some(error) => format!(
                "no card of this member matches, but the secret of a card did not load: {error:#}. Remove the cause and repeat this command. If the change has a card in this member's name that you did not write, tell the other members to stop"
            ),
        }
    }

    /// Returns this member's card in `proposed`, whatever else that card has served.
    pub(super) fn find_card(&self, proposed: &ProposedChange) -> Result<Option<OwnCard>> {
        let copies = self.iter_card_secrets()?.filter_map(|(file, secret)| {
            let keys = (
                secret.identity.public_key(),
                &secret.decryption.derive_encryption_keys(),
            );
            let (member, _) = (proposed.iter_cards())
                .find(|(_, card)| (card.keys.identity, &card.keys.encryption_keys) == keys)?;
            Some(OwnCard {
                member,
                secret,
                file,
            })
        });
        // A restored backup can add an unused copy of a card that an earlier release has used.
        Ok(copies.min_by_key(|card| matches!(card.file.state, CardState::Unused { .. })))
    }

    /// Like [`Self::find_card`], and fails if the change presents a used card as fresh.
    pub(super) fn find_usable_card(&self, proposed: &ProposedChange) -> Result<Option<OwnCard>> {
        let Some(card) = self.find_card(proposed)? else {
            return Ok(None);
        };
        let has_stepped = self
            .get_ceremony_directory(proposed.compute_digest())
            .exists();
        let can_serve = card.file.state.can_serve(proposed, has_stepped);
        ensure!(
            has_stepped || !card.file.has_unknown_use(),
            "this member's card is from release 0.2.0, and may have served another change ({}); write a new card, and propose the change again",
            card.file.path.display()
        );
        ensure!(
            can_serve
                || proposed
                    .list_absent_members()
                    .iter()
                    .any(|member| member.id == card.member),
            "this member's card has already served another change ({}); write a new card, and propose the change again",
            card.file.path.display()
        );
        Ok(can_serve.then_some(card))
    }
}
