//! Lets a source with this indexer in its `history_keys` prune what the store has.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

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
/// How long an absent watermark waits for the answers of the last sources.
const LATE_REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Accepted(ArchivePosition),
    /// The source or the watermark has accepted another store with this key, or a later copy of this one.
    Refused,
    /// The source does not list this key, or has not answered.
    Ignored,
}

#[derive(Default)]
pub struct Outcomes(BTreeMap<ValidatorIndex, Outcome>);

impl Outcomes {
    /// A validator that has lost its binding accepts any store, and a faulty one may refuse any. So either more
    /// than `max_faulty` must accept the store, or none may refuse it.
    fn confirm_store(&self, source_count: usize, max_faulty: usize) -> bool {
        let accepted_count =
            self.0.values().filter(|each| matches!(each, Outcome::Accepted(_))).count();
        accepted_count > max_faulty
            || (accepted_count > 0
                && self.0.len() + max_faulty >= source_count
                && self.0.values().all(|each| *each != Outcome::Refused))
    }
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
    store.outcomes.send_modify(|outcomes| {
        // A timeout does not withdraw an answer.
        if outcome != Outcome::Ignored || !outcomes.0.contains_key(&source) {
            outcomes.0.insert(source, outcome);
        }
    });
    if outcome != Outcome::Accepted(end) {
        return Ok(outcome);
    }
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
/// An absent watermark is written only once the validators confirm the store: until then, their bindings are the
/// only evidence of which store is the real one.
pub async fn maintain_watermark(
    store: Arc<HistoryStore>,
    watermark: StoreWatermark,
    source_count: usize,
    max_faulty: usize,
) -> StoreError {
    let mut named_count = Some(store.get_published_count());
    if watermark.is_absent() {
        let is_confirmed = |outcomes: &Outcomes| outcomes.confirm_store(source_count, max_faulty);
        loop {
            store.outcomes.subscribe().wait_for(is_confirmed).await.ok();
            sleep(LATE_REFUSAL_TIMEOUT).await;
            if is_confirmed(&store.outcomes.borrow()) {
                break;
            }
        }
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
