//! No store makes a payment that one has reported as cancelled or expired.

use std::time::Duration;

use quorumpay_wallet::*;

use crate::{devices::*, model::*};

const EXPIRY: Duration = Duration::from_secs(600);

fn build_request(expires_at: Option<Duration>) -> PaymentRequest {
    PaymentRequest { payment: build_payment("a", 1), expires_at }
}

/// Returns a device that has paid since its opening and has then stored `request`, and a backup of its store.
fn back_up_request(model: &mut Model, request: PaymentRequest) -> (Machine, MemoryStore) {
    let store = create_store(KeyOrigin::Generated);
    let mut machine = open_device(model, store.clone(), 0);
    pay_key(model, &mut machine, "earlier").unwrap();
    machine.enqueue_requests(&[request]).unwrap();
    machine.commit_changes().unwrap();
    (machine, store.copy_contents())
}

/// Expires "a" if it has an expiry time, and otherwise cancels it.
fn end_payment(model: &mut Model, machine: &mut Machine, expires_at: Option<Duration>) {
    match expires_at {
        Some(time) => model.now = time,
        None => machine.prepare_cancellation(&["a".parse().unwrap()]).unwrap(),
    }
}

fn is_reported_unpaid(results: &PaymentResults) -> bool {
    (results.iter()).any(|(_, result)| {
        matches!(result, Err(WalletError::Cancelled(_) | WalletError::Expired(_)))
    })
}

#[test]
fn backup_makes_no_payment_that_was_cancelled_or_got_an_expiry_time_since() {
    for (expires_at, is_busy) in [(None, false), (None, true), (Some(EXPIRY), false)] {
        let mut model = Model::new(100);
        let (mut newer, backup) = back_up_request(&mut model, build_request(None));
        newer.enqueue_requests(&[build_request(expires_at)]).unwrap();
        if is_busy {
            newer.enqueue(&[build_payment("b", 1)]).unwrap();
        }
        end_payment(&mut model, &mut newer, expires_at);
        assert!(is_reported_unpaid(&model.run_machine(&mut newer)));
        // The next transfer of a busy wallet replaces the closed slot.
        assert_eq!(model.certified.len(), 2);
        assert_eq!(model.certified[&1].transfer.is_cancellation(), !is_busy);
        model.run_machine(&mut model.open_default(backup));
        assert!(!model.get_paid_memos().contains(&"a"), "{expires_at:?}, {is_busy}");
    }
}

#[test]
fn backup_makes_no_payment_that_was_cancelled_under_a_new_device_number() {
    for is_cancelled_first in [false, true] {
        let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut newer = model.open_default(store.clone());
        pay_key(&mut model, &mut newer, "earlier").unwrap();
        newer.enqueue(&[build_payment("a", 1)]).unwrap();
        newer.commit_changes().unwrap();
        let backup = store.copy_contents();
        newer.set_device(5).unwrap();
        if !is_cancelled_first {
            model.run_actions(&mut newer, 1).unwrap();
        }
        newer.enqueue(&[build_payment("b", 1)]).unwrap();
        end_payment(&mut model, &mut newer, None);
        assert!(is_reported_unpaid(&model.run_machine(&mut newer)));
        model.run_machine(&mut model.open_default(backup));
        assert_eq!(model.get_paid_memos(), ["earlier", "b"], "{is_cancelled_first}");
    }
}

#[test]
fn copy_that_has_closed_a_slot_makes_no_payment_that_its_backup_cancels_later() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut newer = open_device(&mut model, store.clone(), 0);
    pay_key(&mut model, &mut newer, "earlier").unwrap();
    newer.enqueue(&[build_payment("a", 1), build_payment("b", 1)]).unwrap();
    newer.commit_changes().unwrap();
    let mut backup = model.open_default(store.copy_contents());
    model.cancel_payments(&mut newer, &["a"]).unwrap();
    newer.commit_changes().unwrap();
    model.cancel_payments(&mut backup, &["b"]).unwrap();
    model.run_machine(&mut model.open_default(store));
    assert_eq!(model.get_paid_memos(), ["earlier"]);
}

#[test]
fn store_has_a_version_that_release_0_5_0_refuses_while_a_payment_is_blocked() {
    const VERSION_KEY: u8 = 0;
    let mut model = Model::new(100);
    let (mut newer, backup) = back_up_request(&mut model, build_request(None));
    let read_version = || backup.read_value(&[VERSION_KEY]).unwrap().unwrap();
    end_payment(&mut model, &mut newer, None);
    model.run_machine(&mut newer);
    model.run_machine(&mut model.open_default(backup.clone()));
    assert_eq!(read_version(), 5u32.to_le_bytes());

    let mut machine = model.open_default(backup.clone());
    machine.enqueue(&[build_payment("b", 1)]).unwrap();
    model.cancel_payments(&mut machine, &["b"]).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(read_version(), 5u32.to_le_bytes());
    pay_key(&mut model, &mut machine, "a").unwrap();
    assert_eq!(read_version(), 4u32.to_le_bytes());
}

#[test]
fn expiry_time_that_is_stored_with_its_payment_closes_no_slot() {
    let mut model = Model::new(100);
    let (mut machine, _) = back_up_request(&mut model, build_request(Some(EXPIRY)));
    model.now = EXPIRY;
    assert!(is_reported_unpaid(&model.run_machine(&mut machine)));
    assert_eq!(model.certified.len(), 1);
}

#[test]
fn offline_cancellation_keeps_its_key_and_closes_a_slot_after_a_restart() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut machine = open_device(&mut model, store.clone(), 0);
    pay_key(&mut model, &mut machine, "earlier").unwrap();
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    let result = machine.cancel_payments(&["a".parse().unwrap()]);
    assert!(matches!(result, Err(WalletError::CancellationUnconfirmed(_))), "{result:?}");
    machine.commit_changes().unwrap();

    let mut machine = model.open_default(store);
    assert!(matches!(machine.enqueue(&[build_payment("a", 2)]), Err(WalletError::KeyConflict(_))));
    assert_eq!(machine.get_progress().unfinished_count, 1);
    assert!(is_reported_unpaid(&model.run_machine(&mut machine)));
    assert!(model.certified[&1].transfer.is_cancellation() && machine.list_unfinished().is_empty());
}

#[test]
fn backup_ends_no_payment_that_a_delayed_or_hidden_proposal_then_makes() {
    for (expires_at, is_replay) in
        [(None, false), (None, true), (Some(EXPIRY), false), (Some(EXPIRY), true)]
    {
        let mut model = Model::new(100);
        let (mut newer, backup) = back_up_request(&mut model, build_request(expires_at));
        let mut first_answer = None;
        let second_phase = loop {
            match newer.poll(model.now).unwrap().action.unwrap() {
                Action::Propose { proposal, .. } if proposal.transfer.is_some() => break proposal,
                action => {
                    let result = first_answer.insert(model.perform_action(action));
                    newer.handle_result(model.now, result.clone());
                }
            }
        };
        if is_replay {
            model.submit_proposal(second_phase.clone());
        }
        let mut machine = model.open_default(backup);
        end_payment(&mut model, &mut machine, expires_at);
        let mut results = Vec::new();
        while results.is_empty() {
            model.now = model.now.max(machine.get_next_timeout().unwrap());
            let effects = machine.poll(model.now).unwrap();
            results = effects.results;
            let result = match effects.action {
                Some(Action::Propose { proposal, .. })
                    if is_replay && proposal.ballot.round == 0 =>
                {
                    first_answer.clone().unwrap()
                }
                Some(action) => model.perform_action(action),
                None => continue,
            };
            machine.handle_result(model.now, result);
        }
        assert!(is_reported_unpaid(&results), "{results:?}");
        model.submit_proposal(second_phase);
        let mut other = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
        pay_key(&mut model, &mut other, "b").unwrap();
        assert_eq!(model.get_paid_memos(), ["earlier", "b"], "{expires_at:?}, {is_replay}");
    }
}

#[test]
fn open_wallet_does_not_report_a_payment_of_another_device_as_expired() {
    for is_signed in [false, true] {
        let (mut model, [store, other_store]) = defaults::create_phones();
        let (mut owner, mut other) = (model.open_default(store), model.open_default(other_store));
        defaults::restore_wallet(&mut model, &mut other);
        pay_key(&mut model, &mut owner, "earlier").unwrap();
        pay_key(&mut model, &mut other, "a").unwrap();
        owner.enqueue_requests(&[build_request(Some(EXPIRY))]).unwrap();
        if is_signed {
            model.sign_payments(&mut owner, &[]);
        }
        model.now = EXPIRY;
        let results = model.run_machine(&mut owner);
        assert!(
            matches!(results[..], [(_, Err(WalletError::PossibleRepeat { .. }))]),
            "{results:?}"
        );
    }
}

#[test]
fn fence_of_another_device_blocks_stored_payments_until_the_user_decides() {
    let (mut model, [store, other_store]) = defaults::create_phones();
    let (mut owner, mut other) =
        (model.open_default(store.clone()), model.open_default(other_store));
    defaults::restore_wallet(&mut model, &mut other);
    let payments = ["repeated", "confirmed", "cancelled", "kept"].map(|key| build_payment(key, 1));
    owner.enqueue(&payments).unwrap();
    owner.commit_changes().unwrap();
    pay_key(&mut model, &mut other, "fence").unwrap();
    model.run_machine(&mut model.open_default(store.clone()));

    let mut owner = model.open_default(store.clone());
    assert!(owner.list_unfinished().iter().map(|each| &each.payment).eq(&payments));
    assert_eq!(owner.read_statuses(&payments).unwrap(), [const { PaymentStatus::Blocked }; 4]);
    pay_key(&mut model, &mut owner, "later").unwrap();
    assert_eq!(owner.get_progress().obstacle, Some(RetryReason::PossiblyCancelled(4)));
    pay_key(&mut model, &mut owner, "repeated").unwrap();
    owner.confirm_repeats([payments[1].key.clone()]);
    owner.prepare_cancellation(&[payments[2].key.clone()]).unwrap();
    assert!(is_reported_unpaid(&model.run_machine(&mut owner)));
    assert_eq!(model.get_paid_memos(), ["fence", "later", "repeated", "confirmed"]);
    let unfinished = model.open_default(store).list_unfinished();
    assert!(unfinished.iter().map(|each| &each.payment).eq(&payments[3..]));
}

#[test]
#[should_panic(expected = "known issue: no transfer names an expired key")]
fn known_issue_second_device_pays_a_key_that_has_expired_on_the_first() {
    let mut model = Model::new(100);
    let (mut first, _) = back_up_request(&mut model, build_request(Some(EXPIRY)));
    model.now = EXPIRY;
    assert!(is_reported_unpaid(&model.run_machine(&mut first)));
    let mut second = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
    assert!(
        pay_key(&mut model, &mut second, "a").is_err(),
        "known issue: no transfer names an expired key"
    );
}

#[test]
#[should_panic(expected = "known issue: an address without a credit closes no slot")]
fn known_issue_snapshot_makes_a_payment_that_was_cancelled_before_the_first_credit() {
    let (mut model, store) = (Model::new(0), create_store(KeyOrigin::Generated));
    let mut newer = model.open_default(store.clone());
    newer.enqueue(&[build_payment("a", 1)]).unwrap();
    newer.commit_changes().unwrap();
    let backup = store.copy_contents();
    end_payment(&mut model, &mut newer, None);
    assert!(is_reported_unpaid(&model.run_machine(&mut newer)));
    model.credit_wallet(10);
    model.run_machine(&mut model.open_default(backup));
    assert!(
        model.get_paid_memos().is_empty(),
        "known issue: an address without a credit closes no slot"
    );
}

#[test]
fn backup_reports_no_payment_as_blocked_that_the_same_lookup_ends() {
    let mut model = Model::new(100);
    let store = create_store(KeyOrigin::Generated);
    let mut newer = open_device(&mut model, store.clone(), 0);
    let mut other = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
    pay_key(&mut model, &mut newer, "earlier").unwrap();
    newer.enqueue(&[build_payment("a", 1)]).unwrap();
    newer.commit_changes().unwrap();
    let backup = store.copy_contents();
    // The first lookup fetches only this transfer, and the second the two that follow.
    pay_key(&mut model, &mut other, "b").unwrap();
    model.cancel_payments(&mut newer, &["a"]).unwrap();
    model.run_machine(&mut newer);
    pay_key(&mut model, &mut newer, "a").unwrap();
    model.is_pruned = true;
    let results = model.run_machine(&mut model.open_default(backup));
    assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_)))]), "{results:?}");
}

#[test]
fn backup_that_enqueues_its_unfinished_payments_makes_no_cancelled_one() {
    for is_listed_first in [false, true] {
        let mut model = Model::new(100);
        let (mut newer, backup) = back_up_request(&mut model, build_request(None));
        end_payment(&mut model, &mut newer, None);
        assert!(is_reported_unpaid(&model.run_machine(&mut newer)));
        let mut machine = model.open_default(backup);
        let first_list = is_listed_first.then(|| machine.export_unfinished());
        model.run_machine(&mut machine);
        let list = first_list.unwrap_or_else(|| machine.export_unfinished());
        let payments = Vec::from_iter(list.into_iter().map(|each| each.payment));
        assert_eq!(machine.enqueue(&payments).unwrap(), [PaymentStatus::Blocked]);
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["earlier"]);
        machine.confirm_repeats([payments[0].key.clone()]);
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["earlier", "a"]);
    }
}

#[test]
fn new_device_number_needs_a_closed_slot_after_another_device_has_paid_and_a_restart() {
    let (mut model, [store, other_store]) = defaults::create_phones();
    let (mut newer, mut other) =
        (model.open_default(store.clone()), model.open_default(other_store));
    defaults::restore_wallet(&mut model, &mut other);
    newer.require_agreement();
    pay_key(&mut model, &mut newer, "earlier").unwrap();
    newer.enqueue(&[build_payment("a", 1)]).unwrap();
    newer.commit_changes().unwrap();
    let backup = store.copy_contents();
    newer.set_device(5).unwrap();
    model.run_actions(&mut newer, 1).unwrap();
    newer.commit_changes().unwrap();
    pay_key(&mut model, &mut other, "other").unwrap();

    let mut newer = model.open_default(store);
    newer.enqueue(&[build_payment("b", 1)]).unwrap();
    end_payment(&mut model, &mut newer, None);
    assert!(is_reported_unpaid(&model.run_actions(&mut newer, 40).unwrap()));
    model.run_machine(&mut model.open_default(backup));
    assert_eq!(model.get_paid_memos(), ["earlier", "other", "b"]);
}

#[test]
fn backup_that_restarts_while_it_completes_a_marker_makes_no_cancelled_payment() {
    for action_count in 0..8 {
        let mut model = Model::new(100);
        let (mut newer, backup) = back_up_request(&mut model, build_request(None));
        model.distributes_certificates = false;
        model.cancel_payments(&mut newer, &["a"]).unwrap();
        let mut machine = model.open_default(backup.clone());
        model.run_actions(&mut machine, action_count).unwrap();
        machine.commit_changes().unwrap();
        model.run_machine(&mut model.open_default(backup));
        assert_eq!(model.get_paid_memos(), ["earlier"], "action_count={action_count}");
    }
}

/// Returns a wallet that has proven its balance and then stored "a" of `units`, and a copy with another identity.
fn copy_stored_payment(model: &mut Model, units: u64) -> (Machine, MemoryStore) {
    let store = create_store(KeyOrigin::Generated).copy_with_identity(vec![1]);
    let mut machine = model.open_default(store.clone());
    model.run_machine(&mut machine);
    machine.enqueue(&[build_payment("a", units)]).unwrap();
    machine.commit_changes().unwrap();
    (machine, store.copy_with_identity(vec![2]))
}

#[test]
fn copy_makes_no_payment_that_was_refused_or_cancelled_before_the_first_credit() {
    for (balance, is_cancelled) in [(0, true), (0, false), (5, false)] {
        let mut model = Model::new(balance);
        let (mut original, copy) = copy_stored_payment(&mut model, 10);
        if is_cancelled {
            end_payment(&mut model, &mut original, None);
        }
        assert!(matches!(model.run_machine(&mut original)[..], [(_, Err(_))]));
        model.credit_wallet(100);
        // A commit before the first query does not make the payment the copy's own.
        let mut machine = model.open_default(copy.clone());
        machine.enqueue(&[build_payment("b", 1)]).unwrap();
        machine.commit_changes().unwrap();
        let mut machine = model.open_default(copy);
        model.run_machine(&mut machine);
        assert!(machine.is_possibly_cancelled(&"a".parse().unwrap()));
        assert!(!model.get_paid_memos().contains(&"a"), "{balance}, {is_cancelled}");
        machine.enqueue(&[build_payment("a", 10)]).unwrap();
        model.run_machine(&mut machine);
        assert!(model.get_paid_memos().contains(&"a"));
    }
}

#[test]
fn copy_makes_no_payment_that_was_refused_after_a_transfer_of_another_device() {
    let mut model = Model::new(100);
    let mut other = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
    let (mut original, copy) = copy_stored_payment(&mut model, 60);
    other.enqueue(&[build_payment("other", 60)]).unwrap();
    model.run_machine(&mut other);
    let results = model.run_machine(&mut original);
    assert!(
        matches!(results[..], [(_, Err(WalletError::InsufficientFunds { .. }))]),
        "{results:?}"
    );
    model.credit_wallet(100);
    model.run_machine(&mut model.open_default(copy));
    assert_eq!(model.get_paid_memos(), ["other"]);
}

#[test]
fn moved_store_makes_the_payments_that_its_balance_covered_and_its_own() {
    let mut model = Model::new(100);
    let (_, copy) = copy_stored_payment(&mut model, 10);
    model.credit_wallet(100);
    let mut machine = model.open_default(copy.clone());
    machine.request_state_query();
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["a"]);

    let mut model = Model::new(100);
    let store = create_store(KeyOrigin::Generated).copy_with_identity(vec![1]);
    open_device(&mut model, store.clone(), 1);
    model.credit_wallet(100);
    let copy = store.copy_with_identity(vec![2]);
    let mut machine = model.open_default(copy.clone());
    machine.enqueue(&[build_payment("own", 150)]).unwrap();
    machine.commit_changes().unwrap();
    model.run_machine(&mut model.open_default(copy));
    assert_eq!(model.get_paid_memos(), ["own"]);
}

#[test]
fn store_with_a_new_number_makes_no_payment_that_its_copy_has_cancelled() {
    let (mut model, store) = (Model::new(100).with_agreement(), create_store(KeyOrigin::Generated));
    let mut original = model.open_machine(store.clone()).unwrap();
    pay_key(&mut model, &mut original, "earlier").unwrap();
    original.enqueue(&[build_payment("a", 1)]).unwrap();
    original.commit_changes().unwrap();
    let mut copy = model.open_machine(store.copy_contents()).unwrap();
    original.set_device(5).unwrap();
    model.run_actions(&mut original, 1).unwrap();
    original.commit_changes().unwrap();

    copy.enqueue(&[build_payment("b", 1)]).unwrap();
    end_payment(&mut model, &mut copy, None);
    assert!(is_reported_unpaid(&model.run_machine(&mut copy)));
    model.run_machine(&mut model.open_default(store));
    assert_eq!(model.get_paid_memos(), ["earlier", "b"]);
}

#[test]
fn open_wallet_does_not_cancel_a_key_that_an_unseen_device_has_paid() {
    for is_paid in [false, true] {
        let (mut model, [store, other_store]) = defaults::create_phones();
        let (mut owner, mut other) = (model.open_default(store), model.open_default(other_store));
        pay_key(&mut model, &mut owner, "earlier").unwrap();
        if is_paid {
            pay_key(&mut model, &mut other, "a").unwrap();
        }
        let keys = ["a".parse().unwrap()];
        owner.prepare_cancellation(&keys).unwrap();
        while owner.is_cancellation_running(&keys) {
            model.run_actions(&mut owner, 1).unwrap();
        }
        let result = owner.cancel_payments(&keys);
        assert!(
            matches!((is_paid, &result), (false, Ok(())) | (true, Err(WalletError::UnknownKey(_)))),
            "{result:?}"
        );
    }
}

#[test]
fn offline_cancellation_of_an_unknown_key_ends_as_unconfirmed() {
    let mut model = Model::new(100);
    let mut machine = model.open_default(create_store(KeyOrigin::Generated));
    pay_key(&mut model, &mut machine, "earlier").unwrap();
    model.set_down_count(3);
    let keys = ["a".parse().unwrap()];
    machine.prepare_cancellation(&keys).unwrap();
    model.run_machine(&mut machine);
    assert!(!machine.is_cancellation_running(&keys));
    let result = machine.cancel_payments(&keys);
    assert!(matches!(result, Err(WalletError::CancellationUnconfirmed(_))), "{result:?}");
}

#[test]
#[should_panic(expected = "known issue: a device that has never paid leaves no trace")]
fn known_issue_store_cancels_a_key_that_only_an_unseen_device_holds() {
    let (mut model, [store, other_store]) = defaults::create_phones();
    let (mut owner, mut other) = (model.open_default(store), model.open_default(other_store));
    pay_key(&mut model, &mut owner, "earlier").unwrap();
    other.enqueue(&[build_payment("a", 1)]).unwrap();
    let result = model.cancel_payments(&mut owner, &["a"]);
    model.run_machine(&mut other);
    assert!(
        result.is_err() || model.get_paid_memos() == ["earlier"],
        "known issue: a device that has never paid leaves no trace"
    );
}

#[test]
fn backup_makes_no_payment_that_was_cancelled_after_an_unconfirmed_restore() {
    let mut model = Model::new(100);
    let (mut newer, backup) = back_up_request(&mut model, build_request(None));
    model.set_down_count(1);
    newer.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut newer);
    model.cancel_payments(&mut newer, &["a"]).unwrap();
    model.run_machine(&mut model.open_default(backup));
    assert_eq!(model.get_paid_memos(), ["earlier"]);
}

#[test]
fn listed_payment_is_not_made_if_its_cancellation_ends_before_the_repeat() {
    for (has_deadline, is_reopened) in [(false, false), (true, false), (false, true)] {
        let mut model = Model::new(100);
        let store = create_store(KeyOrigin::Generated);
        let mut machine = model.open_default(store.clone());
        pay_key(&mut model, &mut machine, "earlier").unwrap();
        machine.enqueue(&[build_payment("a", 1)]).unwrap();
        machine.commit_changes().unwrap();
        if is_reopened {
            // Its check closes the slot, so the end of the check also ends the payment.
            machine = model.open_default(store);
        }
        end_payment(&mut model, &mut machine, None);
        let listed = machine.export_unfinished().remove(0).payment;
        assert!(is_reported_unpaid(&model.run_machine(&mut machine)));
        match has_deadline {
            true => drop(machine.enqueue_with_deadline(&listed, EXPIRY).unwrap()),
            false => drop(machine.enqueue(&[listed]).unwrap()),
        }
        assert!(is_reported_unpaid(&model.run_machine(&mut machine)));
        assert_eq!(model.get_paid_memos(), ["earlier"]);
        // The application now knows the result, so this is a new request.
        pay_key(&mut model, &mut machine, "a").unwrap();
    }
}

#[test]
fn listed_key_is_free_once_a_call_has_reported_its_cancellation() {
    let mut model = Model::new(100);
    let (mut machine, _) = back_up_request(&mut model, build_request(None));
    end_payment(&mut model, &mut machine, None);
    machine.export_unfinished();
    model.cancel_payments(&mut machine, &["a"]).unwrap();
    model.run_machine(&mut machine);
    pay_key(&mut model, &mut machine, "a").unwrap();
}

#[test]
fn blocked_payment_keeps_the_expiry_time_of_a_repeat() {
    let mut model = Model::new(100);
    let (mut newer, backup) = back_up_request(&mut model, build_request(None));
    model.cancel_payments(&mut newer, &["a"]).unwrap();
    let mut machine = model.open_default(backup.clone());
    machine.export_unfinished();
    model.run_machine(&mut machine);
    let statuses = machine.enqueue_requests(&[build_request(Some(EXPIRY))]).unwrap();
    assert_eq!(statuses, [PaymentStatus::Blocked]);
    machine.commit_changes().unwrap();

    model.now = EXPIRY;
    let mut machine = model.open_default(backup);
    machine.confirm_repeats(["a".parse().unwrap()]);
    assert!(is_reported_unpaid(&model.run_machine(&mut machine)));
}

#[test]
fn blocked_payment_expires_without_a_confirmation() {
    for is_reopened in [false, true] {
        let mut model = Model::new(100);
        let (mut newer, backup) = back_up_request(&mut model, build_request(Some(EXPIRY)));
        model.cancel_payments(&mut newer, &["a"]).unwrap();
        let mut machine = model.open_default(backup.clone());
        while !machine.is_possibly_cancelled(&"a".parse().unwrap()) {
            model.run_actions(&mut machine, 1).unwrap();
        }
        machine.commit_changes().unwrap();
        if is_reopened {
            machine = model.open_default(backup);
        }
        // The model advances its time to each timeout.
        let results = model.run_machine(&mut machine);
        assert!(is_reported_unpaid(&results) && model.now >= EXPIRY, "{results:?}");
        assert_eq!(model.get_paid_memos(), ["earlier"]);
    }
}

#[test]
fn running_copy_of_an_owner_makes_no_cancelled_payment() {
    let mut model = Model::new(100);
    let (mut original, store) = back_up_request(&mut model, build_request(None));
    let mut copy = model.open_default(store);
    // The copy finds the slot undecided, and its connection then stalls.
    model.run_actions(&mut copy, 1).unwrap();
    end_payment(&mut model, &mut original, None);
    assert!(is_reported_unpaid(&model.run_machine(&mut original)));
    assert_eq!(model.get_paid_memos(), ["earlier"]);
    model.run_machine(&mut copy);
    assert_eq!(model.get_paid_memos(), ["earlier"]);
}
