//! SHA-512 (FIPS 180-4) of eight messages at once, one in each vector lane.

use std::arch::x86_64::*;

use crate::avx512::{LANE_COUNT, get_words, pack_words, transpose};
use crate::sha2_constants::{CHOOSE, INITIAL_STATE, MAJORITY, ROUND_CONSTANTS, XOR};

const BLOCK_BYTES: usize = 128;
/// The padding is at least the byte 0x80 and the 128-bit length.
const MIN_PADDING_BYTES: usize = 17;

/// Returns the number of blocks of a padded message of `length` bytes.
pub fn count_blocks(length: usize) -> usize {
    (length + MIN_PADDING_BYTES).div_ceil(BLOCK_BYTES)
}

/// A reusable buffer for one message and its padding.
#[derive(Default)]
pub struct PaddedMessage(Vec<u8>);

impl PaddedMessage {
    /// Replaces the message with the concatenation of `parts`.
    pub fn set_parts(&mut self, parts: &[&[u8]]) {
        self.0.clear();
        parts.iter().for_each(|part| self.0.extend_from_slice(part));
        let length = self.0.len();
        let bit_count = (8 * length as u128).to_be_bytes();
        self.0.push(0x80);
        self.0
            .resize(count_blocks(length) * BLOCK_BYTES - bit_count.len(), 0);
        self.0.extend_from_slice(&bit_count);
    }

    fn get_blocks(&self) -> &[[u8; BLOCK_BYTES]] {
        self.0.as_chunks().0
    }
}

/// Returns the digests of up to eight `messages`, in the time that the longest one takes.
#[target_feature(enable = "avx512f")]
pub fn hash_messages(messages: &[PaddedMessage]) -> [[u8; 64]; LANE_COUNT] {
    let mut state = INITIAL_STATE.map(|word| pack_words([word; LANE_COUNT]));
    let block_counts = messages.iter().map(|message| message.get_blocks().len());
    for block_index in 0..block_counts.max().unwrap_or(0) {
        let (mut halves, mut active_lanes) = ([[_mm512_setzero_si512(); LANE_COUNT]; 2], 0);
        for (lane, message) in messages.iter().enumerate() {
            let Some(block) = message.get_blocks().get(block_index) else {
                continue;
            };
            active_lanes |= 1 << lane;
            for (rows, bytes) in halves.iter_mut().zip(block.as_chunks::<64>().0) {
                rows[lane] = pack_words(std::array::from_fn(|index| {
                    u64::from_le_bytes(bytes.as_chunks().0[index])
                }));
            }
        }
        let mut schedule = [_mm512_setzero_si512(); 80];
        for (half_index, rows) in halves.into_iter().enumerate() {
            for (index, word) in transpose(rows).into_iter().enumerate() {
                schedule[8 * half_index + index] = swap_bytes(word);
            }
        }
        let output = run_rounds(state, &mut schedule);
        for (word, addend) in state.iter_mut().zip(output) {
            *word = _mm512_mask_add_epi64(*word, active_lanes, *word, addend);
        }
    }
    let mut digests = [[0; 64]; LANE_COUNT];
    for (digest, words) in digests.iter_mut().zip(transpose(state)) {
        digest.copy_from_slice(
            get_words(swap_bytes(words))
                .map(u64::to_le_bytes)
                .as_flattened(),
        );
    }
    digests
}

/// Reverses the bytes of each lane. A byte shuffle would also need AVX-512BW.
#[inline]
#[target_feature(enable = "avx512f")]
fn swap_bytes(words: __m512i) -> __m512i {
    let (mask, words) = (
        _mm512_set1_epi32(0x00ff_00ff),
        _mm512_ror_epi64::<32>(words),
    );
    _mm512_ternarylogic_epi64::<CHOOSE>(
        mask,
        _mm512_rol_epi32::<8>(words),
        _mm512_ror_epi32::<8>(words),
    )
}

/// The functions Σ of the standard.
#[inline]
#[target_feature(enable = "avx512f")]
fn mix_state_word<const A: i32, const B: i32, const C: i32>(word: __m512i) -> __m512i {
    _mm512_ternarylogic_epi64::<XOR>(
        _mm512_ror_epi64::<A>(word),
        _mm512_ror_epi64::<B>(word),
        _mm512_ror_epi64::<C>(word),
    )
}

/// The functions σ of the standard.
#[inline]
#[target_feature(enable = "avx512f")]
fn mix_schedule_word<const A: i32, const B: i32, const C: u32>(word: __m512i) -> __m512i {
    _mm512_ternarylogic_epi64::<XOR>(
        _mm512_ror_epi64::<A>(word),
        _mm512_ror_epi64::<B>(word),
        _mm512_srli_epi64::<C>(word),
    )
}

/// Runs the 80 rounds. `schedule` starts with the 16 words of the block.
#[inline]
#[target_feature(enable = "avx512f")]
fn run_rounds(mut state: [__m512i; 8], schedule: &mut [__m512i; 80]) -> [__m512i; 8] {
    let add = |left, right| _mm512_add_epi64(left, right);
    for round in 0..80 {
        // The schedule runs 16 rounds ahead, so that it fills the stalls of the serial rounds.
        if round < 64 {
            let mixed = add(
                mix_schedule_word::<1, 8, 7>(schedule[round + 1]),
                mix_schedule_word::<19, 61, 6>(schedule[round + 14]),
            );
            schedule[round + 16] = add(mixed, add(schedule[round], schedule[round + 9]));
        }
        let [a, b, c, d, e, f, g, h] = state;
        let input = add(
            schedule[round],
            _mm512_set1_epi64(ROUND_CONSTANTS[round].cast_signed()),
        );
        let choice = _mm512_ternarylogic_epi64::<CHOOSE>(e, f, g);
        let first = add(add(add(h, input), choice), mix_state_word::<14, 18, 41>(e));
        let second = add(
            _mm512_ternarylogic_epi64::<MAJORITY>(a, b, c),
            mix_state_word::<28, 34, 39>(a),
        );
        state = [add(first, second), a, b, c, add(d, first), e, f, g];
    }
    state
}
