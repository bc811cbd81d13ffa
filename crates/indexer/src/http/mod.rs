//! The HTTP/JSON API, which `docs/reference/indexer.md` describes. It has the listener, the limits, the
//! encodings and the problem documents of the gateway's API.

pub(crate) mod access;
mod accounts;
mod api;
mod conversion;
mod search;
mod stream;
mod support_page;
mod transfers;
mod verification;

use std::sync::Arc;

use axum::{Router, http::header::CACHE_CONTROL, middleware::map_response, response::Response};
use quorumpay_http::{Problem, ProblemCode, complete_router, render_openapi_document};
use quorumpay_indexer_client::schema::StreamStart;
use utoipa::{
    OpenApi,
    openapi::security::{ApiKey, ApiKeyValue, SecurityScheme},
};
use utoipa_axum::{router::OpenApiRouter, routes};

pub(crate) use self::{api::Api, stream::StreamLimits, verification::VerificationState};
use crate::store::{CursorError, QueryError, StoreError};

#[derive(OpenApi)]
#[openapi(
    info(title = "QuorumPay indexer", version = "1"),
    components(schemas(Problem, StreamStart)),
    security(("credential" = [])),
)]
struct DocumentHeader;

fn list_routes() -> OpenApiRouter {
    let description = "`QuorumPay` and a signed account query, `QuorumPay-Transfer` and a transfer \
                       proof, or `Bearer` and the operator's token. A public indexer needs none";
    let header = ApiKey::Header(ApiKeyValue::with_description("Authorization", description));
    let mut document = DocumentHeader::openapi();
    let components = document.components.get_or_insert_default();
    components.add_security_scheme("credential", SecurityScheme::ApiKey(header));
    OpenApiRouter::with_openapi(document)
        .routes(routes!(accounts::read_feed))
        .routes(routes!(stream::stream_account))
        .routes(routes!(stream::stream_accounts))
        .routes(routes!(accounts::read_history))
        .routes(routes!(search::search_payments))
        .routes(routes!(search::sum_days))
        .routes(routes!(accounts::read_counts))
        .routes(routes!(transfers::find_by_id))
        .routes(routes!(transfers::find_by_slot))
        .routes(routes!(transfers::download_certificate))
        .routes(routes!(verification::read_state))
        .routes(routes!(verification::verify_certificate))
}

/// Returns the OpenAPI document as JSON.
pub fn build_openapi_document() -> String {
    render_openapi_document(list_routes().into_openapi())
}

pub(crate) fn build_router() -> Router {
    let forbid_caching = async |response: Response| ([(CACHE_CONTROL, "no-store")], response);
    let routes = list_routes().merge(support_page::build_router().into());
    complete_router::<Arc<Api>>(routes.layer(map_response(forbid_caching)))
}

impl From<StoreError> for Problem {
    fn from(error: StoreError) -> Self {
        tracing::error!(%error, "cannot read the store");
        Self::new(ProblemCode::StorageFailure, "the indexer cannot read its store")
    }
}

impl From<CursorError> for Problem {
    fn from(error: CursorError) -> Self {
        QueryError::from(error).into()
    }
}

impl From<QueryError> for Problem {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::Cursor(CursorError::Malformed | CursorError::OtherParameters) => {
                Self::new(ProblemCode::InvalidRequest, error)
            }
            QueryError::Cursor(CursorError::Unknown | CursorError::OtherStream) => {
                Self::new(ProblemCode::UnknownCursor, error)
            }
            QueryError::Cursor(CursorError::Expired)
            | QueryError::FilteredAccount
            | QueryError::ExpiredTransfer
            | QueryError::SlotInGap => Self::new(ProblemCode::NotRetained, error),
            QueryError::OtherPartition { .. } | QueryError::AbsentFromPartition(_) => {
                Self::new(ProblemCode::WrongPartition, error)
            }
            QueryError::Store(error) => error.into(),
        }
    }
}
