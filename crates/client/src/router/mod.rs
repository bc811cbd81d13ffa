//! The routing of operations to gateways, without I/O.
//!
//! An operation awaits one gateway at a time, and a verified result counts from any that it was sent
//! to. Delay alone repeats nothing, because all gateways share the validators' delays.
//!
//! | the gateway | its operations |
//! | --- | --- |
//! | disconnects, or does not answer a probe | all move, until it answers |
//! | sends a false reply | all move, until a backoff has ended and a read succeeds |
//! | completes none of a class, while others do | those of that class move, likewise |
//! | answers `pending`, or nothing in 3 s | that one is resubmitted, or moves |
//! | reports a sequence gap | that one's predecessor is uploaded, or a wallet gets the reply |
//! | answers `overloaded` | that one is resent in a window, or uses another's spare capacity |
//! | returns certificates much later than another | open ones stay, and new ones go elsewhere |

mod connection;
mod flow;
mod gateway_set;
mod operation;
mod redelivery;
mod replies;
mod reserved_tags;
mod timers;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use foldhash::HashMap;
use quorumpay_protocol::{Address, Network};
use quorumpay_sansio::Timer;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::{
    connection::Connection,
    flow::{CLASS_COUNT, TRANSFER_CLASS},
    gateway_set::{Gateway, GatewaySet, Health, Link},
    operation::{OpenOperation, State, Submitter},
    redelivery::Redelivery,
    reserved_tags::{ReservedTags, TAG_STEP},
    timers::TimerQueue,
};
use crate::{
    ClientConfig, Completion, Failure, Operation, Outcome, Reply, Verifier, stream::TaggedOperation,
};
pub use quorumpay_protocol::GatewayRanking;

/// An input from the gateway at an index of the network file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RouterEvent {
    Connected(usize),
    Frame(usize, Bytes),
    /// Part of a frame has arrived.
    Progress(usize),
    /// The connection has ended, or an attempt to connect has failed.
    Disconnected(usize),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RouterAction {
    /// Connect to the gateway, and reconnect after each failure until [`Self::Close`].
    Connect(usize),
    Send(usize, Bytes),
    /// Close the connection, and report no more of its events.
    Close(usize),
}

#[derive(Debug)]
pub struct RouterOutput {
    pub actions: Vec<RouterAction>,
    /// Verified replies, with the caller's tags.
    pub completions: Vec<Completion>,
}

/// The client's side of the route through gateways. Call [`Self::poll`] at the start, after any
/// input, and at [`Self::get_next_timeout`]. Equal inputs give equal outputs.
pub struct GatewayRouter {
    config: ClientConfig,
    set: GatewaySet,
    /// Those whose last connection or attempt has failed. A slow handshake is no failure.
    failed_gateways: BTreeSet<usize>,
    /// Those whose connection the caller resets after an abort, which is no failure either.
    reset_gateways: BTreeSet<usize>,
    network: Arc<Network>,
    verifier: Verifier,
    /// By the tag on the wire.
    operations: HashMap<u64, Box<OpenOperation>>,
    next_tag: u64,
    reserved_tags: ReservedTags,
    /// The address of the latest operation about an account of the caller.
    last_address: Option<Address>,
    redelivery: Redelivery,
    timers: TimerQueue,
    next_timeout: Option<Duration>,
    rng: ChaCha8Rng,
    completions: Vec<Completion>,
}

/// A wallet can ask the validators about its slot directly, so that preflight waits for no gateway to return.
fn has_direct_fallback(operation: &Operation) -> bool {
    matches!(operation, Operation::Preflight(signed) if signed.preflight.get_private_slot().is_some())
}

impl GatewayRouter {
    /// `seed` determines the jitter, and should differ between clients.
    pub fn new(network: Arc<Network>, config: &ClientConfig, seed: u64) -> Self {
        Self {
            config: config.clone(),
            set: GatewaySet::new(&network, config.home_gateway),
            redelivery: Redelivery::new(network.get_file().gateways.len()),
            failed_gateways: BTreeSet::new(),
            reset_gateways: BTreeSet::new(),
            verifier: Verifier::new(network.clone()),
            network,
            operations: HashMap::default(),
            next_tag: 0,
            reserved_tags: ReservedTags::default(),
            last_address: None,
            timers: TimerQueue::default(),
            next_timeout: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
            completions: Vec::new(),
        }
    }

    pub fn submit_operations(&mut self, now: Duration, operations: Vec<TaggedOperation>) {
        for (caller_tag, operation) in operations {
            self.start_operation(now, caller_tag, operation, Submitter::Application);
        }
    }

    /// Like [`Self::submit_operations`], for a caller that has the certificates before its transfers. A sequence
    /// gap that the router cannot close ends such a submission at once.
    pub fn submit_wallet_operations(&mut self, now: Duration, operations: Vec<TaggedOperation>) {
        for (caller_tag, operation) in operations {
            self.start_operation(now, caller_tag, operation, Submitter::Wallet);
        }
    }

    fn start_operation(
        &mut self,
        now: Duration,
        caller_tag: u64,
        operation: Operation,
        submitter: Submitter,
    ) {
        let mask = self.config.sent_tag_mask;
        let reserved_tag = self.reserved_tags.take_tag(now, &operation);
        let tag = reserved_tag.unwrap_or(caller_tag & mask | self.next_tag & !mask);
        let mut open = OpenOperation::new(tag, caller_tag, operation, now + self.config.timeout);
        (open.submitter, open.is_delayed) = (submitter, reserved_tag.is_some());
        if self.set.gateways.is_empty()
            || (has_direct_fallback(&open.operation) && self.have_all_failed())
        {
            let reply = open.take_timeout_reply();
            return self.completions.push(Completion { tag: caller_tag, reply });
        }
        // A recipient's gateway would cost a wallet another connection, and take all of a merchant's payers.
        match &open.operation {
            Operation::Preflight(signed) if signed.preflight.account.is_none() => {
                open.address = self.last_address.unwrap_or(open.address)
            }
            _ => self.last_address = Some(open.address),
        }
        open.route_first_attempt(now, &mut self.set);
        open.arm_timer(&mut self.timers);
        self.operations.insert(open.tag, Box::new(open));
        self.next_tag += TAG_STEP;
    }

    /// Drops the operations whose caller's tag `is_aborted` accepts. Returns the gateways that have yet to
    /// acknowledge one, whose connections would deliver it after an outage unless the caller resets them.
    pub fn abort_operations(&mut self, is_aborted: impl Fn(u64) -> bool) -> BTreeSet<usize> {
        let (mut gateways, open_count) = (BTreeSet::new(), self.operations.len());
        for (_, mut open) in self.operations.extract_if(|_, open| is_aborted(open.caller_tag)) {
            gateways.extend(open.is_uploading(&mut self.set).then_some(open.gateway));
            open.detach_from_flow(&mut self.set);
        }
        // An operation has left each silent gateway, whose connection may still hold it.
        if self.operations.len() < open_count {
            for (index, gateway) in self.set.gateways.iter_mut().enumerate() {
                gateways.extend(
                    gateway.get_connection().is_some_and(|each| each.is_silent()).then_some(index),
                );
            }
        }
        self.reset_gateways.extend(&gateways);
        gateways
    }

    /// Panics if the event's index is not that of a gateway.
    pub fn handle_event(&mut self, now: Duration, event: RouterEvent) {
        match event {
            RouterEvent::Connected(index) => {
                let mut connection = Box::<Connection>::default();
                connection.start_waiting(now);
                connection.queue_known_keys(self.network.get_committee());
                self.replace_link(index, Link::Connected(connection));
                self.failed_gateways.remove(&index);
                self.reset_gateways.remove(&index);
            }
            RouterEvent::Disconnected(index) => {
                self.replace_link(index, Link::Reconnecting);
                self.redelivery.record_failure(now, index);
                let is_failure = !self.reset_gateways.remove(&index);
                if is_failure && self.failed_gateways.insert(index) && self.have_all_failed() {
                    self.end_operations_with_fallback();
                }
            }
            RouterEvent::Frame(index, frame) => self.handle_frame(now, index, &frame),
            RouterEvent::Progress(index) => {
                if let Some(connection) = self.set.gateways[index].get_connection() {
                    connection.record_input(now, false);
                }
            }
        }
    }

    pub fn poll(&mut self, now: Duration) -> RouterOutput {
        let mut timer = Timer::new(now);
        self.handle_timers(now);
        loop {
            self.resend_backlogs(&mut timer);
            self.set.poll_health(&mut timer);
            if !std::mem::take(&mut self.set.has_health_changed) {
                break;
            }
            self.handle_health_change(now);
        }
        let actions = self.set.take_actions(&mut timer);
        if self.operations.is_empty() {
            self.timers = TimerQueue::default();
        }
        self.timers.get_next_time().into_iter().for_each(|time| timer.arm_timeout(time));
        self.next_timeout = timer.get_next_timeout();
        RouterOutput { actions, completions: std::mem::take(&mut self.completions) }
    }

    /// Returns when the next poll is due, as of the last poll.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.next_timeout
    }

    /// Returns the number of operations that await their last reply.
    pub fn get_open_count(&self) -> usize {
        self.operations.len()
    }

    /// Returns whether any gateway is connected.
    pub fn is_connected(&self) -> bool {
        self.set.gateways.iter().any(Gateway::is_connected)
    }

    /// Returns whether the gateway at `index` is connected, and has left a probe unanswered.
    pub fn is_silent(&self, index: usize) -> bool {
        matches!(&self.set.gateways[index].link, Link::Connected(each) if each.is_silent())
    }

    fn have_all_failed(&self) -> bool {
        self.failed_gateways.len() == self.set.gateways.len()
            && self.set.gateways.iter().all(|gateway| matches!(gateway.link, Link::Reconnecting))
    }

    fn end_operations_with_fallback(&mut self) {
        let operations =
            self.operations.values().filter(|open| has_direct_fallback(&open.operation));
        for tag in BTreeSet::from_iter(operations.map(|open| open.tag)) {
            self.complete_operation(tag, Reply::Failed(Failure::Unreachable));
        }
    }

    fn replace_link(&mut self, index: usize, link: Link) {
        let gateway = &mut self.set.gateways[index];
        if gateway.is_connected() {
            let lost = self.operations.values_mut().filter(|open| open.is_awaiting(index));
            lost.for_each(|open| open.state = State::Unsent);
        }
        self.set.has_health_changed |=
            !matches!((&gateway.link, &link), (Link::Reconnecting, Link::Reconnecting));
        gateway.link = link;
    }

    /// Visits all operations, oldest first.
    fn handle_health_change(&mut self, now: Duration) {
        for (index, gateway) in self.set.gateways.iter().enumerate() {
            if gateway.get_health(TRANSFER_CLASS) != Health::Usable {
                self.redelivery.record_failure(now, index);
            }
        }
        let mut operations =
            Vec::from_iter(self.operations.iter_mut().map(|(tag, open)| (*tag, open)));
        operations.sort_unstable_by_key(|(tag, _)| *tag);
        for (_, open) in operations {
            if open.handle_health_change(now, &mut self.set) {
                open.arm_timer(&mut self.timers);
            }
        }
    }

    /// Returns whether the router had a certificate from before the slot of the submission or preflight with `tag`.
    fn upload_predecessor(&mut self, now: Duration, tag: u64) -> bool {
        let Some(open) = self.operations.get(&tag) else { return false };
        let slot = match &open.operation {
            Operation::Submit { transfer, .. } => Some(*transfer.transfer.get_slot()),
            Operation::Preflight(signed) => signed.preflight.get_private_slot(),
            _ => None,
        };
        let Some(certificate) = slot.and_then(|slot| self.redelivery.take_predecessor(&slot))
        else {
            return false;
        };
        // With the submission's tag, an abort drops both.
        let upload = Operation::SubmitCertificate(certificate.into());
        self.start_operation(now, open.caller_tag, upload, Submitter::Router);
        true
    }

    fn handle_timers(&mut self, now: Duration) {
        while let Some((time, tags)) = self.timers.pop_due(now) {
            for tag in tags {
                let open = self.operations.get_mut(&tag);
                let Some(open) = open.filter(|open| open.timer_time == time) else { continue };
                if open.handle_timer(now, &mut self.set) {
                    open.arm_timer(&mut self.timers);
                } else {
                    let reply = open.take_timeout_reply();
                    if matches!(
                        reply,
                        Reply::Outcome(Outcome::Overloaded) | Reply::Failed(Failure::Overloaded)
                    ) {
                        self.reserved_tags.reserve_retry(now, &open.operation, tag);
                    }
                    self.complete_operation(tag, reply);
                }
            }
        }
    }

    fn resend_backlogs(&mut self, timer: &mut Timer) {
        for class in 0..CLASS_COUNT {
            // The oldest backlog has the first choice among the windows.
            let mut first_keys = Vec::from_iter(self.set.gateways.iter().enumerate().filter_map(
                |(index, gateway)| Some((*gateway.flows[class].backlog.first()?, index)),
            ));
            first_keys.sort_unstable();
            for (_, index) in first_keys {
                self.resend_backlog(timer, index, class);
            }
        }
    }

    /// Tries the oldest operation of each priority, because one of a later priority may have waited
    /// long enough to use another gateway.
    fn resend_backlog(&mut self, timer: &mut Timer, index: usize, class: usize) {
        let mut start = (0, 0);
        while let Some(&(priority, tag)) =
            self.set.gateways[index].flows[class].backlog.range(start..).next()
        {
            let open = self.operations.get_mut(&tag).expect("a backlog holds open tags");
            if open.try_resend(timer.now, self.next_tag, &mut self.set) {
                open.arm_timer(&mut self.timers);
            } else {
                timer.arm_timeout(self.set.gateways[index].flows[class].get_resend_time());
                start = (priority + 1, 0);
            }
        }
    }

    fn complete_operation(&mut self, tag: u64, reply: Reply) {
        if let Some(mut open) = self.operations.remove(&tag) {
            open.detach_from_flow(&mut self.set);
            if open.submitter != Submitter::Router {
                self.completions.push(Completion { tag: open.caller_tag, reply });
            }
        }
    }
}
