//! The routes that verify for a client that cannot, such as the support page. They read no history.

use std::{num::NonZeroU32, sync::OnceLock, time::Duration};

use axum::{
    Extension, Json,
    extract::{Path, Request, rejection::PathRejection},
    http::HeaderMap,
};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use jiff::Timestamp;
use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_http::{
    BodyReader, EmptyQuery, Problem, ProblemCode,
    schema::{Account, Bytes32, Integer},
};
use quorumpay_indexer_client::{schema::Payment, vote_time::compute_vote_time};
use quorumpay_protocol::{CertificateError, CertificateFile, Network, Sequence, TransferId};
use serde::Serialize;
use utoipa::ToSchema;

use super::{access::Resource, api::IndexerContext, conversion::convert_payment};
use crate::store;

/// Either route verifies a quorum's signatures, and counts as much as the largest page or lookup.
const OPERATIONS_PER_VERIFICATION: usize = 50;
/// Per second, for all clients together: validators attribute these reads to the indexer's host.
const MAX_STATE_READ_RATE: NonZeroU32 = NonZeroU32::new(20).unwrap();
const STATE_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// What these routes share among all clients.
pub(crate) struct VerificationState {
    body_reader: BodyReader,
    state_read_limiter: DefaultDirectRateLimiter,
    /// Connects at the first read of a state.
    validator_client: OnceLock<Client>,
}

impl VerificationState {
    pub fn new(body_timeout: Duration) -> Self {
        Self {
            body_reader: BodyReader::new(body_timeout),
            state_read_limiter: RateLimiter::direct(Quota::per_second(MAX_STATE_READ_RATE)),
            validator_client: OnceLock::new(),
        }
    }
}

/// What a valid certificate proves.
#[derive(Serialize, ToSchema)]
pub struct CertificateContents {
    transfer_id: Bytes32,
    /// A bech32m address.
    sender: String,
    sequence: Integer,
    /// As in a payment.
    #[schema(value_type = String, format = DateTime)]
    indexed_at: Timestamp,
    /// The outputs that the file discloses. A cancellation has none: nothing is paid with its sequence.
    payments: Vec<Payment>,
}

/// Read an account's state from the validators
///
/// The indexer verifies their signatures, and its response is unsigned.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/state",
    params(("address" = String, Path, description = "A bech32m address")),
    responses((status = OK, description = "The current state", body = Account)),
)]
pub async fn read_state(
    Extension(client): Extension<IndexerContext>,
    headers: HeaderMap,
    address: Result<Path<String>, PathRejection>,
    query: EmptyQuery,
) -> Result<Json<Account>, Problem> {
    query?;
    let (api, account) = (&client.handle, client.handle.parse_address(&address?)?);
    client.charge_operations(OPERATIONS_PER_VERIFICATION)?;
    // A state is public, but anonymous clients must not exhaust the shared rate of a private indexer.
    api.access.authorize_request(&headers, Resource::Account(account))?;
    if api.verification.state_read_limiter.check().is_err() {
        let detail = format!("the indexer reads at most {MAX_STATE_READ_RATE} states per second");
        return Err(Problem::new(ProblemCode::Overloaded, detail));
    }
    let validator_client = api.verification.validator_client.get_or_init(|| {
        let config =
            ClientConfig { timeout: STATE_READ_TIMEOUT, ..ClientConfig::new(Route::Direct) };
        Client::connect(api.network.clone(), config)
    });
    Ok(Json(validator_client.read_account(account, Sequence::ZERO).await?.into()))
}

/// Verify a certificate file
///
/// It needs no credential, because the response has only what the file discloses. The response is
/// unsigned: a client that does not trust the indexer runs `quorumpay certificate verify`.
#[utoipa::path(
    post,
    path = "/v1/certificates/verify",
    request_body(description = "The file", content_type = "application/octet-stream"),
    responses((status = OK, description = "The file is valid", body = CertificateContents)),
    security(()),
)]
pub async fn verify_certificate(
    Extension(client): Extension<IndexerContext>,
    query: EmptyQuery,
    request: Request,
) -> Result<Json<CertificateContents>, Problem> {
    query?;
    client.charge_operations(OPERATIONS_PER_VERIFICATION)?;
    let bytes = client.handle.verification.body_reader.read_bytes(request).await?;
    let network = client.handle.network.clone();
    let contents = client.handle.store.run_query(move |_| {
        let file = CertificateFile::decode(&bytes)
            .map_err(|error| Problem::new(ProblemCode::InvalidCertificate, error))?;
        let transfer_id = verify_file(&network, &file)
            .map_err(|error| Problem::new(ProblemCode::InvalidCertificate, error))?;
        let (slot, vote_time) = (*file.get_slot(), compute_vote_time(file.get_proof()));
        let payments = file.iter_outputs().map(|(output_index, output)| {
            let output = output.clone();
            let payment = store::Payment { transfer_id, output_index, slot, output, vote_time };
            convert_payment(&network, payment)
        });
        Ok(Json(CertificateContents {
            transfer_id: Bytes32(transfer_id.0),
            sender: network.format_address(&slot.sender),
            sequence: slot.sequence.into(),
            indexed_at: vote_time,
            payments: payments.collect(),
        }))
    });
    contents.await
}

/// Verifying adds a file's key changes to the committee, so such an upload gets a copy of `network`.
fn verify_file(network: &Network, file: &CertificateFile) -> Result<TransferId, CertificateError> {
    if file.get_proof().key_changes.is_empty() {
        return file.verify(network);
    }
    file.verify(&Network::new(network.build_current_file()).expect("the original is valid"))
}
