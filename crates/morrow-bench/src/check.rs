//! Compares the history of a load with the log.
//!
//! Several processes share the work without talking to each other. Each reads one shard of the
//! log, and computes a [`Fingerprint`] of each block. The histories hold exactly the log's transfers
//! if their fingerprints add up to those of the blocks.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{BufRead, Read};

use anyhow::{Context, Result, bail, ensure};
use morrow_client::{FollowConfig, Follower, VerifiedBlock};
use morrow_crypto::PublicKey;
use morrow_types::{Amount, Currency, Height, TransferId};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::Fingerprint;
use crate::load::Shard;

/// The consecutive heights that belong to one of several shards.
const RANGE_BLOCK_COUNT: u64 = 4;
const READ_BYTES: u64 = 16 << 20;

#[derive(Deserialize)]
struct HistoryLine<'a> {
    sender: PublicKey,
    id: TransferId,
    status: &'a str,
    height: Option<Height>,
    sequence: Option<u64>,
    amount: Amount,
}

/// Reads one shard of the log, and compares it with a history if it was given one.
#[derive(Serialize)]
pub struct Checker {
    /// The fingerprint of the acknowledged transfers.
    pub history: Fingerprint,
    /// The fingerprint of this shard's blocks.
    pub log: Fingerprint,
    /// The fingerprint of each of those blocks, by height.
    pub blocks: BTreeMap<u64, Fingerprint>,
    /// The highest height in the history.
    pub last_receipt_height: u64,
    #[serde(skip)]
    shard: Shard,
    #[serde(skip)]
    ignored_currency: Option<Currency>,
    /// By sequence number, each transfer that this shard's blocks have yet to show.
    #[serde(skip)]
    expected_transfers: HashMap<u64, Fingerprint>,
    #[serde(skip)]
    expired_keys: HashSet<([u8; 32], TransferId)>,
}

fn parse_line(text: &str) -> Result<(HistoryLine<'_>, Fingerprint)> {
    let line: HistoryLine =
        serde_json::from_str(text).with_context(|| format!("invalid line {text:.200}"))?;
    let (height, sequence) = (line.height.zip(line.sequence)).unwrap_or((Height(0), 0));
    let fingerprint =
        Fingerprint::from_transfer(&line.sender, line.id, line.amount.0, height, sequence);
    Ok((line, fingerprint))
}

impl Checker {
    /// Transfers in `ignored_currency` are left out of the log's fingerprints.
    pub fn new(shard: Shard, ignored_currency: Option<Currency>) -> Self {
        Self {
            history: Fingerprint::default(),
            log: Fingerprint::default(),
            blocks: BTreeMap::new(),
            last_receipt_height: 0,
            shard,
            ignored_currency,
            expected_transfers: HashMap::new(),
            expired_keys: HashSet::new(),
        }
    }

    /// Reads the JSON lines that a load wrote.
    pub fn read_history(&mut self, mut file: impl BufRead) -> Result<()> {
        let mut text = String::new();
        while file.by_ref().take(READ_BYTES).read_to_string(&mut text)? > 0 {
            file.read_line(&mut text)?;
            let lines: Vec<_> = text.par_lines().map(parse_line).collect::<Result<_>>()?;
            for (line, fingerprint) in lines {
                match (line.status, line.height.zip(line.sequence)) {
                    ("acknowledged", Some((Height(height), sequence))) => {
                        self.history += fingerprint;
                        self.last_receipt_height = self.last_receipt_height.max(height);
                        ensure!(
                            !self.is_in_shard(height)
                                || (self.expected_transfers.insert(sequence, fingerprint))
                                    .is_none(),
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

    /// Reads this shard's blocks up to `durable_height`, or up to the last receipt if that is later.
    pub async fn check_log(
        &mut self,
        durable_height: Height,
        create_follower: impl Fn(FollowConfig) -> Follower,
    ) -> Result<()> {
        let last_height = durable_height.0.max(self.last_receipt_height);
        for (height, to_height) in self.list_ranges(last_height) {
            let config = FollowConfig {
                to_height: Some(Height(to_height)),
                ..FollowConfig::new(Height(height))
            };
            let mut follower = create_follower(config);
            let describe_timeout = || {
                format!("the log lacks a block from height {height}, expected {last_height} blocks")
            };
            while let Some(block) =
                tokio::time::timeout(config.unavailable_timeout, follower.next_block())
                    .await
                    .with_context(describe_timeout)??
            {
                self.check_block(&block)?;
            }
        }
        match self.expected_transfers.keys().min() {
            Some(sequence) => {
                bail!("sequence number {sequence} is not in the block that its receipt names")
            }
            None => Ok(()),
        }
    }

    /// Returns the first and last height of each stream. Opening one takes several round trips.
    fn list_ranges(&self, last_height: u64) -> Vec<(u64, u64)> {
        let block_count = match self.shard.count {
            1 => last_height.max(1),
            _ => RANGE_BLOCK_COUNT,
        };
        ((1..=last_height).step_by(block_count as usize))
            .filter(|height| self.is_in_shard(*height))
            .map(|height| (height, last_height.min(height + block_count - 1)))
            .collect()
    }

    fn is_in_shard(&self, height: u64) -> bool {
        height.saturating_sub(1) / RANGE_BLOCK_COUNT % self.shard.count == self.shard.index
    }

    fn check_block(&mut self, block: &VerifiedBlock) -> Result<()> {
        let (height, mut total) = (block.get_header().height, Fingerprint::default());
        for (sequence, transfer) in block.iter() {
            let (sender, id) = (transfer.get_sender(), transfer.get_id());
            let fingerprint =
                Fingerprint::from_transfer(&sender, id, transfer.get_amount(), height, sequence);
            if Some(transfer.get_currency()) != self.ignored_currency {
                total += fingerprint;
            }
            ensure!(
                (self.expected_transfers.remove(&sequence))
                    .is_none_or(|expected| expected == fingerprint),
                "the history differs from the log at height {height}, sequence number {sequence}"
            );
            ensure!(
                !self.expired_keys.contains(&(sender.0, id)),
                "transfer {id} was reported as expired, but is at height {height}"
            );
        }
        self.log += total;
        self.blocks.insert(height.0, total);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_shard_reads_the_log_in_one_stream() {
        let list_ranges = |index, count, last_height| {
            Checker::new(Shard { index, count }, None).list_ranges(last_height)
        };
        assert_eq!(list_ranges(0, 1, 1800), [(1, 1800)]);
        assert_eq!(list_ranges(0, 1, 0), []);
        assert_eq!(list_ranges(1, 2, 14), [(5, 8), (13, 14)]);
    }
}
