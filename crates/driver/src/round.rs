//! One request that needs replies from a quorum.
//!
//! A round starts with the selected validators, and **widens** to all connected ones as soon as a
//! quorum is in doubt or the hedge delay passes. A widened round resends the same request after a
//! rejection or a reconnection, because replies add up only within one request.

use std::time::Duration;

use quorumpay_protocol::ValidatorIndex;
use quorumpay_sansio::Backoff;

use crate::{
    ValidatorSet,
    health::Health,
    outbox::{EncodedRequest, Outbox},
};

/// The delay before a rejected request is resent.
const RESEND_BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(200));

/// A round lasts at least this long, so that a retry near its deadline does not end the round for
/// the other items of its batch.
const MIN_DURATION: Duration = Duration::from_millis(500);

/// The validators that a round starts with.
#[derive(Clone, Copy)]
pub enum Scope {
    Selected,
    /// Everyone. Slow validators get `extra_wait` beyond the hedge delay.
    All {
        extra_wait: Duration,
    },
}

pub struct Round {
    request: EncodedRequest,
    selected: ValidatorSet,
    outstanding: ValidatorSet,
    answered: ValidatorSet,
    /// Not asked again before `resend_time`.
    rejected: ValidatorSet,
    resend_time: Option<Duration>,
    resend_count: u32,
    is_broadcast: bool,
    wait_duration: Duration,
    /// The hedge time, then the end of the wait after widening, then `None`.
    wait_end: Option<Duration>,
    deadline: Duration,
}

impl Round {
    pub fn start<T>(
        now: Duration,
        request: EncodedRequest,
        scope: Scope,
        deadline: Duration,
        health: &mut Health,
        outbox: &mut Outbox<T>,
    ) -> Self {
        let selection = health.select_validators(now);
        let (is_broadcast, extra_wait) = match scope {
            Scope::Selected => (selection.selected.len() < health.get_quorum(), Duration::ZERO),
            Scope::All { extra_wait } => (true, extra_wait),
        };
        let wait_duration = selection.hedge_delay + extra_wait;
        let mut round = Self {
            request,
            selected: selection.selected,
            outstanding: ValidatorSet::default(),
            answered: ValidatorSet::default(),
            rejected: ValidatorSet::default(),
            resend_time: None,
            resend_count: 0,
            is_broadcast,
            wait_duration,
            wait_end: Some(now + wait_duration),
            deadline: deadline.max(now + MIN_DURATION),
        };
        let thrifty = selection.selected | selection.probed;
        let validators = if is_broadcast { health.get_connected() } else { thrifty };
        round.send_request(now, validators, health, outbox);
        round
    }

    pub fn get_id(&self) -> u64 {
        self.request.id
    }

    pub fn is_broadcast(&self) -> bool {
        self.is_broadcast
    }

    /// Returns the validators whose replies count. A probed validator's reply counts only after
    /// widening, so that a known liar cannot split a batch into several certificates.
    pub fn get_counted(&self) -> ValidatorSet {
        if self.is_broadcast { self.answered } else { self.answered & self.selected }
    }

    /// Returns the validators that have received the request and not rejected it.
    pub fn get_recipients(&self) -> ValidatorSet {
        self.outstanding | self.answered
    }

    /// Returns how many selected validators have yet to reply.
    pub fn get_expected_count(&self) -> usize {
        (self.outstanding & self.selected).len()
    }

    pub fn is_expired(&self, now: Duration) -> bool {
        now >= self.deadline
    }

    /// Returns whether the current wait, before or after widening, is over.
    pub fn has_waited(&self, now: Duration) -> bool {
        self.wait_end.is_none_or(|time| time <= now)
    }

    /// Returns whether the wait after widening is over.
    pub fn is_overdue(&self) -> bool {
        self.wait_end.is_none()
    }

    /// Returns whether everyone was asked and no further reply is worth waiting for.
    pub fn is_exhausted(&self) -> bool {
        self.is_overdue() || (self.is_broadcast && (self.outstanding | self.rejected).is_empty())
    }

    /// Records a response, and returns whether it is a solicited, served one.
    pub fn record_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        is_served: bool,
    ) -> bool {
        if !self.outstanding.remove(validator) {
            return false;
        }
        self.answered.insert(validator);
        if !is_served {
            self.discard_response(now, validator);
        }
        is_served
    }

    /// Forgets the reply of `validator`, so that it is asked again after a delay.
    pub fn discard_response(&mut self, now: Duration, validator: ValidatorIndex) {
        self.answered.remove(validator);
        self.rejected.insert(validator);
        self.resend_time.get_or_insert(now + RESEND_BACKOFF.get_delay(self.resend_count));
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.outstanding.remove(validator);
    }

    /// Handles the timers and sends what is due. `usable_count` is the number of replies that
    /// support the caller's worst unresolved item.
    pub fn poll_timers<T>(
        &mut self,
        now: Duration,
        usable_count: usize,
        health: &mut Health,
        outbox: &mut Outbox<T>,
    ) {
        let has_waited = self.wait_end.take_if(|time| *time <= now).is_some();
        let is_quorum_unreachable = usable_count + self.get_expected_count() < health.get_quorum();
        if !self.is_broadcast && (has_waited || is_quorum_unreachable) {
            self.is_broadcast = true;
            self.wait_end = Some(now + self.wait_duration);
        }
        if self.resend_time.take_if(|time| *time <= now).is_some() {
            self.resend_count += 1;
            if is_quorum_unreachable || self.is_overdue() {
                self.rejected = ValidatorSet::default();
            } else {
                // The expected replies suffice, and a validator that is catching up rejects again.
                self.resend_time = Some(now + RESEND_BACKOFF.get_delay(self.resend_count));
            }
        }
        if self.is_broadcast {
            let validators = health.get_connected() - self.get_recipients() - self.rejected;
            self.send_request(now, validators, health, outbox);
        }
    }

    pub fn get_next_timeout(&self) -> Duration {
        self.wait_end.into_iter().chain(self.resend_time).fold(self.deadline, Duration::min)
    }

    fn send_request<T>(
        &mut self,
        now: Duration,
        validators: ValidatorSet,
        health: &mut Health,
        outbox: &mut Outbox<T>,
    ) {
        self.outstanding = self.outstanding | validators;
        health.record_request(now, validators, self.request.id);
        outbox.send_request(validators, &self.request);
    }
}
