//! `quorumpay audit` and `quorumpay status`.

use std::process::Command;

use quorumpay_client::Route;
use quorumpay_harness::workload::{Behavior, FaultKind};
use quorumpay_protocol::testing::TestNetwork;
use serde_json::{Value, json};

use crate::{
    network::{TestCluster, settle_transfer},
    shell::{EXECUTABLE, expect_exit_code},
};

pub async fn run_tool(test: &TestCluster, arguments: &str, exit_code: i32) -> Value {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments.split(' ')).args(["--json", "--network"]);
    command.arg(test.cluster.get_network_path());
    tokio::task::spawn_blocking(move || expect_exit_code(&mut command, exit_code)).await.unwrap()
}

#[tokio::test]
async fn audit_names_the_accounts_that_differ_on_any_page() {
    // The accounts fill more than two pages.
    let test = TestCluster::start(&[100; 40_000]).await;
    let report = run_tool(&test, "audit", 0).await;
    assert_eq!((&report["passed"], &report["balance_sum"]), (&json!(true), &json!("4.000000")));

    // Equal counts and supplies, with other recipients.
    test.kill_relays().await;
    for (validator, recipient) in [(0, 20_000), (1, 20_000), (2, 39_999), (3, 20_000)] {
        test.apply_transfer(validator, &test.keys.sign_transfer(0, 0, &[(recipient, 7)])).await;
    }
    let report = run_tool(&test, "audit --timeout 3", 4).await;
    assert_eq!((&report["verdict"], &report["matching"]), (&json!("failed"), &json!([0, 1, 3])));
    let differences = report["differences"].as_array().unwrap();
    assert_eq!(differences.len(), 2, "{report}");
    for (account, balance) in [(20_000, "0.000100"), (39_999, "0.000107")] {
        let address = test.get_network().format_address(&TestNetwork::derive_address(account));
        let difference = differences.iter().find(|entry| entry["address"] == address).unwrap();
        assert_eq!(
            (&difference["validator"], &difference["state"]["balance"]),
            (&json!(2), &json!(balance))
        );
    }
}

#[tokio::test]
async fn audit_does_not_blame_a_validator_that_lags_in_a_moving_network() {
    let test = TestCluster::start(&[u64::MAX]).await;
    test.kill_relays().await;
    // Validator 3 misses one transfer for good, and so stays behind the others.
    for validator in 0..3 {
        test.apply_transfer(validator, &test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    }
    let client = test.connect_client(Route::Gateways);
    let pay = async {
        for sequence in 1.. {
            settle_transfer(&client, test.keys.sign_transfer(0, sequence, &[(1, 1)])).await;
        }
    };
    let report = tokio::select! {
        () = pay => unreachable!("the sender has funds for every sequence"),
        report = run_tool(&test, "audit --timeout 3", 1) => report,
    };
    assert_eq!((&report["verdict"], &report["violations"]), (&json!("moving"), &json!([])));
}

#[tokio::test]
async fn audit_fails_on_a_wrong_supply() {
    let behavior = Behavior::FalseReads;
    let test =
        TestCluster::start_with_faults(4, &[100], &[(FaultKind::Byzantine { behavior }, 1)]).await;
    test.cluster.set_behavior(1, Some(behavior)).unwrap();
    test.wait_for_status(1, |status| status.applied_count > 0).await;
    let report = run_tool(&test, "audit --timeout 3", 4).await;
    assert_eq!(report["violations"][0], "validator 1 holds 0.000101 in total, expected 0.000100");
    // Nor does the liar's applied count make the others lag.
    assert_eq!(run_tool(&test, "status", 0).await["applied_count"], 0);
}

#[tokio::test]
async fn status_shows_the_lag_and_the_distance_from_the_quorum() {
    let test = TestCluster::start(&[100]).await;
    test.kill_relays().await;
    for validator in 1..4 {
        test.apply_transfer(validator, &test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    }
    let status = run_tool(&test, "status", 0).await;
    let lags: Vec<_> =
        status["validators"].as_array().unwrap().iter().map(|entry| &entry["lag"]).collect();
    assert_eq!((json!(lags), &status["tolerated_failures"]), (json!([1, 0, 0, 0]), &json!(1)));

    test.get_validator(0).kill().await.unwrap();
    let status = run_tool(&test, "status", 0).await;
    assert_eq!(status["tolerated_failures"], 0);
    assert!(status["validators"][0]["error"].is_string(), "{status}");
    assert_eq!(run_tool(&test, "audit", 0).await["unreachable"][0][0], 0);

    test.get_validator(1).kill().await.unwrap();
    assert_eq!(run_tool(&test, "status", 4).await["tolerated_failures"], -1);
    assert_eq!(run_tool(&test, "audit", 1).await["passed"], false);
}
