//! Fetches missing records from one peer.
//!
//! Each peer serves the first records of its own queue that nobody else is serving, and serves more
//! while its share of the buffer has space. Peers with the same records thus take turns at consecutive
//! chunks, which spreads the load evenly.

use std::time::Duration;

use quorumpay_protocol::{
    RecordId, ValidatorIndex,
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    message::{Request, Response},
};
use quorumpay_service::Backoff;

use super::{
    Purpose,
    missing::{BUFFER_BYTES, MissingRecord, MissingRecords, Stage},
    peer_archive::PeerArchive,
};
use crate::context::{Context, Reply};

/// How long a request may block the head of a queue before that queue's peer serves the records. The
/// delay is at least twice that peer's last fetch, because a saturated link slows all peers alike.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// The bounds of a chunk's size. A truncated response leaves a gap that blocks all later chunks for
/// a round trip, so the size stays an eighth below that of the peer's last truncated response.
/// It grows back slowly, because each gap also makes every peer's queue be scanned again.
const MIN_CHUNK_BYTES: usize = TARGET_LIST_BYTES / 8;
const MAX_CHUNK_BYTES: usize = TARGET_LIST_BYTES * 7 / 8;
/// The chunk length before the size of the peer's records is known: 256 KB of 400-transfer records.
const INITIAL_CHUNK_LENGTH: usize = 32;
/// The pause after a fetch that yields nothing, plus twice the time that the fetch took.
const MIN_PAUSE: Duration = Duration::from_millis(100);
const LIE_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
/// The sustained rate at which a peer may serve duplicates: 13 such peers add a third to the
/// records of peak traffic, 5 MB/s in the compact form.
const DUPLICATE_BYTES_PER_SECOND: f64 = (128 << 10) as f64;
/// A burst of 1 MiB, up to four chunks, is free: a lost race with a gateway is nobody's fault.
const DUPLICATE_BURST: Duration = Duration::from_secs(8);

pub(super) struct Fetcher {
    /// No record below this position of the peer's archive is in [`Stage::Listed`].
    pub(super) position: u64,
    is_fetching: bool,
    hedge_delay: Duration,
    chunk_bytes: usize,
    chunk_length: usize,
    pause_end_time: Duration,
    lie_backoff: Backoff,
    /// When the duplicates served so far are paid off at the sustained rate.
    duplicate_debt_time: Duration,
    /// Bytes of useful records that have not excused a duplicate yet. At the end of a catch-up, the
    /// whole buffer can lose a race with the gateways, which must not suspend the peers.
    credit_bytes: usize,
}

impl Fetcher {
    pub(super) const fn new() -> Self {
        Self {
            position: 0,
            is_fetching: false,
            hedge_delay: MIN_HEDGE_DELAY,
            chunk_bytes: MAX_CHUNK_BYTES,
            chunk_length: INITIAL_CHUNK_LENGTH,
            pause_end_time: Duration::ZERO,
            lie_backoff: LIE_BACKOFF,
            duplicate_debt_time: Duration::ZERO,
            credit_bytes: 0,
        }
    }

    /// Returns whether the peer's records and their order may be used.
    pub(super) fn is_trusted(&self, context: &mut Context) -> bool {
        context.is_due(self.lie_backoff.get_end_time())
    }

    /// Suspends a peer that served another record than it listed, or listed a non-causal order.
    pub(super) fn record_lie(&mut self, context: &mut Context, peer: ValidatorIndex) {
        if context.now >= self.lie_backoff.get_end_time() {
            self.lie_backoff.record_failure(context.now);
            context.record_peer_failure(peer);
        }
    }

    /// Credits the peer for a record that the own validator lacked.
    pub(super) fn record_useful(&mut self, byte_count: usize) {
        self.credit_bytes = (self.credit_bytes + byte_count).min(BUFFER_BYTES);
    }

    /// Charges the peer for a duplicate. Returns whether its burst is exhausted.
    pub(super) fn record_duplicate(&mut self, byte_count: usize, now: Duration) -> bool {
        let charged_bytes = byte_count.saturating_sub(self.credit_bytes);
        self.credit_bytes = self.credit_bytes.saturating_sub(byte_count);
        let cost = Duration::from_secs_f64(charged_bytes as f64 / DUPLICATE_BYTES_PER_SECOND);
        self.duplicate_debt_time = self.duplicate_debt_time.max(now) + cost;
        self.duplicate_debt_time > now + DUPLICATE_BURST
    }

    /// Requests a chunk if one is due, and returns whether it did. `head_position` is the first of
    /// the peer's records that is not handed over, and `sync_time` the own archive's.
    pub(super) fn poll(
        &mut self,
        context: &mut Context,
        missing: &mut MissingRecords,
        peer: &PeerArchive,
        head_position: u64,
        sync_time: Duration,
    ) -> bool {
        let budget_time = self.duplicate_debt_time.saturating_sub(DUPLICATE_BURST);
        if self.is_fetching
            || !context.is_connected(peer.index)
            || !context.is_due(self.pause_end_time.max(budget_time))
        {
            return false;
        }
        let is_overdue = |record: &MissingRecord| record.grace_end_time <= sync_time;
        // Whatever blocks the head is fetched even while this peer's share of the buffer is full,
        // because the buffered records wait for the head.
        let blocking = peer.iter_from(head_position).take_while(|(_, id)| {
            missing.get(id).is_some_and(|record| match record.stage {
                Stage::Listed => is_overdue(record),
                Stage::Requested { time, .. } => context.is_due(time + self.hedge_delay),
                Stage::Fetched { .. } | Stage::Acknowledged => false,
            })
        });
        let mut chunk: Vec<_> = blocking.take(self.chunk_length).collect();
        if chunk.is_empty() && missing.has_buffer_space(peer.index) {
            for (position, id) in peer.iter_from(self.position.max(head_position)) {
                let record = missing.get(id).filter(|record| matches!(record.stage, Stage::Listed));
                if let Some(record) = record {
                    if !is_overdue(record) || chunk.len() == self.chunk_length {
                        break;
                    }
                    chunk.push((position, id));
                }
                self.position = position + 1;
            }
        }
        let (positions, ids): (Vec<u64>, Vec<RecordId>) =
            chunk.into_iter().map(|(position, id)| (position, *id)).unzip();
        for id in &ids {
            missing.set_stage(id, Stage::Requested { server: peer.index, time: context.now });
        }
        self.is_fetching = !ids.is_empty();
        if self.is_fetching {
            context.send_request(
                peer.index,
                &Request::FetchCompactRecords(positions),
                Purpose::Fetch(ids),
            );
        }
        self.is_fetching
    }

    /// Buffers the records of a reply. Returns whether some went back to [`Stage::Listed`].
    pub(super) fn handle_records(
        &mut self,
        context: &mut Context,
        missing: &mut MissingRecords,
        ids: &[RecordId],
        reply: Reply,
    ) -> bool {
        self.is_fetching = false;
        let peer = reply.validator;
        let records = match reply.response {
            Some(Response::CompactRecords(records)) if (1..=ids.len()).contains(&records.len()) => {
                records
            }
            _ => {
                context.record_peer_failure(peer);
                Vec::new()
            }
        };
        let byte_count: usize = records.iter().map(|record| record.0.len()).sum();
        context.statistics.fetched_record_count += records.len() as u64;
        context.statistics.fetched_byte_count += byte_count as u64;
        if let Some(record_bytes) = byte_count.checked_div(records.len()) {
            self.hedge_delay = MIN_HEDGE_DELAY.max(2 * (context.now - reply.send_time));
            let is_truncated = records.len() < ids.len();
            let size = if is_truncated { byte_count * 7 / 8 } else { self.chunk_bytes * 257 / 256 };
            self.chunk_bytes = size.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
            let length = self.chunk_bytes / record_bytes.max(1);
            self.chunk_length = length.clamp(1, MAX_LIST_LENGTH);
        }
        let (mut is_useful, mut has_released) = (false, false);
        let mut records = records.into_iter();
        for id in ids {
            match (records.next(), missing.get_stage(id)) {
                (Some(record), Some(Stage::Listed | Stage::Requested { .. })) => {
                    missing.set_stage(id, Stage::Fetched { server: peer, record, is_sent: false });
                    is_useful = true;
                }
                (None, Some(Stage::Requested { server, .. })) if *server == peer => {
                    missing.set_stage(id, Stage::Listed);
                    has_released = true;
                }
                _ => {}
            }
        }
        if !is_useful {
            self.pause_end_time = context.now + MIN_PAUSE + 2 * (context.now - reply.send_time);
        }
        has_released
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn useful_bytes_excuse_as_many_duplicate_bytes() {
        let mut fetcher = Fetcher::new();
        fetcher.record_useful(10 << 20);
        assert!(!fetcher.record_duplicate(11 << 20, Duration::ZERO));
        assert!(fetcher.record_duplicate(2 << 20, Duration::ZERO));
    }
}
