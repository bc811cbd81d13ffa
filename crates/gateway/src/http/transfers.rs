//! The routes that submit transfers and certificates.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::{
    Extension, Json,
    extract::{
        Path, Query, Request, State,
        rejection::{PathRejection, QueryRejection},
    },
    http::{
        HeaderValue, StatusCode,
        header::{CACHE_CONTROL, CONTENT_TYPE},
    },
    response::IntoResponse,
};
use futures::future::join_all;
use quorumpay_client::{
    CertifiedTransfer, Failure, Operation, Outcome, PendingReason, Refusal, Reply,
};
use quorumpay_http::{EmptyQuery, Problem, ProblemCode};
use quorumpay_protocol::{Network, limits::MAX_OUTPUTS};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::{
    api::Api,
    client::{GatewayContext, execute_operation},
    schema::{
        BulkRequest, BulkResponse, Bytes32, Certificate, PaymentCertificate, PendingCode,
        RefusalCode, SignedTransfer, TransferResult, VoteEncoding, VotesResponse,
    },
};

/// Keeps a response with full certificates near 1 MB at 40 validators.
const MAX_BULK_TRANSFERS: usize = 256;
/// Holds a payment's certificate at 40 validators. `Json` would double its buffer six times for that.
const FINAL_RESULT_BYTES: usize = 5 << 10;
/// The id of a set of votes is its hash.
const IMMUTABLE: &str = "public, max-age=31536000, immutable";

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum VotesMode {
    #[default]
    Include,
    Omit,
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SubmitParameters {
    /// With `omit`, a certificate has `votes_id` in place of `votes`.
    #[serde(default)]
    #[param(inline)]
    votes: VotesMode,
}

/// Submit a transfer
///
/// Waits up to 2 seconds for its certificate. Submitting the same transfer again is always safe.
#[utoipa::path(
    post,
    path = "/v1/transfers",
    params(SubmitParameters),
    request_body = SignedTransfer,
    responses((status = OK, description = "The transfer is final", body = TransferResult)),
)]
pub async fn submit_transfer(
    State(api): State<Arc<Api>>,
    Extension(client): Extension<Arc<GatewayContext>>,
    Extension(encoding): Extension<VoteEncoding>,
    parameters: Result<Query<SubmitParameters>, QueryRejection>,
    request: Request,
) -> Result<impl IntoResponse, Problem> {
    let add_result = |problem: Problem| problem.with_result(TransferResult::Overloaded);
    client.charge_operations(1).map_err(add_result)?;
    let mode = parameters?.votes;
    let signed = api.bodies.read_json(request).await?;
    let result =
        execute_transfer(&api, &client, &signed, mode, encoding, &MAX_OUTPUTS.into()).await;
    if let Some(problem) = describe_problem(&result) {
        return Err(problem.with_result(result));
    }
    let mut body = Vec::with_capacity(FINAL_RESULT_BYTES);
    serde_json::to_writer(&mut body, &result).expect("the result has only string keys");
    Ok(([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], body))
}

/// Submit unrelated transfers
///
/// Each transfer gets its own result. The request is not atomic.
#[utoipa::path(
    post,
    path = "/v1/transfers/bulk",
    params(SubmitParameters),
    request_body = BulkRequest,
    responses((status = OK, description = "A result for each transfer", body = BulkResponse)),
)]
pub async fn submit_transfers(
    State(api): State<Arc<Api>>,
    Extension(client): Extension<Arc<GatewayContext>>,
    Extension(encoding): Extension<VoteEncoding>,
    parameters: Result<Query<SubmitParameters>, QueryRejection>,
    request: Request,
) -> Result<Json<BulkResponse>, Problem> {
    client.charge_operations(1)?;
    let mode = parameters?.votes;
    let BulkRequest { transfers } = api.bodies.read_json(request).await?;
    let count = transfers.len();
    if count > MAX_BULK_TRANSFERS {
        let detail = format!("request has {count} transfers, the limit is {MAX_BULK_TRANSFERS}");
        return Err(Problem::new(ProblemCode::TooLarge, detail));
    }
    client.charge_further_operations(1, count.saturating_sub(1))?;
    let output_budget = &MAX_OUTPUTS.into();
    let results = (transfers.iter())
        .map(|signed| execute_transfer(&api, &client, signed, mode, encoding, output_budget));
    Ok(Json(BulkResponse { results: join_all(results).await }))
}

/// Submit a certificate
///
/// Hands a certificate to every validator, so that its credits become spendable even if the payer
/// and its gateway have vanished.
#[utoipa::path(
    post,
    path = "/v1/certificates",
    request_body = Certificate,
    responses((status = NO_CONTENT, description = "A quorum has stored the certificate durably")),
)]
pub async fn submit_certificate(
    State(api): State<Arc<Api>>,
    Extension(client): Extension<Arc<GatewayContext>>,
    query: EmptyQuery,
    request: Request,
) -> Result<StatusCode, Problem> {
    client.charge_operations(1)?;
    query?;
    let certificate: Certificate = api.bodies.read_json(request).await?;
    let operation =
        Operation::SubmitCertificate(certificate.parse(client.handle.get_network())?.into());
    execute_delivery(&client, operation).await
}

/// Submit the certificate of one output
///
/// Validators find the whole transfer among their locks, so the output is credited even if the payer
/// hides the others.
#[utoipa::path(
    post,
    path = "/v1/certificates/payment",
    request_body = PaymentCertificate,
    responses((status = NO_CONTENT, description = "A quorum has stored the transfer durably")),
)]
pub async fn submit_payment_certificate(
    State(api): State<Arc<Api>>,
    Extension(client): Extension<Arc<GatewayContext>>,
    query: EmptyQuery,
    request: Request,
) -> Result<StatusCode, Problem> {
    client.charge_operations(1)?;
    query?;
    let payment: PaymentCertificate = api.bodies.read_json(request).await?;
    execute_delivery(&client, Operation::SubmitPayment(payment.parse()?.into())).await
}

async fn execute_delivery(
    client: &GatewayContext,
    operation: Operation,
) -> Result<StatusCode, Problem> {
    let extract = |reply| matches!(reply, Reply::Acknowledged).then_some(StatusCode::NO_CONTENT);
    execute_operation(client, operation, extract).await
}

/// Fetch a batch's votes
///
/// The gateway that returned a `votes_id` serves it for a limited time. After a 404, submit the
/// transfer again without `votes=omit`.
#[utoipa::path(
    get,
    path = "/v1/votes/{votes_id}",
    params(("votes_id" = Bytes32, Path, description = "From a certificate without votes")),
    responses((status = OK, description = "Cacheable forever", body = VotesResponse)),
)]
pub async fn get_votes(
    State(api): State<Arc<Api>>,
    Extension(client): Extension<Arc<GatewayContext>>,
    query: EmptyQuery,
    id: Result<Path<Bytes32>, PathRejection>,
) -> Result<impl IntoResponse, Problem> {
    client.charge_operations(1)?;
    query?;
    let Path(id) = id?;
    let votes = api.votes.find_votes(&id).ok_or_else(|| {
        let detail = format!("this gateway does not hold the votes {}", hex::encode(id.0));
        Problem::new(ProblemCode::NotFound, detail)
    })?;
    Ok(([(CACHE_CONTROL, IMMUTABLE)], Json(VotesResponse { votes })))
}

/// `output_budget` bounds the outputs of conflicting transfers in one response, which the size of
/// the request does not.
async fn execute_transfer(
    api: &Api,
    client: &GatewayContext,
    signed: &SignedTransfer,
    mode: VotesMode,
    encoding: VoteEncoding,
    output_budget: &AtomicUsize,
) -> TransferResult {
    let network = client.handle.get_network();
    let operation = match signed.parse(network) {
        Ok(transfer) => Operation::Submit { transfer, notify_spendable: false },
        Err(error) => return TransferResult::Invalid { message: error.to_string() },
    };
    let Reply::Outcome(outcome) = client.handle.execute(operation).await else {
        unreachable!("the first reply to a submission is its outcome");
    };
    let output_count = match &outcome {
        Outcome::Superseded(certified) => certified.get_transfer().count_outputs(),
        Outcome::Refused(Refusal::Equivocation(other)) => other.transfer.count_outputs(),
        _ => 0,
    };
    if output_budget.try_update(Relaxed, Relaxed, |count| count.checked_sub(output_count)).is_err()
    {
        return TransferResult::Overloaded;
    }
    match outcome {
        Outcome::Final(certified) => TransferResult::Final {
            transfer_id: Bytes32(certified.get_id().0),
            certificate: build_certificate(api, network, &certified, mode, encoding),
        },
        Outcome::Superseded(certified) => TransferResult::Superseded {
            transfer_id: Bytes32(certified.get_id().0),
            certificate: build_certificate(api, network, &certified, mode, encoding),
        },
        Outcome::Invalid => {
            let message = format!("signature is not the sender's on network {}", network.get_id());
            TransferResult::Invalid { message }
        }
        Outcome::Refused(refusal) => TransferResult::from_refusal(network, &refusal),
        Outcome::Pending(reason) => TransferResult::Pending { reason: reason.into() },
        Outcome::Overloaded => TransferResult::Overloaded,
    }
}

fn build_certificate(
    api: &Api,
    network: &Network,
    certified: &CertifiedTransfer,
    mode: VotesMode,
    encoding: VoteEncoding,
) -> Certificate {
    let certificate = certified.to_certificate();
    let encoded = api.votes.encode_votes(&certificate.proof.votes, encoding);
    let certificate = Certificate::without_votes(network, &certificate);
    match mode {
        VotesMode::Include => Certificate { votes: Some(encoded.votes), ..certificate },
        VotesMode::Omit => Certificate { votes_id: Some(encoded.id), ..certificate },
    }
}

/// Returns `None` for a final transfer.
fn describe_problem(result: &TransferResult) -> Option<Problem> {
    Some(match result {
        TransferResult::Final { .. } => return None,
        TransferResult::Superseded { .. } => {
            Problem::new(ProblemCode::Superseded, "another transfer is final for the sequence")
        }
        TransferResult::Invalid { message } => Problem::new(ProblemCode::InvalidTransfer, message),
        TransferResult::Refused { reason: RefusalCode::InsufficientFunds, .. } => {
            Problem::new(ProblemCode::InsufficientFunds, Refusal::InsufficientFunds)
        }
        TransferResult::Refused { reason: RefusalCode::Equivocation, .. } => {
            let detail = "the sender has signed `conflicting_transfer` for the same sequence";
            Problem::new(ProblemCode::Equivocation, detail)
        }
        TransferResult::Refused { reason: RefusalCode::OpeningFee, opening_fee, .. } => {
            let fee = opening_fee.map(|fee| fee.0).unwrap_or_default();
            Problem::new(ProblemCode::OpeningFee, Refusal::OpeningFee(fee))
        }
        TransferResult::Refused { reason: RefusalCode::SmallOrderRecipient, .. } => {
            Problem::new(ProblemCode::SmallOrderRecipient, Refusal::SmallOrderRecipient)
        }
        TransferResult::Refused { reason: RefusalCode::Frozen, .. } => {
            Problem::new(ProblemCode::Frozen, Refusal::Frozen)
        }
        TransferResult::Pending { reason } => {
            let code = match reason {
                PendingCode::NoQuorum => ProblemCode::NoQuorum,
                PendingCode::SequenceGap => ProblemCode::SequenceGap,
                PendingCode::OutcomeUnknown => ProblemCode::OutcomeUnknown,
            };
            Problem::new(code, PendingReason::from(*reason))
        }
        TransferResult::Overloaded => Failure::Overloaded.into(),
    })
}
