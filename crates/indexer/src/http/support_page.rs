//! The files of the support page, which `docs/reference/support-page.md` describes. They hold no data.

use axum::{
    Extension, Router,
    http::header::{
        CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
    },
    response::Redirect,
    routing::{MethodRouter, get},
};
use quorumpay_http::Problem;

use super::api::IndexerContext;

/// Without a Trusted Types policy, no script can parse a string, such as a memo, as markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'; trusted-types 'none'";

/// The path, the media type and the contents of each file.
const FILES: [(&str, &str, &str); 5] = [
    ("/support", "text/html", include_str!("../../support-page/index.html")),
    ("/support/style.css", "text/css", include_str!("../../support-page/style.css")),
    ("/support/api.js", "text/javascript", include_str!("../../support-page/api.js")),
    ("/support/main.js", "text/javascript", include_str!("../../support-page/main.js")),
    ("/support/view.js", "text/javascript", include_str!("../../support-page/view.js")),
];

pub(super) fn build_router() -> Router {
    // Every URL is relative, because a proxy may add a path prefix.
    let router = Router::new().route("/support/", get(Redirect::permanent("../support")));
    FILES.into_iter().fold(router, |router, (path, media_type, contents)| {
        router.route(path, serve_file(media_type, contents))
    })
}

fn serve_file(media_type: &'static str, contents: &'static str) -> MethodRouter {
    get(async move |client: Extension<IndexerContext>| {
        client.charge_operations(1)?;
        let headers = [
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
        ];
        let content_type = [(CONTENT_TYPE, format!("{media_type}; charset=utf-8"))];
        Ok::<_, Problem>((headers, content_type, contents))
    })
}
