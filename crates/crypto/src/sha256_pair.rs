//! The SHA-256 compression function (FIPS 180-4) on two messages, with the SHA extensions. One message alone waits for
//! the latency of each round.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::sha256_block::{Block, INITIAL_STATE, ROUND_CONSTANTS};

/// Returns the digests of two padded messages, or `None` if the CPU lacks the extensions.
#[allow(unsafe_code)]
pub fn hash_pair<const BLOCK_COUNT: usize>(
    messages: &[[Block; BLOCK_COUNT]; 2],
) -> Option<[[u8; 32]; 2]> {
    let is_supported = is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3");
    // SAFETY: the CPU has the target features.
    is_supported.then(|| unsafe { hash_messages(messages) })
}

#[target_feature(enable = "sha,ssse3")]
fn hash_messages<const BLOCK_COUNT: usize>(messages: &[[Block; BLOCK_COUNT]; 2]) -> [[u8; 32]; 2] {
    // The instructions take the working variables in this order.
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
    let mut states: [[__m128i; 2]; 2] = [cast([f, e, b, a, h, g, d, c]); 2];
    for (first, second) in messages[0].iter().zip(&messages[1]) {
        compress(&mut states, cast([*first, *second]));
    }
    states.map(|state| {
        let [f, e, b, a, h, g, d, c]: [u32; 8] = cast(state);
        cast([a, b, c, d, e, f, g, h].map(u32::to_be_bytes))
    })
}

#[inline]
#[target_feature(enable = "sha,ssse3")]
fn compress(states: &mut [[__m128i; 2]; 2], mut schedules: [[__m128i; 4]; 2]) {
    let byte_order = _mm_set_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    for words in schedules.as_flattened_mut() {
        *words = _mm_shuffle_epi8(*words, byte_order);
    }
    let mut variables = *states;
    for (index, constants) in ROUND_CONSTANTS.as_chunks::<4>().0.iter().enumerate() {
        for ([abef, cdgh], schedule) in variables.iter_mut().zip(&mut schedules) {
            let [first, second, third, fourth] = *schedule;
            let input = _mm_add_epi32(first, cast(*constants));
            *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, input);
            *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(input));
            let mut next = first;
            if index < 12 {
                next = _mm_add_epi32(
                    _mm_sha256msg1_epu32(first, second),
                    _mm_alignr_epi8::<4>(fourth, third),
                );
                next = _mm_sha256msg2_epu32(next, fourth);
            }
            *schedule = [second, third, fourth, next];
        }
    }
    for (words, variable) in states.as_flattened_mut().iter_mut().zip(variables.as_flattened()) {
        *words = _mm_add_epi32(*words, *variable);
    }
}
