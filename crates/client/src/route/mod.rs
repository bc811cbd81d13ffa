//! The two implementations of a [`crate::Pipeline`].

mod backend;
mod direct;
mod gateways;

pub use backend::Backend;
pub use direct::{DirectBackend, estimate_direct_upload_time};
pub use gateways::GatewayBackend;
