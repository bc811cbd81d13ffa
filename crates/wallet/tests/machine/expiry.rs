//! Payments with an expiry time, and the cancellation of signed ones.

use std::{cell::Cell, future::poll_fn, ops::Range, task::Poll, time::Duration};

use futures::FutureExt;
use quorumpay_client::{ExpiryOutcome, Failure};
use quorumpay_protocol::{
    Certificate, SignedTransfer, count_leaves,
    expiry::ExpiryBatch,
    message::{Request, Response},
};
use quorumpay_testkit::build_vote_request;
use quorumpay_wallet::*;

use crate::model::*;

const EXPIRY: Duration = Duration::from_secs(600);

fn build_expiring(key: &str) -> PaymentRequest {
    PaymentRequest { payment: build_payment(key, 1), expires_at: Some(EXPIRY) }
}

fn open_device(model: &Model, number: u8) -> (MemoryStore, WalletMachine<MemoryStore>) {
    let store = create_store(KeyOrigin::Generated);
    let mut machine = model.open_machine(store.clone()).unwrap();
    machine.set_device(number).unwrap();
    (store, machine)
}

/// Has `machine` sign `requests`, which `validators` lock, and advances the time to their expiry.
fn sign_and_expire(
    model: &mut Model,
    machine: &mut WalletMachine<MemoryStore>,
    requests: &[PaymentRequest],
    validators: Range<usize>,
) -> SignedTransfer {
    machine.enqueue_requests(requests).unwrap();
    let signed = model.sign_payments(machine, &[]);
    for index in validators {
        model.cluster.send_intercepted_request(index, build_vote_request(vec![signed.clone()]));
    }
    model.now = EXPIRY;
    signed
}

/// Returns the proof of the first result, which must be the expiry of `key`.
fn expect_expiry(results: &PaymentResults, key: &str) -> Option<Certificate> {
    match results.first() {
        Some((_, Err(WalletError::Expired(expiry)))) if expiry.key.as_str() == key => {
            expiry.certificate.as_deref().cloned()
        }
        _ => panic!("expected the expiry of {key:?}, got {results:?}"),
    }
}

/// Runs `machine` until it sends a decision, which is lost.
fn run_until_decision(model: &mut Model, machine: &mut WalletMachine<MemoryStore>) -> ExpiryStep {
    for _ in 0..20 {
        model.now = model.now.max(machine.get_next_timeout().unwrap());
        match machine.poll(model.now).unwrap().action.unwrap() {
            Action::SubmitExpiry(step @ ExpiryStep::Decide(_)) => {
                machine.handle_result(
                    model.now,
                    ActionResult::SubmitExpiry(Err(Failure::Unreachable)),
                );
                return step;
            }
            action => machine.handle_result(model.now, model.perform_action(action)),
        }
    }
    panic!("the wallet has sent no decision")
}

#[test]
fn unsigned_payment_expires_after_a_restart_and_keeps_its_key() {
    let mut model = Model::new(100);
    let (store, mut machine) = open_device(&model, 1);
    let requests =
        [build_payment("a", 1).into(), build_expiring("b"), build_payment("c", 1).into()];
    machine.enqueue_requests(&requests).unwrap();
    machine
        .enqueue_requests(&[PaymentRequest { expires_at: Some(2 * EXPIRY), ..build_expiring("b") }])
        .unwrap();
    machine.commit_changes().unwrap();

    let mut machine = model.open_machine(store.clone()).unwrap();
    assert_eq!(machine.list_unfinished()[1].expires_at, Some(EXPIRY));
    machine.set_unix_time(model.now, EXPIRY);
    assert_eq!(expect_expiry(&model.run_machine(&mut machine), "b"), None);
    assert_eq!(model.get_paid_memos(), ["a", "c"]);

    let mut machine = model.open_machine(store).unwrap();
    assert!(matches!(machine.list_failed()[0].to_error(), WalletError::Expired(_)));
    let statuses = machine.enqueue(&[build_payment("b", 1)]).unwrap();
    assert!(matches!(statuses[..], [PaymentStatus::Expired(_)]), "{statuses:?}");
    assert!(matches!(machine.enqueue(&[build_payment("b", 2)]), Err(WalletError::KeyConflict(_))));
    assert_eq!(machine.list_unfinished(), []);
}

#[test]
fn checked_wallet_stops_an_unsigned_payment_in_time_and_reports_it_after_a_read() {
    let mut model = Model::new(100);
    let (_, mut machine) = open_device(&model, 1);
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    model.run_machine(&mut machine);
    machine.enqueue_requests(&[build_expiring("b")]).unwrap();
    let earlier_result = model.perform_action(machine.poll(model.now).unwrap().action.unwrap());
    machine.set_unix_time(model.now, EXPIRY - Duration::from_secs(3));
    assert_eq!(machine.get_next_timeout(), Some(model.now + Duration::from_secs(3)));
    model.now += Duration::from_secs(3);
    assert!(machine.poll(model.now).unwrap().results.is_empty());
    assert!(machine.is_cancelling(&"b".parse().unwrap()));
    machine.handle_result(model.now, earlier_result);
    assert!(model.run_actions(&mut machine, 1).unwrap().is_empty());
    expect_expiry(&model.run_machine(&mut machine), "b");
}

#[test]
fn backup_does_not_report_the_expiry_of_a_payment_that_its_newer_copy_has_made() {
    for is_signed in [false, true] {
        let mut model = Model::new(100);
        let (store, mut machine) = open_device(&model, 1);
        machine.enqueue_requests(&[build_expiring("a"), build_expiring("b")]).unwrap();
        machine.commit_changes().unwrap();
        if is_signed {
            model.sign_payments(&mut machine, &[]);
        }
        let backup = store.copy_contents();
        machine.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["b"]);

        model.now = EXPIRY;
        let results = model.run_machine(&mut model.open_machine(backup).unwrap());
        let is_unknown = |(_, result): &_| matches!(result, &Err(WalletError::Indeterminate(_)));
        assert!(results.len() == 2 && results.iter().all(is_unknown), "{results:?}");
    }
}

#[test]
fn signed_payment_expires_with_a_proof_and_the_others_move_to_the_next_slot() {
    for (is_owner, lock_count) in [(false, 0), (true, 0), (false, 2)] {
        let mut model = Model::new(100);
        let (store, mut machine) = open_device(&model, 1);
        if !is_owner {
            machine.require_agreement();
        }
        let requests = [build_payment("a", 1).into(), build_expiring("b")];
        let signed = sign_and_expire(&mut model, &mut machine, &requests, 0..lock_count);
        let results = model.run_machine(&mut machine);
        let proof = expect_expiry(&results, "b").unwrap();
        assert!(proof.transfer.is_cancellation() && proof.verify(machine.get_network()).is_ok());
        assert_eq!(proof.transfer.get_slot(), signed.transfer.get_slot());
        assert_eq!((model.get_paid_memos(), model.sent.keys().collect()), (vec!["a"], vec![&1]));
        assert_eq!(model.cluster.read_account(0, 0).balance.0, 99);

        let machine = model.open_machine(store).unwrap();
        let expected = Expiry { key: "b".parse().unwrap(), certificate: Some(proof.into()) };
        let statuses = machine.read_statuses(&[build_payment("b", 1)]).unwrap();
        assert_eq!(statuses, [PaymentStatus::Expired(expected.clone())]);
        assert!(
            matches!(machine.list_failed()[0].to_error(), WalletError::Expired(each) if each == expected)
        );
    }
}

#[test]
fn payment_is_confirmed_if_too_few_validators_can_accept_its_revocation() {
    for (lock_count, down_count) in [(3, 0), (1, 2)] {
        let mut model = Model::new(100);
        let (_, mut machine) = open_device(&model, 1);
        let signed =
            sign_and_expire(&mut model, &mut machine, &[build_expiring("a")], 0..lock_count);
        model.set_down_count(down_count);
        let results = model.run_machine(&mut machine);
        let [(_, Ok(Receipt { certificate, .. }))] = &results[..] else { panic!("{results:?}") };
        assert_eq!(certificate.transfer, signed.transfer);
        assert_ne!(count_leaves(certificate.proof.leaf_count), certificate.proof.leaf_count);
        assert!(model.sent.is_empty());
    }
}

#[test]
fn false_refusal_of_the_revocation_confirms_nothing() {
    let mut model = Model::new(100);
    let (_, mut machine) = open_device(&model, 1);
    sign_and_expire(&mut model, &mut machine, &[build_expiring("a")], 0..1);
    assert!(matches!(machine.poll(model.now).unwrap().action, Some(Action::SubmitExpiry(_))));
    machine.handle_result(model.now, ActionResult::SubmitExpiry(Ok(ExpiryOutcome::Refused)));
    assert!(expect_expiry(&model.run_machine(&mut machine), "a").is_some());
}

#[test]
fn expiry_replaces_the_submission_in_flight_and_no_restart_resends_it() {
    for restart_index in 0..5 {
        let mut model = Model::new(100);
        let (store, mut machine) = open_device(&model, 1);
        machine.enqueue_requests(&[build_expiring("a")]).unwrap();
        model.run_until_submission(&mut machine);
        let action = machine.poll(EXPIRY).unwrap().action.unwrap();
        assert!(matches!(action, Action::SubmitExpiry(ExpiryStep::Revoke(_))), "{action:?}");
        machine.handle_result(model.now, ActionResult::SubmitExpiry(Err(Failure::Unreachable)));
        model.run_actions(&mut machine, restart_index).unwrap();
        // The clock of the next process is before the expiry.
        let results = model.run_machine(&mut model.open_machine(store).unwrap());
        assert!(expect_expiry(&results, "a").is_some() && model.sent.is_empty());
    }
}

#[test]
fn other_device_finishes_a_revocation_with_the_decision_that_is_chosen() {
    // The first store cancels although the second sees a lock, or confirms although the second could cancel.
    for is_cancelled in [true, false] {
        let mut model = Model::new(100);
        let ((_, mut first), (_, mut second)) = (open_device(&model, 1), open_device(&model, 2));
        let lock_count = usize::from(!is_cancelled);
        let signed = sign_and_expire(&mut model, &mut first, &[build_expiring("a")], 0..lock_count);
        model.set_down_count(2);
        let decision = run_until_decision(&mut model, &mut first);
        model.reachable = if is_cancelled { 2..VALIDATOR_COUNT } else { 1..VALIDATOR_COUNT };
        if is_cancelled {
            model.cluster.send_intercepted_request(6, build_vote_request(vec![signed]));
        }
        second.enqueue(&[build_payment("b", 1)]).unwrap();
        assert_eq!(run_until_decision(&mut model, &mut second), decision);
        model.set_down_count(0);
        assert!(matches!(model.run_machine(&mut second)[..], [(_, Ok(_))]));
        let results = model.run_machine(&mut first);
        match is_cancelled {
            true => {
                assert!(expect_expiry(&results, "a").is_some() && model.get_paid_memos() == ["b"])
            }
            false => assert!(results[0].1.is_ok() && model.get_paid_memos() == ["a", "b"]),
        }
    }
}

#[test]
fn proposed_payment_expires_and_no_other_device_completes_it() {
    let mut model = Model::new(100);
    let ((_, mut first), (_, mut second)) = (open_device(&model, 1), open_device(&model, 2));
    model.propose_payment(&mut first, &build_payment("a", 1), 0..VALIDATOR_COUNT);
    first.enqueue_requests(&[build_expiring("a")]).unwrap();
    model.now = EXPIRY;
    assert!(expect_expiry(&model.run_machine(&mut first), "a").is_some());
    second.enqueue(&[build_payment("b", 1)]).unwrap();
    model.run_machine(&mut second);
    assert_eq!(model.get_paid_memos(), ["b"]);
}

#[test]
fn cancellation_of_a_signed_payment_frees_its_key_unless_it_is_confirmed() {
    for lock_count in [0, 3] {
        let mut model = Model::new(100);
        let (_, mut machine) = open_device(&model, 1);
        sign_and_expire(&mut model, &mut machine, &[build_payment("a", 1).into()], 0..lock_count);
        let keys = ["a".parse().unwrap()];
        assert!(matches!(
            machine.cancel_payments(&keys),
            Err(WalletError::CancellationUnconfirmed(_))
        ));
        assert!(machine.is_cancellation_running(&keys));
        let results = model.run_machine(&mut machine);
        assert!(!machine.is_cancellation_running(&keys));
        match (&results[..], machine.cancel_payments(&keys), lock_count) {
            ([(_, Err(WalletError::Cancelled(_)))], Ok(()), 0) => {
                assert_eq!(
                    machine.enqueue(&[build_payment("a", 2)]).unwrap(),
                    [PaymentStatus::Absent]
                );
            }
            ([(_, Ok(_))], Err(WalletError::AlreadySigned(_)), 3) => {}
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn call_stops_waiting_for_a_revocation_without_a_quorum() {
    let mut model = Model::new(100);
    let (_, mut machine) = open_device(&model, 1);
    model.sign_payments(&mut machine, &[build_payment("a", 1)]);
    model.set_down_count(3);
    let keys = ["a".parse().unwrap()];
    machine.prepare_cancellation(&keys).unwrap();
    assert!(model.run_machine(&mut machine).is_empty() && !machine.is_cancellation_running(&keys));
    model.set_down_count(0);
    assert!(matches!(model.run_machine(&mut machine)[..], [(_, Err(WalletError::Cancelled(_)))]));
}

#[test]
fn payment_is_confirmed_although_recovered_validators_withhold_its_account() {
    let mut model = Model::new(100);
    let (_, mut machine) = open_device(&model, 1);
    sign_and_expire(&mut model, &mut machine, &[build_expiring("a")], 0..1);
    model.set_down_count(2);
    model.run_actions(&mut machine, 1).unwrap();
    // Each inherits the lock and the revocation, so only f validators sign a read.
    (2..QUORUM).for_each(|index| model.cluster.replace_disks(index, &[]));
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[..], [(_, Ok(_))]), "{results:?}");
}

#[test]
fn other_stores_close_the_revoked_slot_of_a_lost_device_after_recoveries() {
    for (transfer_count, is_restore) in [(1, false), (1, true), (40, false), (40, true)] {
        let mut model = Model::new(100);
        let (_, mut other) = open_device(&model, 2);
        model.run_machine(&mut other);
        let (_, mut lost) = open_device(&model, 1);
        for index in 0..transfer_count {
            lost.enqueue(&[build_payment(&index.to_string(), 1)]).unwrap();
            model.run_machine(&mut lost);
        }
        sign_and_expire(&mut model, &mut lost, &[build_expiring("a")], 0..1);
        model.run_actions(&mut lost, 1).unwrap();
        let records =
            Vec::from_iter(model.certified.values().map(|each| each.to_record().unwrap()));
        // The holder of the lock is last, so every validator inherits it.
        (0..VALIDATOR_COUNT).rev().for_each(|index| model.cluster.replace_disks(index, &records));
        if is_restore {
            other = model.open_machine(create_store(KeyOrigin::Imported)).unwrap();
            other.request_restore(RestorePolicy::AllValidators);
            // That is fewer than one for each transfer.
            model.run_actions(&mut other, 30).unwrap();
            assert_eq!(other.get_progress().restore, RestoreState::NotNeeded);
            other.accept_missing_history();
        }
        other.enqueue(&[build_payment("next", 1)]).unwrap();
        model.run_actions(&mut other, 50).unwrap();
        // Validators with a lock refuse the revocation, so the slot ends with a confirmation.
        let paid = &model.get_paid_memos()[transfer_count..];
        assert_eq!(paid, ["a", "next"], "{transfer_count} {is_restore}");
    }
}

#[test]
fn backup_makes_no_payment_that_expired_early_before_a_reopening() {
    let mut model = Model::new(100);
    let (store, mut machine) = open_device(&model, 1);
    sign_and_expire(&mut model, &mut machine, &[build_expiring("first")], 0..0);
    machine.enqueue(&[build_payment("unlimited", 1)]).unwrap();
    while model.certified.is_empty() {
        model.run_actions(&mut machine, 1).unwrap();
    }
    let expires_at = Some(model.now + Duration::from_millis(50));
    machine.enqueue_requests(&[PaymentRequest { expires_at, ..build_expiring("a") }]).unwrap();
    machine.commit_changes().unwrap();
    let backup = store.copy_contents();
    machine.poll(model.now).unwrap();

    let mut machine = model.open_machine(store).unwrap();
    let is_expired = |(key, result): &(IdempotencyKey, Result<Receipt, WalletError>)| {
        key.as_str() == "a" && matches!(result, Err(WalletError::Expired(_)))
    };
    // The action that accompanies the report is lost with the device.
    for action_count in 0.. {
        let effects = machine.poll(model.now).unwrap();
        if effects.results.iter().any(is_expired) {
            break;
        }
        assert!(action_count < 20, "the payment has not expired");
        machine.handle_result(model.now, model.perform_action(effects.action.unwrap()));
    }
    model.run_machine(&mut model.open_machine(backup).unwrap());
    assert!(!model.get_paid_memos().contains(&"a"));
}

#[test]
fn backup_makes_no_payment_that_got_an_expiry_time_before_a_reopening() {
    let mut model = Model::new(100);
    let (store, mut machine) = open_device(&model, 1);
    model.run_machine(&mut machine);
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    machine.commit_changes().unwrap();
    let backup = store.copy_contents();
    machine.enqueue_requests(&[build_expiring("a")]).unwrap();
    machine.commit_changes().unwrap();
    model.now = EXPIRY;
    let results = model.run_machine(&mut model.open_machine(store).unwrap());
    assert!(matches!(results[..], [(_, Err(WalletError::Expired(_)))]), "{results:?}");
    model.run_machine(&mut model.open_machine(backup).unwrap());
    assert!(model.get_paid_memos().is_empty());
}

#[test]
fn each_action_that_can_complete_a_transfer_has_its_earliest_expiry_time() {
    let mut model = Model::new(100).with_agreement();
    let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    let later = PaymentRequest { expires_at: Some(2 * EXPIRY), ..build_expiring("a") };
    machine.enqueue_requests(&[later, build_expiring("b")]).unwrap();
    loop {
        let action = machine.poll(model.now).unwrap().action.unwrap();
        match &action {
            Action::Submit(_, expires_at) => break assert_eq!(*expires_at, Some(EXPIRY)),
            Action::Propose { proposal, expires_at, .. } if proposal.transfer.is_some() => {
                assert_eq!(*expires_at, Some(EXPIRY));
            }
            _ => {}
        }
        machine.handle_result(model.now, model.perform_action(action));
    }
    let earlier = PaymentRequest { expires_at: Some(EXPIRY / 2), ..build_expiring("a") };
    machine.enqueue_requests(&[earlier]).unwrap();
    let action = machine.poll(model.now).unwrap().action.unwrap();
    assert_eq!(action.get_expiry(), Some(EXPIRY / 2));

    model.now = EXPIRY / 2;
    machine.handle_result(model.now, ActionResult::Expired);
    expect_expiry(&model.run_machine(&mut machine), "a").unwrap();
    assert_eq!((model.get_paid_memos(), machine.get_route_failure_count()), (vec!["b"], 0));
}

#[test]
fn action_is_not_polled_again_after_its_expiry_time() {
    let (unix_time, poll_count) = (Cell::new(Duration::ZERO), Cell::new(0));
    let requests = poll_fn(|_| {
        poll_count.update(|count| count + 1);
        Poll::Pending
    });
    let mut action = Box::pin(run_until_expiry(Some(EXPIRY), || unix_time.get(), requests));
    assert!(action.as_mut().now_or_never().is_none());
    unix_time.set(EXPIRY);
    assert!(matches!(action.now_or_never(), Some(ActionResult::Expired)));
    assert_eq!(poll_count.get(), 1);
}

#[test]
fn repeat_of_a_failed_payment_expires_at_its_original_time() {
    let (mut model, store) = (Model::new(0), create_store(KeyOrigin::Generated));
    let mut machine = model.open_default(store.clone());
    machine.enqueue_requests(&[build_expiring("a")]).unwrap();
    model.run_machine(&mut machine);
    model.credit_wallet(10);
    model.now = EXPIRY;
    let mut machine = model.open_default(store);
    let failed = machine.list_failed().remove(0);
    assert!(matches!(failed.to_error(), WalletError::InsufficientFunds { .. }));
    machine.enqueue_requests(&[failed.into()]).unwrap();
    expect_expiry(&model.run_machine(&mut machine), "a");
}

#[test]
fn transfer_of_another_device_is_no_proof_of_an_expiry() {
    let mut model = Model::new(100);
    let ((store, mut first), (_, mut second)) = (open_device(&model, 1), open_device(&model, 2));
    first.enqueue_requests(&[build_expiring("a")]).unwrap();
    model.propose_payment(&mut first, &build_payment("a", 1), 0..0);
    second.enqueue(&[build_payment("salary", 1)]).unwrap();
    model.run_machine(&mut second);
    model.now = EXPIRY;
    assert_eq!(expect_expiry(&model.run_machine(&mut first), "a"), None);
    let statuses = model.open_default(store).read_statuses(&[build_payment("a", 1)]).unwrap();
    assert!(matches!(statuses[..], [PaymentStatus::Expired(Expiry { certificate: None, .. })]));
}

#[test]
fn revocation_is_not_signed_while_the_transfer_may_be_final() {
    let mut model = Model::new(100);
    let (_, mut machine) = open_device(&model, 1);
    let signed = sign_and_expire(&mut model, &mut machine, &[build_expiring("a")], 0..QUORUM);
    let ExpiryStep::Decide(decision) = run_until_decision(&mut model, &mut machine) else {
        panic!()
    };
    assert!(!decision.is_cancellation());
    let reinstatement = ExpiryBatch::from(model.cluster.test.build_reinstatement(0, &signed));
    for index in 0..VALIDATOR_COUNT {
        let request = Request::ExpiryVote(reinstatement.clone().into());
        let response = model.cluster.send_intercepted_request(index, request);
        assert!(matches!(response, Some(Response::Vote(reply)) if reply.reasons.is_empty()));
    }
}

#[test]
fn expiry_margin_ends_with_the_poll_that_empties_the_queue() {
    let mut model = Model::new(100);
    let (_, mut machine) = open_device(&model, 1);
    model.run_machine(&mut machine);
    sign_and_expire(&mut model, &mut machine, &[build_expiring("a")], 0..1);
    // The last poll is the one that empties the queue.
    let results = (0..20)
        .map(|_| model.run_actions(&mut machine, 1).unwrap())
        .find(|results| !results.is_empty());
    expect_expiry(&results.unwrap(), "a");
    assert_eq!(machine.get_progress().unfinished_count, 0);

    // The lifetime is below the minimum margin, and the model's actions take no time.
    let expires_at = Some(model.now + Duration::from_millis(50));
    let requests = [("b", expires_at), ("c", None)]
        .map(|(key, expires_at)| PaymentRequest { payment: build_payment(key, 1), expires_at });
    machine.enqueue_requests(&requests).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["b", "c"]);
}

#[test]
fn third_cancellation_in_a_row_waits_for_the_submission_unless_that_fails_or_expires() {
    let failure = ActionResult::Submit(quorumpay_client::Outcome::Overloaded);
    for result in [Some(failure), None] {
        let mut model = Model::new(100);
        let (_, mut machine) = open_device(&model, 1);
        let expires_at = Duration::from_secs(600);
        let requests = ["a", "b", "c", "d"].map(|key| PaymentRequest {
            payment: build_payment(key, 1),
            expires_at: (key == "c").then_some(expires_at),
        });
        machine.enqueue_requests(&requests).unwrap();
        for key in ["a", "b", "c"] {
            model.run_until_submission(&mut machine);
            machine.prepare_cancellation(&[key.parse().unwrap()]).unwrap();
            let action = machine.poll(model.now).unwrap().action;
            assert_eq!(action.is_none(), key == "c");
            if let Some(action) = action {
                machine.handle_result(model.now, model.perform_action(action));
            }
        }
        assert_eq!(machine.get_next_timeout(), Some(expires_at));
        if let Some(result) = result {
            machine.handle_result(model.now, result);
        }
        model.run_actions(&mut machine, 40).unwrap();
        assert_eq!(model.get_paid_memos(), ["d"]);
    }
}
