//! One queue of tasks for each class, served by weighted fair queuing: a busy class gets at least
//! its weight's share of the state machine's time, and an idle class leaves its share to the others.
//! Housekeeping competes like a class, so it never starves one. Within their classes, the listed gateways take
//! turns, and each one's tasks keep their order.

use std::vec;

use quorumpay_protocol::{
    Hash, LockPosition, SignedTransfer,
    compact::AccountIndex,
    message::{ApplyResult, Request},
    proposal::{Proposal, ProposalHeader},
};

use super::{
    admission::AdmissionPermit,
    client::{ClientId, ConnectionId, TrafficClass},
    components::{expiry_votes::ExpiryVerification, shed_transfers::VerifiedShedTransfers},
    work::{
        certificates::{PendingCertificate, PendingImport, VerifiedRecord},
        pages::PageResult,
    },
};
use crate::round_robin::RoundRobin;

/// The cost of one step of a task that handles one record or some proofs per step, in the unit of a permit's cost.
const RECORD_STEP_COST: usize = 64 << 10;

/// The virtual time of one housekeeping step: the batches of 2,000 transfers from listed gateways, which
/// take about eight times as long.
const HOUSEKEEPING_DURATION: u64 = 2000 * 146;

#[expect(clippy::large_enum_variant, reason = "nearly every step is a task")]
pub(crate) enum Step {
    Task(Task),
    Housekeeping,
}

/// A new request, or the continuation of one after a job.
pub(crate) enum Task {
    Request(AdmissionPermit, Request),
    Certify(AdmissionPermit, PendingCertificate),
    Apply(ApplyTask),
    /// The senders of consecutive entries of the lock archive, and the number of the first.
    FilterLocks {
        permit: AdmissionPermit,
        start: LockPosition,
        senders: Vec<Option<AccountIndex>>,
        includes_proven: bool,
    },
    /// For each proof, its verified transfers other than the slot's lock.
    StoreProofs(AdmissionPermit, Vec<Vec<SignedTransfer>>),
    LockShedTransfers(AdmissionPermit, Box<VerifiedShedTransfers>),
    AdoptPage(AdmissionPermit, PageResult),
    /// A proposal whose signature is verified.
    RecordProposal(AdmissionPermit, Box<(ProposalHeader, Proposal)>),
    /// The same for a batch, with its id.
    RecordProposals(AdmissionPermit, Hash, Vec<(ProposalHeader, Proposal)>),
    VoteOnExpiries(AdmissionPermit, ExpiryVerification),
}

/// An `Apply` or `ApplyCompact` request. It applies one record per step.
pub(crate) struct ApplyTask {
    pub permit: AdmissionPermit,
    pub serial: u64,
    /// `None` until they are verified. An invalid record is `None`.
    pub records: Option<vec::IntoIter<Option<VerifiedRecord>>>,
    /// The records with an unknown prefix, which are `None` in `records`.
    pub unresolved: PendingImport,
    /// Whether `unresolved` has been tried again after all earlier tasks.
    pub is_retried: bool,
    pub results: Vec<ApplyResult>,
}

impl Task {
    pub fn get_permit(&self) -> &AdmissionPermit {
        match self {
            Self::Request(permit, _)
            | Self::Certify(permit, _)
            | Self::Apply(ApplyTask { permit, .. })
            | Self::FilterLocks { permit, .. }
            | Self::StoreProofs(permit, _)
            | Self::LockShedTransfers(permit, _)
            | Self::RecordProposal(permit, _)
            | Self::RecordProposals(permit, ..)
            | Self::VoteOnExpiries(permit, _)
            | Self::AdoptPage(permit, _) => permit,
        }
    }

    fn get_step_cost(&self) -> usize {
        let cost = self.get_permit().cost;
        if matches!(self, Self::Apply(_) | Self::StoreProofs(..)) {
            cost.min(RECORD_STEP_COST)
        } else {
            cost
        }
    }

    /// Records wait in the queue while a job verifies them, so that they apply in order, and
    /// before any later batch of their queue is screened.
    fn is_ready(&self) -> bool {
        !matches!(self, Self::Apply(ApplyTask { records: None, .. }))
    }
}

/// Returns the virtual time that one unit of cost takes: the inverse of the class's weight.
fn get_stride(class: TrafficClass) -> u64 {
    match class {
        TrafficClass::Gateway => 1,
        TrafficClass::Public | TrafficClass::Relay | TrafficClass::GatewayQuery => 8,
        TrafficClass::Query | TrafficClass::PublicQuery => 16,
    }
}

#[derive(Default)]
pub(crate) struct Scheduler {
    queues: [RoundRobin<Option<ClientId>, Task>; TrafficClass::COUNT],
    /// For each class, the virtual time at which its next step starts.
    start_times: [u64; TrafficClass::COUNT],
    housekeeping_start_time: u64,
    virtual_time: u64,
    next_serial: u64,
}

impl Scheduler {
    pub fn push_back(&mut self, task: Task) {
        let permit = task.get_permit();
        self.queues[permit.class as usize].push_back(permit.get_gateway(), task);
    }

    pub fn push_front(&mut self, task: Task) {
        let permit = task.get_permit();
        self.queues[permit.class as usize].push_front(permit.get_gateway(), task);
    }

    /// Drops the requests of `connection` that have not started, and returns their permits.
    pub fn remove_requests(
        &mut self,
        class: TrafficClass,
        connection: ConnectionId,
    ) -> Vec<AdmissionPermit> {
        let mut permits = Vec::new();
        for task in self.queues[class as usize].take_all() {
            match task {
                Task::Request(permit, _) if permit.connection == connection => permits.push(permit),
                task => self.push_back(task),
            }
        }
        permits
    }

    pub fn has_ready_task(&self, class: TrafficClass) -> bool {
        self.queues[class as usize].has_ready(Task::is_ready)
    }

    pub fn select_step(&mut self, is_housekeeping_due: bool) -> Option<Step> {
        let ready = TrafficClass::ALL.into_iter().filter(|class| self.has_ready_task(*class));
        let next = ready
            .map(|class| (self.start_times[class as usize].max(self.virtual_time), class))
            .min_by_key(|(start_time, _)| *start_time);
        let housekeeping_start = self.housekeeping_start_time.max(self.virtual_time);
        if is_housekeeping_due && next.is_none_or(|(start_time, _)| housekeeping_start < start_time)
        {
            self.virtual_time = housekeeping_start;
            self.housekeeping_start_time = housekeeping_start + HOUSEKEEPING_DURATION;
            return Some(Step::Housekeeping);
        }
        let Some((start_time, class)) = next else {
            // Time that no other class needed is no debt, or a gateway's batch would delay its next one.
            self.virtual_time = self.start_times.into_iter().fold(housekeeping_start, u64::max);
            return None;
        };
        let task = self.queues[class as usize].pop_ready(Task::is_ready)?;
        self.virtual_time = start_time;
        self.start_times[class as usize] =
            start_time + task.get_step_cost() as u64 * get_stride(class);
        Some(Step::Task(task))
    }

    /// Queues a [`Task::Apply`], and returns its serial number for [`Self::fill_records`].
    pub fn push_records(
        &mut self,
        permit: AdmissionPermit,
        records: Option<Vec<Option<VerifiedRecord>>>,
    ) -> u64 {
        self.next_serial += 1;
        let (serial, records) = (self.next_serial, records.map(Vec::into_iter));
        self.push_back(Task::Apply(ApplyTask {
            permit,
            serial,
            records,
            unresolved: PendingImport::default(),
            is_retried: false,
            results: Vec::new(),
        }));
        serial
    }

    /// Makes the waiting [`Task::Apply`] with `serial` ready.
    pub fn fill_records(
        &mut self,
        class: TrafficClass,
        serial: u64,
        records: Vec<Option<VerifiedRecord>>,
        unresolved: PendingImport,
    ) {
        let task = self.queues[class as usize].iter_mut().find_map(|task| match task {
            Task::Apply(task) if task.serial == serial => Some(task),
            _ => None,
        });
        let task = task.expect("the task waits for its job");
        (task.records, task.unresolved) = (Some(records.into_iter()), unresolved);
    }
}
