//! The back end for every CPU: one lane of `blst` arithmetic over affine tables.

use blst::{blst_p1, blst_p1_affine};

use super::{
    multiply::{Addend, Backend},
    naf::NafBackend,
    native::{CurvePoint, add_pairs, apply_affine_endomorphism},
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

impl NafBackend for Portable {
    type Multiple = blst_p1_affine;

    fn compute_odd_multiples(self, points: &[blst_p1_affine], count: usize) -> Vec<blst_p1_affine> {
        let row_length = 2 * count;
        let mut table = Vec::with_capacity(points.len() * row_length);
        for point in points {
            table.extend(std::iter::repeat_n(point, row_length));
        }
        // Column `count` holds twice the point until the images replace it.
        let starts = (0..table.len()).step_by(row_length);
        add_pairs(
            &mut table,
            starts.clone().map(|start| (start + count, start)),
        );
        for column in 1..count {
            for row in table.chunks_mut(row_length) {
                row[column] = row[column - 1];
            }
            add_pairs(
                &mut table,
                starts.clone().map(|start| (start + column, start + count)),
            );
        }
        for row in table.chunks_mut(row_length) {
            for column in 0..count {
                row[count + column] = apply_affine_endomorphism(&row[column]);
            }
        }
        table
    }

    /// Halves the addends of all bits together, so that each level needs one inversion.
    fn sum_by_bit(self, addends: &[Vec<Addend<blst_p1_affine>>]) -> blst_p1 {
        let mut points = Vec::with_capacity(addends.iter().map(Vec::len).sum());
        let mut ranges = Vec::with_capacity(addends.len());
        for group in addends {
            ranges.push(points.len()..points.len() + group.len());
            points.extend(group.iter().map(apply_sign::<blst_p1>));
        }
        while ranges.iter().any(|range| range.len() > 1) {
            let pairs = (ranges.iter())
                .flat_map(|range| range.clone().zip(range.clone().rev()).take(range.len() / 2));
            add_pairs(&mut points, pairs);
            for range in &mut ranges {
                range.end -= range.len() / 2;
            }
        }
        ranges
            .into_iter()
            .rev()
            .fold(blst_p1::default(), |sum, range| {
                (points[range].iter()).fold(sum.double(), |sum, point| sum.add_affine(point))
            })
    }
}
