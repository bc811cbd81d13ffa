//! The task that opens the accounts' gaps, which commits then reduce. It expires old records. When the
//! sources have omitted records, it waits for the exports, and compares the store with a checkpoint.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use quorumpay_protocol::{CheckpointRank, ValidatorIndex};
use tokio::time::{Instant, sleep};

use crate::{
    backfill::ExportReader,
    checkpoint_download::download_checkpoint,
    omissions::Omissions,
    resubmission::BacklogSettler,
    retention::Retention,
    sources::Sources,
    store::{HistoryStore, StoreError},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(2);
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(60);
/// A comparison for claims that may be false is followed by a pause of this many times its duration.
const CLAIM_PAUSE_FACTOR: u32 = 10;
/// A transfer that no quorum has applied is in no checkpoint, so the wait for a newer one is limited.
const MAX_STALE_CHECKPOINTS: usize = 2;

/// What becomes obsolete once a quorum of sources has been followed past `time` without an omission.
struct Confirmation {
    time: Instant,
    omissions: Omissions,
}

pub struct GapTracker {
    pub sources: Arc<Sources>,
    pub validators: Vec<ValidatorIndex>,
    pub exports: Vec<Arc<ExportReader>>,
    pub retention: Option<Retention>,
    pub backlog: BacklogSettler,
    /// The checkpoints that were refused since the last comparison, because they lack an expired transfer.
    pub stale_ranks: Vec<CheckpointRank>,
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
        self.read_exports().await;
        Ok(())
    }

    /// Returns only when the store fails.
    pub async fn run(mut self) -> StoreError {
        let (mut confirmation, mut claim_check_time) = (None, Instant::now());
        loop {
            let result = async {
                let is_outdated = self.sources.store.get_log().load_comparison()?.is_outdated
                    && self.sources.are_sources_current();
                let outdated_rank = is_outdated.then(|| self.sources.get_omissions().compared_rank);
                if let Some(rank) = self.sources.find_uncompared_rank().or(outdated_rank) {
                    return self.count_missing_payments(rank).await;
                }
                if let start_time = Instant::now()
                    && start_time >= claim_check_time
                    && let Some(rank) = self.sources.find_claimed_rank()
                    && self.sources.are_sources_current()
                {
                    let result = self.count_missing_payments(rank).await;
                    claim_check_time =
                        Instant::now() + CLAIM_PAUSE_FACTOR * start_time.elapsed().max(RETRY_DELAY);
                    return result;
                }
                self.confirm_completeness(&mut confirmation)?;
                if let Some(retention) = &mut self.retention {
                    let has_more = retention.expire_records(&self.sources.store).await?;
                    let end = retention.get_overdue_end();
                    self.backlog
                        .settle_overdue_records(&self.sources, &self.validators, end)
                        .await?;
                    if has_more {
                        return Ok(());
                    }
                }
                sleep(POLL_INTERVAL).await;
                Ok(())
            };
            match result.await.map_err(anyhow::Error::downcast) {
                Ok(()) => continue,
                Err(Ok(error)) => return error,
                Err(Err(error)) => tracing::warn!("cannot recover pruned history: {error:#}"),
            }
            if let Some(retention) = &mut self.retention
                && let Err(error) = retention.report_overdue_records(&self.sources.store).await
            {
                return error;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn read_exports(&self) {
        join_all(self.exports.iter().map(|export| export.wait_for_pass())).await;
    }

    /// Counts what the store lacks of a checkpoint, once it has all that the sources and exports have.
    async fn count_missing_payments(&mut self, min_rank: CheckpointRank) -> Result<()> {
        let min_rank = self
            .stale_ranks
            .last()
            .map_or(min_rank, |rank| min_rank.max(CheckpointRank(rank.0 + 1)));
        let (checkpoint, rows) =
            download_checkpoint(&self.sources, &self.validators, min_rank).await?;
        let (download_time, rank) = (Instant::now(), checkpoint.get_rank());
        let inspect_rows = |store: &HistoryStore| (store.is_checkpoint_stale(&rows), rows);
        let (is_stale, rows) = self.sources.store.run_blocking(inspect_rows).await;
        if is_stale && self.stale_ranks.len() < MAX_STALE_CHECKPOINTS {
            self.stale_ranks.push(rank);
            bail!("the checkpoint of {rank} transfers lacks a transfer that has expired");
        }
        while !self.sources.has_records_listed_at(download_time, |_| true) {
            // A comparison that leaves the indexer ready must not stop the retention unnoticed.
            ensure!(
                self.sources.are_sources_current() || self.sources.find_uncompared_rank().is_some(),
                "too few sources are current for a comparison"
            );
            sleep(POLL_INTERVAL).await;
        }
        self.read_exports().await;
        let compare =
            move |store: &HistoryStore| store.compare_with_checkpoint(checkpoint.time_s, rows);
        let count = self.sources.store.run_blocking(compare).await?;
        self.stale_ranks.clear();
        tracing::info!(%rank, incomplete_account_count = count, "compared the history with a checkpoint");
        Ok(self.sources.update_omissions(|omissions| omissions.compared_rank = rank)?)
    }

    /// Forgets omissions that other sources have made up for, so that they do not add up over years.
    fn confirm_completeness(&self, pending: &mut Option<Confirmation>) -> Result<()> {
        if pending.as_ref().is_some_and(|pending| pending.time.elapsed() < CONFIRMATION_INTERVAL) {
            return Ok(());
        }
        let is_whole = |source| !self.sources.get_omissions().has_omitted(source);
        if let Some(Confirmation { time, omissions }) = pending.take()
            && self.sources.has_records_listed_at(time, is_whole)
        {
            self.sources.update_omissions(|current| {
                current.ranks.retain(|source, rank| {
                    !omissions.has_omitted(*source) || omissions.ranks[source] < *rank
                })
            })?;
        }
        *pending =
            Some(Confirmation { time: Instant::now(), omissions: self.sources.get_omissions() });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use metrics_exporter_prometheus::PrometheusBuilder;
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;
    use crate::{
        resubmission::Resubmitter,
        sources::tests::open_sources,
        store::{Comparison, RecordOrigin},
    };

    #[tokio::test(start_paused = true)]
    async fn record_that_waits_for_a_comparison_is_reported_as_overdue() {
        let recorder = PrometheusBuilder::new().build_recorder();
        let _guard = metrics::set_default_local_recorder(&recorder);
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let sources = open_sources(directory.path(), &keys);
        let (store, record) =
            (sources.store.clone(), keys.certify_batch(&[keys.sign_transfer(0, 0, &[(1, 1)])]));
        let records = vec![record.verify(&keys.network).unwrap()];
        store.commit_records(records, RecordOrigin::Source).unwrap();
        let comparison = Comparison { is_outdated: true, ..Comparison::default() };
        store.get_log().save_comparison(comparison).unwrap();
        sources.update_readiness(ValidatorIndex(0), true);
        let resubmitter = Resubmitter::new(keys.network.clone(), store.clone()).unwrap();
        let tracker = GapTracker {
            sources,
            // Each checkpoint download fails.
            validators: Vec::new(),
            exports: Vec::new(),
            retention: Some(Retention::new(&store, Duration::from_secs(1), Vec::new()).unwrap()),
            backlog: BacklogSettler::new(resubmitter.confirmations.clone()),
            stale_ranks: Vec::new(),
        };
        tokio::time::timeout(3 * RETRY_DELAY, tracker.run()).await.unwrap_err();
        assert_eq!(store.get_record_numbers().unwrap(), 0..1);
        let page = recorder.handle().render();
        assert!(page.contains("quorumpay_indexer_overdue_records 1\n"), "{page}");
    }
}
