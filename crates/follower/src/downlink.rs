//! The link that all sources' responses share.
//!
//! On a slow link each further request delays all others, so the number of fetches and the delay of
//! a hedge follow what the link delivers.

use std::time::Duration;

use quorumpay_protocol::ValidatorIndex;
use quorumpay_sansio::Timer;

use crate::MAX_RESPONSE_DURATION;

/// A source is sending for this long after its last bytes. With 40 sources on 2 Mbit/s, each gets
/// four packets in this time.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// A fetch whose source is not sending leaves the window after this time, a wide-area round trip.
const RESPONSE_START_TIMEOUT: Duration = Duration::from_millis(200);
/// One response is in transit while the next is requested.
const MIN_WINDOW: usize = 2;
/// A slower fetch halves the window. The largest chunk takes this long at 4 Mbit/s.
const TARGET_FETCH_DURATION: Duration = Duration::from_secs(2);
/// The same for responses that no other waits for. A window can triple before one of them is this slow.
const TARGET_BULK_DURATION: Duration = Duration::from_secs(8);
/// Twice the time of the smallest window's chunks at 2 Mbit/s.
const MAX_TRANSFER_DELAY: Duration = Duration::from_secs(16);
/// Each further copy in transit multiplies the hedge delay by this. Two slow copies suggest a slow
/// link and not a slow source, and a fourth copy starts after 15 s.
const HEDGE_DELAY_FACTOR: u32 = 8;

/// A window of requests with large responses.
pub struct Downlink {
    target_duration: Duration,
    /// A full window grows after this time for each of its fetches.
    growth_delay: Duration,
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
    pub(crate) fn for_records(validator_count: usize) -> Self {
        Self { target_duration: TARGET_FETCH_DURATION, ..Self::new(validator_count) }
    }

    /// A report page with one network-wide entry has up to 4 MiB, which take 17 s at 2 Mbit/s.
    pub fn for_pages(validator_count: usize) -> Self {
        Self { growth_delay: TARGET_BULK_DURATION, ..Self::new(validator_count) }
    }

    pub fn new(validator_count: usize) -> Self {
        Self {
            target_duration: TARGET_BULK_DURATION,
            growth_delay: TARGET_FETCH_DURATION,
            progress_times: vec![None; validator_count],
            fetches: Vec::new(),
            window: MIN_WINDOW,
            transfer_delay: Duration::ZERO,
        }
    }

    pub fn record_progress(&mut self, time: Duration, source: ValidatorIndex) {
        self.progress_times[usize::from(source)] = Some(time);
    }

    fn is_sending(&self, now: Duration, source: ValidatorIndex) -> bool {
        self.progress_times[usize::from(source)].is_some_and(|time| now < time + PROGRESS_TIMEOUT)
    }

    /// Returns whether another fetch may start, other than for the head of a queue.
    pub(crate) fn has_capacity(&self, now: Duration) -> bool {
        self.fetches.len() < self.window || self.count_active_fetches(now) < self.window
    }

    /// Returns whether another fetch may start. A window that stays full grows by one, so that
    /// sources that send slowly cannot occupy it.
    pub fn poll_capacity(&mut self, timer: &mut Timer) -> bool {
        if self.has_capacity(timer.now) {
            return true;
        }
        let delay = self.growth_delay * self.window as u32;
        if self.fetches.iter().all(|(_, send_time)| timer.now >= *send_time + delay) {
            self.window = self.count_active_fetches(timer.now) + 1;
            return true;
        }
        timer.arm_timeout(timer.now + RESPONSE_START_TIMEOUT);
        false
    }

    fn count_active_fetches(&self, now: Duration) -> usize {
        let is_active = |(source, send_time): &&(ValidatorIndex, Duration)| {
            now < *send_time + RESPONSE_START_TIMEOUT || self.is_sending(now, *source)
        };
        self.fetches.iter().filter(is_active).count()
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

    pub fn start_fetch(&mut self, now: Duration, source: ValidatorIndex) {
        self.fetches.push((source, now));
    }

    /// A fetch that lost to a hedge is not `is_useful`, and measures its source instead of the link.
    pub fn finish_fetch(
        &mut self,
        now: Duration,
        source: ValidatorIndex,
        send_time: Duration,
        is_useful: bool,
    ) {
        let duration = now - send_time;
        if is_useful {
            self.transfer_delay = MAX_TRANSFER_DELAY.min(2 * duration);
        }
        // With a window that is far too large, every fetch times out.
        let max_duration = if is_useful { self.target_duration } else { MAX_RESPONSE_DURATION / 2 };
        if duration > max_duration {
            self.window = MIN_WINDOW.max(self.window / 2);
        } else if is_useful && 2 * self.fetches.len() >= self.window {
            self.window += 2;
        }
        if let Some(index) = self.fetches.iter().position(|fetch| *fetch == (source, send_time)) {
            self.fetches.swap_remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_that_send_slowly_do_not_keep_the_window_full() {
        let (mut downlink, sources) = (Downlink::new(7), [0, 1].map(ValidatorIndex));
        sources.iter().for_each(|source| downlink.start_fetch(Duration::ZERO, *source));
        let has_capacity = [1, 3, 4].map(Duration::from_secs).map(|now| {
            sources.iter().for_each(|source| downlink.record_progress(now, *source));
            downlink.poll_capacity(&mut Timer::new(now))
        });
        assert_eq!(has_capacity, [false, false, true]);
    }

    #[test]
    fn window_for_large_pages_grows_only_after_their_target_duration() {
        let mut downlink = Downlink::for_pages(7);
        let mut sources = Vec::new();
        // Two pages of 4 MB take 32 s at 2 Mbit/s, and more than four exceed the limit of 60 s.
        for now in (0..32).map(Duration::from_secs) {
            sources.iter().for_each(|source| downlink.record_progress(now, *source));
            while sources.len() < 7 && downlink.poll_capacity(&mut Timer::new(now)) {
                let source = ValidatorIndex(sources.len() as u8);
                downlink.start_fetch(now, source);
                sources.push(source);
            }
        }
        assert_eq!(sources.len(), 3);
    }
}
