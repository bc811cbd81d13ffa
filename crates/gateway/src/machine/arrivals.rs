//! When each shed operation first arrived, so that its resend keeps its position in the order of arrival.
//!
//! Only the gateway's clock enters these times. So a client cannot claim an age, and a further resend adds none.

use std::{
    hash::{BuildHasher, Hash, Hasher},
    time::Duration,
};

use foldhash::quality::FixedState;
use quorumpay_client::Operation;
use quorumpay_protocol::Slot;

use super::clients::ClientId;

/// Longer than any client's interval between two resends.
pub const ARRIVAL_LIFETIME: Duration = Duration::from_secs(60);
/// A payment that has waited for its account's previous transfer counts as this much younger than that one. So an account
/// makes no more transfers than it could have made without the overload.
const SUCCESSOR_DELAY: Duration = Duration::from_millis(50);
/// From the admission of one step to the arrival of the next: a gateway's timeout, and a wallet's commit.
const SUCCESSOR_LIFETIME: Duration = Duration::from_secs(3);
/// 24 MiB, for two million operations: over a minute of a gateway's share of twice the peak.
const BUCKET_COUNT: usize = 1 << 18;
const BUCKET_LENGTH: usize = 8;

/// A fingerprint, the time of arrival and the time of expiry, in milliseconds since the table's start.
/// Zeros are an expired entry, so that the table's pages are mapped on first use.
type Entry = [u32; 3];

pub struct ArrivalTable {
    hasher: FixedState,
    /// Empty unless an operation was shed recently.
    buckets: Vec<[Entry; BUCKET_LENGTH]>,
    start_time: Duration,
    /// When the last entry expires.
    end_time: Duration,
}

impl ArrivalTable {
    pub fn new(seed: u64) -> Self {
        Self {
            hasher: FixedState::with_seed(seed),
            buckets: Vec::new(),
            start_time: Duration::ZERO,
            end_time: Duration::ZERO,
        }
    }

    /// Records that `operation` was shed. `stream_tag` is its tag on a stream.
    pub fn insert_shed(
        &mut self,
        now: Duration,
        client: ClientId,
        stream_tag: Option<u64>,
        operation: &Operation,
        first_arrival_time: Duration,
    ) {
        let key = self.compute_key(client, stream_tag, operation);
        self.insert_entry(now, key, first_arrival_time, ARRIVAL_LIFETIME);
    }

    /// Records the admission of an `operation` with an earlier `arrival_time`, which the next step of its account inherits.
    pub fn insert_admitted(
        &mut self,
        now: Duration,
        client: ClientId,
        operation: &Operation,
        mut arrival_time: Duration,
    ) {
        if matches!(operation, Operation::Submit { .. }) {
            arrival_time = now.min(arrival_time + SUCCESSOR_DELAY);
        }
        // Without a slot, it is a proposal or a preflight of recipients, which precedes any transfer of `client`.
        let key = self.hasher.hash_one((client, operation.get_next_payment_slot()));
        self.insert_entry(now, key, arrival_time, SUCCESSOR_LIFETIME);
    }

    /// Returns when `operation`, or the step before it, first arrived. Each recorded time serves once.
    pub fn take_arrival_time(
        &mut self,
        now: Duration,
        client: ClientId,
        stream_tag: Option<u64>,
        operation: &Operation,
    ) -> Option<Duration> {
        if now >= self.end_time {
            self.buckets = Vec::new();
            return None;
        }
        let own_time = self.take_entry(now, self.compute_key(client, stream_tag, operation));
        let mut take_inherited =
            |slot: Option<Slot>| self.take_entry(now, self.hasher.hash_one((client, slot)));
        own_time.or_else(|| take_inherited(Some(operation.get_payment_slot()?))).or_else(|| {
            matches!(operation, Operation::Submit { .. }).then(|| take_inherited(None))?
        })
    }

    fn compute_key(&self, client: ClientId, stream_tag: Option<u64>, operation: &Operation) -> u64 {
        let mut hasher = self.hasher.build_hasher();
        (client, stream_tag).hash(&mut hasher);
        operation.hash_subject(&mut hasher);
        hasher.finish()
    }

    /// A full bucket loses the entry that expires first.
    fn insert_entry(&mut self, now: Duration, key: u64, time: Duration, lifetime: Duration) {
        // The entries' times overflow after 49 days.
        if now >= self.end_time || self.to_millis(now + lifetime) == u32::MAX {
            self.buckets = vec![[[0; _]; _]; BUCKET_COUNT];
            self.start_time = now.saturating_sub(ARRIVAL_LIFETIME);
        }
        self.end_time = self.end_time.max(now + lifetime);
        let entry = [(key >> 32) as u32, self.to_millis(time), self.to_millis(now + lifetime)];
        let bucket = &mut self.buckets[key as usize % BUCKET_COUNT];
        *bucket.iter_mut().min_by_key(|[.., expiry]| *expiry).expect("a bucket has entries") =
            entry;
    }

    fn take_entry(&mut self, now: Duration, key: u64) -> Option<Duration> {
        let now_ms = self.to_millis(now);
        let entry = (self.buckets[key as usize % BUCKET_COUNT].iter_mut())
            .filter(|[fingerprint, _, expiry]| {
                *fingerprint == (key >> 32) as u32 && *expiry > now_ms
            })
            .min_by_key(|[_, time, _]| *time)?;
        let [_, time_ms, _] = std::mem::take(entry);
        Some(self.start_time + Duration::from_millis(time_ms.into()))
    }

    fn to_millis(&self, time: Duration) -> u32 {
        u32::try_from(time.saturating_sub(self.start_time).as_millis()).unwrap_or(u32::MAX)
    }
}
