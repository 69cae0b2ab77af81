//! A copy of a stopped validator's sender summaries, which a generation can give to every member.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use morrow_types::{DurableBlock, Height, SENDER_PREFIX_END, SenderSummary};

use super::SenderIndexer;
use super::entry::{Entry, read_block_entries};
use super::run::Run;
use crate::BlockReader;
use crate::error::Result;

/// What the sender index says about consecutive blocks. Nothing certifies it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SenderIndexCopy {
    first_height: u64,
    /// One for each block. An unknown one is 0.
    timestamps_ms: Vec<u64>,
    /// By sender prefix.
    last_heights: BTreeMap<u64, u64>,
}

impl SenderIndexCopy {
    /// Returns the copy of the verified `block` alone.
    pub fn from_block(block: &DurableBlock) -> Self {
        let header = &block.certified.header;
        let entries =
            (block.body.iter()).map(|it| Entry::new(&it.get_sender(), header.height.0, 0));
        Self {
            first_height: header.height.0,
            timestamps_ms: vec![header.timestamp_ms],
            last_heights: entries
                .map(|it| (it.get_sender_prefix(), it.get_height()))
                .collect(),
        }
    }

    /// Adds `other` if it continues this copy, and otherwise returns it.
    pub fn append_copy(&mut self, other: Self) -> Option<Self> {
        if other.first_height != self.get_heights().end {
            return Some(other);
        }
        self.timestamps_ms.extend(other.timestamps_ms);
        self.last_heights.extend(other.last_heights);
        None
    }

    /// Returns a height at which this copy has a sender that the union of `copies` would hide.
    pub fn find_omitted_height(&self, copies: &[Self]) -> Option<Height> {
        (self.last_heights.iter())
            .find(|(prefix, height)| is_omitted(copies, **prefix, **height))
            .map(|(_, height)| Height(*height))
    }

    /// Returns the heights of the blocks.
    pub fn get_heights(&self) -> Range<u64> {
        self.first_height..(self.first_height).saturating_add(self.timestamps_ms.len() as u64)
    }
}

/// Returns whether some of `copies` cover `height`, and none of those allows a transfer of `prefix` there.
fn is_omitted(copies: &[SenderIndexCopy], prefix: u64, height: u64) -> bool {
    let covering = (copies.iter()).filter(|it| it.get_heights().contains(&height));
    (covering.map(|it| it.last_heights.get(&prefix)).max()).is_some_and(|last| last < Some(&height))
}

impl BlockReader {
    /// Returns the heights that have neither a block nor an index. No [`SenderIndexer`] may be running.
    pub fn list_sender_index_gaps(&self) -> Result<Vec<Range<u64>>> {
        let mut indexer = SenderIndexer::new(self);
        indexer.load_runs()?;
        Ok(indexer.list_gaps())
    }

    fn load_index_runs(&self) -> Result<Vec<Run>> {
        SenderIndexer::new(self).load_runs()?;
        Ok(Vec::from_iter(
            self.store.senders.lock_runs().values().copied(),
        ))
    }

    /// Returns a height at which the index, or a stored block that it lacks, has a sender that the
    /// union of `copies` hides. No [`SenderIndexer`] may be running.
    pub fn find_omitted_height(&self, copies: &[SenderIndexCopy]) -> Result<Option<Height>> {
        let is_hidden = |it: &Entry| is_omitted(copies, it.get_sender_prefix(), it.get_height());
        let mut unindexed = self.store.get_catalog().held.clone();
        for run in self.load_index_runs()? {
            unindexed.remove(run.get_heights());
            for entry in run.iter_entries(&self.store.directory, None)? {
                if let Some(entry) = Some(entry?).filter(is_hidden) {
                    return Ok(Some(Height(entry.get_height())));
                }
            }
        }
        for height in unindexed.into_iter().flatten() {
            if copies.iter().any(|it| it.get_heights().contains(&height))
                && (read_block_entries(&self.store, height)?.iter().flatten()).any(is_hidden)
            {
                return Ok(Some(Height(height)));
            }
        }
        Ok(None)
    }

    /// Copies each part of the index that has no gap, by ascending height. No [`SenderIndexer`] may be running.
    pub fn export_sender_index(&self) -> Result<Vec<SenderIndexCopy>> {
        let copy_part = |runs: &[Run]| {
            let heights = runs[0].first_height..runs[runs.len() - 1].last_height + 1;
            let mut last_heights = BTreeMap::new();
            for run in runs {
                for entry in run.iter_entries(&self.store.directory, None)? {
                    let entry = entry?;
                    last_heights.insert(entry.get_sender_prefix(), entry.get_height());
                }
            }
            Ok(SenderIndexCopy {
                first_height: heights.start,
                timestamps_ms: self.read_timestamps_ms(heights)?,
                last_heights,
            })
        };
        (self.load_index_runs()?)
            .chunk_by(|left, right| left.last_height + 1 == right.first_height)
            .map(copy_part)
            .collect()
    }

    /// Fills each height of the index's gaps from the `copies` that cover it. Each sender gets its highest
    /// height, so no transfer is hidden if one of those is true. No [`SenderIndexer`] may be running.
    pub fn import_sender_index(&self, copies: &[SenderIndexCopy]) -> Result<()> {
        let gaps = self.list_sender_index_gaps()?;
        let ranges = copies.iter().map(SenderIndexCopy::get_heights);
        let bounds = (ranges.chain(gaps.clone())).flat_map(|it| [it.start, it.end]);
        for (start, end) in bounds.sorted().dedup().tuple_windows() {
            let copies =
                Vec::from_iter(copies.iter().filter(|it| it.get_heights().contains(&start)));
            if copies.is_empty() || !gaps.iter().any(|gap| gap.contains(&start)) {
                continue;
            }
            let heights = start..end;
            let find_common_timestamp = |height: u64| {
                let timestamps_ms =
                    (copies.iter()).map(|it| it.timestamps_ms[(height - it.first_height) as usize]);
                timestamps_ms
                    .filter(|it| *it > 0)
                    .all_equal_value()
                    .unwrap_or(0)
            };
            let timestamps_ms = Vec::from_iter(heights.clone().map(find_common_timestamp));
            self.write_timestamps(heights.start, &timestamps_ms)?;
            let sender_summaries = (copies
                .iter()
                .map(|it| it.last_heights.range(..SENDER_PREFIX_END)))
            .kmerge()
            .coalesce(|left, right| (left.0 == right.0).then_some(right).ok_or((left, right)))
            .filter(|(_, height)| **height >= heights.start)
            .map(|(prefix, height)| SenderSummary {
                sender_prefix: *prefix,
                height: (heights.end - 1).min(*height),
            });
            self.write_sender_summaries(heights.clone(), sender_summaries.map(Ok))?;
        }
        Ok(())
    }
}
