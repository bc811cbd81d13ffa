//! The two kinds of response that may leave without waiting for a commit.

use quorumpay_protocol::{
    EncodedRecord,
    compact::CompactRecord,
    message::{RecordIds, Rejection, Response},
};

/// A response that reveals no uncommitted state. No variant holds a newly signed statement.
pub(crate) enum ImmediateResponse {
    Rejected(Rejection),
    Done,
    /// The archive shows an entry only after its commit.
    RecordIds(RecordIds),
    Records(Vec<EncodedRecord>),
    CompactRecords(Vec<CompactRecord>),
    Padding {
        size_kib: u8,
    },
}

impl From<ImmediateResponse> for Response {
    fn from(response: ImmediateResponse) -> Self {
        match response {
            ImmediateResponse::Rejected(rejection) => Self::Rejected(rejection),
            ImmediateResponse::Done => Self::Done,
            ImmediateResponse::RecordIds(ids) => Self::RecordIds(ids),
            ImmediateResponse::Records(records) => Self::Records(records),
            ImmediateResponse::CompactRecords(records) => Self::CompactRecords(records),
            ImmediateResponse::Padding { size_kib } => {
                Self::Padding(vec![0; usize::from(size_kib) << 10])
            }
        }
    }
}

/// Counts commits. It is the only source of a [`CommitToken`].
#[derive(Default)]
pub(crate) struct CommitCounter {
    finished_count: u64,
    started_count: u64,
}

/// The number of commits after which some state of the ledger is durable.
#[derive(Clone, Copy)]
pub(crate) struct CommitBarrier(u64);

/// Shows that the commits of a [`CommitBarrier`] have finished.
pub(crate) struct CommitToken(());

impl CommitCounter {
    pub fn get_running_count(&self) -> u64 {
        self.started_count - self.finished_count
    }

    pub fn start_commit(&mut self) {
        self.started_count += 1;
    }

    /// Commits finish in the order of their starts.
    pub fn finish_commit(&mut self) {
        assert!(self.get_running_count() > 0, "commit {} has not started", self.finished_count + 1);
        self.finished_count += 1;
    }

    /// Returns the barrier after the running commits, and after the next one if `includes_next`.
    pub fn create_barrier(&self, includes_next: bool) -> CommitBarrier {
        CommitBarrier(self.started_count + u64::from(includes_next))
    }

    pub fn pass_barrier(&self, barrier: CommitBarrier) -> Option<CommitToken> {
        (self.finished_count >= barrier.0).then_some(CommitToken(()))
    }
}
