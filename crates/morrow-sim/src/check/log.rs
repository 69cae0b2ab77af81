//! Checks of the log: one chain of headers (P1), with valid transfers that appear once (P7).

use std::collections::{BTreeMap, BTreeSet};

use morrow_crypto::Digest;
use morrow_types::{
    BlockBody, ClockState, DurableBlock, Height, IdAge, LogHeader, PathHasher, TransferKey,
    TransferRef, ValidatorIndex, View,
};

use super::Violations;
use super::transfer_index::{LogEntry, TransferIndex};
use crate::keys::Keys;
use crate::time::{Micros, to_milliseconds};
use crate::violation::Check;

/// How many headers are remembered below the highest one.
const HEADER_HISTORY: u64 = 4_096;
/// How long after its id expires a transfer is remembered. It exceeds the age of any retry.
const TRANSFER_HISTORY_MS: u64 = 600_000;

struct HeaderRecord {
    header: LogHeader,
    /// The first validator that reported it.
    observer: ValidatorIndex,
    is_durable: bool,
}

/// When the block of `view` first became durable at an honest validator.
pub(crate) struct BlockRecord {
    pub view: View,
    pub durable_at: Micros,
    pub transfer_count: u32,
}

pub(crate) struct LogChecker<'a> {
    pub(super) keys: &'a Keys,
    stabilization: Micros,
    headers: BTreeMap<Height, HeaderRecord>,
    pub(super) entries: TransferIndex,
    /// Transfers that were declared expired, with the time of that answer.
    pub(super) expired: BTreeMap<TransferKey, Micros>,
    pub(super) path_hasher: PathHasher,
    pub finalized_height: Height,
    pub durable_height: Height,
    /// The timestamp of the block at `durable_height`.
    pub block_time_ms: u64,
    /// When `durable_height` last rose, or the stabilization time if that is later.
    pub last_block_time: Micros,
    pub max_block_gap: Micros,
    /// Every durable block, if a timeline is kept.
    pub timeline: Option<Vec<BlockRecord>>,
    pub has_fork: bool,
    /// Those that a later durable block can have.
    pub(super) honest_proposals: BTreeSet<(View, Digest)>,
    pub hostile_block_count: u64,
    pub stable_block_count: u64,
    pub stable_hostile_block_count: u64,
}

impl<'a> LogChecker<'a> {
    pub fn new(keys: &'a Keys, stabilization: Micros) -> Self {
        Self {
            keys,
            stabilization,
            headers: BTreeMap::new(),
            entries: TransferIndex::default(),
            path_hasher: PathHasher::default(),
            expired: BTreeMap::new(),
            finalized_height: Height(0),
            durable_height: Height(0),
            block_time_ms: 0,
            last_block_time: stabilization,
            max_block_gap: 0,
            timeline: None,
            has_fork: false,
            honest_proposals: BTreeSet::new(),
            hostile_block_count: 0,
            stable_block_count: 0,
            stable_hostile_block_count: 0,
        }
    }

    /// Observes a header that an honest validator sequenced or declared durable.
    pub fn observe_header(
        &mut self,
        now: Micros,
        observer: ValidatorIndex,
        header: &LogHeader,
        violations: &mut Violations,
    ) {
        let height = header.height;
        match self.headers.get(&height) {
            Some(first) if first.header == *header => {}
            Some(first) => {
                let describe = |header: &LogHeader| {
                    let (digest, view) = (header.compute_digest(), header.view);
                    format!(
                        "header {digest:.8} (view {view}, proposal {:.8})",
                        header.proposal
                    )
                };
                let message = format!(
                    "at height {height}, validator {observer} has {} and validator {} has {}",
                    describe(header),
                    first.observer,
                    describe(&first.header),
                );
                violations.add(now, Check::Fork, message);
                self.has_fork = true;
            }
            None if height.plus(HEADER_HISTORY) < self.finalized_height => {}
            None => {
                self.check_link(now, header, violations);
                let record = HeaderRecord {
                    header: *header,
                    observer,
                    is_durable: false,
                };
                self.headers.insert(height, record);
                self.finalized_height = self.finalized_height.max(height);
                self.headers.remove(&height.minus(HEADER_HISTORY + 1));
            }
        }
    }

    /// Observes a durable block. Returns whether no honest validator declared it durable before.
    pub fn observe_durable(
        &mut self,
        now: Micros,
        observer: ValidatorIndex,
        block: &DurableBlock,
        violations: &mut Violations,
    ) -> bool {
        let header = &block.certified.header;
        self.observe_header(now, observer, header, violations);
        match self.headers.get_mut(&header.height) {
            Some(record) if !record.is_durable => record.is_durable = true,
            _ => return false,
        }
        if let Some(timeline) = &mut self.timeline {
            timeline.push(BlockRecord {
                view: header.view,
                durable_at: now,
                transfer_count: header.transfer_count,
            });
        }
        if header.height > self.durable_height && now >= self.stabilization {
            self.max_block_gap = self.max_block_gap.max(now - self.last_block_time);
            self.last_block_time = now;
        }
        let proposal = (header.view, header.proposal);
        self.honest_proposals = self.honest_proposals.split_off(&proposal);
        let hostile_count = u64::from(!self.honest_proposals.contains(&proposal));
        self.hostile_block_count += hostile_count;
        if now >= self.stabilization {
            self.stable_block_count += 1;
            self.stable_hostile_block_count += hostile_count;
        }
        self.durable_height = self.durable_height.max(header.height);
        self.block_time_ms = self.block_time_ms.max(header.timestamp_ms);
        if let Err(error) = block
            .certified
            .verify(&self.keys.network, &*self.keys.log_verifier)
        {
            violations.add(now, Check::InvalidDurabilityCertificate, error.to_string());
        }
        if let Err(error) = BlockBody::from_chunks(header, vec![block.body.iter().collect()]) {
            violations.add(now, Check::WrongBlockBody, error.to_string());
        }
        let clock = ClockState::decode(&self.keys.network, &block.lane_indexes);
        for (position, transfer) in (0..).zip(block.body.iter()) {
            if let Err((check, cause)) = self.add_transfer(header, &clock, position, transfer) {
                let (id, height) = (transfer.get_id(), header.height);
                let message =
                    format!("transfer {id} at height {height}, position {position} {cause}");
                violations.add(now, check, message);
            }
        }
        // Clients retry by the true time, also after block time has jumped ahead.
        self.forget_transfers(header.timestamp_ms.min(crate::time::to_unix_ms(now)));
        true
    }

    fn check_link(&self, now: Micros, header: &LogHeader, violations: &mut Violations) {
        let parent = self
            .headers
            .get(&header.height.minus(1))
            .map(|record| &record.header);
        let (previous, first_sequence, parent_timestamp_ms) = match parent {
            Some(parent) => (
                parent.compute_digest(),
                parent.get_next_sequence(),
                parent.timestamp_ms,
            ),
            None if header.height == Height(1) => (self.keys.network.id, 1, 0),
            None => return,
        };
        if (header.previous, header.first_sequence) != (previous, first_sequence)
            || header.timestamp_ms <= parent_timestamp_ms
        {
            let message = format!(
                "height {} has previous {:.8}, first_sequence {} and timestamp {}; expected {previous:.8}, {first_sequence} and above {parent_timestamp_ms}",
                header.height, header.previous, header.first_sequence, header.timestamp_ms,
            );
            violations.add(now, Check::BrokenChain, message);
        }
    }

    /// Returns the failed check and its cause.
    fn add_transfer(
        &mut self,
        header: &LogHeader,
        clock: &ClockState,
        position: u32,
        transfer: TransferRef<'_>,
    ) -> Result<(), (Check, String)> {
        let (network, key) = (&self.keys.network, transfer.compute_key());
        let entry = LogEntry::new(header.height, position, transfer);
        let first = self.entries.get_or_insert(key, entry);
        if first != entry {
            let cause = format!(
                "is also at height {}, position {}",
                first.height, first.position
            );
            return Err((Check::DuplicateTransfer, cause));
        }
        if !(self.keys.is_validly_signed)(transfer, network) {
            return Err((Check::ForgedTransfer, "has an invalid signature".to_owned()));
        }
        let age = clock.get_id_age(
            network,
            transfer.get_id().get_created_ms(),
            header.timestamp_ms,
        );
        if age != IdAge::Current {
            return Err((
                Check::IdOutOfRange,
                format!("is {age:?} at the block's timestamp"),
            ));
        }
        match self.expired.get(&key) {
            Some(time) => Err((
                Check::FalseExpiry,
                format!("was declared expired at {} ms", to_milliseconds(*time)),
            )),
            None => Ok(()),
        }
    }

    /// Keys sort by creation time. A later copy of a forgotten transfer fails the range check.
    fn forget_transfers(&mut self, timestamp_ms: u64) {
        let start_ms = self.keys.network.get_window_start_ms(timestamp_ms);
        let second = TransferKey::to_second(start_ms.saturating_sub(TRANSFER_HISTORY_MS));
        self.entries.remove_keys_before(second);
        remove_keys_before(&mut self.expired, second);
    }
}

fn remove_keys_before<V>(map: &mut BTreeMap<TransferKey, V>, second: u32) {
    while let Some(entry) = map
        .first_entry()
        .filter(|entry| entry.key().second < second)
    {
        entry.remove();
    }
}
