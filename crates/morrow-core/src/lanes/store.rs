//! The batches of one lane that this validator has admitted, and what they cost the lane.
//!
//! A batch gets a *slot* before any of it is verified, stored or echoed. The slot counts toward the
//! lane's *window* until a leader may propose the batch, and toward the lane's share of memory until
//! its index is released. Forks need no rule of their own: each takes a slot, and expires.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{BatchId, HashedBatch};

use super::limits::{LaneLimits, MAX_WINDOW_BYTES, MIN_BATCH_CHARGE, Role};
use crate::io::Io;
use crate::policy::delays::get_retransmission_timeout;

pub(super) struct HeldBatch {
    pub hashed: Arc<HashedBatch>,
    /// The data log count at which the batch is synced.
    pub write_count: u64,
    /// Whether this validator has promised to keep the batch and its unordered ancestors.
    is_reported: bool,
}

struct Slot {
    byte_count: usize,
    admitted_at: Duration,
    /// The window that the lane had earned at that time, while the slot counts toward it.
    window_bytes: Option<usize>,
    /// How often this validator has forwarded its shard, and from when it may do so again.
    forward_count: u32,
    next_forward_at: Duration,
    /// Absent until the batch is verified.
    held: Option<HeldBatch>,
}

/// A number of batches and the bytes that they are charged.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub count: usize,
    pub bytes: usize,
}

impl Usage {
    pub fn add_batch(self, byte_count: usize) -> Self {
        Self {
            count: self.count + 1,
            bytes: self.bytes + byte_count.max(MIN_BATCH_CHARGE),
        }
    }
}

pub(super) struct BatchStore {
    /// The highest index that a sequenced block has ordered or expired.
    ordered_index: u64,
    /// Ordered batches stay until the block after theirs is durable, for peers that lack them.
    slots: BTreeMap<BatchId, Slot>,
    byte_count: usize,
    /// The bytes that became proposable in about the last three seconds.
    recent_bytes: usize,
    /// The lane's weight, in percent of the mean weight.
    pub share_percent: usize,
}

impl BatchStore {
    pub fn new(ordered_index: u64) -> Self {
        Self {
            ordered_index,
            slots: BTreeMap::new(),
            byte_count: 0,
            recent_bytes: 0,
            share_percent: 100,
        }
    }

    pub fn get_ordered_index(&self) -> u64 {
        self.ordered_index
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    fn iter_unordered(&self) -> impl Iterator<Item = (&BatchId, &Slot)> {
        (self.slots.iter().rev()).take_while(|(id, _)| id.index > self.ordered_index)
    }

    /// The window grows only with traffic that can be ordered, so junk never gets more than the
    /// base. It does not shrink under a charged slot: an owner that restarts after filling its
    /// window still has the other half of what its receivers allow.
    pub fn get_window_bytes(&self, limits: &LaneLimits) -> usize {
        let windows = self
            .iter_unordered()
            .filter_map(|(_, slot)| slot.window_bytes);
        windows.fold(self.get_earned_window_bytes(limits), usize::max)
    }

    fn get_earned_window_bytes(&self, limits: &LaneLimits) -> usize {
        limits.get_base_window(self.share_percent) + (self.recent_bytes / 2).min(MAX_WINDOW_BYTES)
    }

    pub fn get_window_usage(&self) -> Usage {
        let charged = (self.iter_unordered()).filter(|(_, slot)| slot.window_bytes.is_some());
        charged.fold(Usage::default(), |usage, (_, slot)| {
            usage.add_batch(slot.byte_count)
        })
    }

    /// Returns the size of the largest batch that fits beside `reserved`, or `None` if none does.
    pub fn get_room(&self, limits: &LaneLimits, role: Role, reserved: Usage) -> Option<usize> {
        let scale = if role == Role::Owner { 1 } else { 2 };
        let (usage, max_count) = (self.get_window_usage(), limits.unordered_count * scale);
        let room =
            (self.get_window_bytes(limits) * scale).checked_sub(usage.bytes + reserved.bytes)?;
        let has_room = room >= MIN_BATCH_CHARGE
            && usage.count + reserved.count < max_count / 2
            && self.count_unordered() + reserved.count < max_count;
        has_room.then_some(room)
    }

    pub fn count_unordered(&self) -> usize {
        self.iter_unordered().count()
    }

    /// Returns the bytes that `id` has been admitted with.
    pub fn get_slot_bytes(&self, id: &BatchId) -> Option<usize> {
        self.slots.get(id).map(|slot| slot.byte_count)
    }

    pub fn get_admission_time(&self, id: &BatchId) -> Option<Duration> {
        self.slots.get(id).map(|slot| slot.admitted_at)
    }

    /// Creates or enlarges the slot of `id`. The caller has checked the limits.
    pub fn admit(&mut self, now: Duration, limits: &LaneLimits, id: BatchId, byte_count: usize) {
        let window_bytes = Some(self.get_earned_window_bytes(limits));
        let slot = self.slots.entry(id).or_insert(Slot {
            byte_count: 0,
            admitted_at: now,
            window_bytes,
            forward_count: 0,
            next_forward_at: now,
            held: None,
        });
        self.byte_count += byte_count.saturating_sub(slot.byte_count);
        slot.byte_count = slot.byte_count.max(byte_count);
    }

    /// Returns whether the shard of `id` may be forwarded now. That is allowed twice as often as an
    /// honest owner retransmits.
    pub fn record_forward(&mut self, io: &Io, id: &BatchId) -> bool {
        let Some(slot) = self
            .slots
            .get_mut(id)
            .filter(|slot| io.now >= slot.next_forward_at)
        else {
            return false;
        };
        slot.next_forward_at =
            io.now + get_retransmission_timeout(&io.network, slot.forward_count) / 2;
        slot.forward_count += 1;
        true
    }

    /// Takes a proposable batch out of the window, and widens the window by it. Returns whether
    /// the batch was still charged.
    pub fn credit_batch(&mut self, id: &BatchId) -> bool {
        let Some(slot) = self
            .slots
            .get_mut(id)
            .filter(|slot| slot.window_bytes.is_some())
        else {
            return false;
        };
        slot.window_bytes = None;
        self.recent_bytes += slot.byte_count;
        true
    }

    /// Returns whether the owner may soon have to wait for this validator's statements.
    pub fn is_window_filling(&self, limits: &LaneLimits) -> bool {
        let usage = self.get_window_usage();
        usage.bytes * 2 >= self.get_window_bytes(limits)
            || usage.count * 3 >= limits.unordered_count
    }

    /// Forgets one in `divisor` of the recent bytes.
    pub fn decay_window(&mut self, divisor: usize) {
        self.recent_bytes -= self.recent_bytes.div_ceil(divisor);
    }

    /// Returns the bytes that were admitted during `times` and are not yet proposable, and all
    /// unordered bytes.
    pub fn count_awaited_bytes(&self, times: &RangeInclusive<Duration>) -> (usize, usize) {
        self.iter_unordered()
            .fold((0, 0), |(awaited, all), (_, slot)| {
                let is_awaited = slot.window_bytes.is_some() && times.contains(&slot.admitted_at);
                (
                    awaited + slot.byte_count * usize::from(is_awaited),
                    all + slot.byte_count,
                )
            })
    }

    pub fn get_held(&self, id: &BatchId) -> Option<&HeldBatch> {
        self.slots.get(id)?.held.as_ref()
    }

    pub fn needs_batch(&self, id: &BatchId) -> bool {
        id.index > self.ordered_index && self.get_held(id).is_none()
    }

    /// Fills the slot of an admitted batch.
    pub fn hold(&mut self, hashed: HashedBatch, write_count: u64) {
        if let Some(slot) = self.slots.get_mut(&hashed.batch.id) {
            slot.held = Some(HeldBatch {
                hashed: Arc::new(hashed),
                write_count,
                is_reported: false,
            });
        }
    }

    pub fn iter_reported(&self) -> impl Iterator<Item = BatchId> {
        let is_reported = |slot: &Slot| slot.held.as_ref().is_some_and(|held| held.is_reported);
        (self.iter_unordered()).filter_map(move |(id, slot)| is_reported(slot).then_some(*id))
    }

    /// Marks and returns the lowest synced batch whose chain is complete and that is not reported.
    /// One beyond the limit waits until the ordered index rises.
    pub fn take_reportable(&mut self, limits: &LaneLimits, synced_count: u64) -> Option<BatchId> {
        let is_reportable = |held: &&HeldBatch| {
            let parent = held.hashed.batch.get_parent_id();
            !held.is_reported
                && held.write_count <= synced_count
                && (parent.index <= self.ordered_index
                    || self.get_held(&parent).is_some_and(|held| held.is_reported))
        };
        let batches = self
            .iter_unordered()
            .filter_map(|(_, slot)| slot.held.as_ref());
        let id = batches.filter(is_reportable).last()?.hashed.batch.id;
        if self.iter_reported().count() >= limits.unordered_count {
            return None;
        }
        self.slots.get_mut(&id)?.held.as_mut()?.is_reported = true;
        Some(id)
    }

    /// Iterates from `tip` down its unordered chain. The last id is not held if the chain has a gap.
    pub fn iter_chain(&self, tip: BatchId) -> impl Iterator<Item = BatchId> {
        let get_parent = |id: &BatchId| Some(self.get_held(id)?.hashed.batch.get_parent_id());
        std::iter::successors(Some(tip), get_parent).take_while(|id| id.index > self.ordered_index)
    }

    /// Returns the highest batch of the unordered chain up to `tip` that is not held.
    pub fn find_missing(&self, tip: BatchId) -> Option<BatchId> {
        self.iter_chain(tip)
            .last()
            .filter(|id| self.needs_batch(id))
    }

    /// Returns whether the ordered index has risen.
    pub fn order(&mut self, index: u64) -> bool {
        let is_raised = index > self.ordered_index;
        self.ordered_index = self.ordered_index.max(index);
        is_raised
    }

    /// Drops the batches up to `index`, which are in a durable block or can never be.
    pub fn release(&mut self, index: u64) {
        while let Some(entry) = self
            .slots
            .first_entry()
            .filter(|entry| entry.key().index <= index)
        {
            self.byte_count -= entry.remove().byte_count;
        }
    }
}
