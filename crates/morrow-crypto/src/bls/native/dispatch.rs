//! The run-time gate in front of the IFMA arithmetic.

use std::sync::OnceLock;

use blst::{blst_fp, blst_fp2, blst_fp12, blst_p1, blst_p1_affine, blst_p2, blst_p2_affine};

use super::{
    CurvePoint, PairingLoops,
    pairing::{LineArray, exponentiate_with, get_line_factors},
};
use crate::avx512::{Ifma, LANE_COUNT};
use crate::bls::{
    ifma::{
        field::{Constant, import_constant},
        pairing,
        point::{Coordinates, Entry, Points},
    },
    multiply::{Addend, Backend, sum_lanes},
    naf::NafBackend,
};

impl PairingLoops for Ifma {
    fn run_miller_loops(&self, points: [blst_p1_affine; 2], lines: [&LineArray; 2]) -> blst_fp12 {
        let factors = points.each_ref().map(get_line_factors);
        // SAFETY: `self` proves that the CPU has the features.
        unsafe { pairing::run_miller_loops(lines.map(|lines| &lines[..]), factors) }
    }

    fn run_final_exponentiation(&self, value: &blst_fp12) -> blst_fp12 {
        // SAFETY: `self` proves that the CPU has the features.
        exponentiate_with(value, |base| unsafe { pairing::raise_to_parameter(base) })
    }
}

/// Converts an affine point to projective coordinates; `blst` encodes the identity as (0, 0).
fn make_projective<const D: usize>(x: [blst_fp; D], y: [blst_fp; D]) -> Coordinates<D> {
    let zero = [blst_fp::default(); D];
    let mut one = zero;
    one[0] = blst_p1::generator().z;
    if y == zero {
        [zero, one, zero]
    } else {
        [x, y, one]
    }
}

impl NafBackend for Ifma {
    type Multiple = Entry<1>;

    fn compute_odd_multiples(self, points: &[blst_p1_affine], count: usize) -> Vec<Entry<1>> {
        let points: Vec<_> = points
            .iter()
            .map(|point| make_projective([point.x], [point.y]))
            .collect();
        // SAFETY: `self` proves that the CPU has the features.
        unsafe {
            let cube_root = import_constant(blst_p1::get_cube_root(false));
            Points::compute_odd_multiples(&points, count, &cube_root)
        }
    }

    fn sum_by_bit(self, addends: &[Vec<Addend<Entry<1>>>]) -> blst_p1 {
        let mut sum = Backend::<blst_p1>::get_identity(self);
        for group in addends.iter().rev() {
            Backend::<blst_p1>::double(self, &mut sum);
            Backend::<blst_p1>::add_all(self, &mut sum, group);
        }
        sum_lanes(&Backend::<blst_p1>::extract_lanes(self, &sum))
    }
}

macro_rules! implement_backend {
    ($point:ident, $affine:ident, $degree:literal, $split:expr, $join:expr) => {
        impl Backend<$point> for Ifma {
            const LANE_COUNT: usize = LANE_COUNT;
            type Entry = Entry<$degree>;
            type Vector = Points<$degree>;

            fn get_identity(self) -> Self::Vector {
                // SAFETY: `self` proves that the CPU has the features.
                unsafe { Points::get_identity() }
            }

            fn double(self, vector: &mut Self::Vector) {
                // SAFETY: `self` proves that the CPU has the features.
                unsafe { vector.double() }
            }

            fn apply_endomorphism(self, vector: &mut Self::Vector, is_inverse: bool) {
                static FACTORS: [OnceLock<Constant>; 2] = [const { OnceLock::new() }; 2];
                let factor = FACTORS[usize::from(is_inverse)].get_or_init(|| {
                    // SAFETY: `self` proves that the CPU has the features.
                    unsafe { import_constant($point::get_cube_root(is_inverse)) }
                });
                // SAFETY: `self` proves that the CPU has the features.
                unsafe { vector.scale_x(factor) }
            }

            fn add_lanes(self, vector: &mut Self::Vector, addends: &[Addend<Self::Entry>]) {
                // SAFETY: `self` proves that the CPU has the features.
                unsafe { vector.add_entries(addends) }
            }

            fn add_all(self, vector: &mut Self::Vector, addends: &[Addend<Self::Entry>]) {
                Backend::<$point>::add_lanes(self, vector, addends);
            }

            fn compute_multiples(self, points: &[$affine], row_length: usize) -> Vec<Self::Entry> {
                let points: Vec<_> = points
                    .iter()
                    .map(|point| make_projective($split(point.x), $split(point.y)))
                    .collect();
                // SAFETY: `self` proves that the CPU has the features.
                unsafe { Points::compute_multiples(&points, row_length) }
            }

            fn extract_lanes(self, vector: &Self::Vector) -> Vec<$point> {
                // SAFETY: `self` proves that the CPU has the features.
                let lanes = unsafe { vector.export_jacobian() };
                lanes
                    .map(|[x, y, z]| $point {
                        x: $join(x),
                        y: $join(y),
                        z: $join(z),
                    })
                    .into()
            }
        }
    };
}

implement_backend!(
    blst_p1,
    blst_p1_affine,
    1,
    |value| [value],
    |[value]: [blst_fp; 1]| value
);
implement_backend!(
    blst_p2,
    blst_p2_affine,
    2,
    |value: blst_fp2| value.fp,
    |fp| blst_fp2 { fp }
);
