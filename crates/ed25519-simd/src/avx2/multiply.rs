//! Schoolbook multiplication in radix `2^25.5`.
//!
//! The term `a[i] * b[j]` belongs to column `(i + j) % 10`. It is multiplied by 19 if `i + j >= 10`,
//! and by 2 if both indices are odd. For limbs below `2^w + 2^12`, each scaled factor fits 32 bits
//! and each column is below `2^59`. Column 9 has no factor 19 and is below `2^55`, so its carry fits
//! 32 bits. The carry chains end at limbs 1 and 5, and leave an excess below `2^9` there.

use std::arch::x86_64::*;
use std::hint::black_box;

use crate::lanes::unroll;

/// Builds the ten limbs of a value from an expression in the limb index.
macro_rules! ten_limbs {
    ($index:ident => $limb:expr) => { unroll!($index in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] => $limb) };
}
pub(super) use ten_limbs;

pub type Limbs = [__m256i; 10];

pub const fn get_limb_bits(index: usize) -> u32 {
    26 - index as u32 % 2
}

pub const fn get_limb_mask(index: usize) -> u32 {
    (1 << get_limb_bits(index)) - 1
}

/// Shuffles that put the even or the odd 32-bit lanes in the even positions, which are those that
/// a multiplication reads.
const EVEN_LANES: i32 = 0b10_10_00_00;
const ODD_LANES: i32 = 0b11_11_01_01;

/// Returns `a * b`.
#[target_feature(enable = "avx2")]
pub fn multiply(a: &Limbs, b: &Limbs) -> Limbs {
    interleave_lanes(&multiply_lanes::<EVEN_LANES>(a, b), &multiply_lanes::<ODD_LANES>(a, b))
}

/// Returns `a^2`.
#[target_feature(enable = "avx2")]
pub fn square(a: &Limbs) -> Limbs {
    interleave_lanes(&square_lanes::<EVEN_LANES>(a), &square_lanes::<ODD_LANES>(a))
}

#[inline]
#[target_feature(enable = "avx2")]
fn interleave_lanes(even: &Limbs, odd: &Limbs) -> Limbs {
    ten_limbs!(i => _mm256_or_si256(even[i], _mm256_slli_epi64::<32>(odd[i])))
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply_by_19(limbs: &Limbs) -> Limbs {
    // With `_mm256_mul_epu32`, LLVM would reassociate the products into 64-bit multiplications.
    ten_limbs!(i => _mm256_mullo_epi32(limbs[i], _mm256_set1_epi32(19)))
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn multiply_lanes<const LANES: i32>(a: &Limbs, b: &Limbs) -> Limbs {
    let b = ten_limbs!(j => _mm256_shuffle_epi32::<LANES>(b[j]));
    // Row `i` multiplies `a[i]` by the ten factors from index `10 - i`.
    let factors = [multiply_by_19(&b), b];
    let mut columns = [_mm256_setzero_si256(); 10];
    // Hiding the length keeps this a loop with the columns in registers. Unrolled, it spills.
    let row_pairs = black_box(a.as_chunks::<2>().0);
    for (&[even, odd], factors) in
        row_pairs.iter().zip(factors.as_flattened().array_windows::<11>().rev().step_by(2))
    {
        let (even, odd) = (_mm256_shuffle_epi32::<LANES>(even), _mm256_shuffle_epi32::<LANES>(odd));
        let doubled_odd = _mm256_add_epi32(odd, odd);
        columns = ten_limbs!(k => {
            let even_term = _mm256_mul_epu32(even, factors[k + 1]);
            let odd_term = _mm256_mul_epu32([doubled_odd, odd][k % 2], factors[k]);
            _mm256_add_epi64(columns[k], _mm256_add_epi64(even_term, odd_term))
        });
    }
    carry_columns(columns)
}

/// Computes each cross term once: 55 multiplications instead of 100.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn square_lanes<const LANES: i32>(a: &Limbs) -> Limbs {
    let a = ten_limbs!(i => _mm256_shuffle_epi32::<LANES>(a[i]));
    let doubled = ten_limbs!(i => _mm256_add_epi32(a[i], a[i]));
    let a_19 = multiply_by_19(&a);
    carry_columns(ten_limbs!(column => {
        let mut sums = [_mm256_setzero_si256(); 2];
        ten_limbs!(i => {
            let j = (10 + column - i) % 10;
            if i <= j {
                let left = if i < j { doubled[i] } else { a[i] };
                let term = _mm256_mul_epu32(left, if i > column { a_19[j] } else { a[j] });
                sums[i & j & 1] = _mm256_add_epi64(sums[i & j & 1], term);
            }
        });
        _mm256_add_epi64(sums[0], _mm256_add_epi64(sums[1], sums[1]))
    }))
}

/// Reduces 64-bit columns to limbs, with two interleaved carry chains.
#[inline]
#[target_feature(enable = "avx2")]
fn carry_columns(mut columns: Limbs) -> Limbs {
    unroll!(i in [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0] => {
        let carry = _mm256_srlv_epi64(columns[i], _mm256_set1_epi64x(get_limb_bits(i).into()));
        let carry = if i == 9 { _mm256_mul_epu32(carry, _mm256_set1_epi64x(19)) } else { carry };
        columns[i] = _mm256_and_si256(columns[i], _mm256_set1_epi64x(get_limb_mask(i).into()));
        columns[(i + 1) % 10] = _mm256_add_epi64(columns[(i + 1) % 10], carry);
    });
    columns
}
