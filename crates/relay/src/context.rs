//! What the relay's components share: the time, the links, the requests in flight and the timer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use quorumpay_protocol::{
    Network, ValidatorIndex, codec,
    message::{Envelope, Request, Response},
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{Statistics, abandoned, catch_up, recovery};

/// The quorum driver shares the relay's connections, and uses the request ids below this one.
pub(crate) const FIRST_REQUEST_ID: u64 = 1 << 63;

/// The own validator is trusted to answer, so this only has to exceed its longest queueing delay.
const OWN_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer's largest response, 6 MiB, takes this long at 2 MiB/s.
const PEER_TIMEOUT: Duration = Duration::from_secs(3);

/// The parameters of a [`crate::Relay`].
#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub own_validator: ValidatorIndex,
    /// Secret from the peers, and new for each start.
    pub seed: u64,
    /// The relay remembers between one and two times this many of its validator's record ids.
    pub id_window_length: usize,
}

impl Options {
    pub fn new(own_validator: ValidatorIndex, seed: u64) -> Self {
        // Over nine minutes at 1,600 records/s, in two hash tables of 2^20 buckets: 19 MB.
        Self { own_validator, seed, id_window_length: 900_000 }
    }
}

/// An encoded `Envelope<Request>` for a validator. If it cannot be sent, close the connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub validator: ValidatorIndex,
    pub bytes: Bytes,
}

/// The component that sent a request, and what that component needs to handle the reply.
pub(crate) enum Purpose {
    Recovery(recovery::Purpose),
    CatchUp(catch_up::Purpose),
    Abandoned(abandoned::Purpose),
}

/// The end of a request. Every request has exactly one.
pub(crate) struct Reply {
    pub(crate) validator: ValidatorIndex,
    pub(crate) send_time: Duration,
    /// `None` after a timeout or a disconnection.
    pub(crate) response: Option<Response>,
}

struct PendingRequest {
    validator: ValidatorIndex,
    send_time: Duration,
    deadline: Duration,
    purpose: Purpose,
}

impl PendingRequest {
    fn finish(self, response: Option<Response>) -> (Purpose, Reply) {
        (self.purpose, Reply { validator: self.validator, send_time: self.send_time, response })
    }
}

pub(crate) struct Context {
    pub(crate) network: Arc<Network>,
    pub(crate) own_validator: ValidatorIndex,
    pub(crate) id_window_length: usize,
    pub(crate) random: ChaCha8Rng,
    pub(crate) statistics: Statistics,
    pub(crate) now: Duration,
    pub(crate) frames: Vec<Frame>,
    pub(crate) next_timeout: Option<Duration>,
    is_connected: Vec<bool>,
    next_request_id: u64,
    /// Each component bounds its own requests.
    pending: BTreeMap<u64, PendingRequest>,
}

impl Context {
    pub(crate) fn new(network: Arc<Network>, options: Options) -> Self {
        let validator_count = network.get_committee().get_size();
        let peer_failure_counts = vec![0; validator_count];
        Self {
            is_connected: vec![false; validator_count],
            network,
            own_validator: options.own_validator,
            id_window_length: options.id_window_length,
            random: ChaCha8Rng::seed_from_u64(options.seed),
            statistics: Statistics { peer_failure_counts, ..Statistics::default() },
            now: Duration::ZERO,
            frames: Vec::new(),
            next_timeout: None,
            next_request_id: FIRST_REQUEST_ID,
            pending: BTreeMap::new(),
        }
    }

    /// Returns whether `time` has come. If it has not, the relay is polled again at `time`.
    pub(crate) fn is_due(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.wake_at(time);
        }
        time <= self.now
    }

    /// Has the relay polled again at `time` at the latest. Each poll starts without a timeout.
    pub(crate) fn wake_at(&mut self, time: Duration) {
        self.next_timeout = Some(self.next_timeout.map_or(time, |timeout| timeout.min(time)));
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
    }

    /// Sends `request`. If `validator` is disconnected, the request fails at the next poll.
    pub(crate) fn send_request(
        &mut self,
        validator: ValidatorIndex,
        request: &Request,
        purpose: impl Into<Purpose>,
    ) {
        let id = self.next_request_id;
        self.next_request_id += 1;
        let mut deadline = self.now;
        if self.is_connected(validator) {
            deadline += if validator == self.own_validator { OWN_TIMEOUT } else { PEER_TIMEOUT };
            let bytes = codec::encode(&Envelope { id, body: request }).into();
            self.frames.push(Frame { validator, bytes });
        }
        let (send_time, purpose) = (self.now, purpose.into());
        self.pending.insert(id, PendingRequest { validator, send_time, deadline, purpose });
    }

    pub(crate) fn send_own_request(&mut self, request: &Request, purpose: impl Into<Purpose>) {
        self.send_request(self.own_validator, request, purpose);
    }

    /// Matches a response to its request. A late or unsolicited response has none.
    pub(crate) fn finish_request(
        &mut self,
        validator: ValidatorIndex,
        response: Envelope<Response>,
    ) -> Option<(Purpose, Reply)> {
        self.pending.get(&response.id).filter(|request| request.validator == validator)?;
        Some(self.pending.remove(&response.id)?.finish(Some(response.body)))
    }

    /// Fails the requests whose deadline has passed or whose connection is closed.
    pub(crate) fn take_failed_requests(&mut self) -> Vec<(Purpose, Reply)> {
        let failed = self.pending.extract_if(.., |_, request| {
            request.deadline <= self.now || !self.is_connected[usize::from(request.validator)]
        });
        failed.map(|(_, request)| request.finish(None)).collect()
    }

    /// Forgets every request, for components that are about to be replaced.
    pub(crate) fn cancel_requests(&mut self) {
        self.pending.clear();
    }

    pub(crate) fn get_next_deadline(&self) -> Option<Duration> {
        self.pending.values().map(|request| request.deadline).min()
    }
}

impl From<recovery::Purpose> for Purpose {
    fn from(purpose: recovery::Purpose) -> Self {
        Self::Recovery(purpose)
    }
}

impl From<catch_up::Purpose> for Purpose {
    fn from(purpose: catch_up::Purpose) -> Self {
        Self::CatchUp(purpose)
    }
}

impl From<abandoned::Purpose> for Purpose {
    fn from(purpose: abandoned::Purpose) -> Self {
        Self::Abandoned(purpose)
    }
}
