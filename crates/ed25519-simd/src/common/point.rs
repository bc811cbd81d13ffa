//! The group law of `-x^2 + y^2 = 1 + d x^2 y^2`, on eight independent points at once.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson, "Twisted Edwards Curves Revisited",
//! with their variable names. They are complete: no input on the curve is a special case.

use bytemuck::{Pod, Zeroable, cast, cast_mut, cast_ref};
use macro_rules_attribute::apply;

use super::field::{Element, PackedPoint, Unreduced};
use super::vector::Vector;
use crate::lanes::{LANE_COUNT, Mask, unroll};

/// Eight points in extended coordinates: `(x / z, y / z)` with `x * y = z * t`. Each coordinate
/// satisfies the limb bound of a product.
#[derive(Clone, Copy)]
pub struct Point {
    x: Unreduced,
    y: Unreduced,
    z: Unreduced,
    t: Unreduced,
}

/// Eight affine points, in the form that an addition consumes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct AffinePoint {
    y_plus_x: Element,
    y_minus_x: Element,
    /// `2 * d * x * y`.
    scaled_t: Element,
}

/// Eight projective points, in the form that an addition consumes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Addend {
    /// The affine form, multiplied by `z`.
    numerators: AffinePoint,
    double_z: Element,
}

impl AffinePoint {
    #[inline(always)]
    pub fn new(x: Element, y: Element) -> Self {
        Self::from_coordinates(x.widen(), y.widen(), x * y)
    }

    #[inline(always)]
    fn from_coordinates(x: Unreduced, y: Unreduced, t: Unreduced) -> Self {
        Self {
            y_plus_x: (y + x).reduce(),
            y_minus_x: (y - x).reduce(),
            scaled_t: (t.reduce() * Element::DOUBLE_D).reduce(),
        }
    }

    /// Copies the point in `lane` to all lanes.
    #[inline(always)]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        Self {
            y_plus_x: self.y_plus_x.broadcast_lane(lane),
            y_minus_x: self.y_minus_x.broadcast_lane(lane),
            scaled_t: self.scaled_t.broadcast_lane(lane),
        }
    }

    #[apply(vectorized)]
    pub fn to_extended(self) -> Point {
        Point::IDENTITY.add_affine(&self, 0)
    }
}

impl Addend {
    pub const IDENTITY: Self = Self {
        numerators: AffinePoint {
            y_plus_x: Element::ONE,
            y_minus_x: Element::ONE,
            scaled_t: Element::ZERO,
        },
        double_z: Element::TWO,
    };

    /// Takes the lanes in `mask` from `other`, and the rest from `self`.
    #[inline(always)]
    pub fn blend(self, mask: Mask, other: &Self) -> Self {
        let (own, other): ([Element; 4], &[Element; 4]) = (cast(self), cast_ref(other));
        cast(unroll!(i in [0, 1, 2, 3] => own[i].blend(mask, other[i])))
    }

    /// Sets lane `i` to lane `indices[i] % 8` of `self`.
    #[inline(always)]
    pub fn permute(self, indices: Vector) -> Self {
        let coordinates: [Element; 4] = cast(self);
        cast(unroll!(i in [0, 1, 2, 3] => coordinates[i].permute(indices)))
    }

    /// Exchanges lane `i` of `addends[j]` with lane `j` of `addends[i]`, for all `i` and `j`.
    #[apply(vectorized)]
    pub fn transpose(addends: &mut [Self; LANE_COUNT]) {
        let addends: &mut [[Element; 4]; LANE_COUNT] = cast_mut(addends);
        for index in 0..4 {
            Element::transpose(addends.each_mut().map(|coordinates| &mut coordinates[index]));
        }
    }
}

impl Point {
    pub const IDENTITY: Self = Self {
        x: Element::ZERO.widen(),
        y: Element::ONE.widen(),
        z: Element::ONE.widen(),
        t: Element::ZERO.widen(),
    };

    /// The last step of every formula.
    #[inline(always)]
    fn from_factors(e: Unreduced, f: Unreduced, g: Unreduced, h: Unreduced) -> Self {
        let (e, f, g, h) = (e.reduce(), f.reduce(), g.reduce(), h.reduce());
        Self { x: e * f, y: g * h, z: f * g, t: e * h }
    }

    /// Subtracts `other` in the lanes of `negative`, and adds it in the rest: 7 multiplications.
    #[inline(always)]
    pub fn add_affine(&self, other: &AffinePoint, negative: Mask) -> Self {
        self.add_numerators(other, self.z + self.z, negative)
    }

    /// Like [`Point::add_affine`], with 8 multiplications.
    #[apply(vectorized)]
    pub fn add_signed(&mut self, other: &Addend, negative: Mask) {
        *self = self.add_numerators(&other.numerators, self.z.reduce() * other.double_z, negative);
    }

    /// 9 multiplications.
    #[apply(vectorized)]
    pub fn add(mut self, other: &Self) -> Self {
        self.add_signed(&other.to_addend(), 0);
        self
    }

    /// `d` is twice the product of the two `z` coordinates.
    #[inline(always)]
    fn add_numerators(&self, other: &AffinePoint, d: Unreduced, negative: Mask) -> Self {
        // Negating `other` exchanges y + x with y - x and negates `c`, which exchanges `f` with `g`.
        let a = (self.y - self.x).reduce() * other.y_minus_x.blend(negative, other.y_plus_x);
        let b = (self.y + self.x).reduce() * other.y_plus_x.blend(negative, other.y_minus_x);
        let c = self.t.reduce() * other.scaled_t;
        let (f, g) = (d - c, d + c);
        Self::from_factors(b - a, f.blend(negative, g), g.blend(negative, f), b + a)
    }

    #[inline(always)]
    pub fn to_addend(self) -> Addend {
        let numerators = AffinePoint::from_coordinates(self.x, self.y, self.t);
        Addend { numerators, double_z: (self.z + self.z).reduce() }
    }

    /// 4 squarings and 4 multiplications. It does not read `t`.
    #[inline(always)]
    fn double(&self) -> Self {
        let (a, b) = (self.x.reduce().square(), self.y.reduce().square());
        let z_squared = self.z.reduce().square();
        let (g, h) = (a - b, a + b);
        let e = h - (self.x + self.y).reduce().square();
        Self::from_factors(e, z_squared + z_squared + g, g, h)
    }

    /// Multiplies by `2^exponent`, for an `exponent` of at least 1.
    #[apply(vectorized)]
    pub fn multiply_by_power_of_two(&self, exponent: u64) -> Self {
        let mut point = *self;
        for _ in 1..exponent {
            // Only the last doubling has to compute `t`.
            point = Self { t: point.t, ..point.double() };
        }
        point.double()
    }

    /// Returns lane 0 multiplied by `2^exponent`, in every lane.
    ///
    /// The lanes hold the four coordinates of that one point meanwhile, so a doubling takes one
    /// squaring and one multiplication.
    #[apply(vectorized)]
    pub fn multiply_first_lane_by_power_of_two(&self, exponent: u64) -> Self {
        #[inline(always)]
        fn select(value: Unreduced, [a, b, c, d]: [u64; 4]) -> Unreduced {
            value.permute(Vector::from_lanes([a, b, c, d, a, b, c, d]))
        }
        let zero = Element::ZERO.widen();
        let Self { x, y, z, t } = self.broadcast_lane(0);
        let mut point = x.blend(0b0010, y).blend(0b0100, z).blend(0b1000, t);
        for _ in 0..exponent {
            let inputs = select(point, [0, 1, 2, 0]) + zero.blend(0b1000, select(point, [1; 4]));
            // a = x^2, b = y^2, z^2 and s = (x + y)^2.
            let squares = inputs.reduce().square();
            // (e, f, g, h) = (a, a, a, a) + (b, 2 z^2, 0, b) - (s, b, b, 0).
            let addends = select(squares.blend(0b0100, squares + squares), [1, 2, 0, 1]);
            let factors = select(squares, [0; 4]) + addends.blend(0b0100, zero)
                - select(squares, [3, 1, 1, 0]).blend(0b1000, zero);
            point = select(factors, [0, 2, 1, 0]).reduce() * select(factors, [1, 3, 2, 3]).reduce();
        }
        let [x, y, z, t] = unroll!(lane in [0, 1, 2, 3] => select(point, [lane as u64; 4]));
        Self { x, y, z, t }
    }

    /// The lanes whose order divides the cofactor, 8.
    #[apply(vectorized)]
    pub fn test_small_order(&self) -> Mask {
        let Self { x, y, z, .. } = self.multiply_by_power_of_two(3);
        x.reduce().test_zero() & (y - z).reduce().test_zero()
    }

    /// Returns the points multiplied by 1 to 8.
    #[apply(vectorized)]
    pub fn compute_multiples(&self) -> [Addend; 8] {
        let mut multiples = [self.to_addend(); 8];
        let mut multiple = *self;
        for index in 1..multiples.len() {
            multiple.add_signed(&multiples[0], 0);
            multiples[index] = multiple.to_addend();
        }
        multiples
    }

    /// Copies the point in `lane` to all lanes.
    #[inline(always)]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let indices = Vector::splat(lane as u64);
        let Self { x, y, z, t } = self;
        let [x, y, z, t] = unroll!(i in [0, 1, 2, 3] => [x, y, z, t][i].permute(indices));
        Self { x, y, z, t }
    }

    /// Returns the canonical encodings of `points`, with one inversion for all of them.
    #[cfg(feature = "disposable-keys")]
    #[apply(vectorized)]
    pub fn encode_all(points: &[Self]) -> Vec<[[u8; 32]; LANE_COUNT]> {
        use super::{element::raise_to_p_minus_5_over_8, vector::transpose_columns};

        let (mut product, mut prefix_products) = (Element::ONE, Vec::with_capacity(points.len()));
        for point in points {
            prefix_products.push(product);
            product = (product * point.z.reduce()).reduce();
        }
        // The inverse is the power p - 2 = 8 * (p - 5) / 8 + 3.
        let [mut inverse] = raise_to_p_minus_5_over_8(&[product]);
        for factor in [Element::ONE, product, product] {
            inverse = (inverse.square().reduce() * factor).reduce();
        }
        let mut encodings = vec![[[0; 32]; LANE_COUNT]; points.len()];
        for (index, point) in points.iter().enumerate().rev() {
            let z_inverse = (inverse * prefix_products[index]).reduce();
            inverse = (inverse * point.z.reduce()).reduce();
            let odd_x = (point.x.reduce() * z_inverse).reduce().test_odd();
            let mut words = (point.y.reduce() * z_inverse).reduce().to_words();
            words[3] = words[3].blend(odd_x, words[3] | 1 << 63);
            encodings[index] = cast(transpose_columns(words));
        }
        encodings
    }

    /// Loads lane `i` from `points[indices[i]]`.
    #[inline(always)]
    pub fn gather(points: &[PackedPoint], indices: &Vector) -> Self {
        let [x, y, z, t] = PackedPoint::gather(points, indices);
        Self { x, y, z, t }
    }

    /// Stores lane `i` to `points[indices[i]]`.
    #[inline(always)]
    pub fn scatter(&self, points: &mut [PackedPoint], indices: &Vector) {
        PackedPoint::scatter([self.x, self.y, self.z, self.t], points, indices);
    }
}
