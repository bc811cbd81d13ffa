//! Outdated copies of a wallet, and wallets that have only the key.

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

/// Leaves a transfer for the payment `key` locked at the last validator alone.
fn leave_pending_transfer(model: &mut Model, store: MemoryStore, key: &str) {
    let mut machine = model.open_machine(store).unwrap();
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

    // The two liars hide the later transfers, and two honest validators are unreachable.
    for liar in 0..2 {
        let status = SlotStatus::Open { lock: None, proof: None };
        model.cluster.set_mutation(liar, [ReplaceSequences(Sequence(1)), ReplaceSlots(status)]);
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
fn liars_cannot_set_the_restored_sequence() {
    let mut model = Model::new(100);
    let mut original = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    pay_each(&mut model, &mut original, &["a", "b"]);
    let other_network = TestNetwork::new(VALIDATOR_COUNT, &[1]);
    let false_certificates = [
        other_network.certify_transfer(&other_network.sign_transfer(0, 8, &[(1, 1)])),
        model.cluster.test.certify_transfer(&model.cluster.test.sign_transfer(3, 8, &[(1, 1)])),
    ];
    for (liar, certificate) in false_certificates.into_iter().enumerate() {
        let mutations = [
            ReplaceSequences(Sequence(9)),
            ReplaceSlots(SlotStatus::Applied),
            ReplaceCertificate(certificate.into()),
        ];
        model.cluster.set_mutation(liar, mutations);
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
