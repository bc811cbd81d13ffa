//! Payments with a deadline.

use std::time::Duration;

use quorumpay_client::Failure;
use quorumpay_wallet::*;

use crate::{model::*, payments::open_wallet};

const DEADLINE: Duration = Duration::from_secs(1);

#[test]
fn later_credit_funds_no_payment_that_timed_out_or_crashed_unsigned() {
    for is_crash in [false, true] {
        let (mut model, store, mut machine) = open_wallet(100);
        model.set_down_count(VALIDATOR_COUNT);
        machine.enqueue_with_deadline(&build_payment("a", 500), DEADLINE).unwrap();
        if is_crash {
            model.run_actions(&mut machine, 1).unwrap();
            machine = model.open_machine(store).unwrap();
        } else {
            let results = model.run_machine(&mut machine);
            let [(_, Err(WalletError::Unavailable(cause)))] = &results[..] else {
                panic!("{results:?}")
            };
            assert_eq!(*cause, Some(RetryReason::UnansweredPreflight(Failure::NoQuorum)));
        }
        model.set_down_count(0);
        model.credit_wallet(1000);
        machine.enqueue(&[build_payment("a", 3)]).unwrap();
        model.run_machine(&mut machine);
        assert_eq!(model.cluster.read_account(0, 0).balance.0, 1097);
    }
}

#[test]
fn signed_and_enqueued_payments_never_expire() {
    let (mut model, store, mut machine) = open_wallet(100);
    model.run_machine(&mut machine);
    let keys = ["signed", "enqueued before", "enqueued after"];
    let payments = keys.map(|key| build_payment(key, 1));
    machine.enqueue_with_deadline(&payments[0], DEADLINE).unwrap();
    model.sign_payments(&mut machine, &[]);
    model.set_down_count(VALIDATOR_COUNT);
    machine.enqueue(&payments[1..2]).unwrap();
    for payment in &payments {
        machine.enqueue_with_deadline(payment, DEADLINE).unwrap();
    }
    let conflict = machine.enqueue(&[build_payment(keys[2], 2)]);
    assert!(matches!(conflict, Err(WalletError::KeyConflict(_))));
    machine.enqueue(&payments[2..]).unwrap();
    assert!(model.run_machine(&mut machine).is_empty() && model.now > DEADLINE);

    model.set_down_count(0);
    model.run_machine(&mut model.open_machine(store).unwrap());
    assert_eq!(model.get_paid_memos(), keys);
}

#[test]
fn deadline_passes_while_an_action_is_in_flight() {
    let (mut model, _, mut machine) = open_wallet(100);
    for deadline in [2 * DEADLINE, DEADLINE] {
        machine.enqueue_with_deadline(&build_payment("a", 1), deadline).unwrap();
    }
    let state_query = machine.poll(model.now).unwrap().action.unwrap();
    assert_eq!(machine.get_next_timeout(), Some(DEADLINE));
    model.now = DEADLINE;
    machine.handle_result(DEADLINE, model.perform_action(state_query));
    assert!(matches!(model.run_machine(&mut machine)[..], [(_, Err(WalletError::Unavailable(_)))]));
    assert!(model.sent.is_empty());
}

#[test]
fn only_queued_payment_names_the_unconfirmed_restore_at_its_deadline() {
    let mut model = Model::new(100);
    let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    model.set_down_count(1);
    machine.request_restore(RestorePolicy::AllValidators);
    machine.enqueue_with_deadline(&build_payment("a", 1), Duration::from_secs(60)).unwrap();
    let results = model.run_machine(&mut machine);
    assert!(
        matches!(
            results[..],
            [(_, Err(WalletError::Unavailable(Some(RetryReason::NeedsRestore))))]
        ),
        "{results:?}"
    );
}

#[test]
fn cancellation_finds_a_lock_that_only_a_validator_beyond_the_first_quorum_holds() {
    for is_preflight_in_flight in [false, true] {
        let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut backup = model.open_default(store.copy_contents());
        let payments = [build_payment("a", 1)];
        let signed = model.sign_payments(&mut model.open_default(store), &payments);
        model.cluster.lock_transfers(QUORUM..QUORUM + 1, &[signed]);
        // A preflight waits for no validator beyond a quorum.
        let perform_action = |model: &mut Model, action| {
            let is_preflight = matches!(action, Action::Preflight(_));
            model.reachable = 0..if is_preflight { QUORUM } else { VALIDATOR_COUNT };
            model.perform_action(action)
        };
        backup.enqueue(&payments).unwrap();
        backup.commit_changes().unwrap();
        if is_preflight_in_flight {
            let action = backup.poll(model.now).unwrap().action.unwrap();
            assert!(matches!(action, Action::Preflight(_)));
            backup.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
            backup.handle_result(model.now, perform_action(&mut model, action));
        }
        backup.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
        while let Some(action) = backup.poll_copy_check(model.now).unwrap() {
            backup.handle_result(model.now, perform_action(&mut model, action));
        }
        let result = backup.cancel_payments(&["a".parse().unwrap()]);
        assert!(
            matches!(result, Err(WalletError::Indeterminate(_))),
            "is_preflight_in_flight = {is_preflight_in_flight}: {result:?}"
        );
    }
}

#[test]
fn expiry_in_the_poll_after_a_preflight_finds_a_lock_beyond_the_first_quorum() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let payments = [build_payment("a", 1)];
    let mut backup = model.open_default(store.copy_contents());
    let signed = model.sign_payments(&mut model.open_default(store), &payments);
    model.cluster.lock_transfers(QUORUM..QUORUM + 1, &[signed]);
    let [payment] = payments;
    backup.enqueue_requests(&[PaymentRequest { payment, expires_at: Some(DEADLINE) }]).unwrap();
    let action = backup.poll(model.now).unwrap().action.unwrap();
    assert!(matches!(action, Action::Preflight(_)));
    model.reachable = 0..QUORUM;
    let result = model.perform_action(action);
    model.set_down_count(0);
    // A suspended process gets the result and the expiry time in one step.
    model.now = DEADLINE;
    backup.handle_result(model.now, result);
    let results = model.run_machine(&mut backup);
    assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_)))]), "{results:?}");
}
