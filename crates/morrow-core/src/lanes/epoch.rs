//! What the lanes take from an epoch's configuration, and what they leave to the next epoch.

use morrow_types::{Configuration, Transfer};

use super::limits::Role;
use super::rate_cap::RateCap;
use super::state::Lanes;
use crate::io::{Io, Ticket};

impl Lanes {
    /// Gives each lane its weight and its rate cap.
    pub fn apply_policies(&mut self, io: &Io, configuration: &Configuration) {
        let policies = configuration
            .change
            .members
            .iter()
            .map(|member| member.lane);
        let total_weight: usize = policies
            .clone()
            .map(|policy| usize::from(policy.weight))
            .sum();
        for (index, policy) in io.network.iter_validators().zip(policies) {
            let lane = self.table.get_lane_mut(index);
            lane.store.share_percent =
                (100 * usize::from(policy.weight) * io.network.validator_count)
                    .div_ceil(total_weight);
            let role = if index == io.index {
                Role::Owner
            } else {
                Role::Receiver
            };
            lane.rate_cap = policy
                .max_bytes_per_second
                .map(|rate| RateCap::new(rate as usize, role));
        }
    }

    /// Returns the submissions that have no answer. No job may be running.
    pub fn into_submissions(self) -> Vec<(Ticket, Transfer)> {
        self.producer.into_submissions()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use morrow_crypto::Model;
    use morrow_types::{BatchId, Genesis, LanePolicy, Parameters, ValidatorIndex, View};

    use super::*;
    use crate::io::Now;
    use crate::lanes::LaneLimits;

    /// Returns how many KiB validator 0 admits at once from lane 1, and from a lane with the default policy.
    fn measure_admissions(policy: LanePolicy) -> [usize; 2] {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let (network, mut configuration) =
            (genesis.to_network(), Configuration::from_genesis(&genesis));
        configuration.change.members[1].lane = policy;
        let mut io = Io::new(
            network,
            ValidatorIndex(0),
            [0; 32],
            Duration::ZERO,
            Now::default(),
        );
        let mut lanes = Lanes::new(&mut io, LaneLimits::new(&network), None, &[]);
        lanes.apply_policies(&io, &configuration);
        [1, 2].map(|lane| {
            let ids = (1..).map(|index| BatchId {
                index,
                ..BatchId::create_root(ValidatorIndex(lane))
            });
            128 * ids
                .take_while(|id| lanes.admit_batch(&io, View(1), *id, 128 << 10))
                .count()
        })
    }

    #[test]
    fn receiver_divides_the_windows_by_weight() {
        assert_eq!(measure_admissions(LanePolicy::default()), [2048, 2048]);
        assert_eq!(
            measure_admissions(LanePolicy {
                weight: 5,
                max_bytes_per_second: None
            }),
            [5120, 1024]
        );
    }

    #[test]
    fn receiver_refuses_a_lane_above_its_rate_cap() {
        // Four seconds at nine eighths of the cap, and the batch that exceeds them.
        assert_eq!(
            measure_admissions(LanePolicy {
                weight: 1,
                max_bytes_per_second: Some(128 << 10)
            }),
            [640, 2048]
        );
    }
}
