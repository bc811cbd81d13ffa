use std::time::Duration;

use quorumpay_ledger::SlotLocation;
use quorumpay_protocol::{LogPosition, Sequence, message::RefusalReason::*, testing::TestNetwork};

use crate::support::*;

#[test]
fn refusals_name_their_rule_and_never_lock() {
    let network = TestNetwork::new(4, &[100, 100]);
    let mut ledger = create_ledger(&network);
    let settled = network.sign_transfer(1, 0, &[(2, 1)]);
    apply_batch(&network, &mut ledger, std::slice::from_ref(&settled));
    let gap = network.sign_transfer(0, 1, &[(1, 1)]);
    let overdraft = network.sign_transfer(0, 0, &[(1, 60), (2, 41)]);
    let unknown_sender = network.sign_transfer(9, 0, &[(1, 1)]);
    assert_eq!(
        vote_on(&mut ledger, &[settled, gap, overdraft, unknown_sender]),
        [Applied, SequenceGap, InsufficientFunds, InsufficientFunds].map(Some)
    );
    assert_eq!(
        (ledger.get_counts().locks, ledger.get_log().get_position()),
        (0, LogPosition::ZERO)
    );
    assert_eq!(vote_on(&mut ledger, &[network.sign_transfer(0, 0, &[(1, 100)])]), [None]);
}

#[test]
fn hint_says_whether_the_certificate_of_an_applied_slot_is_still_served() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    let transfers = [0, 1].map(|sequence| network.sign_transfer(0, sequence, &[(1, 1)]));
    for transfer in &transfers {
        apply_batch(&network, &mut ledger, std::slice::from_ref(transfer));
    }
    assert_eq!(vote_on(&mut ledger, &transfers), [Some(AppliedEarlier), Some(Applied)]);
    let is_served = transfers
        .map(|each| ledger.get_accounts().find_last_record(each.transfer.get_slot()).is_some());
    assert_eq!(is_served, [false, true]);
}

#[test]
fn lock_admits_only_its_transfer_in_memory_and_on_disk() {
    for is_archived in [false, true] {
        let network = TestNetwork::new(4, &[100]);
        let mut ledger = create_ledger(&network);
        let [first, second] =
            [1, 2].map(|recipient| network.sign_transfer(0, 0, &[(recipient, 5)]));
        assert_eq!(vote_on(&mut ledger, std::slice::from_ref(&first)), [None]);
        if is_archived {
            ledger.archive_old_locks(Duration::MAX);
            assert_eq!(ledger.get_log().get_changes().locks.len(), 1);
        }
        let slot = *first.transfer.get_slot();
        assert_eq!(vote_on(&mut ledger, &[second, first]), [Some(Conflict), None]);
        let location = &ledger.get_locks().locate_slots(&[slot])[0];
        assert!(matches!(location, SlotLocation::Open { lock: Some(_), proof: Some(_) }));
    }
}

#[test]
fn conflict_inside_one_batch_locks_the_first() {
    let network = TestNetwork::new(4, &[100]);
    let transfers = [1, 2, 1].map(|recipient| network.sign_transfer(0, 0, &[(recipient, 5)]));
    assert_eq!(vote_on(&mut create_ledger(&network), &transfers), [None, Some(Conflict), None]);
}

#[test]
fn transfer_that_failed_the_precheck_is_refused_even_if_it_became_valid() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    let hashed_batch = hash_batch(&ledger, &[network.sign_transfer(1, 0, &[(2, 5)])]);
    let precheck = ledger.precheck_batch(&hashed_batch.batch);
    assert_eq!(precheck.iter_candidates().count(), 0);
    apply_batch(&network, &mut ledger, &[network.sign_transfer(0, 0, &[(1, 5)])]);
    assert_eq!(ledger.lock_batch(&hashed_batch, &precheck, Duration::ZERO).1, [InsufficientFunds]);
}

#[test]
fn certificate_overrides_the_lock_and_releases_it() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    let [first, second] = [1, 2].map(|recipient| network.sign_transfer(0, 0, &[(recipient, 5)]));
    vote_on(&mut ledger, &[first, second.clone()]);
    apply_batch(&network, &mut ledger, &[second]);
    assert_eq!((ledger.get_counts().locks, ledger.get_counts().proofs), (0, 0));
    assert_eq!(read_states(&ledger, 3)[2].balance.0, 5);
    assert_eq!(vote_on(&mut ledger, &[network.sign_transfer(0, 1, &[(1, 95)])]), [None]);
}

#[test]
fn withheld_account_is_readable_once_its_slot_is_applied_but_not_once_it_is_proven_equivocated() {
    let network = TestNetwork::new(4, &[100; 3]);
    let mut ledger = create_ledger(&network);
    let transfers = [0, 1].map(|sender| network.sign_transfer(sender, 0, &[(9, 5)]));
    vote_on(&mut ledger, &transfers);
    ledger.set_recovering(false);
    let read_sequences = |ledger: &quorumpay_ledger::Ledger| {
        let read = |account| {
            ledger.get_locks().read_public_accounts(&[TestNetwork::derive_address(account)])
        };
        [0, 1, 2].map(|account| {
            let state = read(account)[0];
            (!state.is_withheld()).then_some(state.next_sequence)
        })
    };
    assert_eq!(read_sequences(&ledger), [None, None, Some(Sequence::ZERO)]);
    apply_batch(&network, &mut ledger, &transfers[..1]);
    let later = [(0, 1), (1, 0)]
        .map(|(sender, sequence)| network.sign_transfer(sender, sequence, &[(8, 5)]));
    vote_on(&mut ledger, &later);
    assert_eq!(read_sequences(&ledger), [Some(Sequence(1)), None, Some(Sequence::ZERO)]);
}

#[test]
fn conflicting_reports_make_the_validator_abstain() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    let transfers = [1, 2].map(|recipient| network.sign_transfer(0, 0, &[(recipient, 5)]));
    let unfunded = network.sign_transfer(7, 0, &[(1, 5)]);
    let reported =
        hash_batch(&ledger, &[transfers[0].clone(), transfers[1].clone(), unfunded.clone()]);
    assert_eq!(ledger.adopt_locks(&reported, Duration::ZERO), [unfunded]);
    assert_eq!(vote_on(&mut ledger, &transfers), [Some(Conflict); 2]);
    let (locks, _) =
        ledger.get_locks().list_locks(quorumpay_ledger::AccountIndex(0), 10, LogPosition(u64::MAX));
    assert_eq!(locks.iter().map(|(_, transfers)| transfers.len()).collect::<Vec<_>>(), [2]);
}

#[test]
fn abstention_does_not_hide_a_reported_lock_of_the_following_slot() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    let conflicting = [1, 2].map(|amount| network.sign_transfer(0, 0, &[(9, amount)]));
    ledger.adopt_locks(&hash_batch(&ledger, &conflicting), Duration::ZERO);
    let following = [network.sign_transfer(0, 1, &[(9, 1)])];
    let selected = ledger.select_new_locks(&hash_batch(&ledger, &following));
    assert_eq!(selected.batch.transfers, following);
}

#[test]
fn only_reported_locks_that_can_change_the_state_are_new() {
    let network = TestNetwork::new(4, &[100; 4]);
    let mut ledger = create_ledger(&network);
    let sign_transfer = |sender, amount| network.sign_transfer(sender, 0, &[(9, amount)]);
    apply_batch(&network, &mut ledger, &[sign_transfer(0, 1)]);
    let adopted = [sign_transfer(1, 1), sign_transfer(2, 1), sign_transfer(2, 2)];
    ledger.adopt_locks(&hash_batch(&ledger, &adopted), Duration::ZERO);

    let known = [sign_transfer(0, 2), sign_transfer(1, 1), sign_transfer(2, 3)];
    let new = [sign_transfer(1, 2), sign_transfer(3, 1), sign_transfer(7, 1)];
    let selected = ledger.select_new_locks(&hash_batch(&ledger, &[known, new.clone()].concat()));
    assert_eq!(selected.batch.transfers, new);
    assert_eq!(selected.ids, hash_batch(&ledger, &new).ids);
}

#[test]
fn lock_does_not_change_which_signatures_are_verified() {
    let network = TestNetwork::new(4, &[100; 2]);
    let mut ledger = create_ledger(&network);
    let probes = [(0, 1), (0, 101), (1, 1), (1, 101), (2, 1)]
        .map(|(sequence, amount)| network.sign_transfer(0, sequence, &[(1, amount)]));
    let probes = hash_batch(&ledger, &probes);
    let unlocked = ledger.precheck_batch(&probes.batch);
    assert_eq!(vote_on(&mut ledger, &[network.sign_transfer(0, 0, &[(1, 7)])]), [None]);
    assert!(ledger.precheck_batch(&probes.batch).iter_candidates().eq(unlocked.iter_candidates()));
}
