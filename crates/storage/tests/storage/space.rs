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
