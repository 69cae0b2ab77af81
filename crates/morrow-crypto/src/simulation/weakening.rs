//! Naive designs, each replacing one component of a key set.

use crate::{
    Curve, KeySet,
    batch::BatchWeights,
    curve::Weight,
    round::{Candidate, JobRun, ShareCheckFn},
};

/// A naive design. Those that replace the share check also treat suspects as ordinary voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Weakening {
    /// The batch has no random weights, so offsetting shares pass.
    SummedBatch,
    /// A certificate's two signatures are summed, so anyone can move an offset between them.
    SummedCertificate,
    /// No share is checked, so one invalid share leaves its round without a certificate.
    UnverifiedInterpolation,
    /// A failed batch is halved recursively, so the cost grows with the number of invalid shares.
    Bisection,
}

impl<C: Curve> KeySet<C> {
    /// Replaces one defence.
    #[must_use]
    pub fn weaken(mut self, weakening: Weakening) -> Self {
        match weakening {
            Weakening::SummedBatch => self.replace_share_check(check_plain_sum),
            Weakening::Bisection => self.replace_share_check(check_by_bisection),
            Weakening::UnverifiedInterpolation => self.replace_share_check(accept_all),
            Weakening::SummedCertificate => {
                self.certificate_key.derive_seed_weight = |_, _, _| Weight::ONE;
                self
            }
        }
    }

    pub(crate) fn replace_share_check(mut self, check_shares: impl ShareCheckFn<C>) -> Self {
        self.replaced_share_check = Some(Box::new(check_shares));
        self
    }
}

impl<C: Curve> JobRun<'_, C> {
    /// Runs the batch equation on the shares alone.
    pub(crate) fn check_random_batch(&mut self, candidates: &[Candidate<C>]) -> bool {
        let weights = self.draw_weights(candidates);
        self.check_batch(candidates, &weights, None)
    }
}

fn accept_all<C: Curve>(_: &mut JobRun<C>, candidates: &[Candidate<C>]) -> Vec<bool> {
    vec![true; candidates.len()]
}

fn check_plain_sum<C: Curve>(run: &mut JobRun<C>, candidates: &[Candidate<C>]) -> Vec<bool> {
    let weights = BatchWeights {
        votes: vec![Weight::ONE; candidates.len()],
        seed: Weight::ONE,
    };
    if run.check_batch(candidates, &weights, None) {
        return vec![true; candidates.len()];
    }
    JobRun::check_proofs(run, candidates)
}

fn check_by_bisection<C: Curve>(run: &mut JobRun<C>, candidates: &[Candidate<C>]) -> Vec<bool> {
    let is_valid = run.check_random_batch(candidates);
    if is_valid || candidates.len() == 1 {
        return vec![is_valid; candidates.len()];
    }
    let (left, right) = candidates.split_at(candidates.len() / 2);
    [
        check_by_bisection(run, left),
        check_by_bisection(run, right),
    ]
    .concat()
}
