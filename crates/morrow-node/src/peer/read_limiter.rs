//! Decides when a mesh may read from a peer.
//!
//! Each peer's own limit allows for the busiest honest peer, so those of f peers together would
//! leave the lanes too little of a link. On the bulk channel, a peer is therefore read above its
//! *guarantee* only while all peers together stay within a total. Honest peers alone do.

use std::time::{Duration, Instant};

use morrow_types::{Change, MAX_MEMBER_IDS};

use super::limits::{MIN_BULK_BYTE_RATE, MeshLimits};
use crate::rate::RateLimiter;

/// Reads within the guarantees can exceed the total for any time, so its debt needs a limit.
const MAX_TOTAL_DEBT: Duration = Duration::from_millis(500);

pub struct ReadLimiter {
    /// By member id.
    peers: Vec<RateLimiter>,
    shared: Option<SharedLimit>,
}

struct SharedLimit {
    /// By member id.
    guarantees: Vec<RateLimiter>,
    total: RateLimiter,
}

impl ReadLimiter {
    /// Limits each peer separately.
    pub fn new(limits: &MeshLimits) -> Self {
        Self {
            peers: vec![limits.create_limiter(limits.cost_per_second); MAX_MEMBER_IDS],
            shared: None,
        }
    }

    /// Adds the total of the bulk channel, and the guarantees that the lane weights of `change` need.
    pub fn add_shared_limit(&mut self, limits: &MeshLimits, change: &Change) {
        let data_budget = change.get_data_budget() as usize;
        let total_rate = MeshLimits::get_total_bulk_rate(data_budget);
        let weight_sum: usize = (change.members.iter())
            .map(|member| usize::from(member.lane.weight))
            .sum();
        let create_guarantee = |weight: u16| {
            // A peer sends its own lane, and forwards an equal part of every lane's shards.
            let lane_rate = data_budget * usize::from(weight) / weight_sum;
            let rate = lane_rate + total_rate / change.members.len();
            limits.create_limiter(rate.max(MIN_BULK_BYTE_RATE))
        };
        let mut guarantees = vec![create_guarantee(0); MAX_MEMBER_IDS];
        for (id, member) in change.iter_member_ids().zip(&change.members) {
            guarantees[id.as_usize()] = create_guarantee(member.lane.weight);
        }
        self.shared = Some(SharedLimit {
            guarantees,
            total: RateLimiter::new(total_rate),
        });
    }

    /// Returns the time until peers may exceed their guarantees. A turn uses one result for all of
    /// them, or the first in its order would take everything that the total allows.
    pub fn get_total_delay(&self, now: Instant) -> Duration {
        (self.shared.as_ref()).map_or(Duration::ZERO, |shared| shared.total.get_delay(now))
    }

    /// Returns the time until `peer` may be read.
    pub fn get_delay(&self, now: Instant, peer: usize, total_delay: Duration) -> Duration {
        let shared_delay = (self.shared.as_ref()).map_or(Duration::ZERO, |shared| {
            shared.guarantees[peer].get_delay(now).min(total_delay)
        });
        self.peers[peer].get_delay(now).max(shared_delay)
    }

    /// Charges a read of `cost` to `peer`, and returns `refund` of this and earlier charges.
    pub fn charge_read(&mut self, now: Instant, peer: usize, cost: usize, refund: usize) {
        self.peers[peer].charge(now, cost);
        self.peers[peer].refund(refund);
        if let Some(SharedLimit { guarantees, total }) = &mut self.shared {
            // What a peer borrows from the total does not reduce its later guarantee.
            guarantees[peer].try_charge(now, cost);
            guarantees[peer].refund(refund);
            if total.get_delay(now) < MAX_TOTAL_DEBT {
                total.charge(now, cost);
            }
            total.refund(refund);
        }
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Bls;
    use morrow_types::{Channel, Configuration, DEFAULT_DATA_BUDGET, Genesis, Parameters};

    use super::*;

    /// TCP and TLS leave 94% of 1 Gbit/s.
    const LINK_BYTE_RATE: usize = 940_000_000 / 8;
    const HOSTILE_COUNT: usize = 49;
    const LANE_RATE: usize = DEFAULT_DATA_BUDGET as usize / 150;
    const TURNS_PER_SECOND: usize = 100;
    /// The bursts are used up before these.
    const MEASURED_SECONDS: std::ops::Range<usize> = 10..20;

    fn create_limits(channel: Channel) -> MeshLimits {
        MeshLimits::new(channel, 150, &Parameters::default(), DEFAULT_DATA_BUDGET)
    }

    /// Returns the bytes per second that are read from each of 150 peers, which offer `get_rate`.
    /// The last peer's lane has `weight`.
    fn measure_rates(weight: u16, get_rate: impl Fn(usize) -> usize) -> Vec<usize> {
        let (genesis, _) = Genesis::deal::<Bls>(150, 101, Parameters::default(), [1; 32]);
        let mut change = Configuration::from_genesis(&genesis).change;
        change.members[149].lane.weight = weight;
        let limits = create_limits(Channel::Bulk);
        let mut limiter = ReadLimiter::new(&limits);
        limiter.add_shared_limit(&limits, &change);
        let (start, mut backlogs, mut byte_counts) = (Instant::now(), [0; 150], [0; 150]);
        for turn in 0..MEASURED_SECONDS.end * TURNS_PER_SECOND {
            let now = start + Duration::from_secs(turn as u64) / TURNS_PER_SECOND as u32;
            let total_delay = limiter.get_total_delay(now);
            for peer in 0..150 {
                backlogs[peer] += get_rate(peer) / TURNS_PER_SECOND;
                if limiter.get_delay(now, peer, total_delay).is_zero() {
                    let byte_count = backlogs[peer].min(limits.read_bytes);
                    limiter.charge_read(now, peer, byte_count, 0);
                    backlogs[peer] -= byte_count;
                    if MEASURED_SECONDS.contains(&(turn / TURNS_PER_SECOND)) {
                        byte_counts[peer] += byte_count;
                    }
                }
            }
        }
        Vec::from_iter(byte_counts.map(|count| count / MEASURED_SECONDS.len()))
    }

    /// Returns all bytes per second that a link carries while the hostile peers flood both channels.
    fn measure_flood(honest_rate: usize) -> usize {
        let rates = measure_rates(1, |peer| match peer {
            ..HOSTILE_COUNT => LINK_BYTE_RATE,
            _ => honest_rate,
        });
        let min_rate = *rates[HOSTILE_COUNT..].iter().min().unwrap();
        assert!(min_rate >= honest_rate * 99 / 100, "min_rate={min_rate}");
        let control_rate = HOSTILE_COUNT * create_limits(Channel::Control).cost_per_second;
        rates.iter().sum::<usize>() + control_rate
    }

    #[test]
    fn hostile_peers_leave_a_link_the_guaranteed_rate_of_honest_lanes() {
        for honest_rate in [0, LANE_RATE / 2, LANE_RATE] {
            let byte_rate = measure_flood(honest_rate);
            assert!(byte_rate < LINK_BYTE_RATE, "byte_rate={byte_rate}");
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn known_issue_flood_leaves_a_link_the_forwarded_shards_of_hostile_lanes() {
        let byte_rate = measure_flood(LANE_RATE + LANE_RATE * HOSTILE_COUNT / 150);
        assert!(
            byte_rate < LINK_BYTE_RATE,
            "known issue: byte_rate={byte_rate}"
        );
    }

    #[test]
    fn flood_takes_nothing_from_the_guarantee_of_a_weighted_lane_and_its_forwarded_shards() {
        let expected = DEFAULT_DATA_BUDGET as usize * 2 / 151 + LANE_RATE;
        let rates = measure_rates(2, |peer| match peer {
            ..HOSTILE_COUNT => LINK_BYTE_RATE,
            149 => expected,
            _ => LANE_RATE,
        });
        assert!(rates[149] >= expected * 99 / 100, "rate={}", rates[149]);
    }

    #[test]
    fn honest_peer_exceeds_its_guarantee_while_all_lanes_use_the_budget() {
        let expected = create_limits(Channel::Bulk).cost_per_second;
        let rates = measure_rates(1, |peer| if peer == 149 { expected } else { LANE_RATE });
        assert!(rates[149] >= expected * 99 / 100, "rate={}", rates[149]);
    }
}
