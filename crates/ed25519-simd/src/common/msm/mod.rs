//! Multi-scalar multiplication with one part of every scalar per lane.
//!
//! A signed 128-bit scalar is cut into eight 16-bit pieces, and lane `i` computes the sum for piece
//! `i`. Every addition therefore uses all lanes, for any number of terms. The result is a point of
//! *piece sums*, in which lane `i` has the weight `2^(16 * i)`. A full scalar is two such halves.

mod pieces;
mod pippenger;
mod straus;

use macro_rules_attribute::apply;

pub use pippenger::Buckets;
pub use straus::{MultipleTable, WINDOW_BITS, WindowSums};

use self::pieces::PIECE_BITS;
use super::point::{AffinePoint, Point};
use crate::lanes::{ALL_LANES, LANE_COUNT};

/// Returns the piece sums of `scalars[i]` times lane `i % 8` of `points[i / 8]`, over all `i`.
///
/// The thresholds are measured. A bucket pass costs one addition per term, plus about 2.4 for each
/// of its `2^(width - 1)` buckets.
#[apply(vectorized)]
pub fn multiply(points: &[AffinePoint], scalars: &[i128], buckets: &mut Buckets) -> Point {
    match scalars.len() {
        0..64 => straus::multiply(points, scalars),
        64..384 => buckets.multiply(points, scalars, &[6, 5, 5]),
        _ => buckets.multiply(points, scalars, &[8, 8]),
    }
}

/// Returns whether the cofactor annihilates the sum of `2^(128 * i)` times the piece sums
/// `halves[i]`.
#[apply(vectorized)]
pub fn is_small_order(halves: &[Point]) -> bool {
    let pieces =
        halves.iter().flat_map(|half| (0..LANE_COUNT).map(|lane| half.broadcast_lane(lane)));
    let total = pieces
        .rev()
        .reduce(|total, piece| total.multiply_first_lane_by_power_of_two(PIECE_BITS).add(&piece));
    total.is_none_or(|total| total.test_small_order() == ALL_LANES)
}
