//! Everything that the Python and TypeScript SDKs share. Each is a *host*: it converts values, and
//! performs the I/O that this crate requests.
//!
//! | module | contents |
//! | --- | --- |
//! | `values`, `network`, `functions` | The formats, and everything that needs no I/O |
//! | `engine`, `host` | Runs calls as futures, and turns their I/O into requests to the host |
//! | `link`, `transport`, `server`, `client` | One HTTP request, one server's verified routes, and failover |
//! | `readers` | The verified feed and history of indexers |
//! | `wallet`, `store` | The wallet core, over that client and the host's key-value store |
//!
//! Values cross the boundary through Serde. In WebAssembly, the names of fields are in camel case.

mod client;
mod engine;
mod error;
mod functions;
mod host;
mod key_changes;
mod link;
mod network;
mod readers;
mod server;
mod store;
mod transport;
mod values;
mod wallet;

pub use client::ClientOptions;
pub use engine::{Engine, EngineOutput, Input};
pub use error::SdkError;
pub use functions::{Function, NetworkFunction};
pub use network::{NetworkSource, SharedNetwork};
