//! Finds the blocks that damage hides from a start.

use std::ops::RangeInclusive;
use std::sync::Arc;

use morrow_types::Height;

use crate::BlockReader;
use crate::error::Result;
use crate::frame::FrameKind;
use crate::index::IndexEntry;
use crate::layout::BlockHead;
use crate::log_file::search_frames;
use crate::manifest::parse_segment_name;
use crate::store::Store;

impl BlockReader {
    /// Returns a reader of everything that looks like a block in the segments `names`. A client can
    /// have placed such bytes in a memo, so the caller must verify each block as it would a peer's.
    pub fn salvage_segments(&self, names: &[String]) -> Result<Self> {
        let store = Store::new(
            self.store.directory.clone(),
            self.store.network,
            self.store.options,
        );
        for name in names {
            let Some((file, segment)) = store
                .directory
                .open_file(name)?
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
