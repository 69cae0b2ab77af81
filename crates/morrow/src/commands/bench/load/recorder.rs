//! Turns outcomes into a measurement and a history, off the client's task.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use morrow_client::Outcome;
use morrow_crypto::PublicKey;
use morrow_types::{Height, TransferId};
use serde::Serialize;

use super::measurement::Measurement;
use super::schedule::Payment;

/// A blocking receive would make the client's task pay for a wake-up with each outcome.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The status of a transfer whose sends got results that contradict each other.
const INCONSISTENT: &str = "inconsistent";

/// The outcome of one scheduled send. It is also a line of the history.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Record {
    sender: PublicKey,
    id: TransferId,
    status: &'static str,
    height: Option<Height>,
    sequence: Option<u64>,
    amount: u64,
    /// From the transfer's first scheduled send.
    latency_us: u64,
    #[serde(skip)]
    payment: Payment,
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
            amount: payment.amount,
            latency_us: finished_us.saturating_sub(payment.offset_us),
            payment,
        }
    }

    /// Every send of one transfer must have the same result, unless that result is unknown.
    fn combine(&mut self, later: Self) {
        if self.status == "unknown" {
            *self = later;
        } else if later.status != "unknown"
            && (later.status, later.sequence) != (self.status, self.sequence)
        {
            self.status = INCONSISTENT;
        }
    }
}

#[derive(Default)]
pub struct Recorder {
    pub measurement: Measurement,
    pub warmup_us: u64,
    pub history: Option<BufWriter<File>>,
}

impl Recorder {
    /// Runs until every sender of `records` is dropped.
    pub fn run(mut self, records: mpsc::Receiver<Record>) -> io::Result<Measurement> {
        let mut repeated = BTreeMap::<u64, Record>::new();
        let receive = || loop {
            match records.try_recv() {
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
        Ok(self.measurement)
    }

    fn add_transfer(&mut self, record: &Record) -> io::Result<()> {
        let (measurement, payment) = (&mut self.measurement, &record.payment);
        *measurement
            .status_counts
            .entry(record.status.to_owned())
            .or_default() += 1;
        if record.sequence.is_some() {
            measurement.last_receipt_us = measurement
                .last_receipt_us
                .max(payment.offset_us + record.latency_us);
            let second = payment.offset_us / 1_000_000;
            measurement
                .second_latencies
                .entry(second)
                .or_default()
                .record(record.latency_us, 1);
            if payment.offset_us >= self.warmup_us {
                measurement.latency.record(record.latency_us, 1);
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
