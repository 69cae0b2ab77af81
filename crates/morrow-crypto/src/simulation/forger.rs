//! What a hostile validator can sign.

use crate::{
    CombinedSignature, Curve, Field, Group, ShareSigner, SignedShares, Signer, Statement,
    ThresholdSignature, round::HashedStatement,
};

/// Forges votes that carry a valid identity signature. `D` is a point that all forgers share.
pub trait Forger: Signer {
    /// Adds `vote_offset * D` to the vote share and `seed_offset * D` to the seed share, if any.
    fn sign_with_offsets(
        &self,
        statement: &Statement,
        vote_offset: i64,
        seed_offset: i64,
    ) -> SignedShares;

    /// Signs well-formed shares that are unrelated to any key. `salt` selects them.
    fn sign_garbage(&self, statement: &Statement, salt: u64) -> SignedShares;

    /// Replaces the identity signature of arbitrary `shares` with a valid one.
    fn sign_bytes(&self, statement: &Statement, shares: SignedShares) -> SignedShares;

    /// Turns `(V, S)` into `(V - offset * D, S + offset * D)`. It uses no key, and leaves a
    /// signature that does not decode as it is.
    fn shift_certificate(&self, signature: &CombinedSignature, offset: i64) -> CombinedSignature;
}

fn get_offset<C: Curve>(multiple: i64) -> C::G1 {
    C::G1::generator() * C::Scalar::from_i64(multiple)
}

impl<C: Curve> Forger for ShareSigner<C> {
    fn sign_with_offsets(
        &self,
        statement: &Statement,
        vote_offset: i64,
        seed_offset: i64,
    ) -> SignedShares {
        let statement = HashedStatement::<C>::new(statement);
        let forge = |message: C::G1, offset| {
            C::encode_share(message * *self.secret + get_offset::<C>(offset))
        };
        let seed = statement.seed.map(|message| forge(message, seed_offset));
        self.complete_vote(&statement, forge(statement.vote, vote_offset), seed)
    }

    fn sign_garbage(&self, statement: &Statement, salt: u64) -> SignedShares {
        let statement = HashedStatement::<C>::new(statement);
        let forge = |message: C::G1| {
            let share = C::encode_share(message * *self.secret);
            C::encode_share(C::hash_to_group(
                &[&share.0[..], &salt.to_be_bytes()].concat(),
            ))
        };
        self.complete_vote(&statement, forge(statement.vote), statement.seed.map(forge))
    }

    fn sign_bytes(&self, statement: &Statement, shares: SignedShares) -> SignedShares {
        self.sign_identity(&HashedStatement::new(statement), shares)
    }

    fn shift_certificate(&self, signature: &CombinedSignature, offset: i64) -> CombinedSignature {
        let shift = |bytes: ThresholdSignature, offset: C::G1| {
            C::G1::from_bytes(&bytes.0).map_or(bytes, |point| {
                ThresholdSignature((point + offset).to_bytes())
            })
        };
        let offset = get_offset::<C>(offset);
        CombinedSignature {
            vote: shift(signature.vote, -offset),
            seed: signature.seed.map(|seed| shift(seed, offset)),
        }
    }
}
