//! Paces the records that a validator gets after a quorum has acknowledged them.
//!
//! A validator that stops rejecting lacks a second of records. Sent at once, they would delay every payment on the
//! gateway's link, and Byzantine validators could repeat that (journal/bugs/late-records-delay-payments.md).

use std::time::Duration;

use quorumpay_protocol::limits::MAX_VALIDATORS;
use quorumpay_sansio::DecayingSum;

use crate::{ValidatorSet, cache::VOTES_WEIGHT};

/// Late records leave at this multiple of the rate of new ones, so that the oldest is sent before its lifetime ends.
const RATE_FACTOR: f64 = 2.0;
const RATE_HORIZON: Duration = Duration::from_millis(500);
/// The weight of one interval without new records.
const MIN_WEIGHT: usize = 2 * VOTES_WEIGHT;

pub struct LateRecordPacer {
    new_weight: DecayingSum,
    /// For one validator in the current interval.
    max_weight: usize,
    sent_weights: [usize; MAX_VALIDATORS],
    /// The validators that have had `max_weight`.
    exhausted: ValidatorSet,
}

impl Default for LateRecordPacer {
    fn default() -> Self {
        Self {
            new_weight: DecayingSum::new(RATE_HORIZON),
            max_weight: MIN_WEIGHT,
            sent_weights: [0; _],
            exhausted: ValidatorSet::default(),
        }
    }
}

impl LateRecordPacer {
    pub fn record_new(&mut self, now: Duration, weight: usize) {
        self.new_weight.add_value(now, weight as f64);
    }

    pub fn start_interval(&mut self, now: Duration, interval: Duration) {
        let weight = self.new_weight.get_value(now) * interval.div_duration_f64(RATE_HORIZON);
        let max_weight = MIN_WEIGHT + (RATE_FACTOR * weight) as usize;
        *self = Self { new_weight: self.new_weight, max_weight, ..Self::default() };
    }

    /// Returns the validators that get no late record until the next interval.
    pub fn get_exhausted(&self) -> ValidatorSet {
        self.exhausted
    }

    pub fn record_late(&mut self, validators: ValidatorSet, weight: usize) {
        for validator in validators.iter() {
            let sent_weight = &mut self.sent_weights[usize::from(validator)];
            *sent_weight += weight;
            if *sent_weight >= self.max_weight {
                self.exhausted.insert(validator);
            }
        }
    }
}
