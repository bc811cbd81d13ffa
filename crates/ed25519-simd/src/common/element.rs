//! Field constants, encodings, and the operations that are built from those of [`super::field`].

use macro_rules_attribute::apply;

use super::field::{Element, Unreduced};
use super::vector::Vector;
use super::words::{extract_bits, propagate_carries};
use crate::lanes::{Mask, limbs};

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
        Self::from_radix_51(limbs!(i => Vector::splat(limbs[i])))
    }

    /// Takes the low 255 bits of a little-endian integer, which may exceed `p`.
    #[inline(always)]
    pub fn from_words(words: &[Vector; 4]) -> Self {
        Self::from_radix_51(limbs!(i => extract_bits(words, 51 * i, 51)))
    }

    /// The representative below `p`, as a little-endian integer.
    #[inline(always)]
    pub fn to_words(self) -> [Vector; 4] {
        let [a, b, c, d, e] = self.to_canonical_limbs();
        [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12]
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
        let mut limbs = self.to_radix_51();
        // The value is below 2p, and it is at least p exactly if adding 19 carries into bit 255.
        let mut quotient = Vector::splat(19);
        for limb in limbs {
            quotient = (limb + quotient) >> 51;
        }
        limbs[0] = limbs[0] + quotient * 19;
        propagate_carries(limbs, 51)
    }
}

impl Unreduced {
    /// Negates the lanes in `mask` of a product.
    #[inline(always)]
    pub fn negate_lanes(self, mask: Mask) -> Element {
        self.blend(mask, Element::ZERO.widen() - self).reduce()
    }
}

/// Raises each element to the power `(p - 5) / 8 = 2^252 - 3`.
///
/// One chain of squarings is bound by latency, so `N` independent chains are interleaved.
#[apply(vectorized)]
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
#[apply(vectorized)]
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
