//! The state machine behind a mutex, so that the thread that has an event runs it without a wake-up.
//!
//! Only threads of normal priority take the mutex, and they carry out the effects after releasing it.

use std::time::Duration;

use flume::Sender;
use parking_lot::{Mutex, MutexGuard};
use quorumpay_service::{Clock, read_unix_time};
use tokio::sync::Notify;

use super::{
    input::{Input, ReceiptTimer},
    router::Router,
};
use crate::{Commit, Effect, Event, Job, TrafficClass, Validator};

/// How long admitted requests may take to finish at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

pub struct SharedMachine {
    pub state: Mutex<MachineState>,
    pub clock: Clock,
    pub router: Router,
    pub commits: Sender<Commit>,
    pub chunks: Sender<Option<Vec<u8>>>,
    /// Wakes the state task before its `wake_time`.
    pub work_due: Notify,
}

pub struct MachineState {
    pub validator: Validator,
    /// When the state task runs next without a notification.
    pub wake_time: Duration,
    /// Set by [`Input::Stop`].
    pub stop_deadline: Option<Duration>,
}

impl SharedMachine {
    /// Handles `inputs`, calls `run_steps` with the time, and carries out the effects. Returns the jobs.
    pub fn run_turn(
        &self,
        inputs: impl IntoIterator<Item = Input>,
        run_steps: impl FnOnce(&mut MachineState, Duration),
    ) -> Vec<Job> {
        let mut state = self.state.lock();
        let (now, mut chunk) = (self.clock.now(), None);
        let MachineState { validator, stop_deadline, .. } = &mut *state;
        validator.set_unix_time(read_unix_time());
        for input in inputs {
            match input {
                Input::Request(..) if stop_deadline.is_some() => {}
                Input::Request(request, timer, _permit) => {
                    if let Some(ReceiptTimer { received_at, histogram }) = timer {
                        histogram.record(received_at.elapsed());
                    }
                    validator.handle_event(now, Event::Request(request));
                }
                Input::Event(event) => validator.handle_event(now, event),
                Input::ContinueSnapshot { base_row_count } => {
                    chunk = Some(validator.continue_snapshot(base_row_count))
                }
                Input::Stop => *stop_deadline = Some(now + DRAIN_TIMEOUT),
            }
        }
        run_steps(&mut state, now);
        let (now, mut actions, mut commit) = (self.clock.now(), Vec::new(), None);
        while let Some(effect) = state.validator.poll_effect(now) {
            match effect {
                Effect::Action(action) => actions.push(action),
                Effect::Commit(next) => commit = Some(next),
            }
        }
        let timeout = state.validator.get_next_timeout();
        let is_drained = state.stop_deadline.is_some() && state.validator.is_idle();
        let is_work_due = timeout < state.wake_time || is_drained;
        state.wake_time = state.wake_time.min(timeout);
        // A busy thread would otherwise lock again before a waiting one has woken.
        MutexGuard::unlock_fair(state);

        if let Some(commit) = commit {
            self.commits.send(commit).ok();
        }
        if let Some(chunk) = chunk {
            self.chunks.send(chunk).ok();
        }
        if is_work_due {
            self.work_due.notify_one();
        }
        self.router.send_replies(actions)
    }

    /// Handles `inputs`, and runs the steps that listed gateways wait for. The state task runs the others.
    pub fn run_urgent_turn(&self, inputs: impl IntoIterator<Item = Input>) -> Vec<Job> {
        self.run_turn(
            inputs,
            |MachineState { validator, .. }, now| {
                while validator.has_urgent_step(now) && validator.run_step(now) {}
            },
        )
    }

    /// Hands `jobs` to the workers, except one of the listed gateways, which runs here. Returns its result.
    pub fn run_jobs(&self, mut jobs: Vec<Job>) -> Option<Input> {
        let index = jobs.iter().rposition(|job| job.get_class() == TrafficClass::Gateway);
        let own_job = index.map(|index| jobs.remove(index));
        self.router.start_jobs(jobs);
        Some(Input::Event(Event::Completed(own_job?.run())))
    }
}
