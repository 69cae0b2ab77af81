//! The verifier's three kinds of sum, on one back end.

use blst::{blst_p1, blst_p1_affine, blst_p2};

use super::{
    Scalar,
    multiply::{Backend, Table, sum_rows, sum_terms},
    native::CurvePoint,
    split::Split,
};
use crate::curve::Weight;

/// Window sizes in bits; `journal/share-arithmetic.md` has the measurements.
const SHARE_WINDOW_BITS: u32 = 4;
const BASE_WINDOW_BITS: u32 = 6;
const KEY_WINDOW_BITS: u32 = 6;

/// Returns `Σ scalars[i] * points[i]`, where each half of a scalar fits in `bit_count` signed bits.
pub fn sum_points(
    backend: impl Backend<blst_p1>,
    points: &[blst_p1_affine],
    scalars: impl Iterator<Item = Split>,
    bit_count: u32,
) -> blst_p1 {
    let table = Table::new(backend, points, SHARE_WINDOW_BITS);
    let terms: Vec<_> = scalars
        .enumerate()
        .map(|(index, scalar)| table.get_term(index, scalar))
        .collect();
    sum_terms(backend, &terms, bit_count)
}

pub fn build_key_table<B: Backend<blst_p2>>(backend: B, keys: &[blst_p2]) -> Table<B::Entry> {
    Table::new(backend, &blst_p2::normalize_all(keys), KEY_WINDOW_BITS)
}

pub fn sum_keys<B: Backend<blst_p2>>(
    backend: B,
    table: &Table<B::Entry>,
    signers: &[u16],
    weights: &[Weight],
) -> blst_p2 {
    let terms: Vec<_> = (signers.iter().zip(weights))
        .map(|(&signer, &weight)| table.get_term(signer.into(), weight.into()))
        .collect();
    sum_terms(backend, &terms, 64)
}

/// Tabulates `base` and `2^64 base`, so that a full scalar needs only a challenge's 64 doublings.
pub fn build_base_table<B: Backend<blst_p1>>(backend: B, base: blst_p1) -> Table<B::Entry> {
    let shifted = (0..64).fold(base, |point, _| point.double());
    Table::new(
        backend,
        &blst_p1::normalize_all(&[base, shifted]),
        BASE_WINDOW_BITS,
    )
}

/// Returns `response * base + challenge * points[i]` for each `(base, response, challenge)`.
pub fn compute_commitments<'a, B: Backend<blst_p1, Entry: 'a>>(
    backend: B,
    points: &[blst_p1_affine],
    equations: impl Iterator<Item = (&'a Table<B::Entry>, Scalar, Weight)>,
) -> Vec<blst_p1> {
    let point_table = Table::new(backend, points, SHARE_WINDOW_BITS);
    let mut columns = [const { Vec::new() }; 3];
    for (index, (base, response, challenge)) in equations.enumerate() {
        let [bottom, top] = Split::from_scalar(response).split_words();
        columns[0].push(base.get_term(0, bottom));
        columns[1].push(base.get_term(1, top));
        columns[2].push(point_table.get_term(index, challenge.into()));
    }
    sum_rows(backend, columns.each_ref().map(Vec::as_slice), 64)
}
