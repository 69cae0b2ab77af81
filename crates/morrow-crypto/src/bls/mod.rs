//! BLS12-381, with signatures in G1.

mod engine;
mod group;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod multiply;
mod naf;
mod native;
mod portable;
mod split;

use blst::{blst_p1, blst_p1_affine};
pub use group::{G1, G2};
pub use native::Scalar;

use self::{
    engine::{Commitment, Engine, OpaqueTable, select_engine},
    group::{Subgroup, multiply_small},
    native::{CurvePoint, Lines, PairingLoops},
    portable::Portable,
    split::{EIGENVALUE, Split},
};
use crate::{
    Curve, Digest, Field, ShareBytes, Signature, SignedMessage, SigningKey,
    curve::{Equation, Weight},
    ed25519,
};

/// The IETF ciphersuite of every threshold signature: minimal signature size, basic scheme.
pub const SIGNATURE_CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/// BLS12-381 and Ed25519.
#[derive(Clone, Copy, Debug)]
pub struct Bls12<const ALLOW_IFMA: bool>;

/// BLS12-381 and Ed25519, on the fastest arithmetic that the CPU supports.
pub type Bls = Bls12<true>;
/// [`Bls`] as it runs on a CPU without AVX-512 IFMA, for tests and benchmarks.
pub type PortableBls = Bls12<false>;

/// A curve point with no subgroup check.
#[derive(Clone, Copy)]
pub struct UncheckedPoint(blst_p1_affine);

#[cfg(feature = "simulation")]
impl UncheckedPoint {
    /// Returns the point if it lies in G1.
    pub(crate) fn check_subgroup(&self) -> Option<G1> {
        blst_p1::check_subgroup(&self.0).map(Subgroup)
    }
}

impl<const ALLOW_IFMA: bool> Bls12<ALLOW_IFMA> {
    /// Returns the name of the arithmetic that this CPU runs: `avx512-ifma` or `portable`.
    pub fn get_arithmetic_name() -> &'static str {
        select_engine(ALLOW_IFMA).name
    }

    fn get_engine() -> &'static dyn Engine {
        select_engine(ALLOW_IFMA).engine
    }

    fn sum_points(points: &[UncheckedPoint], scalars: impl Iterator<Item = Split>) -> G1 {
        let points: Vec<_> = points.iter().map(|point| point.0).collect();
        let sum = Self::get_engine().sum_points(&points, &Vec::from_iter(scalars));
        Subgroup(multiply_small(&sum, Self::COFACTOR))
    }
}

impl<const ALLOW_IFMA: bool> Curve for Bls12<ALLOW_IFMA> {
    type Scalar = Scalar;
    type G1 = G1;
    type G2 = G2;
    type Point = UncheckedPoint;
    type BaseTable = OpaqueTable;
    type KeyTable = OpaqueTable;
    type PreparedKey = Lines;

    /// The effective cofactor of RFC 9380: the exponent of the curve's quotient by G1.
    const COFACTOR: u64 = 0xd201_0000_0001_0001;

    fn hash_to_group(message: &[u8]) -> G1 {
        Subgroup(native::hash_to_g1(message, SIGNATURE_CIPHERSUITE))
    }

    fn sign_message(key: &SigningKey, message: &[u8]) -> Signature {
        key.sign(message)
    }

    fn verify_message(item: &SignedMessage) -> bool {
        crate::verify_signature(item)
    }

    fn verify_messages(items: &[SignedMessage], entropy: [u8; 32]) -> bool {
        ed25519::verify_batch(items, entropy, ALLOW_IFMA)
    }

    fn hash_parts(parts: &[&[u8]]) -> Digest {
        crate::hash_parts(parts)
    }

    fn get_min_batch_size() -> usize {
        select_engine(ALLOW_IFMA).min_batch_size
    }

    fn convert_weight(weight: Weight) -> Scalar {
        Scalar::from_i64(weight.low) + Scalar::from_i64(weight.high) * Scalar::from_u128(EIGENVALUE)
    }

    fn apply_weight(point: G1, weight: Weight) -> G1 {
        Subgroup(Portable.sum_points(&[point.0.to_affine()], &[weight.into()]))
    }

    fn encode_share(share: G1) -> ShareBytes {
        ShareBytes(native::encode_uncompressed(&share.0.to_affine()))
    }

    fn decode_share(bytes: &ShareBytes) -> Option<UncheckedPoint> {
        native::decode_uncompressed(&bytes.0).map(UncheckedPoint)
    }

    fn sum_weighted(points: &[UncheckedPoint], weights: &[Weight]) -> G1 {
        Self::sum_points(points, weights.iter().map(|&weight| weight.into()))
    }

    fn sum_scaled(points: &[UncheckedPoint], scalars: &[Scalar]) -> G1 {
        Self::sum_points(
            points,
            scalars.iter().map(|&scalar| Split::from_scalar(scalar)),
        )
    }

    fn build_key_table(keys: &[G2]) -> Self::KeyTable {
        let keys: Vec<_> = keys.iter().map(|key| key.0).collect();
        Self::get_engine().build_key_table(&keys)
    }

    fn sum_keys(table: &Self::KeyTable, signers: &[u16], weights: &[Weight]) -> G2 {
        Subgroup(Self::get_engine().sum_keys(table, signers, weights))
    }

    fn build_base_table(base: G1) -> Self::BaseTable {
        Self::get_engine().build_base_table(base.0)
    }

    fn compute_commitments(equations: &[Equation<Self>]) -> Vec<ShareBytes> {
        let points: Vec<_> = equations.iter().map(|equation| equation.point.0).collect();
        let commitments: Vec<_> = (equations.iter())
            .map(
                |&Equation {
                     base,
                     response,
                     challenge,
                     ..
                 }| Commitment {
                    base,
                    response,
                    challenge,
                },
            )
            .collect();
        let commitments = Self::get_engine().compute_commitments(&points, &commitments);
        let commitments = blst_p1::normalize_all(&commitments);
        commitments
            .iter()
            .map(|point| ShareBytes(native::encode_uncompressed(point)))
            .collect()
    }

    fn prepare_key(key: G2) -> Lines {
        native::compute_lines(&key.0)
    }

    fn check_pairing(signature: G1, message: G1, key: &Lines) -> bool {
        Self::get_engine().check_pairing(&signature.0, &message.0, key)
    }

    fn check_library_pairing(signature: G1, message: G1, key: &Lines) -> bool {
        Portable.check_pairing(&signature.0, &message.0, key)
    }
}
