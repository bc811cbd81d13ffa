//! Truncated addresses, and the fallback to the full form.

use quorumpay_driver::{DriverConfig, Outcome, Refusal, Reply, TransferClass};
use quorumpay_protocol::{
    Amount, ValidatorIndex,
    message::{Rejection, Request},
    testing::TestNetwork,
};
use quorumpay_testkit::Cluster;

use crate::{
    behavior::Behavior,
    simulation::{Simulation, to_duration},
};

/// The accounts from this number on are not in the genesis.
const NEW_ACCOUNT: usize = 10_000;

fn build_config() -> DriverConfig {
    DriverConfig { truncates_addresses: true, ..DriverConfig::default() }
}

fn start_simulation() -> Simulation {
    Simulation::with_config(4, build_config())
}

fn count_full_requests(simulation: &Simulation) -> usize {
    simulation.count_requests(|request| matches!(request, Request::Vote(_)))
}

/// Settles the first transfer of `sender`, and returns which of its addresses were truncated.
fn settle_transfer(
    simulation: &mut Simulation,
    sender: usize,
    outputs: &[(usize, u64)],
) -> Vec<bool> {
    let (request_index, full_count) = (simulation.requests.len(), count_full_requests(simulation));
    let tag = simulation.submit_transfer(&simulation.sign_transfer(sender, 0, outputs));
    simulation.run_for(100);
    let latency_ms = if count_full_requests(simulation) == full_count { 2 } else { 4 };
    assert_eq!(simulation.get_final_latencies(tag..tag + 1), [to_duration(latency_ms)]);
    match &simulation.requests[request_index].1 {
        Request::PrefixedVote(prefixed) => prefixed.is_truncated.clone(),
        request => panic!("expected a prefixed vote request, got {request:?}"),
    }
}

#[test]
fn paid_openings_and_restricted_transfers_are_sent_in_full() {
    const FEE_ACCOUNT: usize = 7;
    let test = TestNetwork::new(4, &[100; 10]).with_opening_fee(Amount(10), FEE_ACCOUNT);
    let mut simulation = Simulation::from_cluster(Cluster::start(test), build_config());
    assert_eq!(
        settle_transfer(&mut simulation, 0, &[(NEW_ACCOUNT, 1), (FEE_ACCOUNT, 10)]),
        [false; 3]
    );
    assert_eq!(settle_transfer(&mut simulation, FEE_ACCOUNT, &[(NEW_ACCOUNT + 1, 1)]), [false; 2]);
    assert_eq!(settle_transfer(&mut simulation, NEW_ACCOUNT, &[(NEW_ACCOUNT + 1, 1)]), [true; 2]);
    simulation.class = TransferClass::Restricted;
    assert_eq!(settle_transfer(&mut simulation, 3, &[(1, 1)]), [false; 2]);
    assert_eq!(count_full_requests(&simulation), 0);
    assert_eq!(simulation.get_applied_counts(), [4; 4]);
}

#[test]
fn unpaid_openings_leave_senders_truncated() {
    let mut simulation = start_simulation();
    for sender in 0..10 {
        let is_truncated = settle_transfer(&mut simulation, sender, &[(NEW_ACCOUNT + sender, 1)]);
        assert_eq!(is_truncated, [true, sender < 2]);
    }
    assert_eq!(count_full_requests(&simulation), 2 * 4);
}

#[test]
fn unknown_sender_costs_its_batch_one_round_trip() {
    let mut simulation = start_simulation();
    let unknown = simulation.submit_transfer(&simulation.sign_transfer(NEW_ACCOUNT, 0, &[(1, 1)]));
    let valid = simulation.submit_payment();
    simulation.run_until_idle();
    let refusal = Reply::Outcome(Outcome::Refused(Refusal::InsufficientFunds));
    assert_eq!(simulation.get_reply(unknown), refusal);
    assert_eq!(simulation.get_final_latencies(valid..valid + 1), [to_duration(4)]);
    assert_eq!(count_full_requests(&simulation), 4);
    assert_eq!(simulation.count_requests(|request| matches!(request, Request::Apply(_))), 0);
}

#[test]
fn unknown_senders_in_every_batch_delay_four_batches_per_period() {
    let mut simulation = start_simulation();
    let mut delayed_count = 0;
    // Two periods of 4 s.
    for sender in NEW_ACCOUNT..NEW_ACCOUNT + 80 {
        simulation.submit_transfer(&simulation.sign_transfer(sender, 0, &[(1, 1)]));
        let tag = simulation.submit_payment();
        simulation.run_for(100);
        delayed_count +=
            usize::from(simulation.get_final_latencies(tag..tag + 1) != [to_duration(2)]);
    }
    assert_eq!(delayed_count, 8);
}

#[test]
fn lagging_validator_gets_the_full_form_and_its_vote_counts() {
    let mut simulation = start_simulation();
    simulation.apply_transfer(1..4, &simulation.sign_transfer(0, 0, &[(NEW_ACCOUNT, 5)]));
    simulation.disconnect_validators(3..4);
    simulation.submit_transfer(&simulation.sign_transfer(NEW_ACCOUNT, 0, &[(1, 1)]));
    let tag = simulation.submit_payment();
    simulation.run_for(5);
    assert_eq!(simulation.get_final_latencies(tag..tag + 1), [to_duration(4)]);
    assert_eq!(count_full_requests(&simulation), 1);
}

#[test]
fn false_misses_cause_requests_to_the_byzantine_validator_alone() {
    let [(expected_latencies, _), (latencies, simulation)] =
        [Behavior::Honest, Behavior::Reject(Rejection::UnresolvedPrefix)].map(|behavior| {
            let mut simulation = start_simulation();
            simulation.set_behavior(0..1, behavior);
            simulation.set_round_trip(0..1, 1);
            let tags = simulation.run_load(200);
            simulation.run_until_idle();
            (simulation.get_final_latencies(tags), simulation)
        });
    assert_eq!(latencies, expected_latencies);
    assert_eq!([1, 2, 3].map(|validator| simulation.count_requested_votes(validator)), [200; 3]);
    let prefixed_requests = simulation.requests.iter().filter(|(validators, request)| {
        validators.contains(ValidatorIndex(0)) && matches!(request, Request::PrefixedVote(_))
    });
    // It also reports a miss for each full form, so two batches use up its four misses.
    assert_eq!(prefixed_requests.count(), 2);
    assert!(count_full_requests(&simulation) <= simulation.batches.len());
}

#[test]
#[should_panic(expected = "known issue: one client disables the prefixes")]
fn known_issue_unknown_senders_disable_the_prefixes_of_other_batches() {
    let mut simulation = start_simulation();
    for sender in NEW_ACCOUNT..NEW_ACCOUNT + 4 {
        simulation.submit_transfer(&simulation.sign_transfer(sender, 0, &[(1, 1)]));
        simulation.run_for(100);
    }
    let full_count = count_full_requests(&simulation);
    simulation.submit_payment();
    simulation.run_until_idle();
    let is_truncated = count_full_requests(&simulation) == full_count;
    assert!(is_truncated, "known issue: one client disables the prefixes");
}
