//! `quorumpay audit` and `quorumpay status`.

use std::{process::Command, time::Duration};

use quorumpay_client::{Route, VALIDATOR_OPTIONS, ValidatorConnection};
use quorumpay_harness::{
    cluster::Impairment,
    process_id::ProcessId,
    workload::{Behavior, FaultKind},
};
use quorumpay_protocol::{
    BatchTree, ValidatorIndex, VoteBody, codec,
    evidence::{Acceptance, DoubleSigningRequest, Evidence},
    message::{Envelope, Request, Response},
    testing::TestNetwork,
};
use quorumpay_transport::{Listener, ListenerOptions};
use serde_json::{Value, json};

use crate::{
    network::{TIMEOUT, TestCluster, settle_transfer, wait_until},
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
    // Nor does the Byzantine validator's applied count make the others lag.
    assert_eq!(run_tool(&test, "status", 0).await["applied_count"], 0);
}

#[tokio::test]
async fn status_does_not_count_a_validator_that_refuses_every_vote() {
    let behavior = Behavior::RefuseEverything;
    let test =
        TestCluster::start_with_faults(4, &[100], &[(FaultKind::Byzantine { behavior }, 1)]).await;
    test.cluster.set_behavior(1, Some(behavior)).unwrap();
    let (client, mut sequences) = (test.connect_client(Route::Gateways), 0..);
    let status = wait_until(async || {
        let transfer = test.keys.sign_transfer(0, sequences.next().unwrap(), &[(0, 1)]);
        settle_transfer(&client, transfer).await;
        let status = run_tool(&test, "status", 0).await;
        (status["votes"]["validators"][1]["is_refusing"] == true).then_some(status)
    })
    .await;
    assert_eq!(status["validators"][1]["status"]["phase"], "active");
    assert_eq!(status["tolerated_failures"], 0);
}

#[tokio::test]
async fn status_shows_releases_and_names_the_needed_validator_with_a_long_route() {
    let delay = Duration::from_millis(250);
    let test = TestCluster::start_with_faults(4, &[100], &[(FaultKind::Delay { delay }, 2)]).await;
    test.get_validator(0).kill().await.unwrap();
    test.cluster
        .set_impairment(ProcessId::validator(2), Impairment { is_partitioned: false, delay });
    let (client, mut sequences) = (test.connect_client(Route::Gateways), 0..);
    let status = wait_until(async || {
        let transfer = test.keys.sign_transfer(0, sequences.next().unwrap(), &[(0, 1)]);
        settle_transfer(&client, transfer).await;
        let status = run_tool(&test, "status", 0).await;
        let latency_us = status["votes"]["validators"][2]["latency_us"].as_u64();
        (status["votes"]["tail_validator"] == 2 && latency_us > Some(250_000)).then_some(status)
    })
    .await;
    let validators = &status["validators"];
    assert!(validators[2]["round_trip_us"].as_u64() >= Some(500_000), "{status}");
    assert_eq!(
        [&validators[0]["release"], &validators[1]["release"]],
        [&Value::Null, &json!(env!("CARGO_PKG_VERSION"))]
    );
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
    let report = run_tool(&test, "audit", 1).await;
    assert_eq!((&report["passed"], &report["verdict"]), (&json!(false), &json!("inconclusive")));
}

#[tokio::test]
async fn double_votes_of_more_than_f_validators_fail_both_commands() {
    let test = TestCluster::start(&[100]).await;
    for (signer, exit_code) in [(2, 0), (3, 4)] {
        let evidence = Evidence::DoubleVote(Box::new([1, 2].map(|amount| {
            let transfer = test.keys.sign_transfer(0, 0, &[(0, amount)]).transfer;
            let tree = BatchTree::build(&[transfer.compute_id(test.get_network().get_id())]);
            let vote = test.keys.sign_vote(signer, &tree.get_batch_id(), VoteBody::default());
            Acceptance::new(&transfer, &tree, 0, vote)
        })));
        let request = Request::DoubleSigning(DoubleSigningRequest::SubmitEvidence(evidence));
        // `status` may not read the evidence, so it needs the word of f + 1 validators.
        for (holder, tool) in [(0, "audit"), (1, "status")] {
            let connection =
                ValidatorConnection::connect(test.get_network(), ValidatorIndex(holder), None)
                    .await
                    .unwrap();
            connection.send_request(request.clone()).await.unwrap();
            let report = run_tool(&test, tool, exit_code).await;
            assert!(exit_code == 0 || report["verdict"] != "passed", "{report}");
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stall {
    Authorize,
    Pages,
    /// Only the listings of buckets are endless, and validator 3 has another state.
    Listings,
}

async fn replace_validator(test: &TestCluster, index: usize, stall: Stall) {
    let (network, credential) =
        (test.get_network(), test.cluster.load_auditor_credential().unwrap());
    let honest =
        ValidatorConnection::connect_as_delegate(network, ValidatorIndex(index as u8), &credential)
            .await
            .unwrap();
    let status = honest.send_request(Request::GetStatus).await.unwrap();
    let page =
        honest.send_request(Request::Audit { start: 0, seed: 0, bucket: None }).await.unwrap();
    test.get_validator(index).kill().await.unwrap();
    let respond = move |request| match (request, page.clone()) {
        (Request::GetStatus, _) => Some(status.clone()),
        (Request::Authorize(_), _) if stall == Stall::Authorize => None,
        (Request::Audit { start, bucket, .. }, Response::Audit(mut page)) => {
            page.next = (stall == Stall::Pages || bucket.is_some()).then_some(start + 1);
            page.checksums.rotate_left(index / 3);
            Some(Response::Audit(page))
        }
        _ => Some(Response::Done),
    };
    let address = test.get_network().get_file().validators[index].endpoint.parse().unwrap();
    let options = ListenerOptions::new(VALIDATOR_OPTIONS);
    let mut listener = Listener::bind(address, &test.keys.validator_keys[index], options).unwrap();
    tokio::spawn(async move {
        loop {
            let (mut connection, respond) = (listener.accept().await, respond.clone());
            tokio::spawn(async move {
                while let Ok(frame) = connection.receiver.receive().await {
                    let Envelope { id, body } = codec::decode(&frame).unwrap();
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    if let Some(body) = respond(body) {
                        connection
                            .sender
                            .try_send(codec::encode(&Envelope { id, body }).into())
                            .ok();
                    }
                }
            });
        }
    });
}

#[tokio::test]
async fn audit_ends_if_both_validators_of_a_difference_have_endless_listings() {
    let test = TestCluster::start(&[100]).await;
    for index in 0..4 {
        replace_validator(&test, index, Stall::Listings).await;
    }
    let report =
        tokio::time::timeout(TIMEOUT, run_tool(&test, "audit --timeout 3", 4)).await.unwrap();
    assert_eq!(report["matching"], json!([0, 1, 2]));
}

async fn audit_beside_stalling_validator(stall: Stall) {
    let test = TestCluster::start(&[100]).await;
    replace_validator(&test, 3, stall).await;
    let report = tokio::time::timeout(TIMEOUT, run_tool(&test, "audit", 0)).await.unwrap();
    assert_eq!(report["unreachable"][0][0], 3);
}

#[tokio::test]
async fn audit_ends_beside_a_validator_that_ignores_its_delegation() {
    audit_beside_stalling_validator(Stall::Authorize).await;
}

#[tokio::test]
async fn audit_ends_beside_a_validator_with_endless_pages() {
    audit_beside_stalling_validator(Stall::Pages).await;
}
