//! The limit on the refunds of a received payment.

use quorumpay_protocol::{Amount, Memo};
use quorumpay_wallet::*;

use crate::{
    devices::{Machine, create_devices, pay_key},
    model::*,
};

/// Returns the whole refund of a payment of 50 units to the account `recipient_index`.
fn build_refund(model: &Model, recipient_index: usize) -> Refund {
    let test = &model.cluster.test;
    let certificate =
        test.certify_transfer(&test.sign_transfer(FUNDER, 0, &[(recipient_index, 50)]));
    Refund::new(&test.network, &certificate.into(), None).unwrap()
}

fn enqueue_part(
    machine: &mut Machine,
    whole: &Refund,
    key: &str,
    units: u64,
) -> Result<(), WalletError> {
    let refund = whole.clone().with_amount(key.parse().unwrap(), Amount(units));
    machine.register_refund(&refund)?;
    machine.enqueue(std::slice::from_ref(refund.get_payment())).map(drop)
}

#[track_caller]
fn assert_refundable(result: Result<(), WalletError>, expected: u64) {
    assert!(
        matches!(result, Err(WalletError::RefundExceeded { refundable, .. }) if refundable.0 == expected),
        "{result:?}"
    );
}

#[test]
fn unfinished_and_final_refunds_count_after_a_restart() {
    let (mut model, store) = (Model::new(1000), create_store(KeyOrigin::Generated));
    let (whole, mut machine) = (build_refund(&model, 0), model.open_default(store.clone()));
    assert_refundable(enqueue_part(&mut machine, &whole, "a", 51), 50);
    enqueue_part(&mut machine, &whole, "a", 30).unwrap();
    assert_refundable(enqueue_part(&mut machine, &whole, "b", 21), 20);
    model.run_machine(&mut machine);

    let mut machine = model.open_default(store);
    assert_refundable(machine.register_refund(&whole), 20);
    enqueue_part(&mut machine, &whole, "a", 30).unwrap();
    enqueue_part(&mut machine, &whole, "b", 20).unwrap();
    model.run_machine(&mut machine);
    assert_refundable(enqueue_part(&mut machine, &whole, "c", 1), 0);
    assert_eq!(model.get_paid_memos().len(), 2);
}

#[test]
fn failed_refund_frees_its_amount_and_its_key() {
    let mut model = Model::new(10);
    let mut machine = model.open_default(create_store(KeyOrigin::Generated));
    let whole = build_refund(&model, 0);
    enqueue_part(&mut machine, &whole, "a", 50).unwrap();
    let results = model.run_machine(&mut machine);
    assert!(
        matches!(results[..], [(_, Err(WalletError::InsufficientFunds { .. }))]),
        "{results:?}"
    );
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    enqueue_part(&mut machine, &whole, "b", 50).unwrap();
}

#[test]
fn payment_to_another_account_is_not_refunded() {
    let model = Model::new(1000);
    let mut machine = model.open_default(create_store(KeyOrigin::Generated));
    let result = machine.register_refund(&build_refund(&model, 1));
    assert!(matches!(result, Err(WalletError::NotRecipient)), "{result:?}");
}

#[test]
fn restored_wallet_needs_confirmation_for_a_payment_that_its_copy_has_refunded() {
    let mut model = Model::new(1000);
    let mut lost = model.open_default(create_store(KeyOrigin::Generated));
    let whole = build_refund(&model, 0);
    enqueue_part(&mut lost, &whole, "a", 30).unwrap();
    model.run_machine(&mut lost);

    let mut restored = model.open_default(create_store(KeyOrigin::Imported));
    restored.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut restored);
    restored.import_certificate(&model.certified[&0]).unwrap();
    let result = enqueue_part(&mut restored, &whole, "b", 40);
    assert!(matches!(result, Err(WalletError::PossibleRepeat { .. })), "{result:?}");
    restored.confirm_repeats(["b".parse().unwrap()]);
    assert_refundable(enqueue_part(&mut restored, &whole, "b", 21), 20);
    enqueue_part(&mut restored, &whole, "b", 20).unwrap();
}

#[test]
fn device_needs_confirmation_for_a_payment_that_another_has_refunded() {
    // The second device learns of the first refund while its own is queued, or between the registration
    // and the enqueuing, where the command line resumes unfinished payments.
    for is_queued in [true, false] {
        let (mut model, [mut first, mut second]) = create_devices();
        let whole = build_refund(&model, 0);
        enqueue_part(&mut first, &whole, "a", 30).unwrap();
        model.run_machine(&mut first);

        let part = whole.clone().with_amount("b".parse().unwrap(), Amount(40));
        second.register_refund(&part).unwrap();
        if is_queued {
            second.enqueue(std::slice::from_ref(part.get_payment())).unwrap();
            let results = model.run_machine(&mut second);
            assert!(
                matches!(results[..], [(_, Err(WalletError::PossibleRepeat { .. }))]),
                "{results:?}"
            );
        } else {
            pay_key(&mut model, &mut second, "unrelated").unwrap();
        }
        let result = second.enqueue(std::slice::from_ref(part.get_payment()));
        assert!(matches!(result, Err(WalletError::PossibleRepeat { .. })), "{result:?}");

        second.confirm_repeats(["b".parse().unwrap()]);
        assert_refundable(enqueue_part(&mut second, &whole, "b", 21), 20);
        enqueue_part(&mut second, &whole, "b", 20).unwrap();
        model.run_machine(&mut second).remove(0).1.unwrap();
    }
}

#[test]
fn devices_may_share_a_memo_that_names_no_payment() {
    let (mut model, mut devices) = create_devices();
    for (device, key, units) in [(0, "a", 1), (1, "b", 2), (0, "c", 3)] {
        let mut payment = build_payment(key, units);
        payment.output.memo = Memo::new(b"refund of order:1").unwrap();
        devices[device].enqueue(&[payment]).unwrap();
        model.run_machine(&mut devices[device]).remove(0).1.unwrap();
    }
}

#[test]
fn confirmation_does_not_cover_a_refund_that_the_device_has_yet_to_follow() {
    let (mut model, [mut first, mut second]) = create_devices();
    let whole = build_refund(&model, 0);
    enqueue_part(&mut first, &whole, "a", 30).unwrap();
    model.run_machine(&mut first);
    second.confirm_repeats(["b".parse().unwrap()]);
    enqueue_part(&mut second, &whole, "b", 40).unwrap();
    model.run_machine(&mut second).remove(0).1.unwrap_err();
    second.confirm_repeats(["b".parse().unwrap()]);
    assert_refundable(enqueue_part(&mut second, &whole, "b", 40), 20);
}

#[test]
fn failed_refund_that_is_repeated_as_a_payment_still_counts() {
    let mut model = Model::new(10);
    let mut machine = model.open_default(create_store(KeyOrigin::Generated));
    let whole = build_refund(&model, 0);
    for key in ["a", "b"] {
        enqueue_part(&mut machine, &whole, key, 30).unwrap();
        model.run_machine(&mut machine).remove(0).1.unwrap_err();
    }
    let failed = Vec::from_iter(machine.list_failed().into_iter().map(|each| each.payment));
    assert_refundable(machine.enqueue(&failed).map(drop), 20);
    machine.enqueue(&failed[..1]).unwrap();
    assert_refundable(machine.enqueue(&failed[1..]).map(drop), 20);
    assert_refundable(machine.register_refund(&whole), 20);
}
