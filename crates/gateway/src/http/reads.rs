//! The routes that read accounts, slots and the network description.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{
        Path, Query, Request, State,
        rejection::{PathRejection, QueryRejection},
    },
    http::{
        HeaderMap, HeaderName,
        header::{AUTHORIZATION, CACHE_CONTROL},
    },
    response::IntoResponse,
};
use hex::FromHex;
use quorumpay_client::{Operation, Reply};
use quorumpay_http::{EmptyQuery, Problem, ProblemCode};
use quorumpay_protocol::{
    Address, Sequence, Slot,
    access::{AccountQuery, SlotProof},
    cost::BASE_REQUEST_COST,
};
use serde::{Deserialize, Deserializer, de};
use utoipa::IntoParams;

use super::{
    api::Api,
    client::{GatewayContext, execute_operation},
    schema::{
        Account, FieldError, Integer, KeyChanges, NetworkDescription, SignedAccount,
        SignedAccounts, SignedReadRequest, SignedReads, SignedTransfer, SlotReport,
    },
};

/// This many addresses cost a validator as much as the signature of a read.
pub const ADDRESSES_PER_OPERATION: usize = BASE_REQUEST_COST / size_of::<Address>();
const NO_STORE: [(HeaderName, &str); 1] = [(CACHE_CONTROL, "no-store")];

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReadParameters {
    /// Counts only validators whose next sequence for the account is at least this. Pass the
    /// sequence of your last transfer plus one to read your own writes.
    #[serde(default)]
    min_sequence: Integer,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SignedReadParameters {
    /// The gateway answers as soon as a quorum has reached this next sequence, and otherwise with
    /// the replies that it has.
    sequence: Integer,
    /// 16 random bytes in hexadecimal, which each signature covers.
    #[serde(deserialize_with = "deserialize_nonce")]
    #[param(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    nonce: [u8; 16],
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SlotParameters {
    /// 16 random bytes in hexadecimal, which each signature covers. The default is zeros, with which
    /// a gateway can replay old states.
    #[serde(default, deserialize_with = "deserialize_nonce")]
    #[param(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    nonce: [u8; 16],
}

fn deserialize_nonce<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 16], D::Error> {
    let text = String::deserialize(deserializer)?;
    FromHex::from_hex(&text)
        .map_err(|_| de::Error::custom(format!("expected 32 hexadecimal digits, found {text:?}")))
}

/// Read an account
///
/// Returns the median of each field over a quorum, or over fewer if f + 1 replies bound it on each side. It is unsigned, so it is only as
/// trustworthy as the gateway.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}",
    params(("address" = String, Path, description = "A bech32m address"), ReadParameters),
    responses((status = OK, description = "The account", body = Account)),
)]
pub async fn read_account(
    Extension(client): Extension<Arc<GatewayContext>>,
    address: Result<Path<String>, PathRejection>,
    parameters: Result<Query<ReadParameters>, QueryRejection>,
) -> Result<impl IntoResponse, Problem> {
    client.charge_operations(1)?;
    let (address, min_sequence) =
        (parse_address(&client, &address?)?, Sequence::from(parameters?.min_sequence));
    let account =
        execute_operation(
            &client,
            Operation::Read { address, min_sequence },
            |reply| match reply {
                Reply::Account(state) => Some(Account::from(state)),
                _ => None,
            },
        );
    let account = account.await.map_err(|problem| match problem.get_code() {
        code @ ProblemCode::SequenceNotReached => Problem::new(
            code,
            format!("too few validators have reached min_sequence {min_sequence}"),
        ),
        _ => problem,
    })?;
    Ok((NO_STORE, Json(account)))
}

/// Collect signed reads of an account
///
/// A balance that f + 1 valid replies reach at exactly the wallet's next sequence is spendable.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/signed",
    params(("address" = String, Path, description = "A bech32m address"), SignedReadParameters),
    responses((status = OK, description = "The validators' replies", body = SignedAccounts)),
)]
pub async fn read_signed_account(
    Extension(client): Extension<Arc<GatewayContext>>,
    address: Result<Path<String>, PathRejection>,
    parameters: Result<Query<SignedReadParameters>, QueryRejection>,
) -> Result<impl IntoResponse, Problem> {
    client.charge_operations(1)?;
    let address = parse_address(&client, &address?)?;
    let Query(SignedReadParameters { sequence, nonce }) = parameters?;
    let operation = Operation::ReadSigned { address, sequence: sequence.into(), nonce };
    let replies = execute_operation(&client, operation, |reply| match reply {
        Reply::SignedAccounts(replies) => replies.into_iter().map(SignedAccount::new).collect(),
        _ => None,
    });
    Ok((NO_STORE, Json(SignedAccounts { replies: replies.await? })))
}

/// Collect signed reads of several accounts
///
/// An account exists if f + 1 valid replies have a nonzero field for it.
#[utoipa::path(
    post,
    path = "/v1/signed-reads",
    request_body = SignedReadRequest,
    responses((status = OK, description = "The validators' replies", body = SignedReads)),
)]
pub async fn read_signed_batch(
    State(api): State<Arc<Api>>,
    Extension(client): Extension<Arc<GatewayContext>>,
    query: EmptyQuery,
    request: Request,
) -> Result<Json<SignedReads>, Problem> {
    client.charge_operations(1)?;
    query?;
    let request: SignedReadRequest = api.bodies.read_json(request).await?;
    let request = request.parse(client.handle.get_network())?;
    client.charge_further_operations(1, request.addresses.len() / ADDRESSES_PER_OPERATION)?;
    let replies =
        execute_operation(&client, Operation::ReadSignedBatch(request), |reply| match reply {
            Reply::SignedAccounts(replies) => Some(replies.into_iter().map(Into::into).collect()),
            _ => None,
        });
    Ok(Json(SignedReads { replies: replies.await? }))
}

/// Read a slot
///
/// Asks every validator about one sequence of an account. A restored wallet finds its pending
/// transfer here.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/slots/{sequence}",
    params(
        ("address" = String, Path, description = "A bech32m address"),
        ("sequence" = Integer, Path, description = "The sequence of a transfer"),
        ("Authorization" = String, Header, description = "The account's signed query for this slot"),
        SlotParameters,
    ),
    responses((status = OK, description = "The slot", body = SlotReport)),
)]
pub async fn query_slot(
    Extension(client): Extension<Arc<GatewayContext>>,
    path: Result<Path<(String, Integer)>, PathRejection>,
    parameters: Result<Query<SlotParameters>, QueryRejection>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    client.charge_operations(1)?;
    let Path((address, sequence)) = path?;
    let slot = Slot { sender: parse_address(&client, &address)?, sequence: sequence.into() };
    let proof = SlotProof::Query(parse_account_query(&headers)?);
    let convert_transfer = |signed| SignedTransfer::new(client.handle.get_network(), &signed);
    let operation = Operation::QuerySlot { slot, proof, nonce: parameters?.nonce };
    let report = execute_operation(&client, operation, |reply| {
        reply.into_slot_report().map(|report| SlotReport {
            reply_count: report.reply_count,
            applied_count: report.applied_count,
            gap_count: report.gap_count,
            states: report.states.into_iter().map(Into::into).collect(),
            transfers: report.transfers.into_iter().map(convert_transfer).collect(),
            max_lock_count: report.max_lock_count,
            revocation: report.revocation.map(super::schema::Signature),
        })
    });
    Ok((NO_STORE, Json(report.await?)))
}

/// Describe the network
#[utoipa::path(
    get,
    path = "/v1/network",
    responses((status = OK, description = "The network", body = NetworkDescription)),
)]
pub async fn describe_network(
    Extension(client): Extension<Arc<GatewayContext>>,
    query: EmptyQuery,
) -> Result<Json<NetworkDescription>, Problem> {
    client.charge_operations(1)?;
    query?;
    Ok(Json(NetworkDescription::new(client.handle.get_network())))
}

/// List the changes of validators' keys
#[utoipa::path(
    get,
    path = "/v1/key-changes/{start}",
    params(("start" = u16, Path, description = "The number of this gateway's changes to skip")),
    responses((status = OK, description = "Fewer than 16 end the list", body = KeyChanges)),
)]
pub async fn list_key_changes(
    Extension(client): Extension<Arc<GatewayContext>>,
    start: Result<Path<u16>, PathRejection>,
    query: EmptyQuery,
) -> Result<Json<KeyChanges>, Problem> {
    client.charge_operations(1)?;
    query?;
    Ok(Json(KeyChanges::new(client.handle.get_network(), start?.0.into())))
}

fn parse_account_query(headers: &HeaderMap) -> Result<AccountQuery, Problem> {
    let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let header = header.filter(|(scheme, _)| scheme.eq_ignore_ascii_case(AccountQuery::SCHEME));
    let detail = "expected the header `Authorization: QuorumPay EXPIRES_AT.SIGNATURE`";
    let query = header.and_then(|(_, text)| text.parse().ok());
    query.ok_or_else(|| Problem::new(ProblemCode::Unauthorized, detail))
}

fn parse_address(client: &GatewayContext, text: &str) -> Result<Address, FieldError> {
    client
        .handle
        .get_network()
        .parse_address(text)
        .map_err(|error| FieldError::new("address", error))
}
