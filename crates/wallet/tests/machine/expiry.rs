//! Payments with an expiry time.

use std::time::Duration;

use quorumpay_protocol::Certificate;
use quorumpay_wallet::*;

use crate::model::*;

const EXPIRY: Duration = Duration::from_secs(600);

fn build_expiring(key: &str) -> PaymentRequest {
    PaymentRequest { payment: build_payment(key, 1), expires_at: Some(EXPIRY) }
}

fn open_device(model: &Model, number: u8) -> (MemoryStore, WalletMachine<MemoryStore>) {
    let store = create_store(KeyOrigin::Generated);
    let mut machine = model.open_machine(store.clone()).unwrap();
    machine.set_device(number).unwrap();
    (store, machine)
}

/// Returns the proof of the first result, which must be the expiry of `key`.
fn expect_expiry(results: &PaymentResults, key: &str) -> Option<Certificate> {
    match results.first() {
        Some((_, Err(WalletError::Expired(expiry)))) if expiry.key.as_str() == key => {
            expiry.certificate.as_deref().cloned()
        }
        _ => panic!("expected the expiry of {key:?}, got {results:?}"),
    }
}

#[test]
fn unsigned_payment_expires_after_a_restart_and_keeps_its_key() {
    let mut model = Model::new(100);
    let (store, mut machine) = open_device(&model, 1);
    let requests =
        [build_payment("a", 1).into(), build_expiring("b"), build_payment("c", 1).into()];
    machine.enqueue_requests(&requests).unwrap();
    machine
        .enqueue_requests(&[PaymentRequest { expires_at: Some(2 * EXPIRY), ..build_expiring("b") }])
        .unwrap();
    machine.commit_changes().unwrap();

    let mut machine = model.open_machine(store.clone()).unwrap();
    assert_eq!(machine.list_unfinished()[1].expires_at, Some(EXPIRY));
    machine.set_unix_time(model.now, EXPIRY);
    assert_eq!(expect_expiry(&model.run_machine(&mut machine), "b"), None);
    assert_eq!(model.get_paid_memos(), ["a", "c"]);

    let mut machine = model.open_machine(store).unwrap();
    assert!(matches!(machine.list_failed()[0].to_error(), WalletError::Expired(_)));
    let statuses = machine.enqueue(&[build_payment("b", 1)]).unwrap();
    assert!(matches!(statuses[..], [PaymentStatus::Expired(_)]), "{statuses:?}");
    assert!(matches!(machine.enqueue(&[build_payment("b", 2)]), Err(WalletError::KeyConflict(_))));
    assert_eq!(machine.list_unfinished(), []);
}

#[test]
fn checked_wallet_ends_an_unsigned_payment_without_the_network() {
    let mut model = Model::new(100);
    let (_, mut machine) = open_device(&model, 1);
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    model.run_machine(&mut machine);
    machine.enqueue_requests(&[build_expiring("b")]).unwrap();
    assert!(machine.poll(model.now).unwrap().action.is_some());
    machine.set_unix_time(model.now, EXPIRY - Duration::from_secs(3));
    assert_eq!(machine.get_next_timeout(), Some(model.now + Duration::from_secs(3)));
    expect_expiry(&machine.poll(model.now + Duration::from_secs(3)).unwrap().results, "b");
}
