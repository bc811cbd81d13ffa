//! Downloads a checkpoint's rows. Each request is hedged, so a slow source delays it only once.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use quorumpay_export::Source;
use quorumpay_protocol::{
    CheckpointRank, ValidatorIndex,
    checkpoint::{Checkpoint, Row},
};
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout};

use crate::sources::Sources;

/// Over two wide-area round trips.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(400);

/// Returns a checkpoint of at least `min_rank` from `validators`, with all its rows.
pub async fn download_checkpoint(
    sources: &Sources,
    validators: &[ValidatorIndex],
    min_rank: CheckpointRank,
) -> Result<(Checkpoint, Vec<Row>)> {
    let mut download =
        Download { sources, validators: validators.into(), connection: None, min_duration: None };
    download.validators.shuffle(&mut rand::rng());
    let fetch_checkpoint = |source: Source| async move {
        let newest = source.fetch_newest_checkpoint().await?.map(|signed| signed.checkpoint);
        let checkpoint = newest.filter(|checkpoint| checkpoint.get_rank() >= min_rank);
        Ok((checkpoint.context("it has none that is new enough")?, source))
    };
    let checkpoint = download.fetch_hedged(fetch_checkpoint).await.with_context(|| {
        format!("no source has sent a checkpoint of at least {min_rank} transfers")
    })?;
    // A chunk takes longer than a certificate.
    download.min_duration = None;
    let mut rows = Vec::with_capacity(checkpoint.row_count as usize);
    for index in 0..checkpoint.get_chunk_count() {
        let fetch_rows = |source: Source| async move {
            Ok((source.fetch_chunk(checkpoint, index).await?.1, source))
        };
        let chunk = download.fetch_hedged(fetch_rows).await;
        rows.extend(chunk.with_context(|| format!("no source has sent chunk {index}"))?);
    }
    Ok((checkpoint, rows))
}

struct Download<'a> {
    sources: &'a Sources,
    /// The first one has answered last.
    validators: Vec<ValidatorIndex>,
    /// The connection to that one. The others are closed, which ends their responses.
    connection: Option<Source>,
    /// The duration of the fastest request. A slow link of the indexer's own then causes no hedging.
    min_duration: Option<Duration>,
}

impl Download<'_> {
    /// Starts `fetch` at one more validator after each failure or delay, and returns the first result.
    async fn fetch_hedged<T, F: Future<Output = Result<(T, Source)>>>(
        &mut self,
        fetch: impl Fn(Source) -> F,
    ) -> Option<T> {
        let (sources, fetch, mut attempts) = (self.sources, &fetch, FuturesUnordered::new());
        let mut untried = self.validators.clone().into_iter().enumerate();
        let delay = MIN_HEDGE_DELAY.max(2 * self.min_duration.unwrap_or_default());
        loop {
            attempts.extend(untried.next().map(|(turn, validator)| {
                let connection = self.connection.take();
                async move {
                    let start_time = Instant::now();
                    let result = async {
                        fetch(connect_source(sources, validator, connection).await?).await
                    };
                    (turn, result.await, start_time.elapsed())
                }
            }));
            let wait = timeout(delay * attempts.len() as u32, attempts.next());
            let Ok(attempt) = wait.await else { continue };
            match attempt? {
                (turn, Ok((value, connection)), duration) => {
                    self.validators.rotate_left(turn);
                    self.connection = Some(connection);
                    self.min_duration = Some(self.min_duration.unwrap_or(duration).min(duration));
                    return Some(value);
                }
                (turn, Err(error), _) => {
                    let validator = self.validators[turn];
                    tracing::warn!(%validator, "cannot download a checkpoint: {error:#}");
                }
            }
        }
    }
}

async fn connect_source(
    sources: &Sources,
    validator: ValidatorIndex,
    existing: Option<Source>,
) -> Result<Source> {
    if let Some(source) = existing {
        return Ok(source);
    }
    let connection = sources.connect_source(validator).await.context("no connection")?;
    Ok(Source { network: sources.network.clone(), connection })
}
