//! The gateway: it batches its clients' transfers, collects the validators' votes, and returns
//! certificates. It stores nothing, knows no other gateway, and is trusted for availability only.
//!
//! ```text
//! connection tasks --admission--> verifier threads --> engine task <--> validators
//!        ^                              |                   |
//!        +---------- invalid -----------+----- replies -----+
//! ```
//!
//! Each arrow carries many operations per message. Admission bounds every queue behind it.

mod admission;
mod config;
mod engine;
mod handle;
pub mod http;
mod server;
mod session;
mod telemetry;
mod verifier;

pub use config::Config;
pub use handle::GatewayHandle;
pub use quorumpay_client::driver::SpareVotes;
pub use server::{Gateway, run};
