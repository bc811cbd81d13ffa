//! What all routes' queries have in common.

use axum::{
    extract::{Query, rejection::QueryRejection},
    http::Uri,
};
use serde::Deserialize;

/// The usual names of the parameter with which a proxy authenticates its users. Proxies forward it.
const API_KEY_NAMES: [&str; 6] = ["access_token", "api-key", "api_key", "apikey", "key", "token"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmptyParameters {}

/// An error if the request has any parameter.
pub type EmptyQuery = Result<Query<EmptyParameters>, QueryRejection>;

/// Removes the parameters in [`API_KEY_NAMES`], which every route would reject as unknown.
pub(crate) fn remove_api_key(uri: &mut Uri) {
    let is_api_key = |parameter: &str| {
        let name = parameter.split_once('=').map_or(parameter, |(name, _)| name);
        API_KEY_NAMES.iter().any(|known| known.eq_ignore_ascii_case(name))
    };
    let Some(query) = uri.query().filter(|query| query.split('&').any(is_api_key)) else { return };
    let others = Vec::from_iter(query.split('&').filter(|parameter| !is_api_key(parameter)));
    if let Ok(filtered) = format!("{}?{}", uri.path(), others.join("&")).parse() {
        *uri = filtered;
    }
}
