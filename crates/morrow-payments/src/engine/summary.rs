//! The part of the state that each commit stores whole.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Height, LogHeader};
use rangemap::{RangeMap, RangeSet};

use super::errors::UnconfirmedCursor;
use super::trust::{GenerationStart, StoredTrust};
use crate::Timestamp;
use crate::id::Tag;
use crate::rotation::{Announcement, LateTransfers, Retirement};
use crate::run::FileMarkers;

/// Every process that reads the log must store the receipts, because it moves the cursor for a
/// gateway too.
pub const STORES_RECEIPTS: u32 = 1;
/// `blocks_since_timestamp` is valid.
pub const HAS_TIMESTAMP_HEIGHT: u32 = 2;
/// A certified header has contradicted the blocks that the file has read.
pub const HAS_LOST_BLOCKS: u32 = 4;
/// Format 4 did not record the block with `timestamp_ms`, which is assumed to be the last one read.
pub const IS_TIMESTAMP_HEIGHT_ASSUMED: u32 = 8;
/// The file's gateway stores no receipts, so it needs none of another copy's payments either.
pub const OMITS_RECEIPTS: u32 = 16;
/// An earlier release has read the log, and may have kept no trace of an announcement.
pub const MAY_LACK_ANNOUNCEMENT: u32 = 32;
/// A generation has withdrawn blocks from the key's cutover on. The successor's ids from those can become
/// valid again, so the key stays retired also while block time is before the cutover.
pub const HAS_WITHDRAWN_CUTOVER: u32 = 64;
/// A quorum, or every listed node, has reported no announcement, but some lacked a part of the sender index.
pub const HAS_ASKED_FOR_ANNOUNCEMENT: u32 = 128;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub sender: PublicKey,
    /// By network number.
    pub networks: Vec<NetworkState>,
    /// The number of the only network on which the file may pay, once it has read a log.
    pub current_network: Option<u32>,
    /// Set if the key may have paid references under random ids that the file lacks, as formats 1
    /// and 2 did. A transfer with an unknown random id then stops all payments.
    pub may_lack_random_ids: bool,
    /// Migrated `.pending` files: the ids of single payments without a reference, by their contents.
    pub interrupted_payments: BTreeMap<[u8; 12], [u8; 16]>,
    /// Whether any entry stems from format 1 or 2.
    pub has_random_ids: bool,
    /// Earlier rows are forgotten.
    pub first_row_id: u64,
    pub next_row_id: u64,
    /// For how long payments are kept at least. `None` keeps them for ever.
    pub reference_window_ms: Option<u64>,
    /// Every forgotten payment is older than this.
    pub forgotten_before_ms: u64,
    /// The rows that the log has corrected, or that a generation has withdrawn.
    #[borsh(serialize_with = "encode_rows", deserialize_with = "decode_rows")]
    pub removed_rows: RangeSet<u64>,
    /// The marks of the services that have an attempt log: by the id of each, the first segment with
    /// attempts that may not be stored here.
    pub service_marks: BTreeMap<u64, u64>,
    /// Whether a tag has had two payments at once, because another copy had forgotten the first.
    pub has_reused_tags: bool,
    /// Whether a generation has withdrawn blocks whose payments may have been forgotten.
    pub has_forgotten_losses: bool,
    /// The rows whose receipts may be missing, because they are older than the storage of receipts.
    pub unchecked_receipt_rows: Range<u64>,
    pub late_transfers: LateTransfers,
    /// Set in a backup until it sends a row of a file. Its original may have rows in flight.
    pub is_backup: bool,
    /// The inode and the creation time of the file that has stored this summary. A copy has others.
    /// `None` after a conversion, or a restore in place.
    pub file_identity: Option<(u64, u64)>,
    /// The first announcement that stops the key by its own cutover, or else the latest one.
    pub announcement: Option<Announcement>,
    /// The earliest announced cutover. It only stops payments, so a thief cannot keep the key from being replaced.
    pub announced_cutover: Option<Timestamp>,
    /// The reference window of the successor's gateway. It applies once the key is retired, unless it has its own.
    pub successor_window_ms: Option<u64>,
    /// The generations that have replaced a sibling which the file had entered. Each has its network's number,
    /// and the first height of either of the two.
    pub replacing_generations: Vec<(u32, GenerationStart)>,
    /// Up to this block time, an earlier release has read the log without a reference window. It kept only the
    /// first payment of a reference that another copy had forgotten.
    pub reuse_ignored_until_ms: u64,
    pub file_markers: FileMarkers,
    /// The rows that a file has sent, with its creation time, until a run has paid all of that file.
    #[borsh(serialize_with = "encode_files", deserialize_with = "decode_files")]
    pub unfinished_rows: RangeMap<u64, Timestamp>,
    pub retirement: Option<Retirement>,
    /// That of the secret from which the tags are derived.
    pub tag_key_fingerprint: Option<Tag>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct NetworkState {
    pub id: Digest,
    /// The file has every payment in the blocks below this height.
    pub next_height: Height,
    /// The timestamp of one of those blocks, normally the last, or 0.
    pub timestamp_ms: u64,
    /// A set of the constants above.
    pub flags: u32,
    /// The distance from the block with `timestamp_ms` to `next_height`.
    pub blocks_since_timestamp: u32,
    /// A transfer of the key whose random id the file lacks.
    pub unknown_id: Option<[u8; 16]>,
    pub anchors: Anchors,
    pub trust: StoredTrust,
    pub paid_count: u64,
    /// A block before this time may hold an attempt of a service whose attempt log is incomplete.
    pub unrecorded_until_ms: u64,
}

/// What ties the file to one history of the log after the block with `timestamp_ms` is pruned.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Anchors {
    /// The highest block in which the file has seen a transfer of the key, or 0.
    pub last_transfer_height: Height,
    /// The timestamp of that block, or 0 if it is unknown.
    pub last_transfer_ms: u64,
    /// The user has supplied or skipped the blocks below this height, so they need no confirmation.
    pub trusted_height: Height,
    /// The height and the digest of a block at which the cursor has stood, normally the last.
    pub last_block: Option<(Height, Digest)>,
    /// The height and the timestamp of each block that has supplied a payment offline, and has not
    /// been compared with the log. Nothing links it to the cursor or to the last transfer.
    pub imported_blocks: BTreeSet<(Height, u64)>,
}

impl Anchors {
    /// Adds the block of the last transfer to `imported_blocks`, before an import replaces it.
    pub fn retain_last_transfer(&mut self) {
        if self.last_transfer_ms > 0 && self.last_transfer_height >= self.trusted_height {
            self.imported_blocks
                .insert((self.last_transfer_height, self.last_transfer_ms));
        }
    }
}

impl NetworkState {
    pub fn new(id: Digest) -> Self {
        Self {
            id,
            next_height: Height(1),
            timestamp_ms: 0,
            flags: 0,
            blocks_since_timestamp: 0,
            unknown_id: None,
            anchors: Anchors::default(),
            trust: StoredTrust::default(),
            paid_count: 0,
            unrecorded_until_ms: 0,
        }
    }

    /// Returns the height of the block with `timestamp_ms`, if it is known.
    pub fn get_timestamp_height(&self) -> Option<Height> {
        self.has_flag(HAS_TIMESTAMP_HEIGHT)
            .then(|| self.next_height.minus(self.blocks_since_timestamp.into()))
    }

    pub fn set_heights(&mut self, next_height: Height, timestamp_height: Option<Height>) {
        if timestamp_height != self.get_timestamp_height() {
            self.set_flag(IS_TIMESTAMP_HEIGHT_ASSUMED, false);
        }
        let distance = timestamp_height.and_then(|it| u32::try_from(next_height.0 - it.0).ok());
        (self.next_height, self.blocks_since_timestamp) = (next_height, distance.unwrap_or(0));
        self.set_flag(HAS_TIMESTAMP_HEIGHT, distance.is_some());
    }

    /// Block time increases with the height, so a certified header that is out of order with a block
    /// that the file has read shows that the network has replaced blocks. That is recorded for good.
    /// A mismatch with an assumed height proves nothing, and only fails this call.
    pub fn compare_header(&mut self, header: &LogHeader) -> Result<()> {
        let contradicts = |height, timestamp_ms| {
            header.timestamp_ms != timestamp_ms
                && header.timestamp_ms.cmp(&timestamp_ms) != header.height.cmp(&height)
        };
        let anchors = &self.anchors;
        let is_unlinked = (anchors.last_block).is_some_and(|(height, digest)| {
            header.height == height.plus(1) && header.previous != digest
        });
        let mut imported =
            (anchors.imported_blocks).range((header.height, 0)..=(header.height, u64::MAX));
        if is_unlinked
            || imported.any(|(_, timestamp_ms)| *timestamp_ms != header.timestamp_ms)
            || (anchors.last_transfer_ms > 0
                && contradicts(anchors.last_transfer_height, anchors.last_transfer_ms))
        {
            self.set_flag(HAS_LOST_BLOCKS, true);
        }
        if let Some(height) = self.get_timestamp_height()
            && contradicts(height, self.timestamp_ms)
        {
            ensure!(
                !self.has_flag(IS_TIMESTAMP_HEIGHT_ASSUMED),
                UnconfirmedCursor(height)
            );
            self.set_flag(HAS_LOST_BLOCKS, true);
        }
        Ok(())
    }

    /// Keeps the digest of `header` if the cursor follows that block, so that the next must link.
    pub fn record_last_block(&mut self, header: &LogHeader) {
        if header.height.plus(1) == self.next_height {
            self.anchors.last_block = Some((header.height, header.compute_digest()));
        }
    }

    /// Accepts the archived blocks from `first_height` to `last_height` without a confirmation by the
    /// validators, if they continue the cursor.
    pub fn trust_archived_blocks(&mut self, first_height: Height, last_height: Height) {
        if (first_height..=last_height.plus(1)).contains(&self.next_height) {
            self.anchors.trusted_height = last_height.plus(1);
        }
    }

    /// Accepts the blocks below the cursor without a confirmation by the validators.
    pub fn trust_read_blocks(&mut self) {
        self.anchors.trusted_height = self.next_height;
        self.anchors.imported_blocks.clear();
        if self.has_flag(IS_TIMESTAMP_HEIGHT_ASSUMED) {
            self.set_heights(self.next_height, None);
        }
    }

    pub fn has_flag(&self, flag: u32) -> bool {
        self.flags & flag != 0
    }

    pub fn set_flag(&mut self, flag: u32, is_set: bool) {
        self.flags = if is_set {
            self.flags | flag
        } else {
            self.flags & !flag
        };
    }
}

impl Summary {
    pub fn new(sender: PublicKey) -> Self {
        Self {
            sender,
            has_random_ids: false,
            first_row_id: 1,
            next_row_id: 1,
            reference_window_ms: None,
            forgotten_before_ms: 0,
            removed_rows: RangeSet::new(),
            networks: Vec::new(),
            current_network: None,
            may_lack_random_ids: false,
            interrupted_payments: BTreeMap::new(),
            service_marks: BTreeMap::new(),
            has_reused_tags: false,
            has_forgotten_losses: false,
            unchecked_receipt_rows: 0..0,
            late_transfers: LateTransfers::None,
            is_backup: false,
            file_identity: None,
            announcement: None,
            announced_cutover: None,
            successor_window_ms: None,
            replacing_generations: Vec::new(),
            reuse_ignored_until_ms: 0,
            file_markers: FileMarkers::default(),
            unfinished_rows: RangeMap::new(),
            retirement: None,
            tag_key_fingerprint: None,
        }
    }
}

fn encode_rows<W: io::Write>(rows: &RangeSet<u64>, writer: &mut W) -> io::Result<()> {
    Vec::from_iter(rows.iter().cloned()).serialize(writer)
}

fn decode_rows<R: io::Read>(reader: &mut R) -> io::Result<RangeSet<u64>> {
    let ranges = Vec::<Range<u64>>::deserialize_reader(reader)?.into_iter();
    Ok(ranges.filter(|range| !range.is_empty()).collect())
}

fn encode_files<W: io::Write>(rows: &RangeMap<u64, Timestamp>, writer: &mut W) -> io::Result<()> {
    Vec::from_iter(rows.iter()).serialize(writer)
}

fn decode_files<R: io::Read>(reader: &mut R) -> io::Result<RangeMap<u64, Timestamp>> {
    let ranges = Vec::<(Range<u64>, Timestamp)>::deserialize_reader(reader)?.into_iter();
    Ok(ranges.filter(|(range, _)| !range.is_empty()).collect())
}
