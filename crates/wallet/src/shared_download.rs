//! Downloads a state query's certificate from one validator, so that its copies do not share a slow link.

use std::{pin::pin, time::Duration};

use quorumpay_protocol::{Certificate, Network, Slot, message::Response};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

/// Twice the time of the largest output at 256 kbit/s, with packet headers.
const OUTPUT_DOWNLOAD_TIME: Duration = Duration::from_millis(8);
/// The other validators are asked once no byte of the first download has arrived in such an interval.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct SharedDownload<'a> {
    network: &'a Network,
    /// How long the other validators wait for the first download, which a Byzantine validator can slow down.
    max_wait: Duration,
    first: Mutex<FirstDownload>,
}

#[derive(Default)]
struct FirstDownload {
    has_started: bool,
    verified: Option<Box<Certificate>>,
}

impl<'a> SharedDownload<'a> {
    /// `output_count` is that of the expected certificate. With 0, every validator is asked at once.
    pub(crate) fn new(network: &'a Network, output_count: usize) -> Self {
        let first = FirstDownload { has_started: output_count == 0, verified: None };
        Self { network, max_wait: OUTPUT_DOWNLOAD_TIME * output_count as u32, first: first.into() }
    }

    /// Returns the result of `request`, or without polling it the certificate of `slot` that another
    /// validator has sent. `take_progress` returns whether bytes have arrived since its last call.
    pub(crate) async fn fetch_certificate(
        &self,
        slot: Slot,
        request: impl Future<Output = Option<Response>>,
        take_progress: impl Fn() -> bool,
    ) -> Option<Response> {
        let (mut first, mut request) = (self.first.lock().await, pin!(request));
        if first.verified.as_ref().is_some_and(|each| *each.transfer.get_slot() == slot) {
            return Some(Response::Certificate(first.verified.clone()));
        }
        if !std::mem::replace(&mut first.has_started, true) {
            let wait_for_stall = async {
                sleep(PROGRESS_INTERVAL).await;
                while take_progress() {
                    sleep(PROGRESS_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                response = &mut request => {
                    if let Some(Response::Certificate(certificate)) = &response {
                        first.verified =
                            certificate.clone().filter(|each| each.verify(self.network).is_ok());
                    }
                    return response;
                }
                _ = timeout(self.max_wait, wait_for_stall) => {}
            }
        }
        drop(first);
        request.await
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use futures::future::join_all;
    use quorumpay_protocol::testing::TestNetwork;
    use tokio::time::Instant;

    use super::*;

    fn build_certificate(test: &TestNetwork, sequence: u64) -> Box<Certificate> {
        Box::new(test.certify_transfer(&test.sign_transfer(0, sequence, &[(1, 1)])))
    }

    /// Downloads from four validators in 13 s each, of which the first sends `first`. The others send
    /// `expected`. Returns the number of requests.
    async fn count_requests(
        test: &TestNetwork,
        first: Option<Box<Certificate>>,
        expected: &Certificate,
    ) -> usize {
        let (download, request_count) = (SharedDownload::new(&test.network, 4000), Cell::new(0));
        let fetch = |certificate| {
            let request = async {
                request_count.set(request_count.get() + 1);
                sleep(Duration::from_secs(13)).await;
                Some(Response::Certificate(certificate))
            };
            download.fetch_certificate(*expected.transfer.get_slot(), request, || true)
        };
        let valid = Some(Box::new(expected.clone()));
        let responses =
            join_all([first, valid.clone(), valid.clone(), valid.clone()].map(fetch)).await;
        let expected = Some(Response::Certificate(valid));
        assert!(responses[1..].iter().all(|response| *response == expected));
        request_count.get()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_valid_certificate_of_the_slot_is_shared() {
        let test = TestNetwork::new(4, &[100, 100]);
        let expected = build_certificate(&test, 0);
        let forged = build_certificate(&TestNetwork::new(7, &[100, 100]), 0);
        assert_eq!(count_requests(&test, Some(expected.clone()), &expected).await, 1);
        for first in [None, Some(forged), Some(build_certificate(&test, 1))] {
            assert_eq!(count_requests(&test, first, &expected).await, 4);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn first_validator_delays_the_others_for_a_bounded_time() {
        let test = TestNetwork::new(4, &[100, 100]);
        let slot = *build_certificate(&test, 0).transfer.get_slot();
        for (output_count, has_progress, expected_ms) in
            [(4000, true, 32_000), (4000, false, 2000), (1, true, 8), (0, true, 0)]
        {
            let (download, start) =
                (SharedDownload::new(&test.network, output_count), Instant::now());
            tokio::select! {
                biased;
                _ = download.fetch_certificate(slot, pending(), || has_progress) => unreachable!(),
                _ = download.fetch_certificate(slot, async { None }, || true) => {}
            }
            assert_eq!(start.elapsed().as_millis(), expected_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: one slow validator delays the download")]
    async fn known_issue_one_slow_validator_delays_the_download() {
        let test = TestNetwork::new(4, &[100, 100]);
        let certificate = build_certificate(&test, 0);
        let slot = *certificate.transfer.get_slot();
        let (download, start) = (SharedDownload::new(&test.network, 4000), Instant::now());
        let fast_request = async { Some(Response::Certificate(Some(certificate))) };
        tokio::select! {
            biased;
            _ = download.fetch_certificate(slot, pending(), || true) => unreachable!(),
            _ = download.fetch_certificate(slot, fast_request, || true) => {}
        }
        assert!(
            start.elapsed() < Duration::from_secs(10),
            "known issue: one slow validator delays the download"
        );
    }
}
