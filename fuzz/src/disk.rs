//! Decoders of stored bytes. They get their input behind the checksums, as a faulty writer would
//! leave it. The `storage` target covers the checksums.

use std::{io, sync::Arc, time::Duration};

use quorumpay_ledger::{
    HashedBatch, Ledger, LedgerLoader, RecordConverter, RecordImporter, RecordSource,
    decode_lock_entry,
};
use quorumpay_protocol::{
    ArchivePosition, Batch, LogPosition, Sequence, SignedTransfer, Slot, ValidatorIndex, codec,
    genesis::{read_genesis, write_genesis},
    limits::MAX_ARCHIVE_LENGTH,
    recovery::ArchiveCursor,
};
use quorumpay_relay::CatchUpCursors;
use quorumpay_storage::MemoryMachine;
use quorumpay_wallet::{
    KeyOrigin, MemoryStore, Payment, Store, WalletMachine, WriteBatch, initialize_store,
};

use crate::{
    cluster::run_relay,
    fixture::{
        ACCOUNT_KEYS, RECORD, TEST, extract_certificate, generate_random_seeds, get_address,
        limit_memory,
    },
};

pub fn generate_storage_seeds() -> Vec<Vec<u8>> {
    generate_random_seeds().iter().map(|seed| seed[..10].to_vec()).collect()
}

fn create_ledger() -> Ledger {
    Ledger::from_genesis(TEST.network.clone(), &TEST.genesis[..]).expect("the genesis is valid")
}

/// Votes for `transfers` and applies `RECORD`.
fn use_ledger(ledger: &mut Ledger, transfers: Vec<SignedTransfer>) {
    let hashed_batch = HashedBatch::new(Arc::new(Batch { transfers }), TEST.network.get_id());
    ledger.lock_batch(&hashed_batch, &ledger.precheck_batch(&hashed_batch.batch), Duration::ZERO);
    let record = RECORD.clone().compute_hashes(TEST.network.get_id()).expect("the record is valid");
    ledger.apply_record(&record, RecordSource::Live);
}

/// The input is an archive entry, or the length of a snapshot chunk, the chunk and a log payload.
/// A ledger that loads must conserve the supply and keep working.
pub fn check_ledger(input: &[u8]) {
    let genesis = create_ledger();
    let converter = RecordConverter::new(genesis.get_accounts());
    let finder = genesis.get_accounts().create_finder();
    limit_memory(input, || {
        (decode_lock_entry(&finder, input).ok(), converter.expand_record(input).ok())
    });
    if let Ok(exported) = converter.export_record(input) {
        let imported =
            RecordImporter::default().import_record(&finder, &exported).map(|(record, _)| record);
        assert_eq!(
            imported.ok(),
            converter.expand_record(input).ok(),
            "an export changes a record"
        );
    }
    let Some((chunk, payload)) = (input.split_first_chunk())
        .and_then(|(length, rest)| rest.split_at_checked(u16::from_le_bytes(*length).into()))
    else {
        return;
    };
    let mut loader = LedgerLoader::new(genesis, chunk.len() as u64);
    if (chunk.is_empty() || loader.load_snapshot_chunk(chunk).is_ok())
        && loader.check_snapshot().is_ok()
        && (payload.is_empty() || loader.replay_payload(payload).is_ok())
        && let Ok(mut ledger) = loader.finish_replay()
    {
        let slots = [0, 1, 2, 3]
            .map(|account| Slot { sender: get_address(account), sequence: Sequence::ZERO });
        ledger.get_locks().locate_slots(&slots);
        ledger.get_locks().list_locks(quorumpay_ledger::AccountIndex(0), 16, LogPosition(u64::MAX));
        use_ledger(&mut ledger, vec![TEST.sign_transfer(2, 0, &[(0, 3)])]);
        let page = ledger.get_accounts().compute_audit_page(0, 0, None);
        assert_eq!(page.balance_sum, TEST.network.get_file().genesis.supply);
    }
}

pub fn generate_ledger_seeds() -> Vec<Vec<u8>> {
    let mut ledger = create_ledger();
    let conflict = [1, 2].map(|amount| TEST.sign_transfer(2, 0, &[(0, amount)]));
    let deferred = TEST.certify_batch(&[TEST.sign_transfer(1, 2, &[(0, 1)])]);
    let deferred = deferred.compute_hashes(TEST.network.get_id()).expect("the record is valid");
    ledger.store_proof(conflict.into());
    ledger.apply_record(&deferred, RecordSource::Live);
    use_ledger(&mut ledger, vec![TEST.sign_transfer(1, 0, &[(0, 300)])]);
    use_ledger(&mut ledger, vec![TEST.sign_transfer(0, 1, &[(1, 1)])]);
    let changes = ledger.take_changes();
    ledger.start_snapshot();
    let mut chunk = ledger.continue_snapshot(0).expect("a snapshot has a chunk");
    // The rows of the base may also end another chunk, without their version byte.
    chunk.extend(ledger.continue_snapshot(0).into_iter().flatten().skip(1));
    let next = TEST.certify_batch(&[TEST.sign_transfer(1, 1, &[(2, 9)])]);
    let next = next.compute_hashes(TEST.network.get_id()).expect("the record is valid");
    ledger.apply_record(&next, RecordSource::Live);
    let join =
        |chunk: &[u8], log: &[u8]| [&(chunk.len() as u16).to_le_bytes(), chunk, log].concat();
    let mut seeds = vec![join(&[], &changes.log), join(&chunk, &ledger.take_changes().log)];
    seeds.extend(changes.records.into_iter().chain(changes.locks).map(|entry| entry.payload));
    seeds
}

/// Only the network's own genesis file is accepted.
pub fn check_genesis(input: &[u8]) {
    let summary = &TEST.network.get_file().genesis;
    let is_valid = limit_memory(input, || read_genesis(input, summary, |_| {})).is_ok();
    assert_eq!(is_valid, input == TEST.genesis);
    assert_eq!(Ledger::from_genesis(TEST.network.clone(), input).is_ok(), is_valid);
}

pub fn generate_genesis_seeds() -> Vec<Vec<u8>> {
    let mut empty = Vec::new();
    write_genesis([], &mut empty).expect("writing to a vector cannot fail");
    vec![TEST.genesis.clone(), empty]
}

/// A relay runs from any cursor set.
pub fn check_cursors(input: &[u8]) {
    if let Ok(cursors) = limit_memory(input, || codec::decode::<CatchUpCursors>(input)) {
        let disk = MemoryMachine::new(0).create_disk();
        cursors.save(&disk).expect("the disk has space");
        assert_eq!(CatchUpCursors::load(&disk), cursors);
        cursors.get_peer_cursor(ValidatorIndex(u8::MAX));
        run_relay(&[], &cursors);
    }
}

pub fn generate_cursors_seeds() -> Vec<Vec<u8>> {
    let encode = |[own, peer]: [u64; 2]| {
        let cursor =
            |count| ArchiveCursor { position: ArchivePosition(count), ..Default::default() };
        codec::encode(&(cursor(own), vec![cursor(peer); 4]))
    };
    [[0, 0], [1, 1], [0, MAX_ARCHIVE_LENGTH], [MAX_ARCHIVE_LENGTH, 0]].map(encode).into()
}

/// A store that returns `value` for every key that starts with the byte `kind`.
struct DamagedStore {
    store: MemoryStore,
    kind: u8,
    value: Vec<u8>,
}

impl Store for DamagedStore {
    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        if key[0] == self.kind { Ok(Some(self.value.clone())) } else { self.store.read_value(key) }
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()> {
        self.store.commit_batch(batch)
    }
}

fn create_payment(key: &str) -> Payment {
    let key = key.parse().expect("the key has a valid length");
    Payment { key, output: RECORD.transfers[0].expect_payment().get_outputs()[0].clone() }
}

/// Opens a wallet, queues the payment `key`, and polls once.
fn use_wallet(store: impl Store, key: &str) -> Result<(), quorumpay_wallet::WalletError> {
    let network = TEST.network.clone();
    let mut wallet = WalletMachine::open(network, ACCOUNT_KEYS[1].clone(), store, [0; 32])?;
    wallet.enqueue(&[create_payment("first"), create_payment(key)])?;
    wallet.receive_certificate(extract_certificate())?;
    wallet.read_last_certificate()?;
    wallet.poll(Duration::ZERO).map(drop)
}

fn create_wallet_store() -> MemoryStore {
    let mut store = MemoryStore::default();
    initialize_store(&mut store, get_address(1), KeyOrigin::Generated).expect("the store is empty");
    use_wallet(store.clone(), "first").expect("the store is intact");
    store
}

/// The input is a kind of record and its value.
pub fn check_wallet(input: &[u8]) {
    let Some((&kind, value)) = input.split_first() else { return };
    let store = DamagedStore { store: create_wallet_store(), kind, value: value.into() };
    limit_memory(input, || use_wallet(store, "second").ok());
}

pub fn generate_wallet_seeds() -> Vec<Vec<u8>> {
    let store = create_wallet_store();
    let keys =
        [vec![0], vec![1], vec![3], codec::encode(&(4u8, "first")), codec::encode(&(5u8, 0u64))];
    let read_seed = |key: Vec<u8>| {
        let value = store.read_value(&key).ok().flatten().expect("the wallet wrote the key");
        [&key[..1], &value].concat()
    };
    let pending = codec::encode(&(2u8, TEST.sign_transfer(1, 0, &[(1, 5)])));
    // Any kind of record may be a count of others.
    let counts = (0..64u8)
        .flat_map(|kind| [codec::encode(&(kind, u32::MAX)), codec::encode(&(kind, u64::MAX >> 1))]);
    keys.into_iter().map(read_seed).chain([pending]).chain(counts).collect()
}
