//! Delay creates no work, housekeeping starves nothing, and only a long absence stops votes.

use std::time::Duration;

use quorumpay_protocol::{
    BatchCertificate, LockPosition, SignedTransfer,
    message::{ApplyResult, Envelope, Request, Response},
};
use quorumpay_testkit::Node;
use quorumpay_validator::{
    Action, ClientId, Effect, Event, MAX_RECENT_LOCK_AGE, RequestSource, Role, RoutedResponse,
    Validator, ValidatorComponents,
};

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
    while let Some(Effect::Action(Action::Job(verification))) = validator.poll_effect(start) {
        validator.handle_event(start, Event::Completed(verification.run()));
    }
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
        let response = node.send_request(Role::Gateway, Request::ReadAccounts(Vec::new()));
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

#[test]
fn records_of_a_gateway_are_verified_after_their_admission_and_delay_only_its_own_batches() {
    let mut cluster = Cluster::start(4, 3);
    let transfers = cluster.sign_transfers(0..3);
    let apply = Request::Apply(vec![cluster.test.certify_batch(&transfers[..1]).encode()]);
    let [own_vote, other_vote] =
        [1, 2].map(|index| build_vote_request(vec![transfers[index].clone()]));
    let (now, node) = (cluster.now, cluster.get_node(0));
    node.submit_request(RequestSource::new(1, Role::Gateway), Envelope { id: 0, body: apply });
    let Some(Effect::Action(Action::Job(verification))) =
        node.get_components().validator.poll_effect(now)
    else {
        panic!("expected a job that verifies the record")
    };
    assert_eq!(verification.get_gateway(), Some(ClientId::Gateway(1)));
    for (id, body) in [(1, own_vote), (2, other_vote)] {
        node.submit_request(RequestSource::new(id, Role::Gateway), Envelope { id, body });
    }
    let list_ids = |replies: Vec<RoutedResponse>| {
        Vec::from_iter(replies.iter().map(|reply| reply.response.id))
    };
    assert_eq!(list_ids(node.poll_replies()), [2]);
    node.get_components().validator.handle_event(now, Event::Completed(verification.run()));
    assert_eq!(list_ids(node.poll_replies()), [0, 1]);
}

#[test]
fn only_an_old_unanswered_batch_of_a_listed_gateway_is_a_vote_backlog() {
    for (role, expected) in [(Role::Gateway, true), (Role::Public, false)] {
        let mut cluster = Cluster::start(4, 1);
        let body = build_vote_request(cluster.sign_transfers(0..1));
        let node = cluster.get_node(0);
        node.submit_request(RequestSource::new(1, role), Envelope { id: 0, body });
        let now = node.get_time();
        let has_backlog =
            |validator: &Validator, delay| validator.get_load(now + delay).has_vote_backlog;
        assert!(!has_backlog(&node.get_components().validator, SECOND / 100));
        assert_eq!(has_backlog(&node.get_components().validator, SECOND / 10), expected);
        node.wait_for_replies();
        assert!(!has_backlog(&node.get_components().validator, SECOND));
    }
}

#[test]
fn next_commit_starts_after_a_logged_one_and_its_vote_waits_for_its_own_watermark() {
    let mut cluster = Cluster::start(4, 3);
    let (transfers, now) = (cluster.sign_transfers(0..3), cluster.now);
    let node = cluster.get_node(0);
    node.poll_replies();
    let submit_vote = |node: &mut Node, id: u64| {
        let body = build_vote_request(vec![transfers[id as usize].clone()]);
        node.submit_request(RequestSource::new(1, Role::Gateway), Envelope { id, body });
    };
    let poll_commit = |validator: &mut Validator| loop {
        match validator.poll_effect(now) {
            Some(Effect::Commit(commit)) => return Some(commit),
            Some(Effect::Action(Action::Job(job))) => {
                validator.handle_event(now, Event::Completed(job.run()))
            }
            Some(Effect::Action(Action::Reply(reply))) => panic!("{:?} left early", reply.response),
            None if validator.run_step(now) => {}
            None => return None,
        }
    };
    submit_vote(node, 0);
    let mut commit = poll_commit(&mut node.get_components().validator).unwrap();
    for id in 0..2 {
        submit_vote(node, id + 1);
        let ValidatorComponents { validator, store, .. } = node.get_components();
        let logged = store.write_frame(commit, |_| false).unwrap();
        assert!(poll_commit(validator).is_none());
        validator.handle_event(now, Event::Logged);
        commit = poll_commit(validator).unwrap();
        let actions = store.finish_commit(logged, |_| false).unwrap().actions;
        assert!(matches!(&actions[..], [Action::Reply(reply)] if reply.response.id == id));
        validator.handle_event(now, Event::Committed);
    }
}
