//! Tests of deploy/ and docs/operations/.

mod configuration;
mod deployment;
mod double_signing;
mod listed_gateways;
mod metrics;
mod missing_files;
mod payments;
mod readiness;
mod runbook;

fn read_repository_file(path: &str) -> String {
    std::fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}
