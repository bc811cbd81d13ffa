//! What a validator keeps across a power loss, and the damage that it notices at start-up.

use quorumpay_ledger::LoadError;
use quorumpay_protocol::{
    Incarnation,
    message::{ReadRequest, Rejection, Request, Response},
    recovery::Phase,
    testing::TestNetwork,
};
use quorumpay_validator::{LedgerStore, LossPolicy, OpenError};

use crate::support::{BALANCE, Cluster, build_vote_request};

/// Restarts validator 0 so that it writes a snapshot after each commit.
fn enable_snapshots(cluster: &mut Cluster) {
    cluster.nodes[0].settings.snapshot_interval_bytes = 1;
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
}

#[test]
fn locks_survive_a_power_loss_in_the_log_and_in_a_snapshot() {
    let mut cluster = Cluster::start(4, 2);
    cluster.collect_votes(&[0], &cluster.sign_transfer(0, 1));
    enable_snapshots(&mut cluster);
    cluster.collect_votes(&[0], &cluster.sign_transfer(1, 1));
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);

    for account in [0, 1] {
        assert_eq!(cluster.request_vote(0, &cluster.sign_transfer(account, 2)), None);
        cluster.collect_votes(&[0], &cluster.sign_transfer(account, 1));
    }
    assert_eq!(cluster.get_status(0).incarnation, Incarnation(0));
}

#[test]
fn log_and_snapshot_of_another_network_are_refused() {
    let mut cluster = Cluster::start(4, 1);
    // It has the same validators and accounts, and another balance.
    let other = TestNetwork::new(4, &[BALANCE + 1]);
    enable_snapshots(&mut cluster);
    cluster.collect_votes(&[0, 1], &cluster.sign_transfer(0, 1));

    for node in &cluster.nodes[..2] {
        let (network, settings) = (other.network.clone(), node.settings.clone());
        let result = LedgerStore::open(
            network,
            || Ok(&other.genesis[..]),
            &node.get_disks(),
            settings,
            LossPolicy::Refuse,
            [0; 32],
        );
        assert!(matches!(result, Err(OpenError::Ledger(LoadError::WrongNetwork { .. }))));
    }
}

#[test]
fn validator_signs_no_vote_or_read_before_its_start_up_check() {
    let mut cluster = Cluster::start(4, 1);
    cluster.restart_node(0);
    cluster.deliver_attestations(0, &[]);

    let read = Request::Read(ReadRequest { nonce: [0; 16], addresses: Vec::new() });
    for request in [
        read,
        Request::ReadAccounts(Vec::new()),
        build_vote_request(vec![cluster.sign_transfer(0, 1)]),
    ] {
        assert_eq!(cluster.send_request(0, request), Response::Rejected(Rejection::NotActive));
    }
}

/// Runs `actions`, and then restores all three disks of validator 0 and restarts it.
fn roll_back_machine(cluster: &mut Cluster, actions: impl FnOnce(&mut Cluster)) {
    let images = cluster.save_images(0);
    actions(cluster);
    cluster.load_images(0, &images);
    cluster.restart_node(0);
    assert_eq!(cluster.get_phase(0), Phase::Checking);
}

#[test]
fn attested_vote_reveals_a_rollback_of_the_whole_machine() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    roll_back_machine(&mut cluster, |cluster| {
        cluster.collect_votes(&[0, 1], &a);
        cluster.apply_certificate(1, &a);
    });
    cluster.deliver_attestations(0, &[1]);
    assert_eq!(cluster.get_phase(0), Phase::Recovering);

    cluster.recover_node(0, &[1, 2]);
    assert_eq!(cluster.request_vote(0, &b), None);
}

#[test]
fn restart_does_not_end_a_recovery_in_the_log_that_the_watermark_names() {
    let mut cluster = Cluster::start(4, 1);
    let transfer = cluster.sign_transfer(0, 1);
    roll_back_machine(&mut cluster, |cluster| {
        cluster.collect_votes(&[0, 1], &transfer);
        cluster.apply_certificate(1, &transfer);
    });
    cluster.deliver_attestations(0, &[1]);
    cluster.restart_node(0);

    assert_eq!(cluster.get_phase(0), Phase::Recovering);
}

#[test]
fn attested_announcement_reveals_a_rollback_of_the_whole_machine() {
    let mut cluster = Cluster::start(4, 1);
    roll_back_machine(&mut cluster, |cluster| {
        cluster.wipe_and_recover(0, &[1, 2]);
    });
    cluster.deliver_attestations(0, &[1]);

    assert_eq!(cluster.recover_node(0, &[1, 2]), Incarnation(1000));
}

#[test]
fn applied_certificate_reveals_a_rollback_that_no_attester_knew() {
    let mut cluster = Cluster::start(4, 1);
    let transfer = cluster.sign_transfer(0, 1);
    roll_back_machine(&mut cluster, |cluster| cluster.collect_votes(&[0, 1], &transfer));
    cluster.pass_start_up_check(0);
    cluster.apply_certificate(0, &transfer);

    assert_eq!(cluster.get_phase(0), Phase::Recovering);
}

/// A restart renumbers the entries of the lock archive that follow the snapshot. An older copy can
/// thus have the expected length and other contents, and a report from it would omit a lock.
#[test]
fn old_copy_of_the_lock_archive_starts_a_recovery() {
    let mut cluster = Cluster::start(4, 4);
    let transfers = [0, 1, 2, 3].map(|account| cluster.sign_transfer(account, 1));
    cluster.collect_votes(&[0, 1], &transfers[0]);
    cluster.collect_votes(&[0], &transfers[1]);
    cluster.apply_certificate(0, &transfers[0]);
    let image = cluster.nodes[0].archive.save_image();
    enable_snapshots(&mut cluster);
    cluster.collect_votes(&[0], &transfers[2]);
    cluster.collect_votes(&[0], &transfers[3]);
    cluster.nodes[0].archive.load_image(&image);
    cluster.restart_node(0);

    assert_eq!(cluster.get_phase(0), Phase::Recovering);
}

#[test]
fn validator_whose_key_signed_the_highest_incarnation_keeps_recovering() {
    let mut cluster = Cluster::start(4, 1);
    let announcement = cluster.forge_statement(0, &(), Incarnation(u32::MAX.into()));
    assert_eq!(cluster.send_request(0, Request::Announce(vec![announcement])), Response::Done);
    cluster.deliver_attestations(0, &[1, 2]);

    assert_eq!(cluster.get_phase(0), Phase::Recovering);
    assert_eq!(cluster.request_vote(0, &cluster.sign_transfer(0, 1)), None);
}

#[test]
fn opened_accounts_lengthen_a_scaled_snapshot_interval() {
    let has_new_snapshot = [false, true].map(|is_scaled| {
        let mut cluster = Cluster::start(4, 6);
        let settings = &mut cluster.nodes[0].settings;
        (settings.snapshot_interval_bytes, settings.scales_snapshot_interval) = (1, is_scaled);
        cluster.restart_node(0);
        // The interval must exceed one frame.
        let openings: Vec<_> = (6..506).map(|recipient| (recipient, 1)).collect();
        let [before, after] = [(0, &openings[..]), (5, &openings[..1])].map(|(first, outputs)| {
            let sign = |(sender, outputs)| cluster.test.sign_transfer(sender, 0, outputs);
            let transfers = Vec::from_iter((first..).zip(outputs.chunks(100)).map(sign));
            let record = cluster.test.certify_batch(&transfers);
            cluster.send_request(0, Request::Apply(vec![record.encode()]));
            let names = cluster.nodes[0].data.save_image().into_keys();
            names.filter(|name| name.starts_with("snapshot.")).collect::<Vec<_>>()
        });
        cluster.restart_node(0);
        assert_eq!((before.len(), cluster.get_status(0).account_count), (2, 506));
        before != after
    });
    assert_eq!(has_new_snapshot, [true, false]);
}
