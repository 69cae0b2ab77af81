//! SHA-256 (FIPS 180-4) of 16 short messages at once, one in each vector lane.

use std::arch::x86_64::*;
use std::array::from_fn;

use crate::avx512::{Ifma, get_words, pack_words, transpose};
use crate::sha2_constants::{CHOOSE, INITIAL_STATE, MAJORITY, ROUND_CONSTANTS, XOR};
use crate::{Digest, hash_parts};

const LANE_COUNT: usize = 16;
const BLOCK_BYTES: usize = 64;
/// All lanes wait for the longest message, so a longer one is hashed alone.
const MAX_BLOCK_COUNT: usize = 5;
/// The padding is at least the byte 0x80 and the 64-bit length.
const MIN_PADDING_BYTES: usize = 9;

/// Padded messages, and the index of each one's digest.
struct Lanes {
    blocks: [[[u8; BLOCK_BYTES]; MAX_BLOCK_COUNT]; LANE_COUNT],
    block_counts: [usize; LANE_COUNT],
    indexes: [usize; LANE_COUNT],
    count: usize,
}

/// See [`crate::hash_each`].
#[allow(unsafe_code)]
pub fn hash_each<'a, const N: usize>(
    _: Ifma,
    messages: impl Iterator<Item = [&'a [u8]; N]>,
) -> Vec<Digest> {
    let mut digests = Vec::with_capacity(messages.size_hint().0);
    let mut lanes = Lanes {
        blocks: [[[0; BLOCK_BYTES]; MAX_BLOCK_COUNT]; LANE_COUNT],
        block_counts: [0; LANE_COUNT],
        indexes: [0; LANE_COUNT],
        count: 0,
    };
    // SAFETY: the `Ifma` value proves that the CPU has the feature.
    let flush = |lanes: &mut Lanes, digests: &mut [Digest]| unsafe { lanes.write_digests(digests) };
    for parts in messages {
        let is_queued = lanes.try_push(parts, digests.len());
        digests.push(if is_queued {
            Digest::ZERO
        } else {
            hash_parts(&parts)
        });
        if lanes.count == LANE_COUNT {
            flush(&mut lanes, &mut digests);
        }
    }
    flush(&mut lanes, &mut digests);
    digests
}

impl Lanes {
    /// Returns false if the message is too long.
    #[inline(always)]
    fn try_push<const N: usize>(&mut self, parts: [&[u8]; N], index: usize) -> bool {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let block_count = (length + MIN_PADDING_BYTES).div_ceil(BLOCK_BYTES);
        let Some(blocks) = self.blocks[self.count].get_mut(..block_count) else {
            return false;
        };
        blocks[block_count - 1] = [0; BLOCK_BYTES];
        blocks[block_count - 1][BLOCK_BYTES - 8..]
            .copy_from_slice(&(8 * length as u64).to_be_bytes());
        // The byte 0x80 can fall into the block before the last.
        if length / BLOCK_BYTES < block_count - 1 {
            blocks[block_count - 2] = [0; BLOCK_BYTES];
        }
        let (bytes, mut offset) = (blocks.as_flattened_mut(), 0);
        for part in parts {
            bytes[offset..offset + part.len()].copy_from_slice(part);
            offset += part.len();
        }
        bytes[length] = 0x80;
        (self.block_counts[self.count], self.indexes[self.count]) = (block_count, index);
        self.count += 1;
        true
    }

    /// Hashes the messages, and empties the lanes.
    #[target_feature(enable = "avx512f")]
    fn write_digests(&mut self, digests: &mut [Digest]) {
        let block_counts = &self.block_counts[..std::mem::take(&mut self.count)];
        let mut state = INITIAL_STATE.map(|word| splat_upper_half(word));
        for block_index in 0..block_counts.iter().copied().max().unwrap_or(0) {
            let active_lanes = (block_counts.iter().rev())
                .fold(0, |bits, count| bits << 1 | u16::from(block_index < *count));
            let output = run_rounds(state, self.load_words(block_index));
            for (word, addend) in state.iter_mut().zip(output) {
                *word = _mm512_mask_add_epi32(*word, active_lanes, *word, addend);
            }
        }
        let mut words = [[0; 8]; 8];
        for (pairs, word) in words.iter_mut().zip(state) {
            *pairs = get_words(swap_bytes(word));
        }
        for (lane, index) in self.indexes[..block_counts.len()].iter().enumerate() {
            for (bytes, pairs) in digests[*index].0.as_chunks_mut().0.iter_mut().zip(&words) {
                *bytes = ((pairs[lane / 2] >> (lane % 2 * 32)) as u32).to_le_bytes();
            }
        }
    }

    /// Returns word i of every lane's block in vector i.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn load_words(&self, block_index: usize) -> [__m512i; 16] {
        let mut rows = [[_mm512_setzero_si512(); LANE_COUNT / 2]; 2];
        for (row, blocks) in rows.as_flattened_mut().iter_mut().zip(&self.blocks) {
            *row = pack_words(from_fn(|index| {
                u64::from_le_bytes(blocks[block_index].as_chunks().0[index])
            }));
        }
        let (low, high) = (transpose(rows[0]), transpose(rows[1]));
        let even = _mm512_setr_epi32(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
        let mut words = [even; 16];
        for (index, word) in words.iter_mut().enumerate() {
            let selector = _mm512_add_epi32(even, _mm512_set1_epi32(index as i32 % 2));
            *word = swap_bytes(_mm512_permutex2var_epi32(
                low[index / 2],
                selector,
                high[index / 2],
            ));
        }
        words
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn splat_upper_half(word: u64) -> __m512i {
    _mm512_set1_epi32((word >> 32) as i32)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn swap_bytes(words: __m512i) -> __m512i {
    _mm512_ternarylogic_epi32::<CHOOSE>(
        _mm512_set1_epi32(0x00ff_00ff),
        _mm512_rol_epi32::<8>(words),
        _mm512_ror_epi32::<8>(words),
    )
}

/// The functions Σ and σ of the standard, whose third term is a rotation or a shift.
macro_rules! mix_word {
    ($word:expr, $a:literal, $b:literal, $third:ident $c:literal) => {
        _mm512_ternarylogic_epi32::<XOR>(
            _mm512_ror_epi32::<$a>($word),
            _mm512_ror_epi32::<$b>($word),
            $third::<$c>($word),
        )
    };
}

/// Runs the 64 rounds. `schedule` holds the last 16 words, and starts as the block.
#[inline]
#[target_feature(enable = "avx512f")]
fn run_rounds(mut state: [__m512i; 8], mut schedule: [__m512i; 16]) -> [__m512i; 8] {
    let add = |left, right| _mm512_add_epi32(left, right);
    for (pass, constants) in ROUND_CONSTANTS[..64].as_chunks::<16>().0.iter().enumerate() {
        // With constant indexes, the schedule stays in registers.
        macro_rules! run_round {
            ($($i:literal)*) => {$(
                let i: usize = $i;
                if pass > 0 {
                    let mixed = add(
                        mix_word!(schedule[(i + 1) % 16], 7, 18, _mm512_srli_epi32 3),
                        mix_word!(schedule[(i + 14) % 16], 17, 19, _mm512_srli_epi32 10),
                    );
                    schedule[i] = add(mixed, add(schedule[i], schedule[(i + 9) % 16]));
                }
                let [a, b, c, d, e, f, g, h] = state;
                let input = add(h, add(schedule[i], splat_upper_half(constants[i])));
                let choice = _mm512_ternarylogic_epi32::<CHOOSE>(e, f, g);
                let first = add(add(input, choice), mix_word!(e, 6, 11, _mm512_ror_epi32 25));
                let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
                let second = add(majority, mix_word!(a, 2, 13, _mm512_ror_epi32 22));
                state = [add(first, second), a, b, c, add(d, first), e, f, g];
            )*};
        }
        run_round!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    state
}
