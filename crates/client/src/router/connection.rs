//! One connection to a gateway: what it has received, and whether it is alive.
//!
//! While the validators stall, no gateway answers payments. So silence alone only causes a probe,
//! which a gateway answers without the validators, and only an unanswered probe is a failure.

use std::time::Duration;

use bytes::Bytes;
use quorumpay_protocol::{Committee, codec};
use quorumpay_sansio::{Backoff, Timer};

use crate::{Operation, stream::FrameBuilder};

/// The silence that precedes a probe: above the normal latency of a payment.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(100);
/// The delay doubles while only probes are answered, so a stall of 2 s costs four per client.
const PROBE_BACKOFF: Backoff = Backoff::new(MIN_PROBE_DELAY, Duration::from_millis(800));
/// The wait for a probe's reply, beyond the link's delays. A healthy host pauses for up to 200 ms.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// The round trip until one is measured: that between antipodes.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(300);
/// Above the round trip of a geostationary link. A longer sample measures an outage.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
/// The slowest supported link, 128 kbit/s.
pub const MIN_BYTES_PER_SECOND: u64 = 16_000;
/// The shortest duration of a bandwidth sample, because a shaper passes a short burst at any speed.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(100);

/// A time, and the number of bytes that had been queued on the connection by then.
#[derive(Clone, Copy, Default)]
pub struct SendPosition {
    pub time: Duration,
    offset: u64,
}

#[derive(Default)]
pub struct Connection {
    unsent: FrameBuilder,
    sent_offset: u64,
    /// The gateway reads in order, so a reply acknowledges all bytes up to the end of its request.
    acknowledged_offset: u64,
    /// The last input, or the start of the wait for a reply if that is later.
    silence_start: Duration,
    /// The last arrival of part of a frame, until the frame is complete.
    partial_frame_time: Option<Duration>,
    probe: Option<SendPosition>,
    /// The probes that were answered since the last other reply.
    probe_count: u32,
    is_silent: bool,
    round_trip: Option<Duration>,
    sample_start: SendPosition,
    /// The highest measured upload rate, which is a lower bound on the bandwidth.
    bytes_per_second: u64,
}

impl Connection {
    /// Returns whether a probe has timed out, and nothing has arrived since.
    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.unwrap_or(INITIAL_ROUND_TRIP)
    }

    pub fn is_acknowledged(&self, position: SendPosition) -> bool {
        position.offset <= self.acknowledged_offset
    }

    /// Returns whether a frame is incomplete, and part of it has arrived at or after `time`.
    pub fn is_receiving_since(&self, time: Duration) -> bool {
        self.partial_frame_time >= Some(time)
    }

    /// Returns how long the unacknowledged bytes up to `position` take at half the measured rate.
    pub fn estimate_upload_time(&self, position: SendPosition) -> Duration {
        let byte_count = position.offset.saturating_sub(self.acknowledged_offset);
        let rate = (self.bytes_per_second / 2).max(MIN_BYTES_PER_SECOND);
        Duration::from_micros(byte_count * 1_000_000 / rate)
    }

    /// Records that the gateway owes a reply again, after a time in which it owed none.
    pub fn start_waiting(&mut self, now: Duration) {
        self.silence_start = now;
    }

    pub fn queue_known_keys(&mut self, committee: &Committee) {
        self.unsent.push_known_keys(committee);
    }

    /// Queues `operation`, and returns the position of its end.
    pub fn queue_operation(
        &mut self,
        now: Duration,
        tag: u64,
        operation: &Operation,
    ) -> SendPosition {
        if now >= self.sample_start.time + 2 * MIN_SAMPLE_DURATION
            && self.is_acknowledged(self.sample_start)
        {
            self.sample_start = SendPosition { time: now, offset: self.sent_offset };
        }
        let length = codec::get_encoded_length(&(tag, operation)) as u64;
        let end = SendPosition { time: now, offset: self.sent_offset + length };
        // A probe behind a long upload would find a dead gateway only after that upload's time.
        if self.estimate_upload_time(end) > MIN_PROBE_DELAY {
            self.queue_probe(now);
        }
        self.unsent.push_operation(tag, operation);
        self.sent_offset = end.offset;
        end
    }

    /// The connection loses nothing, so an unanswered probe is never repeated.
    fn queue_probe(&mut self, now: Duration) {
        if self.probe.is_none() {
            self.probe = Some(SendPosition { time: now, offset: self.sent_offset });
            self.unsent.push_probe();
        }
    }

    pub fn take_frames(&mut self) -> Vec<Bytes> {
        self.unsent.take_frames()
    }

    pub fn record_input(&mut self, now: Duration, is_frame_complete: bool) {
        (self.silence_start, self.is_silent) = (now, false);
        self.partial_frame_time = (!is_frame_complete).then_some(now);
    }

    pub fn record_probe_reply(&mut self, now: Duration) {
        if let Some(probe) = self.probe.take() {
            // Only a probe can raise the estimate: other replies include the validators' time.
            self.round_trip = None;
            self.probe_count = self.probe_count.saturating_add(1);
            self.acknowledge_position(now, probe);
        }
    }

    /// Records a reply to the operation that ends at `position`.
    pub fn record_reply(&mut self, now: Duration, position: SendPosition) {
        self.probe_count = 0;
        self.acknowledge_position(now, position);
    }

    fn acknowledge_position(&mut self, now: Duration, position: SendPosition) {
        let latency = now.saturating_sub(position.time);
        self.round_trip = Some(latency.min(self.round_trip.unwrap_or(MAX_ROUND_TRIP)));
        self.acknowledged_offset = self.acknowledged_offset.max(position.offset);
        let byte_count = position.offset.saturating_sub(self.sample_start.offset);
        let duration = now.saturating_sub(self.sample_start.time).max(MIN_SAMPLE_DURATION);
        let rate = byte_count * 1000 / duration.as_millis() as u64;
        self.bytes_per_second = self.bytes_per_second.max(rate);
    }

    /// Probes a gateway that owes a reply. Returns true when it becomes silent.
    pub fn poll_silence(&mut self, timer: &mut Timer) -> bool {
        let probe_time = self.silence_start + PROBE_BACKOFF.get_delay(self.probe_count);
        if self.probe.is_none() && timer.poll_deadline(probe_time) {
            self.queue_probe(timer.now);
        }
        let Some(probe) = self.probe.filter(|_| !self.is_silent) else { return false };
        let timeout = PROBE_TIMEOUT + 2 * self.get_round_trip() + self.estimate_upload_time(probe);
        if timer.poll_deadline(probe.time.max(self.silence_start) + timeout) {
            // The cause may be a link that has become slower.
            (self.is_silent, self.bytes_per_second) = (true, 0);
        }
        self.is_silent
    }
}
