//! The HTTP/JSON API, which `docs/reference/wallet-service.md` describes. It has the listener and the limits of the
//! gateway's API.

mod accounts;
mod operations;
mod payments;
pub mod schema;

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::{
        FromRequestParts, Query, Request,
        rejection::{PathRejection, QueryRejection},
    },
    http::{
        StatusCode,
        header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER},
        request::Parts,
    },
    middleware::map_response,
    response::{IntoResponse, Response},
    routing::post,
};
use quorumpay_http::{
    BodyReader, ClientContext, Problem, ProblemCode, complete_router, render_openapi_document,
};
use quorumpay_service::AccessToken;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{
    IntoParams, OpenApi, ToSchema,
    openapi::security::{Http, HttpAuthScheme, SecurityScheme},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use self::{
    operations::{FORWARDING_PATH, ForwardedRequest, OperationResult, build_field_error},
    schema::MAX_BULK_ITEMS,
};
use crate::{ErrorCode, ServiceError, account::Accounts};

const DEFAULT_WAIT_MS: u64 = 10_000;
/// The usual idle timeout of a load balancer.
const MAX_WAIT_MS: u64 = 60_000;

pub(crate) struct Api {
    pub accounts: Arc<Accounts>,
    pub token: AccessToken,
    pub body_reader: BodyReader,
    /// Forwards operations to the other instances.
    pub peer_client: reqwest::Client,
}

/// A client that has shown the token, and is charged one operation.
struct Caller(Arc<ClientContext<Arc<Api>>>);

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let client: &Arc<ClientContext<Arc<Api>>> =
            parts.extensions.get().expect("the listener attaches the client");
        client.charge_operations(1)?;
        let header = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let detail = match header.and_then(|value| value.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("Bearer") => {
                if client.handle.token.matches_text(token.trim()) {
                    return Ok(Self(client.clone()));
                }
                "the token is not this service's"
            }
            _ => "expected the header `Authorization: Bearer TOKEN`",
        };
        Err(Problem::new(ProblemCode::Unauthorized, detail))
    }
}

impl Caller {
    fn get_api(&self) -> &Api {
        &self.0.handle
    }

    /// Charges a request for each of the `item_count` items of its `field`.
    fn charge_items(&self, field: &str, item_count: usize) -> Result<(), ApiError> {
        if item_count > MAX_BULK_ITEMS {
            let detail = format!("{field} has {item_count} items, the limit is {MAX_BULK_ITEMS}");
            Err(Problem::new(ProblemCode::TooLarge, detail))?;
        }
        Ok(self.0.charge_further_operations(1, item_count.saturating_sub(1))?)
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct WaitParameters {
    /// How long to wait for the outcome, up to 60,000. With 0, the response follows the commit that accepts the
    /// request. The default is 10,000.
    wait_ms: Option<u64>,
}

type WaitQuery = Result<Query<WaitParameters>, QueryRejection>;

fn parse_wait(query: WaitQuery) -> Result<Duration, ApiError> {
    match query?.wait_ms.unwrap_or(DEFAULT_WAIT_MS) {
        wait_ms @ ..=MAX_WAIT_MS => Ok(Duration::from_millis(wait_ms)),
        wait_ms => {
            Err(build_field_error("wait_ms", format_args!("{wait_ms} exceeds {MAX_WAIT_MS}")))?
        }
    }
}

/// A refused operation, in the format of RFC 9457.
#[derive(Serialize, ToSchema)]
struct Refusal {
    /// The reason phrase of the HTTP status.
    title: &'static str,
    status: u16,
    #[serde(flatten)]
    error: ServiceError,
}

enum ApiError {
    Problem(Problem),
    Service(ServiceError),
}

impl From<Problem> for ApiError {
    fn from(problem: Problem) -> Self {
        Self::Problem(problem)
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::Problem(rejection.into())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::Problem(rejection.into())
    }
}

impl From<ServiceError> for ApiError {
    fn from(error: ServiceError) -> Self {
        Self::Service(error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let error = match self {
            Self::Problem(problem) => return problem.into_response(),
            Self::Service(error) => error,
        };
        let status = match error.code {
            ErrorCode::InvalidRequest | ErrorCode::InvalidRecipient => StatusCode::BAD_REQUEST,
            ErrorCode::UnknownAccount | ErrorCode::UnknownPayment => StatusCode::NOT_FOUND,
            ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::StorageFailure => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::CONFLICT,
        };
        let is_transient = matches!(error.code, ErrorCode::Overloaded | ErrorCode::Unavailable);
        let title = status.canonical_reason().unwrap_or_default();
        let body = Json(Refusal { title, status: status.as_u16(), error });
        let content_type = [(CONTENT_TYPE, "application/problem+json")];
        (status, content_type, is_transient.then_some([(RETRY_AFTER, "1")]), body).into_response()
    }
}

/// Serves another instance. It never forwards again, so differing views of the owners cause no loop.
async fn serve_forwarded_operations(
    caller: Caller,
    request: Request,
) -> Result<Json<Vec<OperationResult>>, ApiError> {
    let api = caller.get_api();
    let ForwardedRequest { operations, wait } = api.body_reader.read_json(request).await?;
    caller.charge_items("operations", operations.len())?;
    let wait_end = Instant::now() + wait.min(Duration::from_millis(MAX_WAIT_MS));
    Ok(Json(api.route_operations(&operations, wait_end, false).await))
}

#[derive(OpenApi)]
#[openapi(
    info(title = "QuorumPay wallet service", version = "1"),
    components(schemas(Problem)),
    security(("token" = [])),
)]
struct DocumentHeader;

fn list_routes() -> OpenApiRouter {
    let mut document = DocumentHeader::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    OpenApiRouter::with_openapi(document)
        .routes(routes!(accounts::create_accounts))
        .routes(routes!(accounts::read_account))
        .routes(routes!(accounts::read_balance))
        .routes(routes!(accounts::restore_account))
        .routes(routes!(accounts::restore_store))
        .routes(routes!(payments::make_payment))
        .routes(routes!(payments::make_payments))
        .routes(routes!(payments::list_unfinished))
        .routes(routes!(payments::read_payment))
        .routes(routes!(payments::download_certificate))
        .routes(routes!(payments::cancel_payment))
}

/// Returns the OpenAPI document as JSON.
pub fn build_openapi_document() -> String {
    render_openapi_document(list_routes().into_openapi())
}

pub(crate) fn build_router() -> Router {
    let forbid_caching = async |response: Response| ([(CACHE_CONTROL, "no-store")], response);
    let routes = list_routes().route(FORWARDING_PATH, post(serve_forwarded_operations));
    complete_router::<Arc<Api>>(routes.layer(map_response(forbid_caching)))
}

#[cfg(test)]
mod tests {
    #[test]
    fn openapi_document_matches_the_routes() {
        expect_test::expect_file!["../../../../docs/reference/wallet-service-openapi.json"]
            .assert_eq(&super::build_openapi_document());
    }
}
