//! Detects that the store has lost confirmed commits, as by the recovery of a backup or an asynchronous failover.
//!
//! Each writer counts its commits in the store, and then in its [`Watermark`], before anything is answered or sent. A
//! counter below its watermark proves a loss. The store then records a [`Rollback`], which every instance obeys.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use quorumpay_service::read_unix_time;

use super::{CommitCounter, Database, Rollback, Watermarks, watermark::Watermark};

pub(crate) struct RollbackDetector {
    database: Arc<dyn Database>,
    /// By writer.
    pub(super) watermarks: Vec<Arc<Watermark>>,
    /// The time for which other instances can still show that the store has their commits.
    verification_timeout: Duration,
    wait_start: Option<Instant>,
}

impl RollbackDetector {
    /// Verifies all of `watermarks`, and keeps one for each writer.
    pub async fn start(
        database: Arc<dyn Database>,
        watermarks: Watermarks,
        verification_timeout: Duration,
    ) -> Result<(Self, Rollback)> {
        let files = watermarks.files.clone();
        let mut detector =
            Self { database, watermarks: files, verification_timeout, wait_start: None };
        let rollback = detector.verify_store().await?;
        detector.watermarks.truncate(detector.database.get_writer_count());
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
            let is_behind = |(confirmed, stored): (&CommitCounter, &u64)| *stored < confirmed.value;
            let cause = if counters.iter().zip(&report.values).any(is_behind) {
                "the store has lost confirmed commits"
            } else if report.has_unverified_counters
                && wait_start.elapsed() >= self.verification_timeout
            {
                "no watermark shows that the store has all confirmed commits"
            } else {
                self.wait_start = report.has_unverified_counters.then_some(wait_start);
                // Reads also see a commit whose confirmation was lost.
                for (watermark, value) in self.watermarks.iter().zip(report.values) {
                    watermark.raise_value(value).await?;
                }
                return Ok(report.rollback);
            };
            tracing::error!("{cause}; unsigned payments and unknown keys need a restore");
            counters.iter_mut().for_each(|counter| counter.value += 1);
            self.database.record_rollback(read_unix_time().as_micros() as i64, counters).await?;
        }
    }
}
