//! Delay never creates work: the requests for a load are the same however slow a needed validator is.

use quorumpay_driver::{DriverConfig, Operation, Outcome, PendingReason, Reply};
use quorumpay_protocol::{
    Sequence, SignedTransfer, ValidatorIndex,
    access::SlotProof,
    codec,
    message::{ReadRequest, RefusalReason, Rejection, Request, Response},
    testing::TestNetwork,
};
use quorumpay_testkit::byzantine::VoteMutation;

use crate::{
    behavior::Behavior,
    simulation::{Simulation, to_duration},
};

/// Validator 0 has `behavior`, so every quorum needs validator 3, which has `queueing_delay_ms`.
fn create_starved_quorum(behavior: Behavior, queueing_delay_ms: u64) -> Simulation {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(0..1, behavior);
    simulation.set_queueing_delay(3..4, queueing_delay_ms);
    simulation
}

fn count_honest_votes(simulation: &Simulation) -> [usize; 3] {
    [1, 2, 3].map(|validator| simulation.count_requested_votes(validator))
}

#[test]
fn vote_after_the_deadline_answers_a_resubmission_without_a_second_request() {
    let mut simulation = create_starved_quorum(Behavior::Silent, 3000);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    let first = simulation.submit_transfer(&transfer);
    simulation.run_for(2500);
    let pending = Reply::Outcome(Outcome::Pending(PendingReason::NoQuorum));
    assert_eq!(simulation.get_reply(first), pending);
    let resubmission = simulation.submit_transfer(&transfer);
    simulation.run_until_idle();
    assert_eq!(count_honest_votes(&simulation), [1; 3]);
    assert_eq!(simulation.get_certificate(resubmission).transfer, transfer.transfer);
    assert_eq!(simulation.get_latency(resubmission), to_duration(3002 - 2500));
}

#[test]
fn votes_after_the_deadline_settle_transfers_that_have_no_submitter() {
    let mut simulation = create_starved_quorum(Behavior::Silent, 3000);
    simulation.run_load(100);
    simulation.run_until_idle();
    assert_eq!(simulation.get_applied_counts()[1..], [100; 3]);
    assert_eq!(count_honest_votes(&simulation), [100; 3]);
}

#[test]
fn prompt_refuser_beside_a_slow_validator_causes_no_second_request_to_honest_ones() {
    let reasons = [RefusalReason::SequenceGap, RefusalReason::Applied, RefusalReason::Conflict];
    let behaviors = reasons.map(Behavior::RefuseEverything).into_iter();
    for behavior in behaviors.chain([Behavior::RefuseRandomly, Behavior::ForgeSignatures]) {
        for delay_ms in [160, 800] {
            let mut simulation = create_starved_quorum(behavior, delay_ms);
            let tags = simulation.run_load(200);
            simulation.run_until_idle();
            let [first, second, slow] = count_honest_votes(&simulation);
            assert_eq!([first, second], [200; 2], "{behavior:?}, delay_ms {delay_ms}");
            // A transfer that is decided while it waits for the window is not sent.
            assert!(slow <= 200, "{behavior:?}, delay_ms {delay_ms}: {slow} votes");
            simulation.get_final_latencies(tags);
        }
    }
}

#[test]
fn lookups_and_certificates_of_replays_do_not_grow_with_delay() {
    let [prompt, delayed] = [0, 300].map(|delay_ms| {
        let mut simulation = Simulation::new(10);
        let replays = (3000..3400).map(|sender| simulation.sign_transfer(sender, 0, &[(1, 1)]));
        let replays = Vec::from_iter(replays);
        simulation.apply_batch(0..10, &replays);
        simulation.run_load(50);
        simulation.set_queueing_delay(0..10, delay_ms);
        let tags = Vec::from_iter(replays.iter().map(|replay| {
            let tags = (simulation.submit_transfer(replay), simulation.submit_payment());
            simulation.run_for(1);
            tags
        }));
        simulation.run_until_idle();
        simulation.get_final_latencies(tags[0].0..tags[399].1 + 1);
        let vote_bytes = tags.iter().map(|(_, payment)| {
            codec::get_encoded_length(&simulation.get_certificate(*payment).proof.votes)
        });
        let lookup_count = simulation.count_requests(|r| matches!(r, Request::GetCertificate(_)));
        (lookup_count, vote_bytes.max().unwrap())
    });
    assert_eq!((prompt.0, delayed.0), (400, 400));
    // One copy of the refused set of a 40 ms batch, at 2 bytes per index.
    assert!(delayed.1 <= prompt.1 + 2 * 40, "{} bytes of votes, against {}", delayed.1, prompt.1);
}

#[test]
fn resubmission_joins_a_transfer_that_is_in_its_second_batch() {
    let mut simulation = Simulation::new(4);
    let [first, second] = [0, 1].map(|n| simulation.sign_transfer(0, n, &[(1, 1)]));
    simulation.submit_transfer(&second);
    simulation.run_for(1);
    simulation.apply_transfer(0..4, &first);
    simulation.set_queueing_delay(2..4, 3000);
    simulation.run_for(2500);
    let resubmission = simulation.submit_transfer(&second);
    simulation.run_until_idle();
    assert_eq!(simulation.get_certificate(resubmission).transfer, second.transfer);
    assert_eq!(simulation.count_requested_votes(3), 2);
}

#[test]
fn stale_reply_beside_a_slow_validator_neither_repeats_nor_fails_a_read() {
    for delay_ms in [100, 700] {
        let mut simulation = Simulation::new(4);
        simulation.apply_transfer(0..4, &simulation.sign_transfer(0, 0, &[(1, 10)]));
        // The two prompt and honest replies differ.
        simulation.apply_transfer(1..2, &simulation.sign_transfer(2, 0, &[(0, 10)]));
        simulation.set_behavior(0..1, Behavior::FalseReads(0));
        simulation.set_queueing_delay(3..4, delay_ms);
        let (address, min_sequence) = (TestNetwork::derive_address(0), Sequence(1));
        let tag = simulation.submit_operation(Operation::Read { address, min_sequence });
        simulation.run_until_idle();
        assert!(matches!(simulation.get_reply(tag), Reply::Account(_)));
        assert_eq!(simulation.get_latency(tag), to_duration(2 + delay_ms));
        let retried = simulation.requests[1..].iter().flat_map(|(validators, _)| validators.iter());
        assert_eq!(retried.map(usize::from).max(), Some(0));
    }
}

#[test]
fn validator_that_accepts_one_more_transfer_in_each_vote_causes_few_records() {
    let record_counts = [20, 1500].map(|delay_ms| {
        let mut simulation = Simulation::new(4);
        simulation.set_queueing_delay(3..4, delay_ms);
        (0..30).for_each(|_| _ = simulation.submit_payment());
        for _ in 0..1500 {
            let refused = (simulation.records.len() + 1..30).collect();
            simulation
                .cluster
                .set_mutation(0, VoteMutation::Refuse(refused, RefusalReason::SequenceGap));
            simulation.run_for(1);
        }
        simulation.run_until_idle();
        simulation.records.len()
    });
    assert_eq!(record_counts, [1, 5]);
}

#[test]
fn validator_that_waits_for_its_window_receives_no_transfer_twice() {
    let mut simulation = create_starved_quorum(Behavior::Silent, 300);
    let replays = (3000..3200).map(|sender| simulation.sign_transfer(sender, 0, &[(1, 1)]));
    let replays = Vec::from_iter(replays);
    simulation.apply_batch(0..4, &replays);
    for replay in &replays {
        simulation.submit_transfer(replay);
        simulation.submit_payment();
        simulation.submit_payment();
        simulation.run_load(1);
    }
    simulation.run_until_idle();
    assert_eq!(simulation.get_applied_counts()[3], 800);
    let records = simulation.requests.iter().filter(|(validators, request)| {
        validators.contains(ValidatorIndex(3)) && matches!(request, Request::Apply(_))
    });
    assert_eq!(records.count(), 0);
}

#[test]
fn slow_upload_is_not_repeated_for_resubmissions() {
    let config = DriverConfig { output_upload_time: to_duration(200), ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(4, config);
    simulation.set_queueing_delay(0..4, 25_000);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1); 100]);
    for _ in 0..12 {
        simulation.submit_transfer(&transfer);
        simulation.run_for(2000);
    }
    let resubmission = simulation.submit_transfer(&transfer);
    simulation.run_for(2000);
    assert_eq!(count_honest_votes(&simulation), [1; 3]);
    assert_eq!(simulation.get_certificate(resubmission).transfer, transfer.transfer);
}

/// A transfer of 100 outputs has 20 s to reach all four validators, and 10 s for its certificate.
fn create_slow_link() -> (Simulation, SignedTransfer) {
    let config = DriverConfig { output_upload_time: to_duration(200), ..DriverConfig::default() };
    let simulation = Simulation::with_config(4, config);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1); 100]);
    (simulation, transfer)
}

#[test]
fn submitter_waits_for_a_slow_upload_only_while_a_quorum_is_connected() {
    for is_connected in [true, false] {
        let (mut simulation, transfer) = create_slow_link();
        simulation.set_queueing_delay(0..4, 19_000);
        let tag = simulation.submit_transfer(&transfer);
        simulation.run_for(5000);
        if is_connected {
            simulation.run_for(15_000);
            assert_eq!(simulation.get_certificate(tag).transfer, transfer.transfer);
        } else {
            simulation.disconnect_validators(2..4);
            simulation.run_for(100);
            let expected = Reply::Outcome(Outcome::Pending(PendingReason::NoQuorum));
            assert_eq!(simulation.get_reply(tag), expected);
        }
    }
}

#[test]
fn prompt_votes_end_the_wait_for_a_slow_upload() {
    let (mut simulation, transfer) = create_slow_link();
    simulation.set_behavior(0..1, Behavior::Silent);
    simulation.set_queueing_delay(3..4, 19_000);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_for(2100);
    let expected = Reply::Outcome(Outcome::Pending(PendingReason::NoQuorum));
    assert_eq!(simulation.get_reply(tag), expected);
}

#[test]
fn submitter_waits_for_uploads_that_share_a_link_unequally() {
    // A faulty validator can vote at once, and an honest one can get the whole link first.
    let (mut simulation, transfer) = create_slow_link();
    simulation.set_queueing_delay(1..2, 5000);
    simulation.set_queueing_delay(2..4, 19_000);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_for(20_000);
    assert_eq!(simulation.get_certificate(tag).transfer, transfer.transfer);
}

#[test]
fn upload_time_does_not_delay_the_report_of_a_sequence_gap() {
    let (mut simulation, _) = create_slow_link();
    let tag = simulation.submit_transfer(&simulation.sign_transfer(0, 1, &[(1, 1); 100]));
    simulation.run_for(2500);
    let expected = Reply::Outcome(Outcome::Pending(PendingReason::SequenceGap));
    assert_eq!(simulation.get_reply(tag), expected);
}

#[test]
fn signed_read_has_time_for_the_upload_of_its_addresses() {
    let (mut simulation, _) = create_slow_link();
    simulation.set_queueing_delay(0..4, 8000);
    let addresses = (0..100).map(TestNetwork::derive_address).collect();
    let request = ReadRequest { nonce: [7; 16], addresses };
    let tag = simulation.submit_operation(Operation::ReadSignedBatch(request));
    simulation.run_for(9000);
    assert!(matches!(simulation.get_reply(tag), Reply::SignedAccounts(_)));
}

#[test]
#[should_panic(expected = "known issue: a large read reports an outage late")]
fn known_issue_large_read_reports_an_outage_late() {
    let (mut simulation, _) = create_slow_link();
    simulation.set_behavior(0..2, Behavior::Silent);
    let addresses = (0..100).map(TestNetwork::derive_address).collect();
    let request = ReadRequest { nonce: [7; 16], addresses };
    let tag = simulation.submit_operation(Operation::ReadSignedBatch(request));
    simulation.run_for(15_000);
    assert!(
        simulation.get_latency(tag) < to_duration(3000),
        "known issue: a large read reports an outage late"
    );
}

/// Relays have certified the transfer during its upload. Its certificate takes `download_ms`, and its
/// bytes arrive for `progress_ms`. Returns the tag of the submission.
fn download_certificate(download_ms: u64, progress_ms: u64) -> (Simulation, usize) {
    let (mut simulation, transfer) = create_slow_link();
    simulation.apply_transfer(0..4, &transfer);
    let tag = simulation.submit_transfer(&transfer);
    simulation.run_for(1);
    simulation.set_queueing_delay(0..4, download_ms);
    for _ in 0..progress_ms / 50 {
        simulation.run_for(50);
        for validator in (0..4).map(ValidatorIndex) {
            simulation.driver.handle_frame_progress(simulation.now, validator);
        }
    }
    (simulation, tag)
}

fn count_certificate_requests(simulation: &Simulation) -> usize {
    simulation.count_requests(|each| matches!(each, Request::GetCertificate(_)))
}

#[test]
fn first_byte_of_a_long_certificate_can_be_late() {
    let (mut simulation, tag) = download_certificate(1500, 0);
    simulation.run_for(1900);
    simulation.get_certificate(tag);
    assert_eq!(count_certificate_requests(&simulation), 1);
}

#[test]
#[should_panic(expected = "known issue: an upload of over a minute fails")]
fn known_issue_upload_of_over_a_minute_fails() {
    let (mut simulation, _) = create_slow_link();
    simulation.set_queueing_delay(0..4, 75_000);
    let tag = simulation.submit_transfer(&simulation.sign_transfer(0, 0, &[(1, 1); 400]));
    simulation.run_for(80_000);
    assert!(
        matches!(simulation.get_reply(tag), Reply::Outcome(Outcome::Final(_))),
        "known issue: an upload of over a minute fails"
    );
}

#[test]
fn certificate_that_keeps_arriving_is_requested_once() {
    let (simulation, tag) = download_certificate(9000, 9500);
    simulation.get_certificate(tag);
    assert_eq!(count_certificate_requests(&simulation), 1);
}

#[test]
fn silent_or_endless_certificate_download_times_out() {
    for (progress_ms, silence_ms) in [(0, 2200), (1000, 2100), (10_500, 0)] {
        let (mut simulation, tag) = download_certificate(60_000, progress_ms);
        simulation.run_for(silence_ms);
        assert!(matches!(
            simulation.get_reply(tag),
            Reply::Outcome(Outcome::Overloaded | Outcome::Pending(_))
        ));
    }
}

#[test]
fn rejected_lookup_pauses_other_queries_only_if_it_was_not_cancelled() {
    // Only a late reply with 200 outputs causes a cancellation, and only at a gateway.
    for (cancels_deferred_requests, output_count, expected_count) in
        [(true, 200, 4), (true, 1, 3), (false, 200, 3)]
    {
        let config = DriverConfig {
            monitors_activity: true,
            cancels_deferred_requests,
            ..DriverConfig::default()
        };
        let mut simulation = Simulation::with_config(4, config);
        let locked = simulation.sign_transfer(0, 0, &vec![(1, 1); output_count]);
        let [replay, unused] = [2, 3].map(|sender| simulation.sign_transfer(sender, 0, &[(1, 1)]));
        let [late_query, other_query] = [&locked, &unused].map(|signed| Operation::QuerySlot {
            slot: *signed.transfer.get_slot(),
            proof: SlotProof::Transfer(signed.into()),
            nonce: [7; 16],
        });
        simulation.lock_transfer(0..4, &locked);
        simulation.apply_transfer(0..4, &replay);
        for node in &mut simulation.cluster.nodes {
            node.interceptor = Some(Box::new(|request, response| match request {
                Request::GetCertificate(_) => Some(Response::Rejected(Rejection::Overloaded)),
                _ => Some(response),
            }));
        }
        simulation.submit_transfer(&replay);
        simulation.run_for(1);
        simulation.set_queueing_delay(0..4, 1500);
        simulation.submit_operation(late_query);
        // The first lookup's rejection arrives 1 ms after the replies to `late_query`.
        simulation.run_for(1504);
        simulation.submit_operation(other_query);
        simulation.run_for(0);
        let query_count = simulation
            .count_requests(|request| matches!(request, Request::QuerySignedSlotDetails { .. }));
        assert_eq!(query_count - 4, expected_count, "{output_count} outputs");
    }
}
