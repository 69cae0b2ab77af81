//! `morrow observe`.

mod access;
mod conversion;
mod history;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use morrow_node::{Replica, ReplicaApi};
use morrow_observer::Observer;
use morrow_service::dependencies::retry_while_unavailable;
use morrow_service::logging::run_with_log_queue;
use morrow_service::signals::{
    ReloadScope, ReloadSignal, run_interruptible_start, wait_for_closed_input,
};
use morrow_types::{Height, ValidatorIndex};

use self::access::AccessArguments;
use self::history::HistoryArguments;
use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::output::print_line;

/// Store the log without keys, and serve the read calls of the gRPC API
///
/// Every block is verified before it is stored, so a source can only delay an observer. Sources are
/// validators or other observers.  SIGTERM or SIGINT stops it, and SIGHUP reloads
/// its node list and all certificates.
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
    /// With --fill-validator: convert the directory of an earlier release, which then cannot open it
    #[arg(long, requires = "fill_validator")]
    convert_directory: bool,
    /// Stop when standard input is closed, which happens when the parent process dies
    #[arg(long, hide = true)]
    stop_on_closed_input: bool,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    access: AccessArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    // The handler needs the runtime, which starts only after the files are read.
    ReloadSignal::defer_signal()?;
    super::follow::check_height_range(arguments.from_height, arguments.to_height)?;
    let api_config = arguments.access.create_config()?;
    let (genesis, verifier) = arguments.connection.load_genesis()?;
    let network = genesis.to_network();
    let discovery = arguments.connection.get_discovery()?;
    discovery.open_cache(arguments.data_directory.join("member-addresses"));
    let member_changes = discovery.get_member_changes();
    crate::allocator::shorten_purge_delay();
    let options = (arguments.history).create_options(arguments.fill_validator.map(ValidatorIndex));
    let arguments = Arc::new(arguments);
    let observe = async {
        let reload_signal = ReloadSignal::install_handler()?;
        let open = async {
            let sources = arguments.connection.discover_connectors().await?;
            if arguments.fill_validator.is_some() && !arguments.convert_directory {
                conversion::check_release(&arguments.data_directory, &network, &sources).await?;
            }
            Ok((
                sources,
                Replica::open(&arguments.data_directory, &genesis, &options)?,
            ))
        };
        let ((sources, (replica, mut failures)), mut stop_signal) =
            run_interruptible_start(arguments.to_height.is_some().into(), open).await?;
        if let Some(address) = arguments.access.http_listen {
            replica.serve_http(address)?;
        }
        let mut api = None;
        if let Some(config) = api_config {
            let (address, height) = (config.listen, replica.blocks.get_height().0);
            let serve = async || replica.serve_api(config.clone(), genesis.key_origin);
            api = tokio::select! {
                result = retry_while_unavailable(serve) => Some(result?),
                () = &mut stop_signal => return Ok(()),
            };
            tracing::info!(network_id = %network.id, height, api = %address, "observer started");
        }
        let observer = Arc::new(Observer::new(replica, network, verifier.into(), sources)?);
        observer.repair_archive()?;
        // An import must upload and prune too, and its reads block its own task.
        let tracker = observer.clone();
        tokio::spawn(async move { tracker.track_source_height().await });
        let reload = {
            let (observer, arguments) = (observer.clone(), arguments.clone());
            move |scope| {
                if scope == ReloadScope::Files {
                    let reload = || reload_files(&observer, api.as_ref(), &arguments);
                    return arguments.connection.run_reload(reload);
                }
                if let Some(sources) = arguments.connection.update_connectors() {
                    observer.replace_sources(sources);
                }
                Ok(())
            }
        };
        tokio::spawn(reload_signal.handle_requests(member_changes, reload));
        tokio::select! {
            result = store_blocks(&observer, &arguments) => return result,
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

async fn store_blocks(observer: &Observer, arguments: &Arguments) -> Result<()> {
    if arguments.to_height.is_some() {
        observer.check_retained(Height(arguments.from_height))?;
    }
    observer.salvage_blocks().await?;
    observer.import_archives(&arguments.import).await?;
    let Some(last_height) = arguments.to_height else {
        return observer.replicate_log().await;
    };
    let first_height = arguments.from_height;
    let heights = Height(first_height)..=Height(last_height);
    observer.scrub_range(heights.clone()).await?;
    observer.fill_range(heights.clone()).await?;
    observer.fetch_earlier_handovers().await;
    observer.check_stored(heights)?;
    print_line(format_args!(
        "Heights {first_height} to {last_height} are stored"
    ))
}

/// The certificates are applied last among the steps that can fail, so a failure changes nothing.
fn reload_files(
    observer: &Observer,
    api: Option<&ReplicaApi>,
    arguments: &Arguments,
) -> Result<()> {
    let sources =
        tokio::runtime::Handle::current().block_on(arguments.connection.discover_connectors())?;
    api.map_or(Ok(()), ReplicaApi::reload_certificates)?;
    observer.replace_sources(sources);
    Ok(())
}
