//! Point decoding by the rules of ZIP 215.
//!
//! An encoding is `y` in bits 0..255 and the parity of `x` in bit 255. Unlike RFC 8032, ZIP 215
//! accepts `y >= p`, and a set parity bit with `x = 0`.
//!
//! The curve equation determines `x` up to its sign, and the parity bit selects the sign. Any root
//! therefore yields the same point, whether it was computed here or supplied as a hint.

use bytemuck::Zeroable;
use macro_rules_attribute::apply;

use super::element::raise_to_p_minus_5_over_8;
use super::field::Element;
use super::point::AffinePoint;
use super::words::{load_words, store_words};
use crate::lanes::{ALL_LANES, LANE_COUNT, Mask};

/// The encoding of `-B`, the negated base point.
pub const NEGATED_BASE_POINT: [u8; 32] = {
    let mut encoding = [0x66; 32];
    (encoding[0], encoding[31]) = (0x58, 0xe6);
    encoding
};

/// The x-coordinate of `B`, which is a hint for `-B` too.
pub const BASE_POINT_X: [u8; 32] = [
    0x1a, 0xd5, 0x25, 0x8f, 0x60, 0x2d, 0x56, 0xc9, 0xb2, 0xa7, 0x25, 0x95, 0x60, 0xc7, 0x2c, 0x69,
    0x5c, 0xdc, 0xd6, 0xfd, 0x31, 0xe2, 0xa4, 0xc0, 0xfe, 0x53, 0x6e, 0xcd, 0xd3, 0x36, 0x69, 0x21,
];

/// The number of exponentiations that are interleaved.
const CHAIN_COUNT: usize = 4;

/// Decodes `encodings` and passes each group of eight points to `consume`, with the mask of the
/// lanes that decoded. The other lanes are unspecified. Lanes past the end repeat the last point.
#[apply(vectorized)]
pub fn decompress_points(encodings: &[[u8; 32]], consume: &mut dyn FnMut(AffinePoint, Mask)) {
    solve_equations(encodings, &mut |x, y, decoded| consume(AffinePoint::new(x, y), decoded));
}

/// [`decompress_points`], with each group of points as its `x` and `y`.
#[apply(vectorized)]
fn solve_equations(encodings: &[[u8; 32]], consume: &mut dyn FnMut(Element, Element, Mask)) {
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

/// Returns whether all `encodings` decode.
#[apply(vectorized)]
pub fn are_points(encodings: &[[u8; 32]]) -> bool {
    let mut all_decoded = true;
    solve_equations(encodings, &mut |_, _, decoded| all_decoded &= decoded == ALL_LANES);
    all_decoded
}

/// [`append_points`] with a claimed x-coordinate for each encoding. A group of eight whose claims
/// are all roots takes no square root. Any other is decoded as usual, and its claims are replaced.
#[apply(vectorized)]
pub fn append_hinted_points(
    encodings: &[[u8; 32]],
    coordinates: &mut [[u8; 32]],
    points: &mut Vec<AffinePoint>,
) -> bool {
    // Only the last group can be partial, so the groups keep their boundaries in this list.
    let mut unsolved_encodings = Vec::new();
    let mut unsolved_groups = Vec::new();
    for (group, claims) in encodings.chunks(LANE_COUNT).zip(coordinates.chunks_mut(LANE_COUNT)) {
        // A missing hint is zero, and not worth a check.
        let point = if claims[0] == [0; 32] { None } else { check_claims(group, claims) };
        if point.is_none() {
            unsolved_encodings.extend_from_slice(group);
            unsolved_groups.push((points.len(), claims));
        }
        points.push(point.unwrap_or_else(AffinePoint::zeroed));
    }
    let (mut unsolved_groups, mut all_decoded) = (unsolved_groups.into_iter(), true);
    solve_equations(&unsolved_encodings, &mut |x, y, decoded| {
        let (index, claims) = unsolved_groups.next().expect("each group has one solution");
        store_words(x.to_words(), claims);
        points[index] = AffinePoint::new(x, y);
        all_decoded &= decoded == ALL_LANES;
    });
    all_decoded
}

/// Returns the points of 1 to 8 `encodings` if the low 255 bits of each claim are a root.
#[apply(vectorized)]
fn check_claims(encodings: &[[u8; 32]], claims: &[[u8; 32]]) -> Option<AffinePoint> {
    let equation = Equation::new(encodings);
    let x = Element::from_words(&load_words(claims, |claim| claim));
    let is_root = (equation.v * x.square().reduce() - equation.u.widen()).reduce().test_zero();
    if is_root != ALL_LANES {
        return None;
    }
    Some(AffinePoint::new(equation.select_sign(x), equation.y))
}

/// The curve equation solved for x: `x^2 = u / v`.
#[derive(Clone, Copy)]
pub struct Equation {
    y: Element,
    pub u: Element,
    /// Never zero, because `-1 / d` is not a square.
    pub v: Element,
    odd_x: Mask,
}

#[apply(vectorized)]
fn decompress_groups<const N: usize>(
    encodings: &[[u8; 32]],
    consume: &mut dyn FnMut(Element, Element, Mask),
) {
    let mut equations = [Equation::EMPTY; N];
    let mut products = [Element::ZERO; N];
    for (index, group) in encodings.chunks(LANE_COUNT).enumerate() {
        equations[index] = Equation::new(group);
        products[index] = (equations[index].u * equations[index].v).reduce();
    }
    for (equation, power) in equations.iter().zip(&raise_to_p_minus_5_over_8(&products)) {
        let (x, decoded) = equation.solve(power);
        consume(x, equation.y, decoded);
    }
}

impl Equation {
    const EMPTY: Self = Self { y: Element::ZERO, u: Element::ZERO, v: Element::ZERO, odd_x: 0 };

    #[apply(vectorized)]
    pub fn new(encodings: &[[u8; 32]]) -> Self {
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

    /// Given `power = (u * v)^((p - 5) / 8)`, returns `x` and the lanes that have one.
    #[apply(vectorized)]
    fn solve(&self, power: &Element) -> (Element, Mask) {
        // v * candidate^2 = u * (u * v)^((p - 1) / 4), which is u or -u exactly if u / v is a square.
        let candidate = (self.u * *power).reduce();
        let check = self.v * candidate.square().reduce();
        let is_root = (check - self.u.widen()).reduce().test_zero();
        let is_root_of_negation = (check + self.u.widen()).reduce().test_zero();
        let x = (candidate * Element::SQRT_MINUS_ONE).reduce().blend(is_root, candidate);
        (self.select_sign(x), is_root | is_root_of_negation)
    }

    /// Returns `root` or its negation, whichever has the encoded parity. Zero stays zero.
    #[inline(always)]
    fn select_sign(&self, root: Element) -> Element {
        root.widen().negate_lanes(root.test_odd() ^ self.odd_x)
    }
}
