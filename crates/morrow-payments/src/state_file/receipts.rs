//! Stored receipts. A damaged one counts as missing, because validators may still have it.

use anyhow::Result;
use morrow_types::{Receipt, encode};
use rusqlite::OptionalExtension;

use super::summary::{OMITS_RECEIPTS, STORES_RECEIPTS};
use super::{Settlement, Tables};

pub struct StoredReceipt {
    pub receipt: Receipt,
    /// If this is not set, the caller must verify the receipt.
    pub has_valid_checksum: bool,
}

impl Tables<'_> {
    /// Returns whether a gateway may rely on this file for a receipt in the log. Unless the file
    /// `has_id`, another copy has paid, and this file may be a backup that replaces a gateway's.
    pub(super) fn stores_receipt(&self, has_id: bool) -> bool {
        let network = self.get_network(self.network_number);
        network.has_flag(STORES_RECEIPTS) || !(has_id || network.has_flag(OMITS_RECEIPTS))
    }

    /// Stores a verified receipt.
    pub fn put_receipt(&self, receipt: &Receipt) -> Result<()> {
        let bytes = encode(receipt);
        let values = (
            self.network_number,
            receipt.get_sequence(),
            &bytes,
            crc32fast::hash(&bytes),
        );
        // `REPLACE` makes SQLite copy each page that it changes, even for an equal receipt.
        let insert = "INSERT OR IGNORE INTO receipts VALUES (?, ?, ?, ?)";
        if self.connection.prepare_cached(insert)?.execute(values)? == 0 {
            let update = "UPDATE receipts SET receipt = ?3, checksum = ?4
                WHERE network = ?1 AND sequence = ?2 AND (receipt != ?3 OR checksum IS NOT ?4)";
            self.connection.prepare_cached(update)?.execute(values)?;
        }
        Ok(())
    }

    pub fn get_receipt(&self, settlement: Settlement) -> Result<Option<StoredReceipt>> {
        let query = "SELECT receipt, checksum FROM receipts WHERE network = ? AND sequence = ?";
        let mut query = self.connection.prepare_cached(query)?;
        let stored = query.query_row((self.network_number, settlement.sequence), |row| {
            let bytes = row.get_ref(0)?.as_blob().unwrap_or_default();
            Ok(borsh::from_slice(bytes).ok().map(|receipt| StoredReceipt {
                receipt,
                has_valid_checksum: row.get(1).ok() == Some(crc32fast::hash(bytes)),
            }))
        });
        Ok((stored.optional()?.flatten()).filter(|it| Settlement::from(&it.receipt) == settlement))
    }
}
