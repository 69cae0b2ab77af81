//! Keeps the batches of recent durable blocks for peers that still lack one of them.
//!
//! A peer that cannot fetch a single batch must download the whole block, and every block that
//! becomes durable in the meantime. Under heavy load that doubles its traffic for seconds, and its
//! clients wait for as long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Batch, BatchId};

#[derive(Default)]
pub(super) struct RetainedBatches {
    batches: BTreeMap<BatchId, Arc<Batch>>,
    /// The keys of `batches`, each with its expiry time, in ascending order of time.
    expiries: VecDeque<(Duration, BatchId)>,
    byte_count: usize,
}

impl RetainedBatches {
    pub fn get(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        self.batches.get(id)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Adds `batch`, which must not be retained already.
    pub fn insert(&mut self, batch: Arc<Batch>, expires_at: Duration) {
        self.byte_count += batch.get_byte_count();
        self.expiries.push_back((expires_at, batch.id));
        self.batches.insert(batch.id, batch);
    }

    /// Drops the expired batches, and then the oldest ones until at most `max_bytes` remain.
    pub fn evict(&mut self, now: Duration, max_bytes: usize) {
        while let Some((_, id)) = (self.expiries)
            .pop_front_if(|(expires_at, _)| *expires_at <= now || self.byte_count > max_bytes)
            && let Some(batch) = self.batches.remove(&id)
        {
            self.byte_count -= batch.get_byte_count();
        }
    }
}
