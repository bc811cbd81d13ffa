//! Loopback ports that stay reserved while their process is down.
//!
//! A socket that is bound with `SO_REUSEADDR` and does not listen keeps Linux from assigning its
//! port to any other `bind` or `connect`, yet lets a server that sets the same option listen there.
//! So concurrent clusters never race for a port, not even during a restart.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Holds its ports until it is dropped.
pub struct Ports {
    /// The next port of a fixed range, or `None` to let the kernel choose.
    next_port: Option<u32>,
    reservations: Vec<TcpSocket>,
}

impl Ports {
    /// Hands out consecutive ports from `base_port`, or else ports that the kernel chooses.
    pub fn new(base_port: Option<u16>) -> Self {
        Self { next_port: base_port.map(u32::from), reservations: Vec::new() }
    }

    pub fn reserve_address(&mut self) -> Result<SocketAddr> {
        let port = u16::try_from(self.next_port.unwrap_or(0))
            .context("the base port is too high: the port range ends above 65535")?;
        self.next_port = self.next_port.map(|port| port + 1);
        let address = (Ipv4Addr::LOCALHOST, port).into();
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(address).with_context(|| format!("cannot reserve {address}"))?;
        let address = socket.local_addr()?;
        self.reservations.push(socket);
        Ok(address)
    }
}
