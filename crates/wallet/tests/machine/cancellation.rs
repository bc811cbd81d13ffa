//! Cancelling unsigned payments.

use std::time::Duration;

use quorumpay_wallet::*;

use crate::{
    devices::{Machine, open_device, pay_key},
    model::*,
};

fn cancel_keys(machine: &mut WalletMachine<MemoryStore>, keys: &[&str]) -> Result<(), WalletError> {
    machine.cancel_payments(&Vec::from_iter(keys.iter().map(|key| key.parse().unwrap())))
}

#[test]
fn only_unsigned_payments_are_cancelled_and_their_keys_are_free_after_a_restart() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.sign_payments(&mut machine, &[build_payment("signed", 1)]);
    machine.enqueue(&["a", "b", "c"].map(|key| build_payment(key, 1))).unwrap();
    machine.enqueue_with_deadline(&build_payment("d", 1), Duration::MAX).unwrap();
    assert!(matches!(
        cancel_keys(&mut machine, &["a", "signed"]),
        Err(WalletError::AlreadySigned(_))
    ));
    let flags = Vec::from_iter(machine.list_unfinished().iter().map(|each| each.is_signed));
    assert_eq!(flags, [true, false, false, false, false]);
    cancel_keys(&mut machine, &["b", "d", "unused"]).unwrap();
    assert!(matches!(
        machine.poll(model.now).unwrap().results[..],
        [(_, Err(WalletError::Cancelled(_))), (_, Err(WalletError::Cancelled(_)))]
    ));

    let mut machine = model.open_machine(store).unwrap();
    assert_eq!(machine.enqueue(&[build_payment("b", 2)]).unwrap(), [PaymentStatus::Absent]);
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["signed", "a", "c", "b"]);
    assert!(matches!(cancel_keys(&mut machine, &["c"]), Err(WalletError::AlreadySigned(_))));
}

#[test]
fn cancellation_exposes_no_later_payment_to_an_old_balance() {
    let mut model = Model::new(100);
    let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    machine.enqueue(&[build_payment("cancelled", 500)]).unwrap();
    let old_replies = model.perform_action(machine.poll(model.now).unwrap().action.unwrap());
    model.credit_wallet(1000);
    machine.enqueue(&[build_payment("funded", 300)]).unwrap();
    cancel_keys(&mut machine, &["cancelled"]).unwrap();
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

/// Cancels "a" just after the opening, and asserts that a repeat after a restart agrees with the outcome.
fn cancel_after_opening(model: &mut Model, store: MemoryStore) -> CancellationOutcome {
    let mut machine = model.open_machine(store.clone()).unwrap();
    cancel_keys(&mut machine, &["a"]).unwrap();
    let certified_count = model.certified.len();
    while let Some(action) = machine.poll_cancellations(model.now).unwrap() {
        machine.handle_result(model.now, model.perform_action(action));
    }
    assert_eq!(model.certified.len(), certified_count);
    let outcome = machine.take_cancellation_outcome().unwrap();
    let repeat = cancel_keys(&mut model.open_machine(store).unwrap(), &["a"]);
    assert_eq!(repeat.is_err(), outcome == CancellationOutcome::Indeterminate);
    outcome
}

#[test]
fn cancellation_is_indeterminate_once_a_newer_copy_has_sent_the_payment() {
    for (is_device, has_signed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut model = Model::new(100);
        let (mut newer, backup) = back_up_payment(&mut model, is_device, has_signed);
        let mut expected = CancellationOutcome::Verified;
        while let Some(time) = newer.get_next_timeout() {
            assert_eq!(cancel_after_opening(&mut model, backup.copy_contents()), expected);
            model.now = model.now.max(time);
            let action = newer.poll(model.now).unwrap().action.unwrap();
            let transfer = match &action {
                Action::Submit(signed) => Some(&signed.transfer),
                Action::Propose { proposal, .. } => proposal.transfer.as_deref(),
                _ => None,
            };
            if transfer.is_some_and(|each| each.get_outputs()[0] == build_payment("a", 1).output) {
                expected = CancellationOutcome::Indeterminate;
                model.reachable = 0..1;
                model.perform_action(action.clone());
                model.set_down_count(0);
                assert_eq!(cancel_after_opening(&mut model, backup.copy_contents()), expected);
            }
            newer.handle_result(model.now, model.perform_action(action));
        }
        model.is_pruned = true;
        assert_eq!(cancel_after_opening(&mut model, backup), CancellationOutcome::Indeterminate);
    }
}

#[test]
fn transfers_of_another_device_do_not_prevent_a_cancellation() {
    let mut model = Model::new(100);
    let (_, store) = back_up_payment(&mut model, true, false);
    let mut other = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
    pay_key(&mut model, &mut other, "b").unwrap();
    model.propose_payment(&mut other, &build_payment("c", 1), 0..3);
    assert_eq!(cancel_after_opening(&mut model, store), CancellationOutcome::Verified);
}

#[test]
fn cancellation_that_a_crash_interrupts_stays_indeterminate() {
    let mut model = Model::new(100);
    let (_, store) = back_up_payment(&mut model, false, false);
    let mut machine = model.open_machine(store.clone()).unwrap();
    cancel_keys(&mut machine, &["a"]).unwrap();
    assert!(machine.poll(model.now).unwrap().results.is_empty());
    let repeat = cancel_keys(&mut model.open_machine(store).unwrap(), &["a"]);
    assert!(matches!(repeat, Err(WalletError::Indeterminate(_))));
}

#[test]
#[should_panic(expected = "known issue: a backup without a device number misses a proposal")]
fn known_issue_backup_without_a_device_number_cancels_a_proposed_payment() {
    let mut model = Model::new(100);
    let (mut newer, backup) = back_up_payment(&mut model, false, false);
    newer.set_device(0).unwrap();
    model.propose_payment(&mut newer, &build_payment("a", 1), 0..VALIDATOR_COUNT);
    assert_eq!(
        cancel_after_opening(&mut model, backup),
        CancellationOutcome::Indeterminate,
        "known issue: a backup without a device number misses a proposal"
    );
}
