//! Lets a source with this indexer in its `history_keys` prune what the store has.

use std::{sync::Arc, time::Duration};

use quorumpay_client::ValidatorConnection;
use quorumpay_protocol::{
    Acknowledgment, ArchivePosition, ValidatorIndex,
    message::{Rejection, Request, Response},
};
use tokio::time::timeout;

use crate::store::{HistoryStore, StoreError};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Accepted(ArchivePosition),
    /// The source has accepted another store with this key, or a later copy of this one.
    Refused,
    /// The source does not list this key, or has not answered.
    Ignored,
}

/// Calls for one `source` must not overlap.
pub async fn acknowledge_records(
    store: &Arc<HistoryStore>,
    source: ValidatorIndex,
    connection: &ValidatorConnection,
    end: ArchivePosition,
) -> Result<Outcome, StoreError> {
    let send_version = async |version, position| {
        let acknowledgment =
            Acknowledgment { version, end: position, is_filtered: store.is_filtered() };
        let exchange = connection.send_request(Request::Acknowledge(acknowledgment));
        match timeout(REQUEST_TIMEOUT, exchange).await {
            Ok(Ok(Response::Done)) => Outcome::Accepted(end),
            Ok(Ok(Response::Rejected(Rejection::WrongStore))) => Outcome::Refused,
            _ => Outcome::Ignored,
        }
    };
    let version =
        store.run_blocking(move |store| store.get_log().load_store_version(source)).await?;
    let outcome = send_version(version, None).await;
    if outcome != Outcome::Accepted(end) {
        return Ok(outcome);
    }
    let version = version.create_next(rand::random());
    store.run_blocking(move |store| store.get_log().save_store_version(source, version)).await?;
    Ok(send_version(version, Some(end)).await)
}
