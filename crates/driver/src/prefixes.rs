//! Decides which addresses a vote request or a batch of preflights truncates for each validator.
//!
//! A validator that cannot resolve a prefix reports a **miss**, and gets the full form a round trip later.
//! Any client can cause one, so a validator with recent misses gets fewer prefixes.

use std::time::Duration;

use quorumpay_protocol::{Amount, OpeningFee, ValidatorIndex, limits::MAX_VALIDATORS};

use crate::{TransferClass, candidate::Candidate};

/// After this many misses in a period, a validator gets the next longer form until the period ends. In all,
/// that is 1% of a period's batches. Periods end together, so all validators' misses delay the same batches.
const MISSES_PER_FORM: u8 = 2;
const MISS_PERIOD_SECONDS: u64 = 4;

/// Which addresses of a batch are truncated, from the shortest encoding to the longest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Form {
    SendersAndRecipients,
    /// For clients that open accounts without a fee.
    Senders,
    Full,
}

impl Form {
    pub const ALL: [Self; 3] = [Self::SendersAndRecipients, Self::Senders, Self::Full];

    /// Returns for each address of `candidates` the shortest form that has it in full.
    ///
    /// A funded sender has an account, and so has each recipient of a transfer that pays no opening fee.
    /// The sender of one that does may have just been paid in the same way.
    pub fn classify_addresses(candidates: &[Candidate], fee: &OpeningFee) -> Vec<Self> {
        let mut forms = Vec::with_capacity(2 * candidates.len());
        for Candidate { transfer: signed, charge, .. } in candidates {
            let is_doubtful = charge.class == TransferClass::Restricted
                || (fee.amount > Amount::ZERO && fee.count_paid_openings(&signed.transfer) > 0);
            let (sender, recipient) = match is_doubtful {
                true => (Self::SendersAndRecipients, Self::SendersAndRecipients),
                false => (Self::Full, Self::Senders),
            };
            forms.push(sender);
            forms.extend(std::iter::repeat_n(recipient, signed.transfer.count_outputs()));
        }
        forms
    }
}

#[derive(Clone)]
pub struct PrefixPolicy {
    /// For each validator, the period of its last miss and its misses in that period.
    misses: Vec<(u64, u8)>,
}

impl Default for PrefixPolicy {
    fn default() -> Self {
        Self { misses: vec![(0, 0); MAX_VALIDATORS] }
    }
}

impl PrefixPolicy {
    /// Records a miss in a request of `form`. One that was in flight while the validator moved on to a
    /// longer form says nothing about that form.
    pub fn record_miss(&mut self, now: Duration, validator: ValidatorIndex, form: Form) {
        if form >= self.select_form(now, validator) {
            let miss_count = self.count_misses(now, validator).saturating_add(1);
            self.misses[usize::from(validator)] = (get_period(now), miss_count);
        }
    }

    pub fn select_form(&self, now: Duration, validator: ValidatorIndex) -> Form {
        let step = self.count_misses(now, validator) / MISSES_PER_FORM;
        Form::ALL.get(usize::from(step)).copied().unwrap_or(Form::Full)
    }

    fn count_misses(&self, now: Duration, validator: ValidatorIndex) -> u8 {
        let (period, miss_count) = self.misses[usize::from(validator)];
        if period == get_period(now) { miss_count } else { 0 }
    }
}

fn get_period(now: Duration) -> u64 {
    now.as_secs() / MISS_PERIOD_SECONDS
}
