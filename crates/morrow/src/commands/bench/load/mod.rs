//! `morrow bench load`.

mod arguments;
mod trace;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
pub use arguments::Arguments;
use morrow_bench::load::{
    LoadConfig, Report, Schedule, Shard, TrafficConfig, choose_client_count, generate_schedule,
    run_load,
};
use morrow_client::{Client, ClientConfig};
use morrow_types::{Network, ValidatorIndex};

use crate::client::connection::open_directory;
use crate::client::run_async;
use crate::output::{UsageError, print_json, print_line};
use crate::output_file::OutputFormat;

/// Runtime threads for the streams, besides one for each client.
const STREAM_THREAD_COUNT: usize = 2;

pub fn run(arguments: Arguments) -> Result<()> {
    print_report(&measure_load(&arguments)?, arguments.json)
}

/// Prints `report`, then fails unless every transfer was acknowledged.
pub fn print_report(report: &Report, is_json: bool) -> Result<()> {
    if is_json {
        print_json(report)?
    } else {
        print_line(report)?
    }
    let missing_count = report.submitted - report.acknowledged;
    ensure!(
        missing_count == 0,
        "{missing_count} of {} transfers were not acknowledged",
        report.submitted
    );
    Ok(())
}

/// Runs the benchmark on a runtime of its own, and writes the files that `arguments` name.
pub fn measure_load(arguments: &Arguments) -> Result<Report> {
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
    let to_duration = |seconds: u32| Duration::from_secs(seconds.into());
    let config = ClientConfig {
        sheds_overload: true,
        timeout: arguments.timeout.map(to_duration),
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
    let mut clients = vec![client];
    for _ in 1..choose_client_count(schedule.peak_rate) {
        clients.push(open_directory(directory, config.clone())?.0);
    }
    if arguments.no_failover {
        clients = clients.iter().map(Client::without_failover).collect();
    }
    let load = LoadConfig {
        seed,
        shard,
        banks: banks.iter().map(|bank| bank.0).collect(),
        own_banks: BTreeSet::from_iter(arguments.banks.clone()),
        faulty_validators: BTreeSet::from_iter(arguments.faulty_validators.clone()),
        allows_failover: !arguments.no_failover,
        slowest_count: arguments.slowest as usize,
        start_at: arguments.start_at.map(to_duration),
        id_time_ms: arguments.id_time_ms,
        ready_timeout: to_duration(arguments.ready_timeout),
        presign: to_duration(arguments.presign),
        warmup: to_duration(arguments.warmup),
        time_limit: (arguments.duration.zip(arguments.drain_timeout))
            .map(|(duration, timeout)| Duration::from_secs(duration) + to_duration(timeout)),
    };
    let measurement = run_async(
        clients.len() + STREAM_THREAD_COUNT,
        run_load(&load, &clients, schedule, history),
    )?;
    if let Some(mut file) = histogram_file {
        serde_json::to_writer(&mut file, &measurement)
            .context("cannot write the histogram file")?;
        file.flush().context("cannot write the histogram file")?;
    }
    let report = measurement.into();
    if let Some(cause) = clients.iter().find_map(|client| client.get_stop_cause()) {
        // `cause` explains the unacknowledged transfers, so it replaces the error about them.
        let _ = print_report(&report, arguments.json);
        return Err(cause.into());
    }
    Ok(report)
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
