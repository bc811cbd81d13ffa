//! Cancelling unsigned payments.

use std::{ops::Range, time::Duration};

use quorumpay_wallet::*;

use crate::{
    devices::{Machine, open_device, pay_from_unnumbered_wallet, pay_key},
    model::*,
};

fn cancel_keys(machine: &mut WalletMachine<MemoryStore>, keys: &[&str]) -> Result<(), WalletError> {
    machine.cancel_payments(&Vec::from_iter(keys.iter().map(|key| key.parse().unwrap())))
}

#[test]
fn unsigned_payments_are_cancelled_behind_a_signed_one_and_their_keys_are_free_after_a_restart() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.check_copies(&mut machine);
    model.sign_payments(&mut machine, &[build_payment("signed", 1)]);
    machine.enqueue(&["a", "b", "c"].map(|key| build_payment(key, 1))).unwrap();
    machine.enqueue_with_deadline(&build_payment("d", 1), Duration::MAX).unwrap();
    let flags = Vec::from_iter(machine.list_unfinished().iter().map(|each| each.is_signed));
    assert_eq!(flags, [true, false, false, false, false]);
    model.cancel_payments(&mut machine, &["b", "d", "unused"]).unwrap();
    assert!(matches!(
        machine.poll(model.now).unwrap().results[..],
        [(_, Err(WalletError::Cancelled(_))), (_, Err(WalletError::Cancelled(_)))]
    ));

    let mut machine = model.open_machine(store).unwrap();
    assert_eq!(machine.enqueue(&[build_payment("b", 2)]).unwrap(), [PaymentStatus::Absent]);
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["signed", "a", "c", "b"]);
    machine.enqueue(&[build_payment("e", 1)]).unwrap();
    assert!(matches!(cancel_keys(&mut machine, &["e", "c"]), Err(WalletError::AlreadySigned(_))));
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["signed", "a", "c", "b"]);
}

#[test]
fn unsigned_payment_with_a_timeout_is_not_made_whatever_happens_to_the_other_named_payment() {
    for (is_confirmed, is_offline) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut model = Model::new(100);
        let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
        pay_key(&mut model, &mut machine, "earlier").unwrap();
        let signed = model.sign_payments(&mut machine, &[build_payment("first", 1)]);
        machine.enqueue_with_deadline(&build_payment("second", 1), Duration::MAX).unwrap();
        if is_confirmed {
            model.submit_transfer(signed);
        }
        machine.prepare_cancellation(&["first", "second"].map(|key| key.parse().unwrap())).unwrap();
        let perform_action = if is_offline { fail_action } else { Model::perform_action };
        model.complete_copy_check(&mut machine, perform_action);
        match cancel_keys(&mut machine, &["first", "second"]) {
            Ok(()) => assert!(!is_confirmed && !is_offline),
            Err(WalletError::AlreadySigned(_)) => assert!(is_confirmed && !is_offline),
            Err(error) => assert!(is_offline, "{error}"),
        }
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["earlier", "first"][..1 + usize::from(is_confirmed)]);
        assert!(machine.list_unfinished().is_empty());
    }
}

#[test]
fn cancellation_is_repeatable_until_another_device_may_have_paid_its_key() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut machine = open_device(&mut model, store.clone(), 0);
    let mut other = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
    let mut pay_batch = |model: &mut Model, keys: [&str; 2]| {
        other.enqueue(&keys.map(|key| build_payment(key, 1))).unwrap();
        model.run_machine(&mut other);
    };
    pay_batch(&mut model, ["rent", "water"]);
    pay_key(&mut model, &mut machine, "earlier").unwrap();
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    machine.commit_changes().unwrap();
    assert!(cancel_after_opening(&mut model, store.clone()));
    pay_batch(&mut model, ["a", "power"]);
    assert!(!cancel_after_opening(&mut model, store));
}

#[test]
fn validators_that_overstate_an_empty_balance_do_not_prevent_a_cancellation() {
    let mut model = Model::new(0);
    let (mut machine, _) = back_up_payment(&mut model, false, false);
    // Only these validators show a credit, and a gateway returns the first quorum of reads.
    let credit = model.cluster.test.sign_transfer(FUNDER, 0, &[(0, 5)]);
    let record = model.cluster.test.certify_batch(&[credit]);
    model.cluster.apply_records(0..VALIDATOR_COUNT - QUORUM, &[record]);
    assert!(cancel_after_check(&mut model, &mut machine, |model, action| {
        let Action::QueryState(query) = action else { return model.perform_action(action) };
        ActionResult::QueryState(
            model.answer_state_query(&query).into_iter().take(QUORUM).collect(),
        )
    }));
}

#[test]
fn cancellation_exposes_no_later_payment_to_an_old_balance() {
    let mut model = Model::new(100);
    let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    model.check_copies(&mut machine);
    machine.enqueue(&[build_payment("cancelled", 500)]).unwrap();
    let old_replies = model.perform_action(machine.poll(model.now).unwrap().action.unwrap());
    model.credit_wallet(1000);
    machine.enqueue(&[build_payment("funded", 300)]).unwrap();
    machine.prepare_cancellation(&["cancelled".parse().unwrap()]).unwrap();
    machine.poll(model.now).unwrap();
    machine.handle_result(model.now, old_replies);
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["funded"]);
}

/// Returns a wallet that has stored the payment "a", and a backup of its store.
fn back_up_payment(model: &mut Model, is_device: bool, has_signed: bool) -> (Machine, MemoryStore) {
    let store = create_store(KeyOrigin::Generated);
    let mut machine = match is_device {
        true => open_device(model, store.clone(), 0),
        false => model.open_machine(store.clone()).unwrap(),
    };
    if has_signed {
        model.sign_payments(&mut machine, &[build_payment("signed", 1)]);
    }
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    machine.commit_changes().unwrap();
    (machine, store.copy_contents())
}

fn fail_action(_: &mut Model, _: Action) -> ActionResult {
    ActionResult::Failed(RequestError::new("unreachable", "the gateway is down"))
}

/// Runs the check for a newer copy with `perform_action`, and returns the result of cancelling "a".
fn run_cancellation(
    model: &mut Model,
    machine: &mut Machine,
    perform_action: impl FnMut(&mut Model, Action) -> ActionResult,
) -> Result<(), WalletError> {
    machine.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
    // An owner closes its slot, which can confirm its signed payments.
    let is_owner = machine.get_slot_access() == SlotAccess::Owned;
    let max_paid_count =
        model.get_paid_memos().len() + if is_owner { machine.count_signed_payments() } else { 0 };
    model.complete_copy_check(machine, perform_action);
    assert!(model.get_paid_memos().len() <= max_paid_count);
    let result = cancel_keys(machine, &["a"]);
    machine.commit_changes().unwrap();
    result
}

/// Asserts that the cancellation of "a" ends, and returns whether "a" is reported as cancelled.
fn cancel_after_check(
    model: &mut Model,
    machine: &mut Machine,
    perform_action: impl FnMut(&mut Model, Action) -> ActionResult,
) -> bool {
    let result = run_cancellation(model, machine, perform_action);
    assert!(
        matches!(result, Ok(()) | Err(WalletError::Indeterminate(_) | WalletError::UnknownKey(_))),
        "{result:?}"
    );
    assert!(machine.iter_unfinished().all(|payment| payment.key.as_str() != "a"));
    result.is_ok()
}

/// Asserts that the cancellation of "a" gets no answer with `perform_action`, and holds its key.
fn assert_unconfirmed(
    model: &mut Model,
    machine: &mut Machine,
    perform_action: impl FnMut(&mut Model, Action) -> ActionResult,
) {
    let result = run_cancellation(model, machine, perform_action);
    assert!(matches!(result, Err(WalletError::CancellationUnconfirmed(Some(_)))), "{result:?}");
    assert!(machine.is_cancelling(&"a".parse().unwrap()));
    assert_eq!(machine.enqueue(&[build_payment("a", 1)]).unwrap(), [PaymentStatus::Unfinished]);
}

fn drop_proposal(model: &mut Model, action: Action) -> ActionResult {
    match action {
        Action::Propose { .. } => fail_action(model, action),
        action => model.perform_action(action),
    }
}

/// Cancels "a" just after the opening, and asserts that a repeat after a restart has the same result.
fn cancel_after_opening(model: &mut Model, store: MemoryStore) -> bool {
    let [is_cancelled, is_repeated] = [store.clone(), store].map(|store| {
        let mut machine = model.open_machine(store).unwrap();
        cancel_after_check(model, &mut machine, Model::perform_action)
    });
    assert_eq!(is_repeated, is_cancelled);
    is_cancelled
}

/// Cancels "a" in a backup after `step_count` steps of its newer copy, of which a transfer of "a" takes two: to one
/// validator, and to all. Returns whether the newer copy has a further step.
fn cancel_after_steps(is_device: bool, has_signed: bool, step_count: usize) -> bool {
    let mut model = Model::new(100);
    let (mut newer, backup) = back_up_payment(&mut model, is_device, has_signed);
    let (mut expected, mut partial_action) = (true, None);
    for _ in 0..step_count {
        if let Some(action) = partial_action.take() {
            newer.handle_result(model.now, model.perform_action(action));
            continue;
        }
        model.now = model.now.max(newer.get_next_timeout().unwrap());
        let action = newer.poll(model.now).unwrap().action.unwrap();
        let transfer = match &action {
            Action::Submit(signed, _) => Some(&signed.transfer),
            Action::Propose { proposal, .. } => proposal.transfer.as_ref().map(|each| &***each),
            _ => None,
        };
        if transfer.is_some_and(|each| each.get_outputs()[0] == build_payment("a", 1).output) {
            (expected, model.reachable) = (false, 0..1);
            model.perform_action(partial_action.insert(action).clone());
            model.set_down_count(0);
        } else {
            newer.handle_result(model.now, model.perform_action(action));
        }
    }
    assert_eq!(cancel_after_opening(&mut model, backup.copy_contents()), expected, "{step_count}");
    let is_finished = partial_action.is_none() && newer.get_next_timeout().is_none();
    model.is_pruned = true;
    assert!(!is_finished || !cancel_after_opening(&mut model, backup));
    !is_finished
}

#[test]
fn cancellation_is_indeterminate_once_a_newer_copy_has_sent_the_payment() {
    for (is_device, has_signed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut step_count = 0;
        while cancel_after_steps(is_device, has_signed, step_count) {
            step_count += 1;
        }
    }
}

#[test]
fn transfers_of_another_device_do_not_prevent_a_cancellation() {
    let mut model = Model::new(100);
    let (_, store) = back_up_payment(&mut model, true, false);
    let mut other = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
    pay_key(&mut model, &mut other, "b").unwrap();
    model.propose_payment(&mut other, &build_payment("c", 1), 0..3);
    assert!(cancel_after_opening(&mut model, store));
}

#[test]
fn cancellation_that_a_crash_interrupts_can_be_repeated() {
    for is_paid in [false, true] {
        let mut model = Model::new(100);
        let (mut newer, store) = back_up_payment(&mut model, false, false);
        if is_paid {
            model.run_machine(&mut newer);
        }
        let mut machine = model.open_machine(store.clone()).unwrap();
        machine.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
        assert!(machine.poll(model.now).unwrap().results.is_empty());
        let mut reopened = model.open_machine(store.copy_contents()).unwrap();
        let results = model.run_machine(&mut reopened);
        match is_paid {
            true => assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_)))])),
            false => assert!(matches!(results[..], [(_, Err(WalletError::Cancelled(_)))])),
        }
        assert_eq!(model.sent.len(), usize::from(is_paid));
        assert_eq!(reopened.list_failed().len(), usize::from(is_paid));
        assert_eq!(cancel_after_opening(&mut model, store), !is_paid);
    }
}

#[test]
fn cancellation_that_a_crash_interrupts_continues_after_the_opening() {
    let mut model = Model::new(100);
    let (_, store) = back_up_payment(&mut model, false, false);
    let mut machine = model.open_machine(store.clone()).unwrap();
    machine.enqueue(&["b", "c"].map(|key| build_payment(key, 1))).unwrap();
    machine.prepare_cancellation(&["b".parse().unwrap()]).unwrap();
    machine.poll(model.now).unwrap();
    // Cancelling "a" renumbers "b".
    assert!(cancel_after_opening(&mut model, store.clone()));
    let mut machine = model.open_machine(store).unwrap();
    let results = model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["c"]);
    assert!(
        matches!(results[..], [(_, Ok(_)), (_, Err(WalletError::Cancelled(_)))]),
        "{results:?}"
    );
    pay_key(&mut model, &mut machine, "b").unwrap();
}

#[test]
fn unconfirmed_restore_does_not_change_the_result_of_a_cancellation() {
    for (is_device, is_paid) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut model = Model::new(100);
        let (mut newer, store) = back_up_payment(&mut model, is_device, false);
        let mut machine = model.open_machine(store.clone()).unwrap();
        model.set_down_count(1);
        machine.request_restore(RestorePolicy::AllValidators);
        model.run_machine(&mut machine);
        assert_eq!(machine.get_progress().restore, RestoreState::Unconfirmed { reply_count: 6 });
        if is_paid {
            model.run_machine(&mut newer);
        }
        assert_eq!(cancel_after_opening(&mut model, store), !is_paid);
    }
}

#[test]
fn failures_before_a_cancellation_do_not_end_its_check() {
    for is_paid in [false, true] {
        let mut model = Model::new(100);
        let (mut newer, store) = back_up_payment(&mut model, false, false);
        if is_paid {
            model.run_machine(&mut newer);
        }
        let mut machine = model.open_machine(store).unwrap();
        for attempt in 0..8 {
            model.now += Duration::from_secs(60);
            let action = machine.poll(model.now).unwrap().action.unwrap();
            if attempt == 7 {
                machine.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
                model.now += Duration::from_secs(60);
            }
            machine.handle_result(model.now, fail_action(&mut model, action));
        }
        assert!(machine.is_checking_copies());
        assert_eq!(cancel_after_check(&mut model, &mut machine, Model::perform_action), !is_paid);
    }
}

#[test]
fn offline_cancellation_pays_nothing_and_ends_once_a_quorum_answers() {
    for index in 0..16 {
        let [is_paid, is_owner, is_reopened, is_stored] =
            [1, 2, 4, 8].map(|flag| index & flag != 0);
        let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let open_machine = |model: &Model, store| {
            let mut machine = model.open_default(store);
            if !is_owner {
                machine.require_agreement();
            }
            machine
        };
        if is_paid {
            let mut newer = open_machine(&model, store.copy_contents());
            pay_key(&mut model, &mut newer, "a").unwrap();
        }
        let (mut machine, payment) = (open_machine(&model, store.clone()), build_payment("a", 1));
        match is_stored {
            true => drop(machine.enqueue(&[payment]).unwrap()),
            false => drop(machine.enqueue_with_deadline(&payment, model.now).unwrap()),
        }
        assert_unconfirmed(&mut model, &mut machine, fail_action);
        if is_reopened {
            machine = open_machine(&model, store);
        }
        model.set_down_count(VALIDATOR_COUNT);
        assert!(model.run_machine(&mut machine).is_empty());
        model.set_down_count(0);
        let results = model.run_machine(&mut machine);
        match is_paid {
            true => assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_)))])),
            false => assert!(matches!(results[..], [(_, Err(WalletError::Cancelled(_)))])),
        }
        assert_eq!([model.sent.len(), machine.list_failed().len()], [usize::from(is_paid); 2]);
    }
}

#[test]
fn wallet_that_has_paid_since_its_opening_has_definite_results_offline_unless_it_has_stored_the_payment()
 {
    for is_owner in [false, true] {
        let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut machine = model.open_machine(store.clone()).unwrap();
        if !is_owner {
            machine.require_agreement();
        }
        pay_key(&mut model, &mut machine, "first").unwrap();
        machine.enqueue_with_deadline(&build_payment("b", 1), model.now).unwrap();
        let results = machine.poll(model.now).unwrap().results;
        assert!(matches!(results[..], [(_, Err(WalletError::NotSent(_)))]), "{results:?}");
        let mut machine = model.open_default(store);
        pay_key(&mut model, &mut machine, "second").unwrap();
        machine.enqueue_with_deadline(&build_payment("a", 1), Duration::MAX).unwrap();
        assert!(cancel_after_check(&mut model, &mut machine, fail_action));
        machine.enqueue(&[build_payment("a", 1)]).unwrap();
        assert_unconfirmed(&mut model, &mut machine, fail_action);
    }
}

#[test]
fn certificate_of_a_stored_transfer_is_no_evidence() {
    let mut model = Model::new(100);
    let (mut newer, backup) = back_up_payment(&mut model, false, true);
    while model.certified.is_empty() {
        model.run_actions(&mut newer, 1).unwrap();
    }
    let mut machine = model.open_machine(backup).unwrap();
    model.run_actions(&mut machine, 1).unwrap();
    assert_eq!(machine.get_progress().next_sequence.0, 1);
    assert_unconfirmed(&mut model, &mut machine, fail_action);
}

#[test]
fn undelivered_certificate_does_not_prevent_a_cancellation() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.distributes_certificates = false;
    machine.enqueue(&[build_payment("final", 1)]).unwrap();
    while model.certified.is_empty() {
        model.run_actions(&mut machine, 1).unwrap();
    }
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    machine.commit_changes().unwrap();
    assert!(cancel_after_opening(&mut model, store));
}

/// Returns a wallet that holds "a" behind its own final, pruned transfer, and a copy of its store.
fn queue_behind_own_pruned_transfer(model: &mut Model) -> (Machine, MemoryStore) {
    let store = create_store(KeyOrigin::Generated);
    let mut machine = model.open_machine(store.clone()).unwrap();
    let signed = model.sign_payments(&mut machine, &[build_payment("signed", 1)]);
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    model.run_actions(&mut machine, 1).unwrap();
    model.submit_transfer(signed);
    (model.is_pruned, model.is_indexer_down) = (true, true);
    model.run_machine(&mut machine);
    (machine, store.copy_contents())
}

#[test]
fn checked_wallet_cancels_behind_its_own_pruned_transfer_once_it_can_close_the_next_slot() {
    let mut model = Model::new(100).with_agreement();
    let (mut machine, _) = queue_behind_own_pruned_transfer(&mut model);
    assert_unconfirmed(&mut model, &mut machine, Model::perform_action);
    model.is_indexer_down = false;
    assert!(cancel_after_check(&mut model, &mut machine, Model::perform_action));
}

#[test]
fn reopened_wallet_cancels_behind_its_own_pruned_transfer_after_an_indexer_outage() {
    let mut model = Model::new(100);
    let (_, store) = queue_behind_own_pruned_transfer(&mut model);
    let mut machine = model.open_machine(store.clone()).unwrap();
    assert_unconfirmed(&mut model, &mut machine, Model::perform_action);
    model.is_indexer_down = false;
    assert!(cancel_after_check(&mut model, &mut machine, Model::perform_action));
    assert!(cancel_after_opening(&mut model, store));
}

#[test]
#[should_panic(expected = "known issue: an own pruned transfer may be another copy's")]
fn known_issue_reopened_wallet_cannot_cancel_behind_its_own_pruned_transfer() {
    let mut model = Model::new(100);
    let (_, store) = queue_behind_own_pruned_transfer(&mut model);
    (model.is_indexer_down, model.has_indexer) = (false, false);
    let mut machine = model.open_machine(store).unwrap();
    machine.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
    let results = model.run_actions(&mut machine, 60).unwrap();
    let (_, result) = results.iter().rfind(|(key, _)| key.as_str() == "a").unwrap();
    assert!(
        matches!(result, Err(WalletError::Cancelled(_))),
        "known issue: an own pruned transfer may be another copy's"
    );
}

#[test]
fn backup_behind_its_own_pruned_transfer_cancels_no_payment_that_is_locked_in_the_next_slot() {
    let mut model = Model::new(100);
    let (mut newer, backup) = queue_behind_own_pruned_transfer(&mut model);
    model.is_indexer_down = false;
    let signed = std::iter::repeat_with(|| model.sign_payments(&mut newer, &[]))
        .find(|signed| signed.transfer.get_slot().sequence.0 == 1);
    model.set_down_count(3);
    model.submit_transfer(signed.unwrap());
    model.set_down_count(0);
    model.has_indexer = false;
    let mut machine = model.open_machine(backup.copy_contents()).unwrap();
    machine.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
    let results = model.run_actions(&mut machine, 60).unwrap();
    assert!(results.iter().all(|(_, result)| !matches!(result, Err(WalletError::Cancelled(_)))));
    (model.is_indexer_down, model.has_indexer) = (true, true);
    let mut machine = model.open_machine(backup.clone()).unwrap();
    assert_unconfirmed(&mut model, &mut machine, Model::perform_action);
    model.is_indexer_down = false;
    assert!(!cancel_after_opening(&mut model, backup));
    model.run_machine(&mut newer);
    assert_eq!(model.get_paid_memos(), ["signed", "a"]);
}

#[test]
fn backup_cancels_no_proposed_payment_whether_or_not_its_proposal_query_is_dropped() {
    for (is_device, is_owner) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut model = Model::new(100);
        let (mut newer, backup) = back_up_payment(&mut model, is_device, false);
        model.propose_payment(&mut newer, &build_payment("a", 1), 0..VALIDATOR_COUNT);
        let mut machine = model.open_machine(backup).unwrap();
        if !is_owner {
            machine.require_agreement();
        }
        assert_unconfirmed(&mut model, &mut machine, drop_proposal);
        assert!(!cancel_after_check(&mut model, &mut machine, Model::perform_action));
        assert_eq!(machine.list_failed().len(), 1);
    }
}

/// Returns a backup from before the wallet received and made the payment "a".
fn back_up_before_payment(model: &mut Model, is_device: bool) -> MemoryStore {
    let store = create_store(KeyOrigin::Generated);
    let mut newer = match is_device {
        true => open_device(model, store.clone(), 0),
        false => model.open_machine(store.clone()).unwrap(),
    };
    let backup = store.copy_contents();
    assert!(cancel_after_opening(&mut Model::new(100), backup.copy_contents()));
    pay_key(model, &mut newer, "a").unwrap();
    backup
}

#[test]
fn backup_cancels_no_key_that_only_its_newer_copy_has_used() {
    for (is_device, is_indexer_down) in [(false, false), (true, false), (true, true)] {
        let mut model = Model::new(100);
        let backup = back_up_before_payment(&mut model, is_device);
        (model.is_pruned, model.is_indexer_down) = (is_indexer_down, is_indexer_down);
        let mut machine = model.open_machine(backup).unwrap();
        assert!(!cancel_after_check(&mut model, &mut machine, Model::perform_action));
    }
}

#[test]
fn wallet_cancels_no_unknown_key_after_accepting_its_missing_history() {
    let mut model = Model::new(100);
    let backup = back_up_before_payment(&mut model, false);
    (model.is_pruned, model.has_indexer) = (true, false);
    let mut machine = model.open_machine(backup.clone()).unwrap();
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    machine.accept_missing_history();
    machine.commit_changes().unwrap();
    assert!(!cancel_after_opening(&mut model, backup));
}

#[test]
fn restored_wallet_cancels_no_key_that_another_copy_has_paid() {
    for is_missing in [false, true] {
        let mut model = Model::new(100);
        let backup = back_up_before_payment(&mut model, false);
        (model.is_pruned, model.has_indexer) = (is_missing, !is_missing);
        let mut machine = model.open_machine(backup.clone()).unwrap();
        machine.request_restore(RestorePolicy::AllValidators);
        model.run_machine(&mut machine);
        assert_eq!(machine.get_progress().restore, RestoreState::NotNeeded);
        assert_eq!(machine.get_progress().missing_transfer_count, u64::from(is_missing));
        assert!(!cancel_after_opening(&mut model, backup));
    }
}

#[test]
fn backup_behind_an_unfetched_transfer_does_not_report_not_sent() {
    let mut model = Model::new(100);
    let backup = back_up_before_payment(&mut model, true);
    (model.is_pruned, model.is_indexer_down) = (true, true);
    let mut machine = model.open_machine(backup).unwrap();
    let deadline = model.now + Duration::from_secs(5);
    machine.enqueue_with_deadline(&build_payment("a", 1), deadline).unwrap();
    let message = model.run_machine(&mut machine).remove(0).1.unwrap_err().to_string();
    assert!(message.contains("another copy") && message.contains("indexer is down"), "{message}");
}

#[test]
fn device_cancels_no_payment_that_an_unnumbered_wallet_has_locked() {
    let mut model = Model::new(100);
    let (_, store) = back_up_payment(&mut model, true, false);
    let mut unnumbered = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    let signed = model.sign_payments(&mut unnumbered, &[build_payment("a", 1)]);
    model.set_down_count(3);
    model.submit_transfer(signed);
    model.set_down_count(0);
    assert!(!cancel_after_opening(&mut model, store));
}

#[test]
fn device_whose_proposal_lost_its_slot_does_not_report_not_sent() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut older = open_device(&mut model, store.clone(), 0);
    let mut newer = model.open_machine(store.copy_contents()).unwrap();
    model.propose_payment(&mut older, &build_payment("proposed", 2), 0..0);
    pay_key(&mut model, &mut newer, "a").unwrap();
    assert_eq!(model.get_paid_memos(), ["a"]);
    (model.is_pruned, model.is_indexer_down) = (true, true);
    let mut machine = model.open_machine(store).unwrap();
    let deadline = model.now + Duration::from_secs(5);
    machine.enqueue_with_deadline(&build_payment("a", 1), deadline).unwrap();
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[..], [(_, Err(WalletError::Unavailable(_)))]), "{results:?}");
}

#[test]
fn device_with_a_missing_transfer_cancels_no_unknown_key() {
    let mut model = Model::new(100);
    let backup = back_up_before_payment(&mut model, true);
    (model.is_pruned, model.has_indexer) = (true, false);
    assert!(!cancel_after_opening(&mut model, backup));
}

#[test]
fn device_cancels_no_key_that_only_an_unnumbered_wallet_has_paid() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    open_device(&mut model, store.clone(), 0);
    let mut unnumbered = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    pay_key(&mut model, &mut unnumbered, "a").unwrap();
    assert!(!cancel_after_opening(&mut model, store));
}

#[test]
fn device_that_knows_of_another_cancels_only_keys_that_it_has_had() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    open_device(&mut model, store.clone(), 0);
    let mut other = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
    pay_key(&mut model, &mut other, "b").unwrap();
    assert!(!cancel_after_opening(&mut model, store.clone()));

    let mut machine = model.open_default(store.clone());
    pay_key(&mut model, &mut machine, "c").unwrap();
    machine.enqueue_with_deadline(&build_payment("a", 1), model.now).unwrap();
    assert!(matches!(model.run_machine(&mut machine)[..], [(_, Err(WalletError::NotSent(_)))]));
    assert!(cancel_after_opening(&mut model, store));

    let (mut model, [_, imported]) = crate::devices::defaults::create_phones();
    assert!(!cancel_after_opening(&mut model, imported));
}

#[test]
fn upgraded_device_cancels_no_unused_key_if_it_has_followed_a_transfer() {
    const VERSION_KEY: u8 = 0;
    for has_followed in [false, true] {
        let (mut model, mut store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut machine = open_device(&mut model, store.clone(), 0);
        if has_followed {
            let mut other = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
            pay_key(&mut model, &mut other, "a").unwrap();
        }
        pay_key(&mut model, &mut machine, "b").unwrap();
        store.commit_batch(&[(vec![VERSION_KEY], Some(2u32.to_le_bytes().into()))].into()).unwrap();
        assert_eq!(cancel_after_opening(&mut model, store), !has_followed);
    }
}

#[test]
fn cancellation_is_repeatable_until_the_next_transfer_of_an_unnumbered_wallet() {
    let mut model = Model::new(100);
    let (_, store) = back_up_payment(&mut model, true, false);
    pay_from_unnumbered_wallet(&mut model, "b");
    for _ in 0..2 {
        assert!(cancel_after_opening(&mut model, store.clone()));
    }
    pay_from_unnumbered_wallet(&mut model, "a");
    assert!(!cancel_after_opening(&mut model, store));
}

#[test]
fn device_with_a_proposal_cancels_no_payment_that_its_newer_copy_has_proposed() {
    for (is_proposed, acceptors) in [(false, 0..0), (false, 0..VALIDATOR_COUNT), (true, 0..0)] {
        let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut older = open_device(&mut model, store.clone(), 0);
        let mut newer = model.open_machine(store.copy_contents()).unwrap();
        model.propose_payment(&mut older, &build_payment("proposed", 2), acceptors);
        if is_proposed {
            model.propose_payment(&mut newer, &build_payment("a", 1), 0..VALIDATOR_COUNT);
        }
        let mut machine = model.open_machine(store).unwrap();
        let is_cancelled = cancel_after_check(&mut model, &mut machine, Model::perform_action);
        assert_eq!(is_cancelled, !is_proposed);
    }
}

#[test]
fn wallet_whose_signed_transfer_lost_its_slot_does_not_report_not_sent() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut newer = model.open_machine(store.copy_contents()).unwrap();
    let mut older = model.open_default(store.clone());
    model.sign_payments(&mut older, &[build_payment("signed", 2)]);
    pay_key(&mut model, &mut newer, "a").unwrap();
    assert_eq!(model.get_paid_memos(), ["a"]);
    (model.is_pruned, model.is_indexer_down) = (true, true);
    let mut machine = model.open_default(store);
    let deadline = model.now + Duration::from_secs(5);
    machine.enqueue_with_deadline(&build_payment("a", 1), deadline).unwrap();
    let mut results = Vec::new();
    while results.is_empty() {
        model.now = model.now.max(machine.get_next_timeout().unwrap());
        let effects = machine.poll(model.now).unwrap();
        results = effects.results;
        let result = match effects.action {
            Some(action @ Action::Submit(..)) => fail_action(&mut model, action),
            Some(action) => model.perform_action(action),
            None => continue,
        };
        machine.handle_result(model.now, result);
    }
    assert!(matches!(results[..], [(_, Err(WalletError::Unavailable(_)))]), "{results:?}");
}

#[test]
fn wallet_with_a_signed_transfer_cancels_no_payment_that_a_device_has_proposed() {
    for (is_proposed, action_count) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut newer = open_device(&mut model, store.copy_contents(), 0);
        let mut older = model.open_default(store.clone());
        model.sign_payments(&mut older, &[build_payment("signed", 2)]);
        if is_proposed {
            model.propose_payment(&mut newer, &build_payment("a", 1), 0..VALIDATOR_COUNT);
        }
        let mut machine = model.open_default(store);
        model.run_actions(&mut machine, action_count).unwrap();
        assert_eq!(
            cancel_after_check(&mut model, &mut machine, Model::perform_action),
            !is_proposed
        );
    }
}

#[test]
fn wallet_with_a_signed_transfer_cancels_and_queries_again_before_its_submission() {
    for (lock_count, drops_proposals) in [(0, false), (0, true), (3, false), (3, true)] {
        let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut machine = model.open_default(store.clone());
        let signed = model.sign_payments(&mut machine, &[build_payment("signed", 2)]);
        model.reachable = 0..lock_count;
        model.submit_transfer(signed);
        model.set_down_count(0);
        let mut machine = model.open_default(store);
        machine.enqueue(&[build_payment("a", 1)]).unwrap();
        if drops_proposals {
            assert_unconfirmed(&mut model, &mut machine, drop_proposal);
        }
        assert!(cancel_after_check(&mut model, &mut machine, Model::perform_action));
        model.now = model.now.max(machine.get_next_timeout().unwrap());
        let action = machine.poll(model.now).unwrap().action.unwrap();
        assert!(!matches!(action, Action::Submit(..)), "{action:?}");
        machine.handle_result(model.now, model.perform_action(action));
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["signed"]);
    }
}

/// Cancels "a" in a reopened device whose proposal `acceptors` have accepted. Validator 0 has accepted
/// a lower ballot of another device. With `is_from_copy`, that ballot repeats a copy's proposal of "a".
fn cancel_beside_lower_ballot(acceptors: Range<usize>, is_from_copy: bool) -> bool {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut other = open_device(&mut model, store.copy_contents(), 0);
    let mut machine = open_device(&mut model, store.clone(), 1);
    if is_from_copy {
        let mut copy = model.open_machine(store.copy_contents()).unwrap();
        model.propose_payment(&mut copy, &build_payment("a", 1), 0..1);
    }
    model.propose_payment(&mut other, &build_payment("other", 3), 0..1);
    model.reachable = 1..VALIDATOR_COUNT;
    model.propose_payment(&mut machine, &build_payment("proposed", 2), acceptors);
    model.reachable = 0..VALIDATOR_COUNT;
    let mut machine = model.open_machine(store).unwrap();
    let is_cancelled = cancel_after_check(&mut model, &mut machine, Model::perform_action);
    model.reachable = 0..QUORUM;
    model.run_actions(&mut other, 50).unwrap();
    assert_eq!(model.get_paid_memos(), ["other"]);
    model.reachable = 0..VALIDATOR_COUNT;
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["other", "proposed"]);
    is_cancelled
}

#[test]
fn wallet_closes_a_slot_with_several_proposals_and_none_of_them_makes_the_cancelled_payment() {
    for is_from_copy in [false, true] {
        for start in [1, VALIDATOR_COUNT - QUORUM, QUORUM] {
            assert!(cancel_beside_lower_ballot(start..VALIDATOR_COUNT, is_from_copy));
        }
    }
}

#[test]
fn cancellation_is_not_indeterminate_if_its_last_attempt_fails_behind_a_used_slot() {
    for has_caller in [false, true] {
        let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut machine = model.open_default(store.clone());
        let signed = model.sign_payments(&mut machine, &[build_payment("signed", 1)]);
        machine.enqueue(&[build_payment("a", 1)]).unwrap();
        machine.commit_changes().unwrap();
        let (mut machine, keys) = (model.open_default(store), ["a".parse().unwrap()]);
        machine.prepare_cancellation(&keys).unwrap();
        model.set_down_count(3);
        model.run_actions(&mut machine, 3).unwrap();
        model.set_down_count(0);
        model.submit_transfer(signed);
        model.is_pruned = true;
        // A state query shows the used slot, and the submission that asks for its certificate fails.
        model.run_actions(&mut machine, 2).unwrap();
        assert!(!machine.is_cancellation_running(&keys));
        if has_caller {
            let result = machine.cancel_payments(&keys);
            assert!(matches!(result, Err(WalletError::CancellationUnconfirmed(_))), "{result:?}");
        }
        let results = model.run_machine(&mut machine);
        assert!(
            matches!(results[..], [(_, Ok(_)), (_, Err(WalletError::Cancelled(_)))]),
            "{results:?}"
        );
    }
}
