//! Takes back the highest blocks that an earlier run could not read.
//!
//! The periodic check fills only gaps. If these blocks are the last copies, no peer raises the height
//! above them, so a start must.

use morrow_types::{HeaderClass, LogHeader};

use crate::error::{Result, ignore_damage};
use crate::scrub::verify_pages;
use crate::store::Store;

/// The number of the highest hidden blocks that are read in full. An outage of the volume can hide the
/// whole history, whose transfers are left to the scrub.
const MAX_VERIFIED_BLOCKS: u64 = 256;

impl Store {
    /// Adds the readable blocks above the highest held one to the catalog, as far as they can follow it.
    /// Only a caller that will archive them may set `includes_abandoned`.
    pub fn restore_hidden_blocks(&self, includes_abandoned: bool) -> Result<()> {
        self.index_unread_frames(u64::MAX)?;
        let catalog = self.get_catalog();
        let tip_height = catalog.held.last().map_or(0, |it| *it.end());
        let mut hidden = &catalog.dropped | &catalog.previously_held;
        drop(catalog);
        hidden.remove(0..=tip_height);
        let Some(last_height) = hidden.last().map(|it| *it.end()) else {
            return Ok(());
        };
        let mut tip = (self.peek_head(tip_height)?).map(|(_, head)| head.certified.header);
        for height in hidden.into_iter().flatten() {
            let Some((entry, head)) = self.peek_head(height)? else {
                continue;
            };
            let header = head.certified.header;
            let is_linked = tip.is_some_and(|it| it.compute_digest() == header.previous);
            // The first block of a run decides, and so does each that a generation may have replaced.
            let needs_class = !is_linked || self.follows_kept_height(height);
            if (!is_linked && tip.is_some_and(|it| !can_precede_gap(&it, &header)))
                || (needs_class
                    && !includes_abandoned
                    && self.classify_header(&head.certified) == HeaderClass::Abandoned)
            {
                break;
            }
            tip = Some(header);
            let verify = || verify_pages(self, (height, entry), 0, &mut { usize::MAX });
            if last_height - height >= MAX_VERIFIED_BLOCKS || ignore_damage(verify())?.is_some() {
                let mut catalog = self.get_catalog_mut();
                catalog.damaged.remove(height..=height);
                catalog.previously_held.remove(height..=height);
                catalog.dropped.remove(height..=height);
                catalog.held.insert(height..=height);
                catalog.height = catalog.height.max(height);
                catalog.retain_segment(entry.head.segment, height);
            }
        }
        Ok(())
    }

    /// Returns whether a generation ends its parent's log directly below `height`.
    fn follows_kept_height(&self, height: u64) -> bool {
        let mut generations =
            (self.verifier.iter()).flat_map(|it| it.get_table().list_kept_heights());
        generations.any(|(_, kept_height)| kept_height.0 + 1 == height)
    }
}

/// Returns whether absent blocks can connect `lower` to `higher`.
fn can_precede_gap(lower: &LogHeader, higher: &LogHeader) -> bool {
    lower.height.plus(1) < higher.height && lower.timestamp_ms <= higher.timestamp_ms
}
