//! Eight 64-bit lanes in two AVX2 registers, with the operations of the IFMA vector.
//!
//! The operations that only hashing and scalars use are left to the compiler's vectorizer.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::ops::{Add, BitAnd, BitOr, BitXor, Mul, Shl, Shr, Sub};

use bytemuck::{Pod, Zeroable, cast};

use crate::lanes::{LANE_COUNT, Mask, Row, intrinsic, unroll};

/// Builds a [`Vector`] from an expression in the lane index.
macro_rules! lanes {
    ($lane:ident => $value:expr) => { Vector(unroll!($lane in [0, 1, 2, 3, 4, 5, 6, 7] => $value)) };
}

/// Builds a [`Vector`] from an expression of intrinsics in the register index.
macro_rules! halves {
    ($half:ident => $value:expr) => { cast(unroll!($half in [0, 1] => intrinsic!($value))) };
}

const LOW_52_BITS: u64 = (1 << 52) - 1;

/// Eight `u64` lanes. Arithmetic wraps.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(32))]
pub struct Vector([u64; LANE_COUNT]);

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $intrinsic:ident) => {
        impl $operator for Vector {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                halves!(half => $intrinsic(self.get_half(half), other.get_half(half)))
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

implement_operator!(Add, add, _mm256_add_epi64);
implement_operator!(Sub, sub, _mm256_sub_epi64);
implement_operator!(BitAnd, bitand, _mm256_and_si256);
implement_operator!(BitOr, bitor, _mm256_or_si256);
implement_operator!(BitXor, bitxor, _mm256_xor_si256);
implement_operator!(Shl, shl, _mm256_sllv_epi64);
implement_operator!(Shr, shr, _mm256_srlv_epi64);

impl Mul<u64> for Vector {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: u64) -> Self {
        lanes!(i => self.0[i].wrapping_mul(other))
    }
}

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

    /// Returns lanes `4 * half..4 * half + 4`.
    #[inline(always)]
    pub(super) fn get_half(self, half: usize) -> __m256i {
        cast::<_, [__m256i; 2]>(self)[half]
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
        self + (lanes!(i => a.0[i].wrapping_mul(b.0[i])) & LOW_52_BITS)
    }

    /// Adds bits 52..104 of the product of the low 52 bits of `a` and `b`.
    #[inline(always)]
    pub fn add_high_product(self, a: Self, b: Self) -> Self {
        let (a, b) = (a << 12, b & LOW_52_BITS);
        self + lanes!(i => a.0[i].carrying_mul(b.0[i], 0).1)
    }

    /// Adds `a * factor`, for `a` below `2^20`.
    #[inline(always)]
    pub fn add_small_product(self, a: Self, factor: u32) -> Self {
        let product: Self =
            halves!(half => _mm256_mul_epu32(a.get_half(half), _mm256_set1_epi64x(factor.into())));
        self + product
    }

    #[inline(always)]
    pub fn rotate_right(self, bit_count: u64) -> Self {
        self >> bit_count | self << (64 - bit_count)
    }

    /// Reverses the byte order of each lane.
    #[inline(always)]
    pub fn swap_bytes(self) -> Self {
        lanes!(i => self.0[i].swap_bytes())
    }

    /// The lanes that equal those of `other`.
    #[inline(always)]
    pub fn compare_equal(self, other: Self) -> Mask {
        let [low, high] = unroll!(half in [0, 1] => intrinsic!(_mm256_movemask_pd(cast(
            _mm256_cmpeq_epi64(self.get_half(half), other.get_half(half))
        ))));
        (low | high << 4) as Mask
    }

    /// The lanes in which any of `bits` is set.
    #[inline(always)]
    pub fn test_bits(self, bits: u64) -> Mask {
        !(self & bits).compare_equal(Self::ZERO)
    }

    /// Takes the lanes in `mask` from `other`, and the rest from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        let signs = Self::splat(mask.into()) << Self([63, 62, 61, 60, 59, 58, 57, 56]);
        self.blend_by_sign(signs, other)
    }

    /// Takes the lanes in which bit 63 of `signs` is set from `other`, and the rest from `self`.
    #[inline(always)]
    fn blend_by_sign(self, signs: Self, other: Self) -> Self {
        let [own, other, signs]: [[__m256d; 2]; 3] = cast([self, other, signs]);
        halves!(half => _mm256_blendv_pd(own[half], other[half], signs[half]))
    }

    /// Sets lane `i` to lane `indices[i] % 8` of `self`.
    #[inline(always)]
    pub fn permute(self, indices: Self) -> Self {
        // AVX2 permutes 32-bit words, within one register.
        let words = (indices & 3) << 1;
        let words = words | (words + 1) << 32;
        let [low, high] = unroll!(source in [0, 1] => halves!(
            half => _mm256_permutevar8x32_epi32(self.get_half(source), words.get_half(half))
        ));
        Self::blend_by_sign(low, indices << 61, high)
    }
}

/// Returns four vectors in which lane `i` of vector `j` is `rows[i][j]`.
#[inline(always)]
pub fn transpose_rows(rows: [Row; LANE_COUNT]) -> [Vector; 4] {
    let [low, high]: [[__m256i; 4]; 2] = cast(rows);
    let (low, high) = (transpose_block(low), transpose_block(high));
    unroll!(j in [0, 1, 2, 3] => cast([low[j], high[j]]))
}

/// The inverse of [`transpose_rows`].
#[inline(always)]
pub fn transpose_columns(columns: [Vector; 4]) -> [Row; LANE_COUNT] {
    cast(unroll!(half in [0, 1] => {
        transpose_block(unroll!(j in [0, 1, 2, 3] => columns[j].get_half(half)))
    }))
}

/// Transposes an 8 x 8 matrix.
#[inline(always)]
pub fn transpose_square(rows: [Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
    cast(unroll!(half in [0, 1] => {
        transpose_rows(unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7] => cast(rows[i].get_half(half))))
    }))
}

/// Transposes a 4 x 4 matrix.
#[inline(always)]
fn transpose_block([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
    intrinsic!({
        let (ab_even, ab_odd) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
        let (cd_even, cd_odd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
        [
            _mm256_permute2x128_si256::<0x20>(ab_even, cd_even),
            _mm256_permute2x128_si256::<0x20>(ab_odd, cd_odd),
            _mm256_permute2x128_si256::<0x31>(ab_even, cd_even),
            _mm256_permute2x128_si256::<0x31>(ab_odd, cd_odd),
        ]
    })
}
