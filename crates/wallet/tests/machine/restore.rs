//! Outdated copies of a wallet, and wallets that have only the key.

use std::time::Duration;

use quorumpay_protocol::{Sequence, message::SlotStatus, testing::TestNetwork};
use quorumpay_testkit::byzantine::ReadMutation::*;
use quorumpay_wallet::*;

use crate::model::*;

fn pay_each(model: &mut Model, machine: &mut WalletMachine<MemoryStore>, keys: &[&str]) {
    for key in keys {
        machine.enqueue(&[build_payment(key, 1)]).unwrap();
        model.run_machine(machine);
    }
}

/// Leaves an owner's transfer for the payment `key` locked at the last validator alone.
fn leave_pending_transfer(model: &mut Model, store: MemoryStore, key: &str) {
    let mut machine = model.open_default(store);
    model.run_machine(&mut machine);
    machine.enqueue(&[build_payment(key, 1)]).unwrap();
    model.reachable = VALIDATOR_COUNT - 1..VALIDATOR_COUNT;
    model.run_machine(&mut machine);
    model.set_down_count(0);
}

#[test]
fn outdated_copy_signs_nothing_until_it_is_restored() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut original = model.open_machine(store.clone()).unwrap();
    pay_each(&mut model, &mut original, &["a"]);
    original.enqueue(&[build_payment("b", 1)]).unwrap();
    original.request_state_query();
    model.run_actions(&mut original, 1).unwrap();
    let backup = store.copy_contents();
    pay_each(&mut model, &mut original, &["b", "c"]);

    // The two Byzantine validators hide the later transfers, and two honest validators are unreachable.
    for byzantine_validator in 0..2 {
        let status = SlotStatus::Open { lock: None, proof: None };
        model.cluster.set_mutation(
            byzantine_validator,
            [ReplaceSequences(Sequence(1)), ReplaceSlots(status)],
        );
    }
    model.set_down_count(2);
    let results = model.run_machine(&mut model.open_machine(backup.clone()).unwrap());
    assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_)))]));

    let mut copy = model.open_machine(backup).unwrap();
    assert!(matches!(copy.enqueue(&[build_payment("d", 1)]), Err(WalletError::NeedsRestore)));
    model.cluster.nodes.iter_mut().for_each(|node| node.interceptor = None);
    model.set_down_count(0);
    copy.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut copy);
    assert_eq!(copy.enqueue(&[build_payment("b", 1)]).unwrap(), [PaymentStatus::Indeterminate]);
    copy.import_certificate(&model.certified[&1]).unwrap();
    pay_each(&mut model, &mut copy, &["d"]);
    assert_eq!(model.get_paid_memos(), ["a", "b", "c", "d"]);
}

#[test]
fn one_lock_reveals_an_outdated_copy() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut copy = model.open_machine(store.copy_contents()).unwrap();
    leave_pending_transfer(&mut model, store, "a");
    pay_each(&mut model, &mut copy, &["b"]);
    assert_eq!(copy.get_progress().restore, RestoreState::Needed);

    copy.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut copy);
    assert_eq!(copy.get_progress().restore, RestoreState::NotNeeded);
    assert_eq!(model.get_paid_memos(), ["a"]);
}

#[test]
fn imported_key_needs_every_validator_or_a_confirmation() {
    let mut model = Model::new(100);
    leave_pending_transfer(&mut model, create_store(KeyOrigin::Generated), "a");
    let mut machine = model.open_machine(create_store(KeyOrigin::Imported)).unwrap();
    model.set_down_count(1);
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    assert_eq!(machine.get_progress().restore, RestoreState::Unconfirmed { reply_count: 6 });
    assert!(matches!(machine.enqueue(&[build_payment("b", 1)]), Err(WalletError::NeedsRestore)));

    model.set_down_count(0);
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    pay_each(&mut model, &mut machine, &["b"]);
    assert_eq!(model.get_paid_memos(), ["a", "b"]);
}

#[test]
fn byzantine_validators_cannot_set_the_restored_sequence() {
    let mut model = Model::new(100);
    let mut original = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    pay_each(&mut model, &mut original, &["a", "b"]);
    let other_network = TestNetwork::new(VALIDATOR_COUNT, &[1]);
    let false_certificates = [
        other_network.certify_transfer(&other_network.sign_transfer(0, 8, &[(1, 1)])),
        model.cluster.test.certify_transfer(&model.cluster.test.sign_transfer(3, 8, &[(1, 1)])),
    ];
    for (byzantine_validator, certificate) in false_certificates.into_iter().enumerate() {
        let mutations = [
            ReplaceSequences(Sequence(9)),
            ReplaceSlots(SlotStatus::Applied),
            ReplaceCertificate(certificate.into()),
        ];
        model.cluster.set_mutation(byzantine_validator, mutations);
    }
    model
        .cluster
        .set_mutation(2, ReplaceLocks(other_network.sign_transfer(0, 2, &[(1, 1)]).into()));

    let mut machine = model.open_machine(create_store(KeyOrigin::Imported)).unwrap();
    machine.request_restore(RestorePolicy::Quorum);
    model.run_machine(&mut machine);
    let progress = machine.get_progress();
    assert_eq!((progress.restore, progress.next_sequence), (RestoreState::NotNeeded, Sequence(2)));
}

#[test]
fn restored_backup_repeats_no_payment_without_confirmation() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let backup = store.copy_contents();
    let mut original = model.open_machine(store.clone()).unwrap();
    pay_each(&mut model, &mut original, &["a", "b", "c", "last"]);
    leave_pending_transfer(&mut model, store, "pending");
    let mut copy = model.open_machine(backup.clone()).unwrap();
    model.run_machine(&mut copy);
    copy.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut copy);

    let payments = ["a", "b", "c", "last", "pending", "new"].map(|key| build_payment(key, 1));
    let list_refused_keys = |copy: &mut WalletMachine<_>| {
        copy.poll(model.now).unwrap();
        match model.open_machine(backup.clone()).unwrap().enqueue(&payments) {
            Err(WalletError::PossibleRepeat { keys, missing_transfer_count }) => (
                Vec::from_iter(keys.iter().map(IdempotencyKey::as_str)).join(" "),
                missing_transfer_count,
            ),
            result => panic!("{result:?}"),
        }
    };
    let test = &model.cluster.test;
    let mut forged = model.certified[&0].clone();
    forged.transfer = test.sign_transfer(0, 0, &[(2, 1)]).transfer;
    assert!(copy.import_certificate(&forged).is_err());
    copy.import_certificate(&test.certify_transfer(&test.sign_transfer(2, 0, &[(1, 1)]))).unwrap();
    assert_eq!(list_refused_keys(&mut copy), ("a b c last pending new".into(), 3));
    copy.import_certificate(&model.certified[&1]).unwrap();
    assert_eq!(copy.get_progress().missing_sequences, [0..1, 2..3]);
    copy.accept_missing_history();
    assert_eq!(list_refused_keys(&mut copy), ("b last pending".into(), 0));

    copy.confirm_repeats([payments[1].key.clone()]);
    pay_each(&mut model, &mut copy, &["b", "new"]);
    assert_eq!(model.get_paid_memos(), ["a", "b", "c", "last", "pending", "b", "new"]);
}

#[test]
fn backup_needs_every_validator_or_a_confirmation() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let backup = store.copy_contents();
    leave_pending_transfer(&mut model, store, "a");
    let mut machine = model.open_machine(backup.clone()).unwrap();
    machine.enqueue(&[build_payment("b", 1)]).unwrap();
    model.set_down_count(1);
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    assert_eq!(machine.get_progress().restore, RestoreState::Unconfirmed { reply_count: 6 });

    let mut machine = model.open_machine(backup).unwrap();
    assert!(matches!(machine.enqueue(&[build_payment("c", 1)]), Err(WalletError::NeedsRestore)));
    model.run_machine(&mut machine);
    model.set_down_count(0);
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    pay_each(&mut model, &mut machine, &["c"]);
    assert_eq!(model.get_paid_memos(), ["a", "c"]);
}

#[test]
fn restore_is_not_decided_by_a_state_query_that_preceded_it() {
    let mut model = Model::new(100);
    let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    model.set_down_count(1);
    let result = model.perform_action(machine.poll(model.now).unwrap().action.unwrap());
    machine.request_restore(RestorePolicy::AllValidators);
    machine.handle_result(model.now, result);
    model.set_down_count(0);
    model.run_machine(&mut machine);
    assert_eq!(machine.get_progress().restore, RestoreState::NotNeeded);
}

#[test]
fn new_payments_of_an_outdated_copy_succeed_after_its_restore() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut copy = model.open_machine(store.copy_contents()).unwrap();
    let mut original = model.open_machine(store).unwrap();
    pay_each(&mut model, &mut original, &["a"]);
    copy.enqueue(&[build_payment("b", 1)]).unwrap();
    copy.enqueue_with_deadline(&build_payment("c", 1), Duration::MAX).unwrap();
    assert!(matches!(
        model.run_machine(&mut copy)[..],
        [(_, Err(WalletError::Indeterminate(_))), (_, Err(WalletError::NeedsRestore))]
    ));
    copy.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut copy);
    pay_each(&mut model, &mut copy, &["b", "c"]);
    assert_eq!(model.get_paid_memos(), ["a", "b", "c"]);
}

/// Leaves a default wallet's transfer for "a" locked at the last validator alone, which then goes down.
fn hide_pending_transfer(model: &mut Model, store: MemoryStore) {
    let mut machine = model.open_machine(store).unwrap();
    let signed = model.sign_payments(&mut machine, &[build_payment("a", 1)]);
    model.reachable = VALIDATOR_COUNT - 1..VALIDATOR_COUNT;
    model.submit_transfer(signed);
    model.set_down_count(1);
}

#[test]
fn restore_by_a_quorum_completes_the_pending_transfer_of_another_copy() {
    let mut model = Model::new(100).with_agreement();
    hide_pending_transfer(&mut model, create_store(KeyOrigin::Generated));
    let mut machine = model.open_machine(create_store(KeyOrigin::Imported)).unwrap();
    machine.request_restore(RestorePolicy::Quorum);
    model.run_machine(&mut machine);
    pay_each(&mut model, &mut machine, &["b"]);
    assert_eq!(model.get_paid_memos(), ["a", "b"]);
}

#[test]
fn backup_that_hears_only_a_quorum_signs_no_second_transfer() {
    let (mut model, store) = (Model::new(100).with_agreement(), create_store(KeyOrigin::Generated));
    let mut backup = model.open_machine(store.copy_contents()).unwrap();
    hide_pending_transfer(&mut model, store);
    pay_each(&mut model, &mut backup, &["b"]);
    assert_eq!(backup.get_progress().restore, RestoreState::Needed);
    backup.request_restore(RestorePolicy::Quorum);
    model.run_machine(&mut backup);
    pay_each(&mut model, &mut backup, &["b"]);
    assert_eq!(model.get_paid_memos(), ["a", "b"]);
}

/// The model asserts that no slot gets two transfers.
#[test]
fn reopened_wallet_does_not_send_its_transfer_after_another_copy_has_a_lock() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    model.sign_payments(&mut model.open_default(store.clone()), &[build_payment("a", 1)]);
    leave_pending_transfer(&mut model, create_store(KeyOrigin::Generated), "b");
    let mut machine = model.open_machine(store).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(machine.get_progress().restore, RestoreState::Needed);
}

#[test]
fn payment_that_a_snapshot_of_the_open_store_has_made_is_indeterminate() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut original = model.open_machine(store.clone()).unwrap();
    original.enqueue(&[build_payment("a", 1)]).unwrap();
    original.commit_changes().unwrap();
    model.run_machine(&mut model.open_machine(store.copy_contents()).unwrap());
    let results = model.run_machine(&mut original);
    assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_)))]));
    let cancellation = original.cancel_payments(&["a".parse().unwrap()]);
    assert!(matches!(cancellation, Err(WalletError::Indeterminate(_))));
}

/// The model asserts that no slot gets two transfers.
#[test]
fn unsent_transfer_is_not_resubmitted_without_the_replies_of_a_quorum() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut first = model.open_default(store.clone());
    model.sign_payments(&mut first, &[build_payment("a", 1)]);
    let mut reopened = model.open_machine(store.copy_contents()).unwrap();
    leave_pending_transfer(&mut model, create_store(KeyOrigin::Generated), "b");
    model.set_down_count(3);
    model.run_machine(&mut first);
    model.run_machine(&mut reopened);
    model.set_down_count(0);
    reopened.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut reopened);
    assert_eq!(model.get_paid_memos(), ["b"]);
}
