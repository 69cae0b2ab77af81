//! The AVX-512 IFMA back end: eight points, or one Fp12 element, at a time. It handles public values and one-time
//! weights only, never a secret key.
//!
//! Every function here needs the CPU features; `native::dispatch` is the only caller.

pub mod field;
pub mod pairing;
pub mod point;
