//! `quorumpay exporter`.

mod exporter;
mod parquet;
mod pruning;
mod s3_server;

use std::{fs, ops::Range, process::Command};

use quorumpay_client::Route;
use quorumpay_harness::cluster::Ports;
use quorumpay_protocol::testing::TestNetwork;
use serde_json::json;

use self::{
    exporter::{Exporter, VERIFY_COMMAND},
    s3_server::S3Server,
};
use crate::network::{TestCluster, settle_transfer, wait_until};

const MERCHANT: usize = 1;
const BALANCE: u64 = 1_000_000_000;

/// Has account 0 pay the merchant, who is not in the genesis, `sequence + 1` in each of `sequences`.
async fn pay_merchant(test: &TestCluster, sequences: Range<u64>) {
    let client = test.connect_client(Route::Gateways);
    for sequence in sequences {
        let transfer = test.keys.sign_transfer(0, sequence, &[(MERCHANT, sequence + 1)]);
        settle_transfer(&client, transfer).await;
    }
}

async fn add_history_key(test: &TestCluster, public_key: &str) {
    let validator = test.get_validator(0);
    validator.terminate().await.unwrap();
    let path = validator.get_setup().get_config_path();
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config.insert("history_keys".into(), vec![public_key].into());
    fs::write(path, config.to_string()).unwrap();
    validator.start().unwrap();
    test.cluster.wait_until_ready().await.unwrap();
}

/// Exports 40 transfers to `store`, with a kill after every five.
async fn export_across_kills(exporter: &mut Exporter, store: &toml::Table) -> TestCluster {
    let test = TestCluster::start(&[BALANCE]).await;
    exporter.initialize_and_start(&test, store);
    exporter.wait_for_failure(&format!("`history_keys` lacks {}", exporter.public_key)).await;
    add_history_key(&test, &exporter.public_key).await;
    for start in (0..40).step_by(5) {
        pay_merchant(&test, start..start + 5).await;
        if start % 10 == 0 {
            exporter.wait_for_transfers(start + 5).await;
        }
        exporter.start(&test, store);
    }
    assert_eq!(exporter.wait_for_transfers(40).await["discontinuities"], json!([]));
    test
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_export_has_each_transfer_once_and_verifies_alone() {
    let mut exporter = Exporter::new();
    let store = exporter.build_store_table("export");
    export_across_kills(&mut exporter, &store).await.cluster.stop().await.unwrap();
    exporter.kill();

    let (shell, name) = (&exporter.shell, "export/records/00000000/000000000001");
    assert_eq!(shell.run_command(VERIFY_COMMAND)["transfer_count"], 40);
    let intact = fs::read(shell.get_path(name)).unwrap();
    let flip_bit =
        |index: usize| [&intact[..index], &[intact[index] ^ 1], &intact[index + 1..]].concat();
    let last_index = intact.len() - 1;
    for damaged in [flip_bit(50), flip_bit(last_index - 1), intact[..last_index].into(), vec![]] {
        shell.write_file(name, damaged);
        let message = shell.expect_error(1, VERIFY_COMMAND);
        assert!(message.contains(&format!("{name} is corrupt")), "{message}");
    }
    fs::remove_file(shell.get_path(name)).unwrap();
    assert_eq!(shell.run_command(VERIFY_COMMAND)["discontinuities"][0]["segment_number"], 2);

    shell.write_file("export/records/_store", "damaged");
    assert!(shell.expect_error(1, VERIFY_COMMAND).contains("records/_store"));
    fs::remove_file(shell.get_path("export/records/_store")).unwrap();
    shell.run_command(VERIFY_COMMAND);
    fs::remove_dir_all(shell.get_path("export/records")).unwrap();
    assert!(shell.expect_error(1, VERIFY_COMMAND).contains("mount its volume"));
}

#[tokio::test(flavor = "multi_thread")]
async fn export_has_no_hole_after_its_directory_was_empty_or_outdated() {
    let (test, mut exporter) = (TestCluster::start(&[BALANCE]).await, Exporter::new());
    add_history_key(&test, &exporter.public_key).await;
    exporter.initialize_and_start(&test, &exporter.build_store_table("export"));
    exporter.wait_for_transfers(0).await;
    let [location, volume] = ["export", "volume"].map(|name| exporter.shell.get_path(name));
    for sequence in 0..2 {
        fs::rename(&location, &volume).unwrap();
        fs::create_dir(&location).unwrap();
        pay_merchant(&test, sequence..sequence + 1).await;
        exporter.wait_for_failure("no longer exists").await;
        fs::rename(&volume, &location).expect("nothing was written to the empty directory");
        exporter.wait_for_transfers(sequence + 1).await;
    }

    fs::remove_file(location.join("records/00000000/000000000001")).unwrap();
    pay_merchant(&test, 2..3).await;
    assert_eq!(exporter.wait_for_transfers(3).await["discontinuities"], json!([]));
    // A job may have moved that segment, and would overwrite it with another of the same name.
    assert!(!location.join("records/00000000/000000000001").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn new_records_directory_is_durable_before_its_first_segment() {
    let (test, mut exporter) = (TestCluster::start(&[BALANCE]).await, Exporter::new());
    add_history_key(&test, &exporter.public_key).await;
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/location_sync.c");
    let library = exporter.preload_path.insert(exporter.shell.get_path("location_sync.so"));
    let status = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(library).status();
    assert!(status.unwrap().success());
    // Creating this directory would sync the location too.
    fs::create_dir_all(exporter.shell.get_path("export/checkpoints")).unwrap();
    exporter.initialize_and_start(&test, &exporter.build_store_table("export"));
    pay_merchant(&test, 0..1).await;
    exporter.wait_for_transfers(1).await;
    assert!(exporter.shell.get_path("synced").exists());
    // The second segment shows that the write of the first has returned.
    pay_merchant(&test, 1..2).await;
    exporter.wait_for_transfers(2).await;
    assert!(exporter.shell.get_path("segment_synced").exists());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS, which scripts/test installs"]
async fn s3_export_has_each_transfer_once_and_resumes_after_refused_credentials() {
    let (server, mut exporter) = (S3Server::start().await, Exporter::new());
    let store = server.build_store_table("validator-0");
    let test = export_across_kills(&mut exporter, &store).await;

    let mut refused_store = store.clone();
    refused_store.insert("access_key_id".into(), "unknown".into());
    exporter.start(&test, &refused_store);
    exporter.wait_for_failure("cannot list s3://history/validator-0").await;
    pay_merchant(&test, 40..45).await;
    exporter.start(&test, &store);
    assert_eq!(exporter.wait_for_transfers(45).await["discontinuities"], json!([]));
    test.cluster.stop().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS, which scripts/test installs"]
async fn s3_export_has_no_hole_after_its_bucket_loses_the_last_segment() {
    let (server, mut exporter) = (S3Server::start().await, Exporter::new());
    let test = TestCluster::start(&[BALANCE]).await;
    add_history_key(&test, &exporter.public_key).await;
    exporter.initialize_and_start(&test, &server.build_store_table("export"));
    for sequence in 0..2 {
        pay_merchant(&test, sequence..sequence + 1).await;
        exporter.wait_for_transfers(sequence + 1).await;
    }
    server.delete_object("export/records/00000000/000000000001").await;
    pay_merchant(&test, 2..3).await;
    assert_eq!(exporter.wait_for_transfers(3).await["discontinuities"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS, which scripts/test installs"]
async fn s3_export_continues_after_a_late_write_of_its_identity() {
    let (server, mut exporter) = (S3Server::start().await, Exporter::new());
    let test = TestCluster::start(&[BALANCE]).await;
    add_history_key(&test, &exporter.public_key).await;
    // The first write is that of `init`.
    let (proxy_url, late_write) = server.start_delaying_proxy(1).await;
    let mut store = server.build_store_table("export");
    store.insert("endpoint".into(), proxy_url.into());
    exporter.initialize_and_start(&test, &store);
    pay_merchant(&test, 0..1).await;
    let late_write = late_write.await.unwrap();
    exporter.start(&test, &store);
    for sequence in 1..4 {
        pay_merchant(&test, sequence..sequence + 1).await;
        exporter.wait_for_transfers(sequence + 1).await;
    }
    exporter.kill();
    assert_eq!(late_write.send().await.unwrap().status(), 412);
    exporter.start(&test, &store);
    pay_merchant(&test, 4..5).await;
    assert_eq!(exporter.wait_for_transfers(5).await["discontinuities"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn running_exporter_does_not_overwrite_an_outdated_identity() {
    let (test, mut exporter) = (TestCluster::start(&[BALANCE]).await, Exporter::new());
    add_history_key(&test, &exporter.public_key).await;
    exporter.initialize_and_start(&test, &exporter.build_store_table("export"));
    let path = exporter.shell.get_path("export/records/_store");
    let outdated = fs::read(&path).unwrap();
    // The third segment shows that the validator has accepted the versions of the first two.
    for sequence in 0..3 {
        pay_merchant(&test, sequence..sequence + 1).await;
        exporter.wait_for_transfers(sequence + 1).await;
    }
    // The last acknowledgment may still be writing the identity.
    let mut sequence = 3;
    wait_until(async || {
        fs::write(&path, &outdated).unwrap();
        pay_merchant(&test, sequence..sequence + 1).await;
        sequence += 1;
        exporter.get_failure().await.filter(|reason| reason.contains("init --adopt"))
    })
    .await;
}

#[test]
fn unusable_store_is_refused_before_any_request() {
    let shell = Exporter::new().shell;
    for (store, expected) in [
        (r#"location = "s3://history""#, "expected either `access_key_id`"),
        (r#"location = "ftp://history""#, "expected a directory or s3://"),
        (r#"location = "absent""#, "absent"),
    ] {
        let config = format!("network = 'n'\nkey = 'k'\nvalidator = 0\n[store]\n{store}");
        shell.write_file("exporter.toml", config);
        let message = shell.expect_error(1, VERIFY_COMMAND);
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn environment_does_not_choose_the_s3_server() {
    let (shell, mut ports) = (Exporter::new().shell, Ports::new(None));
    let [configured, other] =
        [(); 2].map(|()| format!("http://{}", ports.reserve_address().unwrap()));
    shell.write_file("network.toml", TestNetwork::new(4, &[1]).network.get_file().to_toml());
    for (setting, expected) in
        [(format!("endpoint = '{configured}'"), &*configured), (String::new(), "set `endpoint`")]
    {
        let store =
            format!("location = 's3://history'\nuse_environment_credentials = true\n{setting}");
        shell.write_file(
            "exporter.toml",
            format!("network = 'network.toml'\nkey = 'k'\nvalidator = 0\n[store]\n{store}"),
        );
        let mut command = shell.build_command(VERIFY_COMMAND);
        command.envs([
            ("AWS_ACCESS_KEY_ID", "dummy"),
            ("AWS_SECRET_ACCESS_KEY", "dummy"),
            ("AWS_ENDPOINT_URL_S3", &other),
        ]);
        let output = command.output().unwrap();
        let message = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(message.contains(expected), "{message}");
    }
}
