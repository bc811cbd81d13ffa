//! The route through gateways.
//!
//! An operation goes to one gateway at a time. The same bytes go to the next gateway when that one
//! disconnects, stalls, lies, or answers `overloaded` or `pending`. A verified result is accepted
//! from any of them.

use std::{cmp::Reverse, collections::BinaryHeap, sync::Arc, time::Duration};

use foldhash::HashMap;
use quorumpay_protocol::{Address, Certificate, Network, Transfer};
use quorumpay_sansio::Backoff;
use quorumpay_service::Clock;
use quorumpay_transport::LinkEvent;

use super::{
    backend::Backend,
    balancer::PROBE_KEY,
    gateway_set::{GatewayOrder, GatewaySet},
};
use crate::{
    CertifiedTransfer, ClientConfig, Completion, Failure, Operation, Outcome, PendingReason, Reply,
    Verifier,
    stream::{FinalTransfers, GatewayMessage, TaggedOperation, decode_frame},
    validator_links::sleep_until,
};

/// One timer serves all operations.
const SWEEP_INTERVAL: Duration = Duration::from_millis(20);
const RESEND_BACKOFF: Backoff = Backoff::new(SWEEP_INTERVAL, Duration::from_millis(320));
/// The first wait for a silent gateway: above any wide-area payment, and low enough that a failover finishes
/// within a second.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// The longest wait exceeds a gateway's own deadline of 2 s.
const REPLY_BACKOFF: Backoff = Backoff::new(REPLY_TIMEOUT, Duration::from_secs(4));
/// The wait while the gateway answers other operations: beyond its own deadline. An earlier resend
/// would add load exactly when there is too much.
const BUSY_REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// Events of one gateway between two polls, so that a flood cannot delay the others.
const MAX_EVENTS_PER_POLL: usize = 64;
/// From this many open operations, a client spreads a failed gateway's share over all others by
/// address. A lighter client uses one fallback, and so needs only one more connection.
const MIN_SPREAD_OPERATIONS: usize = 32;
/// Such a client sends one operation in this many to the gateways in turn, to compare their latencies.
const PROBE_INTERVAL: u64 = 128;

struct OpenOperation {
    caller_tag: u64,
    operation: Operation,
    /// The gateway that owes a reply, and when the operation was sent to it.
    assignment: Option<(usize, Duration)>,
    order: GatewayOrder,
    resend_time: Duration,
    retry_count: u32,
    deadline: Duration,
    /// Whether the caller has the certificate, and waits only until the transfer is spendable.
    is_final: bool,
    last_reply: Option<Box<Reply>>,
}

impl OpenOperation {
    fn send(&mut self, now: Duration, tag: u64, gateways: &mut GatewaySet) {
        let Some(index) = gateways.select_gateway(now, &mut self.order) else {
            return self.schedule_resend(now);
        };
        gateways.queue_operation(index, tag, &self.operation);
        self.assignment = Some((index, now));
        self.resend_time = now + REPLY_BACKOFF.get_delay(self.retry_count);
    }

    /// Sends the operation to its next gateway, unless the assigned one is only busy.
    fn handle_timeout(&mut self, now: Duration, tag: u64, gateways: &mut GatewaySet) {
        if let Some((index, sent_at)) = self.assignment {
            let busy_end = sent_at + BUSY_REPLY_TIMEOUT;
            if !gateways.record_timeout(now, index) && now < busy_end {
                self.resend_time = busy_end.min(now + REPLY_TIMEOUT);
                return;
            }
            self.retry_count += 1;
        }
        self.send(now, tag, gateways);
    }

    fn record_latency(&self, now: Duration, gateway: usize, gateways: &mut GatewaySet) {
        if let Some((_, sent_at)) = self.assignment.filter(|_| self.is_assigned_to(gateway)) {
            gateways.balancer.record_latency(now, gateway, now.saturating_sub(sent_at));
        }
    }

    fn get_timer(&self, tag: u64) -> Reverse<(Duration, u64)> {
        Reverse((self.resend_time.min(self.deadline), tag))
    }

    fn schedule_resend(&mut self, now: Duration) {
        let backoff = RESEND_BACKOFF.get_delay(self.retry_count);
        self.resend_time = now + backoff.mul_f32(rand::random_range(0.5..1.0));
        self.assignment = None;
        self.retry_count += 1;
    }

    fn is_assigned_to(&self, gateway: usize) -> bool {
        self.assignment.is_some_and(|(index, _)| index == gateway)
    }

    fn take_timeout_reply(&mut self) -> Reply {
        match (self.last_reply.take(), &self.operation) {
            (Some(reply), _) if !self.is_final => *reply,
            (_, Operation::Submit { .. }) if !self.is_final => {
                Reply::Outcome(Outcome::Pending(PendingReason::Unreachable))
            }
            _ => Reply::Failed(Failure::Unreachable),
        }
    }
}

pub struct GatewayBackend {
    config: ClientConfig,
    clock: Clock,
    gateways: GatewaySet,
    verifier: Verifier,
    /// By the tag on the wire, which is never reused.
    operations: HashMap<u64, OpenOperation>,
    /// Due times with their tags, so that a sweep costs nothing for an operation that is not due.
    /// An entry is stale unless it equals the timer of an open operation.
    timers: BinaryHeap<Reverse<(Duration, u64)>>,
    /// The [`GatewayOrder`] rotation of a light client, which differs between clients.
    rotation: u16,
    next_tag: u64,
    sweep_time: Duration,
    completions: Vec<Completion>,
}

impl GatewayBackend {
    pub fn new(network: Arc<Network>, config: ClientConfig) -> Self {
        Self {
            gateways: GatewaySet::new(network.clone(), &config),
            config,
            clock: Clock::new(),
            verifier: Verifier::new(network),
            operations: HashMap::default(),
            timers: BinaryHeap::new(),
            rotation: rand::random(),
            next_tag: 0,
            sweep_time: Duration::ZERO,
            completions: Vec::new(),
        }
    }

    fn handle_event(&mut self, now: Duration, gateway: usize, event: LinkEvent) {
        self.gateways.record_event(now, gateway, &event);
        match event {
            LinkEvent::Connected(_) => {
                let assigned =
                    self.operations.iter().filter(|(_, open)| open.is_assigned_to(gateway));
                for (tag, open) in assigned {
                    self.gateways.queue_operation(gateway, *tag, &open.operation);
                }
            }
            LinkEvent::Disconnected(_) => self.sweep_time = now,
            LinkEvent::Frame(_, frame) => {
                let Ok(messages) = decode_frame(&frame) else {
                    return self.gateways.record_false_reply(now, gateway);
                };
                for message in messages {
                    match message {
                        GatewayMessage::Final(finals) => self.handle_finals(now, gateway, finals),
                        GatewayMessage::Reply { tag, reply } => {
                            self.handle_reply(now, gateway, tag, reply);
                        }
                    }
                }
            }
        }
    }

    /// Returns the transfer of the open submission with `tag`.
    fn get_open_transfer(&self, tag: u64) -> Option<&Transfer> {
        match &self.operations.get(&tag)?.operation {
            Operation::Submit { transfer, .. } => Some(&transfer.transfer),
            _ => None,
        }
    }

    fn handle_finals(&mut self, now: Duration, gateway: usize, finals: FinalTransfers) {
        let mut tags = finals.tags.clone();
        tags.retain(|tag| self.get_open_transfer(*tag).is_some());
        if tags.is_empty() {
            return;
        }
        let record = finals.into_record(|tag| self.get_open_transfer(tag).cloned());
        let record = record.and_then(|record| self.verifier.verify_record(record));
        let Some(record) = record.map(Arc::new) else {
            self.gateways.record_false_reply(now, gateway);
            return self.resend_operations(now, gateway, &tags);
        };
        for (certified, tag) in CertifiedTransfer::iter_record(&record).zip(tags) {
            let Some(open) = self.operations.get_mut(&tag) else { continue };
            if !std::mem::replace(&mut open.is_final, true) {
                open.record_latency(now, gateway, &mut self.gateways);
                let reply = Reply::Outcome(Outcome::Final(certified));
                self.completions.push(Completion { tag: open.caller_tag, reply });
            }
            if !open.operation.is_spendable_requested() {
                self.operations.remove(&tag);
            }
        }
    }

    fn handle_reply(
        &mut self,
        now: Duration,
        gateway: usize,
        tag: u64,
        reply: Reply<Box<Certificate>>,
    ) {
        let Some(open) = self.operations.get_mut(&tag) else { return };
        let Some(reply) = self.verifier.verify_reply(&open.operation, reply) else {
            self.gateways.record_false_reply(now, gateway);
            return self.resend_operations(now, gateway, &[tag]);
        };
        let is_submit = matches!(open.operation, Operation::Submit { .. });
        // A submission gets an outcome until it is final, and only then any other reply.
        let is_in_order = !is_submit || open.is_final != matches!(reply, Reply::Outcome(_));
        let is_result = match reply {
            Reply::Outcome(Outcome::Overloaded) | Reply::Failed(Failure::Overloaded) => {
                self.gateways.record_overload(now, gateway);
                if let Some(observer) = &self.config.overload_observer {
                    observer.send(open.caller_tag).ok();
                }
                !self.config.resend_overloaded && open.is_assigned_to(gateway)
            }
            Reply::Outcome(Outcome::Pending(reason)) => {
                reason == PendingReason::OutcomeUnknown || !self.config.resend_pending
            }
            Reply::Failed(failure) => failure == Failure::InvalidCertificate,
            Reply::Account(_) => {
                open.record_latency(now, gateway, &mut self.gateways);
                true
            }
            _ => true,
        };
        if is_in_order && is_result {
            self.completions.push(Completion { tag: open.caller_tag, reply });
            self.operations.remove(&tag);
            return;
        }
        if is_in_order {
            open.last_reply = Some(Box::new(reply));
        }
        self.resend_operations(now, gateway, &[tag]);
    }

    /// Schedules the resend of those operations for which `gateway` owed the reply.
    fn resend_operations(&mut self, now: Duration, gateway: usize, tags: &[u64]) {
        for tag in tags {
            if let Some(open) = self.operations.get_mut(tag)
                && open.is_assigned_to(gateway)
            {
                open.schedule_resend(now);
                self.timers.push(open.get_timer(*tag));
            }
        }
    }

    fn sweep_operations(&mut self, now: Duration) {
        self.sweep_time = now + SWEEP_INTERVAL;
        for gateway in self.gateways.take_failures() {
            let operations = self.operations.iter_mut();
            for (tag, open) in operations.filter(|(_, open)| open.is_assigned_to(gateway)) {
                open.send(now, *tag, &mut self.gateways);
                self.timers.push(open.get_timer(*tag));
            }
        }
        while let Some(&timer @ Reverse((time, tag))) = self.timers.peek()
            && time <= now
        {
            self.timers.pop();
            let open = self.operations.get_mut(&tag);
            let Some(open) = open.filter(|open| open.get_timer(tag) == timer) else { continue };
            if now >= open.deadline || self.gateways.get_count() == 0 {
                let reply = open.take_timeout_reply();
                self.completions.push(Completion { tag: open.caller_tag, reply });
                self.operations.remove(&tag);
            } else {
                open.handle_timeout(now, tag, &mut self.gateways);
                self.timers.push(open.get_timer(tag));
            }
        }
        self.gateways.close_idle_links(now);
    }

    fn choose_order(&self, operation: &Operation) -> GatewayOrder {
        let Address(address) = operation.get_address();
        let [first, rotation] =
            [0, 1].map(|index| u16::from_le_bytes(address.as_chunks().0[index]));
        let is_light = self.operations.len() < MIN_SPREAD_OPERATIONS;
        if !is_light && self.next_tag.is_multiple_of(PROBE_INTERVAL) {
            return GatewayOrder::new((self.next_tag / PROBE_INTERVAL) as u16, rotation, PROBE_KEY);
        }
        GatewayOrder::new(
            self.gateways.get_home().map_or(first, |home| home as u16),
            if is_light { self.rotation } else { rotation },
            address.as_chunks().0[1],
        )
    }
}

impl Backend for GatewayBackend {
    fn submit_operations(&mut self, operations: Vec<TaggedOperation>) {
        let now = self.clock.now();
        for (caller_tag, operation) in operations {
            let mut open = OpenOperation {
                caller_tag,
                order: self.choose_order(&operation),
                operation,
                assignment: None,
                resend_time: now,
                retry_count: 0,
                deadline: now + self.config.timeout,
                is_final: false,
                last_reply: None,
            };
            open.send(now, self.next_tag, &mut self.gateways);
            self.timers.push(open.get_timer(self.next_tag));
            self.operations.insert(self.next_tag, open);
            self.next_tag += 1;
        }
    }

    async fn wait_for_input(&mut self) {
        let sweep_time = (!self.operations.is_empty()).then_some(self.sweep_time);
        tokio::select! {
            biased;
            (gateway, event) = self.gateways.receive_event() => {
                self.handle_event(self.clock.now(), gateway, event);
            }
            () = sleep_until(self.clock, sweep_time) => {}
        }
    }

    fn poll(&mut self) -> Vec<Completion> {
        self.gateways.flush_operations();
        let now = self.clock.now();
        for gateway in 0..self.gateways.get_count() {
            for _ in 0..MAX_EVENTS_PER_POLL {
                let Some(event) = self.gateways.try_receive_event(gateway) else { break };
                self.handle_event(now, gateway, event);
            }
        }
        if now >= self.sweep_time {
            self.sweep_operations(now);
        }
        self.gateways.flush_operations();
        std::mem::take(&mut self.completions)
    }

    fn get_open_count(&self) -> usize {
        self.operations.len()
    }

    fn is_connected(&self) -> bool {
        self.gateways.is_any_connected()
    }
}
