//! Frames that are written before the watermark of an earlier one. `crash.rs` has their power losses.

use quorumpay_storage::*;

use crate::fixture::*;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

/// Returns a log with three frames and the watermark at the first, and the position after the last.
fn append_two_frames(fixture: &Fixture) -> (Log, CommitPosition) {
    let mut log = fixture.create_log(1);
    let positions =
        Vec::from_iter(make_payloads(1..3).iter().map(|each| log.append(each).unwrap()));
    assert_eq!(read_commit_count(fixture), 1);
    (log, positions[1])
}

fn read_commit_count(fixture: &Fixture) -> u64 {
    Log::read_watermark(&fixture.key).unwrap().get_commit_count()
}

/// Damages the third frame and one copy of the watermark, beyond the correction of a flipped bit.
fn assert_loss_is_detected(fixture: &Fixture, copy_index: u64) {
    for offset in 16..24 {
        fixture.data.corrupt_byte(FIRST_SEGMENT, 2 * BLOCK_BYTES + 100 + offset);
        fixture.key.corrupt_byte(WATERMARK_NAME, copy_index * BLOCK_BYTES + offset);
    }
    let (payloads, integrity) = fixture.restart();
    assert_eq!(payloads, make_payloads(0..2));
    assert_ne!(integrity, Integrity::Intact, "copy {copy_index}");
}

#[test]
fn lost_frame_is_detected_with_either_copy_of_a_watermark_that_advanced_by_two() {
    for copy_index in 0..2 {
        let fixture = Fixture::new(0);
        let (log, end) = append_two_frames(&fixture);
        log.get_watermark_queue().commit(end, Uncommitted::new(())).unwrap();
        assert_loss_is_detected(&fixture, copy_index);
    }
}

#[test]
fn lost_frame_is_detected_after_a_start_on_a_full_disk_has_advanced_the_watermark_by_two() {
    for copy_index in 0..2 {
        let fixture = Fixture::new(0);
        append_two_frames(&fixture);
        fixture.key.set_capacity(Some(fixture.key.get_used_bytes()));
        assert_eq!(fixture.restart(), (make_payloads(0..3), Integrity::Intact));
        assert_loss_is_detected(&fixture, copy_index);
    }
}

#[test]
fn torn_watermark_and_torn_next_frame_are_no_loss() {
    for seed in 0..50 {
        let fixture = Fixture::new(seed);
        let mut log = fixture.create_log(1);
        let payloads = make_payloads(0..3);
        let position = log.append(&payloads[1]).unwrap();
        log.append(&payloads[2]).unwrap();
        (100..108)
            .for_each(|offset| fixture.data.corrupt_byte(FIRST_SEGMENT, 2 * BLOCK_BYTES + offset));
        fixture.machine.lose_power_after(1);
        expect_error(log.get_watermark_queue().commit(position, Uncommitted::new(())));
        assert_eq!(fixture.restart(), (make_payloads(0..2), Integrity::Intact));
    }
}

#[test]
fn new_incarnation_is_committed_whole_and_after_the_earlier_frames() {
    let fixture = Fixture::new(0);
    let (mut log, earlier_end) = append_two_frames(&fixture);
    log.set_incarnation(Some(1));
    log.append(b"announcement").unwrap();
    log.get_watermark_queue().commit(earlier_end, Uncommitted::new(())).unwrap();
    fixture.machine.power_cycle();
    assert_eq!(read_commit_count(&fixture), 4);
    assert_eq!(fixture.open_log().unwrap().0.get_incarnation(), Some(1));
}

#[test]
fn failed_watermark_sync_releases_no_later_output() {
    let fixture = Fixture::new(0);
    let (mut log, end) = append_two_frames(&fixture);
    let commit_watermark = |log: &Log| log.get_watermark_queue().commit(end, Uncommitted::new(()));
    fixture.key.fail_next_sync();
    expect_error(commit_watermark(&log));
    assert!(matches!(commit_watermark(&log), Err(StorageError::Poisoned(_))));
    assert!(matches!(log.append(b"next"), Err(StorageError::Poisoned(_))));
}
