//! What the relay's components share: the time, the links, the requests in flight and the timer.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use quorumpay_follower::MAX_RESPONSE_DURATION;
use quorumpay_protocol::{
    Network, RecordId, ValidatorIndex, codec,
    compact::CompactRecord,
    message::{Envelope, Request, Response},
};
use quorumpay_sansio::{RequestTable, Timer};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::Statistics;

/// The quorum driver shares the relay's connections, and uses the request ids below this one.
pub(crate) const FIRST_REQUEST_ID: u64 = 1 << 63;

/// The own validator is trusted to answer, so this only has to exceed its longest queueing delay.
const OWN_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait for a peer's response, or for the next bytes of a large one.
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// The link counts as busy for this long after part of a frame has arrived.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the time that `byte_count` bytes take on the slowest supported link, of 2 Mbit/s.
pub(crate) fn estimate_upload_time(byte_count: usize) -> Duration {
    Duration::from_micros(4 * byte_count as u64)
}

/// The parameters of a [`crate::Relay`].
#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub own_validator: ValidatorIndex,
    /// Secret from the peers, and new for each start.
    pub seed: u64,
    /// The relay remembers between one and two times this many of its validator's record ids.
    pub id_window_length: usize,
    /// A checkpoint replaces records that peers still have only if it saves more transfers than this.
    pub min_skipped_transfer_count: u64,
}

impl Options {
    pub fn new(own_validator: ValidatorIndex, seed: u64) -> Self {
        Self {
            own_validator,
            seed,
            // Over nine minutes at 1,600 records/s, in two hash tables of 2^20 buckets: 19 MB.
            id_window_length: 900_000,
            // About a second of catch-up.
            min_skipped_transfer_count: 1_000_000,
        }
    }
}

/// An encoded `Envelope<Request>` for a validator. If it cannot be sent, close the connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutgoingFrame {
    pub validator: ValidatorIndex,
    pub bytes: Bytes,
}

/// The end of a request. Every request has exactly one.
pub(crate) struct RequestResult {
    pub(crate) validator: ValidatorIndex,
    pub(crate) send_time: Duration,
    /// `None` after a timeout or a disconnection.
    pub(crate) response: Option<Response>,
}

struct RequestState<K> {
    kind: K,
    send_time: Duration,
    /// Whether progress on the connection postpones the deadline.
    has_large_response: bool,
}

/// `K` tells the relay which component handles the reply to a request.
pub(crate) struct Context<K> {
    pub(crate) network: Arc<Network>,
    pub(crate) own_validator: ValidatorIndex,
    pub(crate) id_window_length: usize,
    pub(crate) min_skipped_transfer_count: u64,
    pub(crate) random: ChaCha8Rng,
    pub(crate) statistics: Statistics,
    pub(crate) timer: Timer,
    pub(crate) frames: Vec<OutgoingFrame>,
    is_connected: Vec<bool>,
    receive_end_time: Duration,
    next_request_id: u64,
    /// Each component bounds its own requests.
    requests: RequestTable<ValidatorIndex, RequestState<K>>,
}

impl<K> Context<K> {
    pub(crate) fn new(network: Arc<Network>, options: Options) -> Self {
        let validator_count = network.get_committee().get_size();
        let peer_failure_counts = vec![0; validator_count];
        Self {
            is_connected: vec![false; validator_count],
            network,
            own_validator: options.own_validator,
            id_window_length: options.id_window_length,
            min_skipped_transfer_count: options.min_skipped_transfer_count,
            random: ChaCha8Rng::seed_from_u64(options.seed),
            statistics: Statistics { peer_failure_counts, ..Statistics::default() },
            timer: Timer::default(),
            frames: Vec::new(),
            receive_end_time: Duration::ZERO,
            next_request_id: FIRST_REQUEST_ID,
            requests: RequestTable::default(),
        }
    }

    /// Iterates over all validators but the own one.
    pub(crate) fn iter_peers(&self) -> impl Iterator<Item = ValidatorIndex> + use<K> {
        let own_validator = self.own_validator;
        self.network.get_committee().iter_indexes().filter(move |index| *index != own_validator)
    }

    pub(crate) fn record_peer_failure(&mut self, peer: ValidatorIndex) {
        self.statistics.peer_failure_counts[usize::from(peer)] += 1;
    }

    pub(crate) fn is_connected(&self, validator: ValidatorIndex) -> bool {
        self.is_connected[usize::from(validator)]
    }

    pub(crate) fn set_connected(&mut self, validator: ValidatorIndex, is_connected: bool) {
        self.is_connected[usize::from(validator)] = is_connected;
        self.frames.retain(|frame| frame.validator != validator);
        if !is_connected {
            self.requests.expire_peer(validator);
        }
    }

    /// Sends `request`. If `validator` is disconnected, the request fails at the next poll.
    pub(crate) fn send_request(
        &mut self,
        validator: ValidatorIndex,
        request: &Request,
        kind: impl Into<K>,
    ) {
        let (id, now) = (self.next_request_id, self.timer.now);
        self.next_request_id += 1;
        let mut deadline = now;
        if self.is_connected(validator) {
            deadline += if validator == self.own_validator { OWN_TIMEOUT } else { PEER_TIMEOUT };
            let bytes = Bytes::from(codec::encode(&Envelope { id, body: request }));
            // The requests of all relays may share the validator's link.
            if matches!(request, Request::FindMissingEntries(_) | Request::SubmitNetworkEntries(_))
            {
                let total_bytes = bytes.len() * self.is_connected.len();
                deadline += estimate_upload_time(total_bytes).min(MAX_RESPONSE_DURATION);
            }
            self.frames.push(OutgoingFrame { validator, bytes });
        }
        let has_large_response = matches!(
            request,
            Request::ListRecords { .. }
                | Request::FetchRecords(_)
                | Request::FetchCompactRecords(_)
                | Request::FetchChunk { .. }
                | Request::ListNetworkEntries { .. }
                | Request::QuerySlots(_)
                | Request::QuerySlotDetails(_)
                | Request::Report { .. }
                | Request::ReportEntries { .. }
        );
        let state = RequestState { kind: kind.into(), send_time: now, has_large_response };
        self.requests.insert_request(id, validator, deadline, state);
    }

    /// Returns whether a large response from any peer is in transit.
    pub(crate) fn is_receiving(&self) -> bool {
        self.timer.now < self.receive_end_time
    }

    /// Records that part of a response from `validator` has arrived.
    pub(crate) fn postpone_deadlines(&mut self, validator: ValidatorIndex) {
        if validator != self.own_validator {
            self.receive_end_time = self.timer.now + RECEIVE_TIMEOUT;
        }
        let deadline = self.timer.now + PEER_TIMEOUT;
        self.requests.update_deadlines(validator, |request| {
            let limit = request.state.send_time + MAX_RESPONSE_DURATION;
            if request.state.has_large_response {
                request.deadline.max(deadline.min(limit))
            } else {
                request.deadline
            }
        });
    }

    pub(crate) fn send_own_request(&mut self, request: &Request, kind: impl Into<K>) {
        self.send_request(self.own_validator, request, kind);
    }

    /// Sends the own validator the compact `records` that an archive follower has fetched.
    pub(crate) fn send_records(&mut self, records: Vec<(RecordId, Vec<u8>)>, kind: impl Into<K>) {
        let records = records.into_iter().map(|(id, bytes)| (id, CompactRecord(bytes)));
        self.send_own_request(&Request::ApplyCompact(records.collect()), kind);
    }

    /// Matches a response to its request. A late or unsolicited response has none.
    pub(crate) fn finish_request(
        &mut self,
        validator: ValidatorIndex,
        response: Envelope<Response>,
    ) -> Option<(K, RequestResult)> {
        let RequestState { kind, send_time, .. } =
            self.requests.match_response(response.id, validator)?;
        Some((kind, RequestResult { validator, send_time, response: Some(response.body) }))
    }

    /// Fails the requests whose deadline has passed or whose connection is closed.
    pub(crate) fn take_failed_requests(&mut self) -> Vec<(K, RequestResult)> {
        let expired = self.requests.take_expired(self.timer.now).into_iter();
        let replies = expired.map(|request| {
            let RequestState { kind, send_time, .. } = request.state;
            (kind, RequestResult { validator: request.peer, send_time, response: None })
        });
        replies.collect()
    }

    /// Forgets every request, for components that are about to be replaced.
    pub(crate) fn cancel_requests(&mut self) {
        self.requests = RequestTable::default();
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        [self.timer.get_next_timeout(), self.requests.get_next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }
}
