//! The requests of ordinary payments, and what a preflight that proves too little leads to.

use std::time::Duration;

use quorumpay_client::{Failure, Outcome};
use quorumpay_protocol::{
    Amount,
    preflight::{Predicate, Preflight},
    testing::TestNetwork,
};
use quorumpay_testkit::byzantine::PreflightMutation;
use quorumpay_wallet::*;

use crate::{
    model::*,
    openings::{build_payment_to, open_wallet},
};

fn get_name(action: &Action) -> &'static str {
    match action {
        Action::Preflight(_) => "preflight",
        Action::QueryState(_) => "query",
        Action::Propose { .. } => "propose",
        Action::Submit(..) => "submit",
        Action::SubmitExpiry(_) => "expiry",
        Action::Deliver { .. } => "deliver",
        Action::Sign(_) | Action::FetchCertificates(_) => "other",
    }
}

/// Returns the names of the actions up to the first result, or until `machine` is idle. `intercept` may replace
/// the result of each.
fn trace_with(
    model: &mut Model,
    machine: &mut WalletMachine<MemoryStore>,
    mut intercept: impl FnMut(&mut Model, &Action) -> Option<ActionResult>,
) -> Vec<&'static str> {
    let mut names = Vec::new();
    while let Some(time) = machine.get_next_timeout() {
        model.now = model.now.max(time);
        let effects = machine.poll(model.now).unwrap();
        if let Some(action) = effects.action {
            names.push(get_name(&action));
            let result = intercept(model, &action).unwrap_or_else(|| model.perform_action(action));
            machine.handle_result(model.now, result);
        }
        assert!(names.len() < 20, "{names:?}");
        if machine.get_progress().unfinished_count == 0 && !names.is_empty() {
            break;
        }
    }
    names
}

pub fn trace_payment(
    model: &mut Model,
    machine: &mut WalletMachine<MemoryStore>,
    payment: Payment,
) -> Vec<&'static str> {
    machine.enqueue(&[payment]).unwrap();
    trace_with(model, machine, |_, _| None)
}

#[test]
fn expiry_of_a_reopened_owner_needs_no_state_query_even_after_failures() {
    let (mut model, _, mut machine) = open_wallet(100);
    let request = PaymentRequest { payment: build_payment("a", 1), expires_at: Some(model.now) };
    machine.enqueue_requests(&[request]).unwrap();
    let mut failures = vec![Failure::Overloaded, Failure::NoQuorum];
    let names = trace_with(&mut model, &mut machine, |_, action| {
        let failure = failures.pop_if(|_| matches!(action, Action::SubmitExpiry(_)))?;
        Some(ActionResult::SubmitExpiry(Err(failure)))
    });
    let expected =
        ["preflight", "expiry", "expiry", "expiry", "expiry", "propose", "propose", "expiry"];
    assert_eq!(names[..expected.len()], expected);
    assert!(matches!(machine.list_failed()[0].to_error(), WalletError::Expired(_)));
    assert!(model.certified[&0].transfer.is_cancellation());
}

#[test]
fn owner_needs_a_preflight_only_for_what_it_has_not_proven() {
    let (mut model, store, mut machine) = open_wallet(100);
    let (one_request, two_requests) = (vec!["submit"], vec!["preflight", "submit"]);
    for (key, recipient, expected) in [
        ("a", 1, &two_requests),
        ("b", 1, &one_request),
        ("c", 10, &two_requests),
        ("d", 10, &one_request),
    ] {
        assert_eq!(
            &trace_payment(&mut model, &mut machine, build_payment_to(recipient, key, 1)),
            expected,
            "{key}"
        );
    }
    // The preflight also proves the delivery of the last certificate.
    machine.commit_changes().unwrap();
    let mut machine = model.open_default(store);
    assert_eq!(machine.get_progress().undelivered_count, 1);
    assert_eq!(trace_payment(&mut model, &mut machine, build_payment_to(11, "e", 1)), two_requests);
    assert_eq!(machine.get_progress().proven_balance, Amount(75));
}

#[test]
fn device_needs_one_preflight_for_each_transfer() {
    let (mut model, _, mut machine) = open_wallet(100);
    machine.require_agreement();
    for (key, recipient) in [("a", 10), ("b", 10), ("c", 1)] {
        let names = trace_payment(&mut model, &mut machine, build_payment_to(recipient, key, 1));
        assert_eq!(names, ["preflight", "propose", "propose", "submit"], "{key}");
    }
}

#[test]
fn payment_from_a_new_credit_needs_one_preflight() {
    let mut model = Model::new(10);
    let mut machine = model.open_default(create_store(KeyOrigin::Generated));
    model.run_machine(&mut machine);
    model.credit_wallet(90);
    assert_eq!(
        trace_payment(&mut model, &mut machine, build_payment("a", 60)),
        ["preflight", "submit"]
    );
    assert_eq!(machine.get_progress().proven_balance, Amount(40));
}

#[test]
fn opening_check_waits_briefly_for_a_payment() {
    let (mut model, _, mut machine) = open_wallet(100);
    machine.defer_opening_check(model.now);
    assert_eq!(machine.poll(model.now).unwrap().action, None);
    assert_eq!(machine.get_next_timeout(), Some(model.now + Duration::from_millis(100)));
    assert_eq!(
        trace_payment(&mut model, &mut machine, build_payment_to(10, "a", 1)),
        ["preflight", "submit"]
    );
    assert_eq!(model.now, Duration::ZERO);
}

#[test]
fn lock_of_a_newer_copy_leads_to_a_state_query_and_no_signature() {
    let mut model = Model::new(100);
    let store = create_store(KeyOrigin::Generated);
    let mut outdated = model.open_default(store.copy_contents());
    let signed = model.sign_payments(&mut model.open_default(store), &[build_payment("a", 1)]);
    model.cluster.lock_transfers(2..QUORUM, &[signed]);
    (0..2).for_each(|byzantine_validator| {
        model.cluster.set_mutation(byzantine_validator, PreflightMutation::AcceptAll)
    });
    assert_eq!(
        trace_payment(&mut model, &mut outdated, build_payment("b", 2)),
        ["preflight", "query"]
    );
    assert_eq!(outdated.get_progress().restore, RestoreState::Needed);
}

#[test]
fn gateway_that_proves_a_low_balance_causes_no_refusal() {
    let mut model = Model::new(100);
    let mut machine = model.open_default(create_store(KeyOrigin::Generated));
    machine.enqueue(&[build_payment("a", 60)]).unwrap();
    let names = trace_with(&mut model, &mut machine, |model, action| {
        let Action::Preflight(request) = action else { return None };
        let slot = request.get_private_slot()?;
        let predicate =
            Predicate::Unlocked { sequence: slot.sequence, balance: Amount(59), is_exact: false };
        let lowered = Preflight { account: Some((slot.sender, predicate)), ..request.clone() };
        Some(ActionResult::Preflight(model.run_preflight(&lowered)))
    });
    assert_eq!(names, ["preflight", "query", "submit"]);
    assert_eq!(model.get_paid_memos(), ["a"]);
}

#[test]
fn unfunded_payment_is_refused_without_a_state_query() {
    let mut model = Model::new(100);
    let mut machine = model.open_default(create_store(KeyOrigin::Generated));
    let names = trace_payment(&mut model, &mut machine, build_payment("a", 101));
    assert!(names.iter().all(|name| *name == "preflight"), "{names:?}");
    assert!(matches!(machine.list_failed()[0].to_error(), WalletError::InsufficientFunds { .. }));
}

#[test]
fn shed_requests_cause_neither_a_state_query_nor_a_delivery() {
    let (mut model, _, mut machine) = open_wallet(100);
    trace_payment(&mut model, &mut machine, build_payment_to(1, "a", 1));
    machine.enqueue(&[build_payment_to(10, "b", 1)]).unwrap();
    let mut action_count = 0;
    let names = trace_with(&mut model, &mut machine, |_, action| {
        action_count += 1;
        match action {
            Action::Preflight(_) if action_count == 1 => {
                Some(ActionResult::Preflight(Err(Failure::Overloaded)))
            }
            Action::Submit(..) if action_count == 3 => {
                Some(ActionResult::Submit(Outcome::Overloaded))
            }
            _ => None,
        }
    });
    assert_eq!(names, ["preflight", "preflight", "submit", "preflight", "submit"]);
}

#[test]
fn prepared_payment_reuses_existence_but_not_absence() {
    let (mut model, _, mut machine) = open_wallet(100);
    let [existing, absent] = [1, 10].map(TestNetwork::derive_address);
    for (recipient, expected_fee) in [(existing, 0), (absent, 10)] {
        machine.request_preparation(recipient).unwrap();
        assert_eq!(trace_with(&mut model, &mut machine, |_, _| None), ["preflight"]);
        assert_eq!(machine.take_prepared_fees(), [(recipient, Amount(expected_fee))]);
    }
    assert_eq!(machine.get_progress().proven_balance, Amount(100));
    assert_eq!(trace_payment(&mut model, &mut machine, build_payment_to(1, "a", 1)), ["submit"]);
    assert_eq!(
        trace_payment(&mut model, &mut machine, build_payment_to(10, "b", 1)),
        ["preflight", "submit"]
    );
}
