//! What every API adds to its own routes.

use std::time::Duration;

use anyhow::Context;
use axum::{
    Router,
    body::Bytes,
    http::{
        Method, Uri,
        header::{AUTHORIZATION, CONTENT_TYPE, DATE, RETRY_AFTER},
    },
    middleware::{from_fn, map_response},
    routing::get,
};
use tower_http::cors::{AllowOrigin, CorsLayer};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

use crate::{
    HttpConfig,
    escape::escape_json_body,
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

/// Adds to `routes` their OpenAPI document, CORS, the version header, and problems for unknown paths
/// and methods.
pub fn complete_router(routes: OpenApiRouter, config: &HttpConfig) -> anyhow::Result<Router> {
    let (router, document) = routes.split_for_parts();
    let document = Bytes::from(render_openapi_document(document));
    let document = ([(CONTENT_TYPE, "application/json")], document);
    let router = router
        .route("/v1/openapi.json", get(document))
        .fallback(async |uri: Uri| {
            let detail = format!("{} is not a route; /v1/openapi.json lists them", uri.path());
            Problem::new(ProblemCode::NotFound, detail)
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let detail = format!("{} does not accept the method {method}", uri.path());
            Problem::new(ProblemCode::MethodNotAllowed, detail)
        });
    let router = router.layer(from_fn(negotiate_version));
    Ok(router.layer(map_response(escape_json_body)).layer(build_cors_layer(config)?))
}

/// The API has no cookies or other ambient credentials, so any origin is safe by default.
fn build_cors_layer(config: &HttpConfig) -> anyhow::Result<CorsLayer> {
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
        .allow_headers([AUTHORIZATION, CONTENT_TYPE, PROTOCOL_HEADER])
        .expose_headers([DATE, RETRY_AFTER, PROTOCOL_HEADER])
        .max_age(PREFLIGHT_MAX_AGE))
}
