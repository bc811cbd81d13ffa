//! Arithmetic modulo `p = 2^255 - 19`, on eight independent values at once.
//!
//! A value is five limbs in radix `2^51`, least significant first. IFMA reads only 52 bits of each
//! operand, but its accumulator has 64, so carries are deferred until just before a multiplication:
//!
//! | type | produced by | limb bound |
//! | --- | --- | --- |
//! | [`Element`] | [`Unreduced::reduce`] | `2^51 + 2^18` |
//! | [`Unreduced`], called a product | `*`, [`Element::square`], [`Element::widen`] | `2^59` |
//! | [`Unreduced`] | `+` and `-` | `2^64` |
//!
//! A subtrahend must be a product. An expression of `n` products with `m` subtractions has limbs
//! below `(n + m) * 2^59`, so `n + m` must not exceed 32; the curve formulas reach 5.

use std::ops::{Add, Mul, Sub};

use bytemuck::{Pod, Zeroable};

use crate::simd::{Mask, Vector, extract_bits, unroll};

const LIMB_BITS: u64 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// `512 * p`. Each limb lies between `2^59` and `2^60`, so subtracting a product cannot underflow.
const SUBTRACTION_BIAS: [u64; 5] =
    [(LIMB_MASK - 18) << 9, LIMB_MASK << 9, LIMB_MASK << 9, LIMB_MASK << 9, LIMB_MASK << 9];

/// Builds the five limbs of a value from an expression in the limb index.
macro_rules! limbs {
    ($index:ident => $limb:expr) => { unroll!($index in [0, 1, 2, 3, 4] => $limb) };
}
pub(crate) use limbs;

/// Eight field elements that can be multiplied.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Element([Vector; 5]);

/// Eight field elements with pending carries.
#[derive(Clone, Copy)]
pub struct Unreduced(pub [Vector; 5]);

impl Element {
    pub const ZERO: Self = Self::from_limbs([0; 5]);
    pub const ONE: Self = Self::from_limbs([1, 0, 0, 0, 0]);
    pub const TWO: Self = Self::from_limbs([2, 0, 0, 0, 0]);
    /// The curve parameter `d = -121665 / 121666`.
    pub const D: Self = Self::from_limbs([
        0x34dca135978a3,
        0x1a8283b156ebd,
        0x5e7a26001c029,
        0x739c663a03cbb,
        0x52036cee2b6ff,
    ]);
    /// `2 * d`.
    pub const DOUBLE_D: Self = Self::from_limbs([
        0x69b9426b2f159,
        0x35050762add7a,
        0x3cf44c0038052,
        0x6738cc7407977,
        0x2406d9dc56dff,
    ]);
    /// `2^((p - 1) / 4)`, a square root of -1.
    pub const SQRT_MINUS_ONE: Self = Self::from_limbs([
        0x61b274a0ea0b0,
        0x0d5a5fc8f189d,
        0x7ef5e9cbd0c60,
        0x78595a6804c9e,
        0x2b8324804fc1d,
    ]);

    const fn from_limbs(limbs: [u64; 5]) -> Self {
        Self(limbs!(i => Vector::splat(limbs[i])))
    }

    #[cfg(test)]
    pub fn from_vectors(limbs: [Vector; 5]) -> Self {
        Self(limbs)
    }

    /// Takes the low 255 bits of a little-endian integer, which may exceed `p`.
    #[inline(always)]
    pub fn from_words(words: &[Vector; 4]) -> Self {
        Self(limbs!(i => extract_bits(words, 51 * i, 51)))
    }

    #[inline(always)]
    pub const fn widen(self) -> Unreduced {
        Unreduced(self.0)
    }

    /// Copies the value in `lane` to all lanes.
    #[inline(always)]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        Self(limbs!(i => Vector::splat(self.0[i].as_lanes()[lane])))
    }

    /// Takes the lanes in `mask` from `other`, and the rest from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        Self(self.widen().blend(mask, other.widen()).0)
    }

    /// Computes each cross term once: 30 multiply-adds instead of 50.
    #[inline(always)]
    pub fn square(self) -> Unreduced {
        let a = self.0;
        // Horner's rule over the weights 4, 2 and 1: a term doubles if it is a cross term, and
        // doubles again if it is a high half.
        let mut columns = [Vector::ZERO; 10];
        for i in 0..5 {
            for j in i + 1..5 {
                columns[i + j + 1] = columns[i + j + 1].add_high_product(a[i], a[j]);
            }
        }
        columns = double_columns(columns);
        for i in 0..5 {
            columns[2 * i + 1] = columns[2 * i + 1].add_high_product(a[i], a[i]);
            for j in i + 1..5 {
                columns[i + j] = columns[i + j].add_low_product(a[i], a[j]);
            }
        }
        columns = double_columns(columns);
        for i in 0..5 {
            columns[2 * i] = columns[2 * i].add_low_product(a[i], a[i]);
        }
        fold_columns(columns)
    }

    /// The lanes that are zero modulo `p`.
    #[inline(always)]
    pub fn test_zero(self) -> Mask {
        let [a, b, c, d, e] = self.to_canonical_limbs();
        (a | b | c | d | e).compare_equal(Vector::ZERO)
    }

    /// The lanes whose canonical value is odd.
    #[inline(always)]
    pub fn test_odd(self) -> Mask {
        self.to_canonical_limbs()[0].test_bits(1)
    }

    /// The limbs of the representative below `p`.
    #[inline(always)]
    fn to_canonical_limbs(self) -> [Vector; 5] {
        // The value is below 2p, and it is at least p exactly if adding 19 carries into bit 255.
        let mut quotient = Vector::splat(19);
        for limb in self.0 {
            quotient = (limb + quotient) >> LIMB_BITS;
        }
        let mut limbs = self.0;
        limbs[0] = limbs[0] + quotient * 19;
        propagate_carries(limbs, LIMB_BITS)
    }
}

impl Mul for Element {
    type Output = Unreduced;

    #[inline(always)]
    fn mul(self, other: Self) -> Unreduced {
        let (a, b) = (self.0, other.0);
        // A high half has weight 2^52, which is twice the weight of the next column.
        let mut columns = [Vector::ZERO; 10];
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j + 1] = columns[i + j + 1].add_high_product(a[i], b[j]);
            }
        }
        columns = double_columns(columns);
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j] = columns[i + j].add_low_product(a[i], b[j]);
            }
        }
        fold_columns(columns)
    }
}

/// Returns the value modulo `2^(5 * limb_bits)`, with every limb below `2^limb_bits`.
#[inline(always)]
pub fn propagate_carries(mut limbs: [Vector; 5], limb_bits: u64) -> [Vector; 5] {
    for i in 0..4 {
        limbs[i + 1] = limbs[i + 1] + (limbs[i] >> limb_bits);
    }
    limbs!(i => limbs[i] & ((1 << limb_bits) - 1))
}

#[inline(always)]
fn double_columns(columns: [Vector; 10]) -> [Vector; 10] {
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] => columns[i] + columns[i])
}

/// Folds columns 5..10 into columns 0..5 by `2^255 = 19`.
///
/// A low half is below `2^52` and a doubled high half is below `0.51 * 2^52`. The largest result is
/// limb 0: one low half, plus 19 times four low and five high halves, below `126 * 2^52 < 2^59`.
#[inline(always)]
fn fold_columns(columns: [Vector; 10]) -> Unreduced {
    Unreduced(limbs!(i => columns[i] + columns[i + 5] * 19))
}

impl Unreduced {
    /// Propagates all carries by one limb. A carry is below `2^13`, and `19 * 2^13 < 2^18`.
    #[inline(always)]
    pub fn reduce(self) -> Element {
        let carries = limbs!(i => self.0[i] >> LIMB_BITS);
        let low = limbs!(i => self.0[i] & LIMB_MASK);
        Element([
            low[0].add_low_product(carries[4], Vector::splat(19)),
            low[1] + carries[0],
            low[2] + carries[1],
            low[3] + carries[2],
            low[4] + carries[3],
        ])
    }

    /// Negates the lanes in `mask` of a product.
    #[inline(always)]
    pub fn negate_lanes(self, mask: Mask) -> Element {
        self.blend(mask, Element::ZERO.widen() - self).reduce()
    }

    /// Takes the lanes in `mask` from `other`, and the rest from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        Self(limbs!(i => self.0[i].blend(mask, other.0[i])))
    }

    /// Sets lane `i` to lane `indices[i]` of `self`.
    #[inline(always)]
    pub fn permute(self, indices: Vector) -> Self {
        Self(limbs!(i => self.0[i].permute(indices)))
    }
}

impl Add for Unreduced {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(limbs!(i => self.0[i] + other.0[i]))
    }
}

impl Sub for Unreduced {
    type Output = Self;

    /// `other` must be a product.
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(limbs!(i => self.0[i] + SUBTRACTION_BIAS[i] - other.0[i]))
    }
}

/// Raises each element to the power `(p - 5) / 8 = 2^252 - 3`.
///
/// One chain of squarings is bound by latency, so `N` independent chains are interleaved.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn raise_to_p_minus_5_over_8<const N: usize>(base: &[Element; N]) -> [Element; N] {
    // `ones_k` is the power whose exponent is k one bits.
    let ones_2 = square_then_multiply(base, 1, base);
    let ones_4 = square_then_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_then_multiply(&ones_4, 1, base);
    let ones_10 = square_then_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_then_multiply(&ones_10, 10, &ones_10);
    let ones_40 = square_then_multiply(&ones_20, 20, &ones_20);
    let ones_50 = square_then_multiply(&ones_40, 10, &ones_10);
    let ones_100 = square_then_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_then_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_then_multiply(&ones_200, 50, &ones_50);
    square_then_multiply(&ones_250, 2, base)
}

/// Returns `values[i]^(2^squaring_count) * factors[i]` for each `i`.
#[target_feature(enable = "avx512ifma,avx512dq")]
#[inline(never)]
fn square_then_multiply<const N: usize>(
    values: &[Element; N],
    squaring_count: u32,
    factors: &[Element; N],
) -> [Element; N] {
    let mut values = *values;
    for _ in 0..squaring_count {
        for value in &mut values {
            *value = value.square().reduce();
        }
    }
    for (value, factor) in values.iter_mut().zip(factors) {
        *value = (*value * *factor).reduce();
    }
    values
}
