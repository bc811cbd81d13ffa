//! The routes that search an account's payments, and that sum them by day.

use axum::{
    Extension, Json,
    extract::{
        Path, Query,
        rejection::{PathRejection, QueryRejection},
    },
    http::HeaderMap,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use jiff::{Span, civil::Date};
use quorumpay_http::{
    Problem,
    schema::{FieldError, Integer},
};
use quorumpay_indexer_client::{
    filter::{self, DateRange},
    schema::{
        AmountSum, DayTotals, Direction, HistoryEntry, HistoryPage, MAX_PAGE_LENGTH, TotalsPage,
    },
};
use quorumpay_protocol::Address;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    access::Resource,
    accounts::{CertificateCharges, charge_page},
    api::IndexerContext,
    conversion::{convert_gap, convert_payment},
};
use crate::store::{self, SearchFilter};

/// The payments that one request sums.
const MAX_SUMMED_PAYMENTS: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SearchParameters {
    /// The whole memo as UTF-8 text.
    reference: Option<String>,
    /// The whole memo in hexadecimal, in place of `reference`.
    memo_hex: Option<String>,
    /// The first day, such as `2027-01-31`, or an RFC 3339 time.
    from: Option<String>,
    /// The last day or time, which is included.
    to: Option<String>,
    /// The time zone of the days, in minutes east of UTC: 0.
    #[param(minimum = -840, maximum = 840)]
    utc_offset_minutes: Option<i32>,
    /// The `cursor` of the previous page of the same search.
    cursor: Option<String>,
    /// The most entries to return: 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// Whether the entries come with their certificates: false. A page may then end before `limit`.
    certificates: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TotalsParameters {
    /// The first day, such as `2027-01-31`, or an RFC 3339 time.
    from: Option<String>,
    /// The last day or time, which is included.
    to: Option<String>,
    /// The time zone of the days, in minutes east of UTC: 0.
    #[param(minimum = -840, maximum = 840)]
    utc_offset_minutes: Option<i32>,
    /// The `cursor` of the previous page with the same parameters.
    cursor: Option<String>,
}

/// Search an account's payments
///
/// Lists its debits and credits with a reference, within dates, or both. Follow `cursor` until it is null.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/search",
    params(("address" = String, Path, description = "A bech32m address"), SearchParameters),
    responses((status = OK, description = "One page, newest first", body = HistoryPage)),
)]
pub async fn search_payments(
    Extension(client): Extension<IndexerContext>,
    headers: HeaderMap,
    address: Result<Path<String>, PathRejection>,
    parameters: Result<Query<SearchParameters>, QueryRejection>,
) -> Result<Json<HistoryPage>, Problem> {
    let Query(SearchParameters {
        reference,
        memo_hex,
        from,
        to,
        utc_offset_minutes,
        cursor,
        limit,
        certificates,
    }) = parameters?;
    let api = client.handle.clone();
    let (limit, account) = (charge_page(&client, limit)?, api.parse_address(&address?)?);
    api.access.authorize_request(&headers, Resource::Account(account))?;
    let dates = DateRange::parse(from, to, utc_offset_minutes.unwrap_or(0))?;
    let filter = build_filter(account, parse_reference(reference, memo_hex)?, &dates);
    let (network, is_current) = (api.network.clone(), api.sources.is_current());
    let page = api.store.run_query(move |store| {
        let mut charges = CertificateCharges::new(&client, limit);
        let admit_transfer =
            (certificates == Some(true)).then_some(|count| charges.admit_transfer(count));
        let page = store.search_payments(&filter, cursor.as_deref(), limit, admit_transfer)?;
        if page.items.is_empty() {
            charges.admission?;
        }
        let mut files = page.certificate_files.into_iter();
        let entries = page.items.into_iter().map(|(payment, is_debit)| HistoryEntry {
            direction: if is_debit { Direction::Debit } else { Direction::Credit },
            payment: convert_payment(&network, payment),
            certificate_file: files.next().flatten().map(|file| BASE64_STANDARD.encode(file)),
        });
        let (cancellations, gap) = (Vec::new(), convert_gap(page.gap));
        Ok(Json(HistoryPage {
            entries: entries.collect(),
            cancellations,
            cursor: page.cursor,
            is_current,
            gap,
        }))
    });
    page.await
}

/// Sum an account's payments by day
///
/// A request reads up to 10,000 payments, and lists each day once, when it has read all of it. Follow
/// `cursor` until it is null.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/totals",
    params(("address" = String, Path, description = "A bech32m address"), TotalsParameters),
    responses((status = OK, description = "The days with payments, newest first", body = TotalsPage)),
)]
pub async fn sum_days(
    Extension(client): Extension<IndexerContext>,
    headers: HeaderMap,
    address: Result<Path<String>, PathRejection>,
    parameters: Result<Query<TotalsParameters>, QueryRejection>,
) -> Result<Json<TotalsPage>, Problem> {
    let (api, Query(TotalsParameters { from, to, utc_offset_minutes, mut cursor })) =
        (&client.handle, parameters?);
    charge_page(&client, Some(MAX_PAGE_LENGTH))?;
    let account = api.parse_address(&address?)?;
    api.access.authorize_request(&headers, Resource::Account(account))?;
    let dates = DateRange::parse(from, to, utc_offset_minutes.unwrap_or(0))?;
    let (is_current, mut days, mut step_count) = (api.sources.is_current(), Vec::new(), 0);
    loop {
        let (filter, offset_ms) = (build_filter(account, Vec::new(), &dates), dates.utc_offset_ms);
        let sum_step = move |store: &store::HistoryStore| {
            store.sum_days(&filter, offset_ms, cursor.as_deref(), MAX_PAGE_LENGTH)
        };
        let page = api.store.run_query(sum_step).await?;
        days.extend(page.items.into_iter().map(convert_totals));
        (cursor, step_count) = (page.cursor, step_count + 1);
        if cursor.is_none()
            || step_count * MAX_PAGE_LENGTH == MAX_SUMMED_PAYMENTS
            || charge_page(&client, Some(MAX_PAGE_LENGTH)).is_err()
        {
            return Ok(Json(TotalsPage { days, cursor, is_current, gap: convert_gap(page.gap) }));
        }
    }
}

fn convert_totals(totals: store::DayTotals) -> DayTotals {
    let date = Span::new()
        .try_days(totals.day)
        .map(|days| Date::constant(1970, 1, 1).saturating_add(days));
    DayTotals {
        date: date.unwrap_or(Date::MAX),
        credit_count: Integer(totals.credit_count),
        credit_amount: AmountSum(totals.credit_amount),
        debit_count: Integer(totals.debit_count),
        debit_amount: AmountSum(totals.debit_amount),
    }
}

fn build_filter(account: Address, reference: Vec<u8>, dates: &DateRange) -> SearchFilter {
    let &DateRange { first_time_ms, last_time_ms, .. } = dates;
    SearchFilter { account, reference, first_time_ms, last_time_ms }
}

fn parse_reference(
    reference: Option<String>,
    memo_hex: Option<String>,
) -> Result<Vec<u8>, FieldError> {
    let (name, bytes) = match (reference, memo_hex) {
        (None, None) => return Ok(Vec::new()),
        (Some(text), None) => ("reference", text.into_bytes()),
        (None, Some(text)) => {
            ("memo_hex", hex::decode(text).map_err(|error| FieldError::new("memo_hex", error))?)
        }
        (Some(_), Some(_)) => return Err(FieldError::new("memo_hex", "excludes `reference`")),
    };
    filter::parse_reference(name, &bytes).map(|_| bytes)
}
