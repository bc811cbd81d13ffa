//! Jobs that a worker runs while the state machine moves on.

use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, Incarnation, ValidatorIndex,
    message::{Envelope, Rejection, Request, Response},
};
use quorumpay_validator::{Action, Effect, Event, RequestSource, Role, ValidatorComponents};

use crate::support::{Cluster, build_vote_request};

const CLIENT: RequestSource = RequestSource::new(1, Role::Delegate);

/// Runs `request` at validator 1 up to its commit, and `intervening` before the job after that commit
/// completes. Returns the response to `request`.
fn delay_signing_job(cluster: &mut Cluster, request: Request, intervening: Request) -> Response {
    cluster.advance_time();
    let is_report = matches!(request, Request::Report { .. });
    let (now, node) = (cluster.now, cluster.get_node(1));
    node.submit_request(CLIENT, Envelope { id: 0, body: request });
    let ValidatorComponents { validator, store, .. } = node.get_components();
    let mut is_committed = false;
    let job = loop {
        match validator.poll_effect(now) {
            Some(Effect::Commit(commit)) => {
                let mut actions = store.commit(commit).unwrap().actions;
                validator.handle_event(now, Event::Committed);
                is_committed = true;
                if let Some(Action::Job(job)) = actions.pop() {
                    break job;
                }
            }
            Some(Effect::Action(Action::Job(job))) if is_committed && is_report => break job,
            Some(Effect::Action(Action::Job(job))) => {
                validator.handle_event(now, Event::Completed(job.run()));
            }
            Some(Effect::Action(Action::Reply(reply))) => {
                panic!("{:?} left before the commit", reply.response)
            }
            None => assert!(validator.run_step(now), "no job follows a commit"),
        }
    };
    node.submit_request(CLIENT, Envelope { id: 1, body: intervening });
    node.poll_replies();
    node.get_components().validator.handle_event(now, Event::Completed(job.run()));
    let mut replies = node.poll_replies().into_iter();
    replies.find(|reply| reply.response.id == 0).unwrap().response.body
}

fn build_announcement(cluster: &Cluster, signer: usize) -> Request {
    Request::Announce(vec![cluster.forge_statement(signer, &(), Incarnation(1))])
}

#[test]
fn vote_is_signed_again_after_its_view_changes_and_its_lock_stays() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    let request = build_vote_request(vec![a.clone()]);
    let response = delay_signing_job(&mut cluster, request.clone(), Request::GetStatus);
    assert!(matches!(response, Response::Vote(_)), "{response:?}");

    let announcement = build_announcement(&cluster, 0);
    let response = delay_signing_job(&mut cluster, request, announcement);
    let Response::Vote(reply) = response else { panic!("expected a vote, got {response:?}") };
    assert_eq!(reply.vote.body.view.get_incarnation(ValidatorIndex(0)), Incarnation(1));
    assert_eq!(reply.announcements.len(), 1);
    assert!(reply.vote.verify(cluster.test.network.get_committee(), &cluster.compute_batch_id(&a)));
    assert_eq!(cluster.request_vote(1, &b), None);
}

#[test]
fn vote_is_withheld_after_its_signer_starts_to_recover() {
    let mut cluster = Cluster::start(4, 1);
    let request = build_vote_request(vec![cluster.sign_transfer(0, 1)]);
    let own_announcement = build_announcement(&cluster, 1);

    let response = delay_signing_job(&mut cluster, request, own_announcement);
    assert_eq!(response, Response::Rejected(Rejection::NotActive));
}

#[test]
fn report_is_withheld_after_its_signer_starts_to_recover() {
    let mut cluster = Cluster::start(4, 1);
    cluster.wipe_and_announce(0, &[1]);
    let (challenge, announcements) = cluster.get_challenge(0);
    let request =
        Request::Report { challenge, announcements, start: 0, checkpoint: CheckpointRank::ZERO };
    let own_announcement = build_announcement(&cluster, 1);

    let response = delay_signing_job(&mut cluster, request, own_announcement);
    assert_eq!(response, Response::Rejected(Rejection::NotActive));
}

/// A checkpoint may be installed in between, and the list could not name it.
#[test]
fn delayed_list_has_no_record_from_after_its_request() {
    let mut cluster = Cluster::start(4, 1);
    let record = cluster.test.certify_batch(&[cluster.sign_transfer(0, 1)]);
    let (now, node) = (cluster.now, cluster.get_node(1));
    let body = Request::ListRecords {
        start: ArchivePosition::ZERO,
        limit: 9,
        checkpoint: CheckpointRank::ZERO,
    };
    node.submit_request(CLIENT, Envelope { id: 0, body });
    let validator = &mut node.get_components().validator;
    let job = loop {
        match validator.poll_effect(now) {
            Some(Effect::Action(Action::Job(job))) => break job,
            effect => assert!(effect.is_none() && validator.run_step(now), "expected only a job"),
        }
    };
    node.send_request(Role::Gateway, Request::Apply(vec![record.encode()]));
    assert_eq!(node.get_status().applied_count, 1);
    node.get_components().validator.handle_event(now, Event::Completed(job.run()));
    let response = node.wait_for_replies().remove(0).response.body;
    let Response::RecordIds(list) = response else { panic!("expected a list, got {response:?}") };
    assert_eq!((list.ids.len(), list.archive_end), (0, ArchivePosition::ZERO));
}

#[test]
fn validator_asks_for_hints_only_while_its_verifications_are_slow() {
    let mut cluster = Cluster::start(4, 1);
    let body = build_vote_request(vec![cluster.sign_transfer(0, 1)]);
    let node = cluster.get_node(1);
    let request_demand = |node: &mut quorumpay_testkit::Node| {
        node.advance_clock_to(node.get_time() + std::time::Duration::from_secs(1));
        node.send_request(Role::Gateway, Request::GetHintDemand)
    };
    assert_eq!(request_demand(node), Response::HintDemand { needs_hints: false });

    node.submit_request(RequestSource::new(1, Role::Gateway), Envelope { id: 0, body });
    let now = node.get_time();
    let validator = &mut node.get_components().validator;
    let job = loop {
        match validator.poll_effect(now) {
            Some(Effect::Action(Action::Job(job))) => break job,
            effect => assert!(effect.is_none() && validator.run_step(now), "expected only a job"),
        }
    };
    assert_eq!(request_demand(node), Response::HintDemand { needs_hints: true });
    let now = node.get_time();
    node.get_components().validator.handle_event(now, Event::Completed(job.run()));
    node.wait_for_replies();
    assert_eq!(request_demand(node), Response::HintDemand { needs_hints: false });
}

#[test]
fn batch_is_verified_while_reads_keep_the_queue_busy() {
    let mut cluster = Cluster::start(4, 1);
    let body = build_vote_request(vec![cluster.sign_transfer(0, 1)]);
    let (node, gateway) = (cluster.get_node(1), RequestSource::new(1, Role::Gateway));
    node.submit_request(gateway, Envelope { id: 0, body });
    for id in 1..=500 {
        node.submit_request(gateway, Envelope { id, body: Request::ReadAccounts(Vec::new()) });
    }
    let start_time = node.get_time();
    let ValidatorComponents { validator, store, .. } = node.get_components();
    let mut has_vote = false;
    // Each step takes 1 ms, so the reads outlast the loop.
    for step in 0..200 {
        let now = start_time + std::time::Duration::from_millis(step);
        assert!(validator.run_step(now), "the reads have ended at step {step}");
        while let Some(effect) = validator.poll_effect(now) {
            let actions = match effect {
                Effect::Action(action) => vec![action],
                Effect::Commit(commit) => {
                    let actions = store.commit(commit).unwrap().actions;
                    validator.handle_event(now, Event::Committed);
                    actions
                }
            };
            for action in actions {
                match action {
                    Action::Job(job) => validator.handle_event(now, Event::Completed(job.run())),
                    Action::Reply(reply) => {
                        has_vote |= matches!(reply.response.body, Response::Vote(_))
                    }
                }
            }
        }
    }
    assert!(has_vote, "the batch has no vote after 200 steps");
}
