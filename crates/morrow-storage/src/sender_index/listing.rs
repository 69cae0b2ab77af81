//! Lists one sender's transfers in a range of the log.

use std::ops::Range;

use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Height, LogPosition, Receipt, TransferPage, count_shared_siblings};

use super::entry::Entry;
use super::run::Run;
use crate::BlockReader;
use crate::error::Result;
use crate::frame::Location;
use crate::index::IndexEntry;
use crate::layout::{GROUP_TRANSFERS, PAGE_TRANSFERS, TreePage};
use crate::receipt::read_receipt;
use crate::store::{Store, to_damage_error};

/// A page ends once it has read this much, so that one call takes milliseconds.
const MAX_READ_BYTES: usize = 16 << 20;
/// What a short read counts toward [`MAX_READ_BYTES`].
const MIN_READ_BYTES: usize = 4096;
/// More than the encoding of a certified header, or of a receipt's other fields, takes.
const HEADER_BYTES: usize = 320;
const RECEIPT_OVERHEAD_BYTES: usize = 24;

/// Which transfers to list.
#[derive(Clone, Debug)]
pub struct ListingQuery {
    /// The paying account.
    pub sender: PublicKey,
    /// The part of the log to search. Its first height is at least 1.
    pub range: Range<LogPosition>,
    /// The most receipts in a page, at least 16, or 0 to count the transfers only.
    pub max_receipt_count: usize,
    /// A page ends once its receipts take this much, with shared headers and paths counted once.
    pub full_page_bytes: usize,
}

/// The result of [`BlockReader::list_transfers`].
#[derive(Debug)]
pub struct Listing {
    /// Its `end` is the start of the range if the first block is needed and is missing or pruned.
    pub page: TransferPage,
    /// The cost of the call, for a rate limit.
    pub read_bytes: usize,
}

impl BlockReader {
    /// Returns the first page of `query`. The page never extends over a block that is missing or
    /// pruned, unless the index shows that the block has no transfer of the sender.
    pub fn list_transfers(&self, query: &ListingQuery) -> Result<Listing> {
        let log_end = LogPosition::from_height(self.get_height().plus(1));
        let mut search = Search {
            store: &self.store,
            query,
            next: query.range.start,
            end: query.range.end.min(log_end),
            transfer_count: 0,
            receipts: Vec::new(),
            receipt_bytes: 0,
            read_bytes: 0,
            tree_page: None,
        };
        while search.can_continue() {
            search.search_next_blocks()?;
        }
        let certified = match query.max_receipt_count {
            0 => None,
            _ => self.read_header(search.next.height.minus(1))?,
        };
        Ok(Listing {
            page: TransferPage {
                transfer_count: search.transfer_count,
                receipts: search.receipts,
                end: search.next,
                certified,
                is_last: search.next >= log_end,
            },
            read_bytes: search.read_bytes,
        })
    }
}

struct Search<'a> {
    store: &'a Store,
    query: &'a ListingQuery,
    /// Every transfer of the sender from the start of the range up to this position is counted.
    next: LogPosition,
    /// An unavailable block lowers this to `next`.
    end: LogPosition,
    transfer_count: u64,
    receipts: Vec<Receipt>,
    receipt_bytes: usize,
    read_bytes: usize,
    /// The latest tree page. A sender's transfers are often adjacent.
    tree_page: Option<(Location, TreePage)>,
}

impl Search<'_> {
    fn can_continue(&self) -> bool {
        let has_capacity = self.receipts.len() + GROUP_TRANSFERS <= self.query.max_receipt_count
            && self.receipt_bytes < self.query.full_page_bytes;
        self.next < self.end
            && self.read_bytes < MAX_READ_BYTES
            && (has_capacity || self.receipts.is_empty())
    }

    /// Searches the run or the tail that covers the next block, or else that block itself.
    fn search_next_blocks(&mut self) -> Result<()> {
        let (index, height) = (&self.store.senders, self.next.height.0);
        let first = Entry::new(&self.query.sender, height, self.next.position);
        if let Some(run) = index.find_run(height) {
            return match self.search_run(run, first, run.last_height + 1) {
                Err(error) if index.suspend_damaged_run(run, &error) => Ok(()),
                result => result,
            };
        }
        let mut tail = index.lock_tail();
        tail.add_new_blocks(self.store)?;
        if !tail.heights.contains(&height) {
            drop(tail);
            return match self.search_suspended_runs(first)? {
                true => Ok(()),
                false => self.search_block(height),
            };
        }
        let (entries, end_height) = (tail.find_entries(first), tail.heights.end);
        drop(tail);
        self.search_entries(entries.into_iter().map(Ok), end_height)
    }

    /// Returns whether the intact pages of a suspended run have advanced or ended the search.
    /// Such a run answers only for pruned blocks that no other run covers.
    fn search_suspended_runs(&mut self, first: Entry) -> Result<bool> {
        let (runs, start) = (self.store.senders.lock_suspended_runs().clone(), self.next);
        let next_run = self
            .store
            .senders
            .lock_runs()
            .range(start.height.0..)
            .next()
            .map(|it| *it.0);
        let end_height = (self.store.get_catalog().first_height).min(next_run.unwrap_or(u64::MAX));
        for run in runs.into_keys().filter(|_| start.height.0 < end_height) {
            if self.next == start && run.get_heights().contains(&start.height.0) {
                match self.search_run(run, first, end_height.min(run.last_height + 1)) {
                    Err(error) if error.get_damage_offset().is_some() => {}
                    result => return result.map(|()| true),
                }
            }
        }
        Ok(self.next > start)
    }

    fn search_run(&mut self, run: Run, first: Entry, end_height: u64) -> Result<()> {
        self.read_bytes += run.count_search_reads() * MIN_READ_BYTES;
        let entries = run.iter_entries(&self.store.directory, Some(first))?;
        let is_other_sender = |entry: &Entry| !entry.has_same_sender(first);
        let entries = entries.take_while(|entry| !entry.as_ref().is_ok_and(is_other_sender));
        // A later sender summary stands for earlier transfers too.
        let is_later =
            |entry: &Entry| entry.get_height() >= end_height && entry.get_group().is_some();
        let entries = entries.take_while(|entry| !entry.as_ref().is_ok_and(is_later));
        self.search_entries(entries, end_height)
    }

    /// `entries` are all of the sender's from `next` up to the block at `end_height`.
    fn search_entries(
        &mut self,
        entries: impl Iterator<Item = Result<Entry>>,
        end_height: u64,
    ) -> Result<()> {
        for entry in entries {
            let entry = entry?;
            match entry.get_group() {
                Some(group) => self.search_group(entry.get_height(), group)?,
                // The sender summary is from peers, and the block has been stored since.
                None if self.store.get_catalog().held.contains(&self.next.height.0) => {
                    return self.search_block(self.next.height.0);
                }
                None => self.end = self.next,
            }
            if !self.can_continue() {
                return Ok(());
            }
        }
        self.advance_to(end_height, 0);
        Ok(())
    }

    fn search_block(&mut self, height: u64) -> Result<()> {
        self.read_bytes += MIN_READ_BYTES;
        let store = self.store;
        let Some(loaded) = store.read_block(height, |entry| store.load_head(height, entry))? else {
            self.end = self.next;
            return Ok(());
        };
        let (sender, transfer_count) = (
            self.query.sender,
            loaded.head.certified.header.transfer_count,
        );
        let first_position = self.next.position - self.next.position % GROUP_TRANSFERS as u32;
        let positions = (first_position..transfer_count).step_by(GROUP_TRANSFERS);
        let entries = positions.map(|position| Ok(Entry::new(&sender, height, position)));
        self.search_entries(entries, height + 1)
    }

    fn search_group(&mut self, height: u64, group: usize) -> Result<()> {
        self.advance_to(height, group);
        if self.next == self.end {
            return Ok(());
        }
        let store = self.store;
        match store.read_block(height, |entry| self.read_group(height, entry, group))? {
            Some((transfer_count, receipts)) => {
                self.transfer_count += transfer_count;
                receipts.into_iter().for_each(|it| self.add_receipt(it));
                self.advance_to(height, group + 1);
            }
            None => self.end = self.next,
        }
        Ok(())
    }

    /// Returns the number of the group's transfers that match, and their receipts if requested.
    fn read_group(
        &mut self,
        height: u64,
        entry: IndexEntry,
        group: usize,
    ) -> Result<(u64, Vec<Receipt>)> {
        let (store, first_position) = (self.store, group * GROUP_TRANSFERS);
        let loaded = store.load_head(height, entry)?;
        let summary = loaded.head.pages.get(first_position / PAGE_TRANSFERS);
        let summary = summary.ok_or_else(|| to_damage_error(entry.head))?;
        let page = match self.tree_page.take() {
            Some((location, page)) if location == summary.tree_page => page,
            _ => store.read_tree_page(summary)?,
        };
        let extents = page.list_group_extents(first_position % PAGE_TRANSFERS / GROUP_TRANSFERS);
        self.tree_page = Some((summary.tree_page, page));
        let transfers = store.read_transfers(summary.tree_page, &extents)?;
        self.read_bytes += transfers.as_bytes().len().max(MIN_READ_BYTES);
        let (mut transfer_count, mut receipts) = (0, Vec::new());
        for (transfer, position) in transfers.iter().zip(first_position as u32..) {
            let height = Height(height);
            let is_in_range = (self.next..self.end).contains(&LogPosition { height, position });
            if is_in_range && transfer.get_sender() == self.query.sender {
                transfer_count += 1;
                if self.query.max_receipt_count > 0 {
                    let receipt = read_receipt(store, &loaded, position)?;
                    receipts.push(receipt.ok_or_else(|| to_damage_error(entry.head))?);
                }
            }
        }
        Ok((transfer_count, receipts))
    }

    fn add_receipt(&mut self, receipt: Receipt) {
        let previous = (self.receipts.last()).filter(|it| it.certified == receipt.certified);
        let shared_count = previous.map_or(0, |it| count_shared_siblings(&it.path, &receipt.path));
        self.receipt_bytes += previous.map_or(HEADER_BYTES, |_| 0)
            + RECEIPT_OVERHEAD_BYTES
            + (receipt.path.len() - shared_count) * size_of::<Digest>()
            + receipt.transfer.to_ref().as_bytes().len();
        self.receipts.push(receipt);
    }

    /// Moves `next` forward to the start of a group, but not past `end`.
    fn advance_to(&mut self, height: u64, group: usize) {
        let position = LogPosition {
            height: Height(height),
            position: (group * GROUP_TRANSFERS) as u32,
        };
        self.next = position.clamp(self.next, self.end);
    }
}
