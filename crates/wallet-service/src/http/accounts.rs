//! The routes of accounts.

use std::time::Duration;

use axum::{
    Json,
    extract::{Path, Request, rejection::PathRejection},
    http::StatusCode,
};
use futures::{StreamExt, TryStreamExt, stream};
use quorumpay_http::{EmptyQuery, schema::Amount};
use tokio::task::coop::consume_budget;

use super::{
    ApiError, Caller, Refusal,
    operations::{Operation, Reply, check_name},
    schema::{Account, AccountsRequest, AccountsResponse, Balance, Restoration, RestoreOptions},
};
use crate::{
    ErrorCode, ServiceError,
    store::{AccountRecord, convert_error},
};

/// A key source may be a remote service.
const MAX_CONCURRENT_KEY_LOADS: usize = 32;
/// A restore waits 5 s for the last validator, and then reads the history.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(30);

type AccountPath = Result<Path<String>, PathRejection>;

impl From<&AccountRecord> for Account {
    fn from(record: &AccountRecord) -> Self {
        Self { name: record.name.clone(), address: record.address.clone() }
    }
}

/// Create accounts
///
/// A name that exists keeps its account, so the request can be repeated. The network opens an account at its
/// first credit.
#[utoipa::path(
    post,
    path = "/v1/accounts",
    request_body = AccountsRequest,
    responses(
        (status = OK, description = "The durable accounts", body = AccountsResponse),
        (status = "5XX", description = "Repeat the request", body = Refusal),
    ),
)]
pub async fn create_accounts(
    caller: Caller,
    query: EmptyQuery,
    request: Request,
) -> Result<Json<AccountsResponse>, ApiError> {
    query?;
    let accounts = &caller.get_api().accounts;
    let AccountsRequest { names } = caller.get_api().body_reader.read_json(request).await?;
    caller.charge_items("names", names.len())?;
    let build_record = async |(index, name): (usize, String)| {
        check_name(&format!("names[{index}]"), &name)?;
        consume_budget().await;
        accounts.build_new_record(&name).await
    };
    let records = stream::iter(names.into_iter().enumerate()).map(build_record);
    let records: Vec<_> = records.buffered(MAX_CONCURRENT_KEY_LOADS).try_collect().await?;
    let response = AccountsResponse { accounts: records.iter().map(Account::from).collect() };
    let start = accounts.start_reads();
    accounts.store.database.create_accounts(records).await.map_err(convert_error)?;
    accounts.store.confirm_reads(start).await?;
    Ok(Json(response))
}

async fn read_record(caller: &Caller, path: AccountPath) -> Result<AccountRecord, ApiError> {
    let Path(account) = path?;
    check_name("account", &account)?;
    Ok(caller.get_api().accounts.store.read_account(&account).await?)
}

/// Find an account's address
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}",
    params(("account" = String, Path)),
    responses(
        (status = OK, description = "The account", body = Account),
        (status = NOT_FOUND, description = "It is not created", body = Refusal),
    ),
)]
pub async fn read_account(
    caller: Caller,
    path: AccountPath,
    query: EmptyQuery,
) -> Result<Json<Account>, ApiError> {
    query?;
    Ok(Json((&read_record(&caller, path).await?).into()))
}

/// Read an account's balance from the validators
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/balance",
    params(("account" = String, Path)),
    responses(
        (status = OK, description = "The balance", body = Balance),
        (status = NOT_FOUND, description = "The account is not created", body = Refusal),
    ),
)]
pub async fn read_balance(
    caller: Caller,
    path: AccountPath,
    query: EmptyQuery,
) -> Result<Json<Balance>, ApiError> {
    query?;
    let (accounts, record) = (&caller.get_api().accounts, read_record(&caller, path).await?);
    let address = (accounts.network.parse_address(&record.address))
        .map_err(|error| ServiceError::new(ErrorCode::StorageFailure, error))?;
    let state = (accounts.routes.read_account(address, record.next_sequence).await)
        .map_err(ServiceError::new_unavailable)?;
    Ok(Json(Balance { balance: Amount(state.balance), next_sequence: state.next_sequence.into() }))
}

/// Restore an account whose store is outdated
///
/// It finds the account's sequence, completes its pending transfer, and imports the transfers that the store
/// lacks from the indexers.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/restore",
    params(("account" = String, Path)),
    request_body = RestoreOptions,
    responses(
        (status = OK, description = "The account can pay", body = Restoration),
        (status = "4XX", description = "The restore has failed", body = Refusal),
    ),
)]
pub async fn restore_account(
    caller: Caller,
    path: AccountPath,
    query: EmptyQuery,
    request: Request,
) -> Result<Json<Restoration>, ApiError> {
    let (Path(account), _, api) = (path?, query?, caller.get_api());
    let operation =
        Operation::Restore { account, options: api.body_reader.read_json(request).await? };
    match api.execute_operations(&[operation], RESTORE_TIMEOUT).await.remove(0)? {
        Reply::Restoration(restoration) => Ok(Json(restoration)),
        Reply::Payment(_) => Err(ServiceError::new_unavailable("the owner's reply is a payment"))?,
    }
}

/// Accept that the store has lost commits
///
/// All accounts then take new keys again, so a repeat of a lost payment is made even if it had failed or was cancelled.
/// An account that has paid since the lost commits still needs its own restore.
#[utoipa::path(
    post,
    path = "/v1/restore",
    responses(
        (status = NO_CONTENT, description = "The loss is accepted, or there is none"),
        (status = "5XX", description = "Repeat the request", body = Refusal),
    ),
)]
pub async fn restore_store(caller: Caller, query: EmptyQuery) -> Result<StatusCode, ApiError> {
    query?;
    caller.get_api().accounts.accept_rollback().await?;
    Ok(StatusCode::NO_CONTENT)
}
