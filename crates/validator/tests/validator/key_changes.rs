//! A seat whose key changes. Each validator has its own copy of the committee.

use std::sync::Arc;

use quorumpay_protocol::{
    BatchCertificate, Incarnation, KeyChange, KeyVersion, Network, SigningKey,
    message::{ApplyResult, Rejection, Request, Response},
    recovery::Phase,
};
use quorumpay_storage::MemoryDisk;
use quorumpay_validator::{Event, LedgerStore};

use crate::support::Cluster;

/// Restarts a validator with the original network file, and with `changes` in it.
fn restart_with_file(cluster: &mut Cluster, index: usize, changes: &[&KeyChange]) {
    let mut file = cluster.test.network.get_file().clone();
    file.key_changes.extend(changes.iter().copied().cloned());
    cluster.nodes[index].network = Network::new(file).unwrap().into();
    cluster.restart_node(index);
}

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(4, 2);
    for index in 0..3 {
        restart_with_file(&mut cluster, index, &[]);
        cluster.pass_start_up_check(index);
    }
    cluster
}

/// Gives seat 0 a new key at the other validators.
fn submit_change(cluster: &mut Cluster) -> (KeyChange, SigningKey) {
    let (change, key) = cluster.test.certify_key_change(0, 1);
    cluster.test.network.get_committee().add_key_change(&change).unwrap();
    for index in [1, 2] {
        let request = Request::SubmitKeyChanges(vec![change.clone().into()]);
        assert_eq!(cluster.send_request(index, request), Response::Done);
    }
    (change, key)
}

/// Stores the next change of `seat` at `receivers`, and restarts that seat's validator with the new key.
fn rotate_key(cluster: &mut Cluster, seat: usize, receivers: &[usize]) -> KeyVersion {
    let committee = cluster.test.network.get_committee();
    let counter = committee.get_key_version(cluster.nodes[seat].index).get_counter() + 1;
    let (change, key) = cluster.test.certify_key_change(seat, counter);
    committee.add_key_change(&change).unwrap();
    for receiver in receivers {
        send_key_changes(cluster, *receiver);
    }
    cluster.test.validator_keys[seat] = key.clone();
    cluster.nodes[seat].settings.key = key;
    let file = cluster.test.network.build_current_file();
    cluster.nodes[seat].network = Network::new(file).unwrap().into();
    cluster.restart_node(seat);
    change.proposal.compute_key_id().version
}

fn send_key_changes(cluster: &mut Cluster, receiver: usize) {
    let changes = cluster.test.network.get_committee().list_key_changes();
    assert_eq!(cluster.send_request(receiver, Request::SubmitKeyChanges(changes)), Response::Done);
}

#[test]
fn new_holder_inherits_the_locks_and_fences_the_old_key_without_the_watermarks_log() {
    let remove_files: [fn(&mut Cluster); 3] = [
        |cluster| cluster.replace_host(0),
        |cluster| cluster.nodes[0].watermark.wipe(),
        // `validator init` with the new key.
        |cluster| {
            let node = &cluster.nodes[0];
            [&node.data, &node.archive, &node.watermark].into_iter().for_each(MemoryDisk::wipe);
            LedgerStore::create(&node.get_disks(), node.get_key_id(), 1).unwrap();
        },
    ];
    for remove_files in remove_files {
        let mut cluster = start_cluster();
        let [first, second] = cluster.sign_equivocation();
        let other = cluster.sign_transfer(1, 1);
        cluster.collect_votes(&[0, 1], &first);
        cluster.collect_votes(&[0], &other);
        let version = rotate_key(&mut cluster, 0, &[1, 2]);
        remove_files(&mut cluster);
        cluster.restart_node(0);
        assert_eq!(cluster.get_phase(0), Phase::Recovering);
        assert_eq!(cluster.recover_node(0, &[1, 2]), Incarnation::new(version, 1000));

        assert_eq!(cluster.request_vote(0, &second), None);
        cluster.collect_votes(&[2], &other);
        assert_eq!(cluster.assemble_certificate(&other), None);
        cluster.collect_votes(&[0], &other);
        assert!(cluster.assemble_certificate(&other).is_some());

        cluster.restart_node(0);
        assert_eq!(cluster.get_phase(0), Phase::Checking);
        assert_eq!(cluster.wipe_and_recover(0, &[1, 2]), Incarnation::new(version, 1002));
    }
}

#[test]
fn all_seats_rotate_their_keys_at_once_and_keep_their_locks() {
    let mut cluster = start_cluster();
    let [first, second] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &first);
    let versions = [0, 1, 2].map(|seat| rotate_key(&mut cluster, seat, &[0, 1, 2]));
    for (seat, version) in versions.into_iter().enumerate() {
        cluster.deliver_key_attestations(seat, &[(seat + 1) % 3]);
        let status = cluster.get_status(seat);
        assert_eq!(
            (status.phase, status.incarnation),
            (Phase::Active, Incarnation::new(version, 0))
        );
    }
    assert_eq!(cluster.request_vote(0, &second), None);
    cluster.collect_votes(&[0, 1], &first);
    cluster.apply_certificate(2, &first);

    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    assert_eq!(cluster.wipe_and_recover(0, &[1, 2]), Incarnation::new(versions[0], 2));
}

#[test]
fn validator_with_a_lost_disk_recovers_after_another_seats_rotation() {
    let mut cluster = start_cluster();
    cluster.wipe_node(1);
    rotate_key(&mut cluster, 0, &[1, 2]);
    cluster.deliver_key_attestations(0, &[1]);
    assert_eq!(cluster.get_phase(0), Phase::Checking, "validator 1 may have forgotten its reports");
    cluster.deliver_key_attestations(0, &[2]);
    cluster.recover_node(1, &[0, 2]);
}

#[test]
fn successor_counts_only_attesters_that_store_its_key_change() {
    let mut cluster = start_cluster();
    rotate_key(&mut cluster, 0, &[]);
    cluster.deliver_key_attestations(0, &[1, 2]);
    assert_eq!(cluster.get_phase(0), Phase::Checking);
    send_key_changes(&mut cluster, 1);
    cluster.deliver_key_attestations(0, &[1]);
    assert_eq!(cluster.get_phase(0), Phase::Active);
}

#[test]
fn successor_discards_the_attestation_of_a_validator_that_has_since_recovered() {
    let mut cluster = start_cluster();
    rotate_key(&mut cluster, 0, &[1, 2]);
    let outdated = cluster.fetch_key_attestation(0, 1).unwrap();
    cluster.submit_input(0, outdated);
    let announcement = cluster.forge_statement(1, &(), Incarnation(2));
    cluster.send_request(2, Request::Announce(vec![announcement]));
    let current = cluster.fetch_key_attestation(0, 2).unwrap();
    cluster.submit_input(0, current);
    assert_eq!(cluster.get_phase(0), Phase::Checking);
}

#[test]
fn successor_recovers_on_a_log_that_another_host_has_superseded() {
    let mut cluster = start_cluster();
    let ([first, second], images) = (cluster.sign_equivocation(), cluster.save_images(0));
    cluster.replace_host(0);
    cluster.recover_node(0, &[1, 2]);
    cluster.collect_votes(&[0, 1], &first);
    cluster.load_images(0, &images);
    let version = rotate_key(&mut cluster, 0, &[1, 2]);
    cluster.deliver_key_attestations(0, &[2]);
    assert_eq!(cluster.get_phase(0), Phase::Recovering);
    assert_eq!(cluster.recover_node(0, &[1, 2]), Incarnation::new(version, 1000));
    assert_eq!(cluster.request_vote(0, &second), None);
}

#[test]
fn successor_recovers_on_a_log_that_lacks_an_attested_vote() {
    let mut cluster = start_cluster();
    let (images, transfer) = (cluster.save_images(0), cluster.sign_transfer(0, 1));
    cluster.collect_votes(&[0, 1], &transfer);
    cluster.apply_certificate(2, &transfer);
    cluster.load_images(0, &images);
    rotate_key(&mut cluster, 0, &[1, 2]);
    cluster.deliver_key_attestations(0, &[2]);
    assert_eq!(cluster.get_phase(0), Phase::Recovering);
}

/// Starts the new key of seat 0 without its data and its archives, and restarts it with those once it has announced a recovery.
fn announce_without_volume(cluster: &mut Cluster) {
    let images = cluster.save_images(0);
    cluster.wipe_node(0);
    cluster.deliver_key_attestations(0, &[1, 2]);
    cluster.deliver_attestations(0, &[1, 2]);
    cluster.forge_confirmations(0);
    cluster.deliver_reports(0, &[1]);
    assert_eq!(cluster.get_phase(0), Phase::Recovering);
    cluster.nodes[0].stop();
    cluster.load_images(0, &images[..2]);
    cluster.nodes[0].start();
    assert_eq!(cluster.get_phase(0), Phase::Checking);
    cluster.deliver_key_attestations(0, &[1]);
}

#[test]
fn log_returns_after_a_new_key_has_announced_a_recovery() {
    let mut cluster = start_cluster();
    let [first, second] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &first);
    let version = rotate_key(&mut cluster, 0, &[1, 2]);
    announce_without_volume(&mut cluster);
    let status = cluster.get_status(0);
    assert_eq!((status.phase, status.incarnation), (Phase::Active, Incarnation::new(version, 1)));
    assert_eq!(cluster.request_vote(0, &second), None);
    assert_eq!(cluster.wipe_and_recover(0, &[1, 2]), Incarnation::new(version, 3));
}

#[test]
fn announcement_of_a_new_key_hides_no_host_that_has_superseded_its_absent_log() {
    let mut cluster = start_cluster();
    let images = cluster.save_images(0);
    cluster.replace_host(0);
    cluster.recover_node(0, &[1, 2]);
    cluster.load_images(0, &images);
    rotate_key(&mut cluster, 0, &[1, 2]);
    announce_without_volume(&mut cluster);
    assert_eq!(cluster.get_phase(0), Phase::Recovering);
}

#[test]
fn earlier_key_completes_no_recovery_with_a_reporter_that_stores_a_later_one() {
    let mut cluster = start_cluster();
    cluster.replace_host(0);
    cluster
        .test
        .network
        .get_committee()
        .add_key_change(&cluster.test.certify_key_change(0, 1).0)
        .unwrap();
    cluster.deliver_attestations(0, &[1, 2]);
    send_key_changes(&mut cluster, 2);
    for _ in 0..3 {
        cluster.deliver_byzantine_reports(0);
        cluster.deliver_reports(0, &[1, 2]);
    }
    assert_eq!(cluster.get_phase(0), Phase::Replaced);
}

#[test]
fn new_key_recovers_after_a_leaked_one_has_announced_the_highest_count() {
    let mut cluster = start_cluster();
    let announcement = cluster.forge_statement(0, &(), Incarnation(u32::MAX.into()));
    for index in [1, 2] {
        cluster.send_request(index, Request::Announce(vec![announcement.clone()]));
    }
    let (change, key) = submit_change(&mut cluster);
    cluster.nodes[0].settings.key = key;
    restart_with_file(&mut cluster, 0, &[&change]);
    cluster.deliver_key_attestations(0, &[1]);
    assert_eq!(cluster.recover_node(0, &[1, 2]).get_count(), 1000);
}

#[test]
fn old_holder_stops_voting_for_good_and_serves_the_change() {
    let mut cluster = start_cluster();
    let change = Arc::new(submit_change(&mut cluster).0);
    let forged = KeyChange { approvals: cluster.test.approve(&[0; 32]), ..(*change).clone() };
    let response = cluster.send_request(0, Request::SubmitKeyChanges(vec![forged.into()]));
    assert_eq!(response, Response::Rejected(Rejection::InvalidSignature));
    assert_eq!(cluster.get_phase(0), Phase::Active);

    cluster.send_request(0, Request::SubmitKeyChanges(vec![change.clone()]));
    for _ in 0..2 {
        assert_eq!(cluster.get_phase(0), Phase::Replaced);
        let request = crate::support::build_vote_request(vec![cluster.sign_transfer(0, 1)]);
        assert_eq!(cluster.send_request(0, request), Response::Rejected(Rejection::NotActive));
        restart_with_file(&mut cluster, 0, &[]);
    }
    let id = change.proposal.compute_key_id();
    for (known, expected) in [(vec![], vec![change]), (vec![id], vec![])] {
        let response = cluster.send_request(0, Request::ListKeyChanges { known });
        assert_eq!(response, Response::KeyChanges(expected));
    }
}

#[test]
fn key_changes_before_the_start_up_check_do_not_hide_a_rollback() {
    for is_in_network_file in [false, true] {
        let mut cluster = start_cluster();
        let (images, transfer) = (cluster.save_images(1), cluster.sign_transfer(0, 1));
        cluster.collect_votes(&[1, 2], &transfer);
        cluster.apply_certificate(2, &transfer);
        let change = submit_change(&mut cluster).0;
        cluster.load_images(1, &images);
        if is_in_network_file {
            restart_with_file(&mut cluster, 1, &[&change]);
        } else {
            restart_with_file(&mut cluster, 1, &[]);
            cluster.send_request(1, Request::SubmitKeyChanges(vec![change.into()]));
        }
        // The entry is durable before this restart.
        cluster.get_task(1);
        cluster.restart_node(1);
        cluster.deliver_attestations(1, &[2]);
        assert_eq!(cluster.get_phase(1), Phase::Recovering);
    }
}

#[test]
fn certificate_with_an_unknown_key_is_declined_until_its_change_arrives() {
    let mut cluster = start_cluster();
    let transfer = cluster.sign_transfer(0, 1);
    rotate_key(&mut cluster, 0, &[1]);
    cluster.deliver_key_attestations(0, &[1]);
    cluster.collect_votes(&[0, 1], &transfer);
    let mut record = cluster.test.certify_batch(std::slice::from_ref(&transfer));
    record.votes = cluster.assemble_certificate(&transfer).unwrap().into();
    let (batch_id, votes) = (cluster.compute_batch_id(&transfer), record.votes.clone());
    cluster.shorten_request_interval();
    cluster.collect_votes(&[2], &transfer);
    for request in [
        Request::Certify(BatchCertificate { batch_id, votes }),
        Request::Apply(vec![record.encode()]),
    ] {
        assert_eq!(
            cluster.send_request(2, request),
            Response::Applied(vec![ApplyResult::Declined])
        );
    }
    send_key_changes(&mut cluster, 2);
    cluster.apply_certificate(2, &transfer);
}

#[test]
fn validator_with_a_full_disk_or_a_lost_log_stores_key_changes() {
    for event in [Event::DiskFull(true), Event::LogLost(true)] {
        let mut cluster = start_cluster();
        let version = rotate_key(&mut cluster, 0, &[]);
        let now = cluster.now;
        cluster.nodes[1].get_components().validator.handle_event(now, event);
        send_key_changes(&mut cluster, 1);
        restart_with_file(&mut cluster, 1, &[]);
        let committee = cluster.nodes[1].network.get_committee();
        assert_eq!(committee.get_key_version(cluster.nodes[0].index), version);
    }
}
