//! Clients, gateways and real validators over loopback TLS.

mod client;
mod cluster;
mod failover;
mod http;
mod http_limits;
mod http_operations;
mod key_changes;
mod server;
