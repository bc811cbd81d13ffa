//! The routes that return the certificate of one transfer.

use axum::{
    Extension, Json,
    extract::{
        Path, Query,
        rejection::{PathRejection, QueryRejection},
    },
};
use quorumpay_gateway::http::{
    Problem, ProblemCode,
    schema::{self, Bytes32, Integer},
};
use quorumpay_protocol::{Certificate, CertificateFile, Network, Slot, TransferId};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{Client, schema::FinalTransfer};
use crate::store::{Store, StoreError};

/// A Merkle path needs the id of every transfer in the record, which costs about as much as a page
/// of 100 entries.
const OPERATIONS_PER_LOOKUP: usize = 5;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CertificateParameters {
    /// Certifies this output alone, without disclosing the others.
    output_index: Option<u16>,
}

/// Find a transfer by its id
///
/// 404 means that the indexer has not seen the transfer, not that it will never be final.
#[utoipa::path(
    get,
    path = "/v1/transfers/{id}",
    params(("id" = Bytes32, Path, description = "The transfer id")),
    responses((status = OK, description = "The final transfer", body = FinalTransfer)),
)]
pub async fn find_by_id(
    Extension(client): Extension<Client>,
    id: Result<Path<TransferId>, PathRejection>,
) -> Result<Json<FinalTransfer>, Problem> {
    let Path(id) = id?;
    let certificate = find_certificate(&client, move |store| store.find_certificate_by_id(&id));
    Ok(describe_transfer(&client.handle.network, &certificate.await?))
}

/// Find the transfer that is final for a sender's sequence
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
    Extension(client): Extension<Client>,
    path: Result<Path<(String, Integer)>, PathRejection>,
) -> Result<Json<FinalTransfer>, Problem> {
    let Path((address, Integer(sequence))) = path?;
    let slot = Slot { sender: client.handle.parse_address(&address)?, sequence };
    let certificate = find_certificate(&client, move |store| store.find_certificate_by_slot(&slot));
    Ok(describe_transfer(&client.handle.network, &certificate.await?))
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
    Extension(client): Extension<Client>,
    id: Result<Path<TransferId>, PathRejection>,
    parameters: Result<Query<CertificateParameters>, QueryRejection>,
) -> Result<Vec<u8>, Problem> {
    let (Path(id), output_index) = (id?, parameters?.output_index);
    let certificate =
        find_certificate(&client, move |store| store.find_certificate_by_id(&id)).await?;
    let Some(index) = output_index else {
        return Ok(CertificateFile::Transfer(certificate).encode());
    };
    let payment = certificate.iter_payments().nth(index.into()).ok_or_else(|| {
        let count = certificate.transfer.get_outputs().len();
        let detail = format!("output_index is {index}, and the transfer has {count} outputs");
        Problem::new(ProblemCode::NotFound, detail)
    })?;
    Ok(CertificateFile::Payment(payment).encode())
}

async fn find_certificate(
    client: &Client,
    find: impl FnOnce(&Store) -> Result<Option<Certificate>, StoreError> + Send + 'static,
) -> Result<Certificate, Problem> {
    client.charge_operations(OPERATIONS_PER_LOOKUP)?;
    let certificate = client.handle.store.run_blocking(find).await?;
    certificate.ok_or_else(|| Problem::new(ProblemCode::NotFound, "the transfer is not indexed"))
}

fn describe_transfer(network: &Network, certificate: &Certificate) -> Json<FinalTransfer> {
    Json(FinalTransfer {
        transfer_id: Bytes32(certificate.transfer.compute_id(network.get_id()).0),
        certificate: schema::Certificate::new(network, certificate),
    })
}
