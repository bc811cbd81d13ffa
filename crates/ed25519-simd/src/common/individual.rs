//! Verification with one signature per lane, which yields a result for each signature.
//!
//! `[k]A + [s](-B)` is computed by Straus's method with signed 4-bit digits. The cost does not
//! depend on how many signatures are invalid.

use macro_rules_attribute::apply;

use super::challenge::compute_challenges;
use super::decompress::{NEGATED_BASE_POINT, append_points, decompress_points};
use super::msm::{MultipleTable, WINDOW_BITS};
use super::point::{Addend, Point};
use super::scalar::{Digits, reduce_wide};
use super::vector::Vector;
use super::words::{extract_bits, load_words};
use crate::SignedDigest;
use crate::lanes::{LANE_COUNT, Mask};

/// Returns the indices of the invalid signatures, in ascending order.
#[apply(vectorized)]
pub fn find_invalid(batch: &[SignedDigest]) -> Vec<usize> {
    let mut base_point = Vec::new();
    append_points(&[NEGATED_BASE_POINT], &mut base_point);
    let base_multiples = MultipleTable::build(&base_point[0].to_extended())[0];
    let mut invalid_indices = Vec::new();
    for (group_index, group) in batch.chunks(LANE_COUNT).enumerate() {
        let satisfied = check_equations(group, &base_multiples);
        for (lane, signed) in group.iter().enumerate() {
            if satisfied >> lane & 1 == 0 || !signed.has_canonical_response() {
                invalid_indices.push(group_index * LANE_COUNT + lane);
            }
        }
    }
    invalid_indices
}

/// The lanes in which both points decode and the verification equation holds.
#[apply(vectorized)]
fn check_equations(group: &[SignedDigest], base_multiples: &MultipleTable) -> Mask {
    let mut encodings = [[0; 32]; 2 * LANE_COUNT];
    for (lane, signed) in group.iter().enumerate() {
        encodings[lane] = signed.public_key;
        encodings[LANE_COUNT + lane] = *signed.get_commitment();
    }
    let mut points = Vec::with_capacity(2);
    decompress_points(&encodings, &mut |point, decoded| points.push((point, decoded)));
    let ((keys, decoded_keys), (commitments, decoded_commitments)) = (&points[0], &points[1]);

    let key_multiples = keys.to_extended().compute_multiples();
    let challenges = reduce_wide(&compute_challenges(group));
    let responses = load_words(group, SignedDigest::get_response);
    let mut sum = Point::IDENTITY;
    for offset in (0..256).step_by(WINDOW_BITS as usize).rev() {
        sum = sum.multiply_by_power_of_two(WINDOW_BITS);
        let digits = extract_digits(&challenges, offset);
        sum.add_signed(&select_multiples(&key_multiples, digits.magnitudes), digits.negative);
        base_multiples.add_multiples(&mut sum, extract_digits(&responses, offset));
    }
    sum.add_affine(commitments, 0).test_small_order() & decoded_keys & decoded_commitments
}

/// Recodes the window at bit `offset` of 256-bit two's complement scalars. An `s` that reads as
/// negative is not canonical, and is rejected separately.
#[inline(always)]
pub(super) fn extract_digits(words: &[Vector; 4], offset: usize) -> Digits {
    let bits = match offset {
        0 => words[0] << 1,
        _ => extract_bits(words, offset - 1, WINDOW_BITS as usize + 1),
    };
    Digits::from_window(bits, WINDOW_BITS)
}

/// Takes each lane from the entry of `multiples` for its magnitude, 1 to 8, or from the identity.
#[apply(vectorized)]
fn select_multiples(multiples: &[Addend; 8], magnitudes: Vector) -> Addend {
    let mut selected = Addend::IDENTITY;
    for (index, multiple) in multiples.iter().enumerate() {
        selected =
            selected.blend(magnitudes.compare_equal(Vector::splat(index as u64 + 1)), multiple);
    }
    selected
}
