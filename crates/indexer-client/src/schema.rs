//! The JSON bodies of the API. The doc comments are the descriptions in the OpenAPI document.

use std::{fmt, time::Duration};

use anyhow::Context;
use base64::{Engine, prelude::BASE64_STANDARD};
use jiff::{Timestamp, civil::Date};
use quorumpay_http::schema::{Amount, Bytes32, Certificate, Integer};
use quorumpay_protocol::{CertificateFile, VoteList};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most entries of one page, which then has about 400 KB.
pub const MAX_PAGE_LENGTH: usize = 1000;
/// The most addresses of one stream.
pub const MAX_STREAM_ADDRESSES: usize = 100_000;
/// The longest time between two events of a stream, so that its connection never counts as idle.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// The name of a server-sent event whose data is a [`FeedEvent`].
pub const PAYMENTS_EVENT: &str = "payments";
/// The name of the event that ends a stream with a problem document.
pub const PROBLEM_EVENT: &str = "problem";

/// One output of a final transfer. `transfer_id` and `output_index` identify it at every indexer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Payment {
    pub transfer_id: Bytes32,
    pub output_index: u16,
    /// A bech32m address.
    pub sender: String,
    pub sequence: Integer,
    /// A bech32m address.
    pub recipient: String,
    pub amount: Amount,
    /// Up to 64 bytes in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^([0-9a-f]{2}){0,64}$")]
    pub memo_hex: Vec<u8>,
    /// The payment's date: the median timestamp of the votes that accept its transfer.
    #[schema(value_type = String, format = DateTime)]
    pub indexed_at: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FeedPage {
    /// Oldest first.
    pub payments: Vec<Payment>,
    /// The number of payments in the feed up to `cursor`. It equals the account's `credit_count`
    /// at the validators when the feed has delivered every payment.
    pub credit_count: Integer,
    /// The cursor of the next request. It expires only if a payment after it does.
    pub cursor: String,
    /// Whether the indexer has reached the end of a quorum of archives, or of all that it follows,
    /// within the last 10 s. If not, older payments may be missing too.
    pub is_current: bool,
    /// What this indexer lacks of the account's history, if anything.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gap: Option<Gap>,
}

/// Where a stream without a cursor starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StreamStart {
    /// At the first payment that has not expired.
    #[default]
    Oldest,
    /// After the payments that the indexer has.
    Latest,
}

/// The accounts of a stream, which the indexer keeps for as long as the connection lasts.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StreamRequest {
    /// 1 to 100,000 bech32m addresses. They may change between connections, and an added one is
    /// followed from `cursor`.
    pub addresses: Vec<String>,
    /// For each address, the `Authorization` value of its signed history query. The operator's token
    /// and a public indexer need none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signed_queries: Vec<String>,
    /// The `cursor` of the last event that was processed, from any indexer.
    pub cursor: Option<String>,
    #[serde(default)]
    pub start: StreamStart,
    /// Whether each payment comes with its certificate.
    #[serde(default)]
    pub certificates: bool,
}

/// The data of a `payments` event. A stream has one at its start, and at least one every 2 s.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FeedEvent {
    /// Up to 1,000, in the order of their arrival at this indexer.
    pub payments: Vec<Payment>,
    /// With `certificates`, a certificate file in base64 for each payment. A file without votes has
    /// those of the previous file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub certificate_files: Vec<String>,
    /// Continues the stream after `payments`. Another indexer repeats some payments, and skips none.
    pub cursor: String,
    /// Whether the indexer has reached the end of a quorum of archives, or of all that it follows,
    /// within the last 10 s.
    pub is_current: bool,
    /// Whether validators have pruned a credit of these accounts before the indexer read it. The
    /// route `counts` tells of which.
    pub has_missing_credits: bool,
    /// Only in the first event of a stream from `oldest`: whether earlier credits of these accounts
    /// have expired.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_expired_credits: bool,
}

impl FeedEvent {
    /// Decodes `certificate_files` without verifying them, and gives each its votes.
    pub fn decode_certificates(&self) -> anyhow::Result<Vec<CertificateFile>> {
        let (mut files, mut votes) = (Vec::new(), VoteList::default());
        for text in &self.certificate_files {
            let mut file = decode_file(text)?;
            let proof = match &mut file {
                CertificateFile::Transfer(certificate) => &mut certificate.proof,
                CertificateFile::Payment(certificate) => &mut certificate.proof,
            };
            match proof.votes.is_empty() {
                true => proof.votes = votes.clone(),
                false => votes = proof.votes.clone(),
            }
            files.push(file);
        }
        Ok(files)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Debit,
    Credit,
}

/// A payment of an account to itself has two entries.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryEntry {
    pub direction: Direction,
    #[serde(flatten)]
    pub payment: Payment,
    /// With `certificates=true`, a certificate file in base64, unless the page's previous file covers
    /// this entry too. A file without votes has those of the previous file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(format = Byte)]
    pub certificate_file: Option<String>,
}

impl HistoryEntry {
    /// Decodes `certificate_file` without verifying it.
    pub fn decode_certificate(&self) -> anyhow::Result<Option<CertificateFile>> {
        self.certificate_file.as_deref().map(decode_file).transpose()
    }
}

pub(crate) fn decode_file(text: &str) -> anyhow::Result<CertificateFile> {
    Ok(CertificateFile::decode(&BASE64_STANDARD.decode(text)?)?)
}

/// A sequence that the account has used without a payment, because its transfer had expired.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Cancellation {
    /// The number of the page's entries that precede it.
    pub entry_index: usize,
    pub transfer_id: Bytes32,
    pub sequence: Integer,
    /// As in a payment.
    #[schema(value_type = String, format = DateTime)]
    pub indexed_at: Timestamp,
    /// With `certificates=true`, its certificate file in base64.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(format = Byte)]
    pub certificate_file: Option<String>,
}

impl Cancellation {
    /// Decodes `certificate_file` without verifying it.
    pub fn decode_certificate(&self) -> anyhow::Result<Option<CertificateFile>> {
        self.certificate_file.as_deref().map(decode_file).transpose()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryPage {
    /// Newest first, by `indexed_at`. Debits are in the order of their sequences.
    pub entries: Vec<HistoryEntry>,
    /// They count toward `limit`, so a page with a `cursor` may have no entry.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cancellations: Vec<Cancellation>,
    /// The cursor of the next page, or null on the last.
    pub cursor: Option<String>,
    /// Whether the indexer has reached the end of a quorum of archives, or of all that it follows,
    /// within the last 10 s. If not, older payments may be missing too.
    pub is_current: bool,
    /// What this indexer lacks of the account's history, if anything.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gap: Option<Gap>,
}

impl HistoryPage {
    /// Returns the last page of a listing whose cursor has expired, so that `gap` covers the rest.
    pub fn from_gap(gap: Option<Gap>) -> Self {
        Self { entries: Vec::new(), cancellations: Vec::new(), cursor: None, is_current: true, gap }
    }
}

/// Base units. In JSON it is coins with exactly 6 decimal places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct AmountSum(pub u128);

impl fmt::Display for AmountSum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{:06}", self.0 / 1_000_000, self.0 % 1_000_000)
    }
}

impl From<AmountSum> for String {
    fn from(sum: AmountSum) -> Self {
        sum.to_string()
    }
}

impl TryFrom<String> for AmountSum {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        let sum = text.replace('.', "").parse().ok().map(Self);
        sum.filter(|sum| sum.to_string() == text).context("expected coins with 6 decimal places")
    }
}

/// The sums of an account's payments of one day. An amount can exceed 2^64 units.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DayTotals {
    #[schema(value_type = String, format = Date)]
    pub date: Date,
    pub credit_count: Integer,
    /// Coins in decimal, with 6 decimal places.
    #[schema(value_type = String)]
    pub credit_amount: AmountSum,
    /// The outputs that the account has paid.
    pub debit_count: Integer,
    /// Coins in decimal, with 6 decimal places.
    #[schema(value_type = String)]
    pub debit_amount: AmountSum,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TotalsPage {
    /// Newest first. A page with a `cursor` may have none.
    pub days: Vec<DayTotals>,
    /// The cursor of the next page, or null on the last.
    pub cursor: Option<String>,
    /// As in a history page.
    pub is_current: bool,
    /// What this indexer lacks of the account's history, and so of the sums.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gap: Option<Gap>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AccountCounts {
    /// The sequence after the account's last transfer that is indexed or in `gap`.
    pub next_sequence: Integer,
    /// The number of indexed outputs that pay the account, with those that have expired.
    pub credit_count: Integer,
    /// What this indexer lacks of the account's history, if anything.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gap: Option<Gap>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    /// The account's transfers that have passed the indexer's retention.
    pub expired_transfer_count: Integer,
    /// Its first credits, which have passed the retention. `credit_count` includes them.
    pub expired_credit_count: Integer,
    /// Its transfers that the validators had pruned before the indexer read them.
    pub missing_transfer_count: Integer,
    /// The same for its credits. `credit_count` stays below the validators' by this number.
    pub missing_credit_count: Integer,
}

impl Gap {
    /// Returns the numbers of transfers and of credits that a history with this gap does not list.
    pub fn count_absent_payments(self) -> (u64, u64) {
        (
            self.expired_transfer_count.0.saturating_add(self.missing_transfer_count.0),
            self.expired_credit_count.0.saturating_add(self.missing_credit_count.0),
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FinalTransfer {
    pub transfer_id: Bytes32,
    /// Present unless `account` is a recipient of a transfer with several outputs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certificate: Option<Certificate>,
    /// Otherwise, the outputs that pay `account`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payments: Option<Vec<Payment>>,
}
