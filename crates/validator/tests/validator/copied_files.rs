//! Copies that take the place of a validator's files.

use quorumpay_protocol::recovery::Phase;
use quorumpay_storage::{Disk, replace_file};

use crate::{standby::start_with_every_file, support::Cluster};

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
#[should_panic(expected = "known issue: two votes for one slot")]
fn known_issue_rollback_that_only_the_archives_show_starts_no_recovery() {
    let mut cluster = Cluster::start(4, 2);
    let [data, _, watermark] = cluster.save_images(0);
    let ([first, second], other) = (cluster.sign_equivocation(), cluster.sign_transfer(1, 1));
    cluster.collect_votes(&[1, 2], &other);
    cluster.apply_certificate(0, &other);
    cluster.collect_votes(&[0], &first);
    let node = &mut cluster.nodes[0];
    // Only the process is killed, so the archives keep their unsynced records.
    let archive = node.archive.save_image();
    node.stop();
    cluster.load_images(0, &[data, archive, watermark]);
    cluster.nodes[0].start();
    if cluster.get_phase(0) != Phase::Recovering {
        let names = cluster.nodes[0].archive.list_files().unwrap();
        assert!(names.iter().any(|name| name.starts_with("discarded.")), "{names:?}");
        cluster.pass_start_up_check(0);
    }
    assert_eq!(cluster.request_vote(0, &second), None, "known issue: two votes for one slot");
}

#[test]
#[should_panic(expected = "known issue: two certificates for one slot")]
fn known_issue_restart_on_a_copied_watermark_forgets_a_report() {
    let mut cluster = Cluster::start(4, 1);
    let [first, second] = cluster.sign_equivocation();
    let copies = cluster.save_images(1);
    let data = &cluster.nodes[1].data;
    data.list_files().unwrap().iter().for_each(|name| data.remove_file(name).unwrap());
    cluster.collect_votes(&[0], &first);
    cluster.wipe_and_recover(0, &[1, 2]);
    cluster.nodes[1].stop();
    cluster.load_images(1, &copies);
    cluster.nodes[1].start();
    cluster.pass_start_up_check(1);
    cluster.collect_votes(&[1], &first);
    cluster.collect_votes(&[0, 2], &second);

    assert!(cluster.assemble_certificate(&second).is_some());
    let certificate = cluster.assemble_certificate(&first);
    assert_eq!(certificate, None, "known issue: two certificates for one slot");
}
