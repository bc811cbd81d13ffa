//! The connections and the clock of a quorum driver.

use std::{cmp::Reverse, future::pending, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, SigningKey, ValidatorIndex, cost::RequestClass, limits::MAX_FRAME_BYTES,
};
use quorumpay_service::Clock;
use quorumpay_transport::{
    ConnectionOptions, LinkEvent, LinkEvents, Links, SendError, limit_events,
};

use crate::{
    FollowerOptions, KeyFollower, VALIDATOR_OPTIONS,
    driver::{Driver, FrameKind, RequestFrame, ValidatorSet},
    list_validator_peers,
};

/// Events handled between two polls, so that a flood cannot delay the timers.
const MAX_EVENTS_PER_POLL: usize = 512;

/// About a batching delay, in which each validator's latency gets one new sample.
const ORDERING_INTERVAL: Duration = Duration::from_millis(10);

/// A send queue holds all windows of the driver, each with one frame beyond it. Hints add up to half to
/// the votes. The queues share the frames.
const LINK_OPTIONS: ConnectionOptions = ConnectionOptions {
    max_queued_bytes: RequestClass::COUNT
        * (RequestClass::Vote.get_gateway_window() + MAX_FRAME_BYTES),
    ..VALIDATOR_OPTIONS
};

/// A full socket accepts further bytes only after 64 KiB or more have left, which takes at least 8 s at a
/// quarter of 256 kbit/s. The receive timeout still detects a silent validator.
const SLOW_LINK_OPTIONS: ConnectionOptions = ConnectionOptions {
    send_timeout: LINK_OPTIONS.frame_timeout,
    resets_on_close: true,
    ..LINK_OPTIONS
};

/// In one task, the owner waits for input, handles the queued events, polls the driver and sends its frames.
pub struct ValidatorLinks {
    links: Links,
    events: LinkEvents,
    clock: Clock,
    key_follower: KeyFollower,
    /// All validators, slowest first. The copies of a batch take milliseconds to leave the host, and the quorum
    /// waits for the slowest voter.
    send_order: Vec<ValidatorIndex>,
    next_ordering_time: Duration,
}

impl ValidatorLinks {
    /// Starts connecting to every validator. Must be called within a Tokio runtime.
    pub fn start(network: &Arc<Network>, identity: Option<&SigningKey>) -> Self {
        Self::start_with_options(
            network,
            identity,
            ConnectionOptions { selects_bbr: true, ..LINK_OPTIONS },
        )
    }

    /// Like [`Self::start`], for connections that may share a slow link.
    pub(crate) fn start_on_slow_link(
        network: &Arc<Network>,
        identity: Option<&SigningKey>,
    ) -> Self {
        Self::start_with_options(network, identity, SLOW_LINK_OPTIONS)
    }

    fn start_with_options(
        network: &Arc<Network>,
        identity: Option<&SigningKey>,
        options: ConnectionOptions,
    ) -> Self {
        let (links, events) = Links::start(list_validator_peers(network), identity, options);
        let options = FollowerOptions { links: Some(links.clone()), ..Default::default() };
        let key_follower = KeyFollower::start(network.clone(), options);
        Self {
            links,
            events,
            clock: Clock::new(),
            key_follower,
            send_order: network.get_committee().iter_indexes().collect(),
            next_ordering_time: Duration::ZERO,
        }
    }

    /// Also fetches key changes without a hint, so that none delays a payment.
    #[must_use]
    pub fn poll_key_changes(self, network: Arc<Network>) -> Self {
        let links = Some(self.links.clone());
        let options = FollowerOptions { links, fixed_endpoint: None, is_periodic: true };
        Self { key_follower: KeyFollower::start(network, options), ..self }
    }

    /// Returns the driver's time.
    pub fn get_time(&self) -> Duration {
        self.clock.now()
    }

    /// Returns after passing `driver` one event, or at `timeout`. Cancel-safe.
    pub async fn wait_for_input<T: Clone>(
        &mut self,
        driver: &mut Driver<T>,
        timeout: Option<Duration>,
    ) {
        // A timer would round the time up to the next millisecond.
        if timeout.is_some_and(|time| time <= self.clock.now()) {
            return tokio::task::yield_now().await;
        }
        tokio::select! {
            biased;
            Some(event) = self.events.receive() => handle_event(&self.links, driver, self.clock.now(), event),
            () = sleep_until(self.clock, timeout) => {}
        }
    }

    /// Passes `driver` the responses and connection changes that have arrived, and returns their time.
    pub fn handle_queued_events<T: Clone>(&mut self, driver: &mut Driver<T>) -> Duration {
        let now = self.clock.now();
        let events = std::iter::from_fn(|| self.events.try_receive());
        for event in limit_events(events, MAX_EVENTS_PER_POLL) {
            handle_event(&self.links, driver, now, event);
        }
        self.key_follower.check_hint();
        self.update_send_order(driver, now);
        now
    }

    /// Tells `driver` from which validators part of a response has arrived since the last call.
    pub(crate) fn report_frame_progress<T: Clone>(&self, driver: &mut Driver<T>, now: Duration) {
        for validator in driver.get_connected_validators().iter() {
            if self.links.take_frame_progress(validator.into()) {
                driver.handle_frame_progress(now, validator);
            }
        }
    }

    /// The frames for one validator leave in one write.
    pub fn send_frames(&self, frames: impl IntoIterator<Item = RequestFrame>) {
        let frames = Vec::from_iter(frames);
        let recipients = frames.iter().fold(ValidatorSet::default(), |set, f| set | f.validators);
        for &validator in self.send_order.iter().filter(|index| recipients.contains(**index)) {
            // A closed connection is reported by its event.
            let Some(sender) = self.links.get_sender(validator.into()) else { continue };
            let iter_frames = |is_urgent: bool| {
                let is_selected = move |frame: &&RequestFrame| {
                    frame.validators.contains(validator)
                        && (frame.kind == FrameKind::Status) == is_urgent
                };
                frames.iter().filter(is_selected).map(|frame| frame.bytes.clone())
            };
            let result = iter_frames(true).try_for_each(|frame| sender.try_send_urgent(frame));
            if result.and_then(|()| sender.try_send_all(iter_frames(false))) == Err(SendError::Full)
            {
                sender.close();
            }
        }
    }

    fn update_send_order<T: Clone>(&mut self, driver: &Driver<T>, now: Duration) {
        if now >= self.next_ordering_time {
            self.next_ordering_time = now + ORDERING_INTERVAL;
            self.send_order
                .sort_by_cached_key(|index| Reverse(driver.estimate_vote_latency(now, *index)));
        }
    }
}

fn handle_event<T: Clone>(links: &Links, driver: &mut Driver<T>, now: Duration, event: LinkEvent) {
    match event {
        LinkEvent::Connected(index) => driver.handle_connected(now, ValidatorIndex(index as u8)),
        LinkEvent::Disconnected(index) => {
            let error = links.get_last_error(index).map(|error| error.to_string());
            tracing::info!(validator = index, error, "validator disconnected");
            driver.handle_disconnected(now, ValidatorIndex(index as u8));
        }
        LinkEvent::Frame(index, frame) => {
            if let Err(error) = driver.handle_frame(now, ValidatorIndex(index as u8), &frame)
                && let Some(sender) = links.get_sender(index).filter(|sender| !sender.is_closed())
            {
                tracing::warn!(validator = index, %error, "invalid response");
                sender.close();
            }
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

#[cfg(test)]
mod tests {
    use quorumpay_transport::{Listener, ListenerOptions, TransportError, connect};

    use super::*;

    #[tokio::test]
    async fn upload_on_a_slow_link_outlasts_the_default_send_timeout() {
        // A loaded machine must not cause another timeout.
        let set_long_timeouts = |options| ConnectionOptions {
            handshake_timeout: Duration::from_mins(10),
            receive_timeout: Duration::from_mins(10),
            ..options
        };
        let key = SigningKey::from_seed(&[1; 32]);
        let options = ListenerOptions::new(set_long_timeouts(VALIDATOR_OPTIONS));
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &key, options).unwrap();
        let (endpoint, options) =
            (listener.get_local_address().to_string(), set_long_timeouts(SLOW_LINK_OPTIONS));
        let (connection, _unread_connection) = tokio::join!(
            connect(&endpoint, key.get_public_key(), None, options),
            listener.accept()
        );
        let (mut receiver, sender) = connection.unwrap();
        while sender.try_send(vec![1; MAX_FRAME_BYTES].into()).is_ok() {}
        let duration = VALIDATOR_OPTIONS.send_timeout + Duration::from_secs(2);
        let result = tokio::time::timeout(duration, receiver.receive()).await;
        assert!(!matches!(result, Ok(Err(TransportError::SendTimeout(_)))), "{result:?}");
    }
}
