//! `morrow follow`.

use std::fmt::{self, Write};
use std::time::Duration;

use anyhow::Result;
use morrow_client::{FollowConfig, Follower, VerifiedBlock};
use morrow_types::{Height, LogHeader};

use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::output::{UsageError, print_line};

/// The size of one write to standard output, which is that of a pipe's buffer.
const WRITE_BYTES: usize = 64 * 1024;

/// Print verified blocks in order, running on into live ones
///
/// Each block's certificate, Merkle root, link to the previous block and sequence numbers are
/// checked. With more than one validator, it switches when one fails, stalls or lies.
#[derive(clap::Args)]
pub struct Arguments {
    /// The first height
    #[arg(long, value_name = "H", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    from_height: u64,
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
    let from_height = arguments.from_height;
    if let Some(to_height) = arguments.to_height.filter(|height| *height < from_height) {
        return Err(UsageError(format!(
            "--to-height {to_height} is below --from-height {from_height}"
        ))
        .into());
    }
    let config = FollowConfig {
        from_height: Height(from_height),
        to_height: arguments.to_height.map(Height),
        unavailable_timeout: Duration::from_secs(arguments.timeout.into()),
    };
    let connectors = arguments.connection.nodes.get_connectors()?;
    let (network, verifier) = arguments.connection.load_network()?;
    let mut follower = Follower::new(network, verifier, connectors, config);
    run_async(1, async {
        while let Some(block) = follower.next_block().await? {
            print_block(&block, arguments.json)?;
        }
        Ok(())
    })
}

fn print_block(block: &VerifiedBlock, is_json: bool) -> Result<()> {
    if is_json {
        return print_line(BlockJson(block));
    }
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

/// Formats a block as it is written, with no copy of the whole line. Every value is a number,
/// hexadecimal digits or letters from A to Z, so nothing needs escaping.
struct BlockJson<'a>(&'a VerifiedBlock);

impl fmt::Display for BlockJson<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = self.0.get_header();
        let LogHeader {
            height,
            view,
            timestamp_ms,
            first_sequence,
            ..
        } = *header;
        let digest = header.compute_digest();
        let mut text = format!(
            r#"{{"height":{height},"view":{view},"digest":"{digest}","timestamp_ms":{timestamp_ms},"transfers":["#
        );
        for (sequence, transfer) in self.0.iter() {
            let separator = if sequence == first_sequence { "" } else { "," };
            write!(
                text,
                r#"{separator}{{"sequence":{sequence},"sender":"{}","id":"{}","amount":{},"receiver":"{}","currency":"{}","memo":"{}"}}"#,
                const_hex::Buffer::<32>::new().format(&transfer.get_sender().0),
                transfer.get_id(),
                transfer.get_amount(),
                const_hex::Buffer::<32>::new().format(&transfer.get_receiver().0),
                transfer.get_currency(),
                const_hex::encode(transfer.get_memo()),
            )?;
            if text.len() >= WRITE_BYTES {
                formatter.write_str(&text)?;
                text.clear();
            }
        }
        write!(formatter, "{text}]}}")
    }
}
