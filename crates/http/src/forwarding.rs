//! The client's address in a request that trusted proxies have forwarded.

use std::net::{IpAddr, SocketAddr};

use hyper::HeaderMap;
use quorumpay_transport::TrustedProxies;

/// Each proxy appends its peer to `X-Forwarded-For`, after whatever the client has written there. So the
/// client is the last entry that is no trusted proxy. A malformed entry leaves the proxy that wrote it.
pub fn find_client_address(headers: &HeaderMap, peer: IpAddr, proxies: &TrustedProxies) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").into_iter();
    let mut entries = lines.flat_map(|line| line.as_bytes().split(|byte| *byte == b','));
    let mut client = peer;
    while proxies.contains(client)
        && let Some(address) = entries.next_back().and_then(parse_entry)
    {
        client = address;
    }
    client
}

/// Some load balancers add the client's port.
fn parse_entry(entry: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(entry).ok()?.trim();
    text.parse().or_else(|_| text.parse().map(|address: SocketAddr| address.ip())).ok()
}

#[cfg(test)]
mod tests {
    use hyper::header::HeaderValue;

    use super::*;

    #[test]
    fn client_is_the_last_entry_that_is_no_trusted_proxy() {
        let proxies = TrustedProxies::try_from(vec!["10.0.0.0/8".to_owned()]).unwrap();
        let cases: [(&str, &[&[u8]], &str); 7] = [
            ("192.0.2.9", &[b"192.0.2.1"], "192.0.2.9"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("::ffff:10.0.0.1", &[b"192.0.2.2, 192.0.2.1"], "192.0.2.1"),
            ("10.0.0.1", &[b"192.0.2.2", b"192.0.2.1:80,10.0.0.2"], "192.0.2.1"),
            ("10.0.0.1", &[b"[2001:db8::1]:443"], "2001:db8::1"),
            ("10.0.0.1", &[b"\xff, 192.0.2.1"], "192.0.2.1"),
            ("10.0.0.1", &[b"192.0.2.1, unknown, 10.0.0.2"], "10.0.0.2"),
        ];
        for (peer, lines, expected) in cases {
            let mut headers = HeaderMap::new();
            for line in lines {
                headers.append("x-forwarded-for", HeaderValue::from_bytes(line).unwrap());
            }
            let client = find_client_address(&headers, peer.parse().unwrap(), &proxies);
            assert_eq!(client.to_string(), expected, "{headers:?}");
        }
    }
}
