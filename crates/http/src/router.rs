//! What every API adds to its own routes.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use axum::{
    Extension, Router,
    body::Bytes,
    extract::Request,
    http::{
        HeaderName, HeaderValue, Method, Uri,
        header::{AUTHORIZATION, CONTENT_TYPE, DATE, RETRY_AFTER},
    },
    response::{IntoResponse, Response},
    routing::get,
};
use tower::ServiceExt;
use tower_http::cors::{AllowOrigin, CorsLayer};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

use crate::{
    CREDENTIAL_HEADER, ClientContext, EmptyQuery, HttpConfig, PROTOCOL_VERSION,
    escape::escape_json_body,
    parameters::remove_api_key,
    problem::{PROBLEM_CONTENT_TYPE, Problem, ProblemCode},
    version::{PROTOCOL_HEADER, negotiate_version},
};

/// The longest time for which Chromium caches a preflight response.
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(7200);

/// Returns `document` as JSON, with a [`Problem`] as the default response of every operation.
pub fn render_openapi_document(mut document: utoipa::openapi::OpenApi) -> String {
    let problem = ResponseBuilder::new()
        .description("An error. The statuses 429 and 504 come with a `Retry-After` header")
        .content(PROBLEM_CONTENT_TYPE, Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    let items = document.paths.paths.values_mut();
    for operation in items.flat_map(|item| [&mut item.get, &mut item.post]).flatten() {
        operation.responses.responses.insert("default".into(), problem.clone().into());
        operation.tags = None;
    }
    document.to_pretty_json().expect("the document has only string keys") + "\n"
}

/// Adds to `routes` their OpenAPI document, and problems for unknown paths and methods. `H` is the
/// handle of the listener's [`ClientContext`].
pub fn complete_router<H: Send + Sync + 'static>(routes: OpenApiRouter) -> Router {
    let (router, document) = routes.split_for_parts();
    let document = Bytes::from(render_openapi_document(document));
    let get_document = async move |client: Extension<Arc<ClientContext<H>>>, query: EmptyQuery| {
        client.charge_operations(1)?;
        query?;
        Ok::<_, Problem>(([(CONTENT_TYPE, "application/json")], document))
    };
    router
        .route("/v1/openapi.json", get(get_document))
        .fallback(async |uri: Uri| {
            // A prefix may hold an API key that a proxy has not removed.
            let path = match uri.path().rsplit_once("/v1/") {
                Some((prefix, route)) if !prefix.is_empty() => format!("/.../v1/{route}"),
                _ => uri.path().into(),
            };
            let detail = format!("{path} is not a route; /v1/openapi.json lists them");
            Problem::new(ProblemCode::NotFound, detail)
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let detail = format!("{} does not accept the method {method}", uri.path());
            Problem::new(ProblemCode::MethodNotAllowed, detail)
        })
}

/// Routes `request` if it has this server's version, and escapes the response.
///
/// These steps and CORS are no layers of `router`, because each request would clone and box every layer.
pub(crate) async fn route_request(router: &Router, mut request: Request) -> Response {
    let response = match negotiate_version(request.headers()) {
        Ok(encoding) => {
            if let Some(credential) = request.headers_mut().remove(CREDENTIAL_HEADER) {
                request.headers_mut().insert(AUTHORIZATION, credential);
            }
            remove_api_key(request.uri_mut());
            request.extensions_mut().insert(encoding);
            let Ok(response) = router.clone().oneshot(request).await;
            response
        }
        Err(problem) => problem.into_response(),
    };
    escape_json_body(response).await.unwrap_or_else(IntoResponse::into_response)
}

pub(crate) fn add_version_header(mut response: Response) -> Response {
    response.headers_mut().insert(PROTOCOL_HEADER, HeaderValue::from_static(PROTOCOL_VERSION));
    response
}

/// The API has no cookies or other ambient credentials, so any origin is safe by default.
pub(crate) fn build_cors_layer(config: &HttpConfig) -> anyhow::Result<CorsLayer> {
    let origins = match &config.allowed_origins {
        Some(origins) if origins.iter().all(|origin| origin != "*") => {
            let origins = origins.iter().map(|origin| {
                origin.parse().with_context(|| format!("`http.allowed_origins` has {origin:?}"))
            });
            AllowOrigin::list(origins.collect::<anyhow::Result<Vec<_>>>()?)
        }
        _ => AllowOrigin::any(),
    };
    Ok(CorsLayer::new()
        .allow_origin(origins)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([
            AUTHORIZATION,
            CONTENT_TYPE,
            PROTOCOL_HEADER,
            HeaderName::from_static(CREDENTIAL_HEADER),
        ])
        .expose_headers([DATE, RETRY_AFTER, PROTOCOL_HEADER])
        .max_age(PREFLIGHT_MAX_AGE))
}
