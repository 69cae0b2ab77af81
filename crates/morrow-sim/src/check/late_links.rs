//! The links on which a retransmission made a message take longer than Δ.
//!
//! Such a message breaks the assumption of P4 only for a receiver that needed it. That receiver
//! counts as faulty, and the promise still holds for the others if they are a quorum.

use std::collections::BTreeMap;

use morrow_types::{ValidatorIndex, ValidatorSet};

use crate::time::Micros;

/// By receiver and then by sender, the latest arrival of a late message.
#[derive(Clone, Default)]
pub(crate) struct LateLinks(BTreeMap<ValidatorIndex, BTreeMap<ValidatorIndex, Micros>>);

impl LateLinks {
    pub fn record_arrival(&mut self, from: ValidatorIndex, to: ValidatorIndex, arrival: Micros) {
        let latest = self.0.entry(to).or_default().entry(from).or_default();
        *latest = arrival.max(*latest);
    }

    /// Returns the receivers that, after `since`, got a late message from one of `proposers`, or got
    /// one from any sender and had fewer than `quorum` timely senders among `voters`.
    pub fn find_delayed_receivers(
        &self,
        since: Micros,
        proposers: ValidatorSet,
        voters: ValidatorSet,
        quorum: usize,
    ) -> ValidatorSet {
        let mut delayed = ValidatorSet::default();
        // A delayed receiver sends late too, so this repeats until it adds none.
        loop {
            let previous_count = delayed.len();
            for (receiver, arrivals) in &self.0 {
                let late_arrivals = arrivals.iter().filter(|(_, arrival)| **arrival > since);
                let senders = ValidatorSet::from_iter(late_arrivals.map(|(sender, _)| *sender));
                let lacks_quorum = voters.subtract(delayed).subtract(senders).len() < quorum;
                if (senders.iter()).any(|sender| lacks_quorum || proposers.contains(sender)) {
                    delayed.insert(*receiver);
                }
            }
            if delayed.len() == previous_count {
                return delayed;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_delayed(links: &[(u16, u16)], since: Micros) -> Vec<u16> {
        let mut late_links = LateLinks::default();
        for &(from, to) in links {
            late_links.record_arrival(ValidatorIndex(from), ValidatorIndex(to), 10);
        }
        let [proposers, voters] = [0..1, 0..4].map(|range| range.map(ValidatorIndex).collect());
        let delayed = late_links.find_delayed_receivers(since, proposers, voters, 3);
        delayed.iter().map(|index| index.0).collect()
    }

    #[test]
    fn receiver_is_delayed_only_without_the_proposal_or_a_timely_quorum() {
        assert!(list_delayed(&[(1, 2), (2, 3)], 0).is_empty());
        assert!(list_delayed(&[(0, 2)], 10).is_empty());
        assert_eq!(list_delayed(&[(0, 2)], 0), [2]);
        assert_eq!(list_delayed(&[(1, 2), (3, 2)], 0), [2]);
        assert_eq!(list_delayed(&[(0, 2), (3, 1)], 0), [1, 2]);
    }
}
