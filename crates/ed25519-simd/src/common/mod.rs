//! The verification algorithms. This module is compiled once per instruction set, on top of its
//! parent's `vector` and `multiply` modules and `vectorized` macro.
//!
//! It is not generic code because `#[target_feature]` cannot depend on a type parameter.

pub mod batch;
mod challenge;
pub mod decompress;
mod element;
mod field;
mod hints;
pub mod individual;
mod msm;
mod point;
mod scalar;
mod sha512;
#[cfg(feature = "disposable-keys")]
pub mod signing;
#[cfg(test)]
pub mod tests;
mod words;

use super::{multiply, vector};
