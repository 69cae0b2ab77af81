//! Every count of validators that a rule waits for, derived from an epoch's size n and quorum q.
//!
//! The arguments use only two facts, which [`Thresholds::new`] checks:
//!
//! - 2q > n + f, so two quorums share an honest validator.
//! - q ≤ n - f, so the honest validators alone are a quorum.

use std::ops::RangeInclusive;

/// A smaller network has few statements, and too few holders to allow for false reports.
const MIN_TAGGING_VALIDATORS: usize = 48;

/// Returns f, the number of Byzantine validators that `validator_count` validators tolerate.
pub fn get_fault_count(validator_count: usize) -> usize {
    validator_count.saturating_sub(1) / 3
}

/// Returns n - f, the quorum of a new group key unless its members choose another. The quorum of an
/// existing epoch is [`Thresholds::get_quorum`].
pub fn get_default_quorum(validator_count: usize) -> usize {
    validator_count - get_fault_count(validator_count)
}

/// Returns the quorums that are safe and live with f faults. There are two if `validator_count` is a
/// multiple of 3, and otherwise one.
pub fn get_quorum_range(validator_count: usize) -> RangeInclusive<usize> {
    let min_quorum = (validator_count + get_fault_count(validator_count)) / 2 + 1;
    min_quorum..=get_default_quorum(validator_count)
}

/// A quorum outside [`get_quorum_range`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the quorum is {quorum}, expected {} to {} for {validator_count} validators",
    get_quorum_range(*.validator_count).start(),
    get_default_quorum(*.validator_count)
)]
pub struct InvalidQuorum {
    validator_count: usize,
    quorum: usize,
}

/// The thresholds of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Thresholds {
    pub(crate) validator_count: usize,
    pub(crate) quorum: usize,
}

impl Thresholds {
    /// Checks that `quorum` is in [`get_quorum_range`].
    pub fn new(validator_count: usize, quorum: usize) -> Result<Self, InvalidQuorum> {
        if get_quorum_range(validator_count).contains(&quorum) {
            Ok(Self {
                validator_count,
                quorum,
            })
        } else {
            Err(InvalidQuorum {
                validator_count,
                quorum,
            })
        }
    }

    /// Returns f. It does not depend on the quorum.
    pub fn get_fault_count(self) -> usize {
        get_fault_count(self.validator_count)
    }

    /// Returns f + 1, the size of the smallest set that must contain an honest validator.
    pub fn get_honest_threshold(self) -> usize {
        self.get_fault_count() + 1
    }

    /// Returns 2f + 1. So many senders of a statement include f + 1 honest ones, which reach every
    /// validator and make it join them. Unlike quorums, two such sets need no honest member in common.
    pub fn get_amplification_threshold(self) -> usize {
        2 * self.get_fault_count() + 1
    }

    /// Returns q: the shares in a certificate, and the signatures of a ceremony, a change or a
    /// generation. It is also the number of answers that a restart, a client or a recovery needs,
    /// because those include an honest signer of every certificate.
    pub fn get_quorum(self) -> usize {
        self.quorum
    }

    /// Returns n - q, the number of validators that can be absent while blocks continue.
    pub fn get_max_absent_count(self) -> usize {
        self.validator_count - self.quorum
    }

    /// Returns 2q - n, the overlap of two quorums. A fork takes so many validators that are hostile
    /// or have forgotten their votes.
    pub fn get_fork_threshold(self) -> usize {
        2 * self.quorum - self.validator_count
    }

    /// Returns q - n / 15, the reports that make a batch available. With f silent validators, the
    /// slowest fifteenth then delays nothing.
    pub fn get_availability_threshold(self) -> usize {
        self.quorum - self.validator_count / 15
    }

    /// Returns whether reports carry [tags](crate::TagKey) instead of digests.
    pub fn uses_tags(self) -> bool {
        self.validator_count >= MIN_TAGGING_VALIDATORS
    }

    /// Returns how many honest reports of other batches can count for a batch because their tags
    /// match it. More do so with a probability below 2^-96.
    pub fn get_max_false_report_count(self) -> usize {
        usize::from(self.uses_tags()) * (8 + self.validator_count / 200)
    }

    /// Returns the number of reports that include one of an honest holder, and so show that the
    /// batch's signatures are valid.
    pub fn get_verification_threshold(self) -> usize {
        self.get_honest_threshold() + self.get_max_false_report_count()
    }

    /// Returns q - n / 30, the shards that restore a batch. Any quorum can then restore it without
    /// waiting for its slowest members.
    pub fn get_shard_threshold(self) -> usize {
        self.quorum - self.validator_count / 30
    }
}
