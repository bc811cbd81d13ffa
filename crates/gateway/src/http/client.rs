//! An HTTP client's entry point into the gateway.

use quorumpay_client::{Operation, Reply};
use quorumpay_http::Problem;

use crate::GatewayHandle;

pub type GatewayContext = quorumpay_http::ClientContext<GatewayHandle>;

/// Executes an operation other than a transfer, and returns what `extract` finds in its reply.
pub async fn execute_operation<T>(
    client: &GatewayContext,
    operation: Operation,
    extract: impl FnOnce(Reply) -> Option<T>,
) -> Result<T, Problem> {
    match client.handle.execute(operation).await {
        Reply::Failed(failure) => Err(failure.into()),
        reply => Ok(extract(reply).expect("an operation gets its own kind of reply")),
    }
}
