//! Hands fetched records to the own validator, in pipelined requests.
//!
//! A record is sent once everything before it in some peer's archive is sent or applied. An honest
//! archive is in causal order and the validator applies one connection's requests in order, so
//! nothing is deferred. After a failure, the requests behind it may fail through nobody's fault, so
//! the pipeline drains before it continues or blames another peer.

use std::time::Duration;

use quorumpay_protocol::{RecordId, ValidatorIndex, limits::MAX_LIST_LENGTH, message::Request};

use super::{
    Purpose,
    missing::{MissingRecords, Stage},
    peer_archive::PeerArchive,
};
use crate::context::Context;

/// About 10,000 transfers between genesis accounts, which one job expands to 2.5 MB.
const MAX_REQUEST_BYTES: usize = 256 << 10;
/// Up to 150 ms of work at 2 million transfers/s, which covers the validator's verification and two
/// group commits on a slow disk.
const MAX_REQUESTS_IN_FLIGHT: usize = 32;
/// The pause after a failure. The usual one is `Overloaded`, and then live traffic comes first.
const FAILURE_PAUSE: Duration = Duration::from_millis(20);

/// One record of an `ApplyCompact` request.
pub(crate) struct SentRecord {
    pub(super) id: RecordId,
    pub(super) server: ValidatorIndex,
    pub(super) byte_count: usize,
}

#[derive(Default)]
pub(super) struct Handover {
    request_count: usize,
    /// After a failure, when to continue.
    resume_time: Option<Duration>,
}

impl Handover {
    /// Sends the fetched records at the head of `peer`'s queue, and advances `head_position` past
    /// every record that is sent or applied.
    pub(super) fn poll(
        &mut self,
        context: &mut Context,
        missing: &mut MissingRecords,
        peer: &PeerArchive,
        head_position: &mut u64,
    ) {
        self.resume_time.take_if(|time| self.request_count == 0 && context.is_due(*time));
        // A record that a history search had covered is missing again if another peer lists it.
        if let Some(first) = peer.queue.front()
            && missing.get_stage(&first.id).is_some_and(|stage| !stage.is_handed_over())
        {
            *head_position = first.cursor.record_count;
        }
        loop {
            let has_capacity =
                self.resume_time.is_none() && self.request_count < MAX_REQUESTS_IN_FLIGHT;
            let (mut records, mut sent, mut request_bytes) = (Vec::new(), Vec::new(), 0);
            for (position, id) in peer.iter_from(*head_position) {
                match missing.get_stage(id) {
                    Some(Stage::Listed | Stage::Requested { .. }) => break,
                    Some(Stage::Fetched { server, record, is_sent: false }) => {
                        let byte_count = record.0.len();
                        request_bytes += byte_count;
                        let is_full = sent.len() == MAX_LIST_LENGTH
                            || (request_bytes > MAX_REQUEST_BYTES && !sent.is_empty());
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
            self.request_count += 1;
            let purpose = Purpose::Apply { source: peer.index, records: sent };
            context.send_own_request(&Request::ApplyCompact(records), purpose);
        }
    }

    pub(super) fn finish_request(&mut self) {
        self.request_count -= 1;
    }

    /// Starts draining the pipeline. Returns whether this is the first failure in it.
    pub(super) fn record_failure(&mut self, now: Duration) -> bool {
        self.resume_time.replace(now + FAILURE_PAUSE).is_none()
    }
}
