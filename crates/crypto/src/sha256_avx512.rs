//! The SHA-256 compression function (FIPS 180-4) on sixteen messages, one per 32-bit lane.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::sha256_block::{Block, INITIAL_STATE, LANE_COUNT, ROUND_CONSTANTS};

/// Truth tables for `_mm512_ternarylogic_epi32`.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// Returns the digests of sixteen padded messages of `BLOCK_COUNT` blocks each.
#[target_feature(enable = "avx512f,avx512bw")]
pub fn hash_messages<const BLOCK_COUNT: usize>(
    messages: &[[Block; BLOCK_COUNT]; LANE_COUNT],
) -> [[u8; 32]; LANE_COUNT] {
    // `array::map` lacks the target features, and so would not inline its closure.
    let mut state = [_mm512_setzero_si512(); 8];
    for (words, initial) in state.iter_mut().zip(INITIAL_STATE) {
        *words = _mm512_set1_epi32(initial as i32);
    }
    for block_index in 0..BLOCK_COUNT {
        let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
        for (row, message) in rows.iter_mut().zip(messages) {
            *row = swap_bytes(cast(message[block_index]));
        }
        compress(&mut state, transpose(rows));
    }
    for words in &mut state {
        *words = swap_bytes(*words);
    }
    cast(transpose(state))
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes(words: __m512i) -> __m512i {
    _mm512_shuffle_epi8(
        words,
        _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203),
    )
}

/// Transposes a row-major matrix of `N` rows and 16 columns, for a power of two `N`. Each perfect
/// shuffle rotates the bits of an element's index by one, so `log2(N)` of them move the row bits
/// below the column bits.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose<const N: usize>(mut rows: [__m512i; N]) -> [__m512i; N] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    for _ in 0..N.ilog2() {
        let inputs = rows;
        for index in 0..N / 2 {
            let (first, second) = (inputs[index], inputs[index + N / 2]);
            rows[2 * index] = _mm512_permutex2var_epi32(first, low, second);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(first, high, second);
        }
    }
    rows
}

#[target_feature(enable = "avx512f")]
fn compress(state: &mut [__m512i; 8], mut schedule: [__m512i; 16]) {
    let add = |a, b| _mm512_add_epi32(a, b);
    let xor = |a, b, c| _mm512_ternarylogic_epi32::<XOR>(a, b, c);
    let rotate = |words, bit_count| _mm512_rorv_epi32(words, _mm512_set1_epi32(bit_count));
    let mut variables = *state;
    // Constant indices keep the schedule and the variables in registers.
    macro_rules! run_rounds {
        ($constants:expr, $extend_schedule:expr, $($index:literal)+) => {$(
            let [a, b, c, d, e, f, g, h] = variables;
            let sum_0 = xor(rotate(a, 2), rotate(a, 13), rotate(a, 22));
            let sum_1 = xor(rotate(e, 6), rotate(e, 11), rotate(e, 25));
            let choice = _mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
            let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
            let word = schedule[$index];
            let input = add(word, _mm512_set1_epi32($constants[$index] as i32));
            let temporary = add(add(add(h, input), choice), sum_1);
            variables = [add(temporary, add(sum_0, majority)), a, b, c, add(d, temporary), e, f, g];
            if $extend_schedule {
                let (x, y) = (schedule[($index + 1) % 16], schedule[($index + 14) % 16]);
                let sigma_0 = xor(rotate(x, 7), rotate(x, 18), _mm512_srli_epi32::<3>(x));
                let sigma_1 = xor(rotate(y, 17), rotate(y, 19), _mm512_srli_epi32::<10>(y));
                schedule[$index] = add(add(word, sigma_0), add(schedule[($index + 9) % 16], sigma_1));
            }
        )+};
    }
    for (index, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        run_rounds!(constants, index < 3, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    for (word, variable) in state.iter_mut().zip(variables) {
        *word = add(*word, variable);
    }
}
