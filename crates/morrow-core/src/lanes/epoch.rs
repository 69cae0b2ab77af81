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
