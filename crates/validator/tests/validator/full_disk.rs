//! The space that a validator's files take, and how it regains space on a full disk.

use std::time::Duration;

use quorumpay_protocol::{
    ArchivePosition,
    message::{Envelope, Rejection, Request, Response},
    testing::TestNetwork,
};
use quorumpay_storage::{BLOCK_SIZE, Disk};
use quorumpay_testkit::{Node, RequestSource, Role};
use quorumpay_validator::{Action, Effect, Event, IncomingRequest, Validator, ValidatorComponents};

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

fn open_accounts(test: &TestNetwork, node: &mut Node, sender: usize) {
    let outputs = Vec::from_iter((0..20).map(|index| (1000 + 20 * sender + index, 1)));
    let record = test.certify_batch(&[test.sign_transfer(sender, 0, &outputs)]);
    node.send_request(Role::Gateway, Request::Apply(vec![record.encode()]));
}

#[test]
fn snapshot_that_exceeds_the_reserve_starts_before_the_log_takes_its_space() {
    let (test, mut node) = create_node();
    node.data.set_capacity(Some(30 * SEGMENT));
    node.start();
    (0..60).for_each(|sender| open_accounts(&test, &mut node, sender));
    assert!((60..SENDER_COUNT).all(|sender| apply_payment(&test, &mut node, sender)));
}

#[test]
fn prepared_segments_make_room_for_the_snapshot_on_a_full_disk() {
    let (test, mut node) = create_node();
    (node.settings.log.prepared_segment_count, node.settings.min_free_bytes) = (7, 10 * SEGMENT);
    node.start();
    (0..60).for_each(|sender| open_accounts(&test, &mut node, sender));
    run_maintenance(&mut node);
    node.data.set_capacity(Some(node.data.get_used_bytes()));
    assert!(!run_maintenance(&mut node));
    assert!((60..80).all(|sender| apply_payment(&test, &mut node, sender)));
    node.restart();
    assert_eq!(node.get_status().applied_count, 80);
}

/// Returns a validator whose disk has filled before it could prepare segments, without room for its snapshot.
fn start_without_room_for_a_snapshot() -> Node {
    let (test, mut node) = create_node();
    node.settings.min_free_bytes = 10 * SEGMENT;
    node.start();
    (0..60).for_each(|sender| open_accounts(&test, &mut node, sender));
    node.data.set_capacity(Some(node.data.get_used_bytes() + 3 * BLOCK));
    node
}

#[test]
fn log_is_released_after_other_files_have_taken_all_free_space() {
    for min_free_bytes in [SEGMENT, 10 * SEGMENT] {
        let (test, mut node) = create_node();
        node.settings.min_free_bytes = min_free_bytes;
        node.start();
        (0..60).for_each(|sender| open_accounts(&test, &mut node, sender));
        run_maintenance(&mut node);
        node.data.set_capacity(Some(node.data.get_used_bytes()));
        assert!(!run_maintenance(&mut node), "min_free_bytes {min_free_bytes}");
        assert!((60..SENDER_COUNT).all(|sender| apply_payment(&test, &mut node, sender)));
    }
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

#[test]
fn commit_waits_for_space_while_archives_are_served_and_other_requests_are_rejected() {
    let (test, mut node) = create_node();
    (node.settings.log.prepared_segment_count, node.settings.min_free_bytes) = (0, 0);
    node.start();
    assert!(apply_payment(&test, &mut node, 0));
    let (data, now) = (node.data.clone(), node.get_time() + Duration::from_secs(1));
    data.set_capacity(Some(data.get_used_bytes()));
    // Returns the request's reply or its commit.
    let run_request = |validator: &mut Validator, body| {
        let (client, envelope) = (RequestSource::new(0, Role::Gateway), Envelope { id: 0, body });
        let request = IncomingRequest::new(client, envelope, 0);
        validator.handle_event(now, Event::Request(request));
        loop {
            match validator.poll_effect(now) {
                Some(Effect::Action(Action::Job(job))) => {
                    validator.handle_event(now, Event::Completed(job.run()))
                }
                Some(Effect::Action(Action::Reply(reply))) => return Ok(reply.response.body),
                Some(Effect::Commit(commit)) => return Err(Box::new(commit)),
                None => assert!(validator.run_step(now), "the request has no reply"),
            }
        }
    };
    let ValidatorComponents { validator, store, .. } = node.get_components();
    let record = test.certify_batch(&[test.sign_transfer(1, 0, &[(0, 1)])]);
    let commit = run_request(validator, Request::Apply(vec![record.encode()])).unwrap_err();
    let mut responses = Vec::new();
    let logged = store.write_frame(*commit, |_| {
        validator.handle_event(now, Event::CommitBlocked);
        for request in [Request::GetStatus, Request::FetchRecords(vec![ArchivePosition(0)])] {
            responses.extend(run_request(validator, request));
        }
        data.set_capacity(None);
        true
    });
    assert!(
        matches!(&responses[..], [Response::Rejected(Rejection::DiskFull), Response::Records(records)] if records.len() == 1),
        "{responses:?}"
    );
    assert_eq!(store.finish_commit(logged.unwrap(), |_| false).unwrap().actions.len(), 1);
    validator.handle_event(now, Event::Committed);

    node.advance_clock_to(now);
    assert!(apply_payment(&test, &mut node, 2));
    node.restart();
    assert_eq!(node.get_status().applied_count, 3);
}
