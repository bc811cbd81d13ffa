//! `quorumpay checkpoint`, on checkpoints that real processes certify.

use std::fs;

use quorumpay_harness::cluster::ClusterOptions;
use quorumpay_monitor::checkpoints::{ChunkClient, list_checkpoints};
use quorumpay_protocol::{Amount, Network, checkpoint::CHUNK_ROWS, testing::TestNetwork};
use quorumpay_testkit::SlowLink;
use serde_json::json;

use crate::{
    audit::run_tool,
    network::{TestCluster, wait_until},
};

/// Three chunks.
const GENESIS_COUNT: usize = 33_000;

#[tokio::test]
async fn exactly_a_quorum_certifies_balances_that_export_and_verify_offline() {
    let test = TestCluster::start_with_options(4, &[100; GENESIS_COUNT], |options| {
        ClusterOptions { validator_settings: toml::toml! { checkpoint_interval_s = 4 }, ..options }
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let [table, proof, copy] = ["table.csv", "proof", "copy"]
        .map(|name| directory.path().join(name).display().to_string());
    assert_eq!(run_tool(&test, "checkpoint list", 0).await, json!({"checkpoints": []}));
    run_tool(&test, &format!("checkpoint export {table}"), 7).await;

    test.get_validator(3).kill().await.unwrap();
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(GENESIS_COUNT, 100)])).await;
    let listed = wait_until(async || {
        let newest = run_tool(&test, "checkpoint list", 0).await["checkpoints"].get(0).cloned();
        newest.filter(|newest| newest["holders"] == json!([0, 1, 2]))
    })
    .await;
    assert_eq!((&listed["transfer_count"], &listed["supply"]), (&json!(1), &json!("3.300000")));
    assert_eq!(run_tool(&test, "status", 0).await["checkpoint"]["root"], listed["root"]);

    let mut accounts = Vec::from_iter(
        (0..=GENESIS_COUNT).map(|account| (TestNetwork::derive_address(account), account)),
    );
    accounts.sort();
    let format_row = |(address, account): &(_, usize)| {
        let (balance, debit_count, credit_count) = match *account {
            0 => (0, 1, 0),
            GENESIS_COUNT => (100, 0, 1),
            _ => (100, 0, 0),
        };
        format!(
            "{},{},{debit_count},{credit_count}\n",
            test.get_network().format_address(address),
            Amount(balance)
        )
    };
    let expected = "address,balance,next_sequence,credit_count\n".to_owned()
        + &String::from_iter(accounts.iter().map(format_row));
    run_tool(&test, &format!("checkpoint export {table}"), 0).await;
    assert!(fs::read_to_string(&table).unwrap() == expected);

    let unknown =
        test.get_network().format_address(&TestNetwork::derive_address(GENESIS_COUNT + 1));
    run_tool(&test, &format!("checkpoint export {proof} --account {unknown}"), 3).await;
    for index in [0, 20_000, GENESIS_COUNT] {
        let address = test.get_network().format_address(&accounts[index].0);
        run_tool(&test, &format!("checkpoint export {proof} --account {address}"), 0).await;
        let account = &run_tool(&test, &format!("checkpoint verify {proof}"), 0).await["account"];
        assert_eq!(
            (&account["address"], &account["balance"]),
            (&json!(address), &json!("0.000100"))
        );
    }

    for index in 0..3 {
        test.get_validator(index).kill().await.unwrap();
    }
    run_tool(&test, "checkpoint list", 7).await;
    run_tool(&test, &format!("checkpoint export {table}"), 7).await;
    assert!(fs::read_to_string(&table).unwrap() == expected);
    run_tool(&test, &format!("checkpoint export {proof} --account {unknown}"), 7).await;
    run_tool(&test, &format!("checkpoint verify {proof}"), 0).await;
    fs::copy(
        test.get_validator(0)
            .get_log_path()
            .with_file_name("data")
            .join(format!("checkpoint.{:020}", 1)),
        &copy,
    )
    .unwrap();
    fs::remove_file(&table).unwrap();
    run_tool(&test, &format!("checkpoint verify {table}"), 3).await;
    run_tool(&test, &format!("checkpoint export {copy} --from {copy}"), 3).await;
    run_tool(&test, &format!("checkpoint export {table} --from {copy}"), 0).await;
    // No validator states the issuer's orders.
    let expected = expected.replace('\n', ",unknown\n").replacen("unknown", "order", 1);
    assert!(fs::read_to_string(&table).unwrap() == expected);
    // In the proof's certificate, in its path, and in the second chunk.
    for (path, offset) in [(&proof, 45), (&proof, 400), (&copy, 700_000)] {
        assert_eq!(
            run_tool(&test, &format!("checkpoint verify {path}"), 0).await["checkpoint"]["root"],
            listed["root"]
        );
        let mut altered = fs::read(path).unwrap();
        altered[offset] ^= 1;
        fs::write(format!("{path}.altered"), altered).unwrap();
        run_tool(&test, &format!("checkpoint verify {path}.altered"), 4).await;
    }
    run_tool(&test, &format!("checkpoint export {table} --from {copy}.altered"), 4).await;
    assert!(fs::read_to_string(&table).unwrap() == expected);
}

#[tokio::test]
async fn chunk_that_keeps_arriving_outlasts_the_request_timeout() {
    let test = TestCluster::start_with_options(4, &[100; CHUNK_ROWS], |options| ClusterOptions {
        validator_settings: toml::toml! { checkpoint_interval_s = 4 },
        ..options
    })
    .await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    let listed = wait_until(async || list_checkpoints(test.get_network()).await.ok()?.pop()).await;

    // The chunk takes at least 7 s.
    let (link, mut file) = (SlowLink::new(80_000), test.get_network().get_file().clone());
    for entry in &mut file.validators {
        entry.endpoint = link.start_proxy(entry.endpoint.parse().unwrap()).to_string();
    }
    let credential = test.cluster.load_auditor_credential().unwrap();
    let client = ChunkClient::connect(&Network::new(file).unwrap(), &credential, &listed).await;
    assert_eq!(client.fetch_chunk(0).await.unwrap().1.len(), CHUNK_ROWS);
}
