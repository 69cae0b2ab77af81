//! Pays the rows of a file, and prints their results.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_crypto::PublicKey;
use morrow_payments::{Conflict, FilePayment, Order, Payer, PaymentStatus};
use morrow_types::{Height, TransferId};
use serde::Serialize;

use super::payment_file::OrderFile;
use super::totals::ControlTotals;
use super::{describe_failure, get_status_name};
use crate::output::{print_json, print_line};

/// With the 4,096 rows of a chunk, this bounds the transfers that are signed and without a result.
const MAX_PENDING_CHUNKS: usize = 20;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Serialize)]
struct RowResult<'a> {
    reference: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    account: Option<&'a str>,
    status: &'static str,
    sender: PublicKey,
    id: Option<TransferId>,
    height: Option<Height>,
    sequence: Option<u64>,
    /// Whether the reference was found to be paid without sending it.
    is_recorded: bool,
    #[serde(flatten)]
    conflict: Option<Conflict>,
}

#[derive(Serialize)]
struct DryRunResult {
    #[serde(flatten)]
    totals: ControlTotals,
    /// The rows that an earlier run has paid.
    paid_count: usize,
    is_payable: bool,
}

struct Report<'a> {
    payer: &'a Payer,
    is_json: bool,
    row_count: usize,
    acknowledged_count: usize,
    recorded_count: usize,
    first_failure: Option<String>,
    /// An error is deferred, so that a reader such as `head` cannot leave a file partly paid.
    output_result: Result<()>,
    progress_at: Instant,
}

/// Sends nothing unless every row passes its check.
pub async fn pay_file(payer: &Payer, mut file: OrderFile, is_json: bool) -> Result<()> {
    let created = file.created;
    let payment = &FilePayment::check_file(payer, &mut file, created).await?;
    let mut report = Report {
        payer,
        is_json,
        row_count: file.totals.row_count,
        acknowledged_count: 0,
        recorded_count: 0,
        first_failure: None,
        output_result: Ok(()),
        progress_at: Instant::now() + PROGRESS_INTERVAL,
    };
    if let Some(refusal) = describe_refusals(payment) {
        for chunk in payment.get_chunks() {
            report.add_rows(chunk.iter_rows().filter_map(select_refused_row));
        }
        bail!("nothing was submitted: {refusal}");
    }
    let mut open_chunks = Vec::new();
    for chunk in payment.get_chunks() {
        if chunk.iter_rows().all(|(_, status)| status.is_some()) {
            report.add_rows(
                chunk
                    .iter_rows()
                    .filter_map(|(order, status)| Some((order, status?))),
            );
        } else {
            open_chunks.push(chunk);
        }
    }
    if !payment.is_payable() {
        report.first_failure = describe_first_failure(payment);
        return report.finish();
    }
    let mut unstarted = (open_chunks.into_iter())
        .map(|chunk| async move { (payment.pay_chunk(chunk).await, chunk) });
    let mut pending: FuturesUnordered<_> = unstarted.by_ref().take(MAX_PENDING_CHUNKS).collect();
    while let Some((statuses, chunk)) = pending.next().await {
        let statuses = statuses.context("some rows may be paid, so run the same command again")?;
        report.add_rows(chunk.get_orders().iter().zip(&statuses));
        // An outage then costs one timeout, and not one for each chunk.
        if report.first_failure.is_none() {
            pending.extend(unstarted.next());
        }
    }
    if report.first_failure.is_none() {
        (payment.finish_file().await)
            .context("every transfer is acknowledged, but run the same command again")?;
    }
    report.finish()
}

/// Makes every check of [`pay_file`], and sends nothing.
pub async fn rehearse_file(payer: &Payer, mut file: OrderFile, is_json: bool) -> Result<()> {
    let created = file.created;
    let payment = FilePayment::check_file(payer, &mut file, created).await?;
    let statuses = payment.iter_rows().filter_map(|(_, status)| status);
    let result = DryRunResult {
        totals: file.totals,
        paid_count: statuses
            .filter(|it| matches!(it, PaymentStatus::Paid { .. }))
            .count(),
        is_payable: payment.is_payable(),
    };
    let output_result = if is_json {
        print_json(&result)
    } else {
        print_line(format_args!(
            "{}\npaid      {} rows, in an earlier run",
            result.totals, result.paid_count
        ))
    };
    match describe_refusals(&payment).or_else(|| describe_first_failure(&payment)) {
        Some(failure) => bail!("the file would not be paid: {failure}"),
        None => output_result,
    }
}

fn select_refused_row<'a>(
    (order, status): (&'a Order, Option<&'a PaymentStatus>),
) -> Option<(&'a Order, &'a PaymentStatus)> {
    Some((
        order,
        status.filter(|it| matches!(it, PaymentStatus::Refused(_) | PaymentStatus::Invalid(_)))?,
    ))
}

fn describe_refusals(payment: &FilePayment) -> Option<String> {
    let mut rows = payment.iter_rows().filter_map(select_refused_row);
    let (order, status) = rows.next()?;
    let first = describe_failure(&order.reference, status)?;
    Some(match rows.count() {
        0 => first,
        further_count => format!("{first}. Further refused rows: {further_count}"),
    })
}

fn describe_first_failure(payment: &FilePayment) -> Option<String> {
    (payment.iter_rows()).find_map(|(order, status)| describe_failure(&order.reference, status?))
}

impl Report<'_> {
    fn add_rows<'a>(&mut self, rows: impl Iterator<Item = (&'a Order, &'a PaymentStatus)>) {
        let mut lines = Vec::new();
        for (order, status) in rows {
            let (id, settlement, is_recorded) = match *status {
                PaymentStatus::Paid {
                    settlement,
                    is_recorded,
                } => (Some(settlement.id), Some(settlement), is_recorded),
                PaymentStatus::Refused(_)
                | PaymentStatus::Invalid(_)
                | PaymentStatus::Rejected(_) => (None, None, false),
                PaymentStatus::Unknown { id, .. } => (id, None, false),
            };
            self.acknowledged_count += usize::from(settlement.is_some());
            self.recorded_count += usize::from(is_recorded);
            if self.first_failure.is_none() {
                self.first_failure = describe_failure(&order.reference, status);
            }
            if self.is_json {
                lines.push(
                    serde_json::to_string(&RowResult {
                        reference: order.reference.as_str(),
                        account: order.reference.get_account(),
                        status: get_status_name(status),
                        sender: self.payer.find_sender(&order.reference, status),
                        id,
                        height: settlement.map(|settlement| settlement.height),
                        sequence: settlement.map(|settlement| settlement.sequence),
                        is_recorded,
                        conflict: match status {
                            PaymentStatus::Refused(refusal) => Some(refusal.into()),
                            _ => None,
                        },
                    })
                    .expect("a row serializes"),
                );
            }
        }
        if Instant::now() >= self.progress_at {
            self.progress_at = Instant::now() + PROGRESS_INTERVAL;
            tracing::info!(
                "{} of {} transfers are acknowledged",
                self.acknowledged_count,
                self.row_count
            );
        }
        if !lines.is_empty() && self.output_result.is_ok() {
            self.output_result = print_line(lines.join("\n"));
        }
    }

    fn finish(mut self) -> Result<()> {
        let Self {
            acknowledged_count,
            row_count,
            recorded_count,
            ..
        } = self;
        if !self.is_json {
            self.output_result = print_line(format_args!(
                "{acknowledged_count} of {row_count} transfers are acknowledged, {recorded_count} of them in an earlier run"
            ));
        }
        match self.first_failure {
            Some(failure) => bail!(
                "{} transfers remain: {failure}",
                row_count - acknowledged_count
            ),
            None => self.output_result.context("every transfer is acknowledged"),
        }
    }
}
