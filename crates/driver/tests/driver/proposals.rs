//! The proposals of an account's devices.

use std::time::Duration;

use quorumpay_driver::{DriverConfig, Failure, Operation, Reply};
use quorumpay_protocol::{
    Announcement, Incarnation, ValidatorIndex,
    access::AccessError,
    message::{Rejection, Request, Response},
    preflight::ProposalBatch,
    proposal::{AcceptorReport, Ballot, Proposal, ProposalTerms, ProposedTransfer, SignedProposal},
    testing::TestNetwork,
};

use quorumpay_testkit::byzantine::{PreflightMutation, ResponseMutator};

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
    let mutator = ResponseMutator::for_validator(&simulation.cluster.test, 0);
    simulation.cluster.get_node(0).interceptor = Some(Box::new(move |request, response| {
        let Request::Propose(mut signed) = request.clone() else { return Some(response) };
        signed.proposal.ballot.round = u64::MAX;
        mutator.forge_response(&Request::Propose(signed))
    }));
    assert_eq!(count_acceptors(&mut simulation), Ok(3));
}

/// Returns the signers of a valid report, if validator 0 sends `answer` before or after the others.
fn list_signers(simulation: &mut Simulation, answer: AcceptorReport, is_first: bool) -> Vec<u8> {
    simulation.set_round_trip(0..4, 20);
    simulation.set_round_trip(0..1, if is_first { 2 } else { 100 });
    simulation.cluster.get_node(0).interceptor =
        Some(Box::new(move |_, _| Some(Response::Acceptor(answer.clone()))));
    let signed = sign_proposal(simulation, 0);
    let tag = simulation
        .submit_operation(Operation::Propose { signed: signed.clone(), awaits_all: true });
    simulation.run_until_idle();
    let Reply::Acceptors(report) = simulation.get_reply(tag) else { panic!("no quorum") };
    assert!(report.verify(&simulation.cluster.test.network, &signed.proposal, 3));
    let mut signers = Vec::from_iter(report.states.iter().map(|state| state.signer.0));
    signers.sort_unstable();
    signers
}

fn fetch_answer(simulation: &mut Simulation, signed: Box<SignedProposal>) -> AcceptorReport {
    match simulation.cluster.send_intercepted_request(0, Request::Propose(signed)) {
        Some(Response::Acceptor(answer)) => answer,
        response => panic!("unexpected {response:?}"),
    }
}

#[test]
fn answer_from_before_a_recovery_is_dropped() {
    for is_first in [true, false] {
        let mut simulation = Simulation::new(4);
        let signed = sign_proposal(&simulation, 0);
        let answer = fetch_answer(&mut simulation, signed);
        simulation.cluster.replace_disks(0, &[]);
        assert_eq!(list_signers(&mut simulation, answer, is_first), [1, 2, 3]);
    }
}

#[test]
fn invented_view_fences_no_answer() {
    for is_first in [true, false] {
        let mut simulation = Simulation::new(4);
        let signed = sign_proposal(&simulation, 0);
        let slot = signed.proposal.slot;
        let mut answer = fetch_answer(&mut simulation, signed);
        let mut state = answer.states[0].body.clone();
        state.view = Some((1..4).map(|index| (ValidatorIndex(index), Incarnation(2))).collect());
        let mutator = ResponseMutator::for_validator(&simulation.cluster.test, 0);
        answer.states = vec![mutator.sign_statement(&slot, state)];
        answer.announcements = vec![Announcement {
            signer: ValidatorIndex(1),
            ..mutator.sign_statement(&(), Incarnation(2))
        }];
        assert_eq!(list_signers(&mut simulation, answer, is_first), [1, 2, 3]);
    }
}

#[test]
fn only_a_proposal_of_release_0_5_is_answered_without_a_view() {
    let mut simulation = Simulation::new(4);
    simulation.cluster.replace_disks(0, &[]);
    let network = simulation.cluster.test.network.clone();
    let current = sign_proposal(&simulation, 0).proposal;
    let earlier =
        Proposal { terms: ProposalTerms { omits_view: true, ..current.terms }, ..current.clone() };
    let signed = earlier.clone().sign(network.get_id(), &TestNetwork::derive_account_key(0));
    let answer = fetch_answer(&mut simulation, signed.into());
    assert_eq!(answer.states[0].body.view, None);
    assert!(answer.verify(&network, &earlier, 1) && !answer.verify(&network, &current, 1));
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

/// Returns a proposal of `account`, with a payment of `amount` if there is one.
fn build_proposal(
    simulation: &Simulation,
    account: usize,
    round: u64,
    amount: Option<u64>,
) -> Proposal {
    let transfer = simulation.sign_transfer(account, 0, &[(1, amount.unwrap_or(1))]).transfer;
    Proposal {
        slot: *transfer.get_slot(),
        ballot: Ballot { round, nonce: [0; 16] },
        transfer: amount.map(|_| ProposedTransfer::new_payment(transfer)),
        openings: None,
        terms: ProposalTerms::default(),
    }
}

/// Returns the valid grant of each of `proposals`, whose indexes are their accounts.
fn propose_in_batch(
    simulation: &mut Simulation,
    proposals: &[Proposal],
) -> Vec<Option<AcceptorReport>> {
    let network = simulation.cluster.test.network.clone();
    let tags = Vec::from_iter(proposals.iter().enumerate().map(|(account, proposal)| {
        let signed =
            proposal.clone().sign(network.get_id(), &TestNetwork::derive_account_key(account));
        simulation.submit_operation(Operation::ProposeInBatch(signed.into()))
    }));
    simulation.run_until_idle();
    let find_grant = |(tag, proposal)| {
        let Reply::Preflight(proof) = simulation.get_reply(tag) else {
            panic!("{tag} has no proof")
        };
        let report = AcceptorReport { grant: Some(proof.into()), ..AcceptorReport::default() };
        report.verify(&network, proposal, network.get_committee().get_quorum()).then_some(report)
    };
    tags.into_iter().zip(proposals).map(find_grant).collect()
}

#[test]
fn proposals_of_one_tick_cost_each_validator_one_signature() {
    let mut simulation = Simulation::new(7);
    for amount in [None, Some(1)] {
        let build = |account| build_proposal(&simulation, account, 1, amount);
        let proposals = Vec::from_iter((0..300).map(build));
        assert!(propose_in_batch(&mut simulation, &proposals).iter().all(Option::is_some));
    }
    // Each phase has two batches, because one holds 256 proposals.
    assert_eq!(simulation.count_requests(|_| true), 2 * 2 * 7);
}

#[test]
fn batch_grants_nothing_that_hides_a_ballot_a_transfer_or_a_pause_request() {
    let mut simulation = Simulation::new(7);
    (0..2).for_each(|byzantine_validator| {
        simulation.cluster.set_mutation(byzantine_validator, PreflightMutation::AcceptAll)
    });
    let terms = ProposalTerms { pause_ms: 10_000, ..ProposalTerms::default() };
    let earlier = [
        build_proposal(&simulation, 0, 1, None),
        build_proposal(&simulation, 1, 3, None),
        build_proposal(&simulation, 2, 1, Some(1)),
    ];
    propose_in_batch(&mut simulation, &earlier);
    let pause = Proposal { terms, ..build_proposal(&simulation, 3, 1, None) }
        .sign(simulation.cluster.test.network.get_id(), &TestNetwork::derive_account_key(3));
    for index in 2..5 {
        simulation.cluster.get_node(index).advance_clock_to(simulation.now);
        simulation.cluster.send_intercepted_request(index, Request::Propose(pause.clone().into()));
    }
    simulation.apply_transfer(2..5, &simulation.sign_transfer(4, 0, &[(1, 1)]));
    let proposals = [0, 1, 2, 3, 4].map(|account| build_proposal(&simulation, account, 2, None));
    let grants = propose_in_batch(&mut simulation, &proposals);
    assert_eq!(
        Vec::from_iter(grants.iter().map(Option::is_some)),
        [true, false, false, false, false]
    );

    let (network, grant) = (&simulation.cluster.test.network, grants[0].clone().unwrap());
    for other in [&earlier[0], &proposals[1], &build_proposal(&simulation, 0, 2, Some(1))] {
        assert!(!grant.verify(network, other, 5));
    }
    let transfer = earlier[2].transfer.clone();
    assert!(!AcceptorReport { transfer, ..grant }.verify(network, &proposals[0], 5));
}

#[test]
fn preflight_cannot_prove_a_grant() {
    let mut simulation = Simulation::new(4);
    let network = simulation.cluster.test.network.clone();
    let preflight = build_proposal(&simulation, 0, 1, None).to_preflight(network.get_id());
    let tag = simulation.submit_operation(Operation::Preflight(preflight.into()));
    simulation.run_until_idle();
    let Reply::Preflight(proof) = simulation.get_reply(tag) else { panic!("no proof") };
    assert_eq!(AcceptorReport::from_grant(network.get_committee(), proof), None);
}

#[test]
fn validator_rejects_a_batch_with_the_proposal_of_another_key() {
    let mut simulation = Simulation::new(4);
    let proposals = [0, 1].map(|signer| *sign_proposal(&simulation, signer));
    let request = Request::ProposeBatch(ProposalBatch(proposals.into()).into());
    let rejection = Rejection::InvalidProof(AccessError::InvalidSignature);
    assert_eq!(
        simulation.cluster.send_intercepted_request(0, request),
        Some(Response::Rejected(rejection))
    );
}
