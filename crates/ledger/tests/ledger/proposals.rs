use quorumpay_ledger::Ledger;
use quorumpay_protocol::{
    SignedTransfer,
    limits::MAX_OUTPUTS,
    proposal::{Ballot, Proposal, SignedProposal},
    testing::TestNetwork,
};

use crate::{durability::rebuild_ledger, support::*};

/// Sends `round` for the slot of `signed`, and returns the promised and the accepted round.
fn send_ballot(
    ledger: &mut Ledger,
    round: u64,
    signed: &SignedTransfer,
    has_transfer: bool,
) -> Option<(u64, Option<u64>)> {
    let proposal = Proposal {
        slot: *signed.transfer.get_slot(),
        ballot: Ballot { round, nonce: [0; 16] },
        transfer: has_transfer.then(|| signed.transfer.clone().into()),
    };
    let signed = SignedProposal { proposal, signature: [0; 64] };
    let header = signed.compute_header(ledger.get_network().get_id());
    let entry = ledger.record_proposal(signed.proposal, header)?;
    let id = entry.transfer.as_ref().map(|each| each.compute_id(ledger.get_network().get_id()));
    assert_eq!(id, entry.state.accepted.and_then(|header| header.transfer_id));
    Some((
        entry.state.promised.ballot.round,
        entry.state.accepted.map(|header| header.ballot.round),
    ))
}

#[test]
fn promise_and_acceptance_survive_restarts_until_the_slot_is_used() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    let [first, other, next] = [(0, 1), (0, 2), (1, 1)]
        .map(|(sequence, amount)| network.sign_transfer(0, sequence, &[(0, amount)]));
    assert_eq!(send_ballot(&mut ledger, 2, &first, true), Some((2, Some(2))));
    assert_eq!(send_ballot(&mut ledger, 4, &first, false), Some((4, Some(2))));
    let log = ledger.take_changes().log;
    ledger.start_snapshot();
    let chunks = Vec::from_iter(std::iter::from_fn(|| ledger.continue_snapshot(0)));
    for mut rebuilt in
        [rebuild_ledger(&network, &chunks, &[]), rebuild_ledger(&network, &[], &[log])]
    {
        assert_eq!(send_ballot(&mut rebuilt, 3, &other, true), Some((4, Some(2))));
    }
    assert_eq!(vote_on(&mut ledger, std::slice::from_ref(&other)), [None]);
    apply_batch(&network, &mut ledger, &[other]);
    let rebuilt = rebuild_ledger(&network, &chunks, &[ledger.take_changes().log]);
    for mut ledger in [ledger, rebuilt] {
        assert_eq!(send_ballot(&mut ledger, 5, &first, true), None);
        assert_eq!(send_ballot(&mut ledger, 1, &next, false), Some((1, None)));
    }
}

#[test]
fn only_a_funded_proposal_for_the_next_slot_is_stored() {
    let network = TestNetwork::new(4, &[100, 0]);
    let mut ledger = create_ledger(&network);
    for (sender, sequence, amount, has_transfer) in
        [(0, 0, 101, true), (0, 1, 1, false), (1, 0, 1, false), (2, 0, 1, false)]
    {
        let signed = network.sign_transfer(sender, sequence, &[(0, amount)]);
        assert_eq!(send_ballot(&mut ledger, 1, &signed, has_transfer), None);
    }
    assert!(ledger.take_changes().is_empty());
}

/// Returns whether the account `sender` can propose `output_count` outputs after others have filled
/// the table. Account 0 has nearly all of the supply.
fn can_propose_in_full_table(sender: usize, output_count: usize) -> bool {
    let network = TestNetwork::new(4, &[&[1 << 50][..], &[5000; 700]].concat());
    let mut ledger = create_ledger(&network);
    let outputs = network.sign_transfer(0, 0, &[(0, 1)]).transfer.get_outputs().to_vec();
    let mut propose_outputs = |sender, count| {
        let mut signed = network.sign_transfer(sender, 0, &[(0, 1)]);
        signed.transfer = TestNetwork::build_transfer(
            sender,
            *signed.transfer.get_slot(),
            vec![outputs[0].clone(); count],
        );
        send_ballot(&mut ledger, 1, &signed, true).is_some()
    };
    let mut senders = 2..700;
    for count in [MAX_OUTPUTS, 14] {
        assert!(!senders.all(|sender| propose_outputs(sender, count)), "the table is unbounded");
    }
    propose_outputs(sender, output_count)
}

#[test]
fn full_table_admits_small_proposals_and_those_of_large_balances() {
    assert!(can_propose_in_full_table(1, 13));
    assert!(can_propose_in_full_table(0, MAX_OUTPUTS));
}

#[test]
#[should_panic(expected = "known issue: abandoned proposals block a large one")]
fn known_issue_abandoned_proposals_block_a_large_proposal() {
    assert!(
        can_propose_in_full_table(1, MAX_OUTPUTS),
        "known issue: abandoned proposals block a large one"
    );
}
