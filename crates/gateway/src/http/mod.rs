//! The HTTP/JSON API, which `docs/http-api.md` describes.
//!
//! A request becomes an operation of the [`GatewayHandle`](crate::GatewayHandle), so it shares the
//! admission control and the batches of the binary interface. Only a final transfer gets a 2xx
//! status, and every other answer is a problem document.
//!
//! The indexer serves its own routes through the same listener, limits and problem documents.

mod body;
mod clients;
mod config;
mod escape;
mod listener;
mod metering;
mod problem;
mod reads;
mod routes;
pub mod schema;
mod transfers;
mod votes;

pub use clients::Client;
pub use config::{HttpConfig, TlsConfig};
pub use listener::HttpListener;
pub use problem::{Problem, ProblemCode};
pub(crate) use routes::build_router;
pub use routes::{build_openapi_document, complete_router, render_openapi_document};
