//! Delay creates no work, housekeeping starves nothing, and only a long absence stops votes.

use std::time::Duration;

use quorumpay_protocol::{
    BatchCertificate, LockPosition, SignedTransfer,
    message::{ApplyResult, Envelope, Request, Response},
};
use quorumpay_validator::{MAX_RECENT_LOCK_AGE, RequestSource, Role};

use crate::support::{Cluster, build_vote_request, capture_metrics};

const SECOND: Duration = Duration::from_secs(1);

#[track_caller]
fn certify_cached_batch(cluster: &mut Cluster, transfers: &[SignedTransfer]) {
    let hashed = cluster.test.certify_batch(transfers).verify(&cluster.test.network).unwrap();
    let (batch_id, votes) = (hashed.tree.get_batch_id(), hashed.record.votes.clone());
    let request = Request::Certify(BatchCertificate { batch_id, votes });
    let response = cluster.get_node(0).send_request(Role::Gateway, request);
    assert_eq!(response, Response::Applied(vec![ApplyResult::Applied(hashed.compute_id())]));
}

#[test]
fn lock_is_listed_only_after_its_age_and_a_late_certificate_still_finds_its_batch() {
    let mut cluster = Cluster::start(4, 1);
    let transfers = cluster.sign_transfers(0..1);
    cluster.lock_transfers(0..1, &transfers);
    for (delay, expected_count) in [(MAX_RECENT_LOCK_AGE - SECOND / 2, 0), (SECOND, 1)] {
        cluster.now += delay;
        let node = cluster.get_node(0);
        node.poll_replies();
        let response = node.send_request(
            Role::Relay,
            Request::ListLocks { cursor: LockPosition::ZERO, includes_proven: false },
        );
        assert!(matches!(response, Response::Locks { slots, .. } if slots.len() == expected_count));
    }
    cluster.now += Duration::from_mins(10);
    certify_cached_batch(&mut cluster, &transfers);
}

#[test]
fn slow_state_machine_shares_its_steps_between_a_lock_backlog_and_a_gateway() {
    const LOCK_COUNT: usize = 4096;
    const BATCH_LENGTH: usize = 512;
    let mut cluster = Cluster::start(4, 2 * LOCK_COUNT);
    let transfers = cluster.sign_transfers(0..2 * LOCK_COUNT);
    let (locked, certified) = transfers.split_at(LOCK_COUNT);
    cluster.lock_transfers(0..1, locked);
    cluster.now += MAX_RECENT_LOCK_AGE;
    for (id, batch) in (0..).zip(certified.chunks(BATCH_LENGTH)) {
        let body = Request::Apply(vec![cluster.test.certify_batch(batch).encode()]);
        cluster
            .get_node(0)
            .submit_request(RequestSource::new(1, Role::Gateway), Envelope { id, body });
    }
    let start = cluster.now;
    let validator = &mut cluster.nodes[0].get_components().validator;
    // Each step takes so long that housekeeping is always due.
    for step in 0..9 {
        assert!(validator.run_step(start + step * SECOND));
    }
    let status = validator.get_status();
    assert!(status.applied_count >= 7 * BATCH_LENGTH as u64, "{status:?}");
    let archived_count = validator.get_ledger().get_log().get_changes().locks.len();
    assert!((1..=1024).contains(&archived_count), "{archived_count} locks were archived");
}

#[test]
fn old_records_stop_no_vote_and_single_certificates_only_from_the_own_relay_and_after_an_absence() {
    const ACCOUNT_COUNT: usize = 4096;
    let cases = [(Role::Relay, 120, true), (Role::Relay, 3, false), (Role::Gateway, 120, false)];
    for (supplier, silent_seconds, expects_refusal) in cases {
        let mut cluster = Cluster::start(4, ACCOUNT_COUNT);
        let records = Vec::from_iter((0..4).map(|sequence| {
            let sign_transfer = |sender| cluster.test.sign_transfer(sender, sequence, &[(0, 1)]);
            cluster
                .test
                .certify_batch(&Vec::from_iter((0..ACCOUNT_COUNT).map(sign_transfer)))
                .encode()
        }));
        let vote = build_vote_request(vec![cluster.test.sign_transfer(0, 4, &[(0, 1)])]);
        let transfer = cluster.test.sign_transfer(1, 4, &[(0, 1)]);
        let single_record = cluster.test.certify_beside_refusal(&transfer).to_record().unwrap();
        let apply = Request::Apply(vec![single_record.encode()]);
        let node = cluster.get_node(0);
        for seconds in [5; 12].into_iter().chain([silent_seconds]) {
            node.advance_clock_to(node.get_time() + seconds * SECOND);
            node.send_request(Role::Relay, Request::GetStatus);
            node.send_request(Role::Delegate, Request::GetStatus);
        }
        node.send_request(supplier, Request::Apply(records));

        assert_eq!(node.get_status().is_catching_up, expects_refusal);
        let response = node.send_request(Role::Gateway, vote.clone());
        assert!(
            matches!(&response, Response::Vote(reply) if reply.reasons.is_empty()),
            "{response:?}"
        );
        let response = node.send_request(Role::Gateway, Request::ReadUnsigned(Vec::new()));
        assert_eq!(response, Response::Accounts(Vec::new()));
        let response = node.send_request(Role::Gateway, apply.clone());
        assert_eq!(response == Response::Applied(vec![ApplyResult::Declined]), expects_refusal);
        node.advance_clock_to(node.get_time() + SECOND);
        assert!(matches!(node.send_request(Role::Gateway, vote), Response::Vote(_)));
        assert!(!node.get_status().is_catching_up);
        node.send_request(Role::Gateway, apply);
        assert_eq!(node.get_status().applied_count, 4 * ACCOUNT_COUNT as u64 + 1);
    }
}

#[test]
fn each_stage_of_a_gateways_batch_and_certificate_is_recorded_once() {
    let mut cluster = Cluster::start(4, 2);
    let transfers = cluster.sign_transfers(0..2);
    let metrics = capture_metrics(|| {
        cluster.lock_transfers(0..1, &transfers[..1]);
        certify_cached_batch(&mut cluster, &transfers[..1]);
        cluster.get_node(0).send_request(Role::Public, build_vote_request(transfers[1..].into()));
    });
    let counts = Vec::from_iter(
        metrics.lines().filter(|line| line.starts_with("quorumpay_validator_stage_seconds_count")),
    );
    assert!(counts.len() == 5 && counts.iter().all(|line| line.ends_with(" 1")), "{counts:?}");
}
