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
    is_running: bool,
}

/// The number of commits after which some state of the ledger is durable.
#[derive(Clone, Copy)]
pub(crate) struct CommitBarrier(u64);

/// Shows that the commits of a [`CommitBarrier`] have finished.
pub(crate) struct CommitToken(());

impl CommitCounter {
    pub fn is_running(&self) -> bool {
        self.is_running
    }

    pub fn start_commit(&mut self) {
        assert!(!self.is_running, "commit {} is still running", self.finished_count + 1);
        self.is_running = true;
    }

    pub fn finish_commit(&mut self) {
        assert!(self.is_running, "commit {} has not started", self.finished_count + 1);
        self.is_running = false;
        self.finished_count += 1;
    }

    /// Returns the barrier after the running commit, and after the next one if `includes_next`.
    pub fn create_barrier(&self, includes_next: bool) -> CommitBarrier {
        CommitBarrier(self.finished_count + u64::from(self.is_running) + u64::from(includes_next))
    }

    pub fn pass_barrier(&self, barrier: CommitBarrier) -> Option<CommitToken> {
        (self.finished_count >= barrier.0).then_some(CommitToken(()))
    }
}
