//! Detects that the store has lost confirmed commits, as by the recovery of a backup or an asynchronous failover.
//!
//! Each writer counts its commits in the store, and then in its [`Watermark`], before anything is answered or sent. A
//! counter below its watermark proves a loss. The store then records a [`Rollback`], which every instance obeys.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::{Database, Rollback, Watermarks, read_microseconds, watermark::Watermark};

pub(crate) struct RollbackDetector {
    database: Arc<dyn Database>,
    /// That of the renewals, that of the confirmations of reads, and then each writer's.
    pub(super) watermarks: Vec<Arc<Watermark>>,
    /// The time for which other instances can still show that the store has their commits.
    verification_timeout: Duration,
    wait_start: Option<Instant>,
}

impl RollbackDetector {
    pub fn count_watermarks(database: &dyn Database) -> usize {
        2 + database.get_writer_count()
    }

    /// Verifies all of `watermarks`, and keeps [`Self::count_watermarks`] of them.
    pub async fn start(
        database: Arc<dyn Database>,
        watermarks: Watermarks,
        verification_timeout: Duration,
    ) -> Result<(Self, Rollback)> {
        let files = watermarks.files.clone();
        let mut detector =
            Self { database, watermarks: files, verification_timeout, wait_start: None };
        let rollback = detector.verify_store().await?;
        detector.watermarks.truncate(Self::count_watermarks(&*detector.database));
        Ok((detector, rollback))
    }

    /// Returns whether the store refuses commits until other instances have verified it.
    pub fn is_waiting(&self) -> bool {
        self.wait_start.is_some()
    }

    /// Returns the last rollback, after recording a new one if commits are missing, or nobody can exclude that.
    pub async fn verify_store(&mut self) -> Result<Rollback> {
        loop {
            let mut counters =
                Vec::from_iter(self.watermarks.iter().map(|each| each.get_counter()));
            let wait_start = self.wait_start.take().unwrap_or_else(Instant::now);
            let report = self.database.verify_counters(counters.clone()).await?;
            let (last_id, pairs) = (report.rollback.id, self.watermarks.iter().zip(&report.values));
            let behind =
                pairs.clone().zip(&counters).filter(|((_, stored), own)| **stored < own.value);
            let id = match behind.map(|((watermark, _), _)| watermark.get_time()).max() {
                // Another instance has recorded this loss.
                Some(time) if time < last_id => last_id,
                Some(time) => {
                    tracing::error!("the store has lost confirmed commits, and needs a restore");
                    read_microseconds().max(time + 1)
                }
                None if report.has_unverified_counters
                    && wait_start.elapsed() >= self.verification_timeout =>
                {
                    tracing::error!(
                        "no watermark shows that the store has all confirmed commits, so it needs a restore"
                    );
                    read_microseconds().max(last_id + 1)
                }
                None => {
                    self.wait_start = report.has_unverified_counters.then_some(wait_start);
                    // Reads also see a commit whose confirmation was lost.
                    for (watermark, value) in pairs {
                        watermark.raise_value(*value, last_id).await?;
                    }
                    return Ok(report.rollback);
                }
            };
            counters.iter_mut().for_each(|counter| counter.value += 1);
            self.database.record_rollback(id, counters).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::store::{BatchedStore, EmbeddedDatabase, Identity, ReadStart};

    #[tokio::test]
    async fn confirmation_of_reads_raises_the_watermark_of_an_unconfirmed_commit() {
        let directory = TempDir::new().unwrap();
        let database =
            Arc::new(EmbeddedDatabase::open(&directory.path().join("data"), true).unwrap());
        let identity =
            Identity { format_version: 1, network_id: String::new(), keys: String::new() };
        let count = RollbackDetector::count_watermarks(&*database);
        let watermarks =
            Watermarks::open(&directory.path().join("watermarks"), &identity, count).unwrap();
        let start = RollbackDetector::start(database.clone(), watermarks, Duration::ZERO);
        let detector = start.await.unwrap().0;
        let watermark = detector.watermarks.last().unwrap();
        database.commit_accounts(Vec::new(), watermark.get_counter()).await.unwrap();
        assert_eq!(watermark.get_counter().value, 0);

        let store = BatchedStore::start(database, &detector);
        store.confirm_reads(ReadStart { time: Instant::now(), rollback_id: 0 }).await.unwrap();
        assert_eq!(watermark.get_counter().value, 1);
    }
}
