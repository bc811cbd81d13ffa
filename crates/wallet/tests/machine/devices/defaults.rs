//! Stores of one key that have no options: their automatic numbers, and the keys that they share.

use std::time::Duration;

use quorumpay_protocol::{Memo, Sequence, proposal::get_device_number};
use quorumpay_wallet::*;

use crate::{devices::*, model::*};

pub fn restore_wallet(model: &mut Model, machine: &mut Machine) {
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(machine);
    assert_eq!(machine.get_progress().restore, RestoreState::NotNeeded);
}

/// Returns the stores of a generated key, which is never opened, and of its restored export.
pub fn create_phones() -> (Model, [MemoryStore; 2]) {
    let mut model = Model::new(1000);
    let stores = [KeyOrigin::Generated, KeyOrigin::Imported].map(create_store);
    let mut imported = model.open_machine(stores[1].clone()).unwrap();
    restore_wallet(&mut model, &mut imported);
    (model, stores)
}

pub fn open_phones() -> (Model, [Machine; 2]) {
    let (model, stores) = create_phones();
    let phones = stores.map(|store| model.open_machine(store).unwrap());
    (model, phones)
}

/// Returns equal payments without a memo.
fn build_payments(keys: &[&str]) -> Vec<Payment> {
    let mut payments = Vec::from_iter(keys.iter().map(|key| build_equal_payment(key)));
    payments.iter_mut().for_each(|payment| payment.output.memo = Memo::default());
    payments
}

/// Has both `phones` choose a transfer before either sends one, each to its own half of the validators.
pub fn pay_simultaneously(model: &mut Model, phones: &mut [Machine; 2], keys: [&[&str]; 2]) {
    let transfers =
        [0, 1].map(|index| model.sign_payments(&mut phones[index], &build_payments(keys[index])));
    for (signed, reachable) in transfers.into_iter().zip([0..3, 3..VALIDATOR_COUNT]) {
        model.reachable = reachable;
        model.submit_transfer(signed);
    }
    model.set_down_count(0);
    phones.iter_mut().for_each(|phone| drop(model.run_machine(phone)));
}

const MAY: &str = "payroll-00000000000000000000000000000005";
const JUNE: &str = "payroll-00000000000000000000000000000006";

#[test]
fn simultaneous_phones_pay_equal_outputs_under_distinct_keys_without_a_confirmation() {
    for keys in [
        [["order-7"].as_slice(), &["order-8"]],
        [&["order-7"], &["order-70"]],
        [&["phone-1", "phone-2"], &["laptop-1", "laptop-2"]],
    ] {
        let (mut model, mut phones) = open_phones();
        pay_simultaneously(&mut model, &mut phones, keys);
        assert_eq!(model.get_paid_memos().len(), keys.concat().len(), "{keys:?}");
    }
}

#[test]
fn simultaneous_phones_pay_a_key_or_a_payroll_run_once() {
    for keys in [
        [["order-7"].as_slice(), &["order-7"]],
        [&["order-7", "order-8"], &["order-8"]],
        [&["a", "b"], &["b", "a"]],
        [&[&format!("{MAY}-0")], &[&format!("{MAY}-31")]],
        [&[&format!("{MAY}-0")], &[&format!("{JUNE}-0")]],
    ] {
        // In a shared slot the first proposal wins. In the first phone's own slot, the second one's fence does.
        for winner in [0, 1] {
            let (mut model, mut phones) = open_phones();
            if winner == 0 {
                pay_key(&mut model, &mut phones[1], "fence").unwrap();
                phones[0].request_state_query();
                model.run_machine(&mut phones[0]);
            }
            let paid_count = model.get_paid_memos().len();
            pay_simultaneously(&mut model, &mut phones, keys);
            let failed_keys =
                phones[1 - winner].list_failed().into_iter().map(|each| each.payment.key);
            let repeated_keys = match winner {
                1 if keys[1] == ["order-8"] => keys[1],
                _ => keys[1 - winner],
            };
            assert!(
                failed_keys.eq(repeated_keys.iter().map(|key| key.parse().unwrap())),
                "{keys:?}"
            );
            let expected = paid_count + keys.concat().len() - repeated_keys.len();
            assert_eq!(model.get_paid_memos().len(), expected, "{keys:?}");
        }
    }
}

#[test]
fn key_of_another_phone_needs_a_confirmation_after_a_restart_too() {
    for keys in [["order-7"].as_slice(), &["order-6", "order-7"]] {
        let (mut model, [first, second]) = create_phones();
        let mut payer = model.open_machine(second).unwrap();
        payer.enqueue(&build_payments(keys)).unwrap();
        model.run_machine(&mut payer);
        let repeat = build_payments(&["order-7"]);
        let mut phone = model.open_machine(first.clone()).unwrap();
        phone.enqueue_with_deadline(&repeat[0], Duration::MAX).unwrap();
        let results = model.run_machine(&mut phone);
        assert!(matches!(results[..], [(_, Err(WalletError::PossibleRepeat { .. }))]));

        let mut phone = model.open_machine(first).unwrap();
        assert!(matches!(phone.enqueue(&repeat), Err(WalletError::PossibleRepeat { .. })));
        let cancellation = phone.cancel_payments(&[repeat[0].key.clone()]);
        assert!(cancellation.is_err(), "{keys:?}");
        phone.confirm_repeats([repeat[0].key.clone()]);
        phone.enqueue(&repeat).unwrap();
        model.run_machine(&mut phone);
        assert_eq!(model.get_paid_memos().len(), keys.len() + 1);
    }
}

#[test]
fn payment_that_was_stored_before_the_first_state_query_follows_another_phone() {
    let (mut model, [first, second]) = create_phones();
    let mut phone = model.open_machine(first.clone()).unwrap();
    phone.enqueue(&[build_payment("a", 1)]).unwrap();
    phone.commit_changes().unwrap();
    let mut other = model.open_machine(second).unwrap();
    pay_key(&mut model, &mut other, "b").unwrap();
    // The fence precedes the opening, so the payment needs a repeat, but no restore.
    let mut phone = model.open_machine(first).unwrap();
    assert!(matches!(model.run_machine(&mut phone)[..], [(_, Err(WalletError::Blocked(_)))]));
    pay_key(&mut model, &mut phone, "a").unwrap();
    assert_eq!(model.get_paid_memos(), ["b", "a"]);
}

#[test]
fn copy_stops_once_and_has_its_own_number_after_its_restore() {
    let (mut model, [store, _]) = create_phones();
    model.requires_agreement = true;
    let mut original = model.open_machine(store.clone()).unwrap();
    pay_key(&mut model, &mut original, "a").unwrap();
    let mut copy = model.open_machine(store.copy_contents()).unwrap();
    let signed = model.sign_payments(&mut original, &[build_payment("b", 1)]);
    pay_key(&mut model, &mut copy, "c").unwrap_err();
    model.submit_transfer(signed);
    restore_wallet(&mut model, &mut copy);
    for (copy_key, original_key) in [("c", "d"), ("e", "f")] {
        pay_key(&mut model, &mut copy, copy_key).unwrap();
        original.enqueue(&[build_payment(original_key, 1)]).unwrap();
        model.run_machine(&mut original);
    }
    assert_eq!(model.get_paid_memos(), ["a", "b", "c", "d", "e", "f"]);
}

#[test]
fn chosen_number_replaces_the_automatic_one_after_the_open_proposal_and_is_permanent() {
    let (mut model, [store, _]) = create_phones();
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.propose_payment(&mut machine, &build_payment("a", 1), 0..1);
    machine.set_device(3).unwrap();
    model.run_machine(&mut machine);
    pay_key(&mut model, &mut machine, "b").unwrap();
    let numbers = model.certified.values().filter_map(|each| get_device_number(&each.transfer));
    assert_eq!((Vec::from_iter(numbers), model.get_paid_memos()), (vec![0, 3], vec!["a", "b"]));
    let result = model.open_machine(store).unwrap().set_device(4);
    assert!(matches!(result, Err(WalletError::WrongDevice { expected: 3, actual: 4 })));
}

#[test]
fn owner_completes_its_proposal_before_another_payment() {
    let (mut model, [store, _]) = create_phones();
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.propose_payment(&mut machine, &build_payment("a", 1), 0..VALIDATOR_COUNT);
    let mut machine = model.open_default(store);
    model.run_machine(&mut machine);
    pay_key(&mut model, &mut machine, "b").unwrap();
    assert_eq!(model.get_paid_memos(), ["a", "b"]);
    assert_eq!(machine.get_progress().next_sequence, Sequence(2));
}
