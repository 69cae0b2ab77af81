//! The sizes, rates and delays of a mesh, which depend on the number of validators.

use std::time::Duration;

use morrow_core::get_max_live_rate;
use morrow_types::{Channel, Parameters};

use super::liveness::LivenessLimits;
use crate::MIB;
use crate::rate::RateLimiter;

/// A turn stops reading once it has read this much from all peers.
pub const MAX_TURN_BYTES: usize = MIB;
/// The cost of handling one message, in bytes of the rate limit.
pub const MESSAGE_COST: usize = 256;

/// A bulk link that carries its share of these bytes per second in both directions takes no copies.
/// It is about three times the data of 20,000 transfers a second.
pub const HEAVY_LOAD_BYTE_RATE: usize = 12 * MIB;

/// Leaves a peer enough for snapshots, packages and copies, however low the data budget is.
pub const MIN_BULK_BYTE_RATE: usize = MIB / 2;

const PAUSE_PER_VALIDATOR: Duration = Duration::from_micros(20);
/// A pause adds to each message delay, so it takes at most this fraction of Δ.
const PAUSES_PER_DELAY_BOUND: u32 = 32;
/// How many times longer a pause can be while the validator waits for its own work.
pub const MAX_PAUSE_FACTOR: u32 = 4;
/// A shorter pause costs a wake-up and saves none.
const MIN_PAUSE: Duration = Duration::from_micros(200);

pub struct MeshLimits {
    /// The size of one read from one peer.
    pub read_bytes: usize,
    /// The frames that await one peer.
    pub queue_bytes: usize,
    /// One peer's bytes plus [`MESSAGE_COST`] for each message. Above it, the peer is not read.
    /// Requested batches, blocks and sender summaries do not count.
    pub cost_per_second: usize,
    /// What a peer may send at once, beyond one second of its rate.
    extra_burst_cost: usize,
    /// The time between polls while messages arrive, so that one wake-up handles several.
    pub pause: Option<Duration>,
    pub liveness: LivenessLimits,
}

impl MeshLimits {
    pub fn new(channel: Channel, count: usize, parameters: &Parameters, data_budget: u64) -> Self {
        let delay_bound = Duration::from_millis(parameters.delay_bound_ms);
        let pause = (PAUSE_PER_VALIDATOR * count as u32).min(delay_bound / PAUSES_PER_DELAY_BOUND);
        let pause = (pause >= MIN_PAUSE).then_some(pause);
        let liveness = LivenessLimits::new(channel, delay_bound);
        match channel {
            Channel::Control => Self {
                read_bytes: 8 * 1024,
                queue_bytes: MIB,
                cost_per_second: (64 * MIB / count).clamp(MIB / 4, 8 * MIB),
                extra_burst_cost: 0,
                pause,
                liveness,
            },
            Channel::Bulk => Self {
                read_bytes: 128 * 1024,
                queue_bytes: (256 * MIB / count).clamp(4 * MIB, 32 * MIB),
                cost_per_second: get_max_live_rate(count, parameters, data_budget)
                    .max(MIN_BULK_BYTE_RATE),
                // An answer is refunded only once its last byte is read.
                extra_burst_cost: 2 * channel.get_max_message_bytes(),
                pause,
                liveness,
            },
        }
    }

    /// Returns the bulk cost per second of all peers together. The quarter above `data_budget` covers
    /// [`MESSAGE_COST`], repeats and copies.
    pub fn get_total_bulk_rate(data_budget: usize) -> usize {
        data_budget / 4 * 5
    }

    /// Returns a limiter for one peer.
    pub fn create_limiter(&self, cost_per_second: usize) -> RateLimiter {
        RateLimiter::new(cost_per_second).with_extra_burst(self.extra_burst_cost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// TCP and TLS leave 94% of 1 Gbit/s.
    const LINK_BYTE_RATE: usize = 940_000_000 / 8;

    /// Returns the bytes per second that 49 of 150 validators may send to one other.
    fn get_hostile_rate() -> usize {
        let budget = morrow_types::DEFAULT_DATA_BUDGET;
        let [control, bulk] = [Channel::Control, Channel::Bulk]
            .map(|channel| MeshLimits::new(channel, 150, &Parameters::default(), budget));
        49 * (control.cost_per_second + bulk.cost_per_second)
    }

    #[test]
    fn hostile_peers_cannot_fill_a_link_within_their_limits() {
        let byte_rate = get_hostile_rate();
        assert!(byte_rate < LINK_BYTE_RATE, "byte_rate={byte_rate}");
    }
}
