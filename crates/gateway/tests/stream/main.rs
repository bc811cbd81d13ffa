//! Clients, gateways and real validators over loopback TLS.

mod client;
mod cluster;
mod failover;
mod server;
