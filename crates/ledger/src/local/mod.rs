//! Local state: what this validator has received and promised. It differs between validators that
//! have applied the same certificates.

pub mod change_log;
pub mod checkpoints;
pub mod decline;
pub mod deferred;
pub mod incarnations;
pub mod lock_allowance;
pub mod locks;
pub mod openings;
pub mod pause_requests;
pub mod proposals;

use quorumpay_protocol::{NetworkEntryTable, NetworkId};

use self::{
    change_log::ChangeLog, checkpoints::CheckpointTable, decline::DeclinePolicy,
    deferred::DeferredSet, incarnations::IncarnationTable, lock_allowance::LockAllowance,
    locks::LockTable, openings::OpeningAllowance, pause_requests::PauseRequests,
    proposals::ProposalTable,
};

pub struct LocalState {
    pub locks: LockTable,
    pub deferred: DeferredSet,
    pub decline_policy: DeclinePolicy,
    pub opening_allowance: OpeningAllowance,
    /// For the locks that a recovery has inherited, so that new transfers cannot delay a final one.
    pub inherited_allowance: OpeningAllowance,
    pub lock_allowance: LockAllowance,
    /// Like `inherited_allowance`.
    pub inherited_lock_allowance: LockAllowance,
    pub incarnations: IncarnationTable,
    pub checkpoints: CheckpointTable,
    pub proposals: ProposalTable,
    pub pause_requests: PauseRequests,
    pub network_entries: NetworkEntryTable,
    pub log: ChangeLog,
}

impl LocalState {
    pub fn new(network_id: NetworkId) -> Self {
        Self {
            locks: LockTable::new(network_id),
            deferred: DeferredSet::default(),
            decline_policy: DeclinePolicy::default(),
            opening_allowance: OpeningAllowance::default(),
            inherited_allowance: OpeningAllowance::default(),
            lock_allowance: LockAllowance::default(),
            inherited_lock_allowance: LockAllowance::default(),
            incarnations: IncarnationTable::default(),
            checkpoints: CheckpointTable::default(),
            proposals: ProposalTable::default(),
            pause_requests: PauseRequests::default(),
            network_entries: NetworkEntryTable::default(),
            log: ChangeLog::default(),
        }
    }
}
