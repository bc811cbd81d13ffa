//! The courier of the own validator's start-up check and recovery.
//!
//! The validator verifies and decides everything. The courier runs one job for each peer that the
//! current [`RecoveryTask`] names. A job has one request in flight and backs off when it makes no
//! progress, so a faulty peer delays only its own job, and any quorum of jobs suffices.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use quorumpay_protocol::{
    RecordId, ValidatorIndex,
    limits::MAX_LIST_LENGTH,
    message::{Rejection, Request, Response},
    recovery::{RecoveryInput, RecoveryTask, ReportStep},
};
use quorumpay_service::Backoff;

use crate::context::{Context, Reply};

/// An active validator can start a recovery at any time, when it sees a later signature of its own.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each submission also returns the task, so this matters only while no peer answers.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const JOB_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));
/// Records of one fetch. The peer answers a prefix if they exceed 1 MiB.
const MAX_FETCH_RECORDS: usize = 256;
/// How long a job waits for a record that another job is fetching, before it fetches the record too.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(500);
const CLAIM_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Sixteen lists of ids. Forgetting a delivery costs at most a repeated fetch.
const MAX_DELIVERIES: usize = 16 * MAX_LIST_LENGTH;

pub(crate) enum RequestKind {
    Poll,
    /// An attestation, a report page or chain ids, from a peer.
    FetchInput(Step),
    /// The same, to the own validator. `ids` are the chain ids, if any.
    SubmitInput {
        peer: ValidatorIndex,
        step: Step,
        ids: Vec<RecordId>,
    },
    FetchRecords(Vec<RecordId>),
    ApplyRecords {
        peer: ValidatorIndex,
        record_count: usize,
    },
}

/// What a task needs next from one peer. A job has made progress when its step changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Step {
    Attestation,
    Page { start: u32 },
    Chain { start: u64, end: u64 },
}

struct Job {
    is_busy: bool,
    backoff: Backoff,
    /// Positions and ids of the peer's records that the validator lacked at `report_time`.
    missing: VecDeque<(u64, RecordId)>,
    report_time: Duration,
}

impl Job {
    const IDLE: Self = Self {
        is_busy: false,
        backoff: JOB_BACKOFF,
        missing: VecDeque::new(),
        report_time: Duration::ZERO,
    };
}

/// The latest attempt to hand over a record. Reporters mostly lack the same records.
#[derive(Clone, Copy)]
enum Delivery {
    Started(Duration),
    Applied(Duration),
}

pub(crate) struct RecoveryClient {
    /// `None` until the own validator has answered on its current connection.
    task: Option<RecoveryTask>,
    /// `None` while a poll is in flight.
    poll_time: Option<Duration>,
    jobs: Vec<Job>,
    deliveries: BTreeMap<RecordId, Delivery>,
}

impl RecoveryClient {
    pub(crate) fn new<K>(context: &Context<K>) -> Self {
        Self {
            task: None,
            poll_time: Some(Duration::ZERO),
            jobs: context.network.get_committee().iter_indexes().map(|_| Job::IDLE).collect(),
            deliveries: BTreeMap::new(),
        }
    }

    pub(crate) fn is_validator_active(&self) -> bool {
        self.task == Some(RecoveryTask::Idle)
    }

    /// Sends the requests that are due. `is_catching_up(peer, position)` tells whether catch-up is
    /// still handing over the peer's records below `position`, which it does much faster.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        is_catching_up: impl Fn(ValidatorIndex, u64) -> bool,
    ) {
        if self.poll_time.is_some_and(|time| context.timer.poll_deadline(time)) {
            self.poll_time = None;
            context.send_own_request(&Request::Recover(RecoveryInput::Poll), RequestKind::Poll);
        }
        for peer in context.network.get_committee().iter_indexes() {
            let job = &self.jobs[usize::from(peer)];
            let Some(step) = self.find_step(peer) else { continue };
            if job.is_busy
                || !context.is_connected(peer)
                || !context.timer.poll_deadline(job.backoff.get_end_time())
            {
                continue;
            }
            if let Step::Chain { start, end } = step {
                let list_end = start + u64::from(get_list_limit(start, end));
                if is_catching_up(peer, list_end) || self.fetch_missing_records(context, peer) {
                    continue;
                }
            }
            if let Some(request) = self.build_request(step) {
                self.jobs[usize::from(peer)].is_busy = true;
                context.send_request(peer, &request, RequestKind::FetchInput(step));
            }
        }
    }

    fn find_step(&self, peer: ValidatorIndex) -> Option<Step> {
        match self.task.as_ref()? {
            RecoveryTask::Idle => None,
            RecoveryTask::Attest { missing, .. } => {
                missing.contains(&peer).then_some(Step::Attestation)
            }
            RecoveryTask::Report { .. } => Some(match *self.find_report_step(peer)? {
                ReportStep::Page { start } => Step::Page { start },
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
            (RecoveryTask::Report { challenge, announcements, .. }, Step::Page { start }) => {
                let (challenge, announcements) = (*challenge, announcements.clone());
                Request::Report { challenge, announcements, start }
            }
            (_, Step::Chain { start, end }) => {
                Request::ListRecords { start, limit: get_list_limit(start, end) }
            }
            _ => return None,
        })
    }

    /// Fetches the job's next missing records, or waits for the job that is fetching them. Returns
    /// false if none is left.
    fn fetch_missing_records(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        peer: ValidatorIndex,
    ) -> bool {
        let job = &mut self.jobs[usize::from(peer)];
        job.missing.retain(|(_, id)| match self.deliveries.get(id) {
            Some(Delivery::Applied(time)) => *time < job.report_time,
            _ => true,
        });
        let (mut positions, mut ids) = (Vec::new(), Vec::new());
        for (position, id) in job.missing.iter().take(MAX_FETCH_RECORDS) {
            if let Some(Delivery::Started(time)) = self.deliveries.get(id)
                && context.timer.now < *time + CLAIM_TIMEOUT
            {
                context.timer.arm_timeout(context.timer.now + CLAIM_POLL_INTERVAL);
                break;
            }
            self.deliveries.insert(*id, Delivery::Started(context.timer.now));
            positions.push(*position);
            ids.push(*id);
        }
        if !positions.is_empty() {
            job.is_busy = true;
            let kind = RequestKind::FetchRecords(ids);
            context.send_request(peer, &Request::FetchCompactRecords(positions), kind);
        }
        !job.missing.is_empty()
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        reply: Reply,
    ) {
        let peer = reply.validator;
        match (kind, reply.response) {
            (RequestKind::Poll, response) => {
                self.handle_task(response);
                let is_active = self.is_validator_active();
                let interval = if is_active { IDLE_POLL_INTERVAL } else { BUSY_POLL_INTERVAL };
                self.poll_time = Some(context.timer.now + interval);
            }
            (RequestKind::FetchInput(step), response) => {
                let Some(input) = response.and_then(|body| build_input(peer, step, body)) else {
                    return self.finish_step(context, peer, false);
                };
                let ids = match &input {
                    RecoveryInput::Chain { ids, .. } => ids.clone(),
                    _ => Vec::new(),
                };
                let kind = RequestKind::SubmitInput { peer, step, ids };
                context.send_own_request(&Request::Recover(input), kind);
            }
            (RequestKind::SubmitInput { peer, step, ids }, response) => {
                self.handle_task(response);
                let has_progress = self.find_step(peer) != Some(step);
                self.finish_step(context, peer, has_progress);
                if !has_progress {
                    self.queue_missing_records(peer, &ids, reply.send_time);
                }
            }
            (RequestKind::FetchRecords(ids), Some(Response::CompactRecords(records)))
                if (1..=ids.len()).contains(&records.len()) =>
            {
                let kind = RequestKind::ApplyRecords { peer, record_count: ids.len() };
                let request = Request::ApplyCompact(ids.into_iter().zip(records).collect());
                context.send_own_request(&request, kind);
            }
            (
                RequestKind::ApplyRecords { peer, record_count },
                Some(Response::Applied(results)),
            ) => {
                let job = &mut self.jobs[usize::from(peer)];
                for (_, id) in job.missing.iter().take(record_count) {
                    self.deliveries.remove(id);
                }
                for result in results {
                    match job.missing.pop_front() {
                        Some((_, id)) if result.get_applied_id() == Some(id) => {
                            self.deliveries.insert(id, Delivery::Applied(context.timer.now));
                        }
                        _ => return self.finish_step(context, peer, false),
                    }
                }
                job.is_busy = false;
            }
            (RequestKind::FetchRecords(_), _) => self.finish_step(context, peer, false),
            (RequestKind::ApplyRecords { peer, .. }, _) => self.finish_step(context, peer, false),
        }
    }

    fn handle_task(&mut self, response: Option<Response>) {
        match response {
            Some(Response::Task(task)) => {
                if task == RecoveryTask::Idle || self.deliveries.len() > MAX_DELIVERIES {
                    self.deliveries.clear();
                }
                self.task = Some(task);
            }
            Some(Response::Rejected(Rejection::Unauthorized)) => {
                tracing::error!("the validator's `relay_key` is not the public key of this relay");
            }
            _ => {}
        }
    }

    fn finish_step<K>(&mut self, context: &Context<K>, peer: ValidatorIndex, has_progress: bool) {
        let job = &mut self.jobs[usize::from(peer)];
        let mut backoff = job.backoff;
        *job = Job::IDLE;
        if !has_progress {
            backoff.record_failure(context.timer.now);
            job.backoff = backoff;
        }
    }

    fn queue_missing_records(&mut self, peer: ValidatorIndex, ids: &[RecordId], time: Duration) {
        if let Some(ReportStep::Chain { start, missing, .. }) = self.find_report_step(peer) {
            let records = missing.iter().map_while(|offset| {
                ids.get(offset).map(|id| (start.saturating_add(offset as u64), *id))
            });
            let missing = records.collect();
            let job = &mut self.jobs[usize::from(peer)];
            (job.missing, job.report_time) = (missing, time);
        }
    }
}

fn get_list_limit(start: u64, end: u64) -> u16 {
    end.saturating_sub(start).min(MAX_LIST_LENGTH as u64) as u16
}

/// Returns the input for the own validator, if `response` is what `step` expects from `peer`.
fn build_input(peer: ValidatorIndex, step: Step, response: Response) -> Option<RecoveryInput> {
    match (step, response) {
        (Step::Attestation, Response::Attestation(signed)) if signed.signer == peer => {
            Some(RecoveryInput::Attestation(signed))
        }
        (Step::Page { .. }, Response::Report(page)) if page.signer == peer => {
            Some(RecoveryInput::Page(page))
        }
        (Step::Chain { start, end }, Response::RecordIds(list))
            if list.start.record_count == start
                && list.ids.len() <= get_list_limit(start, end).into() =>
        {
            Some(RecoveryInput::Chain { reporter: peer, start, ids: list.ids })
        }
        _ => None,
    }
}
