//! Arithmetic modulo `p = 2^255 - 19`, on eight independent values at once.
//!
//! A value is ten 32-bit limbs of alternately 26 and 25 bits, least significant first, so one
//! register holds one limb of all eight values. AVX2 multiplies four lanes into 64-bit results, so a
//! multiplication runs once for the even lanes and once for the odd lanes.
//!
//! | type | produced by | bound of a limb of `w` bits |
//! | --- | --- | --- |
//! | [`Element`] | [`Unreduced::reduce`] | `2^w + 2^12` |
//! | [`Unreduced`], called a product | `*`, [`Element::square`], [`Element::widen`] | `2^w + 2^12` |
//! | [`Unreduced`] | `+` and `-` | `2^32` |
//!
//! Each added product contributes about `2^w` and each subtraction at most `2^(w + 1)`, so five
//! terms stay below `2^30`.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::ops::{Add, Mul, Sub};

use bytemuck::{Pod, Zeroable, cast, cast_ref, must_cast};

use super::multiply::{self, Limbs, get_limb_bits, get_limb_mask, ten_limbs};
use super::vector::Vector;
use crate::lanes::{LANE_COUNT, Mask, intrinsic, limbs, unroll};

/// Eight field elements that can be multiplied.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Element(Limbs);

/// Eight field elements with pending carries.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Unreduced(Limbs);

impl Element {
    /// Takes five limbs below `2^51`.
    #[inline(always)]
    pub const fn from_radix_51(limbs: [Vector; 5]) -> Self {
        Self(ten_limbs!(i => must_cast(unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] => {
            (limbs[i / 2].as_lanes()[lane] >> (i % 2 * 26)) as u32 & get_limb_mask(i)
        }))))
    }

    /// Returns five limbs below `2^51 + 2^39`.
    #[inline(always)]
    pub fn to_radix_51(self) -> [Vector; 5] {
        let pairs: [[[u32; LANE_COUNT]; 2]; 5] = cast(self.0);
        limbs!(i => {
            let [low, high] = pairs[i].map(|limb| Vector::from_lanes(limb.map(u64::from)));
            low + (high << 26)
        })
    }

    #[inline(always)]
    pub const fn widen(self) -> Unreduced {
        Unreduced(self.0)
    }

    /// Copies the value in `lane` to all lanes.
    #[inline(always)]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let limbs: &[[i32; LANE_COUNT]; 10] = cast_ref(self);
        Self(ten_limbs!(i => intrinsic!(_mm256_set1_epi32(limbs[i][lane]))))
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
        for i in 0..10 {
            let rows = transpose_square(unroll!(j in [0, 1, 2, 3, 4, 5, 6, 7] => elements[j].0[i]));
            unroll!(j in [0, 1, 2, 3, 4, 5, 6, 7] => elements[j].0[i] = rows[j]);
        }
    }

    #[inline(always)]
    pub fn square(self) -> Unreduced {
        Unreduced(intrinsic!(multiply::square(&self.0)))
    }
}

impl Mul for Element {
    type Output = Unreduced;

    #[inline(always)]
    fn mul(self, other: Self) -> Unreduced {
        Unreduced(intrinsic!(multiply::multiply(&self.0, &other.0)))
    }
}

impl Unreduced {
    /// Propagates all carries by one limb. A carry is below `2^7`, and `19 * 2^7 < 2^12`.
    #[inline(always)]
    pub fn reduce(self) -> Element {
        let mut carries = ten_limbs!(i => intrinsic!(
            _mm256_srlv_epi32(self.0[i], splat(get_limb_bits(i)))
        ));
        carries[9] = intrinsic!(_mm256_mullo_epi16(carries[9], splat(19)));
        Element(ten_limbs!(i => intrinsic!(_mm256_add_epi32(
            _mm256_and_si256(self.0[i], splat(get_limb_mask(i))),
            carries[(i + 9) % 10],
        ))))
    }

    /// Takes the lanes in `mask` from `other`, and the rest from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: Self) -> Self {
        let bits = cast([1u32, 2, 4, 8, 16, 32, 64, 128]);
        let lanes =
            intrinsic!(_mm256_cmpeq_epi32(_mm256_and_si256(splat(mask.into()), bits), bits));
        Self(ten_limbs!(i => intrinsic!(_mm256_blendv_epi8(self.0[i], other.0[i], lanes))))
    }

    /// Sets lane `i` to lane `indices[i] % 8` of `self`.
    #[inline(always)]
    pub fn permute(self, indices: Vector) -> Self {
        let indices = cast(indices.as_lanes().map(|index| index as u32));
        Self(ten_limbs!(i => intrinsic!(_mm256_permutevar8x32_epi32(self.0[i], indices))))
    }
}

impl Add for Unreduced {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(ten_limbs!(i => intrinsic!(_mm256_add_epi32(self.0[i], other.0[i]))))
    }
}

impl Sub for Unreduced {
    type Output = Self;

    /// `other` must be a product: adding `2 * p` first then prevents an underflow.
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(ten_limbs!(i => {
            let bias = splat(2 * (get_limb_mask(i) - if i == 0 { 18 } else { 0 }));
            intrinsic!(_mm256_sub_epi32(_mm256_add_epi32(self.0[i], bias), other.0[i]))
        }))
    }
}

/// One lane of four products in contiguous memory: for each limb index, the four limbs.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub struct PackedPoint([__m256i; 5]);

impl PackedPoint {
    /// The values 0, 1, 1 and 0.
    pub const IDENTITY: Self = Self({
        let mut limbs = [[0u32; 4]; 10];
        limbs[0] = [0, 1, 1, 0];
        must_cast(limbs)
    });

    /// Loads lane `i` from `points[indices[i]]`.
    #[inline(always)]
    pub fn gather(points: &[Self], indices: &Vector) -> [Unreduced; 4] {
        let indices = indices.as_lanes();
        let columns = unroll!(i in [0, 1, 2, 3, 4] => transpose_square(
            unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] => points[indices[lane] as usize].0[i])
        ));
        unroll!(j in [0, 1, 2, 3] => Unreduced(ten_limbs!(i => columns[i / 2][i % 2 * 4 + j])))
    }

    /// Stores lane `i` to `points[indices[i]]`.
    #[inline(always)]
    pub fn scatter(values: [Unreduced; 4], points: &mut [Self], indices: &Vector) {
        let rows = unroll!(i in [0, 1, 2, 3, 4] => transpose_square(
            unroll!(j in [0, 1, 2, 3, 4, 5, 6, 7] => values[j % 4].0[2 * i + j / 4])
        ));
        let indices = indices.as_lanes();
        unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] => {
            points[indices[lane] as usize] = Self(unroll!(i in [0, 1, 2, 3, 4] => rows[i][lane]));
        });
    }
}

#[inline(always)]
fn splat(value: u32) -> __m256i {
    cast([value; LANE_COUNT])
}

/// Transposes an 8 x 8 matrix of 32-bit words.
#[inline(always)]
fn transpose_square(mut rows: [__m256i; LANE_COUNT]) -> [__m256i; LANE_COUNT] {
    // Two perfect shuffles transpose each 4 x 4 quadrant.
    for _ in 0..2 {
        rows = unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7] => {
            let first = i / 4 * 4 + i % 4 / 2;
            match i % 2 {
                0 => intrinsic!(_mm256_unpacklo_epi32(rows[first], rows[first + 2])),
                _ => intrinsic!(_mm256_unpackhi_epi32(rows[first], rows[first + 2])),
            }
        });
    }
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7] => match i / 4 {
        0 => intrinsic!(_mm256_permute2x128_si256::<0x20>(rows[i % 4], rows[i % 4 + 4])),
        _ => intrinsic!(_mm256_permute2x128_si256::<0x31>(rows[i % 4], rows[i % 4 + 4])),
    })
}

/// The limb format, for the tests in `common`.
#[cfg(test)]
pub mod format {
    pub type Limb = u32;
    pub const LIMB_OFFSETS: &[usize] = &[0, 26, 51, 77, 102, 128, 153, 179, 204, 230, 255];
    pub const MAX_ELEMENT_EXCESS: Limb = 1 << 12;
    pub const MAX_PRODUCT_EXCESS: Limb = 1 << 12;
}
