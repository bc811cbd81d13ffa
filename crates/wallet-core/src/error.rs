//! The crate's error type.

use std::{fmt::Display, io, path::PathBuf, sync::Arc};

use quorumpay_protocol::{Amount, CertificateError, NetworkId, OpeningFee};
use serde::Serialize;

use crate::{
    Conflict, CopyStatus, Expiry, IdempotencyKey, RetryReason, UnconfirmedPayment,
    limits::{MAX_QUEUED_PAYMENTS, MAX_RECEIVED_CERTIFICATES},
    payment::MAX_KEY_BYTES,
};

/// A failed wallet operation. After a network failure the wallet retries, and reports a
/// [`RetryReason`](crate::RetryReason) meanwhile.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WalletError {
    #[error("idempotency key has {0} bytes, expected 1 to {MAX_KEY_BYTES}")]
    InvalidKeyLength(usize),
    #[error("idempotency key {0:?} belongs to a payment with another recipient, amount or memo")]
    KeyConflict(IdempotencyKey),
    #[error("the amount of a payment must be greater than zero")]
    ZeroAmount,
    #[error(
        "the recipient is not a valid Ed25519 public key, or has small order: nobody or anybody \
         could spend the payment"
    )]
    InvalidRecipient,
    #[error(
        "the memo is reserved: {:?} for the opening fee, and \"reissue\" with the end of an address for the issuer",
        OpeningFee::MEMO
    )]
    ReservedMemo,
    /// Only a failure that release 0.4.0 has stored. The payment's idempotency key can be used again.
    #[error("an earlier release could not verify the opening fee, and signed nothing; pay again")]
    UntrustedFee,
    /// The wallet has forgotten the payment, so its idempotency key can be used again.
    #[error("the payment was not signed before its timeout, and will not be made: {}", describe_delay(.0))]
    NotSent(Option<RetryReason>),
    /// Replaces [`Self::NotSent`] without [`CopyStatus::Verified`].
    #[error(
        "the payment was not signed before its timeout, and this store will not make it, but cannot \
         check whether another copy of the wallet has: {}. Repeat it under the same idempotency key",
        describe_delay(.0)
    )]
    Unavailable(Option<RetryReason>),
    /// The wallet holds the payment, and makes it exactly once, after a restart too.
    #[error("the payment is not final at its timeout, and the wallet keeps it: {}", describe_delay(.0))]
    Timeout(Option<RetryReason>),
    /// The wallet has forgotten the payment, so its idempotency key can be used again.
    #[error("payment {0:?} was cancelled, and not made")]
    Cancelled(IdempotencyKey),
    /// A repeat of the call returns this again, so a new attempt needs a new idempotency key.
    #[error("payment {:?} has expired, and is never made", .0.key)]
    Expired(Expiry),
    /// The payments stay in the store, which neither signs nor sends them. They end when a quorum has answered.
    #[error(
        "this store will not send the payments, but cannot check whether they are made already, by an \
         earlier attempt or another copy of the wallet: {}. The cancellation ends once a quorum answers; repeat it for its result",
        describe_delay(.0)
    )]
    CancellationUnconfirmed(Option<RetryReason>),
    #[error("payment {0:?} is final or may be, so it cannot be cancelled")]
    AlreadySigned(IdempotencyKey),
    /// The wallet has forgotten the payment, so its idempotency key can be used again.
    #[error("the signer failed, and the payment will not be made: {0}")]
    SignerFailed(String),
    /// This store has not made the payments, and their keys are free. [`confirm_repeats`](crate::WalletHandle::confirm_repeats) permits `keys`.
    #[error(
        "{} new payment(s) may repeat what another copy of this wallet has paid: {}",
        keys.len(),
        describe_repeat(*missing_transfer_count)
    )]
    PossibleRepeat { keys: Vec<IdempotencyKey>, missing_transfer_count: u64 },
    #[error("cannot import the transfers that another copy of this wallet has made: {0}")]
    HistoryUnavailable(String),
    #[error("the wallet would hold {0} unfinished payments, the limit is {MAX_QUEUED_PAYMENTS}")]
    QueueFull(usize),
    /// The wallet has forgotten the payment, so its idempotency key can be used again.
    #[error(
        "insufficient funds: {amount} {} needed and the balance is {balance}; nothing was signed",
        if *.opening_fee == Amount::ZERO { "is".into() } else { format!("and opening fees of {} are", .opening_fee) }
    )]
    InsufficientFunds { amount: Amount, opening_fee: Amount, balance: Amount },
    #[error(
        "the refund of {amount} exceeds the {refundable} that remain of the payment of {original}; \
         nothing was signed"
    )]
    RefundExceeded { amount: Amount, refundable: Amount, original: Amount },
    /// The wallet does not sign the payment again unless the call is repeated.
    #[error(
        "payment {0:?} may have been made or cancelled by another copy of this wallet, or made in a transfer \
         whose certificate is pruned, and this copy will not sign it again. Restore the wallet if needed, and \
         repeat the payment under the same idempotency key or check the account's history"
    )]
    Indeterminate(IdempotencyKey),
    /// A cancellation named a key that the store lacks. It has dropped the payments of its other keys.
    #[error(
        "this store has no payment with the key {0:?}, but another copy or device of this wallet may \
         hold or have made one. Cancel it in the store that got it, and check the account's history"
    )]
    UnknownKey(IdempotencyKey),
    /// The payment stays queued, and the wallet can still make it.
    #[error(
        "payment {0:?} stays queued, because a transfer whose certificate is missing may have made \
         it, or another store may have cancelled or refused it. The wallet can still make it, so \
         never use a new idempotency key: confirm the repeat, cancel the payment, or for a missing \
         certificate restore the wallet with an indexer"
    )]
    Blocked(IdempotencyKey),
    /// The call has queued nothing. [`confirm_repeats`](crate::WalletHandle::confirm_repeats) confirms it.
    #[error(transparent)]
    Unconfirmed(UnconfirmedPayment),
    #[error("the wallet is an outdated copy or an imported key; restore it before it signs")]
    NeedsRestore,
    /// The wallet signs nothing until a restore finds the slot used. The payment with `indeterminate_key`
    /// may be in one of the transfers, or be [`Self::Indeterminate`] for another reason.
    #[error("{}{}", describe_lock(.conflict), describe_indeterminate(.indeterminate_key))]
    AccountLocked { conflict: Box<Conflict>, indeterminate_key: Option<IdempotencyKey> },
    #[error(
        "only {reply_count} of {validator_count} validators answered; one of the others may hold \
         a pending transfer of this account, which a new transfer would conflict with. The wallet \
         signs nothing until a restore succeeds"
    )]
    RestoreUnconfirmed { reply_count: usize, validator_count: usize },
    #[error("invalid certificate: {0}")]
    InvalidCertificate(#[from] CertificateError),
    #[error("the certified transfer has no output for this wallet's address")]
    NotRecipient,
    #[error("{MAX_RECEIVED_CERTIFICATES} received certificates already await acknowledgment")]
    TooManyCertificates,
    #[error("the wallet belongs to network {expected}, but the network file has the id {actual}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("the wallet's store belongs to another key")]
    WrongKey,
    #[error("the wallet is device {expected}, and cannot become device {actual}")]
    WrongDevice { expected: u8, actual: u8 },
    #[error("another writer has committed to the wallet's store, so this one has stopped")]
    Fenced,
    #[error("{0} is not a wallet: it has no wallet.toml")]
    NotFound(PathBuf),
    #[error("{0} already exists, and a key is never overwritten")]
    AlreadyExists(PathBuf),
    #[error("wallet {0} is in use by another process")]
    InUse(PathBuf),
    #[error("key file {0} is encrypted and needs a passphrase")]
    PassphraseRequired(PathBuf),
    #[error("the passphrase does not decrypt key file {0}")]
    WrongPassphrase(PathBuf),
    #[error("key file {path} has mode {mode:04o}, which lets other users access it: run chmod 600")]
    InsecureMode { path: PathBuf, mode: u32 },
    #[error("{0} is not an Ed25519 private key in PKCS #8 PEM format")]
    MalformedKey(PathBuf),
    #[error("the wallet has format version {actual}, expected {expected}")]
    UnsupportedVersion { expected: u32, actual: u32 },
    #[error("the wallet is corrupt: {0}; restore its key into a new directory")]
    Corrupt(String),
    #[error("{0}")]
    Io(Arc<io::Error>),
    #[error("the wallet has stopped; open it again")]
    Stopped,
}

/// Why a request to a gateway, an indexer or a signer has no result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[error("{code}: {detail}")]
pub struct RequestError {
    /// The code of an HTTP problem document, or the client's own, such as `unreachable`.
    pub code: String,
    pub detail: String,
}

impl RequestError {
    pub fn new(code: &str, detail: impl Display) -> Self {
        Self { code: code.into(), detail: detail.to_string() }
    }

    pub fn is_outcome_unknown(&self) -> bool {
        self.code == "outcome_unknown"
    }
}

/// Returns the cause of a timeout.
pub fn describe_delay(retry_reason: &Option<RetryReason>) -> String {
    retry_reason.as_ref().map_or("the network has not answered".into(), RetryReason::to_string)
}

pub(crate) fn describe_lock(conflict: &Conflict) -> String {
    format!(
        "the account is locked: {conflict}, and neither gets a quorum. Its balance and later credits \
         cannot be spent, so pay nothing more to it. No command unlocks it: the lock is permanent unless \
         one of the transfers gets a certificate after all, which is all that a restore can check"
    )
}

fn describe_indeterminate(key: &Option<IdempotencyKey>) -> String {
    let describe =
        |key| format!(". Payment {key:?} may be in one of them, or in an earlier transfer");
    key.as_ref().map(describe).unwrap_or_default()
}

fn describe_repeat(missing_transfer_count: u64) -> String {
    match missing_transfer_count {
        0 => "it has paid the same recipient, amount and memo (an SDK store of a release before 0.3.0 \
              counts as another copy), has paid that recipient under the same key or payroll run, or \
              has refunded the same payment"
            .into(),
        count => format!("{count} of its transfers are not imported from an indexer yet"),
    }
}

impl From<io::Error> for WalletError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData => Self::Corrupt(error.to_string()),
            _ => Self::Io(Arc::new(error)),
        }
    }
}

impl WalletError {
    /// Returns the error of a payment that is dropped unsigned at its timeout.
    pub fn new_expired(retry_reason: Option<RetryReason>, copy_status: CopyStatus) -> Self {
        match copy_status {
            CopyStatus::Verified => Self::NotSent(retry_reason),
            CopyStatus::Unchecked | CopyStatus::UnknownTransfer => Self::Unavailable(retry_reason),
        }
    }

    /// Replaces an error that advises a restore if `lock` is present, because a restore cannot help then.
    pub fn with_account_lock(self, lock: Option<&Conflict>) -> Self {
        let Some(conflict) = lock else { return self };
        let indeterminate_key = match self {
            Self::NeedsRestore => None,
            Self::Indeterminate(key) => Some(key),
            error => return error,
        };
        Self::AccountLocked { conflict: conflict.clone().into(), indeterminate_key }
    }

    pub fn check_version(expected: u32, actual: u32) -> Result<(), Self> {
        (actual == expected).then_some(()).ok_or(Self::UnsupportedVersion { expected, actual })
    }
}
