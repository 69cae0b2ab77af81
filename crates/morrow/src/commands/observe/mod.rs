//! `morrow observe`.

mod access;
mod download;
mod handovers;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_node::{Replica, ReplicaApi};
use morrow_types::{Height, ValidatorIndex};
use tokio::signal::unix::{Signal, SignalKind, signal};

use self::access::AccessArguments;
use self::download::Downloader;
use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::logging::run_with_log_queue;
use crate::network::process::{listen_for_stop_signal, wait_for_closed_input};
use crate::output::print_line;

/// Store the log without keys, and serve the read calls of the gRPC API
///
/// Every block is verified before it is stored, so a source can only delay an observer. Sources are
/// validators or other observers. Nothing is pruned. SIGTERM or SIGINT stops it, and SIGHUP reloads
/// its server and client certificates.
#[derive(clap::Args)]
pub struct Arguments {
    /// Where the blocks are stored
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// Archives whose blocks are stored first, in any order
    #[arg(long, value_name = "FILE", num_args = 1..)]
    import: Vec<PathBuf>,
    /// Exit once every block up to this height is stored, or fail if no source has one of them
    #[arg(long, value_name = "H", required_unless_present = "listen")]
    to_height: Option<u64>,
    /// With --to-height: the first height to store
    #[arg(long, value_name = "H", requires = "to_height", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    from_height: u64,
    /// With --to-height: the data directory belongs to this stopped validator
    #[arg(long, value_name = "INDEX", requires = "to_height")]
    fill_validator: Option<u16>,
    /// Stop when standard input is closed, which happens when the parent process dies
    #[arg(long, hide = true)]
    stop_on_closed_input: bool,
    #[command(flatten)]
    access: AccessArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    super::follow::check_height_range(arguments.from_height, arguments.to_height)?;
    let api_config = arguments.access.create_config()?;
    let (genesis, verifier) = arguments.connection.load_genesis()?;
    let (network, sources) = (
        genesis.to_network(),
        arguments.connection.nodes.get_connectors()?,
    );
    crate::allocator::shorten_purge_delay();
    let validator = arguments.fill_validator.map(ValidatorIndex);
    let (replica, mut failures) = Replica::open(&arguments.data_directory, &genesis, validator)?;
    let downloader = Downloader {
        replica: &replica,
        network,
        verifier: Arc::new(verifier),
        sources,
        handover_lock: Default::default(),
    };
    let observe = async {
        let stop_signal = listen_for_stop_signal()?;
        let hangups = signal(SignalKind::hangup()).context("cannot install the SIGHUP handler")?;
        if let Some(config) = api_config {
            let (api, height) = (config.listen, replica.blocks.get_height().0);
            tokio::spawn(handle_hangups(
                hangups,
                replica.serve_api(config, genesis.key_origin)?,
            ));
            tracing::info!(network_id = %network.id, height, %api, "observer started");
        }
        tokio::select! {
            result = store_blocks(&downloader, &arguments) => return result,
            Some(error) = failures.recv() => return Err(error),
            () = stop_signal => {}
            () = wait_for_closed_input(), if arguments.stop_on_closed_input => {}
        }
        // Queued blocks are abandoned, which is as safe as a crash.
        anyhow::ensure!(
            arguments.to_height.is_none(),
            "stopped before --to-height was stored"
        );
        Ok(())
    };
    run_with_log_queue(|| run_async(1, observe))
}

async fn store_blocks(downloader: &Downloader<'_>, arguments: &Arguments) -> Result<()> {
    for path in &arguments.import {
        downloader.import_archive(path).await?;
    }
    let Some(last_height) = arguments.to_height else {
        return tokio::try_join!(downloader.follow_log(), downloader.repair_gaps()).map(drop);
    };
    let first_height = arguments.from_height;
    downloader
        .fill_range(Height(first_height)..=Height(last_height))
        .await?;
    print_line(format_args!(
        "Heights {first_height} to {last_height} are stored"
    ))
}

async fn handle_hangups(mut hangups: Signal, api: ReplicaApi) {
    while hangups.recv().await.is_some() {
        match tokio::task::block_in_place(|| api.reload_certificates()) {
            Ok(()) => tracing::info!("certificates reloaded"),
            Err(error) => tracing::error!(
                error = format!("{error:#}"),
                "cannot reload the certificates; the previous ones stay in use"
            ),
        }
    }
}
