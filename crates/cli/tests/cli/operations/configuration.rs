//! An operator's mistakes, each of which gets an error that names its cause.

use std::net::TcpListener;

use super::deployment::{Deployment, format_validator_command, get_config_name};

/// Runs `command` with `key` of the role's configuration set to `value`, and returns its error.
fn run_with_value(
    deployment: &Deployment,
    role: &str,
    command: &str,
    key: &str,
    value: &str,
) -> String {
    let (name, original) = (get_config_name(0, role), deployment.read_config(0, role));
    deployment.set_config_value(0, role, key, value);
    let output =
        deployment.shell.build_command(&format!("{command} --config {name}")).output().unwrap();
    deployment.shell.write_file(&name, original.to_string());
    let document: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    document["error"]["message"].as_str().expect("the command fails").into()
}

#[test]
fn each_configuration_error_names_its_key_and_its_cause() {
    let deployment = Deployment::install();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let used_address = listener.local_addr().unwrap().to_string();
    let relay_key = deployment.get_configured_path(0, "relay", "key");
    let state_directory = deployment.shell.get_path("host0/var/lib");
    deployment.shell.write_file(
        "balances.csv",
        deployment.shell.read_file("balances.csv").replace(",1000000", ",1"),
    );
    deployment.build_network("other");
    let other_genesis = "../../../other/genesis.bin";
    let assert_error = |role, command, (key, value, cause): (&str, &str, &str)| {
        let message = run_with_value(&deployment, role, command, key, value);
        assert!(
            message.contains(&format!("`{key}`")) && message.contains(cause),
            "{command}: {message}"
        );
    };

    let common = [
        ("netwrok", "network.toml", "unknown field"),
        ("network", "missing.toml", "No such file"),
        ("network", "relay.toml", "invalid network file"),
        ("key", "missing.key", "No such file"),
    ];
    let validator = [
        ("key", relay_key.to_str().unwrap(), "belongs to no validator"),
        ("genesis", "missing.bin", "No such file"),
        ("genesis", other_genesis, "differs from the hash"),
        ("relay_key", "abcd", "64 hexadecimal digits"),
        ("data_directory", "network.toml", "cannot create directory"),
        ("archive_directory", "network.toml", "cannot create directory"),
        ("data_directory", state_directory.to_str().unwrap(), "must be outside"),
    ];
    for command in ["validator init", "validator run"] {
        common
            .into_iter()
            .chain(validator)
            .for_each(|case| assert_error("validator", command, case));
    }
    for role in ["relay", "gateway", "indexer"] {
        common.into_iter().for_each(|case| assert_error(role, role, case));
    }
    assert_error("relay", "relay", ("state_directory", "network.toml", "cannot create directory"));

    // No failed command has left a log behind.
    deployment.run_validator_command(0, "init");
    for (role, command) in [("validator", "validator run"), ("gateway", "gateway")] {
        assert_error(role, command, ("listen", &used_address, "already in use"));
    }
}

#[tokio::test]
async fn misdirected_administrative_commands_are_refused() {
    let mut deployment = Deployment::install().start().await;
    deployment.stop_process(0, "validator");
    for (arguments, cause) in [
        ("init", "needs only `validator run`"),
        ("backup public", "the destination public is not empty"),
        ("restore missing", "backup missing is not a directory"),
        ("restore public", "cannot restore the backup public: file backup.manifest is missing"),
    ] {
        let message = deployment.shell.expect_error(1, &format_validator_command(0, arguments));
        assert!(message.contains(cause), "{message}");
    }
    deployment.start_process(0, "validator");
    assert_eq!(deployment.fetch_incarnation(0).await, 0);
}

#[tokio::test]
async fn relay_with_the_index_of_another_validator_says_so() {
    let mut deployment = Deployment::install();
    deployment.set_config_value(0, "relay", "validator", deployment.get_validator_index(1) as i64);
    deployment.run_validator_command(0, "init");
    deployment.start_host(0);
    deployment
        .wait_for_reason(0, "relay", "`validator` or `validator_endpoint` is wrong: the server")
        .await;
    deployment.wait_for_reason(0, "validator", "waiting for its relay").await;
}

#[test]
fn oversized_pem_file_is_refused_with_its_limit() {
    let deployment = Deployment::install();
    deployment.shell.write_file("host0/etc/quorumpay/large", "x".repeat((1 << 20) + 1));
    deployment.shell.write_file("host0/etc/quorumpay/empty", "");
    for (name, certificate, key) in [("certificate", "large", "empty"), ("key", "empty", "large")] {
        deployment.edit_config(0, "gateway", |config| {
            let tls = toml::toml! {
                certificate = (certificate)
                key = (key)
            };
            config["http"].as_table_mut().unwrap().insert("tls".into(), tls.into());
        });
        let message =
            deployment.shell.expect_error(1, "gateway --config host0/etc/quorumpay/gateway.toml");
        let expected = format!("(`http.tls.{name}`): the file exceeds the limit of 1048576 bytes");
        assert!(message.contains(&expected), "{message}");
    }
}

#[test]
fn unit_of_each_history_store_waits_for_its_volume() {
    for (role, keys) in [
        ("exporter", &["store", "location"][..]),
        ("indexer", &["data_directory"]),
        ("wallet-service", &["data_directory"]),
        ("wallet-service", &["watermark_directory"]),
    ] {
        let config: toml::Value =
            toml::from_str(&super::read_repository_file(&format!("deploy/config/{role}.toml")))
                .unwrap();
        let path = keys.iter().fold(&config, |value, key| &value[key]).as_str().unwrap();
        let unit = super::read_repository_file(&format!("deploy/systemd/quorumpay-{role}.service"));
        assert!(unit.contains(&format!("\nRequiresMountsFor={path}\n")), "{role}");
    }
}
