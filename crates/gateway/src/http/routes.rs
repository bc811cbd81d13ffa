//! The router, and the OpenAPI document that is generated from the same list of routes.

use std::sync::Arc;

use axum::Router;
use quorumpay_http::{BodyReader, HttpConfig, Problem, complete_router, render_openapi_document};
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    api::Api, expiries, operations, preflights, proposals, reads, transfers, votes::VoteCache,
};
use crate::GatewayHandle;

#[derive(OpenApi)]
#[openapi(info(title = "QuorumPay gateway", version = "1"), components(schemas(Problem)))]
struct DocumentHeader;

fn list_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::with_openapi(DocumentHeader::openapi())
        .routes(routes!(transfers::submit_transfer))
        .routes(routes!(transfers::submit_transfers))
        .routes(routes!(transfers::submit_certificate))
        .routes(routes!(transfers::submit_payment_certificate))
        .routes(routes!(transfers::get_votes))
        .routes(routes!(preflights::run_preflight))
        .routes(routes!(reads::read_account))
        .routes(routes!(reads::read_signed_account))
        .routes(routes!(reads::read_signed_batch))
        .routes(routes!(reads::query_slot))
        .routes(routes!(proposals::submit_proposal))
        .routes(routes!(expiries::submit_expiry))
        .routes(routes!(operations::execute_frame))
        .routes(routes!(reads::describe_network))
        .routes(routes!(reads::list_key_changes))
}

/// Returns the OpenAPI document as JSON.
pub fn build_openapi_document() -> String {
    render_openapi_document(list_routes().into_openapi())
}

pub fn build_router(config: &HttpConfig) -> Router {
    let api = Api { bodies: BodyReader::new(config.get_timeout()), votes: VoteCache::default() };
    complete_router::<GatewayHandle>(list_routes().with_state(Arc::new(api)))
}
