//! One test for each row of the table on `Replay`, and the rules of `create`, `reset` and `commit`.

use quorumpay_storage::Integrity::{Intact, Lost};
use quorumpay_storage::LossReason::*;
use quorumpay_storage::*;

use crate::fixture::*;

/// The offset of the watermark copy that the third commit writes, and of the other copy.
const NEWEST_COPY: u64 = 0;
const OLDER_COPY: u64 = 4096;

/// Returns a log of three commits whose watermark is at the second.
fn create_log_beyond_watermark() -> Fixture {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(2);
    let watermark = fixture.key.save_image();
    commit_payloads(&mut log, 2..3);
    fixture.key.load_image(&watermark);
    fixture
}

/// Returns a log of three commits, of which a failed sync has left the last only in the page cache.
fn create_log_with_unsynced_frame() -> Fixture {
    let fail_commit = |seed| {
        let fixture = Fixture::new(seed);
        let mut log = fixture.create_log(2);
        fixture.data.fail_next_sync();
        expect_error(commit_payload(&mut log, &make_payloads(2..3)[0]));
        fixture
    };
    // A failed sync drops only some writes.
    let seed = (0..20).find(|&seed| fail_commit(seed).restart().0 == make_payloads(0..2));
    fail_commit(seed.expect("no seed drops the frame"))
}

#[test]
fn log_that_ends_at_the_watermark_is_intact() {
    for commit_count in [0, 1, 4, 9] {
        let fixture = Fixture::new(1);
        fixture.create_log(commit_count);
        assert_eq!(fixture.restart(), (make_payloads(0..commit_count), Intact));
    }
}

#[test]
fn frame_beyond_the_watermark_is_kept_and_watermarked() {
    let fixture = create_log_beyond_watermark();
    assert_eq!(fixture.restart(), (make_payloads(0..3), Intact));
    fixture.data.corrupt_byte(FIRST_SEGMENT, 2 * 4096 + 100);
    assert!(matches!(fixture.restart().1, Lost(CorruptFrame { watermark: 3, .. })));
}

#[test]
fn torn_frame_beyond_the_watermark_is_replaced() {
    let fixture = create_log_beyond_watermark();
    fixture.data.corrupt_byte(FIRST_SEGMENT, 2 * 4096 + 100);
    let (mut log, payloads, integrity) = fixture.open_log().unwrap();
    assert_eq!((payloads, integrity), (make_payloads(0..2), Intact));
    commit_payloads(&mut log, 7..8);
    assert_eq!(fixture.restart(), ([make_payloads(0..2), make_payloads(7..8)].concat(), Intact));
}

#[test]
fn torn_watermark_write_is_intact_and_repaired() {
    let fixture = Fixture::new(1);
    fixture.create_log(3);
    fixture.key.corrupt_byte("watermark", NEWEST_COPY + 20);
    assert_eq!(fixture.restart(), (make_payloads(0..3), Intact));
    assert_eq!(fixture.restart(), (make_payloads(0..3), Intact));
}

/// Returns whether a start after a torn watermark write overwrites the last frame, which alone makes
/// the log intact. A power loss during that write could destroy the frame.
fn is_last_frame_overwritten(is_disk_full: bool, has_prepared_segment: bool) -> bool {
    let fixture = create_log_with_unsynced_frame();
    if has_prepared_segment {
        let contents = vec![0; CONFIG.segment_size as usize];
        replace_file(&fixture.data, "log.segment.000000000002", &contents).unwrap();
    }
    fixture.key.corrupt_byte(WATERMARK_NAME, NEWEST_COPY + 20);
    fixture.data.link_file(FIRST_SEGMENT, "original").unwrap();
    fixture.data.set_capacity(is_disk_full.then(|| fixture.data.get_used_bytes()));
    drop(fixture.open_log().unwrap());
    assert_eq!(fixture.restart(), (make_payloads(0..3), Intact));
    assert!(!fixture.data.list_files().unwrap().iter().any(|name| name.ends_with(".tmp")));
    // Only a write makes the frame durable in the original file.
    read_file(&fixture.data, "original").unwrap()
        == read_file(&fixture.data, FIRST_SEGMENT).unwrap()
}

#[test]
fn start_beside_a_damaged_watermark_copy_makes_the_last_frame_durable_without_overwriting_it() {
    assert!(!is_last_frame_overwritten(false, false));
}

#[test]
fn prepared_segment_makes_room_for_the_copy_of_the_last_frame_on_a_full_disk() {
    assert!(!is_last_frame_overwritten(true, true));
}

#[test]
#[should_panic(expected = "known issue: a start on a full data disk can tear the last frame")]
fn known_issue_start_on_a_full_data_disk_overwrites_the_frame_after_a_torn_watermark() {
    assert!(
        !is_last_frame_overwritten(true, false),
        "known issue: a start on a full data disk can tear the last frame"
    );
}

#[test]
fn power_loss_at_any_step_of_a_start_after_a_torn_watermark_write_is_no_loss() {
    assert!((0..100).any(|operation_count| {
        let fixture = create_log_beyond_watermark();
        fixture.key.corrupt_byte(WATERMARK_NAME, NEWEST_COPY + 20);
        fixture.machine.lose_power_after(operation_count);
        let is_complete = fixture.open_log().is_ok();
        assert_eq!(fixture.restart(), (make_payloads(0..3), Intact));
        is_complete
    }));
}

#[test]
fn damaged_watermark_copy_cannot_hide_a_lost_commit() {
    let fixture = Fixture::new(1);
    fixture.create_log(3);
    fixture.key.corrupt_byte("watermark", NEWEST_COPY + 20);
    fixture.data.corrupt_byte(FIRST_SEGMENT, 2 * 4096 + 100);
    assert_eq!(fixture.restart(), (make_payloads(0..2), Lost(DamagedWatermark { watermark: 2 })));
}

#[test]
fn missing_or_unreadable_watermark_is_lost_until_the_recovery_completes() {
    let corrupt_copies = |key: &MemoryDisk| {
        key.corrupt_byte("watermark", NEWEST_COPY);
        key.corrupt_byte("watermark", OLDER_COPY);
    };
    for damage in [MemoryDisk::wipe, corrupt_copies] {
        let fixture = Fixture::new(1);
        fixture.create_log(3);
        damage(&fixture.key);
        assert_eq!(fixture.restart(), (make_payloads(0..3), Lost(MissingWatermark)));
        let (mut log, _, integrity) = fixture.open_log().unwrap();
        assert_eq!(integrity, Lost(MissingWatermark));
        complete_recovery(&mut log, 3..4);
        assert_eq!(fixture.restart(), (make_payloads(0..4), Intact));
    }
}

#[test]
fn frames_behind_a_corrupt_frame_never_replay() {
    let fixture = Fixture::new(1);
    fixture.create_log(9);
    fixture.data.corrupt_byte(FIRST_SEGMENT, 4096 + 100);
    let reason = CorruptFrame { file: FIRST_SEGMENT.into(), offset: 4096, watermark: 9 };
    assert_eq!(fixture.restart(), (make_payloads(0..1), Lost(reason)));
    // The payload equals that of the corrupt frame, so only the nonce cuts off its successors.
    complete_recovery(&mut fixture.open_log().unwrap().0, 1..2);
    assert_eq!(fixture.restart(), (make_payloads(0..2), Intact));
}

#[test]
fn old_data_directory_is_behind_the_watermark() {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(2);
    let old_data = fixture.data.save_image();
    commit_payloads(&mut log, 2..3);
    fixture.data.load_image(&old_data);
    let expected = (make_payloads(0..2), Lost(BehindWatermark { log: 2, watermark: 3 }));
    assert_eq!(fixture.restart(), expected);
    assert_eq!(fixture.restart(), expected);
}

#[test]
fn watermark_names_the_lost_log_and_records_the_incarnation_during_a_recovery() {
    let fixture = Fixture::new(1);
    fixture.create_log(3);
    let original = fixture.data.save_image();
    let mut log = Log::reset(&fixture.disks, CONFIG, fixture.draw_nonce()).unwrap();
    log.set_incarnation(Some(7 << 48));
    commit_payloads(&mut log, 5..6);
    fixture.data.load_image(&original);
    assert_eq!(fixture.restart(), (make_payloads(0..3), Intact));
    assert_eq!(fixture.open_log().unwrap().0.get_incarnation(), Some(7 << 48));
}

#[test]
fn recovery_does_not_repair_a_damaged_watermark_copy_that_hides_a_commit() {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(2);
    let old_data = fixture.data.save_image();
    commit_payloads(&mut log, 2..3);
    fixture.key.corrupt_byte("watermark", NEWEST_COPY + 20);
    let mut log = Log::reset(&fixture.disks, CONFIG, fixture.draw_nonce()).unwrap();
    log.set_incarnation(Some(1));
    commit_payloads(&mut log, 5..6);
    fixture.data.load_image(&old_data);
    assert_eq!(fixture.restart().1, Lost(DamagedWatermark { watermark: 2 }));
}

#[test]
fn longer_fork_is_detected() {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(2);
    let images = (fixture.data.save_image(), fixture.key.save_image());
    commit_payloads(&mut log, 2..3);
    let watermark = fixture.key.save_image();

    fixture.data.load_image(&images.0);
    fixture.key.load_image(&images.1);
    commit_payloads(&mut fixture.open_log().unwrap().0, 10..15);
    fixture.key.load_image(&watermark);
    assert_eq!(fixture.restart().1, Lost(Forked { watermark: 3 }));
}

#[test]
fn other_log_with_equal_payloads_is_detected() {
    for commit_count in [0, 3] {
        let (fixture, other) = (Fixture::new(1), Fixture::new(2));
        fixture.create_log(commit_count);
        other.create_log(5);
        fixture.data.load_image(&other.data.save_image());
        assert_eq!(fixture.restart().1, Lost(Forked { watermark: commit_count.into() }));
    }
}

#[test]
fn snapshot_beyond_the_watermark_is_lost() {
    let fixture = create_log_beyond_watermark();
    let watermark = fixture.key.save_image();
    write_snapshot(&fixture.open_log().unwrap().0, &make_payloads(0..3)).unwrap();
    fixture.key.load_image(&watermark);
    let reason = SnapshotBeyondWatermark { snapshot: 3, watermark: 2 };
    assert_eq!(fixture.restart(), (make_payloads(0..3), Lost(reason)));
}

#[test]
fn missing_log_is_lost_after_a_reset_until_the_recovery_completes() {
    let fixture = Fixture::new(1);
    fixture.create_log(3);
    fixture.data.wipe();
    assert!(matches!(expect_error(fixture.open_log()), StorageError::Missing(_)));
    Log::reset(&fixture.disks, CONFIG, fixture.draw_nonce()).unwrap();
    assert_eq!(fixture.restart(), (vec![], Lost(BehindWatermark { log: 0, watermark: 3 })));
    complete_recovery(&mut fixture.open_log().unwrap().0, 0..1);
    assert_eq!(fixture.restart(), (make_payloads(0..1), Intact));
}

#[test]
fn every_damaged_byte_of_the_header_or_a_snapshot_is_detected() {
    let fixture = Fixture::new(1);
    write_snapshot(&fixture.create_log(3), &[b"one".to_vec(), vec![], b"two".to_vec()]).unwrap();
    let image = fixture.data.save_image();
    // No reader uses a snapshot's parity trailer.
    for (name, trailer_size) in [("log.header", 0), ("snapshot.000000000003", BLOCK_SIZE)] {
        for offset in 0..image[name].len() - trailer_size {
            let (mut inverted, mut truncated) = (image.clone(), image.clone());
            inverted.get_mut(name).unwrap()[offset] ^= 0xff;
            truncated.get_mut(name).unwrap().truncate(offset);
            for damaged in [inverted, truncated] {
                fixture.data.load_image(&damaged);
                let error = expect_error(fixture.open_log());
                assert!(matches!(error, StorageError::Corrupt { file, .. } if file == name));
            }
        }
    }
}

#[test]
fn newer_format_version_is_not_a_loss() {
    let fixture = Fixture::new(1);
    fixture.create_log(1);
    let mut header = read_file(&fixture.data, "log.header").unwrap().unwrap();
    header[4] = 5;
    let (body, checksum) = header.split_last_chunk_mut().unwrap();
    *checksum = twox_hash::XxHash3_64::oneshot(body).to_le_bytes();
    replace_file(&fixture.data, "log.header", &header).unwrap();
    let error = expect_error(fixture.open_log());
    assert!(!error.is_data_loss());
    assert_eq!(error.to_string(), "file log.header has format version 5, expected 4");
}

#[test]
fn read_error_is_not_a_loss() {
    let fixture = Fixture::new(1);
    fixture.create_log(3);
    let (_, mut replay) = Log::open(&fixture.disks, CONFIG, fixture.draw_nonce()).unwrap();
    replay.read_payload().unwrap();
    fixture.machine.power_cycle();
    assert!(matches!(expect_error(replay.finish()), StorageError::Io(_)));
    assert_eq!(fixture.restart(), (make_payloads(0..3), Intact));
}

#[test]
fn resets_keep_all_earlier_files() {
    let fixture = Fixture::new(1);
    write_snapshot(&fixture.create_log(3), &make_payloads(0..3)).unwrap();
    let image = fixture.data.save_image();
    for _ in 0..2 {
        Log::reset(&fixture.disks, CONFIG, fixture.draw_nonce()).unwrap();
    }
    let new_image = fixture.data.save_image();
    assert_eq!(new_image.len(), image.len() + 2);
    assert!(image.iter().all(|(name, bytes)| new_image[&format!("discarded.1.{name}")] == *bytes));
}

#[test]
fn create_refuses_an_existing_log_or_watermark() {
    for is_log_wiped in [false, true] {
        let fixture = Fixture::new(1);
        fixture.create_log(1);
        (if is_log_wiped { &fixture.data } else { &fixture.key }).wipe();
        let error = expect_error(Log::create(&fixture.disks, CONFIG, 9));
        assert!(matches!(error, StorageError::AlreadyExists(_)));
    }
}

#[test]
fn empty_commit_releases_outputs_without_io() {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(2);
    fixture.machine.lose_power_after(0);
    let durable = log.commit(&[], Uncommitted::new("reply")).unwrap();
    assert_eq!((durable.get_position().get_commit_count(), durable.into_inner()), (2, "reply"));
}

#[test]
fn failed_sync_poisons_the_log() {
    let fixture = Fixture::new(1);
    let mut log = fixture.create_log(1);
    fixture.data.fail_next_sync();
    assert!(matches!(expect_error(commit_payload(&mut log, b"lock")), StorageError::Io(_)));
    assert!(matches!(expect_error(commit_payload(&mut log, b"")), StorageError::Poisoned(_)));
}

/// Inverts the last byte of each block, so that a rewrite of an equal copy changes the file.
fn modify_watermark_padding(fixture: &Fixture) {
    for block_end in [BLOCK_SIZE, 2 * BLOCK_SIZE] {
        fixture.key.corrupt_byte(WATERMARK_NAME, block_end as u64 - 1);
    }
}

/// A torn copy beside one that ends where the log does would be a loss.
#[test]
fn start_overwrites_no_watermark_copy_unless_the_disk_is_full() {
    for is_full in [false, true] {
        let fixture = Fixture::new(1);
        fixture.create_log(3);
        modify_watermark_padding(&fixture);
        fixture.key.link_file(WATERMARK_NAME, "original").unwrap();
        let original = read_file(&fixture.key, "original").unwrap();
        fixture.key.set_capacity(is_full.then_some(0));
        let (mut log, ..) = fixture.open_log().unwrap();
        assert_eq!(read_file(&fixture.key, "original").unwrap() != original, is_full);

        commit_payloads(&mut log, 3..4);
        assert_eq!(Log::read_watermark(&fixture.key).unwrap(), log.get_position());
        assert_eq!(fixture.restart(), (make_payloads(0..4), Intact));
    }
}

#[test]
fn torn_watermark_write_of_a_start_on_a_full_disk_is_no_loss() {
    for earlier_capacities in [&[][..], &[None], &[Some(0)], &[None, Some(0)]] {
        let fixture = Fixture::new(1);
        fixture.create_log(3);
        for &capacity in earlier_capacities {
            fixture.key.set_capacity(capacity);
            drop(fixture.open_log().unwrap());
        }
        modify_watermark_padding(&fixture);
        let original = read_file(&fixture.key, WATERMARK_NAME).unwrap().unwrap();
        fixture.key.set_capacity(Some(0));
        drop(fixture.open_log().unwrap());
        let actual = read_file(&fixture.key, WATERMARK_NAME).unwrap().unwrap();
        for offset in [0, BLOCK_SIZE] {
            if original[offset..][..BLOCK_SIZE] != actual[offset..][..BLOCK_SIZE] {
                fixture.key.corrupt_byte(WATERMARK_NAME, offset as u64 + 20);
            }
        }
        assert_eq!(fixture.restart(), (make_payloads(0..3), Intact), "{earlier_capacities:?}");
    }
}

#[test]
fn start_on_a_full_disk_makes_the_watermark_of_a_failed_sync_durable() {
    for seed in 0..20 {
        let fixture = Fixture::new(seed);
        let mut log = fixture.create_log(3);
        fixture.key.fail_next_sync();
        expect_error(commit_payload(&mut log, b"lock"));
        fixture.key.set_capacity(Some(0));
        drop(fixture.open_log().unwrap());
        fixture.machine.power_cycle();
        assert_eq!(Log::read_watermark(&fixture.key).unwrap().get_commit_count(), 4);
    }
}

#[test]
fn start_rewrites_the_unsynced_last_frame_of_a_recovery_beside_a_damaged_watermark_copy() {
    for seed in 0..20 {
        let fixture = Fixture::new(seed);
        fixture.create_log(3);
        drop(fixture.open_log().unwrap());
        fixture.key.corrupt_byte(WATERMARK_NAME, 20);
        let (mut log, ..) = fixture.open_log().unwrap();
        commit_payloads(&mut log, 3..4);
        log.mark_complete().unwrap();
        fixture.data.fail_next_sync();
        expect_error(commit_payload(&mut log, &make_payloads(4..5)[0]));
        drop(fixture.open_log().unwrap());
        assert_eq!(fixture.restart(), (make_payloads(0..5), Intact));
    }
}
