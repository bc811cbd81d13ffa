//! Spreads the chunks of one checkpoint over the sources that hold it.
//!
//! Each source serves a few chunks at a time, so a faster one serves more. The sink verifies them.
//!
//! | a source that | costs |
//! | --- | --- |
//! | serves a wrong chunk, or none | that chunk's transfer, once in each backoff delay |
//! | stalls or sends slowly | one hedge delay at the end of the download |

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumpay_protocol::{
    Committee, ValidatorIndex,
    checkpoint::{Checkpoint, Chunk},
    message::{Request, Response},
};
use quorumpay_sansio::{Backoff, BackoffTimer, Timer};

/// The chunks in flight if all validators serve: 22 MB, or 150 MB/s over a round trip of 150 ms.
const TARGET_FETCH_COUNT: usize = 32;
/// How long a chunk is awaited before a source with nothing else to serve is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const FAULT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(5));

/// One request for a chunk. The caller passes it to [`CheckpointDownload::finish_fetch`] in any case.
pub struct ChunkFetch {
    pub source: ValidatorIndex,
    index: u32,
}

impl ChunkFetch {
    /// Returns the unverified chunk, if `response` has the requested one.
    pub fn extract_chunk(&self, response: Option<Response>) -> Option<Chunk> {
        let Some(Response::Chunk(chunk)) = response else { return None };
        chunk.filter(|chunk| chunk.index == self.index)
    }
}

struct Source {
    fetched_indexes: BTreeSet<u32>,
    backoff: BackoffTimer,
}

/// A deterministic state machine without I/O.
pub struct CheckpointDownload {
    checkpoint: Checkpoint,
    /// By validator index.
    sources: Vec<Source>,
    unrequested: BTreeSet<u32>,
    /// The requested chunks that the sink lacks, each with the time of its last request.
    requested: BTreeMap<u32, Duration>,
}

impl CheckpointDownload {
    /// The caller has verified the certificate of `checkpoint`.
    pub fn new(checkpoint: Checkpoint, committee: &Committee) -> Self {
        let create_source = |_| Source {
            fetched_indexes: BTreeSet::new(),
            backoff: BackoffTimer::new(FAULT_BACKOFF),
        };
        Self {
            checkpoint,
            sources: committee.iter_indexes().map(create_source).collect(),
            unrequested: (0..checkpoint.get_chunk_count()).collect(),
            requested: BTreeMap::new(),
        }
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    pub fn count_missing_chunks(&self) -> usize {
        self.unrequested.len() + self.requested.len()
    }

    /// Returns the next request for `source`, which claims to hold the checkpoint, if one is due.
    pub fn poll_fetch(
        &mut self,
        timer: &mut Timer,
        source: ValidatorIndex,
    ) -> Option<(Request, ChunkFetch)> {
        let max_fetch_count = TARGET_FETCH_COUNT.div_ceil(self.sources.len());
        let Source { fetched_indexes, backoff } = &mut self.sources[usize::from(source)];
        if fetched_indexes.len() >= max_fetch_count || !timer.poll_deadline(backoff.get_end_time())
        {
            return None;
        }
        let index = self.unrequested.pop_first().or_else(|| {
            let mut others =
                self.requested.iter().filter(|(index, _)| !fetched_indexes.contains(index));
            Some(*others.find(|(_, time)| timer.poll_deadline(**time + HEDGE_DELAY))?.0)
        })?;
        fetched_indexes.insert(index);
        self.requested.insert(index, timer.now);
        Some((
            Request::FetchChunk { root: self.checkpoint.root, index },
            ChunkFetch { source, index },
        ))
    }

    /// Ends `fetch`. `is_stored` says that the sink has verified and stored its chunk.
    pub fn finish_fetch(&mut self, now: Duration, fetch: ChunkFetch, is_stored: bool) {
        let source = &mut self.sources[usize::from(fetch.source)];
        source.fetched_indexes.remove(&fetch.index);
        let was_missing = self.requested.remove(&fetch.index).is_some();
        if is_stored {
            source.backoff.reset();
            self.unrequested.remove(&fetch.index);
        } else {
            source.backoff.record_failure(now);
            self.unrequested.extend(was_missing.then_some(fetch.index));
        }
    }
}
