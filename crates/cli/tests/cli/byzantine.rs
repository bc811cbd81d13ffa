//! The lies of a Byzantine validator, and the honest network's tolerance of each.

use std::process::Command;

use quorumpay_client::Route;
use quorumpay_harness::{
    cluster::spawn_child,
    faults::disk::wipe_data,
    workload::{Behavior, FaultKind},
};
use quorumpay_monitor::status::is_voting;
use quorumpay_protocol::{
    Amount, BatchTree, SignedTransfer,
    message::{RefusalReason, VoteReply},
    testing::TestNetwork,
};

use crate::{
    network::{TestCluster, settle_transfer, wait_until},
    shell::{Background, EXECUTABLE},
};

/// Starts a cluster whose validator 0 can lie, and is honest so far.
async fn start_with_byzantine_validator(validator_count: usize) -> TestCluster {
    let faults = [(FaultKind::Byzantine { behavior: Behavior::Mixed }, 0)];
    TestCluster::start_with_faults(validator_count, &[100], &faults).await
}

fn is_signed(test: &TestCluster, reply: &VoteReply, signed: &SignedTransfer) -> bool {
    let tree = BatchTree::build(&[signed.transfer.compute_id(test.get_network().get_id())]);
    reply.vote.verify(test.get_network().get_committee(), &tree.get_batch_id())
}

#[tokio::test]
async fn each_behavior_changes_the_votes_of_a_running_validator() {
    let test = start_with_byzantine_validator(4).await;
    test.kill_relays().await;
    let [first, second] = [1, 2].map(|payee| test.keys.sign_transfer(0, 0, &[(payee, 100)]));
    assert_eq!(test.request_vote(0, &first).await.reasons, []);
    assert_eq!(test.request_vote(0, &second).await.reasons, [RefusalReason::Conflict]);

    let wait_for_vote = async |behavior, transfer, is_valid, condition: fn(&VoteReply) -> bool| {
        test.cluster.set_behavior(0, behavior).unwrap();
        wait_until(async || {
            let reply = test.request_vote(0, transfer).await;
            (is_signed(&test, &reply, transfer) == is_valid && condition(&reply)).then_some(())
        })
        .await;
    };
    let accepts = |reply: &VoteReply| reply.vote.body.refused.is_empty();
    let refuses = |reply: &VoteReply| reply.vote.body.refused.contains(0);
    let excludes_others = |reply: &VoteReply| reply.vote.body.view.iter().next().is_some();
    wait_for_vote(Some(Behavior::SignEverything), &second, true, accepts).await;
    wait_for_vote(Some(Behavior::RefuseEverything), &first, true, refuses).await;
    wait_for_vote(Some(Behavior::Mixed), &second, true, accepts).await;
    wait_for_vote(Some(Behavior::RandomVotes), &first, true, excludes_others).await;
    wait_for_vote(Some(Behavior::InvalidSignatures), &first, false, accepts).await;
    wait_for_vote(None, &second, true, refuses).await;
}

#[tokio::test]
async fn payments_and_reads_are_right_under_every_behavior() {
    use Behavior::*;
    let test = start_with_byzantine_validator(4).await;
    let clients = [Route::Gateways, Route::Direct].map(|route| test.connect_client(route));
    let mut sequence = 0;
    for behavior in [
        SignEverything,
        RefuseEverything,
        RandomVotes,
        InvalidSignatures,
        FalseReads,
        FalseHistory,
        Slow,
        Mixed,
    ] {
        test.cluster.set_behavior(0, Some(behavior)).unwrap();
        for client in clients.iter().cycle().take(10) {
            let transfer = test.keys.sign_transfer(0, sequence, &[(1, 1)]);
            settle_transfer(client, transfer).await.verify(test.get_network()).unwrap();
            sequence += 1;
            let state =
                client.read_account(TestNetwork::derive_address(0), sequence).await.unwrap();
            let expected = (Amount(100 - sequence), sequence);
            assert_eq!((state.balance, state.next_sequence.0), expected, "{behavior}");
        }
    }
    test.cluster.set_behavior(0, None).unwrap();
    test.assert_converges(sequence).await;
}

#[tokio::test]
async fn wiped_validator_recovers_beside_false_history() {
    let test = start_with_byzantine_validator(7).await;
    test.cluster.set_behavior(0, Some(Behavior::FalseHistory)).unwrap();
    let client = test.connect_client(Route::Gateways);
    for sequence in 0..50 {
        settle_transfer(&client, test.keys.sign_transfer(0, sequence, &[(1, 1)])).await;
    }
    let validator = test.get_validator(1);
    validator.kill().await.unwrap();
    wipe_data(validator.get_setup()).await.unwrap();
    validator.start().unwrap();
    let status =
        test.wait_for_status(1, |status| is_voting(status) && status.applied_count == 50).await;
    assert_eq!(status.incarnation.0, 2);
    test.assert_converges(50).await;
}

#[tokio::test]
async fn byzantine_command_replaces_a_validator_and_waits_for_its_start_time() {
    let test = TestCluster::start(&[100]).await;
    let validator = test.get_validator(0);
    validator.kill().await.unwrap();
    for (start_at, is_honest) in [(u32::MAX, true), (0, false)] {
        let mut command = Command::new(EXECUTABLE);
        command.args([
            "byzantine",
            "--behavior",
            "false_reads",
            "--start-at",
            &start_at.to_string(),
        ]);
        command
            .arg("--config")
            .arg(validator.get_setup().get_config_path())
            .env("RUST_LOG", "error");
        let _process = Background(spawn_child(&mut command).unwrap());
        test.wait_for_status(0, is_voting).await;
        // A quarter of the lies keep the balance and falsify the sequence.
        let mut balances = Vec::new();
        for _ in 0..20 {
            balances.push(test.read_balances(0).await);
        }
        assert_eq!(balances == [[100]; 20], is_honest, "{balances:?}");
    }
}
