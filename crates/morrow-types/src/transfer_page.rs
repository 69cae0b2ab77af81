//! One sender's transfers in a range of the log.

use crate::{CertifiedHeader, Height, Receipt};

/// A point between two transfers of the log. The order is that of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogPosition {
    /// The block of the transfer that follows.
    pub height: Height,
    /// That transfer's position in the block. It may exceed the block's last position.
    pub position: u32,
}

impl LogPosition {
    /// Follows every block.
    pub const END: Self = Self::from_height(Height(u64::MAX));

    /// Returns the start of the block at `height`.
    pub const fn from_height(height: Height) -> Self {
        Self {
            height,
            position: 0,
        }
    }
}

impl From<&Receipt> for LogPosition {
    fn from(receipt: &Receipt) -> Self {
        Self {
            height: receipt.certified.header.height,
            position: receipt.position,
        }
    }
}

/// All of one sender's transfers from a requested position up to `end`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferPage {
    /// The number of transfers.
    pub transfer_count: u64,
    /// Their receipts in log order, or none if only the number was requested.
    pub receipts: Vec<Receipt>,
    /// The start of the next page.
    pub end: LogPosition,
    /// The header of the block before `end.height`, if receipts were requested and it is stored.
    pub certified: Option<CertifiedHeader>,
    /// Whether `end` follows the highest stored block.
    pub is_last: bool,
}
