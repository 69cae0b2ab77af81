//! The virtual CPU time of jobs. It is the same on both curves and on every host.
//!
//! The figures model real cryptography on one core. An honest notarize round at n = 150 sums to
//! 7.5 ms, between the measurements with and without AVX-512 IFMA in `docs/cryptography.md`. Proofs
//! and signatures cost about what they do with IFMA, and up to four times as much without it.

use morrow_core::Work;

use crate::time::Micros;

/// Handing a job to a worker and back.
const DISPATCH_NS: u64 = 20_000;
const BATCHED_SIGNATURE_NS: u64 = 3_700;
const SINGLE_SIGNATURE_NS: u64 = 30_000;
/// Two Miller loops and a final exponentiation.
const PAIRING_NS: u64 = 790_000;
/// The weighted sum of a quorum's G2 keys, per key.
const KEY_SUM_NS: u64 = 12_000;
/// Decoding one share and adding it to a weighted sum.
const BATCHED_SHARE_NS: u64 = 9_000;
const PROOF_NS: u64 = 140_000;
/// One term of an interpolation.
const INTERPOLATED_SHARE_NS: u64 = 18_000;
/// Decompression, subgroup checks and a pairing equation.
const CERTIFICATE_NS: u64 = 962_000;
/// Leaf, key and Merkle hashing, per byte.
const HASHED_BYTE_NS: u64 = 2;
/// A duplicate window insertion.
const SEQUENCED_TRANSFER_NS: u64 = 200;

/// Returns the time that one worker needs for `work`.
pub(crate) fn compute_cost(work: &Work, quorum: usize) -> Micros {
    let shares = &work.shares;
    let terms = [
        (shares.batched_identities, BATCHED_SIGNATURE_NS),
        (shares.batched_keys, KEY_SUM_NS),
        (shares.single_identities, SINGLE_SIGNATURE_NS),
        (shares.batched_shares, BATCHED_SHARE_NS),
        (shares.proofs, PROOF_NS),
        (shares.pairings, PAIRING_NS),
        (shares.interpolations * quorum, INTERPOLATED_SHARE_NS),
        (work.certificate_count, CERTIFICATE_NS),
        (work.signature_count, BATCHED_SIGNATURE_NS),
        (work.hashed_bytes, HASHED_BYTE_NS),
        (work.sequenced_count, SEQUENCED_TRANSFER_NS),
    ];
    let total_ns: u64 = terms
        .iter()
        .map(|(count, cost_ns)| *count as u64 * cost_ns)
        .sum();
    (DISPATCH_NS + total_ns) / 1_000
}
