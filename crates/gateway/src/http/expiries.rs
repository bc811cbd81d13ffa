//! The route with which an owner closes a slot whose signed transfer has expired.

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
    schema::{ExpiryRequest, ExpiryResult},
};

/// Submit a revocation, a cancellation or a confirmation
///
/// Waits up to 2 seconds for a quorum's votes. Submitting the same request again is always safe, but an
/// owner that signs both a cancellation and a confirmation for one sequence can lock its account.
#[utoipa::path(
    post,
    path = "/v1/expiries",
    request_body = ExpiryRequest,
    responses((status = OK, description = "The validators' answer", body = ExpiryResult)),
)]
pub async fn submit_expiry(
    State(api): State<Arc<Api>>,
    Extension(client): Extension<Arc<GatewayContext>>,
    query: EmptyQuery,
    request: Request,
) -> Result<Json<ExpiryResult>, Problem> {
    client.charge_operations(1)?;
    query?;
    let request: ExpiryRequest = api.bodies.read_json(request).await?;
    let operation = Operation::SubmitExpiry(request.parse()?.into());
    let result = execute_operation(&client, operation, |reply| match reply.build_certificate() {
        Reply::Expiry(outcome) => Some(ExpiryResult::new(client.handle.get_network(), &outcome)),
        _ => None,
    });
    Ok(Json(result.await?))
}
