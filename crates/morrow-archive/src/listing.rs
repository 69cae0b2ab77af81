//! Lists one sender's archived transfers.

use morrow_crypto::Digest;
use morrow_storage::{ArchiveFrame, ListingQuery};
use morrow_types::{Height, LogPosition, TransferPage};

use crate::Archive;
use crate::catalog::{ARCHIVE_SUFFIX, Object};
use crate::error::{Result, StoreError};
use crate::summary::{LEVEL_COUNT, SummaryId};

/// A page ends after this many searches of an index, so that a call takes under a few seconds.
const MAX_COST: usize = 32;
/// What a frame counts toward [`MAX_COST`].
const FRAME_COST: usize = 4;
/// More than a receipt takes besides its transfer and its path.
const RECEIPT_OVERHEAD_BYTES: usize = 344;

impl Archive {
    /// Returns the first page of `query`, or `None` if the archive does not cover its start. The page
    /// extends only over blocks whose index was read and verified.
    pub fn list_transfers(&self, query: &ListingQuery) -> Result<Option<TransferPage>> {
        let start = query.range.start;
        let Some(covered) = self.get_covered_heights()?.get(&start.height.0).cloned() else {
            return Ok(None);
        };
        let mut search = Search {
            archive: self,
            query,
            end: query
                .range
                .end
                .min(LogPosition::from_height(Height(covered.end))),
            page: TransferPage {
                transfer_count: 0,
                receipts: Vec::new(),
                end: start,
                certified: None,
                is_last: false,
            },
            receipt_bytes: 0,
            cost: 0,
            searched_summaries: Vec::new(),
        };
        while search.can_continue() {
            match search.search_next_blocks() {
                Err(_) if search.page.end > start => break,
                result => result?,
            }
        }
        Ok(Some(search.page))
    }
}

struct Search<'a> {
    archive: &'a Archive,
    query: &'a ListingQuery,
    /// A full page lowers this to its end.
    end: LogPosition,
    page: TransferPage,
    receipt_bytes: usize,
    cost: usize,
    searched_summaries: Vec<SummaryId>,
}

impl Search<'_> {
    fn can_continue(&self) -> bool {
        self.page.end < self.end && self.cost < MAX_COST
    }

    fn advance_to(&mut self, position: LogPosition) {
        self.page.end = position.clamp(self.page.end, self.end);
    }

    /// Skips the largest span whose summary lacks the sender, or else searches one object.
    fn search_next_blocks(&mut self) -> Result<()> {
        let (archive, sender, height) = (self.archive, &self.query.sender, self.page.end.height.0);
        for id in (0..LEVEL_COUNT)
            .rev()
            .filter_map(|level| archive.find_summary(height, level))
        {
            if !self.searched_summaries.contains(&id) {
                self.searched_summaries.push(id);
                self.cost += 1;
                if archive.excludes_sender(id, sender)? {
                    self.advance_to(LogPosition::from_height(Height(id.end_height)));
                    return Ok(());
                }
            }
        }
        let object = archive.find_object(height)?;
        let (table, end) = (
            object.load_table()?,
            LogPosition::from_height(Height(object.heights.end)),
        );
        let get_frame_start = |number: usize| {
            (table.frames.get(number)).map_or(end, |&((height, position), _)| {
                end.min(LogPosition { height, position })
            })
        };
        self.cost += 1;
        let first_number = table.find_frame(self.page.end);
        for number in object.find_frames(&table.senders, &sender.0)? {
            self.advance_to(get_frame_start(number));
            if !self.can_continue() {
                return Ok(());
            }
            if number >= first_number && self.page.end < end {
                self.search_frame(&object, &*object.load_frame(number)?, end)?;
                self.advance_to(get_frame_start(number + 1));
            }
        }
        self.advance_to(end);
        Ok(())
    }

    fn search_frame(
        &mut self,
        object: &Object,
        frame: &ArchiveFrame,
        end: LogPosition,
    ) -> Result<()> {
        let (query, range) = (self.query, self.page.end..end.min(self.end));
        let matches = (frame.iter_transfers())
            .filter(|(position, it)| it.get_sender() == query.sender && range.contains(position));
        self.cost += FRAME_COST;
        if query.max_receipt_count == 0 {
            self.page.transfer_count += matches.count() as u64;
            return Ok(());
        }
        let capacity = query.max_receipt_count - self.page.receipts.len();
        let positions = Vec::from_iter(matches.map(|(position, _)| position).take(capacity + 1));
        let receipts = (frame.create_receipts(&positions))
            .ok_or_else(|| StoreError::Damaged(object.get_name(ARCHIVE_SUFFIX)))?;
        for (position, receipt) in positions.into_iter().zip(receipts) {
            if self.page.receipts.len() == query.max_receipt_count
                || self.receipt_bytes >= query.full_page_bytes
            {
                self.end = position;
                break;
            }
            self.receipt_bytes += RECEIPT_OVERHEAD_BYTES
                + receipt.path.len() * size_of::<Digest>()
                + receipt.transfer.to_ref().as_bytes().len();
            self.page.transfer_count += 1;
            self.page.receipts.push(receipt);
        }
        Ok(())
    }
}
