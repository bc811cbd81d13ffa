//! The policy of each request: who may send it, its traffic class, and the state in which the
//! validator serves it. [`get_request_policy`] has no default, so a new request must state all three.

#![deny(clippy::wildcard_enum_match_arm)]

use quorumpay_protocol::{
    access::SlotQuery,
    checkpoint::SyncInput,
    evidence::DoubleSigningRequest,
    message::{Rejection, Request},
    recovery::{Phase, RecoveryInput},
};

use super::client::{Role, TrafficClass};
use crate::PruningWait;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Access {
    Anyone,
    /// Delegates, listed gateways and the validator's own relay.
    Delegates,
    OwnRelay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestKind {
    Payment,
    /// Its verification starts at admission, and it keeps its position in the queue meanwhile.
    Certificate,
    /// Monitoring, which must not wait behind archive reads.
    Status,
    Query,
}

/// The lowest state of the validator that serves a request. Each includes the ones above it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RequiredState {
    /// The validator may be checking or recovering.
    AnyPhase,
    /// It has forgotten no vote.
    Active,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LedgerUse {
    Reads,
    /// The request may append to the log, so the disk must have room.
    Writes,
    /// It writes only another validator's announcement, which a recovery of this one learns again. So
    /// validators that have lost their logs can still recover one after another. The report's job refuses
    /// unless that recovery is certain.
    Reports,
    /// It stores a checkpoint, which may free a full disk.
    Downloads,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct RequestPolicy {
    access: Access,
    pub kind: RequestKind,
    required_state: RequiredState,
    ledger_use: LedgerUse,
}

pub(crate) fn get_request_policy(request: &Request) -> RequestPolicy {
    use self::{Access::*, LedgerUse::*, RequestKind::*, RequiredState::*};
    let (access, kind, required_state, ledger_use) = match request {
        Request::Vote(_)
        | Request::HintedVote(_)
        | Request::PartialVote(_)
        | Request::PrefixedVote(_)
        | Request::ExpiryVote(_) => (Anyone, Payment, Active, Writes),
        Request::Read(_) | Request::ReadPartial(_) | Request::ReadAccounts(_) => {
            (Anyone, Payment, Active, Reads)
        }
        Request::Preflight(_) | Request::PrefixedPreflight(_) => (Anyone, Payment, Active, Reads),
        Request::Certify(_) | Request::Apply(_) => (Anyone, Certificate, AnyPhase, Writes),
        Request::ApplyCompact(_) => (OwnRelay, Certificate, AnyPhase, Writes),
        Request::GetStatus
        | Request::GetHintDemand
        | Request::GetRelease
        | Request::ListChangedKeys => (Anyone, Status, AnyPhase, Reads),
        // A validator that may have forgotten a lock must not report its slot as unlocked.
        Request::QuerySlots(queries) | Request::QuerySlotDetails(queries) => {
            (get_slot_access(queries), Query, Active, Reads)
        }
        Request::QuerySignedSlot { query, .. } | Request::QuerySignedSlotDetails { query, .. } => {
            (get_slot_access(&[*query]), Query, Active, Reads)
        }
        Request::Propose(_) | Request::ProposeBatch(_) => (Anyone, Query, Active, Writes),
        Request::GetCertificate(query) => (get_slot_access(&[*query]), Query, AnyPhase, Reads),
        Request::SubmitProofs(_) | Request::ApplyPayment(_) | Request::Announce(_) => {
            (Anyone, Query, AnyPhase, Writes)
        }
        Request::Attest(_)
        | Request::AttestKey(_)
        | Request::ListCheckpoints
        | Request::CancelDeferred => (Anyone, Query, AnyPhase, Reads),
        Request::Report { .. } | Request::ReportEntries { .. } => {
            (Delegates, Query, Active, Reports)
        }
        Request::ListRecords { .. }
        | Request::FetchRecords(_)
        | Request::FetchCompactRecords(_)
        | Request::FetchChunk { .. }
        | Request::GetPadding { .. }
        | Request::ListLocks { .. }
        | Request::Audit { .. }
        | Request::Acknowledge(_)
        | Request::Authorize(_) => (Delegates, Query, AnyPhase, Reads),
        // Their verification needs no prior trust, and a new key has no delegation yet. They are few, and
        // use the reserved space: without them, no checkpoint frees a full disk and no new key gets a report.
        Request::SubmitKeyChanges(_) | Request::ListKeyChanges { .. } => {
            (Anyone, Query, AnyPhase, Reads)
        }
        Request::SubmitNetworkEntries(_) => (Delegates, Query, AnyPhase, Writes),
        Request::ListNetworkEntries { .. }
        | Request::ListUndoneOrders
        | Request::FindMissingEntries(_) => (Delegates, Query, AnyPhase, Reads),
        // It promises to refuse votes, so it needs a log that will have the orders after a restart.
        Request::QueryOrders(_) => (Delegates, Query, Active, Writes),
        Request::GetCheckpointProgress => (Delegates, Query, Active, Reads),
        Request::GetDelegation { .. }
        | Request::AdvanceCheckpoint(_)
        | Request::Repair(_)
        | Request::ListDecisions { .. } => (OwnRelay, Query, AnyPhase, Reads),
        Request::Recover(input) => match input {
            // Evidence of a rollback is recorded even in the space that `min_free_bytes` reserves.
            RecoveryInput::Poll
            | RecoveryInput::Attestation(_)
            | RecoveryInput::KeyAttestation(_) => (OwnRelay, Query, AnyPhase, Reads),
            RecoveryInput::Page(_) | RecoveryInput::Entries(_) | RecoveryInput::Chain { .. } => {
                (OwnRelay, Query, AnyPhase, Writes)
            }
        },
        Request::Sync(input) => match input {
            SyncInput::Poll => (OwnRelay, Query, AnyPhase, Reads),
            SyncInput::Start(_) | SyncInput::Chunk(_) | SyncInput::Resume => {
                (OwnRelay, Query, AnyPhase, Downloads)
            }
        },
        Request::DoubleSigning(request) => match request {
            DoubleSigningRequest::SignHeartbeat(_) => (Delegates, Query, AnyPhase, Reads),
            // An exchange checks its client, whose delegation may have expired.
            DoubleSigningRequest::ExchangeHeartbeat(_)
            | DoubleSigningRequest::SubmitEvidence(_)
            | DoubleSigningRequest::ListEvidence => (Anyone, Query, AnyPhase, Reads),
        },
    };
    RequestPolicy { access, kind, required_state, ledger_use }
}

/// Returns whether `request` is neither part of a payment nor monitoring.
pub(crate) fn is_query(request: &Request) -> bool {
    get_request_policy(request).kind == RequestKind::Query
}

/// The job that serves a public client verifies the proofs.
fn get_slot_access(queries: &[SlotQuery]) -> Access {
    if queries.iter().all(|query| query.proof.is_some()) {
        Access::Anyone
    } else {
        Access::Delegates
    }
}

/// The state of the validator, as far as a policy depends on it.
#[derive(Clone, Copy)]
pub(crate) struct Availability {
    pub phase: Phase,
    pub is_catching_up: bool,
    pub is_disk_full: bool,
    pub is_log_lost: bool,
    pub pruning_wait: PruningWait,
    /// Whether the newest checkpoint has as many transfers as the ledger, so that the next needs a payment.
    pub is_checkpoint_current: bool,
}

impl Availability {
    /// Returns whether the validator can take locks and apply certificates.
    pub fn can_write(self) -> bool {
        self.phase == Phase::Active && !self.is_disk_full && !self.is_log_lost
    }

    /// Returns whether the validator serves vote requests.
    pub fn can_lock(self) -> bool {
        self.can_write() && !self.lacks_payment_space()
    }

    pub fn can_sign_checkpoint(self) -> bool {
        self.phase == Phase::Active && !self.lacks_checkpoint_space() && !self.is_log_lost
    }

    pub fn lacks_checkpoint_space(self) -> bool {
        self.is_disk_full && self.pruning_wait == PruningWait::None
    }

    fn lacks_catch_up_space(self) -> bool {
        self.is_disk_full
            || (self.pruning_wait == PruningWait::CheckpointsOnly && !self.is_checkpoint_current)
    }

    pub fn lacks_payment_space(self) -> bool {
        self.is_disk_full || (self.pruning_wait != PruningWait::None && !self.is_checkpoint_current)
    }
}

impl RequestPolicy {
    /// Returns the class in which a client with `role` is served, if it may send the request.
    pub fn select_class(self, role: Role) -> Result<TrafficClass, Rejection> {
        let is_permitted = match self.access {
            Access::Anyone => true,
            Access::Delegates => role.can_read_history(),
            Access::OwnRelay => role == Role::Relay,
        };
        if !is_permitted {
            return Err(Rejection::Unauthorized);
        }
        use RequestKind::*;
        Ok(match (role, self.kind) {
            (Role::Relay, Payment | Certificate | Status | Query) => TrafficClass::Relay,
            (Role::Gateway, Payment | Certificate) => TrafficClass::Gateway,
            (Role::Gateway, Status | Query) => TrafficClass::GatewayQuery,
            (Role::Delegate | Role::Public, Payment | Certificate | Status) => TrafficClass::Public,
            (Role::Delegate, Query) => TrafficClass::Query,
            (Role::Public, Query) => TrafficClass::PublicQuery,
        })
    }

    pub fn check_availability(self, availability: Availability) -> Result<(), Rejection> {
        let Availability { phase, is_disk_full, is_log_lost, .. } = availability;
        let lacks_space = match (self.ledger_use, self.kind, self.access) {
            (LedgerUse::Reads, ..) => false,
            (LedgerUse::Downloads, ..) => availability.lacks_checkpoint_space(),
            (_, RequestKind::Query, _) => is_disk_full,
            (.., Access::OwnRelay) => availability.lacks_catch_up_space(),
            _ => availability.lacks_payment_space(),
        };
        if (self.required_state >= RequiredState::Active && phase != Phase::Active)
            || (matches!(self.ledger_use, LedgerUse::Writes | LedgerUse::Downloads) && is_log_lost)
        {
            Err(Rejection::NotActive)
        } else if lacks_space {
            Err(Rejection::DiskFull)
        } else {
            Ok(())
        }
    }
}
