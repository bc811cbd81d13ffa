//! Wallet directories and key files on the real file system.

use std::{fs, os::unix::fs::PermissionsExt};

use quorumpay_protocol::testing::TestNetwork;
use quorumpay_storage::{Disk, MemoryMachine, OpenMode};
use quorumpay_wallet::*;

#[test]
fn directory_admits_one_writer_and_is_never_overwritten() {
    let (root, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]).network);
    let create =
        || WalletDirectory::create(root.path(), &generate_key()?, KeyOrigin::Generated, None);
    assert!(matches!(WalletDirectory::open(root.path()), Err(WalletError::NotFound(_))));
    let directory = create().unwrap();
    assert!(matches!(create(), Err(WalletError::AlreadyExists(_))));

    let writer = directory.open_machine(network.clone(), None).unwrap();
    assert!(matches!(directory.open_machine(network.clone(), None), Err(WalletError::InUse(_))));
    assert_eq!(WalletDirectory::open(root.path()).unwrap().get_address(), writer.get_address());
    drop(writer);
    assert!(directory.open_machine(network, None).is_ok());
}

#[test]
fn missing_or_empty_state_is_not_a_new_account() {
    let (root, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]).network);
    let key = generate_key().unwrap();
    let directory = WalletDirectory::create(root.path(), &key, KeyOrigin::Generated, None).unwrap();
    let state_path = root.path().join("state.redb");
    fs::write(&state_path, b"").unwrap();
    assert!(matches!(directory.open_machine(network.clone(), None), Err(WalletError::Corrupt(_))));
    fs::remove_file(&state_path).unwrap();
    assert!(matches!(directory.open_machine(network, None), Err(WalletError::Corrupt(_))));
}

#[test]
fn encrypted_key_needs_its_passphrase_and_a_private_mode() {
    let (root, key) = (tempfile::tempdir().unwrap(), generate_key().unwrap());
    let path = root.path().join("key.pem");
    KeyFile::create(&path, &key, Some("correct")).unwrap();
    assert!(matches!(KeyFile::create(&path, &key, None), Err(WalletError::AlreadyExists(_))));

    let file = KeyFile::read(&path).unwrap();
    assert_eq!(file.decode_key(Some("correct")).unwrap().get_seed(), key.get_seed());
    assert!(matches!(file.decode_key(Some("wrong")), Err(WalletError::WrongPassphrase(_))));
    assert!(matches!(file.decode_key(None), Err(WalletError::PassphraseRequired(_))));

    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(KeyFile::read(&path), Err(WalletError::InsecureMode { mode: 0o640, .. })));
}

#[test]
fn opening_a_store_makes_the_manifest_of_a_killed_creation_durable() {
    let machine = MemoryMachine::new(0);
    let disk = machine.create_disk();
    drop(FileStore::create(&disk).unwrap());
    disk.open_file("wallet.toml", OpenMode::Create).unwrap().sync().unwrap();
    drop(FileStore::open(&disk).unwrap());
    // The power loss keeps the last unsynced change of the directory.
    disk.open_file("other", OpenMode::Create).unwrap();
    machine.power_cycle_deterministically();
    assert!(disk.open_file("wallet.toml", OpenMode::Read).is_ok());
}
