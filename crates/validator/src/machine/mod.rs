//! The validator's logic, as a deterministic state machine without I/O.
//!
//! Its host feeds it [`Event`]s, calls [`Validator::run_step`] while that returns true, and carries
//! out each [`Effect`]. Every step is short, so a vote never waits long behind other work. A reply
//! that reveals state leaves only inside a [`Commit`], which only the log can open.

mod admission;
mod applying;
mod double_signing;
mod effect;
mod history;
mod incoming;
mod lag;
mod outbox;
mod queries;
mod query_queue;
mod recovery;
mod reports;
mod scheduler;
mod settings;
mod signer;
mod voting;

use std::{sync::Arc, time::Duration};

use quorumpay_ledger::Ledger;
use quorumpay_protocol::{
    Network, ValidatorIndex,
    message::{Rejection, Request, Response, Status},
    recovery::{Phase, RecoveryInput},
};
use quorumpay_storage::ArchiveReader;
use rand::Rng;
use rand_chacha::ChaCha20Rng;

pub(crate) use self::double_signing::EvidenceStore;
pub(crate) use self::signer::Signer;
use self::{
    admission::{Admission, Ticket},
    double_signing::DoubleSigningDetector,
    effect::JobResult,
    history::QueryJob,
    incoming::IncomingBody,
    lag::LagDetector,
    outbox::{Outbox, draw_head_start},
    query_queue::QueryQueue,
    recovery::Recovery,
    scheduler::{Scheduler, Task},
    voting::VotePipeline,
};
pub use self::{
    admission::{Class, Client, ConnectionId, Role},
    effect::{Commit, Completion, Effect, Event, Job, Output, Reply},
    incoming::IncomingRequest,
    settings::Settings,
};

/// How often old locks move to disk and expired batches are dropped.
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(250);

/// Readers for jobs. They see an entry once the commit that holds it is durable.
#[derive(Clone)]
pub(crate) struct Archives {
    pub records: ArchiveReader,
    pub locks: ArchiveReader,
}

pub struct Validator {
    network: Arc<Network>,
    index: ValidatorIndex,
    signer: Arc<Signer>,
    settings: Settings,
    ledger: Ledger,
    archives: Archives,
    admission: Admission,
    scheduler: Scheduler,
    pipelines: [VotePipeline; Class::COUNT],
    query_queues: [QueryQueue<QueryJob>; Class::COUNT],
    recovery: Recovery,
    lag: LagDetector,
    double_signing: Arc<DoubleSigningDetector>,
    outbox: Outbox,
    rng: ChaCha20Rng,
    is_disk_full: bool,
    /// The time of the call in progress.
    now: Duration,
    next_housekeeping: Duration,
}

impl Validator {
    pub(crate) fn new(
        ledger: Ledger,
        index: ValidatorIndex,
        archives: Archives,
        settings: Settings,
        evidence: EvidenceStore,
        log_bytes: u64,
        mut rng: ChaCha20Rng,
    ) -> Self {
        let network = ledger.get_network().clone();
        let signer =
            Arc::new(Signer { network: network.clone(), index, key: settings.key.clone() });
        let double_signing = DoubleSigningDetector::new(signer.clone(), evidence, rng.random());
        let mut validator = Self {
            signer,
            double_signing: Arc::new(double_signing),
            network,
            index,
            ledger,
            archives,
            admission: Admission::default(),
            scheduler: Scheduler::default(),
            pipelines: Default::default(),
            query_queues: Default::default(),
            recovery: Recovery::default(),
            lag: LagDetector::default(),
            outbox: Outbox::new(log_bytes + draw_head_start(&settings, &mut rng)),
            settings,
            rng,
            is_disk_full: false,
            now: Duration::ZERO,
            next_housekeeping: Duration::ZERO,
        };
        validator.start_attempt();
        validator
    }

    pub fn handle_event(&mut self, now: Duration, event: Event) {
        self.now = now;
        match event {
            Event::Request(request) => self.admit_request(request),
            Event::Disconnected(connection) => self.drop_queries(connection),
            Event::Completed(Completion(class, result)) => self.handle_result(class, result),
            Event::Committed => {
                let commit_number = self.outbox.finish_commit();
                self.query_queues.iter_mut().for_each(|queue| queue.handle_commit(commit_number));
            }
            Event::DiskFull(is_full) => self.is_disk_full = is_full,
        }
    }

    fn handle_result(&mut self, class: Class, result: JobResult) {
        match result {
            JobResult::Votes(serial, batches) => self.finish_votes(class, serial, batches),
            JobResult::Records(serial, records) => {
                self.scheduler.fill_records(class, serial, records)
            }
            JobResult::RecordIds(ids) => self.load_settled_records(ids),
            JobResult::Resume(task) => self.scheduler.push_back(class, task),
            JobResult::Query(result, connection, read_bytes) => {
                self.query_queues[class as usize].finish_job(connection, read_bytes);
                self.handle_result(class, *result);
            }
            JobResult::SignedVotes(votes) => self.release_votes(votes),
            JobResult::Durable(ticket, response) => self.release_response(ticket, response),
        }
    }

    /// Drops the queries of a closed connection. Its batches and certificates still take effect.
    fn drop_queries(&mut self, connection: ConnectionId) {
        for class in [Class::Relay, Class::Query, Class::PublicQuery] {
            let mut tickets = self.query_queues[class as usize].remove_connection(connection);
            if self.admission.has_tickets(class, connection) {
                tickets.extend(self.scheduler.remove_requests(class, connection));
            }
            tickets.iter().for_each(|ticket| self.admission.release(ticket));
        }
    }

    fn admit_request(&mut self, IncomingRequest { client, id, charge, body }: IncomingRequest) {
        let ticket = match self.admission.admit(self.now, client.connection, id, charge) {
            Ok(ticket) => ticket,
            Err(rejection) => {
                return self.outbox.push_reply(
                    client.connection,
                    id,
                    Response::Rejected(rejection),
                );
            }
        };
        match body {
            IncomingBody::Certificate(pending) => {
                self.scheduler.push_back(ticket.class, Task::Certify(ticket, pending));
            }
            IncomingBody::Records(records) => self.start_verified_records(ticket, records),
            IncomingBody::Other(Request::Apply(records)) => self.start_records(ticket, records),
            IncomingBody::Other(Request::ApplyCompact(records)) => {
                self.start_compact_records(ticket, records);
            }
            IncomingBody::Other(body) => {
                self.scheduler.push_back(ticket.class, Task::Request(ticket, body));
            }
        }
    }

    /// Does one short piece of work, and returns false if there was none.
    pub fn run_step(&mut self, now: Duration) -> bool {
        self.now = now;
        if self.is_backlogged() {
            return false;
        }
        if Class::ALL.into_iter().any(|class| self.dispatch_votes(class)) {
            return true;
        }
        if self.dispatch_queries() {
            return true;
        }
        if now >= self.next_housekeeping {
            self.run_housekeeping();
            return true;
        }
        let Some(task) = self.scheduler.pop_ready() else { return false };
        match task {
            Task::Request(ticket, request) => self.serve_request(ticket, request),
            Task::Certify(ticket, pending) => self.apply_certificate(ticket, pending),
            Task::Apply(task) => self.apply_next_record(task),
            Task::FilterLocks(ticket, start, slots) => self.filter_locks(ticket, start, slots),
            Task::StoreProofs(ticket, proofs) => self.store_proofs(ticket, proofs),
            Task::AdoptPage(ticket, page) => self.adopt_page(ticket, page),
        }
        true
    }

    fn serve_request(&mut self, ticket: Ticket, request: Request) {
        if let Err(rejection) = self.check_available(&request) {
            return self.reject(ticket, rejection);
        }
        match request {
            Request::Vote(batch) => self.stage_batch(ticket, batch, Vec::new()),
            Request::HintedVote(hinted) => self.stage_batch(ticket, hinted.batch, hinted.hints),
            Request::Certify(_) | Request::Apply(_) | Request::ApplyCompact(_) => {
                unreachable!("admit_request queues certificates and records as tasks of their own")
            }
            Request::Read(request) => self.read_accounts(ticket, &request),
            Request::QuerySlots(queries) => self.query_slots(ticket, queries),
            Request::GetCertificate(query) => self.find_certificate(ticket, query),
            Request::SubmitProofs(proofs) => self.verify_proofs(ticket, proofs),
            Request::ListRecords { start, limit } => self.list_records(ticket, start, limit),
            Request::FetchRecords(positions) => self.fetch_records(ticket, positions),
            Request::FetchCompactRecords(positions) => {
                self.fetch_compact_records(ticket, positions)
            }
            Request::ListLocks { cursor } => self.list_locks(ticket, cursor),
            Request::Announce(announcements) => match self.record_announcements(announcements) {
                Ok(()) => self.respond(ticket, Response::Done),
                Err(rejection) => self.reject(ticket, rejection),
            },
            Request::Attest(challenge) => self.sign_attestation(ticket, &challenge),
            Request::Report { challenge, announcements, start } => {
                self.start_report(ticket, challenge, announcements, start);
            }
            Request::Recover(input) => self.handle_recovery_input(ticket, input),
            // The client's role shows that the server has accepted the delegation.
            Request::Authorize(_) => self.respond_now(ticket, Response::Done),
            Request::GetDelegation { public_key } => {
                let delegation = self.signer.sign_relay_delegation(self.now, public_key);
                self.respond(ticket, Response::Delegation(delegation));
            }
            Request::DoubleSigning(request) => {
                let (detector, now) = (self.double_signing.clone(), self.now);
                self.queue_query_after_commit(
                    ticket,
                    Box::new(move |ticket, _| {
                        let result = detector.serve_request(now, request);
                        JobResult::Durable(ticket, result.unwrap_or_else(Response::Rejected))
                    }),
                );
            }
            Request::GetStatus => self.respond(ticket, Response::Status(self.get_status())),
            Request::Audit { start, seed, bucket } => {
                let page = self.ledger.get_accounts().compute_audit_page(start, seed, bucket);
                self.respond(ticket, Response::Audit(page));
            }
        }
    }

    fn check_available(&self, request: &Request) -> Result<(), Rejection> {
        match request {
            Request::Vote(_) | Request::HintedVote(_) | Request::Read(_)
                if self.lag.is_catching_up(self.now) =>
            {
                Err(Rejection::Overloaded)
            }
            Request::Vote(_) | Request::HintedVote(_) | Request::Report { .. } => {
                self.check_active().and(self.check_writable())
            }
            // A validator that may have forgotten a lock must not call its slot unlocked.
            Request::Read(_) | Request::QuerySlots(_) => self.check_active(),
            Request::Recover(RecoveryInput::Page(_) | RecoveryInput::Chain { .. })
            | Request::Announce(_)
            | Request::SubmitProofs(_) => self.check_writable(),
            _ => Ok(()),
        }
    }

    fn check_active(&self) -> Result<(), Rejection> {
        (self.get_phase() == Phase::Active).then_some(()).ok_or(Rejection::NotActive)
    }

    fn check_writable(&self) -> Result<(), Rejection> {
        (!self.is_disk_full).then_some(()).ok_or(Rejection::DiskFull)
    }

    fn run_housekeeping(&mut self) {
        self.admission.expire_penalties(self.now);
        self.recovery.cutoffs.retain(|_, cutoff| self.now < cutoff.expires_at);
        self.pipelines.iter_mut().for_each(|pipeline| pipeline.expire_batches(self.now));
        let has_more = !self.is_disk_full && self.ledger.archive_old_locks(self.now);
        // A backlog of old locks is worked off in slices, with time for requests between them.
        self.next_housekeeping = self.now + HOUSEKEEPING_INTERVAL / if has_more { 25 } else { 1 };
    }

    /// Returns when [`Self::run_step`] or [`Self::poll_effect`] has work without a further event.
    pub fn get_next_timeout(&self) -> Duration {
        if self.is_backlogged() {
            return self.now + HOUSEKEEPING_INTERVAL;
        }
        let dispatches = Class::ALL.into_iter().filter_map(|class| self.get_dispatch_time(class));
        dispatches.chain(self.get_commit_time()).fold(self.next_housekeeping, Duration::min)
    }

    /// Performs one step of the snapshot that a commit has started. See [`crate::Maintenance`].
    pub fn continue_snapshot(&mut self) -> Option<Vec<u8>> {
        let chunk = self.ledger.continue_snapshot();
        self.outbox.is_snapshot_running = chunk.is_some();
        chunk
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn get_status(&self) -> Status {
        let counts = self.ledger.get_counts();
        Status {
            phase: self.get_phase(),
            incarnation: self.ledger.get_incarnations().get_incarnation(self.index),
            is_disk_full: self.is_disk_full,
            account_count: counts.accounts,
            record_count: self.ledger.get_log().get_archive_cursor().record_count,
            applied_count: counts.applied_transfers,
            deferred_count: counts.deferred_transfers,
            lock_count: counts.locks,
            proof_count: counts.proofs,
        }
    }

    /// Returns whether the host must stop, because an earlier process with the same key is running.
    pub fn is_duplicate(&self) -> bool {
        self.double_signing.is_duplicate()
    }

    /// Returns whether every admitted request has been answered.
    pub fn is_idle(&self) -> bool {
        self.admission.is_empty() && self.outbox.is_empty()
    }
}
