//! The block layout and initial state that the batch hasher and its SIMD kernel share.

pub(crate) const LANE_COUNT: usize = 16;

#[rustfmt::skip]
pub(crate) const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

pub(crate) type Block = [u8; 64];
