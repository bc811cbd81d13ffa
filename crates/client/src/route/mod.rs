//! The two implementations of a [`crate::Pipeline`].

mod backend;
mod direct;
mod gateways;

pub use backend::Backend;
pub use direct::DirectBackend;
pub use gateways::GatewayBackend;
