//! The verifier for CPUs with AVX-512 IFMA (52-bit integer multiply-add).

mod multiply;
mod vector;

/// Compiles a function for this instruction set.
macro_rules! vectorized {
    ($($function:tt)*) => { #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512ifma")] $($function)* };
}

#[path = "../common/mod.rs"]
#[allow(clippy::duplicate_mod, reason = "compiled once per instruction set")]
pub mod common;

/// Returns whether this CPU has the features that `vectorized` enables.
pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512ifma")
}
