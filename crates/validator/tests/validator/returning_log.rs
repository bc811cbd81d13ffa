//! A log that returns after its validator has started to recover without it.

use quorumpay_protocol::{
    ArchivePosition, Incarnation,
    message::{Request, Response},
    recovery::Phase,
};
use quorumpay_storage::DiskImage;
use quorumpay_validator::{LedgerStore, LossPolicy};

use crate::{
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

/// Starts validator 0 with a power loss after 0, 1, 2 and so on disk operations, until it starts.
fn restart_through_power_losses(cluster: &mut Cluster) {
    cluster.nodes[0].stop();
    let (node, test) = (&cluster.nodes[0], &cluster.test);
    let has_started = |operation_count: u8| {
        node.machine.power_cycle();
        node.machine.lose_power_after(operation_count.into());
        let (network, settings) = (test.network.clone(), node.settings.clone());
        let (open_genesis, seed) = (|| Ok(&test.genesis[..]), [operation_count; 32]);
        LedgerStore::open(
            network,
            open_genesis,
            &node.get_disks(),
            settings,
            LossPolicy::Recover,
            seed,
        )
        .is_ok()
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

#[test]
fn log_that_returns_to_the_archives_of_its_recovery_makes_them_durable() {
    let mut cluster = Cluster::start(4, 1);
    cluster.nodes[0].settings.snapshot_interval_bytes = 1;
    cluster.restart_node(0);
    let transfer = cluster.sign_transfer(0, 1);
    cluster.collect_votes(&[1, 2], &transfer);
    cluster.apply_certificate(0, &transfer);
    let images = cluster.save_images(0);
    cluster.nodes[0].settings.snapshot_interval_bytes = u64::MAX;
    // A power loss drops only some unsynced writes.
    for _ in 0..8 {
        cluster.load_images(0, &images);
        cluster.nodes[0].archive.wipe();
        cluster.restart_node(0);
        cluster.apply_certificate(0, &transfer);
        cluster.nodes[0].stop();
        cluster.nodes[0].start();
        assert_eq!(cluster.get_phase(0), Phase::Checking);

        cluster.restart_node(0);
        assert_eq!(cluster.get_phase(0), Phase::Checking);
    }
}

#[test]
fn completed_recovery_removes_the_retained_files() {
    let mut cluster = start_with_every_file();
    let has_retained_files = |cluster: &Cluster| {
        cluster.save_images(0).map(|image| image.keys().any(|name| name.starts_with("retained.")))
    };
    cluster.nodes[0].archive.wipe();
    cluster.restart_node(0);
    assert_eq!(has_retained_files(&cluster), [true, true, false]);

    cluster.recover_node(0, &[1, 2]);
    assert_eq!(has_retained_files(&cluster), [false; 3]);
}
