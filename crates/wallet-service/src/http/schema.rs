//! The JSON bodies of the API. Their doc comments are the descriptions in the OpenAPI document.

use jiff::Timestamp;
use quorumpay_http::schema::{Amount, Bytes32, Integer};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{PaymentStatus, ServiceError, store::PaymentRecord};

/// The items of one request or page. Their largest form fits the limit of a body.
pub const MAX_BULK_ITEMS: usize = 1000;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountsRequest {
    /// Your names for the accounts, such as user ids: 1 to 128 bytes without control characters.
    #[schema(max_items = 1000)]
    pub names: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AccountsResponse {
    /// In the order of the request.
    pub accounts: Vec<Account>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub name: String,
    /// A bech32m address.
    pub address: String,
}

/// The signed state of a quorum of validators, which includes every final payment from the account.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    pub balance: Amount,
    pub next_sequence: Integer,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentRequest {
    /// The name of the account that pays.
    pub account: String,
    /// The idempotency key, which names this payment within the account for good: 1 to 128 bytes without
    /// control characters.
    pub key: String,
    /// A bech32m address.
    pub recipient: String,
    pub amount: Amount,
    /// Up to 64 bytes of text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memo: Option<String>,
    /// Up to 64 bytes in hexadecimal, instead of `memo`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memo_hex: Option<String>,
    /// The deadline, after which the service cancels the payment, and reports it as `expired`. It becomes final
    /// instead if validators have already accepted it. Of several requests with one key, the earliest counts.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    /// Makes the payment in spite of `possible_repeat` or `blocked`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub confirm_repeat: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Payment {
    pub account: String,
    pub key: String,
    pub recipient: String,
    pub amount: Amount,
    pub memo_hex: String,
    pub status: PaymentStatus,
    /// Why it has failed or is indeterminate, or what delays it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ServiceError>,
    #[schema(value_type = String, format = DateTime)]
    pub accepted_at: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub finished_at: Option<Timestamp>,
    /// Present if it is final, like `sequence` and `output_index`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfer_id: Option<Bytes32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sequence: Option<Integer>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub output_index: Option<u16>,
}

impl From<&PaymentRecord> for Payment {
    fn from(record: &PaymentRecord) -> Self {
        let to_timestamp = |time| Timestamp::from_microsecond(time).unwrap_or(Timestamp::MAX);
        let finality = record.finality.as_ref();
        Self {
            account: record.account.clone(),
            key: record.key.clone(),
            recipient: record.recipient.clone(),
            amount: Amount(record.amount),
            memo_hex: hex::encode(&record.memo),
            status: record.status,
            error: record.error.clone(),
            accepted_at: to_timestamp(record.accepted_at),
            expires_at: record.expires_at.map(to_timestamp),
            finished_at: record.finished_at.map(to_timestamp),
            transfer_id: finality.map(|each| Bytes32(each.transfer_id)),
            sequence: finality.map(|each| Integer(each.sequence)),
            output_index: finality.map(|each| each.output_index),
        }
    }
}

/// Independent payments, of any accounts.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkRequest {
    #[schema(max_items = 1000)]
    pub payments: Vec<PaymentRequest>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BulkResponse {
    /// In the order of the request.
    pub results: Vec<BulkResult>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BulkResult {
    Payment(Box<Payment>),
    Error(ServiceError),
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PaymentPage {
    /// By account and key.
    pub payments: Vec<Payment>,
    /// The parameter `after` of the next page. It is absent on the last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RestoreOptions {
    /// Needs a quorum instead of all validators, at the risk of missing a transfer that few have locked.
    pub accept_quorum: bool,
    /// Forgets the transfers that no indexer has, so that a repeat of one of their payments is made.
    pub accept_missing_history: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Restoration {
    pub next_sequence: Integer,
    /// While it is not zero, every new payment needs `confirm_repeat`.
    pub missing_transfer_count: Integer,
}
