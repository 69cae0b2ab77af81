//! The thresholds and limits of the lanes that follow from the size of the network.

use morrow_crypto::ThresholdSignature;
use morrow_types::{DEFAULT_DATA_BUDGET, MAX_CHUNK_BYTES, Network, ValidatorSet};

use super::cost::STATEMENT_BYTES;

/// An available batch is among the reports of over a third of the honest validators, so fewer than
/// this multiple of the batches that one validator reports are available.
const ECHOES_PER_REPORT: usize = 3;

/// In a small network, the limit on the unavailable batches that one peer is the first to name.
const MIN_NAMED_COUNT: usize = 1024;

/// The pool grows to at most 1 GiB, which holds 2 s of three million transfers a second.
const MAX_SCALE_PERCENT: u64 = 800;

/// The limits and thresholds of the lanes.
///
/// A validator always uses [`LaneLimits::new`]. The simulator replaces single values to show what
/// each one prevents.
#[derive(Clone, Copy, Debug)]
pub struct LaneLimits {
    /// The most unordered batches of one lane that an owner sends, and that a validator reports.
    pub unordered_count: usize,
    /// The window of a lane with no recent traffic.
    pub base_window_bytes: usize,
    /// The cost by which all lanes together may exceed their windows at a receiver.
    pub shared_window_bytes: usize,
    /// The rate at which a receiver admits a lane's data, in percent of the owner's rate.
    pub receiver_rate_percent: usize,
    /// The number of reports that make a batch available.
    pub availability_threshold: usize,
    /// Returns the bytes that a lane may hold whatever the others do, from its share of the pool.
    pub get_guaranteed_memory: fn(usize) -> usize,
    /// The bytes of batches that an owner plans for. A receiver allows a quarter more.
    pub pool_bytes: usize,
    /// Selects the restarted peers whose earlier statements no longer count.
    pub select_withdrawn: fn(ValidatorSet) -> ValidatorSet,
    /// Picks what shuffles a block's lanes, from the seeds of its own view and of its parent's.
    pub choose_lane_seed: fn(ThresholdSignature, ThresholdSignature) -> ThresholdSignature,
}

impl LaneLimits {
    /// Returns the limits for `network`.
    pub fn new(network: &Network) -> Self {
        let lane_count = network.validator_count;
        let snapshot_bytes_per_batch = (1 + ECHOES_PER_REPORT) * STATEMENT_BYTES * lane_count;
        Self {
            // All statements of a validator must fit in one bulk message.
            unordered_count: (MAX_CHUNK_BYTES / snapshot_bytes_per_batch).min(48),
            base_window_bytes: ((40 << 20) / lane_count).min(1 << 20),
            shared_window_bytes: 2 << 20,
            receiver_rate_percent: 106,
            availability_threshold: network.get_thresholds().get_availability_threshold(),
            get_guaranteed_memory: |share| share,
            pool_bytes: 128 << 20,
            select_withdrawn: |restarted| restarted,
            choose_lane_seed: |own_seed, _| own_seed,
        }
    }

    /// Returns the limits for `data_budget`. Memory and windows hold its data for a fixed time, so
    /// they grow with a budget above the default.
    pub fn scale_to_budget(mut self, data_budget: u64) -> Self {
        let percent = (data_budget * 100 / DEFAULT_DATA_BUDGET).clamp(100, MAX_SCALE_PERCENT);
        for bytes in [&mut self.pool_bytes, &mut self.shared_window_bytes] {
            *bytes += (*bytes / 100).saturating_mul(percent as usize - 100);
        }
        self
    }

    /// Returns how many statements of one peer about unknown batches are kept. An honest peer may be
    /// the only one that reports the batches of f hostile lanes.
    pub fn get_max_named_count(&self, network: &Network) -> usize {
        (network.validator_count * self.unordered_count / 2).max(MIN_NAMED_COUNT)
    }

    /// Returns the most batches of one lane that can be available and unordered.
    pub fn get_available_count(&self) -> usize {
        ECHOES_PER_REPORT * self.unordered_count
    }
}
