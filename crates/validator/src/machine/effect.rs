//! The inputs and outputs of the state machine.

use quorumpay_ledger::Changes;
use quorumpay_protocol::{
    RecordId,
    message::{Envelope, Response},
};
use quorumpay_storage::Uncommitted;

use super::{
    Class, ConnectionId, IncomingRequest,
    admission::Ticket,
    applying::VerifiedRecord,
    scheduler::Task,
    voting::{UnsignedVote, VerifiedBatch},
};

pub enum Event {
    Request(IncomingRequest),
    /// The connection is closed, and sends no further request.
    Disconnected(ConnectionId),
    /// The result of [`Job::run`].
    Completed(Completion),
    /// The last [`Commit`] is durable.
    Committed,
    /// Whether a disk has too little free space.
    DiskFull(bool),
}

pub enum Effect {
    /// An output that depends on no state.
    Output(Output),
    /// For [`crate::Store::commit`]. The next one follows [`Event::Committed`].
    Commit(Commit),
}

pub enum Output {
    Reply(Reply),
    Job(Job),
}

pub struct Reply {
    pub connection: ConnectionId,
    pub response: Envelope<Response>,
}

/// Changes of the ledger, and the outputs that must wait until those are durable.
pub struct Commit {
    pub(crate) changes: Changes,
    pub(crate) outputs: Uncommitted<Vec<Output>>,
    pub(crate) starts_snapshot: bool,
}

impl Commit {
    /// Returns the size of the log payload. A commit without one needs no sync.
    pub fn get_log_bytes(&self) -> usize {
        self.changes.log.len()
    }
}

/// Hashing, verification or an archive read, which any thread may run in any order.
pub struct Job {
    class: Class,
    work: Box<dyn FnOnce() -> JobResult + Send>,
}

impl Job {
    pub(super) fn new(class: Class, work: impl FnOnce() -> JobResult + Send + 'static) -> Self {
        Self { class, work: Box::new(work) }
    }

    pub fn get_class(&self) -> Class {
        self.class
    }

    pub fn run(self) -> Completion {
        Completion(self.class, (self.work)())
    }
}

pub struct Completion(pub(super) Class, pub(super) JobResult);

pub(super) enum JobResult {
    /// The batches of the verification with this serial number.
    Votes(u64, Vec<VerifiedBatch>),
    /// The records of the task with this serial number. An invalid one is `None`.
    Records(u64, Vec<Option<VerifiedRecord>>),
    /// The ids in the validator's own archive.
    RecordIds(Vec<RecordId>),
    Resume(Task),
    /// The result of a job of the query queue, its connection, and the bytes that it has read.
    Query(Box<JobResult>, ConnectionId, usize),
    /// Votes whose locks are durable.
    SignedVotes(Vec<(UnsignedVote, Response)>),
    /// A response that leaves at once. The job has read only the archives, or has followed the commit
    /// of everything else that it depends on.
    Durable(Ticket, Response),
}
