//! The pairing equation.

use std::sync::LazyLock;

use blst::*;

use super::{CurvePoint, call_blst};

const LINE_COUNT: usize = 68;

/// The Miller loop lines of a G2 point; `None` for the identity.
pub struct Lines(Option<Box<[blst_fp6; LINE_COUNT]>>);

pub fn compute_lines(point: &blst_p2) -> Lines {
    Lines((!point.is_identity()).then(|| {
        let mut lines = Box::new([blst_fp6::default(); LINE_COUNT]);
        // SAFETY: the function writes exactly `LINE_COUNT` lines.
        unsafe { blst_precompute_lines(lines.as_mut_ptr(), &point.to_affine()) };
        lines
    }))
}

fn run_miller_loop(point: &blst_p1, lines: &Lines) -> Option<blst_fp12> {
    let lines = lines.0.as_ref().filter(|_| !point.is_identity())?;
    let mut output = blst_fp12::default();
    // SAFETY: the function reads exactly `LINE_COUNT` lines.
    unsafe { blst_miller_loop_lines(&mut output, lines.as_ptr(), &point.to_affine()) };
    Some(output)
}

/// Checks `e(signature, g2) = e(message, key)`. Fails if any argument is the identity.
pub fn check_pairing(signature: &blst_p1, message: &blst_p1, key: &Lines) -> bool {
    static GENERATOR: LazyLock<Lines> = LazyLock::new(|| compute_lines(&blst_p2::generator()));
    let (Some(left), Some(right)) = (
        run_miller_loop(&signature.negate(), &GENERATOR),
        run_miller_loop(message, key),
    ) else {
        return false;
    };
    let product: blst_fp12 = call_blst!(blst_fp12_mul, &left, &right);
    let result: blst_fp12 = call_blst!(blst_final_exp, &product);
    // SAFETY: the function reads one live element.
    unsafe { blst_fp12_is_one(&result) }
}
