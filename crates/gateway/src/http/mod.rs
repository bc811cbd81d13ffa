//! The HTTP/JSON API, which `docs/reference/http-api.md` describes.
//!
//! A request becomes an operation of the [`GatewayHandle`](crate::GatewayHandle), so it shares the
//! admission control and the batches of the binary interface. Only a final transfer gets a 2xx
//! status, and every other answer is a problem document.

mod api;
mod client;
mod expiries;
mod operations;
mod preflights;
mod proposals;
mod reads;
mod routes;
mod transfers;
mod votes;

pub use quorumpay_http::{HttpConfig, TlsConfig, schema};
pub use routes::build_openapi_document;
pub(crate) use routes::build_router;
