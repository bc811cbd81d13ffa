//! Forwards the messages of the own validator's start-up check and recovery.
//!
//! The validator verifies and decides everything. The client runs one job for each peer that the
//! current [`RecoveryTask`] names. A job has one request in flight and backs off when it makes no
//! progress, so a faulty peer delays only its own job, and any quorum of jobs suffices. Once the validator
//! has advanced from one page of a report to the next, the job fetches pages while it adopts earlier ones.
//!
//! The validator also checks each reporter's record ids, and names those that it lacks. They go to
//! an [`ArchiveFollower`] apart from that of catch-up, whose cursors may be past them already.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use quorumpay_follower::{ApplyBatch, ArchiveFollower, Chunk, Downlink, Effect, FollowerConfig};
use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, ValidatorIndex,
    codec::get_encoded_length,
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    message::{ApplyResult, RecordIds, Rejection, Request, Response},
    recovery::{ArchiveCursor, EntryQuery, RecoveryInput, RecoveryTask, ReportPage, ReportStep},
};
use quorumpay_sansio::{Backoff, BackoffTimer};
use rand::seq::SliceRandom;

use crate::context::{Context, RequestResult};

/// An active validator can start a recovery at any time, when it sees a later signature of its own.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each submission also returns the task, so this matters only while no peer answers.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const JOB_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));
/// A third of the time without progress after which the validator requests a report's page again.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
/// The pages of one report at the own validator, which hashes, verifies, adopts and commits them in a pipeline.
const MAX_SUBMITTED_PAGES: usize = 4;

pub(crate) enum RequestKind {
    Poll,
    Keepalive,
    /// An attestation, a report page or chain ids, from a peer.
    FetchInput {
        step: Step,
        /// Whether the step is a page that the task does not name yet.
        is_prefetched: bool,
    },
    /// The same input, to the own validator. `list` holds the chain ids, if any.
    SubmitInput {
        peer: ValidatorIndex,
        step: Step,
        is_prefetched: bool,
        /// The step after a page, if that is another page.
        next_step: Option<Step>,
        list: Option<RecordIds>,
    },
    FetchRecords(Chunk),
    ApplyRecords(ApplyBatch),
}

/// What a task needs next from one peer. A job has made progress when its step changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Step {
    Attestation,
    Page { start: u32 },
    Entries(EntryQuery),
    Chain { start: ArchivePosition, end: ArchivePosition },
}

struct RetryState {
    is_fetching: bool,
    /// The inputs that the own validator has yet to answer.
    submitted_count: usize,
    /// The `next_step` of the last of those.
    next_step: Option<Step>,
    /// Whether the validator has answered the last page with its `next_step`.
    may_prefetch: bool,
    backoff: BackoffTimer,
    /// The steps without progress since the last with it. An honest peer's missing records cause one.
    failure_count: u32,
    request_time: Duration,
    /// The checkpoint that the peer's last page has named.
    checkpoint: CheckpointRank,
}

impl RetryState {
    const IDLE: Self = Self {
        is_fetching: false,
        submitted_count: 0,
        next_step: None,
        may_prefetch: false,
        backoff: BackoffTimer::new(JOB_BACKOFF),
        failure_count: 0,
        request_time: Duration::ZERO,
        checkpoint: CheckpointRank::ZERO,
    };

    /// Returns the step to fetch now, if the task names `current`.
    fn select_step(&self, current: Step) -> Option<Step> {
        match self.submitted_count {
            _ if self.is_fetching => None,
            0 => Some(current),
            1..MAX_SUBMITTED_PAGES => self.next_step.filter(|_| self.may_prefetch),
            _ => None,
        }
    }

    fn record_failure(&mut self, now: Duration) {
        self.may_prefetch = false;
        self.backoff.record_failure(now);
        self.failure_count = self.failure_count.saturating_add(1);
    }
}

pub(crate) struct RecoveryClient {
    /// `None` until the own validator has answered on its current connection.
    task: Option<RecoveryTask>,
    /// `None` while a poll is in flight.
    poll_time: Option<Duration>,
    jobs: Vec<RetryState>,
    /// Pages and id lists have a window each, because fast lists do not show that pages would be fast.
    page_window: Downlink,
    list_window: Downlink,
    max_page_bytes: usize,
    keepalive_time: Duration,
    follower: ArchiveFollower,
    /// When the validator first asked for reports, unless it has been active since.
    report_start_time: Option<Duration>,
    /// Until then, only reporters that the recovery cannot omit cause a download. A report's checkpoint
    /// may be false, and an installation restarts all reports, so each is followed by a backoff as long
    /// as the recovery so far.
    download_backoff_end: Duration,
}

impl RecoveryClient {
    pub(crate) fn new<K>(context: &Context<K>) -> Self {
        let (committee, now) = (context.network.get_committee(), context.timer.now);
        let sources = committee.iter_indexes().map(|index| (index, ArchiveCursor::default()));
        // The validator asks for records only once it has the checkpoint that they depend on.
        let config = FollowerConfig { needs_causal_order: false, ..FollowerConfig::default() };
        Self {
            task: None,
            report_start_time: None,
            download_backoff_end: Duration::ZERO,
            poll_time: Some(Duration::ZERO),
            jobs: committee.iter_indexes().map(|_| RetryState::IDLE).collect(),
            page_window: Downlink::for_pages(committee.get_size()),
            list_window: Downlink::new(committee.get_size()),
            max_page_bytes: 0,
            keepalive_time: Duration::ZERO,
            follower: ArchiveFollower::new(now, config, committee, sources),
        }
    }

    pub(crate) fn is_validator_active(&self) -> bool {
        self.task.as_ref().is_some_and(RecoveryTask::is_active)
    }

    pub(crate) fn has_damage(&self) -> bool {
        matches!(
            self.task,
            Some(RecoveryTask::Repair | RecoveryTask::Spread { has_damage: true, .. })
        )
    }

    /// Returns the position after the last network-wide entry of an active validator, and otherwise 0.
    pub(crate) fn get_entry_end(&self) -> u64 {
        if let Some(RecoveryTask::Spread { entry_end, .. }) = self.task { entry_end } else { 0 }
    }

    /// Says whom the start-up check or the recovery waits for, and for what.
    pub(crate) fn describe_wait<K>(&self, context: &Context<K>) -> String {
        let mut peers_by_subject: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for peer in context.iter_peers() {
            let subject = match self.find_step(peer) {
                None => continue,
                Some(_) if !context.is_connected(peer) => "a connection",
                Some(Step::Attestation) => "an attestation",
                Some(Step::Page { .. }) if self.needs_checkpoint(context) => {
                    "a report or its checkpoint"
                }
                Some(Step::Page { .. } | Step::Entries(_)) => "a report",
                Some(Step::Chain { .. }) => "reported records",
            };
            peers_by_subject.entry(subject).or_default().push(peer.0);
        }
        let parts = peers_by_subject
            .iter()
            .map(|(subject, peers)| format!("{subject} from validators {peers:?}"));
        Vec::from_iter(parts).join(", ")
    }

    /// Returns whether to download a checkpoint, because reports name one that the validator lacks.
    pub(crate) fn needs_checkpoint<K>(&self, context: &Context<K>) -> bool {
        let committee = context.network.get_committee();
        let blocked_count =
            self.jobs.iter().filter(|job| self.lacks_checkpoint(job.checkpoint)).count();
        let is_quorum_blocked = blocked_count + committee.get_quorum() >= committee.get_size();
        blocked_count > 0 && (is_quorum_blocked || context.timer.now >= self.download_backoff_end)
    }

    fn lacks_checkpoint(&self, rank: CheckpointRank) -> bool {
        matches!(self.task, Some(RecoveryTask::Report { checkpoint, .. }) if checkpoint < rank)
    }

    /// Sends the requests that are due. `is_catching_up(peer, position)` tells whether catch-up is
    /// still fetching the peer's records below `position`, which must not be fetched twice.
    /// `is_downloading` tells whether state sync is fetching a checkpoint.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        is_downloading: bool,
        is_catching_up: impl Fn(ValidatorIndex, ArchivePosition) -> bool,
    ) {
        if self.poll_time.is_some_and(|time| context.timer.poll_deadline(time)) {
            self.poll_time = None;
            context.send_own_request(&Request::Recover(RecoveryInput::Poll), RequestKind::Poll);
        }
        if self.is_validator_active() && self.follower.get_missing_count() == 0 {
            return;
        }
        let mut steps = Vec::new();
        for peer in context.network.get_committee().iter_indexes() {
            self.follower.set_connected(peer, context.is_connected(peer));
            let is_ready = |step: &Step| match *step {
                Step::Chain { start, end } => {
                    !is_catching_up(peer, start + u64::from(get_list_limit(start, end)))
                }
                // The validator would ignore the page.
                Step::Page { .. } => {
                    !(is_downloading
                        && self.lacks_checkpoint(self.jobs[usize::from(peer)].checkpoint))
                }
                Step::Attestation | Step::Entries(_) => true,
            };
            match self.find_step(peer).filter(is_ready) {
                Some(step) => steps.push((peer, step)),
                None => self.discard_queue(peer),
            }
        }
        self.follower.poll_records(&mut context.timer);
        self.execute_effects(context);
        // After a download, new pages name fewer records.
        if context.is_receiving()
            && !is_downloading
            && context.timer.poll_deadline(self.keepalive_time)
        {
            self.send_keepalives(context);
        }
        steps.shuffle(&mut context.random);
        steps.sort_by_key(|(peer, _)| self.jobs[usize::from(*peer)].request_time);
        for (peer, step) in steps {
            let job = &self.jobs[usize::from(peer)];
            if let Some(step) = job.select_step(step)
                && context.is_connected(peer)
                && !self.follower.get_listing(peer).has_queued_records()
                && context.timer.poll_deadline(job.backoff.get_end_time())
                && self
                    .find_window(step)
                    .is_none_or(|window| window.poll_capacity(&mut context.timer))
                && let Some(request) = self.build_request(step)
            {
                let job = &mut self.jobs[usize::from(peer)];
                (job.is_fetching, job.request_time) = (true, context.timer.now);
                let kind = RequestKind::FetchInput { step, is_prefetched: job.submitted_count > 0 };
                if let Some(window) = self.find_window(step) {
                    window.start_fetch(context.timer.now, peer);
                }
                context.send_request(peer, &request, kind);
            }
        }
    }

    fn find_window(&mut self, step: Step) -> Option<&mut Downlink> {
        match step {
            // They are small, and would open the window for the first pages of all reports.
            Step::Attestation | Step::Page { start: ReportPage::CONFIRMATION_START } => None,
            Step::Page { .. } | Step::Entries(_) => Some(&mut self.page_window),
            Step::Chain { .. } => Some(&mut self.list_window),
        }
    }

    /// Tells the validator which reports wait for the relay's link, and not for their signer.
    fn send_keepalives(&mut self, context: &mut Context<impl From<RequestKind>>) {
        self.keepalive_time = context.timer.now + KEEPALIVE_INTERVAL;
        for reporter in context.iter_peers() {
            if let Some(Step::Chain { start, .. }) = self.find_step(reporter)
                && self.jobs[usize::from(reporter)].failure_count <= 1
            {
                let input = RecoveryInput::Chain { reporter, start, ids: Vec::new() };
                context.send_own_request(&Request::Recover(input), RequestKind::Keepalive);
            }
        }
    }

    fn find_step(&self, peer: ValidatorIndex) -> Option<Step> {
        match self.task.as_ref()? {
            RecoveryTask::Idle
            | RecoveryTask::Halted
            | RecoveryTask::Repair
            | RecoveryTask::Spread { .. } => None,
            RecoveryTask::Attest { missing, .. } | RecoveryTask::AttestKey { missing, .. } => {
                missing.contains(&peer).then_some(Step::Attestation)
            }
            RecoveryTask::Report { .. } => Some(match *self.find_report_step(peer)? {
                ReportStep::Page { start } => Step::Page { start },
                ReportStep::Entries(query) => Step::Entries(query),
                ReportStep::Chain { start, end, .. } => Step::Chain { start, end },
            }),
        }
    }

    fn find_report_step(&self, peer: ValidatorIndex) -> Option<&ReportStep> {
        let Some(RecoveryTask::Report { steps, .. }) = &self.task else { return None };
        steps.iter().find(|(reporter, _)| *reporter == peer).map(|(_, step)| step)
    }

    fn build_request(&self, step: Step) -> Option<Request> {
        Some(match (self.task.as_ref()?, step) {
            (RecoveryTask::Attest { challenge, .. }, _) => Request::Attest(*challenge),
            (RecoveryTask::AttestKey { challenge, .. }, _) => Request::AttestKey(*challenge),
            (
                RecoveryTask::Report { challenge, announcements, checkpoint, .. },
                Step::Page { start },
            ) => {
                let (challenge, announcements) = (*challenge, announcements.clone());
                Request::Report { challenge, announcements, start, checkpoint: *checkpoint }
            }
            (RecoveryTask::Report { challenge, announcements, .. }, Step::Entries(query)) => {
                let (challenge, announcements) = (*challenge, announcements.clone());
                Request::ReportEntries { challenge, announcements, query }
            }
            (_, Step::Chain { start, end }) => Request::ListRecords {
                start,
                limit: get_list_limit(start, end),
                checkpoint: CheckpointRank::ZERO,
            },
            _ => return None,
        })
    }

    fn execute_effects(&mut self, context: &mut Context<impl From<RequestKind>>) {
        for effect in self.follower.take_effects() {
            match effect {
                Effect::Fetch { source, request, chunk } => {
                    context.send_request(source, &request, RequestKind::FetchRecords(chunk));
                }
                Effect::Apply { records, batch } => {
                    context.send_records(records, RequestKind::ApplyRecords(batch));
                }
                // The job lists the ids again, because the peer may have rebuilt its archive.
                Effect::Fault { source, .. } => {
                    self.discard_queue(source);
                    self.jobs[usize::from(source)].record_failure(context.timer.now);
                }
                Effect::List { .. }
                | Effect::Fetched { .. }
                | Effect::DuplicateLimitReached { .. } => {}
            }
        }
    }

    pub(crate) fn handle_progress(&mut self, now: Duration, peer: ValidatorIndex) {
        self.page_window.record_progress(now, peer);
        self.list_window.record_progress(now, peer);
        self.follower.handle_progress(now, peer);
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        reply: RequestResult,
    ) {
        let (peer, now) = (reply.validator, context.timer.now);
        match (kind, reply.response) {
            (RequestKind::Poll, response) => {
                self.handle_task(now, response);
                let is_active = self.is_validator_active();
                let interval = if is_active { IDLE_POLL_INTERVAL } else { BUSY_POLL_INTERVAL };
                self.poll_time = Some(context.timer.now + interval);
            }
            (RequestKind::Keepalive, _) => {}
            (RequestKind::FetchInput { step, is_prefetched }, response) => {
                let job = &mut self.jobs[usize::from(peer)];
                (job.is_fetching, job.next_step) = (false, None);
                let mut measures_link = matches!(response, Some(Response::RecordIds(_)));
                if let Some(Response::Report(page)) = &response {
                    job.checkpoint = page.body.checkpoint;
                    job.next_step = (page.body.next)
                        .filter(|start| *start < ReportPage::REQUIRED_ENTRIES_START)
                        .map(|start| Step::Page { start });
                }
                if let Some(page @ (Response::Report(_) | Response::ReportEntries(_))) = &response {
                    let byte_count = get_encoded_length(page).min(TARGET_LIST_BYTES);
                    self.max_page_bytes = self.max_page_bytes.max(byte_count);
                    measures_link = 2 * byte_count >= self.max_page_bytes;
                }
                if let Some(window) = self.find_window(step) {
                    window.finish_fetch(now, peer, reply.send_time, measures_link);
                }
                let list = match &response {
                    Some(Response::RecordIds(list)) => Some(list.clone()),
                    _ => None,
                };
                let Some(input) = response.and_then(|body| build_input(peer, step, body)) else {
                    return self.jobs[usize::from(peer)].record_failure(now);
                };
                let job = &mut self.jobs[usize::from(peer)];
                job.submitted_count += 1;
                let next_step = job.next_step;
                let kind = RequestKind::SubmitInput { peer, step, is_prefetched, next_step, list };
                context.send_own_request(&Request::Recover(input), kind);
            }
            (RequestKind::SubmitInput { peer, step, is_prefetched, next_step, list }, response) => {
                self.handle_task(now, response);
                let (current, job) = (self.find_step(peer), &mut self.jobs[usize::from(peer)]);
                job.submitted_count -= 1;
                if is_prefetched && !job.may_prefetch {
                    // The validator has stopped at an earlier page, whose result has set the backoff.
                } else if current != Some(step) {
                    job.backoff.reset();
                    job.failure_count = 0;
                    job.may_prefetch = next_step.is_some() && current == next_step;
                } else {
                    job.record_failure(now);
                    if let Some(list) = list {
                        self.queue_missing_records(now, peer, &list);
                    }
                }
            }
            (RequestKind::FetchRecords(chunk), response) => {
                self.follower.handle_records(now, chunk, response);
            }
            (RequestKind::ApplyRecords(batch), response) => {
                self.handle_apply_results(now, batch, response);
            }
        }
        self.execute_effects(context);
    }

    fn handle_apply_results(
        &mut self,
        now: Duration,
        batch: ApplyBatch,
        response: Option<Response>,
    ) {
        // The validator has asked for each record, so a duplicate must not rate limit its source.
        let count_as_applied =
            |result: ApplyResult| result.get_applied_id().map_or(result, ApplyResult::Applied);
        let results = match response {
            Some(Response::Applied(results)) => results.into_iter().map(count_as_applied).collect(),
            _ => Vec::new(),
        };
        for id in self.follower.handle_apply_results(now, batch, &results) {
            self.follower.mark_stored(&id);
        }
    }

    fn handle_task(&mut self, now: Duration, response: Option<Response>) {
        match response {
            Some(Response::Task(task)) => {
                if let RecoveryTask::Report { checkpoint, .. } = task {
                    let start_time = *self.report_start_time.get_or_insert(now);
                    if self.lacks_checkpoint(checkpoint) {
                        self.download_backoff_end = now + now.saturating_sub(start_time);
                    }
                }
                self.task = Some(task);
                if self.is_validator_active() {
                    (self.report_start_time, self.download_backoff_end) = (None, Duration::ZERO);
                }
            }
            Some(Response::Rejected(Rejection::Unauthorized)) => {
                tracing::error!("the validator's `relay_key` is not the public key of this relay");
            }
            _ => {}
        }
    }

    /// Queues the records of `list` that the validator has reported as missing.
    fn queue_missing_records(&mut self, now: Duration, peer: ValidatorIndex, list: &RecordIds) {
        let Some(ReportStep::Chain { missing, .. }) = self.find_report_step(peer) else { return };
        let missing_ids: HashSet<_> =
            missing.iter().map_while(|offset| list.ids.get(offset)).collect();
        self.follower.reset_cursor(peer, list.start);
        self.follower.handle_list(now, peer, list, |id| !missing_ids.contains(id));
    }

    fn discard_queue(&mut self, peer: ValidatorIndex) {
        self.follower.reset_cursor(peer, ArchiveCursor::default());
    }
}

fn get_list_limit(start: ArchivePosition, end: ArchivePosition) -> u16 {
    start.count_records_until(end).min(MAX_LIST_LENGTH as u64) as u16
}

/// Returns the input for the own validator, if `response` is what `step` expects from `peer`.
fn build_input(peer: ValidatorIndex, step: Step, response: Response) -> Option<RecoveryInput> {
    match (step, response) {
        (Step::Attestation, Response::Attestation(signed)) if signed.signer == peer => {
            Some(RecoveryInput::Attestation(signed))
        }
        (Step::Attestation, Response::KeyAttestation(signed)) if signed.signer == peer => {
            Some(RecoveryInput::KeyAttestation(signed))
        }
        (Step::Page { .. }, Response::Report(page)) if page.signer == peer => {
            Some(RecoveryInput::Page(page))
        }
        (Step::Entries(_), Response::ReportEntries(page)) if page.signer == peer => {
            Some(RecoveryInput::Entries(page))
        }
        (Step::Chain { start, end }, Response::RecordIds(list))
            if list.start.position == start
                && (1..=get_list_limit(start, end).into()).contains(&list.ids.len()) =>
        {
            Some(RecoveryInput::Chain { reporter: peer, start, ids: list.ids })
        }
        _ => None,
    }
}
