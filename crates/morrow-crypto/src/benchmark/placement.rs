//! Arrival orders that make invalid votes expensive.

/// What a sender puts in its vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteKind {
    /// An honest vote.
    Valid,
    /// Well-formed but wrong vote and seed shares.
    InvalidShares,
    /// Invalid shares under an invalid identity signature.
    InvalidIdentity,
}

/// Where the invalid votes stand in the arrival order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Placement {
    /// Evenly spaced in the first quorum of votes: the most work for a bisection.
    Spread,
    /// Half of the remaining ones in each batch that would complete the quorum.
    SuccessiveBatches,
    /// One in the first quorum, then each as the only vote that the quorum lacks.
    OneAtATime,
    /// As `OneAtATime`, and one more in the first quorum fails the batch of identity signatures.
    InvalidIdentityFirst,
    /// After a quorum of valid votes.
    Late,
}

impl Placement {
    /// Returns the placements that differ for `invalid_count` votes.
    pub fn list_distinct(invalid_count: usize) -> &'static [Self] {
        use Placement::*;
        match invalid_count {
            0 => &[Spread],
            1 => &[Spread, InvalidIdentityFirst, Late],
            _ => &[
                Spread,
                SuccessiveBatches,
                OneAtATime,
                InvalidIdentityFirst,
                Late,
            ],
        }
    }

    /// Returns the kind of each arriving vote. `invalid_count` is at most `validator_count - quorum`
    /// and at most `quorum`.
    pub fn arrange_votes(
        self,
        validator_count: usize,
        quorum: usize,
        invalid_count: usize,
    ) -> Vec<VoteKind> {
        let mut kinds = vec![VoteKind::Valid; validator_count];
        let (mut start, mut batch_size, mut remaining_count) = (0, quorum, invalid_count);
        if self == Self::Late {
            (start, batch_size) = (quorum, validator_count - quorum);
        }
        while remaining_count > 0 {
            let count = match self {
                Self::Spread | Self::Late => remaining_count,
                Self::SuccessiveBatches => remaining_count.div_ceil(2),
                Self::InvalidIdentityFirst if start == 0 => remaining_count.min(2),
                Self::OneAtATime | Self::InvalidIdentityFirst => 1,
            };
            for i in 0..count {
                kinds[start + i * batch_size / count] = VoteKind::InvalidShares;
            }
            // Each rejected vote leaves room for one more in the next batch.
            (start, batch_size) = (start + batch_size, count);
            remaining_count -= count;
        }
        if self == Self::InvalidIdentityFirst && invalid_count > 0 {
            kinds[0] = VoteKind::InvalidIdentity;
        }
        kinds
    }
}
