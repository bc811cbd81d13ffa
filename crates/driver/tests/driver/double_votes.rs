//! Validators that accept both transfers of an equivocation.

use quorumpay_driver::{DriverConfig, SpareVotes};
use quorumpay_protocol::{
    SignedTransfer,
    evidence::DoubleSigningRequest,
    message::{Rejection, Request, Response},
};

use crate::{behavior::Behavior, simulation::Simulation};

fn sign_equivocation(simulation: &Simulation, sender: usize) -> [SignedTransfer; 2] {
    [1, 2].map(|amount| simulation.sign_transfer(sender, 0, &[(1, amount)]))
}

/// Returns the accused validator of each submission, ascending. All evidence must be valid.
fn list_accused(simulation: &Simulation) -> Vec<usize> {
    let mut accused = Vec::new();
    for (validators, request) in &simulation.requests {
        if let Request::DoubleSigning(DoubleSigningRequest::SubmitEvidence(evidence)) = request {
            assert!(evidence.verify(&simulation.cluster.test.network));
            assert_eq!(*validators, simulation.driver.get_connected_validators());
            accused.push(evidence.get_accusation().validator.into());
        }
    }
    accused.sort_unstable();
    accused
}

#[test]
fn each_double_voter_is_accused_once() {
    let mut simulation = Simulation::new(10);
    simulation.set_behavior(0..3, Behavior::AcceptEverything);
    for sender in 10..30 {
        for transfer in sign_equivocation(&simulation, sender) {
            simulation.submit_transfer(&transfer);
        }
        simulation.run_for(200);
    }
    simulation.run_until_idle();
    assert_eq!(list_accused(&simulation), [0, 1, 2]);
    let request = Request::DoubleSigning(DoubleSigningRequest::ListEvidence);
    let response = simulation.cluster.send_intercepted_request(9, request);
    assert!(matches!(response, Some(Response::Evidence(list)) if list.len() == 3));
}

#[test]
fn vote_outside_the_certificate_is_found_without_another_vote_request() {
    let [honest, faulty] = [Behavior::Honest, Behavior::AcceptEverything].map(|behavior| {
        let mut simulation = Simulation::new(4);
        simulation.set_behavior(3..4, behavior);
        simulation.set_round_trip(3..4, 3);
        let [tag, _] = sign_equivocation(&simulation, 0).map(|transfer| {
            let tag = simulation.submit_transfer(&transfer);
            simulation.run_until_idle();
            tag
        });
        let votes = simulation.get_certificate(tag).proof.votes;
        assert!(votes.iter().all(|vote| usize::from(vote.signer) != 3));
        let vote_request_count =
            simulation.count_requests(|request| matches!(request, Request::Vote(_)));
        (list_accused(&simulation), vote_request_count)
    });
    assert_eq!([honest, faulty], [(vec![], 8), (vec![3], 8)]);
}

#[test]
fn double_voter_is_accused_although_neither_transfer_is_certified() {
    for (behavior, expected) in [(Behavior::Honest, vec![]), (Behavior::AcceptEverything, vec![0])]
    {
        let mut simulation = Simulation::new(10);
        simulation.set_behavior(0..1, behavior);
        let [first, second] = sign_equivocation(&simulation, 0);
        simulation.lock_transfer(0..5, &first);
        simulation.lock_transfer(5..10, &second);
        for transfer in [first, second] {
            simulation.submit_transfer(&transfer);
            simulation.run_until_idle();
        }
        assert_eq!(simulation.get_applied_counts(), [0; 10]);
        assert_eq!(list_accused(&simulation), expected);
    }
}

#[test]
fn certificate_of_another_driver_supplies_the_first_vote() {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(1..2, Behavior::AcceptEverything);
    let [first, second] = sign_equivocation(&simulation, 0);
    simulation.apply_transfer(0..4, &first);
    simulation.submit_transfer(&second);
    simulation.run_until_idle();
    assert_eq!(list_accused(&simulation), [1]);
}

#[test]
fn forged_vote_is_not_submitted_and_does_not_prevent_a_later_accusation() {
    let mut simulation = Simulation::new(4);
    simulation.set_round_trip(3..4, 3);
    for (sender, first_behavior, expected) in
        [(10, Behavior::ForgeSignatures, vec![]), (11, Behavior::Honest, vec![3])]
    {
        let behaviors = [first_behavior, Behavior::AcceptEverything];
        for (transfer, behavior) in sign_equivocation(&simulation, sender).iter().zip(behaviors) {
            simulation.set_behavior(3..4, behavior);
            simulation.submit_transfer(transfer);
            simulation.run_until_idle();
        }
        assert_eq!(list_accused(&simulation), expected);
    }
}

#[test]
fn forged_vote_does_not_hide_a_double_vote_that_follows_at_once() {
    let mut simulation = Simulation::new(4);
    simulation.set_round_trip(3..4, 3);
    for (sender, first_behavior) in [(10, Behavior::ForgeSignatures), (11, Behavior::Honest)] {
        let behaviors = [first_behavior, Behavior::AcceptEverything];
        for (transfer, behavior) in sign_equivocation(&simulation, sender).iter().zip(behaviors) {
            simulation.set_behavior(3..4, behavior);
            simulation.submit_transfer(transfer);
            simulation.run_for(100);
        }
    }
    simulation.run_until_idle();
    assert_eq!(list_accused(&simulation), [3]);
}

/// Returns ten validators whose halves have locked the two transfers. Validator 0 accepts both.
fn start_split_simulation() -> (Simulation, [SignedTransfer; 2]) {
    // Otherwise a validator with an overdue vote would not get the second transfer.
    let config = DriverConfig { spare_votes: SpareVotes::All, ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(10, config);
    simulation.set_behavior(0..1, Behavior::AcceptEverything);
    let transfers = sign_equivocation(&simulation, 0);
    simulation.lock_transfer(0..5, &transfers[0]);
    simulation.lock_transfer(5..10, &transfers[1]);
    (simulation, transfers)
}

#[test]
fn double_votes_that_arrive_after_their_batches_are_found() {
    for round_trips_ms in [[2, 300], [300, 2], [300, 300], [900, 300]] {
        let (mut simulation, transfers) = start_split_simulation();
        for (transfer, round_trip_ms) in transfers.iter().zip(round_trips_ms) {
            simulation.set_round_trip(0..1, round_trip_ms);
            simulation.submit_transfer(transfer);
            simulation.run_for(400);
        }
        simulation.run_until_idle();
        assert_eq!(list_accused(&simulation), [0], "{round_trips_ms:?}");
    }
}

#[test]
fn evidence_is_resubmitted_until_more_than_f_validators_have_stored_it() {
    for is_disconnected in [false, true] {
        let (mut simulation, [first, second]) = start_split_simulation();
        simulation.submit_transfer(&first);
        simulation.run_until_idle();
        simulation.submit_transfer(&second);
        simulation.run_for(1);
        let behavior =
            if is_disconnected { Behavior::Silent } else { Behavior::Reject(Rejection::DiskFull) };
        simulation.set_behavior(3..10, behavior);
        simulation.run_for(5000);
        if is_disconnected {
            simulation.disconnect_validators(3..10);
            simulation.connect_validators(3..10);
        }
        simulation.set_behavior(9..10, Behavior::Honest);
        simulation.run_until_idle();
        let request = Request::DoubleSigning(DoubleSigningRequest::ListEvidence);
        let response = simulation.cluster.send_intercepted_request(9, request);
        assert!(matches!(response, Some(Response::Evidence(list)) if list.len() == 1));
    }
}

#[test]
#[should_panic(expected = "known issue: the only acceptance is late")]
fn known_issue_late_acceptance_of_a_transfer_that_all_others_refuse_is_not_reported() {
    let mut simulation = Simulation::new(4);
    let [first, second] = sign_equivocation(&simulation, 0);
    simulation.apply_transfer(0..4, &first);
    simulation.set_behavior(1..2, Behavior::AcceptEverything);
    simulation.set_round_trip(1..2, 300);
    simulation.submit_transfer(&second);
    simulation.run_until_idle();
    assert_eq!(list_accused(&simulation), [1], "known issue: the only acceptance is late");
}

#[test]
#[should_panic(expected = "known issue: nobody")]
fn known_issue_double_votes_at_different_gateways_are_not_reported() {
    let mut simulation = Simulation::new(10);
    let transfers = sign_equivocation(&simulation, 0);
    simulation.lock_transfer(0..5, &transfers[0]);
    simulation.lock_transfer(5..10, &transfers[1]);
    let mut accused = Vec::new();
    for transfer in transfers {
        simulation = Simulation::from_cluster(simulation.cluster, Default::default());
        simulation.set_behavior(0..1, Behavior::AcceptEverything);
        simulation.submit_transfer(&transfer);
        simulation.run_until_idle();
        accused.extend(list_accused(&simulation));
    }
    assert_eq!(accused, [0], "known issue: nobody has both votes");
}
