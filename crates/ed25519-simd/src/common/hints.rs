//! Coordinate hints: one field element for the x-coordinates of both points of a signature.
//!
//! The curve equation gives the square of each coordinate, `a^2` and `r^2`, without a square root. With their sum
//! `s = a + r`, then `a = (s^2 + a^2 - r^2) / 2s` and `r = s - a`. All divisions of a batch share one inversion.
//!
//! The results are only claims, which [`super::decompress::append_hinted_points`] checks.

use macro_rules_attribute::apply;

use super::decompress::Equation;
use super::element::raise_to_p_minus_5_over_8;
use super::field::Element;
use super::words::{load_words, store_words};
use crate::lanes::LANE_COUNT;
use crate::{CoordinateHint, MISSING_HINT};

/// The encodings or the x-coordinates of one point of each signature.
type Points = [[u8; 32]];

/// The pending division of eight signatures.
struct Fraction {
    group_index: usize,
    sum: Element,
    /// The numerator, times the denominators of all earlier fractions.
    scaled_numerator: Element,
    /// Never zero.
    denominator: Element,
}

/// Writes the x-coordinates that `hints` claim for the points `keys` and `commitments`. It skips each group of eight
/// whose first hint is missing. All lists have one length.
#[apply(vectorized)]
pub fn expand_hints(
    hints: &[CoordinateHint],
    keys: &Points,
    commitments: &Points,
    key_coordinates: &mut Points,
    commitment_coordinates: &mut Points,
) {
    let get_range = |group_index: usize| {
        group_index * LANE_COUNT..hints.len().min((group_index + 1) * LANE_COUNT)
    };
    let mut fractions = Vec::with_capacity(hints.len().div_ceil(LANE_COUNT));
    let mut product = Element::ONE;
    for (group_index, group) in hints.chunks(LANE_COUNT).enumerate() {
        if group[0] == MISSING_HINT {
            continue;
        }
        let key = Equation::new(&keys[get_range(group_index)]);
        let commitment = Equation::new(&commitments[get_range(group_index)]);
        let sum = Element::from_words(&load_words(group, |hint| hint));
        let scaled_sum = ((key.v * commitment.v).reduce() * sum).reduce();
        let numerator = (scaled_sum * sum + key.u * commitment.v - commitment.u * key.v).reduce();
        let denominator = (scaled_sum.widen() + scaled_sum.widen()).reduce();
        // One zero would spoil the inverse of every group.
        let denominator = denominator.blend(denominator.test_zero(), Element::ONE);
        let scaled_numerator = (numerator * product).reduce();
        fractions.push(Fraction { group_index, sum, scaled_numerator, denominator });
        product = (product * denominator).reduce();
    }
    if fractions.is_empty() {
        return;
    }
    let mut inverse = invert_element(product);
    for Fraction { group_index, sum, scaled_numerator, denominator } in fractions.into_iter().rev()
    {
        let key_x = (scaled_numerator * inverse).reduce();
        let commitment_x = (sum.widen() - key_x.widen()).reduce();
        store_words(key_x.to_words(), &mut key_coordinates[get_range(group_index)]);
        store_words(commitment_x.to_words(), &mut commitment_coordinates[get_range(group_index)]);
        inverse = (inverse * denominator).reduce();
    }
}

/// Sets `hints` to those of the x-coordinates. All lists have one length.
#[apply(vectorized)]
pub fn compute_hints(
    key_coordinates: &Points,
    commitment_coordinates: &Points,
    hints: &mut [CoordinateHint],
) {
    let groups = key_coordinates.chunks(LANE_COUNT).zip(commitment_coordinates.chunks(LANE_COUNT));
    for ((keys, commitments), hints) in groups.zip(hints.chunks_mut(LANE_COUNT)) {
        let key_x = Element::from_words(&load_words(keys, |x| x));
        let commitment_x = Element::from_words(&load_words(commitments, |x| x));
        store_words((key_x.widen() + commitment_x.widen()).reduce().to_words(), hints);
    }
}

/// Returns the power `p - 2 = 8 * (p - 5) / 8 + 3`.
#[apply(vectorized)]
fn invert_element(element: Element) -> Element {
    let [mut power] = raise_to_p_minus_5_over_8(&[element]);
    for _ in 0..3 {
        power = power.square().reduce();
    }
    (power * (element.square().reduce() * element).reduce()).reduce()
}
