//! Fuzz targets for every decoder of network or disk bytes, and for the state machines behind them.
//!
//! `fuzz/run` gives a target to libFuzzer, and `cargo test` replays its seeds.

mod cluster;
mod disk;
mod fixture;
mod generator;
mod signatures;
mod text;
mod wire;

/// A property that holds for all byte strings.
pub struct Target {
    pub name: &'static str,
    /// Panics if the input violates the property.
    pub check_input: fn(&[u8]),
    /// Returns the initial corpus, which is the same on every call.
    pub generate_seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! list_targets {
    ($($name:literal: $check_input:path, $generate_seeds:path;)*) => {
        &[$(Target { name: $name, check_input: $check_input, generate_seeds: $generate_seeds }),*]
    };
}

pub const TARGETS: &[Target] = list_targets! {
    "validator": cluster::check_requests, fixture::generate_random_seeds;
    "driver": cluster::check_driver, fixture::generate_random_seeds;
    "relay": cluster::check_relay, fixture::generate_random_seeds;
    "messages": wire::check_messages, wire::generate_message_seeds;
    "stream": wire::check_stream, wire::generate_stream_seeds;
    "certificates": wire::check_certificates, wire::generate_certificate_seeds;
    "framing": quorumpay_transport::fuzzing::check_frame_stream, wire::generate_framing_seeds;
    "signatures": signatures::check_signatures, fixture::generate_random_seeds;
    "storage": quorumpay_storage::fuzzing::check_damaged_files, disk::generate_storage_seeds;
    "ledger": disk::check_ledger, disk::generate_ledger_seeds;
    "genesis": disk::check_genesis, disk::generate_genesis_seeds;
    "cursors": disk::check_cursors, disk::generate_cursors_seeds;
    "wallet": disk::check_wallet, disk::generate_wallet_seeds;
    "values": text::check_values, text::generate_value_seeds;
    "json": text::check_json, text::generate_json_seeds;
    "toml": text::check_toml, text::generate_toml_seeds;
    "csv": text::check_csv, text::generate_csv_seeds;
};
