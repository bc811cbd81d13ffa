//! The link to one gateway: its binary port, or its HTTP API while only that answers.
//!
//! | the binary port | the link tries the HTTP API |
//! | --- | --- |
//! | has never connected | after the first failed attempt, or [`HTTP_FALLBACK_DELAY`] |
//! | has disconnected, or the router finds it silent | after [`OUTAGE_FALLBACK_DELAY`] |
//!
//! It uses that API once a probe has succeeded, and until the binary port connects.

use std::{
    ops::Range,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use quorumpay_http::ServerUrl;
use quorumpay_protocol::{Network, SigningKey};
use quorumpay_transport::{ConnectionOptions, LinkEvent, LinkEvents, Links, Peer, SendError};
use tokio::time::Instant;

use super::{http_api::HttpApi, http_link::HttpLink};
use crate::stream::CLIENT_OPTIONS;

/// With jitter, the 25,000 clients of a busy gateway then make 4,200 attempts per second.
const STREAM_OPTIONS: ConnectionOptions = ConnectionOptions {
    max_busy_backoff: Duration::from_secs(4),
    resets_on_close: true,
    ..CLIENT_OPTIONS
};
/// A firewall may drop the packets of the binary port. Its handshake takes three round trips.
const HTTP_FALLBACK_DELAY: Duration = Duration::from_secs(1);
/// Usually the whole gateway has failed. One that restarts at once must not get its clients' handshakes on both ports.
const OUTAGE_FALLBACK_DELAY: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(4);
/// How often the first attempt is checked, because its failure causes no event.
const CONNECT_CHECK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq)]
enum StreamState {
    FirstAttempt,
    /// It is the router's connection.
    Connected,
    Disconnected,
}

pub struct GatewayLink {
    network: Arc<Network>,
    /// A provider's gateway has only a URL.
    stream: Option<(Links, LinkEvents)>,
    stream_state: StreamState,
    url: Option<Box<ServerUrl>>,
    /// Created at the first use, because that loads the root certificates.
    api: Option<Box<HttpApi>>,
    /// When to start `http`.
    fallback_time: Option<Instant>,
    http: Option<Box<HttpLink>>,
    /// It follows the event that was returned last.
    next_event: Option<LinkEvent>,
}

impl GatewayLink {
    pub fn start(network: &Arc<Network>, index: usize, identity: Option<&SigningKey>) -> Self {
        let (file, entry) = (network.get_file(), &network.get_file().gateways[index]);
        let peer = Peer { endpoint: entry.endpoint.clone(), key: entry.public_key };
        let stream =
            (!peer.endpoint.is_empty()).then(|| Links::start([peer], identity, STREAM_OPTIONS));
        let url = entry.http_url.as_ref().map(|url| ServerUrl::parse(url, file.allow_plaintext));
        let mut link = Self {
            network: network.clone(),
            stream,
            stream_state: StreamState::FirstAttempt,
            url: url.and_then(Result::ok).map(Box::new),
            api: None,
            fallback_time: Some(Instant::now() + HTTP_FALLBACK_DELAY),
            http: None,
            next_event: None,
        };
        link.select_route(false);
        link
    }

    /// Returns the delay after which [`Self::select_route`] must be called without an event.
    pub fn get_check_delay(&self) -> Option<Duration> {
        match self.stream_state {
            StreamState::FirstAttempt => Some(CONNECT_CHECK_INTERVAL),
            _ => Some(self.fallback_time?.saturating_duration_since(Instant::now())),
        }
    }

    pub fn is_using_http(&self) -> bool {
        self.stream_state != StreamState::Connected
            && self.http.as_ref().is_some_and(|http| http.is_connected())
    }

    /// Starts or ends the attempt at the HTTP API. `is_silent` is the router's view of its connection.
    pub fn select_route(&mut self, is_silent: bool) {
        let has_first_attempt_failed = self.stream_state == StreamState::FirstAttempt
            && self.stream.as_ref().is_none_or(|(links, _)| links.get_last_error(0).is_some());
        if self.stream_state == StreamState::Connected && !is_silent {
            (self.http, self.fallback_time) = (None, None);
        } else if self.http.is_none() {
            let now = Instant::now();
            let time = *(self.fallback_time)
                .get_or_insert_with(|| now + rand::random_range(OUTAGE_FALLBACK_DELAY));
            if has_first_attempt_failed || time <= now {
                (self.http, self.fallback_time) = (self.start_http(), None);
            }
        }
        if has_first_attempt_failed && self.http.is_none() {
            self.next_event = Some(LinkEvent::Disconnected(0));
        }
        if self.stream_state == StreamState::FirstAttempt
            && (has_first_attempt_failed || self.http.is_some())
        {
            self.stream_state = StreamState::Disconnected;
        }
    }

    fn start_http(&mut self) -> Option<Box<HttpLink>> {
        if let Some(url) = self.url.take() {
            let mut api = HttpApi::new(*url).ok()?;
            api.network = Some(self.network.clone());
            self.api = Some(api.into());
        }
        Some(HttpLink::start(HttpApi::clone(self.api.as_ref()?)).into())
    }

    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<LinkEvent> {
        if let Some(event) = self.next_event.take() {
            return Poll::Ready(event);
        }
        while let Poll::Ready(Some(event)) = self.poll_stream(context) {
            match event {
                LinkEvent::Connected(_) => {
                    self.stream_state = StreamState::Connected;
                    if self.http.take().is_some() {
                        return self.replace_connection();
                    }
                }
                // The link has aborted that connection.
                _ if self.stream_state != StreamState::Connected => continue,
                LinkEvent::Disconnected(_) => self.stream_state = StreamState::Disconnected,
                LinkEvent::Frame(..) => {}
            }
            return Poll::Ready(event);
        }
        while let Some(http) = &mut self.http {
            match ready!(http.poll_event(context)) {
                event if self.stream_state != StreamState::Connected => return Poll::Ready(event),
                LinkEvent::Connected(_) => {
                    let sender = self.stream.as_ref().and_then(|(links, _)| links.get_sender(0));
                    sender.into_iter().for_each(|sender| sender.abort());
                    self.stream_state = StreamState::Disconnected;
                    return self.replace_connection();
                }
                _ => {}
            }
        }
        Poll::Pending
    }

    fn poll_stream(&mut self, context: &mut Context<'_>) -> Poll<Option<LinkEvent>> {
        let Some((_, events)) = &mut self.stream else { return Poll::Pending };
        pin!(events.receive()).poll(context)
    }

    /// Has the router resend its operations on the other port.
    fn replace_connection(&mut self) -> Poll<LinkEvent> {
        self.next_event = Some(LinkEvent::Connected(0));
        Poll::Ready(LinkEvent::Disconnected(0))
    }

    fn get_active_http(&mut self) -> Option<&mut HttpLink> {
        self.http.as_deref_mut().filter(|_| self.stream_state != StreamState::Connected)
    }

    pub fn send_frame(&mut self, frame: Bytes) {
        if let Some(http) = self.get_active_http() {
            return http.send_frame(&frame);
        }
        // The router assumes that only a disconnection loses frames.
        if let Some(sender) = self.stream.as_ref().and_then(|(links, _)| links.get_sender(0))
            && sender.try_send(frame) == Err(SendError::Full)
        {
            sender.abort();
        }
    }

    /// Drops the frames that may not have left. The router knows that only of the binary port, and
    /// `is_unacknowledged` is its answer.
    pub fn abort_frames(&mut self, is_unacknowledged: bool) {
        if let Some(http) = self.get_active_http() {
            http.abort_requests();
        } else if let Some(sender) = self.stream.as_ref().and_then(|(links, _)| links.get_sender(0))
            && is_unacknowledged
        {
            sender.abort();
        }
    }

    /// Returns whether part of a frame was transferred since the last call.
    pub fn take_progress(&mut self) -> bool {
        match self.get_active_http() {
            Some(http) => http.take_progress(),
            None => self.stream.as_ref().is_some_and(|(links, _)| links.take_frame_progress(0)),
        }
    }
}
