//! The state of the HTTP handlers.

use std::sync::Arc;

use quorumpay_http::schema::FieldError;
use quorumpay_protocol::{Address, Network};
use tokio_util::sync::CancellationToken;

use super::{StreamLimits, VerificationState, access::AccessPolicy};
use crate::{sources::Sources, store::HistoryStore};

/// Finding a transfer or counting one step of credits costs at most as much as a page of 100 entries.
pub(super) const OPERATIONS_PER_LOOKUP: usize = 5;
/// A lookup reads, hashes or formats each output of its transfer. The largest then counts as 45
/// operations, so a rate that allows the largest page allows it too.
pub(super) const OUTPUTS_PER_OPERATION: usize = 100;

/// What the requests of one client share.
#[derive(Clone)]
pub(crate) struct Api {
    pub network: Arc<Network>,
    pub store: Arc<HistoryStore>,
    pub sources: Arc<Sources>,
    pub access: Arc<AccessPolicy>,
    pub stream_limits: Arc<StreamLimits>,
    pub verification: Arc<VerificationState>,
    /// Ends the long polls and the streams.
    pub draining: CancellationToken,
}

pub(super) type IndexerContext = Arc<quorumpay_http::ClientContext<Arc<Api>>>;

impl Api {
    /// Returns the state for a new client.
    pub fn create_client_state(&self) -> Arc<Self> {
        let stream_limits = self.stream_limits.create_client_limits().into();
        Self { stream_limits, ..self.clone() }.into()
    }

    pub(super) fn parse_address(&self, text: &str) -> Result<Address, FieldError> {
        self.network.parse_address(text).map_err(|error| FieldError::new("address", error))
    }
}
