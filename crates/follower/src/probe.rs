//! Tells a slow link from sources that imitate one.
//!
//! A record's size is unknown before it arrives, so on a slow link hedges must be rare. A probe has a
//! known size. A source whose queue is blocked gets probes of growing sizes, and one that delivers them
//! all in time shows that the link has capacity for its copy, whatever the other sources do.

use std::time::Duration;

use quorumpay_protocol::{
    ArchivePosition,
    message::{Request, Response},
};
use quorumpay_sansio::{Backoff, BackoffTimer, Timer};

/// How long other sources' requests may block the head of a queue before its source is probed.
const PROBE_DELAY: Duration = Duration::from_secs(2);
/// The first probes of 39 sources take 1.3 s at 2 Mbit/s. A source that delivers the last in time
/// delivers a record of 1.6 MB in 10 s.
const PROBE_SIZES_KIB: [u8; 3] = [8, 32, 128];
/// Three wide-area round trips of TCP's slow start, and the transmission.
const MAX_PROBE_DURATION: Duration = Duration::from_millis(750);
/// How long the link counts as fast after the last probe.
const RESULT_LIFETIME: Duration = Duration::from_secs(5);
/// On a fast link, a source serves a head that has been blocked this long, even if others keep requesting it.
const MAX_BLOCKED_DURATION: Duration = Duration::from_secs(4);
/// The probes of all sources together take up to about 4 s of a slow link.
const FAILURE_BACKOFF: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_secs(120));

/// The probes of one source.
pub(crate) struct LinkProbe {
    /// The last head that other sources' requests have blocked, and since when.
    blocked_head: Option<(ArchivePosition, Duration)>,
    /// The index of the next or pending probe in [`PROBE_SIZES_KIB`].
    size_index: usize,
    is_pending: bool,
    fast_end_time: Duration,
    backoff: BackoffTimer,
}

impl LinkProbe {
    pub(crate) fn new() -> Self {
        Self {
            blocked_head: None,
            size_index: 0,
            is_pending: false,
            fast_end_time: Duration::ZERO,
            backoff: BackoffTimer::new(FAILURE_BACKOFF),
        }
    }

    /// Returns when the source serves the head at `head_position` and the records behind it, if the link
    /// is fast. `due_time` is when it would hedge sources that send nothing.
    pub(crate) fn get_hedge_time(
        &self,
        now: Duration,
        head_position: ArchivePosition,
        due_time: Duration,
    ) -> Option<Duration> {
        let blocked_head = self.blocked_head.filter(|(position, _)| *position == head_position);
        let limit = blocked_head.map_or(Duration::MAX, |(_, time)| time + MAX_BLOCKED_DURATION);
        (now < self.fast_end_time).then_some(due_time.min(limit))
    }

    /// Records that another source's request from `request_time` blocks `head_position`, and returns a
    /// probe if one is due.
    pub(crate) fn poll_request(
        &mut self,
        timer: &mut Timer,
        head_position: ArchivePosition,
        request_time: Duration,
    ) -> Option<Request> {
        self.blocked_head.take_if(|(position, _)| *position != head_position);
        let (_, blocked_time) = *self.blocked_head.get_or_insert((head_position, request_time));
        let due_time =
            (blocked_time + PROBE_DELAY).max(self.fast_end_time).max(self.backoff.get_end_time());
        (!self.is_pending && timer.poll_deadline(due_time)).then(|| {
            self.is_pending = true;
            Request::GetPadding { size_kib: PROBE_SIZES_KIB[self.size_index] }
        })
    }

    /// Ends the probe that was sent at `send_time`.
    pub(crate) fn handle_response(
        &mut self,
        now: Duration,
        send_time: Duration,
        response: Option<Response>,
    ) {
        self.is_pending = false;
        let expected_length = usize::from(PROBE_SIZES_KIB[self.size_index]) << 10;
        let is_complete =
            matches!(response, Some(Response::Padding(bytes)) if bytes.len() == expected_length);
        if is_complete && now <= send_time + MAX_PROBE_DURATION {
            self.size_index = (self.size_index + 1) % PROBE_SIZES_KIB.len();
            if self.size_index == 0 {
                self.fast_end_time = now + RESULT_LIFETIME;
                self.backoff.reset();
            }
        } else {
            self.size_index = 0;
            self.backoff.record_failure(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: ArchivePosition = ArchivePosition(7);

    /// Blocks [`HEAD`] at time 0, and answers each probe after `duration`. Returns the end time.
    fn answer_probes(probe: &mut LinkProbe, duration: Duration, missing_bytes: usize) -> Duration {
        let mut now = PROBE_DELAY;
        while let Some(Request::GetPadding { size_kib }) =
            probe.poll_request(&mut Timer::new(now), HEAD, Duration::ZERO)
        {
            let padding = vec![0; (usize::from(size_kib) << 10) - missing_bytes];
            probe.handle_response(now + duration, now, Some(Response::Padding(padding)));
            now += duration;
        }
        now
    }

    #[test]
    fn later_requests_of_other_sources_do_not_postpone_the_hedge_on_a_fast_link() {
        let mut probe = LinkProbe::new();
        let now = answer_probes(&mut probe, MAX_PROBE_DURATION, 0);
        assert_eq!(probe.get_hedge_time(now, HEAD, now + PROBE_DELAY), Some(MAX_BLOCKED_DURATION));
        assert_eq!(probe.get_hedge_time(now + RESULT_LIFETIME, HEAD, now), None);
    }

    #[test]
    fn late_or_short_response_ends_the_probes() {
        for (duration, missing_bytes) in [(2 * MAX_PROBE_DURATION, 0), (MAX_PROBE_DURATION, 1)] {
            let mut probe = LinkProbe::new();
            let now = answer_probes(&mut probe, duration, missing_bytes);
            assert_eq!((now, probe.get_hedge_time(now, HEAD, now)), (PROBE_DELAY + duration, None));
        }
    }
}
