//! Point decoding by the rules of ZIP 215.
//!
//! An encoding is `y` in bits 0..255 and the parity of `x` in bit 255. Unlike RFC 8032, ZIP 215
//! accepts `y >= p`, and a set parity bit with `x = 0`.

use macro_rules_attribute::apply;

use super::element::raise_to_p_minus_5_over_8;
use super::field::Element;
use super::point::AffinePoint;
use super::words::load_words;
use crate::lanes::{ALL_LANES, LANE_COUNT, Mask};

/// The encoding of `-B`, the negated base point.
pub const NEGATED_BASE_POINT: [u8; 32] = {
    let mut encoding = [0x66; 32];
    (encoding[0], encoding[31]) = (0x58, 0xe6);
    encoding
};

/// The number of exponentiations that are interleaved.
const CHAIN_COUNT: usize = 4;

/// Decodes `encodings` and passes each group of eight points to `consume`, with the mask of the
/// lanes that decoded. The other lanes are unspecified. Lanes past the end repeat the last point.
#[apply(vectorized)]
pub fn decompress_points(encodings: &[[u8; 32]], consume: &mut dyn FnMut(AffinePoint, Mask)) {
    for chunk in encodings.chunks(CHAIN_COUNT * LANE_COUNT) {
        match chunk.len().div_ceil(LANE_COUNT) {
            1 => decompress_groups::<1>(chunk, consume),
            2 => decompress_groups::<2>(chunk, consume),
            3 => decompress_groups::<3>(chunk, consume),
            _ => decompress_groups::<CHAIN_COUNT>(chunk, consume),
        }
    }
}

/// Appends the decoded `encodings` to `points`, and returns whether all of them decoded.
#[apply(vectorized)]
pub fn append_points(encodings: &[[u8; 32]], points: &mut Vec<AffinePoint>) -> bool {
    let mut all_decoded = true;
    decompress_points(encodings, &mut |point, decoded| {
        points.push(point);
        all_decoded &= decoded == ALL_LANES;
    });
    all_decoded
}

/// The curve equation solved for x: `x^2 = u / v`.
#[derive(Clone, Copy)]
struct Equation {
    y: Element,
    u: Element,
    /// Never zero, because `-1 / d` is not a square.
    v: Element,
    odd_x: Mask,
}

#[apply(vectorized)]
fn decompress_groups<const N: usize>(
    encodings: &[[u8; 32]],
    consume: &mut dyn FnMut(AffinePoint, Mask),
) {
    let mut equations = [Equation::EMPTY; N];
    let mut products = [Element::ZERO; N];
    for (index, group) in encodings.chunks(LANE_COUNT).enumerate() {
        equations[index] = Equation::new(group);
        products[index] = (equations[index].u * equations[index].v).reduce();
    }
    for (equation, power) in equations.iter().zip(&raise_to_p_minus_5_over_8(&products)) {
        let (point, decoded) = equation.solve(power);
        consume(point, decoded);
    }
}

impl Equation {
    const EMPTY: Self = Self { y: Element::ZERO, u: Element::ZERO, v: Element::ZERO, odd_x: 0 };

    #[apply(vectorized)]
    fn new(encodings: &[[u8; 32]]) -> Self {
        let words = load_words(encodings, |encoding| encoding);
        let y = Element::from_words(&words);
        let y_squared = y.square();
        Self {
            y,
            u: (y_squared - Element::ONE.widen()).reduce(),
            v: (y_squared.reduce() * Element::D + Element::ONE.widen()).reduce(),
            odd_x: words[3].test_bits(1 << 63),
        }
    }

    /// Given `power = (u * v)^((p - 5) / 8)`, returns the points and the lanes that have one.
    #[apply(vectorized)]
    fn solve(&self, power: &Element) -> (AffinePoint, Mask) {
        // v * candidate^2 = u * (u * v)^((p - 1) / 4), which is u or -u exactly if u / v is a square.
        let candidate = (self.u * *power).reduce();
        let check = self.v * candidate.square().reduce();
        let is_root = (check - self.u.widen()).reduce().test_zero();
        let is_root_of_negation = (check + self.u.widen()).reduce().test_zero();
        let x = (candidate * Element::SQRT_MINUS_ONE).reduce().blend(is_root, candidate);
        let x = x.widen().negate_lanes(x.test_odd() ^ self.odd_x);
        (AffinePoint::new(x, self.y), is_root | is_root_of_negation)
    }
}
