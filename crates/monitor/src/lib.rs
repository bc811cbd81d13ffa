//! Operators' checks of a running network: the validators' status, and audits of their ledgers.

pub mod audit;
pub mod checkpoints;
pub mod double_signing;
pub mod expectation;
pub mod latency;
pub mod status;
