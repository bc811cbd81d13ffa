//! The route through gateways: the connections and the clock of a [`GatewayRouter`].

use std::{
    collections::HashSet,
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use quorumpay_protocol::{Network, SigningKey};
use quorumpay_service::Clock;
use quorumpay_transport::{LinkEvent, limit_events};

use super::{backend::Backend, gateway_link::GatewayLink};
use crate::{
    ClientConfig, Completion, GatewayRouter, RouterAction, RouterEvent, stream::TaggedOperation,
    validator_links::sleep_until,
};

/// Events of one gateway between two polls, so that a flood cannot delay the others.
const MAX_EVENTS_PER_POLL: usize = 64;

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
                let link = GatewayLink::start(&self.network, index, self.identity.as_ref());
                self.links[index] = Some(link);
            }
            RouterAction::Send(index, frame) => {
                if let Some(link) = &mut self.links[index] {
                    link.send_frame(frame);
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

    fn submit_wallet_operations(&mut self, operations: Vec<TaggedOperation>) {
        self.router.submit_wallet_operations(self.clock.now(), operations);
    }

    fn abort_operations(&mut self, tags: &HashSet<u64>) {
        let unacknowledged = self.router.abort_operations(|tag| tags.contains(&tag));
        for (index, link) in self.links.iter_mut().enumerate() {
            link.iter_mut().for_each(|link| link.abort_frames(unacknowledged.contains(&index)));
        }
    }

    async fn wait_for_input(&mut self) {
        let check_delay =
            self.links.iter().flatten().filter_map(GatewayLink::get_check_delay).min();
        let check_time = check_delay.map(|delay| self.clock.now() + delay);
        let timeout = self.router.get_next_timeout().into_iter().chain(check_time).min();
        let receive_event = poll_fn(|context| {
            for (index, link) in self.links.iter_mut().enumerate() {
                if let Some(link) = link
                    && let Poll::Ready(event) = link.poll_event(context)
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
            let Some(link) = link else { continue };
            // The next `wait_for_input` registers the task's waker.
            let mut context = Context::from_waker(Waker::noop());
            let events = std::iter::from_fn(|| match link.poll_event(&mut context) {
                Poll::Ready(event) => Some(event),
                Poll::Pending => None,
            });
            for event in limit_events(events, MAX_EVENTS_PER_POLL) {
                self.router.handle_event(now, convert_event(index, event));
            }
            if link.take_progress() {
                self.router.handle_event(now, RouterEvent::Progress(index));
            }
        }
        let output = self.router.poll(now);
        output.actions.into_iter().for_each(|action| self.execute_action(action));
        for (index, link) in self.links.iter_mut().enumerate() {
            link.iter_mut().for_each(|link| link.select_route(self.router.is_silent(index)));
        }
        output.completions
    }

    fn get_open_count(&self) -> usize {
        self.router.get_open_count()
    }

    fn is_connected(&self) -> bool {
        self.router.is_connected()
    }

    fn is_using_http(&self) -> bool {
        self.links.iter().flatten().any(GatewayLink::is_using_http)
    }
}
