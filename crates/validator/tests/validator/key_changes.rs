//! A seat whose key changes. Each validator has its own copy of the committee.

use std::sync::Arc;

use quorumpay_protocol::{
    Incarnation, KeyChange, Network, SigningKey,
    message::{Rejection, Request, Response},
    recovery::Phase,
};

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

#[test]
fn new_holder_inherits_the_locks_and_fences_the_old_key_with_any_disk() {
    for is_disk_empty in [false, true] {
        let mut cluster = start_cluster();
        let [first, second] = cluster.sign_equivocation();
        let other = cluster.sign_transfer(1, 1);
        cluster.collect_votes(&[0, 1], &first);
        cluster.collect_votes(&[0], &other);
        let (change, key) = submit_change(&mut cluster);
        cluster.nodes[0].settings.key = key;
        restart_with_file(&mut cluster, 0, &[&change]);
        if is_disk_empty {
            cluster.replace_host(0);
        }
        assert_eq!(cluster.get_phase(0), Phase::Recovering);
        let version = change.proposal.compute_key_id().version;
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
fn new_key_recovers_after_a_leaked_one_has_announced_the_highest_count() {
    let mut cluster = start_cluster();
    let announcement = cluster.forge_statement(0, &(), Incarnation(u32::MAX.into()));
    for index in [1, 2] {
        cluster.send_request(index, Request::Announce(vec![announcement.clone()]));
    }
    let (change, key) = submit_change(&mut cluster);
    cluster.nodes[0].settings.key = key;
    restart_with_file(&mut cluster, 0, &[&change]);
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
