//! Copies that take the place of a validator's files.

use std::sync::Arc;

use quorumpay_protocol::{
    message::{Rejection, Response},
    recovery::Phase,
};
use quorumpay_storage::{Disk, MemoryDisk, OpenMode, replace_file};
use quorumpay_validator::OpenError;

use crate::{
    returning_log::{remove_retained_files, try_start},
    standby::{open_store, start_with_every_file},
    support::Cluster,
};

#[test]
fn archive_file_that_a_copy_replaces_is_reported_and_a_restart_restores_its_entries() {
    for suffix in
        ["records.data.000000000000", "records.index", "locks.data.000000000000", "locks.index"]
    {
        let (mut cluster, name) = (start_with_every_file(), format!("archive.{suffix}"));
        let archive = &cluster.nodes[0].archive;
        replace_file(archive, &name, &archive.save_image()[&name]).unwrap();
        let transfers = cluster.sign_transfers(3..6);
        transfers.iter().for_each(|transfer| cluster.collect_votes(&[0, 1], transfer));
        transfers.iter().for_each(|transfer| cluster.apply_certificate(0, transfer));
        let loss = cluster.nodes[0].get_components().maintenance.find_lost_file();

        cluster.restart_node(0);
        let status = cluster.get_status(0);
        assert_eq!((status.phase, status.record_count), (Phase::Checking, 4), "{name}");
        assert_eq!(loss.expect(&name).cause, format!("file {name} was replaced"));
        assert_eq!(cluster.nodes[0].get_components().maintenance.find_lost_file(), None);
    }
}

#[test]
#[should_panic(expected = "known issue: the open original is not written back")]
fn known_issue_copy_of_an_archive_file_from_before_the_snapshot_needs_a_recovery() {
    let (mut cluster, name) = (start_with_every_file(), "archive.records.data.000000000000");
    let copy = &cluster.nodes[0].archive.save_image()[name];
    for transfer in cluster.sign_transfers(3..6) {
        cluster.collect_votes(&[0, 1], &transfer);
        cluster.apply_certificate(0, &transfer);
    }
    replace_file(&cluster.nodes[0].archive, name, copy).unwrap();
    assert!(cluster.nodes[0].get_components().maintenance.find_lost_file().is_some());
    cluster.restart_node(0);
    let phase = cluster.get_phase(0);
    assert_eq!(phase, Phase::Checking, "known issue: the open original is not written back");
}

#[test]
fn rollback_that_only_the_archives_show_needs_a_recovery_after_a_kill_at_any_step() {
    for start_cluster in [start_with_every_file, || Cluster::start(4, 6)] {
        assert!((0..=u8::MAX).any(|operation_count| {
            let mut cluster = start_cluster();
            let [data, _, watermark] = cluster.save_images(0);
            let [first, second] = [1, 2].map(|amount| cluster.sign_transfer(3, amount));
            let other = cluster.sign_transfer(4, 1);
            cluster.collect_votes(&[1, 2], &other);
            cluster.apply_certificate(0, &other);
            cluster.collect_votes(&[0, 1], &first);
            cluster.nodes[0].stop();
            let images = [data, cluster.nodes[0].archive.save_image(), watermark];
            cluster.load_images(0, &images);
            assert!(matches!(open_store(&cluster), Err(OpenError::Incomplete { .. })));
            assert!(cluster.save_images(0) == images, "a file was modified");

            let has_started = try_start(&cluster, operation_count);
            cluster.nodes[0].machine.cancel_power_loss();
            cluster.nodes[0].start();
            // The archives that the recovery has rebuilt so far fit the old log.
            cluster.restart_node(0);
            assert_eq!(cluster.get_phase(0), Phase::Recovering, "operation {operation_count}");
            cluster.recover_node(0, &[1, 2]);
            assert_eq!(cluster.request_vote(0, &second), None);
            let expected = &images[1]["archive.records.data.000000000000"];
            let files = cluster.nodes[0].archive.save_image();
            assert!(
                files
                    .iter()
                    .any(|(name, actual)| name.starts_with("discarded.") && actual == expected)
            );
            has_started
        }));
    }
}

#[test]
fn rolled_back_log_does_not_return_after_the_retained_archives_are_lost() {
    let faults: [fn(&MemoryDisk); 3] = [remove_retained_files, MemoryDisk::wipe, |archive| {
        archive.corrupt_byte("retained.archives", 14)
    }];
    let phases = faults.map(|inject_fault| {
        let mut cluster = Cluster::start(4, 2);
        cluster.collect_votes(&[0], &cluster.sign_transfer(1, 1));
        let [data, _, watermark] = cluster.save_images(0);
        let transfer = cluster.sign_transfer(0, 1);
        cluster.collect_votes(&[1, 2], &transfer);
        cluster.apply_certificate(0, &transfer);
        cluster.nodes[0].stop();
        cluster.load_images(0, &[data, cluster.nodes[0].archive.save_image(), watermark]);
        cluster.restart_node(0);
        inject_fault(&cluster.nodes[0].archive);
        [(); 3].map(|()| {
            cluster.restart_node(0);
            cluster.get_phase(0)
        })
    });
    assert_eq!(phases, [[Phase::Recovering; 3]; 3]);
}

fn create_backup(cluster: &Cluster) -> MemoryDisk {
    let backup = cluster.nodes[1].machine.create_disk();
    cluster.nodes[0].get_disks().create_backup(Arc::new(backup.clone())).unwrap();
    backup
}

fn restore_backup(cluster: &Cluster, backup: &MemoryDisk) -> Result<(), OpenError> {
    let network_id = cluster.test.network.get_id();
    cluster.nodes[0]
        .get_disks()
        .restore_backup(Arc::new(backup.clone()), Some(network_id))
        .map(drop)
}

#[test]
fn backup_of_another_network_is_refused_without_any_modification() {
    let mut cluster = Cluster::start(4, 2);
    cluster.nodes[0].stop();
    let expected = cluster.save_images(0);
    for other in [Cluster::start(4, 1), start_with_every_file()] {
        let error = restore_backup(&cluster, &create_backup(&other)).unwrap_err();
        assert!(error.to_string().starts_with("stored data belongs to the network"), "{error}");
        assert!(cluster.save_images(0) == expected);
    }
}

/// Stops validator 0, and rolls its log and watermark back by one record. Returns the backups from
/// before and after that record.
fn roll_back_log(cluster: &mut Cluster) -> [MemoryDisk; 2] {
    let ([data, _, watermark], old_backup) = (cluster.save_images(0), create_backup(cluster));
    let transfer = cluster.sign_transfer(4, 1);
    cluster.collect_votes(&[1, 2], &transfer);
    cluster.apply_certificate(0, &transfer);
    let new_backup = create_backup(cluster);
    cluster.nodes[0].stop();
    cluster.load_images(0, &[data, cluster.nodes[0].archive.save_image(), watermark]);
    [old_backup, new_backup]
}

#[track_caller]
fn assert_log_is_refused(cluster: &Cluster) {
    assert!(matches!(open_store(cluster), Err(OpenError::Incomplete { .. })), "the log returned");
}

#[test]
fn rolled_back_log_does_not_return_after_any_step_of_a_restore() {
    for has_started_recovery in [true, false] {
        let mut cluster = start_with_every_file();
        let [backup, _] = roll_back_log(&mut cluster);
        let node = &cluster.nodes[0];
        let rolled_back_data = node.data.save_image();
        if has_started_recovery {
            assert!(try_start(&cluster, u8::MAX));
            node.archive.wipe();
        }
        let images = cluster.save_images(0);
        assert!((0..1000).any(|operation_count| {
            cluster.load_images(0, &images);
            node.machine.lose_power_after(operation_count);
            let is_restored = restore_backup(&cluster, &backup).is_ok();
            node.machine.power_cycle();
            assert_log_is_refused(&cluster);
            node.data.load_image(&rolled_back_data);
            assert_log_is_refused(&cluster);
            is_restored
        }));
    }
}

#[test]
fn restored_archives_show_the_rollback_of_a_log_whose_own_are_lost() {
    let mut cluster = start_with_every_file();
    let [_, backup] = roll_back_log(&mut cluster);
    let node = &cluster.nodes[0];
    node.archive.wipe();
    assert!(try_start(&cluster, u8::MAX));
    node.machine.cancel_power_loss();
    restore_backup(&cluster, &backup).unwrap();
    assert_log_is_refused(&cluster);
}

#[test]
fn rolled_back_log_does_not_return_after_the_second_of_two_restores_is_undone() {
    let mut cluster = start_with_every_file();
    let [backup, _] = roll_back_log(&mut cluster);
    let node = &cluster.nodes[0];
    let rolled_back_data = node.data.save_image();
    for _ in 0..2 {
        restore_backup(&cluster, &backup).unwrap();
    }
    let files = node.archive.save_image().into_iter();
    let renamed =
        files.filter_map(|(name, bytes)| Some((name.strip_prefix("discarded.2.")?.into(), bytes)));
    node.archive.load_image(&renamed.collect());
    assert!(node.archive.save_image().contains_key("archive.records.index"));
    node.data.load_image(&rolled_back_data);
    assert_log_is_refused(&cluster);
}

#[test]
fn intact_log_returns_beside_restored_archives() {
    let mut cluster = start_with_every_file();
    let backup = create_backup(&cluster);
    cluster.nodes[0].archive.wipe();
    cluster.restart_node(0);
    cluster.nodes[0].stop();
    restore_backup(&cluster, &backup).unwrap();
    assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
}

#[test]
fn log_returns_after_longer_archives_and_an_interrupted_start_on_any_wrong_directories() {
    let mut cluster = Cluster::start(4, 1);
    let transfer = cluster.sign_transfer(0, 1);
    cluster.collect_votes(&[0, 1], &transfer);
    cluster.apply_certificate(1, &transfer);
    cluster.nodes[0].stop();
    let (node, own_archive) = (&cluster.nodes[0], cluster.nodes[0].archive.save_image());
    node.archive.load_image(&cluster.nodes[1].archive.save_image());
    assert!(try_start(&cluster, u8::MAX));
    let [data, _, watermark] = cluster.save_images(0);
    let (images, disks) = ([data, own_archive, watermark], [&node.data, &node.archive]);
    for wrong_indexes in [0..0, 0..1, 1..2, 0..2] {
        assert!((0..u8::MAX).any(|operation_count| {
            cluster.load_images(0, &images);
            wrong_indexes.clone().for_each(|index| disks[index].wipe());
            let has_started = try_start(&cluster, operation_count);
            node.machine.power_cycle();
            wrong_indexes.clone().for_each(|index| disks[index].load_image(&images[index]));
            assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
            has_started
        }));
    }
}

#[test]
fn log_returns_from_a_recovery_on_the_longer_archives_of_another_validator() {
    let mut cluster = Cluster::start(4, 1);
    let transfer = cluster.sign_transfer(0, 1);
    cluster.collect_votes(&[1, 2], &transfer);
    cluster.apply_certificate(1, &transfer);
    let [own, foreign] = [0, 1].map(|index| cluster.nodes[index].archive.save_image());
    cluster.nodes[0].archive.load_image(&foreign);
    cluster.restart_node(0);
    cluster.deliver_attestations(0, &[1, 2]);
    cluster.forge_confirmations(0);
    cluster.deliver_reports(0, &[1]);

    cluster.nodes[0].archive.load_image(&own);
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
}

#[test]
fn power_loss_during_the_replay_of_an_unsynced_frame_is_no_rollback() {
    let mut cluster = Cluster::start(4, 2);
    let [locked, applied] = [0, 1].map(|account| cluster.sign_transfer(account, 1));
    cluster.collect_votes(&[0], &locked);
    let images = cluster.save_images(0);
    cluster.collect_votes(&[1, 2], &applied);
    cluster.apply_certificate(0, &applied);
    cluster.nodes[0].stop();
    let (node, name) = (&cluster.nodes[0], "log.segment.000000000001");
    let segment = &node.data.save_image()[name];
    // A power loss drops only some unsynced writes.
    for _ in 0..16 {
        assert!((0..=u8::MAX).any(|operation_count| {
            cluster.load_images(0, &images);
            node.data.open_file(name, OpenMode::Write).unwrap().write_all_at(segment, 0).unwrap();
            let has_started = try_start(&cluster, operation_count);
            node.machine.power_cycle();
            open_store(&cluster).unwrap();
            has_started
        }));
    }
}

#[test]
fn validator_signs_no_report_that_a_restart_on_a_copied_watermark_would_forget() {
    for is_data_deleted in [true, false] {
        let mut cluster = Cluster::start(4, 1);
        let [first, second] = cluster.sign_equivocation();
        let (copies, node) = (cluster.save_images(1), &cluster.nodes[1]);
        let disk = if is_data_deleted { &node.data } else { &node.watermark };
        disk.list_files().unwrap().iter().for_each(|name| disk.remove_file(name).unwrap());
        cluster.collect_votes(&[0], &first);
        cluster.wipe_and_start_second_round(0, &[1, 2]);
        assert_eq!(cluster.request_page(0, 1, 0), Response::Rejected(Rejection::NotActive));
        cluster.nodes[1].stop();
        cluster.load_images(1, &copies);
        cluster.nodes[1].start();
        cluster.pass_start_up_check(1);
        cluster.recover_node(0, &[1, 2]);
        cluster.collect_votes(&[1], &first);
        cluster.collect_votes(&[0, 2], &second);

        assert!(cluster.assemble_certificate(&second).is_some());
        assert_eq!(cluster.assemble_certificate(&first), None);
    }
}

#[test]
fn declaration_that_the_watermark_has_no_copy_permits_reports_during_one_loss() {
    let mut cluster = Cluster::start(4, 1);
    cluster.wipe_and_announce(0, &[1, 2]);
    for disk in [&cluster.nodes[1].data, &cluster.nodes[1].watermark].map(Clone::clone) {
        let mut marker_name: Option<String> = None;
        for (creates_marker, is_log_lost, expects_report) in
            [(false, true, false), (true, true, true), (false, false, true), (false, true, false)]
        {
            if creates_marker {
                replace_file(&disk, &marker_name.unwrap(), &[]).unwrap();
            }
            marker_name =
                cluster.nodes[1].get_components().maintenance.record_log_loss(is_log_lost);
            assert_eq!(
                matches!(cluster.request_page(0, 1, 0), Response::Report(_)),
                expects_report
            );
        }
    }
}

#[test]
#[should_panic(expected = "known issue: the intact log is refused")]
fn known_issue_undo_of_a_longer_restore_after_a_start() {
    let mut cluster = Cluster::start(4, 1);
    let transfer = cluster.sign_transfer(0, 1);
    cluster.collect_votes(&[0, 1], &transfer);
    cluster.apply_certificate(1, &transfer);
    // Like a backup from before a recovery, it has more records than the log of validator 0.
    let backup = cluster.nodes[1].machine.create_disk();
    cluster.nodes[1].get_disks().create_backup(Arc::new(backup.clone())).unwrap();
    cluster.nodes[0].stop();
    let (node, originals) = (&cluster.nodes[0], cluster.save_images(0));
    restore_backup(&cluster, &backup).unwrap();
    assert!(try_start(&cluster, u8::MAX));
    node.machine.cancel_power_loss();
    for (disk, mut image) in [&node.data, &node.archive].into_iter().zip(originals) {
        image.extend(
            disk.save_image().into_iter().filter(|(name, _)| name.starts_with("retained.")),
        );
        disk.load_image(&image);
    }
    let is_refused = matches!(open_store(&cluster), Err(OpenError::Incomplete { reason, .. }) if reason.contains("records and the log only"));
    assert!(!is_refused, "known issue: the intact log is refused");
}

#[test]
#[should_panic(expected = "known issue: the rolled-back log returns")]
fn known_issue_restore_hides_a_later_rollback() {
    let mut cluster = start_with_every_file();
    let ([data, _, watermark], backup) = (cluster.save_images(0), create_backup(&cluster));
    let transfer = cluster.sign_transfer(4, 1);
    cluster.collect_votes(&[1, 2], &transfer);
    cluster.apply_certificate(0, &transfer);
    cluster.nodes[0].stop();
    restore_backup(&cluster, &backup).unwrap();
    cluster.load_images(0, &[data, cluster.nodes[0].archive.save_image(), watermark]);
    assert!(open_store(&cluster).is_err(), "known issue: the rolled-back log returns");
}
