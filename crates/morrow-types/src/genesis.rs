//! The document that defines a network.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{
    CertificateVerifier, CombinedSignature, Curve, Digest, PublicKey, SecretShare, SigningKey,
    Statement, ThresholdPublic, ThresholdSignature, deal_keys, hash_parts,
};
use serde::{Deserialize, Serialize};

use crate::{
    DATA_BUDGETS, InvalidQuorum, LANE_WEIGHTS, LaneSettings, MAX_VALIDATORS, MIN_VALIDATORS,
    Network, SignedGeneration, Thresholds, TrustRow, encode, hash_value,
};

/// The format of a genesis without lane settings, which clients of every release can load.
pub const GENESIS_FORMAT_VERSION: u32 = 1;
/// The format of a genesis that ends with lane settings.
const LANE_SETTINGS_FORMAT_VERSION: u32 = 2;

/// Protocol settings that all validators share.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// The time between proposals when nothing fails.
    pub block_interval_ms: u64,
    /// Δ: the bound on one message delay, including signature checks and a disk sync.
    pub delay_bound_ms: u64,
    /// How far a proposal's timestamp may be ahead of a voter's clock.
    pub clock_skew_ms: u64,
    /// How long after its creation time a transfer can be ordered.
    pub transfer_lifetime_ms: u64,
    /// A guarded view's committee has twice this many members plus 2, and at most f + 1.
    pub guard_committee_size: u64,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            block_interval_ms: 1_000,
            delay_bound_ms: 100,
            clock_skew_ms: 2_000,
            transfer_lifetime_ms: 300_000,
            guard_committee_size: 8,
        }
    }
}

impl Parameters {
    /// Returns the defaults of a new network. Its committees have f + 1 members up to 378 validators,
    /// which makes the five-view promise certain. Release 0.5.0 miscounts the ranks of larger ones.
    pub fn for_new_network() -> Self {
        Self {
            guard_committee_size: 62,
            ..Self::default()
        }
    }

    /// Checks that every value is in its supported range.
    pub fn validate(&self) -> Result<(), GenesisError> {
        check_range("block_interval_ms", self.block_interval_ms, 10..=60_000)?;
        check_range("delay_bound_ms", self.delay_bound_ms, 5..=10_000)?;
        check_range("clock_skew_ms", self.clock_skew_ms, 100..=30_000)?;
        check_range(
            "transfer_lifetime_ms",
            self.transfer_lifetime_ms,
            1_000..=3_600_000,
        )?;
        check_range("guard_committee_size", self.guard_committee_size, 1..=100)
    }
}

impl LaneSettings {
    /// Checks that every value is in its supported range.
    pub fn validate(&self, validator_count: usize) -> Result<(), GenesisError> {
        let budget = self.data_budget_bytes_per_second;
        check_range("data_budget_bytes_per_second", budget, DATA_BUDGETS)?;
        check_equal("lane weight count", self.weights.len(), validator_count)?;
        let mut weights = self.weights.iter();
        weights.try_for_each(|&weight| check_range("lane weight", weight.into(), LANE_WEIGHTS))
    }
}

/// One validator's public identity. Addresses are configuration, so that they can change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// A label for operators.
    pub name: String,
    /// The Ed25519 key that authenticates the validator's connections and votes.
    pub identity: PublicKey,
}

/// How the threshold key was made.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum KeyOrigin {
    /// One party knew the group secret. For development only.
    Dealer,
    /// A distributed key generation, in which nobody held the group secret.
    Ceremony,
}

/// The definition of a network. Its digest is the network id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// 2 if the genesis has `lanes`, and otherwise [`GENESIS_FORMAT_VERSION`].
    pub format_version: u32,
    /// How the threshold key was made.
    pub key_origin: KeyOrigin,
    /// The digest of the key ceremony's transcript, or of the dealer's public output.
    pub transcript: Digest,
    /// Protocol settings.
    pub parameters: Parameters,
    /// The validators, by index.
    pub validators: Vec<Member>,
    /// The group key and the public shares.
    pub threshold: ThresholdPublic,
    /// `seed(0)`: the threshold signature over [`Genesis::get_initial_seed_message`].
    pub initial_seed: ThresholdSignature,
    /// `None` selects the defaults. Use [`Genesis::with_lanes`] to set it.
    #[borsh(
        serialize_with = "crate::serialize_extension",
        deserialize_with = "crate::deserialize_extension"
    )]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lanes: Option<LaneSettings>,
    /// The later group keys and generations; see [`crate::TrustTable`]. The network id omits them.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trust: Vec<TrustRow>,
    /// The documents of the generations after the first, which validators need. Like `trust`, they are
    /// not part of the network id.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub generations: Vec<SignedGeneration>,
}

/// A reason to refuse a genesis.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum GenesisError {
    #[error("genesis {name} is {value}, expected {} to {}", .range.start(), .range.end())]
    OutOfRange {
        name: &'static str,
        value: u64,
        range: RangeInclusive<u64>,
    },
    #[error("genesis {name} is {value}, expected {expected}")]
    Mismatch {
        name: &'static str,
        value: usize,
        expected: usize,
    },
    #[error("genesis lists identity {0} more than once")]
    DuplicateIdentity(PublicKey),
    #[error("genesis initial_seed is not the group key's signature over the transcript digest")]
    InvalidInitialSeed,
    #[error(transparent)]
    InvalidQuorum(#[from] InvalidQuorum),
}

/// The secrets of a network with dealer-made keys, by validator index.
pub struct DevelopmentKeys {
    /// Identity keys.
    pub identities: Vec<SigningKey>,
    /// Threshold key shares.
    pub shares: Vec<SecretShare>,
}

impl Genesis {
    /// Derives a development network from `seed`. A safe network has `quorum` in [`crate::get_quorum_range`].
    pub fn deal<C: Curve>(
        validator_count: usize,
        quorum: usize,
        parameters: Parameters,
        seed: [u8; 32],
    ) -> (Self, DevelopmentKeys) {
        let dealing = deal_keys::<C>(validator_count, quorum, seed);
        let identities: Vec<SigningKey> = (0..validator_count as u64)
            .map(|index| hash_parts(&[b"identity", &seed, &index.to_le_bytes()]))
            .map(|key_seed| SigningKey::from_seed(key_seed.0))
            .collect();
        let validators = identities.iter().enumerate().map(|(index, key)| Member {
            name: format!("validator-{index}"),
            identity: key.public_key(),
        });
        let transcript = hash_value("morrow/v1/dealer", &dealing.public);
        let genesis = Self {
            format_version: GENESIS_FORMAT_VERSION,
            key_origin: KeyOrigin::Dealer,
            transcript,
            parameters,
            validators: validators.collect(),
            initial_seed: dealing.sign(&Self::get_initial_seed_message(&transcript)),
            threshold: dealing.public,
            lanes: None,
            trust: Vec::new(),
            generations: Vec::new(),
        };
        (
            genesis,
            DevelopmentKeys {
                identities,
                shares: dealing.shares,
            },
        )
    }

    /// Sets `lanes`, and the format version that matches them. This changes the network id.
    pub fn with_lanes(mut self, lanes: Option<LaneSettings>) -> Self {
        self.lanes = lanes;
        self.format_version = self.get_required_version();
        self
    }

    fn get_required_version(&self) -> u32 {
        match self.lanes {
            Some(_) => LANE_SETTINGS_FORMAT_VERSION,
            None => GENESIS_FORMAT_VERSION,
        }
    }

    /// Returns the message that `initial_seed` signs. It precedes the network id, so it names none.
    pub fn get_initial_seed_message(transcript: &Digest) -> Vec<u8> {
        encode(&("morrow/v1/initial-seed", transcript))
    }

    /// Checks the version, sizes, parameters and initial seed. `verifier` holds this group key.
    pub fn validate(&self, verifier: &dyn CertificateVerifier) -> Result<(), GenesisError> {
        let count = self.validators.len();
        let version = self.format_version as usize;
        check_equal(
            "format_version",
            version,
            self.get_required_version() as usize,
        )?;
        let count_range = MIN_VALIDATORS as u64..=MAX_VALIDATORS as u64;
        check_range("validator count", count as u64, count_range)?;
        check_equal(
            "public share count",
            self.threshold.get_validator_count(),
            count,
        )?;
        Thresholds::new(count, self.threshold.get_quorum())?;
        self.parameters.validate()?;
        if let Some(lanes) = &self.lanes {
            lanes.validate(count)?;
        }
        let mut identities = BTreeSet::new();
        if let Some(member) = self
            .validators
            .iter()
            .find(|m| !identities.insert(m.identity))
        {
            return Err(GenesisError::DuplicateIdentity(member.identity));
        }
        let vote = Self::get_initial_seed_message(&self.transcript);
        let signature = CombinedSignature {
            vote: self.initial_seed,
            seed: None,
        };
        if !verifier.verify_certificate(&Statement { vote, seed: None }, &signature) {
            return Err(GenesisError::InvalidInitialSeed);
        }
        Ok(())
    }

    /// Returns the identity keys, by validator index.
    pub fn get_identities(&self) -> Vec<PublicKey> {
        self.validators
            .iter()
            .map(|member| member.identity)
            .collect()
    }

    /// Returns whether it is from a key ceremony other than a rehearsal.
    pub fn is_production(&self) -> bool {
        // `dkg rehearse` gives these names.
        let mut members = self.validators.iter().enumerate();
        let is_rehearsal =
            members.all(|(index, member)| member.name == format!("validator-{index}"));
        !is_rehearsal && self.key_origin != KeyOrigin::Dealer
    }

    /// Returns the values that the protocol derives from this genesis.
    pub fn to_network(&self) -> Network {
        let id = hash_value("morrow/v1/genesis", self);
        Network {
            id,
            generation: self.trust.last().map_or(id, |row| row.generation),
            validator_count: self.validators.len(),
            quorum: self.threshold.get_quorum(),
            parameters: self.parameters,
            initial_seed: self.initial_seed,
            origin: None,
        }
    }
}

fn check_range(
    name: &'static str,
    value: u64,
    range: RangeInclusive<u64>,
) -> Result<(), GenesisError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(GenesisError::OutOfRange { name, value, range })
}

fn check_equal(name: &'static str, value: usize, expected: usize) -> Result<(), GenesisError> {
    if value == expected {
        return Ok(());
    }
    Err(GenesisError::Mismatch {
        name,
        value,
        expected,
    })
}
