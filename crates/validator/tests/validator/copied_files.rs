//! Copies that take the place of a validator's files.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use quorumpay_protocol::{
    message::{Rejection, Response},
    recovery::Phase,
};
use quorumpay_storage::{
    Disk, DiskImage, Generations, Log, MemoryDisk, MemoryMachine, OpenMode, replace_file,
};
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
fn archive_file_that_is_deleted_or_replaced_by_an_old_copy_is_restored() {
    let suffixes =
        ["records.data.000000000000", "records.index", "locks.data.000000000000", "locks.index"];
    for (suffix, is_deleted) in suffixes.into_iter().flat_map(|each| [(each, false), (each, true)])
    {
        let (mut cluster, name) = (start_with_every_file(), &format!("archive.{suffix}"));
        let copy = &cluster.nodes[0].archive.save_image()[name];
        let apply_transfers = |cluster: &mut Cluster, accounts| {
            let transfers = cluster.sign_transfers(accounts);
            transfers.iter().for_each(|transfer| cluster.collect_votes(&[0, 1], transfer));
            transfers.iter().for_each(|transfer| cluster.apply_certificate(0, transfer));
        };
        apply_transfers(&mut cluster, 3..5);
        match is_deleted {
            true => cluster.nodes[0].archive.remove_file(name).unwrap(),
            false => replace_file(&cluster.nodes[0].archive, name, copy).unwrap(),
        }
        let maintenance = &cluster.nodes[0].get_components().maintenance;
        assert!(maintenance.find_lost_file().is_some(), "{name}");
        maintenance.restore_archive_files();
        apply_transfers(&mut cluster, 5..6);
        assert_eq!(cluster.nodes[0].get_components().maintenance.find_lost_file(), None);

        cluster.restart_node(0);
        let status = cluster.get_status(0);
        assert_eq!((status.phase, status.record_count), (Phase::Checking, 4), "{name}");
        cluster.nodes[0].verify_files().unwrap();
        let kept =
            cluster.nodes[0].archive.save_image().remove(&format!("discarded.1.superseded.{name}"));
        assert_eq!(kept.as_ref(), (!is_deleted).then_some(copy));
    }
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
        archive.corrupt_byte("archive.rebuilt@1", 14)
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

pub fn create_backup(cluster: &Cluster) -> MemoryDisk {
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
fn restore_replaces_an_unreadable_log_header() {
    let mut cluster = start_with_every_file();
    let backup = create_backup(&cluster);
    cluster.nodes[0].stop();
    cluster.nodes[0].data.make_block_unreadable("log.header", 0);
    restore_backup(&cluster, &backup).unwrap();
    let logs = Generations::for_log(cluster.nodes[0].get_disks().data);
    Log::check_header(&*logs.open_view(1)).unwrap();
    start_recovery(&cluster);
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
pub fn roll_back_log(cluster: &mut Cluster) -> [MemoryDisk; 2] {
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
    undo_restore(&cluster);
    assert!(node.archive.save_image().contains_key("archive.records.index@1"));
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

fn stop_with_longer_backup() -> (Cluster, MemoryDisk) {
    let mut cluster = Cluster::start(4, 1);
    let transfer = cluster.sign_transfer(0, 1);
    cluster.collect_votes(&[0, 1], &transfer);
    cluster.apply_certificate(1, &transfer);
    // Like a backup from before a recovery, it has more records than the log of validator 0.
    let backup = cluster.nodes[1].machine.create_disk();
    cluster.nodes[1].get_disks().create_backup(Arc::new(backup.clone())).unwrap();
    cluster.nodes[0].stop();
    (cluster, backup)
}

/// Returns N of the last file `log.restored@N` in `data`.
pub fn find_restored_generation(data: &DiskImage) -> Option<u32> {
    data.keys().filter_map(|name| name.strip_prefix("log.restored@")?.parse().ok()).max()
}

fn has_restored_marker(cluster: &Cluster) -> bool {
    find_restored_generation(&cluster.nodes[0].data.save_image()).is_some()
}

fn undo_restore(cluster: &Cluster) {
    undo_restore_on([&cluster.nodes[0].data, &cluster.nodes[0].archive]);
}

/// Applies the steps of docs/operations/runbook.md to the last restore.
pub fn undo_restore_on([data, archive]: [&MemoryDisk; 2]) {
    let Some(number) = find_restored_generation(&data.save_image()) else { return };
    for disk in [archive, data] {
        let names = disk.list_files().unwrap().into_iter();
        names
            .filter(|name| name.ends_with(&format!("@{number}")))
            .for_each(|name| disk.remove_file(&name).unwrap());
    }
}

#[test]
fn intact_log_returns_if_a_longer_restore_is_undone_after_a_kill_at_any_step() {
    let (cluster, backup) = stop_with_longer_backup();
    let (node, images) = (&cluster.nodes[0], cluster.save_images(0));
    assert!((0..1000).any(|operation_count| {
        cluster.load_images(0, &images);
        node.machine.lose_power_after(operation_count);
        let is_restored = restore_backup(&cluster, &backup).is_ok();
        node.machine.cancel_power_loss();
        undo_restore(&cluster);
        assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
        is_restored
    }));
}

/// Restores a longer backup at validator 0, calls `start_validator`, and undoes the restore.
fn undo_longer_restore(start_validator: impl FnOnce(&Cluster)) -> Cluster {
    let (cluster, backup) = stop_with_longer_backup();
    restore_backup(&cluster, &backup).unwrap();
    start_validator(&cluster);
    undo_restore(&cluster);
    cluster
}

fn start_recovery(cluster: &Cluster) {
    assert!(try_start(cluster, u8::MAX));
    cluster.nodes[0].machine.cancel_power_loss();
}

#[test]
fn intact_log_returns_if_a_longer_restore_is_undone_after_a_start() {
    let cluster = undo_longer_restore(start_recovery);
    assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
}

#[test]
fn intact_log_returns_after_an_undone_restore_and_any_step_of_a_start_on_a_wrong_directory() {
    let cluster = undo_longer_restore(start_recovery);
    let (node, images) = (&cluster.nodes[0], cluster.save_images(0));
    assert!((0..=u8::MAX).any(|operation_count| {
        cluster.load_images(0, &images);
        node.data.wipe();
        let has_started = try_start(&cluster, operation_count);
        node.machine.power_cycle();
        node.data.load_image(&images[0]);
        assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
        has_started
    }));
}

#[test]
fn intact_log_returns_if_a_longer_restore_into_a_wrong_archive_directory_is_undone() {
    let (cluster, backup) = stop_with_longer_backup();
    let (node, [data, archive, _]) = (&cluster.nodes[0], cluster.save_images(0));
    node.archive.wipe();
    restore_backup(&cluster, &backup).unwrap();
    node.archive.load_image(&archive);
    start_recovery(&cluster);
    node.data.load_image(&data);
    assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
}

/// Interrupts a restore of `backup` at each step, by a kill and by power losses, and calls `check_state`.
fn interrupt_restores(
    cluster: &mut Cluster,
    backup: &MemoryDisk,
    check_state: impl Fn(&mut Cluster),
) {
    let images = cluster.save_images(0);
    for interrupt in [
        MemoryMachine::cancel_power_loss,
        MemoryMachine::power_cycle,
        MemoryMachine::power_cycle_deterministically,
    ] {
        assert!((0..1000).any(|operation_count| {
            cluster.load_images(0, &images);
            cluster.nodes[0].machine.lose_power_after(operation_count);
            let is_restored = restore_backup(cluster, backup).is_ok();
            interrupt(&cluster.nodes[0].machine);
            check_state(cluster);
            is_restored
        }));
    }
}

#[track_caller]
fn assert_undo_returns_log(cluster: &Cluster) {
    undo_restore(cluster);
    assert_eq!(open_store(cluster).unwrap().validator.get_status().phase, Phase::Checking);
}

#[test]
fn intact_log_returns_if_a_second_restore_is_undone_after_any_step() {
    let (mut cluster, backup) = stop_with_longer_backup();
    restore_backup(&cluster, &backup).unwrap();
    undo_restore(&cluster);
    interrupt_restores(&mut cluster, &backup, |cluster| {
        let images = cluster.save_images(0);
        start_recovery(cluster);
        assert_undo_returns_log(cluster);
        cluster.load_images(0, &images);
        assert_undo_returns_log(cluster);
    });
}

#[test]
fn intact_log_returns_if_a_restore_is_undone_after_any_step_and_a_start() {
    let mut cluster = start_with_every_file();
    let backup = create_backup(&cluster);
    cluster.nodes[0].stop();
    interrupt_restores(&mut cluster, &backup, |cluster| {
        let expected = has_restored_marker(cluster);
        start_recovery(cluster);
        // Without that marker, the undo would leave the files that the recovery writes.
        assert_eq!(has_restored_marker(cluster), expected);
        assert_undo_returns_log(cluster);
    });
}

#[test]
fn intact_log_returns_if_a_restore_into_a_wrong_archive_directory_stops_before_its_marker() {
    let mut cluster = start_with_every_file();
    let backup = create_backup(&cluster);
    cluster.nodes[0].stop();
    let [_, archive, _] = cluster.save_images(0);
    cluster.nodes[0].archive.wipe();
    interrupt_restores(&mut cluster, &backup, |cluster| {
        if !has_restored_marker(cluster) {
            cluster.nodes[0].archive.load_image(&archive);
            start_recovery(cluster);
            assert_undo_returns_log(cluster);
        }
    });
}

/// Interrupts a restore at each step, starts once with an empty directory instead of the image at
/// `directory_index`, with and without a recovery, and expects the log to return on the right paths.
fn check_start_on_wrong_directory_after_interrupted_restore(directory_index: usize) {
    let mut cluster = start_with_every_file();
    let backup = create_backup(&cluster);
    cluster.nodes[0].stop();
    interrupt_restores(&mut cluster, &backup, |cluster| {
        let images = cluster.save_images(0);
        let has_marker = has_restored_marker(cluster);
        for has_quorum in [false, true] {
            let mut wrong_images = images.clone();
            wrong_images[directory_index].clear();
            cluster.load_images(0, &wrong_images);
            match has_quorum {
                true => start_recovery(cluster),
                false => assert_log_is_refused(cluster),
            }
            let mut right_images = cluster.save_images(0);
            right_images[directory_index] = images[directory_index].clone();
            cluster.load_images(0, &right_images);
            if has_marker {
                undo_restore(cluster);
            }
            assert_eq!(open_store(cluster).unwrap().validator.get_status().phase, Phase::Checking);
        }
    });
}

#[test]
fn intact_log_returns_after_any_step_of_a_restore_and_a_start_on_a_wrong_data_directory() {
    check_start_on_wrong_directory_after_interrupted_restore(0);
}

#[test]
fn intact_log_returns_after_any_step_of_a_restore_and_a_start_on_a_wrong_archive_directory() {
    check_start_on_wrong_directory_after_interrupted_restore(1);
}

#[test]
fn restore_is_undone_after_any_step_and_starts_on_the_right_and_a_wrong_data_directory() {
    let mut cluster = start_with_every_file();
    let backup = create_backup(&cluster);
    cluster.nodes[0].stop();
    interrupt_restores(&mut cluster, &backup, |cluster| {
        start_recovery(cluster);
        let data = cluster.nodes[0].data.save_image();
        cluster.nodes[0].data.wipe();
        start_recovery(cluster);
        cluster.nodes[0].data.load_image(&data);
        assert_undo_returns_log(cluster);
    });
}

#[test]
fn undo_changes_nothing_after_a_start_has_discarded_a_killed_restore() {
    let (mut cluster, backup) = stop_with_longer_backup();
    let (node, [data, archive, _]) = (&cluster.nodes[0], cluster.save_images(0));
    node.archive.wipe();
    restore_backup(&cluster, &backup).unwrap();
    node.archive.load_image(&archive);
    start_recovery(&cluster);
    node.data.load_image(&data);
    interrupt_restores(&mut cluster, &backup, |cluster| {
        if !has_restored_marker(cluster) {
            start_recovery(cluster);
            assert_undo_returns_log(cluster);
        }
    });
}

#[test]
fn intact_log_returns_after_a_killed_start_between_two_undone_restores_and_a_wrong_directory() {
    let mut cluster = start_with_every_file();
    let backup = create_backup(&cluster);
    cluster.nodes[0].stop();
    let (node, images) = (&cluster.nodes[0], cluster.save_images(0));
    let start_and_undo = || {
        start_recovery(&cluster);
        undo_restore(&cluster);
    };
    assert!((0..=u8::MAX).any(|operation_count| {
        cluster.load_images(0, &images);
        restore_backup(&cluster, &backup).unwrap();
        start_and_undo();
        let has_started = try_start(&cluster, operation_count);
        node.machine.cancel_power_loss();
        restore_backup(&cluster, &backup).unwrap();
        // The state after a kill before the restore has copied this file.
        let number = find_restored_generation(&node.data.save_image()).unwrap();
        node.archive.remove_file(&format!("archive.records.index@{number}")).unwrap();
        start_and_undo();
        let data = node.data.save_image();
        node.data.wipe();
        start_recovery(&cluster);
        node.data.load_image(&data);
        assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
        has_started
    }));
}

#[test]
fn restore_that_stops_before_its_marker_is_undone_by_interrupted_starts_or_another_restore() {
    let mut cluster = start_with_every_file();
    let backup = create_backup(&cluster);
    cluster.nodes[0].stop();
    interrupt_restores(&mut cluster, &backup, |cluster| {
        let images = cluster.save_images(0);
        if has_restored_marker(cluster) {
            return;
        }
        restore_backup(cluster, &backup).unwrap();
        undo_restore(cluster);
        assert_eq!(open_store(cluster).unwrap().validator.get_status().phase, Phase::Checking);
        assert!((0..=u8::MAX).any(|operation_count| {
            cluster.load_images(0, &images);
            let has_started = try_start(cluster, operation_count);
            cluster.nodes[0].machine.power_cycle();
            assert_eq!(open_store(cluster).unwrap().validator.get_status().phase, Phase::Checking);
            has_started
        }));
    });
}

#[test]
fn undo_keeps_a_log_that_has_returned_after_a_restore_on_a_wrong_archive_directory() {
    let mut cluster = Cluster::start(4, 2);
    cluster.nodes[0].settings.snapshot_interval_bytes = 1;
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    let [applied, locked] = [0, 1].map(|account| cluster.sign_transfer(account, 1));
    cluster.collect_votes(&[0, 1], &applied);
    cluster.apply_certificate(0, &applied);
    cluster.nodes[0].settings.snapshot_interval_bytes = 1 << 30;
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    cluster.collect_votes(&[0], &locked);
    let (backup, [_, archive, _]) = (create_backup(&cluster), cluster.save_images(0));
    cluster.nodes[0].archive.wipe();
    cluster.restart_node(0);
    // The recovery writes files with the names of the retained log's.
    cluster.deliver_attestations(0, &[1, 2]);
    cluster.forge_confirmations(0);
    cluster.deliver_reports(0, &[1]);
    cluster.nodes[0].stop();
    restore_backup(&cluster, &backup).unwrap();
    cluster.nodes[0].archive.load_image(&archive);
    let images = cluster.save_images(0);
    assert!((0..=u8::MAX).any(|operation_count| {
        cluster.load_images(0, &images);
        let has_started = try_start(&cluster, operation_count);
        cluster.nodes[0].machine.power_cycle();
        let [_, archive, _] = cluster.save_images(0);
        undo_restore(&cluster);
        if !has_started {
            // The removal of `archive.*` applies to the directory that the restore has used.
            cluster.nodes[0].archive.load_image(&archive);
        }
        assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
        has_started
    }));
}

#[test]
fn rolled_back_log_does_not_return_after_a_restore_and_a_start() {
    for is_undone in [true, false] {
        let mut cluster = start_with_every_file();
        let [backup, _] = roll_back_log(&mut cluster);
        let (node, [data, ..]) = (&cluster.nodes[0], cluster.save_images(0));
        restore_backup(&cluster, &backup).unwrap();
        assert!(try_start(&cluster, u8::MAX));
        node.machine.cancel_power_loss();
        if is_undone {
            undo_restore(&cluster);
        } else {
            node.archive.corrupt_byte("archive.rebuilt@1", 14);
        }
        node.data.load_image(&data);
        assert_log_is_refused(&cluster);
    }
}

#[test]
fn archives_show_a_rollback_that_follows_any_step_of_a_restore_or_a_start() {
    for is_restore in [true, false] {
        let mut cluster = start_with_every_file();
        let ([data, _, watermark], backup) = (cluster.save_images(0), create_backup(&cluster));
        let transfer = cluster.sign_transfer(4, 1);
        cluster.collect_votes(&[1, 2], &transfer);
        cluster.apply_certificate(0, &transfer);
        cluster.nodes[0].stop();
        let (node, images) = (&cluster.nodes[0], cluster.save_images(0));
        assert!((0..=u8::MAX).any(|operation_count| {
            cluster.load_images(0, &images);
            let is_complete = if is_restore {
                node.machine.lose_power_after(operation_count.into());
                restore_backup(&cluster, &backup).is_ok()
            } else {
                node.data.load_image(&data);
                try_start(&cluster, operation_count)
            };
            node.machine.power_cycle();
            node.data.load_image(&data);
            node.watermark.load_image(&watermark);
            assert_log_is_refused(&cluster);
            is_complete
        }));
    }
}

/// Calls `interrupt` at each step of an ordinary start with `free_bytes` on the archive disk, and then rolls
/// back the log and the watermark. Returns the number of steps after which that log returns.
fn count_rollbacks_hidden_by_a_start(free_bytes: i64, interrupt: fn(&MemoryMachine)) -> usize {
    let mut hidden_count = 0;
    for mut cluster in [Cluster::start(4, 6), start_with_every_file()] {
        cluster.nodes[0].settings.snapshot_interval_bytes = 1 << 30;
        cluster.restart_node(0);
        cluster.pass_start_up_check(0);
        cluster.collect_votes(&[0], &cluster.sign_transfer(3, 1));
        let [data, _, watermark] = cluster.save_images(0);
        let transfer = cluster.sign_transfer(4, 1);
        cluster.collect_votes(&[1, 2], &transfer);
        cluster.apply_certificate(0, &transfer);
        cluster.nodes[0].stop();
        let (node, images) = (&cluster.nodes[0], cluster.save_images(0));
        let capacity = node.archive.get_used_bytes().saturating_add_signed(free_bytes);
        assert!((0..=u8::MAX).any(|operation_count| {
            cluster.load_images(0, &images);
            node.archive.set_capacity(Some(capacity));
            let has_started = try_start(&cluster, operation_count);
            interrupt(&node.machine);
            node.archive.set_capacity(None);
            let [_, archive, _] = cluster.save_images(0);
            assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
            assert!(!node.archive.save_image().contains_key("archive.truncated"));
            cluster.load_images(0, &[data.clone(), archive, watermark.clone()]);
            hidden_count += usize::from(open_store(&cluster).is_ok());
            has_started
        }));
    }
    hidden_count
}

#[test]
fn archives_show_a_rollback_that_follows_any_step_of_an_ordinary_start() {
    assert_eq!(count_rollbacks_hidden_by_a_start(1 << 40, MemoryMachine::cancel_power_loss), 0);
}

#[test]
fn archives_show_a_rollback_that_follows_a_power_loss_during_or_after_a_start() {
    for interrupt in [MemoryMachine::power_cycle_deterministically, MemoryMachine::power_cycle] {
        for free_bytes in [1 << 40, 0] {
            assert_eq!(count_rollbacks_hidden_by_a_start(free_bytes, interrupt), 0, "{free_bytes}");
        }
    }
}

#[test]
fn archives_show_a_rollback_that_follows_any_step_of_a_start_on_a_full_archive_disk() {
    // With a negative value, the space that a truncation frees is not available to the replay.
    for free_bytes in [i64::MIN, -1, 0, 100, 4096] {
        let actual =
            count_rollbacks_hidden_by_a_start(free_bytes, MemoryMachine::cancel_power_loss);
        assert_eq!(actual, 0, "{free_bytes} free bytes");
    }
}

#[test]
fn archives_show_a_rollback_that_follows_restores_or_starts_without_a_watermark() {
    for restore_steps in [[false, false], [true, true], [true, false], [false, true]] {
        // A log without a snapshot also fits the empty archives of a recovery from genesis.
        let mut cluster = Cluster::start(4, 2);
        cluster.collect_votes(&[0], &cluster.sign_transfer(1, 1));
        let ([data, _, watermark], backup) = (cluster.save_images(0), create_backup(&cluster));
        let transfer = cluster.sign_transfer(0, 1);
        cluster.collect_votes(&[1, 2], &transfer);
        cluster.apply_certificate(0, &transfer);
        cluster.nodes[0].stop();
        let node = &cluster.nodes[0];
        node.data.wipe();
        node.watermark.wipe();
        let mut next_images = cluster.save_images(0);
        for is_restore in restore_steps {
            let images = next_images.clone();
            assert!((0..=u8::MAX).any(|operation_count| {
                cluster.load_images(0, &images);
                let is_complete = if is_restore {
                    node.machine.lose_power_after(operation_count.into());
                    restore_backup(&cluster, &backup).is_ok()
                } else {
                    try_start(&cluster, operation_count)
                };
                node.machine.power_cycle();
                next_images = cluster.save_images(0);
                node.data.load_image(&data);
                node.watermark.load_image(&watermark);
                assert_log_is_refused(&cluster);
                is_complete
            }));
        }
    }
}

#[test]
fn recovered_log_with_fewer_records_is_intact_after_a_kill_before_the_markers_are_removed() {
    let mut cluster = Cluster::start(4, 1);
    let transfer = cluster.sign_transfer(0, 1);
    cluster.collect_votes(&[1, 2], &transfer);
    cluster.apply_certificate(0, &transfer);
    cluster.nodes[0].stop();
    cluster.nodes[0].data.wipe();
    cluster.nodes[0].start();
    let marker = cluster.nodes[0].archive.save_image()["archive.rebuilt@1"].clone();
    cluster.recover_node(0, &[1, 2]);
    assert_eq!(cluster.get_status(0).record_count, 0);

    replace_file(&cluster.nodes[0].archive, "archive.recovered@1", &marker).unwrap();
    cluster.restart_node(0);
    assert_eq!(cluster.get_phase(0), Phase::Checking);
    assert!(!cluster.nodes[0].archive.save_image().contains_key("archive.recovered@1"));
}

#[test]
fn recovered_log_with_fewer_records_is_intact_after_a_power_loss_at_any_later_step() {
    assert!((0..1000).any(|operation_count| {
        let mut cluster = Cluster::start(4, 1);
        let transfer = cluster.sign_transfer(0, 1);
        cluster.collect_votes(&[1, 2], &transfer);
        cluster.apply_certificate(0, &transfer);
        let node = &mut cluster.nodes[0];
        node.stop();
        node.data.wipe();
        node.start();
        let lost_position = Log::read_watermark(&node.watermark).unwrap();
        node.machine.lose_power_after(operation_count);
        // A node panics at a disk error.
        let result = catch_unwind(AssertUnwindSafe(|| cluster.recover_node(0, &[1, 2])));
        let node = &mut cluster.nodes[0];
        assert!(result.is_ok() || !node.machine.is_powered());
        node.restart();
        let is_recovered = Log::read_watermark(&node.watermark).unwrap() != lost_position;
        let expected = if is_recovered { Phase::Checking } else { Phase::Recovering };
        assert_eq!(node.get_status().phase, expected, "operation {operation_count}");
        result.is_ok()
    }));
}

#[test]
fn restart_rewrites_the_unsynced_frame_of_a_recovery_beside_a_damaged_watermark_copy() {
    let mut cluster = Cluster::start(4, 1);
    cluster.collect_votes(&[0], &cluster.sign_transfer(0, 1));
    cluster.restart_node(0);
    cluster.nodes[0].stop();
    cluster.nodes[0].watermark.corrupt_byte("watermark", 20);
    let images = cluster.save_images(0);
    cluster.nodes[0].start();
    cluster.deliver_attestations(0, &[1, 2]);
    assert_eq!(cluster.get_phase(0), Phase::Recovering);
    cluster.nodes[0].stop();
    let node = &cluster.nodes[0];
    let mut files = node.data.save_image().into_iter();
    let (name, expected) = &files
        .find(|(name, bytes)| images[0].get(name).is_some_and(|original| original != bytes))
        .expect("the recovery has written no frame");
    // A failed sync drops only some writes.
    for _ in 0..16 {
        cluster.load_images(0, &images);
        let segment = node.data.open_file(name, OpenMode::Write).unwrap();
        segment.write_all_at(expected, 0).unwrap();
        node.data.fail_next_sync();
        segment.sync().unwrap_err();
        open_store(&cluster).unwrap();
        node.machine.power_cycle();
        open_store(&cluster).unwrap();
    }
}

#[test]
fn intact_log_returns_after_the_undo_of_two_restores_into_a_wrong_archive_directory() {
    let (cluster, longer_backup) = stop_with_longer_backup();
    let node = &cluster.nodes[0];
    let restore_into_wrong_directory = |backup: &MemoryDisk| {
        let archive = node.archive.save_image();
        node.archive.wipe();
        restore_backup(&cluster, backup).unwrap();
        node.archive.load_image(&archive);
    };
    let data = node.data.save_image();
    restore_into_wrong_directory(&create_backup(&cluster));
    start_recovery(&cluster);
    node.data.load_image(&data);
    node.verify_files().unwrap();
    restore_into_wrong_directory(&longer_backup);
    node.data.load_image(&data);

    assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
}

/// Kills a restore as soon as a file named `file_name` exists, and then kills a start
/// with an empty directory at `directory_index` at each step. Calls `check_state` on the right directories.
fn kill_restore_and_starts_on_wrong_directory(
    file_name: &str,
    directory_index: usize,
    check_state: impl Fn(&Cluster),
) {
    let mut cluster = start_with_every_file();
    let backup = create_backup(&cluster);
    cluster.nodes[0].stop();
    let (node, originals) = (&cluster.nodes[0], cluster.save_images(0));
    assert!((0..1000).any(|operation_count| {
        cluster.load_images(0, &originals);
        node.machine.lose_power_after(operation_count);
        restore_backup(&cluster, &backup).unwrap_err();
        node.machine.cancel_power_loss();
        cluster.save_images(0).iter().any(|image| image.contains_key(file_name))
    }));
    let (images, disk) = (cluster.save_images(0), [&node.data, &node.archive][directory_index]);
    assert!((0..=u8::MAX).any(|operation_count| {
        cluster.load_images(0, &images);
        disk.wipe();
        let has_started = try_start(&cluster, operation_count);
        node.machine.cancel_power_loss();
        disk.load_image(&images[directory_index]);
        check_state(&cluster);
        has_started
    }));
}

#[test]
fn intact_log_returns_after_a_killed_restore_and_a_killed_start_on_a_wrong_archive_directory() {
    kill_restore_and_starts_on_wrong_directory("archive.rebuilt@1", 1, |cluster| {
        assert_eq!(open_store(cluster).unwrap().validator.get_status().phase, Phase::Checking);
    });
}

#[test]
fn intact_log_returns_if_starts_on_a_wrong_data_directory_surround_the_undo_of_a_killed_restore() {
    let mut cluster = start_with_every_file();
    let backup = create_backup(&cluster);
    cluster.nodes[0].stop();
    interrupt_restores(&mut cluster, &backup, |cluster| {
        let start_on_wrong_directory = || {
            let data = cluster.nodes[0].data.save_image();
            cluster.nodes[0].data.wipe();
            start_recovery(cluster);
            cluster.nodes[0].data.load_image(&data);
        };
        start_on_wrong_directory();
        undo_restore(cluster);
        start_on_wrong_directory();
        assert_eq!(open_store(cluster).unwrap().validator.get_status().phase, Phase::Checking);
    });
}

#[test]
fn intact_log_returns_if_a_restore_into_a_wrong_data_directory_follows_a_killed_one_and_is_undone()
{
    let (mut cluster, backup) = stop_with_longer_backup();
    interrupt_restores(&mut cluster, &backup, |cluster| {
        let (node, [data, ..]) = (&cluster.nodes[0], cluster.save_images(0));
        node.data.wipe();
        restore_backup(cluster, &backup).unwrap();
        undo_restore(cluster);
        node.data.load_image(&data);
        undo_restore(cluster);
        assert_eq!(open_store(cluster).unwrap().validator.get_status().phase, Phase::Checking);
    });
}

#[test]
fn check_passes_without_any_modification_while_a_start_would_discard_a_killed_restore() {
    for directory_index in [0, 1] {
        kill_restore_and_starts_on_wrong_directory(
            "archive.rebuilt@1",
            directory_index,
            |cluster| {
                let expected = cluster.save_images(0);
                cluster.nodes[0].verify_files().unwrap();
                assert!(cluster.save_images(0) == expected);
                assert_eq!(
                    open_store(cluster).unwrap().validator.get_status().phase,
                    Phase::Checking
                );
            },
        );
    }
}

#[test]
fn undo_returns_the_log_after_a_killed_restore_and_a_killed_start_on_a_wrong_data_directory() {
    kill_restore_and_starts_on_wrong_directory("log.restored@1", 0, assert_undo_returns_log);
}

#[test]
fn replaced_log_does_not_resume_after_a_power_loss_at_any_step_of_the_restored_ones_recovery() {
    assert!((0..1000).any(|operation_count| {
        let mut cluster = Cluster::start(4, 1);
        let backup = create_backup(&cluster);
        cluster.collect_votes(&[0], &cluster.sign_transfer(0, 1));
        cluster.nodes[0].stop();
        restore_backup(&cluster, &backup).unwrap();
        let node = &mut cluster.nodes[0];
        node.start();
        let old_position = Log::read_watermark(&node.watermark).unwrap();
        node.machine.lose_power_after(operation_count);
        // A node panics at a disk error.
        let result = catch_unwind(AssertUnwindSafe(|| cluster.recover_node(0, &[1, 2])));
        let node = &mut cluster.nodes[0];
        assert!(result.is_ok() || !node.machine.is_powered());
        node.restart();
        let is_recovered = Log::read_watermark(&node.watermark).unwrap() != old_position;
        let expected = if is_recovered { Phase::Checking } else { Phase::Recovering };
        assert_eq!(node.get_status().phase, expected, "operation {operation_count}");
        result.is_ok()
    }));
}

#[test]
fn old_files_that_are_copied_beside_a_recovered_generation_do_not_hide_their_rollback() {
    let mut cluster = start_with_every_file();
    let old_images = cluster.save_images(0);
    cluster.wipe_and_recover(0, &[1, 2]);
    for transfer in cluster.sign_transfers(3..6) {
        cluster.collect_votes(&[1, 2], &transfer);
        cluster.apply_certificate(0, &transfer);
    }
    cluster.nodes[0].stop();
    let mut images = cluster.save_images(0);
    images.iter_mut().zip(old_images).for_each(|(image, old_image)| image.extend(old_image));
    cluster.load_images(0, &images);
    assert_log_is_refused(&cluster);
}

#[test]
fn recovered_validator_is_backed_up_restored_and_recovered_again() {
    let mut cluster = start_with_every_file();
    for _ in 0..3 {
        let backup = create_backup(&cluster);
        assert!(backup.save_image().keys().all(|name| !name.contains('@')));
        cluster.nodes[0].stop();
        restore_backup(&cluster, &backup).unwrap();
        cluster.nodes[0].start();
        assert_eq!(cluster.get_status(0).record_count, 1);
        cluster.recover_node(0, &[1, 2]);
        cluster.restart_node(0);
        cluster.pass_start_up_check(0);
    }
}
