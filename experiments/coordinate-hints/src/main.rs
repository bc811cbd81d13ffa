//! Times three ways to turn an encoded point into the kernel's affine form: a square root, a check
//! of a supplied x-coordinate, and a lookup of x in a hash map. Everything after that stage of batch
//! verification is the same for all three. Run with `cargo run --release` on a CPU with AVX-512
//! IFMA; see `journal/signature-verification.md`.
#![allow(dead_code, reason = "the kernel's modules are included whole")]

/// The kernel's functions carry this attribute.
macro_rules! vectorized {
    ($($function:tt)*) => { #[target_feature(enable = "avx512ifma,avx512dq")] $($function)* };
}

#[path = "../../../crates/ed25519-simd/src/common/decompress.rs"]
mod decompress;
#[path = "../../../crates/ed25519-simd/src/common/element.rs"]
mod element;
#[path = "../../../crates/ed25519-simd/src/ifma/field.rs"]
mod field;
#[path = "../../../crates/ed25519-simd/src/lanes.rs"]
mod lanes;
#[path = "../../../crates/ed25519-simd/src/common/point.rs"]
mod point;
#[path = "../../../crates/ed25519-simd/src/ifma/vector.rs"]
mod vector;
#[path = "../../../crates/ed25519-simd/src/common/words.rs"]
mod words;

use std::hint::black_box;
use std::time::Instant;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use foldhash::HashMap;
use num_bigint::BigUint;

use field::Element;
use lanes::{ALL_LANES, LANE_COUNT};
use point::AffinePoint;
use words::load_words;

type Bytes = [u8; 32];

const BATCH_SIZE: usize = 1024;

fn main() {
    assert!(is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq"));
    // SAFETY: the CPU has the target features.
    unsafe { run_benchmarks() }
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn run_benchmarks() {
    let points = std::iter::successors(Some(ED25519_BASEPOINT_POINT), |point| Some(point + point));
    let encodings: Vec<Bytes> = points.take(BATCH_SIZE).map(|point| point.compress().0).collect();
    let hints: Vec<Bytes> = encodings.iter().map(compute_x).collect();

    report_time("square root", |_, points| assert!(decompress::append_points(&encodings, points)));
    report_time("checked hint", |_, points| assert!(check_hints(&encodings, &hints, points)));

    // The cache holds arbitrary bytes: the cost of a lookup does not depend on them.
    for key_count in [10_000, 1_000_000, 10_000_000] {
        let derive_key = |index: u64| -> Bytes { bytemuck::cast([index % key_count; 4]) };
        let cache: HashMap<_, _> = (0..key_count).map(|i| (derive_key(i), hints[0])).collect();
        report_time(&format!("cache of {key_count} keys, all hits"), |round, points| {
            let keys: Vec<_> =
                (round * BATCH_SIZE as u64..).take(BATCH_SIZE).map(derive_key).collect();
            let cached: Vec<Bytes> = keys.iter().map(|key| cache[key]).collect();
            for (keys, cached) in keys.chunks(LANE_COUNT).zip(cached.chunks(LANE_COUNT)) {
                let [x, y] =
                    [cached, keys].map(|bytes| Element::from_words(&load_words(bytes, |b| b)));
                points.push(AffinePoint::new(x, y));
            }
        });
    }
}

/// Prints the median time per point of `decode(round, points)`.
fn report_time(label: &str, decode: impl Fn(u64, &mut Vec<AffinePoint>)) {
    let mut points = Vec::new();
    let mut samples: Vec<_> = (0..901)
        .map(|round| {
            points.clear();
            let start = Instant::now();
            decode(round, &mut points);
            black_box(&points);
            start.elapsed()
        })
        .collect();
    samples.sort();
    let nanoseconds = samples[samples.len() / 2].as_secs_f64() * 1e9 / BATCH_SIZE as f64;
    println!("{label}: {nanoseconds:.1} ns per point");
}

/// Returns whether each hint has the encoded parity and satisfies the curve equation.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn check_hints(encodings: &[Bytes], hints: &[Bytes], points: &mut Vec<AffinePoint>) -> bool {
    let mut valid = ALL_LANES;
    for (encodings, hints) in encodings.chunks(LANE_COUNT).zip(hints.chunks(LANE_COUNT)) {
        let words = load_words(encodings, |bytes| bytes);
        let (x, y) =
            (Element::from_words(&load_words(hints, |bytes| bytes)), Element::from_words(&words));
        let scaled_product = (x * y).reduce().square().reduce() * Element::D;
        let residual = y.square() - x.square() - scaled_product - Element::ONE.widen();
        let wrong_parity = (x.test_odd() ^ words[3].test_bits(1 << 63)) & !x.test_zero();
        valid &= residual.reduce().test_zero() & !wrong_parity;
        points.push(AffinePoint::new(x, y));
    }
    valid == ALL_LANES
}

/// Solves the curve equation for x with big integers.
fn compute_x(encoding: &Bytes) -> Bytes {
    let p: BigUint = (BigUint::from(1u8) << 255) - 19u8;
    let mut y = BigUint::from_bytes_le(encoding);
    let is_odd = y.bit(255);
    y.set_bit(255, false);
    let d = (&p - 121_665u32) * BigUint::from(121_666u32).modinv(&p).unwrap();
    let x_squared = (&y * &y + &p - 1u8) * (d * &y * &y + 1u8).modinv(&p).unwrap() % &p;
    let mut x = x_squared.modpow(&((&p + 3u8) >> 3), &p);
    if &x * &x % &p != x_squared {
        x = x * BigUint::from(2u8).modpow(&((&p - 1u8) >> 2), &p) % &p;
    }
    let mut bytes = if x.bit(0) == is_odd { x } else { &p - x }.to_bytes_le();
    bytes.resize(32, 0);
    bytes.try_into().unwrap()
}
