//! The routes that return one transfer, or the part of it that the caller may see.

use std::time::Duration;

use axum::{
    Extension, Json,
    extract::{
        Path, Query,
        rejection::{PathRejection, QueryRejection},
    },
    http::HeaderMap,
};
use quorumpay_http::{
    EmptyQuery, Problem, ProblemCode,
    schema::{self, Bytes32, FieldError, Integer, VoteEncoding},
};
use quorumpay_indexer_client::schema::FinalTransfer;
use quorumpay_protocol::{CertificateFile, Slot, TransferId};
use serde::Deserialize;
use tokio::time::{Instant, sleep_until};
use utoipa::IntoParams;

use super::{
    access::Resource,
    api::{IndexerContext, OPERATIONS_PER_LOOKUP, OUTPUTS_PER_OPERATION},
    conversion::convert_payment,
};
use crate::store::{HistoryStore, TransferView};

/// Exceeds the duration of a lookup, which would tell a hidden transfer from an unknown one.
const MIN_REFUSAL_DURATION: Duration = Duration::from_millis(20);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TransferParameters {
    /// The sender or recipient that asks. A signed query needs it.
    account: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CertificateParameters {
    /// The sender or recipient that asks. A signed query needs it.
    account: Option<String>,
    /// Certifies this output alone. A recipient needs it unless the transfer has one output.
    output_index: Option<u16>,
}

/// Find a transfer by its id
///
/// 404 means that the indexer has not seen the transfer, or has deleted its id after the retention. It
/// proves nothing. A transfer that `account` has neither sent nor received gets the same answer.
#[utoipa::path(
    get,
    path = "/v1/transfers/{id}",
    params(("id" = Bytes32, Path, description = "The transfer id"), TransferParameters),
    responses((status = OK, description = "The final transfer", body = FinalTransfer)),
)]
pub async fn find_by_id(
    Extension(encoding): Extension<VoteEncoding>,
    Extension(client): Extension<IndexerContext>,
    headers: HeaderMap,
    id: Result<Path<TransferId>, PathRejection>,
    parameters: Result<Query<TransferParameters>, QueryRejection>,
) -> Result<Json<FinalTransfer>, Problem> {
    let (Path(id), Query(TransferParameters { account })) = (id?, parameters?);
    describe_transfer(&client, encoding, find_view(&client, &headers, id, account).await?).await
}

/// Find the transfer that is final for a sender's sequence
///
/// After `outcome_unknown` from a gateway, a transfer is paid exactly if this returns its id. A transfer
/// without outputs is a cancellation.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/transfers/{sequence}",
    params(
        ("address" = String, Path, description = "The sender's bech32m address"),
        ("sequence" = Integer, Path),
    ),
    responses((status = OK, description = "The final transfer", body = FinalTransfer)),
)]
pub async fn find_by_slot(
    Extension(encoding): Extension<VoteEncoding>,
    Extension(client): Extension<IndexerContext>,
    headers: HeaderMap,
    path: Result<Path<(String, Integer)>, PathRejection>,
    query: EmptyQuery,
) -> Result<Json<FinalTransfer>, Problem> {
    query?;
    let (api, Path((address, sequence))) = (&client.handle, path?);
    let slot = Slot { sender: api.parse_address(&address)?, sequence: sequence.into() };
    client.charge_operations(OPERATIONS_PER_LOOKUP)?;
    api.access.authorize_request(&headers, Resource::Slot(slot))?;
    let view = api.store.run_query(move |store| store.find_transfer_by_slot(&slot)).await?;
    describe_transfer(&client, encoding, charge_view(&client, view)?).await
}

/// Download a certificate file
///
/// `quorumpay certificate verify` and the SDKs verify it offline.
#[utoipa::path(
    get,
    path = "/v1/transfers/{id}/certificate",
    params(("id" = Bytes32, Path, description = "The transfer id"), CertificateParameters),
    responses((status = OK, description = "The file", content_type = "application/octet-stream")),
)]
pub async fn download_certificate(
    Extension(client): Extension<IndexerContext>,
    headers: HeaderMap,
    id: Result<Path<TransferId>, PathRejection>,
    parameters: Result<Query<CertificateParameters>, QueryRejection>,
) -> Result<Vec<u8>, Problem> {
    let (Path(id), Query(CertificateParameters { account, output_index })) = (id?, parameters?);
    let view = find_view(&client, &headers, id, account).await?;
    check_output_index(&view, output_index)?;
    let file = client.handle.store.run_query(move |store| {
        let certificate = store.read_certificate(&view)?;
        let Some(index) = output_index else {
            return Ok(CertificateFile::Transfer(certificate));
        };
        let payment = certificate.extract_payment(index.into());
        Ok(CertificateFile::Payment(payment.expect("the view has this output")))
    });
    let file: Result<_, Problem> = file.await;
    let (mut file, network) = (file?, &client.handle.network);
    let result = quorumpay_client::attach_key_changes(network, file.get_proof_mut()).await;
    result.map_err(|error| Problem::new(ProblemCode::NoQuorum, error))?;
    Ok(file.encode())
}

/// Succeeds if `view` has the output at `output_index`, or without one, every output.
fn check_output_index(view: &TransferView, output_index: Option<u16>) -> Result<(), Problem> {
    let detail = match output_index {
        None if view.is_whole() => return Ok(()),
        None => {
            Err(FieldError::new("output_index", "required, as the transfer has several outputs"))?
        }
        Some(index) if view.contains_output(index.into()) => return Ok(()),
        Some(index) if view.is_whole() => {
            let count = view.get_output_count();
            format!("output_index is {index}, and the transfer has {count} outputs")
        }
        Some(index) => format!("output_index is {index}, and `account` has no such output"),
    };
    Err(Problem::new(ProblemCode::NotFound, detail))
}

/// Returns what `account` may see of the transfer `id`, if `headers` allow asking for that account.
async fn find_view(
    client: &IndexerContext,
    headers: &HeaderMap,
    id: TransferId,
    account: Option<String>,
) -> Result<TransferView, Problem> {
    let api = &client.handle;
    let account = account.map(|text| api.network.parse_address(&text)).transpose();
    let account = account.map_err(|error| FieldError::new("account", error))?;
    client.charge_operations(OPERATIONS_PER_LOOKUP)?;
    api.access
        .authorize_request(headers, account.map_or(Resource::AllAccounts, Resource::Account))?;
    let find_transfer =
        move |store: &HistoryStore| (Instant::now(), store.find_transfer_by_id(&id, account));
    let (start_time, view) = api.store.run_query(find_transfer).await;
    if account.is_some() && !matches!(view, Ok(Some(_))) {
        sleep_until(start_time + MIN_REFUSAL_DURATION).await;
    }
    charge_view(client, view?)
}

/// Counts the outputs of a transfer that was found against the client's rate.
fn charge_view(
    client: &IndexerContext,
    view: Option<TransferView>,
) -> Result<TransferView, Problem> {
    let view =
        view.ok_or_else(|| Problem::new(ProblemCode::NotFound, "the transfer is not indexed"))?;
    client.charge_further_operations(
        OPERATIONS_PER_LOOKUP,
        view.get_output_count() / OUTPUTS_PER_OPERATION,
    )?;
    Ok(view)
}

async fn describe_transfer(
    client: &IndexerContext,
    encoding: VoteEncoding,
    view: TransferView,
) -> Result<Json<FinalTransfer>, Problem> {
    let network = client.handle.network.clone();
    let transfer = client.handle.store.run_query(move |store| {
        let (certificate, payments) = if view.is_whole() {
            let certificate = store.read_certificate(&view)?;
            (Some(schema::Certificate::with_encoding(&network, &certificate, encoding)), None)
        } else {
            let payments = store.read_received_payments(&view)?.into_iter();
            (None, Some(payments.map(|payment| convert_payment(&network, payment)).collect()))
        };
        Ok(Json(FinalTransfer { transfer_id: Bytes32(view.id.0), certificate, payments }))
    });
    transfer.await
}
