//! Batch verification: one random linear combination of the verification equations,
//!
//! ```text
//! [8] (sum [z_i] R_i + sum [z_i k_i] A_i + [sum z_i s_i] (-B)) = identity.
//! ```
//!
//! Each randomizer `z_i` has 127 bits from a CSPRNG and is drawn after the batch is fixed, so a
//! batch with an invalid signature passes with probability at most `2^-127`. A valid batch always
//! passes.

use std::cell::RefCell;

use macro_rules_attribute::apply;
use rand::Rng;

use super::challenge::compute_challenges;
use super::decompress::{
    BASE_POINT_X, NEGATED_BASE_POINT, append_hinted_points, append_points, decompress_points,
};
use super::hints::{compute_hints, expand_hints};
use super::msm::{self, Buckets, MultipleTable, WindowSums};
use super::point::AffinePoint;
use super::scalar::{Multiplier, ScalarSum, reduce_wide, split_scalar};
use super::vector::{Vector, transpose_columns};
use super::words::load_words;
use crate::lanes::{LANE_COUNT, Row};
use crate::{CoordinateHint, PreparedSignature, SignedDigest};

/// Reusable working memory: 162 KiB of buckets and 416 bytes per signature.
#[derive(Default)]
struct Scratch {
    encodings: Vec<[u8; 32]>,
    /// The claimed x-coordinates of `encodings`.
    coordinates: Vec<[u8; 32]>,
    points: Vec<AffinePoint>,
    /// The scalars of `points`.
    scalars: Vec<i128>,
    /// The scalars of `2^128` times a prefix of `points`.
    high_scalars: Vec<i128>,
    buckets: Buckets,
}

/// Calls `function` with this thread's scratch memory, emptied.
#[inline(always)]
fn with_scratch(function: impl FnOnce(&mut Scratch) -> bool) -> bool {
    thread_local! {
        static SCRATCH: RefCell<Scratch> = RefCell::default();
    }
    SCRATCH.with_borrow_mut(|scratch| {
        scratch.encodings.clear();
        scratch.coordinates.clear();
        scratch.points.clear();
        scratch.scalars.clear();
        scratch.high_scalars.clear();
        function(scratch)
    })
}

/// Returns whether all signatures are valid. Uses and corrects `hints`, which may be empty.
#[apply(vectorized)]
pub fn verify_batch(batch: &[SignedDigest], hints: &mut [CoordinateHint]) -> bool {
    batch.iter().all(SignedDigest::has_canonical_response)
        && with_scratch(|scratch| check_equation(batch, hints, scratch))
}

#[apply(vectorized)]
fn check_equation(
    batch: &[SignedDigest],
    hints: &mut [CoordinateHint],
    scratch: &mut Scratch,
) -> bool {
    let Scratch { encodings, coordinates, points, scalars, high_scalars, buckets } = scratch;

    // The terms are every A, then -B, then every R.
    encodings.extend(batch.iter().map(|signed| signed.public_key));
    encodings.push(NEGATED_BASE_POINT);
    encodings.extend(batch.iter().map(SignedDigest::get_commitment));
    let base_index = batch.len();
    let all_decoded = match hints {
        [] => append_points(encodings, points),
        _ => decode_with_hints(encodings, hints, coordinates, points),
    };
    if !all_decoded {
        return false;
    }

    scalars.resize(encodings.len(), 0);
    high_scalars.resize(base_index + 1, 0);
    let base_sum = compute_coefficients(batch, |index, randomizer, key_scalar| {
        (scalars[index], high_scalars[index]) = split_scalar(key_scalar);
        scalars[base_index + 1 + index] = randomizer;
    });
    (scalars[base_index], high_scalars[base_index]) = split_scalar(reduce_sums(&[base_sum])[0]);

    msm::is_small_order(&[
        msm::multiply(points, scalars, buckets),
        msm::multiply(points, high_scalars, buckets),
    ])
}

/// [`append_points`] for the terms of [`check_equation`]. Uses and corrects `hints`.
#[apply(vectorized)]
fn decode_with_hints(
    encodings: &[[u8; 32]],
    hints: &mut [CoordinateHint],
    coordinates: &mut Vec<[u8; 32]>,
    points: &mut Vec<AffinePoint>,
) -> bool {
    let base_index = hints.len();
    coordinates.resize(encodings.len(), [0; 32]);
    coordinates[base_index] = BASE_POINT_X;
    let (keys, commitments) = (&encodings[..base_index], &encodings[base_index + 1..]);
    let (key_coordinates, rest) = coordinates.split_at_mut(base_index);
    expand_hints(hints, keys, commitments, key_coordinates, &mut rest[1..]);
    let all_decoded = append_hinted_points(encodings, coordinates, points);
    compute_hints(&coordinates[..base_index], &coordinates[base_index + 1..], hints);
    all_decoded
}

/// Precomputed multiples of a fixed set of public keys: 2.5 KiB per key.
pub struct KeyTable {
    public_keys: Vec<[u8; 32]>,
    /// For each key `A` that decodes, and lastly for `-B`, the multiples of `A` and of `2^128 * A`.
    multiples: Vec<Option<[MultipleTable; 2]>>,
}

impl KeyTable {
    #[apply(vectorized)]
    pub fn new(public_keys: &[[u8; 32]]) -> Self {
        let encodings = [public_keys, &[NEGATED_BASE_POINT]].concat();
        let mut multiples = Vec::with_capacity(encodings.len().next_multiple_of(LANE_COUNT));
        decompress_points(&encodings, &mut |points, decoded| {
            let points = points.to_extended();
            let low = MultipleTable::build(&points);
            let high = MultipleTable::build(&points.multiply_by_power_of_two(128));
            multiples.extend(
                (0..LANE_COUNT)
                    .map(|lane| (decoded >> lane & 1 == 1).then_some([low[lane], high[lane]])),
            );
        });
        multiples.truncate(encodings.len());
        Self { public_keys: public_keys.to_vec(), multiples }
    }

    /// Returns whether all signatures are valid. The signatures of one key share one term.
    #[apply(vectorized)]
    pub fn verify_batch(&self, batch: &[PreparedSignature]) -> bool {
        let resolved: Vec<_> = batch
            .iter()
            .filter_map(|prepared| prepared.resolve_key(&self.public_keys))
            .filter(SignedDigest::has_canonical_response)
            .collect();
        resolved.len() == batch.len()
            && with_scratch(|scratch| self.check_equation(batch, &resolved, scratch))
    }

    /// `resolved` is `batch` with its public keys.
    #[apply(vectorized)]
    fn check_equation(
        &self,
        batch: &[PreparedSignature],
        resolved: &[SignedDigest],
        scratch: &mut Scratch,
    ) -> bool {
        let Scratch { encodings, points, scalars, buckets, .. } = scratch;
        encodings.extend(resolved.iter().map(SignedDigest::get_commitment));
        if !append_points(encodings, points) {
            return false;
        }

        let mut sums = vec![ScalarSum::default(); self.multiples.len()];
        let base_index = self.public_keys.len();
        sums[base_index] = compute_coefficients(resolved, |index, randomizer, key_scalar| {
            sums[batch[index].key_index].add(key_scalar);
            scalars.push(randomizer);
        });
        let mut key_indices: Vec<_> = batch.iter().map(|prepared| prepared.key_index).collect();
        key_indices.push(base_index);
        key_indices.sort_unstable();
        key_indices.dedup();

        let mut key_terms = WindowSums::ZERO;
        for group in key_indices.chunks(LANE_COUNT) {
            let group_sums: Vec<_> = group.iter().map(|&key_index| sums[key_index]).collect();
            for (&key_index, scalar) in group.iter().zip(reduce_sums(&group_sums)) {
                let Some([low_table, high_table]) = &self.multiples[key_index] else {
                    return false;
                };
                let (low, high) = split_scalar(scalar);
                key_terms.add_term(low_table, low);
                key_terms.add_term(high_table, high);
            }
        }
        let commitment_terms = msm::multiply(points, scalars, buckets);
        msm::is_small_order(&[commitment_terms.add(&key_terms.combine_windows())])
    }
}

/// Draws the randomizers, calls `consume(i, z_i, z_i * k_i)` in index order, and returns the sum of
/// all `z_i * s_i`.
#[apply(vectorized)]
fn compute_coefficients(
    batch: &[SignedDigest],
    mut consume: impl FnMut(usize, i128, Row),
) -> ScalarSum {
    let mut rng = rand::rng();
    let mut base_sum = ScalarSum::default();
    for (group_index, group) in batch.chunks(LANE_COUNT).enumerate() {
        let mut words = [Vector::ZERO; 2];
        rng.fill_bytes(bytemuck::bytes_of_mut(&mut words));
        let [low, high] = [words[0], words[1] >> 1];
        let multiplier = Multiplier::new([low, high]);
        let key_scalars = transpose_columns(multiplier.multiply(&compute_challenges(group)));
        let responses = load_words(group, SignedDigest::get_response);
        let base_scalars = transpose_columns(multiplier.multiply(&responses));
        for lane in 0..group.len() {
            let randomizer = bytemuck::cast([low.as_lanes()[lane], high.as_lanes()[lane]]);
            consume(group_index * LANE_COUNT + lane, randomizer, key_scalars[lane]);
            base_sum.add(base_scalars[lane]);
        }
    }
    base_sum
}

/// Reduces 1 to 8 `sums` modulo `L`.
#[apply(vectorized)]
fn reduce_sums(sums: &[ScalarSum]) -> [Row; LANE_COUNT] {
    let words: [Vector; 8] =
        bytemuck::cast([load_words(sums, |sum| &sum.0[0]), load_words(sums, |sum| &sum.0[1])]);
    transpose_columns(reduce_wide(&words))
}
