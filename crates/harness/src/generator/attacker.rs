//! One thread of one source of overdrafts, forgeries, sequence gaps or replays.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::Result;
use foldhash::HashMap;
use quorumpay_client::{Completion, GatewayRanking, Operation, Outcome, PendingReason, Reply};
use quorumpay_protocol::{Amount, Outputs, SignedTransfer};
use rand::Rng;

use super::{
    MAX_ARRIVALS_PER_ROUND, MAX_BACKLOG, Partition, Plan, choose_round_time,
    connections::Connections,
    outputs::{OutputSampler, build_transfer},
    recorder::{ArrivalResult, Recorder},
    replay::{ReplayWindow, draw_gateway},
    retries::RetryQueue,
    schedule::{Arrival, Random, Schedule, create_random},
    timer::Timer,
};
use crate::{
    disposable_key::sign_transfer,
    history::Event,
    report::Measurements,
    workload::{Traffic, TrafficKind},
};

/// The share of a source's peak rate that its retries may add. Without a budget, they would grow
/// without bound under overload, and the attack would not be the one that the workload specifies.
const RETRY_SHARE: f64 = 0.25;
/// How far a sequence gap is ahead. No sender gets there: at 1,000 transfers/s it takes 50 days.
const SEQUENCE_GAPS: Range<u64> = 1 << 32..1 << 33;

struct Attack {
    arrival: Arrival,
    signed: SignedTransfer,
    connection: usize,
    start_time: Duration,
    attempt_count: u32,
    /// The arrival's result if it is still open at the end of the drain.
    expiry_result: ArrivalResult,
}

pub struct Attacker<'a> {
    plan: &'a Plan,
    traffic: &'a Traffic,
    replay_window: &'a ReplayWindow,
    ranking: GatewayRanking,
    random: Random,
    schedule: Schedule<'a>,
    outputs: OutputSampler<'a>,
    recorder: Recorder<'a>,
    connections: Connections,
    pool: Range<usize>,
    attacks: HashMap<u64, Attack>,
    next_tag: u64,
    retries: RetryQueue,
}

impl<'a> Attacker<'a> {
    pub fn new(
        plan: &'a Plan,
        source: usize,
        partition: Partition,
        replay_window: &'a ReplayWindow,
    ) -> Result<Self> {
        let traffic = &plan.workload.traffic[source];
        let mut connections = Connections::default();
        let is_owned = move |sender| partition.contains(sender);
        let sources = [(source, traffic.senders.first)];
        let retry_rate = RETRY_SHARE * traffic.rate.get_peak() / f64::from(partition.count);
        Ok(Self {
            plan,
            traffic,
            replay_window,
            ranking: GatewayRanking::new(&plan.network),
            random: create_random(
                plan.traffic_seed,
                &format!("attack {source}"),
                partition.index.into(),
            ),
            schedule: Schedule::new(&plan.workload, plan.traffic_seed, is_owned, sources),
            outputs: OutputSampler::new(traffic, &plan.accounts),
            recorder: Recorder::new(plan),
            pool: connections.open_pool(plan, partition, traffic)?,
            connections,
            attacks: HashMap::default(),
            next_tag: 0,
            retries: RetryQueue::with_budget(retry_rate),
        })
    }

    pub async fn run(mut self) -> Result<Measurements> {
        let mut timer = Timer::new()?;
        let mut deadline = Duration::ZERO;
        while !self.is_finished(self.plan.get_time()) {
            tokio::select! {
                completions = self.connections.receive() => {
                    let now = self.plan.get_time();
                    completions.into_iter().for_each(|each| self.handle_completion(each, now));
                }
                result = timer.sleep_until(self.plan.start + deadline) => result?,
            }
            if Instant::now() >= self.plan.start + deadline {
                deadline = self.run_round(self.plan.get_time())?;
            }
        }
        for attack in self.attacks.values() {
            self.recorder.record_result(
                &attack.arrival,
                attack.expiry_result,
                self.plan.get_time(),
            );
        }
        self.recorder.finish()
    }

    fn is_finished(&self, now: Duration) -> bool {
        let is_idle = now >= self.plan.get_arrivals_end() && self.attacks.is_empty();
        (is_idle || now > self.plan.get_drain_end()) && self.schedule.get_next_time().is_none()
    }

    /// Sends the retries and arrivals that are due, and returns the time of the next round.
    fn run_round(&mut self, now: Duration) -> Result<Duration> {
        while let Some(tag) = self.retries.pop_due(now) {
            self.send_attack(tag);
        }
        for _ in 0..MAX_ARRIVALS_PER_ROUND {
            let Some(arrival) = self.schedule.pop_due(now) else { break };
            self.handle_arrival(arrival, now);
        }
        self.connections.flush();
        self.recorder.publish_if_due(now)?;
        Ok(choose_round_time(now, [self.schedule.get_next_time(), self.retries.get_next_time()]))
    }

    fn handle_arrival(&mut self, arrival: Arrival, now: Duration) {
        let is_full = self.attacks.len() * self.get_output_count() >= MAX_BACKLOG;
        if is_full || now > self.plan.get_drain_end() {
            self.recorder.record_arrival(&arrival, now);
            return self.recorder.record_result(&arrival, ArrivalResult::Unfinished, now);
        }
        let request = match self.traffic.kind {
            TrafficKind::Replay { miss_ratio } => self.draw_replay(miss_ratio),
            _ => Some((self.sign_invalid(arrival.sender), None)),
        };
        let Some((signed, gateway)) = request else { return };
        self.recorder.record_arrival(&arrival, now);
        let first = self.random.random_range(self.pool.clone());
        let mut candidates = (first..self.pool.end).chain(self.pool.start..first);
        let is_suitable = |index: &usize| {
            let home_gateway = self.connections.get_home_gateway(*index);
            gateway.zip(home_gateway).is_none_or(|(gateway, home)| gateway == home)
        };
        let connection = candidates.find(is_suitable).unwrap_or(first);
        let expiry_result = ArrivalResult::Unfinished;
        let attack = Attack {
            arrival,
            signed,
            connection,
            start_time: now,
            attempt_count: 0,
            expiry_result,
        };
        self.attacks.insert(self.next_tag, attack);
        self.send_attack(self.next_tag);
        self.next_tag += 1;
    }

    /// Returns a settled transfer, if there is one yet, and the gateway to send it to.
    fn draw_replay(&mut self, miss_ratio: f64) -> Option<(SignedTransfer, Option<usize>)> {
        let settled = self.replay_window.draw_transfer(&mut self.random)?;
        let sender = &settled.signed.transfer.get_slot().sender;
        let gateway_count = self.plan.network.get_file().gateways.len();
        let gateway = settled.home_gateway.or_else(|| self.ranking.get_first(sender));
        let gateway =
            gateway.map(|index| draw_gateway(index, gateway_count, miss_ratio, &mut self.random));
        Some((settled.signed, gateway))
    }

    fn get_output_count(&self) -> usize {
        match self.traffic.kind {
            TrafficKind::SequenceGap { outputs } => outputs as usize,
            _ => 1,
        }
    }

    fn sign_invalid(&mut self, sender: u32) -> SignedTransfer {
        let (accounts, output_count) = (&self.plan.accounts, self.get_output_count());
        let random = &mut self.random;
        let mut outputs =
            Outputs::from_iter((0..output_count).map(|_| self.outputs.draw_output(random).0));
        let mut slot = self.plan.sender_states.get_next_slot(sender);
        let mut seed = accounts.derive_seed(sender);
        match self.traffic.kind {
            TrafficKind::Overdraft => {
                // No credit can fund more than the supply, so the transfer never becomes valid.
                let supply = accounts.get_summary().supply;
                outputs[0].amount = Amount(outputs[0].amount.0.saturating_add(supply.0));
            }
            TrafficKind::SequenceGap { .. } => {
                slot.sequence.0 += random.random_range(SEQUENCE_GAPS)
            }
            // A well-formed signature by another key, so that the verifier does all of its work.
            _ => seed = random.random(),
        }
        let signed =
            sign_transfer(self.plan.network.get_id(), &seed, build_transfer(slot, outputs, random));
        self.recorder.record_initial_state(sender);
        self.recorder.record_event(|| Event::Sent { signed: signed.clone(), is_honest: false });
        signed
    }

    fn send_attack(&mut self, tag: u64) {
        let Some(attack) = self.attacks.get_mut(&tag) else { return };
        attack.attempt_count += 1;
        let operation =
            Operation::Submit { transfer: attack.signed.clone(), notify_spendable: false };
        self.connections.queue_operation(attack.connection, tag, operation);
    }

    fn handle_completion(&mut self, Completion { tag, reply }: Completion, now: Duration) {
        use Outcome::{Final, Invalid, Overloaded, Pending, Refused, Superseded};
        use TrafficKind::{InvalidSignature, Overdraft, Replay, SequenceGap};
        let (Some(attack), Reply::Outcome(outcome)) = (self.attacks.get_mut(&tag), &reply) else {
            return;
        };
        self.recorder.record_reply(&attack.signed, &reply);
        let (slot, name) = (attack.signed.transfer.get_slot(), &self.traffic.name);
        let measurements = &mut self.recorder.measurements;
        let result = match (&self.traffic.kind, outcome) {
            (Replay { .. }, Final(_)) => ArrivalResult::Completed,
            (Replay { .. }, Superseded(_)) => {
                measurements.add_violation(format!("{slot:?} is certified twice"));
                ArrivalResult::Refused
            }
            (_, Final(_)) => {
                measurements.add_violation(format!(
                    "an invalid transfer of source {name:?} is certified for {slot:?}"
                ));
                ArrivalResult::Completed
            }
            (
                Overdraft | InvalidSignature | SequenceGap { .. },
                Superseded(_) | Invalid | Refused(_),
            )
            | (SequenceGap { .. }, Pending(PendingReason::SequenceGap | PendingReason::NoQuorum))
            | (Replay { .. }, Pending(PendingReason::OutcomeUnknown)) => ArrivalResult::Refused,
            _ => {
                let is_shed = matches!(outcome, Overloaded);
                if is_shed && attack.attempt_count == 1 {
                    self.recorder.record_overload_refusal(&attack.arrival, now - attack.start_time);
                }
                attack.expiry_result =
                    if is_shed { ArrivalResult::Refused } else { ArrivalResult::Unfinished };
                return self.retries.push_with_backoff(tag, attack.attempt_count, now);
            }
        };
        self.recorder.record_result(&attack.arrival, result, now);
        self.attacks.remove(&tag);
    }
}
