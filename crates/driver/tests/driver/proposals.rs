//! The proposals of an account's devices.

use std::time::Duration;

use quorumpay_driver::{DriverConfig, Failure, Operation, Reply};
use quorumpay_protocol::{
    access::AccessError,
    message::{Rejection, Request, Response},
    proposal::{Ballot, Proposal, ProposalTerms, ProposedTransfer, SignedProposal},
    testing::TestNetwork,
};

use crate::{behavior::Behavior, simulation::Simulation};

fn sign_proposal(simulation: &Simulation, signer: usize) -> Box<SignedProposal> {
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]).transfer;
    let proposal = Proposal {
        slot: *transfer.get_slot(),
        ballot: Ballot { round: 1, nonce: [0; 16] },
        transfer: Some(ProposedTransfer::new_payment(transfer)),
        openings: None,
        terms: ProposalTerms::default(),
    };
    proposal
        .sign(simulation.cluster.test.network.get_id(), &TestNetwork::derive_account_key(signer))
        .into()
}

fn count_acceptors(simulation: &mut Simulation) -> Result<usize, Failure> {
    let signed = sign_proposal(simulation, 0);
    let tag = simulation.submit_operation(Operation::Propose { signed, awaits_all: true });
    simulation.run_until_idle();
    match simulation.get_reply(tag) {
        Reply::Acceptors(report) => Ok(report.states.len()),
        Reply::Failed(failure) => Err(failure),
        reply => panic!("unexpected {reply:?}"),
    }
}

#[test]
fn proposal_is_the_only_request_to_each_validator() {
    let mut simulation = Simulation::new(4);
    assert_eq!(count_acceptors(&mut simulation), Ok(4));
    assert_eq!(simulation.count_requests(|_| true), 4);
}

#[test]
fn unsupported_proposal_is_not_repeated_and_needs_a_supporting_quorum() {
    for (unsupported_count, expected) in [(1, Ok(3)), (2, Err(Failure::Unsupported))] {
        let mut simulation = Simulation::new(4);
        simulation.set_behavior(0..unsupported_count, Behavior::Reject(Rejection::Unsupported));
        assert_eq!(count_acceptors(&mut simulation), expected);
        assert_eq!(simulation.count_requests(|_| true), 4);
    }
}

#[test]
fn invented_ballot_is_ignored() {
    let mut simulation = Simulation::new(4);
    let mutator =
        quorumpay_testkit::byzantine::ResponseMutator::for_validator(&simulation.cluster.test, 0);
    simulation.cluster.get_node(0).interceptor = Some(Box::new(move |request, response| {
        let Request::Propose(mut signed) = request.clone() else { return Some(response) };
        signed.proposal.ballot.round = u64::MAX;
        mutator.forge_response(&Request::Propose(signed))
    }));
    assert_eq!(count_acceptors(&mut simulation), Ok(3));
}

#[test]
fn used_slot_fails_the_proposal() {
    let mut simulation = Simulation::new(4);
    simulation.apply_transfer(0..2, &simulation.sign_transfer(0, 0, &[(1, 2)]));
    assert_eq!(count_acceptors(&mut simulation), Err(Failure::SequenceNotReached));
}

#[test]
fn validator_rejects_the_proposal_of_another_key() {
    let mut simulation = Simulation::new(4);
    let request = Request::Propose(sign_proposal(&simulation, 1));
    let rejection = Rejection::InvalidProof(AccessError::InvalidSignature);
    assert_eq!(
        simulation.cluster.send_intercepted_request(0, request),
        Some(Response::Rejected(rejection))
    );
}

/// Returns a direct client whose timeouts allow 20 s for a transfer of 100 outputs.
fn simulate_slow_link() -> Simulation {
    let output_upload_time = Duration::from_millis(200);
    let config = DriverConfig { output_upload_time, ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(4, config);
    assert_eq!(count_acceptors(&mut simulation), Ok(4));
    simulation
}

/// Proposes `round`, with a transfer of 100 outputs or none. Returns whether that succeeds, and its latency.
fn propose_round(simulation: &mut Simulation, round: u64, has_transfer: bool) -> (bool, Duration) {
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1); 100]).transfer;
    let proposal = Proposal {
        slot: *transfer.get_slot(),
        ballot: Ballot { round, nonce: [0; 16] },
        transfer: has_transfer.then(|| ProposedTransfer::new_payment(transfer)),
        openings: None,
        terms: ProposalTerms::default(),
    };
    let network_id = simulation.cluster.test.network.get_id();
    let signed = proposal.sign(network_id, &TestNetwork::derive_account_key(0)).into();
    let tag = simulation.submit_operation(Operation::Propose { signed, awaits_all: false });
    simulation.run_for(30_000);
    (matches!(simulation.get_reply(tag), Reply::Acceptors(_)), simulation.get_latency(tag))
}

#[test]
fn upload_time_extends_the_timeout_of_a_proposal() {
    let mut simulation = simulate_slow_link();
    simulation.set_queueing_delay(0..4, 5000);
    assert!(propose_round(&mut simulation, 2, true).0);
}

#[test]
fn download_of_an_accepted_transfer_does_not_time_out() {
    let mut simulation = simulate_slow_link();
    simulation.set_queueing_delay(0..4, 5000);
    propose_round(&mut simulation, 2, true);
    assert!(propose_round(&mut simulation, 3, false).0);
}

#[test]
fn only_a_repeated_first_phase_awaits_a_download_after_a_quorum_has_responded() {
    let mut simulation = simulate_slow_link();
    simulation.cluster.get_node(0).interceptor =
        Some(Box::new(|_, _| Some(Response::Acceptor(Default::default()))));
    simulation.set_queueing_delay(3..4, 5000);
    let (is_granted, latency) = propose_round(&mut simulation, 2, false);
    assert!(!is_granted && latency < Duration::from_secs(3), "{latency:?}");
    assert!(propose_round(&mut simulation, 3, false).0);
}
