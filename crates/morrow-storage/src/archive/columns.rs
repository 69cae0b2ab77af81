//! Transfers as columns of like bytes, which compress better than whole transfers.

use std::io::{self, Write};

use morrow_types::TransferList;

/// Most bytes are signatures, keys and ids, which no level compresses.
const COMPRESSION_LEVEL: i32 = 1;
const ID_BYTES: usize = 16;
const ACCOUNT_BYTES: usize = 32;
/// The amount, the currency and the memo's length.
const DETAIL_BYTES: usize = 13;
const SIGNATURE_BYTES: usize = 64;
/// A row is the id, a reference (2) to each account, and the details.
const ROW_BYTES: usize = ID_BYTES + 4 + DETAIL_BYTES;

/// Returns one zstd frame, in which each of `columns` has entropy tables of its own.
pub fn compress_columns(columns: &[Vec<u8>]) -> Vec<u8> {
    let compress = || -> io::Result<_> {
        let byte_count = columns.iter().map(Vec::len).sum();
        let mut encoder = zstd::Encoder::new(Vec::with_capacity(byte_count), COMPRESSION_LEVEL)?;
        encoder.set_pledged_src_size(Some(byte_count as u64))?;
        for column in columns {
            encoder.write_all(column)?;
            encoder.flush()?;
        }
        encoder.finish()
    };
    compress().expect("the output is in memory")
}

/// Returns the concatenated columns, or `None` if they are malformed or exceed `max_bytes`.
pub fn decompress_columns(bytes: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    zstd::bulk::decompress(bytes, max_bytes).ok()
}

/// Returns a column for each byte of a row, and then the signatures, the accounts and the memos.
/// Reference 0 is the next new account, and i is the i-th one. `transfers` must be fewer than 2^15.
pub(super) fn split_transfers(transfers: &TransferList) -> Vec<Vec<u8>> {
    let count = transfers.len();
    let mut rows = vec![[0; ROW_BYTES]; count];
    let mut signatures = Vec::with_capacity(count * SIGNATURE_BYTES);
    let (mut accounts, mut memos) = (Vec::with_capacity(2 * count * ACCOUNT_BYTES), Vec::new());
    #[allow(clippy::disallowed_types, reason = "it is never iterated")]
    let mut references = std::collections::HashMap::with_capacity(2 * count);
    for (row, transfer) in rows.iter_mut().zip(transfers.iter()) {
        let parties = [transfer.get_sender(), transfer.get_receiver()].map(|account| {
            let next = references.len() as u16 + 1;
            match *references.entry(account.0).or_insert(next) {
                reference if reference < next => reference.to_le_bytes(),
                _ => {
                    accounts.extend(account.0);
                    [0; 2]
                }
            }
        });
        let (id, rest) = transfer.as_bytes().split_at(ID_BYTES);
        let details = &rest[2 * ACCOUNT_BYTES..][..DETAIL_BYTES];
        row[..ID_BYTES].copy_from_slice(id);
        row[ID_BYTES..ROW_BYTES - DETAIL_BYTES].copy_from_slice(parties.as_flattened());
        row[ROW_BYTES - DETAIL_BYTES..].copy_from_slice(details);
        signatures.extend(transfer.get_signature().0);
        memos.extend(transfer.get_memo());
    }
    let columns = (0..ROW_BYTES).map(|column| rows.iter().map(|row| row[column]).collect());
    columns.chain([signatures, accounts, memos]).collect()
}

/// The inverse of [`split_transfers`], for `count` transfers.
pub(super) fn join_transfers(columns: &[u8], count: usize) -> Option<TransferList> {
    let (rows, rest) = columns.split_at_checked(count * ROW_BYTES)?;
    let (signatures, rest) = rest.split_at_checked(count * SIGNATURE_BYTES)?;
    let get_row = |index| std::array::from_fn(|column| rows[column * count + index]);
    let rows: Vec<[u8; ROW_BYTES]> = (0..count).map(get_row).collect();
    let get_references =
        |row: &[u8; ROW_BYTES]| [ID_BYTES, ID_BYTES + 2].map(|offset| read_u16(row, offset));
    let account_count = rows
        .iter()
        .flat_map(get_references)
        .filter(|it| *it == 0)
        .count();
    let (accounts, mut memos) = rest.split_at_checked(account_count * ACCOUNT_BYTES)?;
    let accounts = accounts.as_chunks::<ACCOUNT_BYTES>().0;
    let mut new_accounts = accounts.iter();
    let mut bytes = Vec::with_capacity(columns.len() + count * 2 * ACCOUNT_BYTES);
    for (row, signature) in rows.iter().zip(signatures.chunks(SIGNATURE_BYTES)) {
        bytes.extend(&row[..ID_BYTES]);
        for reference in get_references(row) {
            bytes.extend(match reference {
                0 => new_accounts.next()?,
                _ => accounts.get(reference - 1)?,
            });
        }
        bytes.extend(&row[ROW_BYTES - DETAIL_BYTES..]);
        bytes.extend(memos.split_off(..read_u16(row, ROW_BYTES - 2))?);
        bytes.extend(signature);
    }
    TransferList::decode(bytes.into()).ok()
}

fn read_u16(row: &[u8; ROW_BYTES], offset: usize) -> usize {
    u16::from_le_bytes([row[offset], row[offset + 1]]).into()
}
