//! The rule for believing `expired`, which has no proof.

use morrow_types::{Configuration, Network, ValidatorIndex, ValidatorSet, get_fault_count};

/// An expiry needs the claims of f + 1 distinct members. The client's clock takes no part in it.
#[derive(Clone, Copy, Debug)]
pub struct ExpiryRule {
    /// A departed member is bound by no limit on faults, so its claim does not count.
    members: ValidatorSet,
    honest_threshold: usize,
}

impl ExpiryRule {
    pub fn new(network: &Network) -> Self {
        Self {
            members: network.iter_validators().collect(),
            honest_threshold: network.get_honest_threshold(),
        }
    }

    /// Adopts the members of a verified `configuration`.
    pub fn enter_epoch(&mut self, Configuration { change, .. }: &Configuration) {
        self.members = change
            .members
            .iter()
            .map(|member| member.id.to_address())
            .collect();
        self.honest_threshold = get_fault_count(change.members.len()) + 1;
    }

    /// Returns how many validators must join `claimants`. Zero confirms the expiry.
    pub fn count_missing_claims(&self, claimants: &[ValidatorIndex]) -> usize {
        let members = claimants
            .iter()
            .filter(|index| self.members.contains(**index));
        self.honest_threshold.saturating_sub(members.count())
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Bls;
    use morrow_types::{Genesis, Parameters};

    use super::*;

    #[test]
    fn later_epoch_raises_the_threshold_and_discounts_departed_members() {
        let deal =
            |count, quorum| Genesis::deal::<Bls>(count, quorum, Parameters::default(), [1; 32]).0;
        let mut rule = ExpiryRule::new(&deal(4, 3).to_network());
        let count_missing = |rule: &ExpiryRule, ids: &[u16]| {
            rule.count_missing_claims(&ids.iter().copied().map(ValidatorIndex).collect::<Vec<_>>())
        };
        assert_eq!(
            (count_missing(&rule, &[0, 1]), count_missing(&rule, &[4, 5])),
            (0, 2)
        );
        let mut next = Configuration::from_genesis(&deal(8, 6));
        next.change.epoch = 1;
        next.change.members.remove(0);
        rule.enter_epoch(&next);
        assert_eq!(
            (
                count_missing(&rule, &[0, 1]),
                count_missing(&rule, &[1, 4, 5])
            ),
            (2, 0)
        );
    }
}
