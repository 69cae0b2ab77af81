//! Checks that the honest validators hold one skip list of at most f proposers (P4).

use std::collections::{BTreeMap, BTreeSet};

use morrow_types::get_fault_count;

use super::{Observation, Violations};
use crate::time::Micros;
use crate::violation::Check;

/// A change reaches every list within 5Δ, and a lost message is repeated within 20Δ.
const MAX_DISAGREEMENT_DELAY_BOUNDS: u64 = 30;

/// The validators that have been on one side of a disagreement in every sample since it began.
struct Disagreement {
    since: Micros,
    listers: BTreeSet<u16>,
    others: BTreeSet<u16>,
}

pub(crate) struct ListChecker {
    max_disagreement: Micros,
    /// By epoch and proposer.
    disagreements: BTreeMap<(u64, usize), Disagreement>,
}

impl ListChecker {
    pub fn new(delay_bound: Micros) -> Self {
        Self {
            max_disagreement: MAX_DISAGREEMENT_DELAY_BOUNDS * delay_bound,
            disagreements: BTreeMap::new(),
        }
    }

    /// Call with each sample of the running honest validators.
    pub fn check_sample(
        &mut self,
        now: Micros,
        is_stable: bool,
        sample: &[Observation],
        violations: &mut Violations,
    ) {
        let mut members: BTreeMap<u64, BTreeSet<u16>> = BTreeMap::new();
        let mut listers: BTreeMap<(u64, usize), BTreeSet<u16>> = BTreeMap::new();
        for Observation { status, .. } in sample {
            let validator = status.index.0;
            members.entry(status.epoch).or_default().insert(validator);
            let listed = Vec::from_iter(
                (0..status.peers.len()).filter(|index| status.peers[*index].is_skipped),
            );
            if listed.len() > get_fault_count(status.members.len()) {
                let message = format!(
                    "validator {validator} lists {} of {} proposers",
                    listed.len(),
                    status.members.len()
                );
                violations.add(now, Check::SkipListTooLong, message);
            }
            for proposer in listed.into_iter().filter(|_| is_stable) {
                listers
                    .entry((status.epoch, proposer))
                    .or_default()
                    .insert(validator);
            }
        }
        let mut previous = std::mem::take(&mut self.disagreements);
        for ((epoch, proposer), listers) in listers {
            let mut current = Disagreement {
                since: now,
                others: &members[&epoch] - &listers,
                listers,
            };
            if let Some(earlier) = previous.remove(&(epoch, proposer)) {
                current.since = earlier.since;
                current.listers = &current.listers & &earlier.listers;
                current.others = &current.others & &earlier.others;
            }
            let Some((lister, other)) = current.listers.first().zip(current.others.first()) else {
                continue;
            };
            if now - current.since > self.max_disagreement {
                let message = format!(
                    "validator {lister} has listed proposer {proposer} for over {MAX_DISAGREEMENT_DELAY_BOUNDS} delay bounds, and validator {other} has not"
                );
                violations.add(now, Check::DifferentSkipLists, message);
            }
            self.disagreements.insert((epoch, proposer), current);
        }
    }
}
