//! What a poll of the driver returns.

use std::time::Duration;

use bytes::Bytes;
use quorumpay_protocol::{
    ValidatorIndex,
    message::{Release, Request},
};

use crate::{Completion, ValidatorSet, peers::REQUEST_COST_IN_TRANSFERS};

/// One encoded `Envelope<Request>` for a set of validators. Frames must be sent in order on each
/// connection. A caller that cannot queue one must close the connection.
#[derive(Clone, Debug)]
pub struct RequestFrame {
    pub validators: ValidatorSet,
    pub bytes: Bytes,
    pub kind: FrameKind,
}

/// What the sender of a frame may do about its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    /// It overtakes earlier frames. Otherwise it would report the queue of a saturated link as a long
    /// route, and the windows would grow with that queue.
    Status,
    /// A certificate, a lookup, or a retry of a few transfers. It may wait for the next [`Self::Batch`].
    Deferrable,
    /// Transfers. No frame waits beyond it.
    Batch,
    /// Preflights or reads, which change no state. Later frames may overtake it.
    Read,
    Other,
}

impl FrameKind {
    pub(crate) fn classify_request(request: &Request) -> Self {
        match request {
            Request::GetStatus => Self::Status,
            Request::Certify(_) | Request::GetCertificate(_) | Request::QuerySlots(_) => {
                Self::Deferrable
            }
            Request::PartialVote(partial) if partial.indexes.len() < REQUEST_COST_IN_TRANSFERS => {
                Self::Deferrable
            }
            Request::Preflight(_) | Request::PrefixedPreflight(_) | Request::ReadAccounts(_) => {
                Self::Read
            }
            _ if request.get_batch().is_some() => Self::Batch,
            _ => Self::Other,
        }
    }
}

/// One batch whose voting has ended.
#[derive(Clone, Copy, Debug)]
pub struct BatchStatistics {
    pub transfer_count: usize,
    pub certified_count: usize,
    /// Whether any request followed those to the first selection of voters.
    pub is_hedged: bool,
}

/// Transfers of one batch that were certified together.
#[derive(Clone, Copy, Debug)]
pub struct RecordStatistics {
    /// Their encoded size.
    pub byte_count: usize,
    /// The time since the batch was sent.
    pub latency: Duration,
    /// The part of `latency` that is not queueing: the round trip to the farthest signer.
    pub base_latency: Duration,
    /// The validator whose vote completed the quorum.
    pub last_voter: ValidatorIndex,
}

/// Everything that the driver produced since the last poll.
#[derive(Debug)]
pub struct DriverOutput<T> {
    pub frames: Vec<RequestFrame>,
    pub completions: Vec<Completion<T>>,
    /// Transfers that have started an attempt.
    pub new_transfer_count: usize,
    /// Submissions that turned out to be no new payment: duplicates, and transfers that more than f
    /// validators have refused, or one with evidence, or needed ones for good. Each still gets its reply, now or later.
    pub unproductive: Vec<T>,
    /// Operations that a quorum has answered, and that continue. One may appear several times.
    pub answered: Vec<T>,
    /// The same for repeats of such an operation, which no validator is asked about.
    pub repeated: Vec<T>,
    /// Failed slot queries, each with the size of the transfers that validators sent for it.
    pub discarded_bytes: Vec<(T, usize)>,
    pub batches: Vec<BatchStatistics>,
    pub records: Vec<RecordStatistics>,
    /// For each record that a quorum has now stored, the time since it was certified.
    pub delivery_latencies: Vec<Duration>,
    /// What validators have claimed.
    pub releases: Vec<(ValidatorIndex, Release)>,
}

impl<T> Default for DriverOutput<T> {
    fn default() -> Self {
        Self {
            frames: Vec::new(),
            completions: Vec::new(),
            new_transfer_count: 0,
            unproductive: Vec::new(),
            answered: Vec::new(),
            repeated: Vec::new(),
            discarded_bytes: Vec::new(),
            batches: Vec::new(),
            records: Vec::new(),
            delivery_latencies: Vec::new(),
            releases: Vec::new(),
        }
    }
}
