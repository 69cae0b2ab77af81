//! Copies the account's transfers from verified blocks into the record.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use morrow_client::{ChainError, VerifiedBlock, check_recoveries};
use morrow_types::{
    ClockState, Height, LogHeader, Network, Receipt, TransferId, hash_lane_indexes,
};

use crate::StateFile;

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
    state_file: &'a StateFile,
    /// The headers of the first and the latest block.
    headers: Option<(LogHeader, LogHeader)>,
    /// The entry of the record's `imported_blocks` for the blocks in `headers`.
    anchor: Option<(Height, u64)>,
    uncommitted_headers: Vec<LogHeader>,
    transfers: Vec<Receipt>,
    committed_at: Instant,
}

impl<'a> LogImport<'a> {
    /// Starts an import at any height.
    pub fn new(state_file: &'a StateFile) -> Self {
        Self {
            state_file,
            headers: None,
            anchor: None,
            uncommitted_headers: Vec::new(),
            transfers: Vec::new(),
            committed_at: Instant::now(),
        }
    }

    /// Adds the next block, and commits from time to time.
    pub async fn add_block(&mut self, block: &VerifiedBlock) -> Result<()> {
        let header = *block.get_header();
        let lane_indexes = block.get_lane_indexes();
        ensure!(
            hash_lane_indexes(lane_indexes) == header.lanes_digest,
            ChainError::WrongLaneIndexes(header.height)
        );
        check_recoveries(self.state_file.get_network(), &header, lane_indexes)?;
        let receipts = self.state_file.account.list_receipts(block);
        self.add_contents(header, receipts).await
    }

    /// Adds the block with `header`, in which the account has `receipts`.
    pub(crate) async fn add_contents(
        &mut self,
        header: LogHeader,
        receipts: Vec<Receipt>,
    ) -> Result<()> {
        let continued = self
            .headers
            .filter(|(_, last)| last.height.plus(1) == header.height);
        ensure!(
            continued.is_none_or(|(_, last)| last.compute_digest() == header.previous),
            "the archived block {} does not follow the previous one, so the archives are from different logs",
            header.height
        );
        self.anchor = continued.and(self.anchor);
        self.uncommitted_headers.push(header);
        self.headers = Some((continued.map_or(header, |(first, _)| first), header));
        self.transfers.extend(receipts);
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
        let headers = std::mem::take(&mut self.uncommitted_headers);
        self.state_file.check_headers(headers).await?;
        let transfers = std::mem::take(&mut self.transfers);
        let previous_anchor = self.anchor;
        let commit = self.state_file.execute(move |engine| {
            engine
                .get_cursor()
                .trust_archived_blocks(first.height, last.height);
            let mut anchor = previous_anchor;
            let cursor = engine.get_cursor();
            if !transfers.is_empty()
                && first.height > cursor.next_height.max(cursor.anchors.last_transfer_height)
            {
                cursor.anchors.retain_last_transfer();
            }
            for receipt in &transfers {
                if engine.settle_logged_transfer(receipt, false)? {
                    let header = &receipt.certified.header;
                    anchor = Some((header.height, header.timestamp_ms));
                }
            }
            engine.advance_cursor(first.height, last.height.plus(1), last.timestamp_ms)?;
            let cursor = engine.get_cursor();
            cursor.record_last_block(&last);
            // The blocks are linked, so the cursor or the last payment stands for the earlier ones.
            let anchor = anchor.filter(|_| cursor.next_height != last.height.plus(1));
            let blocks = &mut cursor.anchors.imported_blocks;
            previous_anchor.inspect(|it| _ = blocks.remove(it));
            blocks.extend(anchor);
            Ok(anchor)
        });
        self.anchor = commit.await?;
        self.committed_at = Instant::now();
        Ok(())
    }
}
