//! The windows of the classes other than payments bound queues, and hold back nothing else.

use std::time::Duration;

use quorumpay_client::{ExpiryOutcome, Failure, Operation, Reply};
use quorumpay_gateway::ClientId;
use quorumpay_protocol::{
    Amount, Sequence,
    access::SlotProof,
    limits::MAX_OUTPUTS,
    message::Request,
    preflight::{Predicate, Preflight},
    testing::TestNetwork,
};

use crate::{
    isolation::build_read,
    simulation::{HONEST_CLIENT, Simulation, build_submission},
};

#[test]
fn queries_that_wait_for_a_silent_validator_keep_their_rate() {
    let mut simulation = Simulation::new();
    simulation.queueing_delays_ms = [0, 0, 0, 9000];
    for sender in 0..3000 {
        let signed = simulation.cluster.test.sign_transfer(sender, 0, &[(1, 1)]);
        let (slot, proof) = (*signed.transfer.get_slot(), SlotProof::Transfer((&signed).into()));
        simulation
            .submit_operation(HONEST_CLIENT, Operation::QuerySlot { slot, proof, nonce: [7; 16] });
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    assert!(simulation.replies.values().all(|(_, reply)| matches!(reply, Reply::Slot(_))));
}

#[test]
fn step_of_corrected_preflights_on_a_long_route_is_not_shed() {
    let mut simulation = Simulation::new();
    simulation.queueing_delays_ms = [80; 4];
    let (key, balance) = (TestNetwork::derive_account_key(0), Amount(1));
    let predicate = Predicate::Unlocked { sequence: Sequence::ZERO, balance, is_exact: true };
    let preflight = Preflight::for_account([0; 16], (&key).into(), predicate);
    let signed = preflight.sign(simulation.cluster.test.network.get_id(), &key);
    for _ in 0..2000 {
        for _ in 0..10 {
            simulation.submit_operation(HONEST_CLIENT, Operation::Preflight(signed.clone()));
        }
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    assert!(simulation.replies.values().all(|(_, reply)| matches!(reply, Reply::Preflight(_))));
}

#[test]
fn step_of_reads_on_the_longest_route_is_not_shed() {
    for is_state in [false, true] {
        let mut simulation = Simulation::new();
        simulation.round_trip = Duration::from_millis(300);
        let address = TestNetwork::derive_address(0);
        let read = match is_state {
            true => {
                Operation::Preflight(Preflight::for_state([0; 16], address, Sequence::ZERO).into())
            }
            false => Operation::Read { address, min_sequence: Sequence::ZERO },
        };
        simulation.run_for(3000);
        for _ in 0..600 {
            (0..250).for_each(|_| _ = simulation.submit_operation(HONEST_CLIENT, read.clone()));
            simulation.run_for(5);
        }
        simulation.run_until_idle();
        let replies = simulation.replies.values();
        let failure_count = replies.filter(|(_, reply)| matches!(reply, Reply::Failed(_))).count();
        assert_eq!(failure_count, 0, "is_state {is_state}");
    }
}

#[test]
fn refused_long_confirmations_restrict_their_client() {
    let mut simulation = Simulation::new();
    let locked = simulation.cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    simulation.cluster.lock_transfers(0..4, &[locked]);
    let tags = simulation.run_load(3000, |simulation, time_ms| {
        if time_ms % 30 == 0 {
            let (test, mut outputs) = (&simulation.cluster.test, [(1, 1); MAX_OUTPUTS]);
            outputs[0].1 += time_ms as u64;
            let request = test.sign_confirmation(0, &test.sign_transfer(0, 0, &outputs));
            simulation.submit_operation(ClientId(1), Operation::SubmitExpiry(request.into()));
        }
    });
    simulation.run_until_idle();
    let request_count = simulation.sum_requests(0, |request| match request {
        Request::ExpiryVote(batch) => batch.get_requests().len(),
        _ => 0,
    });
    // The restricted share is under 4 of them per second.
    assert!(request_count <= 20, "{request_count} of 100 confirmations were sent");
    assert!(simulation.get_max_final_latency(&tags) <= Duration::from_millis(30));
}

#[test]
fn slow_validator_gets_few_certificates_of_clients_at_a_time() {
    let mut simulation = Simulation::new();
    simulation.queueing_delays_ms = [0, 0, 0, 5000];
    let test = &simulation.cluster.test;
    let certificate = test.certify_transfer(&test.sign_transfer(0, 0, &[(1, 1); MAX_OUTPUTS]));
    for _ in 0..40 {
        simulation.submit_operation(
            ClientId(1),
            Operation::SubmitCertificate(certificate.clone().into()),
        );
        simulation.run_for(50);
    }
    assert!(simulation.replies.values().all(|(_, reply)| *reply == Reply::Acknowledged));
    let count = simulation.sum_requests(3, |request| matches!(request, Request::Apply(_)).into());
    assert!(count <= 3, "{count} certificates are ahead of the validator's next batch");
}

#[test]
fn repeats_of_an_undecided_expiry_request_take_no_room() {
    let mut simulation = Simulation::new();
    simulation.queueing_delays_ms = [0, 0, 0, 9000];
    let test = &simulation.cluster.test;
    let [locked, other] = [1, 2].map(|amount| test.sign_transfer(0, 0, &[(1, amount)]));
    let repeated = Operation::SubmitExpiry(test.sign_confirmation(0, &other).into());
    simulation.cluster.lock_transfers(0..1, &[locked]);
    let mut tags = Vec::new();
    for time_ms in 0..5000 {
        simulation.submit_operation(ClientId(1), repeated.clone());
        if time_ms % 50 == 0 {
            let request = simulation.cluster.test.sign_revocation(1 + time_ms, 0);
            let operation = Operation::SubmitExpiry(request.into());
            tags.push(simulation.submit_operation(HONEST_CLIENT, operation));
        }
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    for (_, reply) in tags.iter().map(|tag| &simulation.replies[tag]) {
        assert!(matches!(reply, Reply::Expiry(ExpiryOutcome::Revoked(_))), "{reply:?}");
    }
}

#[test]
fn repeats_of_an_undecided_expiry_request_earn_no_window() {
    let [alone, beside_repeats] = [0, 20].map(|repeat_count| {
        let mut simulation = Simulation::new();
        simulation.queueing_delays_ms = [0, 0, 0, 9000];
        let test = &simulation.cluster.test;
        let [locked, other] = [1, 2].map(|amount| test.sign_transfer(0, 0, &[(1, amount)]));
        let repeated = Operation::SubmitExpiry(test.sign_confirmation(0, &other).into());
        simulation.cluster.lock_transfers(0..1, &[locked]);
        simulation.submit_operation(ClientId(1), repeated.clone());
        for _ in 0..100 {
            simulation.run_for(10);
            (0..repeat_count)
                .for_each(|_| _ = simulation.submit_operation(ClientId(1), repeated.clone()));
        }
        // No validator answers these, so the window bounds those that are admitted.
        simulation.queueing_delays_ms = [9000; 4];
        let tags = Vec::from_iter((1..2000).map(|sender| {
            let request = simulation.cluster.test.sign_revocation(sender, 0);
            simulation.submit_operation(HONEST_CLIENT, Operation::SubmitExpiry(request.into()))
        }));
        simulation.run_for(400);
        tags.iter().filter(|tag| !simulation.replies.contains_key(tag)).count()
    });
    assert!(beside_repeats <= alone + alone / 20, "{beside_repeats} are admitted, against {alone}");
}

#[test]
fn queries_beyond_the_budget_of_long_responses_are_shed_without_retries() {
    let mut simulation = Simulation::new();
    let mut queries = Vec::new();
    for sender in 0..60 {
        let outputs = [(1, 1); MAX_OUTPUTS];
        let signed = simulation.cluster.test.sign_transfer(sender, 0, &outputs);
        let (slot, proof) = (*signed.transfer.get_slot(), SlotProof::Transfer((&signed).into()));
        simulation.cluster.lock_transfers(0..4, &[signed]);
        queries.extend(vec![Operation::QuerySlot { slot, proof, nonce: [7; 16] }; 4]);
    }
    // The validators respond at once, so that only the budget limits the responses.
    simulation.service_time_per_byte = Duration::ZERO;
    let query_count = queries.len();
    queries.into_iter().for_each(|query| _ = simulation.submit_operation(ClientId(1), query));
    simulation.run_until_idle();
    let request_count = simulation.sum_requests(0, |request| {
        matches!(request, Request::QuerySignedSlotDetails { .. }).into()
    });
    assert!(request_count <= query_count, "{request_count} requests for {query_count} queries");
    for (_, reply) in simulation.replies.values() {
        assert!(matches!(reply, Reply::Slot(_) | Reply::Failed(Failure::Overloaded)), "{reply:?}");
    }
}

#[test]
fn reads_of_a_restricted_client_have_a_window() {
    let mut simulation = Simulation::new();
    let mut forged = simulation.cluster.test.sign_transfer(0, 0, &[(1, 1); MAX_OUTPUTS]);
    forged.signature[0] ^= 1;
    simulation.submit_operation(HONEST_CLIENT, build_submission(forged));
    simulation.run_for(1000);
    simulation.queueing_delays_ms = [5000; 4];
    for _ in 0..700 {
        (0..20).for_each(|_| _ = simulation.submit_operation(HONEST_CLIENT, build_read(0, 0)));
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    let replies = simulation.replies.values().map(|(_, reply)| reply);
    let admitted_count =
        replies.filter(|reply| **reply == Reply::Failed(Failure::NoQuorum)).count();
    // One burst, of 14,000 reads.
    assert!((6000..=6500).contains(&admitted_count), "{admitted_count} reads were admitted");
}
