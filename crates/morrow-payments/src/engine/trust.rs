//! Keeps the group keys that a payer has learned, and withdraws what a new generation has lost.

use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;
use morrow_types::{Height, LogVerifier, TrustRow, TrustTable};

use super::Engine;
use super::errors::OtherGeneration;
use super::summary::NetworkState;

/// The trust table and the latest epoch under which the file's payments were verified.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct StoredTrust {
    rows: Vec<TrustRow>,
    epoch: u64,
}

/// The first block of a generation. Any earlier block from that height on is withdrawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct GenerationStart {
    pub height: Height,
    pub timestamp_ms: u64,
}

impl Engine {
    /// Gives `verifier` the file's group keys and the file those of `verifier`. If that has a later
    /// generation, the file enters it, and forgets the payments that it has withdrawn.
    pub fn synchronize_trust(&mut self, verifier: &LogVerifier) -> Result<()> {
        // From here on, every transaction fails unless the file is in the account's generation.
        self.account
            .requires_generation
            .store(true, Ordering::Relaxed);
        let StoredTrust { rows, epoch } = self.get_cursor().trust.clone();
        let stored = verifier.get_table().with_later_rows(&rows)?;
        let mut merged = verifier.get_table();
        merged
            .merge(&stored)
            .context("its group keys contradict the genesis file")?;
        ensure!(
            merged.get_generation() == self.account.network.generation,
            OtherGeneration(merged.get_generation())
        );
        verifier.merge_table(&merged)?;
        if merged == stored {
            verifier.restore_epoch(epoch);
        }
        // The verifier learns concurrently. In this order, the table has the key of the epoch.
        let (epoch, table) = (verifier.get_epoch(), verifier.get_table());
        if let Some(height) = stored.find_generation_change(&table) {
            let gap = self
                .account
                .get_log_gaps()
                .iter()
                .rfind(|it| it.height == height);
            let kept_end_ms = gap.map(|it| it.times_ms.start);
            self.keep_passed_cutover();
            kept_end_ms.inspect(|it| self.end_unrecorded_attempts(*it));
            self.list_attempts_as_lost(kept_end_ms)?;
            self.record_replaced_generation(&rows, &table, height);
            let new_rows = table
                .get_later_rows()
                .iter()
                .filter(|row| !rows.contains(row));
            for row in new_rows {
                self.withdraw_abandoned_blocks(&row.kept_segments)?;
            }
            let payments = self.withdraw_payments(height)?;
            self.keep_unexpired_ids(payments, table.get_last_row().min_timestamp_ms);
            kept_end_ms.inspect(|it| self.withdraw_forgotten_payments(*it));
            self.settled_transfers.clear();
            (self.summary.announcement)
                .take_if(|it| it.network_number == self.network_number && it.height >= height);
            self.get_cursor().withdraw_blocks(height);
        }
        let rows = table.get_later_rows().to_vec();
        self.get_cursor().trust = StoredTrust { rows, epoch };
        Ok(())
    }

    /// Notes if `table` lacks a generation of the file's `rows`. The two differ from `height` on.
    fn record_replaced_generation(
        &mut self,
        rows: &[TrustRow],
        table: &TrustTable,
        height: Height,
    ) {
        let has_generation = |rows: &[TrustRow], row: &TrustRow| {
            row.generation == self.account.network.id
                || rows.iter().any(|it| it.generation == row.generation)
        };
        let new_rows = table.get_later_rows();
        let replaced = rows.iter().find(|it| !has_generation(new_rows, it));
        let replacing = new_rows.iter().find(|it| !has_generation(rows, it));
        if let Some((replaced, replacing)) = replaced.zip(replacing) {
            let summary = &mut self.summary;
            summary.has_forgotten_losses |= summary.forgotten_before_ms > replaced.min_timestamp_ms;
            let start = GenerationStart {
                height,
                timestamp_ms: replacing.min_timestamp_ms,
            };
            summary
                .replacing_generations
                .push((self.network_number, start));
        }
    }

    /// Iterates over the generations that have replaced a sibling which the file had entered.
    pub(super) fn iter_replacing_generations(&self) -> impl Iterator<Item = GenerationStart> {
        let generations = self.summary.replacing_generations.iter();
        generations
            .filter(|it| it.0 == self.network_number)
            .map(|it| it.1)
    }

    /// Returns the starts of the generations after the first that the file has entered, ascending. One that
    /// has replaced a sibling has also withdrawn all blocks of that.
    pub fn list_generation_starts(&self) -> Vec<GenerationStart> {
        let network = self.get_network(self.network_number);
        let generations = (network.trust.rows).chunk_by(|a, b| a.generation == b.generation);
        let first_rows = generations.map(|rows| &rows[0]);
        let mut starts: Vec<_> = (first_rows.filter(|row| row.generation != network.id))
            .map(|row| GenerationStart {
                height: row.first_height,
                timestamp_ms: row.min_timestamp_ms,
            })
            .collect();
        for replacing in self.iter_replacing_generations() {
            if let Some(start) =
                (starts.iter_mut()).find(|it| it.timestamp_ms >= replacing.timestamp_ms)
            {
                start.height = start.height.min(replacing.height);
            }
        }
        starts
    }

    /// Returns whether the file is in the generation of the account's genesis.
    pub fn has_account_generation(&self) -> bool {
        self.get_generation() == self.account.network.generation
    }

    /// Another process may have moved the file into a generation that this one cannot verify.
    pub fn check_generation(&self) -> Result<()> {
        ensure!(
            self.has_account_generation()
                || !self.account.requires_generation.load(Ordering::Relaxed),
            OtherGeneration(self.get_generation())
        );
        Ok(())
    }

    fn get_generation(&self) -> Digest {
        let network = self.get_network(self.network_number);
        (network.trust.rows.last()).map_or(network.id, |row| row.generation)
    }
}

impl NetworkState {
    /// Iterates over the height and the timestamp of each block that ties the file to the log.
    pub(super) fn iter_anchor_blocks(&self) -> impl Iterator<Item = (Height, u64)> {
        let anchors = &self.anchors;
        (self.get_timestamp_height().into_iter())
            .map(|height| (height, self.timestamp_ms))
            .chain([(anchors.last_transfer_height, anchors.last_transfer_ms)])
            .chain(anchors.imported_blocks.iter().copied())
            .filter(|(_, timestamp_ms)| *timestamp_ms > 0)
    }

    /// Forgets everything about the blocks from `first_height` on.
    pub(super) fn withdraw_blocks(&mut self, first_height: Height) {
        let is_rewound = self.next_height > first_height;
        if is_rewound {
            self.set_heights(first_height, None);
            (self.timestamp_ms, self.anchors.last_block) = (0, None);
        }
        let anchors = &mut self.anchors;
        // Only that block would show a rollback that preceded the generation.
        if is_rewound {
            anchors.retain_last_transfer();
        }
        anchors
            .imported_blocks
            .retain(|(height, _)| *height < first_height);
        // The previous transfer of the key may have no entry, so the sender index cannot confirm it.
        if is_rewound || anchors.last_transfer_height >= first_height {
            (anchors.last_transfer_height, anchors.last_transfer_ms) = (Height(0), 0);
            anchors.trusted_height = self.next_height;
        }
    }
}
