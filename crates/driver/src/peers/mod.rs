//! All that the driver knows about each validator, and the choice of whom to ask.
//!
//! A gateway cannot tell a Byzantine validator from a lagging validator, or a slow one from a silent one. So latency
//! and refusals only order the choice: every validator is asked when a quorum needs it, and every valid
//! vote counts.

mod status;
mod window;

use std::{ops::RangeInclusive, time::Duration};

use quorumpay_protocol::{Committee, ValidatorIndex, cost::RequestClass, message::Response};
use quorumpay_sansio::{Budget, Timer};
use status::StatusProbe;
use window::Window;
pub use window::{CERTIFICATE_BACKOFF, REQUEST_LIFETIME, ResponseKind};

use crate::{SpareVotes, ValidatorSet, request::EncodedRequest};

/// Validators within this much of the q-th lowest score share the load. It exceeds the spread of
/// equal machines, and is a third of the 25 ms that finality may add to the round trip.
const SCORE_TOLERANCE: Duration = Duration::from_millis(8);
/// The score of a useless response. Refusing 1% of the certified transfers then exceeds the tolerance.
const FAILURE_SCORE: Duration = Duration::from_secs(1);
/// For monitoring, a score is healthy up to four latencies plus this, the longest pause of a busy host.
const HEALTH_MARGIN: Duration = Duration::from_millis(100);
/// An honest validator refuses a few batches in a row while their predecessors are on the way.
const MIN_USELESS_VOTE_COUNT: u32 = 8;
/// The hedge delay is twice the q-th lowest score plus this, which covers a timer and a sync.
const HEDGE_MARGIN: Duration = Duration::from_millis(4);
/// Half of a gateway's timeout, so that the hedged request can still complete.
pub const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A forger's votes are verified one by one until its refusal ratio is below this: after 24 valid votes.
const FORGERY_EXPIRY_RATIO: f32 = 0.001;
/// A request's signature and wake-ups cost a validator as much as this many transfers.
pub const REQUEST_COST_IN_TRANSFERS: usize = 16;
/// Retries of each kind may cost one part in this many of the new work.
pub const WORK_PER_RETRY: usize = 10;
/// Beyond that share: the transfers of a few retries per second, and of one average batch at once.
const RETRY_BUDGET: Budget = Budget::new(250, 512);
/// The lookups that one validator's unconfirmed hints may cause. Only those that it leaves without evidence
/// stay charged, so a Byzantine validator exhausts its own budget, and true hints are looked up at any rate.
const DISPUTE_BUDGET: Budget = Budget::new(100, 512);
/// A validator lags if its votes queue for this much longer than twice the median: a sync and a usual pause.
const LAG_MARGIN: Duration = Duration::from_millis(15);
/// Shorter differences between latencies are noise.
const SLOW_MARGIN: Duration = Duration::from_millis(1);
/// With more prompt validators beyond a quorum, a slow one is unlikely to be needed soon.
const MAX_PROMPT_SPARES: usize = 2;
/// Half of a gateway's timeout.
const MAX_QUERY_LATENCY: Duration = Duration::from_secs(1);
/// The announcement and the view entry that a response may have for each validator.
const RESPONSE_BYTES_PER_VALIDATOR: usize = 96;
/// The bytes by which one validator's responses may exceed the cost of their requests. Only the transfers in slots and
/// certificates do that, and a gateway passes on at most this much of them.
const LONG_RESPONSE_BUDGET: Budget = Budget::new(8 << 20, 16 << 20);

struct Peer {
    /// Indexed by [`RequestClass`].
    windows: [Window; RequestClass::COUNT],
    status: StatusProbe,
    /// A moving average of the share of a batch's certified transfers that its vote did not help.
    refusal_ratio: f32,
    /// Its latest votes, in a row, that have helped no certified transfer.
    useless_vote_count: u32,
    has_forged: bool,
    /// In transfers.
    retry_budget: Budget,
    dispute_budget: Budget,
    /// In bytes.
    long_response_budget: Budget,
    /// The latest cancellation, until its response, which follows those of the cancelled requests.
    cancellation_id: Option<u64>,
}

impl Peer {
    /// Returns the latency, plus a penalty if the response is likely to be useless.
    fn compute_score(&self, now: Duration, class: RequestClass) -> Duration {
        let window = &self.windows[class as usize];
        let failure_ratio = if window.is_failing() { 1.0 } else { self.refusal_ratio };
        let penalty_us = FAILURE_SCORE.as_micros() as f32 * failure_ratio;
        window.estimate_latency(now) + Duration::from_micros(penalty_us as u64)
    }

    fn has_certificate_backlog(&self) -> bool {
        self.windows[RequestClass::Certificate as usize].has_measured_backlog()
    }

    /// The latency of its certificates already shows that a validator with such a backlog is slow.
    fn is_probe_due(&self, now: Duration, class: RequestClass) -> bool {
        self.windows[class as usize].is_probe_due(now)
            && !(class == RequestClass::Vote && self.has_certificate_backlog())
    }

    fn is_available(&self, now: Duration, class: RequestClass) -> bool {
        // A batch must not overtake the certificates that its transfers may depend on.
        let certificates = &self.windows[RequestClass::Certificate as usize];
        self.windows[class as usize].is_available(now)
            && !(class == RequestClass::Vote && certificates.is_full(now))
    }
}

/// The validators to send a request to.
pub struct Selection {
    pub recipients: ValidatorSet,
    /// The recipients that should answer usefully within `hedge_delay`.
    pub expected: ValidatorSet,
    pub hedge_delay: Duration,
}

/// The connected validators, ascending by score.
struct Ranking {
    entries: Vec<(Duration, ValidatorIndex)>,
    /// The q-th lowest score.
    quorum_score: Duration,
}

impl Ranking {
    /// Returns the validators that are as good as the q-th.
    fn get_near(&self) -> ValidatorSet {
        self.get_up_to(self.quorum_score + SCORE_TOLERANCE)
    }

    /// Returns the validators that answer sooner than a second request to others could.
    fn get_useful(&self) -> ValidatorSet {
        self.get_up_to(2 * self.quorum_score + SCORE_TOLERANCE)
    }

    fn get_up_to(&self, max_score: Duration) -> ValidatorSet {
        let entries = self.entries.iter().take_while(|(score, _)| *score <= max_score);
        entries.map(|(_, index)| *index).collect()
    }
}

pub struct Peers {
    peers: Vec<Peer>,
    connected: ValidatorSet,
    /// For each class, the connected validators whose window has room.
    available: [ValidatorSet; RequestClass::COUNT],
    /// For each class, the index at which the next selection starts.
    rotations: [usize; RequestClass::COUNT],
    quorum: usize,
    spare_votes: SpareVotes,
}

/// Connections and windows.
impl Peers {
    pub fn new(committee: &Committee, spare_votes: SpareVotes, seed: u64) -> Self {
        let create_peer = |_| Peer {
            windows: RequestClass::ALL.map(Window::new),
            status: StatusProbe::default(),
            refusal_ratio: 0.0,
            useless_vote_count: 0,
            has_forged: false,
            retry_budget: RETRY_BUDGET,
            dispute_budget: DISPUTE_BUDGET,
            long_response_budget: LONG_RESPONSE_BUDGET,
            cancellation_id: None,
        };
        Self {
            peers: committee.iter_indexes().map(create_peer).collect(),
            connected: ValidatorSet::default(),
            available: Default::default(),
            rotations: [(seed % committee.get_size() as u64) as usize; _],
            quorum: committee.get_quorum(),
            spare_votes,
        }
    }

    pub fn get_connected(&self) -> ValidatorSet {
        self.connected
    }

    pub fn get_available(&self, class: RequestClass) -> ValidatorSet {
        self.available[class as usize]
    }

    /// Like [`Self::get_available`], for a request that may be secondary.
    pub fn find_available(
        &self,
        now: Duration,
        class: RequestClass,
        is_secondary: bool,
    ) -> ValidatorSet {
        let has_room = |index: &ValidatorIndex| {
            self.get_peer(*index).windows[class as usize].has_secondary_room(now)
        };
        let available = self.get_available(class);
        if is_secondary { available.iter().filter(has_room).collect() } else { available }
    }

    /// Returns whether the unanswered queries at `validator` fill its window or are late.
    pub fn has_query_backlog(&self, now: Duration, validator: ValidatorIndex) -> bool {
        let window = &self.get_peer(validator).windows[RequestClass::Query as usize];
        window.is_full(now) || window.estimate_latency(now) > MAX_QUERY_LATENCY
    }

    pub fn record_cancellation(&mut self, validator: ValidatorIndex, request_id: u64) {
        self.get_peer_mut(validator).cancellation_id = Some(request_id);
    }

    pub fn has_open_cancellation(&self, validator: ValidatorIndex) -> bool {
        self.get_peer(validator).cancellation_id.is_some()
    }

    pub fn handle_connected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.connected.insert(validator);
        self.update_availability(now, validator);
    }

    pub fn handle_disconnected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.connected.remove(validator);
        let peer = self.get_peer_mut(validator);
        peer.windows.iter_mut().for_each(Window::handle_disconnected);
        (peer.status, peer.cancellation_id) = (StatusProbe::default(), None);
        self.update_availability(now, validator);
    }

    pub fn record_request(
        &mut self,
        now: Duration,
        validators: ValidatorSet,
        request: &EncodedRequest,
    ) {
        for validator in validators.iter() {
            let window = &mut self.get_peer_mut(validator).windows[request.class as usize];
            window.record_request(now, request);
            self.update_availability(now, validator);
        }
    }

    /// Returns whether a response of `byte_count` bytes to `request_id` may be decoded.
    pub fn admit_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        request_id: u64,
        byte_count: usize,
    ) -> bool {
        let free_bytes = RESPONSE_BYTES_PER_VALIDATOR * self.peers.len();
        let Peer { windows, long_response_budget, .. } = self.get_peer_mut(validator);
        let Some(excess @ 1..) = byte_count.checked_sub(free_bytes) else { return true };
        let cost = windows.iter().find_map(|window| window.find_cost(request_id));
        match excess.saturating_sub(cost.unwrap_or(0)) {
            0 => true,
            excess => long_response_budget.try_withdraw_cost(now, excess),
        }
    }

    /// Returns whether the response has opened or closed a window.
    pub fn record_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        request_id: u64,
        kind: ResponseKind,
    ) -> bool {
        let available = self.available;
        let Peer { windows, status, cancellation_id, .. } = self.get_peer_mut(validator);
        cancellation_id.take_if(|id| *id == request_id);
        let (mut windows, round_trip) = (windows.iter_mut(), status.get_round_trip());
        if windows.any(|window| window.record_response(now, request_id, kind, round_trip)) {
            self.update_availability(now, validator);
        }
        self.available != available
    }

    /// Reopens the windows whose pause has ended or whose requests are lost.
    pub fn poll_windows(&mut self, timer: &mut Timer) {
        for validator in self.connected.iter() {
            for window in &mut self.get_peer_mut(validator).windows {
                window.expire_requests(timer.now);
                timer.poll_deadline(window.get_resume_time());
            }
            self.update_availability(timer.now, validator);
        }
    }

    fn update_availability(&mut self, now: Duration, validator: ValidatorIndex) {
        let (peer, is_connected) =
            (&self.peers[usize::from(validator)], self.connected.contains(validator));
        for (class, available) in RequestClass::ALL.into_iter().zip(&mut self.available) {
            available.remove(validator);
            if is_connected && peer.is_available(now, class) {
                available.insert(validator);
            }
        }
    }

    fn get_peer(&self, validator: ValidatorIndex) -> &Peer {
        &self.peers[usize::from(validator)]
    }

    fn get_peer_mut(&mut self, validator: ValidatorIndex) -> &mut Peer {
        &mut self.peers[usize::from(validator)]
    }
}

/// Statuses.
impl Peers {
    /// Returns the validators whose status is requested now.
    pub fn poll_statuses(&mut self, timer: &mut Timer) -> ValidatorSet {
        let is_due = |validator: &ValidatorIndex| {
            let Peer { windows, status, .. } = &mut self.peers[usize::from(*validator)];
            let votes = &windows[RequestClass::Vote as usize];
            let is_awaited = votes.get_idle_duration(timer.now).is_zero();
            let latency = is_awaited.then(|| votes.estimate_latency(timer.now));
            status.poll_request(timer, latency.unwrap_or_default())
        };
        self.connected.iter().filter(is_due).collect()
    }

    pub fn handle_status(&mut self, now: Duration, validator: ValidatorIndex, response: &Response) {
        let Peer { status, windows, .. } = self.get_peer_mut(validator);
        status.handle_response(now, response);
        let round_trip = status.get_min_round_trip().unwrap_or_default();
        windows.iter_mut().for_each(|window| window.set_min_round_trip(round_trip));
    }

    pub fn get_active(&self, now: Duration) -> ValidatorSet {
        self.connected.iter().filter(|index| self.get_peer(*index).status.is_active(now)).collect()
    }

    /// Returns the round trip to the farthest connected validator, by each one's lowest sample and by its latest.
    pub fn get_round_trip_range(&self) -> RangeInclusive<Duration> {
        let minimums = self
            .connected
            .iter()
            .filter_map(|index| self.get_peer(index).status.get_min_round_trip());
        minimums.max().unwrap_or_default()
            ..=self.get_max_round_trip(self.connected).unwrap_or_default()
    }

    /// Returns the longest round trip to any of `validators` without queueing, if any is measured.
    pub fn get_max_round_trip(&self, validators: ValidatorSet) -> Option<Duration> {
        validators.iter().filter_map(|index| self.get_peer(index).status.get_round_trip()).max()
    }
}

/// The usefulness of votes.
impl Peers {
    /// Records a vote that refused `refused_ratio` of the transfers that its batch certified.
    pub fn record_vote(&mut self, validator: ValidatorIndex, refused_ratio: f32) {
        let peer = self.get_peer_mut(validator);
        peer.refusal_ratio += (refused_ratio - peer.refusal_ratio) / 4.0;
        peer.useless_vote_count =
            if refused_ratio < 1.0 { 0 } else { peer.useless_vote_count.saturating_add(1) };
        peer.has_forged &= peer.refusal_ratio > FORGERY_EXPIRY_RATIO;
    }

    /// Records a message that no honest validator sends.
    pub fn record_forgery(&mut self, validator: ValidatorIndex) {
        let peer = self.get_peer_mut(validator);
        (peer.refusal_ratio, peer.has_forged) = (1.0, true);
        peer.useless_vote_count = peer.useless_vote_count.saturating_add(1);
    }

    pub fn has_forged(&self, validator: ValidatorIndex) -> bool {
        self.get_peer(validator).has_forged
    }

    /// Adds the share of `transfer_count` new transfers to each validator's retry budget.
    pub fn deposit_retries(&mut self, transfer_count: usize) {
        let cost = transfer_count / WORK_PER_RETRY;
        self.peers.iter_mut().for_each(|peer| peer.retry_budget.deposit_cost(cost));
    }

    /// Charges a retry of `cost` transfers to each of `validators` that has a budget, and returns those.
    pub fn withdraw_retries(
        &mut self,
        now: Duration,
        validators: ValidatorSet,
        cost: usize,
    ) -> ValidatorSet {
        let has_budget = |index: &ValidatorIndex| {
            self.get_peer_mut(*index).retry_budget.try_withdraw_cost(now, cost)
        };
        validators.iter().filter(has_budget).collect()
    }

    /// Charges the lookup of a hint to each of `validators` that has a budget, and returns those.
    pub fn withdraw_disputes(&mut self, now: Duration, validators: ValidatorSet) -> ValidatorSet {
        let has_budget = |index: &ValidatorIndex| {
            self.get_peer_mut(*index).dispute_budget.try_withdraw_cost(now, 1)
        };
        validators.iter().filter(has_budget).collect()
    }

    pub fn refund_disputes(&mut self, validators: ValidatorSet) {
        validators.iter().for_each(|index| self.get_peer_mut(index).dispute_budget.deposit_cost(1));
    }
}

/// The choice of validators.
impl Peers {
    /// Selects the best `count` of `candidates`, the spares, and those that are due for a probe. If
    /// fewer than `count` are likely to answer in time, it selects them all.
    pub fn select_validators(
        &mut self,
        now: Duration,
        class: RequestClass,
        candidates: ValidatorSet,
        count: usize,
    ) -> Selection {
        let ranking = self.rank_validators(now, class);
        let (near, useful) = (ranking.get_near(), ranking.get_useful() & candidates);
        let limit = self.add_spares(count);
        // The near validators take turns. Distant ones only fill the remainder, nearest first.
        let (mut expected, rotation) =
            (ValidatorSet::default(), &mut self.rotations[class as usize]);
        for validator in (near & useful).iter_from(*rotation).take(limit) {
            expected.insert(validator);
            *rotation = usize::from(validator) + 1;
        }
        let ranked = ranking.entries.iter().map(|(_, index)| *index);
        let distant = ranked.filter(|index| (useful - near).contains(*index));
        expected = expected | distant.take(limit - expected.len()).collect();

        let is_probe_due = |index: &ValidatorIndex| self.get_peer(*index).is_probe_due(now, class);
        let recipients = match expected.len() < count || self.spare_votes == SpareVotes::All {
            true => candidates,
            false => expected | (candidates - near).iter().filter(is_probe_due).collect(),
        };
        let hedge_delay = (2 * ranking.quorum_score + HEDGE_MARGIN).min(MAX_HEDGE_DELAY);
        Selection { recipients, expected, hedge_delay }
    }

    fn add_spares(&self, count: usize) -> usize {
        match self.spare_votes {
            SpareVotes::All => self.peers.len(),
            SpareVotes::Count(spare_count) => count + usize::from(spare_count),
        }
    }

    /// Returns those of `candidates` that are as good as the best of them. Lagging ones come last.
    pub fn find_best(
        &self,
        now: Duration,
        class: RequestClass,
        candidates: ValidatorSet,
    ) -> ValidatorSet {
        let prompt = candidates - self.find_lagging(now);
        let candidates = if prompt.is_empty() { candidates } else { prompt };
        let get_score = |index| self.get_peer(index).compute_score(now, class);
        let max_score =
            candidates.iter().map(get_score).min().unwrap_or_default() + SCORE_TOLERANCE;
        candidates.iter().filter(|index| get_score(*index) <= 2 * max_score).collect()
    }

    /// Returns the validators whose votes queue much longer than those of most others. Work that others can do
    /// spares them, because their votes may set the rate and the tail. They are at most half of the connected ones.
    pub fn find_lagging(&self, now: Duration) -> ValidatorSet {
        let get_delay = |index| {
            let round_trip = self.get_peer(index).status.get_round_trip().unwrap_or_default();
            self.estimate_vote_latency(now, index).unwrap_or_default().saturating_sub(round_trip)
        };
        let mut delays = Vec::from_iter(self.connected.iter().map(get_delay));
        delays.sort_unstable();
        // The lower median: of four validators, a silent one must not make the slow one the reference.
        let median = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let max_delay = 2 * median + LAG_MARGIN;
        self.connected.iter().filter(|index| get_delay(*index) > max_delay).collect()
    }

    /// Returns the lagging validators, and any others whose votes take 1.5 times the median, if `count` validators
    /// and the spares are faster. Those complete most quorums, long before they lag.
    pub fn find_slowest(&self, now: Duration, count: usize) -> ValidatorSet {
        let get_latency = |index| self.estimate_vote_latency(now, index).unwrap_or_default();
        let mut latencies = Vec::from_iter(self.connected.iter().map(get_latency));
        latencies.sort_unstable();
        let Some(&kept_latency) = latencies.get(self.add_spares(count) - 1) else {
            return self.find_lagging(now);
        };
        let max_latency = kept_latency.max(latencies[latencies.len() / 2] * 3 / 2 + SLOW_MARGIN);
        let slowest = self.connected.iter().filter(|index| get_latency(*index) > max_latency);
        self.find_lagging(now) | slowest.collect()
    }

    /// Returns whether a quorum is possible without the slow validators, with at most [`MAX_PROMPT_SPARES`] spares.
    pub fn may_need_slow_validator(&self, now: Duration) -> bool {
        let has_backlog = |index: &ValidatorIndex| self.get_peer(*index).has_certificate_backlog();
        let slow = self.find_lagging(now) | self.connected.iter().filter(has_backlog).collect();
        let spare_count = (self.connected - slow).len().checked_sub(self.quorum);
        !slow.is_empty() && spare_count.is_some_and(|count| count <= MAX_PROMPT_SPARES)
    }

    /// Returns whether a validator that may be needed soon is falling behind with the records.
    pub fn has_record_backlog(&self, now: Duration) -> bool {
        let is_behind = |index| {
            self.get_peer(index).windows[RequestClass::Certificate as usize].has_backlog(now)
        };
        self.connected.iter().any(is_behind) && self.may_need_slow_validator(now)
    }

    /// Returns the validators that are neither silent nor useless as voters.
    pub fn get_healthy(&self, now: Duration) -> ValidatorSet {
        let is_healthy = |index: &ValidatorIndex| {
            let peer = self.get_peer(*index);
            let votes = &peer.windows[RequestClass::Vote as usize];
            let max_score = 4 * votes.get_average_latency() + HEALTH_MARGIN;
            // Without traffic, an old score says nothing.
            votes.get_idle_duration(now) > FAILURE_SCORE
                || peer.compute_score(now, RequestClass::Vote) <= max_score
        };
        self.connected.iter().filter(is_healthy).collect()
    }

    /// Returns the active validators that give no useful vote: they are silent, reject, or refuse every transfer.
    pub fn get_refusing(&self, now: Duration) -> ValidatorSet {
        let is_refusing = |index: &ValidatorIndex| {
            let peer = self.get_peer(*index);
            let votes = &peer.windows[RequestClass::Vote as usize];
            peer.useless_vote_count >= MIN_USELESS_VOTE_COUNT
                || votes.is_failing()
                || votes.estimate_latency(now) > 4 * votes.get_average_latency() + HEALTH_MARGIN
        };
        (self.get_active(now) - self.get_healthy(now)).iter().filter(is_refusing).collect()
    }

    /// Returns `None` without recent traffic, because an old latency says nothing.
    pub fn estimate_vote_latency(
        &self,
        now: Duration,
        validator: ValidatorIndex,
    ) -> Option<Duration> {
        let votes = &self.get_peer(validator).windows[RequestClass::Vote as usize];
        (votes.get_idle_duration(now) <= FAILURE_SCORE).then(|| votes.estimate_latency(now))
    }

    /// Returns the part of the vote latency that exceeds the connection's lowest round trip.
    pub fn estimate_vote_delay(&self, now: Duration, validator: ValidatorIndex) -> Duration {
        let round_trip = self.get_peer(validator).status.get_min_round_trip().unwrap_or_default();
        self.estimate_vote_latency(now, validator).unwrap_or_default().saturating_sub(round_trip)
    }

    pub fn estimate_latency(
        &self,
        now: Duration,
        class: RequestClass,
        validator: ValidatorIndex,
    ) -> Duration {
        self.get_peer(validator).windows[class as usize].estimate_latency(now)
    }

    /// Returns the round trip to the farthest validator of the best quorum, if any is measured.
    pub fn get_quorum_round_trip(&self, now: Duration, class: RequestClass) -> Option<Duration> {
        let entries = self.rank_validators(now, class).entries.into_iter();
        self.get_max_round_trip(entries.take(self.quorum).map(|(_, index)| index).collect())
    }

    fn rank_validators(&self, now: Duration, class: RequestClass) -> Ranking {
        let mut entries = Vec::with_capacity(self.peers.len());
        let rank = |index| (self.get_peer(index).compute_score(now, class), index);
        entries.extend(self.connected.iter().map(rank));
        entries.sort_unstable();
        let last = entries.get(self.quorum - 1).or(entries.last());
        Ranking { quorum_score: last.map_or(Duration::ZERO, |(score, _)| *score), entries }
    }
}
