//! The routes that search an account's payments, and that sum them by day.

use axum::{
    Extension, Json,
    extract::{
        Path, Query,
        rejection::{PathRejection, QueryRejection},
    },
    http::HeaderMap,
};
use jiff::{Span, Timestamp, civil::Date, tz::Offset};
use quorumpay_http::{
    Problem,
    schema::{FieldError, Integer},
};
use quorumpay_indexer_client::schema::{
    DayTotals, Direction, HistoryEntry, HistoryPage, MAX_PAGE_LENGTH, TotalsPage,
};
use quorumpay_protocol::{Address, Memo};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    access::Resource,
    accounts::charge_page,
    api::IndexerContext,
    conversion::{convert_gap, convert_payment},
};
use crate::store::{self, SearchFilter};

/// The payments that one request sums.
const MAX_SUMMED_PAYMENTS: usize = 10_000;
const MAX_OFFSET_MINUTES: i32 = 14 * 60;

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
    }) = parameters?;
    let api = client.handle.clone();
    let (limit, account) = (charge_page(&client, limit)?, api.parse_address(&address?)?);
    api.access.authorize_request(&headers, Resource::Account(account))?;
    let mut filter = parse_dates(account, from, to, parse_offset(utc_offset_minutes)?)?;
    filter.reference = parse_reference(reference, memo_hex)?;
    let (network, is_current) = (api.network.clone(), api.sources.is_current());
    let page = api.store.run_query(move |store| {
        let page = store.search_payments(&filter, cursor.as_deref(), limit)?;
        let entries = page.items.into_iter().map(|(payment, is_debit)| HistoryEntry {
            direction: if is_debit { Direction::Debit } else { Direction::Credit },
            payment: convert_payment(&network, payment),
            certificate_file: None,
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
    let (offset, is_current) = (parse_offset(utc_offset_minutes)?, api.sources.is_current());
    let (filter, mut days, mut step_count) =
        (parse_dates(account, from, to, offset)?, Vec::new(), 0);
    loop {
        let (filter, offset_ms) = (filter.clone(), i64::from(offset.seconds()) * 1000);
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
    let format_amount = |units: u128| format!("{}.{:06}", units / 1_000_000, units % 1_000_000);
    let date = Span::new()
        .try_days(totals.day)
        .map(|days| Date::constant(1970, 1, 1).saturating_add(days));
    DayTotals {
        date: date.unwrap_or(Date::MAX),
        credit_count: Integer(totals.credit_count),
        credit_amount: format_amount(totals.credit_amount),
        debit_count: Integer(totals.debit_count),
        debit_amount: format_amount(totals.debit_amount),
    }
}

fn parse_offset(minutes: Option<i32>) -> Result<Offset, FieldError> {
    match minutes.unwrap_or(0) {
        minutes if (-MAX_OFFSET_MINUTES..=MAX_OFFSET_MINUTES).contains(&minutes) => {
            Ok(Offset::from_seconds(60 * minutes).expect("an offset may have 25 hours"))
        }
        minutes => Err(FieldError::new(
            "utc_offset_minutes",
            format!("{minutes} is outside ±{MAX_OFFSET_MINUTES}"),
        )),
    }
}

/// Returns the filter of all payments of `account` from `from` to `to`.
fn parse_dates(
    account: Address,
    from: Option<String>,
    to: Option<String>,
    offset: Offset,
) -> Result<SearchFilter, FieldError> {
    let parse_bound = |name, text: &str, day_length_ms: i64| {
        // A date's parser would accept a time too, and ignore it.
        let time_ms = match text.contains(':') {
            true => text.parse::<Timestamp>().map(|time| time.as_millisecond()),
            false => (text.parse::<Date>().and_then(|date| offset.to_timestamp(date.into())))
                .map(|time| time.as_millisecond() + day_length_ms),
        };
        time_ms.map(|time_ms| time_ms.max(0).cast_unsigned()).map_err(|error| {
            FieldError::new(
                name,
                format!("expected a day such as 2027-01-31, or an RFC 3339 time: {error}"),
            )
        })
    };
    let first_time_ms = from.map_or(Ok(0), |text| parse_bound("from", &text, 0))?;
    let last_time_ms = to.map_or(Ok(u64::MAX), |text| parse_bound("to", &text, 86_399_999))?;
    match first_time_ms <= last_time_ms {
        true => Ok(SearchFilter { account, reference: Vec::new(), first_time_ms, last_time_ms }),
        false => Err(FieldError::new("to", "precedes `from`")),
    }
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
    match Memo::new(&bytes) {
        Ok(_) if bytes.is_empty() => {
            Err(FieldError::new(name, "is empty; omit it to match every memo"))
        }
        Ok(_) => Ok(bytes),
        Err(error) => Err(FieldError::new(name, error)),
    }
}
