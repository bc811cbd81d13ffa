//! Archive disks that fill while checkpoints have stopped are freed once checkpoints resume.

use std::{ops::Range, time::Duration};

use quorumpay_protocol::message::{Rejection, Request, Response};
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
    crate::pruning::acknowledge_records(&retention.add_consumer("export").unwrap(), 600, false);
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
fn network_that_fills_all_disks_before_its_second_checkpoint_resumes_with_its_relays() {
    for checkpoint_count in [0, 1] {
        let mut cluster = fill_disks_after_checkpoints(3000, 0..4, 420_000, checkpoint_count);
        for record in cluster.build_records(1, 0..900, 1) {
            for index in 0..4 {
                cluster.send_request(index, Role::Gateway, Request::Apply(vec![record.encode()]));
            }
        }
        assert!(cluster.get_status(0).is_disk_full);
        (0..4).for_each(|index| cluster.start_relay(index, &CatchUpCursors::default()));
        let transfer_count = cluster.get_status(0).applied_count;
        wait_for_checkpoint(&mut cluster, 0..4, transfer_count);
        let payment = [cluster.test.sign_transfer(2, 0, &[(3, 1)])];
        cluster.lock_transfers(0..4, &payment);
        let record = cluster.test.certify_batch(&payment);
        cluster.apply_records(0..1, &[record]);
        wait_for_checkpoint(&mut cluster, 0..4, transfer_count + 1);
        (0..4).for_each(|index| assert_disk_is_freed(&mut cluster, index));
    }
}

/// Fills all archive disks without checkpoints, of which that of validator 0 is the smallest. Validator 3
/// stops before or after that. The other relays then start.
fn fill_unequal_disks(stops_first: bool) -> Cluster {
    let mut cluster = fill_disks(ACCOUNT_COUNT, 0..4, 500_000);
    let archive = &cluster.nodes[0].archive;
    archive.set_capacity(Some(archive.get_used_bytes() + 200_000));
    let validators = if stops_first { 0..3 } else { 0..4 };
    assert!((0..2000).any(|sequence| !try_payment(&mut cluster, validators.clone(), 1, sequence)));
    cluster.stop_validator(3);
    (0..3).for_each(|index| cluster.start_relay(index, &CatchUpCursors::default()));
    cluster
}

/// Returns whether a quorum of `validators` has room for a payment, and applies it at those if so.
fn try_payment(
    cluster: &mut Cluster,
    validators: Range<usize>,
    sender: usize,
    sequence: u64,
) -> bool {
    let voters =
        Vec::from_iter(validators.filter(|index| !cluster.get_status(*index).is_disk_full));
    let has_quorum = voters.len() >= cluster.test.network.get_committee().get_quorum();
    if has_quorum {
        let record = cluster.build_records(sender, sequence..sequence + 1, 1).remove(0);
        for index in voters {
            // A voter's disk may have filled meanwhile.
            cluster.send_request(index, Role::Gateway, Request::Apply(vec![record.encode()]));
        }
    }
    has_quorum
}

/// Returns whether three payments succeed, each after the time for a checkpoint.
fn resume_payments(cluster: &mut Cluster, validators: Range<usize>) -> bool {
    (0..3).all(|sequence| {
        cluster.run_for(TIMEOUT);
        validators.clone().for_each(|index| prune_archive(cluster, index));
        try_payment(cluster, validators.clone(), 2, sequence)
    })
}

#[test]
fn quorum_that_fills_unequal_disks_together_resumes_with_its_relays() {
    assert!(resume_payments(&mut fill_unequal_disks(true), 0..3));

    let mut cluster = fill_unequal_disks(false);
    cluster.run_for(TIMEOUT);
    cluster.start_validator(3);
    cluster.start_relay(3, &CatchUpCursors::default());
    assert!(resume_payments(&mut cluster, 0..4));
}

#[test]
#[should_panic(expected = "known issue: the smallest disk has no room for the records of a cut")]
fn known_issue_validator_stops_after_unequal_disks_have_filled_without_checkpoints() {
    assert!(
        resume_payments(&mut fill_unequal_disks(false), 0..3),
        "known issue: the smallest disk has no room for the records of a cut"
    );
}

#[test]
fn catch_up_leaves_the_reserve_between_two_checks_of_the_free_space() {
    let mut cluster = fill_unequal_disks(false);
    cluster.run_for(TIMEOUT);
    let free_bytes = cluster.nodes[0].archive.get_free_bytes().unwrap();
    assert!(free_bytes >= MIN_FREE_BYTES / 4, "{free_bytes} bytes are free");
}

#[test]
fn validator_whose_backlog_exceeds_its_free_space_is_freed_by_two_checkpoints() {
    // A checkpoint of 3000 accounts exceeds `MIN_FREE_BYTES`.
    for account_count in [ACCOUNT_COUNT, 3000] {
        let mut cluster = fill_disks(account_count, 0..1, 250_000);
        let records = cluster.build_records(1, 0..1500, 1);
        records.chunks(100).for_each(|records| cluster.apply_records(1..4, records));
        cluster.start_relay(0, &CatchUpCursors::default());
        wait_for_checkpoint(&mut cluster, 0..4, RECORD_COUNT + 1500);
        add_records(&mut cluster, 1..4, 1);
        wait_for_checkpoint(&mut cluster, 0..4, RECORD_COUNT + 1501);
        assert_disk_is_freed(&mut cluster, 0);
    }
}
