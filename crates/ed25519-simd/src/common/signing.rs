//! RFC 8032 key derivation and signing with one key per lane.
//!
//! Each 4-bit window of a scalar has its own table, so a multiple of the base point takes 64
//! additions and no doubling. All points of a batch share one inversion.
//!
//! With IFMA, no branch or address depends on a secret: a table lookup is a permutation of registers, and a
//! selection is a mask. The AVX2 build indexes memory, and so is only for keys that protect nothing.

use std::sync::OnceLock;

use bytemuck::{cast, cast_slice_mut};
use macro_rules_attribute::apply;
use zeroize::Zeroize;

use super::challenge::compute_challenges;
use super::decompress::{NEGATED_BASE_POINT, append_points};
use super::individual::extract_digits;
use super::msm::{MultipleTable, WINDOW_BITS};
use super::point::Point;
use super::scalar::{Multiplier, add_canonically, reduce_wide};
use super::sha512::hash_parts;
use super::vector::{Vector, transpose_columns};
use super::words::load_words;
use crate::SignedDigest;
use crate::lanes::{ALL_LANES, LANE_COUNT};

const WINDOW_COUNT: usize = 256 / WINDOW_BITS as usize;

/// Entry `i` has the multiples of `16^i` times the base point: 80 KiB in all.
static WINDOW_TABLES: OnceLock<Vec<MultipleTable>> = OnceLock::new();

/// Returns the public key of each seed.
#[cfg(feature = "disposable-keys")]
#[apply(vectorized)]
pub fn derive_public_keys(seeds: &[[u8; 32]]) -> Vec<[u8; 32]> {
    let mut points = Vec::with_capacity(seeds.len().div_ceil(LANE_COUNT));
    for group in seeds.chunks(LANE_COUNT) {
        points.push(multiply_base_point(&expand_seeds(group).0));
    }
    Point::encode_all(&points).as_flattened()[..seeds.len()].to_vec()
}

/// Sets the signature of `batch[i]`, with the secret key `seeds[i]`.
#[apply(vectorized)]
pub fn sign_batch(seeds: &[[u8; 32]], batch: &mut [SignedDigest]) {
    let group_count = seeds.len().div_ceil(LANE_COUNT);
    let (mut scalars, mut points) =
        (Vec::with_capacity(group_count), Vec::with_capacity(group_count));
    for (seeds, group) in seeds.chunks(LANE_COUNT).zip(batch.chunks(LANE_COUNT)) {
        let (secrets, prefixes) = expand_seeds(seeds);
        let nonces = reduce_wide(&hash_parts(&[prefixes, load_words(group, |each| &each.digest)]));
        points.push(multiply_base_point(&nonces));
        scalars.push([secrets, nonces]);
    }
    for (signed, commitment) in batch.iter_mut().zip(Point::encode_all(&points).as_flattened()) {
        signed.signature[..32].copy_from_slice(commitment);
    }
    for (group, [secrets, nonces]) in batch.chunks_mut(LANE_COUNT).zip(&scalars) {
        let products = Multiplier::new(*secrets).multiply(&compute_challenges(group));
        let responses: [[u8; 32]; LANE_COUNT] =
            cast(transpose_columns(add_canonically(&products, nonces)));
        for (signed, response) in group.iter_mut().zip(responses) {
            signed.signature[32..].copy_from_slice(&response);
        }
    }
    cast_slice_mut::<_, u64>(&mut scalars).zeroize();
    // The projective form of a commitment reveals bits of its nonce.
    cast_slice_mut::<_, u64>(&mut points).zeroize();
}

/// Returns the clamped secret scalars and the nonce prefixes of 1 to 8 `seeds`.
#[apply(vectorized)]
fn expand_seeds(seeds: &[[u8; 32]]) -> ([Vector; 4], [Vector; 4]) {
    let [a, b, c, d, prefixes @ ..] = hash_parts(&[load_words(seeds, |seed| seed)]);
    ([a & !7, b, c, d & (u64::MAX >> 1) | 1 << 62], prefixes)
}

/// Multiplies the base point by `scalars`, which are below `2^255`.
#[apply(vectorized)]
fn multiply_base_point(scalars: &[Vector; 4]) -> Point {
    let mut sum = Point::IDENTITY;
    for (window, table) in WINDOW_TABLES.get_or_init(|| build_window_tables()).iter().enumerate() {
        table.add_multiples(&mut sum, extract_digits(scalars, window * WINDOW_BITS as usize));
    }
    sum
}

#[apply(vectorized)]
fn build_window_tables() -> Vec<MultipleTable> {
    let (mut negated_base_point, mut tables) = (Vec::new(), Vec::new());
    append_points(&[NEGATED_BASE_POINT], &mut negated_base_point);
    let mut point = Point::IDENTITY.add_affine(&negated_base_point[0], ALL_LANES);
    for _ in 0..WINDOW_COUNT {
        tables.push(MultipleTable::build(&point)[0]);
        point = point.multiply_by_power_of_two(WINDOW_BITS);
    }
    tables
}
