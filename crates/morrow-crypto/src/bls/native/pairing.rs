//! The pairing equation.

use std::sync::LazyLock;

use blst::*;

use super::CurvePoint;
#[cfg(target_arch = "x86_64")]
use super::call_blst;
use crate::bls::portable::Portable;

const LINE_COUNT: usize = 68;

pub type LineArray = [blst_fp6; LINE_COUNT];

/// The Miller loop lines of a G2 point; `None` for the identity.
pub struct Lines(Option<Box<LineArray>>);

pub fn compute_lines(point: &blst_p2) -> Lines {
    Lines((!point.is_identity()).then(|| {
        let mut lines = Box::new([blst_fp6::default(); LINE_COUNT]);
        // SAFETY: the function writes exactly `LINE_COUNT` lines.
        unsafe { blst_precompute_lines(lines.as_mut_ptr(), &point.to_affine()) };
        lines
    }))
}

/// The two halves of a product of pairings, each up to a power that is coprime to the group order.
pub trait PairingLoops {
    fn run_miller_loops(&self, points: [blst_p1_affine; 2], lines: [&LineArray; 2]) -> blst_fp12;
    fn run_final_exponentiation(&self, value: &blst_fp12) -> blst_fp12;

    /// Checks `e(signature, g2) = e(message, key)`. Fails if any argument is the identity.
    fn check_pairing(&self, signature: &blst_p1, message: &blst_p1, key: &Lines) -> bool {
        static GENERATOR: LazyLock<Lines> = LazyLock::new(|| compute_lines(&blst_p2::generator()));
        let (Some(generator), Some(key)) = (&GENERATOR.0, &key.0) else {
            return false;
        };
        if signature.is_identity() || message.is_identity() {
            return false;
        }
        let points = [signature.negate().to_affine(), message.to_affine()];
        let result =
            self.run_final_exponentiation(&self.run_miller_loops(points, [generator, key]));
        // SAFETY: the function reads one live element.
        unsafe { blst_fp12_is_one(&result) }
    }
}

impl PairingLoops for Portable {
    fn run_miller_loops(&self, points: [blst_p1_affine; 2], lines: [&LineArray; 2]) -> blst_fp12 {
        let [left, right] = [0, 1].map(|i| {
            let mut output = blst_fp12::default();
            // SAFETY: the function reads exactly `LINE_COUNT` lines.
            unsafe { blst_miller_loop_lines(&mut output, lines[i].as_ptr(), &points[i]) };
            output
        });
        left * right
    }

    fn run_final_exponentiation(&self, value: &blst_fp12) -> blst_fp12 {
        value.final_exp()
    }
}

/// Returns the factors (1, -2x, 2y) that evaluate a precomputed `blst` line at `point`.
#[cfg(target_arch = "x86_64")]
pub fn get_line_factors(point: &blst_p1_affine) -> [blst_fp; 3] {
    let [x, y] = [point.x, point.y].map(|value| call_blst!(blst_fp_add, &value, &value));
    [
        blst_p1::generator().z,
        call_blst!(blst_fp_cneg, &x, true),
        y,
    ]
}

/// Raises `value` to `3 (p^12 - 1) / r`, given a function that raises to |z|.
///
/// The exponent is `(p^6 - 1)(p^2 + 1)((z - 1)^2 (z + p)(z^2 + p^2 - 1) + 3)`. After the first two
/// factors, conjugation inverts.
#[cfg(target_arch = "x86_64")]
pub fn exponentiate_with(
    value: &blst_fp12,
    raise_to_parameter: impl Fn(&blst_fp12) -> blst_fp12,
) -> blst_fp12 {
    let conjugate = |mut value: blst_fp12| {
        // SAFETY: the function changes one live element.
        unsafe { blst_fp12_conjugate(&mut value) };
        value
    };
    let raise_to_p = |value: blst_fp12, count: usize| -> blst_fp12 {
        call_blst!(blst_fp12_frobenius_map, &value, count)
    };
    let raise_to_z = |value: blst_fp12| conjugate(raise_to_parameter(&value));
    let inverse: blst_fp12 = call_blst!(blst_fp12_inverse, value);
    let unitary = conjugate(*value) * inverse;
    let base = raise_to_p(unitary, 2) * unitary;
    let mut power = base;
    for _ in 0..2 {
        power = raise_to_z(power) * conjugate(power);
    }
    power = raise_to_z(power) * raise_to_p(power, 1);
    power = raise_to_z(raise_to_z(power)) * raise_to_p(power, 2) * conjugate(power);
    power * base * base * base
}
