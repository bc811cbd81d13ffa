//! What every component borrows: the time, the ledger, the signer, and the ways to answer a request.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use quorumpay_ledger::Ledger;
use quorumpay_protocol::message::{Envelope, Rejection, Response};
use rand_chacha::ChaCha20Rng;

use super::{
    admission::{Admission, AdmissionPermit, RequestCost},
    client::{ConnectionId, RequestSource},
    durable::{CommitToken, ImmediateResponse},
    effect::{Action, RoutedResponse},
    group_commit::GroupCommit,
    job::Job,
    signer::Signer,
    stage_times::StageTimes,
};

pub(crate) struct Context {
    /// The time of the call in progress.
    pub now: Duration,
    /// The system clock, if the caller reports it apart from the monotonic `now`.
    pub unix_time: Option<Duration>,
    pub ledger: Ledger,
    pub signer: Arc<Signer>,
    pub rng: ChaCha20Rng,
    pub outbox: Outbox,
}

impl Context {
    /// Makes the next commit start a snapshot, unless one is running.
    pub fn request_snapshot(&mut self) {
        self.outbox.group_commit.expedite_snapshot();
        self.ledger.record_network_id();
    }

    /// Returns the time with which expiry times are compared.
    pub fn get_unix_time(&self) -> Duration {
        self.unix_time.unwrap_or(self.now)
    }
}

/// Admits requests, and releases each one's permit with its reply.
pub(crate) struct Outbox {
    pub admission: Admission,
    pub group_commit: GroupCommit,
    pub stage_times: StageTimes,
    ready_actions: VecDeque<Action>,
}

impl Outbox {
    pub fn new(group_commit: GroupCommit) -> Self {
        Self {
            admission: Admission::default(),
            group_commit,
            stage_times: StageTimes::default(),
            ready_actions: VecDeque::new(),
        }
    }

    /// Returns a permit for the request, or rejects it.
    pub fn admit_request(
        &mut self,
        now: Duration,
        source: RequestSource,
        id: u64,
        cost: RequestCost,
    ) -> Option<AdmissionPermit> {
        let result = self.admission.acquire_permit(now, source, id, cost);
        if let Err(rejection) = result {
            self.ready_actions.push_back(build_reply(
                source.connection,
                id,
                Response::Rejected(rejection),
            ));
        }
        result.ok()
    }

    /// Answers a request once everything that the ledger holds now is durable.
    pub fn queue_reply_after_commit(&mut self, permit: AdmissionPermit, body: Response) {
        let cost = permit.cost;
        let reply = self.finish_request(permit, body);
        self.group_commit.withhold_action(reply, cost);
    }

    pub fn send_reply_immediately(&mut self, permit: AdmissionPermit, body: ImmediateResponse) {
        let reply = self.finish_request(permit, body.into());
        self.ready_actions.push_back(reply);
    }

    /// Answers a request with state from before the barrier that `_token` has passed.
    pub fn send_committed_reply(
        &mut self,
        permit: AdmissionPermit,
        _token: &CommitToken,
        body: Response,
    ) {
        let reply = self.finish_request(permit, body);
        self.ready_actions.push_back(reply);
    }

    pub fn reject_request(&mut self, now: Duration, permit: AdmissionPermit, rejection: Rejection) {
        if rejection == Rejection::InvalidSignature {
            self.admission.penalize_connection(now, permit.connection);
        }
        self.send_reply_immediately(permit, ImmediateResponse::Rejected(rejection));
    }

    pub fn start_job(&mut self, job: Job) {
        self.ready_actions.push_back(Action::Job(job));
    }

    /// Runs `job` once everything that the ledger holds now is durable.
    pub fn queue_job_after_commit(&mut self, job: Job) {
        self.group_commit.withhold_action(Action::Job(job), 0);
    }

    pub fn pop_action(&mut self) -> Option<Action> {
        self.ready_actions.pop_front()
    }

    /// Returns whether every admitted request's reply has left.
    pub fn is_idle(&self) -> bool {
        self.admission.is_empty() && self.ready_actions.is_empty() && self.group_commit.is_idle()
    }

    fn finish_request(&mut self, permit: AdmissionPermit, body: Response) -> Action {
        let reply = build_reply(permit.connection, permit.request_id, body);
        self.admission.release_permit(permit);
        reply
    }
}

fn build_reply(connection: ConnectionId, id: u64, body: Response) -> Action {
    Action::Reply(RoutedResponse { connection, response: Envelope { id, body } })
}
