//! The one task that changes the accounts' gaps. It expires old records. When the sources have omitted
//! records, it backfills from the exports, and compares the store with a checkpoint.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use quorumpay_export::{SegmentStore, Source};
use quorumpay_protocol::{CheckpointRank, ValidatorIndex, checkpoint::Row};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use crate::{
    backfill::{backfill_records, save_cursor},
    omissions::Omissions,
    retention::Retention,
    sources::Sources,
    store::StoreError,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// A backfill reads the headers of the segments since the last confirmation.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(60);

/// What becomes obsolete once a quorum of sources has been followed past `time` without an omission.
struct Confirmation {
    time: Instant,
    omissions: Omissions,
    last_segments: Vec<Option<u64>>,
}

pub struct GapTracker {
    pub sources: Arc<Sources>,
    pub validators: Vec<ValidatorIndex>,
    pub exports: Vec<SegmentStore>,
    pub retention: Option<Retention>,
}

impl GapTracker {
    /// Reads the exports into a store that has never followed a source, so that its feeds start with
    /// the oldest payments.
    pub async fn fill_new_store(&self) -> Result<(), StoreError> {
        for source in &self.validators {
            if self.sources.store.get_log().load_source_cursor(*source)?.get_record_count() > 0 {
                return Ok(());
            }
        }
        while let Err(error) = self.read_exports().await {
            self.handle_error(error).await?;
        }
        Ok(())
    }

    /// Returns only when the store fails.
    pub async fn run(mut self) -> StoreError {
        let mut confirmation = None;
        // The operator may have added an export that has the missing records.
        let mut may_fill_gaps = self.sources.get_omissions().incomplete_account_count > 0;
        loop {
            let result = async {
                if may_fill_gaps && self.read_exports().await? {
                    self.sources
                        .update_omissions(|old| old.compared_rank = CheckpointRank::ZERO)?;
                }
                may_fill_gaps = false;
                if let Some(rank) = self.sources.find_uncompared_rank() {
                    return self.count_missing_payments(rank).await;
                }
                self.confirm_completeness(&mut confirmation).await?;
                if let Some(retention) = &mut self.retention
                    && retention.expire_records(&self.sources.store).await?
                {
                    return Ok(());
                }
                sleep(POLL_INTERVAL).await;
                Ok(())
            };
            if let Err(error) = result.await
                && let Err(error) = self.handle_error(error).await
            {
                return error;
            }
        }
    }

    async fn handle_error(&self, error: anyhow::Error) -> Result<(), StoreError> {
        match error.downcast() {
            Ok(error) => return Err(error),
            Err(error) => tracing::warn!("cannot recover pruned history: {error:#}"),
        }
        sleep(RETRY_DELAY).await;
        Ok(())
    }

    async fn read_exports(&self) -> Result<bool> {
        let mut has_committed = false;
        for export in &self.exports {
            has_committed |= backfill_records(&self.sources.store, export).await?;
        }
        Ok(has_committed)
    }

    /// Counts what the store lacks of a checkpoint, once it has all that the sources and exports have.
    async fn count_missing_payments(&mut self, min_rank: CheckpointRank) -> Result<()> {
        self.read_exports().await?;
        let (rank, rows) = self.download_checkpoint(min_rank).await?;
        let download_time = Instant::now();
        while !self.sources.has_followed_past(download_time, |_| true) {
            sleep(POLL_INTERVAL).await;
        }
        self.read_exports().await?;
        let store = &self.sources.store;
        let count = store.run_blocking(|store| store.compare_with_checkpoint(rows)).await?;
        tracing::info!(%rank, incomplete_account_count = count, "compared the history with a checkpoint");
        Ok(self.sources.update_omissions(|omissions| {
            (omissions.compared_rank, omissions.incomplete_account_count) = (rank, count);
        })?)
    }

    async fn download_checkpoint(
        &mut self,
        min_rank: CheckpointRank,
    ) -> Result<(CheckpointRank, Vec<Row>)> {
        self.validators.shuffle(&mut rand::rng());
        for &validator in &self.validators {
            let download = async {
                let connection =
                    self.sources.connect_source(validator).await.context("no connection")?;
                let source = Source { network: self.sources.network.clone(), connection };
                let newest =
                    source.fetch_newest_checkpoint().await?.map(|signed| signed.checkpoint);
                let checkpoint = newest.filter(|checkpoint| checkpoint.get_rank() >= min_rank);
                let checkpoint = checkpoint.context("it has none that is new enough")?;
                let mut rows = Vec::with_capacity(checkpoint.row_count as usize);
                for index in 0..checkpoint.get_chunk_count() {
                    rows.extend(source.fetch_chunk(checkpoint, index).await?.1);
                }
                anyhow::Ok((checkpoint.get_rank(), rows))
            };
            match download.await {
                Err(error) => tracing::warn!(%validator, "cannot download a checkpoint: {error:#}"),
                result => return result,
            }
        }
        bail!("no source has sent a checkpoint of at least {min_rank} transfers")
    }

    /// Forgets omissions that other sources have made up for, so that they do not add up over years,
    /// and moves the exports' cursors past what the sources have delivered.
    async fn confirm_completeness(&self, pending: &mut Option<Confirmation>) -> Result<()> {
        if pending.as_ref().is_some_and(|pending| pending.time.elapsed() < CONFIRMATION_INTERVAL) {
            return Ok(());
        }
        let is_whole = |source| !self.sources.get_omissions().has_omitted(source);
        if let Some(Confirmation { time, omissions, last_segments }) = pending.take()
            && self.sources.has_followed_past(time, is_whole)
        {
            self.sources.update_omissions(|current| {
                current.ranks.retain(|source, rank| {
                    !omissions.has_omitted(*source) || omissions.ranks[source] < *rank
                })
            })?;
            for (export, last) in self.exports.iter().zip(last_segments) {
                last.map(|last| save_cursor(&self.sources.store, export, last)).transpose()?;
            }
        }
        let mut last_segments = Vec::new();
        for export in &self.exports {
            // An unreachable export must not stop the retention.
            last_segments.push(export.find_last_segment().await.unwrap_or_default());
        }
        let omissions = self.sources.get_omissions();
        *pending = Some(Confirmation { time: Instant::now(), omissions, last_segments });
        Ok(())
    }
}
