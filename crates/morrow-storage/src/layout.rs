//! The payloads that make up a stored block.
//!
//! A block is a [`BlockHead`] and, for every [`PAGE_TRANSFERS`] transfers, one [`TreePage`] and one
//! key page. The head is written last, so a valid head implies a complete block.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;
use morrow_types::{CertifiedHeader, ClockState, Height, MAX_TRANSFER_BYTES, Network, TransferKey};

use crate::frame::Location;

/// The Merkle level of a group, which is the run of transfers that a receipt reads and hashes.
pub(crate) const GROUP_LEVEL: usize = 4;
pub(crate) const GROUP_TRANSFERS: usize = 1 << GROUP_LEVEL;
/// The Merkle level of a page.
pub(crate) const PAGE_LEVEL: usize = 8;
pub(crate) const PAGE_TRANSFERS: usize = 1 << PAGE_LEVEL;
/// The bytes of an encoded batch before its transfers: the id, the parent and the length.
pub(crate) const BATCH_PREFIX_BYTES: u32 = 42 + 32 + 4;
/// A key page is an array of `key (16) | position (4)`, sorted by key across the block's pages.
pub(crate) const KEY_ENTRY_BYTES: usize = 20;

/// The first frame of a segment. Retention reads it to decide which earlier segments can go.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentStart {
    /// No block in an earlier segment is higher, except for [`crate::manifest::DroppedBlocks`].
    pub height: Height,
    /// No block in this or a later segment refers to an earlier segment than this one.
    pub oldest_referenced_segment: u32,
    /// The first retained height, for a start without a manifest.
    pub first_height: Height,
}

impl SegmentStart {
    pub const BYTES: u32 = 20;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockHead {
    pub certified: CertifiedHeader,
    pub lane_indexes: Vec<u64>,
    pub finality: Option<Location>,
    /// The highest [`TransferKey::second`] in the block.
    pub last_second: u32,
    pub pages: Vec<PageSummary>,
}

impl BlockHead {
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let head = Self::try_from_slice(payload).ok()?;
        let header = &head.certified.header;
        let page_count = (header.transfer_count as usize).div_ceil(PAGE_TRANSFERS);
        (is_valid_height(header.height.0) && head.pages.len() == page_count).then_some(head)
    }

    pub fn get_retention_time_ms(&self, network: &Network) -> u64 {
        ClockState::decode(network, &self.lane_indexes)
            .get_retention_time_ms(self.certified.header.timestamp_ms)
    }
}

/// Returns whether a block can have `height`, and the next height can be computed.
pub(crate) fn is_valid_height(height: u64) -> bool {
    (1..u64::MAX).contains(&height)
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PageSummary {
    pub tree_page: Location,
    /// The root of the tree page's transfers.
    pub root: Digest,
    pub key_page: Location,
    pub first_key: TransferKey,
}

/// Consecutive transfers of a block, in log order.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TreePage {
    pub group_roots: Vec<Digest>,
    pub extents: Vec<Extent>,
}

impl TreePage {
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let page = Self::try_from_slice(payload).ok()?;
        let is_bounded = |extent: &Extent| {
            let count = usize::from(extent.transfer_count);
            (1..=GROUP_TRANSFERS).contains(&count)
                && extent.location.length as usize <= count * MAX_TRANSFER_BYTES
        };
        (page.extents.len() <= PAGE_TRANSFERS && page.extents.iter().all(is_bounded))
            .then_some(page)
    }

    /// Returns the extents of the page's group at `group_index`.
    pub fn list_group_extents(&self, group_index: usize) -> Vec<Extent> {
        self.iter_extents()
            .filter_map(|(index, extent)| {
                (index / GROUP_TRANSFERS == group_index).then_some(extent)
            })
            .collect()
    }

    /// Iterates over the extents, each with the index in the page of its first transfer.
    pub fn iter_extents(&self) -> impl Iterator<Item = (usize, Extent)> {
        self.extents.iter().scan(0, |next_index, extent| {
            let index = *next_index;
            *next_index += usize::from(extent.transfer_count);
            Some((index, *extent))
        })
    }
}

/// Adjacent transfers within one group. Its own checksum spares a reader the rest of the batch.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    pub location: Location,
    pub transfer_count: u8,
    pub checksum: u32,
}

pub(crate) fn encode_key_entry(key: &TransferKey, position: u32) -> [u8; KEY_ENTRY_BYTES] {
    let mut entry = [0; KEY_ENTRY_BYTES];
    entry[..4].copy_from_slice(&key.second.to_le_bytes());
    entry[4..16].copy_from_slice(&key.hash);
    entry[16..].copy_from_slice(&position.to_le_bytes());
    entry
}

pub(crate) fn decode_key_entry(entry: &[u8; KEY_ENTRY_BYTES]) -> (TransferKey, u32) {
    let [s0, s1, s2, s3, hash @ .., p0, p1, p2, p3] = *entry;
    let second = u32::from_le_bytes([s0, s1, s2, s3]);
    let position = u32::from_le_bytes([p0, p1, p2, p3]);
    (TransferKey { second, hash }, position)
}
