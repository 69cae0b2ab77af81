//! The merged batch equation.

use crate::{
    Curve, KeySet,
    certificate::SignaturePoints,
    curve::Weight,
    round::{Candidate, HashedStatement},
};

/// The weight of each vote, and the weight of all seed shares against all vote shares.
pub(crate) struct BatchWeights {
    pub votes: Vec<Weight>,
    pub seed: Weight,
}

/// Checks `e(h Σ r_i (v_i + ρ s_i), g2) = e(H1 + ρ H2, Σ r_i h K_i)`, where `r_i` and ρ are the
/// `weights` and h is the cofactor, which the key table already includes.
///
/// `result` joins the sums as one more vote, with weight 1 and the group key.
pub(crate) fn check_batch<C: Curve>(
    keys: &KeySet<C>,
    statement: &HashedStatement<C>,
    candidates: &[Candidate<C>],
    weights: &BatchWeights,
    result: Option<&SignaturePoints<C>>,
) -> bool {
    let signers: Vec<_> = candidates
        .iter()
        .map(|candidate| candidate.source.signer)
        .collect();
    let sum_shares = |get_share: fn(&Candidate<C>) -> Option<C::Point>| {
        let shares: Vec<_> = candidates.iter().filter_map(get_share).collect();
        C::sum_weighted(&shares, &weights.votes)
    };
    let mut key = C::sum_keys(&keys.key_table, &signers, &weights.votes);
    let mut signature = sum_shares(|candidate| Some(candidate.vote));
    let mut message = statement.vote;
    if let Some(result) = result {
        key = key + keys.certificate_key.point;
        signature = signature + result.vote;
    }
    if let Some(seed_message) = statement.seed {
        let mut seed = sum_shares(|candidate| candidate.seed);
        if let Some(result_seed) = result.and_then(|result| result.seed) {
            seed = seed + result_seed;
        }
        signature = signature + C::apply_weight(seed, weights.seed);
        message = message + C::apply_weight(seed_message, weights.seed);
    }
    C::check_pairing(signature, message, &C::prepare_key(key))
}
