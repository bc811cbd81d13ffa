//! Finds the certified checkpoints of a running network, and downloads their chunks.

use std::{
    cmp::Reverse,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::join_all;
use quorumpay_client::{ConnectionError, DelegateCredential, ValidatorConnection};
use quorumpay_protocol::{
    Network, ValidatorIndex,
    checkpoint::{Checkpoint, CheckpointCertificate, Chunk, Row},
    message::{Request, Response},
};
use tokio::{
    sync::{Mutex, OnceCell},
    time::Instant,
};

use crate::status::query_validator;

/// An honest validator lists two checkpoints, so a Byzantine validator cannot make a client verify more.
const MAX_CERTIFICATES_PER_VALIDATOR: usize = 2;
/// What a holder's first chunk may take, so that it is asked for no second while another holder delivers.
const UNMEASURED_DURATION_US: u64 = 60_000_000;

/// A verified certificate, and the validators that claim to hold its rows.
pub struct ListedCheckpoint {
    pub certificate: CheckpointCertificate,
    pub holders: Vec<ValidatorIndex>,
}

/// Asks all validators at once, and returns their checkpoints, newest first. Fails if none answers.
pub async fn list_checkpoints(network: &Network) -> Result<Vec<ListedCheckpoint>> {
    let committee = network.get_committee();
    let requests = committee.iter_indexes().map(async |validator| {
        query_validator(
            &ValidatorConnection::connect(network, validator, None).await?,
            Request::ListCheckpoints,
        )
        .await
    });
    let responses = join_all(requests).await;
    if let (Err(error), false) = (&responses[0], responses.iter().any(Result::is_ok)) {
        bail!("no validator answered; validator 0: {error:#}");
    }
    let mut listed: Vec<ListedCheckpoint> = Vec::new();
    for (validator, response) in committee.iter_indexes().zip(responses) {
        let Ok(Response::Checkpoints(mut certificates)) = response else { continue };
        certificates.truncate(MAX_CERTIFICATES_PER_VALIDATOR);
        certificates.dedup_by_key(|certificate| certificate.checkpoint.root);
        for certificate in
            certificates.into_iter().filter(|certificate| certificate.verify(committee).is_ok())
        {
            match listed
                .iter_mut()
                .find(|entry| entry.certificate.checkpoint.root == certificate.checkpoint.root)
            {
                Some(entry) => entry.holders.push(validator),
                None => listed.push(ListedCheckpoint { certificate, holders: vec![validator] }),
            }
        }
    }
    listed.sort_by_key(|entry| Reverse(entry.certificate.checkpoint.transfer_count));
    Ok(listed)
}

/// Downloads one checkpoint from its holders, each chunk from the one that should deliver it first.
/// A holder that fails once is not asked again.
pub struct ChunkClient {
    checkpoint: Checkpoint,
    sources: Vec<Source>,
}

struct Source {
    validator: ValidatorIndex,
    /// Locked during a request, so that its timeout does not include the responses before it.
    connection: Mutex<Result<ValidatorConnection, ConnectionError>>,
    request_count: AtomicU64,
    /// How long the last chunk took, or 0 before the first.
    duration_us: AtomicU64,
    failure: OnceCell<String>,
}

impl ChunkClient {
    pub async fn connect(
        network: &Network,
        credential: &DelegateCredential,
        listed: &ListedCheckpoint,
    ) -> Self {
        let sources = listed.holders.iter().map(async |&validator| Source {
            validator,
            connection: ValidatorConnection::connect_as_delegate(network, validator, credential)
                .await
                .into(),
            request_count: 0.into(),
            duration_us: 0.into(),
            failure: OnceCell::new(),
        });
        Self { checkpoint: listed.certificate.checkpoint, sources: join_all(sources).await }
    }

    /// Returns the verified chunk at `index`, and its rows. Calls may be concurrent.
    pub async fn fetch_chunk(&self, index: u32) -> Result<(Chunk, Vec<Row>)> {
        let usable = self.sources.iter().filter(|source| !source.failure.initialized());
        while let Some(source) = usable.clone().min_by_key(|source| source.estimate_delay_us()) {
            source.request_count.fetch_add(1, Relaxed);
            let result = source.fetch_chunk(&self.checkpoint, index).await;
            source.request_count.fetch_sub(1, Relaxed);
            match result {
                Ok(verified) => return Ok(verified),
                Err(error) => {
                    drop(source.failure.set(format!("\nvalidator {}: {error:#}", source.validator)))
                }
            }
        }
        let failures = self.sources.iter().filter_map(|source| source.failure.get().cloned());
        Err(anyhow!("no validator served chunk {index}:{}", String::from_iter(failures)))
    }
}

impl Source {
    fn estimate_delay_us(&self) -> u64 {
        match (self.duration_us.load(Relaxed), self.request_count.load(Relaxed)) {
            (0, request_count) => request_count * UNMEASURED_DURATION_US,
            (duration_us, request_count) => (request_count + 1) * duration_us,
        }
    }

    async fn fetch_chunk(&self, checkpoint: &Checkpoint, index: u32) -> Result<(Chunk, Vec<Row>)> {
        let (connection, start_time) = (self.connection.lock().await, Instant::now());
        let connection = connection.as_ref().map_err(Clone::clone)?;
        let request = Request::FetchChunk { root: checkpoint.root, index };
        let Response::Chunk(Some(chunk)) = query_validator(connection, request).await? else {
            bail!("it no longer holds the checkpoint");
        };
        self.duration_us.store(start_time.elapsed().as_micros() as u64, Relaxed);
        ensure!(chunk.index == index, "it sent chunk {}", chunk.index);
        let (rows, _) = chunk.verify(checkpoint)?;
        Ok((chunk, rows))
    }
}
