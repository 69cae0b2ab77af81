//! `morrow sink`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use morrow_sink::{DatabaseConfig, Sink};
use morrow_types::Height;

use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::output::UsageError;

/// Write the verified log into a database
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Postgres(PostgresArguments),
}

/// Write each verified transfer exactly once into the PostgreSQL table `transfers`
///
/// It creates its tables, resumes where they end, and stops at the end of a generation.
#[derive(clap::Args)]
struct PostgresArguments {
    /// Such as postgresql://USER@HOST/DATABASE. Other users can read a command line, so put a URL
    /// with a password in the variable
    #[arg(
        long,
        value_name = "URL",
        env = "MORROW_DATABASE_URL",
        hide_env_values = true
    )]
    database_url: String,
    /// The authority that issued the database's certificate (PEM). It turns on TLS
    #[arg(long, value_name = "FILE")]
    database_ca_certificate: Option<PathBuf>,
    /// The last height [default: no end]
    #[arg(long, value_name = "H")]
    to_height: Option<u64>,
    /// Fail when the database or every node has been unavailable for this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout: u32,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Command::Postgres(arguments) = arguments.command;
    let database = DatabaseConfig::new(
        &arguments.database_url,
        arguments.database_ca_certificate.as_deref(),
    )
    .map_err(|error| UsageError(format!("{error:#}")))?;
    let (network, verifier) = arguments.connection.load_network()?;
    run_async(2, async {
        let sink = Sink {
            network,
            verifier,
            connectors: arguments.connection.discover_connectors().await?,
            database,
            to_height: arguments.to_height.map(Height),
            unavailable_timeout: Duration::from_secs(arguments.timeout.into()),
        };
        let stop_signal = morrow_service::signals::listen_for_stop_signal()?;
        tokio::select! {
            result = sink.run() => result,
            () = stop_signal => {
                anyhow::ensure!(sink.to_height.is_none(), "a signal has stopped the sink before --to-height");
                Ok(())
            }
        }
    })
}
