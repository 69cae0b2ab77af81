//! Sends a schedule and collects its measurement.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::File;
use std::io::BufWriter;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use cpu_time::ProcessTime;
use morrow_client::{Client, Outcome, StopCause};
use tokio::sync::Notify;
use tokio::time::{sleep, sleep_until};

use super::client_pool::{ClientSelector, PROGRESS_INTERVAL, wait_until_ready};
use super::measurement::{
    HISTOGRAM_FORMAT_VERSION, Histogram, Measurement, RunIdentity, ShardCost,
};
use super::recorder::{Record, Recorder};
use super::schedule::{Schedule, Shard};
use super::signer::{SignedSlice, Signer, choose_thread_count, estimate_lead_time};

/// The least time between two requests for block time.
const BLOCK_TIME_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between two wake-ups of the sender. It is part of the measured latency.
const SEND_INTERVAL: Duration = Duration::from_millis(1);
/// It divides no usual block interval, so the samples cover every phase of a block.
const LAG_SAMPLE_INTERVAL: Duration = Duration::from_millis(23);
const MIN_SIGNING_LEAD: Duration = Duration::from_millis(800);
/// Slow signing delays the start by at most the lifetime of an id divided by this.
const LIFETIME_PER_START_DELAY: u64 = 8;

/// How to send a schedule, and what to record.
pub struct LoadConfig {
    /// The seed of the ids and memos.
    pub seed: u64,
    /// This process's part of the traffic of `own_banks`.
    pub shard: Shard,
    /// The banks of all generators.
    pub banks: BTreeSet<u16>,
    /// The banks that this process sends for. Empty means all.
    pub own_banks: BTreeSet<u16>,
    /// Their banks are left out of the figures for honest banks.
    pub faulty_validators: BTreeSet<u16>,
    /// If false, a scheduled retry also goes to its bank's own validator.
    pub allows_failover: bool,
    /// The number of slowest transfers to report with their attempts.
    pub slowest_count: usize,
    /// The start, as the time since the Unix epoch. `None` starts once the network is ready.
    pub start_at: Option<Duration>,
    /// The Unix time of an id at offset 0. `None` takes the start, and follows block time if that is far ahead.
    pub id_time_ms: Option<u64>,
    /// How long to wait for a quorum of ready validators.
    pub ready_timeout: Duration,
    /// How far ahead of the schedule to sign.
    pub presign: Duration,
    /// Transfers that are scheduled before this time are left out of the latency figures.
    pub warmup: Duration,
    /// The time from the start after which transfers without an outcome count as unfinished.
    pub time_limit: Option<Duration>,
}

/// Waits for the network, sends `schedule` through `clients`, and writes each outcome to `history`.
/// It ends early if a client stops.
pub async fn run_load(
    config: &LoadConfig,
    clients: &[Client],
    schedule: Schedule,
    history: Option<BufWriter<File>>,
) -> Result<Measurement> {
    wait_for_network(config, clients).await?;
    run_schedule(config, clients, schedule, history).await
}

fn find_stop_cause(clients: &[Client]) -> Option<StopCause> {
    clients.iter().find_map(Client::get_stop_cause)
}

/// Returns the time until `lead` before `start_at`. Without that time there is no limit.
fn get_preparation_timeout(config: &LoadConfig, lead: Duration) -> Result<Duration> {
    let since_epoch = SystemTime::UNIX_EPOCH.elapsed()?;
    Ok(config.start_at.map_or(Duration::MAX, |start_at| {
        start_at.saturating_sub(since_epoch + lead)
    }))
}

/// With `start_at`, it waits only until signing must begin, because other shards start then.
async fn wait_for_network(config: &LoadConfig, clients: &[Client]) -> Result<()> {
    let max_wait = get_preparation_timeout(config, config.presign)?;
    let wait_for_all = async {
        for client in clients {
            wait_until_ready(client, config.ready_timeout).await?;
        }
        Ok(())
    };
    tokio::time::timeout(max_wait, wait_for_all)
        .await
        .unwrap_or(Ok(()))
}

async fn run_schedule(
    config: &LoadConfig,
    clients: &[Client],
    schedule: Schedule,
    history: Option<BufWriter<File>>,
) -> Result<Measurement> {
    let timeout = get_preparation_timeout(config, MIN_SIGNING_LEAD)?;
    let block_time_ms = tokio::time::timeout(timeout, clients[0].get_block_time_ms())
        .await
        .unwrap_or(0);
    let (began_at, since_epoch) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
    let (now_unix_ms, cpu_began_at) = (since_epoch.as_millis() as u64, ProcessTime::try_now()?);
    let thread_count = choose_thread_count(schedule.peak_rate);
    let lead_time = estimate_lead_time(schedule.peak_rate, thread_count);
    let start_unix_ms = config
        .start_at
        .map_or(now_unix_ms + lead_time.as_millis() as u64, |start_at| {
            start_at.as_millis() as u64
        });
    ensure!(
        start_unix_ms >= now_unix_ms,
        "--start-at passed {} ms before this process was ready",
        now_unix_ms - start_unix_ms
    );
    let get_instant =
        |unix_ms| began_at + Duration::from_millis(unix_ms).saturating_sub(since_epoch);
    let earliest_start = get_instant(start_unix_ms);
    let presign = lead_time.max(config.presign);
    let id_time_ms = config.id_time_ms.unwrap_or(start_unix_ms);
    let signer = Signer::new(*clients[0].get_network(), config.seed, id_time_ms);
    let (shift_ids, expiry) = (signer.create_block_time_setter(), Arc::new(Notify::new()));
    let set_block_time = |block_time_ms, offset| {
        if config.id_time_ms.is_none() {
            shift_ids(block_time_ms, offset);
        }
    };
    set_block_time(block_time_ms, Duration::ZERO);
    // The ids keep their times, so a later start uses up that much of their lifetime.
    let max_delay_ms = match config.start_at {
        Some(_) => 0,
        None => clients[0].get_network().parameters.transfer_lifetime_ms / LIFETIME_PER_START_DELAY,
    };
    let start_range = earliest_start..earliest_start + Duration::from_millis(max_delay_ms);
    let (slices, start) = signer
        .spawn(schedule, start_range, presign, thread_count)
        .await?;
    let start_unix_ms = start_unix_ms + (start - earliest_start).as_millis() as u64;
    let start = get_instant(start_unix_ms);
    // Only an expiry starts a request, so an ordinary run measures no further traffic.
    let follow_block_time = async {
        loop {
            expiry.notified().await;
            if let Ok(header) = clients[0].fetch_latest_header().await {
                set_block_time(header.timestamp_ms, start.elapsed());
            }
            sleep(BLOCK_TIME_INTERVAL).await;
        }
    };

    let run = RunIdentity {
        seed: config.seed,
        start_unix_ms,
        shard_count: config.shard.count,
        banks: config.banks.clone(),
        faulty_validators: config.faulty_validators.clone(),
        slowest_count: config.slowest_count,
    };
    let measurement = Measurement {
        format_version: HISTOGRAM_FORMAT_VERSION,
        run,
        ..Measurement::default()
    };
    let recorder = Recorder {
        measurement,
        warmup_us: config.warmup.as_micros() as u64,
        start: Some(start),
        deadline: config.time_limit.map(|limit| start + limit),
        ..Recorder::new(history)
    };
    let (record_sender, records) = mpsc::channel();
    let recorder = tokio::task::spawn_blocking(move || recorder.run(records));
    let mut client_lag = Histogram::default();
    let (send_lag, recorded) = tokio::select! {
        result = async { (send_on_schedule(config, clients, slices, start, record_sender, &expiry).await, recorder.await) } => result,
        never = monitor_clients(clients, start, &mut client_lag) => match never {},
        never = follow_block_time => never,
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
    let working_time = began_at.elapsed().min(earliest_start.elapsed() + presign);
    measurement.shards.push(ShardCost {
        index: config.shard.index,
        banks: config.own_banks.clone(),
        cpu_cores: cpu_began_at.try_elapsed()?.as_secs_f64() / working_time.as_secs_f64(),
        available_cores: std::thread::available_parallelism()?.get(),
    });
    Ok(measurement)
}

/// Hands each transfer to a client when it is due, and returns how late the hand-offs were.
async fn send_on_schedule(
    config: &LoadConfig,
    clients: &[Client],
    mut slices: tokio::sync::mpsc::Receiver<SignedSlice>,
    start: Instant,
    records: mpsc::Sender<Record>,
    expiry: &Arc<Notify>,
) -> Histogram {
    let (mut send_lag, mut selector) = (Histogram::default(), ClientSelector::new(clients));

    while let Some(slice) = slices.recv().await
        && find_stop_cause(clients).is_none()
    {
        for (mut send, transfer) in slice {
            if !config.allows_failover {
                send.validator = send.payment.bank;
            }
            let (due_at, now) = (start + send.get_offset(), Instant::now());
            if now < due_at {
                sleep_until(due_at.max(now + SEND_INTERVAL).into()).await;
            }
            let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
            let (records, expiry) = (records.clone(), expiry.clone());
            let record_outcome = move |outcome, attempts| {
                if matches!(outcome, Outcome::Expired) {
                    expiry.notify_one();
                }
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
                    config.slowest_count > 0,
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
