//! A row of `payments`, and its keys in the index.

use std::ops::Range;

use anyhow::Result;
use morrow_crypto::PublicKey;
use morrow_types::{Height, Receipt, Transfer, TransferId, encode};
use rusqlite::{Connection, Row};
use serde::Serialize;

use super::index::Key;
use crate::Reference;
use crate::id::{Tag, get_tag};
use crate::payment::FieldDigests;

/// The first byte of a key by time, and of one by a hash. A tag starts with the UUID's version, 7.
const TIME_KEY_MARKER: u8 = 0xfe;
const HASH_KEY_MARKER: u8 = 0xff;

/// Where a verified receipt places a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Settlement {
    /// The key that paid.
    pub sender: PublicKey,
    /// The id that was ordered.
    pub id: TransferId,
    /// The block that holds the transfer.
    pub height: Height,
    /// The transfer's number in the log.
    pub sequence: u64,
}

impl From<&Receipt> for Settlement {
    fn from(receipt: &Receipt) -> Self {
        Self {
            sender: receipt.transfer.to_ref().get_sender(),
            id: receipt.transfer.to_ref().get_id(),
            height: receipt.certified.header.height,
            sequence: receipt.get_sequence(),
        }
    }
}

/// `payments.sql` describes the fields.
#[derive(Clone)]
pub struct Entry {
    /// 0 before the entry is inserted.
    pub row_id: u64,
    pub tag: Tag,
    pub reference: Option<Reference>,
    pub is_exact: bool,
    pub transfer: Option<Transfer>,
    pub network_number: u32,
    pub id: TransferId,
    pub digest: [u8; 16],
    pub fingerprint: Option<i64>,
    pub field_digests: Option<FieldDigests>,
    pub needs_proof: bool,
    pub settlement: Option<Settlement>,
    pub timestamp_ms: Option<u64>,
}

/// The first half of a key by which several rows can be found. The second half is the row id.
#[derive(Clone, Copy)]
pub struct KeyPrefix([u8; 5]);

impl KeyPrefix {
    /// For an id of format 1 or 2, which does not contain its reference's tag.
    pub fn from_random_id(id: &TransferId) -> Self {
        Self::from_bytes(id.as_bytes())
    }

    /// For the same entries, whose tags depend on their order in the old file.
    pub fn from_normalized_reference(normalized: &str) -> Self {
        Self::from_bytes(normalized.as_bytes())
    }

    /// These keys have the order of the ids' times, so a new one rarely changes another leaf.
    pub fn from_id_time(created_ms: u64) -> Self {
        let seconds = u32::try_from(created_ms / 1000).unwrap_or(u32::MAX);
        let [a, b, c, d] = seconds.to_be_bytes();
        Self([TIME_KEY_MARKER, a, b, c, d])
    }

    pub(super) fn is_time_key(key: &Key) -> bool {
        key[0] == TIME_KEY_MARKER
    }

    pub(super) fn is_tag_key(key: &Key) -> bool {
        key[0] < TIME_KEY_MARKER
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let [a, b, c, d] = crc32fast::hash(bytes).to_le_bytes();
        Self([HASH_KEY_MARKER, a, b, c, d])
    }

    pub(super) fn starts_key(self, key: &Key) -> bool {
        key.starts_with(&self.0)
    }

    pub(super) fn to_key(self, row_id: u64) -> Key {
        let mut key = Key::default();
        key[..5].copy_from_slice(&self.0);
        key[5..].copy_from_slice(&row_id.to_be_bytes()[3..]);
        key
    }
}

impl Entry {
    /// Returns whether the entry stems from format 1 or 2.
    pub fn has_random_id(&self) -> bool {
        get_tag(&self.id) != self.tag
    }

    pub(super) fn iter_keys(&self) -> impl Iterator<Item = Key> {
        let by_id = self
            .has_random_id()
            .then(|| KeyPrefix::from_random_id(&self.id));
        let by_reference = (by_id.and(self.reference.as_ref()))
            .map(|reference| KeyPrefix::from_normalized_reference(&reference.normalize()));
        let by_time = KeyPrefix::from_id_time(self.id.get_created_ms());
        let prefixes = by_id.into_iter().chain(by_reference).chain([by_time]);
        (prefixes.map(|prefix| prefix.to_key(self.row_id))).chain([self.tag])
    }

    /// Returns the rows in `row_ids` that exist and have a correct checksum, in ascending order.
    pub(super) fn read_rows(
        connection: &Connection,
        sender: PublicKey,
        row_ids: Range<u64>,
    ) -> Result<Vec<Self>> {
        let mut query = connection.prepare_cached(
            "SELECT tag, reference, network, id, digest, fingerprint, needs_proof, height, sequence,
             is_exact, transfer, field_digests, timestamp_ms, row_id, checksum
             FROM payments WHERE row_id >= ? AND row_id < ? ORDER BY row_id",
        )?;
        let decode = |row: &Row| {
            let transfer = row.get::<_, Option<Vec<u8>>>(10)?;
            let entry = Self {
                row_id: row.get(13)?,
                is_exact: row.get(9)?,
                transfer: transfer.map(|it| Transfer::decode(it.into())).transpose()?,
                field_digests: row.get::<_, Option<_>>(11)?.map(FieldDigests),
                timestamp_ms: row.get(12)?,
                ..Self::decode_common_columns(row, sender)?
            };
            anyhow::Ok((entry.compute_checksum() == row.get::<_, u32>(14)?).then_some(entry))
        };
        let mut rows = query.query([row_ids.start, row_ids.end])?;
        let mut entries = Vec::with_capacity((row_ids.end - row_ids.start) as usize);
        while let Some(row) = rows.next()? {
            let entry = decode(row).ok().flatten();
            // In a damaged table, SQLite can start the scan before the range.
            entries.extend(entry.filter(|it| row_ids.contains(&it.row_id)));
        }
        Ok(entries)
    }

    /// Decodes the first nine columns of [`Self::read_rows`], which every format since 3 has.
    pub(super) fn decode_common_columns(row: &Row, sender: PublicKey) -> Result<Self> {
        let id = TransferId::from_bytes(row.get(3)?)?;
        let position = Option::zip(row.get(7)?, row.get(8)?);
        Ok(Self {
            row_id: 0,
            tag: row.get(0)?,
            reference: row.get::<_, Option<_>>(1)?.map(Reference),
            is_exact: false,
            transfer: None,
            network_number: row.get(2)?,
            id,
            digest: row.get(4)?,
            fingerprint: row.get(5)?,
            field_digests: None,
            needs_proof: row.get(6)?,
            settlement: position.map(|(height, sequence)| Settlement {
                sender,
                id,
                height: Height(height),
                sequence,
            }),
            timestamp_ms: None,
        })
    }

    /// Without `OR FAIL`, SQLite copies each page that a statement changes, although any error rolls
    /// back the whole transaction.
    pub(super) fn insert_row(&self, connection: &Connection) -> Result<()> {
        let statement =
            "INSERT OR FAIL INTO payments VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
        let (height, sequence) = self.get_position().unzip();
        connection.prepare_cached(statement)?.execute((
            self.row_id,
            self.tag,
            self.reference.as_ref().map(Reference::as_str),
            self.is_exact,
            self.transfer.as_ref().map(|it| it.to_ref().as_bytes()),
            self.network_number,
            self.id.as_bytes(),
            self.digest,
            self.fingerprint,
            self.field_digests.map(|digests| digests.0),
            self.needs_proof,
            height,
            sequence,
            self.timestamp_ms,
            self.compute_checksum(),
        ))?;
        Ok(())
    }

    pub(super) fn write_settlement(&self, connection: &Connection) -> Result<()> {
        let statement = "UPDATE OR FAIL payments
            SET height = ?, sequence = ?, timestamp_ms = ?, checksum = ? WHERE row_id = ?";
        let (height, sequence) = self.get_position().unzip();
        let values = (
            height,
            sequence,
            self.timestamp_ms,
            self.compute_checksum(),
            self.row_id,
        );
        connection.prepare_cached(statement)?.execute(values)?;
        Ok(())
    }

    pub(super) fn get_position(&self) -> Option<(u64, u64)> {
        self.settlement.map(|it| (it.height.0, it.sequence))
    }

    fn compute_checksum(&self) -> u32 {
        crc32fast::hash(&encode(&(
            self.row_id,
            self.tag,
            self.reference.as_ref().map(Reference::as_str),
            self.is_exact,
            &self.transfer,
            self.network_number,
            self.id.as_bytes(),
            self.digest,
            self.fingerprint,
            self.field_digests.map(|digests| digests.0),
            self.needs_proof,
            self.get_position(),
            self.timestamp_ms,
        )))
    }
}
