//! Status requests to one validator. The response says whether it votes. It does not wait behind
//! batches, so its round trip is the part of the validator's latency that is not queueing.

use std::time::Duration;

use quorumpay_protocol::{
    message::{Rejection, Response},
    recovery::Phase,
};
use quorumpay_sansio::Timer;

use super::window::REQUEST_LIFETIME;

/// For an active validator: 16 requests per second from 40 relays and 40 gateways.
const ACTIVE_INTERVAL: Duration = Duration::from_secs(5);
/// For an inactive one, so that readiness returns soon.
const INACTIVE_INTERVAL: Duration = Duration::from_secs(1);
/// For one whose votes are delayed or whose round trip has risen, so that a longer route, and the end of one,
/// is known within a second.
const DELAYED_INTERVAL: Duration = Duration::from_millis(250);
/// Votes are delayed when they take this much longer than the round trip. A shorter delay is well
/// within a gateway's queueing allowance, whatever its cause.
const MIN_VOTE_DELAY: Duration = Duration::from_millis(50);
/// Two intervals and a round trip, so that one shed request does not make a validator inactive.
const STATUS_LIFETIME: Duration = Duration::from_secs(11);

#[derive(Default)]
pub struct StatusProbe {
    /// The time of the last request on this connection.
    request_time: Option<Duration>,
    is_outstanding: bool,
    active_until: Duration,
    round_trip: Option<Duration>,
    min_round_trip: Option<Duration>,
    /// The request time and the round trip of the last response.
    last_sample: Option<(Duration, Duration)>,
}

impl StatusProbe {
    pub fn is_active(&self, now: Duration) -> bool {
        now < self.active_until
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub fn get_min_round_trip(&self) -> Option<Duration> {
        self.min_round_trip
    }

    /// Returns whether to send a request now. `vote_latency` is zero if no vote is awaited.
    pub fn poll_request(&mut self, timer: &mut Timer, vote_latency: Duration) -> bool {
        let round_trip = self.round_trip.unwrap_or_default();
        let has_risen = self.min_round_trip.is_some_and(|min| round_trip > min + MIN_VOTE_DELAY);
        let interval = if self.is_outstanding {
            REQUEST_LIFETIME
        } else if vote_latency > round_trip + MIN_VOTE_DELAY
            || (has_risen && !vote_latency.is_zero())
        {
            DELAYED_INTERVAL
        } else if self.is_active(timer.now) {
            ACTIVE_INTERVAL
        } else {
            INACTIVE_INTERVAL
        };
        let is_due = self.request_time.is_none_or(|time| timer.poll_deadline(time + interval));
        if is_due {
            (self.request_time, self.is_outstanding) = (Some(timer.now), true);
            timer.arm_timeout(timer.now + REQUEST_LIFETIME);
        }
        is_due
    }

    pub fn handle_response(&mut self, now: Duration, response: &Response) {
        let Some(request_time) = self.request_time.filter(|_| self.is_outstanding) else { return };
        // One request may have waited behind a batch on the link, so a rise takes two in a row.
        let sample = now.saturating_sub(request_time);
        let previous = self.last_sample.replace((request_time, sample));
        let previous = previous.filter(|(time, _)| request_time < *time + 2 * DELAYED_INTERVAL);
        self.round_trip = Some(previous.map_or(sample, |(_, previous)| previous.min(sample)));
        self.min_round_trip = Some(self.min_round_trip.map_or(sample, |min| min.min(sample)));
        self.is_outstanding = false;
        let is_active = match response {
            Response::Status(status) => status.phase == Phase::Active && !status.is_disk_full,
            Response::Rejected(Rejection::Overloaded) => return,
            _ => false,
        };
        self.active_until = if is_active { now + STATUS_LIFETIME } else { Duration::ZERO };
    }
}
