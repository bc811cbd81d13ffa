//! The wait for a credit that validators have not applied yet.

use std::time::Duration;

use quorumpay_protocol::Amount;
use quorumpay_wallet::*;

use crate::{devices::Machine, model::*};

/// Runs `test` for a wallet with a balance of 100, in each mode.
fn test_both_modes(test: impl Fn(Model, Machine)) {
    for is_owner in [false, true] {
        let model = Model::new(100);
        let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
        if !is_owner {
            machine.require_agreement();
        }
        test(model, machine);
    }
}

/// Runs `machine` until it has `count` results, and returns those.
fn collect_results(model: &mut Model, machine: &mut Machine, count: usize) -> PaymentResults {
    let mut results = Vec::new();
    for _ in 0..100 {
        if results.len() < count {
            results.extend(model.run_actions(machine, 1).unwrap());
        }
    }
    assert_eq!(results.len(), count);
    results
}

#[test]
fn credit_that_is_applied_within_the_timeout_funds_a_payment() {
    for (is_stored, delay_ms) in [(false, 0), (true, 0), (false, 999), (true, 999)] {
        test_both_modes(|mut model, mut machine| {
            let payment = build_payment("a", 500);
            match is_stored {
                true => drop(machine.enqueue(&[payment]).unwrap()),
                false => drop(machine.enqueue_with_deadline(&payment, Duration::MAX).unwrap()),
            }
            while machine.get_next_timeout().unwrap() <= Duration::from_millis(delay_ms) {
                assert!(model.run_actions(&mut machine, 1).unwrap().is_empty());
            }
            model.credit_wallet(1000);
            model.run_machine(&mut machine);
            assert_eq!(model.get_paid_memos(), ["a"]);
        });
    }
}

#[test]
fn queued_payments_share_one_wait_and_a_later_one_gets_its_own() {
    test_both_modes(|mut model, mut machine| {
        let payments = [("a", 500), ("b", 1), ("c", 500), ("d", 500), ("e", 1)];
        machine.enqueue(&payments.map(|(key, units)| build_payment(key, units))).unwrap();
        let results = collect_results(&mut model, &mut machine, 4);
        assert_eq!(results.iter().filter(|(_, result)| result.is_err()).count(), 3);
        assert_eq!(model.now, CREDIT_TIMEOUT);
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["b", "e"]);

        let start_time = model.now;
        machine.enqueue(&[build_payment("f", 500)]).unwrap();
        let (_, result) = collect_results(&mut model, &mut machine, 1).remove(0);
        assert!(matches!(result, Err(WalletError::InsufficientFunds { balance: Amount(98), .. })));
        assert_eq!(model.now, start_time + CREDIT_TIMEOUT);
    });
}

#[test]
fn cancellation_does_not_shorten_the_wait_of_a_later_payment() {
    test_both_modes(|mut model, mut machine| {
        machine.enqueue(&[build_payment("funded", 1)]).unwrap();
        model.run_machine(&mut machine);
        machine.enqueue(&[build_payment("a", 500)]).unwrap();
        model.run_actions(&mut machine, 3).unwrap();
        model.cancel_payments(&mut machine, &["a"]).unwrap();
        model.now += 2 * CREDIT_TIMEOUT;
        let start_time = model.now;
        machine.enqueue(&[build_payment("b", 500)]).unwrap();
        collect_results(&mut model, &mut machine, 2);
        assert_eq!(model.now, start_time + CREDIT_TIMEOUT);
    });
}

#[test]
fn deadline_ends_the_wait_without_a_refusal() {
    test_both_modes(|mut model, mut machine| {
        for key in ["a", "b"] {
            machine.enqueue_with_deadline(&build_payment(key, 500), CREDIT_TIMEOUT / 4).unwrap();
        }
        for (_, result) in collect_results(&mut model, &mut machine, 2) {
            let is_timeout =
                matches!(result, Err(WalletError::NotSent(_) | WalletError::Unavailable(_)));
            assert!(is_timeout, "{result:?}");
        }
        assert_eq!(model.now, CREDIT_TIMEOUT / 4);
    });
}

#[test]
fn funded_payment_with_a_timeout_passes_a_stream_of_unfunded_ones() {
    test_both_modes(|mut model, mut machine| {
        machine.enqueue_with_deadline(&build_payment("funded", 1), 3 * CREDIT_TIMEOUT).unwrap();
        let mut results = Vec::new();
        for index in 0..40 {
            machine.enqueue(&[build_payment(&index.to_string(), 500)]).unwrap();
            results.extend(model.run_actions(&mut machine, 1).unwrap());
        }
        collect_results(&mut model, &mut machine, 41 - results.len());
        assert_eq!(model.get_paid_memos(), ["funded"]);
    });
}

/// Has a quorum lock the transfer of [`Model::credit_wallet`], whose certificate no validator gets.
fn certify_undelivered_credit(model: &mut Model, amount: u64) {
    let transfer = model.cluster.test.sign_transfer(FUNDER, 0, &[(0, amount)]);
    model.cluster.lock_transfers(0..QUORUM, &[transfer]);
}

/// Runs `machine` until `end_time` or its first results, and moves the validators' clocks with the wallet's.
fn run_with_clocks(model: &mut Model, machine: &mut Machine, end_time: Duration) -> PaymentResults {
    let mut results = Vec::new();
    while results.is_empty() {
        let time = machine.get_next_timeout().unwrap_or_default();
        if time > end_time {
            break;
        }
        let elapsed = time.saturating_sub(model.now);
        for index in 0..VALIDATOR_COUNT {
            let node = model.cluster.get_node(index);
            node.advance_clock_to(node.get_time() + elapsed);
        }
        results = model.run_actions(machine, 1).unwrap();
    }
    results
}

#[test]
fn payment_waits_for_a_final_credit_whose_certificate_no_validator_has() {
    test_both_modes(|mut model, mut machine| {
        certify_undelivered_credit(&mut model, 400);
        machine.enqueue(&[build_payment("a", 500)]).unwrap();
        assert!(run_with_clocks(&mut model, &mut machine, Duration::from_secs(15)).is_empty());
        assert_eq!(machine.get_progress().obstacle, Some(RetryReason::LateCredit));
        model.credit_wallet(400);
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["a"]);
    });
}

#[test]
fn late_credit_that_does_not_cover_the_payment_delays_no_refusal() {
    test_both_modes(|mut model, mut machine| {
        certify_undelivered_credit(&mut model, 399);
        machine.enqueue(&[build_payment("a", 500)]).unwrap();
        let (_, result) = run_with_clocks(&mut model, &mut machine, 2 * CREDIT_TIMEOUT).remove(0);
        assert!(matches!(result, Err(WalletError::InsufficientFunds { .. })), "{result:?}");
        assert!(model.now >= CREDIT_TIMEOUT);
    });
}

#[test]
fn credit_that_stays_late_ends_its_payment_without_a_refusal() {
    test_both_modes(|mut model, mut machine| {
        certify_undelivered_credit(&mut model, 400);
        machine.enqueue(&[build_payment("a", 500), build_payment("b", 1)]).unwrap();
        let max_time = LATE_CREDIT_TIMEOUT + CREDIT_TIMEOUT;
        let (_, result) = run_with_clocks(&mut model, &mut machine, max_time).remove(0);
        let is_unsent = matches!(result, Err(WalletError::NotSent(Some(RetryReason::LateCredit))));
        assert!(is_unsent && model.now >= LATE_CREDIT_TIMEOUT, "{result:?}");
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["b"]);
    });
}

#[test]
fn payment_behind_a_late_credit_gets_its_own_proof() {
    test_both_modes(|mut model, mut machine| {
        certify_undelivered_credit(&mut model, 400);
        machine.enqueue(&[build_payment("a", 500), build_payment("b", 501)]).unwrap();
        let mut results = Vec::new();
        while results.len() < 2 {
            results.extend(run_with_clocks(&mut model, &mut machine, Duration::MAX));
        }
        assert!(matches!(results[1].1, Err(WalletError::InsufficientFunds { .. })), "{results:?}");
    });
}

#[test]
fn one_proof_refuses_a_descending_backlog_beside_a_small_late_credit() {
    test_both_modes(|mut model, mut machine| {
        certify_undelivered_credit(&mut model, 1);
        let payments = (1000..1200).rev().map(|amount| build_payment(&amount.to_string(), amount));
        machine.enqueue(&Vec::from_iter(payments)).unwrap();
        let results = run_with_clocks(&mut model, &mut machine, 2 * CREDIT_TIMEOUT);
        let refusals = results
            .iter()
            .filter(|(_, result)| matches!(result, Err(WalletError::InsufficientFunds { .. })));
        assert_eq!(refusals.count(), 200);
    });
}

#[test]
fn outage_does_not_use_up_the_wait_for_a_late_credit() {
    test_both_modes(|mut model, mut machine| {
        certify_undelivered_credit(&mut model, 400);
        machine.enqueue(&[build_payment("a", 500)]).unwrap();
        for (reachable, seconds) in [(0..QUORUM, 2), (0..1, 60), (0..QUORUM, 75)] {
            model.reachable = reachable;
            let results = run_with_clocks(&mut model, &mut machine, Duration::from_secs(seconds));
            assert!(results.is_empty(), "{results:?}");
        }
        model.credit_wallet(400);
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["a"]);
    });
}

#[test]
fn deadline_before_a_late_credit_is_no_refusal() {
    test_both_modes(|mut model, mut machine| {
        certify_undelivered_credit(&mut model, 400);
        machine.enqueue_with_deadline(&build_payment("a", 500), 3 * CREDIT_TIMEOUT).unwrap();
        let (_, result) = run_with_clocks(&mut model, &mut machine, Duration::MAX).remove(0);
        let is_timeout =
            matches!(result, Err(WalletError::Unavailable(Some(RetryReason::LateCredit))));
        assert!(is_timeout, "{result:?}");
    });
}

#[test]
fn proven_bound_ends_the_wait_without_another_read() {
    test_both_modes(|mut model, mut machine| {
        machine.enqueue(&[build_payment("a", 500)]).unwrap();
        loop {
            model.now = model.now.max(machine.get_next_timeout().unwrap());
            let action = machine.poll(model.now).unwrap().action.unwrap();
            let is_last = matches!(&action, Action::Preflight(each) if each.has_max_balance());
            machine.handle_result(model.now, model.perform_action(action));
            if is_last {
                break;
            }
        }
        assert_eq!(machine.poll(model.now).unwrap().results.len(), 1);
    });
}

#[test]
fn deadline_during_the_proof_of_a_bound_is_no_refusal() {
    test_both_modes(|mut model, mut machine| {
        let deadline = 8 * CREDIT_TIMEOUT;
        machine.enqueue_with_deadline(&build_payment("a", 500), deadline).unwrap();
        loop {
            model.now = model.now.max(machine.get_next_timeout().unwrap());
            let action = machine.poll(model.now).unwrap().action.unwrap();
            if matches!(&action, Action::Preflight(each) if each.has_max_balance()) {
                break;
            }
            machine.handle_result(model.now, model.perform_action(action));
        }
        let (_, result) = machine.poll(deadline).unwrap().results.remove(0);
        let is_timeout =
            matches!(result, Err(WalletError::NotSent(_) | WalletError::Unavailable(_)));
        assert!(is_timeout, "{result:?}");
    });
}
