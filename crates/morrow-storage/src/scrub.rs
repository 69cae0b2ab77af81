//! Finds damage before a reader needs the data.

use morrow_types::{Finality, Height};

use crate::BlockReader;
use crate::error::Result;
use crate::frame::FrameKind;
use crate::store::Store;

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
    let next_page = store.read_block(height, |entry| {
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
    })?;
    Ok(next_page.flatten())
}
