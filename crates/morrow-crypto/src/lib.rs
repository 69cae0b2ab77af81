//! Threshold BLS share verification, Ed25519 and hashing for Morrow.

mod collector;
mod ed25519;
mod hash;
#[allow(dead_code)]
mod job;
mod traits;
mod wire;

pub use collector::{RoundProgress, ShareCollector};
pub use ed25519::{SignedMessage, SigningKey, verify_signature};
pub use hash::hash_parts;
pub use job::{RejectReason, Rejected, ShareJob, ShareOutcome, ShareWork, VerifiedShare};
pub use traits::{CertificateVerifier, Signer, Verifier};
pub use wire::{
    CombinedSignature, Digest, GroupKey, ParseBytesError, PublicKey, PublicShare, ShareBytes,
    ShareProof, Signature, SignedShares, Statement, ThresholdPublic, ThresholdSignature,
};
