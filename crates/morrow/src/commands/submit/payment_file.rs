//! Reads a CSV file of payments, and refuses a row that has more than one plausible reading.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, ensure};
use morrow_crypto::hash_parts;
use morrow_payments::{Order, Origin, Payment, Reference, Timestamp, parse_decimal_amount};
use morrow_types::{Address, Amount, Currency, MAX_MEMO_BYTES};

use super::repeats::AllowedRepeats;
use super::totals::ControlTotals;
use crate::client::currency_amount::CurrencyAmount;
use crate::client::table::{Row, check_comment_marker, read_table};

/// A file is validated whole before anything is sent, at about 200 bytes of memory for a row.
const MAX_ROW_COUNT: usize = 10_000_000;
/// The rows that are recorded, signed and sent together.
const ROWS_PER_CHUNK: usize = 4096;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "A file of transfers")]
#[group(conflicts_with = "TransferArguments")]
pub struct FileArguments {
    /// A CSV file with the header reference,receiver,amount,currency and optionally memo. A column
    /// decimal_amount, in whole units, can replace amount. A master key needs the column account
    #[arg(long, value_name = "FILE", group = "identity", requires = "created")]
    pub file: Option<PathBuf>,
    /// Refuse the file unless it has this many rows
    #[arg(long, value_name = "N", requires = "file")]
    expected_count: Option<usize>,
    /// Refuse the file unless it has this total, such as EUR=1250 or EUR=12.50. Repeat the flag for
    /// each currency
    #[arg(long, value_name = "CURRENCY=AMOUNT", requires = "file")]
    expected_total: Vec<CurrencyAmount>,
    /// Check the file and print its totals, without paying anything
    #[arg(long, requires = "file")]
    pub dry_run: bool,
}

enum FilePart {
    Rows(Arc<[Order]>),
    /// The whole file is well-formed, and has the expected totals.
    End(ControlTotals),
}

/// Iterates over the chunks of a file, which another thread reads while the earlier ones are checked.
pub struct OrderFile {
    pub created: Timestamp,
    /// Empty until the iteration has ended.
    pub totals: ControlTotals,
    first_part: Option<FilePart>,
    parts: mpsc::Receiver<Result<FilePart>>,
}

impl Iterator for OrderFile {
    type Item = Result<Arc<[Order]>>;

    fn next(&mut self) -> Option<Self::Item> {
        match self
            .first_part
            .take()
            .map_or_else(|| self.parts.recv()?, Ok)
        {
            Ok(FilePart::Rows(orders)) => Some(Ok(orders)),
            Ok(FilePart::End(totals)) => {
                self.totals = totals;
                None
            }
            Err(error) => Some(Err(error)),
        }
    }
}

impl FileArguments {
    /// It waits for the first chunk, so that most errors are reported without a network.
    pub fn open_file(
        &self,
        path: &Path,
        created: Timestamp,
        allowed_repeats: AllowedRepeats,
    ) -> Result<OrderFile> {
        let (arguments, path) = (self.clone(), path.to_owned());
        let (sender, parts) = mpsc::channel();
        // The receiver is gone only if the command has failed.
        std::thread::spawn(move || {
            let send_rows = |orders| drop(sender.send(Ok(FilePart::Rows(orders))));
            let result = arguments.read_orders(&path, created, allowed_repeats, send_rows);
            drop(sender.send(result.map(FilePart::End).context("nothing was submitted")));
        });
        Ok(OrderFile {
            created,
            totals: ControlTotals::default(),
            first_part: Some(parts.recv()??),
            parts,
        })
    }

    fn read_orders(
        &self,
        path: &Path,
        created: Timestamp,
        mut allowed_repeats: AllowedRepeats,
        send_rows: impl Fn(Arc<[Order]>),
    ) -> Result<ControlTotals> {
        let (mut orders, mut totals) = (Vec::new(), ControlTotals::default());
        let mut references = HashSet::new();
        let required = ["reference", "receiver", "amount|decimal_amount", "currency"];
        read_table(path, &required, &["memo", "account"], |row| {
            ensure!(
                totals.row_count < MAX_ROW_COUNT,
                "the file has more than {MAX_ROW_COUNT} rows"
            );
            self.check_row_end(&row)?;
            let has_account = !row.get_text("account").is_empty();
            let account = has_account.then(|| row.parse("account")).transpose()?;
            if has_account {
                (row.parse::<Reference>("account")?.normalize_cell()).context("invalid account")?;
            }
            let reference =
                parse_new_reference(&row, &mut references)?.with_account(account.as_ref());
            let payment = parse_payment(&row)?;
            totals.add_payment(&payment);
            orders.push(Order {
                is_repeat_allowed: allowed_repeats.match_reference(&reference)?,
                reference,
                origin: Origin::File { created },
                payment,
            });
            if orders.len() == ROWS_PER_CHUNK {
                send_rows(orders.drain(..).collect());
            }
            Ok(())
        })?;
        ensure!(totals.row_count > 0, "{} has no rows", path.display());
        totals.check_count(self.expected_count)?;
        totals.check_totals(&self.expected_total)?;
        if !orders.is_empty() {
            send_rows(orders.into());
        }
        Ok(totals)
    }

    /// Totals expose a cut amount, and a cut receiver or currency is malformed. Nothing exposes cut text.
    fn check_row_end(&self, row: &Row) -> Result<()> {
        let mut columns = ["receiver", "currency", "amount", "decimal_amount"].into_iter();
        ensure!(
            row.is_terminated
                || (!self.expected_total.is_empty() && columns.any(|it| row.is_last_column(it))),
            "the last row has no line break, so the file may be cut. If it is complete, add a line break at its end"
        );
        Ok(())
    }
}

/// `references` holds digests, because growing a set of strings would miss the cache for each of them.
fn parse_new_reference(row: &Row, references: &mut HashSet<[u8; 16]>) -> Result<Reference> {
    let reference: Reference = row.parse("reference")?;
    let normalized =
        (reference.normalize_cell()).with_context(|| format!("invalid reference {reference}"))?;
    check_comment_marker(row)?;
    // Through the gateway the padded and the trimmed text are two payments, and either may be meant.
    let cell = row.get_text("reference");
    ensure!(
        cell == reference.as_str(),
        "reference {cell:?} starts or ends with white space, so it may or may not be {reference}; remove the white space here, as earlier releases did, and in every request for this payment"
    );
    let account = row.get_text("account").trim().as_bytes();
    let digest = hash_parts(&[account, &[0], normalized.as_bytes()]);
    ensure!(
        references.insert(digest.0.as_chunks().0[0]),
        "reference {reference} appears more than once; letter case, Unicode form, invisible characters and leading zeros do not count"
    );
    Ok(reference)
}

fn parse_payment(row: &Row) -> Result<Payment> {
    let memo = row.get_text("memo").trim();
    ensure!(
        memo.len() <= MAX_MEMO_BYTES,
        "memo has {} bytes, above the limit of {MAX_MEMO_BYTES}",
        memo.len()
    );
    let currency = row.parse("currency")?;
    Ok(Payment {
        receiver: row.parse::<Address>("receiver")?.0,
        amount: parse_amount(row, currency)?,
        currency,
        memo: memo.into(),
    })
}

fn parse_amount(row: &Row, currency: Currency) -> Result<u64> {
    ensure!(
        row.has_column("amount") != row.has_column("decimal_amount"),
        "the header must have exactly one of the columns amount, in minor units such as cents, and decimal_amount, in whole units"
    );
    if row.has_column("amount") {
        check_split_amount(row, "amount")?;
        return Ok(row.parse::<Amount>("amount")?.0);
    }
    check_split_amount(row, "decimal_amount")?;
    let text = row.get_text("decimal_amount").trim();
    let amount = parse_decimal_amount(text, currency)
        .with_context(|| format!("invalid decimal_amount {text:?}"))?;
    // The locales with another delimiter write one thousand as 1.000.
    ensure!(
        row.delimiter == b','
            || text
                .split_once('.')
                .is_none_or(|(_, decimals)| decimals.len() != 3),
        "the point in decimal_amount {text:?} may mark thousands or decimals; remove it, or write {text}0"
    );
    Ok(amount)
}

/// An unquoted comma, as in 1,250 or 12,50, moves the rest of the amount into the next cell. The row
/// then has a cell too many, unless its writer left out an optional cell at its end.
fn check_split_amount(row: &Row, column: &str) -> Result<()> {
    let (amount, next) = (row.get_text(column), row.get_next_text(column).trim_end());
    let may_lack_last_cell = row.is_last_column("memo")
        || (row.is_last_column("account") && row.get_text("account").trim().is_empty());
    let may_be_split = (row.has_extra_cells() && next.trim_start().starts_with(char::is_numeric))
        || (may_lack_last_cell && may_continue_amount(next.trim_start()));
    if may_be_split {
        let joined = format!("{amount},{next}");
        ensure!(
            !row.source.contains(&joined),
            "{joined:?} may be one amount with a comma. Write it without the comma; if {next:?} is a value of its own, put it in double quotes, or put the currency column directly after the amount"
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
