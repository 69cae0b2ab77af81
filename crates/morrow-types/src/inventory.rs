//! What a validator's disk holds, as it tells its peers.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;
use rangemap::RangeSet;

use crate::Height;

/// The limit on the ranges of a [`RangeList`].
const MAX_RANGE_COUNT: usize = 16;

/// A bounded number of ranges of heights or of epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct RangeList(Vec<Range<u64>>);

impl RangeList {
    /// Keeps the highest of `ranges`, which must be ascending and not adjacent.
    pub fn from_ascending(ranges: impl DoubleEndedIterator<Item = Range<u64>>) -> Self {
        Self(ranges.rev().take(MAX_RANGE_COUNT).collect())
    }

    /// Returns whether every value of `range` is listed.
    pub fn contains_range(&self, range: &Range<u64>) -> bool {
        let is_superset = |other: &Range<u64>| other.start <= range.start && range.end <= other.end;
        range.is_empty() || self.0.iter().any(is_superset)
    }

    /// Returns whether `value` is listed.
    pub fn contains(&self, value: u64) -> bool {
        self.0.iter().any(|range| range.contains(&value))
    }

    /// Returns whether [`Self::from_ascending`] may have dropped lower ranges.
    pub fn is_full(&self) -> bool {
        self.0.len() == MAX_RANGE_COUNT
    }

    /// Merges the ranges. A hostile peer's can be empty or overlap.
    pub fn to_range_set(&self) -> RangeSet<u64> {
        self.0.iter().filter(|it| !it.is_empty()).cloned().collect()
    }

    /// Returns the ranges, highest first.
    pub fn as_slice(&self) -> &[Range<u64>] {
        &self.0
    }
}

/// Returns the heights that at least `min_count` of `lists` have.
pub fn find_common_heights<'a>(
    lists: impl IntoIterator<Item = &'a RangeList>,
    min_count: usize,
) -> RangeSet<u64> {
    let mut count_changes = BTreeMap::from([(u64::MAX, 0)]);
    for range in lists.into_iter().flat_map(RangeList::to_range_set) {
        *count_changes.entry(range.start).or_default() += 1;
        *count_changes.entry(range.end).or_default() -= 1;
    }
    let (mut heights, mut start, mut count) = (RangeSet::new(), 1, 0);
    for (end, change) in count_changes {
        if count >= min_count as isize && start < end {
            heights.insert(start..end);
        }
        (start, count) = (end.max(1), count + change);
    }
    heights
}

impl BorshDeserialize for RangeList {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)? as usize;
        if count > MAX_RANGE_COUNT {
            let message = format!("a list has {count} ranges, expected at most {MAX_RANGE_COUNT}");
            return Err(io::Error::other(message));
        }
        let ranges = (0..count).map(|_| Range::deserialize_reader(reader));
        ranges.collect::<io::Result<_>>().map(Self)
    }
}

/// What peers can fetch from a validator. It may list too little, and the default lists nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The retention period. `None` keeps every block.
    pub retention_ms: Option<u64>,
    /// The heights of the synced blocks, and all heights above them, so that a new block changes nothing.
    pub blocks: RangeList,
    /// Those heights, and the heights of the pruned blocks that the sender index covers.
    pub indexed: RangeList,
    /// The epochs whose handovers are synced.
    pub handovers: RangeList,
    /// The digest of the keys of the synced proofs of misbehavior, if there are any.
    pub evidence_digest: Option<Digest>,
    /// The validator's archive, if it has one.
    pub archive: Option<ArchiveInventory>,
}

impl Inventory {
    /// Returns the heights of `blocks` and of the archive.
    pub fn list_stored_heights(&self) -> RangeList {
        let mut heights = self.blocks.to_range_set();
        heights.extend(self.archive.iter().flat_map(|it| it.heights.to_range_set()));
        RangeList::from_ascending(heights.into_iter())
    }
}

/// What a validator has uploaded to an object store.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveInventory {
    /// Equal for the archives in one bucket, which can be lost together.
    pub store_id: Digest,
    /// The heights that the store lists, and that are not known to be damaged. Empty while it fails.
    pub heights: RangeList,
    /// The validator's disk takes no lower block, even within the retention period.
    pub first_retained_height: Height,
}

/// The history that a validator would have to fetch again after a wipe. No list is truncated.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RetainedHistory {
    /// The retention period. `None` keeps every block.
    pub retention_ms: Option<u64>,
    /// The heights of the stored blocks within that period.
    pub blocks: Vec<Range<u64>>,
    /// The other heights that the sender index covers.
    pub indexed: Vec<Range<u64>>,
    /// The lowest height that its archive takes, also from the archives of peers. `None` without an archive.
    pub archive_first_height: Option<u64>,
    /// Whether its archive fails, or lacks a stored block that is older than the duplicate window.
    pub has_upload_backlog: bool,
}
