//! Stores of earlier releases, with contents that this release would not have written.

use quorumpay_protocol::{
    Address, Amount, OpeningFee, Sequence, SignedTransfer, Slot, Transfer, codec,
    testing::TestNetwork,
};
use quorumpay_wallet::*;

use crate::{
    devices::{open_device, pay_key},
    model::*,
};

fn open_old_store(
    model: &Model,
    update_contents: impl FnOnce(&mut StoreContents),
) -> WalletMachine<MemoryStore> {
    model.open_machine(create_old_store(model, update_contents)).unwrap()
}

/// Returns a store of format version 2, as release 0.3.0 leaves it after migrating an older one.
fn create_old_store(
    model: &Model,
    update_contents: impl FnOnce(&mut StoreContents),
) -> MemoryStore {
    const VERSION_KEY: u8 = 0;
    let mut contents = StoreContents {
        address: TestNetwork::derive_address(0),
        network_id: *model.cluster.test.network.get_id(),
        next_sequence: Sequence::ZERO,
        proven_balance: Amount::ZERO,
        is_last_undelivered: false,
        needs_restore: false,
        pending: None,
        received: Vec::new(),
        certificates: Vec::new(),
        finished: Vec::new(),
        queue: Vec::new(),
        lacks_checksums: false,
    };
    update_contents(&mut contents);
    let mut store = MemoryStore::default();
    import_store(&mut store, contents).unwrap();
    assert_eq!(store.read_value(&[VERSION_KEY]).unwrap(), Some(codec::encode(&2u32)));
    store
}

fn sign_first_transfer(model: &Model, payments: &[Payment]) -> SignedTransfer {
    sign_transfer(model, Sequence::ZERO, payments)
}

fn sign_transfer(model: &Model, sequence: Sequence, payments: &[Payment]) -> SignedTransfer {
    let slot = Slot { sender: TestNetwork::derive_address(0), sequence };
    let outputs = Vec::from_iter(payments.iter().map(|payment| payment.output.clone()));
    let transfer = Transfer::new_randomized(slot, outputs, Default::default()).unwrap();
    transfer.sign(model.cluster.test.network.get_id(), &TestNetwork::derive_account_key(0))
}

fn build_queue_with_invalid_recipient() -> Vec<Payment> {
    let mut payments = ["a", "invalid", "b"].map(|key| build_payment(key, 1));
    payments[1].output.recipient = Address([0; 32]);
    payments.into()
}

#[test]
fn payment_with_the_memo_of_the_fee_is_made_once() {
    let payments = ["a", OpeningFee::MEMO].map(|key| build_payment(key, 1));
    for is_signed in [false, true] {
        let mut model = Model::new(100);
        let mut machine = open_old_store(&model, |contents| {
            contents.queue = payments.to_vec();
            contents.pending = is_signed.then(|| sign_first_transfer(&model, &payments));
        });
        assert!(matches!(model.run_machine(&mut machine)[..], [(_, Ok(_)), (_, Ok(_))]));
        assert_eq!(model.get_paid_memos(), ["a", OpeningFee::MEMO]);
    }
}

/// Returns a store that has taken the second, final payment for the fee.
fn create_store_with_a_misread_fee(is_repeat_signed: bool) -> (Model, MemoryStore, [Payment; 2]) {
    let (mut model, payments) =
        (Model::new(100), ["a", OpeningFee::MEMO].map(|key| build_payment(key, 1)));
    model.submit_transfer(sign_first_transfer(&model, &payments));
    let certificate = model.certified[&0].clone();
    let transfer_id = certificate.verify(&model.cluster.test.network).unwrap();
    let store = create_old_store(&model, |contents| {
        let status = StoredStatus::Final { sequence: Sequence::ZERO, output_index: 0 };
        contents.finished = vec![(payments[0].clone(), status)];
        contents.queue = vec![payments[1].clone()];
        contents.certificates = vec![(transfer_id, certificate)];
        contents.next_sequence = Sequence(1);
        contents.pending =
            is_repeat_signed.then(|| sign_transfer(&model, Sequence(1), &contents.queue));
    });
    (model, store, payments)
}

#[test]
fn final_payment_that_was_taken_for_the_fee_is_not_made_again() {
    let (mut model, store, payments) = create_store_with_a_misread_fee(false);
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.run_machine(&mut machine);
    let status = machine.read_statuses(&payments).unwrap().remove(1);
    assert_eq!(model.get_paid_memos(), ["a", OpeningFee::MEMO]);
    assert!(matches!(status, PaymentStatus::Final(Receipt { output_index: 1, .. })));
}

/// A migration numbers the finished payments in the order of their keys.
#[test]
fn queued_payment_that_equals_the_last_final_one_is_made() {
    for memo in ["a", OpeningFee::MEMO] {
        let mut model = Model::new(100);
        let payments = ["order-9", "order-10", "order-11"]
            .map(|key| Payment { key: key.parse().unwrap(), ..build_payment(memo, 1) });
        model.submit_transfer(sign_first_transfer(&model, &payments[..2]));
        let certificate = model.certified[&0].clone();
        let transfer_id = certificate.verify(&model.cluster.test.network).unwrap();
        let mut machine = open_old_store(&model, |contents| {
            contents.finished = Vec::from([1, 0].map(|output_index| {
                let status = StoredStatus::Final { sequence: Sequence::ZERO, output_index };
                (payments[usize::from(output_index)].clone(), status)
            }));
            contents.queue = vec![payments[2].clone()];
            contents.certificates = vec![(transfer_id, certificate)];
            contents.next_sequence = Sequence(1);
        });
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), [memo; 3]);
    }
}

#[test]
fn repeat_that_release_0_3_has_signed_is_sent_only_after_confirmation() {
    let (mut model, store, payments) = create_store_with_a_misread_fee(true);
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.run_machine(&mut machine);
    let expected = UnconfirmedPayment::SignedRepeat(payments[1].key.clone());
    assert!(
        matches!(machine.enqueue(&payments), Err(WalletError::Unconfirmed(actual)) if actual == expected)
    );
    machine.enqueue(&[build_payment("b", 1)]).unwrap();
    machine.request_state_query();
    model.run_machine(&mut machine);
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["a", OpeningFee::MEMO]);
    assert_eq!(machine.get_progress().obstacle, Some(RetryReason::Unconfirmed(expected)));

    machine.confirm_repeats([payments[1].key.clone()]);
    machine.commit_changes().unwrap();
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["a", OpeningFee::MEMO, OpeningFee::MEMO, "b"]);
}

#[test]
fn signed_repeat_that_a_gateway_completes_needs_no_confirmation() {
    let (mut model, store, payments) = create_store_with_a_misread_fee(true);
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.run_machine(&mut machine);
    model.submit_transfer(sign_transfer(&model, Sequence(1), &payments[1..]));
    machine.enqueue(&[build_payment("b", 1)]).unwrap();
    machine.request_state_query();
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["a", OpeningFee::MEMO, OpeningFee::MEMO, "b"]);
}

#[test]
fn store_without_checksums_makes_only_signed_or_confirmed_payments() {
    let mut model = Model::new(100);
    let payments = ["signed", "cancelled", "confirmed"].map(|key| build_payment(key, 1));
    let mut machine = open_old_store(&model, |contents| {
        (contents.queue, contents.lacks_checksums) = (payments.to_vec(), true);
        contents.pending = Some(sign_first_transfer(&model, &payments[..1]));
    });
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["signed"]);
    assert!(matches!(machine.enqueue(&payments), Err(WalletError::Unconfirmed(_))));
    // The stored key of the signed payment may be damaged, and this one may be the original.
    let repeat = Payment { key: "original".parse().unwrap(), ..payments[0].clone() };
    assert!(matches!(machine.enqueue(&[repeat]), Err(WalletError::PossibleRepeat { .. })));

    machine.confirm_repeats([payments[2].key.clone()]);
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["signed"]);
    model.cancel_payments(&mut machine, &["cancelled"]).unwrap();
    model.run_machine(&mut machine);
    machine.enqueue(&payments[1..2]).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["signed", "confirmed", "cancelled"]);
}

#[test]
fn migrated_store_confirms_its_unsigned_payments_unless_it_has_signed_since() {
    for has_signed_since in [false, true] {
        let mut model = Model::new(100);
        let payments = ["signed", "queued"].map(|key| build_payment(key, 1));
        let store = create_old_store(&model, |contents| {
            let signed = sign_first_transfer(&model, &payments[..1]);
            // Releases before 0.3.0 sign kind 0.
            let plain = Transfer::new(*signed.transfer.get_slot(), signed.transfer.get_outputs());
            let key = TestNetwork::derive_account_key(0);
            let plain = plain.unwrap().sign(&contents.network_id, &key);
            contents.pending = Some(if has_signed_since { signed } else { plain });
            contents.queue = payments.to_vec();
        });
        let open_machine = |model: &Model| {
            let mut machine = model.open_machine(store.clone()).unwrap();
            machine.distrust_migrated_payments();
            machine
        };
        let mut machine = open_machine(&model);
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos().contains(&"queued"), has_signed_since);
        machine.confirm_repeats([payments[1].key.clone()]);
        machine.commit_changes().unwrap();
        let mut machine = open_machine(&model);
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["signed", "queued"]);
    }
}

#[test]
fn restored_store_confirms_no_payment_after_an_imported_transfer_of_kind_0() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Imported));
    let slot = Slot { sender: TestNetwork::derive_address(0), sequence: Sequence::ZERO };
    let plain = Transfer::new(slot, vec![build_payment("plain", 1).output]).unwrap();
    let network_id = *model.cluster.test.network.get_id();
    model.submit_transfer(plain.sign(&network_id, &TestNetwork::derive_account_key(0)));
    let mut machine = model.open_default(store.clone());
    crate::devices::defaults::restore_wallet(&mut model, &mut machine);
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    machine.commit_changes().unwrap();

    let mut machine = model.open_default(store);
    machine.distrust_migrated_payments();
    model.run_machine(&mut machine);
    assert!(model.get_paid_memos().contains(&"a"));
}

#[test]
fn cancellation_does_not_make_a_store_count_as_migrated() {
    let mut model = Model::new(100);
    let payments = ["signed", "queued"].map(|key| build_payment(key, 1));
    let store = create_old_store(&model, |contents| {
        contents.pending = Some(sign_first_transfer(&model, &payments[..1]));
        contents.queue = payments.to_vec();
    });
    let mut machine = model.open_default(store.clone());
    machine.prepare_cancellation(&[payments[0].key.clone()]).unwrap();
    while model.certified.is_empty() {
        model.run_actions(&mut machine, 1).unwrap();
    }
    machine.commit_changes().unwrap();

    let mut machine = model.open_default(store);
    machine.distrust_migrated_payments();
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["queued"]);
}

#[test]
fn restore_cancellation_and_other_device_confirm_no_payment() {
    for is_signed_repeat in [false, true] {
        let (mut model, store, payments) = create_store_with_a_misread_fee(is_signed_repeat);
        let store = match is_signed_repeat {
            true => store,
            false => {
                model = Model::new(100);
                create_old_store(&model, |contents| {
                    (contents.queue, contents.lacks_checksums) = (payments.to_vec(), true);
                })
            }
        };
        let paid_count = model.get_paid_memos().len();
        let mut machine = model.open_machine(store.clone()).unwrap();
        machine.enqueue(&[build_payment("cancelled", 1)]).unwrap();
        model.cancel_payments(&mut machine, &["cancelled"]).unwrap();
        machine.request_restore(RestorePolicy::AllValidators);
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos().len(), paid_count);

        let mut other = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
        other.request_restore(RestorePolicy::AllValidators);
        model.run_machine(&mut other);
        other.accept_missing_history();
        pay_key(&mut model, &mut other, "other").unwrap();
        // The signed repeat is resent for the used slot, which the model would refuse.
        model.sent.clear();
        let mut machine = model.open_machine(store).unwrap();
        machine.request_restore(RestorePolicy::AllValidators);
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos()[paid_count..], ["other"]);
    }
}

#[test]
#[should_panic(expected = "known issue: an unpaid key of 0.3.0 stays indeterminate")]
fn known_issue_unpaid_key_of_release_0_3_stays_indeterminate_after_a_restore() {
    let (mut model, payment) = (Model::new(100), build_payment("a", 1));
    let mut machine = open_old_store(&model, |contents| {
        contents.finished = vec![(payment.clone(), StoredStatus::Indeterminate)];
    });
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    assert!(
        !matches!(machine.read_statuses(&[payment]).unwrap()[..], [PaymentStatus::Indeterminate]),
        "known issue: an unpaid key of 0.3.0 stays indeterminate"
    );
}

/// The error of 0.3.0 promised that the wallet would not make the payment, and advised a new key.
#[test]
fn indeterminate_key_of_release_0_3_is_not_paid_after_its_replacement() {
    let (mut model, payment) = (Model::new(100), build_payment("a", 1));
    let replacement = [build_payment("a, second attempt", 1)];
    model.submit_transfer(sign_first_transfer(&model, &replacement));
    let certificate = model.certified[&0].clone();
    let transfer_id = certificate.verify(&model.cluster.test.network).unwrap();
    let mut machine = open_old_store(&model, |contents| {
        let status = StoredStatus::Final { sequence: Sequence::ZERO, output_index: 0 };
        contents.finished =
            vec![(payment.clone(), StoredStatus::Indeterminate), (replacement[0].clone(), status)];
        contents.certificates = vec![(transfer_id, certificate)];
        contents.next_sequence = Sequence(1);
    });
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    machine.enqueue(&[payment]).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["a, second attempt"]);
}

#[test]
fn unsigned_payment_to_an_invalid_recipient_fails_alone() {
    let mut model = Model::new(100);
    let mut machine =
        open_old_store(&model, |contents| contents.queue = build_queue_with_invalid_recipient());
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[..], [(_, Err(WalletError::InvalidRecipient)), _, _]));
    assert_eq!(model.get_paid_memos(), ["a", "b"]);
}

#[test]
fn restore_drops_a_transfer_that_validators_refuse_for_its_recipient() {
    let mut model = Model::new(100);
    let mut machine = open_old_store(&model, |contents| {
        contents.queue = build_queue_with_invalid_recipient();
        contents.pending = Some(sign_first_transfer(&model, &contents.queue));
    });
    assert!(model.run_machine(&mut machine).is_empty());
    machine.request_restore(RestorePolicy::AllValidators);
    // The store does not own the slot, so a fence of five actions precedes its transfer.
    for _ in 0..15 {
        model.run_actions(&mut machine, 1).unwrap();
        // The slot gets a second transfer, which the model would refuse.
        model.sent.clear();
    }
    assert_eq!(model.get_paid_memos(), ["a", "b"]);
}

#[test]
fn sequences_without_a_payment_of_the_store_are_missing() {
    let mut machine = open_old_store(&Model::new(100), |contents| {
        contents.finished = Vec::from_iter((0..5000).rev().map(|number| {
            let status = StoredStatus::Final { sequence: Sequence(number + 2), output_index: 0 };
            (build_payment(&number.to_string(), 1), status)
        }));
        contents.next_sequence = Sequence(5005);
    });
    assert_eq!(machine.get_progress().missing_sequences, [0..2, 5002..5005]);
    let result = machine.enqueue(&[build_payment("a", 1)]);
    assert!(matches!(result, Err(WalletError::PossibleRepeat { .. })));
}

#[test]
fn transfer_signed_without_its_fee_is_replaced_by_one_with_the_fee() {
    let (mut model, ..) = crate::openings::open_wallet(100);
    let mut machine = open_old_store(&model, |contents| {
        contents.queue = vec![crate::openings::build_payment_to(10, "a", 1)];
        contents.pending = Some(sign_first_transfer(&model, &contents.queue));
    });
    assert!(matches!(model.run_machine(&mut machine)[..], [(_, Ok(_))]));
    assert_eq!(model.certified[&1].transfer.split_opening_fee().1, Amount(10));
}

#[test]
fn transfer_signed_without_its_fee_is_cancelled_and_the_repeat_pays_the_fee() {
    let (mut model, ..) = crate::openings::open_wallet(100);
    let payment = crate::openings::build_payment_to(10, "a", 1);
    let mut machine = open_old_store(&model, |contents| {
        contents.queue = vec![payment.clone()];
        contents.pending = Some(sign_first_transfer(&model, &contents.queue));
    });
    assert!(model.run_actions(&mut machine, 2).unwrap().is_empty());
    machine.prepare_cancellation(std::slice::from_ref(&payment.key)).unwrap();
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[..], [(_, Err(WalletError::Cancelled(_)))]), "{results:?}");
    machine.enqueue(&[payment]).unwrap();
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[..], [(_, Ok(_))]), "{results:?}");
}
