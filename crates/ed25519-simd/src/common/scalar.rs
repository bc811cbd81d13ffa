//! Arithmetic modulo the group order `L`, on eight independent values at once.
//!
//! Multiplication is Montgomery's, with five limbs in radix `2^52` and `M = 2^260`. Results are
//! below `2^254` but not canonical: the verification equation is multiplied by the cofactor, so
//! every representative of a scalar gives the same answer.

use macro_rules_attribute::apply;

use super::vector::Vector;
use super::words::{extract_bits, propagate_carries};
use crate::lanes::{Mask, Row, limbs, unroll};

const LIMB_BITS: u64 = 52;

/// `L`.
const ORDER_LIMBS: [u64; 5] =
    [0x2631a5cf5d3ed, 0xdea2f79cd6581, 0x000000014def9, 0x0000000000000, 0x0100000000000];
/// `-1 / L` modulo `2^52`.
const NEGATED_ORDER_INVERSE: u64 = 0x51da312547e1b;
/// `M^3` modulo `L`.
const MONTGOMERY_RADIX_CUBED: [u64; 5] =
    [0x4f516a4e30429, 0xd71e63305a553, 0x5b6514d3c593a, 0x78065dc6c04ec, 0x000b773599cec];

/// Five limbs below `2^52`.
type Limbs = [Vector; 5];

/// Eight factors `z`, stored as `z * M^2` modulo `L` to cancel two Montgomery reductions.
pub struct Multiplier(Limbs);

impl Multiplier {
    /// Prepares the little-endian integers `words`, which are below `2^255`.
    #[apply(vectorized)]
    pub fn new<const WORD_COUNT: usize>(words: [Vector; WORD_COUNT]) -> Self {
        let factor = limbs!(i => extract_bits(&words, 52 * i, 52));
        Self(multiply_limbs(factor, limbs!(i => Vector::splat(MONTGOMERY_RADIX_CUBED[i]))))
    }

    /// Returns `z * words` modulo `L`, for little-endian integers of at most 512 bits.
    #[apply(vectorized)]
    pub fn multiply<const WORD_COUNT: usize>(&self, words: &[Vector; WORD_COUNT]) -> [Vector; 4] {
        const { assert!(WORD_COUNT <= 8) };
        let columns =
            unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] => extract_bits(words, 52 * i, 52));
        let product = multiply_limbs(reduce_columns(columns), self.0);
        unroll!(i in [0, 1, 2, 3] => {
            let shift = 12 * i as u64;
            product[i] >> shift | product[i + 1] << (LIMB_BITS - shift)
        })
    }
}

/// Reduces 512-bit little-endian integers modulo `L`.
#[apply(vectorized)]
pub fn reduce_wide(words: &[Vector; 8]) -> [Vector; 4] {
    Multiplier::new([Vector::splat(1), Vector::ZERO]).multiply(words)
}

/// Returns `a * b / M` modulo `L`, below `2^254`, for `a` and `b` below `2^255`.
#[inline(always)]
fn multiply_limbs(a: Limbs, b: Limbs) -> Limbs {
    let mut columns = [Vector::ZERO; 10];
    for i in 0..5 {
        for j in 0..5 {
            columns[i + j] = columns[i + j].add_low_product(a[i], b[j]);
            columns[i + j + 1] = columns[i + j + 1].add_high_product(a[i], b[j]);
        }
    }
    reduce_columns(columns)
}

/// Returns `columns / M` modulo `L`. For a value below `2^512`, the result is below
/// `2^252 + L < 2^254`. A column sums at most 20 terms below `2^52`, so it cannot overflow.
#[inline(always)]
fn reduce_columns(mut columns: [Vector; 10]) -> Limbs {
    // Adding `quotient * L` clears the low 52 bits of column `i`.
    limbs!(i => {
        let quotient =
            Vector::ZERO.add_low_product(columns[i], Vector::splat(NEGATED_ORDER_INVERSE));
        for j in 0..5 {
            let order_limb = Vector::splat(ORDER_LIMBS[j]);
            columns[i + j] = columns[i + j].add_low_product(quotient, order_limb);
            columns[i + j + 1] = columns[i + j + 1].add_high_product(quotient, order_limb);
        }
        columns[i + 1] = columns[i + 1] + (columns[i] >> LIMB_BITS);
    });
    propagate_carries(limbs!(i => columns[i + 5]), LIMB_BITS)
}

/// An exact sum of fewer than `2^64` scalars: a 512-bit little-endian integer.
#[derive(Clone, Copy, Default)]
pub struct ScalarSum(pub [[u8; 32]; 2]);

impl ScalarSum {
    #[inline]
    pub fn add(&mut self, scalar: Row) {
        let mut sum: [u64; 8] = bytemuck::cast(self.0);
        let mut carry = false;
        for (sum_word, word) in sum.iter_mut().zip(scalar) {
            (*sum_word, carry) = sum_word.carrying_add(word, carry);
        }
        sum[4] += u64::from(carry);
        self.0 = bytemuck::cast(sum);
    }
}

/// Splits a `scalar` below `2^254` into `(low, high)`, with `scalar = low + 2^128 * high`.
#[inline]
pub fn split_scalar(scalar: Row) -> (i128, i128) {
    let [low, high]: [i128; 2] = bytemuck::cast(scalar);
    (low, high + i128::from(low < 0))
}

/// Eight signed digits of Booth's recoding.
#[derive(Clone, Copy)]
pub struct Digits {
    /// The absolute values, at most `2^(width - 1)`.
    pub magnitudes: Vector,
    /// The lanes to negate.
    pub negative: Mask,
}

impl Digits {
    /// Recodes a window of a two's complement integer. Bit 0 of `bits` is the bit below the window,
    /// and the next `width` bits are the window; higher bits are ignored.
    #[inline(always)]
    pub fn from_window(bits: Vector, width: u64) -> Self {
        let negative = bits.test_bits(1 << width);
        let unsigned = ((bits & ((2 << width) - 1)) + 1) >> 1;
        let magnitudes = unsigned.blend(negative, Vector::splat(1 << width) - unsigned);
        Self { magnitudes, negative }
    }
}
