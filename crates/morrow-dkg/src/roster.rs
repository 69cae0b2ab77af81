//! Who takes part. The roster's digest is the only value that members compare outside the channel.

use std::collections::BTreeSet;

use borsh::BorshSerialize;
use morrow_crypto::{
    Digest, PublicKey, PublicShare, Signature, SignedMessage, SigningKey, verify_signature,
};
use morrow_types::{
    Change, GenesisError, LaneSettings, MAX_VALIDATORS, MIN_VALIDATORS, Parameters, Thresholds,
    ValidatorIndex, encode, get_default_quorum, get_fault_count,
};
use serde::{Deserialize, Serialize};

use crate::{FORMAT_VERSION, MemberSecret, Round, hash_value, version_1};

const MAX_NAME_BYTES: usize = 64;
/// A DNS name, a colon and a port.
const MAX_ADDRESS_BYTES: usize = 253 + 6;
/// A coordinator's second proposal drops the dealers that its first one exposed.
const ROUNDS_PER_COORDINATOR: usize = 2;

/// One member's public keys and peer address, signed by its identity key.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, borsh::BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Card {
    /// From 1 to [`FORMAT_VERSION`], and the same in a roster and its cards.
    pub format_version: u32,
    /// The member's name in genesis.
    pub name: String,
    /// `HOST:PORT` at which other validators connect.
    pub address: String,
    /// The key that signs the member's messages, and later its votes.
    pub identity: PublicKey,
    /// Covers the other fields.
    pub signature: Signature,
    /// One point of G1. In version 1, an X25519 key for each possible dealer index.
    #[serde(with = "hex")]
    pub encryption_keys: Vec<u8>,
}

/// The contents of a roster file, not yet validated.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterFile {
    /// From 1 to [`FORMAT_VERSION`], and the same in a roster and its cards.
    pub format_version: u32,
    /// The protocol settings for genesis.
    pub parameters: Parameters,
    /// The members, by validator index.
    pub members: Vec<Card>,
    /// The lane settings for genesis. `None` selects the defaults.
    #[borsh(serialize_with = "morrow_types::serialize_extension")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lanes: Option<LaneSettings>,
    /// The quorum of the group key. `None` selects n - f.
    #[borsh(serialize_with = "morrow_types::serialize_extension")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quorum: Option<u16>,
}

/// A validated roster.
#[derive(Debug)]
pub struct Roster {
    pub(crate) id: Digest,
    /// By validator index.
    pub(crate) parties: Vec<Party>,
    pub(crate) purpose: Purpose,
}

#[derive(Debug)]
pub(crate) struct Party {
    pub name: String,
    pub identity: PublicKey,
    pub encryption_keys: Vec<u8>,
    /// An absent member receives a share and may step, but never coordinates.
    pub is_absent: bool,
}

#[derive(Debug)]
pub(crate) enum Purpose {
    Genesis(RosterFile),
    Change(Change),
}

/// A reason to refuse a card or a roster.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum RosterError {
    #[error("format_version is {0}, expected {FORMAT_VERSION}")]
    Version(u32),
    #[error(
        "a ceremony of format_version 1 can only be verified, because its complaints can disclose shares of another ceremony; start again with new cards"
    )]
    ReadOnlyVersion,
    #[error(
        "the card of {0} has another format_version than the roster; all members must use one release"
    )]
    MixedVersions(String),
    #[error("name {0:?} is not 1 to {MAX_NAME_BYTES} ASCII letters, digits, '.', '_' or '-'")]
    Name(String),
    #[error("address {0:?} is not HOST:PORT")]
    Address(String),
    #[error("the card of {0} has encryption keys of the wrong length")]
    KeyCount(String),
    #[error("the card of {0} has an invalid signature")]
    Signature(String),
    #[error("the roster has {0} members, expected {MIN_VALIDATORS} to {MAX_VALIDATORS}")]
    MemberCount(usize),
    #[error("more than one card has the {field} {value}")]
    Duplicate { field: &'static str, value: String },
    #[error("the roster has no card with this member's identity {0}")]
    NotMember(PublicKey),
    #[error(transparent)]
    Parameters(#[from] GenesisError),
}

impl Card {
    /// Derives and signs the card of `secret`.
    pub fn create(secret: &MemberSecret, name: &str, address: &str) -> Result<Self, RosterError> {
        Self::create_with_identity(secret, &secret.derive_identity(), name, address)
    }

    /// Like [`Self::create`], for a member that keeps an existing `identity`.
    pub fn create_with_identity(
        secret: &MemberSecret,
        identity: &SigningKey,
        name: &str,
        address: &str,
    ) -> Result<Self, RosterError> {
        let mut card = Self {
            format_version: FORMAT_VERSION,
            name: name.to_owned(),
            address: address.to_owned(),
            identity: identity.public_key(),
            signature: Signature([0; 64]),
            encryption_keys: secret.derive_encryption_key().0.to_vec(),
        };
        card.signature = identity.sign(&card.get_signed_bytes());
        card.validate().map(|()| card)
    }

    /// Checks the fields and the signature. A valid name or address is safe to print.
    pub fn validate(&self) -> Result<(), RosterError> {
        check_version(self.format_version)?;
        if !is_token(&self.name, MAX_NAME_BYTES, b"._-") {
            return Err(RosterError::Name(self.name.clone()));
        }
        let has_port = (self.address.rsplit_once(':'))
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
        if !has_port || !is_token(&self.address, MAX_ADDRESS_BYTES, b"._-:[]") {
            return Err(RosterError::Address(self.address.clone()));
        }
        let key_bytes = match self.format_version {
            1 => version_1::CARD_KEY_BYTES,
            _ => size_of::<PublicShare>(),
        };
        if self.encryption_keys.len() != key_bytes {
            return Err(RosterError::KeyCount(self.name.clone()));
        }
        let is_valid = verify_signature(&SignedMessage {
            key: self.identity,
            signature: self.signature,
            message: &self.get_signed_bytes(),
        });
        (is_valid.then_some(())).ok_or_else(|| RosterError::Signature(self.name.clone()))
    }

    pub(crate) fn get_signed_bytes(&self) -> Vec<u8> {
        encode(&(
            "morrow/v1/dkg-card",
            self.format_version,
            &self.name,
            &self.address,
            &self.encryption_keys,
        ))
    }
}

impl Roster {
    /// Validates `file`.
    pub fn new(file: RosterFile) -> Result<Self, RosterError> {
        check_version(file.format_version)?;
        file.parameters.validate()?;
        if !(MIN_VALIDATORS..=MAX_VALIDATORS).contains(&file.members.len()) {
            return Err(RosterError::MemberCount(file.members.len()));
        }
        if let Some(lanes) = &file.lanes {
            lanes.validate(file.members.len())?;
        }
        if let Some(quorum) = file.quorum {
            Thresholds::new(file.members.len(), quorum.into()).map_err(GenesisError::from)?;
        }
        let mut values = BTreeSet::new();
        for card in &file.members {
            card.validate()?;
            if card.format_version != file.format_version {
                return Err(RosterError::MixedVersions(card.name.clone()));
            }
            for (field, value) in [
                ("identity", card.identity.to_string()),
                ("name", card.name.to_ascii_lowercase()),
                ("address", card.address.to_ascii_lowercase()),
            ] {
                if !values.insert((field, value.clone())) {
                    return Err(RosterError::Duplicate { field, value });
                }
            }
        }
        let id = hash_value("morrow/v1/dkg-roster", &file);
        let parties = file.members.iter().map(|card| Party {
            name: card.name.clone(),
            identity: card.identity,
            encryption_keys: card.encryption_keys.clone(),
            is_absent: false,
        });
        Ok(Self {
            id,
            parties: parties.collect(),
            purpose: Purpose::Genesis(file),
        })
    }

    /// Returns the ceremony id, which every message names.
    pub fn get_id(&self) -> Digest {
        self.id
    }

    /// Returns the validated contents, or `None` for a change.
    pub fn get_file(&self) -> Option<&RosterFile> {
        match &self.purpose {
            Purpose::Genesis(file) => Some(file),
            Purpose::Change(_) => None,
        }
    }

    /// Returns the number of members that have sent no fresh card, and are not expected to step.
    pub fn count_absent_members(&self) -> usize {
        self.parties.iter().filter(|party| party.is_absent).count()
    }

    pub(crate) fn iter_present_members(&self) -> impl Iterator<Item = ValidatorIndex> {
        (self.iter_members()).filter(|member| !self.parties[member.as_usize()].is_absent)
    }

    /// Returns n.
    pub fn get_member_count(&self) -> usize {
        self.parties.len()
    }

    /// Returns the quorum, which is also the coefficient count of every polynomial.
    pub fn get_quorum(&self) -> usize {
        let quorum = match &self.purpose {
            Purpose::Genesis(file) => file.quorum.map(usize::from),
            Purpose::Change(change) => change.get_recorded_quorum(),
        };
        quorum.unwrap_or(get_default_quorum(self.get_member_count()))
    }

    /// Returns the name of `member`, which must be in the roster.
    pub fn get_name(&self, member: ValidatorIndex) -> &str {
        &self.parties[member.as_usize()].name
    }

    /// Returns the member that proposes in `round`.
    pub fn get_coordinator(&self, round: Round) -> ValidatorIndex {
        let turn = usize::from(round) / ROUNDS_PER_COORDINATOR;
        let candidates = Vec::from_iter(self.iter_present_members());
        candidates[turn % candidates.len()]
    }

    /// Returns the index of the card that has `identity`.
    pub fn find_identity(&self, identity: PublicKey) -> Result<ValidatorIndex, RosterError> {
        self.iter_members()
            .find(|&member| self.parties[member.as_usize()].identity == identity)
            .ok_or(RosterError::NotMember(identity))
    }

    /// Returns f + 1, the size of the smallest set that must contain an honest member.
    pub(crate) fn get_honest_threshold(&self) -> usize {
        get_fault_count(self.get_member_count()) + 1
    }

    pub(crate) fn iter_members(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.get_member_count() as u16).map(ValidatorIndex)
    }

    pub(crate) fn get_identities(&self) -> Vec<PublicKey> {
        self.parties.iter().map(|party| party.identity).collect()
    }

    pub(crate) fn get_version(&self) -> u32 {
        self.get_file()
            .map_or(FORMAT_VERSION, |file| file.format_version)
    }

    /// Fails if members may no longer write messages in this roster's format.
    pub fn check_writable(&self) -> Result<(), RosterError> {
        if self.is_version_1() {
            Err(RosterError::ReadOnlyVersion)
        } else {
            Ok(())
        }
    }

    pub(crate) fn is_version_1(&self) -> bool {
        self.get_version() == 1
    }

    /// Returns the HPKE `info` value of one share.
    pub(crate) fn get_share_context(
        &self,
        dealer: ValidatorIndex,
        recipient: ValidatorIndex,
    ) -> Vec<u8> {
        encode(&("morrow/v1/dkg-share", self.id, dealer, recipient))
    }
}

fn check_version(version: u32) -> Result<(), RosterError> {
    ((1..=FORMAT_VERSION).contains(&version).then_some(())).ok_or(RosterError::Version(version))
}

fn is_token(text: &str, max_bytes: usize, punctuation: &[u8]) -> bool {
    (1..=max_bytes).contains(&text.len())
        && (text.bytes()).all(|byte| byte.is_ascii_alphanumeric() || punctuation.contains(&byte))
}
