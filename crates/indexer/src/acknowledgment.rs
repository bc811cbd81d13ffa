//! Lets a source with this indexer in its `history_keys` prune what the store has.

use std::{sync::Arc, time::Duration};

use quorumpay_client::ValidatorConnection;
use quorumpay_export::StoreWatermark;
use quorumpay_protocol::{
    Acknowledgment, ArchivePosition, ValidatorIndex,
    message::{Rejection, Request, Response},
};
use tokio::time::{sleep, timeout};

use crate::store::{HistoryStore, StoreError};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The watermark tells the store from each copy that lacks the records of a longer time.
const WATERMARK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Accepted(ArchivePosition),
    /// The source or the watermark has accepted another store with this key, or a later copy of this one.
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
    if store.is_outdated {
        return Ok(Outcome::Refused);
    }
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
        store.run_blocking(move |store| store.get_log().load_store_version(Some(source))).await?;
    let outcome = send_version(version, None).await;
    if outcome != Outcome::Accepted(end) {
        return Ok(outcome);
    }
    store.acceptance.notify_one();
    let version = version.create_next(rand::random());
    store
        .run_blocking(move |store| store.get_log().save_store_version(Some(source), version))
        .await?;
    Ok(send_version(version, Some(end)).await)
}

/// Advances the version of a store that is not outdated, and then the watermark.
pub fn advance_watermark(
    store: &HistoryStore,
    watermark: &StoreWatermark,
) -> Result<(), StoreError> {
    let version = store.get_log().load_store_version(None)?.create_next(rand::random());
    store.get_log().save_store_version(None, version)?;
    if let Err(error) = watermark.save_version(version) {
        tracing::error!("{error:#}");
    }
    Ok(())
}

/// Advances the watermark whenever the store has new records. Returns only when the store fails.
///
/// An absent watermark is written only once a validator accepts the store: until then, that validator's binding
/// is the only evidence of which store is the real one.
pub async fn maintain_watermark(store: Arc<HistoryStore>, watermark: StoreWatermark) -> StoreError {
    let mut named_count = Some(store.get_published_count());
    if watermark.is_absent() {
        store.acceptance.notified().await;
        named_count = None;
    }
    loop {
        let (count, watermark) = (store.get_published_count(), watermark.clone());
        if named_count.replace(count) != Some(count)
            && let Err(error) =
                store.run_blocking(move |store| advance_watermark(store, &watermark)).await
        {
            return error;
        }
        sleep(WATERMARK_INTERVAL).await;
    }
}
