//! Keeps the group keys that a payer has learned, and withdraws what a new generation has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::{Height, KeptSegment, LogVerifier, TransferId, TrustRow};
use serde::Serialize;

use super::errors::OtherGeneration;
use super::summary::NetworkState;
use super::{Engine, Entry, LostRow, RowBounds};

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
    /// The derived account of the reference.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<String>,
    /// The id that was ordered.
    pub id: TransferId,
    /// The height in the withdrawn receipt.
    pub height: Height,
    /// The sequence number in the withdrawn receipt.
    pub sequence: u64,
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
            let new_rows = table
                .get_later_rows()
                .iter()
                .filter(|row| !rows.contains(row));
            for row in new_rows {
                self.withdraw_abandoned_blocks(&row.kept_segments)?;
            }
            self.withdraw_payments(height)?;
            self.settled_transfers.clear();
            self.get_cursor().withdraw_blocks(height);
        }
        let rows = table.get_later_rows().to_vec();
        self.get_cursor().trust = StoredTrust { rows, epoch };
        Ok(())
    }

    /// Another process may have moved the file into a generation that this one cannot verify.
    pub fn check_generation(&self) -> Result<()> {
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
            self.insert_entry(Entry {
                settlement: None,
                timestamp_ms: None,
                is_deferred: false,
                ..entry
            });
        }
        Ok(())
    }

    /// The result equals a backup from before `first_height`. So a replay of a withdrawn transfer, whose
    /// signature stays valid, is found in the log like the payment of another copy.
    fn withdraw_payments(&mut self, first_height: Height) -> Result<Vec<Entry>> {
        let bounds = RowBounds {
            height: first_height,
            ..RowBounds::default()
        };
        let mut entries = Vec::new();
        for row_id in self.find_first_row(bounds)?..self.summary.next_row_id {
            if let Some(row) = self.read_row(row_id)?
                && let Some(settlement) = row.settlement.filter(|it| it.height >= first_height)
                && row.network_number == self.network_number
            {
                if self
                    .find_payment(&row.tag)?
                    .is_none_or(|it| it.row_id != row_id)
                {
                    self.remove_row(row_id);
                    continue;
                }
                let reference = row.reference.as_ref().map(|it| it.as_str().to_owned());
                if entries.len() < MAX_LOGGED_PAYMENTS {
                    tracing::warn!(reference, id = %row.id, "an acknowledged payment is lost");
                }
                let payment = LostPayment {
                    account: (row.reference.as_ref())
                        .and_then(|it| it.get_account().map(str::to_owned)),
                    reference,
                    id: row.id,
                    height: settlement.height,
                    sequence: settlement.sequence,
                };
                self.additions.lost_rows.push(LostRow {
                    tag: row.tag,
                    payment,
                });
                self.remove_entry(&row);
                entries.push(row);
            }
        }
        let additions = &mut self.additions;
        additions.withdrawn_height = additions
            .withdrawn_height
            .into_iter()
            .chain([first_height])
            .min();
        (additions.receipts).retain(|_, it| it.certified.header.height < first_height);
        if !entries.is_empty() {
            tracing::warn!(
                "{} payments from height {first_height} on are lost. `morrow reconcile` lists them; submit each reference again to pay it",
                entries.len()
            );
        }
        Ok(entries)
    }

    /// Returns the latest loss of each reference that has not been paid again.
    pub fn list_lost_payments(&mut self) -> Result<Vec<LostPayment>> {
        let mut rows = self.store.list_lost_rows(self.network_number)?;
        rows.extend(self.iter_additions().flat_map(|it| &it.lost_rows).cloned());
        let mut payments = Vec::new();
        for (tag, payment) in BTreeMap::from_iter(rows.into_iter().map(|it| (it.tag, it.payment))) {
            if self.find_payment(&tag)?.is_none() {
                payments.push(payment);
            }
        }
        payments.sort_by_key(|it| it.sequence);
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
