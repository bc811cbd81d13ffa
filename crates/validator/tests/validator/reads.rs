//! Reads, which jobs evaluate while the state machine continues.

use quorumpay_protocol::{
    AccountState, Amount, Batch, Incarnation, Sequence, Signed, ValidatorIndex,
    message::{Envelope, ReadRequest, Rejection, Request, Response},
    testing::TestNetwork,
};
use quorumpay_validator::{Action, Commit, Completion, Effect, Event, RequestSource, Role};

use crate::support::{BALANCE, Cluster};

/// Drives validator 0, and leaves the order of its jobs and commits to the test.
struct ManualHost {
    cluster: Cluster,
    next_id: u64,
    completions: Vec<Completion>,
    commit: Option<Commit>,
    read_replies: Vec<Response>,
}

impl ManualHost {
    fn start() -> Self {
        let cluster = Cluster::start(4, 2);
        Self {
            cluster,
            next_id: 0,
            completions: Vec::new(),
            commit: None,
            read_replies: Vec::new(),
        }
    }

    fn submit_request(&mut self, body: Request) {
        self.next_id += 1;
        let source = RequestSource::new(self.next_id, Role::Gateway);
        self.cluster.nodes[0].submit_request(source, Envelope { id: self.next_id, body });
        self.run_steps();
    }

    /// Returns the result of the read's job, which the validator has yet to get.
    fn evaluate_read(&mut self, account: usize) -> Completion {
        self.submit_request(Request::ReadAccounts(vec![TestNetwork::derive_address(account)]));
        self.completions.pop().expect("a job evaluates the read")
    }

    fn apply_transfer(&mut self, sender: usize, recipient: usize) {
        let test = &self.cluster.test;
        let record = test.certify_batch(&[test.sign_transfer(sender, 0, &[(recipient, 1)])]);
        self.submit_request(Request::Apply(vec![record.encode()]));
        while let Some(completion) = self.completions.pop() {
            self.deliver_event(Event::Completed(completion));
        }
    }

    fn announce_incarnation(&mut self, signer: u8) {
        let test = &self.cluster.test;
        let (committee, key) =
            (test.network.get_committee(), &test.validator_keys[usize::from(signer)]);
        let announcement =
            Signed::sign(committee, ValidatorIndex(signer), key, &(), Incarnation(9));
        self.submit_request(Request::Announce(vec![announcement]));
    }

    fn deliver_event(&mut self, event: Event) {
        let node = &mut self.cluster.nodes[0];
        let now = node.get_time();
        node.get_components().validator.handle_event(now, event);
        self.run_steps();
    }

    fn finish_commit(&mut self) {
        let commit = self.commit.take().expect("a commit is running");
        let committed = self.cluster.nodes[0].get_components().store.commit(commit).unwrap();
        for action in committed.actions {
            if let Action::Reply(reply) = action
                && let body @ Response::Accounts(_) = reply.response.body
            {
                self.read_replies.push(body);
            }
        }
        self.deliver_event(Event::Committed);
    }

    fn finish_all_commits(&mut self) {
        while self.commit.is_some() {
            self.finish_commit();
        }
    }

    fn run_steps(&mut self) {
        let node = &mut self.cluster.nodes[0];
        let now = node.get_time() + std::time::Duration::from_millis(20);
        node.advance_clock_to(now);
        let validator = &mut node.get_components().validator;
        while validator.run_step(now) {}
        while let Some(effect) = validator.poll_effect(now) {
            match effect {
                // Only replies to reads can leave outside a commit.
                Effect::Action(Action::Reply(reply)) => self.read_replies.push(reply.response.body),
                Effect::Action(Action::Job(job)) => self.completions.push(job.run()),
                Effect::Commit(commit) => self.commit = Some(commit),
            }
        }
    }
}

fn build_reply(balance: u64, sequence: u64, credit_count: u64) -> Response {
    let (balance, next_sequence) = (Amount(balance), Sequence(sequence));
    Response::Accounts(vec![AccountState { balance, next_sequence, credit_count }])
}

#[test]
fn reply_waits_for_the_commit_of_what_it_has_read_and_for_no_later_one() {
    let mut host = ManualHost::start();
    host.apply_transfer(0, 7);
    let completion = host.evaluate_read(7);
    host.deliver_event(Event::Completed(completion));
    host.apply_transfer(1, 7);
    assert_eq!(host.read_replies, []);
    host.finish_commit();
    assert!(host.commit.is_some());
    assert_eq!(host.read_replies, [build_reply(1, 0, 1)]);
}

#[test]
fn overtaken_read_reports_no_lower_sequence() {
    let mut host = ManualHost::start();
    let [overtaken, unaffected] = [0, 1].map(|account| host.evaluate_read(account));
    host.apply_transfer(0, 1);
    // The later jobs end several generations of recorded sequences.
    for account in [0, 5, 5, 5] {
        let completion = host.evaluate_read(account);
        host.deliver_event(Event::Completed(completion));
    }
    host.deliver_event(Event::Completed(overtaken));
    host.deliver_event(Event::Completed(unaffected));
    host.finish_all_commits();
    let debited = build_reply(BALANCE - 1, 1, 0);
    assert_eq!(host.read_replies[0], debited);
    assert_eq!(host.read_replies[4..], [debited, build_reply(BALANCE, 0, 0)]);
}

#[test]
fn read_is_repeated_after_a_change_of_the_view() {
    let mut host = ManualHost::start();
    let completion = host.evaluate_read(1);
    host.apply_transfer(0, 1);
    host.announce_incarnation(2);
    host.deliver_event(Event::Completed(completion));
    host.finish_all_commits();
    assert_eq!(host.read_replies, [build_reply(BALANCE + 1, 0, 1)]);
}

#[test]
fn reply_leaves_with_the_commit_that_it_waits_for_unless_an_earlier_one_runs() {
    let mut host = ManualHost::start();
    let [first, second] = [0, 1].map(|account| host.evaluate_read(account));
    let test = &host.cluster.test;
    let batch = Batch { transfers: vec![test.sign_transfer(0, 0, &[(1, 1)])] };
    host.submit_request(Request::Vote(batch.into()));
    let node = &mut host.cluster.nodes[0];
    let (now, vote) = (node.get_time(), host.completions.pop().unwrap());
    node.get_components().validator.handle_event(now, Event::Completed(vote));
    host.deliver_event(Event::Completed(first));
    host.deliver_event(Event::Completed(second));

    let commit = host.commit.take().unwrap();
    let committed = host.cluster.nodes[0].get_components().store.commit(commit).unwrap();
    assert_eq!((committed.actions.len(), host.read_replies.len()), (2, 0));
    host.deliver_event(Event::Committed);
    assert_eq!(host.read_replies, [build_reply(BALANCE, 0, 0)]);
}

#[test]
fn read_is_rejected_if_a_recovery_starts_during_its_job() {
    let mut host = ManualHost::start();
    let completion = host.evaluate_read(1);
    host.announce_incarnation(0);
    host.deliver_event(Event::Completed(completion));
    host.finish_all_commits();
    assert_eq!(host.read_replies, [Response::Rejected(Rejection::NotActive)]);
}

#[test]
fn signed_read_of_several_accounts_needs_no_job() {
    let mut host = ManualHost::start();
    let addresses = [0, 1].map(TestNetwork::derive_address).into();
    host.submit_request(Request::Read(ReadRequest { nonce: [0; 16], addresses }));
    assert!(host.completions.is_empty());
    assert!(matches!(host.read_replies[..], [Response::Read(_)]));
}
