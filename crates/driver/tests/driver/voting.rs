//! Batching and voting with honest validators.

use quorumpay_driver::{CoordinateHints, DriverConfig, SpareVotes};
use quorumpay_protocol::{
    Batch, CoordinateHint, HintList, HintedBatch, MISSING_HINT, SenderSignatures, Sequence,
    ValidatorIndex,
    limits::{MAX_BATCH_OUTPUTS, MAX_OUTPUTS},
    message::Request,
    testing::TestNetwork,
};

use crate::{
    behavior::Behavior,
    simulation::{Simulation, to_duration},
};

#[test]
fn lone_payment_takes_one_round_trip_and_is_applied_everywhere() {
    let mut simulation = Simulation::new(40);
    let tag = simulation.submit_payment();
    simulation.run_until_idle();
    assert_eq!(simulation.get_latency(tag), to_duration(2));
    assert_eq!(simulation.get_certificate(tag).proof.votes.len(), 27);
    assert_eq!(simulation.count_requests(|request| matches!(request, Request::Vote(_))), 30);
    assert_eq!(simulation.count_requests(|request| matches!(request, Request::Certify(_))), 30);
    assert_eq!(simulation.count_requests(|request| matches!(request, Request::Apply(_))), 10);
    assert!((0..40).all(|index| simulation.cluster.read_account(index, 1).balance.0 == 1001));
}

#[test]
fn all_validators_vote_when_configured() {
    let config = DriverConfig { spare_votes: SpareVotes::All, ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(40, config);
    let tag = simulation.submit_payment();
    simulation.run_until_idle();
    assert_eq!(simulation.get_certificate(tag).proof.votes.len(), 27);
    assert_eq!(simulation.count_requests(|request| matches!(request, Request::Vote(_))), 40);
}

/// Returns a batch of one payment from account 100, and the hints that its verification produces.
fn compute_hints(simulation: &Simulation) -> (Batch, Vec<CoordinateHint>) {
    let batch = Batch { transfers: vec![simulation.sign_transfer(100, 0, &[(1, 1)])] };
    let id = batch.compute_ids(simulation.cluster.test.network.get_id())[0];
    let signatures = SenderSignatures::from_iter([(&batch.transfers[0], &id)]);
    let mut hints = vec![MISSING_HINT];
    assert!(signatures.find_invalid(&mut hints).is_empty());
    (batch, hints)
}

#[test]
fn vote_requests_carry_the_hints_that_verification_produced_when_configured() {
    let config =
        DriverConfig { coordinate_hints: CoordinateHints::Always, ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(40, config);
    let signed = simulation.sign_transfer(100, 0, &[(1, 1)]);
    let tag = simulation.submit_transfer(&signed);
    simulation.run_until_idle();
    assert_eq!(simulation.get_certificate(tag).proof.votes.len(), 27);

    let (batch, hints) = compute_hints(&simulation);
    // Only the IFMA kernel produces a hint for a single signature.
    let expected = if hints == [MISSING_HINT] {
        Request::Vote(batch.into())
    } else {
        Request::HintedVote(HintedBatch { batch: batch.into(), hints: HintList::new(&hints) })
    };
    assert_eq!(simulation.count_requests(|request| *request == expected), 30);
}

#[test]
fn only_a_validator_that_asks_for_hints_gets_them_and_only_until_its_next_answer() {
    let config = DriverConfig {
        coordinate_hints: CoordinateHints::OnDemand,
        spare_votes: SpareVotes::All,
        ..DriverConfig::default()
    };
    let (mut simulation, slow) = (Simulation::with_config(4, config), ValidatorIndex(2));
    // Returns the validators that get hints with a new payment.
    let send_payment = |simulation: &mut Simulation| {
        simulation.requests.clear();
        let transfer = simulation.sign_transfer(100 + simulation.batches.len(), 0, &[(1, 1)]);
        let tag = simulation.submit_transfer(&transfer);
        simulation.run_for(100);
        simulation.get_certificate(tag);
        let requests = simulation.requests.iter();
        let hinted = requests.filter(|(_, request)| matches!(request, Request::HintedVote(_)));
        Vec::from_iter(hinted.flat_map(|(validators, _)| validators.iter()))
    };
    // Only the IFMA kernel produces a hint for a single signature.
    let expected = Vec::from_iter(
        compute_hints(&simulation).1.iter().all(|hint| *hint != MISSING_HINT).then_some(slow),
    );
    let is_poll = |request: &Request| *request == Request::GetHintDemand;
    simulation.set_behavior(2..3, Behavior::LacksCpuTime);
    assert_eq!(send_payment(&mut simulation), []);
    assert_eq!(simulation.count_requests(is_poll), 4);

    simulation.set_behavior(2..3, Behavior::Honest);
    assert_eq!(send_payment(&mut simulation), expected);
    simulation.run_until_idle();
    assert_eq!(simulation.count_requests(is_poll), 0);
    assert_eq!(send_payment(&mut simulation), expected);
    assert_eq!(send_payment(&mut simulation), []);
}

#[test]
fn load_is_batched_on_clock_ticks_and_spread_evenly() {
    let mut simulation = Simulation::new(40);
    simulation.run_for(2);
    let tags = simulation.run_load(200);
    simulation.run_until_idle();
    // The first payment leaves at once, and the second at the tick 2 ms later.
    assert_eq!(simulation.get_latency(1), to_duration(2 + 2));
    assert_eq!(simulation.get_final_latencies(tags).last(), Some(&to_duration(5 + 2)));
    assert_eq!(simulation.batches.len(), 42);
    assert!(simulation.batches.iter().all(|batch| !batch.is_hedged));
    for validator in (0..40).map(ValidatorIndex) {
        let requests = simulation.requests.iter().filter(|(set, _)| set.contains(validator));
        let vote_count =
            requests.filter(|(_, request)| matches!(request, Request::Vote(_))).count();
        assert!((31..=32).contains(&vote_count), "validator {validator} voted {vote_count} times");
    }
}

#[test]
fn batches_grow_when_validators_queue_but_not_with_distance() {
    for (round_trip_ms, queueing_delay_ms, expected_size) in [(2, 80, 20), (82, 0, 5)] {
        let config = DriverConfig { monitors_activity: true, ..DriverConfig::default() };
        let mut simulation = Simulation::with_config(4, config);
        simulation.run_load(100);
        simulation.set_round_trip(0..4, round_trip_ms);
        simulation.set_queueing_delay(0..4, queueing_delay_ms);
        simulation.run_load(1000);
        assert_eq!(simulation.batches.last().unwrap().transfer_count, expected_size);
    }
}

#[test]
fn burst_is_divided_unless_batches_queue() {
    for (queueing_delay_ms, expected_sizes) in [(0, 500..1024), (80, 3000..4096)] {
        let config = DriverConfig { monitors_activity: true, ..DriverConfig::default() };
        let mut simulation = Simulation::with_config(4, config);
        simulation.run_load(10);
        simulation.set_queueing_delay(0..4, queueing_delay_ms);
        simulation.run_load(200);
        (0..3000).for_each(|_| _ = simulation.submit_payment());
        simulation.run_for(1000);
        let max_size = simulation.batches.iter().map(|batch| batch.transfer_count).max().unwrap();
        assert!(expected_sizes.contains(&max_size), "{queueing_delay_ms} ms: {max_size}");
    }
}

#[test]
fn pause_of_all_validators_causes_no_hedge() {
    let mut simulation = Simulation::new(40);
    simulation.run_load(100);
    simulation.set_queueing_delay(0..40, 30);
    simulation.run_load(100);
    simulation.run_until_idle();
    assert_eq!(simulation.batches.iter().filter(|batch| batch.is_hedged).count(), 0);
}

#[test]
fn batch_closes_at_the_output_limit() {
    let mut simulation = Simulation::new(4);
    let template = simulation.sign_transfer(0, 0, &[(1, 1)]).transfer;
    let outputs = vec![template.expect_payment().get_outputs()[0].clone(); MAX_OUTPUTS];
    for sequence in 0..5 {
        let slot =
            quorumpay_protocol::Slot { sequence: Sequence(sequence), ..*template.get_slot() };
        let transfer = quorumpay_protocol::Transfer::new(slot, outputs.clone()).unwrap();
        let key = TestNetwork::derive_account_key(0);
        simulation.submit_transfer(&transfer.sign(simulation.cluster.test.network.get_id(), &key));
    }
    simulation.run_for(2);
    let requests = simulation.requests.iter().filter(|(set, _)| set.contains(ValidatorIndex(0)));
    let batches = requests.filter_map(|(_, request)| request.get_batch());
    let sizes: Vec<_> = batches.map(|batch| batch.transfers.len()).collect();
    assert_eq!(sizes, [MAX_BATCH_OUTPUTS / MAX_OUTPUTS, 1]);
}

#[test]
fn next_transfer_of_a_sender_finds_its_predecessor_applied() {
    let mut simulation = Simulation::new(40);
    for sequence in 0..10 {
        let tag = simulation.submit_transfer(&simulation.sign_transfer(0, sequence, &[(1, 1)]));
        while simulation.get_replies(tag).is_empty() {
            simulation.run_for(1);
        }
    }
    assert!(simulation.batches.iter().all(|batch| batch.certified_count == 1));
}

#[test]
fn duplicates_share_one_attempt_and_resubmissions_hit_the_cache() {
    let mut simulation = Simulation::new(4);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    let first = simulation.submit_transfer(&transfer);
    simulation.run_for(1);
    let duplicate = simulation.submit_transfer(&transfer);
    simulation.run_until_idle();
    let request_count = simulation.requests.len();
    let resubmission = simulation.submit_transfer(&transfer);
    simulation.run_until_idle();
    assert_eq!((simulation.batches.len(), simulation.requests.len()), (1, request_count));
    assert_eq!(simulation.get_certificate(duplicate), simulation.get_certificate(first));
    assert_eq!(simulation.get_certificate(resubmission), simulation.get_certificate(first));
}

#[test]
fn transfer_evicted_from_the_cache_is_fetched_from_a_validator() {
    let config = DriverConfig { cached_outputs: 64, ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(4, config);
    let tags = simulation.run_load(50);
    simulation.run_until_idle();
    for (tag, lookup_count) in [(tags.end - 1, 0), (tags.start, 1)] {
        let resubmission =
            simulation.submit_transfer(&simulation.sign_transfer(100 + tag, 0, &[(1, 1)]));
        simulation.run_until_idle();
        assert_eq!(simulation.get_certificate(resubmission), simulation.get_certificate(tag));
        let is_lookup = |request: &Request| matches!(request, Request::GetCertificate(_));
        assert_eq!(simulation.count_requests(is_lookup), lookup_count);
    }
}

#[test]
fn wide_area_finality_follows_the_nearest_quorum() {
    let mut simulation = Simulation::new(40);
    for (region, round_trip_ms) in [150, 30, 90, 60].into_iter().enumerate() {
        simulation.set_round_trip(region * 10..region * 10 + 10, round_trip_ms);
    }
    simulation.run_load(300);
    let tags = simulation.run_load(300);
    simulation.run_until_idle();
    assert_eq!(simulation.get_final_latencies(tags).last(), Some(&to_duration(90 + 5)));
    assert!(simulation.batches.iter().rev().take(50).all(|batch| !batch.is_hedged));
}

#[test]
fn equal_inputs_give_equal_requests() {
    let [first, second] = [(); 2].map(|()| {
        let mut simulation = Simulation::new(10);
        simulation.set_behavior(0..3, crate::behavior::Behavior::RefuseRandomly);
        simulation.run_load(100);
        simulation.requests
    });
    assert_eq!(first, second);
}
