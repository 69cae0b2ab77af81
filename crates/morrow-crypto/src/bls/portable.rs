//! The back end for every CPU: one lane of `blst` arithmetic over affine tables.

use super::{
    multiply::{Addend, Backend},
    native::CurvePoint,
};

#[derive(Clone, Copy)]
pub struct Portable;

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
