//! Pippenger's bucket method, for many terms.
//!
//! Each lane has its own buckets, so an addition broadcasts one point and gathers eight buckets that
//! cannot conflict. One pass over the terms handles one window of each piece.

use macro_rules_attribute::apply;

use super::super::field::PackedPoint;
use super::super::point::{AffinePoint, Point};
use super::super::vector::Vector;
use super::pieces::{PIECE_BITS, extract_digits};
use crate::lanes::LANE_COUNT;

/// Bucket storage, at most 162 KiB. Lane `i` of the bucket for magnitude `m` has index `8 * m + i`.
/// The bucket for magnitude 0 absorbs the additions of zero digits and is never summed.
#[derive(Default)]
pub struct Buckets(Vec<PackedPoint>);

impl Buckets {
    /// [`super::multiply`] with windows of the given `widths`, most significant first, whose sum
    /// is [`PIECE_BITS`].
    #[apply(vectorized)]
    pub(super) fn multiply(
        &mut self,
        points: &[AffinePoint],
        scalars: &[i128],
        widths: &[u64],
    ) -> Point {
        let mut offset = PIECE_BITS;
        let mut total = Point::IDENTITY;
        for &width in widths {
            if offset < PIECE_BITS {
                total = total.multiply_by_power_of_two(width);
            }
            offset -= width;
            self.accumulate_window(points, scalars, offset, width);
            total = total.add(&self.compute_weighted_sum());
        }
        total
    }

    /// Fills the buckets for bits `offset..offset + width` of each piece.
    #[apply(vectorized)]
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
        for (points, scalars) in points.iter().zip(scalars.chunks(LANE_COUNT)) {
            // Recoding eight scalars ahead takes its latency off the path to each gather.
            let mut steps = [(Vector::ZERO, 0); LANE_COUNT];
            for (step, &scalar) in steps.iter_mut().zip(scalars) {
                let digits = extract_digits(scalar, offset, width);
                *step = (get_bucket_indices(digits.magnitudes), digits.negative);
            }
            for (lane, (indices, negative)) in steps[..scalars.len()].iter().enumerate() {
                Point::gather(buckets, indices)
                    .add_affine(&points.broadcast_lane(lane), *negative)
                    .scatter(buckets, indices);
            }
        }
    }

    /// Returns the sum over `m` of `m` times bucket `m`, as a sum of suffix sums.
    #[apply(vectorized)]
    fn compute_weighted_sum(&self) -> Point {
        let mut suffix_sum = Point::IDENTITY;
        let mut total = Point::IDENTITY;
        for buckets in self.0.as_chunks::<LANE_COUNT>().0[1..].iter().rev() {
            // Both additions share one conversion.
            let addend = suffix_sum.to_addend();
            suffix_sum = Point::gather(buckets, &LANE_INDICES);
            suffix_sum.add_signed(&addend, 0);
            total.add_signed(&addend, 0);
        }
        total.add(&suffix_sum)
    }
}

const LANE_INDICES: Vector = Vector::from_lanes([0, 1, 2, 3, 4, 5, 6, 7]);

#[inline(always)]
fn get_bucket_indices(magnitudes: Vector) -> Vector {
    magnitudes * LANE_COUNT as u64 + LANE_INDICES
}
