//! Deliveries and payments in a wallet that is never idle.

use std::{future::pending, pin::pin, time::Duration};

use futures::FutureExt;
use quorumpay_client::{Outcome, PendingReason};
use quorumpay_wallet::*;

use crate::model::*;

const STEP_COUNT: u64 = 20;

/// Returns whether `call` finishes while `add_traffic` precedes each step. No time passes.
fn finishes_under_traffic(
    call: impl AsyncFnOnce(&WalletHandle),
    add_traffic: impl Fn(&WalletHandle, u64),
) -> bool {
    let mut model = Model::new(1000);
    let machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    let (mut dispatcher, handle) = Dispatcher::new(machine);
    let (mut call, mut result) = (pin!(call(&handle)), None);
    (0..STEP_COUNT).any(|step_index| {
        let is_finished = call.as_mut().now_or_never().is_some();
        add_traffic(&handle, step_index);
        let in_flight =
            async { if let Some(result) = result.take() { result } else { pending().await } };
        let input = dispatcher.wait_for_input(in_flight, |_| pending()).now_or_never();
        let step =
            dispatcher.execute_step(Duration::ZERO, Duration::ZERO, input.flatten().unwrap());
        result = dispatcher.publish_step(step).unwrap().map(|action| model.perform_action(action));
        is_finished
    })
}

async fn receive_credit(handle: &WalletHandle, sequence: u64) {
    let test = Model::new(1000).cluster.test;
    let certificate = test.certify_transfer(&test.sign_transfer(FUNDER, sequence, &[(0, 1)]));
    handle.receive_certificate(certificate).await.unwrap();
}

#[test]
fn delivery_finishes_while_payments_arrive() {
    assert!(finishes_under_traffic(
        async |handle| {
            handle.pay(build_payment("order", 1)).await.unwrap();
            handle.deliver_certificates().await.unwrap();
        },
        |handle, index| drop(handle.pay(build_payment(&index.to_string(), 1)).now_or_never()),
    ));
}

#[test]
fn reception_finishes_while_certificates_arrive() {
    assert!(finishes_under_traffic(
        async |handle| receive_credit(handle, 0).await,
        |handle, index| _ = receive_credit(handle, index + 1).now_or_never(),
    ));
}

#[test]
fn payment_finishes_while_certificates_arrive() {
    assert!(finishes_under_traffic(
        async |handle| drop(handle.pay(build_payment("refund", 1)).await.unwrap()),
        |handle, index| _ = receive_credit(handle, index).now_or_never(),
    ));
}

#[test]
fn earlier_payment_of_a_payer_that_f_plus_1_validators_withhold_is_acknowledged() {
    let mut model = Model::new(1000);
    let test = &model.cluster.test;
    let certificate = test.certify_transfer(&test.sign_transfer(FUNDER, 0, &[(0, 1)]));
    let (records, locked) =
        ([certificate.to_record().unwrap()], test.sign_transfer(FUNDER, 1, &[(1, 1)]));
    model.cluster.apply_records(0..VALIDATOR_COUNT, &records);
    model.cluster.lock_transfers(0..VALIDATOR_COUNT, &[locked]);
    (0..3).for_each(|index| model.cluster.replace_disks(index, &records));

    let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    machine.receive_certificate(certificate).unwrap();
    assert_eq!(machine.get_progress().undelivered_count, 1);
    model.run_machine(&mut machine);
    assert_eq!(machine.get_progress().undelivered_count, 0);
}

#[test]
fn sequence_gap_is_closed_on_the_same_route_without_a_state_query() {
    let gap = ActionResult::Submit(Outcome::Pending(PendingReason::SequenceGap));
    for is_gateway_lying in [false, true] {
        let mut model = Model::new(1000);
        model.distributes_certificates = false;
        let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
        machine.enqueue(&[build_payment("a", 1)]).unwrap();
        let first = model.run_until_submission(&mut machine);
        machine.handle_result(model.now, ActionResult::Submit(model.submit_transfer(first)));
        machine.enqueue(&[build_payment("b", 1)]).unwrap();
        model.run_until_submission(&mut machine);
        machine.handle_result(model.now, gap.clone());

        let mut actions = Vec::new();
        for _ in 0..3 {
            model.now = model.now.max(machine.get_next_timeout().unwrap());
            let action = machine.poll(model.now).unwrap().action.unwrap();
            actions.push(action.clone());
            let is_false = is_gateway_lying && matches!(action, Action::Submit(..));
            let result = if is_false { gap.clone() } else { model.perform_action(action) };
            machine.handle_result(model.now, result);
        }
        let is_expected = matches!(
            actions[..],
            [Action::Deliver { .. }, Action::Preflight(_), Action::Submit(..)]
        );
        assert!(is_expected, "{actions:?}");
        assert_eq!(model.get_paid_memos().len(), if is_gateway_lying { 1 } else { 2 });
        assert_eq!(machine.get_route_failure_count(), u64::from(is_gateway_lying));
    }
}
