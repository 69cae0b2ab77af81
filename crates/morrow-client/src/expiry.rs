//! The rule for believing `expired`, which has no proof.

use morrow_types::{Network, ValidatorIndex, ValidatorSet};

/// An expiry needs the claims of f + 1 distinct validators, or that of the trusted one. The
/// client's clock takes no part in it.
#[derive(Clone, Copy, Debug)]
pub struct ExpiryRule {
    honest_threshold: usize,
    trusted: Option<ValidatorIndex>,
}

impl ExpiryRule {
    pub fn new(network: &Network, trusted: Option<ValidatorIndex>) -> Self {
        Self {
            honest_threshold: network.get_honest_threshold(),
            trusted,
        }
    }

    /// Returns how many validators must join `claimants`. Zero confirms the expiry.
    pub fn count_missing_claims(&self, claimants: &ValidatorSet) -> usize {
        if self.trusted.is_some_and(|index| claimants.contains(index)) {
            return 0;
        }
        self.honest_threshold.saturating_sub(claimants.len())
    }
}
