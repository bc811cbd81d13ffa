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

/// Runs `requests` concurrently, with one more in flight after each fast one, and returns their results in
/// order. After a result that `is_failure` selects, the requests that have not started stay in the iterator.
pub async fn join_with_slow_start<T>(
    requests: &mut impl Iterator<Item = impl Future<Output = T>>,
    get_time: impl Fn() -> Duration,
    is_failure: impl Fn(&T) -> bool,
) -> Vec<T> {
    let (mut in_flight, mut results) = (FuturesUnordered::new(), Vec::new());
    let (mut window, mut has_failed) = (INITIAL_WINDOW, false);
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
        window += usize::from(get_time() < start_time + MAX_FAST_DURATION);
        has_failed |= is_failure(&result);
        results[index] = Some(result);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;

    use super::*;

    /// Returns the indexes of the started requests, if the tenth fails and each clock reading takes `delay`.
    fn list_started_requests(delay: Duration) -> Vec<usize> {
        let (now, mut requests) = (Cell::new(Duration::ZERO), (0..32).map(std::future::ready));
        let get_time = || now.replace(now.get() + delay);
        join_with_slow_start(&mut requests, get_time, |index| *index == 9).now_or_never().unwrap()
    }

    #[test]
    fn only_fast_requests_raise_the_window_and_a_failure_closes_it() {
        assert_eq!(list_started_requests(MAX_FAST_DURATION), Vec::from_iter(0..11));
        assert_eq!(list_started_requests(Duration::ZERO), Vec::from_iter(0..20));
    }
}
