//! The admission of preflights.

use std::time::Duration;

use quorumpay_client::{Operation, Reply};
use quorumpay_gateway::ClientId;
use quorumpay_protocol::{
    Amount, Sequence, Slot,
    message::Request,
    preflight::{Predicate, Preflight},
    testing::TestNetwork,
};

use crate::simulation::{HONEST_CLIENT, Simulation};

fn submit_preflight(simulation: &mut Simulation, account: usize) -> usize {
    let predicate =
        Predicate::Unlocked { sequence: Sequence::ZERO, balance: Amount(1), is_exact: false };
    let key = TestNetwork::derive_account_key(account);
    let preflight = Preflight::for_account([0; 16], (&key).into(), predicate);
    let signed = preflight.sign(simulation.cluster.test.network.get_id(), &key);
    simulation.submit_operation(HONEST_CLIENT, Operation::Preflight(signed))
}

fn get_max_proof_latency(simulation: &Simulation, tags: &[usize]) -> Duration {
    let committee = simulation.cluster.test.network.get_committee();
    let latencies = tags.iter().map(|tag| match &simulation.replies[tag] {
        (latency, Reply::Preflight(proof)) if !proof.is_refused(committee) => *latency,
        (_, reply) => panic!("operation {tag} has no proof: {reply:?}"),
    });
    latencies.max().expect("`tags` is not empty")
}

#[test]
fn read_does_not_use_up_the_interval_of_preflights_under_verification() {
    let mut simulation: Simulation = Simulation::start_with_batch_delay(Duration::from_millis(40));
    simulation.verification_delay_ms = 2;
    let tags = Vec::from_iter((0..400).map(|account| {
        let read =
            Preflight::for_state([0; 16], TestNetwork::derive_address(account), Sequence::ZERO);
        simulation.submit_operation(HONEST_CLIENT, Operation::Preflight(read.into()));
        let tag = submit_preflight(&mut simulation, account);
        simulation.run_for(1);
        tag
    }));
    simulation.run_until_idle();
    let latency = get_max_proof_latency(&simulation, &tags);
    assert!(latency < Duration::from_millis(50), "{latency:?}");
    assert!(
        simulation.requests[0]
            .iter()
            .filter(|(each, _)| matches!(each, Request::PrefixedPreflight(_)))
            .count()
            < 15
    );
}

#[test]
fn flood_of_refused_preflights_is_restricted() {
    let (mut simulation, mut tags) = (Simulation::new(), Vec::new());
    let slot = Slot { sender: TestNetwork::derive_address(0), sequence: Sequence(9) };
    for account in 0..1000 {
        for _ in 0..200 {
            let operation = Operation::Preflight(Preflight::for_delivery([0; 16], &slot).into());
            simulation.submit_operation(ClientId(1 << 40), operation);
        }
        tags.push(submit_preflight(&mut simulation, account));
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    assert!(get_max_proof_latency(&simulation, &tags) < Duration::from_millis(30));
    let predicate_count = simulation.sum_requests(0, |request| match request {
        Request::Preflight(batch) => batch.count_predicates(),
        Request::PrefixedPreflight(prefixed) => prefixed.decode_batch().0.count_predicates(),
        _ => 0,
    });
    assert!(predicate_count < 100_000, "{predicate_count} predicates for 200,000 operations");
}

#[test]
fn batches_leave_while_one_verification_follows_another() {
    let mut simulation = Simulation::new();
    simulation.verification_delay_ms = 10;
    let tags = Vec::from_iter((0..1000).map(|account| {
        let tag = submit_preflight(&mut simulation, account);
        simulation.run_for(1);
        tag
    }));
    simulation.run_until_idle();
    let latency = get_max_proof_latency(&simulation, &tags);
    assert!(latency < Duration::from_millis(50), "{latency:?}");
}
