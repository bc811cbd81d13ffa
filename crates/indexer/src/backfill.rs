//! Reads the records of an export that the store lacks. Each export has its own task, so one that
//! fails or hangs delays no other.

use std::{
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_client::fetch_key_changes;
use quorumpay_export::{ObjectStore, SegmentStore, StoreConfig};
use quorumpay_protocol::{HashedRecord, Network, recovery::ArchiveCursor};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout},
};

use crate::{
    number_set::{NumberSet, read_ranges, write_ranges},
    store::{HistoryStore, RecordOrigin, StoreError},
};

/// The pause between two passes over the unread segments.
const PASS_INTERVAL: Duration = Duration::from_secs(30);
/// How long a caller waits for a pass that finishes no segment. The pass continues without it.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

/// The segments of one export whose records the store has had.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct ReadSegments {
    /// The end of the highest one, which differs if the export has been created anew.
    last_end: ArchiveCursor,
    #[borsh(serialize_with = "write_ranges", deserialize_with = "read_ranges")]
    numbers: NumberSet,
}

pub struct ExportReader {
    store: Arc<HistoryStore>,
    network: Arc<Network>,
    config: StoreConfig,
    export: OnceLock<SegmentStore>,
    pass_request: Notify,
    /// When the last finished pass started. It is sent again after each segment that was read.
    progress: watch::Sender<Option<Instant>>,
}

impl ExportReader {
    /// An absent directory, as on an unmounted volume, is opened by a later pass.
    pub fn new(
        store: Arc<HistoryStore>,
        network: Arc<Network>,
        config: &StoreConfig,
    ) -> Result<Self> {
        let (export, pass_request, progress) = Default::default();
        let reader =
            Self { store, network, config: config.clone(), export, pass_request, progress };
        if config.location.contains("://") || Path::new(&config.location).exists() {
            reader.open_export()?;
        }
        Ok(reader)
    }

    fn open_export(&self) -> Result<&SegmentStore> {
        if let Some(export) = self.export.get() {
            return Ok(export);
        }
        let objects = ObjectStore::open(&self.config)?;
        Ok(self.export.get_or_init(|| SegmentStore { objects, network: self.network.clone() }))
    }

    /// Returns only when the store fails.
    pub async fn run(self: Arc<Self>) -> StoreError {
        loop {
            let start_time = Instant::now();
            if let Err(error) = self.backfill_records().await.or_else(report_error) {
                return error;
            }
            self.progress.send_replace(Some(start_time));
            timeout(PASS_INTERVAL, self.pass_request.notified()).await.ok();
        }
    }

    /// Waits until a new pass has ended, with or without failures, or makes no progress.
    pub async fn wait_for_pass(&self) {
        let (request_time, mut progress) = (Instant::now(), self.progress.subscribe());
        self.pass_request.notify_one();
        while timeout(PROGRESS_TIMEOUT, progress.changed()).await.is_ok()
            && *progress.borrow() < Some(request_time)
        {}
    }

    /// Commits every unread segment. One that fails stays unread, so the next pass tries it again.
    async fn backfill_records(&self) -> Result<()> {
        let key = format!("segments/{}", self.open_export()?.objects.get_location());
        let mut read = self.load_read_segments(&key).await?;
        for mut unread in Vec::from_iter(read.numbers.gaps(&(0..u64::MAX))) {
            while !unread.is_empty()
                && let numbers @ [.., last] =
                    &self.open_export()?.list_segments(unread.start).await?[..]
            {
                for &number in numbers.iter().take_while(|number| **number < unread.end) {
                    match self.commit_segment(number).await {
                        Err(error) => report_error(error)?,
                        Ok(end) => {
                            read.numbers.insert(number..number + 1);
                            if unread.end == u64::MAX {
                                read.last_end = end;
                            }
                            self.store.get_log().save_metadata(&key, &read)?;
                            self.progress.send_modify(|_| ());
                        }
                    }
                }
                unread.start = last + 1;
            }
        }
        Ok(())
    }

    /// Returns no segments if those saved under `key` are of an earlier export at this location.
    async fn load_read_segments(&self, key: &str) -> Result<ReadSegments> {
        let read: ReadSegments = self.store.get_log().load_metadata(key)?;
        let Some(last) = read.numbers.last() else { return Ok(read) };
        let header = self.open_export()?.read_header_unless_damaged(last.end - 1).await?;
        let is_same = header.is_some_and(|header| header.compute_end() == read.last_end);
        Ok(if is_same { read } else { ReadSegments::default() })
    }

    /// A record fails its verification if the network file precedes a key change.
    async fn read_records(&self, number: u64) -> Result<Vec<HashedRecord>> {
        let (export, committee) = (self.open_export()?, self.network.get_committee());
        let change_count = committee.count_key_changes();
        let error = match export.read_segment(number).await {
            Ok((_, records)) => return Ok(records),
            Err(error) => error,
        };
        let is_complete = fetch_key_changes(&self.network).await;
        if committee.count_key_changes() > change_count {
            return Ok(export.read_segment(number).await?.1);
        }
        Err(match is_complete {
            true => error,
            false => error.context("unless it needs a key change, as too few validators answer"),
        })
    }

    /// Commits the segment `number` if it has an unknown record, and returns its end.
    async fn commit_segment(&self, number: u64) -> Result<ArchiveCursor> {
        let header = self.open_export()?.read_header(number).await?;
        let (end, ids) = (header.compute_end(), header.ids);
        let id_count = ids.len();
        let find_known = move |store: &HistoryStore| store.find_known_records(&ids);
        if self.store.run_blocking(find_known).await?.len() < id_count {
            let records = self.read_records(number).await?;
            self.store
                .run_blocking(|store| store.commit_records(records, RecordOrigin::Export))
                .await?;
        }
        Ok(end)
    }
}

/// Logs an error of the export, and returns one of the indexer's own store.
fn report_error(error: anyhow::Error) -> Result<(), StoreError> {
    match error.downcast() {
        Ok(error) => Err(error),
        Err(error) => {
            tracing::error!("cannot read an export: {error:#}");
            Ok(())
        }
    }
}
