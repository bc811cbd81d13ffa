//! The task that records [`ProgressMarks`](crate::store::ProgressMarks), by which a stream continues at
//! another indexer.
//!
//! It has two clocks: the local one, and the date of the newest record. Each mark takes the one that causes
//! more repeats.

use std::{sync::Arc, time::Duration};

use quorumpay_service::read_unix_time;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    sources::Sources,
    store::{HistoryStore, StoreError},
};

const MARK_INTERVAL: Duration = Duration::from_millis(250);
const SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// A quorum has applied the first `confirmed_count` records. Returns only when the store fails.
pub async fn record_progress(
    sources: Arc<Sources>,
    confirmed_count: watch::Receiver<u64>,
) -> StoreError {
    let store = &sources.store;
    let (mut saved, mut save_time) =
        (store.progress_marks.lock().clone(), Instant::now() + SAVE_INTERVAL);
    loop {
        sleep(MARK_INTERVAL).await;
        let confirmed_count = *confirmed_count.borrow();
        let vote_time_ms = match store.run_blocking(HistoryStore::read_newest_vote_time_ms).await {
            Ok(time_ms) => time_ms,
            Err(error) => return error,
        };
        let local_time_ms = read_unix_time().as_millis() as u64;
        let date_ms = local_time_ms.min(vote_time_ms);
        let complete_date_ms = sources.poll_complete_date(date_ms);
        let marks = {
            let mut marks = store.progress_marks.lock();
            marks.mark_confirmed(confirmed_count, local_time_ms.max(vote_time_ms));
            if let Some(time_ms) = complete_date_ms {
                marks.mark_complete(store.get_published_count(), time_ms);
            }
            (*marks != saved && Instant::now() >= save_time).then(|| marks.clone())
        };
        if let Some(marks) = marks {
            (saved, save_time) = (marks.clone(), Instant::now() + SAVE_INTERVAL);
            let save_marks =
                move |store: &HistoryStore| store.get_log().save_progress_marks(&marks);
            if let Err(error) = store.run_blocking(save_marks).await {
                return error;
            }
        }
    }
}
