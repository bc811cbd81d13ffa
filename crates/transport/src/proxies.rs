//! The proxies in front of a port, and the PROXY protocol in which they name their clients.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
};

use ipnet::IpNet;
use proxy_header::{Error, ParseConfig, ProxyHeader};
use serde::{Deserialize, Serialize};
use tokio::{io::AsyncReadExt, net::TcpStream};

/// The addresses take up to 107 bytes. The rest is for the extensions of version 2.
const MAX_HEADER_BYTES: usize = 2048;

/// The peers whose statement of a client's address is believed. A configuration file lists IP addresses
/// and CIDR prefixes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct TrustedProxies(Vec<IpNet>);

impl TrustedProxies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, address: IpAddr) -> bool {
        self.0.iter().any(|prefix| prefix.contains(&address.to_canonical()))
    }
}

impl TryFrom<Vec<String>> for TrustedProxies {
    type Error = String;

    fn try_from(texts: Vec<String>) -> Result<Self, String> {
        let parse_prefix = |text: &String| {
            let parse_address = |_| text.parse::<IpAddr>().map(IpNet::from);
            text.parse().or_else(parse_address).map_err(|_| {
                format!("{text:?} is no IP address and no prefix such as \"10.0.0.0/8\"")
            })
        };
        texts.iter().map(parse_prefix).collect::<Result<_, _>>().map(Self)
    }
}

/// Reads a PROXY protocol header of version 1 or 2, and no further byte. Returns the client's address, or
/// `None` for the proxy's own connection, such as a health check.
pub async fn read_proxy_header(socket: &mut TcpStream) -> io::Result<Option<SocketAddr>> {
    let (mut buffer, mut read_length) = (vec![0; MAX_HEADER_BYTES], 0);
    loop {
        let end = read_length + socket.peek(&mut buffer[read_length..]).await?;
        let config = ParseConfig { include_tlvs: false, ..ParseConfig::default() };
        match ProxyHeader::parse(&buffer[..end], config) {
            Ok((header, length)) => {
                let client = header.proxied_address().map(|addresses| addresses.source);
                socket.read_exact(&mut buffer[read_length..length]).await?;
                return Ok(client);
            }
            Err(Error::BufferTooShort) if end > read_length => {
                read_length += socket.read_exact(&mut buffer[read_length..end]).await?;
            }
            Err(_) => {
                let cause = "a peer in `trusted_proxies` sent no valid PROXY protocol header";
                return Err(io::Error::new(ErrorKind::InvalidData, cause));
            }
        }
    }
}
