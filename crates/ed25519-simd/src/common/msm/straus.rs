//! Straus's method with signed 4-bit digits, for few terms and for precomputed points.
//!
//! The eight nonzero digit magnitudes match the eight lanes, so a point's table of multiples is one
//! [`Addend`], and looking up eight digits is one permutation per limb.

use macro_rules_attribute::apply;

use super::super::point::{Addend, AffinePoint, Point};
use super::super::scalar::Digits;
use super::super::vector::Vector;
use super::pieces::{PIECE_BITS, extract_digits};
use crate::lanes::LANE_COUNT;

pub const WINDOW_BITS: u64 = 4;

/// The multiples of one point: lane `i` holds it multiplied by `i + 1`.
#[derive(Clone, Copy)]
pub struct MultipleTable(Addend);

impl MultipleTable {
    /// Returns the table for each lane of `points`.
    #[apply(vectorized)]
    pub fn build(points: &Point) -> [Self; LANE_COUNT] {
        let mut multiples = points.compute_multiples();
        Addend::transpose(&mut multiples);
        multiples.map(Self)
    }

    /// Adds the point multiplied by `digits` to `sum`.
    #[apply(vectorized)]
    pub fn add_multiples(&self, sum: &mut Point, digits: Digits) {
        let zero_digits = digits.magnitudes.compare_equal(Vector::ZERO);
        let multiples = self.0.permute(digits.magnitudes - 1).blend(zero_digits, &Addend::IDENTITY);
        sum.add_signed(&multiples, digits.negative);
    }
}

/// One running sum for each window of the pieces, least significant first.
pub struct WindowSums([Point; (PIECE_BITS / WINDOW_BITS) as usize]);

impl WindowSums {
    pub const ZERO: Self = Self([Point::IDENTITY; _]);

    /// Adds the point of `table` multiplied by `scalar`.
    #[apply(vectorized)]
    pub fn add_term(&mut self, table: &MultipleTable, scalar: i128) {
        for (window, sum) in (0..).zip(&mut self.0) {
            table.add_multiples(sum, extract_digits(scalar, window * WINDOW_BITS, WINDOW_BITS));
        }
    }

    /// Returns the piece sums.
    #[apply(vectorized)]
    pub fn combine_windows(&self) -> Point {
        let [lower @ .., highest] = &self.0;
        lower
            .iter()
            .rfold(*highest, |total, sum| total.multiply_by_power_of_two(WINDOW_BITS).add(sum))
    }
}

/// [`super::multiply`] without buckets.
#[apply(vectorized)]
pub(super) fn multiply(points: &[AffinePoint], scalars: &[i128]) -> Point {
    let mut sums = WindowSums::ZERO;
    for (points, scalars) in points.iter().zip(scalars.chunks(LANE_COUNT)) {
        for (table, &scalar) in MultipleTable::build(&points.to_extended()).iter().zip(scalars) {
            sums.add_term(table, scalar);
        }
    }
    sums.combine_windows()
}
