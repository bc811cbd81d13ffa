//! The results of operations.

use std::{convert::Infallible, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    AccountState, Amount, Certificate, CertificateError, FinalityProof, HashedRecord, Network,
    Signature, Signed, SignedTransfer, Transfer, TransferId,
    access::AccessError,
    codec::{read_list, read_validator_list},
    message::{ReadReply, SlotState},
    preflight::PreflightProof,
    proposal::AcceptorReport,
};

/// A reply with the tag that the caller gave to the operation.
#[derive(Clone, Debug)]
pub struct Completion<T = u64> {
    pub tag: T,
    pub reply: Reply,
}

/// The result of an [`crate::Operation`]. `C` is the form of its certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply<C = CertifiedTransfer> {
    Outcome(Outcome<C>),
    /// A quorum of validators has applied the transfer, so its recipients can spend it.
    Spendable,
    /// The median of each field over at least 2f + 1 validators. It is unsigned, so a gateway can forge it.
    Account(AccountState),
    /// Validly signed replies of at least a quorum of distinct validators, with one account per address.
    SignedAccounts(#[borsh(deserialize_with = "read_validator_list")] Vec<Signed<ReadReply>>),
    Slot(SlotReport),
    /// A quorum of validators has stored the certificate durably. It is unsigned too.
    Acknowledged,
    Failed(Failure),
    /// The valid answers of at least a quorum to a proposal.
    Acceptors(AcceptorReport),
    /// The valid answers of at least a quorum, which may refuse predicates.
    Preflight(PreflightProof),
    Expiry(ExpiryOutcome<C>),
    /// [`Self::Slot`] and its [`SlotReport::revocation`], which the encoding of a report omits.
    RevokedSlot(Box<(SlotReport, Signature)>),
}

impl<C> Reply<C> {
    pub fn from_slot_report(report: SlotReport) -> Self {
        match report.revocation {
            Some(signature) => Self::RevokedSlot(Box::new((report, signature))),
            None => Self::Slot(report),
        }
    }

    /// Returns the report of a slot query.
    pub fn into_slot_report(self) -> Option<SlotReport> {
        match self {
            Self::Slot(report) => Some(report),
            Self::RevokedSlot(parts) => Some(SlotReport { revocation: Some(parts.1), ..parts.0 }),
            _ => None,
        }
    }

    /// Like [`Self::map_certificate`], with a conversion that can fail.
    pub fn try_map_certificate<D, E>(
        self,
        convert: impl FnOnce(C) -> Result<D, E>,
    ) -> Result<Reply<D>, E> {
        Ok(match self {
            Self::Outcome(outcome) => Reply::Outcome(match outcome {
                Outcome::Final(certificate) => Outcome::Final(convert(certificate)?),
                Outcome::Superseded(certificate) => Outcome::Superseded(convert(certificate)?),
                Outcome::Invalid => Outcome::Invalid,
                Outcome::Refused(refusal) => Outcome::Refused(refusal),
                Outcome::Pending(reason) => Outcome::Pending(reason),
                Outcome::Overloaded => Outcome::Overloaded,
            }),
            Self::Expiry(outcome) => Reply::Expiry(match outcome {
                ExpiryOutcome::Revoked(proof) => ExpiryOutcome::Revoked(proof),
                ExpiryOutcome::Closed(certificate) => ExpiryOutcome::Closed(convert(certificate)?),
                ExpiryOutcome::Refused => ExpiryOutcome::Refused,
                ExpiryOutcome::Frozen => ExpiryOutcome::Frozen,
            }),
            Self::RevokedSlot(parts) => Reply::RevokedSlot(parts),
            Self::Spendable => Reply::Spendable,
            Self::Account(state) => Reply::Account(state),
            Self::SignedAccounts(replies) => Reply::SignedAccounts(replies),
            Self::Preflight(proof) => Reply::Preflight(proof),
            Self::Slot(report) => Reply::Slot(report),
            Self::Acceptors(report) => Reply::Acceptors(report),
            Self::Acknowledged => Reply::Acknowledged,
            Self::Failed(failure) => Reply::Failed(failure),
        })
    }

    /// Converts the certificate, if the reply has one.
    pub fn map_certificate<D>(self, convert: impl FnOnce(C) -> D) -> Reply<D> {
        let Ok(reply) = self.try_map_certificate(|form| Ok::<_, Infallible>(convert(form)));
        reply
    }
}

impl Reply {
    /// Builds the certificate, if the reply has one.
    pub fn build_certificate(self) -> Reply<Certificate> {
        self.map_certificate(|certified| certified.to_certificate())
    }
}

/// What became of a submitted transfer. Only the first three outcomes are terminal: after the
/// others the signed bytes stay valid, and the sender must sign nothing else for the slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome<C = Certificate> {
    Final(C),
    /// Another transfer is final for the slot, and this is its certificate.
    Superseded(C),
    /// The signature is not valid for this transfer and network.
    Invalid,
    Refused(Refusal),
    Pending(PendingReason),
    Overloaded,
}

/// What became of a revocation, a cancellation or a confirmation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ExpiryOutcome<C = Certificate> {
    /// A quorum has accepted the revocation.
    Revoked(Box<FinalityProof>),
    /// The certificate of the slot, which need not be the request's.
    Closed(C),
    /// More than f validators refuse it, or a quorum has answered and too few have accepted it within 2 s.
    /// It is unsigned, and a slot query shows the cause.
    Refused,
    /// More than f validators refuse it because of an order of the issuer.
    Frozen,
}

/// Why the validators do not accept a transfer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("a quorum of validators reports insufficient funds")]
    InsufficientFunds,
    /// Holds the other transfer.
    #[error("the sender has signed another transfer for the same sequence")]
    Equivocation(Box<SignedTransfer>),
    /// Holds the fee for one account.
    #[error(
        "the last output does not pay the network's fee_account the opening fee of {0} for each \
         recipient without an account, or the balance is below that fee for every 4 outputs, and \
         the allowance for such transfers is exhausted; resend the transfer later"
    )]
    OpeningFee(Amount),
    #[error("a recipient is no valid public key, so anyone or nobody could spend the payment")]
    SmallOrderRecipient,
    #[error("the issuer has frozen the sender's account")]
    Frozen,
}

/// Why a transfer has no certificate yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum PendingReason {
    #[error("fewer than a quorum of validators accepted the transfer before the deadline")]
    NoQuorum,
    #[error("an earlier transfer of the sender is not applied")]
    SequenceGap,
    /// The transfer that took an old slot and one that did not both get this.
    #[error(
        "the sequence is used, but validators no longer know by which transfer, so this one may or \
         may not be paid; ask an indexer for /v1/accounts/{{address}}/transfers/{{sequence}}"
    )]
    OutcomeUnknown,
    #[error("no gateway answered before the deadline")]
    Unreachable,
}

/// Why an operation other than a transfer has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Failure {
    #[error("the operation was shed under load; resend it")]
    Overloaded,
    #[error("too few validators answered before the deadline")]
    NoQuorum,
    #[error("too few validators are at the requested sequence")]
    SequenceNotReached,
    #[error("the certificate is not valid on this network")]
    InvalidCertificate,
    #[error("no gateway answered before the deadline")]
    Unreachable,
    #[error("the proof does not open the slot: {0}")]
    InvalidProof(AccessError),
    #[error("the gateways or the validators do not support the operation; upgrade them")]
    Unsupported,
    /// The result of a proposal. Its reply is [`Refusal::Frozen`], as for a transfer.
    #[error("{}", Refusal::Frozen)]
    Frozen,
}

/// One slot at all validators that answered. The counts are not sent: [`Self::new`] derives them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotReport {
    #[borsh(skip)]
    pub reply_count: u16,
    /// Validators that have applied a certificate for the slot.
    #[borsh(skip)]
    pub applied_count: u16,
    /// Validators that have not applied an earlier slot of the sender.
    #[borsh(skip)]
    pub gap_count: u16,
    /// Validly signed states of at least a quorum of distinct validators.
    #[borsh(deserialize_with = "read_validator_list")]
    pub states: Vec<Signed<SlotState>>,
    /// Distinct transfers for the slot with valid signatures, at most two. Two are an equivocation.
    /// A gateway can omit one, so only `states` shows that the slot is unlocked.
    #[borsh(deserialize_with = "read_list")]
    pub transfers: Vec<SignedTransfer>,
    /// The most validators that hold one transfer. It is unsigned, and only the HTTP API sends it.
    #[borsh(skip)]
    pub max_lock_count: Option<u16>,
    /// The sender's signature of the slot's revocation, if a validator stores it.
    #[borsh(skip)]
    pub revocation: Option<Signature>,
}

impl SlotReport {
    pub fn new(states: Vec<Signed<SlotState>>, transfers: Vec<SignedTransfer>) -> Self {
        let count_states = |state| states.iter().filter(|each| each.body == state).count() as u16;
        Self {
            reply_count: states.len() as u16,
            applied_count: count_states(SlotState::Applied),
            gap_count: count_states(SlotState::SequenceGap),
            states,
            transfers,
            max_lock_count: None,
            revocation: None,
        }
    }
}

/// A transfer in a verified record. It shares the votes and the Merkle tree with the rest of its
/// batch, and builds a [`Certificate`] only on demand.
#[derive(Clone, Debug)]
pub struct CertifiedTransfer {
    pub(crate) record: Arc<HashedRecord>,
    /// The index into the record's transfers.
    pub(crate) position: usize,
    /// The index into the batch.
    pub(crate) index: usize,
}

impl CertifiedTransfer {
    pub(crate) fn new(record: Arc<HashedRecord>, position: usize) -> Self {
        let index = record.record.indexes.iter().nth(position).expect("position is in the record");
        Self { record, position, index }
    }

    /// Iterates over the transfers of `record`, which the caller has verified.
    pub fn iter_record(record: &Arc<HashedRecord>) -> impl Iterator<Item = Self> {
        let indexes = record.record.indexes.iter().enumerate();
        indexes.map(|(position, index)| Self { record: record.clone(), position, index })
    }

    /// Succeeds if `certificate` proves that its transfer is final on `network`.
    pub fn verify(network: &Network, certificate: &Certificate) -> Result<Self, CertificateError> {
        Ok(Self::new(Arc::new(certificate.to_record()?.verify(network)?), 0))
    }

    pub fn get_id(&self) -> TransferId {
        self.record.ids[self.position]
    }

    pub fn get_transfer(&self) -> &Transfer {
        &self.record.record.transfers[self.position]
    }

    /// Returns the transfer's index in its batch.
    pub fn get_index(&self) -> usize {
        self.index
    }

    /// Returns the verified record, which holds the votes.
    pub fn get_record(&self) -> &Arc<HashedRecord> {
        &self.record
    }

    pub fn to_certificate(&self) -> Certificate {
        let HashedRecord { record, tree, .. } = &*self.record;
        Certificate::new(self.get_transfer().clone(), tree, self.index, record.votes.clone())
    }
}
