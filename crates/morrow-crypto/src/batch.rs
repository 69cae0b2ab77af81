//! The merged batch equation.

use crate::{
    Curve, KeySet,
    curve::Weight,
    round::{Candidate, HashedStatement},
};

/// Checks `e(h Σ r_i (v_i + ρ s_i), g2) = e(H1 + ρ H2, Σ r_i h K_i)`, where `r_i` is `weights[i]`,
/// ρ is `seed_weight` and h is the cofactor, which the key table already includes.
pub(crate) fn check_batch<C: Curve>(
    keys: &KeySet<C>,
    statement: &HashedStatement<C>,
    candidates: &[Candidate<C>],
    weights: &[Weight],
    seed_weight: Weight,
) -> bool {
    let signers: Vec<_> = candidates
        .iter()
        .map(|candidate| candidate.source.signer)
        .collect();
    let key = C::prepare_key(C::sum_keys(&keys.key_table, &signers, weights));
    let votes: Vec<_> = candidates.iter().map(|candidate| candidate.vote).collect();
    let vote_sum = C::sum_weighted(&votes, weights);
    let Some(seed_message) = statement.seed else {
        return C::check_pairing(vote_sum, statement.vote, &key);
    };
    let seeds: Vec<_> = candidates
        .iter()
        .filter_map(|candidate| candidate.seed)
        .collect();
    let signature = vote_sum + C::apply_weight(C::sum_weighted(&seeds, weights), seed_weight);
    C::check_pairing(
        signature,
        statement.vote + C::apply_weight(seed_message, seed_weight),
        &key,
    )
}
