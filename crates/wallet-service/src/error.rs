//! The errors of operations and payments.

use std::fmt::Display;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_service::{escape_controls, truncate_middle};
use quorumpay_wallet::WalletError;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A detail may quote the request. This fits the wallet's longest explanation.
const MAX_DETAIL_BYTES: usize = 1024;

/// The cause of an error, for programs. The store has each variant's index, so new ones go last.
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
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    InvalidRecipient,
    UnknownAccount,
    UnknownPayment,
    KeyConflict,
    NotFinal,
    InsufficientFunds,
    SignerFailed,
    Blocked,
    Indeterminate,
    PossibleRepeat,
    NeedsRestore,
    RestoreUnconfirmed,
    AccountLocked,
    Overloaded,
    Unavailable,
    StorageFailure,
    Delayed,
    Frozen,
}

/// Why an operation was refused, or why a payment is not final.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct ServiceError {
    pub code: ErrorCode,
    /// The cause and its values, for people.
    pub detail: String,
}

impl ServiceError {
    pub(crate) fn new(code: ErrorCode, detail: impl Display) -> Self {
        let detail = detail.to_string();
        Self { code, detail: escape_controls(&truncate_middle(&detail, MAX_DETAIL_BYTES)).into() }
    }

    /// Returns the error of an operation that may or may not have taken effect.
    pub(crate) fn new_unavailable(cause: impl Display) -> Self {
        Self::new(ErrorCode::Unavailable, format_args!("{cause}; repeat the request unchanged"))
    }

    pub(crate) fn new_unknown_account(account: &str) -> Self {
        Self::new(ErrorCode::UnknownAccount, format_args!("account {account:?} is not created"))
    }

    pub(crate) fn new_unknown_payment(account: &str, key: &str) -> Self {
        let detail = format!("account {account:?} has no payment with the key {key:?}");
        Self::new(ErrorCode::UnknownPayment, detail)
    }
}

impl From<WalletError> for ServiceError {
    fn from(error: WalletError) -> Self {
        use WalletError::*;
        let code = match error {
            InvalidKeyLength(_) | ZeroAmount | ReservedMemo => ErrorCode::InvalidRequest,
            InvalidRecipient => ErrorCode::InvalidRecipient,
            KeyConflict(_) => ErrorCode::KeyConflict,
            InsufficientFunds { .. } => ErrorCode::InsufficientFunds,
            NotSent(_) => ErrorCode::Delayed,
            SignerFailed(_) => ErrorCode::SignerFailed,
            Blocked(_) => ErrorCode::Blocked,
            Indeterminate(_) => ErrorCode::Indeterminate,
            PossibleRepeat { .. } => ErrorCode::PossibleRepeat,
            NeedsRestore => ErrorCode::NeedsRestore,
            RestoreUnconfirmed { .. } => {
                let detail =
                    format!("{error}. The account pays nothing until another restore succeeds");
                return Self::new(ErrorCode::RestoreUnconfirmed, detail);
            }
            AccountLocked { .. } => ErrorCode::AccountLocked,
            QueueFull(_) => ErrorCode::Overloaded,
            Fenced | Stopped | Io(_) => return Self::new_unavailable(error),
            _ => ErrorCode::StorageFailure,
        };
        Self::new(code, error)
    }
}
