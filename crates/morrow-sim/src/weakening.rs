//! Naive designs that replace one defence each, to show that its attack is real.

use serde::{Deserialize, Serialize};

/// A naive design.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    strum::VariantNames,
    strum::EnumMessage,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Weakening {
    /// Shares are summed with no random weights
    SummedBatch,
    /// A certificate's signature and seed are checked as one sum
    SummedCertificate,
    /// Shares are interpolated unchecked, and only the result is verified
    UnverifiedInterpolation,
    /// A failed batch is halved until the invalid shares are found
    Bisection,
    /// A certificate needs 2f + 1 shares instead of n - f
    #[serde(rename = "quorum-2f-plus-1")]
    #[strum(serialize = "quorum-2f-plus-1")]
    Quorum2fPlus1,
    /// Every view has one leader, however many views have failed
    NoGuard,
    /// The vote log is reported as synced, and written back a second later
    VoteBeforeSync,
    /// The data log is reported as synced, and written back a second later
    AckBeforeDurable,
}

impl Weakening {
    /// Returns the replacement for a part of the key set, if that is this weakening's seam.
    pub(crate) fn to_crypto_weakening(self) -> Option<morrow_crypto::Weakening> {
        match self {
            Self::SummedBatch => Some(morrow_crypto::Weakening::SummedBatch),
            Self::SummedCertificate => Some(morrow_crypto::Weakening::SummedCertificate),
            Self::UnverifiedInterpolation => {
                Some(morrow_crypto::Weakening::UnverifiedInterpolation)
            }
            Self::Bisection => Some(morrow_crypto::Weakening::Bisection),
            _ => None,
        }
    }
}
