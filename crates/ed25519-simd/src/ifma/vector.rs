//! Eight 64-bit lanes in one AVX-512 register.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::ops::{Add, BitAnd, BitOr, BitXor, Mul, Shl, Shr, Sub};

use bytemuck::{Pod, Zeroable, cast, cast_ref};

use crate::lanes::{LANE_COUNT, Mask, Row, intrinsic, unroll};

/// Eight `u64` lanes. Arithmetic wraps.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Vector(__m512i);

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $intrinsic:ident) => {
        impl $operator for Vector {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(intrinsic!($intrinsic(self.0, other.0)))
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

implement_operator!(Add, add, _mm512_add_epi64);
implement_operator!(Sub, sub, _mm512_sub_epi64);
implement_operator!(Mul, mul, _mm512_mullo_epi64);
implement_operator!(BitAnd, bitand, _mm512_and_si512);
implement_operator!(BitOr, bitor, _mm512_or_si512);
implement_operator!(BitXor, bitxor, _mm512_xor_si512);
implement_operator!(Shl, shl, _mm512_sllv_epi64);
implement_operator!(Shr, shr, _mm512_srlv_epi64);

impl Vector {
    pub const ZERO: Self = Self::splat(0);

    #[inline(always)]
    pub const fn splat(value: u64) -> Self {
        Self::from_lanes([value; LANE_COUNT])
    }

    #[inline(always)]
    pub const fn from_lanes(lanes: [u64; LANE_COUNT]) -> Self {
        bytemuck::must_cast(lanes)
    }

    #[inline(always)]
    pub fn as_lanes(&self) -> &[u64; LANE_COUNT] {
        cast_ref(self)
    }

    /// Puts bits `16 * i..16 * (i + 1)` of `value` in lane `i`.
    #[inline(always)]
    pub fn from_16_bit_pieces(value: i128) -> Self {
        Self(intrinsic!(_mm512_cvtepu16_epi64(cast(value))))
    }

    /// Moves each lane up by one, and zeroes lane 0.
    #[inline(always)]
    pub fn shift_lanes_up(self) -> Self {
        self.shuffle(Self::ZERO, [8, 0, 1, 2, 3, 4, 5, 6])
    }

    /// Adds bits 0..52 of the product of the low 52 bits of `a` and `b`.
    #[inline(always)]
    pub fn add_low_product(self, a: Self, b: Self) -> Self {
        Self(intrinsic!(_mm512_madd52lo_epu64(self.0, a.0, b.0)))
    }

    /// Adds bits 52..104 of the product of the low 52 bits of `a` and `b`.
    #[inline(always)]
    pub fn add_high_product(self, a: Self, b: Self) -> Self {
        Self(intrinsic!(_mm512_madd52hi_epu64(self.0, a.0, b.0)))
    }

    /// Adds `a * factor`, for `a` below `2^20`.
    #[inline(always)]
    pub fn add_small_product(self, a: Self, factor: u32) -> Self {
        self.add_low_product(a, Self::splat(factor.into()))
    }

    #[inline(always)]
    pub fn rotate_right(self, bit_count: u64) -> Self {
        Self(intrinsic!(_mm512_rorv_epi64(self.0, Self::splat(bit_count).0)))
    }

    /// Reverses the byte order of each lane.
    #[inline(always)]
    pub fn swap_bytes(self) -> Self {
        let (even, odd) = (0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f);
        let indices = Self::from_lanes([even, odd, even, odd, even, odd, even, odd]);
        Self(intrinsic!(_mm512_shuffle_epi8(self.0, indices.0)))
    }

    /// The lanes that equal those of `other`.
    #[inline(always)]
    pub fn compare_equal(self, other: Self) -> Mask {
        intrinsic!(_mm512_cmpeq_epi64_mask(self.0, other.0))
    }

    /// The lanes in which any of `bits` is set.
    #[inline(always)]
    pub fn test_bits(self, bits: u64) -> Mask {
        intrinsic!(_mm512_test_epi64_mask(self.0, Self::splat(bits).0))
    }

    /// Takes the lanes in `mask` from `other`, and the rest from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        Self(intrinsic!(_mm512_mask_blend_epi64(mask, self.0, other.0)))
    }

    /// Sets lane `i` to lane `indices[i] % 8` of `self`.
    #[inline(always)]
    pub fn permute(self, indices: Self) -> Self {
        Self(intrinsic!(_mm512_permutexvar_epi64(indices.0, self.0)))
    }

    /// Sets lane `i` to lane `indices[i]` of the concatenation of `self` and `other`.
    #[inline(always)]
    fn shuffle(self, other: Self, indices: [u64; LANE_COUNT]) -> Self {
        Self(intrinsic!(_mm512_permutex2var_epi64(self.0, Self::from_lanes(indices).0, other.0)))
    }
}

/// Returns four vectors in which lane `i` of vector `j` is `rows[i][j]`.
#[inline(always)]
pub fn transpose_rows(rows: [Row; LANE_COUNT]) -> [Vector; 4] {
    transpose_halves(unroll!(i in [0, 1, 2, 3] => Vector(intrinsic!(
        _mm512_inserti64x4::<1>(_mm512_castsi256_si512(cast(rows[i])), cast(rows[i + 4]))
    ))))
}

/// The inverse of [`transpose_rows`].
#[inline(always)]
pub fn transpose_columns(columns: [Vector; 4]) -> [Row; LANE_COUNT] {
    let halves: [[__m256i; 2]; 4] = cast(transpose_halves(columns));
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7] => cast(halves[i % 4][i / 4]))
}

/// Transposes the 4 x 4 matrix in lanes 0..4, and the one in lanes 4..8.
#[inline(always)]
fn transpose_halves([a, b, c, d]: [Vector; 4]) -> [Vector; 4] {
    const EVEN: [u64; 8] = [0, 8, 2, 10, 4, 12, 6, 14];
    const ODD: [u64; 8] = [1, 9, 3, 11, 5, 13, 7, 15];
    const LOW: [u64; 8] = [0, 1, 8, 9, 4, 5, 12, 13];
    const HIGH: [u64; 8] = [2, 3, 10, 11, 6, 7, 14, 15];
    let (ab_even, ab_odd) = (a.shuffle(b, EVEN), a.shuffle(b, ODD));
    let (cd_even, cd_odd) = (c.shuffle(d, EVEN), c.shuffle(d, ODD));
    [
        ab_even.shuffle(cd_even, LOW),
        ab_odd.shuffle(cd_odd, LOW),
        ab_even.shuffle(cd_even, HIGH),
        ab_odd.shuffle(cd_odd, HIGH),
    ]
}

/// Transposes an 8 x 8 matrix by three perfect shuffles.
#[inline(always)]
pub fn transpose_square(mut rows: [Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
    const HALVES: [[u64; 8]; 2] = [[0, 8, 1, 9, 2, 10, 3, 11], [4, 12, 5, 13, 6, 14, 7, 15]];
    for _ in 0..3 {
        rows = unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7] => {
            rows[i / 2].shuffle(rows[i / 2 + 4], HALVES[i % 2])
        });
    }
    rows
}
