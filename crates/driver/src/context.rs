//! What every component of the driver borrows: the time, the validators and the output.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, ValidatorIndex, Vote, limits::KEY_CHANGE_PAGE_LENGTH, message::Request,
};
use quorumpay_sansio::{Backoff, Timer};

use crate::{
    Completion, DriverOutput, Reply, RequestFrame, ValidatorSet,
    batcher::SharedBatch,
    coordinate_hints::HintPolicy,
    peers::Peers,
    prefixes::PrefixPolicy,
    request::{Component, EncodedRequest},
};

/// The pause for each page of key changes. A validator may keep declining for another reason.
const KEY_CHANGE_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(250), Duration::from_secs(4));

pub struct Context<T> {
    pub network: Arc<Network>,
    pub timer: Timer,
    pub peers: Peers,
    /// `None` if every address is sent in full.
    pub prefix_policy: Option<PrefixPolicy>,
    /// Separate, so that a preflight's miss lengthens no vote request.
    pub preflight_prefix_policy: Option<PrefixPolicy>,
    pub hint_policy: HintPolicy,
    /// Set if one has left in this poll.
    pub shared_batch: Option<SharedBatch>,
    pub output: DriverOutput<T>,
    request_count: u64,
    /// For each validator, how often it was sent key changes, and the time from which it may get more.
    key_change_attempts: Vec<(u32, Duration)>,
}

impl<T> Context<T> {
    pub fn new(
        network: Arc<Network>,
        peers: Peers,
        prefix_policy: Option<PrefixPolicy>,
        hint_policy: HintPolicy,
    ) -> Self {
        let (timer, output) = (Timer::default(), DriverOutput::default());
        let preflight_prefix_policy = prefix_policy.clone();
        Self {
            key_change_attempts: vec![(0, Duration::ZERO); network.get_committee().get_size()],
            network,
            timer,
            peers,
            prefix_policy,
            preflight_prefix_policy,
            hint_policy,
            shared_batch: None,
            output,
            request_count: 0,
        }
    }

    pub fn get_time(&self) -> Duration {
        self.timer.now
    }

    pub fn get_quorum(&self) -> usize {
        self.network.get_committee().get_quorum()
    }

    pub fn is_quorum_connected(&self) -> bool {
        self.peers.get_connected().len() >= self.get_quorum()
    }

    pub fn get_max_faulty(&self) -> usize {
        self.network.get_committee().get_max_faulty()
    }

    /// Returns an id that is greater than all earlier ones.
    pub fn allocate_id(&mut self, component: Component) -> u64 {
        self.request_count += 1;
        component.build_request_id(self.request_count)
    }

    pub fn encode_request(&mut self, component: Component, body: Request) -> EncodedRequest {
        EncodedRequest::new(self.allocate_id(component), body)
    }

    /// Sends `request`, and charges it to the window of each of `validators`.
    pub fn send_request(&mut self, validators: ValidatorSet, request: &EncodedRequest) {
        self.peers.record_request(self.timer.now, validators, request);
        self.push_frame(validators, request);
    }

    /// Sends a status request to each validator for which one is due. These bypass the windows.
    pub fn request_statuses(&mut self) {
        let validators = self.peers.poll_statuses(&mut self.timer);
        if !validators.is_empty() {
            let request = self.encode_request(Component::Status, Request::GetStatus);
            self.push_frame(validators, &request);
        }
    }

    /// Asks the connected validators whether they need coordinate hints, if that is due. It bypasses the windows.
    pub fn request_hint_demands(&mut self) {
        if self.hint_policy.poll_request(self.timer.now) {
            let request = self.encode_request(Component::Notifications, Request::GetHintDemand);
            self.push_frame(self.peers.get_connected(), &request);
        }
    }

    /// It bypasses the windows.
    pub fn request_release(&mut self, validator: ValidatorIndex) {
        let request = self.encode_request(Component::Notifications, Request::GetRelease);
        self.push_frame(ValidatorSet::from_iter([validator]), &request);
    }

    /// This bypasses the windows too.
    pub fn cancel_deferred_requests(&mut self, validator: ValidatorIndex) {
        let request = self.encode_request(Component::Notifications, Request::CancelDeferred);
        self.peers.record_cancellation(validator, request.id);
        self.push_frame(ValidatorSet::from_iter([validator]), &request);
    }

    pub fn send_notification(&mut self, validators: ValidatorSet, body: Request) {
        let request = self.encode_request(Component::Notifications, body);
        self.send_request(validators & self.peers.get_connected(), &request);
    }

    /// Sends `validator` the key changes that `votes` need. A Byzantine validator may have shown its change only to
    /// this driver, or to a payee, and no other server would ever get it.
    pub fn send_key_changes<'a>(
        &mut self,
        validator: ValidatorIndex,
        votes: impl IntoIterator<Item = &'a Vote>,
    ) {
        let (now, index) = (self.get_time(), usize::from(validator));
        let (attempt_count, resume_time) = self.key_change_attempts[index];
        if now < resume_time {
            return;
        }
        let keys = votes.into_iter().map(Vote::get_key_id);
        let changes = self.network.get_committee().list_required_changes(keys);
        for (page, page_count) in changes.chunks(KEY_CHANGE_PAGE_LENGTH).zip(1..) {
            let pause = KEY_CHANGE_BACKOFF.get_delay(attempt_count) * page_count;
            self.key_change_attempts[index] = (attempt_count.saturating_add(1), now + pause);
            self.send_notification(
                ValidatorSet::from_iter([validator]),
                Request::SubmitKeyChanges(page.into()),
            );
        }
    }

    pub fn send_reply(&mut self, tag: T, reply: Reply) {
        self.output.completions.push(Completion { tag, reply });
    }

    fn push_frame(&mut self, validators: ValidatorSet, request: &EncodedRequest) {
        if !validators.is_empty() {
            let bytes = request.bytes.clone();
            self.output.frames.push(RequestFrame { validators, bytes, kind: request.kind });
        }
    }
}
