//! `morrow bench load`.
//!
//! A pool signs the schedule ahead of time, the main thread hands each transfer to the client
//! library when it is due, and a recorder thread collects the outcomes.

mod arguments;
mod generator;
pub mod measurement;
mod recorder;
pub mod report;
mod schedule;
mod signer;
mod trace;

use std::convert::Infallible;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub use arguments::Arguments;
use cpu_time::ProcessTime;
use generator::{TrafficConfig, generate_schedule};
use measurement::{HISTOGRAM_FORMAT_VERSION, Histogram, Measurement, RunIdentity, ShardCost};
use morrow_client::{Client, ClientConfig, get_unix_ms};
use morrow_types::{Network, ValidatorIndex};
pub(super) use recorder::{Record, Recorder};
use report::Report;
pub(super) use schedule::Payment;
use schedule::{Schedule, Shard};
pub(super) use signer::Signer;
use signer::{SignedSlice, choose_thread_count, estimate_lead_time};
use tokio::time::{sleep, sleep_until};

use crate::client::connection::open_directory;
use crate::client::run_async;
use crate::output::UsageError;
use crate::output_file::OutputFormat;

/// A client verifies a block's receipts in one burst, at about 2 µs each. Above this rate the
/// load is split between clients, so that the burst adds at most 50 ms.
const RATE_PER_CLIENT: u64 = 25_000;
/// Each client has its own connection to every validator.
const MAX_CLIENT_COUNT: u64 = 8;
/// Consecutive sends go to one client, so that they share a wake-up and a message.
const SENDS_PER_TURN: usize = 256;
/// Runtime threads for the streams, besides one for each client.
const STREAM_THREAD_COUNT: usize = 2;
/// The least time between two wake-ups of the sender. It is part of the measured latency.
const SEND_INTERVAL: Duration = Duration::from_millis(1);
/// Once a quorum is ready, how long to wait for validators that are reachable and not ready.
const READY_GRACE: Duration = Duration::from_secs(3);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// It divides no usual block interval, so the samples cover every phase of a block.
const LAG_SAMPLE_INTERVAL: Duration = Duration::from_millis(23);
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
    let schedule = build_schedule(arguments, client.get_network(), &validators, seed, shard)?;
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
    let mut clients = vec![client];
    for _ in 1..schedule
        .peak_rate
        .div_ceil(RATE_PER_CLIENT)
        .min(MAX_CLIENT_COUNT)
    {
        clients.push(open_directory(directory, config.clone())?.0);
    }
    let measurement = run_async(clients.len() + STREAM_THREAD_COUNT, async {
        let ready_timeout = Duration::from_secs(arguments.ready_timeout.into());
        for client in &clients {
            wait_until_ready(client, validators.len(), ready_timeout).await?;
        }
        run_schedule(arguments, &clients, schedule, seed, shard, history).await
    })?;
    if let Some(mut file) = histogram_file {
        serde_json::to_writer(&mut file, &measurement)
            .context("cannot write the histogram file")?;
        file.flush().context("cannot write the histogram file")?;
    }
    Ok(measurement.into())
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

fn build_schedule(
    arguments: &Arguments,
    network: &Network,
    validators: &[ValidatorIndex],
    seed: u64,
    shard: Shard,
) -> Result<Schedule> {
    let mut banks = validators.to_vec();
    banks.retain(|index| !arguments.skip_validators.contains(&index.0));
    banks.sort_unstable();
    if banks.is_empty() {
        bail!(UsageError(
            "--skip-validators leaves no validator".to_owned()
        ));
    }
    if let Some(path) = &arguments.trace {
        return trace::read_trace(path, network, &banks, shard);
    }
    let config = TrafficConfig {
        rate: arguments
            .rate
            .context("--rate is required without --trace")?,
        duration_seconds: arguments
            .duration
            .context("--duration is required with --rate")?,
        seed,
        banks,
        busiest_validator: arguments.busiest_validator.map(ValidatorIndex),
        busiest_share: arguments.busiest_share,
        memo_bytes: arguments.memo_bytes,
        retry_fraction: arguments.retry_fraction,
    };
    generate_schedule(config, shard)
}

/// Waits until all but f of the listed validators are ready, then briefly for the others.
async fn wait_until_ready(client: &Client, node_count: usize, timeout: Duration) -> Result<()> {
    let network = client.get_network();
    let required_count = node_count
        .saturating_sub(network.validator_count - network.quorum)
        .max(1);
    let (started_at, mut quorum_ready_at) = (Instant::now(), None);
    let mut report_at = started_at + READY_GRACE;
    loop {
        let snapshot = client.get_snapshot().await;
        let ready_count = snapshot.ready_count;
        if ready_count >= required_count {
            let waited = quorum_ready_at.get_or_insert_with(Instant::now).elapsed();
            if ready_count + snapshot.failures.len() == node_count || waited >= READY_GRACE {
                tracing::debug!("{ready_count} of {node_count} validators are ready");
                return Ok(());
            }
        } else if started_at.elapsed() >= timeout || Instant::now() >= report_at {
            let failure = snapshot
                .failures
                .values()
                .next()
                .map(|reason| format!("; {reason}"));
            let state = format!(
                "{ready_count} of {node_count} validators are ready, expected {required_count}{}",
                failure.unwrap_or_default()
            );
            ensure!(started_at.elapsed() < timeout, "after {timeout:?}, {state}");
            tracing::info!("waiting: {state}");
            report_at += PROGRESS_INTERVAL;
        }
        sleep(READY_POLL_INTERVAL).await;
    }
}

async fn run_schedule(
    arguments: &Arguments,
    clients: &[Client],
    schedule: Schedule,
    seed: u64,
    shard: Shard,
    history: Option<BufWriter<File>>,
) -> Result<Measurement> {
    let (began_at, now_unix_ms, cpu_began_at) =
        (Instant::now(), get_unix_ms(), ProcessTime::try_now()?);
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
    let start = began_at + Duration::from_millis(start_unix_ms - now_unix_ms);
    let presign = lead_time.max(Duration::from_secs(arguments.presign.into()));
    let slices = Signer::new(*clients[0].get_network(), seed, start_unix_ms).spawn(
        schedule,
        start,
        presign,
        thread_count,
    )?;

    let run = RunIdentity {
        seed,
        start_unix_ms,
        shard_count: shard.count,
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
    };
    let (record_sender, records) = mpsc::channel();
    let recorder = tokio::task::spawn_blocking(move || recorder.run(records));
    let mut client_lag = Histogram::default();
    let (send_lag, recorded) = tokio::select! {
        result = async { (send_on_schedule(clients, slices, start, record_sender).await, recorder.await) } => result,
        never = monitor_clients(clients, start, &mut client_lag) => match never {},
    };
    let mut measurement = recorded?.context("cannot write the history file")?;

    (measurement.send_lag, measurement.client_lag) = (send_lag, client_lag);
    for client in clients {
        measurement.client += client.get_snapshot().await.statistics;
    }
    let working_time = began_at.elapsed().min(start.elapsed() + presign);
    measurement.shards.push(ShardCost {
        index: shard.index,
        cpu_cores: cpu_began_at.try_elapsed()?.as_secs_f64() / working_time.as_secs_f64(),
        available_cores: std::thread::available_parallelism()?.get(),
    });
    Ok(measurement)
}

/// Hands each transfer to a client when it is due, and returns how late the hand-offs were.
async fn send_on_schedule(
    clients: &[Client],
    mut slices: tokio::sync::mpsc::Receiver<SignedSlice>,
    start: Instant,
    records: mpsc::Sender<Record>,
) -> Histogram {
    let (mut send_lag, mut sent_count) = (Histogram::default(), 0);

    while let Some(slice) = slices.recv().await {
        for (send, transfer) in slice {
            let (due_at, now) = (start + send.get_offset(), Instant::now());
            if now < due_at {
                sleep_until(due_at.max(now + SEND_INTERVAL).into()).await;
            }
            let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
            let records = records.clone();
            let record_outcome = move |outcome| {
                let record = Record::new(
                    send.payment,
                    sender,
                    id,
                    &outcome,
                    start.elapsed().as_micros() as u64,
                );
                // The recorder stops early only on a write error, which it returns.
                let _ = records.send(record);
            };
            let client = &clients[sent_count / SENDS_PER_TURN % clients.len()];
            sent_count += 1;
            client
                .start_submission(transfer, Some(send.validator), record_outcome)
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
