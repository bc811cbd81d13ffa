//! Group commit: collects replies, and decides when they and the ledger's changes go to the log.
//!
//! One commit is in flight at a time. A listed gateway's vote starts the next as soon as no other
//! batch is queued. Everything else rides along with such a commit if one comes soon, because a sync
//! of its own would delay the next vote.

use std::{collections::VecDeque, mem, time::Duration};

use quorumpay_protocol::message::{Envelope, Rejection, Response};
use quorumpay_storage::Uncommitted;
use rand::Rng;

use super::{
    Class, Commit, ConnectionId, Effect, Job, Output, Reply, Settings, Validator, admission::Ticket,
};

/// The longest time from one sync to the next while anything waits.
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(10);
/// How long a vote waits to share its commit with batches that have arrived: about one commit.
const MAX_VOTE_DELAY: Duration = Duration::from_millis(1);
/// No new work starts while this much waits for a slow disk, so the admission budgets fill up.
const MAX_BACKLOG_BYTES: usize = 32 << 20;

/// Returns log bytes by which the next snapshot comes early, so that validators do not all write
/// theirs at the same time.
pub(super) fn draw_head_start(settings: &Settings, rng: &mut impl Rng) -> u64 {
    rng.random_range(0..=settings.snapshot_interval_bytes / 4)
}

pub(super) struct Outbox {
    immediate: VecDeque<Output>,
    withheld: Uncommitted<Vec<Output>>,
    /// The admission cost of the withheld replies.
    withheld_cost: usize,
    /// When the oldest withheld vote for a listed gateway was signed.
    first_vote_time: Option<Duration>,
    is_commit_running: bool,
    finished_commit_count: u64,
    last_sync: Option<Duration>,
    /// Log bytes since the start of the last snapshot.
    log_bytes: u64,
    pub is_snapshot_running: bool,
}

impl Outbox {
    pub fn new(log_bytes: u64) -> Self {
        Self {
            immediate: VecDeque::new(),
            withheld: Uncommitted::new(Vec::new()),
            withheld_cost: 0,
            first_vote_time: None,
            is_commit_running: false,
            finished_commit_count: 0,
            last_sync: None,
            log_bytes,
            is_snapshot_running: false,
        }
    }

    /// Queues a reply that depends on no uncommitted state.
    pub fn push_reply(&mut self, connection: ConnectionId, id: u64, body: Response) {
        let response = Envelope { id, body };
        self.immediate.push_back(Output::Reply(Reply { connection, response }));
    }

    pub fn push_job(&mut self, job: Job) {
        self.immediate.push_back(Output::Job(job));
    }

    /// Runs `job` once everything that the ledger holds now is durable.
    pub fn push_job_after_commit(&mut self, job: Job) {
        self.withheld.push(Output::Job(job));
    }

    /// Returns the number of the commit that has finished. The first is 1.
    pub fn finish_commit(&mut self) -> u64 {
        self.is_commit_running = false;
        self.finished_commit_count += 1;
        self.finished_commit_count
    }

    /// Returns the number of the commit that makes the present state durable, unless it is durable.
    pub fn find_covering_commit(&self, has_changes: bool) -> Option<u64> {
        let pending_count = u64::from(self.is_commit_running) + u64::from(has_changes);
        (pending_count > 0).then_some(self.finished_commit_count + pending_count)
    }

    pub fn is_empty(&self) -> bool {
        self.immediate.is_empty() && self.withheld.is_empty() && !self.is_commit_running
    }
}

impl Validator {
    /// Answers a request once everything that the ledger holds now is durable.
    pub(super) fn respond(&mut self, ticket: Ticket, body: Response) {
        self.admission.release(&ticket);
        self.outbox.withheld_cost += ticket.cost;
        if let Response::Applied(results) = &body {
            self.lag.record_results(self.now, ticket.class, results);
        }
        if ticket.class == Class::Gateway && matches!(body, Response::Vote(_)) {
            self.outbox.first_vote_time.get_or_insert(self.now);
        }
        let response = Envelope { id: ticket.request_id, body };
        self.outbox.withheld.push(Output::Reply(Reply { connection: ticket.connection, response }));
    }

    /// Answers a request with a response that depends on no uncommitted state.
    pub(super) fn respond_now(&mut self, ticket: Ticket, body: Response) {
        self.admission.release(&ticket);
        self.outbox.push_reply(ticket.connection, ticket.request_id, body);
    }

    /// Sends what a job has prepared, except for a report that the validator would no longer sign.
    pub(super) fn release_response(&mut self, ticket: Ticket, body: Response) {
        match (&body, self.check_active()) {
            (Response::Report(_), Err(rejection)) => self.reject(ticket, rejection),
            _ => self.respond_now(ticket, body),
        }
    }

    pub(super) fn reject(&mut self, ticket: Ticket, rejection: Rejection) {
        if rejection == Rejection::InvalidSignature {
            self.admission.penalize(self.now, ticket.connection);
        }
        self.respond_now(ticket, Response::Rejected(rejection));
    }

    pub(super) fn is_backlogged(&self) -> bool {
        self.outbox.is_commit_running && self.get_backlog_bytes() >= MAX_BACKLOG_BYTES
    }

    fn get_backlog_bytes(&self) -> usize {
        self.outbox.withheld_cost + self.ledger.get_log().get_changes().log.len()
    }

    /// Returns when the next commit is due, if one is needed and none is running.
    pub(super) fn get_commit_time(&self) -> Option<Duration> {
        let (outbox, changes) = (&self.outbox, self.ledger.get_log().get_changes());
        if outbox.is_commit_running || (outbox.withheld.is_empty() && changes.is_empty()) {
            return None;
        }
        if let Some(time) = outbox.first_vote_time {
            return Some(if self.has_gateway_work() { time + MAX_VOTE_DELAY } else { time });
        }
        let can_wait = !changes.log.is_empty() && self.get_backlog_bytes() < MAX_BACKLOG_BYTES;
        let last_sync = outbox.last_sync.filter(|_| can_wait);
        Some(last_sync.map_or(Duration::ZERO, |time| time + MAX_COMMIT_INTERVAL))
    }

    /// Returns the next thing that the host must do.
    pub fn poll_effect(&mut self, now: Duration) -> Option<Effect> {
        if let Some(output) = self.outbox.immediate.pop_front() {
            return Some(Effect::Output(output));
        }
        self.get_commit_time().filter(|time| *time <= now)?;
        let (outbox, changes) = (&mut self.outbox, self.ledger.take_changes());
        (outbox.is_commit_running, outbox.first_vote_time, outbox.withheld_cost) = (true, None, 0);
        if !changes.log.is_empty() {
            outbox.last_sync = Some(now);
            outbox.log_bytes += changes.log.len() as u64;
        }
        let interval = self.settings.snapshot_interval_bytes;
        let starts_snapshot = !changes.log.is_empty()
            && outbox.log_bytes >= interval
            && !outbox.is_snapshot_running
            && !self.is_disk_full;
        if starts_snapshot {
            self.ledger.start_snapshot();
            outbox.is_snapshot_running = true;
            outbox.log_bytes = draw_head_start(&self.settings, &mut self.rng);
        }
        let outputs = mem::replace(&mut outbox.withheld, Uncommitted::new(Vec::new()));
        Some(Effect::Commit(Commit { changes, outputs, starts_snapshot }))
    }
}
