//! Finds the slow ones among interchangeable servers, from the latencies of the caller's own requests.
//!
//! A server is slow only in comparison with another at the same time, so a delay that all share moves
//! nothing. No request is sent twice: a **trial** sends one new request to the server whose latency is unknown.

use std::{collections::VecDeque, time::Duration};

use crate::Backoff;

/// A server is slow if its latency exceeds twice another's by this much, a usual pause of a busy host.
const LATENCY_MARGIN: Duration = Duration::from_millis(20);
/// One lost packet or one pause delays fewer samples than this.
const SAMPLE_COUNT: usize = 3;
/// The results of one batch arrive together, and are one sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// No server is likely to be faster than this, so a latency up to twice this plus the margin causes no trial.
const MIN_EXPECTED_LATENCY: Duration = Duration::from_millis(15);
/// The time between trials that change nothing.
const TRIAL_BACKOFF: Backoff = Backoff::new(SAMPLE_INTERVAL, Duration::from_secs(8));
/// The requests between those trials double likewise. A trial may take a handshake, and in the end trials do
/// not reach the 99th percentile.
const MIN_REQUESTS_PER_TRIAL: u32 = 16;
const MAX_REQUESTS_PER_TRIAL: u32 = 256;
/// After a server has become slow or has ceased to be, the first trial waits for this many doublings.
const SLOW_SERVER_BACKOFF_STEPS: u32 = 3;

#[derive(Clone, Copy)]
struct Sample {
    end_time: Duration,
    latency: Duration,
}

#[derive(Clone, Default)]
struct Server {
    /// The latest, oldest first.
    samples: VecDeque<Sample>,
    is_slow: bool,
    /// Whether the samples are of a timeout, after which the caller tries another server anyway.
    has_timed_out: bool,
}

impl Server {
    /// Iterates over the latencies of the requests that ended at `time` or later.
    fn iter_latencies(&self, time: Duration) -> impl Iterator<Item = Duration> {
        self.samples
            .iter()
            .filter(move |sample| sample.end_time >= time)
            .map(|sample| sample.latency)
    }

    /// Returns the latency that each of [`SAMPLE_COUNT`] samples has reached.
    fn get_lasting_latency(&self) -> Option<Duration> {
        self.iter_latencies(Duration::ZERO).min().filter(|_| self.samples.len() == SAMPLE_COUNT)
    }
}

fn is_much_slower(latency: Duration, other_latency: Duration) -> bool {
    latency > 2 * other_latency + LATENCY_MARGIN
}

/// Methods panic if an index is not that of a server.
pub struct LatencyComparison {
    servers: Vec<Server>,
    last_trial_time: Duration,
    requests_since_trial: u32,
    backoff_steps: u32,
    /// The highest latency for which the trials have started without a backoff.
    compared_latency: Duration,
}

impl LatencyComparison {
    pub fn new(server_count: usize) -> Self {
        Self {
            servers: vec![Server::default(); server_count],
            last_trial_time: Duration::ZERO,
            requests_since_trial: 0,
            backoff_steps: 0,
            compared_latency: MIN_EXPECTED_LATENCY,
        }
    }

    /// At least one server is not slow.
    pub fn is_slow(&self, index: usize) -> bool {
        self.servers[index].is_slow
    }

    /// Counts a new request whose result can be a sample. Returns whether it should go to a server that is not
    /// slow, instead of the one at `preferred_index`.
    pub fn divert_request(&mut self, now: Duration, preferred_index: usize) -> bool {
        let server = &self.servers[preferred_index];
        let is_slow = server.is_slow;
        let lacks_comparison = || {
            let latency = server.get_lasting_latency();
            latency.is_some_and(|latency| is_much_slower(latency, MIN_EXPECTED_LATENCY))
                && !server.has_timed_out
                && self.find_reference_latency(preferred_index).is_none()
        };
        let needs_trial = is_slow || lacks_comparison();
        self.requests_since_trial = self.requests_since_trial.saturating_add(1);
        let is_trial = needs_trial && self.try_start_trial(now);
        is_slow != is_trial
    }

    /// Records a result that the server cannot have forged, of a request of the usual size.
    pub fn record_result(&mut self, now: Duration, index: usize, send_time: Duration) {
        let server = &mut self.servers[index];
        if server.samples.back().is_some_and(|last| now < last.end_time + SAMPLE_INTERVAL) {
            return;
        }
        if server.samples.len() == SAMPLE_COUNT {
            server.samples.pop_front();
        }
        let latency = now.saturating_sub(send_time);
        server.samples.push_back(Sample { end_time: now, latency });
        server.has_timed_out = false;
        let has_changed = match (server.is_slow, server.get_lasting_latency()) {
            (true, _) => (self.find_reference_latency(index))
                .is_some_and(|reference| !is_much_slower(latency, reference)),
            (false, Some(latency)) => self.update_compared_latency(latency),
            (false, None) => false,
        };
        if has_changed {
            self.backoff_steps = 0;
        }
        (0..self.servers.len()).for_each(|index| self.assess_server(index));
    }

    /// Records that the server has left all requests unanswered for `duration`. Their results would come too
    /// late to be samples, because the caller moves those requests.
    pub fn record_timeout(&mut self, now: Duration, index: usize, duration: Duration) {
        let sample = Sample { end_time: now, latency: duration.min(now) };
        let server = &mut self.servers[index];
        (server.samples, server.has_timed_out) = (VecDeque::from([sample; SAMPLE_COUNT]), true);
        self.assess_server(index);
    }

    /// Returns whether `latency` has risen far enough for another server to be worth a trial at once.
    fn update_compared_latency(&mut self, latency: Duration) -> bool {
        let has_risen = is_much_slower(latency, self.compared_latency);
        if has_risen || latency < self.compared_latency {
            self.compared_latency = latency.max(MIN_EXPECTED_LATENCY);
        }
        has_risen
    }

    fn try_start_trial(&mut self, now: Duration) -> bool {
        let request_count =
            MIN_REQUESTS_PER_TRIAL.saturating_mul(2u32.saturating_pow(self.backoff_steps));
        let is_due = self.requests_since_trial >= request_count.min(MAX_REQUESTS_PER_TRIAL)
            && now >= self.last_trial_time + TRIAL_BACKOFF.get_delay(self.backoff_steps);
        if is_due {
            (self.last_trial_time, self.requests_since_trial) = (now, 0);
            self.backoff_steps = self.backoff_steps.saturating_add(1);
        }
        is_due
    }

    /// A server becomes slow when all of its samples are, and stays so while any is.
    fn assess_server(&mut self, index: usize) {
        let server = &self.servers[index];
        let latency = match server.is_slow {
            true => server.iter_latencies(Duration::ZERO).max(),
            false => server.get_lasting_latency(),
        };
        let is_slow = (latency.filter(|latency| *latency > LATENCY_MARGIN))
            .and_then(|latency| Some(is_much_slower(latency, self.find_reference_latency(index)?)))
            .unwrap_or(false);
        if is_slow != server.is_slow {
            (self.backoff_steps, self.requests_since_trial) = (SLOW_SERVER_BACKOFF_STEPS, 0);
        }
        self.servers[index].is_slow = is_slow;
    }

    /// Returns the best latency of another server since the oldest sample of the one at `index` was sent. In
    /// doubt it favors the current state of that one.
    fn find_reference_latency(&self, index: usize) -> Option<Duration> {
        let Server { samples, is_slow, .. } = &self.servers[index];
        let start_time = samples.front().map(|oldest| oldest.end_time - oldest.latency)?;
        let others = self.servers.iter().enumerate();
        let others = others.filter(|(other_index, other)| *other_index != index && !other.is_slow);
        let latencies = others.map(|(_, other)| other.iter_latencies(start_time));
        latencies.filter_map(|each| if *is_slow { each.min() } else { each.max() }).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A client that prefers server 0, and sends each request after the result of the last.
    struct Client {
        comparison: LatencyComparison,
        now: Duration,
    }

    impl Client {
        fn new() -> Self {
            Self { comparison: LatencyComparison::new(2), now: Duration::ZERO }
        }

        /// Returns how many of `request_count` requests went to server 1.
        fn send_requests(&mut self, request_count: usize, latencies_ms: [u64; 2]) -> usize {
            let send_request = |_| {
                let index = usize::from(self.comparison.divert_request(self.now, 0));
                let send_time = self.now;
                self.now += Duration::from_millis(latencies_ms[index]);
                self.comparison.record_result(self.now, index, send_time);
                index
            };
            (0..request_count).map(send_request).sum()
        }
    }

    #[test]
    fn client_leaves_a_slow_server_and_returns_when_it_recovers() {
        let mut client = Client::new();
        assert_eq!(client.send_requests(1000, [40, 1]), 0);
        assert_eq!(client.send_requests(10, [400, 10]), 7);
        assert!(client.send_requests(5000, [400, 10]) > 4980);
        client.send_requests(1000, [10, 10]);
        assert_eq!(client.send_requests(1000, [10, 10]), 0);
    }

    #[test]
    fn shared_delay_causes_only_rare_trials() {
        let mut client = Client::new();
        assert_eq!(client.send_requests(15, [300, 300]), 0);
        assert!((1..10).contains(&client.send_requests(1000, [300, 300])));
        // The backoff of those trials does not delay the next comparison.
        assert!(client.send_requests(30, [900, 300]) > 10);
    }

    #[test]
    fn client_returns_when_the_other_server_becomes_as_slow() {
        let mut client = Client::new();
        client.send_requests(30, [400, 10]);
        assert!(client.comparison.is_slow(0));
        client.send_requests(5, [400, 300]);
        assert_eq!(client.send_requests(20, [400, 300]), 0);
    }

    #[test]
    fn two_late_results_are_no_reason_to_leave() {
        let mut client = Client::new();
        for _ in 0..50 {
            assert_eq!(client.send_requests(2, [900, 10]) + client.send_requests(20, [10, 10]), 0);
        }
    }
}
