//! Sends fetched records to the sink, in pipelined batches.
//!
//! A record is sent once everything before it in some source's archive is sent or applied. An honest
//! archive is in causal order and the sink applies batches in order, so nothing is deferred. After a
//! failure, the batches behind it may fail as a consequence, so the pipeline drains before it
//! continues or attributes a failure to another source.

use std::time::Duration;

use quorumpay_protocol::{ArchivePosition, RecordId, ValidatorIndex, limits::MAX_LIST_LENGTH};
use quorumpay_sansio::Timer;

use crate::{
    listing::Listing,
    missing::{MissingRecords, Stage},
};

/// Up to 10,000 compact transfers, which a validator expands to 2.5 MB.
const MAX_BATCH_BYTES: usize = 256 << 10;
/// Up to 150 ms of work at 2 million transfers/s, which covers a validator's verification and two
/// group commits on a slow disk.
const MAX_BATCHES_IN_FLIGHT: usize = 32;
/// The pause after a failure. The usual one is `Overloaded`, and then live traffic has priority.
const FAILURE_PAUSE: Duration = Duration::from_millis(20);

/// Identifies the records of one `Effect::Apply`.
pub struct ApplyBatch {
    /// The source in whose order the records were sent.
    pub(crate) source: ValidatorIndex,
    pub(crate) records: Vec<SentRecord>,
}

pub(crate) struct SentRecord {
    pub(crate) id: RecordId,
    pub(crate) server: ValidatorIndex,
    pub(crate) byte_count: usize,
}

#[derive(Default)]
pub(crate) struct ApplyPipeline {
    batch_count: usize,
    /// After a failure, when to continue.
    resume_time: Option<Duration>,
}

impl ApplyPipeline {
    /// Sends the fetched records at the head of `listing`'s queue, and advances `head_position` past
    /// every record that is sent or applied.
    pub(crate) fn poll(
        &mut self,
        timer: &mut Timer,
        missing: &mut MissingRecords,
        listing: &Listing,
        head_position: &mut ArchivePosition,
        mut send_batch: impl FnMut(Vec<(RecordId, Vec<u8>)>, ApplyBatch),
    ) {
        if self.batch_count == 0 && self.resume_time.is_some_and(|time| timer.poll_deadline(time)) {
            self.resume_time = None;
        }
        // A record that was marked as stored can be missing again if another source lists it.
        if let Some(first) = listing.queue.front()
            && missing.get_stage(&first.id).is_some_and(|stage| !stage.is_sent_or_applied())
        {
            *head_position = first.cursor.position;
        }
        loop {
            let has_capacity =
                self.resume_time.is_none() && self.batch_count < MAX_BATCHES_IN_FLIGHT;
            let (mut records, mut sent, mut batch_bytes) = (Vec::new(), Vec::new(), 0);
            for (position, id) in listing.iter_from(*head_position) {
                match missing.get_stage(id) {
                    Some(Stage::Listed | Stage::Requested { .. }) => break,
                    Some(Stage::Fetched { server, record, is_sent: false }) => {
                        let byte_count = record.len();
                        batch_bytes += byte_count;
                        let is_full = sent.len() == MAX_LIST_LENGTH
                            || (batch_bytes > MAX_BATCH_BYTES && !sent.is_empty());
                        if is_full || !has_capacity {
                            break;
                        }
                        records.push((*id, record.clone()));
                        sent.push(SentRecord { id: *id, server: *server, byte_count });
                        missing.set_sent(id, true);
                    }
                    Some(Stage::Fetched { .. } | Stage::Acknowledged) | None => {}
                }
                *head_position = position + 1;
            }
            if sent.is_empty() {
                return;
            }
            self.batch_count += 1;
            send_batch(records, ApplyBatch { source: listing.source, records: sent });
        }
    }

    pub(crate) fn finish_batch(&mut self) {
        self.batch_count -= 1;
    }

    /// Starts draining the pipeline. Returns whether this is the first failure in it.
    pub(crate) fn record_failure(&mut self, now: Duration) -> bool {
        self.resume_time.replace(now + FAILURE_PAUSE).is_none()
    }
}
