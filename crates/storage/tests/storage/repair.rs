//! The repair of damaged snapshots and archive entries.

use quorumpay_storage::*;

use crate::fixture::*;

const SNAPSHOT_NAME: &str = "snapshot.000000000003";

fn create_snapshot() -> (Fixture, DiskImage) {
    let fixture = Fixture::new(0);
    let chunks = [vec![1; 3000], vec![], (0..=u8::MAX).cycle().take(9000).collect(), vec![2; 77]];
    write_snapshot(&fixture.create_log(3), &chunks).unwrap();
    let image = fixture.data.save_image();
    (fixture, image)
}

#[test]
fn any_damaged_byte_of_a_snapshot_is_repaired_durably() {
    let (fixture, expected) = create_snapshot();
    assert!(!repair_snapshot(&fixture.data).unwrap());
    for offset in 0..expected[SNAPSHOT_NAME].len() - BLOCK_SIZE {
        fixture.data.corrupt_byte(SNAPSHOT_NAME, offset as u64);
        assert!(repair_snapshot(&fixture.data).unwrap(), "offset {offset}");
        fixture.machine.power_cycle();
        assert!(fixture.data.save_image() == expected, "offset {offset}");
    }
}

#[test]
fn one_zeroed_snapshot_block_is_repaired_and_two_are_left_unchanged() {
    let (fixture, intact) = create_snapshot();
    let file = fixture.data.open_file(SNAPSHOT_NAME, OpenMode::Write).unwrap();
    for block_count in [1, 2] {
        file.write_all_at(&vec![0; block_count * BLOCK_SIZE], BLOCK_SIZE as u64).unwrap();
        let expected = if block_count == 1 { intact.clone() } else { fixture.data.save_image() };
        assert_eq!(repair_snapshot(&fixture.data).unwrap(), block_count == 1);
        assert!(fixture.data.save_image() == expected);
    }
}

/// Returns an archive of two segments with two entries each.
fn create_archive(fixture: &Fixture) -> (Archive, Payloads) {
    let mut archive = Archive::open(fixture.disks.data.clone(), "a", 0).unwrap();
    archive.set_data_file_size(40);
    let payloads = Vec::from_iter((1..=4).map(|value| vec![value; 20]));
    append_payloads(&mut archive, &payloads).unwrap();
    (archive, payloads)
}

#[test]
fn any_flipped_bit_of_an_archive_entry_is_corrected_durably() {
    for (name, offsets) in
        [("archive.a.data.000000000001", 20..40), ("archive.a.index.000000000002", 192..288)]
    {
        let fixture = Fixture::new(0);
        create_archive(&fixture).0.get_reader().sync().unwrap();
        let intact = fixture.data.save_image();
        for bit in 8 * offsets.start..8 * offsets.end {
            let mut image = intact.clone();
            image.get_mut(name).unwrap()[bit / 8] ^= 1 << (bit % 8);
            fixture.data.load_image(&image);
            let reader = Archive::open_unverified(fixture.disks.data.clone(), "a", 4).unwrap();
            assert_eq!(reader.scrub_entry(2).unwrap(), EntryState::Intact { byte_count: 116 });
            assert_eq!(reader.scrub_entry(3).unwrap(), EntryState::Corrected, "{name}: {bit}");
            fixture.machine.power_cycle();
            assert!(fixture.data.save_image() == intact);
        }
    }
}

#[test]
fn damaged_payload_is_replaced_by_one_that_fits() {
    let fixture = Fixture::new(0);
    let (archive, mut payloads) = create_archive(&fixture);
    let reader = archive.get_reader();
    fixture.data.corrupt_byte("archive.a.data.000000000000", 3);
    assert!(expect_error(reader.read_entry(0)).is_data_loss());
    assert_eq!([reader.take_failed_read(), reader.take_failed_read()], [Some(0), None]);
    assert_eq!(reader.scrub_entry(0).unwrap(), EntryState::Damaged);
    assert!(!reader.replace_payload(0, &[1; 21]).unwrap());
    payloads[0].pop();
    assert!(reader.replace_payload(0, &payloads[0]).unwrap());
    assert_eq!(read_archive(&reader).unwrap(), payloads);
}

#[test]
fn sync_of_all_files_restores_an_earlier_segment_whose_sync_has_failed() {
    let fixture = Fixture::new(0);
    let (archive, payloads) = create_archive(&fixture);
    fixture.data.fail_next_sync();
    expect_error(archive.get_reader().sync());
    Archive::sync_files(&fixture.data, "a").unwrap();
    fixture.data.sync_directory().unwrap();
    fixture.machine.power_cycle_deterministically();
    let reopened = Archive::open(fixture.disks.data.clone(), "a", 4).unwrap();
    assert_eq!(read_archive(&reopened.get_reader()).unwrap(), payloads);
}

#[test]
fn unreadable_snapshot_block_is_repaired_and_does_not_prevent_a_new_snapshot() {
    for offset in [0, 1, 2].map(|block| block * BLOCK_SIZE as u64) {
        let (fixture, expected) = create_snapshot();
        fixture.data.make_block_unreadable(SNAPSHOT_NAME, offset);
        assert!(repair_snapshot(&fixture.data).unwrap());
        assert!(fixture.data.save_image() == expected);
        assert!(!repair_snapshot(&fixture.data).unwrap());
    }
    let fixture = Fixture::new(0);
    let log = fixture.create_log(3);
    write_snapshot(&log, &[vec![1]]).unwrap();
    fixture.data.make_block_unreadable(SNAPSHOT_NAME, 0);
    write_snapshot(&log, &[vec![1]]).unwrap();
}

#[test]
fn segment_with_an_unreadable_index_is_pruned_together_with_the_next() {
    let fixture = Fixture::new(0);
    let (mut archive, payloads) = create_archive(&fixture);
    append_payloads(&mut archive, &payloads).unwrap();
    fixture.data.make_block_unreadable("archive.a.index", 0);
    let reader = archive.get_reader();
    assert!(!reader.prune(3, 0).unwrap());
    assert!(reader.prune(7, 0).unwrap());
    assert_eq!(reader.get_start().number, 4);
    assert_eq!(fixture.data.list_files().unwrap().len(), reader.list_required_files().len());
}

#[test]
fn pruning_of_several_segments_keeps_a_last_one_with_an_unreadable_index() {
    let fixture = Fixture::new(0);
    let (mut archive, payloads) = create_archive(&fixture);
    append_payloads(&mut archive, &payloads).unwrap();
    let reader = archive.get_reader();
    let segments = reader.list_segments();
    let entries = &segments[1].entries;
    fixture.data.make_block_unreadable(&format!("archive.a.index.{:012}", entries.start), 0);
    assert!(reader.prune_segments(entries.end, 0, u64::MAX).unwrap());
    assert_eq!(reader.get_start().number, entries.start);
    assert_eq!(reader.list_segments(), segments[1..]);
    assert_eq!(fixture.data.list_files().unwrap().len(), reader.list_required_files().len());
}
