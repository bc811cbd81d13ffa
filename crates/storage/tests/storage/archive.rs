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
fn kept_indexes_count_every_entry_after_a_power_loss_at_any_step_of_a_replay() {
    let (fixture, expected) = (Fixture::new(1), make_payloads(0..14));
    append_payloads(&mut open_archive(&fixture, 0).unwrap(), &expected[..12]).unwrap();
    let read_bounds = || Archive::read_segment_bounds(&fixture.data, "a").unwrap();
    let (image, bounds) = (fixture.data.save_image(), read_bounds());
    assert!(bounds.len() > 2);
    for durable_count in 0..=12 {
        let replay_entries = || {
            let disk = fixture.disks.data.clone();
            let mut archive = Archive::open_with_indexes(disk, "a", durable_count as u64, 12)?;
            archive.set_segment_bounds(read_bounds());
            append_payloads(&mut archive, &expected[durable_count..12]).map(|_| archive)
        };
        assert!((0..1000).any(|operation_count| {
            fixture.data.load_image(&image);
            fixture.machine.lose_power_after(operation_count);
            let is_complete = replay_entries().is_ok();
            fixture.machine.power_cycle();
            assert_eq!(read_bounds(), bounds);
            let mut archive = replay_entries().unwrap();
            assert!(fixture.data.save_image() == image);
            append_payloads(&mut archive, &expected[12..]).unwrap();
            assert_eq!(read_archive(&archive.get_reader()).unwrap(), expected);
            is_complete
        }));
    }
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
    fixture.data.corrupt_byte("archive.a.index.000000000002", 96 + 40);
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

fn read_suffix(reader: &ArchiveReader) -> Vec<Vec<u8>> {
    let numbers = reader.get_start().number..reader.get_length();
    numbers.map(|number| reader.read_entry(number).unwrap().unwrap().payload).collect()
}

/// Returns a synced archive of 12 entries in 4 segments, and its payloads.
fn create_segments(fixture: &Fixture) -> (Archive, Vec<Vec<u8>>) {
    let payloads: Vec<_> = (0..12).map(|byte| vec![byte; 2000]).collect();
    let mut archive = open_archive(fixture, 0).unwrap();
    append_payloads(&mut archive, &payloads).unwrap();
    archive.get_reader().sync().unwrap();
    (archive, payloads)
}

#[test]
fn pruning_deletes_only_whole_segments_below_the_end() {
    let fixture = Fixture::new(1);
    let (archive, payloads) = create_segments(&fixture);
    let reader = archive.get_reader();
    let (chain, byte_count) = (reader.read_chain(6).unwrap(), reader.get_byte_count());
    assert_eq!([(); 3].map(|()| reader.prune(8, 77).unwrap()), [true, true, false]);

    for reader in [reader, open_archive(&fixture, 12).unwrap().get_reader()] {
        assert_eq!(reader.get_start(), ArchiveStart { number: 6, chain, tag: 77 });
        assert_eq!(
            (reader.read_chain(6).unwrap(), reader.get_byte_count()),
            (chain, byte_count / 2)
        );
        assert_eq!(read_suffix(&reader), payloads[6..]);
        assert_eq!(reader.read_index(7, 4).unwrap().len(), 4);
        assert!(matches!(reader.read_entry(5), Err(StorageError::Pruned { number: 5 })));
        assert!(matches!(reader.read_chain(5), Err(StorageError::Pruned { .. })));
    }
    assert!(!fixture.data.save_image().contains_key(FIRST_DATA_FILE));
    assert!(matches!(expect_error(open_archive(&fixture, 6)), StorageError::ArchiveTooNew { .. }));
}

/// A repair can name an entry that a full disk has kept from being flushed.
#[test]
fn chain_beyond_the_length_is_an_error() {
    let fixture = Fixture::new(1);
    let reader = create_segments(&fixture).0.get_reader();
    reader.read_chain(reader.get_length()).unwrap();
    let result = reader.read_chain(reader.get_length() + 1);
    assert!(matches!(result, Err(StorageError::ArchiveTooShort { .. })), "{result:?}");
}

#[test]
fn any_missing_file_of_a_pruned_archive_is_data_loss() {
    let fixture = Fixture::new(1);
    assert!(create_segments(&fixture).0.get_reader().prune(3, 0).unwrap());
    let image = fixture.data.save_image();
    let names: Vec<_> = image.keys().filter(|name| name.starts_with("archive.")).collect();
    assert_eq!(names.len(), 7);
    for name in names {
        fixture.data.load_image(&image);
        fixture.data.remove_file(name).unwrap();
        assert!(expect_error(open_archive(&fixture, 12)).is_data_loss(), "{name}");
    }
}

#[test]
fn power_loss_at_any_step_of_pruning_leaves_a_suffix() {
    for (seed, operation_count) in (0..8).flat_map(|seed| (0..16).map(move |count| (seed, count))) {
        let fixture = Fixture::new(seed);
        let (archive, payloads) = create_segments(&fixture);
        fixture.machine.lose_power_after(operation_count);
        while archive.get_reader().prune(6, 1).unwrap_or(false) {}
        fixture.machine.power_cycle();
        let reader = open_archive(&fixture, 12).unwrap().get_reader();
        let start = reader.get_start().number as usize;
        assert!(start <= 6);
        assert_eq!(read_suffix(&reader), payloads[start..]);
        let has_first_file = fixture.data.save_image().contains_key(FIRST_DATA_FILE);
        assert_eq!(has_first_file, start == 0);
    }
}

#[test]
fn archive_of_an_earlier_release_with_one_index_for_several_data_files_grows_and_is_pruned() {
    let fixture = Fixture::new(1);
    let (_, payloads) = create_segments(&fixture);
    let mut image = fixture.data.save_image();
    for first_entry in [3, 6, 9] {
        let index = image.remove(&format!("archive.a.index.{first_entry:012}")).unwrap();
        image.get_mut("archive.a.index").unwrap().extend(&index[96..]);
    }
    fixture.data.load_image(&image);

    let mut archive = open_archive(&fixture, 11).unwrap();
    append_payloads(&mut archive, &payloads[..3]).unwrap();
    let reader = open_archive(&fixture, 14).unwrap().get_reader();
    assert_eq!(read_suffix(&reader), [&payloads[..11], &payloads[..3]].concat());
    assert_eq!([11, 12].map(|end| reader.prune(end, 1).unwrap()), [false, true]);
    assert_eq!(read_suffix(&open_archive(&fixture, 14).unwrap().get_reader()), payloads[1..3]);
    assert_eq!(fixture.data.list_files().unwrap().len(), 3);
}

#[test]
fn header_is_intact_at_each_step_of_an_opening_and_of_the_first_entry() {
    for operation_count in 0.. {
        let fixture = Fixture::new(1);
        let reader = open_archive(&fixture, 0).unwrap().get_reader();
        fixture.machine.lose_power_after(operation_count);
        let result = open_archive(&fixture, 0)
            .and_then(|mut archive| append_payloads(&mut archive, &make_payloads(0..1)));
        fixture.machine.cancel_power_loss();
        assert!(!reader.scrub_header().unwrap(), "operation {operation_count}");
        if result.is_ok() {
            break;
        }
    }
}

/// Returns whether an archive of `segment_count` segments is readable after the deletion of its files.
fn read_deleted_segments(segment_count: u8, is_reopened: bool) -> bool {
    let (fixture, expected) = (Fixture::new(1), make_payloads(0..segment_count));
    let mut archive = open_archive(&fixture, 0).unwrap();
    archive.set_data_file_size(1);
    append_payloads(&mut archive, &expected).unwrap();
    if is_reopened {
        archive = open_archive(&fixture, segment_count.into()).unwrap();
    }
    fixture.data.wipe();
    read_archive(&archive.get_reader()).is_ok_and(|actual| actual == expected)
}

#[test]
fn newest_segments_stay_readable_after_their_deletion() {
    assert!(read_deleted_segments(32, false));
    assert!(read_deleted_segments(32, true));
}

#[test]
#[should_panic(expected = "known issue: only the newest deleted segments stay readable")]
fn known_issue_older_deleted_segments_are_unreadable() {
    assert!(
        read_deleted_segments(33, false),
        "known issue: only the newest deleted segments stay readable"
    );
}

#[test]
fn deleted_files_of_an_empty_a_whole_and_a_pruned_archive_are_restored() {
    for (entry_count, pruned_count) in [(0, 0), (3, 0), (3, 2)] {
        let (fixture, payloads) = (Fixture::new(1), make_payloads(0..entry_count + 1));
        let mut archive = open_archive(&fixture, 0).unwrap();
        archive.set_data_file_size(1);
        append_payloads(&mut archive, &payloads[..entry_count.into()]).unwrap();
        let reader = archive.get_reader();
        reader.sync().unwrap();
        while reader.prune(pruned_count, 0).unwrap() {}
        assert_eq!(reader.restore_file(0).unwrap(), None);
        let expected = fixture.data.save_image();
        expected.keys().for_each(|name| fixture.data.remove_file(name).unwrap());
        while reader.restore_file(0).unwrap().is_some() {}
        fixture.machine.power_cycle();
        assert!(fixture.data.save_image() == expected, "{entry_count} entries");
    }
}

#[test]
fn copy_that_the_writer_outdates_counts_as_replaced_until_it_is_restored_again() {
    let (fixture, payloads) = (Fixture::new(1), make_payloads(0..3));
    let mut archive = open_archive(&fixture, 0).unwrap();
    append_payloads(&mut archive, &payloads[..1]).unwrap();
    let reader = archive.get_reader();
    archive.append([1; 32], [1; 32], &payloads[1]).unwrap();
    fixture
        .data
        .list_files()
        .unwrap()
        .iter()
        .for_each(|name| fixture.data.remove_file(name).unwrap());
    while reader.restore_file(0).unwrap().is_some() {}
    archive.flush().unwrap();
    assert!(reader.find_replaced_file().is_some());
    while reader.restore_file(0).unwrap().is_some() {}
    append_payloads(&mut archive, &payloads[2..]).unwrap();
    assert_eq!(reader.find_replaced_file(), None);
    let reader = open_archive(&fixture, 3).unwrap().get_reader();
    assert!(
        (0..).zip(&payloads).all(|(number, payload)| reader
            .read_entry(number)
            .unwrap()
            .unwrap()
            .payload
            == *payload)
    );
}

#[test]
fn deleted_directory_takes_64_mib_in_memory_whatever_the_segment_size() {
    let directory = tempfile::tempdir().unwrap();
    let disk = std::sync::Arc::new(OsDisk::new(directory.path()));
    let mut archive = Archive::open(disk, "a", 0).unwrap();
    directory.close().unwrap();
    archive.set_data_file_size(1);
    let mut payloads = make_payloads(0..100);
    payloads.push(vec![1; 64 << 20]);
    for group in payloads.chunks(3) {
        append_payloads(&mut archive, group).unwrap();
    }
    assert!(expect_error(append_payloads(&mut archive, &make_payloads(3..4))).is_not_found());
    assert!(read_archive(&archive.get_reader()).unwrap() == payloads);
}

#[test]
fn detach_without_room_for_its_copies_names_their_size_and_changes_nothing() {
    let fixture = Fixture::new(1);
    create_archive(&fixture);
    let expected = fixture.data.save_image();
    fixture.data.set_capacity(Some(fixture.data.get_used_bytes() + 100));
    let error = expect_error(Archive::detach(fixture.disks.data.clone(), "a", 5));
    assert!(error.is_disk_full() && error.to_string().contains("free bytes"), "{error}");
    assert!(fixture.data.save_image() == expected);
}

fn build_short_entry(number: u64) -> ArchiveEntry {
    let widen = |value: u64| {
        std::array::from_fn(|index| value.checked_shr(8 * index as u32).unwrap_or(0) as u8)
    };
    let (id, chain) = (widen(u64::from(u32::MAX) - number), widen(number + 1));
    ArchiveEntry { id, chain, payload: number.to_le_bytes().into() }
}

/// Returns an archive with a full head, a short segment from entry 1,024, and then a full one for a long id.
fn create_mixed_archive(fixture: &Fixture) -> (Archive, Vec<ArchiveEntry>) {
    let mut entries = Vec::from_iter((0..1100).map(build_short_entry));
    entries[1099].id[31] = 1;
    let mut archive = Archive::open(fixture.disks.data.clone(), "a", 0).unwrap();
    for entry in &entries {
        archive.append(entry.id, entry.chain, &entry.payload).unwrap();
    }
    archive.flush().unwrap();
    archive.get_reader().sync().unwrap();
    (archive, entries)
}

fn read_entries(reader: &ArchiveReader) -> Vec<ArchiveEntry> {
    let numbers = reader.get_start().number..reader.get_length();
    numbers.map(|number| reader.read_entry(number).unwrap().unwrap()).collect()
}

const SHORT_INDEX: &str = "archive.a.short-index.000000001024";

#[test]
fn short_index_keeps_its_entries_through_truncation_and_pruning() {
    let fixture = Fixture::new(1);
    let (archive, expected) = create_mixed_archive(&fixture);
    assert_eq!(fixture.data.save_image()[SHORT_INDEX].len(), 96 + 75 * 32);
    assert_eq!(read_entries(&archive.get_reader()), expected);
    for durable_count in [1100, 1099, 1050, 1025, 1024, 1000] {
        Archive::detach(fixture.disks.data.clone(), "a", durable_count).unwrap();
        let mut archive = Archive::open(fixture.disks.data.clone(), "a", durable_count).unwrap();
        assert_eq!(fixture.data.save_image().contains_key(SHORT_INDEX), durable_count > 1024);
        for entry in &expected[durable_count as usize..] {
            archive.append(entry.id, entry.chain, &entry.payload).unwrap();
        }
        archive.flush().unwrap();
        assert_eq!(read_entries(&archive.get_reader()), expected);
    }
    for start in [1024, 1099] {
        let reader = Archive::open(fixture.disks.data.clone(), "a", 1100).unwrap().get_reader();
        assert!(reader.prune(1099, 0).unwrap());
        assert_eq!(read_entries(&reader), expected[start..]);
        assert_eq!(reader.get_start().chain, expected[start - 1].chain);
    }
    assert!(!fixture.data.save_image().contains_key(SHORT_INDEX));
}

#[test]
fn damage_of_any_byte_of_a_short_record_is_detected_and_repaired() {
    let fixture = Fixture::new(1);
    let (_, expected) = create_mixed_archive(&fixture);
    let image = fixture.data.save_image();
    for (index, mask) in (0..32).flat_map(|index| [(index, 0x10), (index, 0xff)]) {
        let mut damaged = image.clone();
        damaged.get_mut(SHORT_INDEX).unwrap()[96 + 6 * 32 + index] ^= mask;
        fixture.data.load_image(&damaged);
        let reader = Archive::open(fixture.disks.data.clone(), "a", 1100).unwrap().get_reader();
        assert!(reader.read_entry(1030).unwrap_err().is_data_loss());
        let state = reader.scrub_entry(1030).unwrap();
        assert_eq!(state, if mask == 0xff { EntryState::Damaged } else { EntryState::Corrected });
        if state == EntryState::Damaged {
            let parse_entry = |_, _| Ok::<_, StorageError>(expected[1030].clone());
            reader.rebuild_index_record(1030, 8, parse_entry).unwrap();
        }
        assert_eq!(fixture.data.save_image(), image);
    }
}

#[test]
fn head_that_is_deleted_before_the_first_check_is_restored() {
    let fixture = Fixture::new(1);
    let reader = open_archive(&fixture, 0).unwrap().get_reader();
    let expected = fixture.data.save_image();
    assert!(!expected.is_empty());
    expected.keys().for_each(|name| fixture.data.remove_file(name).unwrap());
    while reader.restore_file(0).unwrap().is_some() {}
    assert!(fixture.data.save_image() == expected);
}

#[test]
#[should_panic(expected = "known issue: an outdated head is accepted")]
fn known_issue_head_from_before_the_last_pruning_is_not_restored() {
    let (fixture, payloads) = (Fixture::new(1), make_payloads(0..4));
    let mut archive = open_archive(&fixture, 0).unwrap();
    archive.set_data_file_size(1);
    append_payloads(&mut archive, &payloads).unwrap();
    let reader = archive.get_reader();
    reader.sync().unwrap();
    let [earlier, expected] = [1, 3].map(|pruned_count| {
        while reader.prune(pruned_count, 0).unwrap() {}
        fixture.data.save_image()
    });
    let is_changed =
        |name: &&String| earlier.get(*name).is_some_and(|each| *each != expected[*name]);
    let head_name = expected.keys().find(is_changed).unwrap();
    fixture.data.remove_file(head_name).unwrap();
    let copy = fixture.data.open_file(head_name, OpenMode::Create).unwrap();
    copy.write_all_at(&earlier[head_name], 0).unwrap();
    while reader.restore_file(0).unwrap().is_some() {}
    assert!(fixture.data.save_image() == expected, "known issue: an outdated head is accepted");
}
