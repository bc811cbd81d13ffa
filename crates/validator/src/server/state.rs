//! The state machine with its queues, and the task that runs it on a validator without workers.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use flume::Sender;
use quorumpay_service::{Clock, read_process_cpu_time, read_unix_time};
use tokio::{task::yield_now, time::sleep_until};

use super::{
    input::{Input, Inputs, ReceiptTimer},
    load_meters::{BacklogHistory, UsageMeter},
    monitoring::StatusReporter,
    rounds::RoundPacer,
    router::Router,
    side_budget::SideClass,
    socket_load::SocketLoad,
};
use crate::{Commit, Effect, Event, Job, TrafficClass, Validator};
use quorumpay_storage::Disk;

/// Jobs, replies and the commit are released after this time, even if more steps are ready.
const MAX_TURN_DURATION: Duration = Duration::from_micros(300);
/// How long admitted requests may take to finish at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// The other threads end when this is dropped.
pub struct StateTask {
    pub validator: Validator,
    pub inputs: Inputs,
    pub router: Router,
    pub commits: Sender<Commit>,
    pub chunks: Sender<Option<Vec<u8>>>,
    pub status_reporter: StatusReporter,
    pub socket_load: Arc<SocketLoad>,
    pub clock: Clock,
    pub load: LoadState,
    /// Set by [`Input::Stop`].
    pub stop_deadline: Option<Duration>,
    pub data_disk: Arc<dyn Disk>,
}

impl Drop for StateTask {
    fn drop(&mut self) {
        self.validator.save_shed_transfers(&*self.data_disk);
    }
}

/// What the limits of side traffic follow.
#[derive(Default)]
pub struct LoadState {
    backlog_history: BacklogHistory,
    usage: UsageMeter,
    is_catching_up: bool,
}

impl StateTask {
    /// Runs beside the connections until [`Input::Stop`], and then until the admitted requests are answered. Within a
    /// round it lets no other task run, so the sockets and the timers wait for the round's end.
    pub async fn run(mut self) {
        let (mut first_input, mut own_jobs) = (None, VecDeque::new());
        let (mut pacer, mut end_time) = (RoundPacer::new(self.clock.now()), Duration::ZERO);
        loop {
            let (mut jobs, commit) = self.run_turn(first_input.take());
            self.start_commit(commit);
            own_jobs.extend(jobs.extract_if(.., |job| job.get_class() == TrafficClass::Gateway));
            self.router.start_jobs(jobs);
            if self.is_finished() {
                return;
            }
            let mut now = self.clock.now();
            pacer.record_time(now, true);
            self.inputs.signal.watch_inputs(self.can_delay_inputs());
            if now < end_time && own_jobs.is_empty() && !self.has_work(now) {
                self.inputs.signal.limit_wait(self.clock.to_instant(end_time).into());
                self.inputs.signal.wait_for_deadline();
                now = self.clock.now();
                pacer.record_time(now, false);
            }
            if now >= end_time {
                if own_jobs.is_empty() && !self.has_work(now) {
                    let wake_time = self.clock.to_instant(self.validator.get_next_timeout());
                    tokio::select! {
                        input = self.inputs.receive_input() => first_input = input,
                        () = sleep_until(wake_time) => {}
                    }
                    now = self.clock.now();
                    pacer.record_time(now, false);
                } else {
                    yield_now().await;
                }
                end_time = now + pacer.get_round_duration();
            }
            if let Some(job) = own_jobs.pop_front() {
                first_input = Some(Input::Event(Event::Completed(job.run())));
            }
        }
    }

    /// Handles inputs and steps, and sends the replies. Returns the new jobs, and the commit if one is due.
    pub fn run_turn(&mut self, first_input: Option<Input>) -> (Vec<Job>, Option<Commit>) {
        self.run_steps(first_input);
        let effects = self.release_effects();
        self.report_load();
        effects
    }

    /// Passes `commit` to a store thread.
    pub fn start_commit(&self, commit: Option<Commit>) {
        if let Some(commit) = commit {
            self.commits.send(commit).ok();
        }
    }

    pub fn has_work(&self, now: Duration) -> bool {
        !self.inputs.is_empty() || now >= self.validator.get_next_timeout()
    }

    /// A catch-up and an installation proceed in steps, each of which would otherwise take a round.
    pub fn can_delay_inputs(&self) -> bool {
        !self.load.is_catching_up && !self.validator.is_installing()
    }

    pub fn is_finished(&self) -> bool {
        self.stop_deadline.is_some_and(|time| self.validator.is_idle() || self.clock.now() >= time)
    }

    fn report_load(&mut self) {
        let LoadState { backlog_history, usage, is_catching_up } = &mut self.load;
        let now = self.clock.now();
        let mut load = self.validator.get_load(now);
        *is_catching_up = load.is_catching_up;
        let has_backlog = load.has_vote_backlog || self.socket_load.has_backlog(Instant::now());
        load.has_vote_backlog = backlog_history.record_backlog(now, has_backlog);
        let budget = &self.router.connections.side_budget;
        budget.set_load(load);
        if let Some(core_count) = usage.poll_core_count(now, read_process_cpu_time) {
            budget.set_core_count(core_count);
        }
        self.status_reporter.report_if_due(now, &self.validator);
    }

    /// Alternates inputs and steps, until there are none or [`MAX_TURN_DURATION`] has passed.
    fn run_steps(&mut self, mut first_input: Option<Input>) {
        let mut now = self.clock.now();
        let end_time = now + MAX_TURN_DURATION;
        self.validator.set_unix_time(read_unix_time());
        loop {
            self.inputs.renew_quotas();
            while let Some(input) = first_input.take().or_else(|| self.inputs.take_queued()) {
                self.handle_input(now, input);
                now = self.charge_time(now);
                if now >= end_time {
                    break;
                }
            }
            let has_run_step = self.validator.run_step(now);
            now = self.charge_time(now);
            if !has_run_step || now >= end_time {
                return;
            }
        }
    }

    /// Charges the time since `start_time` to the class that the validator has served, and returns the present time.
    fn charge_time(&mut self, start_time: Duration) -> Duration {
        let now = self.clock.now();
        if let Some(class) =
            self.validator.take_served_class().and_then(SideClass::from_traffic_class)
        {
            self.router.connections.side_budget.charge_time(class, now - start_time);
        }
        now
    }

    fn handle_input(&mut self, now: Duration, input: Input) {
        match input {
            Input::Request(..) if self.stop_deadline.is_some() => {}
            Input::Request(request, timer, _permit) => {
                if let Some(ReceiptTimer { received_at, histogram }) = timer {
                    histogram.record(received_at.elapsed());
                }
                self.validator.handle_event(now, Event::Request(request));
            }
            Input::Event(event) => self.validator.handle_event(now, event),
            Input::ContinueSnapshot { base_row_count } => {
                self.chunks.send(self.validator.continue_snapshot(base_row_count)).ok();
            }
            Input::Stop => self.stop_deadline = Some(now + DRAIN_TIMEOUT),
        }
    }

    /// The replies leave before the commit starts, whose replies to reads must not overtake them.
    fn release_effects(&mut self) -> (Vec<Job>, Option<Commit>) {
        let (now, mut actions, mut commit) = (self.clock.now(), Vec::new(), None);
        while let Some(effect) = self.validator.poll_effect(now) {
            match effect {
                Effect::Action(action) => actions.push(action),
                Effect::Commit(due) => commit = Some(due),
            }
        }
        (self.router.send_replies(actions), commit)
    }
}
