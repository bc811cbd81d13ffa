//! The thread of the scrub, and its pace.

use std::{
    convert::Infallible,
    time::{Duration, Instant},
};

use flume::{Receiver, RecvTimeoutError};
use metrics::{Counter, counter};
use quorumpay_service::lower_thread_priority;

use super::{input::EventInbox, side_budget::SideBudget};
use crate::{Event, ScrubHost, Scrubber, Stopped};

/// A twelfth of a slow disk's bandwidth: 1.4 TB a day, which is three times the growth at the peak.
const BYTES_PER_SECOND: f64 = 16e6;
/// The bytes between two pauses, which a slow disk reads in about a millisecond.
const STEP_BYTES: usize = 256 << 10;
/// A small entry costs two system calls, and so counts as this much.
const MIN_READ_BYTES: usize = 1024;
/// The time between two checks for a failed read, while no pass runs.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
/// Divides the rate while the listed gateways' votes queue.
const BACKLOG_DIVISOR: u32 = 8;
const NICENESS: i32 = 10;

struct ScrubThread<'a> {
    inbox: &'a EventInbox,
    budget: &'a SideBudget,
    /// Disconnects when the validator stops.
    running: &'a Receiver<Infallible>,
    unpaced_bytes: usize,
    read_bytes: Counter,
}

impl ScrubThread<'_> {
    fn wait_for(&self, duration: Duration) -> Result<(), Stopped> {
        match self.running.recv_timeout(duration) {
            Err(RecvTimeoutError::Timeout) => Ok(()),
            Err(RecvTimeoutError::Disconnected) => Err(Stopped),
        }
    }
}

impl ScrubHost for ScrubThread<'_> {
    fn pace_read(&mut self, byte_count: usize) -> Result<(), Stopped> {
        self.read_bytes.increment(byte_count as u64);
        self.unpaced_bytes += byte_count.max(MIN_READ_BYTES);
        if self.unpaced_bytes < STEP_BYTES && !self.running.is_disconnected() {
            return Ok(());
        }
        let seconds = std::mem::take(&mut self.unpaced_bytes) as f64 / BYTES_PER_SECOND;
        let divisor = if self.budget.should_slow_background_work() { BACKLOG_DIVISOR } else { 1 };
        self.wait_for(Duration::from_secs_f64(seconds) * divisor)
    }

    fn request_snapshot(&mut self) {
        self.inbox.send_event(Event::SnapshotDamaged);
    }
}

/// Runs one pass after another, with a pause of `interval` after each.
pub fn run_scrub(
    mut scrubber: Scrubber,
    interval: Duration,
    running: &Receiver<Infallible>,
    inbox: &EventInbox,
    budget: &SideBudget,
) -> Result<Infallible, Stopped> {
    lower_thread_priority(NICENESS);
    counter!("quorumpay_validator_repairs_total").increment(0);
    let read_bytes = counter!("quorumpay_validator_scrubbed_bytes_total");
    let mut thread = ScrubThread { inbox, budget, running, unpaced_bytes: 0, read_bytes };
    loop {
        scrubber.run_pass(&mut thread)?;
        let end_time = Instant::now();
        while end_time.elapsed() < interval {
            scrubber.follow_failed_reads(&mut thread)?;
            thread.wait_for(IDLE_INTERVAL)?;
        }
    }
}
