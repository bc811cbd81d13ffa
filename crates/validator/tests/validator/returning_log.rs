//! A log that returns after its validator has started to recover without it.

use quorumpay_protocol::{
    ArchivePosition, Incarnation, SignedTransfer,
    message::{Rejection, Request, Response},
    recovery::{Phase, RecoveryInput, ReportStep},
};
use quorumpay_storage::{Disk, DiskImage, Generations, MemoryDisk, OpenMode, WATERMARK_NAME};
use quorumpay_validator::{LedgerStore, LossPolicy, MAX_RECENT_LOCK_AGE, RequestSource, Role};

use crate::{
    format::load_fixture,
    standby::{open_store, start_with_every_file},
    support::Cluster,
};

/// Restarts validator 0 with `images`, and gives it the attestations of a start-up check.
fn restart_with_images(cluster: &mut Cluster, images: &[DiskImage], attester: usize) -> Phase {
    cluster.load_images(0, images);
    cluster.restart_node(0);
    cluster.deliver_attestations(0, &[attester]);
    cluster.get_phase(0)
}

#[test]
fn log_resumes_with_its_locks_although_no_recovery_can_complete() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &a);
    let images = cluster.save_images(0);
    for _ in 0..2 {
        cluster.wipe_and_announce(0, &[1, 2]);
        cluster.deliver_reports(0, &[2]);
    }
    cluster.wipe_node(1);

    assert_eq!(restart_with_images(&mut cluster, &images[..2], 2), Phase::Active);
    assert_eq!(cluster.get_status(0).incarnation, Incarnation(2));
    assert_eq!(cluster.request_vote(0, &b), None);
    cluster.collect_votes(&[0, 2], &a);
    assert!(cluster.assemble_certificate(&a).is_some());
    cluster.recover_node(1, &[0, 2]);
}

#[test]
fn recovery_acknowledges_no_certificate_that_a_returning_log_lacks() {
    let mut cluster = Cluster::start(4, 1);
    let record = cluster.test.certify_batch(&[cluster.sign_transfer(0, 1)]).encode();
    cluster.wipe_and_announce(0, &[1, 2]);
    for role in [Role::Gateway, Role::Delegate, Role::Public] {
        let request = (RequestSource::new(1, role), Request::Apply(vec![record.clone()]));
        let response = cluster.exchange_requests(0, vec![request]).remove(0).response.body;
        assert_eq!(response, Response::Rejected(Rejection::NotActive));
    }
}

/// Hands validator 0 the next `page_count` pages of a recovery, from validators 1 to 3 in turn.
fn deliver_pages(cluster: &mut Cluster, page_count: usize) {
    cluster.deliver_attestations(0, &[1, 2]);
    for reporter in (1..4).cycle().take(page_count) {
        let Some(ReportStep::Page { start }) = cluster.find_step(0, reporter) else {
            panic!("expected a request for a page of validator {reporter}")
        };
        let page = cluster.fetch_page(0, reporter, start);
        cluster.submit_input(0, RecoveryInput::Page(page));
    }
}

#[test]
fn log_resumes_beside_a_lost_disk_after_any_page_but_the_last() {
    for page_count in 0.. {
        let mut cluster = Cluster::start(4, 1);
        let images = cluster.save_images(0);
        cluster.wipe_node(0);
        deliver_pages(&mut cluster, page_count);
        if cluster.get_phase(0) == Phase::Active {
            return assert_eq!(page_count, 9);
        }
        cluster.wipe_node(2);

        assert_eq!(restart_with_images(&mut cluster, &images[..2], 1), Phase::Active);
        cluster.recover_node(2, &[0, 1]);
    }
}

#[test]
fn recovery_with_an_old_watermark_fences_every_resumed_incarnation() {
    // Each attempt ends with an announcement that no other validator has seen, or without a new one.
    for page_counts in [&[3][..], &[6], &[3, 0], &[3, 3], &[6, 3]] {
        for watermark_index in 0..page_counts.len() {
            let mut cluster = Cluster::start(4, 1);
            let [a, b] = cluster.sign_equivocation();
            let (images, mut watermarks) = (cluster.save_images(0), Vec::new());
            for &page_count in page_counts {
                watermarks.push(cluster.nodes[0].watermark.save_image());
                cluster.wipe_node(0);
                deliver_pages(&mut cluster, page_count);
            }
            restart_with_images(&mut cluster, &images[..2], 1);
            cluster.collect_votes(&[0], &a);
            cluster.nodes[0].watermark.load_image(&watermarks[watermark_index]);
            cluster.wipe_and_recover(0, &[1, 2]);
            cluster.collect_votes(&[1], &a);
            cluster.collect_votes(&[0, 2], &b);

            assert!(cluster.assemble_certificate(&b).is_some());
            assert_eq!(
                cluster.assemble_certificate(&a),
                None,
                "{page_counts:?}, {watermark_index}"
            );
        }
    }
}

#[test]
fn log_does_not_resume_after_the_recovery_has_completed() {
    let mut cluster = Cluster::start(4, 1);
    let images = cluster.save_images(0);
    cluster.wipe_and_recover(0, &[1, 2]);

    assert_eq!(restart_with_images(&mut cluster, &images[..2], 1), Phase::Recovering);
}

#[test]
fn attested_vote_is_compared_before_the_incarnation_is_raised() {
    let mut cluster = Cluster::start(4, 3);
    let transfers = [0, 1, 2].map(|account| cluster.sign_transfer(account, 1));
    // The old log is longer than the one with which the validator votes after its recovery.
    transfers[1..].iter().for_each(|transfer| cluster.collect_votes(&[0], transfer));
    let mut images = cluster.save_images(0);
    let announcement = cluster.wipe_and_announce(0, &[1, 2]);
    images[2] = cluster.nodes[0].watermark.save_image();
    cluster.recover_node(0, &[1, 2]);
    cluster.collect_votes(&[0, 1], &transfers[0]);
    cluster.apply_certificate(1, &transfers[0]);
    cluster.load_images(0, &images);
    cluster.restart_node(0);
    cluster.send_request(0, Request::Announce(vec![announcement]));
    assert_eq!(cluster.get_phase(0), Phase::Checking);

    cluster.deliver_attestations(0, &[1]);
    assert_eq!(cluster.get_phase(0), Phase::Recovering);
}

#[test]
fn own_announcements_do_not_hide_a_replacement_host_that_has_voted() {
    for announces_afterwards in [false, true] {
        let mut cluster = Cluster::start(4, 1);
        let mut images = cluster.save_images(0);
        let withheld = [(); 2].map(|()| cluster.wipe_and_announce(0, &[1, 2]));
        images[2] = cluster.nodes[0].watermark.save_image();
        cluster.replace_host(0);
        cluster.recover_node(0, &[1, 2]);
        cluster.collect_votes(&[0], &cluster.sign_transfer(0, 1));
        cluster.send_request(1, Request::Announce(withheld[1..].to_vec()));
        cluster.load_images(0, &images);
        if announces_afterwards {
            cluster.wipe_and_announce(0, &[1, 2]);
            cluster.deliver_reports(0, &[1]);
        }

        assert_eq!(restart_with_images(&mut cluster, &images[..2], 1), Phase::Recovering);
    }
}

#[test]
fn watermark_does_not_continue_the_incarnation_of_a_host_with_its_copy() {
    let mut cluster = Cluster::start(4, 1);
    let mut images = cluster.save_images(0);
    cluster.wipe_and_announce(0, &[1, 2]);
    let copy = std::mem::replace(&mut images[2], cluster.nodes[0].watermark.save_image());
    cluster.nodes[0].watermark.load_image(&copy);
    cluster.wipe_and_recover(0, &[1, 2]);
    cluster.load_images(0, &images);
    cluster.wipe_and_announce(0, &[1, 2]);

    assert_eq!(restart_with_images(&mut cluster, &images[..2], 1), Phase::Recovering);
}

#[test]
fn recovery_fences_a_resumed_incarnation_that_no_other_validator_has_seen() {
    for lose_disks in [Cluster::wipe_node, Cluster::replace_host] {
        let mut cluster = Cluster::start(4, 1);
        let [a, b] = cluster.sign_equivocation();
        let images = cluster.save_images(0);
        cluster.wipe_and_announce(0, &[1, 2]);
        restart_with_images(&mut cluster, &images[..2], 1);
        cluster.collect_votes(&[0], &a);
        lose_disks(&mut cluster, 0);
        cluster.recover_node(0, &[1, 2]);
        cluster.collect_votes(&[1], &a);
        cluster.collect_votes(&[0, 2], &b);

        assert!(cluster.assemble_certificate(&b).is_some());
        assert_eq!(cluster.assemble_certificate(&a), None);
    }
}

/// Returns whether a start of validator 0 succeeds if every disk operation after the first
/// `operation_count` fails.
pub fn try_start(cluster: &Cluster, operation_count: u8) -> bool {
    let (node, test) = (&cluster.nodes[0], &cluster.test);
    node.machine.lose_power_after(operation_count.into());
    let (network, settings) = (test.network.clone(), node.settings.clone());
    let (open_genesis, seed) = (|| Ok(&test.genesis[..]), [operation_count; 32]);
    LedgerStore::open(network, open_genesis, &node.get_disks(), settings, LossPolicy::Recover, seed)
        .is_ok()
}

/// Starts validator 0 with a power loss after 0, 1, 2 and so on disk operations, until it starts.
fn restart_through_power_losses(cluster: &mut Cluster) {
    cluster.nodes[0].stop();
    let has_started = |operation_count| {
        cluster.nodes[0].machine.power_cycle();
        try_start(cluster, operation_count)
    };
    assert!((0..=u8::MAX).any(has_started));
    cluster.restart_node(0);
}

fn read_archives(cluster: &mut Cluster) -> [Response; 2] {
    let slots =
        [0, 1].map(|account| (*cluster.sign_transfer(account, 1).transfer.get_slot()).into());
    let positions = [0, 1, 2].map(ArchivePosition);
    [Request::FetchRecords(positions.into()), Request::QuerySlots(slots.into())]
        .map(|request| cluster.send_request(0, request))
}

#[test]
fn recovery_on_one_wrong_directory_keeps_the_files_in_the_other() {
    const DATA: usize = 0;
    const ARCHIVE: usize = 1;
    for (wrong, is_old_copy) in [(DATA, false), (DATA, true), (ARCHIVE, false), (ARCHIVE, true)] {
        let mut cluster = start_with_every_file();
        let old_copies = cluster.save_images(0);
        let transfers = [3, 4].map(|account| cluster.sign_transfer(account, 1));
        for transfer in &transfers {
            cluster.collect_votes(&[0, 1], transfer);
            cluster.apply_certificate(0, transfer);
        }
        let expected = read_archives(&mut cluster);
        assert!(matches!(&expected[0], Response::Records(records) if records.len() == 3));
        let disk = [&cluster.nodes[0].data, &cluster.nodes[0].archive][wrong].clone();
        let original = disk.save_image();

        disk.load_image(&if is_old_copy { old_copies[wrong].clone() } else { DiskImage::new() });
        for _ in 0..2 {
            restart_through_power_losses(&mut cluster);
            cluster.deliver_attestations(0, &[1, 2]);
            // The recovery's archive differs from the original.
            cluster.apply_certificate(0, &transfers[1]);
            cluster.deliver_reports(0, &[1]);
            assert!(open_store(&cluster).is_err());
        }
        disk.load_image(&original);
        restart_through_power_losses(&mut cluster);
        cluster.pass_start_up_check(0);

        assert_eq!(read_archives(&mut cluster), expected, "{wrong}, {is_old_copy}");
    }
}

/// Applies a transfer at validator 0, which writes a snapshot with it, and none after a restart.
fn apply_transfer_with_snapshot(cluster: &mut Cluster) -> SignedTransfer {
    cluster.nodes[0].settings.snapshot_interval_bytes = 1;
    cluster.restart_node(0);
    let transfer = cluster.sign_transfer(0, 1);
    cluster.collect_votes(&[1, 2], &transfer);
    cluster.apply_certificate(0, &transfer);
    cluster.nodes[0].settings.snapshot_interval_bytes = u64::MAX;
    transfer
}

/// Leaves `transfer` synced in the log of validator 0's recovery, and unsynced in its archive.
fn kill_after_rebuilding_archives(cluster: &mut Cluster, transfer: &SignedTransfer) {
    cluster.nodes[0].archive.wipe();
    cluster.restart_node(0);
    cluster.apply_certificate(0, transfer);
    cluster.nodes[0].stop();
}

#[test]
fn log_that_returns_to_the_archives_of_its_recovery_makes_them_durable() {
    let mut cluster = Cluster::start(4, 1);
    let transfer = apply_transfer_with_snapshot(&mut cluster);
    let images = cluster.save_images(0);
    // A power loss drops only some unsynced writes.
    for _ in 0..8 {
        cluster.load_images(0, &images);
        kill_after_rebuilding_archives(&mut cluster, &transfer);
        cluster.nodes[0].start();
        assert_eq!(cluster.get_phase(0), Phase::Checking);

        cluster.restart_node(0);
        assert_eq!(cluster.get_phase(0), Phase::Checking);
    }
}

#[test]
fn power_loss_while_a_log_returns_to_unsynced_archives_loses_no_transfer() {
    let mut cluster = Cluster::start(4, 1);
    let transfer = apply_transfer_with_snapshot(&mut cluster);
    let images = cluster.save_images(0);
    assert!((0..=u8::MAX).any(|operation_count| {
        cluster.load_images(0, &images);
        kill_after_rebuilding_archives(&mut cluster, &transfer);
        let has_started = try_start(&cluster, operation_count);
        cluster.nodes[0].machine.power_cycle_deterministically();
        cluster.nodes[0].start();

        assert_eq!(cluster.get_status(0).applied_count, 1, "operation_count {operation_count}");
        has_started
    }));
    assert_eq!(cluster.get_phase(0), Phase::Checking);
}

#[test]
fn log_returns_after_a_kill_and_a_power_loss_during_starts_on_a_wrong_directory() {
    let mut cluster = start_with_every_file();
    cluster.nodes[0].stop();
    let (node, images) = (&cluster.nodes[0], cluster.save_images(0));
    for (wrong_disk, original) in [&node.data, &node.archive].into_iter().zip(&images) {
        // Returns whether each of the two starts has succeeded.
        let check_return = |kill_index, power_loss_index| {
            cluster.load_images(0, &images);
            wrong_disk.wipe();
            let has_first_started = try_start(&cluster, kill_index);
            node.machine.cancel_power_loss();
            let has_second_started = try_start(&cluster, power_loss_index);
            node.machine.power_cycle_deterministically();
            wrong_disk.load_image(original);

            if let Err(error) = open_store(&cluster) {
                panic!("kill_index {kill_index}, power_loss_index {power_loss_index}: {error}");
            }
            (has_first_started, has_second_started)
        };
        let last_kill_index = (0..=u8::MAX).find(|&index| check_return(index, 0).0).unwrap();
        for kill_index in 0..=last_kill_index {
            assert!((0..=u8::MAX).any(|index| check_return(kill_index, index).1));
        }
    }
}

#[test]
fn log_returns_after_a_recovery_has_started_from_an_unsynced_watermark() {
    let mut cluster = Cluster::start(4, 2);
    apply_transfer_with_snapshot(&mut cluster);
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    let [.., old_watermark] = cluster.save_images(0);
    cluster.collect_votes(&[0], &cluster.sign_transfer(1, 1));
    let [_, archive, new_watermark] = cluster.save_images(0);
    let node = &mut cluster.nodes[0];
    // The process is killed between the write and the sync of the watermark.
    node.stop();
    node.watermark.load_image(&old_watermark);
    let file = node.watermark.open_file(WATERMARK_NAME, OpenMode::Write).unwrap();
    file.write_all_at(&new_watermark[WATERMARK_NAME], 0).unwrap();
    node.archive.wipe();
    node.start();
    node.machine.power_cycle_deterministically();
    node.archive.load_image(&archive);
    node.restart();

    assert_eq!(cluster.get_phase(0), Phase::Checking);
}

#[test]
fn completed_recovery_discards_the_earlier_generations_and_the_markers() {
    let mut cluster = start_with_every_file();
    let list_generations = |cluster: &Cluster| {
        let disks = cluster.nodes[0].get_disks();
        [Generations::for_log(disks.data), Generations::for_archives(disks.archive)]
            .map(|generations| generations.list_numbers().unwrap())
    };
    cluster.nodes[0].archive.remove_file("archive.locks.index").unwrap();
    cluster.restart_node(0);
    assert_eq!(list_generations(&cluster), [[0, 2], [0, 1]]);

    cluster.recover_node(0, &[1, 2]);
    assert_eq!(list_generations(&cluster), [[2], [1]]);
    let [_, archive, watermark] = cluster.save_images(0);
    assert!(
        !archive.contains_key("archive.rebuilt@1") && !archive.contains_key("archive.recovered@1")
    );
    assert_eq!(Vec::from_iter(watermark.keys()), [WATERMARK_NAME]);
}

/// Removes the archives of generation 0.
pub fn remove_retained_files(disk: &MemoryDisk) {
    let mut image = disk.save_image();
    image.retain(|name, _| !name.starts_with("archive.") || name.contains('@'));
    disk.load_image(&image);
}

#[test]
fn log_returns_to_longer_rebuilt_archives_that_were_moved_without_the_retained_files() {
    let mut cluster = Cluster::start(4, 2);
    let logged = apply_transfer_with_snapshot(&mut cluster);
    let unlogged = cluster.sign_transfer(1, 1);
    cluster.collect_votes(&[1, 2], &unlogged);
    cluster.nodes[0].archive.wipe();
    cluster.restart_node(0);
    [logged, unlogged].iter().for_each(|transfer| cluster.apply_certificate(0, transfer));
    cluster.nodes[0].stop();
    remove_retained_files(&cluster.nodes[0].archive);
    let images = cluster.save_images(0);
    assert!((0..=u8::MAX).any(|operation_count| {
        cluster.load_images(0, &images);
        let has_started = try_start(&cluster, operation_count);
        cluster.nodes[0].machine.power_cycle_deterministically();
        assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
        has_started
    }));
}

#[test]
fn power_loss_at_the_end_of_a_recovery_restores_no_removed_archive_segment() {
    let mut cluster = start_with_every_file();
    let settings = &mut cluster.nodes[0].settings;
    // Each record gets its own segment.
    (settings.snapshot_interval_bytes, settings.archive_limit_bytes) = (u64::MAX, Some(32));
    cluster.restart_node(0);
    let [old_data, ..] = cluster.save_images(0);
    for transfer in cluster.sign_transfers(3..6) {
        cluster.collect_votes(&[1, 2], &transfer);
        cluster.apply_certificate(0, &transfer);
    }
    cluster.nodes[0].stop();
    let [_, archive, watermark] = cluster.save_images(0);
    cluster.load_images(0, &[old_data, archive, watermark]);
    assert!(try_start(&cluster, u8::MAX));
    cluster.nodes[0].machine.power_cycle_deterministically();
    // A recovery need not sync the archives between its start and the replacement of the watermark.
    let mut durable_archive = cluster.nodes[0].archive.save_image();
    cluster.restart_node(0);
    cluster.recover_node(0, &[1, 2]);
    cluster.nodes[0].stop();
    // The marker's rename is durable before that replacement.
    let marker = durable_archive.remove("archive.rebuilt@1").unwrap();
    durable_archive.insert("archive.recovered@1".into(), marker);
    cluster.nodes[0].archive.load_image(&durable_archive);

    assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
}

#[test]
#[should_panic(expected = "known issue: a recovery reuses an incarnation of release 0.3")]
fn known_issue_old_watermark_does_not_fence_a_log_that_release_0_3_has_resumed() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    let images = [0, 1, 2].map(|index| cluster.save_images(index));
    cluster.wipe_node(0);
    deliver_pages(&mut cluster, 6);
    // Two attempts of 0.3.0 recorded incarnation 2 without a confirmation, so no honest peer has it.
    for (index, peer_images) in images.iter().enumerate().skip(1) {
        cluster.load_images(index, peer_images);
        cluster.restart_node(index);
    }
    for (index, attesters) in [(1, [2, 3]), (2, [1, 3])] {
        cluster.deliver_attestations(index, &attesters);
    }
    assert_eq!(restart_with_images(&mut cluster, &images[0][..2], 1), Phase::Active);
    assert_eq!(cluster.get_status(0).incarnation, Incarnation(2));
    cluster.collect_votes(&[0], &a);
    cluster.nodes[0].watermark.load_image(&load_fixture("0.3.0").save_images(0)[2]);
    cluster.wipe_and_recover(0, &[1, 2]);
    cluster.collect_votes(&[1], &a);
    cluster.collect_votes(&[0, 2], &b);

    assert!(cluster.assemble_certificate(&b).is_some());
    assert!(
        cluster.assemble_certificate(&a).is_none(),
        "known issue: a recovery reuses an incarnation of release 0.3"
    );
}

#[test]
fn log_of_release_0_3_resumes_beside_a_lost_disk() {
    for page_count in 0.. {
        let mut cluster = load_fixture("0.3.0");
        let images = cluster.save_images(0);
        cluster.wipe_node(0);
        deliver_pages(&mut cluster, page_count);
        if cluster.get_phase(0) == Phase::Active {
            return assert_eq!(page_count, 9);
        }
        cluster.wipe_node(2);
        assert_eq!(restart_with_images(&mut cluster, &images[..2], 1), Phase::Active);
    }
}

#[test]
#[should_panic(expected = "known issue: a start truncates the archives to a copy's snapshot")]
fn known_issue_interrupted_start_on_a_copy_with_an_older_snapshot_excludes_the_original() {
    let mut cluster = Cluster::start(4, 1);
    let old_data = cluster.nodes[0].data.save_image();
    apply_transfer_with_snapshot(&mut cluster);
    cluster.nodes[0].stop();
    let images = cluster.save_images(0);
    // The copy was made after the last commit, and before that commit's snapshot was complete.
    let mut copy = old_data;
    copy.extend(images[0].clone().into_iter().filter(|(name, _)| !name.starts_with("snapshot.")));
    let can_return = (0..50).all(|operation_count| {
        cluster.load_images(0, &[copy.clone(), images[1].clone(), images[2].clone()]);
        try_start(&cluster, operation_count);
        cluster.nodes[0].machine.cancel_power_loss();
        let verify_files = || cluster.nodes[0].verify_files();
        verify_files().expect("the copy stays intact");
        cluster.nodes[0].data.load_image(&images[0]);
        verify_files().is_ok()
    });
    assert!(can_return, "known issue: a start truncates the archives to a copy's snapshot");
}

#[test]
fn interrupted_start_on_a_copy_never_changes_lock_entries_that_the_original_accepts() {
    // A replay postpones 2,048 proofs, and archives the earlier ones at once.
    const ACCOUNT_COUNT: usize = 2_100;
    let mut cluster = Cluster::start(4, ACCOUNT_COUNT);
    cluster.nodes[0].settings.snapshot_interval_bytes = 400_000;
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    let mut copy = cluster.nodes[0].data.save_image();
    // Archiving this lock has no log entry, so a replay gives its position to a proof.
    let locked = cluster.sign_transfer(1, 1);
    cluster.collect_votes(&[0], &locked);
    cluster.now += MAX_RECENT_LOCK_AGE;
    cluster.send_request(0, Request::GetStatus);
    for account in 2..ACCOUNT_COUNT {
        cluster.submit_proof(0, [1, 2].map(|amount| cluster.sign_transfer(account, amount)));
    }
    cluster.nodes[0].stop();
    let images = cluster.save_images(0);
    assert!(images[0].keys().any(|name| name.starts_with("snapshot.")));
    copy.extend(images[0].clone().into_iter().filter(|(name, _)| !name.starts_with("snapshot.")));
    let select_locks = |mut image: DiskImage| {
        image.retain(|name, _| name.starts_with("archive.locks."));
        image
    };
    let mut accepted_count = 0;
    for operation_count in 0..50 {
        cluster.load_images(0, &[copy.clone(), images[1].clone(), images[2].clone()]);
        try_start(&cluster, operation_count);
        let node = &cluster.nodes[0];
        node.machine.cancel_power_loss();
        node.data.load_image(&images[0]);
        if node.verify_files().is_ok() {
            accepted_count += 1;
            assert!(
                select_locks(node.archive.save_image()) == select_locks(images[1].clone()),
                "the lock archive differs after {operation_count} operations"
            );
        }
    }
    assert!(accepted_count > 0);
}

#[test]
fn superseded_patterns_name_only_the_archives_of_a_lost_log() {
    let mut cluster = Cluster::start(4, 1);
    let list_patterns = |cluster: &mut Cluster| {
        cluster.restart_node(0);
        cluster.nodes[0].get_components().store.list_superseded_patterns().unwrap()
    };
    let transfer = cluster.sign_transfer(0, 1);
    cluster.collect_votes(&[0, 1], &transfer);
    cluster.apply_certificate(0, &transfer);
    let images = cluster.save_images(0);
    cluster.nodes[0].watermark.wipe();
    assert_eq!(list_patterns(&mut cluster), [""; 0]);

    cluster.load_images(0, &images);
    cluster.nodes[0].data.wipe();
    assert_eq!(list_patterns(&mut cluster), ["archive.*.data.????????????"]);
    let mut files = cluster.nodes[0].archive.save_image();
    assert!(files.remove("archive.records.data.000000000000").is_some());
    cluster.nodes[0].archive.load_image(&files);
    cluster.restart_node(0);
    cluster.recover_node(0, &[1, 2]);
}
