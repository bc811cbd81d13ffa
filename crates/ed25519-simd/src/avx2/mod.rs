//! The verifier for CPUs with AVX2 and FMA (double-precision fused multiply-add).

mod multiply;
mod vector;

/// Compiles a function for this instruction set.
macro_rules! vectorized {
    ($($function:tt)*) => { #[target_feature(enable = "avx2,bmi2,fma")] $($function)* };
}

#[path = "../common/mod.rs"]
#[allow(clippy::duplicate_mod, reason = "compiled once per instruction set")]
pub mod common;

/// Returns whether this CPU has the features that `vectorized` enables.
pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("fma")
}
