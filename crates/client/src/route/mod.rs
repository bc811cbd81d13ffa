//! The two implementations of a [`crate::Pipeline`].

mod backend;
mod balancer;
mod direct;
mod gateway_set;
mod gateways;
mod ranking;

pub use backend::Backend;
pub use direct::DirectBackend;
pub use gateways::GatewayBackend;
pub use ranking::GatewayRanking;
