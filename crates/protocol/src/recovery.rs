//! The messages of a validator's start-up check and of its recovery from an old or empty disk.
//!
//! The validator decides everything. Its relay asks it for a [`RecoveryTask`], fetches what the
//! task names from the other validators, and hands that back as [`RecoveryInput`].

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Announcement, ArchivePosition, BatchId, ChainHash, CheckpointRank, Domain, IndexSet, RecordId,
    Signed, SignedTransfer, Statement, ValidatorIndex, Vote,
    codec::{read_list, read_position, read_validator_list},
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
}

impl Statement for ReportPage {
    const DOMAIN: Domain = Domain::Report;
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
    /// The validator is in [`Phase::Duplicate`], which no input ends.
    Halted,
    /// The validator is active, and `Request::Repair` lists damaged data.
    Repair,
}

/// What one incomplete report needs next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReportStep {
    /// The page that begins at `start`.
    Page { start: u32 },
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
}
