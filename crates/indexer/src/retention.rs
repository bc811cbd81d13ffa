//! Expires the records that are older than the retention.
//!
//! Their age is the indexer's running time, summed over its starts. No wall clock is involved, since
//! a wrong one would delete payments.

use std::{sync::Arc, time::Duration};

use quorumpay_service::read_unix_time;
use tokio::{sync::watch, time::Instant};

use crate::store::{HistoryStore, StoreError};

/// A record outlives the retention by at most two of these intervals.
const MAX_MARK_INTERVAL: Duration = Duration::from_secs(60);

pub struct Retention {
    duration: Duration,
    /// No later record expires, because a Parquet file or the resubmission needs it.
    released_counts: Vec<watch::Receiver<u64>>,
    /// When the clock was resumed, and its time in milliseconds then.
    clock_start: (Instant, u64),
    mark_time: Instant,
    expired_count: u64,
}

impl Retention {
    pub fn new(
        store: &HistoryStore,
        duration: Duration,
        released_counts: Vec<watch::Receiver<u64>>,
    ) -> Result<Self, StoreError> {
        let time_ms = store.get_log().resume_clock(read_unix_time().as_millis() as u64)?;
        let now = Instant::now();
        Ok(Self {
            duration,
            released_counts,
            clock_start: (now, time_ms),
            mark_time: now,
            expired_count: 0,
        })
    }

    /// Returns the end of the records that are older than the retention.
    pub fn get_overdue_end(&self) -> u64 {
        self.expired_count
    }

    /// Does one step of bounded work, and returns whether more may be due.
    pub async fn expire_records(&mut self, store: &Arc<HistoryStore>) -> Result<bool, StoreError> {
        self.expire_records_before(store, u64::MAX).await
    }

    /// Reports every record that is older than the retention as overdue, and expires none.
    pub async fn report_overdue_records(
        &mut self,
        store: &Arc<HistoryStore>,
    ) -> Result<(), StoreError> {
        self.expire_records_before(store, 0).await.map(drop)
    }

    async fn expire_records_before(
        &mut self,
        store: &Arc<HistoryStore>,
        max_end: u64,
    ) -> Result<bool, StoreError> {
        if Instant::now() >= self.mark_time {
            self.mark_time = Instant::now() + MAX_MARK_INTERVAL.min(self.duration / 16);
            let duration_ms = self.duration.as_millis() as u64;
            let (start_time, start_time_ms) = self.clock_start;
            let mark_arrival = move |store: &HistoryStore| {
                let (record_count, log) = (store.get_record_numbers()?.end, store.get_log());
                let now_ms = start_time_ms + start_time.elapsed().as_millis() as u64;
                log.mark_arrival(now_ms, record_count)?;
                let arrival_time_ms = now_ms.checked_sub(duration_ms);
                arrival_time_ms.map_or(Ok(0), |time_ms| log.count_arrived_records(time_ms))
            };
            self.expired_count = store.run_blocking(mark_arrival).await?;
        }
        let end = self
            .released_counts
            .iter()
            .fold(self.expired_count.min(max_end), |end, count| end.min(*count.borrow()));
        let expire_records = move |store: &HistoryStore| {
            store
                .expire_records(end)
                .map(|has_more| (has_more, store.get_log().lock_start().get_record_count()))
        };
        let (has_more, start) = store.run_blocking(expire_records).await?;
        let overdue_count = self.expired_count.saturating_sub(end.max(start));
        metrics::gauge!("quorumpay_indexer_overdue_records").set(overdue_count as f64);
        Ok(has_more)
    }
}

#[cfg(test)]
mod tests {
    use metrics_exporter_prometheus::PrometheusBuilder;
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;
    use crate::store::{RecordOrigin, tests::open_store};

    #[tokio::test(start_paused = true)]
    async fn record_is_reported_as_overdue_until_its_release() {
        let recorder = PrometheusBuilder::new().build_recorder();
        let _guard = metrics::set_default_local_recorder(&recorder);
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let (store, record) = (
            open_store(directory.path()),
            keys.certify_batch(&[keys.sign_transfer(0, 0, &[(1, 1)])]),
        );
        store
            .commit_records(vec![record.verify(&keys.network).unwrap()], RecordOrigin::Source)
            .unwrap();
        let (sender, receiver) = watch::channel(0);
        let mut retention =
            Retention::new(&store, Duration::from_hours(1), vec![receiver]).unwrap();
        for (released_count, expected) in [(0, 0), (0, 1), (1, 0)] {
            sender.send_replace(released_count);
            retention.expire_records(&store).await.unwrap();
            let page = recorder.handle().render();
            assert!(
                page.contains(&format!("quorumpay_indexer_overdue_records {expected}\n")),
                "{page}"
            );
            tokio::time::advance(Duration::from_hours(2)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn record_expires_after_the_running_time_whatever_the_wall_clock() {
        const DAY: Duration = Duration::from_hours(24);
        let keys = TestNetwork::new(4, &[1]);
        let record = keys.certify_batch(&[keys.sign_transfer(0, 0, &[(1, 1)])]);
        // Since the mark, the wall clock has stepped a year ahead, or a year back.
        for mark_time in [read_unix_time() - 365 * DAY, read_unix_time() + 365 * DAY] {
            let directory = tempfile::tempdir().unwrap();
            let store = open_store(directory.path());
            store
                .commit_records(
                    vec![record.clone().verify(&keys.network).unwrap()],
                    RecordOrigin::Source,
                )
                .unwrap();
            store.get_log().mark_arrival(mark_time.as_millis() as u64, 1).unwrap();
            for is_expired in [false, true] {
                let mut retention = Retention::new(&store, 30 * DAY, Vec::new()).unwrap();
                tokio::time::advance(20 * DAY).await;
                assert_eq!(retention.expire_records(&store).await.unwrap(), is_expired);
            }
        }
    }
}
