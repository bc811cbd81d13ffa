//! Exported checkpoints: one object for each chunk, and then the certificate, which completes them.

use std::{convert::Infallible, fs::File, io::Write, os::unix::fs::FileExt, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use quorumpay_protocol::{
    Network,
    checkpoint::{Checkpoint, CheckpointCertificate, Chunk},
    codec,
};
use tokio::time::{Instant, sleep};

use crate::{
    ObjectStore, Source,
    health::{
        Activity::{CheckpointDownload, CheckpointUpload},
        Health,
    },
};

const DIRECTORY: &str = "checkpoints";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A newer checkpoint replaces one whose upload has stored no object for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(600);
/// Hides the round trip, and keeps under 3 MB in flight.
const CONCURRENT_FETCHES: usize = 4;

/// A whole checkpoint in a temporary file. A validator keeps one for two of its intervals only, which
/// an upload can outlast.
pub(crate) struct DownloadedCheckpoint {
    certificate: CheckpointCertificate,
    file: File,
    chunk_lengths: Vec<usize>,
    /// The chunks that are stored. A store may refuse to replace them.
    uploaded_count: usize,
    progress_time: Instant,
}

impl DownloadedCheckpoint {
    async fn download_chunks(source: &Source, certificate: CheckpointCertificate) -> Result<Self> {
        let describe_failure =
            || format!("cannot write a temporary file in {}", std::env::temp_dir().display());
        let (checkpoint, mut chunk_lengths) = (certificate.checkpoint, Vec::new());
        let mut file = tempfile::tempfile().with_context(describe_failure)?;
        let fetches =
            (0..checkpoint.get_chunk_count()).map(|index| source.fetch_chunk(checkpoint, index));
        let mut chunks = stream::iter(fetches).buffered(CONCURRENT_FETCHES);
        while let Some((chunk, _)) = chunks.try_next().await? {
            let bytes = codec::encode(&chunk);
            file.write_all(&bytes).with_context(describe_failure)?;
            chunk_lengths.push(bytes.len());
        }
        Ok(Self {
            certificate,
            file,
            chunk_lengths,
            uploaded_count: 0,
            progress_time: Instant::now(),
        })
    }

    async fn upload_objects(&mut self, store: &ObjectStore, health: &Health) -> Result<()> {
        let transfer_count = self.certificate.checkpoint.transfer_count;
        let mut offset = self.chunk_lengths[..self.uploaded_count].iter().sum::<usize>() as u64;
        for (index, &length) in (0..).zip(&self.chunk_lengths).skip(self.uploaded_count) {
            let (name, mut bytes) = (get_chunk_name(transfer_count, index), vec![0; length]);
            self.file
                .read_exact_at(&mut bytes, offset)
                .context("cannot read the temporary file")?;
            offset += length as u64;
            health.watch_step(CheckpointUpload, store.write_object(&name, bytes)).await?;
            self.uploaded_count += 1;
            self.progress_time = Instant::now();
        }
        let (name, bytes) =
            (get_certificate_name(transfer_count), codec::encode(&self.certificate));
        health.watch_step(CheckpointUpload, store.write_object(&name, bytes)).await?;
        health.record_success(CheckpointUpload);
        tracing::info!(transfer_count, "exported a checkpoint");
        Ok(())
    }
}

/// Exports each checkpoint that is at least `interval_s` newer than the last exported one. One whose
/// upload fails stays in `pending`, so that the next call completes its directory.
pub(crate) async fn export_checkpoints(
    source: &Source,
    store: &ObjectStore,
    interval_s: u64,
    health: &Health,
    pending: &mut Option<DownloadedCheckpoint>,
) -> Result<Infallible> {
    let mut last =
        health.watch_step(CheckpointDownload, find_last_checkpoint(store, &source.network)).await?;
    loop {
        if pending.as_ref().is_none_or(|old| old.progress_time.elapsed() >= STALL_TIMEOUT)
            && let Some(certificate) = source.fetch_newest_checkpoint().await?
            && let Checkpoint { transfer_count, time_s, .. } = certificate.checkpoint
            && pending
                .as_ref()
                .is_none_or(|old| transfer_count > old.certificate.checkpoint.transfer_count)
            && last.is_none_or(|last| {
                transfer_count > last.transfer_count && time_s.abs_diff(last.time_s) >= interval_s
            })
        {
            // The temporary directory may have space for one checkpoint only.
            drop(pending.take());
            *pending = Some(DownloadedCheckpoint::download_chunks(source, certificate).await?);
        }
        health.record_success(CheckpointDownload);
        if let Some(download) = pending {
            download.upload_objects(store, health).await?;
            last = pending.take().map(|download| download.certificate.checkpoint);
        }
        let time_s = last.map_or(0, |last| last.time_s);
        metrics::gauge!("quorumpay_exporter_checkpoint_time_seconds").set(time_s as f64);
        sleep(POLL_INTERVAL).await;
    }
}

async fn find_last_checkpoint(
    store: &ObjectStore,
    network: &Network,
) -> Result<Option<Checkpoint>> {
    for transfer_count in store.list_numbers(DIRECTORY).await?.into_iter().rev() {
        // Damage in an old checkpoint must not stop the export.
        if let Some(Ok(checkpoint)) = read_certificate(store, network, transfer_count).await? {
            return Ok(Some(checkpoint));
        }
    }
    Ok(None)
}

/// Verifies every chunk of each complete checkpoint, and returns their number.
pub(crate) async fn verify_checkpoints(store: &ObjectStore, network: &Network) -> Result<u64> {
    let mut checkpoint_count = 0;
    for transfer_count in store.list_numbers(DIRECTORY).await? {
        let Some(checkpoint) =
            read_certificate(store, network, transfer_count).await?.transpose()?
        else {
            continue;
        };
        for index in 0..checkpoint.get_chunk_count() {
            let name = get_chunk_name(transfer_count, index);
            let bytes = store.read_object(&name).await?.unwrap_or_default();
            let chunk = codec::decode::<Chunk>(&bytes).ok().filter(|chunk| chunk.index == index);
            chunk.and_then(|chunk| chunk.verify(&checkpoint).ok()).with_context(|| {
                format!("the chunk {}/{name} is missing or corrupt", store.get_location())
            })?;
        }
        checkpoint_count += 1;
    }
    Ok(checkpoint_count)
}

/// Returns `None` if the upload was interrupted, and an inner error if the certificate is invalid.
async fn read_certificate(
    store: &ObjectStore,
    network: &Network,
    transfer_count: u64,
) -> Result<Option<Result<Checkpoint>>> {
    let name = get_certificate_name(transfer_count);
    Ok(store.read_object(&name).await?.map(|bytes| {
        let decoded = codec::decode::<CheckpointCertificate>(&bytes).ok();
        let valid = decoded.filter(|decoded| decoded.verify(network.get_committee()).is_ok());
        let describe_damage = || format!("{}/{name} is corrupt", store.get_location());
        Ok(valid.with_context(describe_damage)?.checkpoint)
    }))
}

fn get_certificate_name(transfer_count: u64) -> String {
    format!("{DIRECTORY}/{transfer_count:020}/certificate")
}

fn get_chunk_name(transfer_count: u64, index: u32) -> String {
    format!("{DIRECTORY}/{transfer_count:020}/{index:06}")
}
