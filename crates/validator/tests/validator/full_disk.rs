//! The space that a validator's files take, and how it regains space on a full disk.

use quorumpay_protocol::{
    message::{Request, Response},
    testing::TestNetwork,
};
use quorumpay_storage::{BLOCK_SIZE, Disk};
use quorumpay_testkit::{Node, Role};

const BLOCK: u64 = BLOCK_SIZE as u64;
const SEGMENT: u64 = 4 * BLOCK;
const SENDER_COUNT: usize = 200;

fn create_node() -> (TestNetwork, Node) {
    let test = TestNetwork::new(4, &[100; SENDER_COUNT]);
    let mut node = Node::create(&test, 0);
    (node.settings.log.segment_size, node.settings.min_free_bytes) = (SEGMENT, 3 * SEGMENT);
    (test, node)
}

/// Does the due maintenance, and returns whether a disk is full after it.
fn run_maintenance(node: &mut Node) -> bool {
    for _ in 0..3 {
        while node.get_components().maintenance.prepare_files().unwrap() {}
        node.send_request(Role::Relay, Request::GetStatus);
    }
    node.get_status().is_disk_full
}

/// Commits one small record, and returns whether the validator has applied it.
fn apply_payment(test: &TestNetwork, node: &mut Node, sender: usize) -> bool {
    let record = test.certify_batch(&[test.sign_transfer(sender, 0, &[(0, 1)])]);
    let response = node.send_request(Role::Gateway, Request::Apply(vec![record.encode()]));
    run_maintenance(node);
    matches!(response, Response::Applied(_))
}

#[test]
fn snapshot_interval_bounds_the_padded_log_also_across_restarts() {
    for restart_interval in [SENDER_COUNT, 5] {
        let (test, mut node) = create_node();
        node.settings.snapshot_interval_bytes = 4 * SEGMENT;
        for sender in 0..100 {
            if sender % restart_interval == 0 {
                node.restart();
            }
            assert!(apply_payment(&test, &mut node, sender));
            // The interval, one partly covered segment, two prepared ones, and the snapshot.
            assert!(node.data.get_used_bytes() <= 8 * SEGMENT, "sender {sender}");
        }
    }
}

#[test]
fn validator_whose_log_has_filled_the_disk_frees_it() {
    // The second reserve is too large to be regained while released segments are kept for reuse.
    for min_free_bytes in [3 * SEGMENT, 20 * SEGMENT] {
        let (test, mut node) = create_node();
        node.settings.log.prepared_segment_count = 0;
        node.start();
        assert!((0..100).all(|sender| apply_payment(&test, &mut node, sender)));
        // This is less than a segment, and more than the snapshot.
        node.data.set_capacity(Some(node.data.get_used_bytes() + SEGMENT - 1));
        node.settings.log.prepared_segment_count = 2;
        node.settings.min_free_bytes = min_free_bytes;
        node.restart();

        assert!(!run_maintenance(&mut node), "min_free_bytes {min_free_bytes}");
        assert!((100..SENDER_COUNT).all(|sender| apply_payment(&test, &mut node, sender)));
        node.restart();
        assert_eq!(node.get_status().applied_count, SENDER_COUNT as u64);
    }
}

/// Returns a validator whose log leaves less free space than its snapshot needs.
fn start_without_room_for_a_snapshot() -> Node {
    let (test, mut node) = create_node();
    node.settings.min_free_bytes = 10 * SEGMENT;
    node.start();
    for sender in 0..60 {
        let outputs = Vec::from_iter((0..20).map(|index| (1000 + 20 * sender + index, 1)));
        let record = test.certify_batch(&[test.sign_transfer(sender, 0, &outputs)]);
        node.send_request(Role::Gateway, Request::Apply(vec![record.encode()]));
    }
    node.data.set_capacity(Some(node.data.get_used_bytes() + 3 * BLOCK));
    node
}

#[test]
#[should_panic(expected = "known issue: a snapshot that does not fit releases no log")]
fn known_issue_log_stays_while_its_snapshot_exceeds_the_free_space() {
    let is_full = run_maintenance(&mut start_without_room_for_a_snapshot());
    assert!(!is_full, "known issue: a snapshot that does not fit releases no log");
}

#[test]
fn snapshot_that_does_not_fit_is_repeated_only_with_more_space() {
    let mut node = start_without_room_for_a_snapshot();
    assert!(run_maintenance(&mut node));
    let expected = node.data.save_image();
    assert!(run_maintenance(&mut node) && node.data.save_image() == expected);

    node.data.set_capacity(Some(node.data.get_used_bytes() + 8 * SEGMENT));
    assert!(!run_maintenance(&mut node));
}

#[test]
fn start_on_a_full_archive_disk_leaves_no_tiny_segments() {
    let (test, mut node) = create_node();
    node.start();
    node.archive.set_capacity(Some(node.archive.get_used_bytes()));
    node.stop();
    node.start();
    node.archive.set_capacity(None);
    assert!((0..50).all(|sender| apply_payment(&test, &mut node, sender)));

    assert_eq!(node.archive.list_files().unwrap().len(), 3);
}

#[test]
fn disk_is_full_while_an_archive_entry_cannot_be_written() {
    let (test, mut node) = create_node();
    // As with a quota, the free space does not show that writes fail.
    node.settings.min_free_bytes = 0;
    node.start();
    node.archive.set_capacity(Some(node.archive.get_used_bytes()));
    assert!(apply_payment(&test, &mut node, 0));
    assert!(!apply_payment(&test, &mut node, 1));

    node.archive.set_capacity(None);
    assert!(!run_maintenance(&mut node));
    assert!(apply_payment(&test, &mut node, 1));
}
