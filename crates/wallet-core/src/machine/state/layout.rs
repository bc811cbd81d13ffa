//! The keys of a [`Store`], and the values that await a commit.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{Address, Memo, Output, codec};

use super::KeyTag;
use crate::{IdempotencyKey, Store, WalletError, WriteBatch};

/// The keys of the store. Numbers are big-endian, so that consecutive entries share pages.
#[derive(BorshSerialize)]
pub(super) enum StoreKey<'a> {
    /// [`FORMAT_VERSION`](super::FORMAT_VERSION).
    Version,
    /// The [`Header`](super::Header).
    Header,
    /// The signed transfer for the next sequence, if there is one.
    Pending,
    /// The received certificates of whole transfers that await acknowledgment.
    Received,
    /// The number of the payment with this key. Payments are numbered in the order of arrival.
    Number(&'a IdempotencyKey),
    /// The [`Payment`](crate::Payment) with this number and its [`StoredStatus`](super::StoredStatus).
    Payment([u8; 8]),
    /// The transfer id and the certificate of this sequence.
    Certificate([u8; 8]),
    /// The sequence of a transfer in which another copy of the wallet has paid this output.
    ForeignOutput(&'a Output),
    /// The ranges of sequences that another copy has used for unknown outputs.
    MissingSequences,
    /// The received certificates of single outputs that await acknowledgment.
    ReceivedPayments,
    /// The [`Unresolved`](super::Unresolved) transfer of this missing sequence.
    Unresolved([u8; 8]),
    /// The [`Device`](super::Device).
    Device,
    /// The number of commits.
    FencingToken,
    /// Present if this recipient provably has an account.
    ExistingAccount(&'a Address),
    /// The [`Restrictions`](super::Restrictions).
    Restrictions,
    /// The generated keys of the payments whose result the application has not reported.
    Unreported,
    /// The transfer that this device has proposed for the next sequence, if there is one.
    Proposal,
    /// For each other device, the lowest sequence of a request for a pause that is not served yet.
    MinPauseSequences,
    /// The range that has the numbers of all failures.
    FailureNumbers,
    /// The [`FailedPayment`](crate::FailedPayment) with this number.
    Failure([u8; 8]),
    /// Increases with each recorded transfer of another copy, whose idempotency keys are unknown.
    ForeignRevision,
    /// The nonzero [`Self::ForeignRevision`] at which the payment with this key was cancelled.
    Cancellation(&'a IdempotencyKey),
    /// Whether the wallet has chosen the number of the [`Device`](super::Device). Release 0.4.0 has only the user's.
    IsNumberAutomatic,
    /// The prefix lengths of all recorded tags.
    TagPrefixLengths,
    /// Release 0.5.0 has this in place of [`Self::TagSequence`].
    #[expect(dead_code, reason = "it keeps the indexes of the later variants")]
    KeyTag(KeyTag),
    /// Present if a transfer of another device has this tag and this output.
    TaggedOutput(KeyTag, &'a Output),
    /// The keys of the queued payments that need confirmation. Absent unless there has been one.
    UnconfirmedKeys,
    /// The last [`Conflict`](crate::Conflict) that has locked the account.
    AccountLock,
    /// The output of the expired payment with this key, and the sequence of its proof if it has one.
    Expired(&'a IdempotencyKey),
    /// The [`StoredRevocation`](super::StoredRevocation), if there is one.
    Revocation,
    /// How many of the account's last transfers this store has built, up to [`CLAIM_THRESHOLD`](super::CLAIM_THRESHOLD).
    OwnTransferCount,
    /// The refunds that this store has accepted with this memo, which names a received payment.
    Refunds(&'a Memo),
    /// Present if another copy or device has made a refund with this memo.
    ForeignRefund(&'a Memo),
    /// The sequence of the last recorded transfer with this tag.
    TagSequence(KeyTag),
    /// The next sequence when the payment with this key was cancelled, or has ended unpaid beside other devices.
    CancellationSequence(&'a IdempotencyKey),
    /// The sequence and the output with which another device or copy has last paid this recipient, under this tag
    /// of a whole key.
    TaggedRecipient(KeyTag, &'a Address),
    /// The number of entries of [`Self::ForeignRefundAmount`].
    ForeignRefundCount,
    /// The memo and the amount of a final refund of another copy or device. They are numbered from 0.
    ForeignRefundAmount([u8; 8]),
    /// The distinct recipients and amounts of this store's latest transfers, since it has recorded a tag.
    RecentPayments,
    /// The number of entries of [`Self::Detached`].
    DetachedCount,
    /// The number, the [`Payment`](crate::Payment) and the status of the detached payment at this index.
    Detached([u8; 8]),
    /// The amount of the received payment that this memo names.
    RefundLimit(&'a Memo),
    /// How many numbers between the first and the last unfinished payment are unused.
    GapCount,
    /// The number that the user has chosen, until the [`Device`](super::Device) has it.
    RequestedDevice,
    /// The [`Store::get_identity`] for which [`Self::OwnTransferCount`] holds. Absent means the empty one.
    Identity,
    /// The [`BackupDifferences`](super::BackupDifferences).
    BackupDifferences,
    /// The [`Store::get_identity`] of the store that has accepted the unfinished payments, unless that is empty.
    QueueIdentity,
    /// The [`DecisionTag`](super::DecisionTag) of the revoked slot, while this store proposes its own decision.
    DecisionTag,
}

#[derive(Default)]
pub(super) struct StagedValues(pub WriteBatch);

impl StagedValues {
    pub fn read<T: BorshDeserialize>(
        &self,
        store: &impl Store,
        key: StoreKey,
    ) -> Result<Option<T>, WalletError> {
        let key = codec::encode(&key);
        let bytes = self.0.get(&key).cloned().map_or_else(|| store.read_value(&key), Ok)?;
        let value = bytes.map(|bytes| codec::decode(&bytes)).transpose();
        value.map_err(|error| WalletError::Corrupt(error.to_string()))
    }

    pub fn read_required<T: BorshDeserialize>(
        &self,
        store: &impl Store,
        key: StoreKey,
    ) -> Result<T, WalletError> {
        let name = hex::encode(codec::encode(&key));
        let value = self.read(store, key)?;
        value.ok_or_else(|| WalletError::Corrupt(format!("the store lacks the entry {name}")))
    }

    /// Reads the entries with the indexes `0..count`. The last comes first, so that a damaged `count` fails at once.
    pub fn read_list<T: BorshDeserialize>(
        &self,
        store: &impl Store,
        count: u64,
        build_key: fn([u8; 8]) -> StoreKey<'static>,
    ) -> Result<Vec<T>, WalletError> {
        let keys = (0..count).map(|index| build_key(index.to_be_bytes()));
        if let Some(last_key) = keys.clone().next_back() {
            self.read_required::<T>(store, last_key)?;
        }
        keys.clone().for_each(|key| store.prefetch_value(&codec::encode(&key)));
        keys.map(|key| self.read_required(store, key)).collect()
    }

    pub fn write(&mut self, key: StoreKey, value: &impl BorshSerialize) {
        self.0.insert(codec::encode(&key), Some(codec::encode(value)));
    }

    pub fn remove(&mut self, key: StoreKey) {
        self.0.insert(codec::encode(&key), None);
    }
}
