//! The messages of a validator's start-up check and of its recovery from an old or empty disk.
//!
//! The validator decides everything. Its relay asks it for a [`RecoveryTask`], fetches what the
//! task names from the other validators, and hands that back as [`RecoveryInput`].

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Announcement, ArchivePosition, BatchId, ChainHash, CheckpointRank, Domain, Incarnation,
    IncarnationVector, IndexSet, KeyVersion, NetworkEntry, RecordId, Signed, SignedTransfer, Slot,
    Statement, Transfer, TransferId, ValidatorIndex, Vote,
    codec::{read_list, read_position, read_validator_list},
    expiry::SlotExpiry,
    proposal::SignedProposal,
};

/// Ties replies to one attempt of one validator, so that a recorded reply is useless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    pub subject: ValidatorIndex,
    pub nonce: [u8; 16],
}

/// Whether a validator may sign votes, reads and reports. Only an active one does.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Its disk looks intact, and it waits for attestations that show no later signature of its own.
    Checking,
    /// It may have forgotten votes.
    Recovering,
    Active,
    /// Files are missing, outdated or unusable. It writes nothing until a quorum of others is active.
    Standby,
    /// Another process has run with its key, and it waits for its operator.
    Duplicate,
    /// A key change has given its seat to another key.
    Replaced,
}

/// A signed status: the latest signatures of the challenge's subject that the signer holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub phase: Phase,
    pub latest_vote: Option<(BatchId, Vote)>,
    pub latest_announcement: Option<Announcement>,
}

impl Statement for Attestation {
    const DOMAIN: Domain = Domain::Attestation;
    type Context = Challenge;
}

/// What a new key needs from q - 1 others to resume on the log of its predecessor.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyAttestation {
    pub phase: Phase,
    /// The subject's highest key version that the signer stores durably. Its later reports carry that change.
    pub key_version: KeyVersion,
    pub latest_vote: Option<(BatchId, Vote)>,
    /// The signer's view, with the signature that proves each entry.
    #[borsh(deserialize_with = "read_validator_list")]
    pub announcements: Vec<Announcement>,
}

impl Statement for KeyAttestation {
    const DOMAIN: Domain = Domain::KeyAttestation;
    type Context = Challenge;
}

/// A position in one validator's archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveCursor {
    #[borsh(deserialize_with = "read_position")]
    pub position: ArchivePosition,
    /// The chain hash of the record ids before `position`.
    pub chain: ChainHash,
}

impl ArchiveCursor {
    /// Returns the number of records before the cursor.
    pub fn get_record_count(&self) -> u64 {
        self.position.0
    }

    pub fn advance(&mut self, record_id: &RecordId) {
        *self = Self { position: self.position + 1, chain: self.chain.extend(record_id) };
    }
}

/// The reporter's pending locks for one range of its local account indexes, read after it has
/// durably recorded the subject's announcement. A report is the pages from index 0 to the last.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportPage {
    pub start: u32,
    /// The start of the next page, or `None` on the last.
    pub next: Option<u32>,
    /// The reporter's view, with the signature that proves each entry.
    #[borsh(deserialize_with = "read_validator_list")]
    pub announcements: Vec<Announcement>,
    /// Each locked transfer, and both transfers of each slot on which the reporter abstains.
    #[borsh(deserialize_with = "read_list")]
    pub locks: Vec<SignedTransfer>,
    /// The end of the reporter's archive when it read the locks.
    pub archive: ArchiveCursor,
    /// The reporter's state consists of `checkpoint` and of the records from here to `archive`.
    pub suffix_start: ArchiveCursor,
    pub checkpoint: CheckpointRank,
}

impl ReportPage {
    /// No account has this index, so its page lists no lock, and only confirms the announcements.
    pub const CONFIRMATION_START: u32 = u32::MAX;
    /// As `next`, it says that the reporter's [`EntryPage`]s follow, and then the page with this `start`,
    /// which lists no lock.
    pub const AFTER_ENTRIES_START: u32 = u32::MAX - 1;
    /// A reporter of release 0.5.0 may name this instead of [`Self::AFTER_ENTRIES_START`].
    pub const REQUIRED_ENTRIES_START: u32 = u32::MAX - 2;
}

impl Statement for ReportPage {
    const DOMAIN: Domain = Domain::Report;
    type Context = Challenge;
}

/// States that a transfer is the signer's only lock for its slot in `incarnation`. It counts in no
/// certificate. It entitles the transfer to storage at recovering validators, one for each signer and slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockVote {
    #[borsh(
        serialize_with = "Incarnation::write_field",
        deserialize_with = "Incarnation::read_field"
    )]
    pub incarnation: Incarnation,
}

impl LockVote {
    /// Returns whether reports have lock votes for `transfer`. The payee of a transfer's only output needs
    /// no validator's copy: see [`crate::PaymentCertificate::to_transfer`].
    pub fn is_needed(transfer: &Transfer) -> bool {
        transfer.count_outputs() > 1
    }
}

impl Statement for LockVote {
    const DOMAIN: Domain = Domain::LockVote;
    type Context = TransferId;

    fn get_key_version(&self, _: ValidatorIndex) -> Option<KeyVersion> {
        Some(self.incarnation.get_key_version())
    }
}

/// The kinds of facts that an open slot stores about a signed transfer, apart from its lock and its proof.
/// The log, snapshots and reports share this encoding, so variants are only appended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SlotEntry {
    LockVote(Signed<LockVote>),
}

/// Entries of one transfer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransferEntries {
    pub slot: Slot,
    pub transfer_id: TransferId,
    /// It is omitted where the receiver may have it already.
    pub transfer: Option<SignedTransfer>,
    #[borsh(deserialize_with = "read_list")]
    pub entries: Vec<SlotEntry>,
}

/// The kinds of state that a report has apart from its locks. Variants are only appended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReportEntry {
    Slot(TransferEntries),
    Expiry(Slot, SlotExpiry),
    Network(NetworkEntry),
    /// The proposal that the reporter has accepted, or a later one without a transfer that it has promised.
    Proposal(SignedProposal),
}

/// The sort key of a [`ReportEntry`]. The transfers of one slot can exceed a frame, so a page may end inside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum EntryCursor {
    /// `account` is the reporter's local index.
    Slot {
        account: u32,
        transfer_id: TransferId,
    },
    Expiry {
        account: u32,
    },
    /// `position` is that in the reporter's [`crate::NetworkEntryTable`].
    Network {
        position: u64,
    },
    Proposal {
        account: u32,
    },
}

impl EntryCursor {
    /// Returns the cursor before all entries of `account`.
    pub const fn from_account(account: u32) -> Self {
        Self::Slot { account, transfer_id: TransferId([0; 32]) }
    }
}

/// Selects an [`EntryPage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryQuery {
    pub start: EntryCursor,
    /// Most entries belong to a lock that the subject has adopted, so it asks for transfers only if it lacks one.
    pub includes_transfers: bool,
}

impl EntryQuery {
    pub const FIRST: Self = Self { start: EntryCursor::from_account(0), includes_transfers: false };
}

/// Some of the reporter's entries, for the slots that its [`ReportPage`]s list.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryPage {
    pub query: EntryQuery,
    /// The start of the next page, or `None` on the last.
    pub next: Option<EntryCursor>,
    pub view: IncarnationVector,
    /// The end of the reporter's archive when it read the entries.
    #[borsh(deserialize_with = "read_position")]
    pub archive_end: ArchivePosition,
    #[borsh(deserialize_with = "read_list")]
    pub entries: Vec<ReportEntry>,
}

impl Statement for EntryPage {
    const DOMAIN: Domain = Domain::EntryPage;
    type Context = Challenge;
}

/// What a validator needs from the others before it becomes active.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecoveryTask {
    /// The validator is active.
    Idle,
    /// Fetch an attestation from each validator in `missing`.
    Attest {
        challenge: Challenge,
        #[borsh(deserialize_with = "read_validator_list")]
        missing: Vec<ValidatorIndex>,
    },
    /// Perform each step. Any quorum of complete reports ends the recovery.
    Report {
        challenge: Challenge,
        /// The validator's view, its own new incarnation included. Each report request carries it.
        #[borsh(deserialize_with = "read_validator_list")]
        announcements: Vec<Announcement>,
        #[borsh(deserialize_with = "read_validator_list")]
        steps: Vec<(ValidatorIndex, ReportStep)>,
        /// The validator's newest checkpoint. Each report request carries it.
        checkpoint: CheckpointRank,
    },
    /// The validator is in [`Phase::Duplicate`] or [`Phase::Replaced`], which no input ends.
    Halted,
    /// The validator is active, and `Request::Repair` lists damaged data.
    Repair,
    /// Replaces [`Self::Idle`] and [`Self::Repair`] once the validator has a [`NetworkEntry`], so that an idle
    /// relay needs no further request.
    Spread {
        /// [`crate::NetworkEntryTable::get_end`].
        entry_end: u64,
        has_damage: bool,
    },
    /// Fetch a [`KeyAttestation`] from each validator in `missing`.
    AttestKey {
        challenge: Challenge,
        #[borsh(deserialize_with = "read_validator_list")]
        missing: Vec<ValidatorIndex>,
    },
}

/// What one incomplete report needs next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReportStep {
    /// The page that begins at `start`.
    Page {
        start: u32,
    },
    /// The reporter's record ids from position `start`, up to `end`.
    Chain {
        #[borsh(deserialize_with = "read_position")]
        start: ArchivePosition,
        #[borsh(deserialize_with = "read_position")]
        end: ArchivePosition,
        /// Offsets from `start` of the records, among the ids submitted last, that the validator has
        /// not applied in full. Hand those over, and then submit the ids again.
        missing: IndexSet,
    },
    Entries(EntryQuery),
}

/// What a relay hands to its validator. The answer is always the current [`RecoveryTask`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecoveryInput {
    Poll,
    Attestation(Box<Signed<Attestation>>),
    Page(Box<Signed<ReportPage>>),
    /// Without `ids`, this is a keepalive: the report waits for the relay's link, and has not stalled.
    Chain {
        reporter: ValidatorIndex,
        start: ArchivePosition,
        #[borsh(deserialize_with = "read_list")]
        ids: Vec<RecordId>,
    },
    Entries(Box<Signed<EntryPage>>),
    KeyAttestation(Box<Signed<KeyAttestation>>),
}

impl RecoveryTask {
    /// Returns whether the validator is active.
    pub fn is_active(&self) -> bool {
        matches!(self, Self::Idle | Self::Repair | Self::Spread { .. })
    }
}
