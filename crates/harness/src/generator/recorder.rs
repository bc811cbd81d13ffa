//! Turns the events of one thread into measurements, live progress and history.

use std::time::Duration;

use anyhow::Result;
use quorumpay_client::Reply;
use quorumpay_protocol::{SignedTransfer, Transfer};
use rustix::time::{ClockId, clock_gettime};

use super::{Plan, connections::Connections, schedule::Arrival};
use crate::{
    history::{Event, HistoryBuffer},
    report::{LATENCY_LIMITS, Latency, Measurements},
};

/// How often a thread adds to the shared [`Progress`].
pub const PUBLISH_INTERVAL: Duration = Duration::from_millis(100);

/// What all threads have seen since the reader last took the value. It includes the warm-up.
#[derive(Default)]
pub struct Progress {
    pub arrival_count: u64,
    pub result_count: u64,
    pub transfer_count: u64,
    /// The latency of the completed arrivals.
    pub latency: Latency,
}

/// How an arrival ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArrivalResult {
    Completed,
    /// A dishonest request that the network did not serve, or a payment that its sender cannot
    /// fund. Like `Expired`, it has no latency.
    Refused,
    /// Its wallet has proven that it is never made.
    Expired {
        is_cancelled: bool,
    },
    Unfinished,
    /// Unfinished, and the last reply was `overloaded`.
    Shed,
}

pub struct Recorder<'a> {
    plan: &'a Plan,
    pub measurements: Measurements,
    history: Option<HistoryBuffer<'a>>,
    progress: Progress,
    next_publish_time: Duration,
    /// The thread's CPU time at the start and at the end of the measured time.
    cpu_times: [Option<Duration>; 2],
}

impl<'a> Recorder<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        Self {
            plan,
            measurements: Measurements::new(&plan.workload, plan.audit_seed),
            history: plan.history.as_ref().map(HistoryBuffer::new),
            progress: Progress::default(),
            next_publish_time: Duration::ZERO,
            cpu_times: [None; 2],
        }
    }

    /// Returns the history, if the run records one.
    pub fn get_history(&mut self) -> Option<&mut HistoryBuffer<'a>> {
        self.history.as_mut()
    }

    pub fn record_event(&mut self, build_event: impl FnOnce() -> Event) {
        if let Some(history) = &mut self.history {
            history.record_event(build_event());
        }
    }

    /// Adds the state of `account` before the run to the history.
    pub fn record_initial_state(&mut self, account: u32) {
        if let Some(history) = &mut self.history {
            let state = self.plan.sender_states.get_initial_state(account);
            history.record_account(self.plan.accounts.get_address(account), state);
        }
    }

    /// Adds a reply to `signed` to the history.
    pub fn record_reply(&mut self, signed: &SignedTransfer, reply: &Reply) {
        if let Some(history) = &mut self.history {
            history.record_reply(|| signed.transfer.compute_id(self.plan.network.get_id()), reply);
        }
    }

    /// Records that the thread took `arrival` from the schedule at `now`.
    pub fn record_arrival(&mut self, arrival: &Arrival, now: Duration) {
        self.progress.arrival_count += 1;
        if arrival.time >= self.plan.workload.warmup {
            let delays = match self.measurements.sources[arrival.source].is_honest {
                true => &mut self.measurements.pacing_delay,
                false => &mut self.measurements.attack_pacing_delay,
            };
            delays.record(now.saturating_sub(arrival.time));
        }
    }

    pub fn record_confirmation(&mut self, arrival: &Arrival) {
        if let Some(second) = self.get_measured_second(arrival.time) {
            self.measurements.sources[arrival.source].seconds[second].confirmed += 1;
        }
    }

    /// Records the one result of `arrival`. A completion after the drain counts as unfinished.
    pub fn record_result(&mut self, arrival: &Arrival, mut result: ArrivalResult, now: Duration) {
        let drain_end = self.plan.get_drain_end();
        if result == ArrivalResult::Completed && now > drain_end {
            result = ArrivalResult::Unfinished;
        }
        let end = if result == ArrivalResult::Completed { now } else { drain_end };
        let latency = end.saturating_sub(arrival.time);
        self.progress.result_count += 1;
        if result == ArrivalResult::Completed {
            self.progress.latency.record(latency);
            if let Some(second) = self.get_measured_second(now) {
                self.measurements.sources[arrival.source].seconds[second].goodput += 1;
            }
        }
        let Some(second) = self.get_measured_second(arrival.time) else { return };
        let source = &mut self.measurements.sources[arrival.source];
        let second = &mut source.seconds[second];
        match result {
            ArrivalResult::Completed => {
                second.completed += 1;
                for (count, limit) in source.timely_counts.iter_mut().zip(LATENCY_LIMITS) {
                    *count += u64::from(latency <= limit);
                }
            }
            ArrivalResult::Refused => second.refused += 1,
            ArrivalResult::Expired { is_cancelled } => {
                second.expired += 1;
                second.cancelled += u64::from(is_cancelled);
            }
            ArrivalResult::Unfinished => second.unfinished += 1,
            ArrivalResult::Shed => {
                second.unfinished += 1;
                second.shed += 1;
            }
        }
        if !matches!(result, ArrivalResult::Refused | ArrivalResult::Expired { .. }) {
            second.record_latency(latency);
            source.latency.record(latency);
        }
    }

    /// Records the age of `arrival`, if it is measured, as its time until spendable.
    pub fn record_spendable(&mut self, arrival: &Arrival, now: Duration) {
        if arrival.time >= self.plan.workload.warmup {
            let age = now.min(self.plan.get_drain_end()).saturating_sub(arrival.time);
            self.measurements.sources[arrival.source].spendable.record(age);
        }
    }

    pub fn record_overload_refusal(&mut self, arrival: &Arrival, delay: Duration) {
        if arrival.time >= self.plan.workload.warmup {
            self.measurements.sources[arrival.source].overload_refusal.record(delay);
        }
    }

    /// Adds a transfer to the ledger when its first certificate is verified.
    pub fn record_certified(&mut self, transfer: &Transfer, now: Duration) {
        self.measurements.ledger.apply_transfer(transfer);
        self.progress.transfer_count += 1;
        if let Some(second) = self.get_measured_second(now) {
            self.measurements.transfer_counts[second] += 1;
            self.measurements.output_count += transfer.count_outputs() as u64;
        }
    }

    /// Keeps the lowest count of open connections in the measured time. It counts only when
    /// [`Self::publish_if_due`] is due, and so must be called before that.
    pub fn sample_connections(&mut self, now: Duration, connections: &Connections) {
        if now >= self.next_publish_time && self.get_measured_second(now).is_some() {
            let (counts, lowest) =
                (connections.count_connected(), &mut self.measurements.connections);
            if lowest.clients == 0 || counts.min_open < lowest.min_open {
                *lowest = counts;
            }
        }
    }

    /// Must be called at least once per [`PUBLISH_INTERVAL`].
    pub fn publish_if_due(&mut self, now: Duration) -> Result<()> {
        let boundaries = [self.plan.workload.warmup, self.plan.get_arrivals_end()];
        for (cpu_time, boundary) in self.cpu_times.iter_mut().zip(boundaries) {
            if cpu_time.is_none() && now >= boundary {
                *cpu_time = Some(clock_gettime(ClockId::ThreadCPUTime).try_into()?);
            }
        }
        if now < self.next_publish_time {
            return Ok(());
        }
        self.next_publish_time = now + PUBLISH_INTERVAL;
        let (own, mut shared) = (std::mem::take(&mut self.progress), self.plan.progress.lock());
        shared.arrival_count += own.arrival_count;
        shared.result_count += own.result_count;
        shared.transfer_count += own.transfer_count;
        shared.latency.merge(&own.latency);
        drop(shared);
        self.history.as_mut().map_or(Ok(()), HistoryBuffer::flush)
    }

    pub fn finish(mut self) -> Result<Measurements> {
        self.publish_if_due(self.next_publish_time.max(self.plan.get_arrivals_end()))?;
        if let [Some(start), Some(end)] = self.cpu_times {
            self.measurements.generator_cpu = end - start;
        }
        Ok(self.measurements)
    }

    fn get_measured_second(&self, time: Duration) -> Option<usize> {
        let time = time.checked_sub(self.plan.workload.warmup)?;
        (time < self.plan.workload.duration).then_some(time.as_secs() as usize)
    }
}
