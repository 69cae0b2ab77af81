//! `morrow bench check`.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use morrow_bench::check::Checker;
use morrow_bench::load::Shard;
use morrow_client::Follower;
use morrow_types::{Currency, Height};

use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::output::{UsageError, print_json, print_line};

/// Check the history of a `bench load` run against the log
///
/// Each acknowledged transfer must be at its receipt's height and sequence number, and no expired
/// transfer may be in the log.
#[derive(clap::Args)]
pub struct Arguments {
    /// The file that `bench load --history` wrote. Without it, the log is only verified and hashed
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// The number of processes that each read a part of the log
    #[arg(long, value_name = "N", default_value_t = 1)]
    shard_count: u16,
    /// This process's index, from 0
    #[arg(long, value_name = "I", default_value_t = 0)]
    shard_index: u16,
    /// Leave this currency out of the log's fingerprint. `morrow attack` makes its own transfers in XTS
    #[arg(long, value_name = "CODE")]
    ignore_currency: Option<Currency>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (index, count) = (arguments.shard_index, arguments.shard_count);
    ensure!(
        index < count,
        UsageError(format!(
            "--shard-index {index} is not below --shard-count {count}"
        ))
    );
    let shard = Shard {
        index: index.into(),
        count: count.into(),
    };
    let mut checker = Checker::new(shard, arguments.ignore_currency);
    if let Some(path) = &arguments.history {
        (File::open(path).map_err(anyhow::Error::new))
            .and_then(|file| checker.read_history(BufReader::new(file)))
            .with_context(|| format!("cannot check {}", path.display()))?;
    }
    let (network, verifier) = arguments.connection.load_network()?;
    let connectors = arguments.connection.nodes.get_connectors()?;
    let create_follower =
        |config| Follower::new(network, verifier.clone(), connectors.clone(), config);
    run_async(1, async {
        let status = arguments.connection.get_status().await?;
        checker
            .check_log(Height(status.durable_height), create_follower)
            .await
    })?;
    if arguments.json {
        return print_json(&checker);
    }
    print_line(format_args!(
        "The history of {} acknowledged transfers agrees with the {} in shard {index} of {count} of the log",
        checker.history.transfer_count, checker.log.transfer_count
    ))
}
