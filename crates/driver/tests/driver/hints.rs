//! Transfers that validators refuse, truthfully or not.

use quorumpay_driver::{Outcome, PendingReason, Refusal, Reply, TransferClass};
use quorumpay_protocol::message::{RefusalReason, Rejection, Request, Response};
use quorumpay_testkit::byzantine::ReadMutation;

use crate::{
    behavior::Behavior,
    simulation::{INITIAL_BALANCE, Simulation, to_duration},
};

fn is_lookup(request: &Request) -> bool {
    matches!(request, Request::GetCertificate(_) | Request::QuerySlots(_))
}

#[test]
fn overdraft_is_refused_without_broadcasting_its_batch() {
    let mut simulation = Simulation::new(40);
    let overdraft = simulation.sign_transfer(0, 0, &[(1, INITIAL_BALANCE + 1)]);
    let (tag, neighbor) = (simulation.submit_transfer(&overdraft), simulation.submit_payment());
    simulation.run_until_idle();
    let refused = Reply::Outcome(Outcome::Refused(Refusal::InsufficientFunds));
    assert_eq!(simulation.get_reply(tag), refused);
    simulation.get_certificate(neighbor);
    assert_eq!(simulation.count_requests(|request| matches!(request, Request::Vote(_))), 30);
}

#[test]
fn replay_does_not_broadcast_its_batch_when_a_spare_voter_is_slow() {
    let mut simulation = Simulation::new(40);
    simulation.set_round_trip(0..1, 80);
    let replayed = simulation.sign_transfer(0, 0, &[(1, 1)]);
    simulation.apply_transfer(0..40, &replayed);
    let tags = [simulation.submit_transfer(&replayed), simulation.submit_payment()];
    simulation.run_until_idle();
    simulation.get_final_latencies(tags[0]..tags[1] + 1);
    assert_eq!(simulation.count_requests(|request| matches!(request, Request::Vote(_))), 30);
}

#[test]
fn transfer_that_splits_the_voters_is_retried_without_broadcasting_its_batch() {
    let mut simulation = Simulation::new(40);
    let [first, second] = [0, 1].map(|n| simulation.sign_transfer(1000, n, &[(1, 1)]));
    simulation.apply_transfer(10..40, &first);
    let tag = simulation.submit_transfer(&second);
    let neighbors = Vec::from_iter((0..15).map(|_| simulation.submit_payment()));
    simulation.run_until_idle();
    assert_eq!(simulation.count_requests(|request| matches!(request, Request::Vote(_))), 30);
    assert!((30..40).all(|validator| simulation.count_requested_votes(validator) == 1));
    assert_eq!(simulation.batches.len(), 1);
    assert!(neighbors.iter().all(|tag| simulation.get_latency(*tag) == to_duration(2)));
    simulation.get_final_latencies(tag..neighbors[14] + 1);
}

#[test]
fn byzantine_validators_that_refuse_few_transfers_of_a_batch_only_delay_them() {
    let mut simulation = Simulation::new(40);
    let [target, rival] = [1, 2].map(|n| simulation.sign_transfer(1000, 0, &[(1, n)]));
    simulation.lock_transfer(0..13, &rival);
    let tag = simulation.submit_transfer(&target);
    for _ in 0..40 {
        (0..100).for_each(|_| _ = simulation.submit_payment());
        simulation.run_for(1);
    }
    assert!(matches!(simulation.get_reply(tag), Reply::Outcome(Outcome::Final(_))));
}

#[test]
fn byzantine_validators_that_refuse_at_random_split_a_batch_only_once() {
    let mut simulation = Simulation::new(40);
    simulation.set_behavior(0..13, Behavior::RefuseRandomly);
    simulation.set_round_trip(13..14, 12);
    let tags = Vec::from_iter((0..100).map(|_| simulation.submit_payment()));
    simulation.run_until_idle();
    assert_eq!(simulation.get_final_latencies(tags[0]..tags[99] + 1).len(), 100);
    assert_eq!(simulation.records.len(), 2);
    let is_record = |request: &Request| matches!(request, Request::Certify(_) | Request::Apply(_));
    assert_eq!(simulation.count_requests(is_record), 2 * simulation.cluster.nodes.len());
}

#[test]
fn replays_of_one_batch_ask_one_validator_and_their_excess_is_shed_at_once() {
    let mut simulation = Simulation::new(4);
    simulation.class = TransferClass::Restricted;
    let transfers = (0..600).map(|sender| simulation.sign_transfer(sender, 0, &[(1, 1)]));
    let transfers = Vec::from_iter(transfers);
    simulation.apply_batch(0..4, &transfers);
    let tags = Vec::from_iter(transfers.iter().map(|each| simulation.submit_transfer(each)));
    simulation.run_for(2);
    let lookups = simulation.requests.iter().filter(|(_, request)| is_lookup(request));
    let recipients = Vec::from_iter(lookups.map(|(validators, _)| *validators));
    // The next validator is asked when the window of the first is full.
    assert_eq!((recipients.len(), recipients.chunk_by(|a, b| a == b).count()), (128, 2));
    for tag in &tags[512..] {
        assert_eq!(simulation.get_reply(*tag), Reply::Outcome(Outcome::Overloaded));
    }
    simulation.run_until_idle();
    // The certificates share their votes, so each response returns its token.
    let slowest = simulation.get_final_latencies(0..512).into_iter().max();
    assert!(slowest < Some(to_duration(30)), "{slowest:?}");

    // 12 of these are cached, and the others were shed.
    let batch_count = simulation.batches.len();
    let resent =
        Vec::from_iter(transfers[500..].iter().map(|each| simulation.submit_transfer(each)));
    simulation.run_until_idle();
    simulation.get_final_latencies(resent[0]..resent[99] + 1);
    assert_eq!(simulation.batches.len(), batch_count, "a resubmission was voted on");
    assert_eq!(simulation.count_requests(is_lookup), 600);
}

#[test]
fn replays_of_a_regular_client_are_shed_beyond_the_lookup_queue() {
    let mut simulation = Simulation::new(4);
    let transfers = (0..4800).map(|n| simulation.sign_transfer(n % 600, 0, &[(n / 600, 1)]));
    let transfers = Vec::from_iter(transfers);
    simulation.apply_batch(0..4, &transfers[..600]);
    for node in &mut simulation.cluster.nodes {
        node.interceptor =
            Some(Box::new(|request, response| (!is_lookup(request)).then_some(response)));
    }
    let tags = Vec::from_iter(transfers.iter().map(|each| simulation.submit_transfer(each)));
    simulation.run_for(50);
    let shed = tags
        .iter()
        .filter(|tag| simulation.get_replies(**tag) == [Reply::Outcome(Outcome::Overloaded)]);
    // The queue holds 4,096, and the sent lookups have left it.
    let retained_count = tags.len() - shed.count();
    assert!(
        (4096..=4096 + simulation.count_requests(is_lookup)).contains(&retained_count),
        "{retained_count}"
    );
}

#[test]
fn overdraft_is_refused_although_thirteen_accept_it() {
    let mut simulation = Simulation::new(40);
    simulation.set_behavior(0..13, Behavior::AcceptEverything);
    let tag = simulation.submit_transfer(&simulation.sign_transfer(0, 0, &[(1, 5000)]));
    simulation.run_until_idle();
    let refused = Reply::Outcome(Outcome::Refused(Refusal::InsufficientFunds));
    assert_eq!(simulation.get_reply(tag), refused);
}

#[test]
fn insufficient_funds_needs_a_quorum() {
    let mut simulation = Simulation::new(4);
    simulation.apply_transfer(0..2, &simulation.sign_transfer(1, 0, &[(0, 500)]));
    let tag = simulation.submit_transfer(&simulation.sign_transfer(0, 0, &[(2, 1500)]));
    simulation.run_until_idle();
    assert_eq!(
        simulation.get_reply(tag),
        Reply::Outcome(Outcome::Pending(PendingReason::NoQuorum))
    );
}

#[test]
fn future_sequence_is_retried_with_backoff_and_then_pending() {
    let mut simulation = Simulation::new(4);
    let tag = simulation.submit_transfer(&simulation.sign_transfer(0, 7, &[(1, 1)]));
    simulation.run_until_idle();
    let pending = Reply::Outcome(Outcome::Pending(PendingReason::SequenceGap));
    assert_eq!(simulation.get_reply(tag), pending);
    assert!((5..15).contains(&simulation.batches.len()));
    let timeout = quorumpay_driver::DriverConfig::default().sequence_gap_timeout;
    assert!((timeout..2 * timeout).contains(&simulation.get_latency(tag)));
}

#[test]
fn applied_slot_is_final_or_superseded_and_reaches_lagging_validators() {
    for is_same_transfer in [true, false] {
        let mut simulation = Simulation::new(4);
        let [applied, other] = [1, 2].map(|n| simulation.sign_transfer(0, 0, &[(1, n)]));
        simulation.apply_transfer(0..2, &applied);
        let tag = simulation.submit_transfer(if is_same_transfer { &applied } else { &other });
        simulation.run_until_idle();
        let certificate = simulation.cluster.test.certify_transfer(&applied);
        let create_outcome = if is_same_transfer { Outcome::Final } else { Outcome::Superseded };
        assert_eq!(simulation.get_reply(tag), Reply::Outcome(create_outcome(certificate)));
        assert_eq!(simulation.count_requests(is_lookup), 1);
        assert!(simulation.get_applied_counts().iter().all(|count| *count == 1));
    }
}

#[test]
fn fetched_certificate_does_not_overtake_the_record_of_its_batch() {
    let mut simulation = Simulation::new(4);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    simulation.apply_transfer(0..2, &transfer);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_for(900);
    assert_eq!(simulation.get_certificate(tag).transfer, transfer.transfer);
    assert_eq!(simulation.get_applied_counts(), [1, 1, 0, 0]);
    simulation.run_for(200);
    assert_eq!(simulation.get_applied_counts(), [1; 4]);
}

#[test]
fn certificate_held_by_one_needed_validator_is_fetched() {
    let mut simulation = Simulation::new(4);
    simulation.disconnect_validators(0..1);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    simulation.apply_transfer(1..2, &transfer);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_until_idle();
    assert_eq!(simulation.get_certificate(tag).transfer, transfer.transfer);
}

#[test]
fn lookup_passes_over_forged_certificates() {
    let mut simulation = Simulation::new(10);
    let [applied, other] = [1, 2].map(|n| simulation.sign_transfer(0, 0, &[(1, n)]));
    simulation.apply_transfer(0..10, &applied);
    let mut forged = simulation.cluster.test.certify_transfer(&applied);
    forged.transfer = other.transfer;
    for index in 0..3 {
        simulation
            .cluster
            .set_mutation(index, ReadMutation::ReplaceCertificate(forged.clone().into()));
    }
    let tag = simulation.submit_transfer(&applied);
    simulation.run_until_idle();
    assert_eq!(simulation.get_certificate(tag).transfer, applied.transfer);
    assert!(simulation.count_requests(is_lookup) > 1);
}

#[test]
fn lookup_rejects_a_valid_certificate_of_another_slot() {
    for (other_sender, other_sequence) in [(0, 0), (0, 2), (2, 1)] {
        let mut simulation = Simulation::new(10);
        let [previous, applied] = [0, 1].map(|n| simulation.sign_transfer(0, n, &[(1, 1)]));
        simulation.apply_transfer(0..10, &previous);
        simulation.apply_transfer(0..10, &applied);
        let other = simulation.sign_transfer(other_sender, other_sequence, &[(1, 1)]);
        let certificate = simulation.cluster.test.certify_transfer(&other);
        for index in 0..3 {
            let mutation = ReadMutation::ReplaceCertificate(certificate.clone().into());
            simulation.cluster.set_mutation(index, mutation);
        }
        let tag = simulation.submit_transfer(&applied);
        simulation.run_until_idle();
        assert_eq!(simulation.get_certificate(tag).transfer, applied.transfer);
        assert!(simulation.count_requests(is_lookup) > 1);
    }
}

#[test]
fn old_slot_is_pending_without_a_lookup() {
    let mut simulation = Simulation::new(40);
    let [old, new] = [0, 1].map(|n| simulation.sign_transfer(0, n, &[(1, 1)]));
    simulation.apply_transfer(0..40, &old);
    simulation.apply_transfer(0..40, &new);
    let tag = simulation.submit_transfer(&old);
    simulation.run_until_idle();
    let pending = Reply::Outcome(Outcome::Pending(PendingReason::OutcomeUnknown));
    assert_eq!(simulation.get_reply(tag), pending);
    assert_eq!(simulation.count_requests(is_lookup), 0);
}

#[test]
fn fourteen_hints_of_an_old_slot_suffice() {
    let mut simulation = Simulation::new(40);
    simulation.set_behavior(0..13, Behavior::RefuseEverything(RefusalReason::SequenceGap));
    simulation.disconnect_validators(27..40);
    let [old, new] = [0, 1].map(|n| simulation.sign_transfer(0, n, &[(1, 1)]));
    simulation.apply_transfer(13..27, &old);
    simulation.apply_transfer(13..27, &new);
    let tag = simulation.submit_transfer(&old);
    simulation.run_until_idle();
    let pending = Reply::Outcome(Outcome::Pending(PendingReason::OutcomeUnknown));
    assert_eq!(simulation.get_reply(tag), pending);
}

#[test]
fn thirteen_false_hints_of_an_old_slot_do_not_hide_its_certificate() {
    let mut simulation = Simulation::new(40);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    simulation.apply_transfer(0..40, &transfer);
    simulation.set_behavior(0..13, Behavior::RefuseEverything(RefusalReason::AppliedEarlier));
    let tags = [simulation.submit_transfer(&transfer), simulation.submit_payment()];
    simulation.run_until_idle();
    assert_eq!(simulation.get_certificate(tags[0]).transfer, transfer.transfer);
    simulation.get_certificate(tags[1]);
}

#[test]
fn thirteen_false_hints_of_an_old_slot_do_not_close_an_open_one() {
    let mut simulation = Simulation::new(40);
    simulation.set_behavior(0..13, Behavior::RefuseEverything(RefusalReason::AppliedEarlier));
    let tag = simulation.submit_transfer(&simulation.sign_transfer(0, 1, &[(1, 1)]));
    simulation.run_until_idle();
    let pending = Reply::Outcome(Outcome::Pending(PendingReason::SequenceGap));
    assert_eq!(simulation.get_reply(tag), pending);
}

#[test]
fn lookup_at_a_distant_silent_validator_ends_at_the_deadline() {
    let mut simulation = Simulation::new(4);
    simulation.set_round_trip(0..4, 1000);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    simulation.apply_transfer(0..4, &transfer);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_for(1);
    simulation.set_behavior(0..4, Behavior::Silent);
    simulation.run_until_idle();
    assert_eq!(simulation.count_requests(is_lookup), 1);
    assert_eq!(simulation.get_latency(tag), to_duration(2000));
}

#[test]
fn late_certificate_answers_a_resubmission_and_is_not_requested_again_meanwhile() {
    let mut simulation = Simulation::new(4);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    simulation.apply_transfer(0..4, &transfer);
    simulation.submit_transfer(&transfer);
    simulation.run_for(1);
    // The votes were fast, so each lookup times out after about 100 ms.
    simulation.set_round_trip(0..4, 3000);
    for _ in 0..4 {
        simulation.run_for(600);
        simulation.submit_transfer(&transfer);
    }
    simulation.run_for(700);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_for(1);
    assert_eq!(simulation.get_certificate(tag).transfer, transfer.transfer);
    assert_eq!(simulation.count_requests(is_lookup), 3);
}

#[test]
fn conflict_lookup_does_not_wait_for_a_later_deadline_of_another() {
    for (disconnected, expected) in [(0..4, [1900, 1100]), (0..1, [2000; 2])] {
        let mut simulation = Simulation::new(7);
        simulation.set_round_trip(0..7, 1000);
        let mut tags = Vec::new();
        for sender in 0..2 {
            let [target, rival] = [1, 2].map(|n| simulation.sign_transfer(sender, 0, &[(5, n)]));
            simulation.lock_transfer(0..7, &rival);
            tags.push(simulation.submit_transfer(&target));
            simulation.run_for(if sender == 0 { 800 } else { 10 });
        }
        simulation.set_behavior(0..7, Behavior::Silent);
        simulation.run_for(1090);
        // Without a connected source, both lookups are shed at once.
        simulation.disconnect_validators(disconnected);
        simulation.run_until_idle();
        for (tag, latency_ms) in tags.into_iter().zip(expected) {
            assert_eq!(simulation.get_latency(tag), to_duration(latency_ms));
        }
    }
}

#[test]
fn slot_that_becomes_old_after_the_vote_is_pending_after_one_lookup_at_each_validator() {
    let mut simulation = Simulation::new(40);
    let [old, new] = [0, 1].map(|n| simulation.sign_transfer(0, n, &[(1, 1)]));
    simulation.apply_transfer(0..40, &old);
    let tag = simulation.submit_transfer(&old);
    simulation.run_for(1);
    simulation.apply_transfer(0..40, &new);
    simulation.run_until_idle();
    let pending = Reply::Outcome(Outcome::Pending(PendingReason::OutcomeUnknown));
    assert_eq!(simulation.get_reply(tag), pending);
    assert_eq!(simulation.count_requests(is_lookup), 40);
    assert_eq!(simulation.get_latency(tag), to_duration(2 + 14 * 2 + 2));
}

#[test]
fn old_slots_take_one_token_of_the_lookup_rate_each() {
    let mut simulation = Simulation::new(40);
    let sign_transfers = |sequence| {
        let senders = 0..100;
        Vec::from_iter(senders.map(|each| simulation.sign_transfer(each, sequence, &[(1, 1)])))
    };
    let [old, new] = [0, 1].map(sign_transfers);
    simulation.apply_batch(0..40, &old);
    let tags = Vec::from_iter(old.iter().map(|each| simulation.submit_transfer(each)));
    simulation.run_for(1);
    simulation.apply_batch(0..40, &new);
    simulation.run_until_idle();
    assert_eq!(simulation.count_requests(is_lookup), 100 * 40);
    assert!(tags.iter().all(|tag| simulation.get_latency(*tag) == to_duration(2 + 14 * 2 + 2)));
}

#[test]
fn equivocations_are_refused_with_the_other_transfer_in_one_query() {
    let mut simulation = Simulation::new(10);
    let attacks: Vec<_> = (0..20)
        .map(|sender| {
            let [locked, other] = [1, 2].map(|n| simulation.sign_transfer(sender, 0, &[(1, n)]));
            simulation.lock_transfer(0..5, &locked);
            (simulation.submit_transfer(&other), locked)
        })
        .collect();
    simulation.run_until_idle();
    for (tag, locked) in attacks {
        let refused = Outcome::Refused(Refusal::Equivocation(Box::new(locked)));
        assert_eq!(simulation.get_reply(tag), Reply::Outcome(refused));
    }
    assert_eq!(simulation.count_requests(is_lookup), 1);
}

#[test]
fn equivocation_does_not_make_honest_validators_look_unhealthy() {
    let mut simulation = Simulation::new(4);
    let [locked, other] = [1, 2].map(|n| simulation.sign_transfer(0, 0, &[(1, n)]));
    simulation.lock_transfer(0..2, &locked);
    simulation.submit_transfer(&other);
    simulation.run_for(10);
    assert_eq!(simulation.driver.get_healthy_validators(simulation.now).len(), 4);
}

#[test]
fn shed_lookup_is_overloaded_and_not_a_missing_certificate() {
    let mut simulation = Simulation::new(4);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    simulation.apply_transfer(0..4, &transfer);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_for(1);
    simulation.set_behavior(0..4, Behavior::Reject(Rejection::Overloaded));
    simulation.run_until_idle();
    assert_eq!(simulation.get_reply(tag), Reply::Outcome(Outcome::Overloaded));
}

#[test]
fn false_hints_neither_delay_nor_refuse_an_honest_transfer() {
    // With a second validator lagging, the Byzantine validator's hint is part of every failed tally.
    let run_scenario = |reason| {
        let mut simulation = Simulation::new(4);
        simulation.set_behavior(0..1, Behavior::RefuseEverything(reason));
        let [first, second] = [0, 1].map(|n| simulation.sign_transfer(0, n, &[(1, 1)]));
        simulation.apply_transfer(0..3, &first);
        let mut forged = simulation.sign_transfer(0, 1, &[(2, 2)]);
        forged.signature[3] ^= 1;
        simulation.cluster.set_mutation(0, ReadMutation::ReplaceLocks(forged.into()));
        let tag = simulation.submit_transfer(&second);
        simulation.run_for(100);
        simulation.apply_transfer(3..4, &first);
        simulation.run_until_idle();
        assert_eq!(simulation.get_certificate(tag).transfer, second.transfer);
        assert!(simulation.count_requests(is_lookup) < simulation.count_requested_votes(3));
        simulation.get_latency(tag)
    };
    let latency_without_lookups = run_scenario(RefusalReason::SequenceGap);
    assert_eq!(latency_without_lookups, to_duration(136));
    assert!(run_scenario(RefusalReason::Applied) <= latency_without_lookups);
    assert!(run_scenario(RefusalReason::Conflict) <= latency_without_lookups);
}

#[test]
fn certificate_is_found_at_the_only_validator_that_serves_it() {
    for holder in 0..10 {
        let mut simulation = Simulation::new(10);
        let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
        simulation.apply_transfer(0..10, &transfer);
        // The others answer like a validator that has installed a checkpoint.
        for index in (0..10).filter(|index| *index != holder) {
            simulation.cluster.nodes[index].interceptor = Some(Box::new(|_, response| {
                Some(match response {
                    Response::Certificate(_) => Response::Certificate(None),
                    response => response,
                })
            }));
        }
        // Its vote is not among the first quorum.
        simulation.set_round_trip(holder..holder + 1, 30);
        let tag = simulation.submit_transfer(&transfer);
        simulation.run_until_idle();
        assert_eq!(simulation.get_certificate(tag).transfer, transfer.transfer);
    }
}

#[test]
fn false_hints_cause_a_bounded_number_of_lookups() {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(0..1, Behavior::RefuseEverything(RefusalReason::Applied));
    simulation.set_queueing_delay(3..4, 1000);
    (0..2000).for_each(|_| _ = simulation.submit_payment());
    simulation.run_for(1000);
    assert!((1..=612).contains(&simulation.count_requests(is_lookup)));
}

#[test]
fn conflict_lookups_continue_after_a_full_response() {
    let mut simulation = Simulation::new(4);
    (0..4).for_each(|index| simulation.cluster.set_mutation(index, ReadMutation::TruncateSlots(1)));
    let tags = Vec::from_iter((0..10).map(|sender| {
        let [locked, other] = [1, 2].map(|n| simulation.sign_transfer(sender, 0, &[(1, n)]));
        simulation.lock_transfer(0..4, &locked);
        simulation.submit_transfer(&other)
    }));
    simulation.run_until_idle();
    for tag in tags {
        assert!(
            matches!(simulation.get_reply(tag), Reply::Outcome(Outcome::Refused(_))),
            "tag {tag}"
        );
    }
}
