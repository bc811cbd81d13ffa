//! The two implementations of a [`crate::Pipeline`].

mod backend;
mod direct;
mod gateway_link;
mod gateways;
mod http_api;
mod http_link;

pub use backend::Backend;
pub use direct::{DirectBackend, estimate_direct_upload_time};
pub use gateways::GatewayBackend;
pub use http_api::{HttpApi, HttpError};
