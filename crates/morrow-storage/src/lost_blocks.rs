//! Bounds the time for which an unreadable block delays pruning.
//!
//! Such a block can become readable again, and may be the last copy. So retention keeps it until it
//! is uploaded and indexed, like a readable one.

use std::ops::Range;
use std::time::Duration;

use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use crate::BlockReader;
use crate::catalog::to_range;
use crate::error::Result;

/// How long retention waits for an unreadable block. A restart begins the wait again.
pub const LOST_BLOCK_TIMEOUT: Duration = Duration::from_secs(3_600);

/// By height, the time since which retention has waited for an unreadable block.
#[derive(Default)]
pub struct LostBlockTimer(RangeInclusiveMap<u64, Duration>);

impl LostBlockTimer {
    /// Lets retention prune the blocks that it has awaited for [`LOST_BLOCK_TIMEOUT`], and returns their
    /// heights. A driver calls it periodically, with a monotonic time.
    pub fn release_blocks(
        &mut self,
        blocks: &BlockReader,
        now: Duration,
    ) -> Result<Vec<Range<u64>>> {
        let store = &blocks.store;
        let catalog = store.get_catalog();
        let mut lost = catalog.list_lost_heights();
        (catalog.released.iter()).for_each(|it| lost.remove(it.clone()));
        lost.remove(0..=catalog.first_height - 1);
        lost.remove(catalog.height + 1..=u64::MAX);
        let mut awaited = RangeInclusiveSet::new();
        if store.options.archive.is_some() {
            awaited.extend(lost.iter().flat_map(|it| catalog.archived.gaps(it)));
            awaited.remove(0..=store.get_first_uploaded_height() - 1);
        }
        drop(catalog);
        if store.options.has_sender_indexer && !lost.is_empty() {
            awaited = &awaited | &store.list_unindexed(lost)?;
        }
        (awaited.gaps(&(0..=u64::MAX))).for_each(|it| self.0.remove(it));
        let new_heights = Vec::from_iter(awaited.iter().flat_map(|it| self.0.gaps(it)));
        self.0.extend(new_heights.into_iter().map(|it| (it, now)));
        let expired = (self.0.iter()).filter(|(_, since)| now >= **since + LOST_BLOCK_TIMEOUT);
        let expired = Vec::from_iter(expired.map(|(heights, _)| heights.clone()));
        expired.iter().for_each(|it| self.0.remove(it.clone()));
        (store.get_catalog_mut().released).extend(expired.iter().cloned());
        Ok(expired.iter().map(to_range).collect())
    }
}
