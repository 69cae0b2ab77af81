//! Keeps the group keys that a payer has learned, and withdraws what a new generation has lost.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::{Height, KeptSegment, LogVerifier, TransferId, TrustRow};
use serde::Serialize;

use super::damage::OtherGeneration;
use super::summary::NetworkState;
use super::{Entry, StateFile, Tables};
use crate::id::Tag;

/// The most lost payments that the log names one by one.
const MAX_LOGGED_PAYMENTS: usize = 20;

/// The trust table and the latest epoch under which the file's payments were verified.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct StoredTrust {
    rows: Vec<TrustRow>,
    epoch: u64,
}

/// An acknowledged payment whose block a generation has withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LostPayment {
    /// `None` if the file knew the payment only from the log.
    pub reference: Option<String>,
    /// The id that was ordered.
    pub id: TransferId,
    /// The height in the withdrawn receipt.
    pub height: Height,
    /// The sequence number in the withdrawn receipt.
    pub sequence: u64,
}

impl StateFile {
    /// Gives `verifier` the file's group keys and the file those of `verifier`. If that has a later
    /// generation, the file enters it, and forgets the payments that it has withdrawn.
    pub fn synchronize_trust(
        &self,
        verifier: Arc<LogVerifier>,
    ) -> impl Future<Output = Result<()>> + use<> {
        self.execute(move |tables| tables.synchronize_trust(&verifier))
    }

    /// Returns the withdrawn payments that have not been paid again.
    pub async fn list_lost_payments(&self) -> Result<Vec<LostPayment>> {
        self.execute(|tables| tables.list_lost_payments()).await
    }
}

impl Tables<'_> {
    /// See [`StateFile::synchronize_trust`].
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
            let new_rows = table
                .get_later_rows()
                .iter()
                .filter(|row| !rows.contains(row));
            for row in new_rows {
                self.withdraw_abandoned_blocks(&row.kept_segments)?;
            }
            self.withdraw_payments(height)?;
            self.get_cursor().withdraw_blocks(height);
        }
        let rows = table.get_later_rows().to_vec();
        self.get_cursor().trust = StoredTrust { rows, epoch };
        Ok(())
    }

    /// Another process may have moved the file into a generation that this one cannot verify.
    pub(super) fn check_generation(&self) -> Result<()> {
        let network = self.get_network(self.network_number);
        let generation = network
            .trust
            .rows
            .last()
            .map_or(network.id, |row| row.generation);
        ensure!(
            generation == self.account.network.generation
                || !self.account.requires_generation.load(Ordering::Relaxed),
            OtherGeneration(generation)
        );
        Ok(())
    }

    /// If the file has read a block that a recovery before release 0.5.0 has abandoned, rewinds it to
    /// the last payment that `segments` prove to be kept. They do not show where the branches part.
    fn withdraw_abandoned_blocks(&mut self, segments: &[KeptSegment]) -> Result<()> {
        let cursor = self.get_cursor().clone();
        if (cursor.iter_anchor_blocks()).all(|(height, ms)| is_kept(segments, height, ms..=ms)) {
            return Ok(());
        }
        let mut kept_height = Height(0);
        for row_id in self.list_paid_rows(Height(0))? {
            let payment = self.describe_entry(&self.read_entry(row_id)?);
            let height = payment
                .settlement
                .context("a paid row has no height")?
                .height;
            let anchor = cursor.iter_anchor_blocks().find(|it| it.0 == height);
            let times = payment.times.start().0..=payment.times.end().0;
            if !is_kept(segments, height, anchor.map_or(times, |(_, ms)| ms..=ms)) {
                kept_height = kept_height.min(height.minus(1));
                break;
            }
            kept_height = height;
        }
        let entries = self.withdraw_payments(kept_height.plus(1))?;
        self.get_cursor().withdraw_blocks(kept_height.plus(1));
        // Some of them may be kept, so each stays an attempt until the log decides it.
        for entry in entries.into_iter().filter(|it| it.reference.is_some()) {
            self.insert_entry(Entry {
                settlement: None,
                timestamp_ms: None,
                ..entry
            })?;
        }
        Ok(())
    }

    /// Returns the row ids of the payments from `first_height` on, in the order of the log.
    fn list_paid_rows(&self, first_height: Height) -> Result<Vec<u64>> {
        let query = "SELECT row_id FROM payments WHERE network = ? AND height >= ? ORDER BY height";
        let mut query = self.connection.prepare(query)?;
        let row_ids = query.query_map((self.network_number, first_height.0), |row| row.get(0))?;
        Ok(row_ids.collect::<Result<_, _>>()?)
    }

    /// The result equals a backup from before `first_height`. So a replay of a withdrawn transfer, whose
    /// signature stays valid, is found in the log like the payment of another copy.
    fn withdraw_payments(&mut self, first_height: Height) -> Result<Vec<Entry>> {
        let (connection, mut entries) = (self.connection, Vec::new());
        let row_ids = self.list_paid_rows(first_height)?;
        let mut copy = connection.prepare(
            "INSERT INTO lost_payments SELECT network, tag, reference, id, height, sequence, receipt
             FROM payments LEFT JOIN receipts USING (network, sequence) WHERE row_id = ?",
        )?;
        let mut removal =
            connection.prepare("DELETE FROM receipts WHERE network = ? AND sequence = ?")?;
        for (index, &row_id) in row_ids.iter().enumerate() {
            let entry = self.read_entry(row_id)?;
            copy.execute([row_id])?;
            removal.execute((self.network_number, entry.settlement.map(|it| it.sequence)))?;
            self.remove_entry(&entry)?;
            if index < MAX_LOGGED_PAYMENTS {
                let reference = entry.reference.as_ref().map(|it| it.as_str());
                tracing::warn!(reference, id = %entry.id, "an acknowledged payment is lost");
            }
            entries.push(entry);
        }
        if !row_ids.is_empty() {
            tracing::warn!(
                "{} payments from height {first_height} on are lost. `morrow reconcile` lists them; submit each reference again to pay it",
                row_ids.len()
            );
        }
        Ok(entries)
    }

    fn list_lost_payments(&mut self) -> Result<Vec<LostPayment>> {
        let connection = self.connection;
        // Beside `max`, SQLite takes the other columns from the same row: a reference's latest loss.
        let mut query = connection.prepare(
            "SELECT tag, reference, id, height, sequence, max(rowid) FROM lost_payments
             WHERE network = ? GROUP BY tag ORDER BY sequence",
        )?;
        let (mut rows, mut payments) = (query.query([self.network_number])?, Vec::new());
        while let Some(row) = rows.next()? {
            if self
                .get_entry(&row.get::<_, Tag>(0)?)?
                .is_none_or(|it| it.settlement.is_none())
            {
                payments.push(LostPayment {
                    reference: row.get(1)?,
                    id: TransferId::from_bytes(row.get(2)?)?,
                    height: Height(row.get(3)?),
                    sequence: row.get(4)?,
                });
            }
        }
        Ok(payments)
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
