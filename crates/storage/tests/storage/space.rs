//! Segment reuse, headroom and full disks.

use quorumpay_storage::*;

use crate::fixture::*;

#[test]
fn steady_state_allocates_nothing() {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(0);
    for round in 0..20 {
        let used_bytes = fixture.data.get_used_bytes();
        for value in 0..12 {
            prepare_segments(&log);
            commit_payloads(&mut log, value..value + 1);
            assert!(round < 3 || fixture.data.get_used_bytes() == used_bytes);
        }
        write_snapshot(&log, &[]).unwrap();
    }
    commit_payloads(&mut log, 0..5);
    assert_eq!(fixture.restart(), (make_payloads(0..5), Integrity::Intact));
}

#[test]
fn prepared_headroom_is_usable_on_a_full_disk() {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(0);
    let allocator = log.get_allocator();
    prepare_segments(&log);
    fixture.data.set_capacity(Some(fixture.data.get_used_bytes()));
    assert_eq!(allocator.get_headroom().unwrap(), 2 * CONFIG.segment_size);

    commit_payloads(&mut log, 0..8);
    assert_eq!(allocator.get_headroom().unwrap(), 0);
    assert!(expect_error(allocator.prepare()).is_disk_full());

    fixture.data.set_capacity(None);
    prepare_segments(&log);
    commit_payloads(&mut log, 8..12);
    assert_eq!(fixture.restart(), (make_payloads(0..12), Integrity::Intact));
}

#[test]
fn covered_segments_are_removed_beyond_the_limit_and_on_a_full_disk() {
    let fixture = Fixture::new(1);
    let log = fixture.create_log(100);
    write_snapshot(&log, &[]).unwrap();
    prepare_segments(&log);
    let count_segments = || fixture.data.get_used_bytes() / CONFIG.segment_size;
    let required_count = 1 + CONFIG.prepared_segment_count;
    assert_eq!(count_segments(), required_count + CONFIG.recycled_segment_limit);

    fixture.data.set_capacity(Some(fixture.data.get_used_bytes()));
    prepare_segments(&log);
    assert_eq!(count_segments(), required_count + CONFIG.recycled_segment_limit / 2);
}

#[test]
fn snapshot_on_a_full_disk_is_abandoned_and_can_be_repeated() {
    let fixture = Fixture::new(1);
    let log = fixture.create_log(3);
    let used_bytes = fixture.data.get_used_bytes();
    let chunks = [vec![1; 3 << 20], vec![2; 5]];
    fixture.data.set_capacity(Some(2 << 20));
    assert!(expect_error(write_snapshot(&log, &chunks)).is_disk_full());
    assert_eq!(fixture.data.get_used_bytes(), used_bytes);

    fixture.data.set_capacity(None);
    write_snapshot(&log, &chunks).unwrap();
    assert!(fixture.restart() == (chunks.to_vec(), Integrity::Intact));
}

#[test]
fn snapshot_cannot_finish_after_a_failed_append() {
    let fixture = Fixture::new(1);
    let log = fixture.create_log(1);
    let mut writer = SnapshotWriter::create(&log.get_allocator(), log.get_position()).unwrap();
    assert!(matches!(expect_error(write_snapshot(&log, &[])), StorageError::SnapshotInProgress));
    fixture.data.fail_next_sync();
    expect_error(writer.append(&vec![1; 2 << 20]));
    assert!(matches!(expect_error(writer.finish()), StorageError::Poisoned(_)));
    assert_eq!(fixture.restart(), (make_payloads(0..1), Integrity::Intact));
}

/// A restore leaves such a segment.
#[test]
fn short_segment_is_left_for_a_prepared_one() {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(1);
    prepare_segments(&log);
    fixture.data.set_capacity(Some(fixture.data.get_used_bytes()));
    commit_payloads(&mut log, 1..9);
    assert_eq!(fixture.restart(), (make_payloads(0..9), Integrity::Intact));
}

#[test]
fn archive_is_pruned_without_any_free_space() {
    let fixture = Fixture::new(1);
    let mut archive = Archive::open(fixture.disks.data.clone(), "a", 0).unwrap();
    archive.set_data_file_size(1);
    append_payloads(&mut archive, &make_payloads(0..3)).unwrap();
    let reader = archive.get_reader();
    reader.sync().unwrap();
    for _ in 0..2 {
        fixture.data.set_capacity(Some(fixture.data.get_used_bytes()));
        assert!(reader.prune(2, 7).unwrap());
    }
    fixture.machine.power_cycle();
    let reopened = Archive::open(fixture.disks.data.clone(), "a", 3).unwrap().get_reader();
    assert_eq!(reopened.get_start(), ArchiveStart { number: 2, chain: [!2; 32], tag: 7 });
}

#[test]
fn creation_that_cannot_write_the_watermark_can_be_repeated() {
    let fixture = Fixture::new(1);
    fixture.key.set_capacity(Some(0));
    assert!(expect_error(Log::create(&fixture.disks, CONFIG, 1)).is_disk_full());
    fixture.key.set_capacity(None);
    fixture.create_log(1);
    assert_eq!(fixture.restart(), (make_payloads(0..1), Integrity::Intact));
}

#[test]
fn small_archive_segments_do_not_stay_open() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().canonicalize().unwrap();
    let mut archive = Archive::open(std::sync::Arc::new(OsDisk::new(&path)), "a", 0).unwrap();
    archive.set_data_file_size(1);
    append_payloads(&mut archive, &make_payloads(0..70)).unwrap();

    let descriptors = std::fs::read_dir("/dev/fd").unwrap();
    let targets = descriptors.filter_map(|entry| entry.ok()?.path().read_link().ok());
    let open_count = targets.filter(|target| target.starts_with(&path)).count();
    assert!((1..70).contains(&open_count), "{open_count} files are open");
}

#[test]
fn commit_that_meets_a_full_disk_can_be_repeated() {
    // The frame takes two blocks, and the second count starts a segment.
    for commit_count in [1, 4] {
        for free_bytes in [0, BLOCK_SIZE as u64] {
            let (fixture, payload) = (Fixture::new(1), vec![7; BLOCK_SIZE]);
            let mut log = fixture.create_log(commit_count);
            fixture.data.set_capacity(Some(fixture.data.get_used_bytes() + free_bytes));
            assert!(expect_error(commit_payload(&mut log, &payload)).is_disk_full());
            fixture.data.set_capacity(None);
            commit_payload(&mut log, &payload).unwrap();
            let expected = [make_payloads(0..commit_count), vec![payload]].concat();
            assert_eq!(fixture.restart(), (expected, Integrity::Intact));
        }
    }
}

#[test]
fn commit_whose_watermark_meets_a_full_disk_is_repeated_at_the_same_offset() {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(1);
    fixture.key.set_capacity(Some(fixture.key.get_used_bytes()));
    log.set_incarnation(Some(1));
    assert!(expect_error(commit_payload(&mut log, &make_payloads(1..2)[0])).is_disk_full());
    fixture.key.set_capacity(None);
    // A new frame would now go to the next segment.
    prepare_segments(&log);
    commit_payloads(&mut log, 1..2);
    assert_eq!(Log::read_watermark(&fixture.key).unwrap(), log.get_position());
    commit_payloads(&mut log, 2..4);
    assert_eq!(fixture.restart(), (make_payloads(0..4), Integrity::Intact));
    assert_eq!(fixture.open_log().unwrap().0.get_incarnation(), Some(1));
}

#[test]
fn commits_continue_in_the_open_segment_after_the_next_one_is_deleted() {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(1);
    prepare_segments(&log);
    fixture.data.wipe();
    commit_payloads(&mut log, 1..30);
    assert_eq!(log.get_position().get_commit_count(), 30);
    assert!(log.has_unlinked_file().unwrap());
}
