//! The inputs and outputs of the state machine.

use quorumpay_ledger::{Changes, CheckpointTable};
use quorumpay_protocol::{
    Incarnation, KeyId,
    message::{Envelope, Request, Response},
};
use quorumpay_storage::Uncommitted;

use super::{
    client::ConnectionId,
    incoming::IncomingRequest,
    job::{Completion, Job},
};
use crate::PruningWait;

pub enum Event {
    Request(IncomingRequest),
    /// Requests of the public that the host has refused as `overloaded`.
    Shed(Vec<Request>),
    /// The connection is closed, and sends no further request.
    Disconnected(ConnectionId),
    /// The result of [`Job::run`].
    Completed(Completion),
    /// [`crate::LedgerStore::write_frame`] has returned for the only running [`Commit`], so the next may start.
    /// The host need not report this.
    Logged,
    /// The oldest running [`Commit`] is durable. It precedes the completion of any job of that commit.
    Committed,
    /// A [`Commit`], or the snapshot of its installation, waits for free space.
    CommitBlocked,
    /// The snapshot of an installed checkpoint is durable. See [`crate::Maintenance::write_snapshot`].
    Installed,
    /// Whether a disk has too little free space.
    DiskFull(bool),
    PruningWait(PruningWait),
    /// A restart would fail, so a new snapshot is due.
    SnapshotDamaged,
    /// See [`crate::FileLoss::is_log_lost`].
    LogLost(bool),
    /// A snapshot would free space on a full disk.
    SnapshotDue,
    /// The free bytes of the data disk, which bound the snapshot of an installation.
    FreeBytes(u64),
    /// The total of `Commit::catch_up_bytes` for which the disks had room at the last check.
    CatchUpLimit(u64),
}

pub enum Effect {
    /// An action that depends on no uncommitted state.
    Action(Action),
    /// For [`crate::LedgerStore::commit`]. The next one follows [`Event::Logged`] or [`Event::Committed`].
    Commit(Commit),
}

/// What decides how much CPU time the host gives to the traffic beside the listed gateways' payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    pub has_vote_backlog: bool,
    pub is_catching_up: bool,
}

pub enum Action {
    Reply(RoutedResponse),
    Job(Job),
}

pub struct RoutedResponse {
    pub connection: ConnectionId,
    pub response: Envelope<Response>,
}

/// Changes of the ledger, and the actions that must wait until those are durable.
pub struct Commit {
    pub(crate) changes: Changes,
    pub(crate) actions: Uncommitted<Vec<Action>>,
    pub(crate) starts_snapshot: bool,
    /// Whether that snapshot is the only record of an installed checkpoint.
    pub(crate) is_installation: bool,
    pub(crate) checkpoints: CheckpointTable,
    /// The entries of the lock archive to which the state no longer refers.
    pub(crate) unreferenced_lock_count: u64,
    pub(crate) checkpoint_bytes: u64,
    /// The bytes that catch-up has added to the log and the archive since the start, up to this commit.
    pub(crate) catch_up_bytes: u64,
    pub(crate) watermark: WatermarkUpdate,
}

/// What the watermark must reflect before the actions of a commit leave.
#[derive(Clone, Copy)]
pub(crate) struct WatermarkUpdate {
    pub recorded_incarnation: Option<Incarnation>,
    /// The key of this process once it may have voted, after which no earlier log may return.
    pub active_key: Option<KeyId>,
}

impl Commit {
    /// Returns the size of the log payload. A commit without one needs no sync.
    pub fn get_log_bytes(&self) -> usize {
        self.changes.log.len()
    }
}
