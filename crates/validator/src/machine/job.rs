//! Work for other threads, and its results.

use quorumpay_protocol::{
    RecordId,
    message::{Response, VoteReply},
};

use super::{
    admission::AdmissionPermit,
    client::{ClientId, TrafficClass},
    components::{account_reads::EvaluatedRead, reported_sequences::Generation},
    durable::{CommitBarrier, CommitToken, ImmediateResponse},
    lock_compaction::SlotTransfers,
    scheduler::Task,
    work::{
        batches::{UnsignedVote, VerifiedBatch},
        certificates::{PendingImport, VerifiedRecord},
        checkpoint_builder::CheckpointResult,
        download::{DownloadResult, ResumedDownload},
    },
};

/// The admission cost of about 1,700 payments or 3,500 preflights, which take 1 to 3 ms.
pub(super) const MAX_SHORT_JOB_COST: usize = 256 << 10;

/// Hashing, verification or an archive read, which any thread may run in any order.
pub struct Job {
    class: TrafficClass,
    gateway: Option<ClientId>,
    is_short: bool,
    work: Box<dyn FnOnce() -> JobResult + Send>,
}

impl Job {
    pub(super) fn new(
        class: TrafficClass,
        work: impl FnOnce() -> JobResult + Send + 'static,
    ) -> Self {
        Self { class, gateway: None, is_short: false, work: Box::new(work) }
    }

    /// Marks the job as the work of one listed gateway alone.
    pub(super) fn assign_gateway(self, gateway: Option<ClientId>) -> Self {
        Self { gateway, ..self }
    }

    /// Declares that the job does no I/O, and serves requests whose admission costs add up to `cost`.
    pub(super) fn assign_cost(self, cost: usize) -> Self {
        Self { is_short: self.class == TrafficClass::Gateway && cost < MAX_SHORT_JOB_COST, ..self }
    }

    /// Returns whether it is a listed gateway's job that their socket thread may run itself.
    pub fn is_short(&self) -> bool {
        self.is_short
    }

    pub fn get_gateway(&self) -> Option<ClientId> {
        self.gateway
    }

    pub fn get_class(&self) -> TrafficClass {
        self.class
    }

    pub fn run(self) -> Completion {
        Completion(self.class, (self.work)())
    }
}

pub struct Completion(pub(super) TrafficClass, pub(super) JobResult);

impl Completion {
    pub fn is_checkpoint_step(&self) -> bool {
        matches!(
            self.1,
            JobResult::Checkpoint(_) | JobResult::Download(..) | JobResult::ResumedDownload(..)
        )
    }
}

pub(crate) enum JobResult {
    /// The batches of the verification with this serial number.
    Batches(u64, Vec<VerifiedBatch>),
    Reads(Generation, Vec<EvaluatedRead>),
    /// The records of the task with this serial number. An invalid one is `None`.
    Records(u64, Vec<Option<VerifiedRecord>>, PendingImport),
    /// The record for an `ApplyPayment` request.
    FoundRecord(AdmissionPermit, Box<VerifiedRecord>),
    /// The ids in the validator's own archive.
    ArchivedIds(Vec<RecordId>),
    /// The entries that a step of the lock archive's compaction copies.
    ArchivedSlots(anyhow::Result<SlotTransfers>),
    Resume(Task),
    Checkpoint(CheckpointResult),
    Download(AdmissionPermit, DownloadResult),
    ResumedDownload(AdmissionPermit, Option<ResumedDownload>),
    /// The result of a job of the archive server, its client, and the bytes that it has read.
    Query(Box<JobResult>, ClientId, usize),
    /// Votes whose locks are durable at the barrier.
    SignedVotes(CommitBarrier, Vec<(UnsignedVote, VoteReply)>),
    Immediate(AdmissionPermit, ImmediateResponse),
    /// A response to a job that started after the commit of the state that it reveals.
    Committed(AdmissionPermit, CommitToken, Response),
}
