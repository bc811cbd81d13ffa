//! Expires the records that are older than the retention.

use std::{sync::Arc, time::Duration};

use quorumpay_service::read_unix_time;
use tokio::{sync::watch, time::Instant};

use crate::store::{HistoryStore, StoreError};

/// A record outlives the retention by at most two of these intervals.
const MAX_MARK_INTERVAL: Duration = Duration::from_secs(60);

pub struct Retention {
    duration: Duration,
    /// No later record expires, because it is not in a Parquet file yet.
    released_count: watch::Receiver<u64>,
    mark_time: Instant,
    expired_count: u64,
}

impl Retention {
    pub fn new(duration: Duration, released_count: watch::Receiver<u64>) -> Self {
        Self { duration, released_count, mark_time: Instant::now(), expired_count: 0 }
    }

    /// Does one step of bounded work, and returns whether more may be due.
    pub async fn expire_records(&mut self, store: &Arc<HistoryStore>) -> Result<bool, StoreError> {
        if Instant::now() >= self.mark_time {
            self.mark_time = Instant::now() + MAX_MARK_INTERVAL.min(self.duration / 16);
            let duration_ms = self.duration.as_millis() as u64;
            let mark_arrival = move |store: &HistoryStore| {
                let (record_count, log) = (store.get_record_numbers()?.end, store.get_log());
                let now_ms = read_unix_time().as_millis() as u64;
                log.mark_arrival(now_ms, record_count)?;
                log.count_arrived_records(now_ms.saturating_sub(duration_ms))
            };
            self.expired_count = store.run_blocking(mark_arrival).await?;
        }
        let end = self.expired_count.min(*self.released_count.borrow());
        store.run_blocking(move |store| store.get_log().expire_records(end)).await
    }
}
