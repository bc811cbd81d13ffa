//! Cuts a scalar into one piece per lane.

use super::super::scalar::Digits;
use super::super::vector::Vector;

pub(super) const PIECE_BITS: u64 = 16;

/// Recodes bits `offset..offset + width` of each piece of `scalar`.
#[inline(always)]
pub(super) fn extract_digits(scalar: i128, offset: u64, width: u64) -> Digits {
    let pieces = Vector::from_16_bit_pieces(scalar);
    let lower_pieces = pieces.shift_lanes_up();
    Digits::from_window((pieces << 1 | lower_pieces >> (PIECE_BITS - 1)) >> offset, width)
}
