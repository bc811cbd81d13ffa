//! The connections to the gateways, and which of them to use.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use quorumpay_protocol::{Network, SigningKey};
use quorumpay_transport::{LinkEvent, LinkEvents, Links, Peer};
use rand::seq::SliceRandom;

use crate::{
    Operation,
    stream::{CLIENT_OPTIONS, FrameBuilder},
};

/// How long a gateway that sent a false reply is avoided.
const DISTRUST_DURATION: Duration = Duration::from_secs(30);

/// A gateway that owes a late reply and has sent nothing for this long is stalled.
const MAX_SILENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Gateway {
    /// `None` until the gateway is needed.
    link: Option<(Links, LinkEvents)>,
    is_connected: bool,
    /// Set by an unanswered operation, and cleared by any frame or connection.
    is_stalled: bool,
    last_frame_time: Duration,
    distrusted_until: Duration,
    unsent: FrameBuilder,
}

impl Gateway {
    /// A gateway is available during its first connection attempt too.
    fn is_available(&self) -> bool {
        self.is_connected
            || self.link.as_ref().is_none_or(|(links, _)| links.get_last_error(0).is_none())
    }
}

pub struct GatewaySet {
    network: Arc<Network>,
    identity: Option<SigningKey>,
    gateways: Vec<Gateway>,
    /// The fallback of each gateway: one cycle through all, which differs for each client.
    /// Otherwise all clients of a failed gateway would move to one other, and exhaust it too.
    fallbacks: Vec<usize>,
}

impl GatewaySet {
    pub fn new(network: Arc<Network>, identity: Option<SigningKey>) -> Self {
        let gateways = network.get_file().gateways.iter().map(|_| Gateway::default()).collect();
        let mut cycle: Vec<usize> = (0..network.get_file().gateways.len()).collect();
        cycle.shuffle(&mut rand::rng());
        let mut fallbacks = cycle.clone();
        for (position, index) in cycle.iter().enumerate() {
            fallbacks[*index] = cycle[(position + 1) % cycle.len()];
        }
        Self { network, identity, gateways, fallbacks }
    }

    pub fn get_count(&self) -> usize {
        self.gateways.len()
    }

    pub fn get_fallback(&self, index: usize) -> usize {
        self.fallbacks[index]
    }

    pub fn is_any_connected(&self) -> bool {
        self.gateways.iter().any(|gateway| gateway.is_connected)
    }

    pub fn is_available(&self, index: usize) -> bool {
        self.gateways[index].is_available()
    }

    /// Returns the first gateway that works, or else the first that is available, among gateway
    /// `start` and then its fallbacks. Starts connecting to it if needed.
    pub fn select_gateway(&mut self, now: Duration, start: usize) -> Option<usize> {
        let count = self.gateways.len();
        let next = |index: &usize| Some(self.fallbacks[*index]);
        let indexes = std::iter::successors(start.checked_rem(count), next).take(count);
        let mut available = indexes.filter(|index| self.is_available(*index));
        let is_working = |gateway: &Gateway| !gateway.is_stalled && now >= gateway.distrusted_until;
        let working = available.clone().find(|index| is_working(&self.gateways[*index]));
        let index = working.or_else(|| available.next())?;
        self.gateways[index].link.get_or_insert_with(|| {
            let entry = &self.network.get_file().gateways[index];
            let peer = Peer { endpoint: entry.endpoint.clone(), key: entry.public_key };
            Links::start([peer], self.identity.as_ref(), CLIENT_OPTIONS)
        });
        Some(index)
    }

    /// Queues an operation for [`Self::flush_operations`]. It is dropped if the gateway is not
    /// connected.
    pub fn queue_operation(&mut self, index: usize, tag: u64, operation: &Operation) {
        if self.gateways[index].is_connected {
            self.gateways[index].unsent.push_operation(tag, operation);
        }
    }

    pub fn flush_operations(&mut self) {
        for gateway in &mut self.gateways {
            let Some((links, _)) = &gateway.link else { continue };
            for frame in gateway.unsent.take_frames() {
                // The operations of a lost frame are resent when their wait ends.
                gateway.is_stalled |= links.try_send(0, frame).is_err();
            }
        }
    }

    /// Records that an operation has waited too long, and returns whether the gateway is stalled
    /// and not merely busy.
    pub fn record_timeout(&mut self, now: Duration, index: usize) -> bool {
        let gateway = &mut self.gateways[index];
        gateway.is_stalled |= now >= gateway.last_frame_time + MAX_SILENCE;
        gateway.is_stalled
    }

    pub fn record_false_reply(&mut self, now: Duration, index: usize) {
        let gateway = &mut self.gateways[index];
        if now >= gateway.distrusted_until {
            tracing::warn!(gateway = index, "the gateway sent a reply that does not verify");
        }
        gateway.distrusted_until = now + DISTRUST_DURATION;
    }

    /// Waits for an event of any gateway. Cancel-safe.
    pub async fn receive_event(&mut self) -> (usize, LinkEvent) {
        poll_fn(|context| {
            for (index, gateway) in self.gateways.iter_mut().enumerate() {
                if let Some((_, events)) = &mut gateway.link
                    && let Poll::Ready(Some(event)) = pin!(events.receive()).poll(context)
                {
                    return Poll::Ready((index, event));
                }
            }
            Poll::Pending
        })
        .await
    }

    pub fn try_receive_event(&mut self, index: usize) -> Option<LinkEvent> {
        self.gateways[index].link.as_mut()?.1.try_receive()
    }

    /// Updates the state of the gateway that `event` came from.
    pub fn record_event(&mut self, now: Duration, index: usize, event: &LinkEvent) {
        let gateway = &mut self.gateways[index];
        gateway.is_stalled = false;
        match event {
            LinkEvent::Frame(..) => gateway.last_frame_time = now,
            LinkEvent::Connected(_) => gateway.is_connected = true,
            LinkEvent::Disconnected(_) => {
                (gateway.is_connected, gateway.unsent) = (false, FrameBuilder::default());
            }
        }
    }
}
