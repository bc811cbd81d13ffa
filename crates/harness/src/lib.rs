//! Tools that test and measure a network of real processes.

pub mod accounts;
pub mod expectation;
pub mod workload;
