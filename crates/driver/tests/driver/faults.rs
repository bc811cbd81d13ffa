//! Validators that crash, stall, shed load or lie.

use quorumpay_driver::DriverConfig;
use quorumpay_driver::{Outcome, PendingReason, Reply, TransferClass};
use quorumpay_protocol::{
    Announcement, Incarnation, ValidatorIndex, codec,
    message::{RefusalReason, Rejection, Request, Response},
};
use quorumpay_testkit::{Role, byzantine::VoteMutation};

use crate::{
    behavior::Behavior,
    simulation::{Simulation, to_duration},
};

/// A fault costs a few batches one hedge and one round trip, and later batches nothing. The faulty
/// validators are the fastest, so their latency does not exclude them.
fn check_latency_with_thirteen_faulty(inject_fault: impl Fn(&mut Simulation)) {
    let mut simulation = Simulation::new(40);
    simulation.set_round_trip(0..13, 1);
    simulation.run_load(20);
    inject_fault(&mut simulation);
    let transition = simulation.run_load(150);
    let steady = simulation.run_load(250);
    simulation.run_until_idle();
    assert!(simulation.get_final_latencies(transition).last() <= Some(&to_duration(15)));
    assert_eq!(simulation.get_final_latencies(steady).last(), Some(&to_duration(5 + 2)));
}

macro_rules! test_faulty_behaviors {
    ($($name:ident: $behavior:expr,)*) => {$(
        #[test]
        fn $name() {
            check_latency_with_thirteen_faulty(|simulation| simulation.set_behavior(0..13, $behavior));
        }
    )*};
}

test_faulty_behaviors! {
    thirteen_are_silent: Behavior::Silent,
    thirteen_reject: Behavior::Reject(Rejection::NotActive),
    thirteen_refuse: Behavior::RefuseEverything(RefusalReason::Applied),
    thirteen_refuse_randomly: Behavior::RefuseRandomly,
    thirteen_forge_signatures: Behavior::ForgeSignatures,
    thirteen_invent_views: Behavior::InventView,
    thirteen_refuse_out_of_range: Behavior::RefuseOutOfRange,
}

#[test]
fn thirteen_are_slow() {
    check_latency_with_thirteen_faulty(|simulation| simulation.set_round_trip(0..13, 80));
}

#[test]
fn thirteen_disconnect() {
    check_latency_with_thirteen_faulty(|simulation| simulation.disconnect_validators(0..13));
}

#[test]
fn byzantine_validator_stays_avoided_while_it_lies_and_returns_when_it_stops() {
    let refuser = Behavior::RefuseEverything(RefusalReason::SequenceGap);
    for behavior in [Behavior::ForgeSignatures, refuser, Behavior::Silent] {
        let mut simulation = Simulation::new(4);
        let is_healthy = |simulation: &mut Simulation| {
            simulation.submit_payment();
            simulation.run_for(200);
            simulation.driver.get_healthy_validators(simulation.now).contains(ValidatorIndex(0))
        };
        simulation.set_behavior(0..1, behavior);
        assert!((0..60).all(|_| !is_healthy(&mut simulation)), "{behavior:?}");
        simulation.set_behavior(0..1, Behavior::Honest);
        assert!((0..30).any(|_| is_healthy(&mut simulation)), "{behavior:?}");
    }
}

#[test]
fn distant_honest_validators_are_awaited_when_near_ones_refuse() {
    let mut simulation = Simulation::new(40);
    simulation.set_behavior(0..13, Behavior::RefuseEverything(RefusalReason::SequenceGap));
    simulation.set_round_trip(27..40, 300);
    let tag = simulation.submit_payment();
    simulation.run_until_idle();
    simulation.get_certificate(tag);
}

#[test]
fn same_batch_is_resent_after_load_shedding_and_reconnection() {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(0..1, Behavior::Reject(Rejection::Overloaded));
    simulation.set_behavior(1..3, Behavior::Silent);
    let tag = simulation.submit_payment();
    simulation.run_for(100);
    simulation.set_behavior(0..2, Behavior::Honest);
    simulation.disconnect_validators(1..2);
    simulation.connect_validators(1..2);
    simulation.run_until_idle();
    simulation.get_certificate(tag);
    assert_eq!(simulation.batches.len(), 1);
    assert!(simulation.count_requests(|request| matches!(request, Request::Vote(_))) <= 10);
}

#[test]
fn transfer_is_pending_at_the_deadline_without_a_quorum() {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(0..1, Behavior::Silent);
    simulation.set_behavior(1..2, Behavior::ForgeSignatures);
    let tag = simulation.submit_payment();
    simulation.run_until_idle();
    assert_eq!(
        simulation.get_reply(tag),
        Reply::Outcome(Outcome::Pending(PendingReason::NoQuorum))
    );
    assert_eq!(simulation.get_latency(tag), to_duration(2000));
}

#[test]
fn transfer_is_not_sent_without_a_connected_quorum_or_after_its_pending_reply() {
    let mut simulation = Simulation::new(40);
    simulation.disconnect_validators(0..14);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_for(2000);
    let expected = Reply::Outcome(Outcome::Pending(PendingReason::NoQuorum));
    assert_eq!(simulation.get_reply(tag), expected);
    assert_eq!(simulation.count_requests(|_| true), 0);
    assert_eq!(simulation.driver.get_open_bytes(TransferClass::Regular), 0);
    assert!(!simulation.driver.take_overdue(&transfer.transfer));

    simulation.connect_validators(0..14);
    simulation.run_until_idle();
    assert_eq!(simulation.count_requests(|_| true), 0);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_until_idle();
    simulation.get_certificate(tag);
}

#[test]
fn queued_transfer_is_sent_when_a_quorum_connects_before_its_last_deadline() {
    let mut simulation = Simulation::new(4);
    simulation.disconnect_validators(0..4);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    simulation.submit_transfer(&transfer);
    simulation.submit_payment();
    simulation.run_for(1500);
    simulation.connect_validators(0..2);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_for(1000);
    simulation.connect_validators(2..3);
    simulation.run_until_idle();
    assert_eq!(simulation.get_final_latencies(tag..tag + 1), [to_duration(1000 + 2)]);
    assert_eq!(simulation.get_applied_counts(), [1, 1, 1, 0]);
}

#[test]
fn retry_is_not_sent_after_its_pending_reply() {
    let mut simulation = Simulation::new(4);
    let tag = simulation.submit_transfer(&simulation.sign_transfer(0, 1, &[(1, 1)]));
    simulation.run_for(3);
    simulation.disconnect_validators(0..2);
    let request_count = simulation.requests.len();
    simulation.run_for(2000);
    let expected = Reply::Outcome(Outcome::Pending(PendingReason::SequenceGap));
    assert_eq!(simulation.get_reply(tag), expected);
    simulation.connect_validators(0..2);
    simulation.run_until_idle();
    assert_eq!(simulation.requests.len(), request_count);
}

#[test]
fn lagging_validator_delays_only_the_transfer_that_it_refuses() {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(0..1, Behavior::Silent);
    let [first, second] = [0, 1].map(|n| simulation.sign_transfer(0, n, &[(1, 1)]));
    simulation.apply_transfer(2..4, &first);
    let (blocked, neighbor) = (simulation.submit_transfer(&second), simulation.submit_payment());
    simulation.run_for(100);
    assert_eq!(simulation.get_latency(neighbor), to_duration(2));
    assert!(simulation.get_replies(blocked).is_empty());
    simulation.apply_transfer(1..2, &first);
    simulation.run_until_idle();
    assert_eq!(simulation.get_certificate(blocked).transfer, second.transfer);
}

#[test]
fn superseded_vote_is_dropped_and_its_signer_is_told() {
    let mut simulation = Simulation::new(4);
    let (committee, key) = (
        simulation.cluster.test.network.get_committee(),
        &simulation.cluster.test.validator_keys[0],
    );
    let announcement = Announcement::sign(committee, ValidatorIndex(0), key, &(), Incarnation(1));
    let request = Request::Announce(vec![announcement.clone()]);
    simulation.cluster.send_request(2, Role::Relay, request);
    let tag = simulation.submit_payment();
    simulation.run_until_idle();
    let votes = simulation.get_certificate(tag).proof.votes;
    assert_eq!(votes.iter().map(|vote| vote.signer.0).collect::<Vec<_>>(), [1, 2, 3]);
    let expected =
        ([ValidatorIndex(0)].into_iter().collect(), Request::Announce(vec![announcement]));
    assert!(simulation.requests.contains(&expected));
}

#[test]
fn forged_announcement_excludes_nobody() {
    let mut simulation = Simulation::new(4);
    let validators = vec![ValidatorIndex(3)];
    let forgery = VoteMutation::RaiseIncarnations { validators, increment: 1, is_announced: true };
    simulation.cluster.set_mutation(0, forgery);
    let tag = simulation.submit_payment();
    simulation.run_until_idle();
    let votes = simulation.get_certificate(tag).proof.votes;
    assert_eq!(votes.iter().map(|vote| vote.signer.0).collect::<Vec<_>>(), [1, 2, 3]);
}

#[test]
fn batch_completes_after_each_needed_validator_has_refused_another_third_of_it() {
    let mut simulation = Simulation::new(4);
    simulation.disconnect_validators(3..4);
    let sign_transfers = |sequence| {
        Vec::from_iter((0..60).map(|sender| simulation.sign_transfer(sender, sequence, &[(99, 1)])))
    };
    let [predecessors, transfers] = [0, 1].map(sign_transfers);
    for (lagging, third) in predecessors.chunks(20).enumerate() {
        simulation.apply_batch(0..lagging, third);
        simulation.apply_batch(lagging + 1..3, third);
    }
    let tags = Vec::from_iter(transfers.iter().map(|each| simulation.submit_transfer(each)));
    simulation.run_for(1);
    simulation.apply_batch(0..3, &predecessors);
    simulation.run_until_idle();
    assert_eq!(simulation.get_final_latencies(0..tags.len()).last(), Some(&to_duration(2 + 4 + 2)));
}

#[test]
fn validator_has_a_bounded_rate_of_unrequested_bytes_decoded() {
    let mut simulation = Simulation::new(4);
    // Decoding fails at its last byte, which shows that it took place.
    let frame = [codec::encode(&(6u64, Response::Padding(vec![0; 1 << 20]))), vec![0]].concat();
    let mut decoded_count = 0;
    for _ in 0..1000 {
        let (now, validator) = (simulation.now, ValidatorIndex(3));
        decoded_count +=
            usize::from(simulation.driver.handle_frame(now, validator, &frame).is_err());
        simulation.run_load(1);
    }
    assert!((16..=25).contains(&decoded_count), "{decoded_count} MiB were decoded in a second");
    simulation.run_until_idle();
    assert_eq!(simulation.get_applied_counts(), [1000; 4]);
}

#[test]
fn only_a_validator_without_any_useful_vote_counts_as_refusing() {
    let refusal = Behavior::RefuseEverything(RefusalReason::SequenceGap);
    for (behavior, honest_interval, expected_count) in [
        (refusal, 4, 0),
        (refusal, usize::MAX, 1),
        (Behavior::ForgeSignatures, usize::MAX, 1),
        (Behavior::Silent, usize::MAX, 1),
        (Behavior::Reject(Rejection::Overloaded), usize::MAX, 1),
    ] {
        let config = DriverConfig { monitors_activity: true, ..DriverConfig::default() };
        let mut simulation = Simulation::with_config(4, config);
        simulation.run_for(10);
        for index in 1..=19 {
            let is_honest = index % honest_interval == 0;
            simulation.set_behavior(0..1, if is_honest { Behavior::Honest } else { behavior });
            simulation.submit_payment();
            simulation.run_for(110);
        }
        let refusing = simulation.driver.get_refusing_validators(simulation.now);
        assert_eq!(refusing.len(), expected_count, "{behavior:?}, {honest_interval}");
    }
}
