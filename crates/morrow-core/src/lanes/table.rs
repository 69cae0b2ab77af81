//! All lanes as this validator sees them, and the cuts through them.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::ThresholdSignature;
use morrow_types::{BatchId, ValidatorIndex, View, get_base_index};

use super::availability::Availability;
use super::congestion::Flow;
use super::limits::{LaneLimits, Role};
use super::rate_cap::RateCap;
use super::store::{BatchStore, Usage};
use crate::election::shuffle_lanes;
use crate::io::Io;
use crate::log::Expansion;
use crate::policy::delays::{ARRIVAL_MARGIN, CONFIRMATION_MARGIN, MAX_AWAITED_AGE};

/// The leader does not wait for batches that hold less than this fraction of a block's bytes.
const STRAGGLER_FRACTION: usize = 256;

pub(super) struct Lane {
    pub store: BatchStore,
    pub availability: Availability,
    pub rate_cap: Option<RateCap>,
}

/// The times of a confirmed batch.
#[derive(Clone, Copy)]
pub(crate) struct BatchAge {
    pub confirmed_at: Duration,
    /// The batch belongs in the block of the first tick from this time on.
    pub expected_at: Duration,
}

pub(crate) struct LaneTable {
    lanes: Vec<Lane>,
    pub(super) limits: LaneLimits,
    /// The view of the latest sequenced block.
    pub(super) ordered_view: View,
}

impl LaneTable {
    pub(super) fn new(io: &Io, limits: LaneLimits, view: View, ordered_indexes: &[u64]) -> Self {
        let lane_count = io.network.validator_count;
        let base_index = get_base_index(io.network.get_epoch());
        let create_lane = |lane: usize| Lane {
            store: BatchStore::new(ordered_indexes.get(lane).copied().unwrap_or(base_index)),
            availability: Availability::new(&limits),
            rate_cap: None,
        };
        Self {
            lanes: (0..lane_count).map(create_lane).collect(),
            limits,
            ordered_view: view,
        }
    }

    pub(super) fn get_lane(&self, lane: ValidatorIndex) -> &Lane {
        &self.lanes[lane.as_usize()]
    }

    pub(super) fn get_lane_mut(&mut self, lane: ValidatorIndex) -> &mut Lane {
        &mut self.lanes[lane.as_usize()]
    }

    pub(super) fn iter_lanes(&self) -> impl Iterator<Item = &Lane> {
        self.lanes.iter()
    }

    pub fn get_ordered_view(&self) -> View {
        self.ordered_view
    }

    pub fn list_ordered_indexes(&self) -> Vec<u64> {
        (self.iter_lanes().map(|lane| lane.store.get_ordered_index())).collect()
    }

    pub fn get_held_bytes(&self, lane: ValidatorIndex) -> usize {
        self.get_lane(lane).store.get_byte_count()
    }

    fn count_held_bytes(&self) -> usize {
        self.iter_lanes()
            .map(|lane| lane.store.get_byte_count())
            .sum()
    }

    /// Returns whether the memory pool is used up, so that only the next block's batches are fetched.
    pub fn is_full(&self) -> bool {
        self.count_held_bytes() >= Role::Receiver.get_pool_bytes()
    }

    pub(super) fn get_flow(&self, lane: ValidatorIndex) -> Flow {
        let window_bytes = self.get_lane(lane).store.get_window_bytes(&self.limits);
        Flow::Lane { lane, window_bytes }
    }

    pub(super) fn is_unordered(&self, id: &BatchId) -> bool {
        id.index > self.get_lane(id.lane).store.get_ordered_index()
    }

    pub(super) fn needs_batch(&self, id: &BatchId) -> bool {
        self.get_lane(id.lane).store.needs_batch(id)
    }

    /// Returns the size of the largest batch that `lane` may add beside `reserved`, if any.
    ///
    /// An equal share of the pool is guaranteed. Beyond it, a lane may hold four times what the pool has
    /// free, so unused memory goes to busy lanes, and lanes that all want more get equal amounts.
    /// The total stays below twice the pool.
    pub(super) fn get_room(
        &self,
        lane: ValidatorIndex,
        role: Role,
        reserved: Usage,
    ) -> Option<usize> {
        let level = self.get_held_bytes(lane) + reserved.bytes;
        let total_bytes = self.count_held_bytes();
        let free_bytes = role.get_pool_bytes().saturating_sub(total_bytes);
        let share_percent = self.get_lane(lane).store.share_percent;
        let share =
            (4 * free_bytes).max(role.get_guaranteed_bytes(self.lanes.len()) * share_percent / 100);
        if !(self.limits.has_memory)(level, share, total_bytes) {
            return None;
        }
        self.get_lane(lane)
            .store
            .get_room(&self.limits, role, reserved)
    }

    /// Gives `id` a slot whatever the limits say.
    pub(super) fn admit(&mut self, now: Duration, id: BatchId, byte_count: usize) {
        let lane = &mut self.lanes[id.lane.as_usize()];
        if let Some(cap) = &mut lane.rate_cap {
            let admitted_bytes = lane.store.get_slot_bytes(&id).unwrap_or(0);
            cap.charge_bytes(now, byte_count.saturating_sub(admitted_bytes));
        }
        lane.store.admit(now, &self.limits, id, byte_count);
        if lane.availability.is_proposable(&id) {
            lane.store.credit_batch(&id);
        }
    }

    /// A tip that an unsequenced ancestor already orders is harmless, so the parent is not needed.
    pub fn build_cut(&self) -> Vec<BatchId> {
        (self
            .iter_lanes()
            .filter_map(|lane| lane.availability.get_proposable_tip()))
        .collect()
    }

    pub fn is_available(&self, id: &BatchId) -> bool {
        self.get_lane(id.lane).availability.is_available(id)
    }

    /// Returns whether a batch that arrived shortly before `tick` is not yet proposable. The
    /// leader's wait for it is bounded, so its owner's word is enough.
    pub fn is_awaiting_batches(&self, io: &Io, tick: Duration) -> bool {
        let times = tick.saturating_sub(io.get_delay(MAX_AWAITED_AGE))..=tick;
        let counts = self
            .iter_lanes()
            .map(|lane| lane.store.count_awaited_bytes(&times));
        let (awaited_bytes, block_bytes) =
            counts.fold((0, 0), |sum, count| (sum.0 + count.0, sum.1 + count.1));
        awaited_bytes > block_bytes / STRAGGLER_FRACTION
    }

    /// Returns the earliest times among the confirmed batches for which `is_selected` is true.
    pub fn find_oldest_confirmed(
        &self,
        io: &Io,
        is_selected: impl Fn(&BatchId) -> bool,
    ) -> Option<BatchAge> {
        let confirmed = self
            .iter_lanes()
            .flat_map(|lane| lane.availability.iter_confirmed());
        let describe = |(id, confirmed_at): (&BatchId, Duration)| {
            let admitted_at = self.get_lane(id.lane).store.get_admission_time(id);
            let expected_at = (admitted_at.unwrap_or(confirmed_at).min(confirmed_at)
                + io.get_delay(ARRIVAL_MARGIN))
            .max(confirmed_at.saturating_sub(io.get_delay(CONFIRMATION_MARGIN)));
            BatchAge {
                confirmed_at,
                expected_at,
            }
        };
        let ages = confirmed.filter(|(id, _)| is_selected(id)).map(describe);
        ages.reduce(|left, right| BatchAge {
            confirmed_at: left.confirmed_at.min(right.confirmed_at),
            expected_at: left.expected_at.min(right.expected_at),
        })
    }

    /// Lists the batches of `cut`, which must all be held, with the lanes shuffled by `seed`.
    pub(super) fn expand_cut(
        &self,
        io: &Io,
        cut: &[BatchId],
        seed: &ThresholdSignature,
    ) -> Expansion {
        let mut expansion = Expansion {
            batches: Vec::new(),
            lane_indexes: self.list_ordered_indexes(),
            write_count: 0,
            expected_at: None,
        };
        for lane in shuffle_lanes(seed, self.lanes.len()) {
            let Ok(position) = cut.binary_search_by_key(&lane, |tip| tip.lane) else {
                continue;
            };
            let (store, start) = (&self.get_lane(lane).store, expansion.batches.len());
            for held in store
                .iter_chain(cut[position])
                .filter_map(|id| store.get_held(&id))
            {
                let lane_index = &mut expansion.lane_indexes[lane.as_usize()];
                *lane_index = held.hashed.batch.id.index.max(*lane_index);
                expansion.write_count = expansion.write_count.max(held.write_count);
                expansion.batches.push(Arc::clone(&held.hashed));
            }
            expansion.batches[start..].reverse();
        }
        let oldest = self.find_oldest_confirmed(io, |id| {
            id.index <= expansion.lane_indexes[id.lane.as_usize()]
        });
        expansion.expected_at = oldest.map(|oldest| oldest.expected_at);
        expansion
    }
}
