//! Threshold BLS share verification, Ed25519 and hashing for Morrow.
//!
//! A validator signs votes with a [`ShareSigner`], gathers the votes of each round in a
//! [`ShareCollector`], and runs the collector's jobs on a [`KeySet`]. A client needs only a
//! [`GroupVerifier`]. The threshold logic is generic over a [`Curve`].
//!
//! `docs/internals/cryptography.md` has the equations and the soundness arguments.

mod arithmetic;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod batch;
#[cfg(feature = "simulation")]
pub mod benchmark;
mod bls;
mod certificate;
mod collector;
mod curve;
mod dealer;
mod ed25519;
mod hash;
mod job;
mod key_set;
mod keys;
mod lagrange;
mod polynomial;
mod proof;
mod round;
#[cfg(target_arch = "x86_64")]
mod sha256_lanes;
#[cfg(target_arch = "x86_64")]
mod sha2_constants;
mod signer;
#[cfg(feature = "simulation")]
mod simulation;
mod traits;
mod transcript;
mod wire;

pub use arithmetic::select_portable_arithmetic;
pub use bls::{Bls, Bls12, G1, G2, PortableBls, SIGNATURE_CIPHERSUITE, Scalar};
pub use certificate::GroupVerifier;
pub use collector::{RoundProgress, ShareCollector};
pub use curve::{Curve, Element, Field, Group};
#[doc(hidden)]
pub use curve::{Equation, Weight};
pub use dealer::{Dealing, deal_keys};
pub use ed25519::{
    LabeledSigner, SignedMessage, SigningKey, verify_signature, verify_signature_batch,
};
pub use hash::{hash_each, hash_parts};
pub use job::{RejectReason, Rejected, ShareJob, ShareOutcome, ShareWork, VerifiedShare};
pub use key_set::KeySet;
pub use keys::{KeyError, MAX_VALIDATOR_COUNT, SecretShare};
pub use lagrange::Interpolator;
pub use polynomial::Polynomial;
pub use signer::ShareSigner;
#[cfg(feature = "simulation")]
pub use simulation::{Forger, Model, Weakening};
pub use traits::{CertificateVerifier, Signer, Verifier};
pub use wire::{
    CombinedSignature, Digest, GroupKey, ParseBytesError, PublicKey, PublicShare, ShareBytes,
    ShareProof, Signature, SignedShares, Statement, ThresholdPublic, ThresholdSignature,
};
