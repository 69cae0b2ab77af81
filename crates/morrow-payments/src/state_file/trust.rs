//! Keeps the group keys that a payer has learned, and withdraws what a new generation has lost.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::{Height, KeptSegment, LogVerifier, TransferId, TrustRow};
use serde::Serialize;

use super::damage::OtherGeneration;
use super::summary::{HAS_LOST_BLOCKS, NetworkState};
use super::{StateFile, Tables};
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
            new_rows.for_each(|row| self.get_cursor().compare_segments(&row.kept_segments));
            self.check_lost_blocks()?;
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

    /// The result equals a backup from before `first_height`. So a replay of a withdrawn transfer, whose
    /// signature stays valid, is found in the log like the payment of another copy.
    fn withdraw_payments(&mut self, first_height: Height) -> Result<()> {
        let connection = self.connection;
        let mut query =
            connection.prepare("SELECT row_id FROM payments WHERE network = ? AND height >= ?")?;
        let row_ids = query.query_map((self.network_number, first_height.0), |row| row.get(0))?;
        let row_ids: Vec<u64> = row_ids.collect::<Result<_, _>>()?;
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
        }
        if !row_ids.is_empty() {
            tracing::warn!(
                "{} payments from height {first_height} on are lost. `morrow reconcile` lists them; submit each reference again to pay it",
                row_ids.len()
            );
        }
        Ok(())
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

impl NetworkState {
    /// Records a loss if the file has read a block that a recovery before release 0.5.0 has abandoned.
    fn compare_segments(&mut self, segments: &[KeptSegment]) {
        let Some(KeptSegment { last: end, .. }) = segments.last() else {
            return;
        };
        let is_kept = |(height, timestamp_ms): (Height, u64)| {
            let contains_block = |KeptSegment { first, last }: &KeptSegment| {
                (first.height..=last.height).contains(&height)
                    && (first.timestamp_ms..=last.timestamp_ms).contains(&timestamp_ms)
            };
            timestamp_ms == 0
                || segments.iter().any(contains_block)
                || (height > end.height && timestamp_ms > end.timestamp_ms)
        };
        let anchors = &self.anchors;
        let mut blocks = (self
            .get_timestamp_height()
            .map(|it| (it, self.timestamp_ms))
            .into_iter())
        .chain([(anchors.last_transfer_height, anchors.last_transfer_ms)])
        .chain(anchors.imported_blocks.iter().copied());
        if !blocks.all(is_kept) {
            self.set_flag(HAS_LOST_BLOCKS, true);
        }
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
