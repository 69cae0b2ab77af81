//! The timings that decide latency and the cost of hostile leaders.
//!
//! `docs/internals/protocol.md` derives each one.

use morrow_types::Network;
use serde::{Deserialize, Serialize};

use crate::io::DeltaPercent;

/// A view is guarded from this age, which is its distance to the highest finalized view. It is the
/// last view of the five-view promise. An ordinary view is quicker, whether it succeeds or fails.
pub const GUARD_AGE: u64 = 5;

/// Each member has two ranks, and a message has one byte for a rank.
const MAX_COMMITTEE_SIZE: u64 = u8::MAX as u64 / 2;

/// The timings of consensus and of the lanes' flushes.
///
/// A validator always uses the default. The simulator replaces single values to show what each
/// one prevents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// How long before a tick every lane flushes the bulk of an interval's transfers.
    pub early_flush_lead: DeltaPercent,
    /// How long before a tick every lane flushes the rest. The leader must hear of it by the tick.
    pub flush_lead: DeltaPercent,
    /// How long past a tick the leader may wait for those batches. `Ready` is sent at its end.
    pub batch_wait: DeltaPercent,
    /// The same wait in the short interval, which has only the early flush.
    pub short_batch_wait: DeltaPercent,
    /// From a quorum of `Ready` to the nullify vote: the leader's lag, the proposal and the votes.
    pub view_timeout: DeltaPercent,
    /// The limit on an overloaded validator's wait for a peer's certificate. 0 turns that wait off.
    pub max_combining_delay: DeltaPercent,
    /// A cut is invalid if it omits a batch that the voter confirmed this long before it arrived.
    pub inclusion_age: DeltaPercent,
    /// A block that is durable this long after its tick is late, and turns on the short interval.
    pub late_block_delay: DeltaPercent,
    /// The block interval is divided into short intervals of at least this length.
    pub short_interval: DeltaPercent,
    /// The short interval lasts this many times as long as the block was late, so at most about
    /// one transfer in this many is delayed beyond `late_block_delay`. 0 turns it off.
    pub short_interval_factor: u32,
    /// The term: a failed turn lists its proposer for at most this many views, and over half as many.
    pub skip_views: u64,
    /// From entering a view of age 6 or more to its rank 0: entry skew and the finalize votes.
    pub guard_start_delay: DeltaPercent,
    /// From entering a rank to closing it: the entry skew, the proposal and the endorsements.
    pub rank_timeout: DeltaPercent,
    /// From leaving the last rank to the nullify vote: the skew, the confirmations and the votes.
    pub guard_final_timeout: DeltaPercent,
    /// How much of the quorum round trip's excess over 2Δ the delay estimate adds to Δ, in percent.
    pub round_trip_gain_percent: u32,
    /// The backoff grows once turns have failed for this many timeout units. 0 turns it off.
    pub backoff_threshold: DeltaPercent,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            early_flush_lead: DeltaPercent(200),
            flush_lead: DeltaPercent(70),
            batch_wait: DeltaPercent(120),
            short_batch_wait: DeltaPercent(60),
            view_timeout: DeltaPercent(300),
            max_combining_delay: DeltaPercent(100),
            inclusion_age: DeltaPercent(340),
            late_block_delay: DeltaPercent(350),
            short_interval: DeltaPercent(250),
            short_interval_factor: 256,
            skip_views: 2048,
            guard_start_delay: DeltaPercent(200),
            rank_timeout: DeltaPercent(300),
            guard_final_timeout: DeltaPercent(300),
            round_trip_gain_percent: 100,
            backoff_threshold: DeltaPercent(2000),
        }
    }
}

impl Timing {
    /// Returns the time from the start of a turn's timeout by which a block must be finalized. `rank`
    /// is `None` in an ordinary view. An honest proposer has its notarization or its candidate by the
    /// timeout. The finalize votes take Δ, and a candidate needs two more rounds before them.
    pub fn get_turn_deadline(&self, rank: Option<u8>) -> DeltaPercent {
        DeltaPercent(match rank {
            None => self.view_timeout.0.saturating_add(100),
            Some(_) => self.rank_timeout.0.saturating_add(300),
        })
    }
}

/// Returns the number of members in a guarded view's committee. The five-view promise fails only if
/// all of them are hostile, which is impossible with f + 1.
pub fn get_committee_size(network: &Network) -> u8 {
    let member_count = match network.parameters.guard_committee_size {
        0 => 0,
        size => 2 * size + 2,
    };
    (member_count.min(network.get_honest_threshold() as u64)).min(MAX_COMMITTEE_SIZE) as u8
}

/// Returns the number of ranks in a guarded view. Each member has two.
pub fn get_rank_count(network: &Network) -> u8 {
    2 * get_committee_size(network)
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Model;
    use morrow_types::{Genesis, MAX_VALIDATORS, Parameters};

    use super::*;

    #[test]
    fn committee_of_a_new_network_has_an_honest_member() {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::for_new_network(), [7; 32]);
        let mut network = genesis.to_network();
        for validator_count in 4..=378 {
            network.validator_count = validator_count;
            network.quorum = morrow_types::get_default_quorum(validator_count);
            let member_count = usize::from(get_committee_size(&network));
            assert_eq!(member_count, (validator_count - 1) / 3 + 1);
        }
    }

    #[test]
    fn rank_count_never_falls_as_the_parameter_rises() {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let mut network = genesis.to_network();
        network.validator_count = MAX_VALIDATORS;
        let rank_counts = Vec::from_iter((1..=100).map(|size| {
            network.parameters.guard_committee_size = size;
            get_rank_count(&network)
        }));
        assert!(rank_counts.is_sorted(), "rank_counts={rank_counts:?}");
        assert_eq!(rank_counts[99], 254);
    }
}
