//! The relay's state machine.

use std::{mem, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, ValidatorIndex,
    message::{Envelope, Response},
};

use crate::{
    context::{Context, Frame, Purpose, Reply},
    recovery::Courier,
};

/// One validator's relay, without I/O. Call [`Relay::poll`] after inputs and at each timeout.
pub struct Relay {
    context: Context,
    courier: Courier,
}

impl Relay {
    pub fn new(network: Arc<Network>, own_validator: ValidatorIndex) -> Self {
        let courier = Courier::new(network.get_committee().get_size());
        Self { context: Context::new(network, own_validator), courier }
    }

    pub fn handle_connected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.context.now = now;
        self.context.set_connected(validator, true);
    }

    pub fn handle_disconnected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.context.now = now;
        self.context.set_connected(validator, false);
        self.fail_requests();
        if validator == self.context.own_validator {
            self.context.cancel_requests();
            self.courier = Courier::new(self.context.network.get_committee().get_size());
        }
    }

    pub fn handle_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        response: Envelope<Response>,
    ) {
        self.context.now = now;
        if let Some((purpose, reply)) = self.context.finish_request(validator, response) {
            self.dispatch_reply(purpose, reply);
        }
    }

    /// Returns the frames to send, in order.
    pub fn poll(&mut self, now: Duration) -> Vec<Frame> {
        self.context.now = now;
        self.context.next_timeout = None;
        self.fail_requests();
        if self.context.is_connected(self.context.own_validator) {
            self.courier.poll(&mut self.context, |_, _| false);
        }
        mem::take(&mut self.context.frames)
    }

    /// Returns when [`Relay::poll`] is due if no input arrives.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        [self.context.next_timeout, self.context.get_next_deadline()].into_iter().flatten().min()
    }

    /// Returns whether the own validator is connected and has passed its start-up check.
    pub fn is_validator_active(&self) -> bool {
        self.courier.is_validator_active()
    }

    fn fail_requests(&mut self) {
        for (purpose, reply) in self.context.take_failed_requests() {
            self.dispatch_reply(purpose, reply);
        }
    }

    fn dispatch_reply(&mut self, purpose: Purpose, reply: Reply) {
        match purpose {
            Purpose::Recovery(purpose) => {
                self.courier.handle_reply(&mut self.context, purpose, reply);
            }
        }
    }
}
