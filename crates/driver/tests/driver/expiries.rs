//! Revocations, cancellations and confirmations at seven validators (f = 2, q = 5).

use std::time::Duration;

use quorumpay_driver::{
    Driver, DriverConfig, ExpiryOutcome, Failure, Operation, Reply, Verifier, verify_operations,
};
use quorumpay_protocol::{
    Amount, Certificate, FinalityProof, Sequence, SignedTransfer, Slot, Transfer,
    access::SlotProof,
    expiry::{Cancellation, Confirmation, ExpiryRequest, Revocation},
    message::{RefusalReason, Request, SlotState},
    testing::TestNetwork,
};
use quorumpay_testkit::Cluster;
use quorumpay_validator::OpeningAllowance;

use crate::{
    behavior::Behavior,
    simulation::{Simulation, to_duration},
};

fn build_slot(sender: usize) -> Slot {
    Slot { sender: TestNetwork::derive_address(sender), sequence: Sequence::ZERO }
}

impl Simulation {
    fn submit_expiry(&mut self, request: ExpiryRequest) -> usize {
        self.submit_operation(Operation::SubmitExpiry(request.into()))
    }

    fn submit_revocation(&mut self, sender: usize) -> usize {
        let (network_id, key) =
            (self.cluster.test.network.get_id(), TestNetwork::derive_account_key(sender));
        self.submit_expiry(ExpiryRequest::Revocation(Revocation::sign(
            network_id,
            build_slot(sender),
            &key,
        )))
    }

    fn submit_cancellation(&mut self, sender: usize, proof: FinalityProof) -> usize {
        let (network_id, key) =
            (self.cluster.test.network.get_id(), TestNetwork::derive_account_key(sender));
        self.submit_expiry(ExpiryRequest::Cancellation(Cancellation::sign(
            network_id,
            build_slot(sender),
            proof,
            &key,
        )))
    }

    /// Takes a transfer of account 0.
    fn submit_confirmation(&mut self, signed: &SignedTransfer) -> usize {
        let (network_id, key) =
            (self.cluster.test.network.get_id(), TestNetwork::derive_account_key(0));
        self.submit_expiry(ExpiryRequest::Confirmation(Confirmation::sign(
            network_id,
            signed.clone(),
            &key,
        )))
    }

    fn get_revocation_proof(&self, tag: usize) -> FinalityProof {
        match self.get_reply(tag) {
            Reply::Expiry(ExpiryOutcome::Revoked(proof)) => *proof,
            reply => panic!("operation {tag} is not revoked: {reply:?}"),
        }
    }

    fn get_closing_certificate(&self, tag: usize) -> Certificate {
        let Reply::Expiry(ExpiryOutcome::Closed(certificate)) = self.get_reply(tag) else {
            panic!("operation {tag} has no certificate: {:?}", self.get_reply(tag))
        };
        certificate.verify(&self.cluster.test.network).unwrap();
        certificate
    }
}

#[test]
fn many_slots_are_cancelled_in_a_few_batches_despite_byzantine_validators() {
    use Behavior::*;
    for behavior in [Honest, Silent, ForgeSignatures, RefuseEverything(RefusalReason::Conflict)] {
        let mut simulation = Simulation::new(7);
        simulation.set_behavior(0..2, behavior);
        let tags = Vec::from_iter((0..1000).map(|sender| simulation.submit_revocation(sender)));
        simulation.run_for(1000);
        let proofs =
            Vec::from_iter(tags.into_iter().map(|tag| simulation.get_revocation_proof(tag)));
        let tags = Vec::from_iter(
            (0..).zip(proofs).map(|(sender, proof)| simulation.submit_cancellation(sender, proof)),
        );
        simulation.run_until_idle();
        assert_eq!(
            simulation.get_closing_certificate(tags[7]).transfer,
            Transfer::new_cancellation(build_slot(7))
        );
        assert_eq!(simulation.get_applied_counts()[2..], [1000; 5]);
        let request_count =
            simulation.count_requests(|each| matches!(each, Request::ExpiryVote(_)));
        assert!(request_count <= 7 * 8, "{behavior:?}: {request_count} requests");
    }
}

#[test]
fn batches_grow_only_at_a_high_rate() {
    for (interval_ms, batch_counts, max_latency_ms) in [(20, 500..=500, 20), (1, 5..=8, 120)] {
        let (mut simulation, mut tags) = (Simulation::new(7), Vec::new());
        for sender in 0..500 {
            tags.push(simulation.submit_revocation(sender));
            simulation.run_for(interval_ms);
        }
        simulation.run_until_idle();
        for tag in tags {
            simulation.get_revocation_proof(tag);
            assert!(simulation.get_latency(tag) <= Duration::from_millis(max_latency_ms));
        }
        let batch_count =
            simulation.count_requests(|each| matches!(each, Request::ExpiryVote(_))) / 7;
        assert!(batch_counts.contains(&batch_count), "{interval_ms} ms: {batch_count} batches");
    }
}

#[test]
fn revocation_waits_for_slow_validators_and_is_refused_only_after_a_quorum_has_answered() {
    let config = DriverConfig { timeout: Duration::from_secs(2), ..DriverConfig::default() };
    let refused = Some(Reply::Expiry(ExpiryOutcome::Refused));
    for (lock_count, slow_count, delay_ms, expected, latencies_ms) in [
        (3, 0, 0, refused.clone(), 0..50),
        (1, 2, 1500, None, 1500..1600),
        (1, 2, 60_000, refused, 2000..2100),
        (1, 3, 60_000, Some(Reply::Failed(Failure::NoQuorum)), 2000..2100),
    ] {
        let mut simulation = Simulation::with_config(7, config);
        simulation.lock_transfer(0..lock_count, &simulation.sign_transfer(0, 0, &[(1, 1)]));
        simulation.set_queueing_delay(7 - slow_count..7, delay_ms);
        let tag = simulation.submit_revocation(0);
        simulation.run_until_idle();
        match expected {
            Some(expected) => assert_eq!(simulation.get_reply(tag), expected),
            None => drop(simulation.get_revocation_proof(tag)),
        }
        let latency = simulation.get_latency(tag);
        assert!(
            (to_duration(latencies_ms.start)..to_duration(latencies_ms.end)).contains(&latency),
            "{latency:?}"
        );
    }
}

#[test]
fn confirmation_uses_no_vote_on_its_transfer() {
    let mut simulation = Simulation::new(7);
    let signed = simulation.sign_transfer(0, 0, &[(1, 1)]);
    simulation.lock_transfer(0..3, &signed);
    simulation.submit_revocation(0);
    simulation.run_for(100);
    simulation.set_behavior(0..3, Behavior::Silent);
    let tag = simulation.submit_confirmation(&signed);
    simulation.run_for(100);
    simulation.set_behavior(0..3, Behavior::Honest);
    simulation.submit_transfer(&signed);
    simulation.run_until_idle();
    assert_eq!(simulation.get_reply(tag), Reply::Failed(Failure::NoQuorum));
    assert_eq!(simulation.get_applied_counts(), [0; 7]);

    let tag = simulation.submit_confirmation(&signed);
    simulation.run_until_idle();
    assert_eq!(simulation.get_closing_certificate(tag).transfer, signed.transfer);
    assert_eq!(simulation.get_applied_counts(), [1; 7]);
}

#[test]
fn confirmation_without_its_fee_needs_more_than_f_validators_that_admit_it() {
    for admitting_count in [2, 3] {
        let test = TestNetwork::new(7, &[100; 2]).with_opening_fee(Amount(10), 1);
        let cluster = Cluster::start_with_settings(test, |index, settings| {
            settings.opening_allowance =
                OpeningAllowance::new((index < admitting_count).into(), Duration::from_hours(1));
        });
        let mut simulation = Simulation::from_cluster(cluster, DriverConfig::default());
        let tag = simulation.submit_confirmation(&simulation.sign_transfer(0, 0, &[(999, 1)]));
        simulation.run_until_idle();
        match admitting_count {
            2 => assert_eq!(simulation.get_reply(tag), Reply::Expiry(ExpiryOutcome::Refused)),
            _ => drop(simulation.get_closing_certificate(tag)),
        }
    }
}

#[test]
fn repeated_cancellation_gets_its_certificate_from_any_driver() {
    let mut simulation = Simulation::new(7);
    let tag = simulation.submit_revocation(0);
    simulation.run_until_idle();
    let proof = simulation.get_revocation_proof(tag);
    let mut certificates = Vec::new();
    for is_new_driver in [false, false, true] {
        if is_new_driver {
            simulation.driver =
                Driver::new(simulation.cluster.test.network.clone(), DriverConfig::default(), 1);
            simulation.connect_validators(0..7);
        }
        let tags = [(); 2].map(|()| simulation.submit_cancellation(0, proof.clone()));
        simulation.run_until_idle();
        certificates.extend(tags.map(|tag| simulation.get_closing_certificate(tag)));
    }
    assert!(certificates.iter().all(|each| *each == certificates[0]));
    assert_eq!(simulation.count_requests(|each| matches!(each, Request::ExpiryVote(_))), 3 * 7);
}

#[test]
fn request_is_not_sent_without_a_quorum_or_after_its_failure() {
    let mut simulation = Simulation::new(7);
    simulation.disconnect_validators(0..3);
    let tag = simulation.submit_revocation(0);
    simulation.run_until_idle();
    simulation.connect_validators(0..3);
    simulation.run_until_idle();
    assert_eq!(simulation.get_reply(tag), Reply::Failed(Failure::NoQuorum));
    assert_eq!(simulation.count_requests(|each| matches!(each, Request::ExpiryVote(_))), 0);
}

#[test]
fn slot_query_shows_a_revocation_and_no_forged_one_verifies() {
    let mut simulation = Simulation::new(7);
    let (network, key) =
        (simulation.cluster.test.network.clone(), TestNetwork::derive_account_key(0));
    simulation.submit_revocation(0);
    simulation.run_for(100);
    let proof = SlotProof::sign(network.get_id(), &key, Sequence::ZERO, simulation.now);
    let operation = Operation::QuerySlot { slot: build_slot(0), proof, nonce: [1; 16] };
    let tag = simulation.submit_operation(operation.clone());
    simulation.run_until_idle();
    let mut report = simulation.get_reply(tag).into_slot_report().unwrap();
    assert_eq!(
        report.revocation,
        Some(Revocation::sign(network.get_id(), build_slot(0), &key).signature)
    );
    assert!(report.states.iter().all(|state| state.body == SlotState::Locked));

    let verifier = Verifier::new(network.clone());
    assert!(verifier.verify_reply(&operation, Reply::from_slot_report(report.clone())).is_some());
    report.revocation = Some([0; 64]);
    assert!(verifier.verify_reply(&operation, Reply::from_slot_report(report)).is_none());
    let forged = ExpiryRequest::Revocation(Revocation::sign(network.get_id(), build_slot(1), &key));
    let (valid, invalid) = verify_operations(
        &network,
        simulation.now,
        vec![((), Operation::SubmitExpiry(forged.into()))],
    );
    assert_eq!((valid.len(), invalid.len()), (0, 1));
}
