//! When each shed operation first arrived, so that its resend keeps its position in the order of arrival.
//!
//! Only the gateway's clock enters these times. So a client cannot claim an age, and a further resend adds none.

use std::{
    hash::{BuildHasher, Hash, Hasher},
    time::Duration,
};

use foldhash::quality::FixedState;
use quorumpay_client::Operation;

use super::clients::ClientId;

/// Longer than any client's interval between two resends.
pub const ARRIVAL_LIFETIME: Duration = Duration::from_secs(60);
/// From the admission of a preflight to the arrival of its transfer: a gateway's timeout, and a wallet's commit.
const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(3);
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

    /// Records the admission of a resent preflight or proposal, whose time the next transfer of `client` inherits.
    pub fn insert_preflight(&mut self, now: Duration, client: ClientId, arrival_time: Duration) {
        self.insert_entry(now, self.hasher.hash_one(client), arrival_time, PREFLIGHT_LIFETIME);
    }

    /// Returns when `operation`, or the preflight before it, first arrived. Each recorded time serves once.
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
        self.take_entry(now, self.compute_key(client, stream_tag, operation)).or_else(|| {
            let is_transfer = matches!(operation, Operation::Submit { .. });
            is_transfer.then(|| self.take_entry(now, self.hasher.hash_one(client)))?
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
