//! Writes each indexed payment once, to Parquet files that are partitioned by date.
//!
//! A file's name and contents depend only on a range of the log. A store can apply a write at any time
//! after its failure, so the end of a range never changes: the log stores it before the first write.

mod file;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use jiff::tz::Offset;
use quorumpay_export::{DataLayout, ObjectStore};
use quorumpay_protocol::{ArchivePosition, Network, recovery::ArchiveCursor};
use quorumpay_storage::{Magic, decode_envelope, encode_envelope};
use tokio::{sync::watch, time::sleep};

use self::file::ParquetFile;
use crate::store::{HistoryStore, Payment, StoreError};

/// Query engines ignore a name that starts with an underscore.
const PROGRESS_NAME: &str = "_progress";
/// The metadata of the log with the start and the end of the newest range.
const RANGE_KEY: &str = "parquet_range";
const PARTITION_PREFIX: &str = "date=";
pub const LAYOUT: DataLayout = DataLayout { directory: "", name_prefix: PARTITION_PREFIX };
const PROGRESS_MAGIC: Magic = *b"QPPQ";
/// The files of one range take about 60 MB.
const TARGET_PAYMENT_COUNT: usize = 1 << 19;
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// The number of records whose files are complete, and the end of the range that is being written.
type Progress = (u64, ArchiveCursor);
/// The name and the contents of each file of one range.
type EncodedFiles = Vec<(String, Vec<u8>)>;

pub struct ParquetWriter {
    pub network: Arc<Network>,
    pub store: Arc<HistoryStore>,
    pub objects: ObjectStore,
    /// The pause after the end of the log was reached.
    pub interval: Duration,
    pub written_count: watch::Sender<u64>,
}

impl ParquetWriter {
    /// Returns only when the indexer's own store fails.
    pub async fn run(self) -> StoreError {
        loop {
            let Err(error) = self.write_ranges().await;
            match error.downcast() {
                Ok(error) => return error,
                Err(error) => tracing::error!("cannot write Parquet files: {error:#}"),
            }
            metrics::counter!("quorumpay_indexer_parquet_errors_total").increment(1);
            sleep(RETRY_DELAY).await;
        }
    }

    async fn write_ranges(&self) -> Result<Infallible> {
        self.objects.bind_volume().await?;
        let (mut start, mut end) = self.load_progress().await?;
        let file_starts = self.scan_partitions(start).await?;
        loop {
            if start > 0 && !self.store.get_log().load_has_parquet()? {
                self.store.run_blocking(|store| store.get_log().save_has_parquet(true)).await?;
            }
            self.written_count.send_replace(start);
            let log_end = self.store.run_blocking(HistoryStore::get_record_numbers).await?.end;
            let next_start = file_starts.range(start + 1..).next().filter(|next| **next <= log_end);
            let interrupted_end = Some(end.get_record_count()).filter(|end| *end > start);
            let newest_range: [u64; 2] = self.store.get_log().load_metadata(RANGE_KEY)?;
            let stored_end = newest_range.into_iter().find(|number| *number > start);
            let written_end = next_start.copied().into_iter().chain(interrupted_end).min();
            let (range_end, payment_limit) = match written_end {
                Some(end) if stored_end.is_none_or(|stored| end <= stored) => (end, usize::MAX),
                _ => (stored_end.unwrap_or(log_end), TARGET_PAYMENT_COUNT),
            };
            if start < range_end {
                let network = self.network.clone();
                let encode = move |store: &HistoryStore| {
                    encode_range(&network, store, start..range_end, payment_limit)
                };
                let files;
                (end, files) = self.store.run_blocking(encode).await?;
                if stored_end.is_none() {
                    let range = [start, end.get_record_count()];
                    let save_range = move |store: &HistoryStore| {
                        store.get_log().save_metadata(RANGE_KEY, &range)?;
                        store.get_log().sync_changes()
                    };
                    self.store.run_blocking(save_range).await?;
                }
                ensure!(
                    self.load_progress().await?.0 == start,
                    "{}/{PROGRESS_NAME} was replaced",
                    self.objects.get_location()
                );
                self.save_progress((start, end)).await?;
                for (name, bytes) in files {
                    self.objects.publish_object(&name, bytes).await?;
                }
                start = end.get_record_count();
                self.save_progress((start, end)).await?;
            }
            if start == log_end {
                sleep(self.interval).await;
            }
        }
    }

    async fn load_progress(&self) -> Result<Progress> {
        let bytes = self.objects.read_object(PROGRESS_NAME).await?;
        let (log, location) = (self.store.get_log(), self.objects.get_location());
        let log_start = *log.lock_start();
        let Some(bytes) = bytes else {
            for partition in &self.list_partitions().await? {
                ensure!(
                    self.objects.list_names(partition).await?.is_empty(),
                    "{location} has files in {partition}, and no {PROGRESS_NAME}; choose an empty `location`"
                );
            }
            ensure!(
                !log.load_has_parquet()?,
                "{location} lacks the earlier files and {PROGRESS_NAME}; mount its volume, or run \
                 `quorumpay indexer init --adopt` to continue in an empty `location`"
            );
            let progress = (log_start.get_record_count(), log_start);
            return self.save_progress(progress).await.map(|()| progress);
        };
        let (start, end): Progress = decode_envelope(PROGRESS_MAGIC, PROGRESS_NAME, &bytes)?;
        if start < log_start.get_record_count()
            && let Some(progress) =
                self.find_retained_progress(log_start.get_record_count()).await?
        {
            return self.save_progress(progress).await.map(|()| progress);
        }
        ensure!(
            start >= log_start.get_record_count()
                && log.read_chain(end.get_record_count())? == Some(end.chain),
            "{location} continues a history that `data_directory` does not have; choose an empty `location`"
        );
        Ok((start, end))
    }

    /// Returns a progress from `log_start` that the files prove, after a delayed write has stored one whose
    /// records have expired. A file is written after those of all earlier ranges, so an outdated copy proves none.
    async fn find_retained_progress(&self, log_start: u64) -> Result<Option<Progress>> {
        let log = self.store.get_log();
        if !log.load_has_parquet()? {
            return Ok(None);
        }
        let [newest_start, newest_end]: [u64; 2] = log.load_metadata(RANGE_KEY)?;
        let file_starts = self.scan_partitions(newest_start.min(log_start)).await?;
        let start = (file_starts.range(log_start..).next().copied())
            .or(file_starts.contains(&newest_start).then_some(newest_end));
        let Some(start) = start.filter(|start| *start <= newest_end) else { return Ok(None) };
        let position = ArchivePosition(start);
        Ok(log.read_chain(start)?.map(|chain| (start, ArchiveCursor { position, chain })))
    }

    /// Removes staged files, and returns the first record of each file from record `start`. Such files
    /// exist if a delayed write has replaced the progress with an older one.
    async fn scan_partitions(&self, start: u64) -> Result<BTreeSet<u64>> {
        self.objects.remove_staged_files("").await?;
        let mut file_starts = BTreeSet::new();
        for partition in self.list_partitions().await? {
            self.objects.remove_staged_files(&partition).await?;
            let names = self.objects.list_names(&partition).await?;
            let numbers =
                names.iter().filter_map(|name| name.strip_suffix(".parquet")?.parse::<u64>().ok());
            file_starts.extend(numbers.filter(|number| *number >= start));
        }
        Ok(file_starts)
    }

    async fn list_partitions(&self) -> Result<Vec<String>> {
        let mut names = self.objects.list_names("").await?;
        names.retain(|name| name.starts_with(PARTITION_PREFIX));
        Ok(names)
    }

    async fn save_progress(&self, progress: Progress) -> Result<()> {
        self.objects.write_object(PROGRESS_NAME, encode_envelope(PROGRESS_MAGIC, &progress)).await
    }
}

/// Encodes the records `numbers`, up to the one that reaches `payment_limit`, and returns their end.
fn encode_range(
    network: &Network,
    store: &HistoryStore,
    numbers: Range<u64>,
    payment_limit: usize,
) -> Result<(ArchiveCursor, EncodedFiles)> {
    let (log, start) = (store.get_log(), numbers.start);
    let chain = log.read_chain(start)?.expect("no unwritten record expires");
    let mut end = ArchiveCursor { position: ArchivePosition(start), chain };
    let (mut files, mut payment_count) = (BTreeMap::new(), 0);
    for number in numbers {
        let entry = log.read_required_entry(number)?;
        end.advance(&entry.record.compute_id());
        // The recipient's partition has the payment too.
        let is_own =
            |payment: &Payment| store.get_partition().contains_account(&payment.slot.sender);
        for payment in entry.iter_payments().filter(is_own) {
            let date = Offset::UTC.to_datetime(payment.vote_time).date();
            files.entry(date).or_insert_with(|| ParquetFile::new(network)).add_payment(payment)?;
            payment_count += 1;
        }
        if payment_count >= payment_limit {
            break;
        }
    }
    let finish_file = |(date, file): (_, ParquetFile)| {
        Ok((format!("{PARTITION_PREFIX}{date}/{start:020}.parquet"), file.finish()?))
    };
    Ok((end, files.into_iter().map(finish_file).collect::<Result<_>>()?))
}
