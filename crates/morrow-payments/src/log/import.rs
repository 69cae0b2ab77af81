//! Copies the account's transfers from verified blocks into the record.

use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_client::VerifiedBlock;
use morrow_types::{ClockState, Height, LogHeader, Network, Receipt, TransferId};

use crate::Record;

/// Limits the work that an interruption loses.
const COMMIT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_BUFFERED_TRANSFERS: usize = 1 << 15;

/// A run of consecutive verified blocks.
#[derive(Clone, Debug)]
pub struct LogSpan {
    /// The header of the first block.
    pub first: LogHeader,
    /// The clock state of the first block, which tells whether earlier blocks hold later ids.
    pub first_clock: ClockState,
    /// The header of the last block.
    pub last: LogHeader,
}

impl LogSpan {
    /// Returns whether the span has every block that can order `id`.
    pub fn covers_id(&self, network: &Network, id: &TransferId) -> bool {
        let range = network.get_id_range(id.get_created_ms());
        let mut early_heights = self
            .first_clock
            .early_ranges
            .iter_heights(id.get_created_ms());
        let covers_start = self.first.height == Height(1)
            || (self.first.timestamp_ms <= *range.start()
                && early_heights.all(|heights| *heights.start() >= self.first.height.0));
        covers_start && self.last.timestamp_ms >= *range.end()
    }
}

/// Imports consecutive blocks from archives.
pub struct LogImport<'a> {
    record: &'a Record,
    /// The headers of the first and the latest block.
    headers: Option<(LogHeader, LogHeader)>,
    /// The branch of the latest block.
    branch_id: u64,
    uncommitted_headers: Vec<LogHeader>,
    transfers: Vec<Receipt>,
    committed_at: Instant,
}

impl<'a> LogImport<'a> {
    /// Starts an import at any height.
    pub fn new(record: &'a Record) -> Self {
        Self {
            record,
            headers: None,
            branch_id: 0,
            uncommitted_headers: Vec::new(),
            transfers: Vec::new(),
            committed_at: Instant::now(),
        }
    }

    /// Adds the next block, and commits from time to time.
    pub async fn add_block(&mut self, block: &VerifiedBlock) -> Result<()> {
        let header = *block.get_header();
        self.uncommitted_headers.push(header);
        let clock = ClockState::decode(self.record.get_network(), block.get_lane_indexes());
        self.branch_id = clock.recoveries.get_branch_id(header.height);
        let continued = self
            .headers
            .filter(|(_, last)| last.height.plus(1) == header.height);
        self.headers = Some((continued.map_or(header, |(first, _)| first), header));
        self.transfers
            .extend(block.list_receipts(&self.record.account.sender));
        if self.transfers.len() >= MAX_BUFFERED_TRANSFERS
            || self.committed_at.elapsed() >= COMMIT_INTERVAL
        {
            self.commit().await?;
        }
        Ok(())
    }

    /// Makes the added blocks durable. The record's cursor advances only if they leave no gap.
    pub async fn commit(&mut self) -> Result<()> {
        let Some((first, last)) = self.headers else {
            return Ok(());
        };
        self.record
            .check_headers(std::mem::take(&mut self.uncommitted_headers))
            .await?;
        let (transfers, branch_id) = (std::mem::take(&mut self.transfers), self.branch_id);
        let commit = self.record.execute(move |tables| {
            for receipt in &transfers {
                tables.settle_transfer(receipt, tables.stores_receipts())?;
            }
            let (cursor, next_height) = (tables.get_cursor(), last.height.plus(1));
            if (first.height..=next_height).contains(&cursor.next_height) {
                cursor.anchors.trusted_height = next_height;
                cursor.anchors.branch_id = branch_id;
            }
            tables.advance_cursor(first.height, next_height, last.timestamp_ms)
        });
        commit.await?;
        self.committed_at = Instant::now();
        Ok(())
    }
}
