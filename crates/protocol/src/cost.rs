//! The cost of a request, and how much of it a listed gateway may leave unanswered at a validator.
//!
//! Both ends compute the same cost, so a gateway that keeps to its windows never has a payment rejected for load.

#![deny(clippy::wildcard_enum_match_arm)]

use crate::{
    codec, limits::KEY_CHANGE_PAGE_LENGTH, limits::TARGET_LIST_BYTES, message::Request,
    recovery::RecoveryInput,
};

/// The fixed cost of a request, mostly its signature, in frame bytes that cost as much CPU time.
pub const BASE_REQUEST_COST: usize = 2 << 10;
/// A record of about 1,000 transfers, expanded.
const RECORD_BYTES: usize = 64 << 10;
/// A slot's status with a lock that has one output.
const SLOT_STATUS_BYTES: usize = 256;

/// Each class has its own window, so that none can crowd out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RequestClass {
    Certificate,
    Vote,
    Read,
    Query,
    Preflight,
}

impl RequestClass {
    pub const COUNT: usize = 5;
    pub const ALL: [Self; Self::COUNT] =
        [Self::Certificate, Self::Vote, Self::Read, Self::Query, Self::Preflight];

    /// Returns the window of one listed gateway at one validator. A request is admitted if the cost of
    /// the gateway's unanswered requests of this class, without that request, is below the window.
    pub const fn get_gateway_window(self) -> usize {
        match self {
            // 56,000 transfers of 150 bytes: 200,000 per second over a round trip of 280 ms.
            Self::Certificate | Self::Vote => 8 << 20,
            // 65,000 addresses, or 1,000 lookups.
            Self::Read | Self::Query => 2 << 20,
            // 44,000 preflights of 95 bytes: 150,000 per second over that round trip.
            Self::Preflight => 4 << 20,
        }
    }
}

impl Request {
    pub fn get_class(&self) -> RequestClass {
        match self {
            Self::Certify(_) | Self::Apply(_) | Self::ApplyCompact(_) => RequestClass::Certificate,
            Self::Vote(_)
            | Self::HintedVote(_)
            | Self::PartialVote(_)
            | Self::PrefixedVote(_)
            | Self::ExpiryVote(_) => RequestClass::Vote,
            Self::Read(_) | Self::ReadPartial(_) | Self::ReadAccounts(_) => RequestClass::Read,
            Self::Preflight(_) | Self::PrefixedPreflight(_) => RequestClass::Preflight,
            Self::QuerySlots(_)
            | Self::GetCertificate(_)
            | Self::QuerySignedSlot { .. }
            | Self::QuerySlotDetails(_)
            | Self::QuerySignedSlotDetails { .. }
            | Self::ListDecisions { .. }
            | Self::SubmitNetworkEntries(_)
            | Self::ListNetworkEntries { .. }
            | Self::ListUndoneOrders
            | Self::FindMissingEntries(_)
            | Self::QueryOrders(_)
            | Self::ListKeyChanges { .. }
            | Self::SubmitKeyChanges(_)
            | Self::SubmitProofs(_)
            | Self::ApplyPayment(_)
            | Self::ListRecords { .. }
            | Self::FetchRecords(_)
            | Self::FetchCompactRecords(_)
            | Self::ListLocks { .. }
            | Self::Announce(_)
            | Self::Attest(_)
            | Self::AttestKey(_)
            | Self::Report { .. }
            | Self::ReportEntries { .. }
            | Self::Recover(_)
            | Self::CancelDeferred
            | Self::GetStatus
            | Self::GetHintDemand
            | Self::GetRelease
            | Self::ListChangedKeys
            | Self::Audit { .. }
            | Self::Authorize(_)
            | Self::GetDelegation { .. }
            | Self::ListCheckpoints
            | Self::GetCheckpointProgress
            | Self::AdvanceCheckpoint(_)
            | Self::Sync(_)
            | Self::FetchChunk { .. }
            | Self::GetPadding { .. }
            | Self::Acknowledge(_)
            | Self::Repair(_)
            | Self::Propose(_)
            | Self::ProposeBatch(_)
            | Self::DoubleSigning(_) => RequestClass::Query,
        }
    }
}

/// Returns the cost of `request`, in bytes. `frame_bytes` is the length of its encoded envelope.
pub fn compute_request_cost(request: &Request, frame_bytes: usize) -> usize {
    // Coordinate hints are not charged, so that a window holds as many transfers with them as without.
    // Even wrong ones add little CPU time, and they add less than half to the bytes of a batch.
    // For the same reason, a truncated address is charged in full.
    let (hint_bytes, omitted_bytes) = if let Request::HintedVote(hinted) = request {
        (codec::get_encoded_length(&hinted.hints), 0)
    } else if let Request::PrefixedVote(prefixed) = request {
        (codec::get_encoded_length(&prefixed.hints), prefixed.count_omitted_bytes())
    } else if let Request::PrefixedPreflight(prefixed) = request {
        (0, prefixed.count_omitted_bytes())
    } else {
        (0, 0)
    };
    let charged_bytes = frame_bytes.saturating_sub(hint_bytes) + omitted_bytes;
    BASE_REQUEST_COST + charged_bytes + estimate_reply_cost(request)
}

/// Returns the cost of the work that is not proportional to the size of `request`.
fn estimate_reply_cost(request: &Request) -> usize {
    match request {
        Request::FetchRecords(positions) | Request::FetchCompactRecords(positions) => {
            (positions.len() * RECORD_BYTES).min(TARGET_LIST_BYTES)
        }
        Request::FetchChunk { .. }
        | Request::ListNetworkEntries { .. }
        | Request::ListUndoneOrders => TARGET_LIST_BYTES,
        // With 40 validators, one change has 2 KB and 28 signatures.
        Request::ListKeyChanges { .. } => KEY_CHANGE_PAGE_LENGTH << 11,
        Request::GetPadding { size_kib } => usize::from(*size_kib) << 10,
        Request::QuerySlots(slots) | Request::QuerySlotDetails(slots) => {
            slots.len() * SLOT_STATUS_BYTES
        }
        Request::QuerySignedSlot { .. }
        | Request::QuerySignedSlotDetails { .. }
        | Request::ApplyPayment(_)
        | Request::Propose(_) => SLOT_STATUS_BYTES,
        Request::ProposeBatch(batch) => batch.0.len() * SLOT_STATUS_BYTES,
        Request::ListRecords { limit, .. } => usize::from(*limit) * 4,
        Request::Audit { .. } | Request::ListLocks { .. } | Request::ListDecisions { .. } => {
            RECORD_BYTES
        }
        Request::Report { .. }
        | Request::ReportEntries { .. }
        | Request::Recover(RecoveryInput::Page(_) | RecoveryInput::Entries(_)) => 4 * RECORD_BYTES,
        Request::Vote(_)
        | Request::HintedVote(_)
        | Request::PartialVote(_)
        | Request::PrefixedVote(_)
        | Request::ExpiryVote(_)
        | Request::Certify(_)
        | Request::Apply(_)
        | Request::ApplyCompact(_)
        | Request::Read(_)
        | Request::ReadPartial(_)
        | Request::ReadAccounts(_)
        | Request::CancelDeferred
        | Request::Preflight(_)
        | Request::PrefixedPreflight(_)
        | Request::GetCertificate(_)
        | Request::SubmitProofs(_)
        | Request::SubmitNetworkEntries(_)
        | Request::FindMissingEntries(_)
        | Request::QueryOrders(_)
        | Request::SubmitKeyChanges(_)
        | Request::Announce(_)
        | Request::Attest(_)
        | Request::AttestKey(_)
        | Request::Recover(_)
        | Request::GetStatus
        | Request::GetHintDemand
        | Request::GetRelease
        | Request::ListChangedKeys
        | Request::Authorize(_)
        | Request::GetDelegation { .. }
        | Request::ListCheckpoints
        | Request::Acknowledge(_)
        | Request::GetCheckpointProgress
        | Request::AdvanceCheckpoint(_)
        | Request::Sync(_)
        | Request::Repair(_)
        | Request::DoubleSigning(_) => 0,
    }
}
