//! Exported checkpoints: one object for each chunk, and then the certificate, which completes them.

use std::{convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use quorumpay_protocol::{
    Network,
    checkpoint::{Checkpoint, CheckpointCertificate, Chunk},
    codec,
};
use tokio::time::sleep;

use crate::{ObjectStore, Source};

const DIRECTORY: &str = "checkpoints";
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Exports each checkpoint that is at least `interval_s` newer than the last exported one.
pub(crate) async fn export_checkpoints(
    source: &Source,
    store: &ObjectStore,
    interval_s: u64,
) -> Result<Infallible> {
    let mut last = None;
    for transfer_count in store.list_numbers(DIRECTORY).await?.into_iter().rev() {
        // Damage in an old checkpoint must not stop the export.
        last = read_certificate(store, &source.network, transfer_count).await?.and_then(Result::ok);
        if last.is_some() {
            break;
        }
    }
    loop {
        if let Some(certificate) = source.fetch_newest_checkpoint().await?
            && let checkpoint @ Checkpoint { transfer_count, time_s, .. } = certificate.checkpoint
            && last.is_none_or(|last| {
                transfer_count > last.transfer_count && time_s >= last.time_s + interval_s
            })
        {
            for index in 0..checkpoint.get_chunk_count() {
                let (chunk, _) = source.fetch_chunk(checkpoint, index).await?;
                let name = get_chunk_name(transfer_count, index);
                store.write_object(&name, codec::encode(&chunk)).await?;
            }
            let name = get_certificate_name(transfer_count);
            store.write_object(&name, codec::encode(&certificate)).await?;
            tracing::info!(transfer_count, "exported a checkpoint");
            last = Some(checkpoint);
        }
        let time_s = last.map_or(0, |last| last.time_s);
        metrics::gauge!("quorumpay_exporter_checkpoint_time_seconds").set(time_s as f64);
        sleep(POLL_INTERVAL).await;
    }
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
