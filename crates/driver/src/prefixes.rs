//! Decides which addresses a vote request truncates, and which validators get that form.
//!
//! A validator that cannot resolve a prefix reports a **miss**, and gets the full form a round trip later.
//! Any client can cause one, so the misses of each validator are limited.

use std::{hash::BuildHasher, time::Duration};

use foldhash::quality::FixedState;
use quorumpay_protocol::{Address, Transfer, ValidatorIndex, limits::MAX_VALIDATORS};

use crate::{TransferClass, ValidatorSet, candidate::Candidate};

/// 8 MB, for the distinct recipients of about a minute at 40,000 payments per second.
const RECIPIENT_SLOT_COUNT: usize = 1 << 20;
/// The time after which every validator that is not lagging has applied a certificate.
const MIN_ACCOUNT_AGE_MS: u32 = 1000;
/// A validator with this many misses gets the full form until the period ends. That is 0.5% of a period's
/// batches. Periods end together, so the misses of all validators delay the same batches.
const MAX_MISSES_PER_PERIOD: u8 = 4;
const MISS_PERIOD_SECONDS: u64 = 4;

pub struct PrefixPolicy {
    hasher: FixedState,
    /// A direct-mapped cache of certified recipients: a fingerprint, and the wrapping time of its
    /// insertion in milliseconds. A false positive costs one miss.
    recipients: Vec<(u32, u32)>,
    /// For each validator, the period of its last miss and its misses in that period.
    misses: Vec<(u64, u8)>,
}

impl PrefixPolicy {
    pub fn new(seed: u64) -> Self {
        Self {
            hasher: FixedState::with_seed(seed),
            recipients: vec![(0, 0); RECIPIENT_SLOT_COUNT],
            misses: vec![(0, 0); MAX_VALIDATORS],
        }
    }

    /// Returns for each address of `candidates` whether to truncate it. A funded sender has an account, so
    /// a sender is truncated unless its account may be new or its client is restricted.
    pub fn select_truncated(&self, now: Duration, candidates: &[Candidate]) -> Vec<bool> {
        let mut is_truncated = Vec::with_capacity(2 * candidates.len());
        for Candidate { transfer: signed, charge, .. } in candidates {
            let slot = signed.transfer.get_slot();
            let is_new = slot.sequence.0 == 0 && self.is_old(now, &slot.sender) == Some(false);
            is_truncated.push(charge.class == TransferClass::Regular && !is_new);
            let outputs = signed.transfer.get_outputs().iter();
            is_truncated
                .extend(outputs.map(|each| self.is_old(now, &each.recipient) == Some(true)));
        }
        is_truncated
    }

    pub fn record_certified(&mut self, now: Duration, transfers: &[Transfer]) {
        for output in transfers.iter().flat_map(Transfer::get_outputs) {
            let (index, fingerprint) = self.hash_address(&output.recipient);
            if self.recipients[index].0 != fingerprint {
                self.recipients[index] = (fingerprint, now.as_millis() as u32);
            }
        }
    }

    pub fn record_miss(&mut self, now: Duration, validator: ValidatorIndex) {
        let miss_count = self.count_misses(now, validator).saturating_add(1);
        self.misses[usize::from(validator)] = (get_period(now), miss_count);
    }

    /// Returns those of `validators` that get truncated addresses.
    pub fn select_validators(&self, now: Duration, validators: ValidatorSet) -> ValidatorSet {
        let validators = validators.iter();
        validators.filter(|index| self.count_misses(now, *index) < MAX_MISSES_PER_PERIOD).collect()
    }

    fn count_misses(&self, now: Duration, validator: ValidatorIndex) -> u8 {
        let (period, miss_count) = self.misses[usize::from(validator)];
        if period == get_period(now) { miss_count } else { 0 }
    }

    /// Returns whether `address` was credited at least [`MIN_ACCOUNT_AGE_MS`] ago, if it is cached.
    fn is_old(&self, now: Duration, address: &Address) -> Option<bool> {
        let (index, fingerprint) = self.hash_address(address);
        let (cached, time_ms) = self.recipients[index];
        let age_ms = (now.as_millis() as u32).wrapping_sub(time_ms);
        (cached == fingerprint).then_some(age_ms >= MIN_ACCOUNT_AGE_MS)
    }

    /// Returns the cache index and the fingerprint of `address`.
    fn hash_address(&self, address: &Address) -> (usize, u32) {
        let hash = self.hasher.hash_one(address.0);
        (hash as usize % RECIPIENT_SLOT_COUNT, (hash >> 32) as u32)
    }
}

fn get_period(now: Duration) -> u64 {
    now.as_secs() / MISS_PERIOD_SECONDS
}
