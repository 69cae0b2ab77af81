//! `morrow follow`.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use morrow_client::{ClientConfig, FollowConfig, Follower, VerifiedBlock};
use morrow_crypto::PublicKey;
use morrow_payments::Timestamp;
use morrow_types::{Height, LogHeader};
use tokio::sync::mpsc;

use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::output::{UsageError, print_line, write_output};

/// The most that Linux grants by default. With 64 KiB, the reader and the writer take turns.
const PIPE_BYTES: usize = 1024 * 1024;

/// Print verified blocks in order, running on into live ones
///
/// Each block's certificate, Merkle root, link to the previous block and sequence numbers are
/// checked. With more than one validator, it switches when one fails, stalls or lies.
#[derive(clap::Args)]
#[command(after_long_help = include_str!("help/follow.txt"))]
pub struct Arguments {
    /// The first height
    #[arg(long, value_name = "H", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    from_height: u64,
    /// Start with the first block at or after this time, such as 2027-01-08T00:00:00Z
    #[arg(long, value_name = "TIME", conflicts_with = "from_height")]
    from_time: Option<Timestamp>,
    /// Print only the transfers from or to this account. Repeat it for more accounts
    #[arg(long = "account", value_name = "ADDRESS", requires = "json", value_parser = crate::client::key_file::parse_public_key)]
    accounts: Vec<PublicKey>,
    /// The last height [default: no end]
    #[arg(long, value_name = "H")]
    to_height: Option<u64>,
    /// Fail when no validator has been reachable for this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u32,
    /// Print each block with its transfers as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let from_height = match arguments.from_time {
        None => arguments.from_height,
        Some(time) => run_async(1, async {
            let client = arguments
                .connection
                .connect(ClientConfig::default())
                .await?;
            let latest = client.fetch_latest_header().await?;
            if latest.timestamp_ms < time.0 {
                return Ok(latest.height.0 + 1);
            }
            Ok(client.find_header_by_time(time.0).await?.height.0)
        })?,
    };
    check_height_range(from_height, arguments.to_height)?;
    let config = FollowConfig {
        from_height: Height(from_height),
        to_height: arguments.to_height.map(Height),
        unavailable_timeout: Duration::from_secs(arguments.timeout.into()),
    };
    let min_timestamp_ms = arguments.from_time.map_or(0, |time| time.0);
    let (network, verifier) = arguments.connection.load_network()?;
    let print_block = create_block_printer(arguments.json, HashSet::from_iter(arguments.accounts));
    // Receiving, verifying and printing each get a thread. In a spawned task, verifying would
    // share a worker with the connection that wakes it.
    run_async(1, async {
        let connectors = arguments.connection.discover_connectors().await?;
        let mut follower = Follower::new(network, verifier, connectors, config);
        let (sender, mut blocks) = mpsc::channel(1);
        let printer = tokio::task::spawn_blocking(move || {
            std::iter::from_fn(|| blocks.blocking_recv()).try_for_each(|block| print_block(&block))
        });
        let result = async move {
            while let Some(block) = follower.next_block().await? {
                if block.get_header().timestamp_ms >= min_timestamp_ms {
                    sender.send(block).await?;
                }
            }
            Ok(())
        }
        .await;
        printer.await?.and(result)
    })
}

pub fn check_height_range(from_height: u64, to_height: Option<u64>) -> Result<()> {
    if let Some(to_height) = to_height.filter(|height| *height < from_height) {
        return Err(UsageError(format!(
            "--to-height {to_height} is below --from-height {from_height}"
        ))
        .into());
    }
    Ok(())
}

pub fn create_block_printer(
    is_json: bool,
    accounts: HashSet<PublicKey>,
) -> impl Fn(&VerifiedBlock) -> Result<()> {
    // This fails harmlessly if standard output is not a pipe.
    let _ = rustix::pipe::fcntl_setpipe_size(std::io::stdout(), PIPE_BYTES);
    move |block| {
        if is_json {
            block.write_json(&accounts, write_output)
        } else {
            print_block_summary(block)
        }
    }
}

fn print_block_summary(block: &VerifiedBlock) -> Result<()> {
    let header = block.get_header();
    let LogHeader {
        height,
        view,
        transfer_count,
        ..
    } = header;
    let digest = header.compute_digest();
    print_line(format_args!(
        "height {height}  view {view}  transfers {transfer_count}  digest {digest}"
    ))
}
