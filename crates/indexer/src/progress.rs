//! The task that records [`ProgressMarks`](crate::store::ProgressMarks), by which a stream continues at
//! another indexer.
//!
//! It has three clocks: the local one, the date of the newest record, and the validators'. Each mark takes the
//! one that causes more repeats. The first two can both be behind, so a confirmation needs the third.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use quorumpay_client::fetch_network_time;
use quorumpay_protocol::Network;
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
/// Each reading takes a handshake with every validator. A monotonic clock drifts by under 0.1 s meanwhile.
const CLOCK_INTERVAL: Duration = Duration::from_secs(600);
const CLOCK_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Validators state whole seconds.
const CLOCK_RESOLUTION: Duration = Duration::from_secs(1);

/// An upper bound of the validators' Unix time at an instant.
type ClockReading = Mutex<Option<(Duration, Instant)>>;

/// A quorum has applied the first `confirmed_count` records. Returns only when the store fails.
pub async fn record_progress(
    sources: Arc<Sources>,
    confirmed_count: watch::Receiver<u64>,
) -> StoreError {
    let reading = ClockReading::default();
    tokio::select! {
        error = write_marks(&sources, confirmed_count, &reading) => error,
        never = follow_network_clock(&sources.network, &reading) => match never {},
    }
}

async fn follow_network_clock(network: &Network, reading: &ClockReading) -> Infallible {
    loop {
        let start = Instant::now();
        let time = fetch_network_time(network).await;
        if let Some(time) = time {
            *reading.lock() = Some((time + CLOCK_RESOLUTION, start));
        }
        sleep(if time.is_some() { CLOCK_INTERVAL } else { CLOCK_RETRY_DELAY }).await;
    }
}

async fn write_marks(
    sources: &Sources,
    confirmed_count: watch::Receiver<u64>,
    reading: &ClockReading,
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
        let network_time = reading.lock().map(|(time, start)| time + start.elapsed());
        let marks = {
            let mut marks = store.progress_marks.lock();
            if let Some(time_ms) = network_time.map(|time| time.as_millis() as u64) {
                store.network_time_ms.store(time_ms, Relaxed);
                marks.mark_confirmed(confirmed_count, time_ms.max(local_time_ms).max(vote_time_ms));
            }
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
