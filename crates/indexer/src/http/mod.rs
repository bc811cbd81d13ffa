//! The HTTP/JSON API, which `docs/indexer.md` describes. It has the listener, the limits, the
//! encodings and the problem documents of the gateway's API.

mod accounts;
pub mod schema;
mod transfers;

use std::sync::Arc;

use axum::Router;
use quorumpay_gateway::http::{
    self, HttpConfig, Problem, ProblemCode, complete_router, render_openapi_document,
    schema::FieldError,
};
use quorumpay_protocol::{Address, Network};
use tokio_util::sync::CancellationToken;
use utoipa::OpenApi;
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::store::{CursorError, QueryError, Store, StoreError};

/// What all requests share.
pub(crate) struct Api {
    pub network: Arc<Network>,
    pub store: Arc<Store>,
    /// Ends the long polls.
    pub draining: CancellationToken,
}

type Client = Arc<http::Client<Arc<Api>>>;

impl Api {
    fn parse_address(&self, text: &str) -> Result<Address, FieldError> {
        self.network.parse_address(text).map_err(|error| FieldError::new("address", error))
    }
}

#[derive(OpenApi)]
#[openapi(info(title = "QuorumPay indexer", version = "1"), components(schemas(Problem)))]
struct DocumentHeader;

fn list_routes() -> OpenApiRouter {
    OpenApiRouter::with_openapi(DocumentHeader::openapi())
        .routes(routes!(accounts::read_feed))
        .routes(routes!(accounts::read_history))
        .routes(routes!(transfers::find_by_id))
        .routes(routes!(transfers::find_by_slot))
        .routes(routes!(transfers::download_certificate))
}

/// Returns the OpenAPI document as JSON.
pub fn build_openapi_document() -> String {
    render_openapi_document(list_routes().into_openapi())
}

pub(crate) fn build_router(config: &HttpConfig) -> anyhow::Result<Router> {
    complete_router(list_routes(), config)
}

impl From<StoreError> for Problem {
    fn from(error: StoreError) -> Self {
        tracing::error!(%error, "cannot read the store");
        Self::new(ProblemCode::StorageFailure, "the indexer cannot read its store")
    }
}

impl From<QueryError> for Problem {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::Cursor(CursorError::Malformed) => {
                Self::new(ProblemCode::InvalidRequest, error)
            }
            QueryError::Cursor(CursorError::Unknown) => {
                Self::new(ProblemCode::UnknownCursor, error)
            }
            QueryError::Store(error) => error.into(),
        }
    }
}
