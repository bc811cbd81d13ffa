//! Archive disks that fill while checkpoints have stopped are freed once checkpoints resume.

use std::{ops::Range, time::Duration};

use quorumpay_protocol::{
    ArchivePosition,
    message::{Rejection, Request, Response},
};
use quorumpay_relay::CatchUpCursors;
use quorumpay_storage::Disk;
use quorumpay_testkit::Role;

use crate::{
    cluster::{ACCOUNT_COUNT, Cluster},
    pruning::{
        add_checkpoints, add_records, get_archive_start, get_ranks, prune_archive,
        restart_validator, start_cluster,
    },
};

const MIN_FREE_BYTES: u64 = 100_000;
const RECORD_COUNT: u64 = 1000;
const TIMEOUT: Duration = Duration::from_secs(30);

/// Stops the relays of `validators` after two checkpoints, adds records up to [`RECORD_COUNT`], and leaves
/// `free_bytes` on their archive disks.
fn fill_disks(account_count: usize, validators: Range<usize>, free_bytes: u64) -> Cluster {
    fill_disks_after_checkpoints(account_count, validators, free_bytes, 2)
}

fn fill_disks_after_checkpoints(
    account_count: usize,
    validators: Range<usize>,
    free_bytes: u64,
    checkpoint_count: u8,
) -> Cluster {
    let mut cluster = start_cluster(4, account_count);
    for index in validators.clone() {
        let settings = &mut cluster.nodes[index].settings;
        (settings.min_free_bytes, settings.archive_limit_bytes) = (MIN_FREE_BYTES, Some(100_000));
        restart_validator(&mut cluster, index);
    }
    add_checkpoints(&mut cluster, 0..4, checkpoint_count.into());
    validators.clone().for_each(|index| drop(cluster.stop_relay(index)));
    add_records(&mut cluster, 0..4, RECORD_COUNT - 6);
    for node in &cluster.nodes[validators] {
        node.archive.set_capacity(Some(node.archive.get_used_bytes() + free_bytes));
    }
    cluster
}

fn wait_for_checkpoint(cluster: &mut Cluster, validators: Range<usize>, transfer_count: u64) {
    cluster.wait_until(TIMEOUT, |cluster| {
        validators.clone().all(|index| get_ranks(cluster, index).0 == transfer_count)
    });
}

#[track_caller]
fn assert_disk_is_freed(cluster: &mut Cluster, index: usize) {
    prune_archive(cluster, index);
    assert!(cluster.nodes[index].archive.get_free_bytes().unwrap() > 2 * MIN_FREE_BYTES);
    cluster.wait_until(TIMEOUT, |cluster| !cluster.get_status(index).is_disk_full);
}

#[test]
fn full_validator_downloads_two_checkpoints_and_prunes_what_its_consumer_has_stored() {
    let mut cluster = fill_disks(ACCOUNT_COUNT, 0..1, MIN_FREE_BYTES - 1);
    let retention = cluster.nodes[0].get_components().maintenance.get_retention();
    retention.add_consumer("export").set(ArchivePosition(600));
    cluster.start_relay(0, &CatchUpCursors::default());
    for transfer_count in RECORD_COUNT + 1..=RECORD_COUNT + 2 {
        prune_archive(&mut cluster, 0);
        assert!(get_archive_start(&mut cluster, 0) <= 6 && cluster.get_status(0).is_disk_full);
        add_records(&mut cluster, 1..4, 1);
        wait_for_checkpoint(&mut cluster, 0..4, transfer_count);
    }
    assert_disk_is_freed(&mut cluster, 0);
    assert!(get_archive_start(&mut cluster, 0) <= 600);
}

#[test]
fn full_validator_skips_no_record_if_checkpoints_would_not_free_it() {
    let mut cluster = fill_disks(ACCOUNT_COUNT, 0..1, MIN_FREE_BYTES - 1);
    cluster.nodes[0].settings.archive_limit_bytes = None;
    cluster.start_relay(0, &CatchUpCursors::default());
    restart_validator(&mut cluster, 0);
    add_checkpoints(&mut cluster, 1..4, 3);
    assert_eq!(get_ranks(&mut cluster, 0), (6, 0));
}

#[test]
fn network_that_fills_all_disks_without_checkpoints_resumes_with_its_relays() {
    // A checkpoint of 3000 accounts exceeds `MIN_FREE_BYTES`.
    for account_count in [ACCOUNT_COUNT, 3000] {
        let mut cluster = fill_disks(account_count, 0..4, 250_000);
        // Each validator stops at another record.
        for (index, node) in (0..).zip(&cluster.nodes) {
            node.archive.set_capacity(Some(node.archive.get_used_bytes() + 250_000 + index * 2000));
        }
        for record in cluster.build_records(1, 0..600, 1) {
            for index in 0..4 {
                cluster.send_request(index, Role::Gateway, Request::Apply(vec![record.encode()]));
            }
        }
        let payment = [cluster.test.sign_transfer(2, 0, &[(3, 1)])];
        let record = cluster.test.certify_batch(&payment);
        let response =
            cluster.send_request(3, Role::Gateway, Request::Apply(vec![record.encode()]));
        assert_eq!(response, Response::Rejected(Rejection::DiskFull));

        (0..4).for_each(|index| cluster.start_relay(index, &CatchUpCursors::default()));
        let transfer_count = cluster.get_status(3).applied_count;
        wait_for_checkpoint(&mut cluster, 0..4, transfer_count);
        cluster.lock_transfers(0..4, &payment);
        cluster.apply_records(0..1, &[record]);
        assert!(cluster.get_status(0).is_disk_full);
        wait_for_checkpoint(&mut cluster, 0..4, transfer_count + 1);
        (0..4).for_each(|index| assert_disk_is_freed(&mut cluster, index));
        add_checkpoints(&mut cluster, 0..4, 1);
    }
}

#[test]
#[should_panic(expected = "known issue: the second checkpoint needs a quorum that can vote")]
fn known_issue_other_files_fill_more_than_f_disks_without_checkpoints() {
    let mut cluster = fill_disks(ACCOUNT_COUNT, 0..2, MIN_FREE_BYTES - 1);
    (0..2).for_each(|index| cluster.start_relay(index, &CatchUpCursors::default()));
    wait_for_checkpoint(&mut cluster, 0..4, RECORD_COUNT);
    cluster.run_for(TIMEOUT);
    prune_archive(&mut cluster, 0);
    assert!(
        !cluster.get_status(0).is_disk_full,
        "known issue: the second checkpoint needs a quorum that can vote"
    );
}

#[test]
#[should_panic(expected = "known issue: the second checkpoint does not fit")]
fn known_issue_all_disks_fill_before_the_first_checkpoint() {
    let mut cluster = fill_disks_after_checkpoints(3000, 0..4, 250_000, 0);
    for record in cluster.build_records(1, 0..600, 1) {
        for index in 0..4 {
            cluster.send_request(index, Role::Gateway, Request::Apply(vec![record.encode()]));
        }
    }
    (0..4).for_each(|index| cluster.start_relay(index, &CatchUpCursors::default()));
    let transfer_count = cluster.get_status(0).applied_count;
    wait_for_checkpoint(&mut cluster, 0..4, transfer_count);
    let record = cluster.test.certify_batch(&[cluster.test.sign_transfer(2, 0, &[(3, 1)])]);
    cluster.apply_records(0..4, &[record]);
    cluster.run_for(TIMEOUT);
    prune_archive(&mut cluster, 0);
    assert!(!cluster.get_status(0).is_disk_full, "known issue: the second checkpoint does not fit");
}
