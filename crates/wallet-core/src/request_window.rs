//! Slow start for a batch of HTTP requests.
//!
//! Each concurrent request needs a connection, and no timeout can see the progress of a TLS handshake. On a
//! slow link, many at once would all time out.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};

/// Two handshakes of 8 KB take 2 s at 64 kbit/s.
const INITIAL_WINDOW: usize = 2;
/// A request that queues behind one such handshake takes longer.
const MAX_FAST_DURATION: Duration = Duration::from_millis(500);
/// Up to this duration, a request that takes at most 25% longer than the fastest is fast too: the cause
/// is the round trip, and not a queue.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(1500);

/// Runs `requests` concurrently, with one more in flight after each fast one, and returns their results in
/// order. After a result that `is_failure` selects, the requests that have not started stay in the iterator.
pub async fn join_with_slow_start<T>(
    requests: &mut impl Iterator<Item = impl Future<Output = T>>,
    get_time: impl Fn() -> Duration,
    is_failure: impl Fn(&T) -> bool,
) -> Vec<T> {
    let (mut in_flight, mut results) = (FuturesUnordered::new(), Vec::new());
    let (mut window, mut has_failed, mut min_duration) = (INITIAL_WINDOW, false, MAX_ROUND_TRIP);
    loop {
        while !has_failed
            && in_flight.len() < window
            && let Some(request) = requests.next()
        {
            let (index, start_time) = (results.len(), get_time());
            in_flight.push(async move { (index, start_time, request.await) });
            results.push(None);
        }
        let Some((index, start_time, result)) = in_flight.next().await else {
            return results.into_iter().flatten().collect();
        };
        let duration = get_time().saturating_sub(start_time);
        min_duration = min_duration.min(duration);
        window +=
            usize::from(duration < (min_duration * 5 / 4).clamp(MAX_FAST_DURATION, MAX_ROUND_TRIP));
        has_failed |= is_failure(&result);
        results[index] = Some(result);
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::poll_fn, pin::pin, task::Poll};

    use futures::FutureExt;

    use super::*;

    /// Returns the indexes of the started requests, if the tenth fails and each clock reading takes `delay`.
    fn list_started_requests(delay: Duration) -> Vec<usize> {
        let (now, mut requests) = (Cell::new(Duration::ZERO), (0..32).map(std::future::ready));
        let get_time = || now.replace(now.get() + delay);
        join_with_slow_start(&mut requests, get_time, |index| *index == 9).now_or_never().unwrap()
    }

    /// Returns the duration of 32 requests and their peak concurrency. Each occupies the link for `transmission_ms`.
    fn simulate_link(round_trip_ms: u64, transmission_ms: u64) -> (u64, u64) {
        let [now_ms, idle_time_ms, open_count, max_open_count] = &[0u64; 4].map(Cell::new);
        let mut requests = (0..32).map(|_| {
            idle_time_ms.set(idle_time_ms.get().max(now_ms.get()) + transmission_ms);
            let end_ms = idle_time_ms.get() + round_trip_ms;
            open_count.set(open_count.get() + 1);
            max_open_count.set(max_open_count.get().max(open_count.get()));
            poll_fn(move |context| {
                context.waker().wake_by_ref();
                if now_ms.get() < end_ms { Poll::Pending } else { Poll::Ready(()) }
            })
            .map(|()| open_count.set(open_count.get() - 1))
        });
        let get_time = || Duration::from_millis(now_ms.get());
        let mut batch = pin!(join_with_slow_start(&mut requests, get_time, |()| false));
        while batch.as_mut().now_or_never().is_none() {
            now_ms.set(now_ms.get() + 10);
        }
        (now_ms.get(), max_open_count.get())
    }

    #[test]
    fn window_grows_on_a_long_round_trip_but_not_on_a_slow_link() {
        assert!(simulate_link(600, 0).0 < 6 * 600);
        assert_eq!(simulate_link(0, 600).1, 3);
    }

    #[test]
    fn only_fast_requests_raise_the_window_and_a_failure_closes_it() {
        assert_eq!(list_started_requests(MAX_ROUND_TRIP), Vec::from_iter(0..11));
        assert_eq!(list_started_requests(Duration::ZERO), Vec::from_iter(0..20));
    }
}
