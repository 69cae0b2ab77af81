//! Converts formats 4 and 5, of releases 0.3.0 and 0.4.0, in place. The receipts are not touched.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Height, Transfer, encode};
use rangemap::RangeSet;
use rusqlite::{Connection, OptionalExtension, Row};

use super::format_3::decode_common_columns;
use super::{ROWS_PER_WRITE, restore_spelling, write_changes};
use crate::Reference;
use crate::account::Account;
use crate::engine::errors::{Damaged, check_sender, create_damage_error};
use crate::engine::summary::{
    Anchors, IS_TIMESTAMP_HEIGHT_ASSUMED, MAY_LACK_ANNOUNCEMENT, NetworkState, Summary,
};
use crate::engine::{CompetingAttempt, Engine, Entry};
use crate::id::Tag;
use crate::state_file::file::create_tables;
use crate::state_file::session::load_engine;
use crate::store::{StoreReader, read_root};

/// The index also has keys other than tags, which start with at least this byte.
const FIRST_MARKER: u8 = 0xfe;
/// In format 5, this and an [`Extension`] precede the [`OldSummary`].
const EXTENSION_PREFIX: &[u8] = b"morrow/summary/5";

#[derive(Default, BorshDeserialize)]
struct Extension {
    /// By network number.
    anchors: Vec<OldAnchors>,
    competing_attempts: BTreeMap<[u8; 16], BTreeMap<Box<str>, CompetingAttempt>>,
}

#[derive(BorshDeserialize)]
struct OldAnchors {
    last_transfer_height: Height,
    last_transfer_ms: u64,
    trusted_height: Height,
    /// A branch id, the recoveries and their time. A generation's kept segments replace them.
    _branch: (u64, Vec<(Height, u64)>, u64),
    last_block: Option<(Height, Digest)>,
    imported_blocks: BTreeMap<(Height, u64), u64>,
}

impl From<OldAnchors> for Anchors {
    fn from(old: OldAnchors) -> Self {
        Self {
            last_transfer_height: old.last_transfer_height,
            last_transfer_ms: old.last_transfer_ms,
            trusted_height: old.trusted_height,
            last_block: old.last_block,
            imported_blocks: old.imported_blocks.into_keys().collect(),
        }
    }
}

/// An unused file has further bytes, which name a marker file that is no longer read.
#[derive(BorshDeserialize)]
struct OldSummary {
    sender: PublicKey,
    /// The id and the checksum of the index's root.
    index_root: (u64, u32),
    index_node_count: u64,
    next_row_id: u64,
    attempt_rows: Vec<Range<u64>>,
    networks: Vec<OldNetworkState>,
    current_network: Option<u32>,
    may_lack_random_ids: bool,
    interrupted_payments: BTreeMap<[u8; 12], [u8; 16]>,
}

#[derive(BorshDeserialize)]
struct OldNetworkState {
    id: Digest,
    next_height: Height,
    timestamp_ms: u64,
    flags: u32,
    blocks_since_timestamp: u32,
    unknown_id: Option<[u8; 16]>,
}

/// `reader` must be in a transaction, whose changes `connection` does not see. The cursors stay, because
/// those releases verified them.
pub fn migrate_in_place(
    connection: &Connection,
    reader: &StoreReader,
    account: &Arc<Account>,
    version: u32,
) -> Result<()> {
    let connection = &connection.unchecked_transaction()?;
    let (mut extension, old) = decode_summary(&read_root(connection)?).context(Damaged)?;
    check_sender(&old.sender, &account.sender)?;
    let mut old_rows = Vec::new();
    if old.index_node_count > 0 {
        list_indexed_rows(connection, old.index_root, &mut old_rows)?;
    }
    old_rows.sort_unstable();
    let attempt_rows = old.attempt_rows.iter().filter(|range| !range.is_empty());
    let attempt_rows = RangeSet::from_iter(attempt_rows.cloned());
    let (next_row_id, network_count) = (old.next_row_id, old.networks.len());
    (reader.lock_connection())
        .execute_batch("DROP TABLE payments; DROP TABLE index_nodes; DROP TABLE networks")?;
    create_tables(
        &reader.lock_connection(),
        &convert_summary(old, extension.anchors, version),
    )?;

    let mut engine = load_engine(account.clone(), reader)?;
    for network in &mut engine.summary.networks {
        // Format 4 has no trace of a skip.
        let trusted_height = if version == 4 {
            network.next_height
        } else {
            network.anchors.trusted_height
        };
        network.set_flag(MAY_LACK_ANNOUNCEMENT, trusted_height > Height(1));
    }
    for (index, (row_id, tag)) in old_rows.into_iter().enumerate() {
        let is_current = |entry: &Entry| {
            entry.tag == tag
                && row_id < next_row_id
                && (entry.network_number as usize) < network_count
                && entry.settlement.is_none() == attempt_rows.contains(&row_id)
        };
        let describe = || format!("row {row_id} is missing, is stale or has a wrong checksum");
        let entry = (read_old_row(connection, account.sender, row_id)?.filter(is_current))
            .ok_or_else(|| create_damage_error(describe()))?;
        let competitors = extension.competing_attempts.remove(entry.id.as_bytes());
        engine.insert_entry(Entry {
            competitors: competitors
                .filter(|_| entry.settlement.is_none())
                .unwrap_or_default(),
            ..entry.clone()
        });
        if version == 4 {
            complete_format_4_entry(&mut engine, &entry)?;
        }
        if (index + 1) % ROWS_PER_WRITE == 0 {
            write_changes(&mut engine, reader)?;
        }
    }
    engine.summary.unchecked_receipt_rows = 1..engine.summary.next_row_id;
    engine.mark_attempts_as_unfinished_file()?;
    write_changes(&mut engine, reader)
}

fn decode_summary(mut bytes: &[u8]) -> Result<(Extension, OldSummary)> {
    Ok(match bytes.strip_prefix(EXTENSION_PREFIX) {
        Some(mut fields) => BorshDeserialize::deserialize(&mut fields)?,
        None => (Extension::default(), OldSummary::deserialize(&mut bytes)?),
    })
}

/// Adds each row id in a subtree of the old B+ tree, with its tag. Unlike the table, the tree proves
/// that none is missing. A node is `is leaf (1) | item count (1) | items`, and an item is
/// `key (10) | row id or child (6) | child's checksum (4)`.
fn list_indexed_rows(
    connection: &Connection,
    (node_id, checksum): (u64, u32),
    rows: &mut Vec<(u64, Tag)>,
) -> Result<()> {
    let mut query = connection.prepare_cached("SELECT node FROM index_nodes WHERE id = ?")?;
    let bytes: Vec<u8> = query.query_row([node_id], |row| row.get(0))?;
    let node = bytes
        .split_first_chunk()
        .filter(|_| crc32fast::hash(&bytes) == checksum);
    let describe = || format!("index node {node_id} has a wrong checksum");
    let (&[is_leaf, item_count], items) = node.ok_or_else(|| create_damage_error(describe()))?;
    for item in items.as_chunks::<20>().0.iter().take(item_count.into()) {
        let target = u64::from_be_bytes(item.as_chunks().0[1]) % (1 << 48);
        if is_leaf != 1 {
            list_indexed_rows(
                connection,
                (target, u32::from_le_bytes(item.as_chunks().0[4])),
                rows,
            )?;
        } else if item[0] < FIRST_MARKER {
            rows.push((target, item.as_chunks().0[0]));
        }
    }
    Ok(())
}

fn convert_summary(old: OldSummary, anchors: Vec<OldAnchors>, version: u32) -> Summary {
    let mut anchors = anchors.into_iter();
    let convert_network = |old: OldNetworkState| {
        let mut network = NetworkState {
            next_height: old.next_height,
            timestamp_ms: old.timestamp_ms,
            flags: old.flags,
            blocks_since_timestamp: old.blocks_since_timestamp,
            unknown_id: old.unknown_id,
            anchors: anchors.next().map(Anchors::from).unwrap_or_default(),
            ..NetworkState::new(old.id)
        };
        if version == 4 {
            network.flags = 0;
            if network.timestamp_ms > 0 {
                network.set_heights(network.next_height, Some(network.next_height.minus(1)));
                network.set_flag(IS_TIMESTAMP_HEIGHT_ASSUMED, true);
            }
        }
        network
    };
    Summary {
        reuse_ignored_until_ms: old
            .networks
            .iter()
            .map(|it| it.timestamp_ms)
            .max()
            .unwrap_or(0),
        networks: old.networks.into_iter().map(convert_network).collect(),
        current_network: old.current_network,
        may_lack_random_ids: old.may_lack_random_ids,
        interrupted_payments: old.interrupted_payments,
        ..Summary::new(old.sender)
    }
}

/// Returns `None` unless the row exists and has a correct checksum.
fn read_old_row(connection: &Connection, sender: PublicKey, row_id: u64) -> Result<Option<Entry>> {
    let mut query = connection.prepare_cached(
        "SELECT tag, reference, network, id, digest, fingerprint, needs_proof, height, sequence,
         is_exact, transfer, similarity_key, checksum FROM payments WHERE row_id = ?",
    )?;
    let decode = |row: &Row| {
        let transfer = row.get::<_, Option<Vec<u8>>>(10)?;
        let entry = Entry {
            is_exact: row.get(9)?,
            transfer: transfer.map(|it| Transfer::decode(it.into())).transpose()?,
            ..decode_common_columns(row, sender)?
        };
        let checksum = crc32fast::hash(&encode(&(
            row_id,
            entry.tag,
            entry.reference.as_ref().map(Reference::as_str),
            entry.is_exact,
            &entry.transfer,
            row.get::<_, Option<String>>(11)?,
            entry.network_number,
            entry.id.as_bytes(),
            entry.digest,
            entry.fingerprint,
            entry.needs_proof,
            entry.settlement.map(|it| (it.height.0, it.sequence)),
        )));
        anyhow::Ok((checksum == row.get::<_, u32>(12)?).then_some(entry))
    };
    let entry = query.query_row([row_id], |row| Ok(decode(row).ok().flatten()));
    Ok(entry.optional()?.flatten())
}

/// Derives what format 5 has recorded, and format 4 has not.
fn complete_format_4_entry(engine: &mut Engine, entry: &Entry) -> Result<()> {
    if let Some(settlement) = entry.settlement {
        let anchors = &mut engine.summary.networks[entry.network_number as usize].anchors;
        anchors.last_transfer_height = anchors.last_transfer_height.max(settlement.height);
    }
    restore_spelling(engine, entry)
}
