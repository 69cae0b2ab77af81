//! The Chaum-Pedersen proof that a vote's shares and the signer's public share have one discrete
//! logarithm `x`. With nonce `k` and challenge `c`, the response is `z = k - c x`, so each
//! commitment `k B` equals `z B + c (x B)` for the bases g1, H(vote) and H(seed).

use zeroize::Zeroizing;

use crate::{
    Curve, Digest, Field, Group, KeySet, PublicShare, ShareBytes, ShareProof,
    curve::{Equation, Weight},
    round::{Candidate, HashedStatement},
    transcript::{CHALLENGE, NONCE, derive_scalar, get_seed_bytes},
};

/// What a proof is about. The challenge covers all of it.
pub(crate) struct Claim<'a> {
    pub public_share: &'a PublicShare,
    pub statement_digest: &'a Digest,
    pub vote: &'a ShareBytes,
    pub seed: &'a Option<ShareBytes>,
}

impl Claim<'_> {
    /// `commitments` holds one entry for g1 and one per share.
    fn derive_challenge<C: Curve>(&self, commitments: &[ShareBytes]) -> Weight {
        Weight::from_digest(&C::hash_parts(&[
            CHALLENGE,
            &self.public_share.0,
            &self.statement_digest.0,
            &self.vote.0,
            get_seed_bytes(self.seed),
            &commitments[0].0,
            &commitments[1].0,
            get_seed_bytes(&commitments.get(2).copied()),
        ]))
    }
}

/// Proves `claim` in constant time. The nonce depends on `secret` and on the whole claim, so it
/// never serves two challenges.
pub(crate) fn create_proof<C: Curve>(
    secret: &C::Scalar,
    statement: &HashedStatement<C>,
    claim: &Claim,
) -> ShareProof {
    let nonce = Zeroizing::new(derive_scalar::<C>(&[
        NONCE,
        &*Zeroizing::new(secret.to_bytes()),
        &claim.public_share.0,
        &claim.statement_digest.0,
        &claim.vote.0,
        get_seed_bytes(claim.seed),
    ]));
    let bases = [C::G1::generator(), statement.vote]
        .into_iter()
        .chain(statement.seed);
    let commitments: Vec<_> = bases.map(|base| C::encode_share(base * *nonce)).collect();
    let challenge = claim.derive_challenge::<C>(&commitments);
    let response = *nonce - C::convert_weight(challenge) * *secret;
    let mut proof = [0; 48];
    proof[..16].copy_from_slice(&challenge.to_bytes());
    proof[16..].copy_from_slice(&response.to_bytes());
    ShareProof(proof)
}

/// Returns `None` if the response is not canonical.
pub(crate) fn decode_proof<C: Curve>(proof: &ShareProof) -> Option<(Weight, C::Scalar)> {
    let challenge = Weight::from_bytes(proof.0.first_chunk()?);
    Some((challenge, C::Scalar::from_bytes(proof.0.last_chunk()?)?))
}

/// Returns the verdict on each candidate's proof. A verdict does not depend on the other candidates.
pub(crate) fn verify_proofs<C: Curve>(
    keys: &KeySet<C>,
    statement: &HashedStatement<C>,
    candidates: &[Candidate<C>],
) -> Vec<bool> {
    let (vote_table, seed_table) = statement.get_tables();
    let equation_count = 2 + usize::from(seed_table.is_some());
    let mut equations = Vec::with_capacity(equation_count * candidates.len());
    for candidate in candidates {
        let member = &keys.members[usize::from(candidate.source.signer)];
        let terms = [
            (&keys.generator_table, member.point),
            (vote_table, candidate.vote),
        ];
        let terms = terms
            .into_iter()
            .chain(seed_table.as_ref().zip(candidate.seed));
        equations.extend(terms.map(|(base, point)| Equation {
            base,
            point,
            response: candidate.response,
            challenge: candidate.challenge,
        }));
    }
    let commitments = C::compute_commitments(&equations);
    let verdicts = candidates
        .iter()
        .zip(commitments.chunks_exact(equation_count))
        .map(|(candidate, commitments)| {
            let claim = Claim {
                public_share: &keys.members[usize::from(candidate.source.signer)].public_share,
                statement_digest: &statement.digest,
                vote: &candidate.source.shares.vote,
                seed: &candidate.source.shares.seed,
            };
            claim.derive_challenge::<C>(commitments) == candidate.challenge
        });
    verdicts.collect()
}
