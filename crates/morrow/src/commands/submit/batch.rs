//! Submits a file of payments so that any rerun pays each reference at most once.
//!
//! A reference's id is synced to the state file before its transfer is sent. Signing is
//! deterministic, so a rerun sends the same bytes. An id is replaced only once it has expired.

use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_client::{Client, Outcome};
use morrow_crypto::{PublicKey, SigningKey};
use morrow_types::{Height, TransferId};
use rayon::prelude::*;
use serde::Serialize;
use tokio::sync::mpsc;

use super::payment::Payment;
use super::{generate_id, log_stream_failure};
use crate::client::state_file::{Binding, LogPosition, StateFile};
use crate::output::{print_json, print_line};

/// The rows whose ids share one sync.
const ROWS_PER_SYNC: usize = 4096;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Serialize)]
struct RowResult<'a> {
    reference: &'a str,
    status: &'static str,
    sender: PublicKey,
    id: TransferId,
    height: Option<Height>,
    sequence: Option<u64>,
    /// Whether an earlier run had already recorded the receipt.
    is_recorded: bool,
}

struct Batch<'a> {
    client: &'a Client,
    key: &'a SigningKey,
    payments: &'a [(String, Payment)],
    /// By row.
    bindings: Vec<Option<Binding>>,
    state: StateFile,
    is_json: bool,
    acknowledged_count: usize,
    /// Rows whose id is proven never to be ordered.
    expired_rows: Vec<usize>,
    /// The first outcome that was neither acknowledged nor expired.
    first_failure: Option<String>,
    progress_at: Instant,
}

pub async fn submit_payments(
    client: &Client,
    key: &SigningKey,
    payments: &[(String, Payment)],
    (state, bindings): (StateFile, Vec<Option<Binding>>),
    is_json: bool,
) -> Result<()> {
    let mut batch = Batch {
        client,
        key,
        payments,
        bindings,
        state,
        is_json,
        acknowledged_count: 0,
        expired_rows: Vec::new(),
        first_failure: None,
        progress_at: Instant::now() + PROGRESS_INTERVAL,
    };
    let mut open_rows = Vec::new();
    for row in 0..payments.len() {
        match batch.bindings[row].filter(|binding| binding.ordered.is_some()) {
            Some(binding) => batch.report_row(row, "acknowledged", &binding, true)?,
            None => open_rows.push(row),
        }
    }
    let recorded_count = batch.acknowledged_count;
    batch.submit_rows(&open_rows).await?;
    let expired_rows = std::mem::take(&mut batch.expired_rows);
    for row in &expired_rows {
        batch.bindings[*row] = None;
    }
    batch.submit_rows(&expired_rows).await?;
    batch.finish(recorded_count).await
}

impl Batch<'_> {
    /// Stops sending at the first failure, so that an outage costs one timeout and not one a chunk.
    async fn submit_rows(&mut self, rows: &[usize]) -> Result<()> {
        let (sender, mut outcomes) = mpsc::unbounded_channel();
        for chunk in rows.chunks(ROWS_PER_SYNC) {
            if self.first_failure.is_some() {
                break;
            }
            let ids = self.bind_rows(chunk)?;
            let (network, key, payments) = (self.client.get_network(), self.key, self.payments);
            let sign = |(row, id): (&usize, TransferId)| {
                payments[*row]
                    .1
                    .to_fields(key.public_key(), id)
                    .sign(network, key)
            };
            let transfers: Vec<_> = chunk
                .par_iter()
                .zip(ids)
                .map(sign)
                .collect::<Result<_, _>>()?;
            for (&row, transfer) in chunk.iter().zip(transfers) {
                let sender = sender.clone();
                let send_outcome = move |outcome| drop(sender.send((row, outcome)));
                self.client
                    .start_submission(transfer, None, send_outcome)
                    .await;
            }
            while let Ok((row, outcome)) = outcomes.try_recv() {
                self.handle_outcome(row, outcome)?;
            }
        }
        drop(sender);
        while let Some((row, outcome)) = outcomes.recv().await {
            self.handle_outcome(row, outcome)?;
        }
        self.state.sync()
    }

    /// Returns the id of each row, durable in the state file.
    fn bind_rows(&mut self, rows: &[usize]) -> Result<Vec<TransferId>> {
        let mut ids = Vec::with_capacity(rows.len());
        for &row in rows {
            let binding = match self.bindings[row] {
                Some(binding) => binding,
                None => {
                    let ((reference, payment), id) = (&self.payments[row], generate_id());
                    let binding = Binding {
                        id,
                        digest: payment.compute_digest(&id),
                        fingerprint: Some(payment.compute_fingerprint()),
                        ordered: None,
                    };
                    self.state.append(reference, &binding)?;
                    *self.bindings[row].insert(binding)
                }
            };
            ids.push(binding.id);
        }
        self.state.sync()?;
        Ok(ids)
    }

    fn handle_outcome(&mut self, row: usize, outcome: Outcome) -> Result<()> {
        let mut binding = self.bindings[row].expect("a submitted row is bound");
        let reference = &self.payments[row].0;
        match &outcome {
            Outcome::Acknowledged(receipt) => {
                binding.ordered = Some(LogPosition {
                    height: receipt.certified.header.height,
                    sequence: receipt.get_sequence(),
                });
                self.state.append(reference, &binding)?;
            }
            Outcome::Expired => {
                self.expired_rows.push(row);
                return Ok(());
            }
            Outcome::Unknown(cause) => {
                self.first_failure
                    .get_or_insert_with(|| format!("reference {reference:?} is unknown: {cause}"));
            }
            Outcome::Conflict(_) | Outcome::Invalid => {
                self.first_failure.get_or_insert_with(|| {
                    format!("reference {reference:?} has status {}", outcome.get_name())
                });
            }
        }
        self.report_row(row, outcome.get_name(), &binding, false)
    }

    fn report_row(
        &mut self,
        row: usize,
        status: &'static str,
        binding: &Binding,
        is_recorded: bool,
    ) -> Result<()> {
        self.acknowledged_count += usize::from(binding.ordered.is_some());
        if Instant::now() >= self.progress_at {
            self.progress_at = Instant::now() + PROGRESS_INTERVAL;
            tracing::info!(
                "{} of {} transfers are acknowledged",
                self.acknowledged_count,
                self.payments.len()
            );
        }
        if !self.is_json {
            return Ok(());
        }
        print_json(&RowResult {
            reference: &self.payments[row].0,
            status,
            sender: self.key.public_key(),
            id: binding.id,
            height: binding.ordered.map(|position| position.height),
            sequence: binding.ordered.map(|position| position.sequence),
            is_recorded,
        })
    }

    async fn finish(mut self, recorded_count: usize) -> Result<()> {
        for row in std::mem::take(&mut self.expired_rows) {
            let binding = self.bindings[row].expect("a submitted row is bound");
            self.report_row(row, "expired", &binding, false)?;
            self.first_failure
                .get_or_insert_with(|| "a new id expired; check this machine's clock".to_owned());
        }
        let (acknowledged_count, row_count) = (self.acknowledged_count, self.payments.len());
        if !self.is_json {
            print_line(format_args!(
                "{acknowledged_count} of {row_count} transfers are acknowledged, {recorded_count} of them in an earlier run"
            ))?;
        }
        let Some(failure) = self.first_failure else {
            return Ok(());
        };
        log_stream_failure(self.client).await;
        anyhow::bail!(
            "{failure}. Run the same command again to finish the {} remaining transfers",
            row_count - acknowledged_count
        )
    }
}
