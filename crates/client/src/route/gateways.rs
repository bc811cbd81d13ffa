//! The route through gateways: the connections and the clock of a [`GatewayRouter`].

use std::{collections::HashSet, future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use quorumpay_protocol::{Network, SigningKey};
use quorumpay_service::Clock;
use quorumpay_transport::{ConnectionOptions, LinkEvent, LinkEvents, Links, Peer, SendError};

use super::backend::Backend;
use crate::{
    ClientConfig, Completion, GatewayRouter, RouterAction, RouterEvent,
    stream::{CLIENT_OPTIONS, TaggedOperation},
    validator_links::sleep_until,
};

/// Events of one gateway between two polls, so that a flood cannot delay the others.
const MAX_EVENTS_PER_POLL: usize = 64;
/// How often a link's first attempt is checked, because its failure causes no event.
const CONNECT_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// With jitter, the 25,000 clients of a busy gateway then make 4,200 attempts per second.
const LINK_OPTIONS: ConnectionOptions =
    ConnectionOptions { max_busy_backoff: Duration::from_secs(4), ..CLIENT_OPTIONS };

struct GatewayLink {
    links: Links,
    events: LinkEvents,
    is_first_attempt: bool,
}

pub struct GatewayBackend {
    network: Arc<Network>,
    identity: Option<SigningKey>,
    clock: Clock,
    router: GatewayRouter,
    links: Vec<Option<GatewayLink>>,
}

impl GatewayBackend {
    /// Starts connecting to the home gateway, if there is one.
    pub fn new(network: Arc<Network>, config: ClientConfig) -> Self {
        let mut backend = Self {
            router: GatewayRouter::new(network.clone(), &config, rand::random()),
            links: network.get_file().gateways.iter().map(|_| None).collect(),
            network,
            identity: config.identity,
            clock: Clock::new(),
        };
        backend.poll();
        backend
    }

    fn execute_action(&mut self, action: RouterAction) {
        match action {
            RouterAction::Connect(index) => {
                let entry = &self.network.get_file().gateways[index];
                let peer = Peer { endpoint: entry.endpoint.clone(), key: entry.public_key };
                let (links, events) = Links::start([peer], self.identity.as_ref(), LINK_OPTIONS);
                self.links[index] = Some(GatewayLink { links, events, is_first_attempt: true });
            }
            RouterAction::Send(index, frame) => {
                let sender = self.links[index].as_ref().and_then(|link| link.links.get_sender(0));
                // The router assumes that only a disconnection loses frames.
                if let Some(sender) = sender
                    && sender.try_send(frame) == Err(SendError::Full)
                {
                    sender.abort();
                }
            }
            RouterAction::Close(index) => self.links[index] = None,
        }
    }
}

fn convert_event(gateway: usize, event: LinkEvent) -> RouterEvent {
    match event {
        LinkEvent::Connected(_) => RouterEvent::Connected(gateway),
        LinkEvent::Frame(_, frame) => RouterEvent::Frame(gateway, frame),
        LinkEvent::Disconnected(_) => RouterEvent::Disconnected(gateway),
    }
}

impl Backend for GatewayBackend {
    fn submit_operations(&mut self, operations: Vec<TaggedOperation>) {
        self.router.submit_operations(self.clock.now(), operations);
    }

    fn abort_operations(&mut self, tags: &HashSet<u64>) {
        for index in self.router.abort_operations(|tag| tags.contains(&tag)) {
            self.links[index]
                .iter()
                .filter_map(|link| link.links.get_sender(0))
                .for_each(|sender| sender.abort());
        }
    }

    async fn wait_for_input(&mut self) {
        let is_connecting = self.links.iter().flatten().any(|link| link.is_first_attempt);
        let check_time = is_connecting.then(|| self.clock.now() + CONNECT_CHECK_INTERVAL);
        let timeout = self.router.get_next_timeout().into_iter().chain(check_time).min();
        let receive_event = poll_fn(|context| {
            for (index, link) in self.links.iter_mut().enumerate() {
                if let Some(link) = link
                    && let Poll::Ready(Some(event)) = pin!(link.events.receive()).poll(context)
                {
                    return Poll::Ready(convert_event(index, event));
                }
            }
            Poll::Pending
        });
        tokio::select! {
            biased;
            event = receive_event => self.router.handle_event(self.clock.now(), event),
            () = sleep_until(self.clock, timeout) => {}
        }
    }

    fn poll(&mut self) -> Vec<Completion> {
        let now = self.clock.now();
        for (index, link) in self.links.iter_mut().enumerate() {
            let Some(GatewayLink { links, events, is_first_attempt }) = link else { continue };
            for event in std::iter::from_fn(|| events.try_receive()).take(MAX_EVENTS_PER_POLL) {
                self.router.handle_event(now, convert_event(index, event));
            }
            if links.take_frame_progress(0) {
                self.router.handle_event(now, RouterEvent::Progress(index));
            }
            *is_first_attempt = *is_first_attempt && links.get_sender(0).is_none();
            if *is_first_attempt && links.get_last_error(0).is_some() {
                *is_first_attempt = false;
                self.router.handle_event(now, RouterEvent::Disconnected(index));
            }
        }
        let output = self.router.poll(now);
        output.actions.into_iter().for_each(|action| self.execute_action(action));
        output.completions
    }

    fn get_open_count(&self) -> usize {
        self.router.get_open_count()
    }

    fn is_connected(&self) -> bool {
        self.router.is_connected()
    }
}
