//! `morrow bench check`.
//!
//! Several generators share the work without talking to each other. Each reads one shard of the
//! log, compares its own history with that, and prints a fingerprint of each. The histories hold
//! exactly the log's transfers if the sums of the two kinds of fingerprint are equal.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use morrow_client::{FollowConfig, Follower, VerifiedBlock};
use morrow_crypto::{PublicKey, hash_parts};
use morrow_types::{Currency, Height, TransferId};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::output::{UsageError, print_json, print_line};

/// The consecutive heights that belong to one shard. Each such range opens a stream.
const RANGE_BLOCK_COUNT: u64 = 4;
const READ_BYTES: u64 = 16 << 20;

/// Check the history of a `bench load` run against the log
///
/// Each acknowledged transfer must be at its receipt's height and sequence number, and no expired
/// transfer may be in the log.
#[derive(clap::Args)]
pub struct Arguments {
    /// The file that `bench load --history` wrote
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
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

#[derive(Deserialize)]
struct HistoryLine<'a> {
    sender: PublicKey,
    id: TransferId,
    status: &'a str,
    height: Option<u64>,
    sequence: Option<u64>,
    amount: u64,
}

/// A hash of a set of ordered transfers. That of a disjoint union is the sum, modulo 2^64.
#[derive(Default, Serialize)]
struct Fingerprint {
    transfer_count: u64,
    sum: u64,
}

#[derive(Default, Serialize)]
struct Checker {
    /// Of the acknowledged transfers.
    history: Fingerprint,
    /// Of this shard's blocks.
    log: Fingerprint,
    last_receipt_height: u64,
    /// The hash by sequence number of each transfer that this shard's blocks have yet to show.
    #[serde(skip)]
    expected_hashes: HashMap<u64, u64>,
    #[serde(skip)]
    expired_keys: HashSet<([u8; 32], TransferId)>,
}

impl Fingerprint {
    fn add_hash(&mut self, hash: u64) {
        self.transfer_count += 1;
        self.sum = self.sum.wrapping_add(hash);
    }
}

impl Arguments {
    fn is_in_shard(&self, height: u64) -> bool {
        height.saturating_sub(1) / RANGE_BLOCK_COUNT % u64::from(self.shard_count)
            == u64::from(self.shard_index)
    }
}

fn hash_entry(sender: &PublicKey, id: TransferId, numbers: [u64; 3]) -> u64 {
    let numbers = numbers.map(u64::to_le_bytes);
    let digest = hash_parts(&[&sender.0, id.as_bytes(), numbers.as_flattened()]);
    u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
}

fn parse_line(text: &str) -> Result<(HistoryLine<'_>, u64)> {
    let line: HistoryLine =
        serde_json::from_str(text).with_context(|| format!("invalid line {text:.200}"))?;
    let numbers = [
        line.height.unwrap_or(0),
        line.sequence.unwrap_or(0),
        line.amount,
    ];
    let hash = hash_entry(&line.sender, line.id, numbers);
    Ok((line, hash))
}

impl Checker {
    fn read_history(&mut self, path: &Path, arguments: &Arguments) -> Result<()> {
        let (mut file, mut text) = (BufReader::new(File::open(path)?), String::new());
        while file.by_ref().take(READ_BYTES).read_to_string(&mut text)? > 0 {
            file.read_line(&mut text)?;
            let lines: Vec<_> = text.par_lines().map(parse_line).collect::<Result<_>>()?;
            for (line, hash) in lines {
                match (line.status, line.height.zip(line.sequence)) {
                    ("acknowledged", Some((height, sequence))) => {
                        self.history.add_hash(hash);
                        self.last_receipt_height = self.last_receipt_height.max(height);
                        ensure!(
                            !arguments.is_in_shard(height)
                                || self.expected_hashes.insert(sequence, hash).is_none(),
                            "two receipts have sequence number {sequence}"
                        );
                    }
                    ("acknowledged" | "inconsistent", _) => {
                        bail!("transfer {} has contradicting results", line.id)
                    }
                    ("expired", _) => drop(self.expired_keys.insert((line.sender.0, line.id))),
                    _ => {}
                }
            }
            text.clear();
        }
        Ok(())
    }

    fn check_block(&mut self, block: &VerifiedBlock, arguments: &Arguments) -> Result<()> {
        let height = block.get_header().height.0;
        for (sequence, transfer) in block.iter() {
            let (sender, id) = (transfer.get_sender(), transfer.get_id());
            let hash = hash_entry(&sender, id, [height, sequence, transfer.get_amount()]);
            if Some(transfer.get_currency()) != arguments.ignore_currency {
                self.log.add_hash(hash);
            }
            ensure!(
                self.expected_hashes
                    .remove(&sequence)
                    .is_none_or(|expected| expected == hash),
                "the history differs from the log at height {height}, sequence number {sequence}"
            );
            ensure!(
                !self.expired_keys.contains(&(sender.0, id)),
                "transfer {id} was reported as expired, but is at height {height}"
            );
        }
        Ok(())
    }

    async fn check_log(&mut self, arguments: &Arguments) -> Result<()> {
        let (network, verifier) = arguments.connection.load_network()?;
        let connectors = arguments.connection.nodes.get_connectors()?;
        let status = arguments.connection.nodes.get_status().await?;
        let last_height = status.durable_height.max(self.last_receipt_height);
        let first_heights = (1..=last_height).step_by(RANGE_BLOCK_COUNT as usize);
        for height in first_heights.filter(|height| arguments.is_in_shard(*height)) {
            let config = FollowConfig {
                to_height: Some(Height(last_height.min(height + RANGE_BLOCK_COUNT - 1))),
                ..FollowConfig::new(Height(height))
            };
            let mut follower = Follower::new(network, verifier.clone(), connectors.clone(), config);
            let describe_timeout = || {
                format!("the log lacks a block from height {height}, expected {last_height} blocks")
            };
            while let Some(block) =
                tokio::time::timeout(config.unavailable_timeout, follower.next_block())
                    .await
                    .with_context(describe_timeout)??
            {
                self.check_block(&block, arguments)?;
            }
        }
        match self.expected_hashes.keys().min() {
            Some(sequence) => {
                bail!("sequence number {sequence} is not in the block that its receipt names")
            }
            None => Ok(()),
        }
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (index, count) = (arguments.shard_index, arguments.shard_count);
    ensure!(
        index < count,
        UsageError(format!(
            "--shard-index {index} is not below --shard-count {count}"
        ))
    );
    let (mut checker, path) = (Checker::default(), &arguments.history);
    (checker.read_history(path, &arguments))
        .with_context(|| format!("cannot check {}", path.display()))?;
    run_async(1, checker.check_log(&arguments))?;
    if arguments.json {
        return print_json(&checker);
    }
    print_line(format_args!(
        "The history of {} acknowledged transfers agrees with the {} in shard {index} of {count} of the log",
        checker.history.transfer_count, checker.log.transfer_count
    ))
}
