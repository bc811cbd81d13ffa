//! The task that runs the state machine.

use std::time::Duration;

use flume::Sender;
use quorumpay_service::{Clock, Readiness, read_unix_time};
use tokio::{task::yield_now, time::timeout_at};

use super::{
    input::{Input, Inputs, ReceiptTimer},
    monitoring,
    router::Router,
};
use crate::{Action, Commit, Effect, Event, Validator};

/// How long the task runs before the connections on its thread, if there are any, get their turn.
const TIME_SLICE: Duration = Duration::from_micros(200);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// How long admitted requests may take to finish at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

pub struct StateTask {
    pub validator: Validator,
    pub inputs: Inputs,
    pub commits: Sender<Commit>,
    pub chunks: Sender<Option<Vec<u8>>>,
    pub router: Router,
    pub readiness: Readiness,
}

impl StateTask {
    /// Runs until [`Input::Stop`], and then until the admitted requests are answered.
    pub async fn run(mut self) {
        let clock = Clock::new();
        let (mut next_status, mut slice_end) = (Duration::ZERO, Duration::ZERO);
        let (mut stop_deadline, mut has_work) = (None, true);
        while stop_deadline.is_none_or(|time| !self.validator.is_idle() && clock.now() < time) {
            let mut first = None;
            if !has_work && self.inputs.is_empty() {
                let deadline = clock.to_instant(self.validator.get_next_timeout());
                first = timeout_at(deadline, self.inputs.receive_input()).await.ok().flatten();
                slice_end = clock.now() + TIME_SLICE;
            } else if clock.now() >= slice_end {
                yield_now().await;
                slice_end = clock.now() + TIME_SLICE;
            }
            let now = clock.now();
            self.validator.set_unix_time(read_unix_time());
            for input in first.into_iter().chain(self.inputs.take_queued()) {
                match input {
                    Input::Request(..) if stop_deadline.is_some() => {}
                    Input::Request(request, timer) => {
                        if let Some(ReceiptTimer { received_at, histogram }) = timer {
                            histogram.record(received_at.elapsed());
                        }
                        self.validator.handle_event(now, Event::Request(request));
                    }
                    Input::Event(event) => self.validator.handle_event(now, event),
                    Input::ContinueSnapshot { base_row_count } => {
                        self.chunks.send(self.validator.continue_snapshot(base_row_count)).ok();
                    }
                    Input::Stop => stop_deadline = Some(now + DRAIN_TIMEOUT),
                }
            }
            has_work = self.validator.run_step(now) | self.run_effects(&clock);
            if now >= next_status {
                monitoring::record_status(&self.validator.get_status(), &self.readiness);
                next_status = now + STATUS_INTERVAL;
            }
        }
    }

    /// Carries out the effects that are due, and returns whether a job ran here. It then leaves the
    /// commit to the next call, so that batches which arrived meanwhile can share it.
    fn run_effects(&mut self, clock: &Clock) -> bool {
        while let Some(effect) = self.validator.poll_effect(clock.now()) {
            match effect {
                Effect::Action(Action::Job(job)) if !self.router.has_workers(job.get_class()) => {
                    let completion = job.run();
                    self.validator.handle_event(clock.now(), Event::Completed(completion));
                    return true;
                }
                Effect::Action(action) => self.router.route_action(action),
                Effect::Commit(commit) => drop(self.commits.send(commit)),
            }
        }
        false
    }
}
