//! Eight 64-bit lanes as a plain array, with the operations of the IFMA vector.
//!
//! Only hashing, scalars and digits use this type, so it is left to the compiler's vectorizer.

use std::ops::{Add, BitAnd, BitOr, BitXor, Mul, Shl, Shr, Sub};

use bytemuck::{Pod, Zeroable};

use crate::lanes::{LANE_COUNT, Mask, Row, unroll};

/// Builds a [`Vector`] from an expression in the lane index.
macro_rules! lanes {
    ($lane:ident => $value:expr) => { Vector(unroll!($lane in [0, 1, 2, 3, 4, 5, 6, 7] => $value)) };
}

const LOW_52_BITS: u64 = (1 << 52) - 1;

/// Eight `u64` lanes. Arithmetic wraps.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(32))]
pub struct Vector([u64; LANE_COUNT]);

macro_rules! implement_operator {
    ($operator:ident, $method:ident, |$a:ident, $b:ident| $result:expr) => {
        impl $operator for Vector {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                lanes!(lane => {
                    let ($a, $b) = (self.0[lane], other.0[lane]);
                    $result
                })
            }
        }

        impl $operator<u64> for Vector {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: u64) -> Self {
                self.$method(Self::splat(other))
            }
        }
    };
}

implement_operator!(Add, add, |a, b| a.wrapping_add(b));
implement_operator!(Sub, sub, |a, b| a.wrapping_sub(b));
implement_operator!(Mul, mul, |a, b| a.wrapping_mul(b));
implement_operator!(BitAnd, bitand, |a, b| a & b);
implement_operator!(BitOr, bitor, |a, b| a | b);
implement_operator!(BitXor, bitxor, |a, b| a ^ b);
implement_operator!(Shl, shl, |a, b| a.unbounded_shl(b as u32));
implement_operator!(Shr, shr, |a, b| a.unbounded_shr(b as u32));

impl Vector {
    pub const ZERO: Self = Self::splat(0);

    #[inline(always)]
    pub const fn splat(value: u64) -> Self {
        Self([value; LANE_COUNT])
    }

    #[inline(always)]
    pub const fn from_lanes(lanes: [u64; LANE_COUNT]) -> Self {
        Self(lanes)
    }

    #[inline(always)]
    pub const fn as_lanes(&self) -> &[u64; LANE_COUNT] {
        &self.0
    }

    /// Puts bits `16 * i..16 * (i + 1)` of `value` in lane `i`.
    #[inline(always)]
    pub fn from_16_bit_pieces(value: i128) -> Self {
        lanes!(i => u64::from((value >> (16 * i)) as u16))
    }

    /// Moves each lane up by one, and zeroes lane 0.
    #[inline(always)]
    pub fn shift_lanes_up(self) -> Self {
        let [a, b, c, d, e, f, g, _] = self.0;
        Self([0, a, b, c, d, e, f, g])
    }

    /// Adds bits 0..52 of the product of the low 52 bits of `a` and `b`.
    #[inline(always)]
    pub fn add_low_product(self, a: Self, b: Self) -> Self {
        self + ((a * b) & LOW_52_BITS)
    }

    /// Adds bits 52..104 of the product of the low 52 bits of `a` and `b`.
    #[inline(always)]
    pub fn add_high_product(self, a: Self, b: Self) -> Self {
        let (a, b) = (a << 12, b & LOW_52_BITS);
        self + lanes!(i => a.0[i].carrying_mul(b.0[i], 0).1)
    }

    #[inline(always)]
    pub fn rotate_right(self, bit_count: u64) -> Self {
        lanes!(i => self.0[i].rotate_right(bit_count as u32))
    }

    /// Reverses the byte order of each lane.
    #[inline(always)]
    pub fn swap_bytes(self) -> Self {
        lanes!(i => self.0[i].swap_bytes())
    }

    /// The lanes that equal those of `other`.
    #[inline(always)]
    pub fn compare_equal(self, other: Self) -> Mask {
        (0..LANE_COUNT).fold(0, |mask, i| mask | Mask::from(self.0[i] == other.0[i]) << i)
    }

    /// The lanes in which any of `bits` is set.
    #[inline(always)]
    pub fn test_bits(self, bits: u64) -> Mask {
        !(self & bits).compare_equal(Self::ZERO)
    }

    /// Takes the lanes in `mask` from `other`, and the rest from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        // Digit signs are random, so a branch would be mispredicted.
        lanes!(i => std::hint::select_unpredictable(mask >> i & 1 == 1, other.0[i], self.0[i]))
    }
}

/// Returns four vectors in which lane `i` of vector `j` is `rows[i][j]`.
#[inline(always)]
pub fn transpose_rows(rows: [Row; LANE_COUNT]) -> [Vector; 4] {
    unroll!(j in [0, 1, 2, 3] => lanes!(i => rows[i][j]))
}

/// The inverse of [`transpose_rows`].
#[inline(always)]
pub fn transpose_columns(columns: [Vector; 4]) -> [Row; LANE_COUNT] {
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7] => unroll!(j in [0, 1, 2, 3] => columns[j].0[i]))
}
