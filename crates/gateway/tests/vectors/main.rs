//! Generates the files in `test-vectors/`, and fails if a committed file differs.
//!
//! Each case states its expected verdict, and the generator asserts that this implementation agrees.
//! `UPDATE_EXPECT=1 cargo test -p quorumpay-gateway --test vectors` rewrites the files.

mod authorization;
mod certificates;
mod checkpoints;
mod expiry;
mod messages;
mod preflights;
mod signatures;
mod slots;
mod text;
mod transfers;

use borsh::BorshSerialize;
use expect_test::expect_file;
use quorumpay_gateway::http::schema::NetworkDescription;
use quorumpay_protocol::{codec, testing::TestNetwork};
use serde_json::{Value, json};

/// Seven validators: f = 2 and q = 5.
fn create_network() -> TestNetwork {
    TestNetwork::new(7, &[1_000_000_000, 12_500_000, 1])
}

fn encode_hex(value: &impl BorshSerialize) -> String {
    hex::encode(codec::encode(value))
}

fn check_file(name: &str, mut vectors: Value) {
    vectors.sort_all_objects();
    let path = format!("{}/../../test-vectors/{name}.json", env!("CARGO_MANIFEST_DIR"));
    expect_file![path].assert_eq(&format!("{vectors:#}\n"));
}

#[test]
fn network_vectors_are_unchanged() {
    let test = create_network();
    let (network, committee) = (&test.network, test.network.get_committee());
    let seeds: Vec<_> = test.validator_keys.iter().map(|key| hex::encode(key.get_seed())).collect();
    let vectors = json!({
        "network_file": network.get_file().to_toml(),
        "description": NetworkDescription::new(network),
        "genesis_file": hex::encode(&test.genesis),
        "network_id": network.get_id(),
        "committee_id": committee.get_id(),
        "max_faulty": committee.get_max_faulty(),
        "quorum": committee.get_quorum(),
        "validator_seeds": seeds,
    });
    check_file("network", vectors);
}
