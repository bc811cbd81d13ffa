//! Which validators to ask, and how long to wait for them.
//!
//! These estimates affect speed only. A request that lacks a quorum goes to every validator, so a
//! wrong estimate costs one hedge delay.

use std::{collections::VecDeque, time::Duration};

use quorumpay_protocol::{Committee, ValidatorIndex};

use crate::{SpareVotes, ValidatorSet};

/// Assumed until the first reply.
const INITIAL_LATENCY: Duration = Duration::from_millis(10);
/// The longest round trip on Earth. Beyond it, even a lasting delay counts as queueing.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(300);
/// Validators within this much of the q-th lowest latency share the load. It exceeds the spread of
/// equal machines, and is a third of the 25 ms that finality may add to the round trip.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(8);
/// The hedge delay is one and a half quorum latencies plus this.
const HEDGE_MARGIN: Duration = Duration::from_millis(4);
/// Beyond this median queueing delay, only one spare vote is requested: the others' signature checks
/// would lengthen the queues by more than they shorten the wait for a quorum.
const OVERLOAD_DELAY: Duration = Duration::from_millis(50);
/// A validator is silent when a request has waited four of its latencies plus this.
const SILENCE_MARGIN: Duration = Duration::from_millis(100);
/// An avoided validator gets one request in this interval, in addition to the selected ones.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A request that is unanswered for this long no longer blocks probes or counts as silence.
const REQUEST_EXPIRY: Duration = Duration::from_secs(2);
/// Only the oldest unanswered request affects the estimates, so later ones need not be tracked.
const MAX_TRACKED_REQUESTS: usize = 256;
/// More than the probe interval, so that the penalty grows while the rejections last.
pub const REJECTION_PENALTY: Duration = Duration::from_millis(300);
/// The penalty of a few refusals. If too few validators are healthy, those with at most this penalty
/// are selected too, so that the round need not be broadcast.
const MINOR_PENALTY: Duration = Duration::from_millis(100);
/// Penalties add up to this, which is also how soon a repaired validator is selected again.
pub const MAX_PENALTY: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
struct ValidatorHealth {
    /// A moving average, and the time of its last sample.
    latency: Option<(Duration, Duration)>,
    /// The latency without queueing: a minimum that rises slowly.
    base_latency: Option<Duration>,
    last_request_time: Duration,
    /// Ids and send times of unanswered requests, oldest first.
    requests: VecDeque<(u64, Duration)>,
    suspect_until: Duration,
    has_forged: bool,
}

impl ValidatorHealth {
    fn get_average_latency(&self) -> Duration {
        self.latency.map_or(INITIAL_LATENCY, |(latency, _)| latency)
    }

    fn get_waiting_time(&self, now: Duration) -> Duration {
        self.requests.front().map_or(Duration::ZERO, |(_, sent_at)| now.saturating_sub(*sent_at))
    }

    /// A validator that stops answering looks slow at once, before any reply says so.
    fn estimate_latency(&self, now: Duration) -> Duration {
        self.get_average_latency().max(self.get_waiting_time(now))
    }

    fn is_healthy(&self, now: Duration) -> bool {
        now >= self.suspect_until && !self.is_silent(now)
    }

    fn is_silent(&self, now: Duration) -> bool {
        self.get_waiting_time(now) >= 4 * self.get_average_latency() + SILENCE_MARGIN
    }

    fn is_probe_due(&self, now: Duration) -> bool {
        let interval = if self.requests.is_empty() { PROBE_INTERVAL } else { REQUEST_EXPIRY };
        now >= self.last_request_time + interval
    }

    fn record_latency(&mut self, now: Duration, sample: Duration) {
        let average = match self.latency {
            Some((average, time)) if now < time + PROBE_INTERVAL / 2 => (3 * average + sample) / 4,
            _ => sample,
        };
        self.latency = Some((average, now));
        let base = self.base_latency.unwrap_or(sample).min(sample);
        self.base_latency = Some(MAX_BASE_LATENCY.min(base + (sample - base) / 1024));
    }
}

/// The validators to ask first.
pub struct Selection {
    /// The validators whose replies are expected. With fewer than a quorum, all must be asked.
    pub selected: ValidatorSet,
    /// Avoided validators that are asked too, to learn whether they have improved.
    pub probed: ValidatorSet,
    pub hedge_delay: Duration,
}

/// The recent behavior of each validator for one kind of request.
pub struct Health {
    validators: Vec<ValidatorHealth>,
    connected: ValidatorSet,
    quorum: usize,
    selection_size: usize,
    /// The index at which the next selection starts.
    rotation: usize,
}

impl Health {
    pub fn new(committee: &Committee, spare_votes: SpareVotes, seed: u64) -> Self {
        let (size, quorum) = (committee.get_size(), committee.get_quorum());
        Self {
            validators: vec![ValidatorHealth::default(); size],
            connected: ValidatorSet::default(),
            quorum,
            selection_size: match spare_votes {
                SpareVotes::All => size,
                SpareVotes::Count(count) => size.min(quorum + usize::from(count)),
            },
            rotation: (seed % size as u64) as usize,
        }
    }

    pub fn get_quorum(&self) -> usize {
        self.quorum
    }

    pub fn get_connected(&self) -> ValidatorSet {
        self.connected
    }

    /// Returns the connected validators that are neither penalized nor silent.
    pub fn get_healthy(&self, now: Duration) -> ValidatorSet {
        self.connected.iter().filter(|index| self.get_entry(*index).is_healthy(now)).collect()
    }

    pub fn estimate_latency(&self, now: Duration, validator: ValidatorIndex) -> Duration {
        self.get_entry(validator).estimate_latency(now)
    }

    /// Returns the median time that requests spend queued at the validators. Unlike the
    /// latency, it does not grow with distance.
    pub fn estimate_queueing_delay(&self, now: Duration) -> Duration {
        let delays = self.list_queueing_delays(now);
        delays.get(delays.len() / 2).copied().unwrap_or_default()
    }

    /// Returns the queueing delay of the slowest validator that a quorum needs. With f validators
    /// down, that one sets every payment's latency.
    pub fn estimate_quorum_queueing_delay(&self, now: Duration) -> Duration {
        let delays = self.list_queueing_delays(now);
        delays.get(self.quorum - 1).or(delays.last()).copied().unwrap_or_default()
    }

    fn list_queueing_delays(&self, now: Duration) -> Vec<Duration> {
        let entries = self.connected.iter().map(|index| self.get_entry(index));
        let mut delays: Vec<_> = entries
            .filter_map(|entry| {
                Some(entry.estimate_latency(now).saturating_sub(entry.base_latency?))
            })
            .collect();
        delays.sort_unstable();
        delays
    }

    fn get_candidates(&self, now: Duration) -> ValidatorSet {
        let is_candidate = |index: &ValidatorIndex| {
            let entry = self.get_entry(*index);
            entry.suspect_until <= now + MINOR_PENALTY && !entry.is_silent(now)
        };
        match self.get_healthy(now) {
            healthy if healthy.len() >= self.quorum => healthy,
            _ => self.connected.iter().filter(is_candidate).collect(),
        }
    }

    pub fn select_validators(&mut self, now: Duration) -> Selection {
        let mut ranked: Vec<_> = self
            .get_candidates(now)
            .iter()
            .map(|index| (self.estimate_latency(now, index), index))
            .collect();
        ranked.sort_unstable();
        let quorum_latency =
            ranked.get(self.quorum - 1).or(ranked.last()).map_or(INITIAL_LATENCY, |entry| entry.0);

        // The near validators take turns. Distant ones only fill the remainder, nearest first.
        let near_count = ranked.partition_point(|e| e.0 <= quorum_latency + LATENCY_TOLERANCE);
        let (size, rotation) = (self.validators.len(), self.rotation);
        ranked[..near_count].sort_unstable_by_key(|e| (usize::from(e.1) + size - rotation) % size);
        let (is_thrifty, queueing_delay) =
            (self.selection_size < size, self.estimate_queueing_delay(now));
        ranked.truncate(self.selection_size);
        if is_thrifty && queueing_delay > OVERLOAD_DELAY {
            ranked.truncate(self.quorum + 1);
        }
        if let Some((_, last)) = ranked[..near_count.min(ranked.len())].last() {
            self.rotation = (usize::from(*last) + 1) % size;
        }

        let selected: ValidatorSet = ranked.iter().map(|(_, index)| *index).collect();
        let probed = (self.connected - selected).iter().filter(|index| {
            let entry = self.get_entry(*index);
            let is_near = entry.estimate_latency(now) <= quorum_latency + LATENCY_TOLERANCE;
            !is_thrifty || (!(is_near && entry.is_healthy(now)) && entry.is_probe_due(now))
        });
        // When most validators queue, the others do too, and asking them would only add load.
        let congestion = queueing_delay.saturating_sub(LATENCY_TOLERANCE);
        let hedge_delay = quorum_latency * 3 / 2 + HEDGE_MARGIN + 2 * congestion;
        Selection { selected, probed: probed.collect(), hedge_delay }
    }

    pub fn handle_connected(&mut self, validator: ValidatorIndex) {
        self.connected.insert(validator);
    }

    pub fn handle_disconnected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.connected.remove(validator);
        self.get_entry_mut(validator).requests.clear();
        // Otherwise a validator could stall requests and clear its record by reconnecting.
        self.add_penalty(now, validator, MAX_PENALTY / 5);
    }

    pub fn record_request(&mut self, now: Duration, validators: ValidatorSet, request_id: u64) {
        for validator in validators.iter() {
            let entry = self.get_entry_mut(validator);
            entry.last_request_time = now;
            if entry.requests.len() == MAX_TRACKED_REQUESTS {
                entry.requests.pop_back();
            }
            entry.requests.push_back((request_id, now));
        }
    }

    /// Records a response. One that does not serve the request is penalized instead of timed.
    pub fn record_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        request_id: u64,
        is_served: bool,
    ) {
        let entry = self.get_entry_mut(validator);
        let position = entry.requests.iter().position(|(id, _)| *id == request_id);
        let request = position.and_then(|position| entry.requests.remove(position));
        entry.requests.retain(|(_, sent_at)| now < *sent_at + REQUEST_EXPIRY);
        match request {
            Some((_, sent_at)) if is_served => {
                entry.record_latency(now, now.saturating_sub(sent_at));
            }
            Some(_) => self.add_penalty(now, validator, REJECTION_PENALTY),
            None => {}
        }
    }

    /// Avoids `validator` for `penalty` longer.
    pub fn add_penalty(&mut self, now: Duration, validator: ValidatorIndex, penalty: Duration) {
        let entry = self.get_entry_mut(validator);
        entry.suspect_until = (entry.suspect_until.max(now) + penalty).min(now + MAX_PENALTY);
    }

    /// Records a message that no honest validator sends.
    pub fn record_forgery(&mut self, now: Duration, validator: ValidatorIndex) {
        self.get_entry_mut(validator).has_forged = true;
        self.add_penalty(now, validator, MAX_PENALTY);
    }

    /// Returns whether `validator` has ever forged a message. Its signatures are verified alone.
    pub fn has_forged(&self, validator: ValidatorIndex) -> bool {
        self.get_entry(validator).has_forged
    }

    /// Returns the validators that have forged a message, and are still penalized.
    pub fn get_quarantined_validators(&self, now: Duration) -> ValidatorSet {
        let is_distrusted = |entry: &ValidatorHealth| entry.has_forged && now < entry.suspect_until;
        self.connected.iter().filter(|index| is_distrusted(self.get_entry(*index))).collect()
    }

    /// Returns whether `validator` is a forger whose penalty should be renewed or allowed to end.
    pub fn is_signature_check_due(&self, now: Duration, validator: ValidatorIndex) -> bool {
        let entry = self.get_entry(validator);
        entry.has_forged && (now..now + MAX_PENALTY / 2).contains(&entry.suspect_until)
    }

    fn get_entry(&self, validator: ValidatorIndex) -> &ValidatorHealth {
        &self.validators[usize::from(validator)]
    }

    fn get_entry_mut(&mut self, validator: ValidatorIndex) -> &mut ValidatorHealth {
        &mut self.validators[usize::from(validator)]
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn minor_penalty_does_not_send_a_request_to_f_faulty_validators() {
        let network = TestNetwork::new(40, &[1]).network;
        let (committee, now) = (network.get_committee(), Duration::ZERO);
        let mut health = Health::new(committee, SpareVotes::default(), 0);
        committee.iter_indexes().for_each(|validator| health.handle_connected(validator));
        (0..13).for_each(|index| health.add_penalty(now, ValidatorIndex(index), MAX_PENALTY));
        let others: ValidatorSet = (13..40).map(ValidatorIndex).collect();
        health.add_penalty(now, ValidatorIndex(13), MINOR_PENALTY);
        assert_eq!(health.select_validators(now).selected, others);
        health.add_penalty(now, ValidatorIndex(13), REJECTION_PENALTY);
        assert_eq!(health.select_validators(now).selected.len(), 26);
    }

    #[test]
    fn overloaded_validators_are_asked_for_one_spare_vote() {
        let network = TestNetwork::new(40, &[1]).network;
        let committee = network.get_committee();
        let mut health = Health::new(committee, SpareVotes::default(), 0);
        committee.iter_indexes().for_each(|validator| health.handle_connected(validator));
        let mut now = Duration::ZERO;
        for (request_id, (latency_ms, expected_count)) in (0..).zip([(5, 30), (90, 28), (5, 30)]) {
            now += Duration::from_secs(1);
            health.record_request(now, health.get_connected(), request_id);
            now += Duration::from_millis(latency_ms);
            for validator in committee.iter_indexes() {
                health.record_response(now, validator, request_id, true);
            }
            assert_eq!(health.select_validators(now).selected.len(), expected_count);
        }
    }
}
