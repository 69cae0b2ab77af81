//! `morrow bench load`.
//!
//! A pool signs the schedule ahead of time, the main thread hands each transfer to the client
//! library when it is due, and a recorder thread collects the outcomes.

mod arguments;
mod client_pool;
mod generator;
pub mod measurement;
mod recorder;
pub mod report;
mod schedule;
mod signer;
pub mod slowest;
mod trace;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
pub use arguments::Arguments;
use client_pool::{ClientSelector, open_clients, wait_until_ready};
use cpu_time::ProcessTime;
use generator::{TrafficConfig, generate_schedule};
use measurement::{HISTOGRAM_FORMAT_VERSION, Histogram, Measurement, RunIdentity, ShardCost};
use morrow_client::{Client, ClientConfig};
use morrow_types::{Network, ValidatorIndex};
pub(super) use recorder::{Record, Recorder};
use report::Report;
pub(super) use schedule::Payment;
use schedule::{Schedule, Shard};
pub(super) use signer::Signer;
use signer::{SignedSlice, choose_thread_count, estimate_lead_time};
use tokio::time::sleep_until;

use crate::client::connection::open_directory;
use crate::client::run_async;
use crate::output::UsageError;
use crate::output_file::OutputFormat;

/// Runtime threads for the streams, besides one for each client.
const STREAM_THREAD_COUNT: usize = 2;
/// The least time between two wake-ups of the sender. It is part of the measured latency.
const SEND_INTERVAL: Duration = Duration::from_millis(1);
/// It divides no usual block interval, so the samples cover every phase of a block.
const LAG_SAMPLE_INTERVAL: Duration = Duration::from_millis(23);
const MIN_SIGNING_LEAD: Duration = Duration::from_millis(800);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

pub fn run(arguments: Arguments) -> Result<()> {
    measure(&arguments)?.print_and_check(arguments.json)
}

/// Runs the benchmark on a runtime of its own, and writes the files that `arguments` name.
pub fn measure(arguments: &Arguments) -> Result<Report> {
    let shard = Shard {
        index: arguments.shard_index.unwrap_or(0),
        count: arguments.shard_count.unwrap_or(1),
    };
    if shard.index >= shard.count {
        bail!(UsageError(format!(
            "--shard-index {} is not below --shard-count {}",
            shard.index, shard.count
        )));
    }
    if arguments
        .duration
        .is_some_and(|duration| duration <= arguments.warmup.into())
    {
        bail!(UsageError(
            "--warmup must be shorter than --duration, which includes it".to_owned()
        ));
    }
    let timeout = arguments
        .timeout
        .map(|seconds| Duration::from_secs(seconds.into()));
    let config = ClientConfig {
        timeout,
        ..ClientConfig::default()
    };
    let directory = arguments.target.check_directory()?;
    let (client, validators) = open_directory(directory, config.clone())?;
    // A JSON reader that parses numbers as doubles keeps 53 bits.
    let seed = arguments
        .seed
        .unwrap_or_else(|| rand::random::<u64>() >> 11);
    let banks = select_banks(arguments, client.get_network(), &validators)?;
    let mut schedule = build_schedule(arguments, client.get_network(), &banks, seed, shard)?;
    if !arguments.banks.is_empty() {
        schedule = schedule.retain_banks(
            arguments
                .banks
                .iter()
                .copied()
                .map(ValidatorIndex)
                .collect(),
        );
    }
    let history = arguments
        .history
        .as_deref()
        .map(|path| create_output_file(path, &HISTORY_FORMAT))
        .transpose()?;
    let histogram_file = arguments
        .histogram
        .as_deref()
        .map(|path| create_output_file(path, &HISTOGRAM_FORMAT))
        .transpose()?;
    let mut clients = open_clients(client, directory, &config, schedule.peak_rate)?;
    if arguments.no_failover {
        clients = clients.iter().map(Client::without_failover).collect();
    }
    let measurement = run_async(clients.len() + STREAM_THREAD_COUNT, async {
        wait_for_network(arguments, &clients, validators.len()).await?;
        run_schedule(arguments, &clients, schedule, &banks, seed, shard, history).await
    })?;
    if let Some(mut file) = histogram_file {
        serde_json::to_writer(&mut file, &measurement)
            .context("cannot write the histogram file")?;
        file.flush().context("cannot write the histogram file")?;
    }
    Ok(measurement.into())
}

/// Returns the time until `lead` before `--start-at`. Without that flag there is no limit.
fn get_preparation_timeout(arguments: &Arguments, lead: Duration) -> Result<Duration> {
    let since_epoch = SystemTime::UNIX_EPOCH.elapsed()?;
    Ok(arguments.start_at.map_or(Duration::MAX, |seconds| {
        Duration::from_secs(seconds.into()).saturating_sub(since_epoch + lead)
    }))
}

/// With `--start-at`, it waits only until signing must begin, because other shards start then.
async fn wait_for_network(
    arguments: &Arguments,
    clients: &[Client],
    node_count: usize,
) -> Result<()> {
    let max_wait =
        get_preparation_timeout(arguments, Duration::from_secs(arguments.presign.into()))?;
    let ready_timeout = Duration::from_secs(arguments.ready_timeout.into());
    let wait_for_all = async {
        for client in clients {
            wait_until_ready(client, node_count, ready_timeout).await?;
        }
        Ok(())
    };
    tokio::time::timeout(max_wait, wait_for_all)
        .await
        .unwrap_or(Ok(()))
}

pub(super) const HISTORY_FORMAT: OutputFormat = OutputFormat {
    name: "load history",
    marker: "\"latency_us\":",
    is_private: true,
};

const HISTOGRAM_FORMAT: OutputFormat = OutputFormat {
    name: "histogram file",
    marker: "\"shards\":",
    is_private: false,
};

pub(super) fn create_output_file(path: &Path, format: &OutputFormat) -> Result<BufWriter<File>> {
    let file = format.create_file(path)?;
    Ok(BufWriter::with_capacity(1 << 20, file))
}

/// Returns the banks of the whole run, over all generators, in ascending order.
fn select_banks(
    arguments: &Arguments,
    network: &Network,
    validators: &[ValidatorIndex],
) -> Result<Vec<ValidatorIndex>> {
    let mut banks = validators.to_vec();
    banks.retain(|index| !arguments.skip_validators.contains(&index.0));
    banks.sort_unstable();
    if banks.is_empty() {
        bail!(UsageError(
            "--skip-validators leaves no validator".to_owned()
        ));
    }
    for &index in &arguments.banks {
        let message = format!("--banks {index} is skipped or not in the node list");
        ensure!(banks.contains(&ValidatorIndex(index)), UsageError(message));
    }
    for &index in &arguments.faulty_validators {
        let message = format!("--faulty-validators {index} is not in genesis");
        ensure!(network.contains(ValidatorIndex(index)), UsageError(message));
    }
    Ok(banks)
}

fn build_schedule(
    arguments: &Arguments,
    network: &Network,
    banks: &[ValidatorIndex],
    seed: u64,
    shard: Shard,
) -> Result<Schedule> {
    if let Some(path) = &arguments.trace {
        return trace::read_trace(path, network, banks, shard);
    }
    let config = TrafficConfig {
        rate: arguments
            .rate
            .context("--rate is required without --trace")?,
        duration_seconds: arguments
            .duration
            .context("--duration is required with --rate")?,
        seed,
        banks: banks.to_vec(),
        busiest_validator: arguments.busiest_validator.map(ValidatorIndex),
        busiest_share: arguments.busiest_share,
        memo_bytes: arguments.memo_bytes,
        retry_fraction: arguments.retry_fraction,
    };
    generate_schedule(config, shard)
}

async fn run_schedule(
    arguments: &Arguments,
    clients: &[Client],
    schedule: Schedule,
    banks: &[ValidatorIndex],
    seed: u64,
    shard: Shard,
    history: Option<BufWriter<File>>,
) -> Result<Measurement> {
    let timeout = get_preparation_timeout(arguments, MIN_SIGNING_LEAD)?;
    let block_time_ms = tokio::time::timeout(timeout, clients[0].get_block_time_ms())
        .await
        .unwrap_or(0);
    let (began_at, since_epoch) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
    let (now_unix_ms, cpu_began_at) = (since_epoch.as_millis() as u64, ProcessTime::try_now()?);
    let thread_count = choose_thread_count(schedule.peak_rate);
    let lead_time = estimate_lead_time(schedule.peak_rate, thread_count);
    let start_unix_ms = arguments
        .start_at
        .map_or(now_unix_ms + lead_time.as_millis() as u64, |seconds| {
            u64::from(seconds) * 1000
        });
    ensure!(
        start_unix_ms >= now_unix_ms,
        "--start-at passed {} ms before this process was ready",
        now_unix_ms - start_unix_ms
    );
    let start = began_at + Duration::from_millis(start_unix_ms).saturating_sub(since_epoch);
    let presign = lead_time.max(Duration::from_secs(arguments.presign.into()));
    let slices = Signer::new(*clients[0].get_network(), seed, start_unix_ms)
        .with_block_time(block_time_ms)
        .spawn(schedule, start, presign, thread_count)?;

    let run = RunIdentity {
        seed,
        start_unix_ms,
        shard_count: shard.count,
        banks: banks.iter().map(|bank| bank.0).collect(),
        faulty_validators: BTreeSet::from_iter(arguments.faulty_validators.clone()),
        slowest_count: arguments.slowest as usize,
    };
    let measurement = Measurement {
        format_version: HISTOGRAM_FORMAT_VERSION,
        run,
        ..Measurement::default()
    };
    let recorder = Recorder {
        measurement,
        warmup_us: u64::from(arguments.warmup) * 1_000_000,
        history,
        start: Some(start),
        deadline: arguments
            .duration
            .zip(arguments.drain_timeout)
            .map(|(duration, timeout)| start + Duration::from_secs(duration + u64::from(timeout))),
        ..Recorder::default()
    };
    let (record_sender, records) = mpsc::channel();
    let recorder = tokio::task::spawn_blocking(move || recorder.run(records));
    let mut client_lag = Histogram::default();
    let (send_lag, recorded) = tokio::select! {
        result = async { (send_on_schedule(arguments, clients, slices, start, record_sender).await, recorder.await) } => result,
        never = monitor_clients(clients, start, &mut client_lag) => match never {},
    };
    let mut measurement = recorded?.context("cannot write the history file")?;

    let outcome_count = measurement.status_counts.values().sum::<u64>() + measurement.retry_count;
    if send_lag.get_count() > outcome_count {
        measurement.status_counts.insert(
            "unfinished".to_owned(),
            send_lag.get_count() - outcome_count,
        );
    }
    (measurement.send_lag, measurement.client_lag) = (send_lag, client_lag);
    for client in clients {
        measurement.client += client.get_snapshot().await.statistics;
    }
    let working_time = began_at.elapsed().min(start.elapsed() + presign);
    measurement.shards.push(ShardCost {
        index: shard.index,
        banks: BTreeSet::from_iter(arguments.banks.clone()),
        cpu_cores: cpu_began_at.try_elapsed()?.as_secs_f64() / working_time.as_secs_f64(),
        available_cores: std::thread::available_parallelism()?.get(),
    });
    Ok(measurement)
}

/// Hands each transfer to a client when it is due, and returns how late the hand-offs were.
async fn send_on_schedule(
    arguments: &Arguments,
    clients: &[Client],
    mut slices: tokio::sync::mpsc::Receiver<SignedSlice>,
    start: Instant,
    records: mpsc::Sender<Record>,
) -> Histogram {
    let (mut send_lag, mut selector) = (Histogram::default(), ClientSelector::new(clients));

    while let Some(slice) = slices.recv().await {
        for (mut send, transfer) in slice {
            if arguments.no_failover {
                send.validator = send.payment.bank;
            }
            let (due_at, now) = (start + send.get_offset(), Instant::now());
            if now < due_at {
                sleep_until(due_at.max(now + SEND_INTERVAL).into()).await;
            }
            let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
            let records = records.clone();
            let record_outcome = move |outcome, attempts| {
                let mut record = Record::new(
                    send.payment,
                    sender,
                    id,
                    &outcome,
                    start.elapsed().as_micros() as u64,
                );
                record.attempts = attempts;
                // The recorder stops early at its deadline, or on a write error, which it returns.
                let _ = records.send(record);
            };
            selector
                .select_client(&send)
                .start_traced_submission(
                    transfer,
                    Some(send.validator),
                    arguments.slowest > 0,
                    record_outcome,
                )
                .await;
            send_lag.record(due_at.elapsed().as_micros() as u64, 1);
        }
    }
    send_lag
}

/// Logs progress, and samples how long the first client's task takes to answer.
async fn monitor_clients(clients: &[Client], start: Instant, lag: &mut Histogram) -> Infallible {
    let (mut sample_at, mut report_at) = (start, start + PROGRESS_INTERVAL);
    loop {
        // A sample that a slow answer has delayed counts from its own due time.
        sleep_until(sample_at.into()).await;
        let snapshot = clients[0].get_snapshot().await;
        lag.record(sample_at.elapsed().as_micros() as u64, 1);
        sample_at += LAG_SAMPLE_INTERVAL;
        if sample_at >= report_at {
            let (seconds, pending_count) = (
                (report_at - start).as_secs(),
                snapshot.pending_count * clients.len(),
            );
            tracing::info!(
                "{seconds} s: about {pending_count} transfers pending, {} validators ready",
                snapshot.ready_count
            );
            report_at += PROGRESS_INTERVAL;
        }
    }
}
