//! The backup of a store with default options, whose newer copy has signed as the slot's owner.

use quorumpay_protocol::SignedTransfer;
use quorumpay_wallet::*;

use crate::{devices::*, model::*};

/// The validator that a gateway hears last.
const LAST: usize = VALIDATOR_COUNT - 1;

/// Returns a backup, and its newer copy with the unsent transfer of the payment "a".
fn open_copies() -> (Model, Machine, Machine, SignedTransfer) {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let (backup, mut newer) =
        (model.open_default(store.copy_contents()), model.open_default(store));
    let signed = model.sign_payments(&mut newer, &[build_payment("a", 1)]);
    (model, backup, newer, signed)
}

fn lock_at_last_validator(model: &mut Model, signed: &SignedTransfer) {
    model.cluster.lock_transfers(LAST..VALIDATOR_COUNT, std::slice::from_ref(signed));
}

#[test]
fn backup_that_sees_one_lock_signs_no_second_transfer() {
    let (mut model, mut backup, _, signed) = open_copies();
    lock_at_last_validator(&mut model, &signed);
    model.reachable = VALIDATOR_COUNT - QUORUM..VALIDATOR_COUNT;
    assert!(matches!(pay_key(&mut model, &mut backup, "b"), Err(WalletError::Indeterminate(_))));
    assert_eq!(backup.get_progress().restore, RestoreState::Needed);
    backup.request_restore(RestorePolicy::Quorum);
    model.run_machine(&mut backup);
    pay_key(&mut model, &mut backup, "b").unwrap();
    assert_eq!(model.get_paid_memos(), ["a", "b"]);
}

#[test]
fn restore_by_a_quorum_fences_the_hidden_transfer_of_an_owner() {
    let (mut model, _, mut owner, signed) = open_copies();
    lock_at_last_validator(&mut model, &signed);
    model.set_down_count(1);
    let mut imported = model.open_default(create_store(KeyOrigin::Imported));
    imported.request_restore(RestorePolicy::Quorum);
    model.run_machine(&mut imported);
    pay_key(&mut model, &mut imported, "b").unwrap();
    assert!(model.certified[&0].transfer.is_cancellation());
    model.set_down_count(0);
    model.apply_certificates();
    model.run_machine(&mut owner);
    assert_eq!(model.get_paid_memos(), ["b", "a"]);
}

#[test]
fn backup_that_misses_a_lock_takes_the_slot_and_stops_its_newer_copy() {
    let (mut model, mut backup, mut newer, signed) = open_copies();
    lock_at_last_validator(&mut model, &signed);
    model.set_down_count(1);
    pay_key(&mut model, &mut backup, "b").unwrap();
    model.set_down_count(0);
    model.apply_certificates();
    let results = model.run_machine(&mut newer);
    assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_)))]), "{results:?}");
    assert_eq!(model.get_paid_memos(), ["b"]);
}

#[test]
fn backup_closes_the_slot_before_it_reports_an_unpaid_payment() {
    // Without a lock, a Byzantine validator or a gateway holds the transfer, and every validator answers.
    for flags in 0..8 {
        let [is_expiry, has_lock, is_agreeing] = [1, 2, 4].map(|mask| flags & mask != 0);
        let (mut model, mut backup, _, signed) = open_copies();
        if has_lock {
            lock_at_last_validator(&mut model, &signed);
            model.set_down_count(1);
        }
        if is_agreeing {
            backup.require_agreement();
        }
        // The preflight that follows the opening misses the transfer.
        model.run_machine(&mut backup);
        let (payment, expires_at) = (build_payment("a", 1), is_expiry.then_some(model.now));
        let keys = [payment.key.clone()];
        backup.enqueue_requests(&[PaymentRequest { payment, expires_at }]).unwrap();
        if !is_expiry {
            backup.prepare_cancellation(&keys).unwrap();
        }
        let results = model.run_machine(&mut backup);
        assert!(
            matches!(results[..], [(_, Err(WalletError::Cancelled(_) | WalletError::Expired(_)))]),
            "flags={flags}: {results:?}"
        );
        model.set_down_count(0);
        model.submit_transfer(signed);
        assert!(model.get_paid_memos().is_empty(), "flags={flags}");
    }
}

#[test]
fn backup_with_an_unconfirmed_restore_cancels_no_payment_that_a_hidden_lock_then_makes() {
    for has_dispatcher in [false, true] {
        let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut newer = model.open_default(store.clone());
        newer.enqueue(&[build_payment("a", 1), build_payment("b", 1)]).unwrap();
        newer.commit_changes().unwrap();
        let mut backup = model.open_default(store.copy_contents());
        let signed = model.sign_payments(&mut newer, &[]);
        lock_at_last_validator(&mut model, &signed);
        model.set_down_count(1);
        backup.request_restore(RestorePolicy::AllValidators);
        model.run_machine(&mut backup);
        if has_dispatcher {
            backup.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
            let results = model.run_machine(&mut backup);
            assert!(matches!(results[..], [(_, Err(WalletError::Cancelled(_)))]), "{results:?}");
        } else {
            model.cancel_payments(&mut backup, &["a"]).unwrap();
        }
        assert!(backup.get_progress().restore.is_stopped());
        model.set_down_count(0);
        model.submit_transfer(signed);
        assert!(model.get_paid_memos().is_empty());
    }
}

#[test]
fn timeout_after_a_preflight_that_missed_a_lock_is_not_reported_as_not_sent() {
    let (mut model, mut backup, _, signed) = open_copies();
    lock_at_last_validator(&mut model, &signed);
    model.set_down_count(1);
    model.run_machine(&mut backup);
    backup.enqueue_with_deadline(&build_payment("a", 1), model.now).unwrap();
    let results = model.run_machine(&mut backup);
    assert!(matches!(results[..], [(_, Err(WalletError::Unavailable(_)))]), "{results:?}");
}

/// `journal/slot-ownership.md` shows why no wallet rule prevents this.
#[test]
#[should_panic(expected = "AccountLocked")]
fn known_issue_backup_that_misses_a_lock_races_a_relay() {
    let (mut model, mut backup, _, signed) = open_copies();
    lock_at_last_validator(&mut model, &signed);
    model.set_down_count(1);
    let second = model.sign_payments(&mut backup, &[build_payment("b", 1)]);
    // The validator returns, and its relay forwards the lock while the second transfer is in transit.
    model.cluster.lock_transfers(0..3, &[second]);
    model.cluster.lock_transfers(3..LAST, &[signed]);
    model.set_down_count(0);
    model.run_machine(&mut backup).remove(0).1.unwrap();
}

/// Returns a backup with the payment "a", which its newer copy has then cancelled by closing the slot.
fn cancel_after_backup(model: &mut Model, is_signed: bool) -> Machine {
    let store = create_store(KeyOrigin::Generated);
    let mut newer = model.open_default(store.clone());
    newer.enqueue(&[build_payment("a", 1)]).unwrap();
    newer.commit_changes().unwrap();
    if is_signed {
        model.sign_payments(&mut newer, &[]);
    }
    let backup = model.open_default(store.copy_contents());
    newer.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
    let results = model.run_actions(&mut newer, if is_signed { 5 } else { 7 }).unwrap();
    let results = [results, newer.poll(model.now).unwrap().results].concat();
    assert!(matches!(results[..], [(_, Err(WalletError::Cancelled(_)))]), "{results:?}");
    backup
}

#[test]
fn backup_makes_no_payment_that_its_newer_copy_may_have_cancelled() {
    for flags in 0..4 {
        let [is_signed, is_applied] = [1, 2].map(|mask| flags & mask != 0);
        let mut model = Model::new(100);
        model.distributes_certificates = is_applied;
        let mut backup = cancel_after_backup(&mut model, is_signed);
        backup.enqueue(&[build_payment("b", 1)]).unwrap();
        let results = model.run_machine(&mut backup);
        assert!(
            matches!(results[..], [(_, Err(WalletError::Blocked(_))), (_, Ok(_))]),
            "flags={flags}: {results:?}"
        );
        assert_eq!(model.get_paid_memos(), ["b"], "flags={flags}");
        assert_eq!(backup.list_unfinished()[0].payment, build_payment("a", 1));
        // A repeat makes it, as in the newer copy.
        pay_key(&mut model, &mut backup, "a").unwrap();
    }
}

#[test]
fn imported_cancellation_does_not_release_the_blocked_payment_of_a_backup() {
    let mut model = Model::new(100);
    let mut backup = cancel_after_backup(&mut model, false);
    (model.is_pruned, model.has_indexer) = (true, false);
    assert!(matches!(model.run_machine(&mut backup)[..], [(_, Err(WalletError::Blocked(_)))]));
    backup.import_certificate(&model.certified[&0]).unwrap();
    let results = model.run_machine(&mut backup);
    assert!(matches!(results[..], [(_, Err(WalletError::Blocked(_)))]), "{results:?}");
    assert!(model.get_paid_memos().is_empty());
}

#[test]
fn fence_blocks_the_stored_payment_of_a_reopened_owner_until_it_is_repeated() {
    for has_queried in [false, true] {
        let (mut model, [store, other_store]) = defaults::create_phones();
        let mut other = model.open_default(other_store);
        defaults::restore_wallet(&mut model, &mut other);
        let mut owner = model.open_default(store.clone());
        model.sign_payments(&mut owner, &[build_payment("a", 1)]);
        let mut owner = model.open_default(store);
        model.run_actions(&mut owner, has_queried.into()).unwrap();
        pay_key(&mut model, &mut other, "b").unwrap();
        let (_, result) = model.run_machine(&mut owner).remove(0);
        assert!(matches!(result, Err(WalletError::Blocked(_))), "{result:?}");
        owner.enqueue(&[build_payment("a", 1)]).unwrap();
        model.run_machine(&mut owner);
        assert_eq!(model.get_paid_memos(), ["b", "a"]);
    }
}

#[test]
fn wallet_that_restarts_during_its_own_cancellation_makes_its_other_payment() {
    for action_count in 0..=4 {
        let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut machine = model.open_default(store.clone());
        model.sign_payments(&mut machine, &[build_payment("a", 1), build_payment("b", 1)]);
        machine.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
        machine.commit_changes().unwrap();
        model.run_actions(&mut machine, action_count).unwrap();
        model.run_machine(&mut model.open_default(store));
        assert_eq!(model.get_paid_memos(), ["b"], "action_count={action_count}");
    }
}
