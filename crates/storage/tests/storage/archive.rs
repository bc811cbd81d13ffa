//! The archive's visibility, truncation and error reporting. `crash` covers its durability.

use quorumpay_storage::*;

use crate::fixture::*;

const FIRST_DATA_FILE: &str = "archive.a.data.000000000000";

fn open_archive(fixture: &Fixture, durable_count: u64) -> Result<Archive> {
    let mut archive = Archive::open(fixture.disks.data.clone(), "a", durable_count)?;
    archive.set_data_file_size(6000);
    Ok(archive)
}

fn create_archive(fixture: &Fixture) -> Archive {
    let mut archive = open_archive(fixture, 0).unwrap();
    append_payloads(&mut archive, &make_payloads(0..5)).unwrap();
    archive
}

#[test]
fn entries_are_visible_after_the_flush() {
    let mut archive = create_archive(&Fixture::new(1));
    let reader = archive.get_reader();
    assert_eq!(archive.append([7; 32], [8; 32], b"").unwrap(), 5);
    assert_eq!((reader.get_length(), reader.read_entry(5).unwrap()), (5, None));

    archive.flush().unwrap();
    let expected = ArchiveEntry { id: [7; 32], chain: [8; 32], payload: vec![] };
    assert_eq!(reader.read_entry(5).unwrap(), Some(expected));
    assert_eq!(reader.read_index(1, 1).unwrap(), [([2; 32], [!2; 32])]);
    assert_eq!(reader.read_index(4, usize::MAX).unwrap().len(), 2);
    assert_eq!(reader.read_index(u64::MAX, usize::MAX).unwrap(), []);
}

#[test]
fn open_truncates_only_its_own_archive() {
    let fixture = Fixture::new(1);
    create_archive(&fixture);
    let mut other = Archive::open(fixture.disks.data.clone(), "ab", 0).unwrap();
    append_payloads(&mut other, &make_payloads(0..9)).unwrap();

    let mut archive = open_archive(&fixture, 3).unwrap();
    append_payloads(&mut archive, &make_payloads(8..9)).unwrap();
    let expected = [make_payloads(0..3), make_payloads(8..9)].concat();
    assert_eq!(read_archive(&archive.get_reader()).unwrap(), expected);
    assert_eq!(read_archive(&other.get_reader()).unwrap(), make_payloads(0..9));
}

#[test]
fn open_reports_a_short_or_damaged_archive_and_changes_nothing() {
    let fixture = Fixture::new(1);
    assert!(matches!(expect_error(open_archive(&fixture, 1)), StorageError::Missing(_)));
    create_archive(&fixture);
    let error = expect_error(open_archive(&fixture, 6));
    assert_eq!(error.to_string(), "archive a has 5 entries, expected at least 6");

    fixture.data.corrupt_byte(FIRST_DATA_FILE, 3000);
    let image = fixture.data.save_image();
    assert!(matches!(expect_error(open_archive(&fixture, 2)), StorageError::Corrupt { .. }));
    assert!(fixture.data.save_image() == image);

    fixture.data.remove_file(FIRST_DATA_FILE).unwrap();
    assert!(matches!(expect_error(open_archive(&fixture, 5)), StorageError::Missing(_)));
    assert_eq!(Archive::reset(fixture.disks.data.clone(), "a").unwrap().get_length(), 0);
    assert!(fixture.data.save_image()["discarded.1.archive.a.index"] == image["archive.a.index"]);
}

#[test]
fn corrupt_entry_is_an_error_for_that_entry_alone() {
    let fixture = Fixture::new(1);
    let reader = create_archive(&fixture).get_reader();
    fixture.data.corrupt_byte(FIRST_DATA_FILE, 10);
    fixture.data.corrupt_byte("archive.a.index", 3 * 96 + 40);
    let is_corrupt =
        |number| matches!(reader.read_entry(number), Err(StorageError::Corrupt { .. }));
    assert_eq!([0, 1, 2, 3].map(is_corrupt), [true, false, true, false]);
}

#[test]
fn flush_can_be_repeated_after_a_full_disk() {
    for capacity in (200..15_500).step_by(300) {
        let fixture = Fixture::new(1);
        let mut archive = open_archive(&fixture, 0).unwrap();
        fixture.data.set_capacity(Some(capacity));
        assert!(expect_error(append_payloads(&mut archive, &make_payloads(0..5))).is_disk_full());
        assert_eq!(archive.get_reader().get_length(), 0);
        fixture.data.set_capacity(None);
        append_payloads(&mut archive, &make_payloads(5..7)).unwrap();
        assert_eq!(read_archive(&archive.get_reader()).unwrap(), make_payloads(0..7));
    }
}

#[test]
fn write_back_syncs_once_a_mebibyte_is_unsynced() {
    let fixture = Fixture::new(1);
    let mut archive = create_archive(&fixture);
    let reader = archive.get_reader();
    assert!(!reader.write_back().unwrap());
    append_payloads(&mut archive, &[vec![1; 1 << 20]]).unwrap();
    assert!(reader.write_back().unwrap());
    assert!(!reader.write_back().unwrap());
    fixture.machine.power_cycle();
    assert_eq!(read_archive(&open_archive(&fixture, 6).unwrap().get_reader()).unwrap().len(), 6);
}

#[test]
fn failed_sync_is_never_followed_by_a_successful_one() {
    let fixture = Fixture::new(1);
    let reader = create_archive(&fixture).get_reader();
    fixture.data.fail_next_sync();
    expect_error(reader.sync());
    assert!(matches!(expect_error(reader.sync()), StorageError::Poisoned(_)));
}
