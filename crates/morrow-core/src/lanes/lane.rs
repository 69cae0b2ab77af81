//! One lane as this validator sees it: the batches that it holds, and who reports which.
//!
//! An owner may fork its lane, by malice or after losing its disk, so entries are keyed by index
//! and digest. A batch is *available* once a quorum reports it; the next honest leader then orders
//! it. Only batches that are not available can pile up, so the tight limits apply to those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{Batch, BatchId, HashedBatch, MAX_BATCH_BYTES, ValidatorIndex, ValidatorSet};

use crate::context::Context;

/// The limit on a lane's batches above its ordered index.
const MAX_UNORDERED_BATCHES: usize = 512;
/// The limit on a lane's batches that are not available.
const MAX_UNAVAILABLE_BATCHES: usize = 32;
/// The bytes of such batches that any lane may have. Ordered traffic raises it to the maximum.
const MIN_UNAVAILABLE_BYTES: usize = 1 << 20;
const MAX_UNAVAILABLE_BYTES: usize = 12 << 20;
/// The limit on entries that one reporter has introduced and that are not available.
const MAX_INTRODUCED_TIPS: u16 = 96;

type Key = (u64, Digest);

fn to_key(id: &BatchId) -> Key {
    (id.index, id.digest)
}

/// A number of batches and their total transfer bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub count: usize,
    pub bytes: usize,
}

pub(super) struct Held {
    pub hashed: Arc<HashedBatch>,
    /// The data log count at which the batch is synced.
    pub write_count: u64,
    /// When this validator promised to keep the batch and its unordered ancestors.
    pub reported_at: Option<Duration>,
}

struct Reports {
    reporters: ValidatorSet,
    first_reporter: ValidatorIndex,
}

pub(super) struct Lane {
    /// The highest index in a sequenced block.
    pub ordered_index: u64,
    pub held_bytes: usize,
    /// Ordered batches stay until their block is durable, for peers that lack them.
    held: BTreeMap<Key, Held>,
    reports: BTreeMap<Key, Reports>,
    /// When each unordered batch became available.
    available: BTreeMap<Key, Duration>,
    introduced_counts: Vec<u16>,
    /// A decaying maximum of the lane's bytes per block interval.
    pub recent_bytes: usize,
    /// When the ordered index last rose, or reports were last repeated. `None` while idle.
    waiting_since: Option<Duration>,
}

impl Lane {
    pub fn new(validator_count: usize, ordered_index: u64) -> Self {
        Self {
            ordered_index,
            held_bytes: 0,
            held: BTreeMap::new(),
            reports: BTreeMap::new(),
            available: BTreeMap::new(),
            introduced_counts: vec![0; validator_count],
            recent_bytes: 0,
            waiting_since: None,
        }
    }

    fn get_first_unordered_key(&self) -> Key {
        (self.ordered_index.saturating_add(1), Digest::ZERO)
    }

    fn iter_unordered(&self) -> impl Iterator<Item = (&Key, &Held)> {
        self.held.range(self.get_first_unordered_key()..)
    }

    pub fn get_held(&self, id: &BatchId) -> Option<&Held> {
        self.held.get(&to_key(id))
    }

    pub fn needs(&self, id: &BatchId) -> bool {
        id.index > self.ordered_index && self.get_held(id).is_none()
    }

    pub fn hold(&mut self, hashed: Arc<HashedBatch>, write_count: u64) {
        if self.needs(&hashed.batch.id) {
            self.held_bytes += hashed.batch.transfers.as_bytes().len();
            self.held.insert(
                to_key(&hashed.batch.id),
                Held {
                    hashed,
                    write_count,
                    reported_at: None,
                },
            );
        }
    }

    pub fn is_reported(&self, id: &BatchId) -> bool {
        self.get_held(id)
            .is_some_and(|held| held.reported_at.is_some())
    }

    pub fn iter_reported(&self) -> impl Iterator<Item = BatchId> {
        self.iter_unordered()
            .filter(|(_, held)| held.reported_at.is_some())
            .map(|(_, held)| held.hashed.batch.id)
    }

    /// Marks and returns the synced batches whose chains are complete, each with its size.
    pub fn take_reportable(&mut self, context: &Context) -> Vec<(BatchId, usize)> {
        let is_candidate =
            |held: &&Held| held.reported_at.is_none() && held.write_count <= context.data.synced;
        let candidates = self
            .iter_unordered()
            .map(|(_, held)| held)
            .filter(is_candidate);
        let candidates: Vec<Arc<Batch>> = candidates
            .map(|held| Arc::clone(&held.hashed.batch))
            .collect();
        let mut reportable = Vec::new();
        for batch in candidates {
            let parent = batch.get_parent_id();
            if (parent.index <= self.ordered_index || self.is_reported(&parent))
                && let Some(held) = self.held.get_mut(&to_key(&batch.id))
            {
                held.reported_at = Some(context.now);
                reportable.push((batch.id, batch.transfers.as_bytes().len()));
            }
        }
        reportable
    }

    /// Returns the unordered chain up to `tip`, oldest first, or its highest missing batch.
    pub fn collect_chain(&self, tip: BatchId) -> Result<Vec<&Held>, BatchId> {
        let mut chain = Vec::new();
        let mut id = tip;
        while id.index > self.ordered_index {
            let held = self.get_held(&id).ok_or(id)?;
            id = held.hashed.batch.get_parent_id();
            chain.push(held);
        }
        chain.reverse();
        Ok(chain)
    }

    /// Returns the new number of reporters if the report is the first of `from` for `id`.
    pub fn record_report(
        &mut self,
        context: &Context,
        from: ValidatorIndex,
        id: &BatchId,
    ) -> Option<usize> {
        if id.index <= self.ordered_index {
            return None;
        }
        let key = to_key(id);
        let reports = match self.reports.get_mut(&key) {
            Some(reports) => reports,
            None if self.introduced_counts[from.as_usize()] >= MAX_INTRODUCED_TIPS => return None,
            None => {
                self.introduced_counts[from.as_usize()] += 1;
                self.reports.entry(key).or_insert(Reports {
                    reporters: ValidatorSet::default(),
                    first_reporter: from,
                })
            }
        };
        if !reports.reporters.insert(from) {
            return None;
        }
        let count = reports.reporters.len();
        if count == context.network.quorum {
            self.introduced_counts[reports.first_reporter.as_usize()] -= 1;
            self.available.insert(key, context.now);
            // Only a validator that is far behind gets here. It needs the newest tips, to vote.
            if self.available.len() > 2 * MAX_UNORDERED_BATCHES
                && let Some((oldest, _)) = self.available.pop_first()
            {
                self.reports.remove(&oldest);
            }
        }
        Some(count)
    }

    pub fn get_reporters(&self, id: &BatchId) -> ValidatorSet {
        self.reports
            .get(&to_key(id))
            .map(|reports| reports.reporters)
            .unwrap_or_default()
    }

    /// Returns the batches that `threshold` validators report and this one does not.
    pub fn list_vouched_tips(&self, lane: ValidatorIndex, threshold: usize) -> Vec<BatchId> {
        let vouched = self
            .reports
            .iter()
            .filter(|(_, reports)| reports.reporters.len() >= threshold);
        let ids = vouched.map(|(&(index, digest), _)| BatchId {
            lane,
            index,
            digest,
        });
        ids.filter(|id| !self.is_reported(id))
            .take(MAX_UNAVAILABLE_BATCHES)
            .collect()
    }

    pub fn get_available_tip(&self, lane: ValidatorIndex) -> Option<BatchId> {
        self.available
            .last_key_value()
            .map(|(&(index, digest), _)| BatchId {
                lane,
                index,
                digest,
            })
    }

    /// Returns the highest index that is available or ordered.
    pub fn get_available_index(&self) -> u64 {
        self.available
            .last_key_value()
            .map_or(self.ordered_index, |(key, _)| key.0)
    }

    /// Returns whether a batch above `index` has been available since `time`.
    pub fn has_available_above(&self, index: u64, time: Duration) -> bool {
        self.available
            .range((index.saturating_add(1), Digest::ZERO)..)
            .any(|(_, since)| *since <= time)
    }

    pub fn iter_unavailable(&self) -> impl Iterator<Item = &Arc<Batch>> {
        let unavailable = self
            .iter_unordered()
            .filter(|(key, _)| !self.available.contains_key(key));
        unavailable.map(|(_, held)| &held.hashed.batch)
    }

    pub fn get_unavailable_usage(&self) -> Usage {
        self.iter_unavailable()
            .fold(Usage::default(), |usage, batch| Usage {
                count: usage.count + 1,
                bytes: usage.bytes + batch.transfers.as_bytes().len(),
            })
    }

    /// The owner's window. It grows with traffic that is ordered or about to be, so junk alone never
    /// gets more than 1 MiB.
    pub fn get_window(&self) -> Usage {
        let available = self.available.keys().filter_map(|key| self.held.get(key));
        let available_bytes: usize = available
            .map(|held| held.hashed.batch.transfers.as_bytes().len())
            .sum();
        let bytes = (MIN_UNAVAILABLE_BYTES + self.recent_bytes.max(available_bytes))
            .min(MAX_UNAVAILABLE_BYTES);
        Usage {
            count: MAX_UNAVAILABLE_BATCHES,
            bytes,
        }
    }

    /// Returns whether the owner may add a batch at `index`, with `queued` more being verified.
    /// Receivers allow twice the window, because their reports can lag the owner's.
    pub fn is_within_window(&self, index: u64, queued: Usage, scale: usize) -> bool {
        let (usage, window) = (self.get_unavailable_usage(), self.get_window());
        let max_unordered = MAX_UNORDERED_BATCHES * scale / 2;
        usage.count + queued.count < window.count * scale
            && usage.bytes + queued.bytes < window.bytes * scale
            && index.saturating_sub(self.ordered_index) <= max_unordered as u64
            && self.iter_unordered().count() < max_unordered
    }

    /// The empty batch without a parent is unique for its index and always fits. Ordering it frees
    /// that index, so an owner can move its lane whatever its earlier runs left behind.
    pub fn has_room_for(&self, batch: &Batch, queued: Usage) -> bool {
        let is_filler = batch.transfers.is_empty()
            && batch.parent == Digest::ZERO
            && batch.id.index - 1 == self.ordered_index;
        (is_filler && queued.count == 0) || self.is_within_window(batch.id.index, queued, 2)
    }

    /// Returns the likely size of a batch that has not arrived.
    pub fn estimate_batch_bytes(&self) -> usize {
        let newest = self
            .held
            .last_key_value()
            .map_or(0, |(_, held)| held.hashed.batch.transfers.as_bytes().len());
        newest.max(self.recent_bytes / 4).min(MAX_BATCH_BYTES)
    }

    pub fn has_room_for_vouched(&self) -> bool {
        let usage = self.get_unavailable_usage();
        usage.count < 3 * MAX_UNAVAILABLE_BATCHES && usage.bytes < 2 * MAX_UNAVAILABLE_BYTES
    }

    /// If the lane has not moved for `stale_age`, returns the reports to repeat: the next batch of
    /// every fork, which is enough to move it, and the highest batch.
    pub fn take_stale_reports(&mut self, now: Duration, stale_age: Duration) -> Vec<BatchId> {
        let highest = self.iter_reported().last();
        self.waiting_since = highest.and(self.waiting_since.or(Some(now)));
        if self
            .waiting_since
            .is_none_or(|since| now < since + stale_age)
        {
            return Vec::new();
        }
        self.waiting_since = Some(now);
        let is_repeated = |id: &BatchId| id.index - 1 == self.ordered_index || Some(*id) == highest;
        self.iter_reported().filter(is_repeated).collect()
    }

    /// Applies a sequenced block that took `byte_count` bytes of the lane, up to `index`.
    pub fn order(&mut self, index: u64, byte_count: usize) {
        self.recent_bytes = byte_count.max(self.recent_bytes - self.recent_bytes / 8);
        if index <= self.ordered_index {
            return;
        }
        self.ordered_index = index;
        self.waiting_since = None;
        while let Some(entry) = self
            .reports
            .first_entry()
            .filter(|entry| entry.key().0 <= index)
        {
            let (key, reports) = entry.remove_entry();
            if self.available.remove(&key).is_none() {
                self.introduced_counts[reports.first_reporter.as_usize()] -= 1;
            }
        }
    }

    /// Drops the batches up to `index`, which are in a durable block or can never be.
    pub fn release(&mut self, index: u64) {
        while let Some(entry) = self
            .held
            .first_entry()
            .filter(|entry| entry.key().0 <= index)
        {
            self.held_bytes -= entry.remove().hashed.batch.transfers.as_bytes().len();
        }
    }
}
