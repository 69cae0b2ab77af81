//! Keeps the group keys that a payer has learned, and withdraws what a new generation has lost.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;
use morrow_types::{Height, KeptSegment, LogVerifier, TrustRow};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
            self.list_attempts_as_lost(kept_end_ms)?;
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
            self.get_cursor().withdraw_blocks(height);
        }
        let rows = table.get_later_rows().to_vec();
        self.get_cursor().trust = StoredTrust { rows, epoch };
        Ok(())
    }

    /// Returns the starts of the generations after the first that the file has entered, ascending.
    pub fn list_generation_starts(&self) -> Vec<GenerationStart> {
        let network = self.get_network(self.network_number);
        let generations = (network.trust.rows).chunk_by(|a, b| a.generation == b.generation);
        let first_rows = generations.map(|rows| &rows[0]);
        (first_rows.filter(|row| row.generation != network.id))
            .map(|row| GenerationStart {
                height: row.first_height,
                timestamp_ms: row.min_timestamp_ms,
            })
            .collect()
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

    /// If the file has read a block that a recovery before release 0.5.0 has abandoned, rewinds it to
    /// the last payment that `segments` prove to be kept. They do not show where the branches part.
    fn withdraw_abandoned_blocks(&mut self, segments: &[KeptSegment]) -> Result<()> {
        let cursor = self.get_cursor().clone();
        if (cursor.iter_anchor_blocks()).all(|(height, ms)| is_kept(segments, height, ms..=ms)) {
            return Ok(());
        }
        let (mut kept_heights, mut end_height) = (BTreeSet::new(), Height(u64::MAX));
        for row_id in self.summary.first_row_id..self.summary.next_row_id {
            let Some(row) = self
                .read_row(row_id)?
                .filter(|it| it.network_number == self.network_number)
            else {
                continue;
            };
            let (height, times) = (row.get_height(), self.describe_entry(&row).times);
            let anchor = cursor.iter_anchor_blocks().find(|it| it.0 == height);
            let times_ms = anchor.map_or(times.start().0..=times.end().0, |(_, ms)| ms..=ms);
            if is_kept(segments, height, times_ms) {
                kept_heights.insert(height);
            } else {
                end_height = end_height.min(height);
            }
        }
        let kept_height = kept_heights
            .range(..end_height)
            .next_back()
            .map_or(Height(0), |it| *it);
        let entries = self.withdraw_payments(kept_height.plus(1))?;
        self.get_cursor().withdraw_blocks(kept_height.plus(1));
        // Some of them may be kept, so each stays an attempt until the log decides it.
        for entry in entries.into_iter().filter(|it| it.reference.is_some()) {
            self.insert_entry(entry.into_attempt());
        }
        Ok(())
    }
}

/// Returns whether every block at `height` with a timestamp in `times_ms` is in the log.
fn is_kept(segments: &[KeptSegment], height: Height, times_ms: RangeInclusive<u64>) -> bool {
    let contains_block = |KeptSegment { first, last }: &KeptSegment| {
        (first.height..=last.height).contains(&height)
            && first.timestamp_ms <= *times_ms.start()
            && *times_ms.end() <= last.timestamp_ms
    };
    let follows = |KeptSegment { last, .. }: &KeptSegment| {
        height > last.height && *times_ms.start() > last.timestamp_ms
    };
    segments.iter().any(contains_block) || segments.last().is_none_or(follows)
}

impl NetworkState {
    /// Iterates over the height and the timestamp of each block that ties the file to the log.
    fn iter_anchor_blocks(&self) -> impl Iterator<Item = (Height, u64)> {
        let anchors = &self.anchors;
        (self.get_timestamp_height().into_iter())
            .map(|height| (height, self.timestamp_ms))
            .chain([(anchors.last_transfer_height, anchors.last_transfer_ms)])
            .chain(anchors.imported_blocks.iter().copied())
            .filter(|(_, timestamp_ms)| *timestamp_ms > 0)
    }

    /// Forgets everything about the blocks from `first_height` on.
    fn withdraw_blocks(&mut self, first_height: Height) {
        let is_rewound = self.next_height > first_height;
        if is_rewound {
            self.set_heights(first_height, None);
            (self.timestamp_ms, self.anchors.last_block) = (0, None);
        }
        let anchors = &mut self.anchors;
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
