//! Spreads the chunks of one checkpoint over the sources that hold it.
//!
//! Each source serves a few chunks at a time, so a faster one serves more, and all together no more
//! than the link delivers. The sink verifies them.
//!
//! | a source that | costs |
//! | --- | --- |
//! | serves a wrong chunk, or none | that chunk's transfer, once in each backoff delay |
//! | stalls or sends slowly | a share of the window, and one hedge delay at the end of the download |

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

use crate::Downlink;

/// The most chunks in flight if all validators serve: 22 MB, or 150 MB/s over a round trip of 150 ms.
const TARGET_FETCH_COUNT: usize = 32;
/// The minimum wait for a chunk before a source with nothing else to serve is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const FAULT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(5));

/// One request for a chunk. The caller passes it to [`CheckpointDownload::finish_fetch`] in any case.
pub struct ChunkFetch {
    pub source: ValidatorIndex,
    index: u32,
    send_time: Duration,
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
    request_time: Option<Duration>,
    backoff: BackoffTimer,
}

/// A deterministic state machine without I/O.
pub struct CheckpointDownload {
    checkpoint: Checkpoint,
    /// By validator index.
    sources: Vec<Source>,
    downlink: Downlink,
    unrequested: BTreeSet<u32>,
    /// The requested chunks that the sink lacks, each with the time of its last request.
    requested: BTreeMap<u32, Duration>,
}

impl CheckpointDownload {
    /// The caller has verified the certificate of `checkpoint`.
    pub fn new(checkpoint: Checkpoint, committee: &Committee) -> Self {
        let create_source = |_| Source {
            fetched_indexes: BTreeSet::new(),
            request_time: None,
            backoff: BackoffTimer::new(FAULT_BACKOFF),
        };
        Self {
            checkpoint,
            sources: committee.iter_indexes().map(create_source).collect(),
            downlink: Downlink::new(committee.get_size()),
            unrequested: (0..checkpoint.get_chunk_count()).collect(),
            requested: BTreeMap::new(),
        }
    }

    /// Precedes the first fetch, and omits a chunk that the sink already has.
    pub fn skip_chunk(&mut self, index: u32) {
        self.unrequested.remove(&index);
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    pub fn count_missing_chunks(&self) -> usize {
        self.unrequested.len() + self.requested.len()
    }

    /// Records that part of a response from `source` arrived at `time`.
    pub fn handle_progress(&mut self, time: Duration, source: ValidatorIndex) {
        self.downlink.record_progress(time, source);
    }

    /// Returns the next request to one of `holders`, which claim to hold the checkpoint, if one is due.
    /// Pass them in a random order, so that faulty sources do not have consecutive turns.
    pub fn poll_fetch(
        &mut self,
        timer: &mut Timer,
        holders: &[ValidatorIndex],
    ) -> Option<(Request, ChunkFetch)> {
        if !self.downlink.poll_capacity(timer) {
            return None;
        }
        let max_fetch_count = TARGET_FETCH_COUNT.div_ceil(self.sources.len());
        let holders = holders.iter().map(|holder| (*holder, &self.sources[usize::from(*holder)]));
        let (source, state) = (holders.clone())
            .filter(|(_, state)| {
                state.fetched_indexes.len() < max_fetch_count
                    && timer.poll_deadline(state.backoff.get_end_time())
            })
            .min_by_key(|(_, state)| (state.fetched_indexes.len(), state.request_time))?;
        let index = self.unrequested.pop_first().or_else(|| {
            let is_overdue = |(index, time): &(&u32, &Duration)| {
                let servers =
                    holders.clone().filter(|(_, other)| other.fetched_indexes.contains(index));
                let servers = servers.map(|(server, _)| server);
                let delay = self.downlink.get_hedge_delay(timer.now, servers, HEDGE_DELAY);
                !state.fetched_indexes.contains(index) && timer.poll_deadline(**time + delay)
            };
            Some(*self.requested.iter().find(is_overdue)?.0)
        })?;
        let state = &mut self.sources[usize::from(source)];
        state.fetched_indexes.insert(index);
        state.request_time = Some(timer.now);
        self.requested.insert(index, timer.now);
        self.downlink.start_fetch(timer.now, source);
        Some((
            Request::FetchChunk { root: self.checkpoint.root, index },
            ChunkFetch { source, index, send_time: timer.now },
        ))
    }

    /// Ends `fetch`. `is_stored` says that the sink has verified and stored its chunk.
    pub fn finish_fetch(&mut self, now: Duration, fetch: ChunkFetch, is_stored: bool) {
        let source = &mut self.sources[usize::from(fetch.source)];
        source.fetched_indexes.remove(&fetch.index);
        let was_missing = self.requested.remove(&fetch.index).is_some();
        self.downlink.finish_fetch(now, fetch.source, fetch.send_time, is_stored && was_missing);
        if is_stored {
            source.backoff.reset();
            self.unrequested.remove(&fetch.index);
        } else {
            source.backoff.record_failure(now);
            self.unrequested.extend(was_missing.then_some(fetch.index));
        }
    }
}
