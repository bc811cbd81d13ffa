//! What a [`WalletMachine`](super::WalletMachine) exchanges with its caller.

use std::{collections::BTreeMap, iter, ops::Range, sync::Arc, time::Duration};

use quorumpay_driver::{ExpiryOutcome, Failure, Outcome, PendingReason, Refusal, SlotReport};
use quorumpay_protocol::{
    Amount, Certificate, CertificateFile, FinalityProof, Sequence, Signature, Signed,
    SignedTransfer, Slot, TransferId, ValidatorIndex,
    message::ReadReply,
    preflight::{Preflight, PreflightProof},
    proposal::{AcceptorReport, Proposal, ProposedTransfer},
};

use super::{Conflict, CopyStatus, StateQuery, StateReply};
use crate::{
    IdempotencyKey, MAX_FETCHED_CERTIFICATES, Receipt, RequestError, WalletError,
    error::describe_lock,
};

/// Network I/O for the caller to perform. At most one action is in flight, and each gets one
/// [`ActionResult`] of the same name, after a timeout if necessary. But a poll may replace a
/// `Submit` or a `Propose` by another action: the caller then stops sending it, and drops its result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Have the external signer sign this id.
    Sign(TransferId),
    /// The second field is that of [`Self::get_expiry`].
    Submit(SignedTransfer, Option<Duration>),
    QueryState(StateQuery),
    /// Have the account's key sign the preflight if it needs that, and fetch its proof.
    Preflight(Preflight),
    /// Fetch the proof of [`Preflight::for_delivery`] with `nonce` for each certificate. Only if that proof
    /// is refused, hand the certificate to the validators, and fetch another.
    Deliver {
        certificates: Vec<CertificateFile>,
        nonce: [u8; 16],
    },
    /// Ask the indexers for the account's certificates with these sequences.
    FetchCertificates(Range<u64>),
    /// Have the account's key sign `proposal`, and collect the validators' answers to it.
    Propose {
        proposal: Proposal,
        awaits_all: bool,
        expires_at: Option<Duration>,
    },
    /// Have the account's key sign the request, and submit it.
    SubmitExpiry(ExpiryStep),
}

impl Action {
    /// Returns the Unix time from which no request of the action may leave, because a payment in it has expired.
    /// [`run_until_expiry`](crate::run_until_expiry) enforces that.
    pub fn get_expiry(&self) -> Option<Duration> {
        match self {
            Self::Submit(_, expires_at) | Self::Propose { expires_at, .. } => *expires_at,
            _ => None,
        }
    }
}

/// An [`ExpiryRequest`](quorumpay_protocol::expiry::ExpiryRequest) without its signatures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExpiryStep {
    /// The suspension, with which a revocation begins.
    Revoke(Slot),
    /// The revocation itself, with the suspension's certificate.
    CompleteRevocation(Slot, Box<FinalityProof>),
    /// A cancellation, or the confirmation of a transfer that the account has signed before.
    Decide(Arc<ProposedTransfer>),
}

impl ExpiryStep {
    pub fn get_slot(&self) -> &Slot {
        match self {
            Self::Revoke(slot) | Self::CompleteRevocation(slot, _) => slot,
            Self::Decide(decision) => decision.get_slot(),
        }
    }
}

#[derive(Clone, Debug)]
pub enum ActionResult {
    Sign(Result<Signature, String>),
    Submit(Outcome),
    /// The replies of the validators that answered.
    QueryState(BTreeMap<ValidatorIndex, StateReply>),
    /// A gateway's answers to [`Action::QueryState`], both for the nonce of its read.
    QueryGateway {
        reads: Vec<Signed<ReadReply>>,
        report: SlotReport,
    },
    Preflight(Result<PreflightProof, Failure>),
    /// For each certificate, the last proof.
    Deliver(Vec<Result<PreflightProof, Failure>>),
    /// The certificates that an indexer has, ascending. It is empty only if every indexer has answered that
    /// it does not retain the first; otherwise the result is [`Self::Failed`].
    FetchCertificates(Vec<Certificate>),
    Propose(Result<AcceptorReport, Failure>),
    SubmitExpiry(Result<ExpiryOutcome, Failure>),
    /// No server had a result for the action.
    Failed(RequestError),
    /// The caller has dropped the action at the time of [`Action::get_expiry`].
    Expired,
}

impl ActionResult {
    /// Combines a gateway's answers to [`Action::QueryState`]. Recovered validators sign no read of an account
    /// whose slot was open, so the evidence in `report` counts even if `reads` has failed.
    pub fn from_gateway_answers<E>(
        reads: Result<Vec<Signed<ReadReply>>, E>,
        report: SlotReport,
    ) -> Result<Self, E> {
        let has_evidence =
            !report.transfers.is_empty() || report.revocation.is_some() || report.applied_count > 0;
        let reads = if has_evidence { reads.unwrap_or_default() } else { reads? };
        Ok(Self::QueryGateway { reads, report })
    }

    pub(super) fn is_fee_refusal(&self) -> bool {
        match self {
            Self::Submit(outcome) => matches!(outcome, Outcome::Refused(Refusal::OpeningFee(_))),
            Self::Failed(error) => error.code == "opening_fee",
            _ => false,
        }
    }

    /// Returns whether a gateway has shed the action under load.
    pub fn is_shed(&self) -> bool {
        match self {
            Self::Submit(outcome) => matches!(outcome, Outcome::Overloaded),
            Self::Preflight(Err(failure)) | Self::Propose(Err(failure)) => {
                *failure == Failure::Overloaded
            }
            Self::Failed(error) => error.code == "overloaded",
            _ => false,
        }
    }
}

/// The outputs of one poll. The state that they depend on is durable.
#[derive(Debug)]
pub struct Effects {
    pub action: Option<Action>,
    /// The payments that finished since the last poll.
    pub results: Vec<(IdempotencyKey, Result<Receipt, WalletError>)>,
}

/// How many validators a restore must hear from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestorePolicy {
    /// All of them, so that no honest validator's lock stays hidden.
    AllValidators,
    /// A quorum. That finds every final transfer, but may miss a pending one that few validators
    /// have locked, so it needs the user's explicit confirmation.
    Quorum,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreState {
    NotNeeded,
    /// The key is imported, the account has a transfer that the wallet does not know, or nobody has the
    /// certificate of the pending transfer's slot.
    Needed,
    Running(RestorePolicy),
    /// [`RestorePolicy::AllValidators`] got only `reply_count` replies.
    Unconfirmed {
        reply_count: usize,
    },
}

impl RestoreState {
    /// Returns whether the wallet makes no payment until the next request for a restore.
    pub fn is_stopped(self) -> bool {
        matches!(self, Self::Needed | Self::Unconfirmed { .. })
    }
}

/// Why the wallet makes no progress. It keeps its stored payments.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RetryReason {
    #[error("{reply_count} validators answered at the account's sequence, a quorum is {quorum}")]
    TooFewReplies { reply_count: usize, quorum: usize },
    #[error(transparent)]
    Pending(PendingReason),
    #[error(transparent)]
    Refused(Refusal),
    #[error("the network is overloaded")]
    Overloaded,
    #[error("the gateway rejected a valid transfer or returned an invalid certificate")]
    InvalidReply,
    #[error("a certificate is not acknowledged: {0}")]
    Undelivered(Failure),
    #[error(transparent)]
    Request(RequestError),
    #[error("cannot read whether the recipients need an opening fee, or its amount: {0}")]
    UnreadRecipients(Failure),
    #[error("no quorum has confirmed the account's sequence and balance: {0}")]
    UnansweredPreflight(Failure),
    #[error(
        "sequence {sequence} is used, but no server has returned its certificate ({cause}); if none \
         will, accept the missing history"
    )]
    MissingCertificate { sequence: Sequence, cause: Box<RetryReason> },
    #[error(
        "a missing transfer may have made the queued payments: restore the wallet to import it, or \
         accept the missing history"
    )]
    MissingHistory,
    #[error(
        "{0} stored payment(s) wait, because another store may have cancelled or refused them: \
         confirm or cancel each"
    )]
    PossiblyCancelled(usize),
    #[error(transparent)]
    Unconfirmed(super::UnconfirmedPayment),
    #[error("the queued payments wait until the wallet is restored")]
    NeedsRestore,
    #[error(
        "validators refuse the pending transfer, which has a recipient of small order: restore the \
         wallet to drop that payment"
    )]
    InvalidRecipient,
    #[error(
        "no quorum has answered this device's proposal: {0} (if this persists, check that the \
         validators and the gateway run release 0.4.0 or later, and that the network file has their \
         opening fee)"
    )]
    UnansweredProposal(String),
    #[error("the balance is too low, but validators may have a credit whose certificate is late")]
    LateCredit,
    #[error("another device of the account is paying")]
    CompetingDevice,
    #[error("the sequence of an expired or cancelled payment is still open: {0}")]
    UnansweredExpiry(String),
    #[error(
        "the sequence of an expired or cancelled payment is still open: too few validators agree to close it"
    )]
    ExpiryRefused,
    #[error("{}", describe_lock(.0))]
    AccountLocked(Box<Conflict>),
}

/// A summary of a wallet's state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    pub next_sequence: Sequence,
    /// A lower bound of the balance, before the unfinished payments.
    pub proven_balance: Amount,
    pub unfinished_count: usize,
    /// Further unfinished payments, which wait for the user because a newer copy may have cancelled them.
    pub possibly_cancelled_count: usize,
    /// Transfers of another copy whose outputs are unknown. While there is one, every new payment
    /// needs confirmation.
    pub missing_transfer_count: u64,
    /// The sequences of those transfers, ascending.
    pub missing_sequences: Vec<Range<u64>>,
    /// Certificates that a quorum has not provably applied yet.
    pub undelivered_count: usize,
    /// The slots of those certificates.
    pub undelivered_slots: Vec<Slot>,
    /// Whether a state query that began after the last request for one has succeeded.
    pub is_state_queried: bool,
    /// The requests for a state query or a preparation since the opening.
    pub query_request_count: u64,
    /// How many of those a successful state query has followed.
    pub answered_query_count: u64,
    /// Whether the wallet has yet to fetch a transfer from before its opening, which may be a newer copy's.
    pub has_unfetched_transfers: bool,
    pub copy_status: CopyStatus,
    /// The conflict that has locked the account. Only a restore checks it again.
    pub account_lock: Option<Conflict>,
    pub restore: RestoreState,
    pub obstacle: Option<RetryReason>,
}

impl Progress {
    /// Returns the error of a wallet that signs nothing until it is restored.
    pub fn get_restore_error(&self) -> WalletError {
        WalletError::NeedsRestore.with_account_lock(self.account_lock.as_ref())
    }

    /// Divides the missing sequences into ascending batches of [`MAX_FETCHED_CERTIFICATES`].
    pub fn into_missing_batches(self) -> impl Iterator<Item = Vec<u64>> {
        let mut sequences = self.missing_sequences.into_iter().flatten();
        iter::repeat_with(move || Vec::from_iter(sequences.by_ref().take(MAX_FETCHED_CERTIFICATES)))
            .take_while(|batch| !batch.is_empty())
    }
}
