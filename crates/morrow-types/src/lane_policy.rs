//! How much data the lanes may carry: a total budget, which the members divide by weight.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The data budget in bytes per second of a configuration that sets none.
pub const DEFAULT_DATA_BUDGET: u64 = 64_000_000;
/// The valid data budgets in bytes per second.
pub const DATA_BUDGETS: RangeInclusive<u64> = 1_000_000..=10_000_000_000;
/// The valid weights of a lane.
pub const LANE_WEIGHTS: RangeInclusive<u64> = 1..=100;
/// The valid rate caps. A quarter of a second at the lowest still holds the longest transfer.
pub const LANE_RATE_CAPS: RangeInclusive<u64> = 32 << 10..=1 << 30;

/// What one member's lane may use.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct LanePolicy {
    /// The lane's share of the data budget is proportional to this.
    pub weight: u16,
    /// The limit on the lane's transfer bytes per second.
    pub max_bytes_per_second: Option<u32>,
}

impl Default for LanePolicy {
    fn default() -> Self {
        Self {
            weight: 1,
            max_bytes_per_second: None,
        }
    }
}

/// The data budget and the lane weights of epoch 0.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LaneSettings {
    /// The limit on the data of all lanes together.
    pub data_budget_bytes_per_second: u64,
    /// By validator index.
    pub weights: Vec<u16>,
}

impl LaneSettings {
    /// Returns the settings of a genesis that has none.
    pub fn create_default(validator_count: usize) -> Self {
        Self {
            data_budget_bytes_per_second: DEFAULT_DATA_BUDGET,
            weights: vec![LanePolicy::default().weight; validator_count],
        }
    }
}
