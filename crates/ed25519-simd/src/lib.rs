//! Eight-lane Ed25519 verification with AVX-512 IFMA or AVX2, selected at run time.
//!
//! Validity follows ZIP 215: a signature `(R, s)` on a message `M` under the key `A` is valid if `A`
//! and `R` decode (non-canonical encodings included), `s < L`, and `[8](R + [k]A - [s]B)` is the
//! identity, where `k = SHA-512(R || A || M)`, `B` is the base point and `L` is its order.
//!
//! The code runs in variable time and must see public data only.
//!
//! | module | contents |
//! | --- | --- |
//! | `kernel` | CPU detection and the entry points |
//! | `common::batch` | one random linear combination of many verification equations |
//! | `common::individual` | eight independent verification equations |
//! | `common::signing` | signing for a load generator, with the feature `disposable-keys` |
//! | `common::msm` | multi-scalar multiplication: Pippenger's and Straus's methods |
//! | `common::{point, decompress}` | curve arithmetic and decoding |
//! | `common::hints` | the x-coordinates of a signature's two points, from their sum |
//! | `common::{field, element}` | arithmetic modulo `2^255 - 19` |
//! | `common::{scalar, challenge, sha512}` | arithmetic modulo `L`, and the scalar `k` |
//! | `ifma`, `avx2` | the vector type and the field multiplication of each instruction set |
//!
//! On other architectures the crate contains only its input types.
//!
//! # Safety
//! The vector and field operations use intrinsics but are safe functions, because operator traits
//! cannot carry `#[target_feature]`. They are private, and every path to them starts at a [`Kernel`]
//! or its [`KeyTable`], which exist only after the CPU features were detected.
//!
//! An intrinsic compiles to one instruction only inside a function that enables its feature, so
//! each function that computes with vectors is either `#[inline(always)]` or `vectorized`.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod ifma;
#[cfg(target_arch = "x86_64")]
mod kernel;
#[cfg(target_arch = "x86_64")]
mod lanes;
mod signature;
#[cfg(test)]
mod test_runner;

#[cfg(target_arch = "x86_64")]
pub use kernel::{Kernel, KeyTable};
pub use signature::{CoordinateHint, MISSING_HINT, PreparedSignature, SignedDigest};
#[cfg(test)]
use test_runner::main;
