//! A timer with microsecond resolution.
//!
//! Tokio's timer rounds up to whole milliseconds twice, which would add up to 2 ms to every
//! latency, because latency counts from the scheduled arrival.

use std::{io, time::Instant};

use tokio_timerfd::Delay;

pub struct Timer(Delay);

impl Timer {
    pub fn new() -> io::Result<Self> {
        Delay::new(Instant::now()).map(Self)
    }

    /// Waits for `deadline`. It lets other tasks run even if that has passed. Cancel-safe.
    pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        if Instant::now() >= deadline {
            tokio::task::yield_now().await;
            return Ok(());
        }
        if self.0.deadline() != deadline {
            self.0.reset(deadline);
        }
        (&mut self.0).await
    }
}
