//! Finds the blocks that a read error hid from a start, once their frames are readable again.
//!
//! They have no index entry, and may be the last copies.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::{Result, ignore_damage};
use crate::frame::FrameKind;
use crate::index::IndexEntry;
use crate::layout::BlockHead;
use crate::log_file::{is_frame_readable, scan_frames};
use crate::manifest::get_segment_name;
use crate::store::Store;

/// The frames of one segment that a start has not replayed.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnreadFrames {
    /// The offset of the first.
    pub offset: u32,
    /// A later generation has abandoned their blocks above this height.
    pub max_height: u64,
}

impl Store {
    /// Lists the absent blocks up to `max_height` in unread frames as dropped, so that they can return
    /// like indexed ones.
    pub fn index_unread_frames(&self, max_height: u64) -> Result<()> {
        let unread_frames = self.get_catalog().unread_frames.clone();
        for (segment, frames) in unread_frames {
            if ignore_damage(self.index_segment(segment, frames, max_height))? == Some(true) {
                self.get_catalog_mut().unread_frames.remove(&segment);
            }
        }
        Ok(())
    }

    /// Returns whether `frames` can yield no further block.
    fn index_segment(&self, segment: u32, frames: UnreadFrames, max_height: u64) -> Result<bool> {
        let offset = frames.offset;
        let Some(file) = self.directory.open_file(&get_segment_name(segment))? else {
            return Ok(true);
        };
        // A sector that stays unreadable must not cause a scan at every check.
        if !is_frame_readable(&file, segment, offset) {
            return Ok(false);
        }
        let mut has_higher_block = false;
        let visit = |kind, location, payload: &[u8]| {
            let Some(head) = (kind == FrameKind::BlockHead)
                .then(|| BlockHead::decode(payload))
                .flatten()
            else {
                return;
            };
            let (height, mut catalog) = (head.certified.header.height.0, self.get_catalog_mut());
            if height > frames.max_height
                || catalog.held.contains(&height)
                || !catalog.is_retained(height)
            {
                return;
            }
            has_higher_block |= height > max_height;
            if height <= max_height {
                (catalog.entries).insert(height, IndexEntry::new(location, &head));
                catalog.dropped.insert(height..=height);
                catalog.retain_segment(segment, height);
                (catalog.is_index_outdated, catalog.is_manifest_outdated) = (true, true);
            }
        };
        let scan = scan_frames(&self.directory, &file, segment, offset..offset, visit)?;
        Ok(!has_higher_block && scan.unreadable_offset.is_none())
    }
}
