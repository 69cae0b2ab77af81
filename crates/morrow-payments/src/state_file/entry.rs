//! A row of `payments`, and its keys in the index.

use std::ops::Range;

use anyhow::Result;
use morrow_types::{Height, Receipt, Transfer, TransferId, encode};
use rusqlite::{Connection, Row};

use super::index::Key;
use crate::Reference;
use crate::id::{Tag, get_tag};

/// Where a verified receipt places a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settlement {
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
            id: receipt.transfer.to_ref().get_id(),
            height: receipt.certified.header.height,
            sequence: receipt.get_sequence(),
        }
    }
}

/// `schema.sql` describes the fields.
#[derive(Clone)]
pub struct Entry {
    /// 0 before the entry is inserted.
    pub row_id: u64,
    pub tag: Tag,
    pub reference: Option<Reference>,
    pub is_exact: bool,
    pub transfer: Option<Transfer>,
    pub similarity_key: Option<String>,
    pub network_number: u32,
    pub id: TransferId,
    pub digest: [u8; 16],
    pub fingerprint: Option<i64>,
    pub needs_proof: bool,
    pub settlement: Option<Settlement>,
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

    pub fn from_similarity_key(similarity_key: &str, fingerprint: Option<i64>) -> Self {
        Self::from_bytes(&encode(&(similarity_key, fingerprint)))
    }

    /// A tag starts with the UUID's version, 7, so no tag has such a prefix.
    fn from_bytes(bytes: &[u8]) -> Self {
        let [a, b, c, d] = crc32fast::hash(bytes).to_le_bytes();
        Self([0xff, a, b, c, d])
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

    pub fn iter_similarity_keys(&self) -> impl Iterator<Item = &str> {
        self.similarity_key.iter().flat_map(|keys| keys.split('\n'))
    }

    pub(super) fn iter_keys(&self) -> impl Iterator<Item = Key> {
        let by_id = self
            .has_random_id()
            .then(|| KeyPrefix::from_random_id(&self.id));
        let by_reference = (by_id.and(self.reference.as_ref()))
            .map(|reference| KeyPrefix::from_normalized_reference(&reference.normalize()));
        let by_similarity = (self.iter_similarity_keys())
            .map(|key| KeyPrefix::from_similarity_key(key, self.fingerprint));
        let prefixes = by_id.into_iter().chain(by_reference).chain(by_similarity);
        (prefixes.map(|prefix| prefix.to_key(self.row_id))).chain([self.tag])
    }

    /// Returns the rows in `row_ids` that exist and have a correct checksum, in ascending order.
    pub(super) fn read_rows(connection: &Connection, row_ids: Range<u64>) -> Result<Vec<Self>> {
        let mut query = connection.prepare_cached(
            "SELECT tag, reference, similarity_key, network, id, digest, fingerprint, needs_proof,
             height, sequence, is_exact, transfer, checksum, row_id
             FROM payments WHERE row_id >= ? AND row_id < ? ORDER BY row_id",
        )?;
        let decode = |row: &Row| {
            let transfer = row.get::<_, Option<Vec<u8>>>(11)?;
            let entry = Self {
                row_id: row.get(13)?,
                is_exact: row.get(10)?,
                transfer: transfer.map(|it| Transfer::decode(it.into())).transpose()?,
                ..Self::decode_common_columns(row)?
            };
            anyhow::Ok((entry.compute_checksum() == row.get::<_, u32>(12)?).then_some(entry))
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

    /// Decodes the first ten columns of [`Self::read_rows`], which format 3 has too.
    pub(super) fn decode_common_columns(row: &Row) -> Result<Self> {
        let id = TransferId::from_bytes(row.get(4)?)?;
        let position = Option::zip(row.get(8)?, row.get(9)?);
        Ok(Self {
            row_id: 0,
            tag: row.get(0)?,
            reference: row.get::<_, Option<_>>(1)?.map(Reference),
            is_exact: false,
            transfer: None,
            similarity_key: row.get(2)?,
            network_number: row.get(3)?,
            id,
            digest: row.get(5)?,
            fingerprint: row.get(6)?,
            needs_proof: row.get(7)?,
            settlement: position.map(|(height, sequence)| Settlement {
                id,
                height: Height(height),
                sequence,
            }),
        })
    }

    /// Without `OR FAIL`, SQLite copies each page that a statement changes, although any error rolls
    /// back the whole transaction.
    pub(super) fn insert_row(&self, connection: &Connection) -> Result<()> {
        let statement =
            "INSERT OR FAIL INTO payments VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
        let (height, sequence) = self.get_position().unzip();
        connection.prepare_cached(statement)?.execute((
            self.row_id,
            self.tag,
            self.reference.as_ref().map(Reference::as_str),
            self.is_exact,
            self.transfer.as_ref().map(|it| it.to_ref().as_bytes()),
            &self.similarity_key,
            self.network_number,
            self.id.as_bytes(),
            self.digest,
            self.fingerprint,
            self.needs_proof,
            height,
            sequence,
            self.compute_checksum(),
        ))?;
        Ok(())
    }

    pub(super) fn write_settlement(&self, connection: &Connection) -> Result<()> {
        let statement =
            "UPDATE OR FAIL payments SET height = ?, sequence = ?, checksum = ? WHERE row_id = ?";
        let (height, sequence) = self.get_position().unzip();
        let values = (height, sequence, self.compute_checksum(), self.row_id);
        connection.prepare_cached(statement)?.execute(values)?;
        Ok(())
    }

    fn get_position(&self) -> Option<(u64, u64)> {
        self.settlement.map(|it| (it.height.0, it.sequence))
    }

    fn compute_checksum(&self) -> u32 {
        crc32fast::hash(&encode(&(
            self.row_id,
            self.tag,
            self.reference.as_ref().map(Reference::as_str),
            self.is_exact,
            &self.transfer,
            &self.similarity_key,
            self.network_number,
            self.id.as_bytes(),
            self.digest,
            self.fingerprint,
            self.needs_proof,
            self.get_position(),
        )))
    }
}
