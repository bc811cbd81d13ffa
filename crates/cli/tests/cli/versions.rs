//! Commands against validators of another protocol version.

use quorumpay_protocol::{limits::MAX_FRAME_BYTES, testing::TestNetwork};
use quorumpay_transport::{ConnectionOptions, Listener, ListenerOptions};

use crate::shell::{Shell, expect_exit_code};

#[tokio::test(flavor = "multi_thread")]
async fn status_and_wallet_commands_name_the_version_mismatch() {
    let (test, shell) = (TestNetwork::new(4, &[]), Shell::new());
    let mut file = test.network.get_file().clone();
    for (entry, key) in file.validators.iter_mut().zip(&test.validator_keys) {
        let options = ConnectionOptions::new("quorumpay-validator/2", MAX_FRAME_BYTES);
        let mut listener =
            Listener::bind(([127, 0, 0, 1], 0).into(), key, ListenerOptions::new(options)).unwrap();
        entry.endpoint = listener.get_local_address().to_string();
        tokio::spawn(async move { drop(listener.accept().await) });
    }
    shell.write_file("old.toml", file.to_toml());
    let status = expect_exit_code(&mut shell.build_command("status --network old.toml"), 4);
    let validators = status["validators"].as_array().unwrap();
    assert_eq!(validators.iter().filter(|entry| entry["has_other_version"] == true).count(), 4);

    let options = "--wallet alice --network old.toml";
    shell.run_command(&format!("wallet new {options}"));
    let pay = format!(
        "pay --to {} --amount 1",
        test.network.format_address(&TestNetwork::derive_address(1))
    );
    for command in ["balance", "restore", &pay] {
        let error = shell.expect_error(7, &format!("wallet {command} {options} --timeout 1"));
        assert!(error.contains("servers speak another protocol version"), "{error}");
    }
}
