//! RFC 8032 key derivation and signing with one key per lane, for keys that protect nothing.
//!
//! Each 4-bit window of a scalar has its own table, so a multiple of the base point takes 64
//! additions and no doubling. All points of a batch share one inversion.

use std::sync::OnceLock;

use bytemuck::{cast, cast_slice};
use macro_rules_attribute::apply;

use super::challenge::compute_challenges;
use super::decompress::{NEGATED_BASE_POINT, append_points};
use super::individual::extract_digits;
use super::msm::{MultipleTable, WINDOW_BITS};
use super::point::Point;
use super::scalar::{Multiplier, reduce_wide};
use super::sha512::hash_parts;
use super::vector::{Vector, transpose_columns};
use super::words::load_words;
use crate::SignedDigest;
use crate::lanes::{ALL_LANES, LANE_COUNT, Row};
use crate::signature::ORDER_WORDS;

const WINDOW_COUNT: usize = 256 / WINDOW_BITS as usize;

/// Entry `i` has the multiples of `16^i` times the base point: 80 KiB in all.
static WINDOW_TABLES: OnceLock<Vec<MultipleTable>> = OnceLock::new();

/// Returns the public key of each seed.
#[apply(vectorized)]
pub fn derive_public_keys(seeds: &[[u8; 32]]) -> Vec<[u8; 32]> {
    let mut points = Vec::with_capacity(seeds.len().div_ceil(LANE_COUNT));
    for group in seeds.chunks(LANE_COUNT) {
        points.push(multiply_base_point(&expand_seeds(group).0));
    }
    cast_slice(&Point::encode_all(&points))[..seeds.len()].to_vec()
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
        scalars.push((secrets, nonces));
    }
    for (signed, commitment) in batch.iter_mut().zip(Point::encode_all(&points).as_flattened()) {
        signed.signature[..32].copy_from_slice(commitment);
    }
    for (group, (secrets, nonces)) in batch.chunks_mut(LANE_COUNT).zip(scalars) {
        let products = Multiplier::new(secrets).multiply(&compute_challenges(group));
        let (products, nonces) = (transpose_columns(products), transpose_columns(nonces));
        for (lane, signed) in group.iter_mut().enumerate() {
            signed.signature[32..].copy_from_slice(&add_scalars(products[lane], nonces[lane]));
        }
    }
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

/// Returns the canonical encoding of `a + b` modulo `L`, for `a` and `b` below `2^254`.
fn add_scalars(a: Row, b: Row) -> [u8; 32] {
    let [[a_low, a_high], [b_low, b_high], [order_low, order_high]]: [[u128; 2]; 3] =
        cast([a, b, ORDER_WORDS]);
    let (mut low, carry) = a_low.overflowing_add(b_low);
    let mut high = a_high + b_high + u128::from(carry);
    while (high, low) >= (order_high, order_low) {
        let (difference, borrow) = low.overflowing_sub(order_low);
        (low, high) = (difference, high - order_high - u128::from(borrow));
    }
    cast([low, high])
}
