//! Checkpoint downloads that are slow, or that a validator with every transfer needs.

use std::time::Duration;

use quorumpay_protocol::{
    CheckpointRank,
    checkpoint::{CHUNK_ROWS, SyncInput},
    message::{Request, Response},
};
use quorumpay_storage::Disk;
use quorumpay_testkit::Role;

use crate::{
    cluster::{ACCOUNT_COUNT, Cluster},
    pruning::{
        add_checkpoints, add_records, get_archive_start, get_ranks, start_cluster,
        wait_until_active, wipe_validator,
    },
};

const SECOND: Duration = Duration::from_secs(1);

/// Starts four validators that prune nothing.
fn start_cluster_with_history(account_count: usize) -> Cluster {
    let mut cluster = start_cluster(4, account_count);
    for node in &mut cluster.nodes {
        node.get_components().maintenance.get_retention().add_consumer("export").unwrap();
    }
    cluster
}

#[test]
fn validator_that_was_restored_without_checkpoint_files_downloads_the_newest() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    add_checkpoints(&mut cluster, 0..4, 2);
    for index in 0..3 {
        cluster.stop_validator(index);
        let disk = &cluster.nodes[index].archive;
        for name in disk.list_files().unwrap().iter().filter(|name| name.starts_with("checkpoint."))
        {
            disk.remove_file(name).unwrap();
        }
        cluster.start_validator(index);
        cluster.run_for(SECOND);
    }
    wipe_validator(&mut cluster, 3);
    wait_until_active(&mut cluster, 3);
    assert_eq!([0, 3].map(|index| get_ranks(&mut cluster, index)), [(6, 0), (6, 6)]);
}

#[test]
fn checkpoint_that_one_peer_has_installed_is_downloaded_once_that_peer_is_required() {
    let mut cluster = start_cluster_with_history(ACCOUNT_COUNT);
    let cursors = cluster.stop_relay(3);
    add_checkpoints(&mut cluster, 0..3, 4);
    cluster.run_for(2 * SECOND);
    cluster.start_relay(3, &cursors);
    cluster.wait_until_applied(SECOND, 0..4, 12);
    wipe_validator(&mut cluster, 1);
    wait_until_active(&mut cluster, 1);
    cluster.run_for(20 * SECOND);
    assert_eq!([1, 3].map(|index| get_ranks(&mut cluster, index)), [(12, 12), (0, 0)]);

    cluster.stop_validator(0);
    for _ in 0..45 {
        cluster.run_for(SECOND);
        assert!(cluster.get_relay(3).count_followed_peers() >= 2);
    }
}

#[test]
fn report_with_a_false_checkpoint_does_not_cause_a_download_of_each_new_one() {
    let mut cluster = start_cluster(7, ACCOUNT_COUNT);
    for node in &mut cluster.nodes {
        node.get_components().maintenance.get_retention().add_consumer("export").unwrap();
    }
    cluster.nodes[1].interceptor = Some(Box::new(|_, mut response| {
        if let Response::Report(page) = &mut response {
            page.body.checkpoint = CheckpointRank(u64::MAX);
        }
        Some(response)
    }));
    // The recovery waits for this reporter.
    cluster.nodes[2].interceptor = Some(Box::new(|request, response| {
        (!matches!(request, Request::Report { .. })).then_some(response)
    }));
    wipe_validator(&mut cluster, 0);
    add_checkpoints(&mut cluster, 1..7, 16);
    cluster.nodes[2].interceptor = None;
    wait_until_active(&mut cluster, 0);
    let downloads = (cluster.requests.iter())
        .filter(|sent| matches!(sent.request, Request::Sync(SyncInput::Start(_))));
    let download_count = downloads.count();
    assert!(download_count <= 5, "{download_count} downloads of 16 checkpoints");
}

#[test]
fn download_uses_most_of_a_slow_link_and_its_sources_count_as_active() {
    let (mut cluster, bytes_per_second) = (start_cluster(10, 4 * CHUNK_ROWS), 125_000);
    cluster.stop_validator(0);
    add_checkpoints(&mut cluster, 1..10, 2);
    (1..10).for_each(|index| _ = cluster.stop_relay(index));
    // Each list of a peer has these ids.
    add_records(&mut cluster, 1..10, 500);
    cluster.bytes_per_second = Some(bytes_per_second);
    cluster.start_validator(0);
    cluster.run_for(5 * SECOND);
    // One copy of the checkpoint takes 21 s.
    cluster.wait_until(35 * SECOND, |cluster| {
        assert_eq!(cluster.get_relay(0).get_active_count(), 10);
        get_ranks(cluster, 0) == (6, 6)
    });
}

/// Has validator 3 start a download of about 25 s. The others prune no record after `max_pruned_count`.
fn start_slow_download(max_pruned_count: u64) -> Cluster {
    let mut cluster = start_cluster(4, 4 * CHUNK_ROWS);
    for node in &mut cluster.nodes {
        let retention = node.get_components().maintenance.get_retention();
        crate::pruning::acknowledge_records(
            &retention.add_consumer("export").unwrap(),
            max_pruned_count,
            false,
        );
    }
    cluster.stop_validator(3);
    add_checkpoints(&mut cluster, 0..3, 2);
    cluster.bytes_per_second = Some(100_000);
    cluster.start_validator(3);
    cluster.wait_until(5 * SECOND, |cluster| cluster.get_statistics(3).missing_chunk_count == 4);
    cluster
}

#[test]
fn download_that_outlasts_many_checkpoints_suffices_while_peers_have_the_later_records() {
    let mut cluster = start_slow_download(6);
    // 40 s.
    add_checkpoints(&mut cluster, 0..3, 20);
    assert_eq!(get_archive_start(&mut cluster, 0), 6);
    assert_eq!((get_ranks(&mut cluster, 3).1, cluster.get_status(3).applied_count), (6, 66));
}

#[test]
fn requests_for_other_checkpoints_do_not_restart_a_slow_download() {
    let mut cluster = start_slow_download(6);
    for _ in 0..20 {
        for index in 0..3 {
            let response = cluster.send_request(index, Role::Delegate, Request::ListCheckpoints);
            let Response::Checkpoints(certificates) = response else { panic!("got {response:?}") };
            let root = certificates[1].checkpoint.root;
            cluster.send_request(index, Role::Delegate, Request::FetchChunk { root, index: 0 });
        }
        add_checkpoints(&mut cluster, 0..3, 1);
    }
    assert_eq!(get_ranks(&mut cluster, 3).1, 6);
}

#[test]
#[should_panic(
    expected = "known issue: peers prune the records after a checkpoint during its download"
)]
fn known_issue_validator_stays_behind_if_archive_limits_hold_less_than_a_download() {
    let mut cluster = start_slow_download(u64::MAX);
    let mut min_lag = u64::MAX;
    for _ in 0..40 {
        add_checkpoints(&mut cluster, 0..3, 1);
        min_lag =
            min_lag.min(cluster.get_status(0).applied_count - cluster.get_status(3).applied_count);
    }
    assert!(
        min_lag <= 3,
        "known issue: peers prune the records after a checkpoint during its download"
    );
}

#[test]
fn download_continues_after_a_restart_of_the_relay_or_the_validator() {
    for (restarts_relay, restarts_validator) in [(true, false), (false, true), (true, true)] {
        let mut cluster = start_slow_download(6);
        let count_missing_chunks =
            |cluster: &mut Cluster| cluster.get_statistics(3).missing_chunk_count;
        // The peers no longer list the checkpoint.
        add_checkpoints(&mut cluster, 0..3, 3);
        cluster.wait_until(30 * SECOND, |cluster| (1..4).contains(&count_missing_chunks(cluster)));
        let missing_count = count_missing_chunks(&mut cluster);
        if restarts_validator {
            cluster.nodes[3].machine.power_cycle();
            cluster.stop_validator(3);
            cluster.start_validator(3);
        }
        if restarts_relay {
            let cursors = cluster.stop_relay(3);
            cluster.start_relay(3, &cursors);
        }
        cluster.wait_until(40 * SECOND, |cluster| {
            assert!(count_missing_chunks(cluster) <= missing_count);
            get_ranks(cluster, 3).1 == 6
        });
        cluster.wait_until_applied(10 * SECOND, 0..4, 15);
        let names = cluster.nodes[3].archive.list_files().unwrap();
        assert!(!names.iter().any(|name| name == "checkpoint.download.tmp"), "{names:?}");
    }
}

#[test]
fn download_moves_to_a_newer_checkpoint_once_its_sources_answer_that_they_lack_it() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    cluster.stop_validator(3);
    add_checkpoints(&mut cluster, 0..3, 2);
    for node in &mut cluster.nodes[..3] {
        let mut deleted_root = None;
        node.interceptor = Some(Box::new(move |request, response| match request {
            Request::FetchChunk { root, .. } if deleted_root.get_or_insert(*root) == root => {
                Some(Response::Chunk(None))
            }
            _ => Some(response),
        }));
    }
    cluster.start_validator(3);
    add_checkpoints(&mut cluster, 0..3, 2);
    cluster.wait_until(4 * SECOND, |cluster| get_ranks(cluster, 3) == (12, 12));
}

#[test]
fn no_checkpoint_is_installed_while_a_copy_replaces_an_archive_file() {
    let name = "archive.records.data.000000000000";
    for is_during_download in [false, true] {
        let mut cluster = start_cluster(4, CHUNK_ROWS);
        add_records(&mut cluster, 0..4, 1);
        let cursors = cluster.stop_relay(3);
        add_checkpoints(&mut cluster, 0..3, 2);
        cluster.bytes_per_second = Some(200_000);
        cluster.start_relay(3, &cursors);
        if is_during_download {
            cluster.wait_until(5 * SECOND, |cluster| {
                cluster.get_statistics(3).missing_chunk_count == 1
            });
        }
        let disk = cluster.nodes[3].archive.clone();
        disk.link_file(name, "original").unwrap();
        quorumpay_storage::replace_file(&disk, name, &disk.save_image()[name]).unwrap();
        cluster.run_for(20 * SECOND);
        assert_eq!(get_ranks(&mut cluster, 3), (0, 0));
        let requests = cluster.requests.iter().map(|sent| &sent.request);
        let fetches = requests.filter(|request| matches!(request, Request::FetchChunk { .. }));
        assert_eq!(fetches.count() > 0, is_during_download);

        disk.rename_file("original", name).unwrap();
        cluster.wait_until(30 * SECOND, |cluster| get_ranks(cluster, 3) == (7, 7));
    }
}
