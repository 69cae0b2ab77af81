//! Reads a CSV file of payments, and refuses a row that has more than one plausible reading.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, ensure};
use morrow_crypto::hash_parts;
use morrow_payments::{Order, Origin, Payment, Reference};
use morrow_types::MAX_MEMO_BYTES;

use crate::client::table::{Row, read_table};

/// A file is validated whole before anything is sent, at about 200 bytes of memory for a row.
const MAX_ROW_COUNT: usize = 10_000_000;
/// The rows that are recorded, signed and sent together.
const ROWS_PER_CHUNK: usize = 4096;

/// Minor units. A separator is refused, because 1.000 is a thousand or one, by locale.
#[derive(Clone, Copy, Debug)]
pub struct Amount(pub u64);

impl FromStr for Amount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let message = || {
            format!(
                "expected a whole number of minor units from 0 to {}, such as 1250 for 12.50",
                u64::MAX
            )
        };
        text.parse().map(Self).map_err(|_| message())
    }
}

/// The rows of a file, which another thread reads while the record checks the earlier ones.
pub struct OrderFile(mpsc::Receiver<Result<Option<Arc<[Order]>>>>);

impl OrderFile {
    /// `allowed_repeats` are the values of `--allow-repeat`.
    pub fn open(path: PathBuf, allowed_repeats: HashSet<Reference>) -> Self {
        let (sender, receiver) = mpsc::channel();
        // The receiver is gone only if the command has failed.
        std::thread::spawn(move || {
            let result = read_orders(&path, &allowed_repeats, |orders| {
                drop(sender.send(Ok(Some(orders))))
            });
            drop(sender.send(result.map(|()| None)));
        });
        Self(receiver)
    }

    /// Blocks until it has the next rows. Returns `None` once the whole file is known to be valid.
    pub fn read_chunk(&self) -> Result<Option<Arc<[Order]>>> {
        self.0.recv()?
    }
}

fn read_orders(
    path: &Path,
    allowed_repeats: &HashSet<Reference>,
    send_chunk: impl Fn(Arc<[Order]>),
) -> Result<()> {
    // The set holds digests, because growing a set of strings would miss the cache for each of them.
    let (mut orders, mut references) = (Vec::new(), HashSet::<[u8; 16]>::new());
    let required = ["reference", "receiver", "amount", "currency"];
    read_table(path, &required, &["memo"], |row| {
        ensure!(
            references.len() < MAX_ROW_COUNT,
            "the file has more than {MAX_ROW_COUNT} rows"
        );
        let reference: Reference = row.parse("reference")?;
        let normalized = (reference.normalize_cell())
            .with_context(|| format!("invalid reference {reference}"))?;
        check_comment_marker(&row)?;
        // Through the gateway the padded and the trimmed text are two payments, and either may be meant.
        let cell = row.get_text("reference");
        ensure!(
            cell == reference.as_str(),
            "reference {cell:?} starts or ends with white space, so it may or may not be {reference}; remove the white space here, as earlier releases did, and in every request for this payment"
        );
        ensure!(
            references.insert(hash_parts(&[normalized.as_bytes()]).0.as_chunks().0[0]),
            "reference {reference} appears more than once; letter case, Unicode form, invisible characters and leading zeros do not count"
        );
        orders.push(Order {
            is_repeat_allowed: allowed_repeats.contains(&reference),
            reference,
            origin: Origin::Spreadsheet,
            payment: parse_payment(&row)?,
        });
        if orders.len() == ROWS_PER_CHUNK {
            send_chunk(orders.drain(..).collect());
        }
        Ok(())
    })?;
    ensure!(!references.is_empty(), "{} has no rows", path.display());
    if !orders.is_empty() {
        send_chunk(orders.into());
    }
    Ok(())
}

fn parse_payment(row: &Row) -> Result<Payment> {
    let memo = row.get_text("memo").trim();
    ensure!(
        memo.len() <= MAX_MEMO_BYTES,
        "memo has {} bytes, above the limit of {MAX_MEMO_BYTES}",
        memo.len()
    );
    let amount = row.parse::<Amount>("amount")?.0;
    check_split_amount(row)?;
    Ok(Payment {
        receiver: row.parse("receiver")?,
        amount,
        currency: row.parse("currency")?,
        memo: memo.into(),
    })
}

fn check_comment_marker(row: &Row) -> Result<()> {
    // The source starts with a semicolon too if that delimits an empty first cell.
    let has_marker = |text: &str| {
        let mut markers = ["#", "//", "/*", "--", ";"].iter();
        markers.any(|marker| text.trim_start().starts_with(marker))
    };
    ensure!(
        !(has_marker(row.source) && has_marker(row.get_first_text())),
        "the row starts with a comment marker, but CSV has no comments; delete the row, or put its first value in double quotes to pay it"
    );
    Ok(())
}

/// An unquoted comma, as in 1,250 or 12,50, moves the rest of the amount into the next cell. The row
/// then has a cell too many, unless its writer left out the memo at its end.
fn check_split_amount(row: &Row) -> Result<()> {
    let (amount, next) = (
        row.get_text("amount"),
        row.get_next_text("amount").trim_end(),
    );
    let may_be_split = (row.has_extra_cells() && next.trim_start().starts_with(char::is_numeric))
        || (row.is_last_column("memo") && may_continue_amount(next.trim_start()));
    if may_be_split {
        let joined = format!("{amount},{next}");
        ensure!(
            !row.source.contains(&joined),
            "{joined:?} may be one amount with a comma. Write amounts in minor units without separators; if {next:?} is a value of its own, put it in double quotes, or put the currency column directly after the amount"
        );
    }
    Ok(())
}

/// A decimal comma can precede any number of digits, and any unit can follow them, as in `12,50 zł`
/// or `1,5k`. So only a date or a time is exempt.
fn may_continue_amount(text: &str) -> bool {
    let digit_count = text
        .chars()
        .take_while(|character| character.is_numeric())
        .count();
    if digit_count == 0 {
        // Dashes stand for zero cents, as in `12,-`.
        let rest = text.trim_start_matches(['-', '–', '—']);
        return rest.len() < text.len() && !rest.starts_with(char::is_alphanumeric);
    }
    let rest = text.trim_start_matches(char::is_numeric);
    let is_date = rest
        .strip_prefix(['/', '-', ':', '.'])
        .is_some_and(|field| {
            field.starts_with(char::is_numeric)
                && (!rest.starts_with('.')
                    || field.trim_start_matches(char::is_numeric).starts_with('.'))
        });
    !is_date && !is_compact_date(&text[..text.len() - rest.len()])
}

/// Recognizes YYYYMMDD.
fn is_compact_date(digits: &str) -> bool {
    digits.len() == 8
        && digits.parse().is_ok_and(|number: u32| {
            matches!(
                (number / 10_000, number / 100 % 100, number % 100),
                (2000..2100, 1..=12, 1..=31)
            )
        })
}
