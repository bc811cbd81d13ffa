//! Multi-scalar multiplication by Pippenger's bucket method, with one window per lane.
//!
//! A signed 128-bit scalar is cut into eight 16-bit pieces, and lane `i` computes the sum for piece
//! `i`. Each lane has its own buckets, so an addition broadcasts one point, gathers eight buckets
//! that cannot conflict, and uses every lane for any number of points. The pieces are processed in
//! two to eight passes, one window of signed digits per pass.

use crate::point::{AffinePoint, PackedPoint, Point};
use crate::scalar::Digits;
use crate::simd::{LANE_COUNT, Vector, unroll};

const PIECE_BITS: u64 = 16;

/// The sum `point[0] + 2^16 * point[1] + ... + 2^112 * point[7]` over the lanes of a point.
pub struct PieceSums(Point);

impl PieceSums {
    /// Returns `self + 2^128 * high`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add_high_half(&self, high: &Self) -> Self {
        Self(self.0.add(&high.0.multiply_by_power_of_two(128)))
    }

    /// Returns whether the order of the sum divides the cofactor.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn is_small_order(&self) -> bool {
        let mut sums = self.0;
        for distance in [1, 2, 4] {
            let upper = sums.permute(Vector::from_lanes([0, 1, 2, 3, 4, 5, 6, 7]) + distance);
            sums = sums.add(&upper.multiply_by_power_of_two(PIECE_BITS * distance));
        }
        sums.test_small_order() & 1 == 1
    }
}

/// The window widths that partition a piece at the lowest cost. A pass of width `w` costs one
/// addition per term, and about 2.5 additions for each of its `2^(w - 1)` buckets.
fn select_window_widths(term_count: usize) -> &'static [u64] {
    match term_count {
        0..12 => &[2; 8],
        12..80 => &[4; 4],
        80..480 => &[6, 5, 5],
        _ => &[8; 2],
    }
}

/// Bucket storage, at most 161 KiB. Lane `i` of the bucket for magnitude `m` has index `8 * m + i`.
/// The bucket for magnitude 0 absorbs the additions of zero digits and is never summed.
#[derive(Default)]
pub struct Buckets(Vec<PackedPoint>);

impl Buckets {
    /// Returns the sum over `i` of `scalars[i]` times lane `i % 8` of `points[i / 8]`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply(&mut self, points: &[AffinePoint], scalars: &[i128]) -> PieceSums {
        let term_count = scalars.iter().filter(|&&scalar| scalar != 0).count();
        let mut offset = PIECE_BITS;
        let mut total: Option<Point> = None;
        for &width in select_window_widths(term_count) {
            offset -= width;
            self.accumulate_window(points, scalars, offset, width);
            let sum = self.compute_weighted_sum();
            total =
                Some(total.map_or(sum, |total| total.multiply_by_power_of_two(width).add(&sum)));
        }
        PieceSums(total.unwrap_or(Point::IDENTITY))
    }

    /// Fills the buckets for bits `offset..offset + width` of each piece.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    #[inline(never)]
    fn accumulate_window(
        &mut self,
        points: &[AffinePoint],
        scalars: &[i128],
        offset: u64,
        width: u64,
    ) {
        self.0.clear();
        self.0.resize(((1 << (width - 1)) + 1) * LANE_COUNT, PackedPoint::IDENTITY);
        let buckets = self.0.as_mut_slice();
        for (index, &scalar) in scalars.iter().enumerate().filter(|(_, scalar)| **scalar != 0) {
            let digits = extract_digits(scalar, offset, width);
            let indices = get_bucket_indices(digits.magnitudes);
            let point = points[index / LANE_COUNT].broadcast_lane(index % LANE_COUNT);
            Point::gather(buckets, &indices)
                .add_affine(&point, digits.negative)
                .scatter(buckets, &indices);
        }
    }

    /// Returns the sum over `m` of `m` times bucket `m`, as a sum of suffix sums.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    #[inline(never)]
    fn compute_weighted_sum(&self) -> Point {
        let load_bucket = |magnitude: usize| {
            Point::gather(&self.0, &get_bucket_indices(Vector::splat(magnitude as u64)))
        };
        let largest_magnitude = self.0.len() / LANE_COUNT - 1;
        let mut suffix_sum = load_bucket(largest_magnitude);
        let mut total = suffix_sum;
        for magnitude in (1..largest_magnitude).rev() {
            suffix_sum = suffix_sum.add(&load_bucket(magnitude));
            total = total.add(&suffix_sum);
        }
        total
    }
}

/// Recodes bits `offset..offset + width` of each piece of `scalar`.
#[inline(always)]
fn extract_digits(scalar: i128, offset: u64, width: u64) -> Digits {
    let pieces = Vector::from_16_bit_pieces(scalar);
    let lower_pieces = pieces.shuffle(Vector::ZERO, [8, 0, 1, 2, 3, 4, 5, 6]);
    Digits::from_window((pieces << 1 | lower_pieces >> (PIECE_BITS - 1)) >> offset, width)
}

#[inline(always)]
fn get_bucket_indices(magnitudes: Vector) -> [usize; LANE_COUNT] {
    let magnitudes = magnitudes.as_lanes();
    unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] => magnitudes[lane] as usize * LANE_COUNT + lane)
}
