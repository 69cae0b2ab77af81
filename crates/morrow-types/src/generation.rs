//! Generations: the only way in which a network resumes after more than f validators have lost state.
//!
//! A generation keeps the log up to one block, and abandons every later one. Its id is the signing
//! domain of all votes above that block, so no certificate of an abandoned block is valid in it.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, ThresholdSignature};
use serde::{Deserialize, Serialize};

use crate::{
    AdminSignature, CertifiedHeader, Change, Checkpoint, ClockState, Configuration, Genesis,
    Handover, Height, KeptSegment, LogHeader, LogVerifier, MAX_EPOCH, MemberId, MerkleTree,
    Network, TrustError, TrustRow, TrustTable, View, encode, get_base_index, hash_lane_indexes,
    hash_value,
};

/// The format of a [`Generation`].
pub const GENERATION_FORMAT_VERSION: u32 = 1;
/// For how long a payer takes a new block as proof that its generation continues. No admin approves
/// the next generation sooner after its validator has stopped voting.
pub const MAX_BLOCK_RELIANCE_MS: u64 = 3_000;

/// What a member says about its data directory, after it has stopped voting in the parent generation.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct MemberReport {
    /// The member.
    pub member: MemberId,
    /// Random. A vote log that holds it has cast no vote in a generation that lists it.
    pub nonce: Digest,
    /// The highest stored block.
    pub durable_height: Height,
    /// The highest block for which the member may have cast a stored vote.
    pub voted_height: Height,
    /// The Unix time at which the member stopped voting.
    pub prepared_ms: u64,
}

/// The document that ends one generation and defines the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Generation {
    /// [`GENERATION_FORMAT_VERSION`].
    pub format_version: u32,
    /// The network id.
    pub network: Digest,
    /// The id of the generation that ends. That of the first is the network id.
    pub parent: Digest,
    /// The last block that the log keeps, or `None` if it keeps none.
    pub kept: Option<Checkpoint>,
    /// The timestamp of the first block. It follows every abandoned block, so no expired id revives.
    pub min_timestamp_ms: u64,
    /// If the kept log lists recoveries of release 0.4.0, the bounds that exclude their abandoned blocks.
    pub kept_segments: Vec<KeptSegment>,
    /// The digests of the copies of the sender index that members install, if too few of them have it.
    pub sender_indexes: Vec<Digest>,
    /// From at least a quorum, by ascending member id. Their nonces make the id unique.
    pub reports: Vec<MemberReport>,
    /// The handover into the epoch of `kept`, unless that is epoch 0.
    pub kept_handover: Option<Arc<Handover>>,
    /// The members, keys and parameters of the first epoch.
    pub configuration: Arc<Configuration>,
}

/// A generation with the signatures of admin keys over [`Generation::get_approval_message`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct SignedGeneration {
    pub generation: Generation,
    pub approvals: Vec<AdminSignature>,
}

/// A reason to refuse a generation.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum GenerationError {
    #[error("the generation's {0} is invalid")]
    InvalidField(&'static str),
    #[error(
        "the generation follows generation {actual}, but the genesis file ends with {expected}"
    )]
    WrongParent { actual: Digest, expected: Digest },
    #[error("the generation has {count} valid approvals, expected at least {quorum}")]
    TooFewApprovals { count: usize, quorum: usize },
    #[error(transparent)]
    Trust(#[from] TrustError),
}

fn check_field(name: &'static str, is_valid: bool) -> Result<(), GenerationError> {
    is_valid
        .then_some(())
        .ok_or(GenerationError::InvalidField(name))
}

impl Generation {
    /// Computes the id, which is the signing domain of the generation.
    pub fn compute_id(&self) -> Digest {
        hash_value("morrow/v1/generation", self)
    }

    /// Returns the bytes that an admin key signs to approve the generation.
    pub fn get_approval_message(&self) -> Vec<u8> {
        encode(&("morrow/v1/generation-approval", self.compute_id()))
    }

    /// Returns the header of the last kept block.
    pub fn get_kept_header(&self) -> Option<&LogHeader> {
        self.kept.as_ref().map(|block| &block.certified.header)
    }

    /// Returns the height of the last kept block, or 0.
    pub fn get_kept_height(&self) -> Height {
        self.get_kept_header().map_or(Height(0), |it| it.height)
    }

    /// Returns the digest that the first block names as its predecessor.
    pub fn get_kept_digest(&self) -> Digest {
        (self.get_kept_header()).map_or(self.network, LogHeader::compute_digest)
    }

    /// Returns the report of `member`.
    pub fn find_report(&self, member: MemberId) -> Option<&MemberReport> {
        self.reports.iter().find(|report| report.member == member)
    }

    /// Returns the row that selects this generation for the heights above the kept one.
    pub fn to_trust_row(&self) -> TrustRow {
        TrustRow {
            first_height: self.get_kept_height().plus(1),
            previous: self.get_kept_digest(),
            generation: self.compute_id(),
            group_key: self.configuration.threshold.get_group_key(),
            epoch: self.configuration.change.epoch,
            configuration: self.configuration.compute_digest(),
            handover_ms: self.min_timestamp_ms,
            min_timestamp_ms: self.min_timestamp_ms,
            kept_segments: self.kept_segments.clone(),
        }
    }

    /// Returns the first block: an empty handover into `configuration`, with `certificate`.
    ///
    /// Validators vote for it only after they have installed the generation. Its certificate is the
    /// first seed, so the proposer, who can choose the id, cannot choose the first leader.
    pub fn to_handover(&self, network: &Network, certificate: ThresholdSignature) -> Handover {
        let (change, kept_header) = (&self.configuration.change, self.get_kept_header());
        let mut lane_indexes = vec![get_base_index(change.epoch); change.members.len()];
        if let Some(kept) = &self.kept {
            let mut clock = ClockState::decode(network, &kept.lane_indexes);
            let previous_ms = kept.certified.header.timestamp_ms;
            clock.enter_generation(network, previous_ms, self.min_timestamp_ms);
            clock.encode(&mut lane_indexes);
        }
        let header = LogHeader {
            height: self.get_kept_height().plus(1),
            view: View::from_epoch(change.epoch),
            timestamp_ms: self.min_timestamp_ms,
            proposal: self.configuration.compute_digest(),
            previous: self.get_kept_digest(),
            first_sequence: kept_header.map_or(1, LogHeader::get_next_sequence),
            transfer_count: 0,
            transfer_bytes: 0,
            transfers_root: MerkleTree::new(Vec::new()).get_root(),
            lanes_digest: hash_lane_indexes(&lane_indexes),
        };
        Handover {
            certified: CertifiedHeader {
                header,
                certificate,
            },
            lane_indexes,
            configuration: Arc::clone(&self.configuration),
            earlier_links: (self.kept_handover.as_ref())
                .map_or(Vec::new(), |it| it.list_successor_links()),
        }
    }

    /// Checks the fields against each other. It verifies no signature.
    fn validate_fields(&self) -> Result<(), GenerationError> {
        let change = &self.configuration.change;
        let kept_header = self.get_kept_header();
        let kept_epoch = kept_header.map_or(0, |it| it.view.get_epoch());
        check_field(
            "format_version",
            self.format_version == GENERATION_FORMAT_VERSION,
        )?;
        check_field(
            "kept",
            (self.kept.iter())
                .all(|it| hash_lane_indexes(&it.lane_indexes) == it.certified.header.lanes_digest),
        )?;
        check_field(
            "min_timestamp_ms",
            self.min_timestamp_ms > kept_header.map_or(0, |it| it.timestamp_ms),
        )?;
        check_field(
            "kept_handover",
            self.kept_handover.as_ref().map_or(0, |it| it.get_epoch()) == kept_epoch,
        )?;
        check_field(
            "configuration",
            change.validate_format().is_ok()
                && change.network == self.network
                && (kept_epoch + 1..=MAX_EPOCH).contains(&change.epoch)
                && self.configuration.validate_sharing().is_ok(),
        )?;
        check_field(
            "reports",
            self.reports.len() >= self.configuration.get_quorum()
                && self.reports.is_sorted_by(|a, b| a.member < b.member)
                && (self.reports.iter()).all(|it| change.find_index(it.member).is_some()),
        )
    }

    /// Checks that the generation may follow the latest one of `genesis`, whose keys `verifier` has.
    /// Returns the verifier of the log that continues with this generation.
    pub fn verify_succession(
        &self,
        genesis: &Genesis,
        verifier: &LogVerifier,
    ) -> Result<LogVerifier, GenerationError> {
        let (network, verifier) = (genesis.to_network(), verifier.clone());
        self.validate_fields()?;
        check_field("network", self.network == network.id)?;
        if self.parent != network.generation {
            return Err(GenerationError::WrongParent {
                actual: self.parent,
                expected: network.generation,
            });
        }
        if let Some(handover) = &self.kept_handover {
            verifier.add_handover(handover)?;
            check_field("kept_handover", verifier.has_complete_links(handover))?;
        }
        check_field(
            "kept",
            (self.kept.iter()).all(|it| verifier.verify_certified(&it.certified).is_ok()),
        )?;
        let mut table = verifier.get_table();
        table.add_generation(self.to_trust_row())?;
        verifier.merge_table(&table)?;
        Ok(verifier)
    }
}

impl SignedGeneration {
    /// Counts the members of `signers` whose admin keys have approved. Each gets one verification.
    fn count_approvals(&self, signers: &Change) -> usize {
        let (message, mut members) = (self.generation.get_approval_message(), BTreeSet::new());
        (self.approvals.iter())
            .filter(|it| members.insert(it.member) && it.verify(signers, &message))
            .count()
    }

    /// Returns whether a quorum of the admin keys of `signers` has approved the generation.
    pub fn is_approved_by(&self, signers: &Configuration) -> bool {
        self.count_approvals(&signers.change) >= signers.get_quorum()
    }

    /// Checks that the generation is well-formed, and that a quorum of its own members has approved
    /// it. Anyone can list members, so the caller must also confirm the id or know the signers.
    pub fn verify(&self) -> Result<(), GenerationError> {
        self.generation.validate_fields()?;
        let signers = &self.generation.configuration;
        let count = self.count_approvals(&signers.change);
        let quorum = signers.get_quorum();
        if count < quorum {
            return Err(GenerationError::TooFewApprovals { count, quorum });
        }
        Ok(())
    }
}

impl TrustTable {
    /// Returns `network` with the signing domain of the votes in the epoch after `handover`, or in epoch 0.
    pub fn select_epoch_domain(&self, network: &Network, handover: Option<&Handover>) -> Network {
        let row = handover.map(|it| self.get_row(it.certified.header.height));
        Network {
            generation: row.map_or(network.id, |row| row.generation),
            ..*network
        }
    }
}

impl Genesis {
    /// Returns the document of the latest generation, unless that is the first.
    pub fn get_latest_generation(&self) -> Option<&Generation> {
        self.generations.last().map(|signed| &signed.generation)
    }

    /// Returns the genesis that continues with `signed`. `verifier` has the keys of this one.
    pub fn with_generation(
        &self,
        signed: SignedGeneration,
        verifier: &LogVerifier,
    ) -> Result<Self, GenerationError> {
        signed.verify()?;
        let verifier = signed.generation.verify_succession(self, verifier)?;
        let mut genesis = self.clone().with_trust_table(&verifier.get_table());
        genesis.generations.push(signed);
        Ok(genesis)
    }
}
