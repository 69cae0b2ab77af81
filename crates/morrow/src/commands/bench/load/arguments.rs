//! The flags of `morrow bench load`.

use std::path::PathBuf;

use clap::value_parser;
use morrow_types::MAX_MEMO_BYTES;

use crate::commands::bench::target::Target;

/// Send transfers on a fixed schedule and measure the time to each verified receipt
///
/// The load is open loop: latency runs from the scheduled send time, whatever happened before. It
/// retries and fails over as any client does, and exits 0 if every transfer was acknowledged.
#[derive(clap::Parser)]
#[command(group = clap::ArgGroup::new("source").required(true))]
#[command(after_long_help = include_str!("../../help/bench_load.txt"))]
pub struct Arguments {
    #[command(flatten)]
    pub target: Target,
    /// Generate uneven traffic at this many transfers per second, over all shards
    #[arg(long, value_name = "R", group = "source", requires = "duration", value_parser = value_parser!(u64).range(1..=10_000_000))]
    pub rate: Option<u64>,
    /// The seconds of generated traffic, including the warm-up
    #[arg(long, value_name = "S", conflicts_with = "trace", value_parser = value_parser!(u64).range(1..=604_800))]
    pub duration: Option<u64>,
    /// Replay a CSV file with the header offset_us,validator,sender,receiver,amount,currency,memo_bytes,retry_of
    #[arg(long, value_name = "FILE", group = "source")]
    pub trace: Option<PathBuf>,
    /// Write one JSON line for each distinct transfer
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Write the raw results, for `bench merge`
    #[arg(long, value_name = "FILE")]
    pub histogram: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
    /// Leave the transfers of the first seconds out of the latency figures
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    pub warmup: u32,
    /// Validators that get no first attempts. Failover still uses them
    #[arg(long, value_name = "I,J,...", value_delimiter = ',')]
    pub skip_validators: Vec<u16>,
    /// Validators whose banks are left out of the figures for honest banks
    #[arg(long, value_name = "I,J,...", value_delimiter = ',')]
    pub faulty_validators: Vec<u16>,
    /// Keep each bank's transfers at its own validator
    #[arg(long)]
    pub no_failover: bool,
    /// Report the N slowest transfers after the warm-up, each with all of its attempts
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u32).range(..=100_000))]
    pub slowest: u32,
    /// Give up on a transfer after this long, as unknown [default: 60]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..))]
    pub timeout: Option<u32>,
    /// Stop this long after the end of --duration. Transfers without a result count as unfinished
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["trace", "retry_fraction"])]
    pub drain_timeout: Option<u32>,
    /// Fail if a quorum of validators is not ready after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    pub ready_timeout: u32,

    /// The length of each memo. The default makes a transfer 170 bytes
    #[arg(long, value_name = "BYTES", default_value_t = 13, conflicts_with = "trace", help_heading = "Generated traffic", value_parser = value_parser!(u16).range(..=MAX_MEMO_BYTES as i64))]
    pub memo_bytes: u16,
    /// The busiest bank's fraction of the traffic [default: from 0.3 to 0.5, by the seed]
    #[arg(long, value_name = "FRACTION", conflicts_with = "trace", help_heading = "Generated traffic", value_parser = parse_fraction)]
    pub busiest_share: Option<f64>,
    /// The busiest bank's validator [default: by the seed]
    #[arg(
        long,
        value_name = "INDEX",
        conflicts_with = "trace",
        help_heading = "Generated traffic"
    )]
    pub busiest_validator: Option<u16>,
    /// The fraction of transfers that are sent again, to a random validator
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, conflicts_with = "trace", help_heading = "Generated traffic", value_parser = parse_fraction)]
    pub retry_fraction: f64,

    /// Send only these banks' part of the traffic, such as those of one site [default: all]
    #[arg(long, value_name = "I,J,...", value_delimiter = ',', requires_all = ["seed", "start_at"], help_heading = "Several machines")]
    pub banks: Vec<u16>,
    /// The number of processes that share the same banks. They need the same --seed and --start-at
    #[arg(long, value_name = "N", requires_all = ["shard_index", "seed", "start_at"], help_heading = "Several machines", value_parser = value_parser!(u64).range(1..=1000))]
    pub shard_count: Option<u64>,
    /// This process's index, from 0
    #[arg(
        long,
        value_name = "I",
        requires = "shard_count",
        help_heading = "Several machines"
    )]
    pub shard_index: Option<u64>,
    /// The seed of the traffic and the ids [default: fresh]
    #[arg(long, help_heading = "Several machines")]
    pub seed: Option<u64>,
    /// The start of the schedule in Unix seconds, even if the network is not ready [default: once the network is ready]
    #[arg(long, value_name = "UNIX_SECONDS", help_heading = "Several machines")]
    pub start_at: Option<u32>,
    /// The Unix time from which ids count. With the same --seed, a run repeats an interrupted one's transfers [default: the start]
    #[arg(long, value_name = "MS", requires = "seed", value_parser = value_parser!(u64).range(..1 << 47))]
    pub id_time_ms: Option<u64>,
    /// How far ahead of the schedule to sign. Memory grows with it
    #[arg(long, value_name = "SECONDS", default_value_t = 2, help_heading = "Several machines", value_parser = value_parser!(u32).range(1..))]
    pub presign: u32,
}

fn parse_fraction(text: &str) -> Result<f64, String> {
    let fraction = text
        .parse()
        .ok()
        .filter(|value| (0.0..=1.0).contains(value));
    fraction.ok_or_else(|| "expected a number from 0 to 1".to_owned())
}
