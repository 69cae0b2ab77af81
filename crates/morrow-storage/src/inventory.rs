//! Summaries of which heights are stored and indexed.

use morrow_crypto::Digest;
use morrow_types::{ArchiveInventory, Height, Inventory, RangeList, RetainedHistory};
use rangemap::RangeInclusiveSet;

use crate::BlockReader;
use crate::catalog::to_range;
use crate::error::Result;
use crate::retention::{find_first_retained, find_last_older_block};

impl BlockReader {
    /// Returns the highest height up to `max_height` whose block is not missing, pruned or known to
    /// be damaged, or 0.
    pub fn find_held_height(&self, max_height: Height) -> Height {
        let run = self.store.get_catalog().find_previous_run(max_height.0);
        Height(run.map_or(0, |run| *run.end()))
    }

    /// Returns the digest that the successor of `height` names, if its header is readable. It marks
    /// no damage, so that an outage of the volume does not spread from one block to the next.
    pub fn read_required_digest(&self, height: Height) -> Option<Digest> {
        let Height(next_height) = height.plus(1);
        let (entry, _) = self.store.find_entry(next_height).ok()??;
        let head = self.store.read_head(next_height, entry.ok()?).ok()?;
        Some(head.certified.header.previous)
    }

    /// Returns the inventory without its handovers. It reads no file.
    pub fn get_inventory(&self) -> Inventory {
        let catalog = self.store.get_catalog();
        let mut heights = catalog.held.clone();
        heights.insert(catalog.height + 1..=u64::MAX);
        let evidence_digest = catalog.evidence_digest;
        let archived = (catalog.archived.iter()).filter(|_| !catalog.is_archive_failing);
        let archived = RangeList::from_ascending(archived.map(to_range));
        let archive = self.store.options.archive.map(|it| ArchiveInventory {
            store_id: it.store_id,
            heights: archived,
            first_retained_height: Height(catalog.first_height),
        });
        drop(catalog);
        let blocks = RangeList::from_ascending(heights.iter().map(to_range));
        heights.extend(self.store.senders.list_run_heights());
        Inventory {
            retention_ms: self.store.options.retention_ms,
            blocks,
            indexed: RangeList::from_ascending(heights.iter().map(to_range)),
            evidence_digest,
            archive,
            ..Inventory::default()
        }
    }

    /// Leaves out the blocks that are past the retention period and not yet pruned, because each
    /// validator prunes at other moments. Their sender index still counts, even before it is written.
    /// Blocks that await their upload count too.
    pub fn read_retained_history(&self) -> Result<RetainedHistory> {
        let store = &self.store;
        let mut blocks = store.get_catalog().held.clone();
        let mut indexed = RangeInclusiveSet::from_iter(store.senders.list_run_heights());
        if store.options.has_sender_indexer {
            indexed.extend(blocks.iter().cloned());
        }
        let first_unarchived = (store.options.archive)
            .and_then(|_| Some(self.list_unarchived_heights().first()?.start))
            .unwrap_or(u64::MAX);
        let mut has_upload_backlog = store.get_catalog().is_archive_failing;
        if let Some(lane_indexes) = store.read_tip_lane_indexes()? {
            if let Some(expired_height) = find_first_retained(store, &lane_indexes)? {
                blocks.remove(0..=expired_height.min(first_unarchived - 1));
            }
            has_upload_backlog |=
                find_last_older_block(store, &lane_indexes, 0)? >= Some(first_unarchived);
        }
        for heights in blocks.iter() {
            indexed.remove(heights.clone());
        }
        Ok(RetainedHistory {
            retention_ms: store.options.retention_ms,
            blocks: blocks.iter().map(to_range).collect(),
            indexed: indexed.iter().map(to_range).collect(),
            archive_first_height: store.options.archive.map(|it| it.first_height),
            has_upload_backlog,
        })
    }
}
