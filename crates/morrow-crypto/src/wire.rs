//! Wire values. They hold unvalidated bytes; a verifier decodes and checks them.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
        )]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(const_hex::Buffer::<$length>::new().format(&self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }

        impl FromStr for $name {
            type Err = ParseBytesError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes).map_err(|cause| ParseBytesError {
                    type_name: stringify!($name),
                    digit_count: 2 * $length,
                    cause,
                })?;
                Ok(Self(bytes))
            }
        }

        impl AsRef<[u8]> for $name {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(const_hex::Buffer::<$length>::new().format(&self.0))
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as Deserialize>::deserialize(deserializer)?.parse().map_err(de::Error::custom)
            }
        }
    };
}

/// Text that is not the hexadecimal form of a fixed-size value.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{type_name} must be {digit_count} hexadecimal digits: {cause}")]
pub struct ParseBytesError {
    type_name: &'static str,
    digit_count: usize,
    cause: hex::FromHexError,
}

define_bytes!(
    /// A SHA-256 digest.
    #[derive(Default)]
    Digest,
    32
);
define_bytes!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
define_bytes!(
    /// An Ed25519 signature.
    Signature,
    64
);
define_bytes!(
    /// A BLS signature under the group key: a compressed G1 point.
    ThresholdSignature,
    48
);
define_bytes!(
    /// The threshold public key, or another polynomial coefficient: a compressed G2 point.
    GroupKey,
    96
);
define_bytes!(
    /// A validator's secret share times the G1 generator, compressed.
    PublicShare,
    48
);
define_bytes!(
    /// A signature share: an uncompressed curve point.
    ShareBytes,
    96
);
define_bytes!(
    /// A Chaum-Pedersen proof: a 16-byte challenge, then a 32-byte response.
    ShareProof,
    48
);

impl Digest {
    /// The all-zero digest.
    pub const ZERO: Self = Self([0; 32]);
}

/// The complete messages, domains included, that the votes of one round sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Statement {
    /// The message of the vote share.
    #[serde(with = "hex")]
    pub vote: Vec<u8>,
    /// The message of the seed share, for the vote kinds that carry one.
    #[serde(with = "optional_hex")]
    pub seed: Option<Vec<u8>>,
}

/// The cryptographic content of one vote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedShares {
    /// The share over [`Statement::vote`].
    pub vote: ShareBytes,
    /// The share over [`Statement::seed`].
    pub seed: Option<ShareBytes>,
    /// Proves that both shares match the signer's [`PublicShare`].
    pub proof: ShareProof,
    /// Covers the signer index, the statement, the shares and the proof.
    pub identity: Signature,
}

/// The signatures that a quorum of votes interpolates to.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct CombinedSignature {
    /// The signature over [`Statement::vote`].
    pub vote: ThresholdSignature,
    /// The signature over [`Statement::seed`].
    pub seed: Option<ThresholdSignature>,
}

/// The public side of a threshold key. Building a key set validates it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ThresholdPublic {
    polynomial: Vec<GroupKey>,
    public_shares: Vec<PublicShare>,
}

impl ThresholdPublic {
    /// Wraps `quorum` coefficients, constant term first, and one public share per validator.
    pub fn new(polynomial: Vec<GroupKey>, public_shares: Vec<PublicShare>) -> Self {
        Self {
            polynomial,
            public_shares,
        }
    }

    /// Returns the constant term. An empty polynomial yields bytes that no verifier accepts.
    pub fn get_group_key(&self) -> GroupKey {
        self.polynomial
            .first()
            .copied()
            .unwrap_or(GroupKey([0; 96]))
    }

    /// Returns the number of shares that a signature needs.
    pub fn get_quorum(&self) -> usize {
        self.polynomial.len()
    }

    /// Returns the number of share holders.
    pub fn get_validator_count(&self) -> usize {
        self.public_shares.len()
    }

    /// Returns the coefficients, constant term first.
    pub fn get_polynomial(&self) -> &[GroupKey] {
        &self.polynomial
    }

    /// Returns the public shares by validator index.
    pub fn get_public_shares(&self) -> &[PublicShare] {
        &self.public_shares
    }
}

mod optional_hex {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    pub fn serialize<S: Serializer>(
        bytes: &Option<Vec<u8>>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        bytes.as_ref().map(hex::encode).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Vec<u8>>, D::Error> {
        let text = Option::<String>::deserialize(deserializer)?;
        text.map(hex::decode).transpose().map_err(de::Error::custom)
    }
}
