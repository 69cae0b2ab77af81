//! The one row from which a transaction verifies everything else that it reads.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, PublicKey};
use morrow_types::Height;
use rangemap::RangeSet;
use rusqlite::Connection;

use super::damage::create_damage_error;
use super::index::IndexRoot;
use super::network_marker::NetworkMarker;

/// Every process that reads the log must store the receipts, because it moves the cursor for a
/// gateway too.
pub(super) const STORES_RECEIPTS: u64 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub sender: PublicKey,
    pub(super) index_root: IndexRoot,
    pub(super) next_row_id: u64,
    /// The rows of unpaid attempts. It exposes a stale copy of a row that has since been paid.
    #[borsh(serialize_with = "encode_rows", deserialize_with = "decode_rows")]
    pub(super) attempt_rows: RangeSet<u64>,
    /// By network number.
    pub networks: Vec<NetworkState>,
    /// The number of the only network on which the file may pay, once it has read a log.
    pub current_network: Option<u32>,
    /// Set if the key may have paid references under random ids that the file lacks, as formats 1
    /// and 2 did. A transfer with an unknown random id then stops all payments.
    pub may_lack_random_ids: bool,
    /// Migrated `.pending` files: the ids of single payments without a reference, by their contents.
    pub interrupted_payments: BTreeMap<[u8; 12], [u8; 16]>,
    /// Present from `Record::create` until the file has a network.
    #[borsh(
        serialize_with = "morrow_types::serialize_extension",
        deserialize_with = "morrow_types::deserialize_extension"
    )]
    pub(super) network_marker: Option<NetworkMarker>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct NetworkState {
    pub id: Digest,
    /// The file has every payment in the blocks below this height.
    pub next_height: Height,
    /// The timestamp of one of those blocks, normally the last, or 0.
    pub timestamp_ms: u64,
    /// [`STORES_RECEIPTS`], or 0.
    pub(super) flags: u64,
    /// A transfer of the key whose random id the file lacks.
    pub unknown_id: Option<[u8; 16]>,
}

impl Summary {
    pub(super) fn new(sender: PublicKey) -> Self {
        Self {
            sender,
            index_root: IndexRoot::default(),
            next_row_id: 1,
            attempt_rows: RangeSet::new(),
            networks: Vec::new(),
            current_network: None,
            may_lack_random_ids: false,
            interrupted_payments: BTreeMap::new(),
            network_marker: None,
        }
    }

    pub(super) fn read_row(connection: &Connection) -> Result<Self> {
        let query = "SELECT summary, checksum, is_damaged FROM account";
        let (bytes, checksum, is_damaged): (Vec<u8>, u32, bool) =
            (connection.prepare_cached(query)?).query_one((), |row| row.try_into())?;
        if is_damaged || crc32fast::hash(&bytes) != checksum {
            let cause = "its summary has a wrong checksum, or records earlier damage";
            return Err(create_damage_error(cause.to_owned()));
        }
        Ok(borsh::from_slice(&bytes)?)
    }

    /// Writes nothing if the row is unchanged, so that a reading transaction needs no sync.
    pub(super) fn write_row(&self, connection: &Connection) -> Result<()> {
        let bytes = borsh::to_vec(self)?;
        let statement =
            "UPDATE OR FAIL account SET summary = ?1, checksum = ?2 WHERE summary != ?1";
        (connection.prepare_cached(statement)?).execute((&bytes, crc32fast::hash(&bytes)))?;
        Ok(())
    }
}

fn encode_rows<W: io::Write>(rows: &RangeSet<u64>, writer: &mut W) -> io::Result<()> {
    Vec::from_iter(rows.iter().cloned()).serialize(writer)
}

fn decode_rows<R: io::Read>(reader: &mut R) -> io::Result<RangeSet<u64>> {
    let ranges = Vec::<Range<u64>>::deserialize_reader(reader)?.into_iter();
    Ok(ranges.filter(|range| !range.is_empty()).collect())
}
