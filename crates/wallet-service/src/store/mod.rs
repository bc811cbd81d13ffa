//! The store of all accounts: its records, and the trait of its two implementations.

mod batching;
mod embedded;
mod large_commit;
mod postgres;
mod rollback;
mod watermark;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::sha256;
use quorumpay_protocol::{Amount, Hash};
use quorumpay_service::read_unix_time;
use serde::{Deserialize, Serialize};
use tokio::{task::spawn_blocking, time::timeout};
use utoipa::ToSchema;

pub(crate) use self::{
    batching::{BatchedStore, MAX_QUEUED_READS},
    embedded::EmbeddedDatabase,
    postgres::{Instance, PostgresDatabase, load_root_certificates},
    rollback::RollbackDetector,
    watermark::Watermarks,
};
use crate::ServiceError;

/// The unit of ownership. Every value of a `u8` is one.
pub(crate) const PARTITION_COUNT: usize = 256;

/// The time that the store has for one call.
pub(crate) const STORE_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs `task`, which uses a disk, on a thread that may block. It continues after the timeout.
async fn run_with_timeout<T: Send + 'static>(
    task: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let result = timeout(STORE_TIMEOUT, spawn_blocking(task)).await;
    result.map_err(|_| anyhow!("the disk has not answered in {STORE_TIMEOUT:?}"))??
}

/// Returns the Unix time.
pub(crate) fn read_microseconds() -> i64 {
    read_unix_time().as_micros() as i64
}

pub(crate) fn compute_partition(account: &str) -> u8 {
    sha256(&[account.as_bytes()])[0]
}

pub(crate) fn convert_error(error: anyhow::Error) -> ServiceError {
    ServiceError::new_unavailable(format_args!("the store has failed ({error:#})"))
}

/// What a store is bound to at its creation.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    pub format_version: u32,
    pub network_id: String,
    pub keys: String,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountRecord {
    pub name: String,
    pub address: String,
    /// The number of commits.
    pub version: u64,
    pub next_sequence: u64,
    /// Whether the wallet has work that needs no request.
    pub is_active: bool,
    /// Those of the wallet's entries that every opening reads.
    pub state: Vec<u8>,
}

/// `pending` and `indeterminate` payments are unfinished. No other status ever changes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSerialize,
    BorshDeserialize,
    strum::IntoStaticStr,
    strum::EnumString,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum PaymentStatus {
    Pending,
    Indeterminate,
    Final,
    Failed,
    Cancelled,
    Expired,
}

impl PaymentStatus {
    pub fn is_unfinished(self) -> bool {
        matches!(self, Self::Pending | Self::Indeterminate)
    }
}

/// Times are microseconds since the Unix epoch.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentRecord {
    pub account: String,
    pub key: String,
    pub recipient: String,
    pub amount: Amount,
    pub memo: Vec<u8>,
    pub accepted_at: i64,
    pub expires_at: Option<i64>,
    pub finished_at: Option<i64>,
    pub status: PaymentStatus,
    pub error: Option<ServiceError>,
    pub finality: Option<Finality>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Finality {
    pub transfer_id: Hash,
    pub sequence: u64,
    pub output_index: u16,
    /// The payment's certificate file, up to its votes.
    pub certificate_prefix: Vec<u8>,
    pub votes_id: Hash,
}

/// One of a wallet's keys, with its new value.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub key: Vec<u8>,
    pub value: Option<Vec<u8>>,
    /// The votes that follow `value`. All certificates of a batch share them.
    pub votes_id: Option<Hash>,
}

/// The changes of one step of one account.
pub(crate) struct AccountCommit {
    /// Its version is one above the stored one.
    pub account: AccountRecord,
    /// The stored [`AccountRecord::is_active`].
    pub was_active: bool,
    /// The [`Rollback::id`] that the worker has applied to the account.
    pub rollback_id: i64,
    pub entries: Vec<Entry>,
    pub payments: Vec<Arc<PaymentRecord>>,
    /// The encoded lists of votes that the entries and payments refer to, each with its hash.
    pub votes: Vec<(Hash, Vec<u8>)>,
}

/// Grows with each group of commits of one writer, or with each renewal of one instance.
#[derive(Clone, Copy)]
pub(crate) struct CommitCounter {
    pub id: i64,
    pub value: u64,
}

pub(crate) struct GroupResult {
    /// By commit.
    pub are_applied: Vec<bool>,
    /// The writer's counter after the group, or 0 if the store has refused the whole group.
    pub counter_value: u64,
}

/// The last time that the store has lost confirmed commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rollback {
    /// The time of its detection, in microseconds since the Unix epoch.
    pub id: i64,
    /// Whether the operator has accepted the loss.
    pub is_accepted: bool,
}

impl Rollback {
    pub const NONE: Self = Self { id: 0, is_accepted: true };
}

/// What an instance knew before some reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReadStart {
    pub time: Instant,
    pub rollback_id: i64,
}

pub(crate) struct CounterReport {
    /// The stored value of each requested counter, or 0.
    pub values: Vec<u64>,
    /// Whether other counters may have gone back, which only their watermarks can show.
    pub has_unverified_counters: bool,
    pub rollback: Rollback,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Owner {
    Local,
    /// The instance at this URL.
    Remote(Arc<str>),
    /// The partition is moving.
    Unknown,
}

pub(crate) struct Leases {
    /// By partition.
    pub owners: Vec<Owner>,
    /// Whether the renewal has taken a partition from another instance.
    pub has_acquired: bool,
    /// Why this instance gets no partition.
    pub defect: Option<String>,
}

/// The result of each read of a group. One that fails, as for a damaged row, leaves the others valid.
pub(crate) type ReadResults<T> = Result<Vec<Result<Option<T>>>>;

/// Reads see only data that a crash keeps, and return one result for each argument. A write that fails may still take
/// effect, at any later time.
#[async_trait]
pub(crate) trait Database: Send + Sync + 'static {
    /// Returns how many calls of [`Self::commit_accounts`] are worth running at once.
    fn get_writer_count(&self) -> usize;

    /// Returns `None` unless the store is initialized.
    async fn read_identity(&self) -> Result<Option<Identity>>;

    async fn initialize_store(&self, identity: Identity) -> Result<()>;

    async fn read_accounts(&self, names: Vec<String>) -> ReadResults<AccountRecord>;

    /// Takes account names and keys. Each value includes its votes.
    async fn read_entries(&self, keys: Vec<(String, Vec<u8>)>) -> ReadResults<Vec<u8>>;

    /// Takes account names and idempotency keys.
    async fn read_payments(&self, keys: Vec<(String, String)>) -> ReadResults<PaymentRecord>;

    async fn read_votes(&self, id: Hash) -> Result<Vec<u8>>;

    /// Returns once everything that reads have seen since `start` is as durable as a confirmed commit. It fails if the
    /// store may have lost commits without a rollback that the reader knows. The result has a value for each of
    /// `counters`, and no store that lacks a commit that was read has all of them. For that it may increment the second.
    async fn confirm_reads(
        &self,
        start: ReadStart,
        counters: Vec<CommitCounter>,
    ) -> Result<Vec<u64>>;

    /// Fails like [`Self::confirm_reads`], for reads of what an earlier call of that has confirmed. It writes nothing.
    async fn check_reads(&self, start: ReadStart, counters: Vec<CommitCounter>) -> Result<()>;

    /// Durably adds those of `accounts` whose names are unused.
    async fn create_accounts(&self, accounts: Vec<AccountRecord>) -> Result<()>;

    /// Durably applies each of `commits` whose account has the previous version, in a partition that this
    /// instance leases, and increments `counter`. It applies none if that is below its confirmed value, if another is
    /// unverified, or if a commit predates the last rollback.
    async fn commit_accounts(
        &self,
        commits: Vec<AccountCommit>,
        counter: CommitCounter,
    ) -> Result<GroupResult>;

    /// Reads `counters`, and records that they are verified unless one is below its confirmed value. A store of several
    /// instances then increments the first, so that an idle one also notices the recovery of a backup.
    async fn verify_counters(&self, counters: Vec<CommitCounter>) -> Result<CounterReport>;

    /// Atomically raises `counters` to their values. If `id` follows the last rollback, it also stores an unaccepted
    /// one, which ends the need to verify other counters.
    async fn record_rollback(&self, id: i64, counters: Vec<CommitCounter>) -> Result<()>;

    /// Has no effect unless `id` is the last rollback's.
    async fn accept_rollback(&self, id: i64) -> Result<()>;

    async fn list_active_accounts(&self, partition: u8) -> Result<Vec<String>>;

    /// Returns up to `limit` unfinished payments whose account and key follow `after`, in that order.
    async fn list_unfinished(
        &self,
        after: (String, String),
        limit: usize,
    ) -> Result<Vec<PaymentRecord>>;

    /// Precedes the first renewal.
    async fn register_instance(&self) -> Result<()> {
        Ok(())
    }

    /// Records that this instance is alive, and takes its share of the partitions.
    async fn renew_leases(&self) -> Result<Leases>;

    /// Lets the other instances take over at once.
    async fn release_leases(&self) -> Result<()> {
        Ok(())
    }
}
