//! The requests that a validator serves, and its responses.
//!
//! Each frame is one [`Envelope`]. Every request gets one response with the same id, in any order,
//! and no response leaves before the state that it depends on is durable.

use std::{fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use strum::{EnumDiscriminants, FromRepr};

use crate::{
    AccountState, Acknowledgment, Address, Amount, Announcement, ArchivePosition, Batch,
    BatchCertificate, Certificate, CheckpointRank, Domain, EncodedRecord, EntryId,
    EquivocationProof, Hash, HintedBatch, Incarnation, IndexSet, KeyChange, KeyId, LockPosition,
    NetworkEntry, PartialBatch, PaymentCertificate, PrefixedBatch, RecordId, Signed,
    SignedTransfer, Slot, StateRoot, Statement, Vote,
    access::{AccessError, Delegation, SlotQuery},
    checkpoint::{
        Checkpoint, CheckpointCertificate, CheckpointInput, CheckpointProgress, CheckpointTask,
        Chunk, CutAnswer, CutQuery, SyncInput, SyncStatus,
    },
    codec::{self, read_list, read_position, read_validator_list},
    compact::CompactRecord,
    evidence::{Accusation, DoubleSigningRequest, Evidence, Heartbeat},
    expiry::{ExpiryBatch, SlotDetails},
    issuer::OrderAcknowledgment,
    preflight::{PrefixedPreflights, PreflightBatch, PreflightReply, ProposalBatch},
    proposal::{AcceptorReport, SignedProposal},
    recovery::{
        ArchiveCursor, Attestation, Challenge, EntryPage, EntryQuery, KeyAttestation, Phase,
        RecoveryInput, RecoveryTask, ReportPage,
    },
    repair::{Damage, Replacement},
};

/// The protocol name and version that the TLS handshake negotiates.
pub const VALIDATOR_PROTOCOL: &str = "quorumpay-validator/3";

/// A message with the id that the client chose for the request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope<T> {
    pub id: u64,
    pub body: T,
}

impl Envelope<Request> {
    /// Returns the id in `frame` if it has a request with an unknown number, which gets [`Rejection::Unsupported`].
    pub fn find_unsupported_id(frame: &[u8]) -> Option<u64> {
        let (id, body) = frame.split_first_chunk()?;
        RequestNumber::from_repr(*body.first()?).is_none().then(|| u64::from_le_bytes(*id))
    }
}

/// The numbers 25 and 29 are retired.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[borsh(use_discriminant = true)]
#[strum_discriminants(name(RequestNumber), vis(), derive(FromRepr), allow(dead_code))]
#[repr(u8)]
pub enum Request {
    /// Answered by [`Response::Vote`]. The validator keeps the batch for a while for `Certify`.
    Vote(Arc<Batch>),
    /// Applies the transfers that the votes certify, from a batch that the validator has kept.
    /// Answered by [`Response::Applied`] with one result, or by [`Rejection::UnknownBatch`].
    Certify(BatchCertificate),
    /// Applies records in order. Answered by [`Response::Applied`] with one result for each.
    Apply(#[borsh(deserialize_with = "read_list")] Vec<EncodedRecord>),
    /// Answered by [`Response::Read`], or by [`Rejection::Unreadable`] if an account is withheld.
    Read(ReadRequest),
    /// Answered by [`Response::Slots`].
    QuerySlots(#[borsh(deserialize_with = "read_list")] Vec<SlotQuery>),
    /// Answered by [`Response::Certificate`], which is `None` unless the slot is in the sender's
    /// last applied record.
    GetCertificate(SlotQuery),
    /// Stores the proofs that are valid and for an open slot. Answered by [`Response::Done`].
    SubmitProofs(#[borsh(deserialize_with = "read_list")] Vec<EquivocationProof>),
    /// Lists up to `limit` record ids from position `start`. Answered by [`Response::RecordIds`].
    ListRecords {
        start: ArchivePosition,
        limit: u16,
        /// What the client has. The list skips a prefix of the archive that this checkpoint covers.
        checkpoint: CheckpointRank,
    },
    /// Reads the records at these positions. Answered by [`Response::Records`].
    FetchRecords(#[borsh(deserialize_with = "read_list")] Vec<ArchivePosition>),
    /// Lists the slots that have been locked for over 5 s and have no equivocation proof, in
    /// the order in which they were locked, from a cursor that starts at 0. Answered by
    /// [`Response::Locks`].
    ListLocks {
        cursor: LockPosition,
        /// Also lists the locked slots that have a proof.
        includes_proven: bool,
    },
    /// Records announcements in the view. Answered by [`Response::Done`].
    Announce(#[borsh(deserialize_with = "read_validator_list")] Vec<Announcement>),
    /// Answered by [`Response::Attestation`].
    Attest(Challenge),
    /// Records announcements, and then answers with [`Response::Report`].
    Report {
        challenge: Challenge,
        #[borsh(deserialize_with = "read_validator_list")]
        announcements: Vec<Announcement>,
        start: u32,
        /// What the subject has. The report names no later checkpoint unless it must.
        checkpoint: CheckpointRank,
    },
    /// Accepted from the validator's own relay only. Answered by [`Response::Task`].
    Recover(RecoveryInput),
    /// Answered by [`Response::Status`].
    GetStatus,
    /// Summarizes one page of accounts from local index `start`, and lists those in `bucket`.
    /// Answered by [`Response::Audit`].
    Audit { start: u32, seed: u64, bucket: Option<u8> },
    /// [`Request::Vote`] with coordinate hints, which never affect the response.
    HintedVote(HintedBatch),
    /// [`Request::FetchRecords`] in the compact form. Answered by [`Response::CompactRecords`].
    FetchCompactRecords(#[borsh(deserialize_with = "read_list")] Vec<ArchivePosition>),
    /// [`Request::Apply`] in the compact form, accepted from the validator's own relay only. A record
    /// whose id differs from the one beside it is invalid.
    ApplyCompact(#[borsh(deserialize_with = "read_list")] Vec<(RecordId, CompactRecord)>),
    /// Makes the connection that of a delegate, from the next request until the delegation expires.
    /// Answered by [`Response::Done`].
    Authorize(Delegation),
    /// Accepted from the validator's own relay only. Answered by [`Response::Delegation`].
    GetDelegation { public_key: [u8; 32] },
    /// Answered by [`Response::Heartbeat`], [`Response::Done`] or [`Response::Evidence`].
    DoubleSigning(DoubleSigningRequest),
    /// Votes on some leaves of a batch, and refuses all its others, whatever an earlier vote said about
    /// them. The validator does not keep it for `Certify`. Answered by [`Response::Vote`].
    PartialVote(PartialBatch),
    /// [`Request::QuerySlots`] for a wallet that receives the response through a gateway. Answered by
    /// [`Response::SignedSlot`].
    QuerySignedSlot { query: SlotQuery, nonce: [u8; 16] },
    /// Applies the certified transfer if it has one output, or if the validator stores it for the open slot,
    /// and otherwise declines. Answered by [`Response::Applied`] with one result.
    ApplyPayment(Box<PaymentCertificate>),
    /// [`Request::Vote`] with truncated addresses. It may also get [`Rejection::UnresolvedPrefix`].
    PrefixedVote(PrefixedBatch) = 26,
    /// Answered by [`Response::Checkpoints`].
    ListCheckpoints,
    /// Reads one chunk of the checkpoint with `root`. Answered by [`Response::Chunk`].
    FetchChunk { root: StateRoot, index: u32 },
    /// Answered by [`Response::CheckpointProgress`].
    GetCheckpointProgress = 30,
    /// Accepted from the validator's own relay only. Answered by [`Response::CheckpointTask`].
    AdvanceCheckpoint(CheckpointInput),
    /// Accepted from the validator's own relay only. Answered by [`Response::Sync`].
    Sync(SyncInput),
    /// Accepted from the validator's own relay only. Answered by [`Response::Damage`].
    Repair(Option<Replacement>),
    /// A device's proposal. Answered by [`Response::Acceptor`].
    Propose(Box<SignedProposal>),
    /// Measures the client's link. Answered by [`Response::Padding`] with this many KiB.
    GetPadding { size_kib: u8 },
    /// Accepted from the validator's `history_keys` only. Answered by [`Response::Done`].
    Acknowledge(Acknowledgment),
    /// Records announcements, and then answers with [`Response::ReportEntries`]. A relay sends it only to a
    /// validator whose report has named [`ReportPage::AFTER_ENTRIES_START`].
    ReportEntries {
        challenge: Challenge,
        #[borsh(deserialize_with = "read_validator_list")]
        announcements: Vec<Announcement>,
        query: EntryQuery,
    },
    /// [`Request::Read`] that accepts [`AccountState::new_withheld`], which suffices to prove that a slot is
    /// applied. Answered by [`Response::Read`], in the context of [`ReadRequest::compute_partial_hash`].
    ReadPartial(ReadRequest),
    /// [`Request::ReadPartial`] for a client that has authenticated the validator's connection, and shows the
    /// response to nobody else. Answered by [`Response::Accounts`].
    ReadAccounts(#[borsh(deserialize_with = "read_list")] Vec<Address>),
    /// Has a listed gateway's deferred requests answered with [`Rejection::Overloaded`]. Answered by
    /// [`Response::Done`].
    CancelDeferred,
    /// Answered by [`Response::Preflight`].
    Preflight(Arc<PreflightBatch>),
    /// Votes on revocations, cancellations or confirmations. The validator does not keep them for `Certify`.
    /// Answered by [`Response::Vote`].
    ExpiryVote(Arc<ExpiryBatch>),
    /// [`Request::QuerySlots`] with those requests. Answered by [`Response::SlotDetails`].
    QuerySlotDetails(#[borsh(deserialize_with = "read_list")] Vec<SlotQuery>),
    /// [`Request::QuerySignedSlot`] with those requests. Answered by [`Response::SignedSlotDetails`].
    QuerySignedSlotDetails { query: SlotQuery, nonce: [u8; 16] },
    /// Lists the slots with a stored cancellation or confirmation, from the local account index `start`.
    /// Accepted from the validator's own relay only. Answered by [`Response::Decisions`].
    ListDecisions { start: u32 },
    /// Answered by [`Response::HintDemand`]. A gateway repeats it while it sends batches.
    GetHintDemand,
    /// Stores the entries that have an effect, up to the first invalid one. Answered by [`Response::Done`].
    SubmitNetworkEntries(#[borsh(deserialize_with = "read_list")] Vec<NetworkEntry>),
    /// Lists the entries from the local position `start`. Answered by [`Response::NetworkEntries`].
    ListNetworkEntries { start: u64 },
    /// Answered by [`Response::MissingEntries`].
    FindMissingEntries(#[borsh(deserialize_with = "read_list")] Vec<EntryId>),
    /// Answered by [`Response::Orders`].
    QueryOrders(ReadRequest),
    /// Lists the first key changes whose keys are not in `known`. Answered by [`Response::KeyChanges`].
    ListKeyChanges {
        #[borsh(deserialize_with = "read_list")]
        known: Vec<KeyId>,
    },
    /// Stores key changes, up to the first invalid one. Answered by [`Response::Done`].
    SubmitKeyChanges(#[borsh(deserialize_with = "KeyChange::read_page")] Vec<Arc<KeyChange>>),
    /// Does what [`Request::Propose`] does for each proposal. Answered by [`Response::Preflight`], for
    /// [`ProposalBatch::to_preflights`].
    ProposeBatch(Arc<ProposalBatch>),
    /// Answered by [`Response::Release`].
    GetRelease,
    /// [`Request::Preflight`] with truncated addresses. It may also get [`Rejection::UnresolvedPrefix`].
    PrefixedPreflight(PrefixedPreflights),
    /// Answered by [`Response::KeyAttestation`].
    AttestKey(Challenge),
    /// Answered by [`Response::ChangedKeys`].
    ListChangedKeys,
    /// Lists the orders that the issuer's configuration has undone. Answered by [`Response::NetworkEntries`].
    ListUndoneOrders,
}

impl Request {
    /// Returns the transfers of a vote request. Those of a `PrefixedVote` may have truncated addresses.
    pub fn get_batch(&self) -> Option<&Arc<Batch>> {
        match self {
            Self::Vote(batch)
            | Self::HintedVote(HintedBatch { batch, .. })
            | Self::PrefixedVote(PrefixedBatch { batch, .. })
            | Self::PartialVote(PartialBatch { batch, .. }) => Some(batch),
            _ => None,
        }
    }

    /// Returns the leaf index of each transfer of a vote request.
    pub fn get_leaf_indexes(&self) -> Option<IndexSet> {
        match self {
            Self::PartialVote(partial) => Some(partial.indexes.clone()),
            _ => self.get_batch().map(|batch| (0..batch.transfers.len()).collect()),
        }
    }
}

/// A list of variable-size items may answer only a prefix of the request, but at least one item.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Rejected(Rejection),
    Done,
    Vote(VoteReply),
    Applied(#[borsh(deserialize_with = "read_list")] Vec<ApplyResult>),
    Read(Signed<ReadReply>),
    Slots(#[borsh(deserialize_with = "read_list")] Vec<SlotStatus>),
    Certificate(Option<Box<Certificate>>),
    RecordIds(RecordIds),
    /// Ends before the first position that the archive lacks, and so may be empty.
    Records(#[borsh(deserialize_with = "read_list")] Vec<EncodedRecord>),
    Locks {
        #[borsh(deserialize_with = "read_list")]
        slots: Vec<Slot>,
        /// The cursor of the next request. It equals the request's at the end of the list, and is 0
        /// if the request's was beyond the end.
        cursor: LockPosition,
        /// Whether the list continues at `cursor`.
        has_more: bool,
    },
    Attestation(Box<Signed<Attestation>>),
    Report(Box<Signed<ReportPage>>),
    Task(RecoveryTask),
    Status(Status),
    Audit(AuditPage),
    /// Ends like [`Response::Records`].
    CompactRecords(#[borsh(deserialize_with = "read_list")] Vec<CompactRecord>),
    Delegation(Delegation),
    Heartbeat(Option<Signed<Heartbeat>>),
    Evidence(#[borsh(deserialize_with = "read_list")] Vec<Evidence>),
    SignedSlot {
        state: Signed<SlotState>,
        status: SlotStatus,
    },
    /// The state of each address of the request, in order.
    Accounts(#[borsh(deserialize_with = "read_list")] Vec<AccountState>),
    /// The checkpoints whose chunks the validator serves, newest first.
    Checkpoints(#[borsh(deserialize_with = "read_list")] Vec<CheckpointCertificate>),
    /// `None` if the validator does not, or no longer, hold the chunk.
    Chunk(Option<Chunk>),
    CheckpointProgress(Box<CheckpointProgress>),
    CheckpointTask(Box<CheckpointTask>),
    Sync(SyncStatus),
    /// What the validator cannot repair without another's copy.
    Damage {
        #[borsh(deserialize_with = "read_list")]
        items: Vec<Damage>,
        archive_end: ArchivePosition,
    },
    /// The claims of evidence that the client may not read.
    Accusations(#[borsh(deserialize_with = "read_list")] Vec<Accusation>),
    /// The validator's state after a proposal. It has none if the slot is not the sender's next, the balance
    /// does not cover the proposal, or the validator has no room for it.
    Acceptor(AcceptorReport),
    /// Bytes without a meaning, all 0.
    Padding(Vec<u8>),
    ReportEntries(Box<Signed<EntryPage>>),
    Preflight(Box<PreflightReply>),
    SlotDetails(#[borsh(deserialize_with = "read_list")] Vec<SlotDetails>),
    SignedSlotDetails {
        state: Signed<SlotState>,
        details: Box<SlotDetails>,
    },
    Decisions {
        #[borsh(deserialize_with = "read_list")]
        slots: Vec<Slot>,
        /// The `start` of the next page, or `None` on the last.
        next: Option<u32>,
    },
    HintDemand {
        /// Whether the validator lacks CPU time, so that its batches should have coordinate hints.
        needs_hints: bool,
    },
    NetworkEntries {
        /// Each with its position.
        #[borsh(deserialize_with = "read_list")]
        entries: Vec<(u64, NetworkEntry)>,
        /// The `start` of the next page, or `None` on the last.
        next: Option<u64>,
    },
    /// The indexes of the request's ids whose entries the validator does not store.
    MissingEntries(IndexSet),
    Orders {
        acknowledgment: Box<Signed<OrderAcknowledgment>>,
        /// The signature that proves each entry of its view.
        #[borsh(deserialize_with = "read_validator_list")]
        announcements: Vec<Announcement>,
    },
    /// Each follows those that its verification needs.
    KeyChanges(#[borsh(deserialize_with = "KeyChange::read_page")] Vec<Arc<KeyChange>>),
    Release(Release),
    KeyAttestation(Box<Signed<KeyAttestation>>),
    /// The key of each change that the validator has, ascending.
    ChangedKeys(#[borsh(deserialize_with = "read_list")] Vec<KeyId>),
    /// The checkpoint that the validator is receiving, and those of its first 4,096 chunks that it has.
    Download(Option<(Checkpoint, IndexSet)>),
}

impl CutQuery {
    pub fn to_request(&self) -> Request {
        match self {
            Self::Cut => Request::GetCheckpointProgress,
            &Self::Ids { start, limit } => {
                Request::ListRecords { start, limit, checkpoint: CheckpointRank::ZERO }
            }
            Self::Records(positions) => Request::FetchRecords(positions.clone()),
        }
    }
}

impl CutAnswer {
    /// Takes the answer from the publisher's `response` to [`CutQuery::to_request`], if it sent one.
    pub fn new(query: &CutQuery, response: Option<Response>) -> Self {
        match (query, response) {
            (CutQuery::Cut, Some(Response::CheckpointProgress(progress))) => {
                Self::Cut(progress.cut)
            }
            (CutQuery::Ids { .. }, Some(Response::RecordIds(list))) => {
                Self::Ids { start: list.start.position, ids: list.ids }
            }
            (CutQuery::Records(positions), Some(Response::Records(records)))
                if !positions.is_empty() =>
            {
                Self::Records { first: positions[0], records }
            }
            _ => Self::Unavailable,
        }
    }
}

/// Why a validator did not serve a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the validator is overloaded; resend the request")]
    Overloaded,
    #[error("the validator is starting or recovering")]
    NotActive,
    #[error("the validator's disk is full")]
    DiskFull,
    #[error("a signature in the request is invalid")]
    InvalidSignature,
    #[error("the validator does not hold the batch; send the record")]
    UnknownBatch,
    #[error("the connection's key, its delegation or the slot's proof does not permit the request")]
    Unauthorized,
    #[error("the validator cannot read the requested data from its disk")]
    Unreadable,
    #[error("the proof does not open the slot: {0}")]
    InvalidProof(AccessError),
    #[error("the validator is far behind, and neither votes nor reads until it has caught up")]
    CatchingUp,
    #[error(
        "the leaf count, indexes, cover and transfers of the partial batch do not fit together"
    )]
    MalformedBatch,
    #[error("the prefixes do not resolve to a batch with `batch_id`; send the full addresses")]
    UnresolvedPrefix,
    #[error("the chunk is not part of the checkpoint that the validator is receiving")]
    InvalidChunk,
    #[error(
        "the validator has accepted another store with this key, or a later copy of this one; mount \
         that store, give each store its own key, or run `init --adopt` if that store is lost"
    )]
    WrongStore,
    #[error("the validator does not support the request; upgrade it")]
    Unsupported,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteReply {
    pub vote: Vote,
    /// An unsigned hint for each refused index among those of the request, in order.
    #[borsh(deserialize_with = "read_list")]
    pub reasons: Vec<RefusalReason>,
    /// The signature that proves each entry of the vote's view.
    #[borsh(deserialize_with = "read_validator_list")]
    pub announcements: Vec<Announcement>,
}

/// The vote rule that a transfer violates at one validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RefusalReason {
    /// The slot is the last of its sender that is applied.
    Applied,
    /// An earlier slot of the sender is not applied.
    SequenceGap,
    InsufficientFunds,
    /// The slot is locked on another transfer, or the validator abstains on it, or it stores a revocation,
    /// a cancellation or a confirmation that excludes the request.
    Conflict,
    /// A later slot of the sender is applied too, so `GetCertificate` no longer finds this one.
    AppliedEarlier,
    /// The transfer opens more accounts than its fee and the validator's allowance cover.
    OpeningFee,
    /// A recipient has small order or is no curve point, so anyone or nobody could spend the payment.
    SmallOrderRecipient,
    /// An order of the issuer forbids the request.
    Frozen,
}

/// What became of one record or batch certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ApplyResult {
    /// Every slot of the record is durably applied, at least one of them by this request.
    Applied(RecordId),
    /// Every transfer is durable, and some wait for other certificates.
    Deferred(RecordId),
    /// Some transfers cannot be applied yet and were not kept. This is no acknowledgment.
    Declined,
    /// The record is malformed, or its votes do not certify it.
    Invalid,
    /// Every slot of the record was durably applied before this request. It acknowledges the record
    /// as `Applied` does, and tells a relay that the transfer of the record was wasted.
    Duplicate(RecordId),
}

impl ApplyResult {
    /// Returns the record's id if every slot of the record is applied.
    pub fn get_applied_id(&self) -> Option<RecordId> {
        match self {
            Self::Applied(id) | Self::Duplicate(id) => Some(*id),
            Self::Deferred(_) | Self::Declined | Self::Invalid => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadRequest {
    pub nonce: [u8; 16],
    #[borsh(deserialize_with = "read_list")]
    pub addresses: Vec<Address>,
}

impl ReadRequest {
    /// Returns the context of the reply's signature.
    pub fn compute_hash(&self) -> Hash {
        Domain::ReadRequest.hash(&[&codec::encode(self)])
    }

    /// Returns that context for a [`Request::ReadPartial`]. It differs, so that a gateway cannot pass a
    /// withheld account to a client that would take it for a balance.
    pub fn compute_partial_hash(&self) -> Hash {
        Domain::PartialReadRequest.hash(&[&codec::encode(self)])
    }
}

/// The state of each address of a [`ReadRequest`], in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadReply {
    #[borsh(deserialize_with = "read_list")]
    pub accounts: Vec<AccountState>,
}

impl Statement for ReadReply {
    const DOMAIN: Domain = Domain::ReadReply;
    type Context = Hash;
}

/// One slot at one validator. It is unsigned: the transfers in it carry their own signatures.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SlotStatus {
    Applied,
    /// An earlier slot of the sender is not applied.
    SequenceGap,
    /// The slot is the sender's next.
    Open {
        lock: Option<Box<SignedTransfer>>,
        proof: Option<Box<EquivocationProof>>,
    },
}

/// A [`SlotStatus`] without its transfers. A validator signs it, so that a gateway cannot hide a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SlotState {
    Applied,
    SequenceGap,
    Unlocked,
    /// The validator holds a lock or an equivocation proof, or any request of [`SlotDetails::expiry`].
    Locked,
}

impl From<&SlotStatus> for SlotState {
    fn from(status: &SlotStatus) -> Self {
        match status {
            SlotStatus::Applied => Self::Applied,
            SlotStatus::SequenceGap => Self::SequenceGap,
            SlotStatus::Open { lock: None, proof: None } => Self::Unlocked,
            SlotStatus::Open { .. } => Self::Locked,
        }
    }
}

impl Statement for SlotState {
    const DOMAIN: Domain = Domain::SlotState;
    /// The request's nonce and slot.
    type Context = ([u8; 16], Slot);
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordIds {
    /// The position of the first id: the requested one, the archive's end if that is lower, or the end
    /// of a skipped or pruned prefix. An unexpected chain hash shows that the archive was rebuilt.
    pub start: ArchiveCursor,
    #[borsh(deserialize_with = "read_list")]
    pub ids: Vec<RecordId>,
    /// The end of the archive.
    #[borsh(deserialize_with = "read_position")]
    pub archive_end: ArchivePosition,
    /// Covers the records between the requested position and `start`, and whatever the validator has
    /// installed at or after the requested position. It is 0 if there is neither.
    pub checkpoint: CheckpointRank,
}

/// A validator's own, unsigned description of itself, for monitoring.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Status {
    pub phase: Phase,
    /// JSON has only its count.
    #[borsh(
        serialize_with = "Incarnation::write_field",
        deserialize_with = "Incarnation::read_field"
    )]
    #[serde(serialize_with = "Incarnation::serialize_count")]
    pub incarnation: Incarnation,
    pub is_disk_full: bool,
    /// Whether the validator is applying a backlog after an absence.
    pub is_catching_up: bool,
    pub account_count: u64,
    pub record_count: u64,
    /// Transfers applied since genesis. Equal certificate sets give equal counts.
    pub applied_count: u64,
    pub deferred_count: u64,
    /// The locks, plus the open slots with a revocation, a cancellation or a confirmation.
    pub lock_count: u64,
    pub proof_count: u64,
}

/// A program's major, minor and patch version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Release(pub [u16; 3]);

impl Release {
    pub fn get_current() -> Self {
        let parts = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Self(parts.map(|part| part.parse().expect("each part of the package version fits 16 bits")))
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// A summary of some accounts. Summed over all pages, it does not depend on the account order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditPage {
    /// The start of the next page, or `None` on the last.
    pub next: Option<u32>,
    /// Pages with equal counts describe one state.
    pub applied_count: u64,
    pub balance_sum: Amount,
    /// For each bucket, the wrapping sum of [`compute_audit_checksum`] over its accounts.
    pub checksums: Box<[u64; 256]>,
    #[borsh(deserialize_with = "read_list")]
    pub accounts: Vec<(Address, AccountState)>,
}

/// Returns an account's audit bucket and checksum: the wrapping sum of the fields of `state`, each
/// times an odd weight that depends on `seed` and `address`.
///
/// The checksum is linear in `state`, so the effects of separate sets of transfers add up. The
/// auditor chooses `seed`, so a difference cannot be arranged to cancel out.
pub fn compute_audit_checksum(seed: u64, address: &Address, state: &AccountState) -> (u8, u64) {
    let hash = xxhash_rust::xxh3::xxh3_128_with_seed(&address.0, seed);
    let (low, high) = (hash as u64, (hash >> 64) as u64);
    let terms = [
        (low, state.balance.0),
        (high, state.next_sequence.0),
        (low.rotate_left(32) ^ high, state.credit_count),
    ];
    let products = terms.map(|(weight, value)| (weight | 1).wrapping_mul(value));
    (address.0[0], products.into_iter().fold(0, u64::wrapping_add))
}
