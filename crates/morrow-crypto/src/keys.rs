//! Secret shares, and the errors of key validation.

use std::fmt;

use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::{Curve, Field, Group, GroupKey, Polynomial, PublicShare, ThresholdPublic};

/// The largest validator set. Building a key set takes time quadratic in the count.
pub const MAX_VALIDATOR_COUNT: usize = 1024;

/// A key that cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum KeyError {
    #[error(
        "the threshold key has {quorum} coefficients and {validator_count} public shares; expected 1 <= coefficients <= public shares <= {MAX_VALIDATOR_COUNT}"
    )]
    InvalidSize {
        quorum: usize,
        validator_count: usize,
    },
    #[error("got {identity_count} identity keys for {validator_count} public shares")]
    IdentityCountMismatch {
        identity_count: usize,
        validator_count: usize,
    },
    #[error(
        "the identity key of validator {index} has small order or belongs to another validator"
    )]
    InvalidIdentity { index: usize },
    #[error("the group key is not a canonical, nonzero point of G2")]
    InvalidGroupKey,
    #[error("polynomial coefficient {index} is not a canonical, nonzero point of G2")]
    InvalidCoefficient { index: usize },
    #[error("the public share of validator {index} is not a canonical, nonzero point of G1")]
    InvalidPublicShare { index: usize },
    #[error("the public shares do not match the polynomial")]
    InconsistentPublicShares,
    #[error("validator index {index} is not below the validator count {validator_count}")]
    IndexOutOfRange { index: u16, validator_count: usize },
    #[error("the secret share does not match the public share of validator {index}")]
    SecretShareMismatch { index: u16 },
}

/// One validator's share of the threshold key, zeroized on drop.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct SecretShare([u8; 32]);

impl SecretShare {
    /// Wraps a big-endian scalar. Building a signer validates it.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the big-endian scalar, which is the secret.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0
    }

    /// Wraps a value of the secret polynomial.
    pub fn from_scalar(scalar: impl Field) -> Self {
        Self(scalar.to_bytes())
    }

    /// Returns `None` unless the bytes are a canonical scalar.
    pub fn to_scalar<F: Field>(&self) -> Option<F> {
        F::from_bytes(&self.0)
    }
}

impl fmt::Debug for SecretShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretShare(..)")
    }
}

impl ThresholdPublic {
    /// Encodes the commitment to the secret polynomial and each validator's share times g1.
    pub fn from_points<C: Curve>(polynomial: &Polynomial<C::G2>, public_shares: &[C::G1]) -> Self {
        let coefficients = polynomial.get_coefficients().iter();
        Self::new(
            coefficients
                .map(|point| GroupKey(point.to_bytes()))
                .collect(),
            public_shares
                .iter()
                .map(|point| PublicShare(point.to_bytes()))
                .collect(),
        )
    }
}
