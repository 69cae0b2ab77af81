//! The object-safe interfaces through which a validator signs and verifies.

use crate::{CombinedSignature, ShareJob, ShareOutcome, SignedMessage, SignedShares, Statement};

/// Checks certificates against the group key.
pub trait CertificateVerifier: Send + Sync {
    /// Accepts only the one canonical encoding of the signatures over `statement`.
    /// Returns false if exactly one of `statement` and `signature` has a seed.
    fn verify_certificate(&self, statement: &Statement, signature: &CombinedSignature) -> bool;
}

/// Checks votes and transfers against the keys of one validator set.
pub trait Verifier: CertificateVerifier {
    /// Runs one job of a [`ShareCollector`](crate::ShareCollector).
    fn check_shares(&self, job: ShareJob) -> ShareOutcome;

    /// Checks that validator `signer` signed `shares` for `statement` with its identity key.
    fn verify_identity(&self, signer: u16, statement: &Statement, shares: &SignedShares) -> bool;

    /// Checks the encoding and the proof of one vote, deterministically. If this fails and
    /// [`Self::verify_identity`] holds, `signer` is provably faulty.
    fn verify_shares(&self, signer: u16, statement: &Statement, shares: &SignedShares) -> bool;

    /// Returns whether every signature is valid, with the verdict of single checks.
    /// `entropy` must be fresh and secret.
    fn verify_signatures(&self, items: &[SignedMessage], entropy: [u8; 32]) -> bool;
}

/// Signs the votes of one validator.
pub trait Signer: Send + Sync {
    /// Returns the same bytes for the same `statement`.
    fn sign(&self, statement: &Statement) -> SignedShares;
}
