//! The relay's state machine, which routes inputs to its components.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, ValidatorIndex,
    message::{Envelope, Response},
};
use quorumpay_sansio::Timer;

use crate::{
    CatchUpCursors, Statistics,
    abandoned::{self, StaleLockResolver},
    catch_up::{self, CatchUp},
    checkpoints::{self, CheckpointCollector},
    context::{Context, FIRST_REQUEST_ID, Options, OutgoingFrame, RequestResult},
    double_signing::{self, DoubleSigningMonitor},
    expiry::{
        decisions::{self, DecisionForwarder},
        revocations,
    },
    key_changes::{self, KeyChangeForwarder},
    network_entries::{self, EntrySpreader},
    recovery::{self, RecoveryClient},
    repair::{self, RepairClient},
    state_sync::{self, Backlog, StateSync},
};

/// A status waits behind a large response, so the previous one stays valid for this long after each part.
const STATUS_DELAY: Duration = Duration::from_secs(3);

/// The component that sent a request, and what that component needs to handle the reply.
enum RequestKind {
    Recovery(recovery::RequestKind),
    CatchUp(catch_up::RequestKind),
    Abandoned(abandoned::RequestKind),
    DoubleSigning(double_signing::RequestKind),
    Checkpoint(checkpoints::RequestKind),
    StateSync(state_sync::RequestKind),
    Repair(repair::RequestKind),
    Decision(decisions::RequestKind),
    Revocation,
    NetworkEntry(network_entries::RequestKind),
    KeyChange(key_changes::RequestKind),
}

/// One validator's relay, without I/O.
///
/// Call [`Relay::poll`] after any inputs and at [`Relay::get_next_timeout`]. Time is monotonic.
/// Methods panic if a validator index is outside the committee.
pub struct Relay {
    context: Context<RequestKind>,
    recovery: RecoveryClient,
    catch_up: CatchUp,
    resolver: StaleLockResolver,
    double_signing: DoubleSigningMonitor,
    checkpoints: CheckpointCollector,
    state_sync: StateSync,
    repair: RepairClient,
    decisions: DecisionForwarder,
    entry_spreader: EntrySpreader,
    key_changes: KeyChangeForwarder,
    status_deadlines: BTreeMap<ValidatorIndex, Duration>,
}

impl Relay {
    /// Starts with no validator connected.
    pub fn new(network: Arc<Network>, options: Options, cursors: &CatchUpCursors) -> Self {
        let mut context = Context::new(network, options);
        Self {
            recovery: RecoveryClient::new(&context),
            catch_up: CatchUp::new(&mut context, cursors),
            double_signing: DoubleSigningMonitor::default(),
            checkpoints: CheckpointCollector::default(),
            state_sync: StateSync::new(&context),
            repair: RepairClient::default(),
            decisions: DecisionForwarder::default(),
            entry_spreader: EntrySpreader::new(&context),
            key_changes: KeyChangeForwarder::default(),
            status_deadlines: BTreeMap::new(),
            resolver: StaleLockResolver::new(&mut context),
            context,
        }
    }

    pub fn handle_connected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.context.timer.now = now;
        self.context.set_connected(validator, true);
        self.double_signing.handle_connected(validator);
        self.entry_spreader.handle_connected(validator);
        self.resolver.driver.handle_connected(now, validator);
        if validator == self.context.own_validator {
            self.restart(&self.get_cursors());
        } else {
            self.catch_up.set_connected(validator, true);
        }
    }

    pub fn handle_disconnected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.context.timer.now = now;
        self.context.set_connected(validator, false);
        self.catch_up.set_connected(validator, false);
        self.status_deadlines.remove(&validator);
        self.resolver.driver.handle_disconnected(now, validator);
        self.fail_requests();
        self.state_sync.handle_disconnected(&self.context, validator);
    }

    /// Handles a response from an authenticated connection. An unsolicited one is ignored.
    pub fn handle_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        response: Envelope<Response>,
    ) {
        self.context.timer.now = now;
        if response.id < FIRST_REQUEST_ID {
            if let Response::Status(status) = &response.body
                && validator == self.context.own_validator
            {
                self.decisions.has_open_slots = status.lock_count > 0;
            }
            self.resolver.revocations.observe_response(now, validator, &response.body);
            self.resolver.driver.handle_response(now, validator, response);
        } else if let Some((kind, reply)) = self.context.finish_request(validator, response) {
            self.dispatch_reply(kind, reply);
        }
    }

    /// Records that part of a frame has arrived from `validator`.
    pub fn handle_progress(&mut self, now: Duration, validator: ValidatorIndex) {
        self.context.timer.now = now;
        self.context.postpone_deadlines(validator);
        self.catch_up.handle_progress(now, validator);
        self.recovery.handle_progress(now, validator);
        self.state_sync.handle_progress(now, validator);
        if self.iter_active_validators().any(|active| active == validator) {
            self.status_deadlines.insert(validator, now + STATUS_DELAY);
        }
    }

    /// Returns the frames to send, in order.
    pub fn poll(&mut self, now: Duration) -> Vec<OutgoingFrame> {
        self.context.timer = Timer::new(now);
        self.fail_requests();
        let context = &mut self.context;
        if context.is_connected(context.own_validator) {
            self.key_changes.poll(context);
            self.double_signing.poll(context);
            self.catch_up.set_active_validators(self.resolver.driver.get_active_validators(now));
            let backlog = match self.recovery.needs_checkpoint(context) {
                true => Backlog::Pruned,
                false => self.catch_up.classify_backlog(context.network.get_committee(), now),
            };
            self.state_sync.poll(context, backlog, self.recovery.is_validator_active());
            let is_paused = self.state_sync.replaces_catch_up();
            self.catch_up.poll(context, is_paused);
            let (is_receiving, is_downloading) =
                (context.is_receiving(), self.state_sync.count_missing_chunks() > 0);
            self.recovery.poll(context, is_downloading, |peer, end| {
                is_paused || self.catch_up.is_approaching(peer, end, now, is_receiving)
            });
            if self.recovery.is_validator_active() {
                self.resolver.poll_locks(context);
                self.decisions.poll(context);
                self.checkpoints.poll(context);
                self.entry_spreader.poll(context, self.recovery.get_entry_end());
            }
            if self.recovery.has_damage() {
                self.repair.poll(context);
            }
        }
        self.resolver.poll_driver(context);
        self.resolver.revocations.poll(context);
        mem::take(&mut context.frames)
    }

    /// Returns when to poll next if no input arrives.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.context.get_next_timeout()
    }

    /// Returns whether the own validator is connected and has passed its start-up check.
    pub fn is_validator_active(&self) -> bool {
        self.context.is_connected(self.context.own_validator) && self.recovery.is_validator_active()
    }

    /// Says what the own validator needs from which peers to become active, or is empty.
    pub fn describe_recovery_wait(&self) -> String {
        self.recovery.describe_wait(&self.context)
    }

    /// Returns the number of validators whose recent status says that they vote.
    pub fn get_active_count(&self) -> usize {
        self.iter_active_validators().count()
    }

    fn iter_active_validators(&self) -> impl Iterator<Item = ValidatorIndex> {
        let now = self.context.timer.now;
        let active = self.resolver.driver.get_active_validators(now);
        let delayed = self
            .status_deadlines
            .iter()
            .filter(move |(validator, deadline)| now < **deadline && !active.contains(**validator));
        active.iter().chain(delayed.map(|(validator, _)| *validator))
    }

    /// Returns the number of peers whose archive the relay has recently covered, or advanced in.
    pub fn count_followed_peers(&self) -> usize {
        let now = self.context.timer.now;
        self.context.iter_peers().filter(|peer| self.catch_up.is_following(*peer, now)).count()
    }

    /// Returns the cursors for a later [`Relay::new`]. They are consistent at any time.
    pub fn get_cursors(&self) -> CatchUpCursors {
        self.catch_up.get_cursors()
    }

    pub fn get_statistics(&self) -> Statistics {
        let max_faulty = self.context.network.get_committee().get_max_faulty();
        Statistics {
            lag_record_count: self.catch_up.get_lag(max_faulty),
            missing_record_count: self.catch_up.get_missing_count() as u64,
            missing_chunk_count: self.state_sync.count_missing_chunks() as u64,
            ..self.context.statistics.clone()
        }
    }

    /// Forgets everything about the own validator except `cursors`, which are verified anew.
    fn restart(&mut self, cursors: &CatchUpCursors) {
        self.context.cancel_requests();
        self.recovery = RecoveryClient::new(&self.context);
        self.catch_up = CatchUp::new(&mut self.context, cursors);
        self.double_signing = DoubleSigningMonitor::default();
        self.checkpoints = CheckpointCollector::default();
        self.state_sync = StateSync::new(&self.context);
        self.repair = RepairClient::default();
        self.decisions = DecisionForwarder::default();
        self.entry_spreader = EntrySpreader::new(&self.context);
        self.key_changes = KeyChangeForwarder::default();
        self.resolver.restart(&self.context);
    }

    fn fail_requests(&mut self) {
        for (kind, reply) in self.context.take_failed_requests() {
            self.dispatch_reply(kind, reply);
        }
    }

    fn dispatch_reply(&mut self, kind: RequestKind, reply: RequestResult) {
        let context = &mut self.context;
        match kind {
            RequestKind::Recovery(kind) => self.recovery.handle_reply(context, kind, reply),
            RequestKind::DoubleSigning(kind) => {
                self.double_signing.handle_reply(context, kind, reply)
            }
            RequestKind::Checkpoint(kind) => self.checkpoints.handle_reply(context, kind, reply),
            RequestKind::StateSync(kind) => {
                self.state_sync.handle_reply(context, kind, reply);
                let checkpoint = self.state_sync.get_own_checkpoint();
                if checkpoint.is_some_and(|rank| self.catch_up.set_checkpoint(rank).is_err()) {
                    tracing::warn!("the validator has lost a checkpoint; resetting all cursors");
                    self.restart(&CatchUpCursors::default());
                }
            }
            RequestKind::Repair(kind) => self.repair.handle_reply(context, kind, reply),
            RequestKind::Decision(kind) => self.decisions.handle_reply(context, kind, reply),
            RequestKind::KeyChange(kind) => {
                self.key_changes.handle_reply(context.timer.now, kind, reply)
            }
            RequestKind::NetworkEntry(kind) => {
                self.entry_spreader.handle_reply(context, kind, reply)
            }
            RequestKind::Revocation => self.resolver.revocations.handle_reply(context, reply),
            RequestKind::Abandoned(kind) => self.resolver.handle_reply(context, kind, reply),
            RequestKind::CatchUp(kind) => {
                if reply.validator == context.own_validator {
                    self.state_sync.record_catch_up_response(reply.response.as_ref());
                }
                if self.catch_up.handle_reply(context, kind, reply).is_err() {
                    tracing::warn!("the validator's archive was rebuilt; resetting all cursors");
                    self.restart(&CatchUpCursors::default());
                }
            }
        }
    }
}

impl From<recovery::RequestKind> for RequestKind {
    fn from(kind: recovery::RequestKind) -> Self {
        Self::Recovery(kind)
    }
}

impl From<catch_up::RequestKind> for RequestKind {
    fn from(kind: catch_up::RequestKind) -> Self {
        Self::CatchUp(kind)
    }
}

impl From<abandoned::RequestKind> for RequestKind {
    fn from(kind: abandoned::RequestKind) -> Self {
        Self::Abandoned(kind)
    }
}

impl From<double_signing::RequestKind> for RequestKind {
    fn from(kind: double_signing::RequestKind) -> Self {
        Self::DoubleSigning(kind)
    }
}

impl From<checkpoints::RequestKind> for RequestKind {
    fn from(kind: checkpoints::RequestKind) -> Self {
        Self::Checkpoint(kind)
    }
}

impl From<state_sync::RequestKind> for RequestKind {
    fn from(kind: state_sync::RequestKind) -> Self {
        Self::StateSync(kind)
    }
}

impl From<repair::RequestKind> for RequestKind {
    fn from(kind: repair::RequestKind) -> Self {
        Self::Repair(kind)
    }
}

impl From<decisions::RequestKind> for RequestKind {
    fn from(kind: decisions::RequestKind) -> Self {
        Self::Decision(kind)
    }
}

impl From<revocations::RequestKind> for RequestKind {
    fn from(_: revocations::RequestKind) -> Self {
        Self::Revocation
    }
}

impl From<network_entries::RequestKind> for RequestKind {
    fn from(kind: network_entries::RequestKind) -> Self {
        Self::NetworkEntry(kind)
    }
}

impl From<key_changes::RequestKind> for RequestKind {
    fn from(kind: key_changes::RequestKind) -> Self {
        Self::KeyChange(kind)
    }
}
