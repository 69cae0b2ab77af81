//! Pays the rows of a file, and prints their results.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_crypto::PublicKey;
use morrow_payments::{Order, Payer, PaymentStatus, find_similar_pair};
use morrow_types::{Height, TransferId};
use serde::Serialize;

use super::{describe_failure, get_status_name};
use crate::output::print_line;

/// With the 4,096 rows of a chunk, this bounds the transfers that are signed and without a result.
const MAX_PENDING_CHUNKS: usize = 20;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Serialize)]
struct RowResult<'a> {
    reference: &'a str,
    status: &'static str,
    sender: PublicKey,
    id: Option<TransferId>,
    height: Option<Height>,
    sequence: Option<u64>,
    /// Whether the reference was found to be paid without sending it.
    is_recorded: bool,
}

struct Chunk {
    orders: Arc<[Order]>,
    /// The status of each order that needs no sending. To save memory, it is empty if none has one.
    statuses: Vec<Option<PaymentStatus>>,
}

struct Report {
    sender: PublicKey,
    is_json: bool,
    row_count: usize,
    acknowledged_count: usize,
    recorded_count: usize,
    first_failure: Option<String>,
    /// An error is deferred, so that a reader such as `head` cannot leave a file partly paid.
    output_result: Result<()>,
    progress_at: Instant,
}

/// Sends nothing before it has read and checked all `chunks`.
pub async fn pay_chunks(
    payer: &Payer,
    chunks: impl Iterator<Item = Result<Arc<[Order]>>>,
    is_json: bool,
) -> Result<()> {
    let mut report = Report {
        sender: payer.get_state_file().get_sender(),
        is_json,
        row_count: 0,
        acknowledged_count: 0,
        recorded_count: 0,
        first_failure: None,
        output_result: Ok(()),
        progress_at: Instant::now() + PROGRESS_INTERVAL,
    };
    let mut open_chunks = Vec::new();
    for Chunk { orders, statuses } in check_chunks(payer, chunks).await? {
        report.row_count += orders.len();
        match Option::<Vec<_>>::from_iter(statuses).filter(|statuses| !statuses.is_empty()) {
            Some(statuses) => report.add_rows(&orders, &statuses),
            None => open_chunks.push(orders),
        }
    }
    // A row whose check has no result may be one that refuses the file.
    if report.first_failure.is_some() {
        return report.finish();
    }
    let pay_chunk =
        |orders: Arc<[Order]>| async { (payer.pay_orders(orders.clone()).await, orders) };
    let mut unstarted = open_chunks.into_iter().map(pay_chunk);
    let mut pending: FuturesUnordered<_> = unstarted.by_ref().take(MAX_PENDING_CHUNKS).collect();
    while let Some((statuses, orders)) = pending.next().await {
        report.add_rows(&orders, &statuses?);
        // An outage then costs one timeout, and not one for each chunk.
        if report.first_failure.is_none() {
            pending.extend(unstarted.next());
        }
    }
    report.finish()
}

/// Fails if any row is refused, by the record or because of another row.
async fn check_chunks(
    payer: &Payer,
    chunks: impl Iterator<Item = Result<Arc<[Order]>>>,
) -> Result<Vec<Chunk>> {
    let mut checked = Vec::new();
    for orders in chunks {
        checked.push(Chunk::check_orders(payer, orders?).await?);
    }
    // A row can resemble a payment from the log until a later row turns out to be that payment.
    for chunk in checked.iter_mut().filter(|it| it.find_refusal().is_some()) {
        *chunk = Chunk::check_orders(payer, chunk.orders.clone()).await?;
        if let Some(refusal) = chunk.find_refusal() {
            bail!("nothing was submitted: {refusal}");
        }
    }
    let open_orders: Vec<_> = checked.iter().flat_map(Chunk::iter_open_orders).collect();
    if let Some([first, second]) = find_similar_pair(&open_orders) {
        bail!(
            "nothing was submitted: references {} and {} may be one payment, as a spreadsheet rewrites it. If they are two, name both with --allow-repeat",
            first.reference,
            second.reference
        );
    }
    Ok(checked)
}

impl Chunk {
    async fn check_orders(payer: &Payer, orders: Arc<[Order]>) -> Result<Self> {
        let mut statuses = payer.check_orders(orders.clone()).await?;
        if statuses.iter().all(Option::is_none) {
            statuses = Vec::new();
        }
        Ok(Self { orders, statuses })
    }

    fn find_refusal(&self) -> Option<String> {
        (self.orders.iter().zip(&self.statuses)).find_map(|(order, status)| match status {
            Some(status @ PaymentStatus::Refused(_)) => describe_failure(&order.reference, status),
            _ => None,
        })
    }

    fn iter_open_orders(&self) -> impl Iterator<Item = &Order> {
        let is_open = |index| self.statuses.get(index).is_none_or(Option::is_none);
        (self.orders.iter().enumerate())
            .filter_map(move |(index, order)| is_open(index).then_some(order))
    }
}

impl Report {
    fn add_rows(&mut self, orders: &[Order], statuses: &[PaymentStatus]) {
        let mut lines = Vec::new();
        for (order, status) in orders.iter().zip(statuses) {
            let (id, settlement, is_recorded) = match *status {
                PaymentStatus::Paid {
                    settlement,
                    is_recorded,
                } => (Some(settlement.id), Some(settlement), is_recorded),
                PaymentStatus::Refused(_) => (None, None, false),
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
                        status: get_status_name(status),
                        sender: self.sender,
                        id,
                        height: settlement.map(|settlement| settlement.height),
                        sequence: settlement.map(|settlement| settlement.sequence),
                        is_recorded,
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
        if self.is_json && self.output_result.is_ok() {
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
