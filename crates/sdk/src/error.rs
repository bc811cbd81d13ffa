//! Errors, by the class of the host's exception.

use std::fmt::Display;

use quorumpay_http::schema::FieldError;
use quorumpay_protocol::{
    AddressError, AmountError, CertificateError, CertificateFile, NetworkError, TransferError,
    codec::DecodeError,
};
use quorumpay_wallet_core::{PaymentUriError, RequestError, WalletError};
use serde::Serialize;
use serde_bytes::ByteBuf;

#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum SdkError {
    #[error("{detail}")]
    Format { detail: String },
    #[error("{detail}")]
    Verification { detail: String },
    #[error(transparent)]
    Gateway(#[from] RequestError),
    #[error("{code}: {detail}")]
    Wallet { code: &'static str, detail: String },
    /// `proof` is a certificate file.
    #[error("expired: {detail}")]
    Expired { detail: String, proof: Option<ByteBuf> },
}

impl SdkError {
    pub fn report_malformed(cause: impl Display) -> Self {
        Self::Format { detail: cause.to_string() }
    }
}

/// Returns the host's spelling of a name that a message mentions.
pub fn select_name(python: &'static str, typescript: &'static str) -> &'static str {
    if cfg!(target_family = "wasm") { typescript } else { python }
}

macro_rules! convert_format_errors {
    ($($error:ty),*) => {$(
        impl From<$error> for SdkError {
            fn from(error: $error) -> Self {
                Self::report_malformed(error)
            }
        }
    )*};
}

convert_format_errors!(
    AddressError,
    AmountError,
    DecodeError,
    FieldError,
    NetworkError,
    PaymentUriError,
    TransferError,
    serde_json::Error
);

impl From<CertificateError> for SdkError {
    fn from(error: CertificateError) -> Self {
        Self::Verification { detail: error.to_string() }
    }
}

impl From<WalletError> for SdkError {
    fn from(error: WalletError) -> Self {
        use WalletError::*;
        let code = match error {
            InvalidKeyLength(_) | ReservedMemo | UntrustedFee | ZeroAmount => {
                return Self::report_malformed(error);
            }
            InvalidCertificate(error) => return error.into(),
            AccountLocked { .. } => "account_locked",
            AlreadySigned(_) => "already_signed",
            Blocked(_) => "blocked",
            Cancelled(_) => "cancelled",
            Corrupt(_) => "corrupt_store",
            Expired(ref expiry) => {
                let file = expiry.certificate.as_deref().cloned().map(CertificateFile::Transfer);
                let proof = file.map(|file| file.encode().into());
                return Self::Expired { detail: error.to_string(), proof };
            }
            Fenced | InUse(_) => "in_use",
            Indeterminate(_) | UnknownKey(_) => "indeterminate",
            InsufficientFunds { .. } => "insufficient_funds",
            InvalidRecipient => "invalid_recipient",
            KeyConflict(_) => "key_conflict",
            NeedsRestore => "needs_restore",
            NotRecipient => "not_recipient",
            NotSent(_) => "not_sent",
            PossibleRepeat { ref keys, .. } => {
                let (key, name) = (&keys[0], select_name("confirm_repeats", "confirmRepeats"));
                let detail = format!("{error}. The first is {key:?}; `{name}` permits them");
                return Self::Wallet { code: "possible_repeat", detail };
            }
            QueueFull(_) | TooManyCertificates => "queue_full",
            RefundExceeded { .. } => "refund_exceeded",
            RestoreUnconfirmed { .. } => "restore_unconfirmed",
            SignerFailed(_) => "signer_failed",
            Timeout(_) => "timeout",
            Unconfirmed(_) => {
                let name = select_name("confirm_repeats", "confirmRepeats");
                let detail = format!("{error}. `{name}` with its key confirms it");
                return Self::Wallet { code: "blocked", detail };
            }
            CancellationUnconfirmed(_) | Unavailable(_) => "unavailable",
            UnsupportedVersion { .. } | WrongDevice { .. } | WrongKey | WrongNetwork { .. } => {
                "wrong_store"
            }
            Io(_) | Stopped => "stopped",
            // Only the Rust wallet's files and indexer client cause these.
            AlreadyExists(_)
            | HistoryUnavailable(_)
            | InsecureMode { .. }
            | MalformedKey(_)
            | NotFound(_)
            | PassphraseRequired(_)
            | WrongPassphrase(_) => "stopped",
        };
        Self::Wallet { code, detail: error.to_string() }
    }
}
