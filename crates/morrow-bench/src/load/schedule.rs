//! The transfers that a run sends, before they are signed.

use std::time::Duration;

use morrow_types::{Currency, ValidatorIndex, ValidatorSet};

/// The number of sends from which the share of some banks is estimated.
const SHARE_SAMPLE_SIZE: usize = 10_000;

/// The contents of one distinct transfer. Equal values sign to identical bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Payment {
    /// Unique in the run, across shards.
    pub index: u64,
    /// The time of its first send, from the start of the run.
    pub offset_us: u64,
    /// The bank that it belongs to, which is the validator that its first send prefers.
    pub bank: ValidatorIndex,
    pub sender: u64,
    pub receiver: u64,
    pub amount: u64,
    pub currency: Currency,
    pub memo_bytes: u16,
    /// Whether the schedule sends it more than once.
    pub is_repeated: bool,
}

/// One scheduled submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct ScheduledSend {
    pub offset_us: u64,
    pub validator: ValidatorIndex,
    pub payment: Payment,
}

impl ScheduledSend {
    /// Returns the first send of `payment`.
    pub fn new(payment: Payment) -> Self {
        Self {
            offset_us: payment.offset_us,
            validator: payment.bank,
            payment,
        }
    }

    pub(super) fn get_offset(&self) -> Duration {
        Duration::from_micros(self.offset_us)
    }
}

/// This process's part of a run: the transfers whose index is `index` modulo `count`.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Shard {
    pub index: u64,
    pub count: u64,
}

/// The submissions of one shard.
pub struct Schedule {
    /// In ascending order of time.
    pub sends: Box<dyn Iterator<Item = ScheduledSend> + Send>,
    /// The most sends in one second, which sizes the signing pool and the start delay.
    pub peak_rate: u64,
}

impl Schedule {
    /// Keeps the transfers of `banks`. Every generator draws the whole schedule first, so those
    /// with disjoint `banks` together send exactly what one generator would.
    pub fn retain_banks(mut self, banks: ValidatorSet) -> Self {
        let is_kept = move |send: &ScheduledSend| banks.contains(send.payment.bank);
        let mut sample: Vec<_> = self.sends.by_ref().take(SHARE_SAMPLE_SIZE).collect();
        let sample_size = sample.len().max(1) as u64;
        sample.retain(is_kept);
        Self {
            peak_rate: self.peak_rate * sample.len() as u64 / sample_size,
            sends: Box::new(sample.into_iter().chain(self.sends.filter(is_kept))),
        }
    }
}
