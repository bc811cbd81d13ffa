//! The routes of payments.

use axum::{
    Json,
    extract::{
        Path, Query, Request,
        rejection::{PathRejection, QueryRejection},
    },
    http::StatusCode,
};
use quorumpay_client::attach_key_changes;
use quorumpay_http::EmptyQuery;
use quorumpay_protocol::CertificateFile;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    ApiError, Caller, Refusal, WaitParameters, WaitQuery,
    operations::{Operation, OperationResult, Reply, build_field_error, check_name},
    parse_wait,
    schema::{
        BulkRequest, BulkResponse, BulkResult, MAX_BULK_ITEMS, Payment, PaymentPage, PaymentRequest,
    },
};
use crate::{
    ErrorCode, PaymentStatus, ServiceError,
    store::{PaymentRecord, convert_error},
};

type PaymentPath = Result<Path<(String, String)>, PathRejection>;
type PaymentResponse = Result<(StatusCode, Json<Box<Payment>>), ApiError>;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    /// Lists only this account's payments.
    account: Option<String>,
    /// The `next_cursor` of the previous page.
    after: Option<String>,
    /// From 1 to 1,000, which is the default.
    limit: Option<usize>,
}

fn extract_payment(result: OperationResult) -> Result<Box<Payment>, ServiceError> {
    match result? {
        Reply::Payment(payment) => Ok(payment),
        Reply::Restoration(_) => {
            Err(ServiceError::new_unavailable("the owner's reply is no payment"))
        }
    }
}

async fn execute_operation(
    caller: &Caller,
    operation: Operation,
    query: WaitQuery,
) -> PaymentResponse {
    let mut results = caller.get_api().execute_operations(&[operation], parse_wait(query)?).await;
    let payment = extract_payment(results.remove(0))?;
    let is_pending = payment.status == PaymentStatus::Pending;
    Ok((if is_pending { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(payment)))
}

/// Make a payment
///
/// A response with a payment proves that the service has stored it, and makes it at most once. After any other
/// response, or none, repeat the request with the same key. A repeat returns the current status.
#[utoipa::path(
    post,
    path = "/v1/payments",
    params(WaitParameters),
    request_body = PaymentRequest,
    responses(
        (status = OK, description = "The payment has ended: see its `status`", body = Payment),
        (status = ACCEPTED, description = "The payment is pending", body = Payment),
        (status = "4XX", description = "This request has stored nothing", body = Refusal),
        (status = "5XX", description = "The payment may be stored: repeat the request", body = Refusal),
    ),
)]
pub async fn make_payment(caller: Caller, query: WaitQuery, request: Request) -> PaymentResponse {
    let request = caller.get_api().body_reader.read_json(request).await?;
    execute_operation(&caller, Operation::Pay(request), query).await
}

/// Make many payments
///
/// Each has the result that a request of its own would have. Those of one account share transfers.
#[utoipa::path(
    post,
    path = "/v1/payments/bulk",
    params(WaitParameters),
    request_body = BulkRequest,
    responses((status = OK, description = "A result for each payment", body = BulkResponse)),
)]
pub async fn make_payments(
    caller: Caller,
    query: WaitQuery,
    request: Request,
) -> Result<Json<BulkResponse>, ApiError> {
    let (api, wait) = (caller.get_api(), parse_wait(query)?);
    let BulkRequest { payments } = api.body_reader.read_json(request).await?;
    caller.charge_items("payments", payments.len())?;
    let operations = Vec::from_iter(payments.into_iter().map(Operation::Pay));
    let results = api.execute_operations(&operations, wait).await.into_iter();
    let convert =
        |result| extract_payment(result).map_or_else(BulkResult::Error, BulkResult::Payment);
    Ok(Json(BulkResponse { results: results.map(convert).collect() }))
}

/// Cancel a payment
///
/// Only the status `cancelled` proves that the payment is never made. It may become final instead.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/payments/{key}/cancel",
    params(("account" = String, Path), ("key" = String, Path), WaitParameters),
    responses(
        (status = OK, description = "The payment has ended: see its `status`", body = Payment),
        (status = ACCEPTED, description = "The payment is still pending", body = Payment),
        (status = NOT_FOUND, description = "No such payment has arrived yet", body = Refusal),
        (status = CONFLICT, description = "The store has lost commits, and may have had the payment", body = Refusal),
    ),
)]
pub async fn cancel_payment(
    caller: Caller,
    path: PaymentPath,
    query: WaitQuery,
) -> PaymentResponse {
    let Path((account, key)) = path?;
    execute_operation(&caller, Operation::Cancel { account, key }, query).await
}

async fn read_record(caller: &Caller, path: PaymentPath) -> Result<PaymentRecord, ApiError> {
    let (Path((account, key)), accounts) = (path?, &caller.get_api().accounts);
    check_name("account", &account).and(check_name("key", &key))?;
    let (store, start) = (&accounts.store, accounts.start_reads());
    if let Some(record) = store.read_payment(&account, &key).await? {
        // The network keeps a final payment, whatever the store loses.
        if record.status != PaymentStatus::Final {
            store.confirm_payment(start, &record).await?;
        }
        return Ok(record);
    }
    let stored_account = store.find_account(&account).await?;
    store.confirm_reads(start).await?;
    accounts.check_restored(stored_account.as_ref())?;
    Err(match stored_account {
        Some(_) => ServiceError::new_unknown_payment(&account, &key),
        None => ServiceError::new_unknown_account(&account),
    })?
}

/// Look a payment up
///
/// 404 proves nothing about a request that is still in transit.
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/payments/{key}",
    params(("account" = String, Path), ("key" = String, Path)),
    responses(
        (status = OK, description = "The payment", body = Payment),
        (status = NOT_FOUND, description = "No such payment has arrived yet", body = Refusal),
        (status = CONFLICT, description = "The store has lost commits, and may have had the payment", body = Refusal),
    ),
)]
pub async fn read_payment(
    caller: Caller,
    path: PaymentPath,
    query: EmptyQuery,
) -> Result<Json<Payment>, ApiError> {
    query?;
    Ok(Json((&read_record(&caller, path).await?).into()))
}

/// Download a final payment's certificate file
///
/// It discloses no other payment of the same transfer.
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/payments/{key}/certificate",
    params(("account" = String, Path), ("key" = String, Path)),
    responses(
        (status = OK, description = "The file", content_type = "application/octet-stream"),
        (status = "4XX", description = "The payment is unknown, or not final", body = Refusal),
    ),
)]
pub async fn download_certificate(
    caller: Caller,
    path: PaymentPath,
    query: EmptyQuery,
) -> Result<Vec<u8>, ApiError> {
    query?;
    let PaymentRecord { key, status, finality, .. } = read_record(&caller, path).await?;
    let finality = finality.ok_or_else(|| {
        let detail = format!("payment {key:?} has the status `{}`", <&str>::from(status));
        ServiceError::new(ErrorCode::NotFinal, detail)
    })?;
    let votes = caller.get_api().accounts.store.database.read_votes(finality.votes_id).await;
    let bytes = [finality.certificate_prefix, votes.map_err(convert_error)?].concat();
    let mut file = CertificateFile::decode(&bytes).map_err(|error| convert_error(error.into()))?;
    let network = &caller.get_api().accounts.network;
    attach_key_changes(network, file.get_proof_mut())
        .await
        .map_err(ServiceError::new_unavailable)?;
    Ok(file.encode())
}

fn parse_cursor(cursor: &str) -> Option<(String, String)> {
    let text = String::from_utf8(hex::decode(cursor).ok()?).ok()?;
    let (account, key) = text.split_once('\n')?;
    check_name("account", account).and(check_name("key", key)).ok()?;
    Some((account.into(), key.into()))
}

/// List the pending and the indeterminate payments
#[utoipa::path(
    get,
    path = "/v1/unfinished-payments",
    params(PageParameters),
    responses((status = OK, description = "One page", body = PaymentPage)),
)]
pub async fn list_unfinished(
    caller: Caller,
    query: Result<Query<PageParameters>, QueryRejection>,
) -> Result<Json<PaymentPage>, ApiError> {
    let Query(PageParameters { account, after, limit }) = query?;
    let (store, limit) = (&caller.get_api().accounts.store, limit.unwrap_or(MAX_BULK_ITEMS));
    if !(1..=MAX_BULK_ITEMS).contains(&limit) {
        Err(build_field_error(
            "limit",
            format_args!("it is {limit}, expected 1 to {MAX_BULK_ITEMS}"),
        ))?;
    }
    if let Some(account) = &account {
        check_name("account", account)?;
        store.read_account(account).await?;
    }
    let mut start = (account.clone().unwrap_or_default(), String::new());
    if let Some(cursor) = after {
        let cursor = parse_cursor(&cursor);
        start =
            start.max(cursor.ok_or_else(|| build_field_error("after", "it is no `next_cursor`"))?);
    }
    let mut records = store.database.list_unfinished(start, limit).await.map_err(convert_error)?;
    records.retain(|record| account.as_ref().is_none_or(|account| record.account == *account));
    let last = records.get(limit - 1);
    let next_cursor = last.map(|last| hex::encode(format!("{}\n{}", last.account, last.key)));
    Ok(Json(PaymentPage { payments: records.iter().map(Payment::from).collect(), next_cursor }))
}
