//! The proposals of an account's devices.

use std::time::Duration;

use quorumpay_driver::{DriverConfig, Failure, Operation, Reply};
use quorumpay_protocol::{
    access::AccessError,
    message::{Rejection, Request, Response},
    proposal::{Ballot, Proposal, SignedProposal},
    testing::TestNetwork,
};

use crate::simulation::Simulation;

fn sign_proposal(simulation: &Simulation, signer: usize) -> Box<SignedProposal> {
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]).transfer;
    let proposal = Proposal {
        slot: *transfer.get_slot(),
        ballot: Ballot { round: 1, nonce: [0; 16] },
        transfer: Some(transfer.into()),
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

/// It would close the connection that carries every other client's payments.
#[test]
fn validator_of_0_3_gets_no_proposal() {
    let mut simulation = Simulation::new(4);
    assert_eq!(count_acceptors(&mut simulation), Ok(4));
    for (index, expected) in [(0, Ok(3)), (1, Err(Failure::NoQuorum))] {
        simulation.disconnect_validators(index..index + 1);
        simulation.cluster.get_node(index).interceptor =
            Some(Box::new(|request, response| match request {
                Request::Propose(_) => panic!("the validator cannot decode a proposal"),
                Request::QuerySlots(_) => Some(Response::Slots(Vec::new())),
                _ => Some(response),
            }));
        simulation.connect_validators(index..index + 1);
        assert_eq!(count_acceptors(&mut simulation), expected);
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

/// Returns whether the last of `phases` succeeds on a link where a transfer of 100 outputs takes 5 s.
/// Each phase has the next round, and is `true` if the proposal has the transfer.
fn propose_on_slow_link(phases: &[bool]) -> bool {
    let output_upload_time = Duration::from_millis(200);
    let config = DriverConfig { output_upload_time, ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(4, config);
    assert_eq!(count_acceptors(&mut simulation), Ok(4));
    simulation.set_queueing_delay(0..4, 5000);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1); 100]).transfer;
    let mut is_granted = false;
    for (round, has_transfer) in (2..).zip(phases) {
        let proposal = Proposal {
            slot: *transfer.get_slot(),
            ballot: Ballot { round, nonce: [0; 16] },
            transfer: has_transfer.then(|| transfer.clone().into()),
        };
        let network_id = simulation.cluster.test.network.get_id();
        let signed = proposal.sign(network_id, &TestNetwork::derive_account_key(0)).into();
        let tag = simulation.submit_operation(Operation::Propose { signed, awaits_all: false });
        simulation.run_for(30_000);
        is_granted = matches!(simulation.get_reply(tag), Reply::Acceptors(_));
    }
    is_granted
}

#[test]
fn upload_time_extends_the_timeout_of_a_proposal() {
    assert!(propose_on_slow_link(&[true]));
}

#[test]
#[should_panic(expected = "known issue: the download of an accepted transfer times out")]
fn known_issue_download_of_an_accepted_transfer_times_out() {
    let is_granted = propose_on_slow_link(&[true, false]);
    assert!(is_granted, "known issue: the download of an accepted transfer times out");
}
