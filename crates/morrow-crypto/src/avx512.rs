//! What the two AVX-512 IFMA back ends share: the CPU check and moves between lanes.

#![allow(unsafe_code)]

use std::{arch::x86_64::*, mem::transmute};

pub const LANE_COUNT: usize = 8;

/// Exists only if the CPU supports AVX-512F, AVX-512DQ and AVX-512 IFMA.
#[derive(Clone, Copy)]
pub struct Ifma(());

impl Ifma {
    /// Returns `None` also if the process has selected the portable arithmetic.
    pub fn detect() -> Option<Self> {
        (!*crate::arithmetic::IS_PORTABLE.get_or_init(|| false)
            && is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma"))
        .then_some(Self(()))
    }
}

#[inline]
pub fn get_words(vector: __m512i) -> [u64; LANE_COUNT] {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { transmute(vector) }
}

#[inline]
pub const fn pack_words(words: [u64; LANE_COUNT]) -> __m512i {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { transmute(words) }
}

/// Moves lane i of vector j to lane j of vector i.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn transpose(rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let (mut pairs, mut quads, mut columns) = (rows, rows, rows);
    for i in [0, 2, 4, 6] {
        pairs[i] = _mm512_unpacklo_epi64(rows[i], rows[i + 1]);
        pairs[i + 1] = _mm512_unpackhi_epi64(rows[i], rows[i + 1]);
    }
    for i in [0, 1, 4, 5] {
        quads[i] = _mm512_shuffle_i64x2::<0x88>(pairs[i], pairs[i + 2]);
        quads[i + 2] = _mm512_shuffle_i64x2::<0xdd>(pairs[i], pairs[i + 2]);
    }
    for i in [0, 1, 2, 3] {
        columns[i] = _mm512_shuffle_i64x2::<0x88>(quads[i], quads[i + 4]);
        columns[i + 4] = _mm512_shuffle_i64x2::<0xdd>(quads[i], quads[i + 4]);
    }
    columns
}
