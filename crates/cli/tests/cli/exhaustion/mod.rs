//! Clients try to exhaust a server's memory or descriptors, while an honest client completes.

mod clients;
mod descriptors;
mod memory;
mod queues;

use std::{net::SocketAddr, time::Duration};

use quorumpay_client::{Route, VALIDATOR_OPTIONS, stream::CLIENT_OPTIONS};
use quorumpay_gateway::http::schema;
use quorumpay_harness::cluster::ClusterOptions;
use quorumpay_protocol::{SignedTransfer, limits::MAX_OUTPUTS, testing::TestNetwork};
use reqwest::{Client, RequestBuilder};
use tokio::time::timeout;

use self::clients::FramedPort;
use crate::network::{TIMEOUT, TestCluster, settle_transfer, wait_until};

/// Three times a port's budget of 256 MiB: the allocator keeps freed blocks, and vectors grow by doubling.
const MAX_RSS_BYTES: u64 = 768 << 20;
/// Below the timeouts of frames and HTTP bodies, so that an honest client cannot succeed by waiting them out.
const HONEST_TIMEOUT: Duration = Duration::from_secs(20);

/// Starts a cluster in which every payment needs validator 0.
async fn start_cluster() -> TestCluster {
    let add_indexer = |options| ClusterOptions { indexer_count: 1, ..options };
    let test = TestCluster::start_with_options(4, &[1_000_000], add_indexer).await;
    test.get_validator(3).kill().await.unwrap();
    test
}

async fn run_with_caps(test: &TestCluster, scenario: impl Future<Output = ()>) {
    let result = test.cluster.run_with_memory_cap(MAX_RSS_BYTES, timeout(TIMEOUT, scenario)).await;
    let processes = test.cluster.get_processes().iter();
    let peak_bytes = processes.map(|process| process.measure_peak_rss_bytes()).max().unwrap();
    println!("largest resident set: {} MB", peak_bytes / 1_000_000);
    result.unwrap().expect("the scenario ends within the timeout");
}

fn get_validator_port(test: &TestCluster) -> FramedPort {
    let entry = &test.get_network().get_file().validators[0];
    let address = entry.endpoint.parse().unwrap();
    FramedPort { address, key: entry.public_key, options: VALIDATOR_OPTIONS }
}

fn get_gateway_port(test: &TestCluster) -> FramedPort {
    let entry = &test.get_network().get_file().gateways[0];
    let address = entry.endpoint.parse().unwrap();
    FramedPort { address, key: entry.public_key, options: CLIENT_OPTIONS }
}

/// Returns the HTTP addresses of the gateway and the indexer.
fn get_http_addresses(test: &TestCluster) -> [SocketAddr; 2] {
    let file = test.get_network().get_file();
    let urls = [file.gateways[0].http_url.as_ref().unwrap(), &file.indexers[0]];
    urls.map(|url| url.trim_start_matches("http://").parse().unwrap())
}

/// Returns a transfer with the most outputs, all of which credit account 1.
fn sign_payroll(test: &TestCluster, sequence: u64) -> SignedTransfer {
    test.keys.sign_transfer(0, sequence, &[(1, 1); MAX_OUTPUTS])
}

async fn settle_payroll(test: &TestCluster, route: Route, sequence: u64) {
    let client = test.connect_client(route);
    let payment = settle_transfer(&client, sign_payroll(test, sequence));
    timeout(HONEST_TIMEOUT, payment).await.expect("the payroll becomes final");
}

async fn settle_payroll_over_http(test: &TestCluster, sequence: u64) {
    let url = format!("http://{}/v1/transfers", get_http_addresses(test)[0]);
    let body = schema::SignedTransfer::new(test.get_network(), &sign_payroll(test, sequence));
    let result = fetch_json(|client| client.post(&url).json(&body)).await;
    assert_eq!(result["result"], "final");
}

/// Returns the path of the longest page of account 1's feed.
fn build_feed_path(test: &TestCluster) -> String {
    let address = test.get_network().format_address(&TestNetwork::derive_address(1));
    format!("/v1/accounts/{address}/feed?limit=1000&wait_ms=30000")
}

async fn assert_feed_has_full_page(test: &TestCluster) {
    let url = format!("http://{}{}", get_http_addresses(test)[1], build_feed_path(test));
    let page = fetch_json(|client| client.get(&url)).await;
    assert_eq!(page["payments"].as_array().unwrap().len(), 1000);
}

/// Repeats a request until it succeeds, as the API's clients do.
async fn fetch_json(build_request: impl Fn(&Client) -> RequestBuilder) -> serde_json::Value {
    let client = Client::builder().no_proxy().build().unwrap();
    let attempts = wait_until(async || {
        build_request(&client).send().await.ok()?.error_for_status().ok()?.json().await.ok()
    });
    timeout(HONEST_TIMEOUT, attempts).await.expect("the request succeeds")
}
