//! Certificates on their way to the validators.

use quorumpay_driver::{Failure, Operation, Outcome, Reply};
use quorumpay_protocol::{
    ValidatorIndex,
    message::{Rejection, Request},
};

use crate::{behavior::Behavior, simulation::Simulation};

#[test]
fn record_follows_an_unknown_batch() {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(1..2, Behavior::EvictBatches);
    simulation.submit_payment();
    simulation.run_for(4);
    assert!(simulation.get_applied_counts().iter().all(|count| *count == 1));
    assert_eq!(simulation.count_requests(|request| matches!(request, Request::Apply(_))), 1);
}

#[test]
fn certificate_is_resent_after_a_short_outage_but_not_after_a_long_one() {
    for (outage_ms, expected_count) in [(500, 1), (1500, 0)] {
        let mut simulation = Simulation::new(7);
        simulation.disconnect_validators(0..1);
        simulation.set_behavior(1..2, Behavior::Reject(Rejection::Overloaded));
        simulation.submit_payment();
        simulation.run_for(outage_ms);
        simulation.connect_validators(0..1);
        simulation.set_behavior(1..2, Behavior::Honest);
        simulation.run_until_idle();
        assert_eq!(simulation.get_applied_counts()[0], expected_count);
        assert_eq!(simulation.get_applied_counts()[1], expected_count);
        assert!(simulation.count_requests(|request| matches!(request, Request::Apply(_))) < 8);
    }
}

#[test]
fn validators_that_are_catching_up_get_only_probes_until_they_accept_a_record() {
    let mut simulation = Simulation::new(40);
    simulation.set_behavior(0..13, Behavior::CatchUp);
    // The acknowledgments of the others take longer than the first resend delay.
    simulation.set_round_trip(13..40, 50);
    let run_second = |simulation: &mut Simulation| {
        let start = simulation.requests.len();
        for _ in 0..100 {
            simulation.submit_payment();
            simulation.run_for(10);
        }
        let requests = simulation.requests[start..].iter();
        requests.filter(|(validators, _)| validators.contains(ValidatorIndex(0))).count()
    };
    run_second(&mut simulation);
    let request_count = run_second(&mut simulation);
    assert!((10..=20).contains(&request_count), "{request_count} requests for 100 batches");

    simulation.set_behavior(0..13, Behavior::Honest);
    run_second(&mut simulation);
    let applied_count = simulation.get_applied_counts()[0];
    run_second(&mut simulation);
    assert_eq!(simulation.get_applied_counts()[0], applied_count + 100);
}

#[test]
fn forgers_get_every_record_but_few_batches_until_they_are_repaired() {
    let mut simulation = Simulation::new(40);
    let mut run_second = |behavior| {
        simulation.set_behavior(0..13, behavior);
        let earlier_count = simulation.count_requested_votes(0);
        for _ in 0..100 {
            simulation.submit_payment();
            simulation.run_for(10);
        }
        simulation.count_requested_votes(0) - earlier_count
    };
    assert!((10..=11).contains(&run_second(Behavior::ForgeSignatures)));
    let [.., last_count] = [Behavior::Honest; 3].map(&mut run_second);
    assert!(last_count >= 70, "{last_count}");
    assert_eq!(simulation.get_applied_counts(), [400; 40]);
}

#[test]
fn record_is_resent_to_a_validator_that_declined_it_if_a_quorum_needs_that() {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(0..1, Behavior::Silent);
    simulation.set_behavior(1..2, Behavior::CatchUp);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    let certificate = Box::new(simulation.cluster.test.certify_transfer(&transfer));
    let tag = simulation.submit_operation(Operation::SubmitCertificate(certificate));
    simulation.run_for(10);
    simulation.set_behavior(1..2, Behavior::Honest);
    simulation.run_until_idle();
    assert_eq!(simulation.get_reply(tag), Reply::Acknowledged);
}

#[test]
fn spendable_follows_final_for_new_and_cached_transfers() {
    let mut simulation = Simulation::new(4);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    for _ in 0..2 {
        let operation = Operation::Submit { transfer: transfer.clone(), notify_spendable: true };
        let tag = simulation.submit_operation(operation);
        simulation.run_until_idle();
        let replies = simulation.get_replies(tag);
        assert!(matches!(replies[..], [Reply::Outcome(Outcome::Final(_)), Reply::Spendable]));
    }
}

#[test]
fn deferred_transfer_is_not_spendable_until_a_quorum_applies_it() {
    let mut simulation = Simulation::new(4);
    let [first, second] = [0, 1].map(|n| simulation.sign_transfer(0, n, &[(1, 1)]));
    simulation.apply_transfer(0..2, &first);
    simulation.set_behavior(2..3, Behavior::AcceptEverything);
    let operation = Operation::Submit { transfer: second, notify_spendable: true };
    let tag = simulation.submit_operation(operation);
    simulation.run_for(100);
    assert_eq!(simulation.get_replies(tag).len(), 1);
    simulation.apply_transfer(3..4, &first);
    simulation.run_until_idle();
    assert_eq!(simulation.get_replies(tag)[1], Reply::Spendable);
}

#[test]
fn submitted_certificate_is_acknowledged_by_a_quorum_only() {
    for (silent_count, expected) in
        [(1, Reply::Acknowledged), (2, Reply::Failed(Failure::NoQuorum))]
    {
        let mut simulation = Simulation::new(4);
        simulation.set_behavior(0..silent_count, Behavior::Silent);
        let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
        let certificate = Box::new(simulation.cluster.test.certify_transfer(&transfer));
        let tag = simulation.submit_operation(Operation::SubmitCertificate(certificate));
        simulation.run_until_idle();
        assert_eq!(simulation.get_reply(tag), expected);
        assert_eq!(simulation.get_applied_counts()[3], 1);
    }
}

#[test]
fn validator_that_answers_records_with_unknown_batch_gets_them_with_backoff() {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(0..1, Behavior::Reject(Rejection::UnknownBatch));
    simulation.submit_payment();
    simulation.run_until_idle();
    let record_count = simulation.count_requests(|request| matches!(request, Request::Apply(_)));
    assert!(record_count < 8, "the record was sent {record_count} times");
}

#[test]
fn records_that_a_validator_has_missed_follow_at_a_multiple_of_the_rate_of_new_ones() {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(0..1, Behavior::Reject(Rejection::Overloaded));
    simulation.run_load(900);
    simulation.set_behavior(0..1, Behavior::Honest);
    let counts = Vec::from_iter((0..50).map(|_| {
        simulation.requests.clear();
        simulation.run_load(20);
        simulation.count_requests(|request| matches!(request, Request::Apply(_)))
    }));
    // Four new records in each interval, and twice as many late ones.
    assert!(counts.iter().all(|count| *count <= 16), "records per 20 ms: {counts:?}");
    simulation.run_until_idle();
    let applied_counts = simulation.get_applied_counts();
    assert!(applied_counts[0] >= 1500, "{applied_counts:?}");
}
