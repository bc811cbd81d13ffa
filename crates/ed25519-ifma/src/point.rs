//! The group law of `-x^2 + y^2 = 1 + d x^2 y^2`, on eight independent points at once.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson, "Twisted Edwards Curves Revisited",
//! with their variable names. They are complete: no input on the curve is a special case.

use crate::field::{self, Element, Unreduced, limbs};
use crate::simd::{LANE_COUNT, Mask, Row, Vector, transpose_columns, transpose_rows, unroll};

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
#[derive(Clone, Copy)]
pub struct AffinePoint {
    y_plus_x: Element,
    y_minus_x: Element,
    /// `2 * d * x * y`.
    scaled_t: Element,
}

/// One lane of a [`Point`] in contiguous memory: for each limb index, the limbs of x, y, z and t.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub struct PackedPoint([Row; 5]);

impl PackedPoint {
    pub const IDENTITY: Self = Self([[0, 1, 1, 0], [0; 4], [0; 4], [0; 4], [0; 4]]);
}

impl AffinePoint {
    #[inline(always)]
    pub fn new(x: Element, y: Element) -> Self {
        Self {
            y_plus_x: (y.widen() + x.widen()).reduce(),
            y_minus_x: (y.widen() - x.widen()).reduce(),
            scaled_t: ((x * y).reduce() * Element::DOUBLE_D).reduce(),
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

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn to_extended(self) -> Point {
        Point::IDENTITY.add_affine(&self, 0)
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
        // Negating `other` exchanges y + x with y - x and negates `c`, which exchanges `f` with `g`.
        let a = (self.y - self.x).reduce() * other.y_minus_x.blend(negative, other.y_plus_x);
        let b = (self.y + self.x).reduce() * other.y_plus_x.blend(negative, other.y_minus_x);
        let c = self.t.reduce() * other.scaled_t;
        let d = self.z + self.z;
        let (f, g) = (d - c, d + c);
        Self::from_factors(b - a, f.blend(negative, g), g.blend(negative, f), b + a)
    }

    /// 9 multiplications.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&self, other: &Self) -> Self {
        let t_product = (self.t.reduce() * other.t.reduce()).reduce();
        let a = (self.y - self.x).reduce() * (other.y - other.x).reduce();
        let b = (self.y + self.x).reduce() * (other.y + other.x).reduce();
        let d = (self.z + self.z).reduce() * other.z.reduce();
        let c = t_product * Element::DOUBLE_D;
        Self::from_factors(b - a, d - c, d + c, b + a)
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
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by_power_of_two(&self, exponent: u64) -> Self {
        let mut point = *self;
        for _ in 1..exponent {
            // Only the last doubling has to compute `t`.
            point = Self { t: point.t, ..point.double() };
        }
        point.double()
    }

    /// The lanes whose order divides the cofactor, 8.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn test_small_order(&self) -> Mask {
        let Self { x, y, z, .. } = self.multiply_by_power_of_two(3);
        x.reduce().test_zero() & (y - z).reduce().test_zero()
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn to_affine(self) -> AffinePoint {
        let z_inverse = field::invert(self.z.reduce());
        let (x, y) = (self.x.reduce() * z_inverse, self.y.reduce() * z_inverse);
        AffinePoint::new(x.reduce(), y.reduce())
    }

    /// Negates the lanes in `mask`.
    #[inline(always)]
    pub fn negate_lanes(&self, mask: Mask) -> Self {
        Self { x: self.x.negate_lanes(mask).widen(), t: self.t.negate_lanes(mask).widen(), ..*self }
    }

    /// Takes the lanes in `mask` from `other`, and the rest from `self`.
    #[inline(always)]
    pub fn blend(&self, mask: Mask, other: &Self) -> Self {
        Self {
            x: self.x.blend(mask, other.x),
            y: self.y.blend(mask, other.y),
            z: self.z.blend(mask, other.z),
            t: self.t.blend(mask, other.t),
        }
    }

    /// Sets lane `i` to lane `indices[i]` of `self`.
    #[inline(always)]
    pub fn permute(&self, indices: Vector) -> Self {
        Self {
            x: self.x.permute(indices),
            y: self.y.permute(indices),
            z: self.z.permute(indices),
            t: self.t.permute(indices),
        }
    }

    /// Loads lane `i` from `points[indices[i]]`.
    #[inline(always)]
    pub fn gather(points: &[PackedPoint], indices: &[usize; LANE_COUNT]) -> Self {
        let limbs = limbs!(i => transpose_rows(
            unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] => points[indices[lane]].0[i])
        ));
        let [x, y, z, t] = unroll!(j in [0, 1, 2, 3] => Unreduced(limbs!(i => limbs[i][j])));
        Self { x, y, z, t }
    }

    /// Stores lane `i` to `points[indices[i]]`.
    #[inline(always)]
    pub fn scatter(&self, points: &mut [PackedPoint], indices: &[usize; LANE_COUNT]) {
        let Self { x, y, z, t } = self;
        let rows = limbs!(i => transpose_columns([x.0[i], y.0[i], z.0[i], t.0[i]]));
        unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] => {
            points[indices[lane]] = PackedPoint(limbs!(i => rows[i][lane]));
        });
    }
}
