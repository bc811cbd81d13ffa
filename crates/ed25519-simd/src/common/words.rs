//! Conversions between bytes, 64-bit words and limbs, with one integer per lane.

use bytemuck::cast;

use super::vector::{Vector, transpose_columns, transpose_rows};
use crate::lanes::{LANE_COUNT, limbs, unroll};

/// Loads 32 bytes from each of 1 to 8 `items` as four little-endian words, one item per lane.
/// The remaining lanes repeat the last item, so they are valid exactly if that item is.
#[inline(always)]
pub fn load_words<T>(items: &[T], get_bytes: impl Fn(&T) -> &[u8; 32]) -> [Vector; 4] {
    let last_index = items.len() - 1;
    transpose_rows(unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] => {
        cast(*get_bytes(&items[lane.min(last_index)]))
    }))
}

/// Stores the first lanes of `words` to the 1 to 8 `items`.
#[inline(always)]
pub fn store_words(words: [Vector; 4], items: &mut [[u8; 32]]) {
    let lanes: [[u8; 32]; LANE_COUNT] = cast(transpose_columns(words));
    items.copy_from_slice(&lanes[..items.len()]);
}

/// Returns bits `offset..offset + bit_count` of the little-endian integer `words`, for `bit_count`
/// below 64. Bits past the end of `words` are zero.
#[inline(always)]
pub fn extract_bits(words: &[Vector], offset: usize, bit_count: usize) -> Vector {
    let (index, shift) = (offset / 64, offset as u64 % 64);
    let low = *words.get(index).unwrap_or(&Vector::ZERO);
    let high = *words.get(index + 1).unwrap_or(&Vector::ZERO);
    // A vector shift by 64 yields zero.
    (low >> shift | high << (64 - shift)) & ((1 << bit_count) - 1)
}

/// Returns the value modulo `2^(5 * limb_bits)`, with every limb below `2^limb_bits`.
#[inline(always)]
pub fn propagate_carries(mut limbs: [Vector; 5], limb_bits: u64) -> [Vector; 5] {
    for i in 0..4 {
        limbs[i + 1] = limbs[i + 1] + (limbs[i] >> limb_bits);
    }
    limbs!(i => limbs[i] & ((1 << limb_bits) - 1))
}
