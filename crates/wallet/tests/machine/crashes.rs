//! The file store and the rules together, under power losses and corruption.

use std::io::ErrorKind;

use quorumpay_protocol::{codec, testing::TestNetwork};
use quorumpay_storage::{Disk, MemoryDisk, MemoryMachine, OpenMode, OsDisk};
use quorumpay_wallet::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::*;

fn create_disk(computer: &MemoryMachine) -> MemoryDisk {
    let disk = computer.create_disk();
    let mut store = FileStore::create(&disk).unwrap().with_identity(Vec::new());
    initialize_store(&mut store, TestNetwork::derive_address(0), KeyOrigin::Generated).unwrap();
    disk
}

fn open_store(disk: &MemoryDisk) -> std::io::Result<FileStore> {
    Ok(FileStore::open(disk)?.with_identity(Vec::new()))
}

/// The model asserts that no slot gets two transfers.
#[test]
fn power_losses_and_outages_never_repeat_or_lose_a_payment() {
    for seed in 0..40 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (computer, mut model) = (MemoryMachine::new(seed), Model::new(1000));
        let disk = create_disk(&computer);
        let payments: Vec<_> = (0..30).map(|index| build_payment(&index.to_string(), 1)).collect();
        for requested_count in 1..=payments.len() {
            model.set_down_count(random.random_range(0..4));
            model.distributes_certificates = random.random();
            computer.lose_power_after(random.random_range(0..80));
            let mut run_session = || {
                let mut machine = model.open_machine(open_store(&disk)?)?;
                machine.enqueue(&payments[..requested_count])?;
                model.run_actions(&mut machine, random.random_range(1..6))?;
                // The power fails before the store is closed.
                computer.lose_power_after(0);
                Ok::<_, WalletError>(())
            };
            let result = run_session();
            assert!(result.is_ok() || !computer.is_powered(), "seed {seed}: {result:?}");
            computer.power_cycle();
        }

        model.set_down_count(0);
        model.apply_certificates();
        let mut machine = model.open_machine(open_store(&disk).unwrap()).unwrap();
        machine.enqueue(&payments).unwrap();
        model.run_machine(&mut machine);
        let expected: Vec<_> = payments.iter().map(|payment| payment.key.as_str()).collect();
        assert_eq!(model.get_paid_memos(), expected, "seed {seed}");
        let statuses = machine.read_statuses(&payments).unwrap();
        assert!(
            statuses.iter().all(|status| matches!(status, PaymentStatus::Final(_))),
            "seed {seed}"
        );
    }
}

#[test]
fn failed_commit_releases_no_transfer() {
    let (computer, mut model) = (MemoryMachine::new(0), Model::new(100));
    let disk = create_disk(&computer);
    let mut machine = model.open_machine(open_store(&disk).unwrap()).unwrap();
    model.run_machine(&mut machine);
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    disk.fail_next_sync();
    assert!(matches!(machine.poll(model.now), Err(WalletError::Io(_))));
    assert!(matches!(machine.poll(model.now), Err(WalletError::Stopped)));
}

#[test]
fn corruption_is_reported_or_harmless() {
    let (computer, mut model) = (MemoryMachine::new(0), Model::new(1000));
    let disk = create_disk(&computer);
    let payments: Vec<_> = (0..500).map(|index| build_payment(&index.to_string(), 1)).collect();
    let mut machine = model.open_machine(open_store(&disk).unwrap()).unwrap();
    machine.enqueue(&payments).unwrap();
    model.run_machine(&mut machine);
    let expected = machine.read_statuses(&payments).unwrap();
    drop(machine);

    let (image, mut error_count) = (disk.save_image(), 0);
    for _ in 0..500 {
        disk.load_image(&image);
        let position = disk.corrupt_random_byte();
        let read_statuses = || model.open_machine(open_store(&disk)?)?.read_statuses(&payments);
        match read_statuses() {
            Ok(statuses) => assert!(statuses == expected, "{position:?}"),
            Err(_) => error_count += 1,
        }
    }
    assert!(error_count > 0);
}

/// After a crash, redb's header selects one of two commits by a bit that has no checksum.
#[test]
fn corrupt_header_after_a_crash_repeats_no_payment() {
    const HEADER_BITS: u64 = 320 * 8;
    let (computer, mut model) = (MemoryMachine::new(0), Model::new(1000));
    let (disk, payments) = (create_disk(&computer), [build_payment("a", 1)]);
    let mut machine = model.open_machine(open_store(&disk).unwrap()).unwrap();
    model.run_machine(&mut machine);
    machine.enqueue(&payments).unwrap();
    // The submission.
    model.run_actions(&mut machine, 1).unwrap();
    let image = disk.save_image();
    drop(machine);
    for bit in 0..HEADER_BITS {
        disk.load_image(&image);
        flip_bits(&disk, bit / 8, 1 << (bit % 8));
        let open_machine = || model.open_machine(open_store(&disk)?);
        if let Ok(mut machine) = open_machine() {
            assert_eq!(
                machine.enqueue(&payments).unwrap(),
                [PaymentStatus::Unfinished],
                "bit {bit}"
            );
            model.run_machine(&mut machine);
        }
        assert_eq!(model.get_paid_memos(), ["a"], "bit {bit}");
    }
}

/// The store exceeds its cache, so the page of the key is read from the disk again.
#[test]
fn corruption_hides_no_key_of_a_large_store_whether_open_or_closed() {
    const KEY: &[u8] = b"an idempotency key";
    let root = tempfile::tempdir().unwrap();
    let disk = OsDisk::open(root.path()).unwrap();
    let mut store = FileStore::create(&disk).unwrap();
    store.commit_batch(&[(KEY.into(), Some(vec![1]))].into()).unwrap();
    let padding = (0..45_000).map(|index| (format!("padding {index}").into(), Some(vec![0; 4000])));
    store.commit_batch(&padding.collect()).unwrap();

    let bytes = std::fs::read(root.path().join("state.redb")).unwrap();
    for (offset, _) in bytes.windows(KEY.len()).enumerate().filter(|(_, window)| *window == KEY) {
        flip_bits(&disk, offset as u64, 1);
    }
    assert_eq!(store.read_value(KEY).map_err(|error| error.kind()), Err(ErrorKind::InvalidData));
    drop(store);
    assert_eq!(
        FileStore::open(&disk).err().map(|error| error.kind()),
        Some(ErrorKind::InvalidData)
    );
}

fn flip_bits(disk: &dyn Disk, offset: u64, mask: u8) {
    let (file, mut byte) = (disk.open_file("state.redb", OpenMode::Write).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ mask], offset).unwrap();
}

#[test]
fn second_writer_of_a_store_releases_no_transfer() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut first = model.open_machine(store.clone()).unwrap();
    model.run_machine(&mut first);
    model.sign_payments(&mut model.open_machine(store).unwrap(), &[build_payment("a", 1)]);
    assert!(matches!(first.enqueue(&[build_payment("a", 1)]), Err(WalletError::Fenced)));
    first.enqueue(&[build_payment("b", 1)]).unwrap();
    assert!(matches!(first.poll(model.now), Err(WalletError::Fenced)));
}

/// The fuzzer found the first range.
#[test]
fn invalid_missing_sequences_are_a_corrupt_store() {
    const MISSING_SEQUENCES_KEY: u8 = 8;
    for ranges in [vec![(0x500_0000, 0xc300)], vec![(0, 1)], vec![(0, u64::MAX), (0u64, 1)]] {
        let (mut store, value) = (create_store(KeyOrigin::Generated), codec::encode(&ranges));
        store.commit_batch(&[(vec![MISSING_SEQUENCES_KEY], Some(value))].into()).unwrap();
        let error = Model::new(1).open_machine(store).err().unwrap();
        assert!(error.to_string().contains("missing sequences are invalid"), "{ranges:?}: {error}");
    }
}

#[test]
fn refusal_of_a_stored_payment_is_listed_until_it_is_forgotten_or_its_key_is_used() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut machine = model.open_machine(store.clone()).unwrap();
    let payments = ["d", "c", "b", "a"].map(|key| build_payment(key, 101));
    machine.enqueue(&payments).unwrap();
    let expected = model.run_machine(&mut machine).remove(0).1.unwrap_err().to_string();

    let mut machine = model.open_machine(store.clone()).unwrap();
    let failures = machine.list_failed();
    assert!(failures.iter().map(|failed| &failed.payment).eq(&payments));
    assert_eq!(failures[0].to_error().to_string(), expected);
    machine.forget_failed(&[payments[1].key.clone()]);
    machine.enqueue(&[build_payment("b", 1)]).unwrap();
    model.credit_wallet(1000);
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["b"]);
    let remaining = model.open_machine(store).unwrap().list_failed();
    assert_eq!(remaining, [0, 3].map(|index| failures[index].clone()));
}
