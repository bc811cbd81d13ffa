//! A copy of a validator beside the original, and a validator that votes twice.

use std::process::Command;

use quorumpay_client::Route;
use quorumpay_harness::workload::{Behavior, FaultKind};
use quorumpay_protocol::{
    BatchTree,
    evidence::{Acceptance, DoubleSigningRequest, Evidence},
    message::{Request, Response},
};
use serde_json::{Value, json};

use super::{
    deployment::{Deployment, HOST_COUNT, NETWORK, format_validator_command},
    payments::Payments,
};
use crate::{
    audit::run_tool,
    network::{TestCluster, settle_transfer, wait_until},
    shell::EXECUTABLE,
};

const COPY: usize = HOST_COUNT;

/// Copies host 0, and starts the original again.
async fn install_copy(deployment: &mut Deployment) {
    deployment.stop_host(0).await;
    deployment.run_script("", &format!("cp -a --sparse=always host0 host{COPY}"));
    deployment.install_host(COPY);
    deployment.set_config_value(
        COPY,
        "relay",
        "validator",
        deployment.get_validator_index(0) as i64,
    );
    deployment.start_host(0);
    deployment.wait_for_voting_count(HOST_COUNT).await;
    assert_eq!(deployment.fetch_status()["double_signers"], json!([]));
}

async fn start_copy_and_wait_for_both_to_stop(deployment: &mut Deployment) {
    deployment.start_host(COPY);
    for host in [0, COPY] {
        deployment.wait_for_reason(host, "validator", "validator clear-duplicate").await;
        deployment.wait_for_metric(host, "validator", "duplicate", |value| value == 1.0).await;
    }
    deployment.wait_for_reason(COPY, "relay", "duplicate").await;
}

#[tokio::test]
async fn original_without_a_relay_stops_too_and_returns_only_through_a_recovery() {
    let mut deployment = Deployment::install().start().await;
    // The marker belongs beside the watermark, and not beside a symbolic link to the key.
    deployment.run_script("host0", "ln -s var/lib/quorumpay-validator/keys/validator.key link");
    install_copy(&mut deployment).await;
    deployment.stop_process(0, "validator");
    let link = deployment.shell.get_path("host0/link");
    deployment.set_config_value(0, "validator", "key", link.to_str().unwrap());
    let assert_error = |deployment: &Deployment, command, expected| {
        let message = deployment.shell.expect_error(1, &format_validator_command(0, command));
        assert!(message.contains(expected), "{message}");
    };
    assert_error(&deployment, "clear-duplicate", "nothing to clear");
    deployment.start_process(0, "validator");
    assert_eq!(deployment.fetch_incarnation(0).await, 0);

    deployment.stop_process(0, "relay");
    start_copy_and_wait_for_both_to_stop(&mut deployment).await;
    deployment.kill_host(COPY);
    deployment.stop_process(0, "validator");
    deployment.run_script("host0", "test -e var/lib/quorumpay-validator/keys/duplicate-instance");
    ["validator", "relay"].into_iter().for_each(|role| deployment.start_process(0, role));
    deployment.wait_for_reason(0, "validator", "validator clear-duplicate").await;
    assert_error(&deployment, "check", "validator clear-duplicate");
    assert_error(&deployment, "clear-duplicate", "in use by another process");

    deployment.stop_process(0, "validator");
    deployment.run_validator_command(0, "clear-duplicate");
    deployment.start_process(0, "validator");
    assert_eq!(deployment.fetch_incarnation(0).await, 1000);
}

#[tokio::test]
async fn validator_and_its_full_copy_stop_voting_and_are_named() {
    let mut deployment = Deployment::install().start().await;
    let payments = Payments::start(&deployment);
    payments.wait_for_progress().await;
    install_copy(&mut deployment).await;
    start_copy_and_wait_for_both_to_stop(&mut deployment).await;
    payments.wait_for_progress().await;
    deployment
        .wait_for_metric(1, "validator", "double_signing_evidence", |count| count == 1.0)
        .await;
    deployment.kill_host(COPY);
    deployment.stop_process(0, "validator");
    deployment.run_validator_command(0, "clear-duplicate");
    deployment.start_process(0, "validator");
    payments.finish(&deployment).await;
    (0..HOST_COUNT).for_each(|host| deployment.kill_host(host));
    (1..HOST_COUNT).for_each(|host| deployment.start_host(host));
    deployment.wait_for_voting_count(HOST_COUNT - 1).await;
    let index = deployment.get_validator_index(0);
    let expected = json!([{"index": index, "name": "host0", "kind": "duplicate_instance"}]);
    assert_eq!(deployment.fetch_status()["double_signers"], expected);
    assert_eq!(
        deployment.shell.run_command(&format!("audit {NETWORK}"))["double_signers"],
        expected
    );
}

#[tokio::test]
async fn validator_that_votes_for_both_transfers_of_an_equivocation_is_named() {
    let behavior = Behavior::SignEverything;
    let test =
        TestCluster::start_with_faults(4, &[100], &[(FaultKind::Byzantine { behavior }, 3)]).await;
    test.cluster.set_behavior(3, Some(behavior)).unwrap();
    let transfers = [1, 2].map(|amount| test.keys.sign_transfer(0, 0, &[(1, amount)]));
    let mut acceptances = Vec::new();
    for signed in &transfers {
        let request_vote = async || {
            Some(test.request_vote(3, signed).await).filter(|reply| reply.reasons.is_empty())
        };
        let tree = BatchTree::build(&[signed.transfer.compute_id(test.get_network().get_id())]);
        acceptances.push(Acceptance::new(
            &signed.transfer,
            &tree,
            0,
            wait_until(request_vote).await.vote,
        ));
    }
    let evidence = Evidence::DoubleVote(acceptances.try_into().unwrap());
    let request = Request::DoubleSigning(DoubleSigningRequest::SubmitEvidence(evidence));
    assert_eq!(test.send_request(0, request).await, Response::Done);

    let mut command = Command::new(EXECUTABLE);
    command.args(["--json", "status", "--network"]).arg(test.cluster.get_network_path());
    let signers = wait_until(async || {
        let status: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
        Some(status["double_signers"].clone()).filter(|signers| *signers != json!([]))
    });
    assert_eq!(signers.await, json!([{"index": 3, "name": "validator-3", "kind": "double_vote"}]));
}

#[tokio::test]
async fn gateway_submits_the_evidence_of_a_double_vote() {
    let behavior = Behavior::SignEverything;
    let faults = [(FaultKind::Byzantine { behavior }, 2)];
    let test = TestCluster::start_with_faults(4, &[1_000_000], &faults).await;
    test.cluster.set_behavior(2, Some(behavior)).unwrap();
    let (client, mut sequence) = (test.connect_client(Route::Gateways), 0);
    // The behavior starts asynchronously, and a gateway does not wait for a slow validator's vote.
    wait_until(async || {
        let [first, second] =
            [1, 2].map(|amount| test.keys.sign_transfer(0, sequence, &[(1, amount)]));
        settle_transfer(&client, first).await;
        client.submit(second).await;
        sequence += 1;
        (run_tool(&test, "status", 0).await["double_signers"] != json!([])).then_some(())
    })
    .await;
    test.assert_converges(sequence).await;
    let expected = json!([{"index": 2, "name": "validator-2", "kind": "double_vote"}]);
    for tool in ["status", "audit"] {
        assert_eq!(run_tool(&test, tool, 0).await["double_signers"], expected, "{tool}");
    }
}
