//! Damage to the log or to a header must not cost the intact archives.

use std::sync::Arc;

use quorumpay_protocol::{
    message::{Request, Response},
    recovery::Phase,
};
use quorumpay_storage::{
    BLOCK_SIZE, Disk, MemoryDisk, OpenMode, WATERMARK_NAME, list_snapshot_files, replace_file,
};
use quorumpay_validator::{Event, LedgerStore, ScrubHost, Stopped};

use crate::{
    standby::{open_store, start_with_every_file},
    support::Cluster,
};

const FIRST_SEGMENT: &str = "log.segment.000000000001";
const RECORD_DATA: &str = "archive.records.data.000000000000";
const RECORD_COUNT: usize = 5;

fn flip_bit(disk: &MemoryDisk, name: &str, offset: usize) {
    let (file, mut byte) = (disk.open_file(name, OpenMode::Write).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ (1 << (offset % 8))], offset as u64).unwrap();
    file.sync().unwrap();
}

/// Gives only validator 0 some records, each in its own commit, and no snapshot.
fn start_with_records() -> Cluster {
    let mut cluster = Cluster::start(4, RECORD_COUNT);
    for transfer in cluster.sign_transfers(0..RECORD_COUNT) {
        cluster.collect_votes(&[1, 2], &transfer);
        cluster.apply_certificate(0, &transfer);
    }
    cluster
}

#[derive(Default)]
struct SnapshotRequests(usize);

impl ScrubHost for SnapshotRequests {
    fn pace_read(&mut self, _: usize) -> Result<(), Stopped> {
        Ok(())
    }

    fn request_snapshot(&mut self) {
        self.0 += 1;
    }
}

/// Runs one pass of validator 0's scrub, and returns whether it has needed a snapshot.
fn run_scrub(cluster: &mut Cluster) -> bool {
    let (now, mut requests) = (cluster.now, SnapshotRequests::default());
    let components = cluster.nodes[0].get_components();
    assert!(components.scrubber.run_pass(&mut requests).is_ok());
    if requests.0 > 0 {
        components.validator.handle_event(now, Event::SnapshotDamaged);
    }
    cluster.send_request(0, Request::GetStatus);
    requests.0 > 0
}

#[test]
fn flipped_bit_in_a_header_needs_no_recovery() {
    let cluster = start_with_every_file();
    let (node, images) = (&cluster.nodes[0], cluster.save_images(0));
    for (disk, name, offsets) in [
        (&node.data, "log.header", 0..28),
        (&node.archive, "archive.records.index", 0..20),
        (&node.archive, "archive.locks.index", 0..20),
        (&node.watermark, WATERMARK_NAME, 0..65),
        (&node.watermark, WATERMARK_NAME, BLOCK_SIZE..BLOCK_SIZE + 65),
    ] {
        for offset in offsets {
            cluster.load_images(0, &images);
            flip_bit(disk, name, offset);
            let components = open_store(&cluster);
            let status = components.expect(name).validator.get_status();
            assert_eq!((status.phase, status.record_count), (Phase::Checking, 1));
        }
    }
}

#[test]
fn flipped_bit_in_a_log_frame_needs_no_recovery() {
    let cluster = start_with_records();
    let images = cluster.save_images(0);
    for frame_offset in (0..images[0][FIRST_SEGMENT].len()).step_by(BLOCK_SIZE) {
        for offset in frame_offset..frame_offset + 40 {
            cluster.load_images(0, &images);
            flip_bit(&cluster.nodes[0].data, FIRST_SEGMENT, offset);
            let status = open_store(&cluster).unwrap().validator.get_status();
            assert_eq!((status.phase, status.record_count), (Phase::Checking, RECORD_COUNT as u64));
        }
    }
}

#[test]
fn scrub_repairs_a_destroyed_header_or_log_frame() {
    let mut cluster = start_with_records();
    assert!(!run_scrub(&mut cluster));
    let (data, archive) = (cluster.nodes[0].data.clone(), cluster.nodes[0].archive.clone());
    data.corrupt_byte(FIRST_SEGMENT, 2 * BLOCK_SIZE as u64 + 8);
    data.corrupt_byte("log.header", 14);
    archive.corrupt_byte("archive.records.index", 0);
    archive.corrupt_byte("archive.locks.index", 14);
    assert!(run_scrub(&mut cluster));
    assert!(!run_scrub(&mut cluster));

    cluster.nodes[0].machine.power_cycle();
    let status = open_store(&cluster).unwrap().validator.get_status();
    assert_eq!((status.phase, status.record_count), (Phase::Checking, RECORD_COUNT as u64));
}

#[test]
fn backup_of_a_damaged_log_fails_until_the_scrub_has_replaced_that_log() {
    let mut cluster = start_with_records();
    let (disks, machine) = (cluster.nodes[0].get_disks(), cluster.nodes[0].machine.clone());
    let create_backup = || disks.create_backup(Arc::new(machine.create_disk()));
    let commit_count = create_backup().unwrap().commit_count;
    flip_bit(&cluster.nodes[0].data, FIRST_SEGMENT, 2 * BLOCK_SIZE + 40);
    let error = create_backup().unwrap_err().to_string();
    assert!(
        error.contains(&format!("2 intact commits, expected at least {commit_count}")),
        "{error}"
    );

    run_scrub(&mut cluster);
    flip_bit(&cluster.nodes[0].data, "log.header", 14);
    flip_bit(&cluster.nodes[0].archive, "archive.records.index", 14);
    assert!(create_backup().unwrap().commit_count > commit_count);
}

#[test]
fn recovery_keeps_the_records_behind_a_destroyed_log_frame() {
    for has_watermark in [true, false] {
        let mut cluster = start_with_records();
        let node = &mut cluster.nodes[0];
        let expected = node.archive.save_image()[RECORD_DATA].clone();
        node.stop();
        node.data.corrupt_byte(FIRST_SEGMENT, 2 * BLOCK_SIZE as u64 + 40);
        if !has_watermark {
            node.watermark.wipe();
        }
        node.start();
        cluster.recover_node(0, &[1, 2]);

        let image = cluster.nodes[0].archive.save_image();
        assert_eq!(image.get(&format!("discarded.1.{RECORD_DATA}")), Some(&expected));
    }
}

#[test]
fn files_that_a_recovery_sets_aside_have_one_name_so_that_deleting_it_frees_them() {
    let mut cluster = start_with_records();
    cluster.nodes[0].stop();
    cluster.nodes[0].data.wipe();
    cluster.nodes[0].start();
    let archive = cluster.nodes[0].archive.clone();
    let list_names = || {
        let names = archive.list_files().unwrap().into_iter();
        Vec::from_iter(names.filter(|name| name.ends_with(RECORD_DATA)))
    };
    assert_eq!(list_names(), [RECORD_DATA]);

    cluster.recover_node(0, &[1, 2]);
    assert_eq!(list_names(), [format!("discarded.1.{RECORD_DATA}")]);
}

#[test]
fn validator_does_not_vote_after_its_log_segment_is_replaced_by_a_copy() {
    let mut cluster = Cluster::start(4, 1);
    assert_eq!(cluster.nodes[0].get_components().maintenance.find_lost_file(), None);
    let (now, data) = (cluster.now, &cluster.nodes[0].data);
    replace_file(data, FIRST_SEGMENT, &data.save_image()[FIRST_SEGMENT]).unwrap();
    let components = cluster.nodes[0].get_components();
    components.store.check_open_files().unwrap();
    let loss = components.maintenance.find_lost_file().unwrap();
    components.validator.handle_event(now, Event::LogLost(loss.is_log_lost));

    assert_eq!(cluster.request_vote(0, &cluster.sign_transfer(0, 1)), None);
}

#[test]
fn validator_signs_no_report_after_a_copy_replaces_its_log_or_its_watermark() {
    for (replaced, expects_report) in [(0..0, true), (0..1, false), (1..2, false), (0..2, false)] {
        let mut cluster = Cluster::start(4, 1);
        let node = &cluster.nodes[1];
        for (disk, name) in
            &[(&node.data, FIRST_SEGMENT), (&node.watermark, WATERMARK_NAME)][replaced]
        {
            replace_file(*disk, name, &disk.save_image()[*name]).unwrap();
        }
        cluster.wipe_and_announce(0, &[1, 2]);
        let response = cluster.request_page(0, 1, 0);
        assert_eq!(matches!(response, Response::Report(_)), expects_report, "{response:?}");
    }
}

#[test]
fn deleted_snapshot_is_written_again() {
    let mut cluster = start_with_every_file();
    let (now, data) = (cluster.now, cluster.nodes[0].data.clone());
    let components = cluster.nodes[0].get_components();
    assert!(components.maintenance.check_snapshot_files().is_none());
    list_snapshot_files(&data).unwrap().iter().for_each(|name| data.remove_file(name).unwrap());
    components.validator.handle_event(now, components.maintenance.check_snapshot_files().unwrap());
    cluster.send_request(0, Request::GetStatus);

    cluster.nodes[0].machine.power_cycle();
    assert_eq!(open_store(&cluster).unwrap().validator.get_status().record_count, 1);
}

#[test]
fn missing_or_short_snapshot_base_leads_to_a_recovery() {
    let name = "snapshot.base.000000000000";
    for is_missing in [true, false] {
        let mut cluster = Cluster::start(4, 10);
        cluster.nodes[0].settings.snapshot_interval_bytes = 1;
        cluster.restart_node(0);
        cluster.pass_start_up_check(0);
        let openings = Vec::from_iter((0..10).map(|sender| {
            let outputs = Vec::from_iter((100..200).map(|offset| (100 * sender + offset, 1)));
            cluster.test.sign_transfer(sender, 0, &outputs)
        }));
        let record = cluster.test.certify_batch(&openings);
        cluster.apply_records(0..3, &[record]);
        cluster.nodes[0].stop();
        let data = &cluster.nodes[0].data;
        match is_missing {
            true => data.remove_file(name).unwrap(),
            false => data.open_file(name, OpenMode::Write).unwrap().set_length(8000).unwrap(),
        }

        cluster.nodes[0].start();
        assert_eq!(cluster.get_phase(0), Phase::Recovering);
        cluster.recover_node(0, &[1, 2]);
        assert_eq!(cluster.get_status(0).account_count, 1010);
    }
}

#[test]
fn archive_of_another_log_is_set_aside_although_no_snapshot_refers_to_it() {
    let foreign = start_with_records().nodes[0].archive.save_image();
    for record_count in [0, 1, RECORD_COUNT] {
        let mut cluster = Cluster::start(4, RECORD_COUNT);
        for transfer in cluster.sign_transfers(0..record_count) {
            cluster.collect_votes(&[0, 1], &transfer);
            cluster.apply_certificate(0, &transfer);
        }
        for (image, expected) in [
            (cluster.nodes[0].archive.save_image(), None),
            (foreign.clone(), foreign.get(RECORD_DATA)),
        ] {
            let node = &mut cluster.nodes[0];
            node.archive.load_image(&image);
            node.restart();
            if expected.is_some() && record_count < RECORD_COUNT {
                assert_eq!(cluster.get_phase(0), Phase::Recovering);
                cluster.recover_node(0, &[1, 2]);
            } else {
                assert_eq!(cluster.get_phase(0), Phase::Checking);
            }
            assert_eq!(
                cluster.nodes[0].archive.save_image().get(&format!("discarded.1.{RECORD_DATA}")),
                expected
            );
        }
    }
}

#[test]
fn new_log_is_not_created_beside_existing_archives() {
    let cluster = start_with_records();
    let node = &cluster.nodes[0];
    [&node.data, &node.watermark].into_iter().for_each(MemoryDisk::wipe);
    let error = LedgerStore::create(&node.get_disks(), node.get_key_id(), 1).unwrap_err();
    assert_eq!(error.to_string(), "file archive.locks.index already exists");
}

#[test]
fn unreadable_snapshot_block_needs_no_recovery() {
    let cluster = start_with_every_file();
    let data = &cluster.nodes[0].data;
    data.make_block_unreadable(&list_snapshot_files(data).unwrap()[0], 0);
    let status = open_store(&cluster).unwrap().validator.get_status();
    assert_eq!((status.phase, status.record_count), (Phase::Checking, 1));
}

#[test]
fn file_that_is_moved_aside_and_replaced_by_a_copy_is_lost() {
    for name in [FIRST_SEGMENT, WATERMARK_NAME] {
        let mut cluster = Cluster::start(4, 1);
        let node = &mut cluster.nodes[0];
        let disk = if name == FIRST_SEGMENT { &node.data } else { &node.watermark };
        disk.rename_file(name, "moved").unwrap();
        replace_file(disk, name, &disk.save_image()["moved"]).unwrap();
        let components = node.get_components();
        components.store.check_open_files().unwrap();
        assert!(components.maintenance.find_lost_file().expect(name).is_log_lost);
    }
}

#[test]
fn start_without_a_watermark_needs_no_room_for_a_copy_of_the_archives() {
    let mut cluster = start_with_every_file();
    let node = &mut cluster.nodes[0];
    node.stop();
    node.watermark.wipe();
    node.archive.set_capacity(Some(node.archive.get_used_bytes()));
    node.start();
    let status = node.get_status();
    assert_eq!((status.phase, status.record_count), (Phase::Recovering, 1));
}
