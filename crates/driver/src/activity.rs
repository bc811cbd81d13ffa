//! Which validators say that they vote. A connected one may be starting, recovering or out of space, and
//! without traffic only its status shows that.

use std::time::Duration;

use quorumpay_protocol::{
    Committee, ValidatorIndex,
    message::{Rejection, Request, Response},
    recovery::Phase,
};

use crate::{
    ValidatorSet,
    outbox::{Component, Outbox},
};

/// The time between two requests to an inactive validator, so that readiness returns soon.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// An active validator is asked in one of this many polls: 16 requests per second from 40 relays and 40
/// gateways.
const POLLS_PER_REFRESH: u64 = 5;
/// Two refreshes and a round trip, so that one shed request does not make a validator inactive.
const STATUS_LIFETIME: Duration = Duration::from_secs(11);

pub struct Activity {
    /// By validator: when its latest status expires, or zero if that was not active.
    expiry_times: Vec<Duration>,
    /// `None` if the driver requests no statuses.
    request_time: Option<Duration>,
    poll_count: u64,
    /// The validators that have connected since the last poll.
    newly_connected: ValidatorSet,
}

impl Activity {
    pub fn new(committee: &Committee, is_enabled: bool) -> Self {
        Self {
            expiry_times: vec![Duration::ZERO; committee.get_size()],
            request_time: is_enabled.then_some(Duration::ZERO),
            poll_count: 0,
            newly_connected: ValidatorSet::default(),
        }
    }

    pub fn handle_connected(&mut self, validator: ValidatorIndex) {
        self.newly_connected.insert(validator);
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.expiry_times[usize::from(validator)] = Duration::ZERO;
    }

    pub fn handle_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        response: &Response,
    ) {
        let expiry_time = &mut self.expiry_times[usize::from(validator)];
        let is_active = match response {
            Response::Status(status) => status.phase == Phase::Active && !status.is_disk_full,
            Response::Rejected(Rejection::Overloaded | Rejection::CatchingUp) => return,
            _ => false,
        };
        *expiry_time = if is_active { now + STATUS_LIFETIME } else { Duration::ZERO };
    }

    pub fn poll<T>(&mut self, now: Duration, connected: ValidatorSet, outbox: &mut Outbox<T>) {
        let Some(request_time) = &mut self.request_time else { return };
        let mut validators = std::mem::take(&mut self.newly_connected) & connected;
        if now >= *request_time {
            *request_time = now + POLL_INTERVAL;
            self.poll_count += 1;
            let is_refresh = self.poll_count.is_multiple_of(POLLS_PER_REFRESH);
            let is_due = |index: &_| is_refresh || !self.is_active(now, *index);
            validators = connected.iter().filter(is_due).collect();
        }
        if !validators.is_empty() {
            let request = outbox.encode_request(Component::Activity, Request::GetStatus);
            outbox.send_request(validators, &request);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.request_time
    }

    pub fn is_active(&self, now: Duration, validator: ValidatorIndex) -> bool {
        now < self.expiry_times[usize::from(validator)]
    }
}
