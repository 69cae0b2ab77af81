//! The back end for every CPU: one lane of `blst` arithmetic over affine tables.

use blst::{MultiPoint, blst_p1, blst_p1_affine};

use super::{
    multiply::{Addend, Backend},
    native::CurvePoint,
    split::Split,
};

#[derive(Clone, Copy)]
pub struct Portable;

/// Below 32 points `blst` leaves its bucket method for tables that small-order points corrupt.
const MIN_BUCKET_POINT_COUNT: usize = 32;

/// Returns `Σ scalars[i] * points[i]` through the bucket method of `blst`, which is exact on the
/// whole curve and here a quarter faster than tables, or `None` if there are too few points.
pub fn sum_with_buckets(points: &[blst_p1_affine], scalars: &[Split]) -> Option<blst_p1> {
    if points.len() < MIN_BUCKET_POINT_COUNT {
        return None;
    }
    let bit_count = Split::count_bits(scalars.iter().copied());
    let (mut signed_points, mut magnitudes) = (Vec::new(), Vec::new());
    for (point, scalar) in points.iter().zip(scalars) {
        let image = blst_p1::default()
            .add_affine(point)
            .apply_endomorphism(false)
            .to_affine();
        for (entry, half) in [(point, scalar.low), (&image, scalar.high)] {
            signed_points.push(apply_sign::<blst_p1>(&Addend {
                entry,
                is_negated: half < 0,
            }));
            magnitudes.extend(&half.unsigned_abs().to_le_bytes()[..bit_count as usize / 8]);
        }
    }
    Some(signed_points.mult(&magnitudes, bit_count as usize))
}

fn apply_sign<P: CurvePoint>(addend: &Addend<P::Affine>) -> P::Affine {
    if addend.is_negated {
        P::negate_affine(addend.entry)
    } else {
        *addend.entry
    }
}

impl<P: CurvePoint> Backend<P> for Portable {
    const LANE_COUNT: usize = 1;
    type Entry = P::Affine;
    type Vector = P;

    fn get_identity(self) -> P {
        P::default()
    }

    fn double(self, vector: &mut P) {
        *vector = vector.double();
    }

    fn apply_endomorphism(self, vector: &mut P, is_inverse: bool) {
        *vector = vector.apply_endomorphism(is_inverse);
    }

    fn add_lanes(self, vector: &mut P, addends: &[Addend<P::Affine>]) {
        for addend in addends {
            *vector = vector.add_affine(&apply_sign::<P>(addend));
        }
    }

    fn add_all(self, vector: &mut P, addends: &[Addend<P::Affine>]) {
        let points: Vec<_> = addends.iter().map(apply_sign::<P>).collect();
        *vector = vector.add(&P::sum_all(&points));
    }

    fn compute_multiples(self, points: &[P::Affine], row_length: usize) -> Vec<P::Affine> {
        let mut multiples: Vec<P> = Vec::with_capacity(points.len() * row_length);
        for point in points {
            let start = multiples.len();
            multiples.push(P::default());
            for factor in 1..row_length {
                multiples.push(match factor % 2 {
                    0 => multiples[start + factor / 2].double(),
                    _ => multiples[start + factor - 1].add_affine(point),
                });
            }
        }
        P::normalize_all(&multiples)
    }

    fn extract_lanes(self, vector: &P) -> Vec<P> {
        vec![*vector]
    }
}
