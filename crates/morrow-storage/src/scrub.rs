//! Finds damage before a reader needs the data.

use std::ops::RangeInclusive;

use morrow_types::{ClockState, Finality, HeaderClass, Height};
use rangemap::RangeInclusiveSet;

use crate::BlockReader;
use crate::error::{Result, ignore_damage};
use crate::frame::FrameKind;
use crate::index::IndexEntry;
use crate::store::Store;

/// The limit for one gap in one check. Each read of a bad sector can take seconds.
const MAX_RETRIED_DAMAGED_BLOCKS: usize = 4;

/// The progress of a scrub, which runs from the highest block downward and then starts again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubCursor {
    /// The height and page at which the current pass continues.
    next: Option<(u64, usize)>,
    /// Whether the current pass skipped the highest blocks.
    is_partial: bool,
    pass_count: u64,
}

impl ScrubCursor {
    /// Returns a cursor that verifies the blocks from `height` downward before its first pass.
    pub fn start_at(height: Height) -> Self {
        Self {
            next: Some((height.0, 0)),
            is_partial: true,
            pass_count: 0,
        }
    }

    /// Returns the number of completed passes over all stored blocks.
    pub fn get_pass_count(&self) -> u64 {
        self.pass_count
    }
}

impl BlockReader {
    /// Reads the whole block at `height` if it is stored, and marks it if it is damaged.
    pub fn scrub_block(&self, height: Height) -> Result<()> {
        ignore_damage(verify_block(&self.store, height.0, 0, &mut { usize::MAX })).map(drop)
    }

    /// Takes back the missing blocks whose bytes are intact again, as after an outage of the volume.
    /// They may be the last copies.
    pub(crate) fn restore_intact_blocks(&self) -> Result<()> {
        let gaps = self.get_missing();
        if !gaps.is_empty() {
            (self.store).index_unread_frames(self.get_height().minus(1).0)?;
        }
        gaps.iter()
            .try_for_each(|gap| self.restore_gap(gap.start().0, gap.end().0))
    }

    /// Tries a gap from its top, for as long as the headers link, because a network that loses blocks
    /// reuses their heights. Below a damaged or absent header, the links start again at a block that
    /// has been held under the current highest block, or at a dropped block that can precede it.
    fn restore_gap(&self, first_height: u64, last_height: u64) -> Result<()> {
        let successor = ignore_damage(self.read_header(Height(last_height + 1)))?.flatten();
        let mut expected_digest = successor.map(|next| next.header.previous);
        let (mut height, mut damaged_count) = (last_height + 1, 0);
        while height > first_height && damaged_count < MAX_RETRIED_DAMAGED_BLOCKS {
            height -= 1;
            if expected_digest.is_none() {
                let Some(start) = self.find_link_start(first_height, height)? else {
                    break;
                };
                height = start;
            }
            let Some((entry, head)) = self.store.peek_head(height)? else {
                (expected_digest, damaged_count) = (None, damaged_count + 1);
                continue;
            };
            let header = head.certified.header;
            let expected = expected_digest.replace(header.previous);
            if expected.is_some_and(|digest| digest != header.compute_digest()) {
                break;
            }
            if expected.is_none()
                && self.store.classify_header(&head.certified) == HeaderClass::Abandoned
            {
                let mut catalog = self.store.get_catalog_mut();
                catalog.previously_held.remove(height..=height);
                catalog.dropped.remove(height..=height);
                (expected_digest, catalog.is_manifest_outdated) = (None, true);
                continue;
            }
            let result = verify_pages(&self.store, (height, entry), 0, &mut { usize::MAX });
            if ignore_damage(result)?.is_none() {
                damaged_count += 1;
                continue;
            }
            let mut catalog = self.store.get_catalog_mut();
            if catalog.is_retained(height) {
                catalog.damaged.remove(height..=height);
                catalog.previously_held.remove(height..=height);
                catalog.dropped.remove(height..=height);
                catalog.held.insert(height..=height);
                catalog.retain_segment(entry.head.segment, height);
                catalog.is_manifest_outdated = true;
            }
        }
        Ok(())
    }

    /// Returns the highest block from `first_height` to `last_height` that can return without a link
    /// to its successor.
    fn find_link_start(&self, first_height: u64, last_height: u64) -> Result<Option<u64>> {
        let find_last_range = |heights: &RangeInclusiveSet<u64>| {
            let range = (heights.overlapping(first_height..=last_height)).next_back()?;
            Some(first_height.max(*range.start())..=last_height.min(*range.end()))
        };
        let catalog = self.store.get_catalog();
        let held_height = find_last_range(&catalog.previously_held).map(|range| *range.end());
        // The repair of a damaged successor brings a link, which is the stronger proof.
        let dropped = find_last_range(&catalog.dropped).filter(|range| {
            Some(*range.end()) > held_height
                && !catalog.previously_held.contains(&(range.end() + 1))
        });
        drop(catalog);
        match dropped {
            Some(heights) => Ok(self.find_last_ancestor(heights)?.or(held_height)),
            None => Ok(held_height),
        }
    }

    /// Returns the highest of the dropped `heights` whose block can precede the highest block.
    /// That is the check by which a validator keeps readable blocks when it skips pruned heights.
    fn find_last_ancestor(&self, heights: RangeInclusive<u64>) -> Result<Option<u64>> {
        let read_position = |height| -> Result<Option<_>> {
            Ok(self.store.peek_head(height)?.map(|(_, head)| {
                let clock = ClockState::decode(&self.store.network, &head.lane_indexes);
                (head.certified.header, clock.recoveries)
            }))
        };
        let (first_height, last_height) = heights.into_inner();
        // Blocks that have replaced the lower ones also show a fork.
        if let Some((_, parent)) = self.store.peek_head(first_height - 1)?
            && let Some((_, child)) = self.store.peek_head(first_height)?
            && child.certified.header.previous != parent.certified.header.compute_digest()
        {
            return Ok(None);
        }
        let Some((tip, tip_recoveries)) = read_position(self.get_height().0)? else {
            return Ok(None);
        };
        let mut next_height = Some(last_height);
        for _ in 0..MAX_RETRIED_DAMAGED_BLOCKS {
            let Some(height) = next_height.filter(|height| *height >= first_height) else {
                break;
            };
            next_height = match read_position(height)? {
                None => Some(height - 1),
                Some((header, recoveries))
                    if header.view < tip.view
                        && header.timestamp_ms <= tip.timestamp_ms
                        && !tip_recoveries.excludes_block(header.height, &recoveries) =>
                {
                    return Ok(Some(height));
                }
                Some(_) => (tip_recoveries.iter_heights().map(|it| it.0))
                    .filter(|it| *it < height)
                    .max(),
            };
        }
        Ok(None)
    }

    /// Verifies about `max_bytes` of stored blocks, and stops early at the end of a pass.
    ///
    /// After [`crate::StorageError::Damaged`], the next call continues below that block.
    pub fn scrub(&self, cursor: &mut ScrubCursor, max_bytes: usize) -> Result<()> {
        let mut remaining_bytes = max_bytes.max(1);
        while remaining_bytes > 0 {
            let (start_height, page_index) = cursor.next.unwrap_or((u64::MAX - 1, 0));
            let run = self.store.get_catalog().find_previous_run(start_height);
            let Some(height) = run.map(|run| *run.end()) else {
                cursor.next = None;
                cursor.pass_count += u64::from(!std::mem::take(&mut cursor.is_partial));
                return Ok(());
            };
            let page_index = if height == start_height {
                page_index
            } else {
                0
            };
            cursor.next = Some((height - 1, 0));
            if let Some(index) =
                verify_block(&self.store, height, page_index, &mut remaining_bytes)?
            {
                cursor.next = Some((height, index));
            }
        }
        Ok(())
    }
}

/// Verifies a block's pages from `first_page` on, at least one, until `remaining_bytes` is 0.
/// Returns the index of the first page that is left.
pub(crate) fn verify_block(
    store: &Store,
    height: u64,
    first_page: usize,
    remaining_bytes: &mut usize,
) -> Result<Option<usize>> {
    let verify = |entry| verify_pages(store, (height, entry), first_page, remaining_bytes);
    Ok(store.read_block(height, verify)?.flatten())
}

/// Like [`verify_block`], but for any index entry, and marks no damage.
pub(crate) fn verify_pages(
    store: &Store,
    (height, entry): (u64, IndexEntry),
    first_page: usize,
    remaining_bytes: &mut usize,
) -> Result<Option<usize>> {
    let head = store.read_head(height, entry)?;
    let mut read_bytes = entry.head.length as usize;
    if let (0, Some(location)) = (first_page, head.finality) {
        store.read_value::<Finality>(FrameKind::Finality, location)?;
        read_bytes += location.length as usize;
    }
    let mut pages = head.pages.iter().enumerate().skip(first_page);
    for (_, page) in pages.by_ref() {
        store.read_key_page(page, |_| ())?;
        read_bytes += page.key_page.length as usize + page.tree_page.length as usize;
        read_bytes += store
            .read_extents(&store.read_tree_page(page)?.extents)?
            .len();
        if read_bytes >= *remaining_bytes {
            break;
        }
    }
    *remaining_bytes = remaining_bytes.saturating_sub(read_bytes);
    Ok(pages.next().map(|(index, _)| index))
}
