//! The gateway: it batches its clients' transfers, collects the validators' votes, and returns
//! certificates. It stores nothing, trusts no other gateway, and is trusted for availability only.
//!
//! ```text
//! worker threads --operations--> engine thread (machine) <--> link threads <--> validators
//!        ^                              |       ^
//!        +---------- replies -----------+       +--long jobs--> verifier threads
//! ```
//!
//! Each arrow carries many operations per message. In a network with many gateways, the engine of most
//! forwards operations to a few others first: see `ingress`.

mod config;
mod engine;
mod handle;
pub mod http;
mod ingress;
mod machine;
mod replies;
mod server;
mod session;
mod telemetry;
mod voter_monitor;

pub use config::Config;
pub use handle::GatewayHandle;
pub use machine::{
    ClientId, GatewayMachine, OpenOperation, PaymentDelays, VerificationJob, VerificationResult,
};
pub use quorumpay_client::driver::SpareVotes;
pub use server::{Gateway, Runtimes, run};
