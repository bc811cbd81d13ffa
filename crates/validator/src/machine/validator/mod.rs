//! The owner of the components. It routes each event, task and request to one of them.

mod requests;

use std::{sync::Arc, time::Duration};

use quorumpay_ledger::{InstallationPlan, Ledger};
use quorumpay_protocol::{
    Incarnation, KeyId, ValidatorIndex,
    message::{Rejection, Request, Response, Status},
    recovery::Phase,
};
use rand::Rng;
use rand_chacha::ChaCha20Rng;

use super::{
    client::{ConnectionId, Role, TrafficClass},
    components::{
        account_reads::AccountReads,
        archive_server::ArchiveServer,
        certificate_pipeline::CertificatePipeline,
        checkpoint_receiver::CheckpointReceiver,
        checkpoints::CheckpointSigner,
        double_signing::{DoubleSigningDetector, DuplicateMarker, EvidenceStore},
        expiry_votes::vote_on_expiries,
        lock_queries::{filter_locks, store_proofs},
        proposals::{record_proposal, record_proposals},
        recovery::Recovery,
        repairs::{DamagedSlotSearch, relocate_refetched_slots},
        report_server::ReportServer,
        shed_transfers::ShedTransfers,
        vote_pipeline::{VotePipeline, release_votes},
    },
    context::{Context, Outbox},
    effect::{Effect, Event, Load},
    group_commit::GroupCommit,
    incoming::{IncomingBody, IncomingRequest},
    job::{Completion, JobResult},
    lock_compaction::LockCompactor,
    policy::{Availability, RequestKind},
    scheduler::{Scheduler, Step, Task},
    settings::{Settings, SnapshotInterval},
    signer::Signer,
    work::archives::Archives,
};
use crate::PruningWait;

/// How often old locks move to disk, and penalties expire.
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(250);
/// The interval while old locks remain: ten times the duration of a step, because an idle state machine
/// may share its core with the workers.
const BACKLOG_HOUSEKEEPING_INTERVAL: Duration = Duration::from_micros(2500);

/// What a validator takes from its disks, besides the ledger.
pub(crate) struct StoredComponents {
    pub archives: Archives,
    pub evidence: EvidenceStore,
    pub marker: Arc<DuplicateMarker>,
    /// The size of the log after the snapshot.
    pub log_bytes: u64,
    pub recorded_incarnation: Option<Incarnation>,
    pub log_owner: Option<KeyId>,
}

pub struct Validator {
    context: Context,
    scheduler: Scheduler,
    vote_pipelines: [VotePipeline; TrafficClass::COUNT],
    certificate_pipeline: CertificatePipeline,
    shed_transfers: ShedTransfers,
    account_reads: AccountReads,
    recovery: Recovery,
    report_server: ReportServer,
    archive_server: ArchiveServer,
    checkpoints: CheckpointSigner,
    checkpoint_receiver: CheckpointReceiver,
    lock_compactor: LockCompactor,
    damaged_slot_search: DamagedSlotSearch,
    double_signing: Arc<DoubleSigningDetector>,
    is_disk_full: bool,
    pruning_wait: PruningWait,
    is_commit_blocked: bool,
    free_bytes: u64,
    is_log_lost: bool,
    housekeeping_time: Duration,
    served_class: Option<TrafficClass>,
}

impl Validator {
    pub(crate) fn new(
        mut ledger: Ledger,
        index: ValidatorIndex,
        settings: Settings,
        stored: StoredComponents,
        mut rng: ChaCha20Rng,
    ) -> Self {
        let StoredComponents {
            archives,
            evidence,
            marker,
            log_bytes,
            recorded_incarnation,
            log_owner,
        } = stored;
        ledger.set_opening_allowance(settings.opening_allowance);
        let network = ledger.get_network().clone();
        let signer = Arc::new(Signer { network, index, key: settings.key.clone() });
        let double_signing =
            DoubleSigningDetector::new(signer.clone(), evidence, marker.clone(), rng.random());
        let outbox =
            Outbox::new(GroupCommit::new(log_bytes, SnapshotInterval::new(&settings), &mut rng));
        let mut context =
            Context { now: Duration::ZERO, unix_time: None, ledger, signer, rng, outbox };
        Self {
            recovery: Recovery::start(
                &mut context,
                archives.clone(),
                recorded_incarnation,
                log_owner,
                marker,
            ),
            context,
            scheduler: Scheduler::default(),
            vote_pipelines: TrafficClass::ALL
                .map(|class| VotePipeline::new(class, settings.get_worker_count(class))),
            certificate_pipeline: CertificatePipeline::default(),
            shed_transfers: ShedTransfers::default(),
            account_reads: AccountReads::default(),
            report_server: ReportServer::new(settings.report_page_length),
            checkpoint_receiver: CheckpointReceiver::new(archives.clone()),
            lock_compactor: LockCompactor::new(archives.clone()),
            damaged_slot_search: DamagedSlotSearch::default(),
            checkpoints: CheckpointSigner::new(archives.clone(), &settings),
            archive_server: ArchiveServer::new(archives),
            double_signing: Arc::new(double_signing),
            is_disk_full: false,
            pruning_wait: PruningWait::None,
            is_commit_blocked: false,
            free_bytes: u64::MAX,
            is_log_lost: false,
            housekeeping_time: Duration::ZERO,
            served_class: None,
        }
    }

    pub(crate) fn get_shed_transfers_mut(&mut self) -> &mut ShedTransfers {
        &mut self.shed_transfers
    }

    pub fn handle_event(&mut self, now: Duration, event: Event) {
        self.context.now = now;
        match event {
            Event::Request(request) => self.admit_request(request),
            Event::Shed(requests) => {
                requests.iter().for_each(|request| self.shed_transfers.insert_request(now, request))
            }
            Event::Disconnected(connection) => self.drop_queries(connection),
            Event::Completed(Completion(class, result)) => {
                self.served_class = Some(class);
                self.handle_result(class, result)
            }
            Event::CommitBlocked => self.is_commit_blocked = true,
            Event::Logged => self.context.outbox.group_commit.is_logged = true,
            Event::Committed => {
                self.is_commit_blocked = false;
                self.context.outbox.stage_times.finish_commit(now);
                let group_commit = &mut self.context.outbox.group_commit;
                group_commit.finish_commit();
                self.archive_server.release_committed_queries(group_commit);
                self.account_reads.release_replies(&mut self.context.outbox);
            }
            Event::Installed => {
                self.is_commit_blocked = false;
                self.context.outbox.group_commit.is_installing = false;
            }
            Event::SnapshotDamaged | Event::SnapshotDue => self.context.request_snapshot(),
            Event::DiskFull(is_full) => self.is_disk_full = is_full,
            Event::PruningWait(wait) => self.pruning_wait = wait,
            Event::LogLost(is_lost) => self.is_log_lost = is_lost,
            Event::FreeBytes(free_bytes) => self.free_bytes = free_bytes,
            Event::CatchUpLimit(limit_bytes) => {
                self.certificate_pipeline.catch_up_limit_bytes = Some(limit_bytes)
            }
        }
        // An installation reads the records of all earlier commits from the archive, so it overlaps none.
        self.context.outbox.group_commit.is_logged &=
            !self.checkpoint_receiver.is_download_complete();
    }

    /// Does one short piece of work, and returns false if there was none.
    pub fn run_step(&mut self, now: Duration) -> bool {
        self.context.now = now;
        if self.context.outbox.group_commit.is_backlogged(&self.context.ledger) {
            return false;
        }
        for pipeline in &mut self.vote_pipelines {
            if pipeline.get_dispatch_time(&self.scheduler).is_some_and(|time| time <= now) {
                // A host that runs both jobs in this order can answer the reads with the votes' commit.
                self.account_reads.dispatch_reads(&mut self.context, false);
                pipeline.dispatch_batches(&mut self.context);
                return true;
            }
        }
        let is_checkpoint_step_due = now >= self.checkpoints.get_step_time();
        if is_checkpoint_step_due {
            let availability = self.get_availability();
            self.checkpoints.run_step(&mut self.context, availability);
        }
        match self.scheduler.select_step(now >= self.housekeeping_time) {
            Some(Step::Task(task)) => {
                self.served_class = Some(task.get_permit().class);
                self.run_task(task)
            }
            Some(Step::Housekeeping) => self.run_housekeeping(),
            None => return is_checkpoint_step_due,
        }
        true
    }

    /// Returns the class of the last task or completion since the previous call.
    pub fn take_served_class(&mut self) -> Option<TrafficClass> {
        self.served_class.take()
    }

    pub fn get_load(&self, now: Duration) -> Load {
        Load {
            has_vote_backlog: self.context.outbox.admission.has_vote_backlog(now),
            is_catching_up: self.certificate_pipeline.sync_state.is_catching_up(now),
        }
    }

    /// Returns the next thing that the host must do.
    pub fn poll_effect(&mut self, now: Duration) -> Option<Effect> {
        let has_gateway_task = self.scheduler.has_ready_task(TrafficClass::Gateway);
        self.account_reads.dispatch_reads(&mut self.context, has_gateway_task);
        self.archive_server.dispatch_queries(&mut self.context.outbox);
        if let Some(action) = self.context.outbox.pop_action() {
            return Some(Effect::Action(action));
        }
        self.get_commit_time().filter(|time| *time <= now)?;
        let installation = self.prepare_installation();
        let Context { ledger, rng, outbox, .. } = &mut self.context;
        outbox.stage_times.start_commit();
        self.account_reads.join_commit(outbox);
        let watermark = self.recovery.get_watermark_update();
        let commit = outbox.group_commit.start_commit(now, ledger, watermark, installation, rng);
        Some(Effect::Commit(commit))
    }

    /// Sets the time for the expiry of delegations and slot proofs, which may jump in either direction.
    /// Call it before each step, or never: `now` then serves as the time since the Unix epoch.
    pub fn set_unix_time(&mut self, unix_time: Duration) {
        self.context.unix_time = Some(unix_time);
    }

    /// Returns when [`Self::run_step`] or [`Self::poll_effect`] has work without a further event.
    pub fn get_next_timeout(&self) -> Duration {
        if self.context.outbox.group_commit.is_backlogged(&self.context.ledger) {
            return self.context.now + HOUSEKEEPING_INTERVAL;
        }
        if TrafficClass::ALL.into_iter().any(|class| self.scheduler.has_ready_task(class)) {
            return self.context.now;
        }
        let pipelines = self.vote_pipelines.iter();
        let dispatch_times =
            pipelines.filter_map(|pipeline| pipeline.get_dispatch_time(&self.scheduler));
        let background_time = self.housekeeping_time.min(self.checkpoints.get_step_time());
        dispatch_times.chain(self.get_commit_time()).fold(background_time, Duration::min)
    }

    /// Performs one step of the snapshot that a commit has started. See [`crate::Maintenance`].
    pub fn continue_snapshot(&mut self, base_row_count: u64) -> Option<Vec<u8>> {
        let chunk = self.context.ledger.continue_snapshot(base_row_count);
        self.context.outbox.group_commit.is_snapshot_running = chunk.is_some();
        chunk
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.context.ledger
    }

    pub fn get_status(&self) -> Status {
        let Context { ledger, signer, .. } = &self.context;
        let counts = ledger.get_counts();
        Status {
            phase: match self.recovery.get_phase(ledger) {
                Phase::Active if self.is_log_lost => Phase::Standby,
                phase => phase,
            },
            incarnation: ledger.get_incarnations().get_incarnation(signer.index),
            is_disk_full: self.get_availability().lacks_payment_space(),
            is_catching_up: self.get_availability().is_catching_up,
            account_count: counts.accounts,
            record_count: ledger.get_log().get_archive_cursor().get_record_count(),
            applied_count: counts.applied_transfers,
            deferred_count: counts.deferred_transfers,
            lock_count: counts.locks + ledger.get_locks().get_expiry_count(),
            proof_count: counts.proofs,
        }
    }

    /// Returns whether a stored transfer of an open slot is known to be unreadable or stale.
    pub fn has_damaged_lock(&self) -> bool {
        !self.archive_server.get_archives().damage.list_slots().is_empty()
    }

    /// Returns whether the relay has yet to supply the records that the validator missed before its start.
    pub fn is_initial_catch_up_pending(&self) -> bool {
        self.certificate_pipeline.sync_state.is_initial_catch_up_pending(self.context.now)
    }

    /// Returns how many complete downloads of a checkpoint this process has failed to install.
    pub fn get_failed_installation_count(&self) -> u64 {
        self.checkpoint_receiver.failed_installation_count
    }

    /// Returns whether all commits wait for the snapshot of an installed checkpoint.
    pub fn is_installing(&self) -> bool {
        self.context.outbox.group_commit.is_installing
    }

    /// Returns whether every admitted request has been answered.
    pub fn is_idle(&self) -> bool {
        self.context.outbox.is_idle()
    }

    /// A received checkpoint waits until its snapshot fits, because no reply leaves during that.
    fn is_write_blocked(&self) -> bool {
        let required_bytes = self.checkpoint_receiver.estimate_snapshot_bytes(&self.context.ledger);
        self.is_commit_blocked || required_bytes > self.free_bytes
    }

    fn get_availability(&self) -> Availability {
        let is_write_blocked = self.is_write_blocked();
        Availability {
            phase: self.recovery.get_phase(&self.context.ledger),
            is_catching_up: self.certificate_pipeline.sync_state.is_catching_up(self.context.now),
            is_disk_full: self.is_disk_full || is_write_blocked,
            is_log_lost: self.is_log_lost,
            pruning_wait: if is_write_blocked { PruningWait::None } else { self.pruning_wait },
            is_checkpoint_current: self.checkpoints.is_newest_current(&self.context),
        }
    }

    /// Returns the plan for a received checkpoint, if the commit that is due can install it.
    fn prepare_installation(&mut self) -> Option<InstallationPlan> {
        let (is_disk_full, context) =
            (self.get_availability().lacks_checkpoint_space(), &mut self.context);
        if is_disk_full || !context.outbox.group_commit.can_start_snapshot(&context.ledger) {
            return None;
        }
        let plan = self.checkpoint_receiver.take_plan(&context.ledger)?;
        self.checkpoints.abandon_attempt(context, anyhow::anyhow!("it is installing a checkpoint"));
        self.recovery.restart_reports(context);
        Some(plan)
    }

    fn get_commit_time(&self) -> Option<Duration> {
        let gateway_pipeline = &self.vote_pipelines[TrafficClass::Gateway as usize];
        let has_gateway_work = gateway_pipeline.has_waiting_work(&self.scheduler);
        let Context { ledger, outbox, .. } = &self.context;
        outbox.group_commit.get_commit_time(
            ledger,
            has_gateway_work,
            gateway_pipeline.has_running_job(),
        )
    }

    fn admit_request(&mut self, IncomingRequest { client, id, cost, body }: IncomingRequest) {
        let availability = self.get_availability();
        let sync_state = &mut self.certificate_pipeline.sync_state;
        if availability.can_write() {
            sync_state.record_request(self.context.now, client.role);
        }
        if availability.phase != Phase::Active {
            sync_state.extend_initial_catch_up(self.context.now);
        }
        let Self { context, scheduler, .. } = self;
        let Some(permit) = context.outbox.admit_request(context.now, client, id, cost) else {
            if let (Role::Public, IncomingBody::Other(request)) = (client.role, &body) {
                self.shed_transfers.insert_request(context.now, request);
            }
            return;
        };
        match body {
            // Their replies wait for no commit, so an exporter can still permit pruning.
            IncomingBody::Other(
                request @ (Request::Authorize(_)
                | Request::Acknowledge(_)
                | Request::ListRecords { .. }
                | Request::FetchRecords(_)
                | Request::FetchCompactRecords(_)),
            ) if self.is_commit_blocked => self.serve_request(permit, request),
            _ if self.is_commit_blocked => {
                context.outbox.reject_request(context.now, permit, Rejection::DiskFull)
            }
            IncomingBody::Certificate(pending) => {
                scheduler.push_back(Task::Certify(permit, pending))
            }
            // The certificate pipeline checks the availability when it applies.
            IncomingBody::Other(request) if permit.policy.kind == RequestKind::Certificate => {
                self.serve_request(permit, request)
            }
            // A gateway takes the round trip of this request as its latency without queueing.
            IncomingBody::Other(request @ Request::GetStatus) if client.role == Role::Gateway => {
                self.serve_request(permit, request)
            }
            IncomingBody::Other(request) => scheduler.push_back(Task::Request(permit, request)),
        }
    }

    fn run_task(&mut self, task: Task) {
        let availability = self.get_availability();
        let Self { context, recovery, certificate_pipeline, .. } = self;
        match task {
            Task::Request(permit, request) => {
                match permit.policy.check_availability(availability) {
                    Ok(()) => self.serve_request(permit, request),
                    Err(rejection) => context.outbox.reject_request(context.now, permit, rejection),
                }
            }
            Task::Certify(permit, pending) => {
                let votes = &mut self.vote_pipelines[permit.class as usize];
                certificate_pipeline.apply_certificate(
                    context,
                    recovery,
                    availability,
                    votes,
                    permit,
                    pending,
                );
            }
            Task::Apply(task) => {
                if let Some(rest) =
                    certificate_pipeline.apply_next_record(context, recovery, availability, task)
                {
                    self.scheduler.push_front(rest);
                }
            }
            Task::FilterLocks { permit, start, senders, includes_proven } => filter_locks(
                context,
                &self.archive_server,
                permit,
                start,
                &senders,
                includes_proven,
            ),
            Task::StoreProofs(permit, proofs) => {
                if let Some(rest) = store_proofs(context, permit, proofs) {
                    self.scheduler.push_front(rest);
                }
            }
            Task::LockShedTransfers(permit, verified) if availability.can_lock() => {
                let server = &mut self.archive_server;
                self.shed_transfers.lock_transfers(context, server, permit, *verified)
            }
            // The relay repeats its query.
            Task::LockShedTransfers(permit, _) => {
                context.outbox.reject_request(context.now, permit, Rejection::Overloaded)
            }
            Task::RecordProposal(permit, verified) => {
                match permit.policy.check_availability(availability) {
                    Ok(()) => record_proposal(context, &mut self.archive_server, permit, *verified),
                    Err(rejection) => context.outbox.reject_request(context.now, permit, rejection),
                }
            }
            Task::RecordProposals(permit, batch_id, proposals) => {
                match permit.policy.check_availability(availability) {
                    Ok(()) => record_proposals(
                        context,
                        &mut self.archive_server,
                        permit,
                        batch_id,
                        proposals,
                    ),
                    Err(rejection) => context.outbox.reject_request(context.now, permit, rejection),
                }
            }
            Task::VoteOnExpiries(permit, verification) => {
                vote_on_expiries(context, availability, permit, verification)
            }
            Task::AdoptPage(permit, page) => recovery.adopt_page(context, permit, page),
        }
    }

    fn handle_result(&mut self, class: TrafficClass, result: JobResult) {
        let availability = self.get_availability();
        let Self { context, recovery, .. } = self;
        match result {
            JobResult::Batches(serial, batches) => {
                let votes = &mut self.vote_pipelines[class as usize];
                votes.vote_on_batches(context, availability, serial, batches);
                self.certificate_pipeline.apply_early_certificates(
                    context,
                    recovery,
                    availability,
                    votes,
                    class,
                );
            }
            JobResult::SignedVotes(barrier, votes) => {
                release_votes(context, availability.phase, barrier, votes)
            }
            JobResult::Reads(generation, results) => {
                self.account_reads.finish_job(context, availability.phase, generation, results)
            }
            JobResult::Records(serial, records, unresolved) => {
                self.scheduler.fill_records(class, serial, records, unresolved)
            }
            JobResult::FoundRecord(permit, record) => {
                self.scheduler.push_records(permit, Some(vec![Some(*record)]));
            }
            JobResult::ArchivedIds(ids) => recovery.add_archived_ids(ids),
            JobResult::ResumedDownload(permit, resumed) => {
                self.checkpoint_receiver.resume_download(context, permit, resumed)
            }
            JobResult::Download(permit, result) => {
                let sync_state = &mut self.certificate_pipeline.sync_state;
                self.checkpoint_receiver.handle_step(context, sync_state, permit, result)
            }
            JobResult::Checkpoint(result) => {
                self.checkpoints.handle_result(context, availability, result)
            }
            JobResult::ArchivedSlots(result) => self.lock_compactor.handle_result(context, result),
            JobResult::Resume(task) => self.scheduler.push_back(task),
            JobResult::Query(result, connection, read_bytes) => {
                self.archive_server.finish_query(class, connection, read_bytes);
                self.handle_result(class, *result);
            }
            JobResult::Immediate(permit, response) => {
                context.outbox.send_reply_immediately(permit, response)
            }
            // A recovery may have started while the job signed the report or the acknowledgment.
            JobResult::Committed(
                permit,
                _,
                Response::Report(_) | Response::ReportEntries(_) | Response::Orders { .. },
            ) if availability.phase != Phase::Active => {
                context.outbox.reject_request(context.now, permit, Rejection::NotActive);
            }
            JobResult::Committed(permit, token, response) => {
                context.outbox.send_committed_reply(permit, &token, response)
            }
        }
    }

    /// Drops the queries of a closed connection. Its batches and certificates still take effect.
    fn drop_queries(&mut self, connection: ConnectionId) {
        self.report_server.remove_connection(connection);
        let admission = &mut self.context.outbox.admission;
        if !admission.has_permits(connection) {
            return;
        }
        let mut permits = self.archive_server.remove_connection(connection);
        for class in [
            TrafficClass::Relay,
            TrafficClass::GatewayQuery,
            TrafficClass::Query,
            TrafficClass::PublicQuery,
        ] {
            permits.extend(self.scheduler.remove_requests(class, connection));
        }
        permits.into_iter().for_each(|permit| admission.release_permit(permit));
    }

    fn run_housekeeping(&mut self) {
        let now = self.context.now;
        self.context.outbox.admission.expire_penalties(now);
        self.shed_transfers.evict_oldest(now);
        // A complete download waits for its installation, however long the disk is full.
        if !self.checkpoint_receiver.is_download_complete() {
            self.checkpoint_receiver.drop_useless_download(&mut self.context);
        }
        let damage = &self.archive_server.get_archives().damage;
        let is_compacting = self.get_availability().can_write() && {
            relocate_refetched_slots(&mut self.context.ledger, damage);
            let last_damaged = self.damaged_slot_search.find_last_unreferenced(damage);
            self.lock_compactor.run_step(&mut self.context, last_damaged)
        };
        let ledger = &mut self.context.ledger;
        let is_searching = self.damaged_slot_search.run_step(ledger, damage);
        if self.housekeeping_time.is_zero() {
            ledger.retry_deferred_transfers();
        }
        let has_backlog = !self.is_disk_full && !self.is_log_lost && ledger.archive_old_locks(now);
        self.housekeeping_time = match has_backlog {
            true if ledger.get_locks().exceeds_memory_bound() => now,
            false if !is_compacting && !is_searching => now + HOUSEKEEPING_INTERVAL,
            _ => now + BACKLOG_HOUSEKEEPING_INTERVAL,
        };
    }
}
