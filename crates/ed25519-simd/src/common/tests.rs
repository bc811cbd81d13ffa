//! Each layer against an independent implementation: big integers, `sha2` or `curve25519-dalek`.
#![allow(unsafe_code)]

use std::array::from_fn;

use bytemuck::{bytes_of, cast};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use macro_rules_attribute::apply;
use num_bigint::BigUint;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha512};

use super::decompress::{
    BASE_POINT_X, NEGATED_BASE_POINT, append_hinted_points, append_points, decompress_points,
};
use super::field::{Element, Unreduced};
use super::hints::{compute_hints, expand_hints};
use super::msm::{self, Buckets};
use super::scalar::Multiplier;
use super::sha512::hash_parts;
use super::vector::Vector;
use crate::MISSING_HINT;
use crate::lanes::LANE_COUNT;
use crate::test_runner::Test;

macro_rules! list_tests {
    ($($name:ident,)*) => { &[$((stringify!($name), $name)),*] };
}

pub const TESTS: &[Test] = list_tests![
    field_operations_match_big_integers_and_respect_limb_bounds,
    product_limbs_stay_positive_when_every_low_half_is_most_negative,
    zero_and_parity_tests_canonicalize_values_around_the_modulus,
    scalar_multiplication_matches_big_integers,
    sha512_matches_the_library,
    decompression_accepts_the_same_encodings_as_the_library,
    a_claimed_root_of_either_sign_is_accepted_and_any_other_claim_is_replaced,
    a_hint_gives_both_coordinates_whatever_the_other_hints_are,
    multi_scalar_multiplication_matches_the_library_at_every_window_width,
];

/// Defines a test that runs with the kernel's target features and a seeded generator.
macro_rules! kernel_test {
    (fn $name:ident($rng:ident) $body:block) => {
        fn $name() {
            #[apply(vectorized)]
            fn run_test($rng: &mut StdRng) $body

            assert!(super::super::is_supported(), "the CPU lacks this kernel's target features");
            // SAFETY: the CPU has the target features.
            unsafe { run_test(&mut StdRng::seed_from_u64(215)) }
        }
    };
}

fn get_field_modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn get_group_order() -> BigUint {
    BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1u8
}

fn to_integer(words: &[Vector], lane: usize) -> BigUint {
    words.iter().rev().fold(BigUint::ZERO, |sum, word| (sum << 64) + word.as_lanes()[lane])
}

type RawLimbs = [[u64; LANE_COUNT]; 5];

const LIMB_MASK: u64 = (1 << 51) - 1;
const MAX_ELEMENT_EXCESS: u64 = 1 << 18;
const MAX_PRODUCT_EXCESS: u64 = (1 << 59) - (1 << 51);

fn to_residue(value: Unreduced, lane: usize) -> BigUint {
    let limbs: RawLimbs = cast(value);
    limbs.iter().rev().fold(BigUint::ZERO, |sum, limb| (sum << 51) + limb[lane])
        % get_field_modulus()
}

/// The most by which a limb of `value` exceeds [`LIMB_MASK`].
fn get_excess(value: Unreduced) -> u64 {
    let limbs: RawLimbs = cast(value);
    limbs.as_flattened().iter().max().unwrap().saturating_sub(LIMB_MASK)
}

/// Limbs that exceed [`LIMB_MASK`] by at most `excess`, most of them at a boundary. The product of 1 and a
/// limb near `2^50` has a low half at either end of its range.
fn draw_limbs(rng: &mut StdRng, excess: u64) -> RawLimbs {
    let maximum = LIMB_MASK.saturating_add(excess);
    from_fn(|_| {
        from_fn(|_| match rng.random_range(0..12) {
            0 => 0,
            1 => 1,
            2 => LIMB_MASK,
            3 => (1 << 50) - 1 + rng.random_range(0..3),
            4..10 => maximum,
            _ => rng.random_range(0..=maximum),
        })
    })
}

fn draw_words<const N: usize>(rng: &mut StdRng) -> [Vector; N] {
    let mut draw_word = || [0, u64::MAX, u64::MAX, rng.random()][rng.random_range(0..4)];
    from_fn(|_| Vector::from_lanes(from_fn(|_| draw_word())))
}

kernel_test! {
    fn field_operations_match_big_integers_and_respect_limb_bounds(rng) {
        let p = get_field_modulus();
        for _ in 0..2_000 {
            let [a, b]: [Element; 2] = from_fn(|_| cast(draw_limbs(rng, MAX_ELEMENT_EXCESS)));
            let [c, d]: [Unreduced; 2] = from_fn(|_| cast(draw_limbs(rng, MAX_PRODUCT_EXCESS)));
            let wide: Unreduced = cast(draw_limbs(rng, u64::MAX));
            assert!(get_excess(a * b) <= MAX_PRODUCT_EXCESS);
            assert!(get_excess(a.square()) <= MAX_PRODUCT_EXCESS);
            assert!(get_excess(wide.reduce().widen()) <= MAX_ELEMENT_EXCESS);
            for lane in 0..LANE_COUNT {
                let evaluate = |value| to_residue(value, lane);
                assert_eq!(evaluate(a * b), evaluate(a.widen()) * evaluate(b.widen()) % &p);
                assert_eq!(evaluate(a.square()), evaluate(a.widen()).pow(2) % &p);
                assert_eq!(evaluate(c + d), (evaluate(c) + evaluate(d)) % &p);
                assert_eq!(evaluate(c - d), (evaluate(c) + &p - evaluate(d)) % &p);
                assert_eq!(evaluate(c - d - d - d - d), (evaluate(c) + (&p - evaluate(d)) * 4u8) % &p);
                assert_eq!(evaluate(wide.reduce().widen()), evaluate(wide));
                assert_eq!(a.test_odd() >> lane & 1 == 1, evaluate(a.widen()).bit(0));
            }
        }
    }
}

kernel_test! {
    fn product_limbs_stay_positive_when_every_low_half_is_most_negative(_rng) {
        // Each term is 2^50 + 1, which rounds up to 2^51.
        let [a, b] = [1, (1 << 50) + 1].map(|limb| Element::from_radix_51([Vector::splat(limb); 5]));
        let expected = to_residue(a.widen(), 0) * to_residue(b.widen(), 0) % get_field_modulus();
        assert_eq!(to_residue(a * b, 0), expected);
        assert!(get_excess(a * b) <= MAX_PRODUCT_EXCESS);
    }
}

kernel_test! {
    fn zero_and_parity_tests_canonicalize_values_around_the_modulus(_rng) {
        // Lane i holds p - 3 + i.
        let mut limbs = [Vector::splat((1 << 51) - 1); 5];
        limbs[0] = Vector::from_lanes(from_fn(|lane| (1 << 51) - 22 + lane as u64));
        assert_eq!(Element::from_radix_51(limbs).test_zero(), 0b0000_1000);
        assert_eq!(Element::from_radix_51(limbs).test_odd(), 0b0101_0010);
        assert_eq!(Element::ZERO.test_zero(), 0xff);
    }
}

kernel_test! {
    fn scalar_multiplication_matches_big_integers(rng) {
        let order = get_group_order();
        for _ in 0..2_000 {
            let (factor, words) = (draw_words::<2>(rng), draw_words::<8>(rng));
            let product = Multiplier::new(factor).multiply(&words);
            for lane in 0..LANE_COUNT {
                let actual = to_integer(&product, lane);
                let expected = to_integer(&factor, lane) * to_integer(&words, lane);
                assert!(actual.bits() <= 254);
                assert_eq!(actual % &order, expected % &order);
            }
        }
    }
}

kernel_test! {
    fn sha512_matches_the_library(rng) {
        let words: [Vector; 12] = from_fn(|_| Vector::from_lanes(rng.random()));
        let digests = hash_parts::<3>(&cast(words));
        for lane in 0..LANE_COUNT {
            let message = words.map(|word| word.as_lanes()[lane]);
            let digest = digests.map(|word| word.as_lanes()[lane]);
            assert_eq!(bytes_of(&digest), Sha512::digest(bytes_of(&message)).as_slice());
        }
    }
}

kernel_test! {
    fn decompression_accepts_the_same_encodings_as_the_library(rng) {
        for count in 1..=70 {
            let encodings: Vec<[u8; 32]> = rng.random_iter().take(count).collect();
            let mut masks = Vec::new();
            decompress_points(&encodings, &mut |_, decoded| masks.push(decoded));
            let expected: Vec<_> = encodings
                .iter()
                .map(|encoding| CompressedEdwardsY(*encoding).decompress().is_some())
                .collect();
            let actual: Vec<_> = (0..count).map(|i| masks[i / 8] >> (i % 8) & 1 == 1).collect();
            assert_eq!(actual, expected);
            assert_eq!(append_points(&encodings, &mut Vec::new()), !expected.contains(&false));
            // The second pass checks the claims that the first one wrote.
            let mut claims = vec![[0; 32]; count];
            for _ in 0..2 {
                let all_decoded = append_hinted_points(&encodings, &mut claims, &mut Vec::new());
                assert_eq!(all_decoded, !expected.contains(&false));
            }
        }
    }
}

kernel_test! {
    fn a_claimed_root_of_either_sign_is_accepted_and_any_other_claim_is_replaced(rng) {
        let modulus = (BigUint::from(1u8) << 255) - 19u8;
        let negate = |x: &[u8; 32]| {
            let mut bytes = BigUint::to_bytes_le(&(&modulus - BigUint::from_bytes_le(x)));
            bytes.resize(32, 0);
            <[u8; 32]>::try_from(bytes).unwrap()
        };
        for count in 1..=40 {
            let mut encodings = vec![NEGATED_BASE_POINT];
            let scalars = rng.random_iter::<u128>().take(count).map(Scalar::from);
            encodings.extend(scalars.map(|scalar| EdwardsPoint::mul_base(&scalar).compress().0));
            let mut roots = vec![[0; 32]; encodings.len()];
            assert!(append_hinted_points(&encodings, &mut roots, &mut Vec::new()));
            assert_eq!(negate(&roots[0]), BASE_POINT_X);

            // A square root would restore the sign, so only the group with the wrong claim took one.
            let mut claims: Vec<_> = roots.iter().map(negate).collect();
            let wrong_index = rng.random_range(0..claims.len());
            let wrong_group = wrong_index / LANE_COUNT;
            let expected: Vec<_> = (0..claims.len())
                .map(|i| if i / LANE_COUNT == wrong_group { roots[i] } else { claims[i] })
                .collect();
            claims[wrong_index][rng.random_range(0..31)] ^= 1;
            assert!(append_hinted_points(&encodings, &mut claims, &mut Vec::new()));
            assert_eq!(claims, expected);
        }
    }
}

kernel_test! {
    fn a_hint_gives_both_coordinates_whatever_the_other_hints_are(rng) {
        let mut modulus = [0xff; 32];
        (modulus[0], modulus[31]) = (0xed, 0x7f);
        for count in 1..=40 {
            let scalars = rng.random_iter::<u128>().take(2 * count).map(Scalar::from);
            let encodings =
                Vec::from_iter(scalars.map(|scalar| EdwardsPoint::mul_base(&scalar).compress().0));
            let mut roots = vec![[0; 32]; 2 * count];
            assert!(append_hinted_points(&encodings, &mut roots, &mut Vec::new()));
            let (mut hints, other_index) = (vec![MISSING_HINT; count], rng.random_range(0..count));
            compute_hints(&roots[..count], &roots[count..], &mut hints);

            for other_hint in [hints[other_index], rng.random(), modulus, MISSING_HINT] {
                let is_correct = std::mem::replace(&mut hints[other_index], other_hint) == other_hint;
                let mut claims = vec![[0; 32]; 2 * count];
                let (key_claims, commitment_claims) = claims.split_at_mut(count);
                let (keys, commitments) = encodings.split_at(count);
                expand_hints(&hints, keys, commitments, key_claims, commitment_claims);
                for (position, index) in (0..count).chain(0..count).enumerate() {
                    let is_skipped = hints[index - index % LANE_COUNT] == MISSING_HINT;
                    let expected = !is_skipped && (is_correct || index != other_index);
                    assert_eq!(claims[position] == roots[position], expected, "{position} of {count}");
                }
            }
        }
    }
}

/// Scalars whose digits reach the extremes of each window width, and random ones.
fn draw_scalar(rng: &mut StdRng) -> i128 {
    let pieces = [0x0000, 0xffff, 0x8000, 0x7fff, 0x8080, 0x7f7f, 0x8210, 0x8888, 0x7777u16];
    match rng.random_range(0..8) {
        0 => [0, 1, -1, i128::MIN, i128::MAX][rng.random_range(0..5)],
        1..4 => cast(from_fn::<_, 8, _>(|_| pieces[rng.random_range(0..pieces.len())])),
        _ => rng.random(),
    }
}

kernel_test! {
    fn multi_scalar_multiplication_matches_the_library_at_every_window_width(rng) {
        let mut buckets = Buckets::default();
        for term_count in [0, 1, 7, 8, 9, 40, 200, 700] {
            let (mut encodings, mut scalars, mut sum) = (vec![], vec![], EdwardsPoint::default());
            for index in 0..term_count {
                let point = EdwardsPoint::mul_base(&Scalar::from(rng.random::<u128>()));
                let point = point + EIGHT_TORSION[index % 8];
                let scalar = draw_scalar(rng);
                let multiple = point * Scalar::from(scalar.unsigned_abs());
                sum += if scalar < 0 { -multiple } else { multiple };
                encodings.push(point.compress().0);
                scalars.push(scalar);
            }
            encodings.push(sum.compress().0);
            let mut points = Vec::new();
            assert!(append_points(&encodings, &mut points));
            for (last_scalar, expected) in [(-1, true), (1, term_count == 0)] {
                let scalars = [&scalars[..], &[last_scalar]].concat();
                let actual = msm::is_small_order(&[msm::multiply(&points, &scalars, &mut buckets)]);
                assert_eq!(actual, expected, "{term_count} terms, last scalar {last_scalar}");
            }
        }
    }
}
