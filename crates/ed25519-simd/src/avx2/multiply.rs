//! Schoolbook multiplication in radix `2^51`, with double-precision fused multiply-adds.
//!
//! A limb is below `2^51 + 2^18`, so it is a double, and a term `a * b` is below `2^103`. Three operations
//! split that term exactly:
//!
//! 1. `high = a * b + 2^103` lies in `2^103..2^104`, where doubles are the multiples of `2^51`. Its mantissa is
//!    therefore `h`, the integer nearest to `a * b / 2^51`.
//! 2. `2^103 + 3 * 2^51 - high = (3 - h) * 2^51` is a double, so this subtraction is exact.
//! 3. `low = a * b + (3 - h) * 2^51` is an integer within `2^50` of `3 * 2^51`, so it is exact too. It lies in
//!    `2^52..2^53`, where the mantissa is the value less `2^52`.
//!
//! The bit patterns of `high` and `low` are added as integers, and their constant parts are removed from each
//! sum. No value is subnormal. Rust guarantees the default rounding mode.
#![allow(unsafe_code)]

use std::arch::{asm, x86_64::*};

use bytemuck::cast;

use super::vector::Vector;
use crate::lanes::{intrinsic, limbs, unroll};

const HIGH_OFFSET: f64 = (1u128 << 103) as f64;
const LOW_OFFSET: f64 = (3u64 << 51) as f64;
/// An integer below `2^52` is the mantissa of its sum with this.
const INTEGER_OFFSET: f64 = (1u64 << 52) as f64;

/// For each limb of a product, the negated constant parts of its terms, plus that limb of `64 * p`.
///
/// A low half is at least `-2^50`, and limb 0 has the most: one, plus 19 times four. So the sum is positive.
/// That limb also has 19 times five high halves, and is below `(39 + 96 + 64) * 2^51 < 2^59`.
const CORRECTIONS: [u64; 5] = limbs!(limb => {
    let low_count = (limb + 1 + 19 * (4 - limb)) as u64;
    let high_count = (limb + 19 * (5 - limb)) as u64;
    let modulus_limb: u64 = (1 << 51) - if limb == 0 { 19 } else { 1 };
    (64 * modulus_limb)
        .wrapping_sub(LOW_OFFSET.to_bits().wrapping_mul(low_count))
        .wrapping_sub(HIGH_OFFSET.to_bits().wrapping_mul(high_count))
});

/// Returns the product of two elements' limbs.
#[inline(always)]
pub fn multiply(a: &[Vector; 5], b: &[Vector; 5]) -> [Vector; 5] {
    join_halves(unroll!(half in [0, 1] => intrinsic!(
        call_multiply(&convert_half(a, half), &convert_half(b, half))
    )))
}

/// Computes each cross term once: 15 terms instead of 25.
#[inline(always)]
pub fn square(a: &[Vector; 5]) -> [Vector; 5] {
    join_halves(unroll!(half in [0, 1] => intrinsic!(call_square(&convert_half(a, half)))))
}

/// Returns lanes `4 * half..4 * half + 4` of each limb as doubles.
#[inline(always)]
fn convert_half(limbs: &[Vector; 5], half: usize) -> [__m256d; 5] {
    let offset = cast([INTEGER_OFFSET; 4]);
    limbs!(i => intrinsic!(_mm256_sub_pd(_mm256_or_pd(cast(limbs[i].get_half(half)), offset), offset)))
}

#[inline(always)]
fn join_halves([low, high]: [[__m256i; 5]; 2]) -> [Vector; 5] {
    limbs!(i => cast([low[i], high[i]]))
}

// `#[inline(never)]` binds only a caller that has the callee's target features. Inlined copies would overflow the
// cache of decoded instructions.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn call_multiply(a: &[__m256d; 5], b: &[__m256d; 5]) -> [__m256i; 5] {
    multiply_half(a, b)
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn call_square(a: &[__m256d; 5]) -> [__m256i; 5] {
    square_half(a)
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn multiply_half(a: &[__m256d; 5], b: &[__m256d; 5]) -> [__m256i; 5] {
    let mut columns = [_mm256_setzero_si256(); 10];
    limbs!(i => limbs!(j => add_term(&mut columns, i + j, a[i], b[j])));
    fold_columns(&columns)
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn square_half(a: &[__m256d; 5]) -> [__m256i; 5] {
    let mut columns = [_mm256_setzero_si256(); 10];
    limbs!(i => limbs!(j => if i < j { add_term(&mut columns, i + j, a[i], a[j]) }));
    columns = columns.map(|column| _mm256_add_epi64(column, column));
    limbs!(i => add_term(&mut columns, 2 * i, a[i], a[i]));
    fold_columns(&columns)
}

/// Adds the low half of `a * b` to the column at `index`, and the high half to the next.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_term(columns: &mut [__m256i; 10], index: usize, a: __m256d, b: __m256d) {
    let high = _mm256_fmadd_pd(a, b, _mm256_set1_pd(HIGH_OFFSET));
    let low = _mm256_fmadd_pd(a, b, _mm256_sub_pd(_mm256_set1_pd(HIGH_OFFSET + LOW_OFFSET), high));
    columns[index + 1] = hide_value(_mm256_add_epi64(columns[index + 1], cast(high)));
    columns[index] = hide_value(_mm256_add_epi64(columns[index], cast(low)));
}

/// Folds columns 5..10 into columns 0..5 by `2^255 = 19`.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn fold_columns(columns: &[__m256i; 10]) -> [__m256i; 5] {
    limbs!(i => {
        let (low, high) = (columns[i], columns[i + 5]);
        let low = _mm256_add_epi64(low, _mm256_set1_epi64x(CORRECTIONS[i] as i64));
        let double = hide_value(_mm256_add_epi64(high, high));
        let folded = _mm256_add_epi64(double, _mm256_slli_epi64::<4>(high));
        _mm256_add_epi64(hide_value(_mm256_add_epi64(low, high)), folded)
    })
}

/// Returns `value`. LLVM would otherwise postpone the additions and spill every term, and merge shifts into
/// a 64-bit multiplication, which AVX2 lacks.
#[inline]
#[target_feature(enable = "avx2")]
fn hide_value(mut value: __m256i) -> __m256i {
    // SAFETY: the block has no instruction.
    unsafe { asm!("/* {} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}
