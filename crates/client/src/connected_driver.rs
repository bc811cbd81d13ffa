//! The quorum driver with its connections and its clock.

use std::{future::pending, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, SigningKey, ValidatorIndex, codec,
    message::{Envelope, Rejection, Response},
};
use quorumpay_service::Clock;
use quorumpay_transport::{ConnectionOptions, LinkEvent, LinkEvents, Links, Peer, SendError};

use crate::{
    VALIDATOR_OPTIONS, VerifiedOperation,
    driver::{Driver, DriverConfig, DriverOutput},
};

/// Events handled between two polls, so that a flood cannot delay the timers.
const MAX_EVENTS_PER_POLL: usize = 512;

/// Beyond this, a send queue takes only certificates, for which it has as much room again. It holds the
/// 40,000 transfers that an overloaded gateway has in flight: if a burst of them did not fit, every
/// validator would be penalized at once, and each batch would go to all. The queues share the frames.
const MAX_QUEUED_REQUEST_BYTES: usize = 8 << 20;
const LINK_OPTIONS: ConnectionOptions =
    ConnectionOptions { max_queued_bytes: 2 * MAX_QUEUED_REQUEST_BYTES, ..VALIDATOR_OPTIONS };

/// The owner alternates [`Self::wait_for_input`] and [`Self::poll`] in one task.
pub struct ConnectedDriver<T> {
    driver: Driver<T>,
    links: Links,
    events: LinkEvents,
    clock: Clock,
    /// Whether the driver got an input during the last poll.
    is_poll_due: bool,
}

impl<T: Clone> ConnectedDriver<T> {
    /// Starts connecting to every validator. Must be called within a Tokio runtime.
    pub fn start(
        network: Arc<Network>,
        config: DriverConfig,
        identity: Option<&SigningKey>,
    ) -> Self {
        let validators = network.get_file().validators.iter();
        let peers = validators.map(|v| Peer { endpoint: v.endpoint.clone(), key: v.public_key });
        let (links, events) = Links::start(peers, identity, LINK_OPTIONS);
        let driver = Driver::new(network, config, rand::random());
        Self { driver, links, events, clock: Clock::new(), is_poll_due: false }
    }

    pub fn get_driver(&self) -> &Driver<T> {
        &self.driver
    }

    /// Returns the driver's time.
    pub fn get_time(&self) -> Duration {
        self.clock.now()
    }

    pub fn submit_operations(&mut self, operations: Vec<(T, VerifiedOperation)>) {
        let now = self.clock.now();
        operations.into_iter().for_each(|(tag, operation)| self.driver.submit(now, tag, operation));
    }

    /// Returns when a poll is due. Cancel-safe.
    pub async fn wait_for_input(&mut self) {
        if self.is_poll_due {
            return tokio::task::yield_now().await;
        }
        tokio::select! {
            biased;
            Some(event) = self.events.receive() => self.handle_event(self.clock.now(), event),
            () = sleep_until(self.clock, self.driver.get_next_timeout()) => {}
        }
    }

    /// Handles the queued responses, polls the driver and sends its frames.
    pub fn poll(&mut self) -> DriverOutput<T> {
        let now = self.clock.now();
        for _ in 0..MAX_EVENTS_PER_POLL {
            let Some(event) = self.events.try_receive() else { break };
            self.handle_event(now, event);
        }
        let mut output = self.driver.poll(now);
        self.is_poll_due = false;
        for frame in output.frames.drain(..) {
            for validator in frame.validators.iter() {
                // A closed connection is reported by its event.
                let Some(sender) = self.links.get_sender(validator.into()) else { continue };
                let has_room =
                    frame.is_delivery() || sender.get_queued_bytes() < MAX_QUEUED_REQUEST_BYTES;
                if !has_room || sender.try_send(frame.bytes.clone()) == Err(SendError::Full) {
                    let (id, body) = (frame.request_id, Response::Rejected(Rejection::Overloaded));
                    self.driver.handle_response(now, validator, Envelope { id, body });
                    self.is_poll_due = true;
                }
            }
        }
        output
    }

    fn handle_event(&mut self, now: Duration, event: LinkEvent) {
        match event {
            LinkEvent::Connected(index) => {
                self.driver.handle_connected(now, ValidatorIndex(index as u8));
            }
            LinkEvent::Disconnected(index) => {
                let error = self.links.get_last_error(index).map(|error| error.to_string());
                tracing::info!(validator = index, error, "validator disconnected");
                self.driver.handle_disconnected(now, ValidatorIndex(index as u8));
            }
            LinkEvent::Frame(index, frame) => match codec::decode(&frame) {
                Ok(reply) => self.driver.handle_response(now, ValidatorIndex(index as u8), reply),
                Err(error) => {
                    if let Some(sender) = self.links.get_sender(index).filter(|s| !s.is_closed()) {
                        tracing::warn!(validator = index, %error, "invalid response");
                        sender.close();
                    }
                }
            },
        }
    }
}

/// Waits until `time`, or forever if it is `None`.
pub(crate) async fn sleep_until(clock: Clock, time: Option<Duration>) {
    match time {
        Some(time) => tokio::time::sleep_until(clock.to_instant(time)).await,
        None => pending().await,
    }
}
