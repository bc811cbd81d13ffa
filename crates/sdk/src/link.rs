//! The concurrent requests to one server, which share its connections and its bandwidth.

use std::time::Duration;

use parking_lot::Mutex;
use quorumpay_wallet_core::RequestError;
use tokio::sync::{Semaphore, SemaphorePermit};

/// More requests would spend their timeouts waiting for the host's thread.
const MAX_OPEN_REQUESTS: usize = 128;
/// 64 kbit/s.
const MICROSECONDS_PER_BYTE: u64 = 125;
/// Each other request can get a packet before this one gets its next.
const PACKET_BYTES: u64 = 1500;
/// A wallet delivers up to 64 certificates of 4 KB at once. Uploads show no progress, so this bounds
/// how long those of other requests hide a silent server.
const MAX_SHARED_UPLOAD_BYTES: u64 = 256 << 10;

pub struct Link {
    permits: Semaphore,
    traffic: Mutex<Traffic>,
    /// The end of the latest `Retry-After` of a provider or a proxy, and its error.
    pause: Mutex<Option<(Duration, RequestError)>>,
}

#[derive(Default)]
struct Traffic {
    /// The bodies of the open requests.
    upload_bytes: u64,
    /// All responses so far.
    download_bytes: u64,
}

impl Link {
    pub fn new() -> Self {
        Self {
            permits: Semaphore::new(MAX_OPEN_REQUESTS),
            traffic: Mutex::default(),
            pause: Mutex::default(),
        }
    }

    pub fn start_pause(&self, end_time: Duration, error: RequestError) {
        let mut pause = self.pause.lock();
        if pause.as_ref().is_none_or(|(earlier_end, _)| *earlier_end < end_time) {
            *pause = Some((end_time, error));
        }
    }

    /// Returns until when the server must get no request, and why.
    pub fn get_pause(&self, now: Duration) -> Option<(Duration, RequestError)> {
        self.pause.lock().clone().filter(|(end_time, _)| now < *end_time)
    }

    /// Waits until the server has fewer than [`MAX_OPEN_REQUESTS`].
    pub async fn open_request(&self, sent_bytes: u64) -> OpenRequest<'_> {
        let _permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let mut traffic = self.traffic.lock();
        traffic.upload_bytes += sent_bytes;
        OpenRequest {
            link: self,
            _permit,
            sent_bytes,
            download_offset: traffic.download_bytes,
            peak_request_count: 0,
            peak_upload_bytes: 0,
        }
    }
}

pub struct OpenRequest<'a> {
    link: &'a Link,
    _permit: SemaphorePermit<'a>,
    sent_bytes: u64,
    download_offset: u64,
    peak_request_count: usize,
    peak_upload_bytes: u64,
}

impl OpenRequest<'_> {
    /// Returns the time that the slowest link needs for the request's bytes so far, and for those of
    /// concurrent requests up to an equal share each. Socket buffers and proxies hide when a body
    /// has really left, so its size counts from the start.
    pub fn compute_transmission_time(&mut self, received_bytes: u64) -> Duration {
        let traffic = self.link.traffic.lock();
        let request_count = MAX_OPEN_REQUESTS - self.link.permits.available_permits();
        self.peak_request_count = self.peak_request_count.max(request_count);
        self.peak_upload_bytes = self.peak_upload_bytes.max(traffic.upload_bytes);
        let total_bytes = self.peak_upload_bytes.min(self.sent_bytes + MAX_SHARED_UPLOAD_BYTES)
            + (traffic.download_bytes - self.download_offset);
        let share_bytes = self.sent_bytes + received_bytes + PACKET_BYTES;
        let byte_count = total_bytes.min(self.peak_request_count as u64 * share_bytes);
        Duration::from_micros(byte_count * MICROSECONDS_PER_BYTE)
    }

    pub fn record_download(&self, byte_count: u64) {
        self.link.traffic.lock().download_bytes += byte_count;
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        self.link.traffic.lock().upload_bytes -= self.sent_bytes;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn other_responses_extend_a_timeout_by_one_share_each() {
        let link = Link::new();
        let [mut silent, other] =
            [0, 0].map(|size| link.open_request(size).now_or_never().unwrap());
        assert_eq!(silent.compute_transmission_time(0), Duration::ZERO);
        other.record_download(1 << 30);
        assert_eq!(silent.compute_transmission_time(0), Duration::from_millis(375));
    }

    #[test]
    fn request_beyond_the_limit_waits() {
        let link = Link::new();
        let open_request = || link.open_request(0).now_or_never();
        let mut requests = Vec::from_iter(std::iter::from_fn(open_request).take(1000));
        assert_eq!(requests.len(), MAX_OPEN_REQUESTS);
        requests.pop();
        assert!(open_request().is_some());
    }
}
