use std::time::Duration;

use quorumpay_ledger::Ledger;
use quorumpay_protocol::{
    Sequence, SignedTransfer, Slot,
    codec::get_encoded_length,
    limits::MAX_OUTPUTS,
    proposal::{Ballot, Proposal, ProposalTerms, ProposedTransfer, SignedProposal},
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
    let reserved_bytes = get_encoded_length(&signed.transfer) as u32;
    let proposal = Proposal {
        slot: *signed.transfer.get_slot(),
        ballot: Ballot { round, nonce: [0; 16] },
        transfer: has_transfer.then(|| ProposedTransfer::new_payment(signed.transfer.clone())),
        openings: None,
        terms: ProposalTerms { reserved_bytes, ..ProposalTerms::default() },
    };
    let signed = SignedProposal { proposal, signature: [0; 64] };
    let header = signed.compute_header(ledger.get_network().get_id());
    let entry = ledger.record_proposal(signed.proposal, header, Duration::ZERO)?;
    let id = entry.transfer.as_ref().map(|each| each.compute_id(ledger.get_network().get_id()));
    assert_eq!(id, entry.accepted.and_then(|header| header.transfer_id));
    Some((entry.promised.ballot.round, entry.accepted.map(|header| header.ballot.round)))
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

#[test]
fn empty_account_gets_a_promise_but_proposes_no_payment() {
    let network = TestNetwork::new(4, &[100, 0]);
    let mut ledger = create_ledger(&network);
    apply_batch(&network, &mut ledger, &[network.sign_transfer(0, 0, &[(1, 100)])]);
    let next = network.sign_transfer(0, 1, &[(1, 1)]);
    assert_eq!(send_ballot(&mut ledger, 1, &next, false), Some((1, None)));
    assert_eq!(send_ballot(&mut ledger, 1, &next, true), None);
}

/// Returns whether the account `sender` can propose `output_count` outputs after others have filled
/// the table. Account 0 has nearly all of the supply, and account 700 has sent a first phase before.
fn can_propose_in_full_table(sender: usize, output_count: usize) -> bool {
    let network = TestNetwork::new(4, &[&[1 << 50][..], &[5000; 700]].concat());
    let mut ledger = create_ledger(&network);
    let outputs =
        network.sign_transfer(0, 0, &[(0, 1)]).transfer.expect_payment().get_outputs().to_vec();
    let mut propose_outputs = |sender, count, has_transfer| {
        let mut signed = network.sign_transfer(sender, 0, &[(0, 1)]);
        signed.transfer = TestNetwork::build_transfer(
            sender,
            *signed.transfer.get_slot(),
            vec![outputs[0].clone(); count],
        );
        send_ballot(&mut ledger, 1, &signed, has_transfer).is_some()
    };
    assert!(propose_outputs(700, MAX_OUTPUTS, false));
    let mut senders = 2..700;
    for count in [MAX_OUTPUTS, 14] {
        assert!(
            !senders.all(|sender| propose_outputs(sender, count, true)),
            "the table is unbounded"
        );
    }
    let is_promised = propose_outputs(sender, output_count, false);
    assert_eq!(propose_outputs(sender, output_count, true), is_promised);
    is_promised
}

#[test]
fn full_table_admits_small_proposals_and_those_of_large_balances() {
    assert!(can_propose_in_full_table(1, 13));
    assert!(can_propose_in_full_table(0, MAX_OUTPUTS));
}

#[test]
fn full_table_admits_a_large_proposal_only_if_its_first_phase_has_reserved_room() {
    assert!(can_propose_in_full_table(700, MAX_OUTPUTS));
    assert!(!can_propose_in_full_table(1, MAX_OUTPUTS));
}

#[test]
#[should_panic(expected = "known issue: abandoned proposals block a small one")]
fn known_issue_abandoned_proposals_of_very_many_accounts_block_a_small_proposal() {
    const ACCOUNT_COUNT: usize = 140_000;
    let network = TestNetwork::new(4, &[vec![1 << 50], vec![5000; ACCOUNT_COUNT]].concat());
    let mut ledger = create_ledger(&network);
    let mut reserve_bytes = |sender, reserved_bytes| {
        let proposal = Proposal {
            slot: Slot { sender: TestNetwork::derive_address(sender), sequence: Sequence::ZERO },
            ballot: Ballot { round: 1, nonce: [0; 16] },
            transfer: None,
            openings: None,
            terms: ProposalTerms { reserved_bytes, ..ProposalTerms::default() },
        };
        let signed = SignedProposal { proposal, signature: [0; 64] };
        let header = signed.compute_header(network.network.get_id());
        ledger.record_proposal(signed.proposal, header, Duration::ZERO).is_some()
    };
    for sender in 2..ACCOUNT_COUNT {
        let _ = [u32::MAX, 512, 0].into_iter().any(|byte_count| reserve_bytes(sender, byte_count));
    }
    assert!(reserve_bytes(1, 100), "known issue: abandoned proposals block a small one");
}
