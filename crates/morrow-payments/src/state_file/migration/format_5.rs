//! Converts formats 4 and 5, of releases 0.3.0 and 0.4.0, in place. The receipts are not touched.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Height, Transfer, encode};
use rangemap::RangeSet;
use rusqlite::{Connection, OptionalExtension, Row};

use super::restore_spelling;
use crate::Reference;
use crate::account::Account;
use crate::id::Tag;
use crate::state_file::damage::{Damaged, create_damage_error};
use crate::state_file::file::check_sender;
use crate::state_file::index::{Index, IndexRoot};
use crate::state_file::summary::{
    Anchors, CompetingAttempt, IS_TIMESTAMP_HEIGHT_ASSUMED, NetworkState, Summary,
};
use crate::state_file::{Entry, KeyPrefix, Tables};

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
    index_root: IndexRoot,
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

/// `connection` must be in a transaction. The cursors stay, because those releases verified them.
pub fn migrate_in_place(connection: &Connection, account: &Account, version: u32) -> Result<()> {
    let (extension, old) = decode_summary(&Summary::read_bytes(connection)?).context(Damaged)?;
    check_sender(&old.sender, &account.sender)?;
    let old_rows = list_indexed_rows(connection, old.index_root)?;
    let attempt_rows = old.attempt_rows.iter().filter(|range| !range.is_empty());
    let attempt_rows = RangeSet::from_iter(attempt_rows.cloned());
    let (next_row_id, network_count) = (old.next_row_id, old.networks.len());
    connection.execute_batch(concat!(
        "ALTER TABLE payments RENAME TO old_payments;
         DELETE FROM index_nodes;
         UPDATE networks SET paid_count = 0;",
        include_str!("../payments.sql"),
        include_str!("../lost_payments.sql")
    ))?;
    convert_summary(old, extension, version).write_row(connection)?;

    let mut index = Index::without_cache_limit();
    let mut tables = Tables::open(connection, account, &mut index)?;
    for (row_id, tag) in old_rows {
        let is_current = |entry: &Entry| {
            entry.tag == tag
                && row_id < next_row_id
                && (entry.network_number as usize) < network_count
                && entry.settlement.is_none() == attempt_rows.contains(&row_id)
        };
        let describe = || format!("row {row_id} is missing, is stale or has a wrong checksum");
        let entry = (read_old_row(connection, account.sender, row_id)?.filter(is_current))
            .ok_or_else(|| create_damage_error(describe()))?;
        tables.insert_entry(entry.clone())?;
        if version == 4 {
            complete_format_4_entry(&mut tables, &entry)?;
        }
    }
    tables.write_changes()?;
    Ok(connection.execute_batch("DROP TABLE old_payments")?)
}

fn decode_summary(mut bytes: &[u8]) -> Result<(Extension, OldSummary)> {
    Ok(match bytes.strip_prefix(EXTENSION_PREFIX) {
        Some(mut fields) => BorshDeserialize::deserialize(&mut fields)?,
        None => (Extension::default(), OldSummary::deserialize(&mut bytes)?),
    })
}

/// Returns each row id with its tag, ascending. Unlike the table, the index proves that none is missing.
fn list_indexed_rows(connection: &Connection, root: IndexRoot) -> Result<Vec<(u64, Tag)>> {
    let (mut index, mut rows, mut next_key) = (Index::default(), Vec::new(), Tag::default());
    index.set_root(root);
    while let Some((tag, row_id)) = index.find_next(connection, &next_key)?
        && KeyPrefix::is_tag_key(&tag)
    {
        rows.push((row_id, tag));
        next_key = tag;
        for byte in next_key.iter_mut().rev() {
            *byte = byte.wrapping_add(1);
            if *byte != 0 {
                break;
            }
        }
    }
    rows.sort_unstable();
    Ok(rows)
}

fn convert_summary(old: OldSummary, extension: Extension, version: u32) -> Summary {
    let mut anchors = extension.anchors.into_iter();
    let convert_network = |old: OldNetworkState| {
        let mut network = NetworkState {
            id: old.id,
            next_height: old.next_height,
            timestamp_ms: old.timestamp_ms,
            flags: old.flags,
            blocks_since_timestamp: old.blocks_since_timestamp,
            unknown_id: old.unknown_id,
            anchors: anchors.next().map(Anchors::from).unwrap_or_default(),
            trust: Default::default(),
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
        networks: old.networks.into_iter().map(convert_network).collect(),
        current_network: old.current_network,
        may_lack_random_ids: old.may_lack_random_ids,
        interrupted_payments: old.interrupted_payments,
        competing_attempts: extension.competing_attempts,
        ..Summary::new(old.sender)
    }
}

/// Returns `None` unless the row exists and has a correct checksum.
fn read_old_row(connection: &Connection, sender: PublicKey, row_id: u64) -> Result<Option<Entry>> {
    let mut query = connection.prepare_cached(
        "SELECT tag, reference, network, id, digest, fingerprint, needs_proof, height, sequence,
         is_exact, transfer, similarity_key, checksum FROM old_payments WHERE row_id = ?",
    )?;
    let decode = |row: &Row| {
        let transfer = row.get::<_, Option<Vec<u8>>>(10)?;
        let entry = Entry {
            is_exact: row.get(9)?,
            transfer: transfer.map(|it| Transfer::decode(it.into())).transpose()?,
            ..Entry::decode_common_columns(row, sender)?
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
            entry.get_position(),
        )));
        anyhow::Ok((checksum == row.get::<_, u32>(12)?).then_some(entry))
    };
    let entry = query.query_row([row_id], |row| Ok(decode(row).ok().flatten()));
    Ok(entry.optional()?.flatten())
}

/// Derives what format 5 has recorded, and format 4 has not.
fn complete_format_4_entry(tables: &mut Tables, entry: &Entry) -> Result<()> {
    if let Some(settlement) = entry.settlement {
        let anchors = &mut tables.summary.networks[entry.network_number as usize].anchors;
        anchors.last_transfer_height = anchors.last_transfer_height.max(settlement.height);
    }
    restore_spelling(tables, entry)
}
