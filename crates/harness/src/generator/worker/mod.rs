//! One thread of all honest sources: its event loop and its jobs.
//!
//! The client resends each operation until its timeout. Only then does the worker submit it again,
//! as a wallet does.
//!
//! After the drain, a worker keeps resending the transfers that it signed until each is final.
//! Relays could complete them at any later time, so the ledger is exact only when none is open.

mod arrivals;
mod preflights;
mod replies;

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use anyhow::Result;
use foldhash::HashMap;
use quorumpay_client::CertifiedTransfer;
use quorumpay_crypto::SignedDigest;
use quorumpay_protocol::HashedRecord;
use tokio::sync::mpsc;

use super::{
    MAX_ARRIVALS_PER_ROUND, Partition, Plan,
    abandoned::AbandonedTransferGenerator,
    choose_round_time,
    connections::Connections,
    job::{Job, Payment, PreflightTask, Task},
    outputs::OutputSampler,
    recorder::Recorder,
    replay::{ReplayWindow, SettledTransfer},
    retries::RetryQueue,
    schedule::{Arrival, Random, Schedule, create_random},
    timer::Timer,
    wallets::{WalletLimits, Wallets},
};
use crate::{disposable_key::Seed, report::Measurements, workload::TrafficKind};

/// After the drain, the run fails if no open transfer becomes final for this long.
pub const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(30);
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
    /// Selects its share of the connections. [`Plan::owners`] selects its senders.
    partition: Partition,
    random: Random,
    schedule: Schedule<'a>,
    sources: Vec<Source<'a>>,
    recorder: Recorder<'a>,
    connections: Connections,
    wallets: Wallets,
    /// The tags of the jobs that a gateway has shed, and that their client resends.
    shed_tags: mpsc::UnboundedReceiver<u64>,
    abandoned_generator: Option<AbandonedTransferGenerator>,
    /// The payments of this iteration of the event loop, which lack their signatures.
    unsigned: Vec<(Seed, Arrival, Box<Payment>)>,
    /// The same for its preflights.
    unsigned_preflights: Vec<(SignedDigest, (Arrival, Box<PreflightTask>))>,
    /// The certificates of `"wallet"` payments, ascending by the time of their delivery.
    deliveries: VecDeque<(Duration, Arrival, CertifiedTransfer)>,
    jobs: HashMap<u64, Job>,
    next_tag: u64,
    retries: RetryQueue,
    /// Each sender with a transfer in flight, and the arrivals that wait for it.
    busy_senders: HashMap<u32, VecDeque<Arrival>>,
    waiting_count: usize,
    /// The jobs with a [`Task::Payment`].
    open_payment_count: usize,
    last_certificate_time: Duration,
    replay_window: &'a ReplayWindow,
    /// Final transfers that are not in `replay_window` yet.
    settled: Vec<SettledTransfer>,
}

impl<'a> Worker<'a> {
    pub fn new(
        plan: &'a Arc<Plan>,
        index: u32,
        replay_window: &'a ReplayWindow,
        wallet_limits: &WalletLimits,
    ) -> Result<Self> {
        let traffic = &plan.workload.traffic;
        let partition = plan.shard.split(index, plan.owners.get_worker_count());
        let is_owned = move |sender| plan.owners.is_owner(index, sender);
        let (overload_observer, shed_tags) = mpsc::unbounded_channel();
        let mut connections = Connections::with_default_clients(overload_observer);
        let mut sources: Vec<Source> = Vec::new();
        for each in traffic {
            // Sources without a `connections` key share the pool of their interface.
            let shared = traffic.iter().zip(&sources).find(|(other, _)| {
                other.kind.is_honest()
                    && other.interface == each.interface
                    && other.connections.or(each.connections).is_none()
            });
            let pool = match shared {
                _ if !each.kind.is_honest() => 0..0,
                Some((_, source)) => source.pool.clone(),
                None => connections.open_pool(plan, partition, each)?,
            };
            sources.push(Source { outputs: OutputSampler::new(each, &plan.accounts), pool });
        }
        let wallets = Wallets::connect(plan, wallet_limits, |source| {
            sources[source]
                .pool
                .clone()
                .map(|index| (index, connections.get_home_gateway(index)))
                .collect()
        });
        let scheduled = traffic.iter().enumerate().filter(|(_, each)| each.kind.is_honest());
        let scheduled = scheduled.map(|(index, each)| (index, each.senders.first));
        let abandons =
            traffic.iter().any(|each| matches!(each.kind, TrafficKind::Abandoned { .. }));
        Ok(Self {
            plan,
            partition,
            random: create_random(plan.traffic_seed, "outputs", partition.index.into()),
            schedule: Schedule::new(&plan.workload, plan.traffic_seed, is_owned, scheduled),
            sources,
            recorder: Recorder::new(plan),
            connections,
            wallets,
            shed_tags,
            abandoned_generator: abandons
                .then(|| AbandonedTransferGenerator::connect(plan.network.clone())),
            unsigned: Vec::new(),
            unsigned_preflights: Vec::new(),
            deliveries: VecDeque::new(),
            jobs: HashMap::default(),
            next_tag: 0,
            retries: RetryQueue::default(),
            busy_senders: HashMap::default(),
            waiting_count: 0,
            open_payment_count: 0,
            last_certificate_time: Duration::ZERO,
            replay_window,
            settled: Vec::new(),
        })
    }

    pub async fn run(mut self) -> Result<Measurements> {
        let mut timer = Timer::new()?;
        let mut round_time = Duration::ZERO;
        let mut deadline = Duration::ZERO;
        while !self.is_finished(self.plan.get_time()) {
            tokio::select! {
                biased;
                Some(tag) = self.shed_tags.recv() => self.handle_overload(tag),
                completions = self.connections.receive() => self.handle_completions(completions),
                certified = receive_abandoned(&mut self.abandoned_generator) => self.handle_abandoned(certified),
                results = self.wallets.receive_results() => self.handle_wallet_results(results?)?,
                result = timer.sleep_until(self.plan.start + deadline) => result?,
            }
            while let Ok(tag) = self.shed_tags.try_recv() {
                self.handle_overload(tag);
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
            self.submit_preflights(now);
            self.submit_payments(now);
            self.connections.flush();
            let delivery_time = self.deliveries.front().map(|(time, ..)| *time);
            let resend_time = self.retries.get_next_time().into_iter().chain(delivery_time).min();
            let times = [self.schedule.get_next_time(), resend_time];
            deadline = choose_round_time(round_time, times);
        }
        self.finish()
    }

    /// Starts the arrivals, resends and deliveries that are due. Returns whether more are due.
    fn run_round(&mut self, now: Duration) -> bool {
        self.replay_window.try_append(&mut self.settled);
        while let Some(tag) = self.retries.pop_due(now) {
            self.send_job(tag, now);
        }
        let due = std::iter::from_fn(|| self.schedule.pop_due(now));
        let arrivals = Vec::from_iter(due.take(MAX_ARRIVALS_PER_ROUND));
        arrivals.iter().for_each(|arrival| self.plan.sender_states.preload_sender(arrival.sender));
        arrivals.iter().for_each(|arrival| self.handle_arrival(*arrival, now));
        self.start_deliveries(now) || arrivals.len() == MAX_ARRIVALS_PER_ROUND
    }

    fn is_finished(&self, now: Duration) -> bool {
        let drain_end = self.plan.get_drain_end();
        let is_stalled = now > drain_end.max(self.last_certificate_time) + SETTLEMENT_TIMEOUT;
        let is_settled = now > drain_end && (self.open_payment_count == 0 || is_stalled);
        let is_idle = now >= self.plan.get_arrivals_end()
            && self.jobs.is_empty()
            && self.deliveries.is_empty();
        (is_idle || is_settled)
            && self.wallets.get_task_count() == 0
            && self.schedule.get_next_time().is_none()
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
        self.wallets.record_statistics(&mut self.recorder.measurements);
        self.recorder.finish()
    }

    /// Records the result of a job that did not end within the drain.
    fn record_expired(&mut self, job: &Job, now: Duration) {
        if !job.task.follows_result() {
            self.recorder.record_result(&job.arrival, job.expiry_result, now);
        }
        if job.task.is_spendable_sample() {
            self.recorder.record_spendable(&job.arrival, self.plan.get_drain_end());
        }
    }

    fn start_job(&mut self, arrival: Arrival, task: Task, now: Duration) {
        let tag = self.allocate_tag();
        let start_time = (!task.follows_result()).then_some(now);
        self.jobs.insert(tag, Job::new(arrival, task, start_time));
        self.send_job(tag, now);
    }

    fn allocate_tag(&mut self) -> u64 {
        self.next_tag += 1;
        self.next_tag - 1
    }

    /// Sends the request of a job, unless the job has ended.
    fn send_job(&mut self, tag: u64, now: Duration) {
        let Some(job) = self.jobs.get_mut(&tag) else { return };
        job.attempt_count += 1;
        let arrival = job.arrival;
        if let (Some(abandoned_generator), Some(sender)) =
            (&mut self.abandoned_generator, job.task.get_sender())
        {
            abandoned_generator.deliver_withheld_certificate(sender);
        }
        if let TrafficKind::Abandoned { .. } = self.plan.workload.traffic[arrival.source].kind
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
            self.wallets.count_request(&arrival, job.task.get_request_kind());
            self.connections.queue_operation(self.select_connection(&arrival), tag, operation);
        }
    }

    fn select_connection(&self, arrival: &Arrival) -> usize {
        let pool = &self.sources[arrival.source].pool;
        pool.start + self.partition.get_position(arrival.sender) % pool.len()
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
