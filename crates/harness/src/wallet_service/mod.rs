//! Loads a wallet service through its HTTP API, and checks every result.

mod benchmark;
mod load;

pub use benchmark::{BenchmarkOptions, BenchmarkReport, run_benchmark};
pub use load::{LoadOptions, ServiceLoad, ServiceNetwork};
