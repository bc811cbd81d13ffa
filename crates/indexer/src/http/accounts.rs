//! The routes that list an account's payments.

use std::time::Duration;

use axum::{
    Extension, Json,
    extract::{
        Path, Query,
        rejection::{PathRejection, QueryRejection},
    },
    http::HeaderMap,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use quorumpay_http::{
    EmptyQuery, Problem,
    schema::{Bytes32, FieldError, Integer},
};
use quorumpay_indexer_client::schema::{
    AccountCounts, Cancellation, Direction, FeedPage, HistoryEntry, HistoryPage, MAX_PAGE_LENGTH,
};
use serde::Deserialize;
use tokio::time::sleep;
use utoipa::IntoParams;

use super::{
    access::Resource,
    api::{IndexerContext, OPERATIONS_PER_LOOKUP, OUTPUTS_PER_OPERATION},
    conversion::{convert_gap, convert_payment},
};
use crate::store::HistoryItem;

const DEFAULT_PAGE_LENGTH: usize = 100;
/// Entries that count as one operation against a client's rate. At the default rate, one client
/// can read 40,000 payments per second.
const ENTRIES_PER_OPERATION: usize = 20;
/// A transfer's entry and Merkle path cost as much as this many of its outputs: two plain entries.
const OUTPUTS_PER_CERTIFICATE: usize = 2 * OUTPUTS_PER_OPERATION / ENTRIES_PER_OPERATION;
/// Below the idle timeout of common proxies, which is 60 s.
const MAX_WAIT_MS: u64 = 30_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FeedParameters {
    /// The `cursor` of the previous page. Without it, the feed starts at the account's first credit that has
    /// not expired.
    cursor: Option<String>,
    /// The most payments to return: 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// How long to wait if there is no payment after the cursor: 0.
    #[param(maximum = 30000)]
    wait_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryParameters {
    /// The `cursor` of the previous page. Without it, the page starts at the newest entry.
    cursor: Option<String>,
    /// The most entries to return: 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// Whether the entries come with their certificates: false. A page may then end before `limit`.
    certificates: Option<bool>,
}

/// Read the feed of incoming payments
///
/// Following the cursors delivers each credit of the account exactly once.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/feed",
    params(("address" = String, Path, description = "A bech32m address"), FeedParameters),
    responses((status = OK, description = "The next payments, possibly none", body = FeedPage)),
)]
pub async fn read_feed(
    Extension(client): Extension<IndexerContext>,
    headers: HeaderMap,
    address: Result<Path<String>, PathRejection>,
    parameters: Result<Query<FeedParameters>, QueryRejection>,
) -> Result<Json<FeedPage>, Problem> {
    let (api, Query(FeedParameters { cursor, limit, wait_ms })) = (&client.handle, parameters?);
    let (limit, account) = (charge_page(&client, limit)?, api.parse_address(&address?)?);
    api.access.authorize_request(&headers, Resource::Account(account))?;
    let wait_ms = wait_ms.unwrap_or(0);
    if wait_ms > MAX_WAIT_MS {
        Err(FieldError::new("wait_ms", format!("{wait_ms} exceeds {MAX_WAIT_MS}")))?;
    }
    let read_page = || {
        let (network, cursor) = (api.network.clone(), cursor.clone());
        let is_current = api.sources.is_current();
        api.store.run_feed_read(move |store| {
            let feed = store.read_feed(&account, cursor.as_deref(), limit)?;
            let payments = feed.payments.into_iter().map(|item| convert_payment(&network, item));
            let (credit_count, cursor) = (Integer(feed.credit_count), feed.cursor);
            Ok::<_, Problem>(FeedPage {
                payments: payments.collect(),
                credit_count,
                cursor,
                is_current,
                gap: convert_gap(feed.gap),
            })
        })
    };
    let mut timer = std::pin::pin!(sleep(Duration::from_millis(wait_ms)));
    let mut is_waiting = wait_ms > 0;
    loop {
        // Subscribing first means that a credit is either in the page or ends the wait.
        let credit = api.store.subscribe_to_credits(&account);
        let page = read_page().await?;
        if !page.payments.is_empty() || !is_waiting {
            return Ok(Json(page));
        }
        // The page is read again in any case, because `is_current` and `gap` change meanwhile.
        is_waiting = tokio::select! {
            () = credit => true,
            () = &mut timer => false,
            () = api.draining.cancelled() => false,
        };
    }
}

/// Read an account's history
///
/// Lists one entry for each output that the account has paid or received.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/history",
    params(("address" = String, Path, description = "A bech32m address"), HistoryParameters),
    responses((status = OK, description = "One page, newest first", body = HistoryPage)),
)]
pub async fn read_history(
    Extension(client): Extension<IndexerContext>,
    headers: HeaderMap,
    address: Result<Path<String>, PathRejection>,
    parameters: Result<Query<HistoryParameters>, QueryRejection>,
) -> Result<Json<HistoryPage>, Problem> {
    let Query(HistoryParameters { cursor, limit, certificates }) = parameters?;
    let api = client.handle.clone();
    let (limit, account) = (charge_page(&client, limit)?, api.parse_address(&address?)?);
    api.access.authorize_request(&headers, Resource::Account(account))?;
    let (network, is_current) = (api.network.clone(), api.sources.is_current());
    let page = api.store.run_scan(move |store, max_skipped_count| {
        let mut charges = CertificateCharges::new(&client, limit);
        let admit_transfer =
            (certificates == Some(true)).then_some(|count| charges.admit_transfer(count));
        let history = store.read_history(
            &account,
            cursor.as_deref(),
            limit,
            admit_transfer,
            max_skipped_count,
        )?;
        let Some(history) = history else { return Ok(None) };
        if history.entries.is_empty() {
            charges.admission?;
        }
        let mut files = history.certificate_files.into_iter();
        let (mut entries, mut cancellations) = (Vec::new(), Vec::new());
        for (item, is_debit) in history.entries {
            let certificate_file = files.next().flatten().map(|file| BASE64_STANDARD.encode(file));
            match item {
                HistoryItem::Payment(payment) => entries.push(HistoryEntry {
                    direction: if is_debit { Direction::Debit } else { Direction::Credit },
                    payment: convert_payment(&network, payment),
                    certificate_file,
                }),
                HistoryItem::Cancellation { transfer_id, slot, vote_time } => {
                    cancellations.push(Cancellation {
                        entry_index: entries.len(),
                        transfer_id: Bytes32(transfer_id.0),
                        sequence: slot.sequence.into(),
                        indexed_at: vote_time,
                        certificate_file,
                    })
                }
            }
        }
        Ok::<_, Problem>(Some(HistoryPage {
            entries,
            cancellations,
            cursor: history.cursor,
            is_current,
            gap: convert_gap(history.gap),
        }))
    });
    Ok(Json(page.await?))
}

/// Count an account's transfers and credits
///
/// The account's history is complete if there is no `gap`, and neither count is below the validators'.
/// In index files of release 0.5.0, millions of credits can get 429, and a repeated request continues the count.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/counts",
    params(("address" = String, Path, description = "A bech32m address")),
    responses((status = OK, description = "What this indexer holds", body = AccountCounts)),
)]
pub async fn read_counts(
    Extension(client): Extension<IndexerContext>,
    headers: HeaderMap,
    address: Result<Path<String>, PathRejection>,
    query: EmptyQuery,
) -> Result<Json<AccountCounts>, Problem> {
    query?;
    let (api, account) = (&client.handle, client.handle.parse_address(&address?)?);
    client.charge_operations(OPERATIONS_PER_LOOKUP)?;
    api.access.authorize_request(&headers, Resource::Account(account))?;
    let credit_count = loop {
        match api.store.run_query(move |store| store.advance_credit_count(&account)).await? {
            Some(count) => break Integer(count),
            None => client.charge_operations(OPERATIONS_PER_LOOKUP)?,
        }
    };
    let (sequence, gap) =
        api.store.run_query(move |store| store.find_next_sequence(&account)).await?;
    Ok(Json(AccountCounts { next_sequence: sequence.into(), credit_count, gap: convert_gap(gap) }))
}

/// Counts a page against the client's rate, and returns its length.
pub(super) fn charge_page(client: &IndexerContext, limit: Option<usize>) -> Result<usize, Problem> {
    let limit = limit.unwrap_or(DEFAULT_PAGE_LENGTH);
    if !(1..=MAX_PAGE_LENGTH).contains(&limit) {
        Err(FieldError::new("limit", format!("{limit} is outside 1 to {MAX_PAGE_LENGTH}")))?;
    }
    client.charge_operations(limit.div_ceil(ENTRIES_PER_OPERATION))?;
    Ok(limit)
}

/// Counts the certificates of one page against the client's rate.
pub(super) struct CertificateCharges<'a> {
    client: &'a IndexerContext,
    charged_count: usize,
    output_total: usize,
    /// The result of the last charge.
    pub admission: Result<(), Problem>,
}

impl<'a> CertificateCharges<'a> {
    /// The page's charge counts toward its certificates, so the largest page allows any transfer.
    pub fn new(client: &'a IndexerContext, limit: usize) -> Self {
        let charged_count = limit.div_ceil(ENTRIES_PER_OPERATION);
        Self { client, charged_count, output_total: 0, admission: Ok(()) }
    }

    /// Returns whether the rate allows the certificate of a transfer with `output_count` outputs.
    pub fn admit_transfer(&mut self, output_count: usize) -> bool {
        self.output_total += OUTPUTS_PER_CERTIFICATE + output_count;
        let due_count =
            (self.output_total / OUTPUTS_PER_OPERATION).saturating_sub(self.charged_count);
        self.admission = self.client.charge_further_operations(self.charged_count, due_count);
        self.charged_count += due_count;
        self.admission.is_ok()
    }
}
