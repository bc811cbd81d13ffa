//! A thread for the listed gateways' sockets. Once it has read them, it continues with their requests, and then
//! sleeps until the next round.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;
use quorumpay_service::{Clock, set_time_slice};
use tokio::runtime::{Builder, Runtime};

use super::{
    input::Inbox,
    rounds::RoundPacer,
    shared_state::{Offer, SharedState},
    socket_load::SocketLoad,
    threads::TURN_TIME_SLICE,
};
use crate::Event;

/// A thread whose sockets have taken longer has a backlog, and leaves the requests to the state thread.
const MAX_READ_DURATION: Duration = Duration::from_millis(2);
/// Side traffic does not wait for shorter rounds, which are too rare.
const MIN_PACED_ROUND_DURATION: Duration = Duration::from_millis(1);

pub struct GatewayThread {
    pub index: usize,
    pub inbox: Inbox,
    pub state: Arc<SharedState>,
    pub socket_load: Arc<SocketLoad>,
}

impl GatewayThread {
    /// Returns a runtime with one thread, which preempts the workers.
    pub fn start(self) -> Result<Runtime> {
        let (index, load, clock) = (self.index, self.socket_load.clone(), Clock::new());
        let pacer = Mutex::new(RoundPacer::new(clock.now()));
        let runtime = Builder::new_multi_thread()
            .on_thread_unpark(move || load.record_wake_up(index, Instant::now()))
            .on_thread_park(move || self.finish_round(&mut pacer.lock(), clock))
            .worker_threads(1)
            .thread_name("gateways")
            .enable_all()
            .build()?;
        runtime.spawn(async { set_time_slice(TURN_TIME_SLICE) });
        Ok(runtime)
    }

    fn finish_round(&self, pacer: &mut RoundPacer, clock: Clock) {
        let read_duration = self.socket_load.record_idle(self.index, Instant::now());
        let start_time = clock.now().saturating_sub(read_duration);
        pacer.record_time(start_time, false);
        let round_duration = pacer.get_round_duration();
        if self.inbox.get_length() == 0 {
            // The thread has only read part of a frame, or the state thread has taken the requests.
        } else if read_duration > MAX_READ_DURATION {
            self.state.wake_state_thread();
        } else {
            let offer = Offer {
                takes_short_jobs: pacer.can_run_job(),
                paces_rounds: round_duration >= MIN_PACED_ROUND_DURATION,
                ..Offer::default()
            };
            let jobs = self.state.run_inputs(offer).jobs;
            if !jobs.is_empty() {
                jobs.into_iter()
                    .for_each(|job| self.state.queue_event(Event::Completed(job.run())));
                self.state.run_inputs(Offer::default());
            }
        }
        let now = clock.now();
        pacer.record_time(now, true);
        thread::sleep((start_time + round_duration).saturating_sub(now));
    }
}
