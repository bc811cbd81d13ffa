//! The route through gateways.
//!
//! An operation goes to one gateway at a time. The same bytes go to the next gateway when that one
//! disconnects, stalls, lies, or answers `overloaded` or `pending`. A verified result is accepted
//! from any of them.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use quorumpay_protocol::{Certificate, Network, Record};
use quorumpay_service::Clock;
use quorumpay_transport::LinkEvent;

use super::{Backend, gateway_set::GatewaySet, verifier::Verifier};
use crate::{
    CertifiedTransfer, ClientConfig, Completion, Failure, Operation, Outcome, PendingReason, Reply,
    connected_driver::sleep_until,
    stream::{FinalTransfers, GatewayMessage, TaggedOperation, decode_frame},
};

/// One timer serves all operations. It is also the first backoff, which doubles up to 16 times that.
const SWEEP_INTERVAL: Duration = Duration::from_millis(20);
const MAX_BACKOFF_DOUBLINGS: u32 = 4;
/// The first wait for a silent gateway: above any wide-area payment, and low enough that a failover finishes
/// within a second. It doubles until it exceeds a gateway's own deadline.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;
/// The wait while the gateway answers other operations: beyond its own deadline. An earlier resend
/// would add load exactly when there is too much.
const BUSY_REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// Events of one gateway between two polls, so that a flood cannot delay the others.
const MAX_EVENTS_PER_POLL: usize = 64;

struct OpenOperation {
    caller_tag: u64,
    operation: Operation,
    /// The gateway that owes a reply, and when the operation was sent to it.
    assignment: Option<(usize, Duration)>,
    /// The index from which the next gateway is selected.
    next_gateway: usize,
    resend_time: Duration,
    retry_count: u32,
    deadline: Duration,
    /// Whether the caller has the certificate, and waits only until the transfer is spendable.
    is_final: bool,
    last_reply: Option<Box<Reply>>,
}

impl OpenOperation {
    fn send(&mut self, now: Duration, tag: u64, gateways: &mut GatewaySet) {
        self.assignment = gateways.select_gateway(now, self.next_gateway).map(|index| (index, now));
        if let Some((index, _)) = self.assignment {
            gateways.queue_operation(index, tag, &self.operation);
            self.next_gateway = gateways.get_fallback(index);
            self.resend_time =
                now + REPLY_TIMEOUT * (1 << self.retry_count.min(MAX_TIMEOUT_DOUBLINGS));
        }
    }

    fn schedule_resend(&mut self, now: Duration) {
        let backoff = SWEEP_INTERVAL * (1 << self.retry_count.min(MAX_BACKOFF_DOUBLINGS));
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
    next_tag: u64,
    sweep_time: Duration,
    completions: Vec<Completion>,
}

impl GatewayBackend {
    pub fn new(network: Arc<Network>, config: ClientConfig) -> Self {
        let mut gateways = GatewaySet::new(network.clone(), config.identity.clone());
        if let Some(home) = config.home_gateway {
            gateways.select_gateway(Duration::ZERO, home);
        }
        Self {
            config,
            clock: Clock::new(),
            gateways,
            verifier: Verifier::new(network),
            operations: HashMap::default(),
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

    fn handle_finals(&mut self, now: Duration, gateway: usize, finals: FinalTransfers) {
        let FinalTransfers { tags, leaf_count, indexes, cover, votes } = finals;
        let mut transfers = Vec::with_capacity(tags.len());
        transfers.extend(tags.iter().filter_map(
            |tag| match &self.operations.get(tag)?.operation {
                Operation::Submit { transfer, .. } => Some(transfer.transfer.clone()),
                _ => None,
            },
        ));
        // The cover cannot be verified without a transfer that another gateway has completed.
        if transfers.len() < tags.len() {
            return self.resend_operations(now, gateway, &tags);
        }
        let record = Record { leaf_count, indexes, cover, votes, transfers };
        let Some(record) = self.verifier.verify_record(record).map(Arc::new) else {
            self.gateways.record_false_reply(now, gateway);
            return self.resend_operations(now, gateway, &tags);
        };
        for ((position, index), tag) in record.record.indexes.iter().enumerate().zip(tags) {
            let Some(open) = self.operations.get_mut(&tag) else { continue };
            if !std::mem::replace(&mut open.is_final, true) {
                let certified = CertifiedTransfer { record: record.clone(), position, index };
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
                !self.config.resend_overloaded && open.is_assigned_to(gateway)
            }
            Reply::Outcome(Outcome::Pending(reason)) => reason == PendingReason::AlreadyApplied,
            Reply::Failed(failure) => failure == Failure::InvalidCertificate,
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
            }
        }
    }

    fn sweep_operations(&mut self, now: Duration) {
        self.sweep_time = now + SWEEP_INTERVAL;
        self.operations.retain(|tag, open| {
            if now >= open.deadline || self.gateways.get_count() == 0 {
                let reply = open.take_timeout_reply();
                self.completions.push(Completion { tag: open.caller_tag, reply });
                return false;
            }
            let is_due = now >= open.resend_time;
            match open.assignment {
                Some((index, _)) if !self.gateways.is_available(index) => open.resend_time = now,
                Some((index, sent_at)) if is_due => {
                    let is_stalled = self.gateways.record_timeout(now, index);
                    if !is_stalled && now < sent_at + BUSY_REPLY_TIMEOUT {
                        return true;
                    }
                    open.retry_count += 1;
                }
                None if is_due => {}
                _ => return true,
            }
            open.send(now, *tag, &mut self.gateways);
            true
        });
    }
}

impl Backend for GatewayBackend {
    fn submit_operations(&mut self, operations: Vec<TaggedOperation>) {
        let now = self.clock.now();
        for (caller_tag, operation) in operations {
            let [first_byte, second_byte, ..] = operation.get_address().0;
            let address_gateway = u16::from_le_bytes([first_byte, second_byte]).into();
            let mut open = OpenOperation {
                caller_tag,
                operation,
                assignment: None,
                next_gateway: self.config.home_gateway.unwrap_or(address_gateway),
                resend_time: now,
                retry_count: 0,
                deadline: now + self.config.timeout,
                is_final: false,
                last_reply: None,
            };
            open.send(now, self.next_tag, &mut self.gateways);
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
