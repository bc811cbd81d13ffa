//! What the HTTP APIs of gateways and indexers share: the listener and its limits, problem documents,
//! the JSON form of the protocol's types, and the URLs that clients accept.

mod access_failure;
#[cfg(feature = "server")]
mod body;
#[cfg(feature = "server")]
mod clients;
#[cfg(feature = "server")]
mod config;
#[cfg(feature = "server")]
mod escape;
#[cfg(feature = "server")]
mod forwarding;
#[cfg(feature = "server")]
mod listener;
#[cfg(feature = "server")]
mod metering;
#[cfg(feature = "server")]
mod parameters;
#[cfg(feature = "server")]
mod problem;
#[cfg(feature = "server")]
mod router;
pub mod schema;
mod server_url;
#[cfg(feature = "server")]
mod tls;
#[cfg(feature = "server")]
mod version;

pub use access_failure::AccessFailure;
#[cfg(feature = "server")]
pub use body::BodyReader;
#[cfg(feature = "server")]
pub use clients::ClientContext;
#[cfg(feature = "server")]
pub use config::{HttpConfig, TlsConfig};
#[cfg(feature = "server")]
pub use listener::HttpListener;
#[cfg(feature = "server")]
pub use parameters::EmptyQuery;
#[cfg(feature = "server")]
pub use problem::{Problem, ProblemCode};
#[cfg(feature = "server")]
pub use router::{complete_router, render_openapi_document};
pub use server_url::{CREDENTIAL_HEADER, ServerUrl, UrlError, redact_url};
#[cfg(feature = "server")]
pub use version::PROTOCOL_HEADER;

pub const PROTOCOL_VERSION: &str = "3";
/// Every response of a gateway or an indexer has it, with the value [`PROTOCOL_VERSION`].
pub const VERSION_HEADER: &str = "quorumpay-protocol";
