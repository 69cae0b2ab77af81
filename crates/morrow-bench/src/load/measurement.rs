//! The raw results of one shard, in a form that can be merged with other shards.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use morrow_client::Statistics;
use serde::{Deserialize, Serialize};

use super::slowest::{SlowTransfer, retain_slowest};
use crate::Fingerprint;

/// The version of the histogram file format.
pub const HISTOGRAM_FORMAT_VERSION: u32 = 3;

/// Durations in microseconds, to `DIGITS` significant digits. Serialized as `[value, count]` pairs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Histogram<const DIGITS: u8 = 3>(hdrhistogram::Histogram<u32>);

impl<const DIGITS: u8> Default for Histogram<DIGITS> {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(DIGITS).expect("up to five digits are supported"))
    }
}

impl<const DIGITS: u8> Histogram<DIGITS> {
    pub fn record(&mut self, duration_us: u64, count: u64) {
        let count = u32::try_from(count).unwrap_or(u32::MAX);
        // The histogram grows on demand, which fails only for durations of thousands of years.
        if self.0.record_n(duration_us, count).is_err() {
            self.0.saturating_record_n(duration_us, count);
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (duration_us, count) in Vec::from(other) {
            self.record(duration_us, count);
        }
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }
}

impl<const DIGITS: u8> From<Vec<(u64, u64)>> for Histogram<DIGITS> {
    fn from(pairs: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        for (duration_us, count) in pairs {
            histogram.record(duration_us, count);
        }
        histogram
    }
}

impl<const DIGITS: u8> From<Histogram<DIGITS>> for Vec<(u64, u64)> {
    fn from(histogram: Histogram<DIGITS>) -> Self {
        let buckets = histogram.0.iter_recorded();
        buckets
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value().into()))
            .collect()
    }
}

/// What the shards of one run have in common.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunIdentity {
    pub seed: u64,
    pub start_unix_ms: u64,
    pub shard_count: u64,
    /// The banks of all generators. It is empty in format version 1.
    #[serde(default)]
    pub banks: BTreeSet<u16>,
    #[serde(default)]
    pub faulty_validators: BTreeSet<u16>,
    #[serde(default)]
    pub slowest_count: usize,
}

/// The cost of one shard's process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardCost {
    pub index: u64,
    /// The banks that it sent for. Empty means all.
    #[serde(default)]
    pub banks: BTreeSet<u16>,
    /// CPU time divided by wall time, from the start of signing to the last outcome.
    pub cpu_cores: f64,
    pub available_cores: usize,
}

impl ShardCost {
    fn has_bank(&self, bank: &u16) -> bool {
        self.banks.is_empty() || self.banks.contains(bank)
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.index == other.index
            && (other.banks.is_empty() || other.banks.iter().any(|bank| self.has_bank(bank)))
    }
}

/// The results of one or more shards. It is the content of a histogram file.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Measurement {
    pub(super) format_version: u32,
    pub(super) run: RunIdentity,
    pub(super) shards: Vec<ShardCost>,
    /// The number of distinct transfers with each status.
    pub(super) status_counts: BTreeMap<String, u64>,
    /// Scheduled sends of a transfer other than its first.
    pub(super) retry_count: u64,
    /// The time of the last receipt, from the start of the run.
    pub(super) last_receipt_us: u64,
    pub(super) client: Statistics,
    /// From the scheduled time to the hand-off to the client library.
    pub(super) send_lag: Histogram,
    /// Samples of the time that a request waits for the client library's task.
    pub(super) client_lag: Histogram,
    /// Latency after the warm-up.
    pub(super) latency: Histogram,
    /// The same without the banks of `run.faulty_validators`.
    #[serde(default)]
    pub(super) honest_latency: Histogram,
    /// Latency after the warm-up by bank. Two digits keep the file small.
    pub(super) bank_latencies: BTreeMap<u16, Histogram<2>>,
    /// Latency by the second of the scheduled send, including the warm-up.
    pub(super) second_latencies: BTreeMap<u64, Histogram<2>>,
    /// From the scheduled time to the outcome `unknown` with the cause `busy`.
    #[serde(default)]
    pub(super) refusal_latency: Histogram<2>,
    /// The number of receipts by the second of their arrival.
    #[serde(default)]
    pub(super) second_receipt_counts: BTreeMap<u64, u64>,
    /// The time of the last receipt by the second of the scheduled send.
    #[serde(default)]
    pub(super) second_last_receipts_us: BTreeMap<u64, u64>,
    /// Of the acknowledged transfers, by height.
    #[serde(default)]
    pub(super) blocks: BTreeMap<u64, Fingerprint>,
    /// Slowest first.
    #[serde(default)]
    pub(super) slowest: Vec<SlowTransfer>,
}

impl Measurement {
    /// Converts the contents of a histogram file to the current format version.
    pub fn upgrade_format(mut self) -> Result<Self> {
        let version = self.format_version;
        ensure!(
            (1..=HISTOGRAM_FORMAT_VERSION).contains(&version),
            "format_version is {version}, expected 1 to {HISTOGRAM_FORMAT_VERSION}"
        );
        if version == 1 {
            self.honest_latency = self.latency.clone();
        }
        self.format_version = HISTOGRAM_FORMAT_VERSION;
        Ok(self)
    }

    /// Fails unless it has every shard of every bank.
    pub fn check_completeness(&self) -> Result<()> {
        let count = self.run.shard_count;
        for index in 0..count {
            let shards: Vec<_> = self.shards.iter().filter(|it| it.index == index).collect();
            let message = format!("the file of shard {index} of {count} is missing");
            ensure!(!shards.is_empty(), message);
            for bank in &self.run.banks {
                ensure!(
                    shards.iter().any(|shard| shard.has_bank(bank)),
                    "{message} for bank {bank}"
                );
            }
        }
        Ok(())
    }

    /// Records a receipt at `time_us` for a transfer that was scheduled in `second`.
    pub(super) fn record_receipt_time(&mut self, second: u64, time_us: u64) {
        self.last_receipt_us = self.last_receipt_us.max(time_us);
        let last_us = self.second_last_receipts_us.entry(second).or_default();
        *last_us = time_us.max(*last_us);
    }

    /// Adds other shards of the same run.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(
            other.run == self.run,
            "it is from another run: {:?}, expected {:?}",
            other.run,
            self.run
        );
        for shard in other.shards {
            ensure!(
                self.shards.iter().all(|known| !known.overlaps(&shard)),
                "shard {} of a bank appears more than once",
                shard.index
            );
            self.shards.push(shard);
        }
        add_by_key(&mut self.status_counts, other.status_counts);
        add_by_key(&mut self.second_receipt_counts, other.second_receipt_counts);
        add_by_key(&mut self.blocks, other.blocks);
        for (second, time_us) in other.second_last_receipts_us {
            self.record_receipt_time(second, time_us);
        }
        self.refusal_latency.merge(other.refusal_latency);
        self.retry_count += other.retry_count;
        self.last_receipt_us = self.last_receipt_us.max(other.last_receipt_us);
        self.client += other.client;
        self.latency.merge(other.latency);
        self.honest_latency.merge(other.honest_latency);
        self.slowest.extend(other.slowest);
        retain_slowest(&mut self.slowest, self.run.slowest_count);
        self.send_lag.merge(other.send_lag);
        self.client_lag.merge(other.client_lag);
        for (bank, histogram) in other.bank_latencies {
            self.bank_latencies
                .entry(bank)
                .or_default()
                .merge(histogram);
        }
        for (second, histogram) in other.second_latencies {
            self.second_latencies
                .entry(second)
                .or_default()
                .merge(histogram);
        }
        Ok(())
    }
}

fn add_by_key<K: Ord, V: Default + std::ops::AddAssign>(
    totals: &mut BTreeMap<K, V>,
    other: BTreeMap<K, V>,
) {
    for (key, value) in other {
        *totals.entry(key).or_default() += value;
    }
}
