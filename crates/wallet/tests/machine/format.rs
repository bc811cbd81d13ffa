//! Files of format version 1, which every release must be able to use. Never regenerate them.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use quorumpay_protocol::CertificateFile;
use quorumpay_wallet::*;

use crate::model::*;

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
