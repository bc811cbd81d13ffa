//! The network through crashes, partitions and lost disks.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use quorumpay_client::{Client, ClientConfig, Outcome, Route};
use quorumpay_harness::{
    cluster::{Impairment, Process},
    faults::disk::{DataCopy, wipe_data},
    process_id::ProcessId,
    workload::FaultKind,
};
use quorumpay_monitor::status::{fetch_status, is_voting};
use quorumpay_protocol::{
    ValidatorIndex,
    message::{ApplyResult, RefusalReason},
};

use crate::network::{TestCluster, settle_transfer};

#[tokio::test]
async fn all_validators_killed_at_once_under_load_lose_nothing() {
    const SENDER_COUNT: usize = 16;
    const TRANSFER_COUNT: u64 = 30;
    let test = TestCluster::start(&[100; SENDER_COUNT]).await;
    let client = test.connect_client(Route::Gateways);
    let pay = async |sender| {
        for sequence in 0..TRANSFER_COUNT {
            let transfer = test.keys.sign_transfer(sender, sequence, &[(SENDER_COUNT, 1)]);
            settle_transfer(&client, transfer).await;
        }
    };
    let crash = async {
        test.wait_for_status(0, |status| status.applied_count >= 50).await;
        let validators = (0..4).map(|index| test.get_validator(index));
        try_join_all(validators.clone().map(Process::kill)).await.unwrap();
        validators.clone().try_for_each(Process::start).unwrap();
    };
    tokio::join!(join_all((0..SENDER_COUNT).map(pay)), crash);
    test.assert_converges(SENDER_COUNT as u64 * TRANSFER_COUNT).await;
    for validator in 0..4 {
        assert_eq!(test.wait_for_status(validator, is_voting).await.incarnation.0, 0);
    }
}

#[tokio::test]
async fn payment_leaves_no_lock_without_a_quorum_and_completes_when_it_returns() {
    let test = TestCluster::start(&[100; 2]).await;
    let stopped = (2..4).map(|index| test.get_validator(index));
    try_join_all(stopped.clone().map(Process::kill)).await.unwrap();
    let payments = [(Route::Direct, 0), (Route::Gateways, 1)].map(|(route, sender)| {
        let config = ClientConfig { timeout: Duration::from_secs(3), ..ClientConfig::new(route) };
        let client = Client::connect(test.get_network().clone(), config);
        (client, test.keys.sign_transfer(sender, 0, &[(2, 1)]))
    });
    for (client, transfer) in &payments {
        let outcome = client.submit(transfer.clone()).await;
        assert!(matches!(outcome, Outcome::Pending(_)), "{outcome:?}");
        for validator in 0..2 {
            assert_eq!(test.wait_for_status(validator, is_voting).await.lock_count, 0);
        }
    }
    stopped.clone().try_for_each(Process::start).unwrap();
    for (client, transfer) in payments {
        settle_transfer(&client, transfer).await;
    }
    test.assert_converges(2).await;
}

#[tokio::test]
async fn dormant_account_pays_after_every_validator_was_wiped() {
    let test = TestCluster::start(&[100]).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 60)])).await;
    test.settle_transfer(test.keys.sign_transfer(1, 0, &[(2, 10)])).await;
    test.assert_converges(2).await;
    for index in 0..4 {
        let validator = test.get_validator(index);
        validator.kill().await.unwrap();
        wipe_data(validator.get_setup()).await.unwrap();
        validator.start().unwrap();
        assert_eq!(test.wait_for_status(index, is_voting).await.incarnation.0, 2);
    }
    test.settle_transfer(test.keys.sign_transfer(1, 1, &[(2, 50)])).await;
    test.assert_converges(3).await;
    assert_eq!(test.read_balances(0).await, [40, 0, 60]);
}

#[tokio::test]
async fn rolled_back_validator_recovers_and_accepts_no_conflict_with_a_forgotten_vote() {
    let test = TestCluster::start(&[100]).await;
    let [first, second] = [1, 2].map(|payee| test.keys.sign_transfer(0, 0, &[(payee, 100)]));
    let validator = test.get_validator(0);
    let copy = DataCopy::create(validator.get_setup()).await.unwrap();
    // The sender holds a certificate that it shows to nobody.
    for voter in 0..3 {
        assert_eq!(test.request_vote(voter, &first).await.reasons, []);
    }
    validator.kill().await.unwrap();
    copy.restore().await.unwrap();
    validator.start().unwrap();
    assert_eq!(test.wait_for_status(0, is_voting).await.incarnation.0, 2);
    let reasons = test.request_vote(0, &second).await.reasons;
    assert!(
        matches!(reasons[..], [RefusalReason::Conflict | RefusalReason::Applied]),
        "{reasons:?}"
    );
}

#[tokio::test]
async fn credit_is_spent_although_one_of_the_only_quorum_has_missed_it() {
    let test = TestCluster::start(&[100]).await;
    test.get_relay(3).pause_and_wait().unwrap();
    let credit = test.keys.sign_transfer(0, 0, &[(1, 60)]);
    for validator in 0..3 {
        assert!(test.apply_transfer(validator, &credit).await.get_applied_id().is_some());
    }
    test.get_validator(0).kill().await.unwrap();
    let spend = test.keys.sign_transfer(1, 0, &[(2, 60)]);
    assert_eq!(test.request_vote(3, &spend).await.reasons, [RefusalReason::InsufficientFunds]);

    let resume_relay = async {
        test.wait_for_status(1, |status| status.lock_count + status.applied_count > 1).await;
        test.get_relay(3).set_paused(false).unwrap();
    };
    let (certificate, ()) = tokio::join!(test.settle_transfer(spend), resume_relay);
    let signers: Vec<_> = certificate.proof.votes.iter().map(|vote| vote.signer.0).collect();
    assert_eq!(signers, [1, 2, 3]);
}

#[tokio::test]
async fn partitioned_validator_and_its_relay_learn_nothing_until_the_partition_ends() {
    let test = TestCluster::start_with_faults(4, &[100], &[(FaultKind::Partition, 0)]).await;
    let partition = Impairment { is_partitioned: true, ..Impairment::default() };
    test.cluster.set_impairment(ProcessId::validator(0), partition);
    // Only a relay can carry this certificate, and those of validators 2 and 3 do.
    let transfer = test.keys.sign_transfer(0, 0, &[(1, 60)]);
    assert!(matches!(test.apply_transfer(1, &transfer).await, ApplyResult::Applied(_)));
    test.settle_transfer(test.keys.sign_transfer(1, 0, &[(2, 10)])).await;

    assert!(fetch_status(test.get_network(), ValidatorIndex(0)).await.is_err());
    assert_eq!(test.wait_for_status(0, is_voting).await.applied_count, 0);
    test.cluster.set_impairment(ProcessId::validator(0), Impairment::default());
    test.assert_converges(2).await;
}

#[tokio::test]
async fn usage_accumulates_across_restarts() {
    let test = TestCluster::start(&[100]).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    let validator = test.get_validator(0);
    let before = validator.sample_usage().await;
    assert!(before.network_bytes > 0 && before.peak_rss_bytes > 0, "{before:?}");
    validator.kill().await.unwrap();
    validator.start().unwrap();
    test.wait_for_status(0, is_voting).await;
    let after = validator.sample_usage().await;
    assert!(after.network_bytes > before.network_bytes, "{before:?} {after:?}");
    assert!(after.cpu_time >= before.cpu_time && after.disk_bytes >= before.disk_bytes);
}

#[tokio::test]
async fn unexpected_exit_is_reported_with_the_log() {
    let test = TestCluster::start(&[100]).await;
    let relay = test.get_relay(2);
    relay.kill().await.unwrap();
    std::fs::write(relay.get_setup().get_config_path(), "colour = 1").unwrap();
    relay.start().unwrap();
    let message = test.cluster.wait_for_failure().await.to_string();
    assert!(message.starts_with("relay-2 exited") && message.contains("colour"), "{message}");
}
