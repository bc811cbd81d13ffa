//! Gateways that a client knows only by their URLs.

use std::time::Duration;

use quorumpay_http::{ServerUrl, UrlError, redact_url};
use quorumpay_protocol::{GatewayEntry, Network};
use tokio::{task::JoinSet, time::timeout};

use crate::route::{HttpApi, HttpError};

/// Covers the handshakes of a proxy and of TLS, and a request, between continents.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `network` with the gateways at `urls` in place of its own. A URL may hold a provider's credentials.
pub fn replace_gateways(network: &Network, urls: &[String]) -> Result<Network, UrlError> {
    let mut file = network.get_file().clone();
    file.gateways.clear();
    for url in urls {
        ServerUrl::parse(url, file.allow_plaintext)?;
        file.gateways.push(GatewayEntry {
            // Without an endpoint, the key only seeds the ranking.
            public_key: quorumpay_crypto::sha256(&[url.as_bytes()]),
            endpoint: String::new(),
            http_url: Some(url.clone()),
            validator: None,
        });
    }
    Ok(Network::new(file).expect("gateways do not affect a network's validity"))
}

/// Explains a timeout: it probes each gateway's URL, and describes the first that a provider or a proxy refuses,
/// or that fails and has no other endpoint.
pub async fn find_access_failure(network: &Network) -> Option<String> {
    let file = network.get_file();
    let probes = file.gateways.iter().filter_map(|entry| {
        let (text, has_endpoint) = (entry.http_url.clone()?, !entry.endpoint.is_empty());
        let url = ServerUrl::parse(&text, file.allow_plaintext);
        let probe = async { HttpApi::new(url?)?.send_probe().await };
        Some(async move {
            let error = timeout(PROBE_TIMEOUT, probe).await.ok()?.err()?;
            (!has_endpoint || matches!(error, HttpError::Access(_)))
                .then(|| format!("gateway {}: {error}", redact_url(&text)))
        })
    });
    JoinSet::from_iter(probes).join_all().await.into_iter().flatten().min()
}
