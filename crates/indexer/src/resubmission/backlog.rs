//! Settles overdue records by a checkpoint, so that a lagging resubmission does not stop the retention.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use quorumpay_protocol::{CheckpointRank, ValidatorIndex};
use tokio::time::Instant;

use super::Confirmations;
use crate::{checkpoint_download::download_checkpoint, sources::Sources, store::HistoryStore};

/// The resubmission settles this many small records in about a minute.
const MAX_BACKLOG_RECORDS: u64 = 16_384;
const MIN_DOWNLOAD_PAUSE: Duration = Duration::from_secs(60);
/// A download is followed by a pause of this many times its duration.
const DOWNLOAD_PAUSE_FACTOR: u32 = 10;

pub struct BacklogSettler {
    confirmations: Arc<Mutex<Confirmations>>,
    next_download_time: Instant,
}

impl BacklogSettler {
    pub fn new(confirmations: Arc<Mutex<Confirmations>>) -> Self {
        Self { confirmations, next_download_time: Instant::now() }
    }

    /// If the backlog is large, settles each record before `overdue_end` that a checkpoint of
    /// `validators` includes. No record may expire meanwhile.
    pub async fn settle_overdue_records(
        &mut self,
        sources: &Sources,
        validators: &[ValidatorIndex],
        overdue_end: u64,
    ) -> Result<()> {
        let start_time = Instant::now();
        if start_time < self.next_download_time {
            return Ok(());
        }
        let numbers = sources.store.run_blocking(HistoryStore::get_record_numbers).await?;
        let mut unsettled = self.confirmations.lock().find_unsettled_records(&numbers);
        let backlog_count: u64 = unsettled.iter().map(|range| range.end - range.start).sum();
        unsettled.remove(overdue_end..u64::MAX);
        if backlog_count <= MAX_BACKLOG_RECORDS || unsettled.is_empty() {
            return Ok(());
        }
        let download = download_checkpoint(sources, validators, CheckpointRank::ZERO).await;
        self.next_download_time =
            Instant::now() + MIN_DOWNLOAD_PAUSE.max(DOWNLOAD_PAUSE_FACTOR * start_time.elapsed());
        match download {
            Ok((_, rows)) => {
                let find_included =
                    move |store: &HistoryStore| store.find_included_records(unsettled, &rows);
                let included = sources.store.run_blocking(find_included).await?;
                self.confirmations.lock().add_settled_records(included);
            }
            Err(error) => {
                tracing::warn!(backlog_count, "the retention waits for a checkpoint: {error:#}");
            }
        }
        Ok(())
    }
}
