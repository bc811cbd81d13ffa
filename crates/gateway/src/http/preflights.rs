//! The route with which a wallet checks its funds, its slot, its recipients and its deliveries.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Request, State},
};
use quorumpay_client::{Operation, Reply};
use quorumpay_http::{EmptyQuery, Problem};

use super::{
    api::Api,
    client::{GatewayContext, execute_operation},
    reads::ADDRESSES_PER_OPERATION,
    schema::{PreflightRequest, PreflightResponse},
};

/// Run a preflight
///
/// Proves an account's funds and unlocked slot, its state, or that a certificate is applied, and which
/// recipients need an opening fee. Validators sign once for all preflights of a batch.
#[utoipa::path(
    post,
    path = "/v1/preflights",
    request_body = PreflightRequest,
    responses((status = OK, description = "The answers of a quorum", body = PreflightResponse)),
)]
pub async fn run_preflight(
    State(api): State<Arc<Api>>,
    Extension(client): Extension<Arc<GatewayContext>>,
    query: EmptyQuery,
    request: Request,
) -> Result<Json<PreflightResponse>, Problem> {
    client.charge_operations(1)?;
    query?;
    let signed = api.bodies.read_json::<PreflightRequest>(request).await?.parse()?;
    let recipient_count = signed.preflight.recipients.len();
    client.charge_further_operations(1, recipient_count / ADDRESSES_PER_OPERATION)?;
    let proof = execute_operation(&client, Operation::Preflight(signed), |reply| match reply {
        Reply::Preflight(proof) => Some(proof),
        _ => None,
    });
    Ok(Json(PreflightResponse::new(&proof.await?)))
}
