//! Promises that no protocol keeps with n = 3f + 1, or with more than f faults (docs/guarantees.md).

use std::sync::Arc;

use quorumpay_protocol::{SignedTransfer, message::Request, recovery::Phase};
use quorumpay_testkit::Node;

use crate::support::Cluster;

/// Certifies one transfer, lets validator 0 forget its vote, and returns whether another is then certified.
fn certify_twice(cluster: &mut Cluster, forget_vote: impl FnOnce(&mut Cluster)) -> bool {
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0, 1], &a);
    assert!(cluster.assemble_certificate(&a).is_some());
    forget_vote(cluster);
    cluster.deliver_attestations(0, &[2]);
    certify_transfer(cluster, &[0, 2], &b)
}

fn certify_transfer(cluster: &mut Cluster, voters: &[usize], transfer: &SignedTransfer) -> bool {
    voters.iter().for_each(|voter| _ = cluster.request_vote(*voter, transfer));
    cluster.assemble_certificate(transfer).is_some()
}

/// Hands `subject` all that it asks for from `peers`, and returns whether it is then active.
fn activate_node(cluster: &mut Cluster, subject: usize, peers: &[usize]) -> bool {
    cluster.shorten_request_interval();
    for _ in 0..4 {
        for &peer in peers {
            if cluster.get_phase(subject) != Phase::Active {
                let attestation = cluster.fetch_attestation(subject, peer);
                cluster.submit_input(subject, attestation);
            }
        }
        cluster.deliver_reports(subject, peers);
    }
    cluster.get_phase(subject) == Phase::Active
}

#[test]
#[should_panic(
    expected = "known issue: a rolled-back machine and f Byzantine validators certify twice"
)]
fn known_issue_machine_rollback() {
    let mut cluster = Cluster::start(4, 1);
    let images = cluster.save_images(0);
    let is_certified_twice = certify_twice(&mut cluster, |cluster| {
        cluster.load_images(0, &images);
        cluster.restart_node(0);
    });
    assert!(
        !is_certified_twice,
        "known issue: a rolled-back machine and f Byzantine validators certify twice"
    );
}

#[test]
#[should_panic(expected = "known issue: a second init and f Byzantine validators certify twice")]
fn known_issue_second_init() {
    let is_certified_twice = certify_twice(&mut Cluster::start(4, 1), |cluster| {
        cluster.nodes[0] = Node::create(&cluster.test, 0);
        cluster.nodes[0].start();
    });
    assert!(
        !is_certified_twice,
        "known issue: a second init and f Byzantine validators certify twice"
    );
}

#[test]
#[should_panic(
    expected = "known issue: an undetected duplicate and f Byzantine validators certify twice"
)]
fn known_issue_undetected_duplicate() {
    let (mut cluster, mut copies) = (Cluster::start(4, 1), Cluster::start(4, 1));
    let is_certified_twice = certify_twice(&mut cluster, |cluster| {
        std::mem::swap(&mut cluster.nodes[0], &mut copies.nodes[0]);
    });
    assert!(
        !is_certified_twice,
        "known issue: an undetected duplicate and f Byzantine validators certify twice"
    );
}

#[test]
#[should_panic(expected = "known issue: a lost disk allows a second vote")]
fn known_issue_second_vote_after_a_disk_loss() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &a);
    cluster.wipe_node(0);
    assert!(activate_node(&mut cluster, 0, &[1, 2, 3]));
    assert_eq!(cluster.request_vote(0, &b), None, "known issue: a lost disk allows a second vote");
}

#[test]
#[should_panic(expected = "known issue: one of two conflicting transfers is certified")]
fn known_issue_conflicting_transfer_gains_a_quorum() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    assert!(!certify_transfer(&mut cluster, &[2], &b));
    let is_certified = certify_transfer(&mut cluster, &[0, 1], &a);
    assert!(!is_certified, "known issue: one of two conflicting transfers is certified");
}

#[test]
#[should_panic(expected = "known issue: an equivocator's final transfer cannot be collected again")]
fn known_issue_equivocators_certificate_needs_its_holder() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    assert!(certify_transfer(&mut cluster, &[0, 1], &a));
    cluster.collect_votes(&[2], &b);
    // The Byzantine validator does not repeat its vote.
    let vote_count = (0..3).filter_map(|voter| cluster.request_vote(voter, &a)).count();
    assert_eq!(
        vote_count, 3,
        "known issue: an equivocator's final transfer cannot be collected again"
    );
}

#[test]
#[should_panic(expected = "known issue: a revoked final transfer cannot be collected again")]
fn known_issue_revoked_transfers_certificate_needs_its_holder_or_its_payer() {
    let mut cluster = Cluster::start(4, 1);
    let transfer = cluster.sign_transfer(0, 1);
    assert!(certify_transfer(&mut cluster, &[0, 1], &transfer));
    let revocation = cluster.test.sign_revocation(0, 0);
    cluster.send_request(2, Request::ExpiryVote(Arc::new(revocation.into())));
    // The Byzantine validator does not repeat its vote.
    let vote_count = (0..3).filter_map(|voter| cluster.request_vote(voter, &transfer)).count();
    assert_eq!(vote_count, 3, "known issue: a revoked final transfer cannot be collected again");
}

#[test]
#[should_panic(expected = "known issue: f silent validators block a recovery")]
fn known_issue_faulty_validators_block_a_recovery() {
    let mut cluster = Cluster::start(4, 1);
    cluster.wipe_node(0);
    assert!(
        activate_node(&mut cluster, 0, &[1, 2]),
        "known issue: f silent validators block a recovery"
    );
}

#[test]
#[should_panic(expected = "known issue: more than f lost disks end the network")]
fn known_issue_more_than_f_lost_disks() {
    let mut cluster = Cluster::start(4, 1);
    (0..2).for_each(|index| cluster.wipe_node(index));
    assert!(
        activate_node(&mut cluster, 0, &[1, 2, 3]),
        "known issue: more than f lost disks end the network"
    );
}

#[test]
#[should_panic(expected = "known issue: a restart below a quorum does not end")]
fn known_issue_restart_while_more_than_f_are_stopped() {
    let mut cluster = Cluster::start(4, 1);
    cluster.restart_node(0);
    assert!(
        activate_node(&mut cluster, 0, &[1]),
        "known issue: a restart below a quorum does not end"
    );
}

#[test]
#[should_panic(expected = "known issue: a recovery on an intact log withdraws its lock")]
fn known_issue_recovery_on_an_intact_log_abstains_from_an_equivocators_transfer() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0, 1], &a);
    cluster.collect_votes(&[2], &b);
    cluster.nodes[0].watermark.wipe();
    cluster.restart_node(0);
    cluster.recover_node(0, &[1, 2]);
    assert!(
        cluster.request_vote(0, &a).is_some(),
        "known issue: a recovery on an intact log withdraws its lock"
    );
}

#[test]
#[should_panic(expected = "known issue: a recovery without the watermark must complete")]
fn known_issue_log_does_not_return_after_a_wrong_key_path() {
    let mut cluster = Cluster::start(4, 1);
    let images = cluster.save_images(0);
    cluster.nodes[0].watermark.wipe();
    cluster.wipe_and_announce(0, &[1, 2]);
    cluster.deliver_reports(0, &[1]);
    cluster.nodes[0].stop();
    cluster.load_images(0, &images);
    cluster.nodes[0].start();
    assert_eq!(cluster.get_phase(0), Phase::Checking);
    cluster.deliver_attestations(0, &[1]);
    let phase = cluster.get_phase(0);
    assert_eq!(phase, Phase::Active, "known issue: a recovery without the watermark must complete");
}

#[test]
#[should_panic(expected = "known issue: logs from before a completed recovery need another one")]
fn known_issue_more_than_f_operators_correct_a_path_after_a_recovery_in_the_wrong_directory() {
    let mut cluster = Cluster::start(4, 1);
    let images = [0, 1].map(|index| cluster.nodes[index].data.save_image());
    for index in 0..2 {
        cluster.wipe_node(index);
        assert!(activate_node(&mut cluster, index, &[1 - index, 2, 3]));
    }
    for (node, image) in cluster.nodes.iter_mut().zip(&images) {
        node.stop();
        node.data.load_image(image);
        node.start();
    }
    assert!(
        (0..2).any(|index| activate_node(&mut cluster, index, &[1 - index, 2, 3])),
        "known issue: logs from before a completed recovery need another one"
    );
}
