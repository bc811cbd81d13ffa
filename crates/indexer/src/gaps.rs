//! The task that executes the [`Action`]s of the completeness: it expires old records, or compares the store
//! with a checkpoint. That opens the accounts' gaps, which commits then reduce.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use quorumpay_protocol::{
    CheckpointRank, ValidatorIndex,
    checkpoint::{Checkpoint, Row},
};
use tokio::time::sleep;

use crate::{
    backfill::ExportReader,
    checkpoint_download::download_checkpoint,
    completeness::{Action, Completeness, DownloadedCheckpoint, RETRY_DELAY},
    resubmission::BacklogSettler,
    retention::Retention,
    sources::Sources,
    store::{HistoryStore, StoreError},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct GapTracker {
    pub sources: Arc<Sources>,
    pub validators: Vec<ValidatorIndex>,
    pub exports: Vec<Arc<ExportReader>>,
    pub retention: Option<Retention>,
    pub backlog: BacklogSettler,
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
        let mut download = None;
        loop {
            match self.execute_action(&mut download).await.map_err(anyhow::Error::downcast) {
                Ok(()) => continue,
                Err(Ok(error)) => return error,
                Err(Err(error)) => tracing::warn!("cannot recover pruned history: {error:#}"),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// `download` holds the checkpoint between two actions.
    async fn execute_action(
        &mut self,
        download: &mut Option<(Checkpoint, Vec<Row>)>,
    ) -> Result<()> {
        let (sources, store) = (self.sources.clone(), self.sources.store.clone());
        let is_outdated = store.get_log().load_comparison()?.is_outdated;
        match sources.update_completeness(|state, now| state.poll_action(now, is_outdated))? {
            Action::Expire => {
                *download = None;
                if let Some(retention) = &mut self.retention {
                    let has_more = retention.expire_records(&store).await?;
                    let end = retention.get_overdue_end();
                    self.backlog.settle_overdue_records(&sources, &self.validators, end).await?;
                    if has_more {
                        return Ok(());
                    }
                }
            }
            Action::Download(min_rank) => {
                // Its rows would double the memory.
                *download = None;
                self.report_overdue_records().await?;
                *download = Some(self.fetch_checkpoint(min_rank).await?);
            }
            Action::Wait => self.report_overdue_records().await?,
            Action::Compare => {
                let (checkpoint, rows) = download.take().expect("a download precedes a comparison");
                self.read_exports().await;
                let compare = move |store: &HistoryStore| {
                    store.compare_with_checkpoint(checkpoint.time_s, rows)
                };
                let (count, rank) = (store.run_blocking(compare).await?, checkpoint.get_rank());
                tracing::info!(%rank, incomplete_account_count = count, "compared the history with a checkpoint");
                sources.update_completeness(Completeness::handle_comparison)?;
            }
        }
        sleep(POLL_INTERVAL).await;
        Ok(())
    }

    async fn fetch_checkpoint(&self, min_rank: CheckpointRank) -> Result<(Checkpoint, Vec<Row>)> {
        let report_download = |checkpoint| {
            self.sources.update_completeness(|state, now| state.handle_download(now, checkpoint))
        };
        let (checkpoint, rows) =
            match download_checkpoint(&self.sources, &self.validators, min_rank).await {
                Ok(download) => download,
                Err(error) => return report_download(None).map(|()| Err(error))?,
            };
        let inspect_rows = |store: &HistoryStore| (store.is_checkpoint_stale(&rows), rows);
        let (is_stale, rows) = self.sources.store.run_blocking(inspect_rows).await;
        report_download(Some(DownloadedCheckpoint { rank: checkpoint.get_rank(), is_stale }))?;
        Ok((checkpoint, rows))
    }

    async fn report_overdue_records(&mut self) -> Result<(), StoreError> {
        let Some(retention) = &mut self.retention else { return Ok(()) };
        retention.report_overdue_records(&self.sources.store).await
    }

    async fn read_exports(&self) {
        join_all(self.exports.iter().map(|export| export.wait_for_pass())).await;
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
        };
        tokio::time::timeout(3 * RETRY_DELAY, tracker.run()).await.unwrap_err();
        assert_eq!(store.get_record_numbers().unwrap(), 0..1);
        let page = recorder.handle().render();
        assert!(page.contains("quorumpay_indexer_overdue_records 1\n"), "{page}");
    }
}
