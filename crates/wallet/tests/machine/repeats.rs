//! One key, request or payroll run on two devices, with differing contents.

use quorumpay_protocol::{Amount, Certificate, Memo, Output, testing::TestNetwork};
use quorumpay_wallet::*;

use crate::{
    devices::{Machine, create_devices, pay_key},
    model::*,
};

fn build_keyed_payment(key: &str, units: u64, memo: &str) -> Payment {
    let (amount, memo) = (Amount(units), Memo::new(memo.as_bytes()).unwrap());
    let output = Output { amount, memo, ..build_payment("a", 1).output };
    Payment { key: key.parse().unwrap(), output }
}

fn build_row(run: u128, units: u64) -> Payment {
    build_keyed_payment(&format!("payroll-{run:032x}-0"), units, "salary")
}

/// Returns whether `machine` makes `payment`, which must otherwise be a possible repeat.
fn try_payment(model: &mut Model, machine: &mut Machine, payment: &Payment) -> bool {
    let result = (machine.enqueue(std::slice::from_ref(payment)))
        .and_then(|_| model.run_actions(machine, 100)?.remove(0).1);
    assert!(matches!(result, Ok(_) | Err(WalletError::PossibleRepeat { .. })), "{result:?}");
    result.is_ok()
}

#[test]
fn second_device_does_not_pay_a_key_with_another_amount_or_memo() {
    for (units, memo) in [(2, "a"), (1, "b")] {
        let (mut model, [mut first, mut second]) = create_devices();
        assert!(try_payment(&mut model, &mut first, &build_keyed_payment("order", 1, "a")));
        let changed = build_keyed_payment("order", units, memo);
        // It is queued before the first transfer is followed, and then refused at once.
        for _ in 0..2 {
            assert!(!try_payment(&mut model, &mut second, &changed));
        }
        assert!(try_payment(&mut model, &mut second, &build_keyed_payment("other", units, memo)));
        second.confirm_repeats([changed.key.clone()]);
        assert!(try_payment(&mut model, &mut second, &changed));
    }
}

#[test]
fn restored_device_pays_no_old_request_or_payroll_run_with_another_amount() {
    let build_request = |units| build_keyed_payment("request-1", units, "order");
    let (mut model, [mut first, _]) = create_devices();
    assert!(try_payment(&mut model, &mut first, &build_request(1)));
    assert!(try_payment(&mut model, &mut first, &build_row(1, 1)));
    for index in 0..40 {
        pay_key(&mut model, &mut first, &index.to_string()).unwrap();
    }
    let mut restored = model.open_default(create_store(KeyOrigin::Imported));
    restored.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut restored);
    model.certified.values().for_each(|each| restored.import_certificate(each).unwrap());
    assert!(!try_payment(&mut model, &mut restored, &build_request(2)));
    assert!(!try_payment(&mut model, &mut restored, &build_row(1, 2)));
    assert!(try_payment(&mut model, &mut restored, &build_row(2, 2)));
}

#[test]
fn device_that_completes_an_interrupted_payroll_drops_its_own_rows() {
    for (run, units, is_repeat) in [(1, 2, true), (2, 1, true), (2, 2, false)] {
        let (mut model, [mut first, mut second]) = create_devices();
        model.propose_payment(&mut first, &build_row(1, 1), 0..VALIDATOR_COUNT);
        let rows = [build_row(run, units)];
        assert_eq!(try_payment(&mut model, &mut second, &rows[0]), !is_repeat);
        assert_eq!(model.get_paid_memos().len(), if is_repeat { 1 } else { 2 });
    }
}

#[test]
fn check_of_a_dry_run_shows_the_proposal_of_another_device_and_sends_no_transfer() {
    let (mut model, [mut first, mut second]) = create_devices();
    model.propose_payment(&mut first, &build_row(1, 1), 0..VALIDATOR_COUNT);
    second.start_read_only_check();
    model.complete_copy_check(&mut second, Model::perform_action);
    let rows = [build_row(1, 2), build_row(2, 2)];
    assert_eq!(second.select_proposed_repeats(&rows), [&rows[0]]);
    assert!(model.certified.is_empty());
}

#[test]
fn interrupted_payroll_drops_its_queued_rows_after_another_device_has_paid_the_run() {
    let (mut model, [mut first, mut second]) = create_devices();
    first.enqueue(&[build_row(1, 1)]).unwrap();
    assert!(try_payment(&mut model, &mut second, &build_row(1, 2)));
    model.run_machine(&mut first);
    assert_eq!(model.get_paid_memos(), ["salary"]);
    assert!(matches!(first.list_failed()[0].to_error(), WalletError::PossibleRepeat { .. }));
}

fn find_colliding_key(other_key: &str) -> String {
    let address = TestNetwork::derive_address(0);
    let compute_tag = |key: &str| {
        let [low, high, ..] = quorumpay_crypto::sha256(&[&address.0, key.as_bytes()]);
        [low, high & 0x7f]
    };
    let mut keys = (0..).map(|index| format!("order-{index}"));
    keys.find(|key| compute_tag(key) == compute_tag(other_key)).unwrap()
}

#[test]
fn colliding_tags_do_not_stop_a_series_of_equal_amounts() {
    let colliding_key = find_colliding_key("c");
    let (mut model, mut devices) = create_devices();
    for (device, key) in [(0, "a"), (1, "b"), (0, "c"), (1, &colliding_key)] {
        pay_key(&mut model, &mut devices[device], key).unwrap();
    }
}

#[test]
#[should_panic(expected = "known issue: a tag of 15 bits does not identify a key")]
fn known_issue_second_device_pays_a_key_whose_amount_and_memo_have_changed() {
    let (mut model, [mut first, mut second]) = create_devices();
    assert!(try_payment(&mut model, &mut first, &build_keyed_payment("order", 1, "a")));
    assert!(
        !try_payment(&mut model, &mut second, &build_keyed_payment("order", 2, "b")),
        "known issue: a tag of 15 bits does not identify a key"
    );
}

#[test]
#[should_panic(expected = "known issue: two copies have built the same transfer")]
fn known_issue_two_copies_get_receipts_for_one_payment_if_their_tags_collide() {
    let (mut model, store) = (Model::new(100).with_agreement(), create_store(KeyOrigin::Generated));
    let stores = [store.copy_with_identity(vec![1]), store];
    let mut copies = stores.map(|store| model.open_machine(store).unwrap());
    for (machine, key) in copies.iter_mut().zip(["a", &find_colliding_key("a")]) {
        model.propose_payment(machine, &build_equal_payment(key), 0..0);
    }
    let results = copies.iter_mut().flat_map(|machine| model.run_machine(machine));
    let receipt_count = results.filter(|(_, result)| result.is_ok()).count();
    assert_eq!(
        receipt_count,
        model.certified.len(),
        "known issue: two copies have built the same transfer"
    );
}

#[test]
fn stored_transfer_stays_another_devices_after_an_import_or_a_new_device_number() {
    for is_imported in [false, true] {
        let (mut model, [store, other_store]) = crate::devices::defaults::create_phones();
        let (mut first, mut second) = (model.open_default(store), model.open_default(other_store));
        crate::devices::defaults::restore_wallet(&mut model, &mut second);
        pay_key(&mut model, &mut second, "own").unwrap();
        for key in ["a", "b"] {
            pay_key(&mut model, &mut first, key).unwrap();
        }
        model.has_indexer = !is_imported;
        second.request_restore(RestorePolicy::AllValidators);
        model.run_actions(&mut second, 60).unwrap();
        model.certified.values().for_each(|each| second.import_certificate(each).unwrap());
        second.set_device(2).unwrap();
        model.run_machine(&mut second);
        for Certificate { transfer, .. } in model.certified.values() {
            if let [output] = transfer.get_outputs() {
                let stored = second.read_transfer(transfer.get_slot().sequence).unwrap().unwrap();
                assert_eq!(stored.is_from_other_device, output.memo.as_bytes() != b"own");
            }
        }
    }
}
