//! The unanswered requests of one class at one validator.
//!
//! The window is the cost that the validator serves in a round trip and the queueing allowance. Requests
//! beyond it wait in the driver, and are never sent if they are decided first. So a slow validator that is
//! not needed skips work, one that is needed sets the rate, and neither has to reject anything.

use std::{collections::VecDeque, time::Duration};

use quorumpay_protocol::{
    cost::RequestClass,
    message::{ApplyResult, Rejection, Response},
};
use quorumpay_sansio::Backoff;

use crate::{
    rate_window::{QUEUEING_ALLOWANCE, RateWindow},
    request::EncodedRequest,
};

/// For a validator that has not been asked recently: one batch at the peak, or 15 of the smallest.
const MIN_BATCH_WINDOW: usize = 32 << 10;
/// Lookups come in bursts, such as 120 from one batch after a gateway has failed.
const MIN_QUERY_WINDOW: usize = 256 << 10;
/// Clients' certificates and expiry requests have up to this much each, beside the window of payments. One of the
/// largest transfers fills it.
const SECONDARY_WINDOW: usize = 384 << 10;
/// The part of that for expiry requests that needs no measured rate: a few short batches. A revocation costs a
/// validator several times as much per byte as a payment.
const MIN_EXPIRY_WINDOW: usize = 8 << 10;
/// The pause after a rejection: from one batching delay, to the rate of probes.
const REJECTION_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(5), Duration::from_millis(100));
/// The same for records, each of which costs a validator that is catching up q signature checks.
pub const CERTIFICATE_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(20), Duration::from_millis(500));
/// A request that is unanswered for this long counts as lost. A silent connection closes sooner.
pub const REQUEST_LIFETIME: Duration = Duration::from_secs(10);
/// So does one that a request sent this much later has overtaken.
const MAX_REORDERING: Duration = Duration::from_secs(4);
/// A validator has a backlog if its latency exceeds its round trip by this much, the longest usual pause.
const BACKLOG_DELAY: Duration = Duration::from_millis(100);
/// A validator is slow if its average latency exceeds its round trip by this much: two batching delays.
const SLOW_DELAY: Duration = Duration::from_millis(10);
/// On a shorter route, a window grows tenfold within 120 ms anyway. A slow start would only let a flood of refused
/// preflights go deeper before it is restricted.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(20);
/// Two queueing allowances, so that the next obsolete vote of a full queue comes in time to renew it.
const BYPASS_DURATION: Duration = QUEUEING_ALLOWANCE.saturating_mul(2);
/// A validator that is left out gets one request in this interval: a tenth of the batches at most.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Assumed until the first response: a round trip and a sync within one region.
const INITIAL_LATENCY: Duration = Duration::from_millis(10);
/// An older latency is replaced by the next sample, so that one probe restores a validator.
const LATENCY_LIFETIME: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ResponseKind {
    Useful,
    /// A vote on a batch that is already decided.
    Obsolete,
    /// A rejection that is about one request. It neither pauses the others nor shows that any is served.
    Unserved,
    Rejected,
}

impl ResponseKind {
    pub fn classify_response(response: &Response, is_obsolete: bool) -> Self {
        match response {
            Response::Rejected(
                Rejection::UnknownBatch
                | Rejection::Unreadable
                | Rejection::UnresolvedPrefix
                | Rejection::InvalidProof(_),
            ) => Self::Unserved,
            Response::Rejected(_) => Self::Rejected,
            Response::Applied(results) if *results == [ApplyResult::Declined] => Self::Rejected,
            _ if is_obsolete => Self::Obsolete,
            _ => Self::Useful,
        }
    }
}

struct OpenRequest {
    id: u64,
    cost: usize,
    is_secondary: bool,
    send_time: Duration,
}

pub struct Window {
    class: RequestClass,
    /// Oldest first.
    requests: VecDeque<OpenRequest>,
    /// Indexed by whether the requests are secondary.
    open_costs: [usize; 2],
    /// The window above its minimum.
    earned_window: RateWindow,
    /// The same for secondary requests.
    secondary_earned_window: RateWindow,
    /// A moving average, and the time of its last sample.
    latency: Option<(Duration, Duration)>,
    last_request_time: Duration,
    /// Pauses and disconnections since the last served request. Until the next, one request is sent at
    /// a time.
    failure_count: u32,
    resume_time: Duration,
    /// Set by a response that had waited in a queue, and was no longer needed. Until this time, a validator
    /// with a backlog gets one request at a time, so that it has none when it is needed again.
    bypassed_until: Duration,
    backlog_latency: Duration,
    /// Multiplies the minimum for reads, so that a step in load starts at the same rate on every long route.
    route_factor: usize,
}

impl Window {
    pub fn new(class: RequestClass) -> Self {
        Self {
            class,
            requests: VecDeque::new(),
            open_costs: [0; 2],
            earned_window: RateWindow::default(),
            secondary_earned_window: RateWindow::default(),
            latency: None,
            last_request_time: Duration::ZERO,
            failure_count: 0,
            resume_time: Duration::ZERO,
            bypassed_until: Duration::ZERO,
            backlog_latency: BACKLOG_DELAY,
            route_factor: 1,
        }
    }

    pub fn set_min_round_trip(&mut self, round_trip: Duration) {
        self.route_factor = (round_trip.div_duration_f64(LONG_ROUND_TRIP) as usize).max(1);
    }

    pub fn is_full(&self, now: Duration) -> bool {
        let max_window = self.class.get_gateway_window();
        let min_window = match self.class {
            // A certificate is not work that a validator can skip, so it gets as many as it admits.
            RequestClass::Certificate => max_window,
            RequestClass::Vote => MIN_BATCH_WINDOW,
            RequestClass::Read | RequestClass::Preflight => MIN_BATCH_WINDOW * self.route_factor,
            RequestClass::Query => MIN_QUERY_WINDOW,
        };
        let [open_cost, secondary_cost] = self.open_costs;
        open_cost + secondary_cost >= max_window
            || (open_cost >= min_window
                && open_cost >= min_window + self.earned_window.get_size(now))
    }

    /// Returns whether a secondary request may be sent while the window is available.
    pub fn has_secondary_room(&self, now: Duration) -> bool {
        let window = match self.class {
            RequestClass::Vote => MIN_EXPIRY_WINDOW + self.secondary_earned_window.get_size(now),
            _ => SECONDARY_WINDOW,
        };
        self.open_costs[1] < window.min(SECONDARY_WINDOW)
    }

    pub fn is_available(&self, now: Duration) -> bool {
        let may_follow = !self.is_failing() || self.requests.is_empty() || self.is_probe_due(now);
        let has_backlog = now < self.bypassed_until
            && !self.requests.is_empty()
            && self.estimate_latency(now) > self.backlog_latency;
        now >= self.resume_time && may_follow && !has_backlog && !self.is_full(now)
    }

    /// Only responses count, because an old request may be lost.
    pub fn has_measured_backlog(&self) -> bool {
        !self.requests.is_empty() && self.get_average_latency() > self.backlog_latency
    }

    /// Unlike [`Self::has_measured_backlog`], it includes the stall of a slow validator, until its requests may be
    /// lost. One whose responses were prompt may be silent, or soon catches up.
    pub fn has_backlog(&self, now: Duration) -> bool {
        let slow_latency = self.backlog_latency - BACKLOG_DELAY + SLOW_DELAY;
        !self.requests.is_empty()
            && !self.is_failing()
            && self.get_average_latency() > slow_latency
            && (self.backlog_latency..MAX_REORDERING).contains(&self.estimate_latency(now))
    }

    pub fn is_probe_due(&self, now: Duration) -> bool {
        let interval = if self.requests.is_empty() { PROBE_INTERVAL } else { MAX_REORDERING };
        now >= self.last_request_time + interval
    }

    pub fn is_failing(&self) -> bool {
        self.failure_count > 0
    }

    pub fn get_resume_time(&self) -> Duration {
        self.resume_time
    }

    /// Returns the time since the last request, or zero while any is unanswered.
    pub fn get_idle_duration(&self, now: Duration) -> Duration {
        match self.requests.is_empty() {
            true => now.saturating_sub(self.last_request_time),
            false => Duration::ZERO,
        }
    }

    pub fn get_average_latency(&self) -> Duration {
        self.latency.map_or(INITIAL_LATENCY, |(latency, _)| latency)
    }

    /// A validator that stops answering looks slow at once, before any response says so.
    pub fn estimate_latency(&self, now: Duration) -> Duration {
        let (average, oldest) = (self.get_average_latency(), self.requests.front());
        oldest.map_or(average, |request| now.saturating_sub(request.send_time).max(average))
    }

    pub fn record_request(&mut self, now: Duration, request: &EncodedRequest) {
        let EncodedRequest { id, cost, is_secondary, .. } = *request;
        self.requests.push_back(OpenRequest { id, cost, is_secondary, send_time: now });
        self.open_costs[usize::from(is_secondary)] += cost;
        self.last_request_time = now;
        let has_slow_start = match self.class {
            RequestClass::Vote => true,
            RequestClass::Read | RequestClass::Preflight => {
                self.backlog_latency >= LONG_ROUND_TRIP + BACKLOG_DELAY
            }
            RequestClass::Certificate | RequestClass::Query => false,
        };
        if has_slow_start && self.is_full(now) {
            self.earned_window.record_limit(now);
        }
    }

    /// Returns the cost of the unanswered request with `id`.
    pub fn find_cost(&self, id: u64) -> Option<usize> {
        self.requests.iter().find(|request| request.id == id).map(|request| request.cost)
    }

    /// Returns false if `id` is not an unanswered request of this window.
    pub fn record_response(
        &mut self,
        now: Duration,
        id: u64,
        kind: ResponseKind,
        round_trip: Option<Duration>,
    ) -> bool {
        let position = self.requests.iter().position(|request| request.id == id);
        let Some(request) = position.and_then(|position| self.requests.remove(position)) else {
            return false;
        };
        self.open_costs[usize::from(request.is_secondary)] -= request.cost;
        self.remove_requests_until(request.send_time.checked_sub(MAX_REORDERING));
        if matches!(kind, ResponseKind::Useful | ResponseKind::Obsolete) {
            let latency = now.saturating_sub(request.send_time);
            let round_trip = round_trip.unwrap_or(latency);
            self.backlog_latency = round_trip + BACKLOG_DELAY;
            if kind == ResponseKind::Obsolete && latency > self.backlog_latency {
                self.bypassed_until = now + BYPASS_DURATION;
            }
            let window = match request.is_secondary {
                true => &mut self.secondary_earned_window,
                false => &mut self.earned_window,
            };
            window.record_completion(now, request.cost, latency, round_trip);
            self.failure_count = 0;
            self.record_latency(now, latency);
        } else if kind == ResponseKind::Rejected && now >= self.resume_time {
            let is_certificate = self.class == RequestClass::Certificate;
            let backoff = if is_certificate { CERTIFICATE_BACKOFF } else { REJECTION_BACKOFF };
            self.resume_time = now + backoff.get_delay(self.failure_count);
            self.failure_count = self.failure_count.saturating_add(1);
        }
        true
    }

    pub fn expire_requests(&mut self, now: Duration) {
        if self.remove_requests_until(now.checked_sub(REQUEST_LIFETIME)) {
            self.failure_count = self.failure_count.max(1);
        }
    }

    pub fn handle_disconnected(&mut self) {
        self.requests.clear();
        (self.open_costs, self.failure_count) = ([0; 2], self.failure_count.max(1));
    }

    /// Removes the requests that were sent at `time` or earlier, and returns whether there were any.
    fn remove_requests_until(&mut self, time: Option<Duration>) -> bool {
        let request_count = self.requests.len();
        while let Some(request) = self.requests.pop_front_if(|each| Some(each.send_time) <= time) {
            self.open_costs[usize::from(request.is_secondary)] -= request.cost;
        }
        self.requests.len() < request_count
    }

    fn record_latency(&mut self, now: Duration, sample: Duration) {
        let average = match self.latency {
            Some((average, time)) if now < time + LATENCY_LIFETIME => (3 * average + sample) / 4,
            _ => sample,
        };
        self.latency = Some((average, now));
    }
}
