//! An **ingress** forwards its clients' batched operations to a few gateways, the **batchers**, so that the
//! number of batches does not grow with the number of gateways.
//!
//! It is an ordinary client of the batchers. It returns a batcher's reply only if that reply is a verified
//! proof. After any other reply, or none in time, the operation **falls back** to the gateway's own machine.

mod batchers;
mod certificates;
mod client_tags;
mod forwarder;

pub use batchers::select_batchers;
pub use client_tags::decode_client;
pub use forwarder::Forwarder;
