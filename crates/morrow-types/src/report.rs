//! A validator's statements about batches, and the compact form that omits their digests.
//!
//! A compact statement names a *position*: a lane and an index. A hostile lane can have several batches
//! at one position, so a report adds a short *tag* of its digest, and all echoes of a message share
//! one checksum. Both use a key that only the two ends of the link know.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;

use crate::{BatchId, ValidatorIndex};

/// The size of a report or an echo with its digest.
pub const STATEMENT_BYTES: usize = 42;
/// The most compact statements in one message.
pub const MAX_COMPACT_STATEMENTS: usize = 2048;

/// A validator's unsigned statements about unordered batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// One more than in the sender's previous message. A snapshot has the latest message's number.
    /// `None` in a preview, which only the leader gets.
    pub number: Option<u64>,
    /// The sender has synced these batches and their unordered ancestors, and will keep them until
    /// they are ordered or expire.
    pub held: Vec<BatchId>,
    /// The echoes: the sender knows that each of these batches is available or finalized.
    pub available: Vec<BatchId>,
    /// Further statements of both kinds, if [`crate::Thresholds::uses_tags`].
    pub compact: Option<CompactStatements>,
}

impl Report {
    /// Counts the statements of both forms.
    pub fn count_statements(&self) -> usize {
        let compact_count = self
            .compact
            .as_ref()
            .map_or(0, CompactStatements::count_statements);
        self.held.len() + self.available.len() + compact_count
    }
}

/// Statements that only their recipient can resolve.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactStatements {
    /// The same in every message of one process to this recipient.
    pub key: TagKey,
    /// The positions of the reported batches.
    pub held: Arc<PositionSet>,
    /// The tag of each of those batches.
    pub tags: Vec<u16>,
    /// Each echoes the batch for which the recipient has sent a tag at that position.
    pub available: PositionSet,
    /// Covers the echoed batches, unless there are none.
    pub checksum: Option<EchoChecksum>,
}

impl CompactStatements {
    fn count_statements(&self) -> usize {
        self.tags.len() + self.available.count_positions()
    }

    /// Returns whether every report has a tag, and the statements are within their limit.
    pub fn is_well_formed(&self) -> bool {
        self.tags.len() == self.held.count_positions()
            && self.count_statements() <= MAX_COMPACT_STATEMENTS
    }
}

/// A SipHash key. Without it, nobody can choose two digests with the same tag or checksum.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TagKey([u8; 16]);

impl std::fmt::Debug for TagKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("TagKey")
    }
}

impl TagKey {
    /// `bytes` must be random and secret.
    pub fn new(bytes: [u8; 16]) -> Self {
        Self(bytes)
    }

    /// Returns a value that another digest has with probability 2^-16.
    pub fn compute_tag(&self, digest: &Digest) -> u16 {
        siphasher::sip::SipHasher24::new_with_key(&self.0).hash(&digest.0) as u16
    }

    fn compute_hash(&self, digest: &Digest) -> u128 {
        siphasher::sip128::SipHasher24::new_with_key(&self.0)
            .hash(&digest.0)
            .as_u128()
    }
}

/// Detects any difference between two lists of distinct digests, and corrects a single one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EchoChecksum {
    /// The XOR of the digests.
    parity: [u8; 32],
    /// The XOR of their keyed hashes.
    hash: u128,
}

fn xor_bytes(left: [u8; 32], right: [u8; 32]) -> [u8; 32] {
    std::array::from_fn(|index| left[index] ^ right[index])
}

impl EchoChecksum {
    /// Adds `digest`, or removes it if it is included.
    pub fn toggle_digest(&mut self, key: &TagKey, digest: &Digest) {
        self.parity = xor_bytes(self.parity, digest.0);
        self.hash ^= key.compute_hash(digest);
    }

    /// Returns whether `ids` have the covered digests, after it has replaced at most one of them.
    #[must_use]
    pub fn correct_ids(mut self, key: &TagKey, ids: &mut [BatchId]) -> bool {
        ids.iter()
            .for_each(|id| self.toggle_digest(key, &id.digest));
        if self == Self::default() {
            return true;
        }
        for id in ids {
            let corrected = Digest(xor_bytes(self.parity, id.digest.0));
            if key.compute_hash(&id.digest) ^ key.compute_hash(&corrected) == self.hash {
                id.digest = corrected;
                return true;
            }
        }
        false
    }
}

/// Positions, as a sparse bitmap of lanes for each index. The batches of one flush have few distinct indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PositionSet(Vec<(u64, Vec<LaneWord>)>);

/// A bitmap of the lanes from 64 times `number` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct LaneWord {
    number: u8,
    bits: u64,
}

impl LaneWord {
    fn iter_lanes(mut self) -> impl Iterator<Item = ValidatorIndex> {
        std::iter::from_fn(move || {
            let bit_index = self.bits.trailing_zeros() as u16;
            self.bits &= self.bits.checked_sub(1)?;
            Some(ValidatorIndex(u16::from(self.number) * 64 + bit_index))
        })
    }
}

impl PositionSet {
    /// Appends the position of `id`, which must follow the others by index and then by lane.
    pub fn push_position(&mut self, id: &BatchId) {
        let word = LaneWord {
            number: (id.lane.0 / 64) as u8,
            bits: 1 << (id.lane.0 % 64),
        };
        match self.0.last_mut() {
            Some((index, words)) if *index == id.index => match words.last_mut() {
                Some(last) if last.number == word.number => last.bits |= word.bits,
                _ => words.push(word),
            },
            _ => self.0.push((id.index, vec![word])),
        }
    }

    /// Returns the number of positions.
    pub fn count_positions(&self) -> usize {
        let words = self.0.iter().flat_map(|(_, words)| words);
        words.map(|word| word.bits.count_ones() as usize).sum()
    }

    /// Iterates over the lane and the index of each position.
    pub fn iter_positions(&self) -> impl Iterator<Item = (ValidatorIndex, u64)> {
        self.0.iter().flat_map(|(index, words)| {
            words
                .iter()
                .flat_map(|word| word.iter_lanes())
                .map(|lane| (lane, *index))
        })
    }
}
