//! The slowest transfers of a run, each with its attempts.

use std::cmp::Reverse;
use std::time::Instant;

use morrow_client::AttemptRecord;
use morrow_crypto::PublicKey;
use morrow_types::{Height, TransferId};
use serde::{Deserialize, Serialize};

/// One transmission. Times in milliseconds count from the transfer's scheduled send.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct AttemptReport {
    pub validator: u16,
    pub sent_ms: f64,
    pub sent_unix_us: u64,
    /// The answer and its times are null if the submission ended first.
    pub answer: Option<String>,
    pub answered_ms: Option<f64>,
    pub answered_unix_us: Option<u64>,
}

/// One transfer, with its outcome and every attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct SlowTransfer {
    pub sender: PublicKey,
    pub id: TransferId,
    pub bank: u16,
    pub status: String,
    pub height: Option<Height>,
    /// In the block, from 0.
    pub position: Option<u32>,
    pub sequence: Option<u64>,
    pub latency_ms: f64,
    pub scheduled_unix_us: u64,
    pub finished_unix_us: u64,
    pub attempts: Vec<AttemptReport>,
}

impl AttemptReport {
    /// `scheduled_at` and `scheduled_unix_us` are the same moment on both clocks.
    pub(super) fn new(
        record: &AttemptRecord,
        scheduled_at: Instant,
        scheduled_unix_us: u64,
    ) -> Self {
        let to_us = |time: Instant| time.duration_since(scheduled_at).as_micros() as u64;
        let (sent_us, answered_us) = (to_us(record.sent_at), record.answer.map(|it| to_us(it.0)));
        Self {
            validator: record.validator.0,
            sent_ms: sent_us as f64 / 1000.0,
            sent_unix_us: scheduled_unix_us + sent_us,
            answer: record.answer.map(|(_, name)| name.to_owned()),
            answered_ms: answered_us.map(|us| us as f64 / 1000.0),
            answered_unix_us: answered_us.map(|us| scheduled_unix_us + us),
        }
    }
}

impl SlowTransfer {
    pub(super) fn get_latency_us(&self) -> u64 {
        self.finished_unix_us.saturating_sub(self.scheduled_unix_us)
    }
}

impl std::fmt::Display for SlowTransfer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            id,
            bank,
            status,
            latency_ms,
            ..
        } = self;
        write!(
            formatter,
            "{id} of bank {bank}: {status} at {latency_ms:.0} ms"
        )?;
        if let Some((height, position)) = self.height.zip(self.position) {
            write!(formatter, ", height {height}, position {position}")?;
        }
        for attempt in &self.attempts {
            let (validator, sent_ms) = (attempt.validator, attempt.sent_ms);
            write!(
                formatter,
                "\n{:16}validator {validator}: sent at {sent_ms:.0} ms, ",
                ""
            )?;
            match attempt.answer.as_ref().zip(attempt.answered_ms) {
                Some((answer, answered_ms)) => {
                    write!(formatter, "{answer} at {answered_ms:.0} ms")?
                }
                None => formatter.write_str("no answer")?,
            }
        }
        Ok(())
    }
}

/// Keeps the `count` slowest of `transfers`, slowest first.
pub fn retain_slowest(transfers: &mut Vec<SlowTransfer>, count: usize) {
    transfers.sort_by_key(|transfer| Reverse(transfer.get_latency_us()));
    transfers.truncate(count);
}
