//! One open operation: its gateway, its attempts and its timeouts.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_protocol::{AccountState, Address};
use quorumpay_sansio::Backoff;
use rand::Rng;

use super::{
    connection::{MIN_BYTES_PER_SECOND, SendPosition},
    flow::{BacklogKey, Flow, get_class},
    gateway_set::{Gateway, GatewaySet, Health, is_latency_sampled},
    timers::TimerQueue,
};
use crate::{Failure, Operation, Outcome, PendingReason, Reply};

/// From about one batch's latency. Jitter multiplies each delay by 0.5 to 1.
const RESEND_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(640));
/// The wait for a live gateway's reply: its own deadline of 2 s, and the longest round trip.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// How often the timeouts of an operation are postponed while its bytes are in transit. The slowest
/// link carries several packets in this time.
const TRANSIT_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long a download keeps an operation from its second gateway. The first may be sending padding, and
/// a command has 30 s. A reply that it completes later still counts.
const MAX_FIRST_DOWNLOAD_TIME: Duration = Duration::from_secs(10);
/// A slot report with two of the largest transfers, of 440 KB each.
const MAX_SLOT_REPORT_BYTES: usize = 880_000;
/// How long a shed operation waits for its gateway before it may use another's spare capacity: from
/// the time that a gateway's queue takes to drain, doubling with each move.
const OVERFLOW_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(4));
/// Further doublings if the move takes a handshake, which costs as much as a hundred sheds.
const HANDSHAKE_BACKOFF_STEPS: u32 = 3;
/// An operation goes behind the others in the backlog after each this many selective sheds. Otherwise
/// old replays, which the gateway sheds as lookups, would take all resends from newer payments.
const SHEDS_PER_PRIORITY: u32 = 3;
/// A shed is selective if a later operation of the flow has had a result within this time.
const SELECTIVE_SHED_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum State {
    /// Between two other states, and counted in no flow.
    Detached,
    /// It awaits the connection.
    Unsent,
    Sent(Attempt),
    Backoff {
        end_time: Duration,
    },
    /// It was shed, and awaits the window of its flow.
    Backlogged,
}

#[derive(Clone, Copy)]
pub struct Attempt {
    position: SendPosition,
    reply_deadline: Duration,
    /// The time after which the size of the request explains no missing acknowledgment.
    upload_deadline: Duration,
    /// The time after which the sizes of the request and the reply explain no more delay.
    transit_deadline: Duration,
    transit_check_time: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Submitter {
    Application,
    /// It closes a sequence gap itself.
    Wallet,
    /// No caller gets the reply.
    Router,
}

pub struct OpenOperation {
    /// The tag on the wire. Only the retry of an operation that timed out as shed reuses one.
    pub tag: u64,
    pub caller_tag: u64,
    pub operation: Operation,
    /// It determines the order of the gateways.
    pub address: Address,
    pub gateway: usize,
    pub state: State,
    /// Whether the caller has the certificate, and waits only until the transfer is spendable.
    pub is_final: bool,
    pub submitter: Submitter,
    /// Whether it was shed, or has the tag of an operation that was.
    pub is_delayed: bool,
    pub last_reply: Option<Box<Reply>>,
    deadline: Duration,
    /// The due time of its only valid entry in the [`TimerQueue`].
    pub timer_time: Duration,
    /// Bit `index % 64` is set for each gateway that it was sent to.
    recipient_mask: u64,
    /// The same for those that have since sent a false reply.
    ignored_mask: u64,
    /// The gateways that have answered [`Failure::Unsupported`].
    pub unsupported_gateways: BTreeSet<usize>,
    /// Since when the current gateway has been shedding it.
    shed_time: Option<Duration>,
    /// The gateway whose backlog it has just left. It returns if it is shed, because that one has its time of arrival.
    return_gateway: Option<usize>,
    /// Whether the latest attempt came from a backlog.
    is_paced: bool,
    /// Whether the comparison of latencies has chosen its first gateway.
    is_diverted: bool,
    /// Whether the current gateway has answered `pending`.
    was_pending: bool,
    failure_count: u32,
    selective_shed_count: u32,
    move_count: u32,
}

impl OpenOperation {
    pub fn new(tag: u64, caller_tag: u64, operation: Operation, deadline: Duration) -> Self {
        Self {
            tag,
            caller_tag,
            address: *operation.get_address(),
            operation,
            gateway: 0,
            state: State::Detached,
            is_final: false,
            submitter: Submitter::Application,
            is_delayed: false,
            last_reply: None,
            deadline,
            timer_time: Duration::ZERO,
            recipient_mask: 0,
            ignored_mask: 0,
            unsupported_gateways: BTreeSet::new(),
            shed_time: None,
            return_gateway: None,
            is_paced: false,
            is_diverted: false,
            was_pending: false,
            failure_count: 0,
            selective_shed_count: 0,
            move_count: 0,
        }
    }

    pub fn accepts_reply(&self, gateway: usize) -> bool {
        (self.recipient_mask & !self.ignored_mask) & (1 << (gateway % 64)) != 0
    }

    /// Has the replies of `gateway` ignored until the operation is sent there again, because each could cost
    /// a verification of the whole operation.
    pub fn ignore_replies(&mut self, gateway: usize) {
        self.ignored_mask |= 1 << (gateway % 64);
    }

    pub fn is_awaiting(&self, gateway: usize) -> bool {
        self.gateway == gateway && matches!(self.state, State::Sent(_))
    }

    /// Returns whether its latest attempt may not have reached the gateway.
    pub fn is_uploading(&self, set: &mut GatewaySet) -> bool {
        let State::Sent(attempt) = self.state else { return false };
        let connection = set.gateways[self.gateway].get_connection();
        connection.is_some_and(|connection| !connection.is_acknowledged(attempt.position))
    }

    pub fn get_flow<'a>(&self, set: &'a mut GatewaySet) -> &'a mut Flow {
        &mut set.gateways[self.gateway].flows[get_class(&self.operation)]
    }

    fn get_send_time(&self) -> Option<Duration> {
        match self.state {
            State::Sent(attempt) => Some(attempt.position.time),
            _ => None,
        }
    }

    fn get_backlog_key(&self) -> BacklogKey {
        (self.selective_shed_count / SHEDS_PER_PRIORITY, self.tag)
    }

    fn select_gateway(&self, set: &GatewaySet, previous: Option<usize>) -> usize {
        let (address, class) = (&self.address, get_class(&self.operation));
        set.select_gateway(address, class, previous, |_, _| true).unwrap_or(self.gateway)
    }

    /// Removes the operation from its flow. A result of an earlier attempt still counts.
    pub fn detach_from_flow(&mut self, set: &mut GatewaySet) {
        let flow = self.get_flow(set);
        match std::mem::replace(&mut self.state, State::Detached) {
            State::Unsent | State::Sent(_) => flow.end_attempt(self.is_paced),
            State::Backlogged => _ = flow.backlog.remove(&self.get_backlog_key()),
            State::Detached | State::Backoff { .. } => {}
        }
    }

    fn assign_gateway(&mut self, gateway: usize, set: &mut GatewaySet) {
        self.detach_from_flow(set);
        (self.gateway, self.shed_time, self.was_pending) = (gateway, None, false);
        self.return_gateway = None;
        let clock = set.service_clocks[get_class(&self.operation)];
        self.get_flow(set).record_assignment(clock);
    }

    /// Sends a new operation to the healthiest gateway that is first in its order, or to a faster one.
    pub fn route_first_attempt(&mut self, now: Duration, set: &mut GatewaySet) {
        let preferred = self.select_gateway(set, None);
        let faster = set.select_faster_gateway(now, &self.operation, preferred);
        self.is_diverted = faster.is_some();
        self.assign_gateway(faster.unwrap_or(preferred), set);
        self.start_attempt(now, false, set);
    }

    /// Sends the operation to the healthiest gateway that is first in its order after `previous`.
    fn route_after(&mut self, now: Duration, previous: Option<usize>, set: &mut GatewaySet) {
        self.assign_gateway(self.select_gateway(set, previous), set);
        self.start_attempt(now, false, set);
    }

    fn start_attempt(&mut self, now: Duration, is_paced: bool, set: &mut GatewaySet) {
        self.detach_from_flow(set);
        let validator_count = set.validator_count;
        let was_waiting = set.gateways[self.gateway].owes_reply();
        self.get_flow(set).record_send(now, is_paced);
        (self.state, self.is_paced) = (State::Unsent, is_paced);
        let Some(connection) = set.gateways[self.gateway].get_connection() else { return };
        if !was_waiting {
            connection.start_waiting(now);
        }
        let position = connection.queue_operation(now, self.tag, &self.operation);
        let reply_bytes = match &self.operation {
            Operation::QuerySlot { .. } => MAX_SLOT_REPORT_BYTES,
            Operation::Propose { signed, .. } if signed.proposal.transfer.is_none() => {
                MAX_SLOT_REPORT_BYTES / 2
            }
            Operation::ReadSignedBatch(request) => {
                validator_count * request.addresses.len() * size_of::<AccountState>()
            }
            _ => 0,
        };
        let mut download_time = Duration::from_secs(reply_bytes as u64 / MIN_BYTES_PER_SECOND);
        let upload_deadline = now + connection.estimate_upload_time(position);
        self.recipient_mask |= 1 << (self.gateway % 64);
        self.ignored_mask &= !(1 << (self.gateway % 64));
        if self.recipient_mask.count_ones() == 1 && set.gateways.len() > 1 {
            download_time = download_time.min(MAX_FIRST_DOWNLOAD_TIME);
        }
        self.state = State::Sent(Attempt {
            position,
            reply_deadline: now + REPLY_TIMEOUT,
            upload_deadline,
            transit_deadline: upload_deadline + download_time,
            transit_check_time: now + TRANSIT_CHECK_INTERVAL,
        });
    }

    /// Moves to a healthier gateway if there is one, or uses a new connection. Returns whether the
    /// state has changed.
    pub fn handle_health_change(&mut self, now: Duration, set: &mut GatewaySet) -> bool {
        let get_health = |gateway: &Gateway| gateway.get_health(get_class(&self.operation));
        let current = &set.gateways[self.gateway];
        // An overdue handshake may end before the one that replaced it.
        let is_misassigned = self.recipient_mask == 0
            && !self.is_diverted
            && self.select_gateway(set, None) != self.gateway;
        if is_misassigned
            || set.gateways.iter().any(|other| get_health(other) < get_health(current))
        {
            self.route_after(now, None, set);
        } else if matches!(self.state, State::Unsent) && current.is_connected() {
            self.start_attempt(now, self.is_paced, set);
        } else {
            return false;
        }
        true
    }

    /// Records any reply of the gateway that it awaits.
    pub fn record_reply(&mut self, now: Duration, set: &mut GatewaySet) {
        if let State::Sent(attempt) = &mut self.state
            && let Some(connection) = set.gateways[self.gateway].get_connection()
        {
            connection.record_reply(now, attempt.position);
            // A final outcome may precede a second reply.
            attempt.reply_deadline = now + REPLY_TIMEOUT;
        }
    }

    pub fn record_result(&self, now: Duration, gateway: usize, set: &mut GatewaySet) {
        let class = get_class(&self.operation);
        set.service_clocks[class].record_result(now, &set.gateways[gateway].flows[class]);
        let send_time = self.get_send_time();
        set.gateways[gateway].flows[class].record_result(now, self.tag, send_time, self.is_paced);
    }

    /// Records that the gateway that it awaits has returned its certificate.
    pub fn record_latency(&self, now: Duration, set: &mut GatewaySet) {
        // A repeated submission may find its certificate ready.
        let is_first_attempt = self.recipient_mask.count_ones() == 1 && !self.was_pending;
        if let State::Sent(attempt) = self.state
            && is_first_attempt
            && is_latency_sampled(&self.operation)
        {
            set.latencies.record_result(now, self.gateway, attempt.position.time);
        }
    }

    fn start_backoff(&mut self, start_time: Duration, set: &mut GatewaySet, rng: &mut impl Rng) {
        self.detach_from_flow(set);
        let delay = RESEND_BACKOFF.get_delay(self.failure_count);
        self.state = State::Backoff { end_time: start_time + rng.random_range(delay / 2..=delay) };
        self.failure_count += 1;
    }

    pub fn handle_shed(&mut self, now: Duration, set: &mut GatewaySet, rng: &mut impl Rng) {
        let (flow, send_time) = (self.get_flow(set), self.get_send_time().unwrap_or(now));
        flow.record_shed(now, send_time, self.is_paced);
        if flow.has_result_since(now.saturating_sub(SELECTIVE_SHED_INTERVAL)) {
            self.selective_shed_count +=
                u32::from(flow.is_shed_selective(now, self.tag, send_time));
            // Results pace the resends, and a growing backoff would only lose the operation its turn.
            self.failure_count = 0;
        }
        let class = get_class(&self.operation);
        if let Some(gateway) = self.return_gateway
            && set.gateways[gateway].get_health(class) == Health::Usable
        {
            self.assign_gateway(gateway, set);
        }
        self.is_delayed = true;
        self.shed_time.get_or_insert(now);
        // Its time in the gateway's queue counts, because later operations can pass it only while it is away.
        self.start_backoff(send_time, set, rng);
    }

    /// A resubmission joins the gateway's open attempt, while another gateway would start a second
    /// one. So the operation stays once, if its flow can tell a stalled gateway from a stalled
    /// network.
    pub fn handle_pending(&mut self, now: Duration, set: &mut GatewaySet, rng: &mut impl Rng) {
        if self.was_pending || !self.get_flow(set).is_stall_detectable() {
            return self.handle_failure(now, set, rng);
        }
        (self.was_pending, self.shed_time) = (true, None);
        self.start_backoff(now, set, rng);
    }

    /// Schedules an attempt at the next gateway.
    pub fn handle_failure(&mut self, now: Duration, set: &mut GatewaySet, rng: &mut impl Rng) {
        self.assign_gateway(self.select_gateway(set, Some(self.gateway)), set);
        self.start_backoff(now, set, rng);
    }

    /// Resends a backlogged operation, and returns false if no window admits it.
    pub fn try_resend(&mut self, now: Duration, next_tag: u64, set: &mut GatewaySet) -> bool {
        let (address, class) = (&self.address, get_class(&self.operation));
        let shed_duration = now.saturating_sub(self.shed_time.unwrap_or(now));
        let is_sooner = |_, gateway: &Gateway| {
            let steps = if gateway.is_connected() { 0 } else { HANDSHAKE_BACKOFF_STEPS };
            gateway.flows[class].can_serve_sooner(now, self.get_backlog_key(), next_tag)
                && gateway.get_health(class) == Health::Usable
                && shed_duration >= OVERFLOW_BACKOFF.get_delay(self.move_count + steps)
        };
        match set.select_gateway(address, class, Some(self.gateway), is_sooner) {
            Some(gateway) => {
                let previous = self.gateway;
                self.assign_gateway(gateway, set);
                self.return_gateway = Some(previous);
                self.move_count += 1;
            }
            None if self.get_flow(set).get_resend_time() > now => return false,
            None => {}
        }
        self.start_attempt(now, true, set);
        true
    }

    /// Under lasting overload the oldest operation is resent just before its deadline. It then
    /// awaits that attempt's reply, or all of the gateway's work would be for nothing.
    fn get_expiry_time(&self) -> Duration {
        match self.state {
            State::Sent(attempt) if self.is_paced => self.deadline.max(attempt.reply_deadline),
            _ => self.deadline,
        }
    }

    /// Must follow each change of the state.
    pub fn arm_timer(&mut self, timers: &mut TimerQueue) {
        let time = match self.state {
            State::Sent(attempt) if attempt.transit_check_time <= attempt.transit_deadline => {
                attempt.transit_check_time
            }
            State::Sent(attempt) => attempt.reply_deadline,
            State::Backoff { end_time } => end_time,
            State::Detached | State::Unsent | State::Backlogged => self.deadline,
        };
        self.timer_time = timers.insert_timer(time.min(self.get_expiry_time()), self.tag);
    }

    /// Stops the operation's timeouts while its request or its reply is in transit.
    fn check_transit(&mut self, now: Duration, set: &mut GatewaySet) {
        if let State::Sent(attempt) = &mut self.state
            && attempt.transit_check_time <= now.min(attempt.transit_deadline)
            && let Some(connection) = set.gateways[self.gateway].get_connection()
        {
            let is_uploading = attempt.transit_check_time <= attempt.upload_deadline
                && !connection.is_acknowledged(attempt.position);
            attempt.transit_check_time += TRANSIT_CHECK_INTERVAL;
            let is_in_transit =
                is_uploading || connection.is_receiving_since(now.saturating_sub(REPLY_TIMEOUT));
            if is_in_transit && !connection.is_silent() {
                attempt.reply_deadline += TRANSIT_CHECK_INTERVAL;
                self.deadline += TRANSIT_CHECK_INTERVAL;
            }
        }
    }

    /// Returns false if the operation has expired.
    pub fn handle_timer(&mut self, now: Duration, set: &mut GatewaySet) -> bool {
        self.check_transit(now, set);
        if now >= self.get_expiry_time() {
            return false;
        }
        match self.state {
            State::Sent(attempt) if now >= attempt.reply_deadline => {
                let flow = self.get_flow(set);
                if !flow.has_result_since(attempt.position.time) && flow.start_suspension(now) {
                    set.has_health_changed = true;
                }
                self.route_after(now, Some(self.gateway), set);
            }
            State::Backoff { end_time } if now >= end_time && self.shed_time.is_some() => {
                self.state = State::Backlogged;
                self.get_flow(set).backlog.insert(self.get_backlog_key());
            }
            State::Backoff { end_time } if now >= end_time => self.start_attempt(now, false, set),
            _ => {}
        }
        true
    }

    pub fn take_timeout_reply(&mut self) -> Reply {
        match (self.last_reply.take(), &self.operation) {
            (Some(reply), _) if !self.is_final => *reply,
            (_, Operation::Submit { .. }) if !self.is_final => {
                Reply::Outcome(Outcome::Pending(PendingReason::Unreachable))
            }
            _ => Reply::Failed(Failure::Unreachable),
        }
    }
}
