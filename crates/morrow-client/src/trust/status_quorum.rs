//! Decides whether fresh, signed statuses show that a configuration is the current one.
//!
//! The limits on a change leave a correct member of the next epoch in every quorum. That member
//! reports the next epoch, or is cut off from it and stops being ready.
//!
//! After several changes, a whole quorum of an old epoch can be hostile or departed. The other
//! listed nodes must therefore have their chance to prove a later epoch.

use std::collections::{BTreeMap, BTreeSet};

use morrow_api::Claimant;
use morrow_types::{Configuration, Height, MemberId, get_fault_count, get_quorum_range};

/// What one listed node has answered.
#[derive(Clone, Copy)]
pub enum StatusReport {
    /// No answer so far.
    Missing,
    /// It has had its chance: its answer does not count, or recent requests had none in time.
    Unreachable,
    Observer,
    Ready {
        claimant: Claimant,
        finalized_height: Height,
    },
}

pub struct StatusQuorum {
    /// The listed member id, if any, and the report of each node.
    pub reports: Vec<(Option<MemberId>, StatusReport)>,
    /// Whether every node has answered, failed or timed out.
    pub is_complete: bool,
}

impl StatusQuorum {
    /// Returns the lowest finalized height that a quorum of the members of `configuration` does not
    /// exceed, if the reports show that those are the current members.
    pub fn find_quorum_height(&self, configuration: &Configuration) -> Result<Height, String> {
        let (change, quorum) = (&configuration.change, configuration.get_quorum());
        let identities = BTreeSet::from_iter(change.get_identities());
        let (mut heights, mut node_count) = (BTreeMap::new(), 0);
        let mut unreachable_count = 0;
        for &(listed_member, report) in &self.reports {
            match report {
                StatusReport::Ready {
                    claimant,
                    finalized_height,
                } if claimant.epoch <= change.epoch && identities.contains(&claimant.identity) => {
                    let is_new = heights
                        .insert(claimant.identity, finalized_height)
                        .is_none();
                    node_count += usize::from(is_new);
                }
                StatusReport::Observer => {}
                _ if listed_member.is_some_and(|member| change.has_departed(member)) => {}
                StatusReport::Unreachable => unreachable_count += 1,
                _ => node_count += 1,
            }
        }
        let honest_threshold = get_fault_count(node_count + unreachable_count) + 1;
        let list_threshold = if self.is_complete {
            honest_threshold
        } else {
            honest_threshold.max(*get_quorum_range(node_count).start())
        };
        let (ready_count, required_count) = (heights.len(), quorum.max(list_threshold));
        if ready_count < required_count {
            return Err(format!(
                "{ready_count} members of epoch {} have signed that they are ready, expected at least {required_count}",
                change.epoch
            ));
        }
        let mut heights = Vec::from_iter(heights.into_values());
        heights.sort_unstable();
        Ok(heights[quorum - 1])
    }
}
