//! One thread of every traffic kind but equivocation: its event loop and its jobs.
//!
//! After the drain, a worker keeps resending the transfers that it signed until each is final.
//! Relays could complete them at any later time, so the ledger is exact only when none is open.

mod arrivals;
mod replies;

use std::{collections::VecDeque, ops::Range, time::Duration};

use anyhow::Result;
use foldhash::HashMap;
use quorumpay_protocol::{HashedRecord, SignedTransfer};

use super::{
    Partition, Plan,
    abandoned::AbandonedTransferGenerator,
    connections::Connections,
    is_equivocation,
    job::{Job, Payment, RetryQueue, Task},
    outputs::OutputSampler,
    recorder::{ArrivalResult, PUBLISH_INTERVAL, Recorder},
    schedule::{Arrival, Random, Schedule, create_random},
    timer::Timer,
};
use crate::{report::Measurements, workload::TrafficKind};

/// The least time between two rounds of arrivals: the arrivals of one round share a frame.
const PACING_INTERVAL: Duration = Duration::from_millis(1);
/// Arrivals between two flushes: 2.5 ms of signing, after which replies get their turn.
const MAX_ARRIVALS_PER_ROUND: usize = 256;
/// The share of the thread's peak rate that resends may add while arrivals continue.
const RETRY_SHARE: f64 = 0.25;
/// The least budget of resends per second, for threads with a low rate.
const MIN_RETRY_RATE: f64 = 2_000.0;
/// After the drain, the run fails if no open transfer becomes final for this long.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// How long an abandoning sender waits for a quorum before it asks again.
const VOTE_TIMEOUT: Duration = Duration::from_millis(250);
/// Then it uses a driver, which also handles a slot that a relay has completed meanwhile.
const MAX_VOTE_ATTEMPTS: u32 = 8;

struct Source<'a> {
    outputs: OutputSampler<'a>,
    /// The indexes of its connections.
    pool: Range<usize>,
}

pub struct Worker<'a> {
    plan: &'a Plan,
    partition: Partition,
    random: Random,
    schedule: Schedule<'a>,
    sources: Vec<Source<'a>>,
    recorder: Recorder<'a>,
    connections: Connections,
    abandoned_generator: Option<AbandonedTransferGenerator>,
    jobs: HashMap<u64, Job>,
    next_tag: u64,
    retries: RetryQueue,
    /// Each sender with a transfer in flight, and the arrivals that wait for it.
    busy_senders: HashMap<u32, VecDeque<Arrival>>,
    waiting_count: usize,
    /// The jobs with a [`Task::Payment`].
    open_payment_count: usize,
    last_certificate_time: Duration,
    /// The latest final transfers, if a source replays them.
    settled: Option<VecDeque<SignedTransfer>>,
}

impl<'a> Worker<'a> {
    pub fn new(plan: &'a Plan, partition: Partition) -> Result<Self> {
        let traffic = &plan.workload.traffic;
        let mut connections = Connections::default();
        let mut sources: Vec<Source> = Vec::new();
        for each in traffic {
            // Sources without a `connections` key share the pool of their interface.
            let shared = traffic.iter().zip(&sources).find(|(other, _)| {
                other.interface == each.interface
                    && other.connections.or(each.connections).is_none()
            });
            let pool = match shared {
                Some((_, source)) => source.pool.clone(),
                None => connections.open_pool(plan, partition, each.interface, each.connections)?,
            };
            sources.push(Source { outputs: OutputSampler::new(each, &plan.accounts), pool });
        }
        let scheduled = traffic.iter().enumerate().filter(|(_, each)| !is_equivocation(each));
        let scheduled = scheduled.map(|(index, each)| (index, each.senders.first));
        let abandons =
            traffic.iter().any(|each| matches!(each.kind, TrafficKind::Abandoned { .. }));
        let replays = traffic.iter().any(|each| each.kind == TrafficKind::Replay);
        Ok(Self {
            plan,
            partition,
            random: create_random(plan.traffic_seed, "outputs", partition.index.into()),
            schedule: Schedule::new(&plan.workload, plan.traffic_seed, partition, scheduled),
            sources,
            recorder: Recorder::new(plan),
            connections,
            abandoned_generator: abandons
                .then(|| AbandonedTransferGenerator::connect(plan.network.clone())),
            jobs: HashMap::default(),
            next_tag: 0,
            retries: RetryQueue::default(),
            busy_senders: HashMap::default(),
            waiting_count: 0,
            open_payment_count: 0,
            last_certificate_time: Duration::ZERO,
            settled: replays.then(VecDeque::new),
        })
    }

    pub async fn run(mut self) -> Result<Measurements> {
        let mut timer = Timer::new()?;
        let mut round_time = Duration::ZERO;
        let mut deadline = Duration::ZERO;
        while !self.is_finished(self.plan.get_time()) {
            tokio::select! {
                biased;
                completions = self.connections.receive() => self.handle_completions(completions),
                certified = receive_abandoned(&mut self.abandoned_generator) => self.handle_abandoned(certified),
                result = timer.sleep_until(self.plan.start + deadline) => result?,
            }
            while let Some(completions) = self.connections.try_receive() {
                self.handle_completions(completions);
            }
            let now = self.plan.get_time();
            if std::time::Instant::now() >= self.plan.start + deadline {
                let is_behind = self.run_round(now);
                round_time = if is_behind { Duration::ZERO } else { now };
                self.recorder.sample_connections(now, &self.connections);
                self.recorder.publish_if_due(now)?;
            }
            self.connections.flush();
            let times = [self.schedule.get_next_time(), self.retries.get_next_time()];
            let due =
                times.into_iter().flatten().fold(round_time + PUBLISH_INTERVAL, Duration::min);
            deadline = due.max(round_time + PACING_INTERVAL);
        }
        self.finish()
    }

    /// Starts the arrivals and resends that are due. Returns whether more arrivals are due.
    fn run_round(&mut self, now: Duration) -> bool {
        let share = if now < self.plan.get_arrivals_end() { RETRY_SHARE } else { 1.0 };
        let shard_share = f64::from(self.plan.shard.count) / f64::from(self.partition.count);
        let retry_rate = self.plan.get_peak_load(|_| share * shard_share).max(MIN_RETRY_RATE);
        while let Some(tag) = self.retries.pop_due(now, retry_rate) {
            self.send_job(tag, now);
        }
        for _ in 0..MAX_ARRIVALS_PER_ROUND {
            let Some(arrival) = self.schedule.pop_due(now) else { return false };
            self.handle_arrival(arrival, now);
        }
        true
    }

    fn is_finished(&self, now: Duration) -> bool {
        let drain_end = self.plan.get_drain_end();
        let is_stalled = now > drain_end.max(self.last_certificate_time) + SETTLEMENT_TIMEOUT;
        let is_settled = now > drain_end && (self.open_payment_count == 0 || is_stalled);
        let is_idle = now >= self.plan.get_arrivals_end() && self.jobs.is_empty();
        (is_idle || is_settled) && self.schedule.get_next_time().is_none()
    }

    fn finish(mut self) -> Result<Measurements> {
        let now = self.plan.get_time();
        for job in std::mem::take(&mut self.jobs).into_values() {
            self.record_expired(&job, now);
        }
        for arrival in std::mem::take(&mut self.busy_senders).values().flatten() {
            self.record_unsent(arrival, now);
        }
        if self.open_payment_count > 0 {
            self.recorder.measurements.add_violation(format!(
                "{} transfers of honest, funded senders have no certificate {SETTLEMENT_TIMEOUT:?} \
                 after the drain",
                self.open_payment_count
            ));
        }
        self.recorder.finish()
    }

    /// Records the result of a job that did not end within the drain.
    fn record_expired(&mut self, job: &Job, now: Duration) {
        if !matches!(job.task, Task::Spendable) {
            self.recorder.record_result(&job.arrival, job.expiry_result, now);
        }
        if let Task::Spendable | Task::Payment(Payment { notify_spendable: true, .. }) = job.task {
            self.recorder.record_spendable(&job.arrival, self.plan.get_drain_end());
        }
    }

    fn start_job(&mut self, arrival: Arrival, task: Task, now: Duration) {
        let tag = self.next_tag;
        self.next_tag += 1;
        let job = Job {
            arrival,
            task,
            start_time: now,
            attempt_count: 0,
            expiry_result: ArrivalResult::Unfinished,
        };
        self.jobs.insert(tag, job);
        self.send_job(tag, now);
    }

    /// Sends the request of a job, unless the job has ended.
    fn send_job(&mut self, tag: u64, now: Duration) {
        let Some(job) = self.jobs.get_mut(&tag) else { return };
        job.attempt_count += 1;
        let Arrival { source, sender, .. } = job.arrival;
        if let TrafficKind::Abandoned { .. } = self.plan.workload.traffic[source].kind
            && let (Some(abandoned_generator), Task::Payment(payment)) =
                (&mut self.abandoned_generator, &job.task)
        {
            if job.attempt_count <= MAX_VOTE_ATTEMPTS {
                abandoned_generator.request_votes(tag, &payment.signed);
                return self.retries.push_at(tag, now + VOTE_TIMEOUT);
            }
            abandoned_generator.cancel_request(tag);
        }
        if let Some(operation) = job.task.to_operation() {
            let pool = &self.sources[source].pool;
            let index = pool.start + self.partition.get_position(sender) % pool.len();
            self.connections.queue_operation(index, tag, operation);
        }
    }
}

async fn receive_abandoned(
    abandoned_generator: &mut Option<AbandonedTransferGenerator>,
) -> Vec<(u64, HashedRecord)> {
    match abandoned_generator {
        Some(abandoned_generator) => abandoned_generator.receive().await,
        None => std::future::pending().await,
    }
}
