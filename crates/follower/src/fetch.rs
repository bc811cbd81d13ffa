//! Fetches missing records from one source.
//!
//! Each source serves the first records of its own queue that are not requested elsewhere, while its
//! share of the buffer has space. Sources with the same records thus serve consecutive chunks in
//! turn, which spreads the load evenly.

use std::time::Duration;

use quorumpay_protocol::{
    ArchivePosition, RecordId, ValidatorIndex,
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    message::Request,
};
use quorumpay_sansio::Timer;

use crate::{
    config::{FollowerConfig, RecordForm},
    downlink::Downlink,
    listing::Listing,
    missing::{BUFFER_BYTES, MissingRecord, MissingRecords, Stage},
    probe::LinkProbe,
};

/// How long a request may block the head of a queue before that queue's source serves the records. The
/// delay is at least twice that source's last fetch, because a saturated link slows all sources alike.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// The bounds of a chunk's size. A truncated response leaves a gap that blocks all later chunks for
/// a round trip, so the size stays an eighth below that of the source's last truncated response.
/// It grows back slowly, because each gap also makes every source's queue be scanned again.
const MIN_CHUNK_BYTES: usize = TARGET_LIST_BYTES / 8;
const MAX_CHUNK_BYTES: usize = TARGET_LIST_BYTES * 7 / 8;
/// The chunk length before the size of the source's records is known: 256 KB of 400-transfer records.
const INITIAL_CHUNK_LENGTH: usize = 32;
/// The pause after a fetch that yields nothing, plus twice the time that the fetch took.
const MIN_PAUSE: Duration = Duration::from_millis(100);
/// The sustained rate at which a source may serve duplicates: 13 such sources add a third to the
/// records of peak traffic, 5 MB/s in the compact form.
const DUPLICATE_BYTES_PER_SECOND: f64 = (128 << 10) as f64;
/// The burst size at that rate: 1 MiB, or up to four chunks. An honest source serves a duplicate when
/// a gateway delivers the same record during the fetch.
const DUPLICATE_BURST: Duration = Duration::from_secs(8);
/// How long a source is fetched without prefixes after one may have failed: twice the longest suspension.
const UNTRUNCATED_DURATION: Duration = Duration::from_secs(120);

/// Identifies the records of one `Effect::Fetch`. That of a probe has none.
pub struct Chunk {
    pub(crate) source: ValidatorIndex,
    pub(crate) ids: Vec<RecordId>,
    pub(crate) form: RecordForm,
    pub(crate) send_time: Duration,
}

pub(crate) struct Fetcher {
    /// No record below this position of the source's archive is in [`Stage::Listed`].
    pub(crate) position: ArchivePosition,
    /// Whether the source also serves records beyond those that block the head of its queue.
    pub(crate) is_prefetch_enabled: bool,
    /// Whether any source of the follower does.
    pub(crate) has_prefetching_peer: bool,
    pub(crate) probe: LinkProbe,
    preferred_form: RecordForm,
    untruncated_end_time: Duration,
    available_fetch_count: usize,
    hedge_delay: Duration,
    max_hedge_delay: Duration,
    chunk_bytes: usize,
    chunk_length: usize,
    pause_end_time: Duration,
    /// When the token bucket for duplicate bytes is full again.
    pub(crate) duplicate_refill_time: Duration,
    /// Bytes of useful records that exempt as many duplicate bytes from the rate limit. At the end
    /// of a catch-up, gateways can deliver every buffered record first.
    credit_bytes: usize,
}

impl Fetcher {
    pub(crate) fn new(config: &FollowerConfig) -> Self {
        Self {
            position: ArchivePosition::ZERO,
            is_prefetch_enabled: true,
            has_prefetching_peer: true,
            probe: LinkProbe::new(),
            preferred_form: config.record_form,
            untruncated_end_time: Duration::ZERO,
            available_fetch_count: config.max_fetches_per_source,
            hedge_delay: MIN_HEDGE_DELAY,
            max_hedge_delay: config.max_hedge_delay,
            chunk_bytes: MAX_CHUNK_BYTES,
            chunk_length: INITIAL_CHUNK_LENGTH,
            pause_end_time: Duration::ZERO,
            duplicate_refill_time: Duration::ZERO,
            credit_bytes: 0,
        }
    }

    pub(crate) fn get_record_form(&self, now: Duration) -> RecordForm {
        match self.preferred_form {
            RecordForm::Compact if now < self.untruncated_end_time => RecordForm::Untruncated,
            form => form,
        }
    }

    /// An honest source's prefix fails if the sink has a colliding account that the source lacks.
    pub(crate) fn disable_prefixes(&mut self, now: Duration) {
        self.untruncated_end_time = now + UNTRUNCATED_DURATION;
    }

    /// Credits the source for a record that the sink lacked.
    pub(crate) fn record_useful(&mut self, byte_count: usize) {
        self.credit_bytes = (self.credit_bytes + byte_count).min(BUFFER_BYTES);
    }

    /// Charges the source for a duplicate. Returns whether its burst is exhausted.
    pub(crate) fn record_duplicate(&mut self, byte_count: usize, now: Duration) -> bool {
        let charged_bytes = byte_count.saturating_sub(self.credit_bytes);
        self.credit_bytes = self.credit_bytes.saturating_sub(byte_count);
        let cost = Duration::from_secs_f64(charged_bytes as f64 / DUPLICATE_BYTES_PER_SECOND);
        self.duplicate_refill_time = self.duplicate_refill_time.max(now) + cost;
        self.duplicate_refill_time > now + DUPLICATE_BURST
    }

    /// Returns whether the source is within its rate of duplicates, or within one burst of the
    /// `honest_refill_time` of an honest source. Any sender can make honest archives differ in their ids.
    pub(crate) fn poll_duplicate_budget(
        &self,
        timer: &mut Timer,
        honest_refill_time: Duration,
    ) -> bool {
        let budget_time = self.duplicate_refill_time.saturating_sub(DUPLICATE_BURST);
        budget_time <= honest_refill_time || timer.poll_deadline(budget_time)
    }

    /// Returns the next chunk or probe and its request, if one is due. `head_position` is the first of the
    /// source's records that is neither sent nor applied, and `sync_time` is the sink's.
    pub(crate) fn poll_chunk(
        &mut self,
        timer: &mut Timer,
        missing: &mut MissingRecords,
        downlink: &mut Downlink,
        listing: &Listing,
        head_position: ArchivePosition,
        sync_time: Duration,
    ) -> Option<(Chunk, Request)> {
        let source = listing.source;
        if self.available_fetch_count == 0
            || !listing.is_connected
            || !timer.poll_deadline(self.pause_end_time)
        {
            return None;
        }
        let is_overdue = |record: &MissingRecord| record.grace_end_time <= sync_time;
        // A source without prefetching leaves the others time to list a backlog.
        let yields_backlog = !self.is_prefetch_enabled
            && self.has_prefetching_peer
            && listing.get_lag() > INITIAL_CHUNK_LENGTH as u64;
        let mut foreign_request_time = None;
        // Whatever blocks the head is fetched even while this source's share of the buffer is full,
        // because the buffered records wait for the head.
        let blocking = listing.iter_from(head_position).take_while(|(_, id)| {
            missing.get(id).is_some_and(|record| match record.stage {
                Stage::Listed => {
                    is_overdue(record)
                        && (!yields_backlog
                            || timer.poll_deadline(record.grace_end_time + MIN_HEDGE_DELAY))
                }
                Stage::Requested { server, time, ref earlier_servers } => {
                    let servers = earlier_servers.iter().copied().chain([server]);
                    let delay =
                        downlink.get_hedge_delay(timer.now, servers.clone(), self.hedge_delay);
                    // An earlier server whose request has failed may serve the record again.
                    let is_owed = servers.into_iter().any(|server| server == source)
                        && downlink.has_fetch(source);
                    let hedge_time = (self.probe)
                        .get_hedge_time(timer.now, head_position, time + self.hedge_delay)
                        .unwrap_or(time + delay);
                    foreign_request_time = (!is_owed).then_some(time);
                    !is_owed && timer.poll_deadline(hedge_time)
                }
                Stage::Fetched { .. } | Stage::Acknowledged => false,
            })
        });
        let mut chunk: Vec<_> = blocking.take(self.chunk_length).collect();
        let (form, send_time) = (self.get_record_form(timer.now), timer.now);
        if chunk.is_empty()
            && let Some(time) = foreign_request_time
            && let Some(request) = self.probe.poll_request(timer, head_position, time)
        {
            return Some((Chunk { source, form, send_time, ids: Vec::new() }, request));
        }
        if chunk.is_empty()
            && self.is_prefetch_enabled
            && missing.has_buffer_space(source)
            && downlink.has_capacity(timer.now)
        {
            for (position, id) in listing.iter_from(self.position.max(head_position)) {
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
        if chunk.is_empty() {
            return None;
        }
        let (positions, ids): (Vec<ArchivePosition>, Vec<RecordId>) =
            chunk.into_iter().map(|(position, id)| (position, *id)).unzip();
        for id in &ids {
            let earlier_servers = match missing.get_stage(id) {
                Some(Stage::Requested { server, earlier_servers, .. }) => earlier_servers
                    .iter()
                    .chain([server])
                    .copied()
                    .filter(|server| *server != source)
                    .collect(),
                _ => Vec::new(),
            };
            missing.set_stage(
                id,
                Stage::Requested { server: source, time: timer.now, earlier_servers },
            );
        }
        downlink.start_fetch(timer.now, source);
        self.available_fetch_count -= 1;
        Some((Chunk { source, form, send_time, ids }, form.build_request(positions)))
    }

    /// Buffers `records`, which answer a prefix of `chunk`. Returns whether some of the other
    /// records went back to [`Stage::Listed`].
    pub(crate) fn handle_records(
        &mut self,
        now: Duration,
        missing: &mut MissingRecords,
        downlink: &mut Downlink,
        Chunk { source, form, send_time, ids }: Chunk,
        mut records: Vec<Vec<u8>>,
    ) -> bool {
        self.available_fetch_count += 1;
        if (form, self.get_record_form(now)) == (RecordForm::Compact, RecordForm::Untruncated) {
            records.clear();
        }
        let byte_count: usize = records.iter().map(Vec::len).sum();
        if let Some(record_bytes) = byte_count.checked_div(records.len()) {
            self.hedge_delay = MIN_HEDGE_DELAY.max(2 * (now - send_time)).min(self.max_hedge_delay);
            let is_truncated = records.len() < ids.len();
            let size = if is_truncated { byte_count * 7 / 8 } else { self.chunk_bytes * 257 / 256 };
            self.chunk_bytes = size.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
            let length = self.chunk_bytes / record_bytes.max(1);
            self.chunk_length = length.clamp(1, MAX_LIST_LENGTH);
        }
        let (mut is_useful, mut has_released) = (false, false);
        let mut records = records.into_iter();
        for id in &ids {
            match (records.next(), missing.get_stage(id)) {
                (Some(record), Some(Stage::Listed | Stage::Requested { .. })) => {
                    missing
                        .set_stage(id, Stage::Fetched { server: source, record, is_sent: false });
                    is_useful = true;
                }
                (None, Some(Stage::Requested { server, .. })) if *server == source => {
                    missing.set_stage(id, Stage::Listed);
                    has_released = true;
                }
                _ => {}
            }
        }
        downlink.finish_fetch(now, source, send_time, is_useful);
        if !is_useful {
            self.pause_end_time = now + MIN_PAUSE + 2 * (now - send_time);
        }
        has_released
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn useful_bytes_exempt_as_many_duplicate_bytes() {
        let mut fetcher = Fetcher::new(&FollowerConfig::default());
        fetcher.record_useful(10 << 20);
        assert!(!fetcher.record_duplicate(11 << 20, Duration::ZERO));
        assert!(fetcher.record_duplicate(2 << 20, Duration::ZERO));
    }
}
