//! An open feed, history, search or list of daily totals of the host's `Client`.

mod source;
mod stream;

use std::sync::Arc;

use quorumpay_indexer_client::{
    VerifiedFeed, VerifiedHistory, VerifiedPayment,
    filter::{DateRange, SearchFilter},
    schema::{DayTotals, Direction, StreamStart},
};
use quorumpay_protocol::{Network, Sequence};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::sync::Mutex;

use self::source::HostIndexers;
use crate::{
    SdkError,
    client::{Client, HostSigner},
    error::select_name,
    values::Value,
};

/// The problems that only another cursor, credential or list of indexers ends.
const REQUEST_ERROR_CODES: [&str; 5] =
    ["invalid_request", "not_retained", "unauthorized", "unknown_cursor", "wrong_partition"];

#[derive(Deserialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct ReaderOptions {
    addresses: Vec<String>,
    /// The key of the only address.
    signer: Option<HostSigner>,
    indexer_urls: Option<Vec<String>>,
    token: Option<String>,
    kind: ReaderKind,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(target_family = "wasm", serde(rename_all_fields = "camelCase"))]
enum ReaderKind {
    Feed { cursor: Option<String>, start: StreamStart },
    History { accept_missing_history: bool },
    Search { accept_missing_history: bool, reference: Option<ByteBuf>, dates: Dates },
    Totals { accept_missing_history: bool, dates: Dates },
}

#[derive(Deserialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
struct Dates {
    from: Option<String>,
    to: Option<String>,
    utc_offset_minutes: i32,
}

impl Dates {
    fn parse(self) -> Result<DateRange, SdkError> {
        DateRange::parse(self.from, self.to, self.utc_offset_minutes)
            .map_err(SdkError::report_malformed)
    }
}

pub enum Reader {
    Feed(Box<Mutex<VerifiedFeed<HostIndexers>>>),
    History(Box<Mutex<VerifiedHistory<HostIndexers>>>),
    Totals(Mutex<Option<Vec<DailyTotals>>>),
}

impl Reader {
    pub async fn open(client: Arc<Client>, options: ReaderOptions) -> Result<Self, SdkError> {
        let ReaderOptions { addresses, signer, indexer_urls, token, kind } = options;
        let addresses: Vec<_> = addresses
            .iter()
            .map(|text| client.network.parse_address(text))
            .collect::<Result<_, _>>()?;
        let &first = addresses
            .first()
            .ok_or(SdkError::report_malformed("the list of addresses is empty"))?;
        if addresses.len() > 1 && !matches!(kind, ReaderKind::Feed { .. }) {
            let cause =
                format!("only a feed takes several addresses, and {} were given", addresses.len());
            return Err(SdkError::report_malformed(cause));
        }
        let name = select_name("indexer_urls", "indexerUrls");
        if token.is_some() && indexer_urls.is_none() {
            let cause = format!("`token` needs `{name}`, so that other operators do not get it");
            return Err(SdkError::report_malformed(cause));
        }
        let urls = indexer_urls.unwrap_or_else(|| client.network.get_file().indexers.clone());
        if urls.is_empty() {
            let cause = format!("no indexer: pass `{name}`, or add `indexers` to the network file");
            return Err(SdkError::report_malformed(cause));
        }
        let signer = signer.map(|signer| client.build_signer(signer));
        let source = HostIndexers::new(client.clone(), first, urls, signer, token);
        let state = client.try_gateways(first, |gateway| gateway.read_account(first, Sequence(0)));
        Ok(match kind {
            ReaderKind::Feed { cursor, start } => {
                Self::Feed(Mutex::new(VerifiedFeed::new(source, &addresses, cursor, start)).into())
            }
            ReaderKind::History { accept_missing_history } => {
                let mut history = VerifiedHistory::new(source, first, state.await?);
                history.accepts_gap = accept_missing_history;
                Self::History(Mutex::new(history).into())
            }
            ReaderKind::Search { accept_missing_history, reference, dates } => {
                let filter =
                    SearchFilter::new(reference.as_ref().map(|bytes| &bytes[..]), dates.parse()?)
                        .map_err(SdkError::report_malformed)?;
                let mut history = VerifiedHistory::for_search(source, first, state.await?, filter);
                history.accepts_gap = accept_missing_history;
                Self::History(Mutex::new(history).into())
            }
            ReaderKind::Totals { accept_missing_history, dates } => {
                let dates = dates.parse()?;
                let mut history = VerifiedHistory::new(source, first, state.await?);
                history.accepts_gap = accept_missing_history;
                let days = history.read_daily_totals(&dates).await?;
                Self::Totals(Mutex::new(Some(days.into_iter().map(DailyTotals::from).collect())))
            }
        })
    }

    /// Returns an event of a feed, a page of a history, all daily totals, or nothing at the end.
    pub async fn read_next(&self, network: &Network) -> Result<Value, SdkError> {
        let convert = |payments: Vec<VerifiedPayment>| {
            payments.into_iter().map(|payment| FinalPayment::new(network, payment)).collect()
        };
        Ok(match self {
            Self::Feed(feed) => {
                let mut feed = feed.lock().await;
                // An error ends the host's loop, and the events of other partitions are not current.
                let event = loop {
                    match feed.read_event().await {
                        Err(error)
                            if feed.has_working_partition()
                                && !REQUEST_ERROR_CODES.contains(&&*error.code) => {}
                        result => break result?,
                    }
                };
                Value::FeedEvent(FeedEvent {
                    payments: convert(event.payments),
                    cursor: event.cursor,
                    is_current: event.is_current,
                    has_missing_credits: event.has_missing_credits,
                })
            }
            Self::History(history) => {
                let page = history.lock().await.read_page().await?;
                page.map(convert).map_or(Value::None, Value::FinalPayments)
            }
            Self::Totals(days) => days.lock().await.take().map_or(Value::None, Value::DailyTotals),
        })
    }
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct FeedEvent {
    payments: Vec<FinalPayment>,
    cursor: String,
    is_current: bool,
    has_missing_credits: bool,
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct FinalPayment {
    direction: Direction,
    /// In hexadecimal.
    transfer_id: String,
    output_index: u16,
    sender: String,
    sequence: u64,
    recipient: String,
    amount: u64,
    memo: ByteBuf,
    date_ms: f64,
    certificate_file: Option<ByteBuf>,
}

impl FinalPayment {
    fn new(network: &Network, payment: VerifiedPayment) -> Self {
        Self {
            direction: payment.direction,
            transfer_id: payment.transfer_id.to_string(),
            output_index: payment.output_index,
            sender: network.format_address(&payment.slot.sender),
            sequence: payment.slot.sequence.0,
            recipient: network.format_address(&payment.output.recipient),
            amount: payment.output.amount.0,
            memo: ByteBuf::from(payment.output.memo.as_bytes()),
            date_ms: payment.date.as_millisecond() as f64,
            certificate_file: payment.certificate.map(|file| file.encode().into()),
        }
    }
}

/// The amounts are base units in decimal, because they can exceed 64 bits.
#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct DailyTotals {
    day: String,
    credit_count: u64,
    credit_amount: String,
    debit_count: u64,
    debit_amount: String,
}

impl From<DayTotals> for DailyTotals {
    fn from(totals: DayTotals) -> Self {
        Self {
            day: totals.date.to_string(),
            credit_count: totals.credit_count.0,
            credit_amount: totals.credit_amount.0.to_string(),
            debit_count: totals.debit_count.0,
            debit_amount: totals.debit_amount.0.to_string(),
        }
    }
}
