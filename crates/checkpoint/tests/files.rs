//! Checkpoint files on a memory disk.

use std::{sync::Arc, time::Duration};

use quorumpay_checkpoint::{CheckpointError, CheckpointFile, CheckpointStore, Result};
use quorumpay_protocol::{
    AccountState, Address, Amount,
    checkpoint::{CHUNK_ROWS, Row},
    testing::TestNetwork,
};
use quorumpay_storage::{Disk, MemoryDisk, MemoryMachine, OpenMode};

struct Fixture {
    test: TestNetwork,
    machine: MemoryMachine,
    disk: Arc<MemoryDisk>,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let machine = MemoryMachine::new(seed);
        Self { test: TestNetwork::new(4, &[1]), disk: Arc::new(machine.create_disk()), machine }
    }

    fn open_store(&self) -> CheckpointStore {
        CheckpointStore::open(self.disk.clone(), self.test.network.get_committee()).unwrap()
    }

    fn insert_rows(&self, store: &CheckpointStore, rows: &[Row]) -> Result<Arc<CheckpointFile>> {
        let mut writer = store.create_writer()?;
        rows.chunks(CHUNK_ROWS).try_for_each(|rows| writer.append_rows(rows))?;
        store.insert_file(writer.finish()?, self.test.certify_rows(rows))
    }
}

/// Builds a state in which each account has sent one transfer.
fn build_rows(row_count: usize) -> Vec<Row> {
    let build_row = |number: u64| {
        let mut row = Row { address: Address([0; 32]), state: AccountState::default() };
        row.address.0[..8].copy_from_slice(&number.to_be_bytes());
        (row.state.balance, row.state.next_sequence.0) = (Amount(number), 1);
        row
    };
    (0..row_count as u64).map(build_row).collect()
}

fn list_transfer_counts(store: &CheckpointStore) -> Vec<u64> {
    store.list_files().iter().map(|file| file.get_checkpoint().transfer_count).collect()
}

#[test]
fn download_accepts_exactly_the_certified_chunks_in_any_order() {
    let (source, target, rows) = (Fixture::new(1), Fixture::new(2), build_rows(2 * CHUNK_ROWS + 5));
    let file = source.insert_rows(&source.open_store(), &rows).unwrap();
    let (store, checkpoint) = (target.open_store(), file.get_checkpoint());
    let download_chunks = |indexes: &[u32]| {
        let mut writer = store.create_writer().unwrap();
        for &index in indexes {
            let chunk = file.read_chunk(index).unwrap();
            let mut wrong = [(); 5].map(|()| chunk.clone());
            wrong[0].rows.0.clear();
            wrong[1].rows.0.pop();
            wrong[2].rows.0[20] ^= 1;
            wrong[3].index ^= 1;
            wrong[4].path.pop();
            for wrong in &wrong {
                let result = writer.insert_chunk(checkpoint, wrong);
                assert!(matches!(result, Err(CheckpointError::InvalidChunk { .. })));
            }
            writer.insert_chunk(checkpoint, &chunk).unwrap();
        }
        store.insert_file(writer.finish()?, file.get_certificate().clone())
    };
    assert!(matches!(download_chunks(&[0, 1]), Err(CheckpointError::WrongRoot { .. })));
    assert_eq!(target.disk.list_files().unwrap(), [""; 0]);
    download_chunks(&[2, 0, 2, 1]).unwrap();
    let copy = &target.open_store().list_files()[0];
    assert!((0..3).flat_map(|index| copy.read_rows(index).unwrap()).eq(rows));
}

#[test]
fn row_proof_verifies_only_unaltered() {
    let (fixture, rows) = (Fixture::new(1), build_rows(2 * CHUNK_ROWS + 3));
    let file = fixture.insert_rows(&fixture.open_store(), &rows).unwrap();
    for index in [0, CHUNK_ROWS + 7, rows.len() - 1] {
        let chunk = file.read_chunk((index / CHUNK_ROWS) as u32).unwrap();
        assert_eq!(chunk.prove_row(&Address([9; 32])), None);
        let mut proof = chunk.prove_row(&rows[index].address).unwrap();
        assert_eq!((proof.row, proof.verify(file.get_checkpoint())), (rows[index], Ok(())));
        proof.row.state.balance.0 += 1;
        assert!(proof.verify(file.get_checkpoint()).is_err());
    }
}

#[test]
fn store_keeps_the_two_newest_and_an_open_file_outlives_its_removal() {
    let fixture = Fixture::new(1);
    let store = fixture.open_store();
    let files = [1, 3, 2, 3].map(|count| fixture.insert_rows(&store, &build_rows(count)).unwrap());
    assert_eq!(list_transfer_counts(&store), [3, 2]);
    assert_eq!(list_transfer_counts(&fixture.open_store()), [3, 2]);
    assert_eq!(files[0].read_rows(0).unwrap(), build_rows(1));
}

#[test]
fn every_flipped_byte_and_truncation_is_detected() {
    let fixture = Fixture::new(1);
    let stored = fixture.insert_rows(&fixture.open_store(), &build_rows(3)).unwrap();
    let read_rows = |committee| {
        CheckpointFile::open(&*fixture.disk, stored.get_name(), committee)?.read_rows(0)
    };
    let (committee, other) = (fixture.test.network.get_committee(), TestNetwork::new(4, &[2]));
    let result = read_rows(other.network.get_committee());
    assert!(matches!(result, Err(CheckpointError::InvalidCertificate(_))));
    let file = fixture.disk.open_file(stored.get_name(), OpenMode::Write).unwrap();
    let offsets = 0..file.get_length().unwrap();
    for offset in offsets.clone() {
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
        assert!(read_rows(committee).is_err(), "offset {offset}");
        file.write_all_at(&byte, offset).unwrap();
    }
    assert!(read_rows(committee).is_ok());
    for length in offsets.rev() {
        file.set_length(length).unwrap();
        assert!(read_rows(committee).is_err(), "length {length}");
    }
}

#[test]
fn power_loss_at_any_operation_leaves_only_complete_files() {
    for operation_count in 0.. {
        let fixture = Fixture::new(operation_count);
        let store = fixture.open_store();
        for count in [1, 2] {
            fixture.insert_rows(&store, &build_rows(count)).unwrap();
        }
        fixture.machine.lose_power_after(operation_count);
        let is_stored = fixture.insert_rows(&store, &build_rows(3)).is_ok();
        fixture.machine.power_cycle();
        let store = fixture.open_store();
        assert!(store.list_files().iter().all(|file| file.read_rows(0).is_ok()));
        let counts = list_transfer_counts(&store);
        assert!(counts.len() >= 2 && counts.len() == fixture.disk.list_files().unwrap().len());
        if is_stored {
            return assert_eq!(counts, [3, 2]);
        }
    }
}

#[test]
fn damaged_footer_is_rewritten_or_its_file_is_removed_after_two_newer_ones() {
    let fixture = Fixture::new(1);
    let store = fixture.open_store();
    let stored = fixture.insert_rows(&store, &build_rows(1)).unwrap();
    let (name, root) = (stored.get_name(), stored.get_checkpoint().root);
    let read_contents = || quorumpay_storage::read_file(&*fixture.disk, name).unwrap();
    let (expected, file) =
        (read_contents(), fixture.disk.open_file(name, OpenMode::Write).unwrap());
    let damage_footer =
        |distance| file.write_all_at(b"damage", file.get_length().unwrap() - distance).unwrap();
    for distance in [0, 6, 100] {
        damage_footer(distance);
        assert_eq!([(); 2].map(|()| store.scrub_footer(&root).unwrap()), [true, false]);
        assert_eq!(read_contents(), expected);
    }

    damage_footer(100);
    let store = fixture.open_store();
    for (row_count, is_kept) in [(2, true), (3, false)] {
        fixture.insert_rows(&store, &build_rows(row_count)).unwrap();
        assert_eq!(read_contents().is_some(), is_kept);
    }
}

#[test]
fn removed_file_is_served_only_while_it_is_being_downloaded() {
    let fixture = Fixture::new(1);
    let store = fixture.open_store();
    let insert_checkpoint = |row_count| {
        fixture.insert_rows(&store, &build_rows(row_count)).unwrap().get_checkpoint().root
    };
    let [downloaded, unused] = [1, 2].map(insert_checkpoint);
    store.find_file_to_serve(&downloaded, None).unwrap();
    for row_count in 3..6 {
        insert_checkpoint(row_count);
        assert_eq!(
            store.find_file_to_serve(&downloaded, None).unwrap().read_rows(0).unwrap(),
            build_rows(1)
        );
    }
    assert!(store.find_file_to_serve(&unused, None).is_none());
    assert_eq!(
        (list_transfer_counts(&store), fixture.disk.list_files().unwrap().len()),
        (vec![5, 4], 2)
    );

    assert!(store.take_unused_files(Duration::from_mins(3)).is_empty());
    assert_eq!(store.take_unused_files(Duration::from_mins(4)).len(), 1);
    assert!(store.find_file_to_serve(&downloaded, None).is_none());
}

#[test]
fn each_operator_keeps_one_removed_file_open_while_the_disk_has_ample_space() {
    for (free_bytes, expected) in
        [(None, [true, false, true]), (Some(1 << 14), [true, false, false])]
    {
        let fixture = Fixture::new(1);
        let store = fixture.open_store();
        let mut roots = Vec::new();
        for (row_count, operator) in (100..).zip([Some(0), Some(1), Some(1), None, None]) {
            fixture
                .disk
                .set_capacity(free_bytes.map(|bytes| fixture.disk.get_used_bytes() + bytes));
            let root =
                fixture.insert_rows(&store, &build_rows(row_count)).unwrap().get_checkpoint().root;
            store.find_file_to_serve(&root, operator.map(quorumpay_protocol::ValidatorIndex));
            roots.push(root);
        }
        let actual = [0, 1, 2].map(|index| store.find_file_to_serve(&roots[index], None).is_some());
        assert_eq!(actual, expected);
    }
}

#[test]
fn interrupted_download_keeps_its_chunks_before_the_first_damaged_one() {
    let (source, fixture) = (Fixture::new(1), Fixture::new(2));
    let expected =
        source.insert_rows(&source.open_store(), &build_rows(2 * CHUNK_ROWS + 1)).unwrap();
    let (certificate, checkpoint) = (expected.get_certificate(), expected.get_checkpoint());
    let mut writer = fixture.open_store().start_download(certificate).unwrap();
    for index in [2, 0] {
        writer.insert_chunk(checkpoint, &expected.read_chunk(index).unwrap()).unwrap();
    }
    writer.keep_file();
    drop(writer);
    fixture.disk.corrupt_byte("checkpoint.0.tmp", 100_000);

    drop(fixture.open_store());
    let (store, committee) = (fixture.open_store(), fixture.test.network.get_committee());
    let mut resumed = store.resume_download(committee).unwrap().unwrap();
    assert_eq!(Vec::from_iter(resumed.chunks.into_keys()), [2]);
    assert!(store.resume_download(committee).unwrap().is_none());
    for index in 0..3 {
        resumed.writer.insert_chunk(checkpoint, &expected.read_chunk(index).unwrap()).unwrap();
    }
    store.insert_file(resumed.writer.finish().unwrap(), resumed.certificate).unwrap();
    let actual = &fixture.open_store().list_files()[0];
    for index in 0..3 {
        assert_eq!(actual.read_rows(index).unwrap(), expected.read_rows(index).unwrap());
    }
}
