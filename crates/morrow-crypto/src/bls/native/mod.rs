//! Every `unsafe` block of the BLS code: the calls into `blst` and the CPU feature dispatch.

#![allow(unsafe_code)]

mod affine;
#[cfg(target_arch = "x86_64")]
mod dispatch;
mod pairing;
mod point;
mod scalar;

pub use affine::{add_pairs, apply_affine_endomorphism};
pub use pairing::{Lines, PairingLoops, compute_lines};
pub use point::{CurvePoint, decode_uncompressed, encode_uncompressed, hash_to_g1};
pub use scalar::Scalar;

/// Calls a `blst` function that writes its result through its first argument, and returns it.
///
/// Every other argument must be a value or a reference to one complete element.
macro_rules! call_blst {
    ($function:path $(, $argument:expr)*) => {{
        let mut output = Default::default();
        // SAFETY: `output` and each argument are live values of the types that the signature
        // names, and the function accesses exactly one element through each pointer.
        unsafe { $function(&mut output $(, $argument)*) };
        output
    }};
}
use call_blst;
