//! Proposals, which consensus orders.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, ThresholdSignature};

use crate::{BatchId, Network, ValidatorIndex, View, hash_value};

/// Precedes a proposal of version 2. Version 1 starts with its view, which is never this high.
const VERSION_2_TAG: u64 = u64::MAX;
const VERSION_3_TAG: u64 = u64::MAX - 1;
const VERSION_4_TAG: u64 = u64::MAX - 2;
const VERSION_5_TAG: u64 = u64::MAX - 3;
/// The lane of the only tip in a handover's cut, whose digest is the next configuration's.
const HANDOVER_LANE: ValidatorIndex = ValidatorIndex(u16::MAX);

/// The rules by which a proposal is sequenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProposalVersion {
    /// From a data directory of format version 1. It gets no new vote, but if it is finalized it
    /// must yield the header that some validators may already have signed: no batch expires, and
    /// its own `seed` field, which is `seed(view - 1)`, shuffles the lanes.
    V1,
    /// From a data directory of format version 2, and it gets no new vote either. Leases expire,
    /// and `seed(view)` shuffles the lanes.
    V2,
    /// From a data directory of format version 3, and it gets no new vote either. Adds `witnessed_ms`.
    V3,
    /// From a data directory of format version 4, and it gets no new vote either. Block time follows
    /// `witnessed_ms`, and any step of `timestamp_ms` that has lasted a day.
    V4,
    /// Block time follows `witnessed_ms` alone.
    V5,
}

impl ProposalVersion {
    /// The only version that is proposed and gets votes.
    pub const CURRENT: Self = Self::V5;
}

/// A leader's block: a cut through the lanes. It carries no transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The rules that apply to it.
    pub version: ProposalVersion,
    /// The view in which it is proposed.
    pub view: View,
    /// The view of the notarized parent.
    pub parent_view: View,
    /// The parent's digest.
    pub parent: Digest,
    /// The proposer's clock in Unix milliseconds.
    pub timestamp_ms: u64,
    /// That clock without the forward steps that the proposer distrusts; see [`crate::ClockWitness`].
    /// Block time is at least this. It is 0 before version 3.
    pub witnessed_ms: u64,
    /// `seed(parent_view)`. A parent that only a descendant finalizes takes its lane order from here.
    pub seed: ThresholdSignature,
    /// At most one tip per lane, in ascending lane order.
    pub cut: Vec<BatchId>,
}

impl Proposal {
    /// Returns the cut that proposes the handover to the configuration with `digest`.
    pub fn create_handover_cut(digest: Digest) -> Vec<BatchId> {
        vec![BatchId {
            lane: HANDOVER_LANE,
            index: 0,
            digest,
        }]
    }

    /// Returns the digest of the next configuration, if this proposes a handover.
    pub fn get_handover(&self) -> Option<Digest> {
        match self.cut[..] {
            [
                BatchId {
                    lane: HANDOVER_LANE,
                    index: 0,
                    digest,
                },
            ] => Some(digest),
            _ => None,
        }
    }

    /// Computes the digest that votes name.
    pub fn compute_digest(&self) -> Digest {
        hash_value("morrow/v1/proposal", self)
    }

    /// Returns the index to which the block moves every lane before it applies its cut.
    pub fn get_expired_index(&self, network: &Network) -> u64 {
        match self.version {
            ProposalVersion::V1 => 0,
            ProposalVersion::V2
            | ProposalVersion::V3
            | ProposalVersion::V4
            | ProposalVersion::V5 => network.get_expired_index(self.view),
        }
    }
}

impl BorshSerialize for Proposal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.version {
            ProposalVersion::V1 => {}
            ProposalVersion::V2 => VERSION_2_TAG.serialize(writer)?,
            ProposalVersion::V3 => (VERSION_3_TAG, self.witnessed_ms).serialize(writer)?,
            ProposalVersion::V4 => (VERSION_4_TAG, self.witnessed_ms).serialize(writer)?,
            ProposalVersion::V5 => (VERSION_5_TAG, self.witnessed_ms).serialize(writer)?,
        }
        (
            self.view,
            self.parent_view,
            self.parent,
            self.timestamp_ms,
            self.seed,
            &self.cut,
        )
            .serialize(writer)
    }
}

impl BorshDeserialize for Proposal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, (witnessed_ms, view)) = match u64::deserialize_reader(reader)? {
            VERSION_5_TAG => (
                ProposalVersion::V5,
                BorshDeserialize::deserialize_reader(reader)?,
            ),
            VERSION_4_TAG => (
                ProposalVersion::V4,
                BorshDeserialize::deserialize_reader(reader)?,
            ),
            VERSION_3_TAG => (
                ProposalVersion::V3,
                BorshDeserialize::deserialize_reader(reader)?,
            ),
            VERSION_2_TAG => (ProposalVersion::V2, (0, View::deserialize_reader(reader)?)),
            view => (ProposalVersion::V1, (0, View(view))),
        };
        let (parent_view, parent, timestamp_ms, seed, cut) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            version,
            view,
            parent_view,
            parent,
            timestamp_ms,
            witnessed_ms,
            seed,
            cut,
        })
    }
}
