//! The link to one gateway: its binary port, or its HTTP API until that port has connected once.

use std::{
    pin::pin,
    sync::Arc,
    task::{Context, Poll},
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

pub struct GatewayLink {
    network: Arc<Network>,
    /// A provider's gateway has only a URL.
    stream: Option<(Links, LinkEvents)>,
    /// The URL while it is unused, and when to try it.
    fallback: Option<(Box<ServerUrl>, Instant)>,
    http: Option<Box<HttpLink>>,
    is_first_attempt: bool,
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
        let fallback_time = Instant::now() + HTTP_FALLBACK_DELAY;
        let fallback = url.and_then(Result::ok).map(|url| (url.into(), fallback_time));
        let mut link = Self {
            network: network.clone(),
            stream,
            fallback,
            http: None,
            is_first_attempt: true,
            next_event: None,
        };
        link.check_first_attempt();
        link
    }

    /// Returns whether [`Self::check_first_attempt`] must be called, because that attempt's failure is no event.
    pub fn is_first_attempt(&self) -> bool {
        self.is_first_attempt
    }

    pub fn is_using_http(&self) -> bool {
        self.http.as_ref().is_some_and(|http| http.is_connected())
    }

    pub fn check_first_attempt(&mut self) {
        if !self.is_first_attempt {
            return;
        }
        let has_failed =
            self.stream.as_ref().is_none_or(|(links, _)| links.get_last_error(0).is_some());
        if let Some((url, _)) =
            self.fallback.take_if(|(_, time)| has_failed || *time <= Instant::now())
        {
            self.http = HttpApi::new(*url).ok().map(|mut api| {
                api.network = Some(self.network.clone());
                HttpLink::start(api).into()
            });
        }
        if has_failed && self.http.is_none() {
            self.next_event = Some(LinkEvent::Disconnected(0));
        }
        self.is_first_attempt = !has_failed && self.http.is_none();
    }

    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<LinkEvent> {
        if let Some(event) = self.next_event.take() {
            return Poll::Ready(event);
        }
        if let Some((_, events)) = &mut self.stream
            && let Poll::Ready(Some(event)) = pin!(events.receive()).poll(context)
        {
            // After this, a failure of the binary port is one of the gateway, whose other port would only get
            // the same burst of handshakes.
            (self.fallback, self.is_first_attempt) = (None, false);
            if self.http.take().is_none() {
                return Poll::Ready(event);
            }
            self.next_event = Some(event);
            return Poll::Ready(LinkEvent::Disconnected(0));
        }
        self.http.as_mut().map_or(Poll::Pending, |http| http.poll_event(context))
    }

    pub fn send_frame(&mut self, frame: Bytes) {
        if let Some(http) = &mut self.http {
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
        if let Some(http) = &mut self.http {
            http.abort_requests();
        } else if let Some(sender) = self.stream.as_ref().and_then(|(links, _)| links.get_sender(0))
            && is_unacknowledged
        {
            sender.abort();
        }
    }

    /// Returns whether part of a frame was transferred since the last call.
    pub fn take_progress(&self) -> bool {
        match (&self.http, &self.stream) {
            (Some(http), _) => http.take_progress(),
            (None, stream) => {
                stream.as_ref().is_some_and(|(links, _)| links.take_frame_progress(0))
            }
        }
    }
}
