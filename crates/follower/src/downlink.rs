//! The link that all sources' responses share.
//!
//! On a slow link each further request delays all others, so the number of fetches and the delay of
//! a hedge follow what the link delivers.

use std::time::Duration;

use quorumpay_protocol::ValidatorIndex;

/// A source is sending for this long after its last bytes. With 40 sources on 2 Mbit/s, each gets
/// four packets in this time.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// A fetch whose source is not sending leaves the window after this time, a wide-area round trip.
const RESPONSE_START_TIMEOUT: Duration = Duration::from_millis(200);
/// One response is in transit while the next is requested.
const MIN_WINDOW: usize = 2;
/// A slower fetch halves the window. The largest chunk takes this long at 4 Mbit/s.
const TARGET_FETCH_DURATION: Duration = Duration::from_secs(2);
/// Twice the time of the smallest window's chunks at 2 Mbit/s.
const MAX_TRANSFER_DELAY: Duration = Duration::from_secs(16);
/// Each further copy in transit multiplies the hedge delay by this. Two slow copies suggest a slow
/// link and not a slow source, and a fourth copy starts after 15 s.
const HEDGE_DELAY_FACTOR: u32 = 8;

pub(crate) struct Downlink {
    /// By validator index, when part of a response last arrived.
    progress_times: Vec<Option<Duration>>,
    /// The source and the send time of each unanswered fetch.
    fetches: Vec<(ValidatorIndex, Duration)>,
    /// The limit on concurrent fetches. It about doubles in each round trip while it is reached.
    window: usize,
    /// Twice the duration of the last fetch that delivered a record first.
    transfer_delay: Duration,
}

impl Downlink {
    pub(crate) fn new(validator_count: usize) -> Self {
        Self {
            progress_times: vec![None; validator_count],
            fetches: Vec::new(),
            window: MIN_WINDOW,
            transfer_delay: Duration::ZERO,
        }
    }

    pub(crate) fn record_progress(&mut self, time: Duration, source: ValidatorIndex) {
        self.progress_times[usize::from(source)] = Some(time);
    }

    fn is_sending(&self, now: Duration, source: ValidatorIndex) -> bool {
        self.progress_times[usize::from(source)].is_some_and(|time| now < time + PROGRESS_TIMEOUT)
    }

    /// Returns whether another fetch may start, other than for the head of a queue.
    pub(crate) fn has_capacity(&self, now: Duration) -> bool {
        let is_active = |(source, send_time): &&(ValidatorIndex, Duration)| {
            now < *send_time + RESPONSE_START_TIMEOUT || self.is_sending(now, *source)
        };
        self.fetches.len() < self.window
            || self.fetches.iter().filter(is_active).count() < self.window
    }

    /// Returns how long after its last request a record that `servers` owe is requested again.
    /// `min_delay` applies if none of them is sending.
    pub(crate) fn get_hedge_delay(
        &self,
        now: Duration,
        servers: impl Iterator<Item = ValidatorIndex>,
        min_delay: Duration,
    ) -> Duration {
        match servers.filter(|server| self.is_sending(now, *server)).count() as u32 {
            0 => min_delay,
            count => {
                min_delay.max(self.transfer_delay) * HEDGE_DELAY_FACTOR.saturating_pow(count - 1)
            }
        }
    }

    pub(crate) fn has_fetch(&self, source: ValidatorIndex) -> bool {
        self.fetches.iter().any(|(server, _)| *server == source)
    }

    pub(crate) fn start_fetch(&mut self, now: Duration, source: ValidatorIndex) {
        self.fetches.push((source, now));
    }

    /// A fetch that lost to a hedge is not `is_useful`, and measures its source instead of the link.
    pub(crate) fn finish_fetch(
        &mut self,
        now: Duration,
        source: ValidatorIndex,
        send_time: Duration,
        is_useful: bool,
    ) {
        let duration = now - send_time;
        if is_useful {
            self.transfer_delay = MAX_TRANSFER_DELAY.min(2 * duration);
            if duration > TARGET_FETCH_DURATION {
                self.window = MIN_WINDOW.max(self.window / 2);
            } else if 2 * self.fetches.len() >= self.window {
                self.window += 2;
            }
        }
        if let Some(index) = self.fetches.iter().position(|fetch| *fetch == (source, send_time)) {
            self.fetches.swap_remove(index);
        }
    }
}
