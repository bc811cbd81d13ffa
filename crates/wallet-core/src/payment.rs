//! Payments, their idempotency keys and their receipts.

use std::{
    fmt, io,
    str::FromStr,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::Backend;
use quorumpay_protocol::{
    Amount, Certificate, OpeningFee, Output, TransferId, limits::MAX_MEMO_BYTES,
};
use serde::Serialize;

use crate::WalletError;

/// Enough for a prefix and a hash in hexadecimal.
pub(crate) const MAX_KEY_BYTES: usize = 128;
const PAYROLL_KEY_PREFIX: &str = "payroll-";
pub(crate) const REQUEST_KEY_PREFIX: &str = "request-";

/// The caller's name for one payment, such as an order number. A wallet pays each key at most once,
/// and remembers it for good.
#[derive(
    Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct IdempotencyKey(String);

impl IdempotencyKey {
    /// Returns a key of 128 random bits, for a payment that has no name of its own.
    pub fn generate() -> Self {
        Self(hex::encode(rand::random::<[u8; 16]>()))
    }

    /// Returns whether [`Self::generate`] can have returned this key.
    pub fn has_generated_form(&self) -> bool {
        hex::decode_to_slice(&self.0, &mut [0; 16]).is_ok()
    }

    /// Returns the part of the key that is equal on all devices. The command line numbers a payroll's rows
    /// as `payroll-RUN-INDEX` in each store's own order, so that of a row ends before the index.
    pub(crate) fn get_shared_name(&self) -> &str {
        let run = self.0.strip_prefix(PAYROLL_KEY_PREFIX).and_then(|rest| rest.split_once('-'));
        match run {
            Some((hash, _)) if hex::decode_to_slice(hash, &mut [0; 16]).is_ok() => {
                &self.0[..PAYROLL_KEY_PREFIX.len() + hash.len()]
            }
            _ => &self.0,
        }
    }

    pub(crate) fn is_payroll_row(&self) -> bool {
        self.get_shared_name() != self.0
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for IdempotencyKey {
    type Err = WalletError;

    fn from_str(text: &str) -> Result<Self, WalletError> {
        match text.len() {
            1..=MAX_KEY_BYTES => Ok(Self(text.into())),
            length => Err(WalletError::InvalidKeyLength(length)),
        }
    }
}

impl fmt::Debug for IdempotencyKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A request to credit one output.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub key: IdempotencyKey,
    pub output: Output,
}

/// A payment, and the Unix time from which the wallet ends it as [`WalletError::Expired`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentRequest {
    pub payment: Payment,
    pub expires_at: Option<Duration>,
}

impl From<Payment> for PaymentRequest {
    fn from(payment: Payment) -> Self {
        Self { payment, expires_at: None }
    }
}

/// A payment that has expired, and is never made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expiry {
    pub key: IdempotencyKey,
    /// If the payment was signed at its expiry, the certificate of the cancellation that has closed its slot.
    /// It is absent if another device's transfer has.
    pub certificate: Option<Arc<Certificate>>,
}

impl Payment {
    /// The memo of an issuer's reissue has this, and then the end of the seized address.
    pub const REISSUE_MEMO_PREFIX: &str = "reissue ";

    pub fn with_expiry(self, expires_at: SystemTime) -> PaymentRequest {
        let expires_at = Some(expires_at.duration_since(UNIX_EPOCH).unwrap_or_default());
        PaymentRequest { payment: self, expires_at }
    }

    /// Fails if the wallet would refuse the output under an unused key.
    pub fn check_output(&self) -> Result<(), WalletError> {
        Self::check_outputs(&[self])
    }

    /// Does what [`Self::check_output`] does, for many `payments` at a fraction of the cost.
    pub(crate) fn check_outputs(payments: &[&Self]) -> Result<(), WalletError> {
        if payments.iter().any(|payment| payment.output.amount == Amount::ZERO) {
            return Err(WalletError::ZeroAmount);
        }
        if payments.iter().any(|payment| payment.has_reserved_memo()) {
            return Err(WalletError::ReservedMemo);
        }
        Self::are_recipients_valid(payments).then_some(()).ok_or(WalletError::InvalidRecipient)
    }

    /// A treasury's customer could otherwise choose a memo that counts as a reissue. The issuer's own has a key
    /// that extends the memo.
    fn has_reserved_memo(&self) -> bool {
        let memo = self.output.memo.as_bytes();
        let suffix = memo.strip_prefix(Self::REISSUE_MEMO_PREFIX.as_bytes());
        let is_reissue = memo.len() == MAX_MEMO_BYTES
            && suffix.is_some_and(|address| address.iter().all(u8::is_ascii_alphanumeric));
        memo == OpeningFee::MEMO.as_bytes()
            || (is_reissue && !self.key.0.as_bytes().starts_with(&[memo, b" after "].concat()))
    }

    pub(crate) fn are_recipients_valid(payments: &[&Self]) -> bool {
        let keys = Vec::from_iter(payments.iter().map(|payment| payment.output.recipient.0));
        Backend::get_selected().are_valid_public_keys(&keys)
    }
}

/// What a payment to one recipient would cost now, and what the account can spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentQuote {
    /// It is zero if the recipient has an account.
    pub opening_fee: Amount,
    /// The balance, before the unfinished payments.
    pub proven_balance: Amount,
}

/// A payment that a wallet holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnfinishedPayment {
    pub payment: Payment,
    pub is_signed: bool,
    /// A Unix time.
    pub expires_at: Option<Duration>,
}

/// A stored payment that has ended without a receipt, and not by a cancellation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailedPayment {
    pub payment: Payment,
    pub(crate) cause: FailureCause,
    /// A Unix time. A repeat needs it too, so convert this to a [`PaymentRequest`].
    #[borsh(serialize_with = "write_trailing_time", deserialize_with = "read_trailing_time")]
    pub expires_at: Option<Duration>,
}

/// Writes nothing for `None`, as releases up to 0.5.0 have.
fn write_trailing_time(time: &Option<Duration>, writer: &mut impl io::Write) -> io::Result<()> {
    time.iter().try_for_each(|time| borsh::to_writer(&mut *writer, &(time.as_millis() as u64)))
}

fn read_trailing_time(reader: &mut impl io::Read) -> io::Result<Option<Duration>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    (!bytes.is_empty()).then(|| borsh::from_slice(&bytes).map(Duration::from_millis)).transpose()
}

impl From<FailedPayment> for PaymentRequest {
    fn from(FailedPayment { payment, expires_at, .. }: FailedPayment) -> Self {
        Self { payment, expires_at }
    }
}

/// The stored form of the [`WalletError`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum FailureCause {
    Indeterminate,
    InsufficientFunds {
        opening_fee: Amount,
        balance: Amount,
    },
    InvalidRecipient,
    SignerFailed(String),
    UntrustedFee,
    /// The store has the certificate with the expired key.
    Expired(#[borsh(skip)] Option<Arc<Certificate>>),
    PossibleRepeat,
    /// [`WalletError::NotSent`] for a payment that a late credit may cover.
    LateCredit,
}

impl FailedPayment {
    /// Returns the error that a call for the payment got, or would have got.
    pub fn to_error(&self) -> WalletError {
        let Payment { key, output } = &self.payment;
        match self.cause.clone() {
            FailureCause::Indeterminate => WalletError::Indeterminate(key.clone()),
            FailureCause::InsufficientFunds { opening_fee, balance } => {
                WalletError::InsufficientFunds { amount: output.amount, opening_fee, balance }
            }
            FailureCause::PossibleRepeat => {
                WalletError::PossibleRepeat { keys: vec![key.clone()], missing_transfer_count: 0 }
            }
            FailureCause::LateCredit => WalletError::NotSent(Some(crate::RetryReason::LateCredit)),
            FailureCause::InvalidRecipient => WalletError::InvalidRecipient,
            FailureCause::SignerFailed(cause) => WalletError::SignerFailed(cause),
            FailureCause::UntrustedFee => WalletError::UntrustedFee,
            FailureCause::Expired(certificate) => {
                WalletError::Expired(Expiry { key: key.clone(), certificate })
            }
        }
    }
}

/// The proof that a payment is final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub transfer_id: TransferId,
    /// The payment's index among the outputs of the certified transfer.
    pub output_index: usize,
    /// Discloses every payment of the transfer. [`Certificate::iter_payments`] separates them.
    pub certificate: Arc<Certificate>,
}

impl Receipt {
    /// Returns the opening fees of the whole transfer, which all of its receipts share.
    pub fn get_opening_fee(&self) -> Amount {
        self.certificate.transfer.split_opening_fee().1
    }
}

/// A final transfer of the account whose certificate the wallet has stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredTransfer {
    pub certificate: Arc<Certificate>,
    pub is_from_other_device: bool,
}

/// What a wallet knows about a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PaymentStatus {
    /// The key is unused, or its payment was refused or timed out before signing.
    Absent,
    /// The payment is queued, or signed and not yet final.
    Unfinished,
    Final(Receipt),
    /// The payment was unfinished when the wallet proved to be an outdated copy, or its slot closed
    /// with an unknown outcome. It may have been made.
    Indeterminate,
    /// The payment is queued and unsigned, and waits because a missing transfer may have made it.
    Blocked,
    Expired(Expiry),
}
