//! Dealer-made keys, for development and simulation. The dealer knows every future seed.

use std::fmt;

use zeroize::Zeroizing;

use crate::{
    Curve, Field, Group, MAX_VALIDATOR_COUNT, Polynomial, SecretShare, ThresholdPublic,
    ThresholdSignature,
    transcript::{DEALER, derive_scalar},
};

/// A threshold key with every secret share.
#[derive(Clone)]
pub struct Dealing {
    /// The part that goes into genesis.
    pub public: ThresholdPublic,
    /// The secret shares by validator index.
    pub shares: Vec<SecretShare>,
    group_secret: SecretShare,
    sign_on_curve: fn(&SecretShare, &[u8]) -> ThresholdSignature,
}

impl Dealing {
    /// Returns the signature that any quorum of shares over `message` interpolates to.
    pub fn sign(&self, message: &[u8]) -> ThresholdSignature {
        (self.sign_on_curve)(&self.group_secret, message)
    }
}

impl fmt::Debug for Dealing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Dealing(for {})", self.public.get_group_key())
    }
}

/// Derives a threshold key from `seed`.
///
/// # Panics
///
/// Unless `1 <= quorum <= validator_count <= MAX_VALIDATOR_COUNT`.
pub fn deal_keys<C: Curve>(validator_count: usize, quorum: usize, seed: [u8; 32]) -> Dealing {
    assert!(
        1 <= quorum && quorum <= validator_count && validator_count <= MAX_VALIDATOR_COUNT,
        "cannot deal a quorum of {quorum} to {validator_count} validators"
    );
    let coefficients = (0..quorum as u16)
        .map(|degree| derive_scalar::<C>(&[DEALER, &seed, &degree.to_be_bytes()]));
    let secret = Zeroizing::new(Polynomial::new(coefficients.collect()));
    let shares: Zeroizing<Vec<C::Scalar>> = Zeroizing::new(
        (0..validator_count as u16)
            .map(|index| secret.evaluate_share(index))
            .collect(),
    );
    let public_shares: Vec<_> = shares
        .iter()
        .map(|&share| C::G1::generator() * share)
        .collect();
    Dealing {
        public: ThresholdPublic::from_points::<C>(&secret.commit(), &public_shares),
        shares: shares
            .iter()
            .map(|&share| SecretShare::from_scalar(share))
            .collect(),
        group_secret: SecretShare::from_scalar(secret.get_coefficients()[0]),
        sign_on_curve: |secret, message| {
            let scalar = C::Scalar::from_bytes(&secret.to_bytes()).expect("the dealer encoded it");
            ThresholdSignature((C::hash_to_group(message) * scalar).to_bytes())
        },
    }
}
