//! Selects the validators whose vote requests carry coordinate hints (journal/prepared-batches.md).

use std::time::Duration;

use quorumpay_protocol::ValidatorIndex;

use crate::ValidatorSet;

/// The time between two `GetHintDemand` requests to a validator, while batches are sent.
const HINT_DEMAND_INTERVAL: Duration = Duration::from_millis(500);

/// Who gets the x-coordinates that the sender's own verification found. They add 32 bytes per transfer, and
/// save a voter a third of its signature check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CoordinateHints {
    Never,
    /// The validators that say that they lack CPU time.
    OnDemand,
    /// For links on which bytes cost less than CPU time (journal/signature-verification.md).
    Always,
}

pub struct HintPolicy {
    mode: CoordinateHints,
    demanding: ValidatorSet,
    next_poll_time: Duration,
}

impl HintPolicy {
    pub fn new(mode: CoordinateHints) -> Self {
        Self { mode, demanding: ValidatorSet::default(), next_poll_time: Duration::ZERO }
    }

    pub fn is_enabled(&self) -> bool {
        self.mode != CoordinateHints::Never
    }

    pub fn is_recipient(&self, validator: ValidatorIndex) -> bool {
        self.mode == CoordinateHints::Always || self.demanding.contains(validator)
    }

    /// Returns the validators that lack CPU time, unless they have not been asked lately.
    pub fn get_demanding(&self, now: Duration) -> ValidatorSet {
        let is_recent = now < self.next_poll_time + HINT_DEMAND_INTERVAL;
        if is_recent { self.demanding } else { ValidatorSet::default() }
    }

    /// Returns whether to ask the validators now.
    pub fn poll_request(&mut self, now: Duration) -> bool {
        let is_due = self.mode == CoordinateHints::OnDemand && now >= self.next_poll_time;
        if is_due {
            self.next_poll_time = now + HINT_DEMAND_INTERVAL;
        }
        is_due
    }

    pub fn record_demand(&mut self, validator: ValidatorIndex, needs_hints: bool) {
        match needs_hints {
            true => self.demanding.insert(validator),
            false => _ = self.demanding.remove(validator),
        }
    }
}
