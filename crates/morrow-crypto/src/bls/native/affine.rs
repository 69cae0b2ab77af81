//! Additions of affine points that share one inversion: six field products each, against eleven.

use blst::*;

use super::{CurvePoint, call_blst};

fn add(left: &blst_fp, right: &blst_fp) -> blst_fp {
    call_blst!(blst_fp_add, left, right)
}

fn subtract(left: &blst_fp, right: &blst_fp) -> blst_fp {
    call_blst!(blst_fp_sub, left, right)
}

fn multiply(left: &blst_fp, right: &blst_fp) -> blst_fp {
    call_blst!(blst_fp_mul, left, right)
}

/// The curve has odd order, so only the identity, which `blst` encodes as (0, 0), has y = 0.
fn is_identity(point: &blst_p1_affine) -> bool {
    point.y == blst_fp::default()
}

/// Returns the numerator and the nonzero denominator of the slope of the line through both points.
/// If there is no such slope, the error is their sum.
fn compute_slope(
    left: &blst_p1_affine,
    right: &blst_p1_affine,
) -> Result<[blst_fp; 2], blst_p1_affine> {
    if is_identity(left) {
        Err(*right)
    } else if is_identity(right) {
        Err(*left)
    } else if left.x != right.x {
        Ok([subtract(&right.y, &left.y), subtract(&right.x, &left.x)])
    } else if left.y == right.y {
        let square = multiply(&left.x, &left.x);
        Ok([call_blst!(blst_fp_mul_by_3, &square), add(&left.y, &left.y)])
    } else {
        Err(blst_p1_affine::default())
    }
}

/// Adds `points[source]` to `points[target]` for each `(target, source)`, exactly on the whole
/// curve and in variable time. No target occurs in another pair.
pub fn add_pairs(points: &mut [blst_p1_affine], pairs: impl Iterator<Item = (usize, usize)>) {
    // Each numerator is multiplied by the denominators before it.
    let mut product = blst_p1::generator().z;
    let mut slopes = Vec::with_capacity(points.len() / 2);
    for (target, source) in pairs {
        match compute_slope(&points[target], &points[source]) {
            Ok([numerator, denominator]) => {
                slopes.push((target, source, multiply(&numerator, &product), denominator));
                product = multiply(&product, &denominator);
            }
            Err(sum) => points[target] = sum,
        }
    }
    let mut inverse: blst_fp = call_blst!(blst_fp_inverse, &product);
    for (target, source, numerator, denominator) in slopes.iter().rev() {
        let slope = multiply(numerator, &inverse);
        inverse = multiply(&inverse, denominator);
        let (left, right) = (&points[*target], &points[*source]);
        let square = call_blst!(blst_fp_sqr, &slope);
        let x = subtract(&subtract(&square, &left.x), &right.x);
        let y = subtract(&multiply(&slope, &subtract(&left.x, &x)), &left.y);
        points[*target] = blst_p1_affine { x, y };
    }
}

/// Returns `(βx, y)`.
pub fn apply_affine_endomorphism(point: &blst_p1_affine) -> blst_p1_affine {
    blst_p1_affine {
        x: multiply(&point.x, &blst_p1::get_cube_root(false)),
        y: point.y,
    }
}
