//! What the HTTP APIs of gateways and indexers share: the listener and its limits, problem documents,
//! and the JSON form of the protocol's types.

mod body;
mod clients;
mod config;
mod escape;
mod listener;
mod metering;
mod problem;
mod router;
pub mod schema;
mod version;

pub use body::BodyReader;
pub use clients::ClientContext;
pub use config::{HttpConfig, TlsConfig};
pub use listener::HttpListener;
pub use problem::{Problem, ProblemCode};
pub use router::{complete_router, render_openapi_document};
pub use version::{PROTOCOL_HEADER, PROTOCOL_VERSION};
