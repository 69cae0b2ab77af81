//! The summary that `bench load` and `bench merge` print.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use morrow_client::Statistics;
use serde::Serialize;

use super::measurement::{Histogram, Measurement};
use super::slowest::SlowTransfer;

/// Quantiles in milliseconds.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// The transfers of one bank that were acknowledged after the warm-up.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct BankReport {
    pub validator: u16,
    pub acknowledged: u64,
    pub latency_ms: Percentiles,
}

/// Shows whether the load generator was the bottleneck.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct GeneratorReport {
    /// From the scheduled time to the hand-off to the client library.
    pub send_lag_ms: Percentiles,
    /// The queueing delay of the client library's task, which also verifies receipts.
    pub client_lag_ms: Percentiles,
    /// The mean number of busy cores, summed over the shards.
    pub cpu_cores: f64,
    /// The highest share of its machine's cores that a shard used.
    pub max_cpu_fraction: f64,
    pub shard_count: usize,
}

/// The results of a run. Counts are of distinct transfers.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub submitted: u64,
    pub acknowledged: u64,
    pub expired: u64,
    /// Neither acknowledged nor expired. `statuses` has the causes.
    pub failed: u64,
    /// Acknowledged transfers per second, from the start of the run to the last receipt.
    pub throughput: f64,
    pub latency_ms: Percentiles,
    /// Without the banks of `--faulty-validators`.
    pub honest_latency_ms: Percentiles,
    pub statuses: BTreeMap<String, u64>,
    pub scheduled_retries: u64,
    pub seed: u64,
    pub busiest_bank: Option<BankReport>,
    /// The bank with the highest p99.
    pub worst_bank: Option<BankReport>,
    pub worst_honest_bank: Option<BankReport>,
    pub faulty_validators: BTreeSet<u16>,
    /// By the second of the scheduled send. A second without a receipt is null.
    pub p99_ms_by_second: Vec<Option<f64>>,
    pub client: Statistics,
    pub generator: GeneratorReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slowest: Option<Vec<SlowTransfer>>,
}

impl<const DIGITS: u8> From<&Histogram<DIGITS>> for Percentiles {
    fn from(histogram: &Histogram<DIGITS>) -> Self {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.get_quantile_ms(quantile));
        Self {
            p50,
            p99,
            p999,
            max,
        }
    }
}

impl From<Measurement> for Report {
    fn from(measurement: Measurement) -> Self {
        let statuses = measurement.status_counts;
        let count_status = |status| statuses.get(status).copied().unwrap_or(0);
        let (acknowledged, expired) = (count_status("acknowledged"), count_status("expired"));
        let submitted = statuses.values().sum();
        let mut banks = Vec::new();
        for (validator, histogram) in measurement.bank_latencies {
            banks.push(BankReport {
                validator,
                acknowledged: histogram.get_count(),
                latency_ms: (&histogram).into(),
            });
        }
        banks.sort_by(|left, right| left.latency_ms.p99.total_cmp(&right.latency_ms.p99));
        let faulty_validators = measurement.run.faulty_validators;
        let is_honest = |bank: &&BankReport| !faulty_validators.contains(&bank.validator);
        let seconds = &measurement.second_latencies;
        let second_count = seconds.last_key_value().map_or(0, |(second, _)| second + 1);
        let get_p99 = |second| {
            seconds
                .get(&second)
                .map(|histogram| histogram.get_quantile_ms(0.99))
        };
        let shards = &measurement.shards;
        let cpu_fractions = shards
            .iter()
            .map(|shard| shard.cpu_cores / shard.available_cores as f64);
        Self {
            submitted,
            acknowledged,
            expired,
            failed: submitted - acknowledged - expired,
            throughput: acknowledged as f64 * 1e6 / measurement.last_receipt_us.max(1) as f64,
            latency_ms: (&measurement.latency).into(),
            statuses,
            scheduled_retries: measurement.retry_count,
            seed: measurement.run.seed,
            busiest_bank: banks.iter().max_by_key(|bank| bank.acknowledged).cloned(),
            worst_bank: banks.last().cloned(),
            worst_honest_bank: banks.iter().rfind(is_honest).cloned(),
            faulty_validators,
            honest_latency_ms: (&measurement.honest_latency).into(),
            slowest: (measurement.run.slowest_count > 0).then_some(measurement.slowest),
            p99_ms_by_second: (0..second_count).map(get_p99).collect(),
            client: measurement.client,
            generator: GeneratorReport {
                send_lag_ms: (&measurement.send_lag).into(),
                client_lag_ms: (&measurement.client_lag).into(),
                cpu_cores: shards.iter().map(|shard| shard.cpu_cores).sum(),
                max_cpu_fraction: cpu_fractions.fold(0.0, f64::max),
                shard_count: shards.len(),
            },
        }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            p50,
            p99,
            p999,
            max,
        } = self;
        write!(
            formatter,
            "p50 {p50:.0} ms, p99 {p99:.0} ms, p99.9 {p999:.0} ms, max {max:.0} ms"
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            submitted,
            acknowledged,
            expired,
            failed,
            client,
            generator,
            ..
        } = self;
        writeln!(
            formatter,
            "transfers     {submitted} submitted, {acknowledged} acknowledged, {expired} expired, {failed} failed"
        )?;
        writeln!(
            formatter,
            "throughput    {:.0} transfers/s",
            self.throughput
        )?;
        writeln!(formatter, "latency       {}", self.latency_ms)?;
        let has_faulty = !self.faulty_validators.is_empty();
        if has_faulty {
            writeln!(formatter, "honest banks  {}", self.honest_latency_ms)?;
        }
        for (label, bank) in [
            ("busiest bank", &self.busiest_bank),
            ("worst bank", &self.worst_bank),
            (
                "worst honest",
                &self.worst_honest_bank.clone().filter(|_| has_faulty),
            ),
        ] {
            if let Some(BankReport {
                validator,
                acknowledged,
                latency_ms,
            }) = bank
            {
                writeln!(
                    formatter,
                    "{label:13} {latency_ms} (validator {validator}, {acknowledged} transfers)"
                )?;
            }
        }
        writeln!(
            formatter,
            "client        {} resends, {} busy answers, {} false answers, {} suspensions",
            client.resend_count,
            client.busy_count,
            client.false_answer_count,
            client.suspension_count
        )?;
        writeln!(formatter, "send lag      {}", generator.send_lag_ms)?;
        writeln!(formatter, "client lag    {}", generator.client_lag_ms)?;
        write!(
            formatter,
            "generator     {:.2} cores, seed {}",
            generator.cpu_cores, self.seed
        )?;
        self.slowest
            .iter()
            .flatten()
            .try_for_each(|transfer| write!(formatter, "\nslow transfer {transfer}"))
    }
}
