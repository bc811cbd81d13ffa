//! Who has been asked for one batch or query, and who is asked next.
//!
//! The owner says how many more useful replies it needs. The round asks that many validators and a few
//! spares, and **hedges** to others when those fail or are overdue. An overdue request stays open: it is
//! never repeated on a live connection, and its reply counts whenever it comes.

use std::time::Duration;

use quorumpay_protocol::{ValidatorIndex, cost::RequestClass};
use quorumpay_sansio::{Backoff, Timer};

use crate::{ValidatorSet, context::Context, peers::MAX_HEDGE_DELAY};

/// The delay before a validator is asked again: from the time that a certificate in transit needs to
/// arrive, to that which a relay needs to supply a missed one.
pub const RETRY_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(4), Duration::from_millis(256));

/// A timer that starts when it is first polled, and doubles each time that it fires.
pub struct RetryTimer {
    backoff: Backoff,
    end_time: Option<Duration>,
    retry_count: u32,
}

impl RetryTimer {
    pub fn new(backoff: Backoff) -> Self {
        Self { backoff, end_time: None, retry_count: 0 }
    }

    /// Returns whether a retry is due. The timer then runs again, until [`Self::stop`].
    pub fn poll_retry(&mut self, timer: &mut Timer) -> bool {
        let get_end_time = |retry_count| timer.now + self.backoff.get_delay(retry_count);
        let end_time = self.end_time.get_or_insert_with(|| get_end_time(self.retry_count));
        let is_due = *end_time <= timer.now;
        if is_due {
            self.retry_count += 1;
            *end_time = get_end_time(self.retry_count);
        }
        timer.arm_timeout(*end_time);
        is_due
    }

    pub fn stop(&mut self) {
        self.end_time = None;
    }
}

pub struct Round {
    class: RequestClass,
    is_secondary: bool,
    /// The validators that are not asked for the first time.
    asked: ValidatorSet,
    /// Those that are asked only when no reply of the others is expected any more.
    spared: ValidatorSet,
    /// Those whose request was rejected or lost.
    failed: ValidatorSet,
    outstanding: ValidatorSet,
    /// The outstanding validators on which the round relies until `hedge_time`.
    expected: ValidatorSet,
    hedge_time: Duration,
    /// Set if the latest selection has left validators out.
    postponement: Option<Postponement>,
    resend_timer: RetryTimer,
}

/// While more than f expected replies are missing, the delay is the caller's own or common to the validators,
/// and the others are no quorum either. The hedge delay then doubles.
#[derive(Clone, Copy)]
struct Postponement {
    selection_time: Duration,
    max_faulty: usize,
}

impl Round {
    pub fn new(class: RequestClass) -> Self {
        Self {
            class,
            is_secondary: false,
            asked: ValidatorSet::default(),
            spared: ValidatorSet::default(),
            failed: ValidatorSet::default(),
            outstanding: ValidatorSet::default(),
            expected: ValidatorSet::default(),
            hedge_time: Duration::ZERO,
            postponement: None,
            resend_timer: RetryTimer::new(RETRY_BACKOFF),
        }
    }

    /// Returns the round of a secondary request.
    pub fn for_secondary(class: RequestClass) -> Self {
        Self { is_secondary: true, ..Self::new(class) }
    }

    /// Returns a round that never asks `validators`.
    pub fn exclude_validators(self, validators: ValidatorSet) -> Self {
        Self { asked: validators, ..self }
    }

    /// Returns a round that asks `validators` only if the replies of the others do not suffice.
    pub fn spare_validators(self, validators: ValidatorSet) -> Self {
        Self { spared: validators, ..self }
    }

    pub fn get_outstanding(&self) -> ValidatorSet {
        self.outstanding
    }

    pub fn get_expected(&self) -> ValidatorSet {
        self.expected
    }

    /// Returns when the latest selection of validators is overdue.
    pub fn get_hedge_time(&self) -> Duration {
        self.hedge_time
    }

    /// Returns whether any reply is expected and not overdue.
    pub fn poll_expected(&mut self, timer: &mut Timer) -> bool {
        if let Some(Postponement { selection_time, max_faulty }) = self.postponement
            && timer.now >= self.hedge_time
            && self.expected.len() > max_faulty
        {
            let delay = 2 * timer.now.saturating_sub(selection_time);
            self.hedge_time = selection_time + delay.min(MAX_HEDGE_DELAY);
        }
        if !self.expected.is_empty() && timer.poll_deadline(self.hedge_time) {
            self.expected = ValidatorSet::default();
        }
        !self.expected.is_empty()
    }

    /// Returns the validators that the caller must now send its request to, if it needs `missing_count`
    /// more useful replies.
    pub fn poll_recipients<T>(
        &mut self,
        context: &mut Context<T>,
        missing_count: usize,
    ) -> ValidatorSet {
        let is_expecting = self.poll_expected(&mut context.timer);
        let count = missing_count.saturating_sub(self.expected.len());
        if count > 0 && !self.failed.is_empty() && self.resend_timer.poll_retry(&mut context.timer)
        {
            self.resend_timer.stop();
            self.asked = self.asked - std::mem::take(&mut self.failed);
        }
        let candidates =
            context.peers.find_available(context.get_time(), self.class, self.is_secondary)
                - self.asked;
        if !is_expecting && (!self.asked.is_empty() || (candidates - self.spared).is_empty()) {
            self.spared = ValidatorSet::default();
        }
        let candidates = candidates - self.spared;
        if count == 0 || candidates.is_empty() {
            return ValidatorSet::default();
        }
        let now = context.get_time();
        let selection = context.peers.select_validators(now, self.class, candidates, count);
        if !selection.expected.is_empty() {
            self.expected = self.expected | selection.expected;
            self.hedge_time = now + selection.hedge_delay;
            let max_faulty = context.get_max_faulty();
            self.postponement = (selection.recipients != candidates)
                .then_some(Postponement { selection_time: now, max_faulty });
            context.timer.arm_timeout(self.hedge_time);
        }
        self.record_request(selection.recipients);
        if self.expected.is_empty() && !self.spared.is_empty() {
            // No timeout would end the wait for these recipients.
            return selection.recipients | self.poll_recipients(context, missing_count);
        }
        selection.recipients
    }

    pub fn record_request(&mut self, validators: ValidatorSet) {
        self.asked = self.asked | validators;
        self.failed = self.failed - validators;
        self.outstanding = self.outstanding | validators;
    }

    /// Returns whether `validator` had an unanswered request.
    pub fn record_response(&mut self, validator: ValidatorIndex) -> bool {
        self.expected.remove(validator);
        self.outstanding.remove(validator)
    }

    /// Lets `validator`, which has no unanswered request, be asked again after a delay.
    pub fn record_failure(&mut self, validator: ValidatorIndex) {
        self.failed.insert(validator);
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        if self.record_response(validator) {
            self.record_failure(validator);
        }
    }
}
