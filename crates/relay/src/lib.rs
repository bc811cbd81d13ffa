//! The relay: the client that each operator runs beside its validator, which opens no connection.

mod backoff;
mod config;
mod context;
mod recovery;
mod relay;
mod server;

pub use config::Config;
pub use context::Frame;
pub use relay::Relay;
pub use server::{ServerError, run, serve};
