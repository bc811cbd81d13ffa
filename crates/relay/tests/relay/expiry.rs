//! Abandoned cancellations and confirmations, and revoked transfers.

use std::{ops::Range, time::Duration};

use quorumpay_protocol::{
    Amount, EquivocationProof, ValidatorIndex,
    expiry::{ExpiryBatch, ExpiryRequest, Reinstatement, Suspension},
    message::{Request, Response},
    testing::TestNetwork,
};
use quorumpay_relay::Relay;
use quorumpay_testkit::Role;

use crate::cluster::Cluster;

const SECOND: Duration = Duration::from_secs(1);

fn store_requests(cluster: &mut Cluster, validators: Range<usize>, requests: &[ExpiryRequest]) {
    for batch in ExpiryBatch::split(requests.iter().cloned()) {
        for validator in validators.clone() {
            let request = Request::ExpiryVote(batch.clone().into());
            let response = cluster.send_request(validator, Role::Gateway, request);
            assert!(matches!(response, Response::Vote(reply) if reply.reasons.is_empty()));
        }
    }
}

fn count_requests(cluster: &Cluster, is_counted: fn(&Request) -> bool) -> usize {
    cluster.requests.iter().filter(|sent| is_counted(&sent.request)).count()
}

#[test]
fn cancellation_at_all_validators_is_completed_by_one_relay() {
    let mut cluster = Cluster::start(10);
    let requests = Vec::from_iter((0..50).map(|sender| cluster.test.sign_cancellation(sender, 0)));
    store_requests(&mut cluster, 0..10, &requests);
    cluster.run_for(2 * SECOND);
    assert_eq!(count_requests(&cluster, |request| matches!(request, Request::ExpiryVote(_))), 0);
    cluster.wait_until_applied(9 * SECOND, 0..10, 50);
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.sum_statistics(|statistics| statistics.completed_decision_count), 50);
}

#[test]
fn decision_at_one_validator_is_completed() {
    let mut cluster = Cluster::start(10);
    let test = &cluster.test;
    let revocations = Vec::from_iter((0..20).map(|sender| test.sign_revocation(sender, 0)));
    let decisions = Vec::from_iter((0..20).map(|sender| match sender % 2 {
        0 => test.sign_cancellation(sender, 0),
        _ => test.sign_confirmation(sender, &test.sign_transfer(sender, 0, &[(20, 1)])),
    }));
    store_requests(&mut cluster, 0..10, &revocations);
    store_requests(&mut cluster, 4..5, &decisions);
    cluster.wait_until_applied(25 * SECOND, 0..10, 20);
    assert_eq!(cluster.read_account(0, 20).credit_count, 10);
}

#[test]
fn reset_connections_do_not_pause_the_forwarding_of_a_decision() {
    let mut cluster = Cluster::start(4);
    (1..4).for_each(|index| _ = cluster.stop_relay(index));
    let cancellation = cluster.test.sign_cancellation(0, 0);
    store_requests(&mut cluster, 0..1, &[cancellation]);
    cluster.wait_until(25 * SECOND, |cluster| {
        count_requests(cluster, |request| matches!(request, Request::ExpiryVote(_))) > 0
    });
    for handle_event in [Relay::handle_disconnected, Relay::handle_connected] {
        let now = cluster.now;
        let relay = &mut cluster.relays[0].as_mut().unwrap().relay;
        (1..4).for_each(|peer| handle_event(relay, now, ValidatorIndex(peer)));
        cluster.run_for(SECOND / 10);
    }
    assert_eq!(cluster.get_status(0).applied_count, 0);
    cluster.wait_until_applied(15 * SECOND, 0..1, 1);
}

#[test]
fn confirmation_that_only_its_holders_admit_is_completed_with_endorsements() {
    let mut cluster = Cluster::start_network(TestNetwork::new(4, &[100; 2]));
    let mut transfer = cluster.test.sign_transfer(0, 0, &[(1, 1)]).transfer;
    // The identity has small order.
    transfer.iter_addresses_mut().last().unwrap().0 = std::array::from_fn(|i| u8::from(i == 0));
    let signed = transfer.sign(cluster.test.network.get_id(), &TestNetwork::derive_account_key(0));
    let confirmation = cluster.test.sign_confirmation(0, &signed);
    let revocation = cluster.test.sign_revocation(0, 0);
    store_requests(&mut cluster, 2..4, &[revocation]);
    let mut batch = ExpiryBatch::from(confirmation.clone());
    batch.endorsements = cluster.test.certify_decision(confirmation).votes;
    for validator in 0..2 {
        cluster.send_request(validator, Role::Gateway, Request::ExpiryVote(batch.clone().into()));
    }
    cluster.wait_until_applied(25 * SECOND, 0..4, 1);
    assert_eq!(cluster.read_account(3, 0).balance, Amount(99));
}

#[test]
fn slot_with_both_decisions_is_retried_rarely() {
    let mut cluster = Cluster::start(4);
    let cancellation = cluster.test.sign_cancellation(0, 0);
    let confirmation =
        cluster.test.sign_confirmation(0, &cluster.test.sign_transfer(0, 0, &[(1, 1)]));
    let revocation = cluster.test.sign_revocation(0, 0);
    store_requests(&mut cluster, 0..4, &[revocation]);
    store_requests(&mut cluster, 0..2, &[cancellation]);
    store_requests(&mut cluster, 2..4, &[confirmation]);
    cluster.run_for(80 * SECOND);
    cluster.requests.clear();
    cluster.run_for(66 * SECOND);
    // Each relay sends each validator one batch, and a confirmation once more with its endorsements.
    let request_count =
        count_requests(&cluster, |request| matches!(request, Request::ExpiryVote(_)));
    assert_eq!((request_count, cluster.get_status(0).applied_count), (4 * (2 + 2 * 2), 0));
}

#[test]
fn transfer_is_given_up_at_more_than_f_revocations() {
    let mut cluster = Cluster::start(4);
    let transfers = [0, 1].map(|sender| cluster.test.sign_transfer(sender, 0, &[(2, 1)]));
    let [first, second] = [0, 1].map(|sender| cluster.test.sign_revocation(sender, 0));
    store_requests(&mut cluster, 2..4, &[first]);
    store_requests(&mut cluster, 3..4, &[second]);
    cluster.lock_transfers(0..2, &transfers);
    cluster.wait_until(60 * SECOND, |cluster| {
        cluster.sum_statistics(|statistics| statistics.revoked_transfer_count) == 2
    });
    cluster.wait_until_applied(SECOND, 0..4, 1);
    cluster.requests.clear();
    cluster.run_for(60 * SECOND);
    assert_eq!(count_requests(&cluster, |request| request.get_batch().is_some()), 0);
    assert_eq!(cluster.read_account(0, 0).next_sequence.0, 0);
}

#[test]
fn final_transfer_is_completed_beside_a_suspension_and_a_silent_voter() {
    let mut cluster = Cluster::start(4);
    let (transfer, suspension) =
        (cluster.test.sign_transfer(0, 0, &[(2, 1)]), cluster.test.sign_suspension(0, 0));
    cluster.lock_transfers(1..4, &[transfer]);
    store_requests(&mut cluster, 0..1, &[suspension]);
    cluster.stop_validator(3);
    cluster.wait_until_applied(40 * SECOND, 0..3, 1);
    assert_eq!(cluster.read_account(0, 2).credit_count, 1);
}

#[test]
#[should_panic(expected = "known issue: relays reinstate no transfer of an equivocator")]
fn known_issue_suspension_blocks_the_quorum_lock_of_an_equivocator() {
    let mut cluster = Cluster::start(4);
    let [transfer, conflict] =
        [1, 2].map(|amount| cluster.test.sign_transfer(0, 0, &[(2, amount)]));
    let suspension = cluster.test.sign_suspension(0, 0);
    let ExpiryRequest::Suspension(Suspension { signature, .. }) = suspension else {
        unreachable!()
    };
    let request = Reinstatement { transfer: transfer.clone(), suspension_signature: signature };
    cluster.stop_validator(3);
    store_requests(&mut cluster, 0..3, &[ExpiryRequest::Reinstatement(request)]);
    for index in 0..3 {
        let proof = EquivocationProof([transfer.clone(), conflict.clone()]);
        cluster.send_request(index, Role::Delegate, Request::SubmitProofs(vec![proof]));
        assert_eq!(cluster.get_status(index).proof_count, 1);
    }
    cluster.run_for(60 * SECOND);
    let applied_count = cluster.get_status(0).applied_count;
    assert_eq!(applied_count, 1, "known issue: relays reinstate no transfer of an equivocator");
}

#[test]
fn transfer_that_a_quorum_has_suspended_is_not_reinstated() {
    let mut cluster = Cluster::start(4);
    let (transfer, suspension) =
        (cluster.test.sign_transfer(0, 0, &[(2, 1)]), cluster.test.sign_suspension(0, 0));
    cluster.lock_transfers(0..1, &[transfer]);
    store_requests(&mut cluster, 1..4, &[suspension]);
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.sum_statistics(|statistics| statistics.revoked_transfer_count), 1);
    assert_eq!(cluster.get_status(0).applied_count, 0);
}
