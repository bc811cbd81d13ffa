//! The relay's state machine, which routes inputs to its three components.

use std::{mem, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, ValidatorIndex,
    message::{Envelope, Response},
};

use crate::{
    Checkpoint, Statistics,
    abandoned::Completer,
    catch_up::CatchUp,
    context::{Context, FIRST_REQUEST_ID, Frame, Options, Purpose, Reply},
    recovery::Courier,
};

/// One validator's relay, without I/O.
///
/// Call [`Relay::poll`] after any inputs and at [`Relay::get_next_timeout`]. Time is monotonic.
/// Methods panic if a validator index is outside the committee.
pub struct Relay {
    context: Context,
    courier: Courier,
    catch_up: CatchUp,
    completer: Completer,
}

impl Relay {
    /// Starts with no validator connected.
    pub fn new(network: Arc<Network>, options: Options, checkpoint: &Checkpoint) -> Self {
        let mut context = Context::new(network, options);
        Self {
            courier: Courier::new(&context),
            catch_up: CatchUp::new(&mut context, checkpoint),
            completer: Completer::new(&mut context),
            context,
        }
    }

    pub fn handle_connected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.context.now = now;
        self.context.set_connected(validator, true);
        self.completer.driver.handle_connected(now, validator);
        if validator == self.context.own_validator {
            self.restart(&self.get_checkpoint());
        } else {
            self.catch_up.handle_connected(validator);
        }
    }

    pub fn handle_disconnected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.context.now = now;
        self.context.set_connected(validator, false);
        self.completer.driver.handle_disconnected(now, validator);
        self.fail_requests();
    }

    /// Handles a response from an authenticated connection. An unsolicited one is ignored.
    pub fn handle_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        response: Envelope<Response>,
    ) {
        self.context.now = now;
        if response.id < FIRST_REQUEST_ID {
            self.completer.driver.handle_response(now, validator, response);
        } else if let Some((purpose, reply)) = self.context.finish_request(validator, response) {
            self.dispatch_reply(purpose, reply);
        }
    }

    /// Returns the frames to send, in order.
    pub fn poll(&mut self, now: Duration) -> Vec<Frame> {
        self.context.now = now;
        self.context.next_timeout = None;
        self.fail_requests();
        let context = &mut self.context;
        if context.is_connected(context.own_validator) {
            self.catch_up.poll(context);
            self.courier.poll(context, |peer, end| self.catch_up.is_approaching(peer, end, now));
            if self.courier.is_validator_active() {
                self.completer.poll_locks(context);
            }
        }
        self.completer.poll_driver(context);
        mem::take(&mut context.frames)
    }

    /// Returns when to poll next if no input arrives.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        [self.context.next_timeout, self.context.get_next_deadline()].into_iter().flatten().min()
    }

    /// Returns whether the own validator is connected and has passed its start-up check.
    pub fn is_validator_active(&self) -> bool {
        self.context.is_connected(self.context.own_validator) && self.courier.is_validator_active()
    }

    /// Returns the cursors for a later [`Relay::new`]. They are consistent at any time.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.catch_up.get_checkpoint()
    }

    pub fn get_statistics(&self) -> Statistics {
        let max_faulty = self.context.network.get_committee().get_max_faulty();
        Statistics {
            lag_record_count: self.catch_up.get_lag(max_faulty),
            missing_record_count: self.catch_up.get_missing_count() as u64,
            ..self.context.statistics.clone()
        }
    }

    /// Forgets everything about the own validator except `checkpoint`, which is verified anew.
    fn restart(&mut self, checkpoint: &Checkpoint) {
        self.context.cancel_requests();
        self.courier = Courier::new(&self.context);
        self.catch_up = CatchUp::new(&mut self.context, checkpoint);
        self.completer.restart(&self.context);
    }

    fn fail_requests(&mut self) {
        for (purpose, reply) in self.context.take_failed_requests() {
            self.dispatch_reply(purpose, reply);
        }
    }

    fn dispatch_reply(&mut self, purpose: Purpose, reply: Reply) {
        let context = &mut self.context;
        match purpose {
            Purpose::Recovery(purpose) => self.courier.handle_reply(context, purpose, reply),
            Purpose::Abandoned(purpose) => self.completer.handle_reply(context, purpose, reply),
            Purpose::CatchUp(purpose) => {
                if self.catch_up.handle_reply(context, purpose, reply).is_err() {
                    tracing::warn!("the validator's archive was rebuilt; resetting all cursors");
                    self.restart(&Checkpoint::default());
                }
            }
        }
    }
}
