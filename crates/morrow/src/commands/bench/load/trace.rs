//! Reads a recorded schedule from a CSV file.

use std::num::ParseIntError;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use morrow_bench::load::{Payment, Schedule, ScheduledSend, Shard};
use morrow_types::{MAX_MEMO_BYTES, Network, ValidatorIndex};

use crate::client::table::{Row, read_table};

const COLUMNS: [&str; 8] = [
    "offset_us",
    "validator",
    "sender",
    "receiver",
    "amount",
    "currency",
    "memo_bytes",
    "retry_of",
];
/// A row takes 64 bytes in memory.
const MAX_ROW_COUNT: usize = 100_000_000;
/// One week. A larger offset is most likely a Unix time.
const MAX_OFFSET_US: u64 = 7 * 24 * 3600 * 1_000_000;

/// Data frame libraries write a column of integers that has empty cells as 1.0, 2.0 and so on.
struct RowIndex(usize);

impl FromStr for RowIndex {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        text.strip_suffix(".0").unwrap_or(text).parse().map(Self)
    }
}

/// Rows may be in any order of time. A row for a validator outside `banks` goes to one inside.
pub fn read_trace(
    path: &Path,
    network: &Network,
    banks: &[ValidatorIndex],
    shard: Shard,
) -> Result<Schedule> {
    let mut sends = Vec::new();
    read_table(path, &COLUMNS, &[], |row| {
        ensure!(
            sends.len() < MAX_ROW_COUNT,
            "the trace has more than {MAX_ROW_COUNT} rows"
        );
        let send = parse_row(&row, network, banks, &mut sends)?;
        sends.push(send);
        Ok(())
    })?;
    ensure!(!sends.is_empty(), "{} has no rows", path.display());
    sends.retain(|send| send.payment.index % shard.count == shard.index);
    sends.sort_by_key(|send| send.offset_us);
    let seconds =
        sends.chunk_by(|left, right| left.offset_us / 1_000_000 == right.offset_us / 1_000_000);
    let peak_rate = seconds.map(<[_]>::len).max().unwrap_or(0) as u64;
    Ok(Schedule {
        sends: Box::new(sends.into_iter()),
        peak_rate,
    })
}

fn parse_row(
    row: &Row,
    network: &Network,
    banks: &[ValidatorIndex],
    earlier: &mut [ScheduledSend],
) -> Result<ScheduledSend> {
    let offset_us = row.parse("offset_us")?;
    ensure!(
        offset_us <= MAX_OFFSET_US,
        "offset_us {offset_us} is above the limit of {MAX_OFFSET_US}"
    );
    let mut validator = ValidatorIndex(row.parse("validator")?);
    ensure!(
        network.contains(validator),
        "validator {validator} is not in this network of {}",
        network.validator_count
    );
    if banks.binary_search(&validator).is_err() {
        validator = banks[validator.as_usize() % banks.len()];
    }
    if let Some(RowIndex(retry_of)) = row.parse_optional("retry_of")? {
        let row_index = earlier.len();
        let repeated = earlier.get_mut(retry_of);
        let repeated = repeated.with_context(|| {
            format!("retry_of {retry_of} is not below this row's index {row_index}")
        })?;
        repeated.payment.is_repeated = true;
        let first_offset_us = repeated.payment.offset_us;
        ensure!(
            offset_us >= first_offset_us,
            "offset_us {offset_us} is before the first send of row {retry_of}, at {first_offset_us}"
        );
        return Ok(ScheduledSend {
            offset_us,
            validator,
            payment: repeated.payment,
        });
    }
    let memo_bytes = row.parse("memo_bytes")?;
    ensure!(
        usize::from(memo_bytes) <= MAX_MEMO_BYTES,
        "memo_bytes {memo_bytes} is above the limit of {MAX_MEMO_BYTES}"
    );
    Ok(ScheduledSend::new(Payment {
        index: earlier.len() as u64,
        offset_us,
        bank: validator,
        sender: row.parse("sender")?,
        receiver: row.parse("receiver")?,
        amount: row.parse("amount")?,
        currency: row.parse("currency")?,
        memo_bytes,
        is_repeated: false,
    }))
}
