//! Finds the secret of the card with which a member takes part in a change.

use anyhow::Result;
use morrow_crypto::{PublicKey, SigningKey};
use morrow_dkg::{Participant, Roster};
use morrow_keys::{CardFile, CardSecret, list_card_files};
use morrow_types::{Change, MemberId};

use super::KeyStore;

/// A card of a change whose secret this member holds.
pub struct OwnCard {
    pub member: MemberId,
    pub secret: CardSecret,
}

impl OwnCard {
    pub fn create_participant(&self, roster: &Roster) -> Result<Participant> {
        let CardSecret {
            decryption,
            identity,
        } = self.secret.clone();
        Ok(Participant::with_identity(roster, decryption, identity)?)
    }
}

impl KeyStore {
    /// Returns the private key of `identity`, which only a card may hold so far.
    pub(crate) fn find_any_identity(&self, identity: PublicKey) -> Option<SigningKey> {
        self.keys.find_identity(identity).or_else(|| {
            let files = list_card_files(&self.key_directory).ok()?;
            let mut keys = files
                .iter()
                .filter_map(|it| Some(it.read_secret(&self.key_directory).ok()?.identity));
            keys.find(|key| key.public_key() == identity)
        })
    }

    /// Returns `None` if the file does not load. The wrapping key of an old card may be destroyed.
    pub(super) fn load_card_secret(&self, file: &CardFile) -> Option<CardSecret> {
        let record_error = |error| {
            tracing::warn!("{error:#}");
            self.card_error.get_or_init(|| error);
        };
        file.read_secret(&self.key_directory)
            .map_err(record_error)
            .ok()
    }

    /// Explains why no card was found. `message` applies only if every card secret has loaded.
    pub(super) fn describe_missing_card(&self, message: &str) -> String {
        match self.card_error.get() {
            None => message.to_owned(),
            Some(error) => format!(
                "the secret of a card did not load: {error:#}. Remove the cause and repeat this command"
            ),
        }
    }

    /// Returns the card to which `change` sends this member's share, be it fresh or recorded.
    pub(super) fn find_card(&self, change: &Change) -> Result<Option<OwnCard>> {
        let load_if_named = |file: &CardFile| {
            let key = file.get_encryption_key()?;
            let mut owners = (change.members.iter())
                .filter(|member| {
                    change
                        .find_cards(member.id)
                        .is_some_and(|it| it.current == key)
                })
                .peekable();
            owners.peek()?;
            // A hostile member can copy the encryption key into its own card.
            let secret = self.load_card_secret(file)?;
            let member = owners
                .find(|member| member.identity == secret.identity.public_key())?
                .id;
            Some(OwnCard { member, secret })
        };
        Ok(list_card_files(&self.key_directory)?
            .iter()
            .find_map(load_if_named))
    }
}
