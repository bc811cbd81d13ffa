//! Several devices with one key.

use quorumpay_wallet::*;

use crate::model::*;

type Machine = WalletMachine<MemoryStore>;

fn open_device(model: &mut Model, store: MemoryStore, number: u8) -> Machine {
    let mut machine = model.open_machine(store).unwrap();
    machine.set_device(number).unwrap();
    model.run_machine(&mut machine);
    machine
}

fn create_devices() -> (Model, [Machine; 2]) {
    let mut model = Model::new(100);
    let devices =
        [0, 1].map(|number| open_device(&mut model, create_store(KeyOrigin::Generated), number));
    (model, devices)
}

fn pay_key(model: &mut Model, machine: &mut Machine, key: &str) -> Result<Receipt, WalletError> {
    machine.enqueue(&[build_payment(key, 1)])?;
    model.run_machine(machine).remove(0).1
}

#[test]
fn devices_follow_each_other_and_have_their_own_keys() {
    let (mut model, mut devices) = create_devices();
    for (device, key) in [(0, "a"), (0, "b"), (0, "c"), (1, "a"), (0, "d")] {
        pay_key(&mut model, &mut devices[device], key).unwrap();
    }
    assert_eq!(model.get_paid_memos(), ["a", "b", "c", "a", "d"]);
}

#[test]
fn device_completes_a_locked_transfer_of_another_before_it_signs() {
    let (mut model, [mut first, mut second]) = create_devices();
    let signed = model.sign_payments(&mut first, &[build_payment("a", 1)]);
    model.reachable = 0..1;
    model.submit_transfer(signed);
    model.set_down_count(0);
    pay_key(&mut model, &mut second, "b").unwrap();
    let receipt = pay_key(&mut model, &mut first, "a").unwrap();
    assert_eq!(*receipt.certificate, model.certified[&0]);
    assert_eq!(model.get_paid_memos(), ["a", "b"]);
}

#[test]
fn payment_is_signed_again_only_after_the_certificate_of_another_transfer() {
    for has_certificate in [true, false] {
        let (mut model, [mut first, mut second]) = create_devices();
        model.sign_payments(&mut first, &[build_payment("a", 1)]);
        pay_key(&mut model, &mut second, "b").unwrap();
        // Both devices have signed for the slot, which the model would refuse.
        model.sent.clear();
        (model.is_pruned, model.has_indexer) = (true, has_certificate);
        let result = pay_key(&mut model, &mut first, "a");
        if has_certificate {
            assert_eq!(*result.unwrap().certificate, model.certified[&1]);
            assert_eq!(model.get_paid_memos(), ["b", "a"]);
        } else {
            assert!(matches!(result, Err(WalletError::Indeterminate(_))));
            assert_eq!(model.get_paid_memos(), ["b"]);
        }
    }
}

#[test]
fn backup_of_a_device_repeats_nothing() {
    for has_indexer in [true, false] {
        let ((mut model, [_, mut other]), store) =
            (create_devices(), create_store(KeyOrigin::Generated));
        let before_setup = store.copy_contents();
        let mut original = open_device(&mut model, store.clone(), 0);
        let after_setup = store.copy_contents();
        pay_key(&mut model, &mut original, "a").unwrap();
        pay_key(&mut model, &mut other, "b").unwrap();
        model.has_indexer = has_indexer;
        for backup in [before_setup, after_setup] {
            let mut copy = model.open_machine(backup).unwrap();
            copy.set_device(0).unwrap();
            assert!(matches!(
                pay_key(&mut model, &mut copy, "a"),
                Err(WalletError::Indeterminate(_) | WalletError::PossibleRepeat { .. })
            ));
            assert!(
                copy.enqueue(&[Payment { key: "again".parse().unwrap(), ..build_payment("a", 1) }])
                    .is_err()
            );
        }
        assert_eq!(model.get_paid_memos(), ["a", "b"]);
    }
}
