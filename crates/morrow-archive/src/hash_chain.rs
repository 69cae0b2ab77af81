//! Confirms the headers of retired keys, whose shares can certify any block at their own heights.
//!
//! Only a later header that is known to be in the log proves an earlier one. Blocks arrive upward, and
//! may not fit in memory, so their digests are learned in a first pass.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use morrow_crypto::Digest;
use morrow_storage::BlockReader;
use morrow_types::{BlockChunk, Height, LogHeader, LogPosition, TrustTable};

use crate::Archive;
use crate::error::{Result, ignore_damage};

/// Each range of a first pass is this much longer than the previous one, which bounds the wasted
/// download if a source is slow or has a gap.
const RANGE_GROWTH_FACTOR: u64 = 4;

/// Splits `gap` after each header that `table` pins for a retired key, and returns the highest part first.
pub(crate) fn split_at_pinned_headers(gap: &Range<u64>, table: &TrustTable) -> Vec<Range<u64>> {
    let ends = (table.get_later_rows().iter().map(|it| it.first_height))
        .filter(|it| gap.contains(&it.0) && table.needs_confirmation(it.minus(1)));
    let bounds = BTreeSet::from_iter(ends.map(|it| it.0).chain([gap.start, gap.end]));
    let pairs = bounds.iter().rev().skip(1).zip(bounds.iter().rev());
    pairs.map(|(start, end)| *start..*end).collect()
}

impl Archive {
    /// Returns the digest of the header at `height`, if `table`, `blocks` or the catalog names it.
    pub(crate) fn find_known_digest(
        &self,
        height: Height,
        table: &TrustTable,
        blocks: &BlockReader,
    ) -> Result<Option<Digest>> {
        let next_height = height.plus(1);
        let row = (table.get_next_row(height)).filter(|it| it.first_height == next_height);
        let digest = (row.map(|it| it.previous)).or_else(|| blocks.read_required_digest(height));
        if digest.is_some() {
            return Ok(digest);
        }
        // The catalog still describes a damaged object.
        let covered = self.get_covered_heights()?;
        for object_height in [next_height.0, height.0] {
            if covered.contains(&object_height)
                && let Some(object) = ignore_damage(self.find_object(object_height))?
            {
                if object.entry.heights.start == next_height.0 {
                    return Ok(Some(object.entry.previous_digest));
                } else if object.entry.heights.end == next_height.0 {
                    return Ok(Some(object.entry.last_digest));
                }
            }
        }
        let chunk = ignore_damage(self.read_chunk(LogPosition::from_height(next_height)))?;
        Ok(chunk.flatten().map(|it| it.certified.header.previous))
    }
}

/// Returns the digests of the highest of `heights` by height, as far as the streams of `open_stream` extend
/// the hash chain below `last_digest`, which is that of the last one.
pub(crate) fn follow_hash_chain<I: Iterator<Item = BlockChunk>>(
    heights: Range<u64>,
    last_digest: Digest,
    open_stream: impl Fn(Range<u64>) -> I,
) -> BTreeMap<u64, Digest> {
    let (mut digests, mut expected) = (BTreeMap::new(), last_digest);
    let (mut end, mut length) = (heights.end, 1);
    while end > heights.start {
        let range = end.saturating_sub(length).max(heights.start)..end;
        let headers = read_headers(open_stream(range.clone()), &range);
        for height in range.clone().rev() {
            let Some(header) = (headers.get(&height)).filter(|it| it.compute_digest() == expected)
            else {
                return digests;
            };
            digests.insert(height, expected);
            expected = header.previous;
        }
        (end, length) = (range.start, length * RANGE_GROWTH_FACTOR);
    }
    digests
}

/// Returns unverified headers by height. It reads no chunk after the last header of `heights`.
fn read_headers(
    chunks: impl Iterator<Item = BlockChunk>,
    heights: &Range<u64>,
) -> BTreeMap<u64, LogHeader> {
    let mut headers = BTreeMap::new();
    for header in
        (chunks.map(|it| it.certified.header)).take_while(|it| heights.contains(&it.height.0))
    {
        headers.insert(header.height.0, header);
        if header.height.0 + 1 == heights.end {
            break;
        }
    }
    headers
}
