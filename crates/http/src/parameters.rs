//! The query of a route without parameters.

use axum::extract::{Query, rejection::QueryRejection};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmptyParameters {}

/// An error if the request has any parameter.
pub type EmptyQuery = Result<Query<EmptyParameters>, QueryRejection>;
