//! Several devices with one key.

pub mod defaults;

use std::time::Duration;

use quorumpay_protocol::{Seed, Sequence, SignedTransfer, Slot, Transfer, testing::TestNetwork};
use quorumpay_wallet::*;

use crate::model::*;

pub type Machine = WalletMachine<MemoryStore>;

pub fn open_device(model: &mut Model, store: MemoryStore, number: u8) -> Machine {
    let mut machine = model.open_machine(store).unwrap();
    machine.set_device(number).unwrap();
    model.run_machine(&mut machine);
    machine
}

pub fn create_devices() -> (Model, [Machine; 2]) {
    let mut model = Model::new(100);
    let devices =
        [0, 1].map(|number| open_device(&mut model, create_store(KeyOrigin::Generated), number));
    (model, devices)
}

pub fn pay_key(
    model: &mut Model,
    machine: &mut Machine,
    key: &str,
) -> Result<Receipt, WalletError> {
    machine.enqueue(&[build_payment(key, 1)])?;
    model.run_machine(machine).remove(0).1
}

/// Returns a transfer of the payment `key` for the next slot, which no ballot has chosen.
pub fn sign_without_agreement(model: &Model, key: &str, random_bytes: Seed) -> SignedTransfer {
    sign_batch_without_agreement(model, &[key], random_bytes)
}

pub fn sign_batch_without_agreement(
    model: &Model,
    keys: &[&str],
    random_bytes: Seed,
) -> SignedTransfer {
    let sequence = Sequence(model.certified.len() as u64);
    let slot = Slot { sender: TestNetwork::derive_address(0), sequence };
    let outputs = Vec::from_iter(keys.iter().map(|key| build_payment(key, 1).output));
    let transfer = Transfer::new_randomized(slot, outputs, random_bytes);
    transfer.unwrap().sign(model.cluster.test.network.get_id(), &TestNetwork::derive_account_key(0))
}

/// Returns device 0, whose unsent payment "a" is signed or only proposed for the slot that "b" has used.
fn create_superseded_device(is_signed: bool) -> (Model, Machine) {
    let (mut model, [mut first, mut second]) = create_devices();
    if is_signed {
        model.sign_payments(&mut first, &[build_payment("a", 1)]);
        model.submit_transfer(sign_without_agreement(&model, "b", [1; _]));
        // Both devices have signed for the slot, which the model would refuse.
        model.sent.clear();
    } else {
        model.propose_payment(&mut first, &build_payment("a", 1), 0..0);
        pay_key(&mut model, &mut second, "b").unwrap();
    }
    (model, first)
}

#[test]
fn devices_follow_each_other() {
    let (mut model, mut devices) = create_devices();
    for (device, key) in [(0, "a"), (0, "b"), (0, "c"), (1, "d"), (0, "e")] {
        pay_key(&mut model, &mut devices[device], key).unwrap();
    }
    assert_eq!(model.get_paid_memos(), ["a", "b", "c", "d", "e"]);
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
    for (is_signed, has_certificate) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let (mut model, mut first) = create_superseded_device(is_signed);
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
                Err(WalletError::Indeterminate(_) | WalletError::Blocked(_))
            ));
            assert!(
                copy.enqueue(&[Payment { key: "again".parse().unwrap(), ..build_payment("a", 1) }])
                    .is_err()
            );
        }
        assert_eq!(model.get_paid_memos(), ["a", "b"]);
    }
}

/// Returns the store of device 0 with the unsigned payment "a", after device `number` has paid "b"
/// and the validators have pruned that certificate.
fn queue_behind_pruned_transfer(number: u8) -> (Model, MemoryStore) {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut first = open_device(&mut model, store.clone(), 0);
    first.enqueue(&[build_payment("a", 1)]).unwrap();
    first.commit_changes().unwrap();
    let mut second = open_device(&mut model, create_store(KeyOrigin::Generated), number);
    pay_key(&mut model, &mut second, "b").unwrap();
    model.is_pruned = true;
    (model, store)
}

#[test]
fn stored_payment_is_made_after_an_indexer_outage() {
    let (mut model, store) = queue_behind_pruned_transfer(1);
    model.is_indexer_down = true;
    let mut machine = open_device(&mut model, store, 0);
    assert!(machine.get_progress().obstacle.is_some());
    model.is_indexer_down = false;
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["b", "a"]);
}

#[test]
fn device_needs_no_restore_after_an_indexer_outage() {
    let (mut model, [mut first, mut second]) = create_devices();
    for key in ["a", "b", "c"] {
        pay_key(&mut model, &mut first, key).unwrap();
    }
    model.is_indexer_down = true;
    let deadline = model.now + Duration::from_secs(5);
    second.enqueue_with_deadline(&build_payment("d", 1), deadline).unwrap();
    let results = model.run_machine(&mut second);
    assert!(matches!(results[..], [(_, Err(WalletError::Unavailable(_)))]), "{results:?}");
    model.is_indexer_down = false;
    pay_key(&mut model, &mut second, "d").unwrap();
}

#[test]
fn stored_payment_is_blocked_across_restarts_while_a_transfer_is_missing() {
    let remedies: [fn(&Model, &mut Machine); 3] = [
        |model, machine| machine.import_certificate(&model.certified[&0]).unwrap(),
        |_, machine| machine.accept_missing_history(),
        |_, machine| machine.confirm_repeats(["a".parse().unwrap()]),
    ];
    for apply_remedy in remedies {
        let (mut model, store) = queue_behind_pruned_transfer(1);
        model.has_indexer = false;
        open_device(&mut model, store.clone(), 0);
        let mut machine = open_device(&mut model, store, 0);
        let Progress { unfinished_count, obstacle, .. } = machine.get_progress();
        assert_eq!((unfinished_count, obstacle.is_some()), (1, true));
        assert_eq!(machine.get_next_timeout(), None);
        apply_remedy(&model, &mut machine);
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["b", "a"]);
    }
}

#[test]
fn blocked_payment_is_not_made_if_the_missing_transfer_is_that_of_a_newer_copy() {
    let (mut model, store) = queue_behind_pruned_transfer(0);
    model.has_indexer = false;
    let mut machine = open_device(&mut model, store, 0);
    machine.import_certificate(&model.certified[&0]).unwrap();
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_)))]));
    assert_eq!(model.get_paid_memos(), ["b"]);
}

#[test]
fn indeterminate_key_is_free_once_its_slot_proves_to_be_that_of_another_device() {
    for is_signed in [true, false] {
        let (mut model, mut first) = create_superseded_device(is_signed);
        (model.is_pruned, model.has_indexer) = (true, false);
        first.request_restore(RestorePolicy::AllValidators);
        assert!(matches!(pay_key(&mut model, &mut first, "a"), Err(WalletError::Indeterminate(_))));
        for _ in 0..2 {
            first.import_certificate(&model.certified[&0]).unwrap();
            first.enqueue(&[build_payment("a", 1)]).unwrap();
            model.run_machine(&mut first);
            assert_eq!(model.get_paid_memos(), ["b", "a"]);
        }
    }
}

/// The model asserts that no slot gets two transfers.
#[test]
fn unsent_transfer_stays_unsent_once_another_device_has_a_lock() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut first = open_device(&mut model, store.clone(), 0);
    model.sign_payments(&mut first, &[build_payment("a", 1)]);
    let signed = sign_without_agreement(&model, "b", [1; _]);
    model.reachable = 0..3;
    model.submit_transfer(signed);
    model.reachable = 3..VALIDATOR_COUNT;
    let mut first = open_device(&mut model, store, 0);
    model.set_down_count(0);
    model.run_machine(&mut first);
    assert_eq!(model.get_paid_memos(), ["b", "a"]);
}

#[test]
fn balance_is_fresh_after_a_query_that_finds_the_lock_of_another_device() {
    let (mut model, [mut first, mut second]) = create_devices();
    model.credit_wallet(500);
    let signed = model.sign_payments(&mut second, &[build_payment("b", 1)]);
    model.reachable = 0..1;
    model.submit_transfer(signed);
    model.set_down_count(0);
    first.request_state_query();
    while !first.get_progress().is_state_queried {
        model.run_actions(&mut first, 1).unwrap();
    }
    assert_eq!(first.get_progress().proven_balance.0, 599);
}

#[test]
fn simultaneous_devices_both_pay() {
    let (mut model, mut devices) = create_devices();
    let transfers = [0, 1].map(|index| {
        model.sign_payments(&mut devices[index], &[build_equal_payment(&index.to_string())])
    });
    for (signed, reachable) in transfers.into_iter().zip([0..3, 3..VALIDATOR_COUNT]) {
        model.reachable = reachable;
        model.submit_transfer(signed);
    }
    model.set_down_count(0);
    for device in &mut devices {
        model.run_machine(device);
    }
    let memos = model.get_paid_memos();
    assert_eq!(memos, ["a", "a"]);
}

#[test]
fn restore_ends_after_its_own_pending_transfer_and_sets_the_device() {
    let mut model = Model::new(100);
    let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    model.sign_payments(&mut machine, &[build_payment("a", 40)]);
    machine.set_device(0).unwrap();
    machine.request_restore(RestorePolicy::AllValidators);
    while !machine.get_progress().is_state_queried {
        model.run_actions(&mut machine, 1).unwrap();
    }
    assert_eq!(machine.get_progress().proven_balance.0, 60);
    assert!(machine.is_following_devices());
}

#[test]
fn new_payment_behind_a_missing_transfer_gets_an_answer_and_is_kept() {
    let (mut model, [mut first, mut second]) = create_devices();
    pay_key(&mut model, &mut second, "b").unwrap();
    (model.is_pruned, model.has_indexer) = (true, false);
    assert!(matches!(pay_key(&mut model, &mut first, "a"), Err(WalletError::Blocked(_))));
    assert_eq!(first.enqueue(&[build_payment("a", 1)]).unwrap(), [PaymentStatus::Blocked]);
    first.import_certificate(&model.certified[&0]).unwrap();
    model.run_machine(&mut first);
    assert_eq!(model.get_paid_memos(), ["b", "a"]);
}

#[test]
fn cancelled_blocked_payment_is_indeterminate_and_unblocks_the_confirmed_ones() {
    let (mut model, store) = queue_behind_pruned_transfer(0);
    model.has_indexer = false;
    let mut machine = model.open_machine(store).unwrap();
    machine.enqueue(&[build_payment("c", 1)]).unwrap();
    model.run_machine(&mut machine);
    machine.confirm_repeats(["c".parse().unwrap()]);
    machine.cancel_payments(&["a".parse().unwrap()]).unwrap_err();
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_))), (_, Ok(_))]));
}

#[test]
fn lookup_requests_one_certificate_at_first_and_after_a_large_one() {
    let mut model = Model::new(10_000);
    let [mut payer, mut follower] =
        [0, 1].map(|number| open_device(&mut model, create_store(KeyOrigin::Generated), number));
    for (sequence, row_count) in [3000, 1, 1, 1, 1, 1].into_iter().enumerate() {
        let rows = (0..row_count).map(|row| build_payment(&format!("{sequence}-{row}"), 1));
        payer.enqueue(&Vec::from_iter(rows)).unwrap();
        model.run_machine(&mut payer);
    }
    follower.request_state_query();
    let mut lookups = Vec::new();
    while let Some(action) = follower.poll(model.now).unwrap().action {
        if let Action::FetchCertificates(sequences) = &action {
            lookups.push(sequences.clone());
        }
        follower.handle_result(model.now, model.perform_action(action));
    }
    assert_eq!(lookups, [0..1, 1..2, 2..6]);
}

/// Pays `key` in the next slot, as a wallet of release 0.4.0 without a device number does.
pub fn pay_from_unnumbered_wallet(model: &mut Model, key: &str) {
    let signed = sign_without_agreement(model, key, [7; _]);
    model.submit_transfer(signed);
}

#[test]
fn device_repeats_a_payment_of_an_unnumbered_wallet_only_after_a_confirmation() {
    for is_stored in [true, false] {
        let (mut model, [mut device, _]) = create_devices();
        pay_from_unnumbered_wallet(&mut model, "a");
        for payment in ["a", "b"].map(|key| build_payment(key, 1)) {
            match is_stored {
                true => drop(device.enqueue(&[payment]).unwrap()),
                false => drop(device.enqueue_with_deadline(&payment, Duration::MAX).unwrap()),
            }
        }
        let results = model.run_machine(&mut device);
        assert_eq!(model.get_paid_memos(), ["a", "b"]);
        assert!(matches!(results[0].1, Err(WalletError::PossibleRepeat { .. })));
        let retry = pay_key(&mut model, &mut device, "a");
        assert!(matches!(retry, Err(WalletError::PossibleRepeat { .. })));
        device.confirm_repeats(["a".parse().unwrap()]);
        pay_key(&mut model, &mut device, "a").unwrap();
    }
}

#[test]
fn blocked_payment_is_not_made_if_the_missing_transfer_of_an_unnumbered_wallet_has_it() {
    let (mut model, [mut device, _]) = create_devices();
    pay_from_unnumbered_wallet(&mut model, "a");
    (model.is_pruned, model.has_indexer) = (true, false);
    device.enqueue(&["a", "b"].map(|key| build_payment(key, 1))).unwrap();
    model.run_machine(&mut device);
    device.import_certificate(&model.certified[&0]).unwrap();
    let results = model.run_machine(&mut device);
    assert_eq!(model.get_paid_memos(), ["a", "b"]);
    assert!(matches!(results[..], [(_, Err(WalletError::PossibleRepeat { .. })), (_, Ok(_))]));
}

#[test]
fn device_repeats_no_batch_of_an_earlier_release_that_has_the_marker() {
    let (mut model, [mut device, _]) = create_devices();
    model.submit_transfer(sign_batch_without_agreement(&model, &["a", "b"], [0xde; _]));
    for key in ["a", "b"] {
        let result = pay_key(&mut model, &mut device, key);
        assert!(matches!(result, Err(WalletError::PossibleRepeat { .. })), "{result:?}");
    }
    pay_key(&mut model, &mut device, "c").unwrap();
    assert_eq!(model.get_paid_memos(), ["a", "b", "c"]);
}

#[test]
fn output_of_a_batch_with_a_key_tag_needs_no_confirmation_under_another_key() {
    let (mut model, [mut first, mut second]) = create_devices();
    first.enqueue(&["a1", "a2"].map(|key| build_payment(key, 1))).unwrap();
    model.run_machine(&mut first);
    assert_eq!(model.certified.len(), 1);
    second.enqueue(&[Payment { key: "b".parse().unwrap(), ..build_payment("a1", 1) }]).unwrap();
    model.run_machine(&mut second);
    assert_eq!(model.get_paid_memos(), ["a1", "a2", "a1"]);
}

#[test]
fn device_repeats_no_payment_of_an_unnumbered_wallet_of_0_4_whatever_its_second_byte() {
    for byte in (0..=u8::MAX).filter(|byte| *byte != 0xde) {
        let (mut model, [mut device, _]) = create_devices();
        let mut random_bytes = [7; _];
        random_bytes[1] = byte;
        model.submit_transfer(sign_without_agreement(&model, "a", random_bytes));
        pay_key(&mut model, &mut device, "a").unwrap_err();
        assert_eq!(model.get_paid_memos(), ["a"], "{byte}");
    }
}

#[test]
#[should_panic(expected = "known issue: a random byte of 0.3.0 equals the marker of a device")]
fn known_issue_device_repeats_one_in_256_transfers_of_an_unnumbered_wallet_of_0_3() {
    let (mut model, [mut device, _]) = create_devices();
    model.submit_transfer(sign_without_agreement(&model, "a", [0xde; _]));
    pay_key(&mut model, &mut device, "a").ok();
    assert!(
        model.get_paid_memos().len() < 2,
        "known issue: a random byte of 0.3.0 equals the marker of a device"
    );
}
