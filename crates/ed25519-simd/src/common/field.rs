//! Arithmetic modulo `p = 2^255 - 19`, on eight independent values at once.
//!
//! A value is five limbs in radix `2^51`, least significant first. A multiplication takes barely more than
//! 51 bits of each operand, but a lane has 64, so carries are deferred until just before a multiplication:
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

use super::multiply;
use super::vector::{Vector, transpose_columns, transpose_rows, transpose_square};
use crate::lanes::{LANE_COUNT, Mask, Row, limbs, unroll};

const LIMB_BITS: u64 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// `512 * p`. Each limb lies between `2^59` and `2^60`, so subtracting a product cannot underflow.
const SUBTRACTION_BIAS: [u64; 5] =
    [(LIMB_MASK - 18) << 9, LIMB_MASK << 9, LIMB_MASK << 9, LIMB_MASK << 9, LIMB_MASK << 9];

/// Eight field elements that can be multiplied.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Element([Vector; 5]);

/// Eight field elements with pending carries.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Unreduced([Vector; 5]);

impl Element {
    /// Takes five limbs below `2^51`.
    #[inline(always)]
    pub const fn from_radix_51(limbs: [Vector; 5]) -> Self {
        Self(limbs)
    }

    /// Returns five limbs below `2^51 + 2^18`.
    #[inline(always)]
    pub fn to_radix_51(self) -> [Vector; 5] {
        self.0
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

    /// Sets lane `i` to lane `indices[i] % 8` of `self`.
    #[inline(always)]
    pub fn permute(self, indices: Vector) -> Self {
        Self(self.widen().permute(indices).0)
    }

    /// Exchanges lane `i` of `elements[j]` with lane `j` of `elements[i]`, for all `i` and `j`.
    #[inline(always)]
    pub fn transpose(elements: [&mut Self; LANE_COUNT]) {
        for i in 0..5 {
            let rows = transpose_square(unroll!(j in [0, 1, 2, 3, 4, 5, 6, 7] => elements[j].0[i]));
            unroll!(j in [0, 1, 2, 3, 4, 5, 6, 7] => elements[j].0[i] = rows[j]);
        }
    }

    #[inline(always)]
    pub fn square(self) -> Unreduced {
        Unreduced(multiply::square(&self.0))
    }
}

impl Mul for Element {
    type Output = Unreduced;

    #[inline(always)]
    fn mul(self, other: Self) -> Unreduced {
        Unreduced(multiply::multiply(&self.0, &other.0))
    }
}

impl Unreduced {
    /// Propagates all carries by one limb. A carry is below `2^13`, and `19 * 2^13 < 2^18`.
    #[inline(always)]
    pub fn reduce(self) -> Element {
        let carries = limbs!(i => self.0[i] >> LIMB_BITS);
        let low = limbs!(i => self.0[i] & LIMB_MASK);
        Element([
            low[0].add_small_product(carries[4], 19),
            low[1] + carries[0],
            low[2] + carries[1],
            low[3] + carries[2],
            low[4] + carries[3],
        ])
    }

    /// Takes the lanes in `mask` from `other`, and the rest from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        Self(limbs!(i => self.0[i].blend(mask, other.0[i])))
    }

    /// Sets lane `i` to lane `indices[i] % 8` of `self`.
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

/// One lane of four products in contiguous memory: for each limb index, the four limbs.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub struct PackedPoint([Row; 5]);

impl PackedPoint {
    /// The values 0, 1, 1 and 0.
    pub const IDENTITY: Self = Self([[0, 1, 1, 0], [0; 4], [0; 4], [0; 4], [0; 4]]);

    /// Loads lane `i` from `points[indices[i]]`.
    #[inline(always)]
    pub fn gather(points: &[Self], indices: &Vector) -> [Unreduced; 4] {
        let indices = indices.as_lanes();
        let limbs = limbs!(i => transpose_rows(
            unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] => points[indices[lane] as usize].0[i])
        ));
        unroll!(j in [0, 1, 2, 3] => Unreduced(limbs!(i => limbs[i][j])))
    }

    /// Stores lane `i` to `points[indices[i]]`.
    #[inline(always)]
    pub fn scatter(values: [Unreduced; 4], points: &mut [Self], indices: &Vector) {
        let rows = limbs!(i => transpose_columns(unroll!(j in [0, 1, 2, 3] => values[j].0[i])));
        let indices = indices.as_lanes();
        unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] => {
            points[indices[lane] as usize] = Self(unroll!(i in [0, 1, 2, 3, 4] => rows[i][lane]));
        });
    }
}
