//! `morrow follow`.

use std::time::Duration;

use anyhow::Result;
use morrow_client::{FollowConfig, Follower, VerifiedBlock};
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Height, TransferId, View};
use serde::Serialize;

use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::output::{UsageError, print_json, print_line};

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

#[derive(Serialize)]
struct BlockLine {
    height: Height,
    view: View,
    digest: Digest,
    timestamp_ms: u64,
    transfers: Vec<TransferLine>,
}

#[derive(Serialize)]
struct TransferLine {
    sequence: u64,
    sender: PublicKey,
    id: TransferId,
    amount: u64,
    receiver: PublicKey,
    currency: String,
    /// Hexadecimal.
    memo: String,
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
    let header = block.get_header();
    let (height, view, digest) = (header.height, header.view, header.compute_digest());
    if !is_json {
        let count = header.transfer_count;
        return print_line(format_args!(
            "height {height}  view {view}  transfers {count}  digest {digest}"
        ));
    }
    let transfers = block.iter().map(|(sequence, transfer)| TransferLine {
        sequence,
        sender: transfer.get_sender(),
        id: transfer.get_id(),
        amount: transfer.get_amount(),
        receiver: transfer.get_receiver(),
        currency: transfer.get_currency().to_string(),
        memo: hex::encode(transfer.get_memo()),
    });
    print_json(&BlockLine {
        height,
        view,
        digest,
        timestamp_ms: header.timestamp_ms,
        transfers: transfers.collect(),
    })
}
