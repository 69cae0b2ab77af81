//! Stored receipts, and the payments that have lost theirs.

use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use morrow_crypto::PublicKey;
use morrow_types::{Height, Receipt, Transfer, TransferId};
use rusqlite::{Connection, OptionalExtension};

use super::page::{add_checksum, strip_checksum};
use super::receipt_group::{decode_group, decode_positions, encode_group};
use crate::engine::{Commit, LostRow, StoredReceipt};
use crate::id::Tag;
use crate::{LostPayment, Settlement};

/// A read hashes a whole group, and each group has a header and about one path of its own.
const MAX_GROUP_SIZE: usize = 64;

pub fn write_receipts(connection: &Connection, commit: &Commit) -> Result<()> {
    let mut insert = connection
        .prepare_cached("INSERT OR FAIL INTO receipt_groups VALUES (?, ?, ?, ?, ?, ?, ?)")?;
    let receipts = Vec::from_iter(commit.additions.receipts.values());
    let blocks = receipts.chunk_by(|left, right| left.certified == right.certified);
    for group in blocks.flat_map(|block| block.chunks(MAX_GROUP_SIZE)) {
        let (header, mut group) = (group[0].certified.header, group.to_vec());
        let sequences = group[0].get_sequence()..=group[group.len() - 1].get_sequence();
        for bytes in list_groups(connection, commit.network_number, header.height, sequences)? {
            if let Some((certified, stored)) = decode_positions(&mut &bytes[..]) {
                group.retain(|it| it.certified != certified || !stored.contains(&it.position));
            }
        }
        if let Some((first, last)) = group.first().zip(group.last()) {
            let bytes = encode_group(commit.summary.sender, &group)
                .context("a receipt has no complete path")?;
            insert.execute((
                commit.network_number,
                header.height.0,
                first.get_sequence(),
                last.get_sequence(),
                header.timestamp_ms,
                group.len(),
                add_checksum(0, bytes),
            ))?;
        }
    }
    Ok(())
}

/// Returns the receipts of the intact groups that may have that of `settlement`.
pub fn read_nearby_receipts(
    connection: &Connection,
    sender: PublicKey,
    network_number: u32,
    settlement: Settlement,
) -> Result<Vec<Receipt>> {
    let sequence = settlement.sequence;
    let groups = list_groups(
        connection,
        network_number,
        settlement.height,
        sequence..=sequence,
    )?;
    let receipts = groups.iter().filter_map(|it| decode_group(sender, it));
    Ok(receipts.flatten().collect())
}

/// Returns the intact groups that overlap `sequences`.
fn list_groups(
    connection: &Connection,
    network_number: u32,
    height: Height,
    sequences: RangeInclusive<u64>,
) -> Result<Vec<Vec<u8>>> {
    let mut query = connection.prepare_cached(
        "SELECT page FROM receipt_groups
         WHERE network = ? AND height = ? AND last_sequence >= ? AND first_sequence <= ?",
    )?;
    let groups = query.query_map(
        (network_number, height.0, sequences.start(), sequences.end()),
        |row| Ok(strip_checksum(0, row.get_ref(0)?.as_blob().unwrap_or_default()).map(Vec::from)),
    )?;
    Ok(groups
        .filter_map(Result::transpose)
        .collect::<Result<_, _>>()?)
}

/// Reads a receipt that formats 3 to 5 have stored.
pub fn read_converted_receipt(
    connection: &Connection,
    network_number: u32,
    settlement: Settlement,
) -> Result<Option<StoredReceipt>> {
    let query = "SELECT receipt, checksum FROM receipts WHERE network = ? AND sequence = ?";
    let mut query = connection.prepare_cached(query)?;
    let stored = query.query_row((network_number, settlement.sequence), |row| {
        let bytes = row.get_ref(0)?.as_blob().unwrap_or_default();
        Ok(borsh::from_slice(bytes).ok().map(|receipt| StoredReceipt {
            receipt,
            has_valid_checksum: row.get(1).ok() == Some(crc32fast::hash(bytes)),
        }))
    });
    Ok((stored.optional()?.flatten()).filter(|it| Settlement::from(&it.receipt) == settlement))
}

/// It must precede [`write_receipts`], because a new generation uses the same heights again.
pub fn withdraw_receipts(connection: &Connection, commit: &Commit) -> Result<()> {
    let (Some(Height(first_height)), number) =
        (commit.additions.withdrawn_height, commit.network_number)
    else {
        return Ok(());
    };
    connection.execute(
        "UPDATE receipt_groups SET network = NULL WHERE network = ? AND height >= ?",
        (number, first_height),
    )?;
    let mut insert = connection.prepare(
        "INSERT INTO lost_payments VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7,
         (SELECT receipt FROM receipts WHERE network = ?1 AND sequence = ?6))",
    )?;
    let mut removal =
        connection.prepare("DELETE FROM receipts WHERE network = ? AND sequence = ?")?;
    let mut attempt_insert =
        connection.prepare("INSERT INTO lost_attempts VALUES (?, ?, ?, ?, ?)")?;
    let mut transfer_insert =
        connection.prepare("INSERT OR REPLACE INTO lost_transfers VALUES (?, ?, ?, ?)")?;
    for LostRow {
        tag,
        payment,
        transfer,
    } in &commit.additions.lost_rows
    {
        let (reference, id, account) =
            (&payment.reference, payment.id.as_bytes(), &payment.account);
        if let Some((Height(height), sequence)) = payment.height.zip(payment.sequence) {
            insert.execute((number, tag, reference, id, height, sequence, account))?;
            removal.execute((number, sequence))?;
            if let Some(transfer) = transfer {
                transfer_insert.execute((number, id, sequence, transfer.to_ref().as_bytes()))?;
            }
        } else {
            attempt_insert.execute((number, tag, reference, id, account))?;
        }
    }
    Ok(())
}

pub fn list_lost_rows(
    connection: &Connection,
    network_number: u32,
    tag: Option<&Tag>,
) -> Result<Vec<LostRow>> {
    let mut query = connection.prepare_cached(
        "SELECT tag, reference, id, height, sequence, account, transfer
         FROM lost_payments LEFT JOIN lost_transfers USING (network, id, sequence)
         WHERE network = ?1 AND tag BETWEEN ?2 AND ?3
         UNION ALL SELECT tag, reference, id, NULL, NULL, account, NULL FROM lost_attempts
         WHERE network = ?1 AND tag BETWEEN ?2 AND ?3",
    )?;
    let [first_tag, last_tag] = tag.map_or([[0; _], [u8::MAX; _]], |it| [*it; 2]);
    let rows = query.query_and_then((network_number, first_tag, last_tag), |row| {
        let (tag, reference, id, height, sequence, account, transfer) = row.try_into()?;
        let transfer =
            Option::map(transfer, |it: Vec<u8>| Transfer::decode(it.into())).transpose()?;
        let payment = LostPayment {
            account,
            reference,
            id: TransferId::from_bytes(id)?,
            height: Option::map(height, Height),
            sequence,
            may_be_repaid: false,
        };
        Ok(LostRow {
            tag,
            payment,
            transfer,
        })
    })?;
    rows.collect()
}
