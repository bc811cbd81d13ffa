//! Definitions that do not depend on the instruction set.

pub const LANE_COUNT: usize = 8;

/// One bit per lane; bit 0 is lane 0.
pub type Mask = u8;

/// The mask that selects every lane.
pub const ALL_LANES: Mask = Mask::MAX;

/// Builds an array by evaluating `$element` for each listed index. Unlike `array::from_fn` it has
/// no closure, which would be compiled without the caller's target features.
macro_rules! unroll {
    ($index:ident in [$($value:literal),+] => $element:expr) => {
        [$({ let $index: usize = $value; $element }),+]
    };
}
pub(crate) use unroll;

/// Four words of one lane.
pub type Row = [u64; 4];

/// Builds the five limbs of a value from an expression in the limb index.
macro_rules! limbs {
    ($index:ident => $limb:expr) => { $crate::lanes::unroll!($index in [0, 1, 2, 3, 4] => $limb) };
}
pub(crate) use limbs;

/// Evaluates an expression of intrinsics that access registers only.
macro_rules! intrinsic {
    ($expression:expr) => {
        // SAFETY: the CPU has the required features; see the crate documentation.
        unsafe { $expression }
    };
}

pub(crate) use intrinsic;
