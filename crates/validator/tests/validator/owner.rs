//! A key on the log of another seat, or beside a watermark that its log has left.

use std::panic::{AssertUnwindSafe, catch_unwind};

use quorumpay_protocol::{Incarnation, recovery::Phase, testing::TestNetwork};
use quorumpay_storage::{BLOCK_SIZE, DiskImage, WATERMARK_NAME};

use crate::{format::load_fixture, support::Cluster};

const MISMATCH: &str = "the watermark and its log belong to seat 0, and the key to seat 1";

#[test]
fn key_recovers_its_own_votes_on_the_files_of_another_seat() {
    let mut cluster = Cluster::start(4, 2);
    let [first, second] = cluster.sign_equivocation();
    cluster.collect_votes(&[1, 2], &first);
    cluster.collect_votes(&[0], &cluster.sign_transfer(1, 1));
    cluster.load_images(1, &cluster.save_images(0));
    assert_eq!(cluster.nodes[1].verify_files().unwrap_err().to_string(), MISMATCH);
    cluster.restart_node(1);
    assert_eq!(cluster.get_phase(1), Phase::Recovering);
    // The range of incarnations in the watermark is that of seat 0.
    assert_eq!(cluster.recover_node(1, &[0, 2]), Incarnation(1000));
    assert_eq!(cluster.request_vote(1, &second), None);

    cluster.restart_node(1);
    cluster.pass_start_up_check(1);
    cluster.load_images(0, &cluster.save_images(1));
    assert!(cluster.nodes[0].verify_files().is_err());
}

#[test]
fn log_returns_to_its_own_key_during_the_recovery_of_another() {
    let mut cluster = Cluster::start(4, 1);
    let [first, second] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &first);
    cluster.load_images(1, &cluster.save_images(0));
    for _ in 0..2 {
        cluster.restart_node(1);
        cluster.deliver_attestations(1, &[0, 2]);
        cluster.forge_confirmations(1);
    }
    cluster.load_images(0, &cluster.save_images(1));
    cluster.restart_node(0);
    cluster.deliver_attestations(0, &[2]);
    assert_eq!(cluster.get_phase(0), Phase::Active);
    assert_eq!(cluster.get_status(0).incarnation, Incarnation(0));
    assert_eq!(cluster.request_vote(0, &second), None);
}

/// Returns validator 0 to `images`, which lack its vote for `first` in the incarnation 1,000.
fn assert_recovery_on_former_watermark(cluster: &mut Cluster, images: [DiskImage; 3]) {
    let [first, second] = cluster.sign_equivocation();
    cluster.collect_votes(&[0, 1], &first);
    cluster.load_images(0, &images);
    assert_eq!(
        cluster.nodes[0].verify_files().unwrap_err().to_string(),
        "the watermark is outdated: the log has a whole recovery beyond it"
    );
    cluster.restart_node(0);
    assert_eq!(cluster.recover_node(0, &[1, 2]), Incarnation(2000));
    assert_eq!(cluster.request_vote(0, &second), None);
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
}

#[test]
fn former_watermark_does_not_hide_the_rollback_of_a_log_that_has_moved() {
    let mut cluster = Cluster::start(4, 1);
    let [_, _, watermark] = cluster.save_images(0);
    cluster.nodes[0].watermark.wipe();
    cluster.restart_node(0);
    cluster.recover_node(0, &[1, 2]);
    let [data, archive, _] = cluster.save_images(0);
    assert_recovery_on_former_watermark(&mut cluster, [data, archive, watermark]);
}

#[test]
fn former_watermark_does_not_accept_a_log_that_another_seat_has_continued() {
    let mut cluster = Cluster::start(4, 1);
    let [data, archive, watermark] = cluster.save_images(0);
    cluster.replace_host(0);
    cluster.recover_node(0, &[1, 2]);
    cluster.load_images(1, &[data, archive]);
    cluster.restart_node(1);
    cluster.recover_node(1, &[0, 2]);
    let [data, archive, _] = cluster.save_images(1);
    assert_recovery_on_former_watermark(&mut cluster, [data, archive, watermark]);
}

#[test]
fn power_loss_during_a_recovery_on_the_watermarks_log_keeps_that_log() {
    for operation_count in 0.. {
        let mut cluster = Cluster::start(4, 1);
        let transfer = cluster.sign_transfer(0, 1);
        cluster.collect_votes(&[0, 1], &transfer);
        cluster.apply_certificate(0, &transfer);
        cluster.restart_node(0);
        // A start writes equal copies, so the log ends at the intact one.
        (BLOCK_SIZE as u64..)
            .take(20)
            .for_each(|offset| cluster.nodes[0].watermark.corrupt_byte(WATERMARK_NAME, offset));
        cluster.restart_node(0);
        assert_eq!(cluster.get_phase(0), Phase::Recovering);

        cluster.nodes[0].machine.lose_power_after(operation_count);
        let result = catch_unwind(AssertUnwindSafe(|| cluster.recover_node(0, &[1, 2])));
        assert!(result.is_ok() || !cluster.nodes[0].machine.is_powered());
        cluster.restart_node(0);
        assert_eq!(cluster.get_status(0).record_count, 1, "after {operation_count} operations");
        cluster.recover_node(0, &[1, 2]);
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn log_that_has_never_run_has_an_owner() {
    let cluster = quorumpay_testkit::Cluster::create(TestNetwork::new(4, &[1]));
    let (source, destination) = (&cluster.nodes[0], &cluster.nodes[1]);
    destination.data.load_image(&source.data.save_image());
    destination.watermark.load_image(&source.watermark.save_image());
    assert_eq!(destination.verify_files().unwrap_err().to_string(), MISMATCH);
}

#[test]
fn log_of_an_earlier_release_gets_its_owner_from_the_first_start_up_check() {
    for release in ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"] {
        let mut cluster = load_fixture(release);
        cluster.restart_node(0);
        cluster.pass_start_up_check(0);
        cluster.nodes[0].machine.power_cycle();
        cluster.load_images(1, &cluster.save_images(0));
        assert_eq!(cluster.nodes[1].verify_files().unwrap_err().to_string(), MISMATCH, "{release}");
    }
}

#[test]
#[should_panic(expected = "known issue: the files of release 0.5.0 accept the key of any seat")]
fn known_issue_keys_are_exchanged_in_the_restart_of_their_upgrade() {
    let cluster = load_fixture("0.5.0");
    cluster.load_images(1, &cluster.save_images(0));
    assert!(
        cluster.nodes[1].verify_files().is_err(),
        "known issue: the files of release 0.5.0 accept the key of any seat"
    );
}
