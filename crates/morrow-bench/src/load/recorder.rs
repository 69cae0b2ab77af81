//! Turns outcomes into a measurement and a history, off the client's task.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::sync::mpsc::{self, TryRecvError};
use std::time::{Duration, Instant};

use morrow_client::{AttemptRecord, Outcome, UnknownCause};
use morrow_crypto::PublicKey;
use morrow_types::{Amount, Height, TransferId};
use serde::Serialize;

use super::measurement::Measurement;
use super::schedule::Payment;
use super::slowest::{AttemptReport, SlowTransfer, retain_slowest};
use crate::Fingerprint;

/// A blocking receive would make the client's task pay for a wake-up with each outcome.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The status of a transfer whose sends got results that contradict each other.
const INCONSISTENT: &str = "inconsistent";

/// The outcome of one scheduled send. It is also a line of the history.
#[derive(Debug, Serialize)]
pub struct Record {
    sender: PublicKey,
    id: TransferId,
    status: &'static str,
    height: Option<Height>,
    sequence: Option<u64>,
    amount: Amount,
    /// From the transfer's first scheduled send.
    latency_us: u64,
    #[serde(skip)]
    payment: Payment,
    #[serde(skip)]
    position: Option<u32>,
    #[serde(skip)]
    is_refused: bool,
    #[serde(skip)]
    pub(super) attempts: Vec<AttemptRecord>,
}

impl Record {
    /// `finished_us` counts from the start of the run.
    pub fn new(
        payment: Payment,
        sender: PublicKey,
        id: TransferId,
        outcome: &Outcome,
        finished_us: u64,
    ) -> Self {
        let receipt = if let Outcome::Acknowledged(receipt) = outcome {
            Some(receipt)
        } else {
            None
        };
        Self {
            sender,
            id,
            status: outcome.get_name(),
            height: receipt.map(|receipt| receipt.certified.header.height),
            sequence: receipt.map(|receipt| receipt.get_sequence()),
            amount: Amount(payment.amount),
            latency_us: finished_us.saturating_sub(payment.offset_us),
            payment,
            position: receipt.map(|receipt| receipt.position),
            is_refused: matches!(outcome, Outcome::Unknown(UnknownCause::Busy(_))),
            attempts: Vec::new(),
        }
    }

    /// Every send of one transfer must have the same result, unless that result is unknown.
    fn combine(&mut self, mut later: Self) {
        let mut attempts = std::mem::take(&mut self.attempts);
        attempts.append(&mut later.attempts);
        attempts.sort_by_key(|attempt| attempt.sent_at);
        if self.status == "unknown" {
            *self = later;
        } else if later.status != "unknown"
            && (later.status, later.sequence) != (self.status, self.sequence)
        {
            self.status = INCONSISTENT;
        }
        self.attempts = attempts;
    }
}

/// Adds each [`Record`] to a measurement and to a history.
#[derive(Default)]
pub struct Recorder {
    pub(super) measurement: Measurement,
    pub(super) warmup_us: u64,
    pub(super) history: Option<BufWriter<File>>,
    /// The start of the run, which the report of the slowest transfers needs.
    pub(super) start: Option<Instant>,
    /// When to stop waiting for outcomes.
    pub(super) deadline: Option<Instant>,
    /// Enough transfers are known to be at least this slow.
    pub(super) slowest_threshold_us: u64,
}

impl Recorder {
    /// `history` gets one JSON line for each distinct transfer.
    pub fn new(history: Option<BufWriter<File>>) -> Self {
        Self {
            history,
            ..Self::default()
        }
    }

    /// Runs until every sender of `records` is dropped, or until the deadline.
    pub fn run(mut self, records: mpsc::Receiver<Record>) -> io::Result<Measurement> {
        let mut repeated = BTreeMap::<u64, Record>::new();
        let deadline = self.deadline;
        let receive = || loop {
            match records.try_recv() {
                Err(_) if deadline.is_some_and(|time| time <= Instant::now()) => return None,
                Err(TryRecvError::Empty) => std::thread::sleep(POLL_INTERVAL),
                result => return result.ok(),
            }
        };
        for record in std::iter::from_fn(receive) {
            if !record.payment.is_repeated {
                self.add_transfer(&record)?;
            } else if let Some(earlier) = repeated.get_mut(&record.payment.index) {
                self.measurement.retry_count += 1;
                earlier.combine(record);
            } else {
                repeated.insert(record.payment.index, record);
            }
        }
        repeated
            .values()
            .try_for_each(|record| self.add_transfer(record))?;
        self.history.as_mut().map_or(Ok(()), Write::flush)?;
        self.trim_slowest();
        Ok(self.measurement)
    }

    fn trim_slowest(&mut self) {
        let slowest = &mut self.measurement.slowest;
        retain_slowest(slowest, self.measurement.run.slowest_count);
        self.slowest_threshold_us = slowest.last().map_or(0, SlowTransfer::get_latency_us);
    }

    fn add_slow_transfer(&mut self, record: &Record, start: Instant) {
        let (run, offset_us) = (&self.measurement.run, record.payment.offset_us);
        let scheduled_at = start + Duration::from_micros(offset_us);
        let scheduled_unix_us = run.start_unix_ms * 1000 + offset_us;
        let to_report = |attempt| AttemptReport::new(attempt, scheduled_at, scheduled_unix_us);
        self.measurement.slowest.push(SlowTransfer {
            sender: record.sender,
            id: record.id,
            bank: record.payment.bank.0,
            status: record.status.to_owned(),
            height: record.height,
            position: record.position,
            sequence: record.sequence,
            latency_ms: record.latency_us as f64 / 1000.0,
            scheduled_unix_us,
            finished_unix_us: scheduled_unix_us + record.latency_us,
            attempts: record.attempts.iter().map(to_report).collect(),
        });
        if self.measurement.slowest.len() >= 2 * run.slowest_count {
            self.trim_slowest();
        }
    }

    fn add_transfer(&mut self, record: &Record) -> io::Result<()> {
        if let Some(start) = self.start
            && self.measurement.run.slowest_count > 0
            && record.payment.offset_us >= self.warmup_us
            && record.latency_us >= self.slowest_threshold_us
        {
            self.add_slow_transfer(record, start);
        }
        let (measurement, payment) = (&mut self.measurement, &record.payment);
        *measurement
            .status_counts
            .entry(record.status.to_owned())
            .or_default() += 1;
        if record.is_refused {
            measurement.refusal_latency.record(record.latency_us, 1);
        }
        if let Some((height, sequence)) = record.height.zip(record.sequence) {
            *measurement.blocks.entry(height.0).or_default() += Fingerprint::from_transfer(
                &record.sender,
                record.id,
                record.amount.0,
                height,
                sequence,
            );
            let (second, receipt_us) = (
                payment.offset_us / 1_000_000,
                payment.offset_us + record.latency_us,
            );
            measurement.record_receipt_time(second, receipt_us);
            *(measurement
                .second_receipt_counts
                .entry(receipt_us / 1_000_000))
            .or_default() += 1;
            measurement
                .second_latencies
                .entry(second)
                .or_default()
                .record(record.latency_us, 1);
            if payment.offset_us >= self.warmup_us {
                measurement.latency.record(record.latency_us, 1);
                if !measurement.run.faulty_validators.contains(&payment.bank.0) {
                    measurement.honest_latency.record(record.latency_us, 1);
                }
                measurement
                    .bank_latencies
                    .entry(payment.bank.0)
                    .or_default()
                    .record(record.latency_us, 1);
            }
        }
        if let Some(history) = &mut self.history {
            serde_json::to_writer(&mut *history, record)?;
            history.write_all(b"\n")?;
        }
        Ok(())
    }
}
