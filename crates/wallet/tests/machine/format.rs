//! Files of earlier releases, which every release must be able to use. Never regenerate them.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use quorumpay_protocol::{CertificateFile, codec, testing::TestNetwork};
use quorumpay_wallet::*;

use crate::{
    devices::{Machine, sign_without_agreement},
    model::*,
};

/// The wallet has an encrypted key, the final payment "a", a signed transfer for "b", and "c" in its
/// queue. The certificate files are those of "a".
#[test]
fn version_1_wallet_resumes_and_its_certificates_verify() {
    assert_wallet_resumes("tests/fixtures/v1");
}

/// The same, with a refused set that every vote of "a" repeats.
#[test]
fn wallet_of_release_0_2_0_resumes_and_its_certificates_verify() {
    assert_wallet_resumes("tests/fixtures/0.2.0");
}

fn assert_wallet_resumes(fixture_directory: &str) {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join(fixture_directory);
    let (root, mut model) = (tempfile::tempdir().unwrap(), Model::with_balances(&[100]));
    for name in ["wallet.toml", "key.pem", "state.redb"] {
        fs::copy(fixtures.join(name), root.path().join(name)).unwrap();
        fs::set_permissions(root.path().join(name), fs::Permissions::from_mode(0o600)).unwrap();
    }
    let directory = WalletDirectory::open(root.path()).unwrap();
    let mut machine =
        directory.open_machine(model.cluster.test.network.clone(), Some("fixture")).unwrap();
    let status = machine.read_statuses(&[build_payment("a", 1)]).unwrap().remove(0);
    let PaymentStatus::Final(receipt) = status else { panic!("{status:?}") };
    for name in ["transfer.certificate", "payment.certificate"] {
        let file = CertificateFile::decode(&fs::read(fixtures.join(name)).unwrap()).unwrap();
        assert_eq!(file.verify(&model.cluster.test.network), Ok(receipt.transfer_id));
    }

    model.certified.insert(0, (*receipt.certificate).clone());
    model.apply_certificates();
    model.run_machine(&mut machine);
    assert_eq!((model.get_paid_memos(), model.certified.len()), (vec!["a", "b", "c"], 3));
}

/// Opens the encoded [`WriteBatch`] of all entries that release 0.4.0 has committed to a store. It has the
/// final payment "paid", the refused "failed", and the queue "first", "cancelling" and "queued".
fn open_store_of_release_0_4_0(name: &str) -> (Model, Machine) {
    let path = format!("{}/tests/fixtures/0.4.0/{name}.batch", env!("CARGO_MANIFEST_DIR"));
    let (mut model, mut store) = (Model::new(100), MemoryStore::default());
    store.commit_batch(&codec::decode(&fs::read(path).unwrap()).unwrap()).unwrap();
    let machine = model.open_machine(store).unwrap();
    let status = machine.read_statuses(&[build_payment("paid", 1)]).unwrap().remove(0);
    let PaymentStatus::Final(receipt) = status else { panic!("{status:?}") };
    // A validator would take its own vote in the stored certificate for proof of a rollback.
    let (transfer, key) =
        (receipt.certificate.transfer.clone(), TestNetwork::derive_account_key(0));
    model.submit_transfer(transfer.sign(model.cluster.test.network.get_id(), &key));
    assert_eq!(list_failed_keys(&machine), ["failed"]);
    (model, machine)
}

fn list_failed_keys(machine: &Machine) -> Vec<String> {
    machine.list_failed().iter().map(|failed| failed.payment.key.as_str().into()).collect()
}

/// A wallet without a device number has signed "first", or device 1 has proposed it.
#[test]
fn open_transfer_and_cancellation_of_release_0_4_0_finish() {
    for name in ["signed", "proposed"] {
        let (mut model, mut machine) = open_store_of_release_0_4_0(name);
        assert_eq!(machine.count_signed_payments(), 1);
        let results = model.run_machine(&mut machine);
        assert!(matches!(
            results[..],
            [(_, Ok(_)), (_, Ok(_)), (_, Err(WalletError::Cancelled(_)))]
                | [(_, Err(WalletError::Cancelled(_))), (_, Ok(_)), (_, Ok(_))]
        ));
        assert_eq!(model.get_paid_memos(), ["paid", "first", "queued"]);
    }
}

/// Device 1 has not found the certificate of sequence 1, which device 2 has used.
#[test]
fn blocked_payments_of_release_0_4_0_wait_for_the_missing_transfer() {
    let (mut model, mut machine) = open_store_of_release_0_4_0("blocked");
    model.submit_transfer(sign_without_agreement(&model, "other", [2; _]));
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["paid", "other"]);
    assert_eq!(list_failed_keys(&machine), ["failed", "cancelling"]);
    machine.import_certificate(&model.certified[&1]).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["paid", "other", "first", "queued"]);
}

/// The same, after device 1 has proposed "first" for that sequence and reported it as indeterminate.
#[test]
fn unresolved_payment_of_release_0_4_0_is_not_signed_again() {
    let (mut model, mut machine) = open_store_of_release_0_4_0("unresolved");
    model.submit_transfer(sign_without_agreement(&model, "other", [2; _]));
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["paid", "other", "queued"]);
    assert_eq!(list_failed_keys(&machine), ["failed", "first"]);
}
