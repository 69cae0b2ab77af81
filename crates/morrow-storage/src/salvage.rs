//! Finds the blocks that damage hides from a start.

use std::ops::RangeInclusive;
use std::sync::Arc;

use morrow_types::Height;

use crate::BlockReader;
use crate::directory::Directory;
use crate::error::{Result, ignore_damage};
use crate::frame::FrameKind;
use crate::index::IndexEntry;
use crate::layout::BlockHead;
use crate::log_file::search_frames;
use crate::manifest::parse_segment_name;
use crate::store::Store;

/// An empty file with this suffix after a segment's name shows that its salvage is due.
const MARKER_SUFFIX: &str = ".unsalvaged";

/// Only the start that finds a segment's damage reports it, and that run can end before the salvage.
pub(crate) fn mark_unsalvaged_segments(directory: &Directory, names: &[String]) -> Result<()> {
    for name in names {
        directory
            .create_file(&format!("{name}{MARKER_SUFFIX}"))?
            .sync()?;
        directory.sync()?;
    }
    Ok(())
}

impl BlockReader {
    /// Returns the names of the segments in which any start has found damage, until [`Self::finish_salvage`].
    pub fn list_unsalvaged_segments(&self) -> Result<Vec<String>> {
        let names = self.store.directory.list_files()?;
        let names = names.iter().filter_map(|it| it.strip_suffix(MARKER_SUFFIX));
        Ok(names.map(str::to_owned).collect())
    }

    /// Records that the intact blocks of the segments `names` are synced, unless a read of `found` has
    /// failed. `found` is their [`Self::salvage_segments`]. Returns whether the salvage is complete.
    pub fn finish_salvage(&self, names: &[String], found: &Self) -> Result<bool> {
        if found.store.directory.has_read_error() {
            return Ok(false);
        }
        let directory = &self.store.directory;
        (names.iter()).try_for_each(|it| directory.remove_file(&format!("{it}{MARKER_SUFFIX}")))?;
        Ok(true)
    }

    /// Returns a reader of everything that looks like a block in the segments `names`. A client can
    /// have placed such bytes in a memo, so the caller must verify each block as it would a peer's.
    pub fn salvage_segments(&self, names: &[String]) -> Result<Self> {
        let store = Store::new(
            self.store.directory.with_new_error_record(),
            self.store.network,
            self.store.options,
        );
        for name in names {
            let Some((file, segment)) = ignore_damage(store.directory.open_file(name))?
                .flatten()
                .zip(parse_segment_name(name))
            else {
                continue;
            };
            search_frames(&file, segment, |kind, location, payload| {
                if kind == FrameKind::BlockHead
                    && let Some(head) = BlockHead::decode(payload)
                {
                    let (height, entry) = (
                        head.certified.header.height,
                        IndexEntry::new(location, &head),
                    );
                    store.get_catalog_mut().insert_block(height.0, entry);
                }
            })?;
        }
        Ok(Self {
            store: Arc::new(store),
        })
    }

    /// Returns the heights of the stored blocks that are not known to be damaged.
    pub fn list_held(&self) -> Vec<RangeInclusive<Height>> {
        let catalog = self.store.get_catalog();
        catalog
            .held
            .iter()
            .map(|heights| Height(*heights.start())..=Height(*heights.end()))
            .collect()
    }
}
