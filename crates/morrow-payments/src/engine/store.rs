//! What an engine reads from its last commit.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::{Height, Receipt};

use super::{Entry, IndexKey, LostRow, Settlement};
use crate::id::Tag;

/// One version of the stored state. A read either has that version's answer or fails.
pub trait Store: Send {
    /// Adds the ids of the rows that have `key` to `row_ids`.
    fn find_rows(&mut self, key: IndexKey, row_ids: &mut Vec<u64>) -> Result<()>;
    fn read_row(&mut self, row_id: u64) -> Result<Entry>;
    /// Returns a row id below which no row reaches both `bounds`.
    fn find_first_row(&mut self, bounds: RowBounds) -> Result<u64>;
    /// A damaged receipt counts as missing, because validators may still have it.
    fn read_receipt(
        &mut self,
        network_number: u32,
        settlement: Settlement,
    ) -> Result<Option<StoredReceipt>>;
    /// Returns those of `tag`, or else all, in any order.
    fn list_lost_rows(&mut self, network_number: u32, tag: Option<&Tag>) -> Result<Vec<LostRow>>;
}

pub struct StoredReceipt {
    pub receipt: Receipt,
    /// If this is not set, the caller must verify the receipt.
    pub has_valid_checksum: bool,
}

/// The time of a row's id, and its height.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct RowBounds {
    pub id_ms: u64,
    pub height: Height,
}

impl RowBounds {
    pub fn raise_to_row(&mut self, row: &Entry) {
        self.id_ms = self.id_ms.max(row.id.get_created_ms());
        self.height = self.height.max(row.get_height());
    }

    pub fn reaches(self, other: Self) -> bool {
        self.id_ms >= other.id_ms && self.height >= other.height
    }
}
