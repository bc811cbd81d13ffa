//! Cancelling unsigned payments.

use std::time::Duration;

use quorumpay_wallet::*;

use crate::model::*;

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
