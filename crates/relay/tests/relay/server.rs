//! The process: its configuration errors and its shutdown.

use std::{fs, future, path::Path};

use quorumpay_protocol::testing::TestNetwork;
use quorumpay_relay::{CatchUpCursors, Config, serve};
use quorumpay_service::generate_key_file;
use quorumpay_storage::OsDisk;

fn write_config(directory: &Path, validator: u8) -> Config {
    let network = TestNetwork::new(4, &[1]).network;
    fs::write(directory.join("network.toml"), network.get_file().to_toml()).unwrap();
    generate_key_file(&directory.join("relay.key")).unwrap();
    let text = format!(
        "network = 'network.toml'\nkey = 'relay.key'\nstate_directory = 'state'\n\
         validator = {validator}"
    );
    fs::write(directory.join("relay.toml"), text).unwrap();
    Config::load(&directory.join("relay.toml")).unwrap()
}

#[tokio::test]
async fn validator_outside_the_committee_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let error = serve(write_config(directory.path(), 4), future::pending()).await.unwrap_err();
    assert_eq!(error.to_string(), "`validator` is 4, expected an index below 4");
}

#[tokio::test]
async fn shutdown_replaces_corrupt_cursors() {
    let directory = tempfile::tempdir().unwrap();
    let state_directory = directory.path().join("state");
    let disk = OsDisk::open(&state_directory).unwrap();
    fs::write(state_directory.join("cursors"), "not a cursor file").unwrap();
    assert_eq!(CatchUpCursors::load(&disk), CatchUpCursors::default());
    serve(write_config(directory.path(), 0), future::ready(())).await.unwrap();
    assert_ne!(CatchUpCursors::load(&disk), CatchUpCursors::default());
}
