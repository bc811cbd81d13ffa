//! A key outside the wallet.

use std::time::Duration;

use quorumpay_protocol::testing::TestNetwork;
use quorumpay_wallet::*;

use crate::model::*;

fn open_owner() -> (Model, WalletMachine<MemoryStore>) {
    let (mut model, key) = (Model::new(100), AccountKey::External(TestNetwork::derive_address(0)));
    let (network, store) = (model.cluster.test.network.clone(), create_store(KeyOrigin::Generated));
    let mut machine = WalletMachine::open(network, key, store, [0; 32]).unwrap();
    model.run_machine(&mut machine);
    (model, machine)
}

#[test]
fn signer_error_or_invalid_signature_fails_that_payment_alone() {
    for signature in [Err("timeout".into()), Ok([1; 64])] {
        let (mut model, mut machine) = open_owner();
        let [first, second] = ["a", "b"].map(|key| [build_payment(key, 1)]);
        machine.enqueue(&first).unwrap();
        assert!(matches!(machine.poll(model.now).unwrap().action, Some(Action::Sign(_))));
        let key = first[0].key.clone();
        assert!(matches!(
            machine.cancel_payments(&[key]),
            Err(WalletError::CancellationUnconfirmed(_))
        ));
        machine.enqueue(&second).unwrap();
        machine.handle_result(model.now, ActionResult::Sign(signature));
        let results = model.run_machine(&mut machine);
        assert!(matches!(results[..], [(_, Err(WalletError::SignerFailed(_))), (_, Ok(_))]));
        machine.enqueue(&first).unwrap();
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["b", "a"]);
    }
}

#[test]
fn signer_timeout_ends_only_payments_with_a_deadline() {
    let (mut model, mut machine) = open_owner();
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    for key in ["b", "c"] {
        machine.enqueue_with_deadline(&build_payment(key, 1), Duration::MAX).unwrap();
    }
    assert!(matches!(machine.poll(model.now).unwrap().action, Some(Action::Sign(_))));
    machine.enqueue(&[build_payment("c", 1)]).unwrap();
    model.now += SIGNER_TIMEOUT;
    machine.handle_result(model.now, ActionResult::Sign(Err("no signature".into())));
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[0], (_, Err(WalletError::SignerFailed(_)))));
    assert_eq!(model.get_paid_memos(), ["a", "c"]);
}

#[test]
fn signer_error_keeps_the_payments_of_an_earlier_opening() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut earlier = model.open_machine(store.clone()).unwrap();
    earlier.enqueue(&[build_payment("a", 1)]).unwrap();
    earlier.commit_changes().unwrap();
    let key = AccountKey::External(earlier.get_address());
    let mut machine =
        WalletMachine::open(earlier.get_network().clone(), key, store, [0; 32]).unwrap();
    machine.enqueue(&[build_payment("b", 1)]).unwrap();
    model.run_actions(&mut machine, 1).unwrap();
    assert!(matches!(machine.poll(model.now).unwrap().action, Some(Action::Sign(_))));
    machine.handle_result(model.now, ActionResult::Sign(Err("connection refused".into())));
    assert!(machine.get_progress().obstacle.is_some());
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[..], [(_, Err(WalletError::SignerFailed(_))), (_, Ok(_))]));
    assert_eq!(model.get_paid_memos(), ["a"]);
}

#[test]
fn signer_failure_before_a_proposal_ends_the_same_payments_as_in_an_owner() {
    for (answered_count, delay, expected) in [
        (0, Duration::ZERO, ["loaded"].as_slice()),
        (1, Duration::ZERO, &["loaded"]),
        (1, SIGNER_TIMEOUT, &["loaded", "stored"]),
        (2, Duration::ZERO, &["loaded", "stored", "provisional"]),
    ] {
        let (mut model, store) =
            (Model::new(100).with_agreement(), create_store(KeyOrigin::Generated));
        let mut earlier = model.open_machine(store.clone()).unwrap();
        earlier.enqueue(&[build_payment("loaded", 1)]).unwrap();
        earlier.commit_changes().unwrap();
        let mut machine = model.open_machine(store).unwrap();
        model.run_actions(&mut machine, 1).unwrap();
        machine.request_state_query();
        machine.enqueue(&[build_payment("stored", 1)]).unwrap();
        machine.enqueue_with_deadline(&build_payment("provisional", 1), Duration::MAX).unwrap();
        model.run_actions(&mut machine, answered_count).unwrap();
        machine.poll(model.now).unwrap().action.unwrap();
        model.now += delay;
        let error = RequestError::new("signer_failed", "connection refused");
        machine.handle_result(model.now, ActionResult::Failed(error));
        let results = model.run_machine(&mut machine);
        let is_refused = |result: &_| matches!(result, Err(WalletError::SignerFailed(_)));
        let refused_count = results.iter().filter(|(_, result)| is_refused(result)).count();
        assert_eq!((&model.get_paid_memos()[..], refused_count), (expected, 3 - expected.len()));
    }
}
