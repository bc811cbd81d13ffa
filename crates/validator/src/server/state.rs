//! The task that owns the state machine. No other thread waits for it.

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
use crate::{Commit, Effect, Event, Job, Load, TrafficClass, Validator};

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
    /// Whether it shares its thread with the connections, and verifies the listed gateways' batches.
    pub is_single_threaded: bool,
    pub clock: Clock,
    pub pacer: RoundPacer,
    /// When a single thread reads its sockets again.
    pub round_end_time: Duration,
    /// Set by [`Input::Stop`].
    pub stop_deadline: Option<Duration>,
}

impl StateTask {
    /// Runs until [`Input::Stop`], and then until the admitted requests are answered.
    pub async fn run(mut self) {
        let (mut first_input, mut own_jobs) = (None, VecDeque::new());
        let (mut backlog_history, mut usage) = (BacklogHistory::default(), UsageMeter::default());
        loop {
            self.run_turn(first_input.take());
            let mut jobs = self.release_effects();
            let is_own_job = |job: &mut Job| match self.is_single_threaded {
                true => job.get_class() == TrafficClass::Gateway,
                false => job.is_short() && self.pacer.can_run_job(),
            };
            own_jobs.extend(jobs.extract_if(.., is_own_job));
            self.router.start_jobs(jobs);

            let now = self.clock.now();
            self.pacer.record_time(now, true);
            let mut load = self.validator.get_load(now);
            let has_backlog = load.has_vote_backlog || self.socket_load.has_backlog(Instant::now());
            load.has_vote_backlog = backlog_history.record_backlog(now, has_backlog);
            let budget = &self.router.connections.side_budget;
            budget.set_load(load);
            if let Some(core_count) = usage.poll_core_count(now, read_process_cpu_time) {
                budget.set_core_count(core_count);
            }
            self.status_reporter.report_if_due(now, &self.validator);
            if self.stop_deadline.is_some_and(|time| self.validator.is_idle() || now >= time) {
                return;
            }
            first_input = self.wait_for_work(now, !own_jobs.is_empty(), load).await;
            if let Some(job) = own_jobs.pop_front() {
                first_input = Some(Input::Event(Event::Completed(job.run())));
            }
        }
    }

    /// Returns once there is work, with the input that has ended a wait without a round. Within a round, requests and
    /// timers wait for its end or for an urgent event, and a single thread runs no other task.
    async fn wait_for_work(
        &mut self,
        mut now: Duration,
        has_own_job: bool,
        load: Load,
    ) -> Option<Input> {
        let wake_time = if has_own_job { now } else { self.validator.get_next_timeout() };
        let end_time = match self.is_single_threaded {
            true => self.round_end_time,
            false => now + self.pacer.interval.get_duration(),
        };
        if self.inputs.is_empty() && now < wake_time.min(end_time) {
            // These proceed in steps, each of which would otherwise take a round.
            let is_any_event_urgent = load.is_catching_up || self.validator.is_installing();
            self.inputs.block_until(self.clock.to_instant(end_time).into(), is_any_event_urgent);
            now = self.clock.now();
            self.pacer.record_time(now, false);
        }
        if now < end_time {
            return None;
        }
        let mut input = None;
        if self.inputs.is_empty() && now < wake_time {
            tokio::select! {
                received = self.inputs.receive_input() => input = received,
                () = sleep_until(self.clock.to_instant(wake_time)) => {}
            }
            now = self.clock.now();
            self.pacer.record_time(now, false);
        } else {
            yield_now().await;
        }
        self.round_end_time = now + self.pacer.interval.get_duration();
        input
    }

    /// Alternates inputs and steps, until there are none or [`MAX_TURN_DURATION`] has passed.
    fn run_turn(&mut self, mut first_input: Option<Input>) {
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

    /// Sends the replies, starts the commit that is due, and returns the jobs.
    fn release_effects(&mut self) -> Vec<Job> {
        let (now, mut actions, mut commit) = (self.clock.now(), Vec::new(), None);
        while let Some(effect) = self.validator.poll_effect(now) {
            match effect {
                Effect::Action(action) => actions.push(action),
                Effect::Commit(due) => commit = Some(due),
            }
        }
        // The commit's replies to reads must not overtake those of the previous one.
        let jobs = self.router.send_replies(actions);
        if let Some(commit) = commit {
            self.commits.send(commit).ok();
        }
        jobs
    }
}
