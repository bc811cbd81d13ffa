//! The connections to the gateways, and which of them to use.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use quorumpay_protocol::{Network, SigningKey};
use quorumpay_transport::{LinkEvent, LinkEvents, Links, Peer};

use super::balancer::{Balancer, DiversionKey};
use crate::{
    ClientConfig, Operation,
    stream::{CLIENT_OPTIONS, FrameBuilder},
};

/// How long a gateway that sent a false reply is avoided.
const DISTRUST_DURATION: Duration = Duration::from_secs(30);

/// How long new operations avoid a gateway that shed one. It is short, so that only the excess
/// moves: a transfer that moves is missing from the home gateway's cache when it is resubmitted.
const OVERLOAD_DURATION: Duration = Duration::from_millis(50);

/// A gateway that owes a late reply and has sent nothing for this long is stalled.
const MAX_SILENCE: Duration = Duration::from_millis(250);

/// A link to a gateway other than the home gateway is closed when it has been unused for this long,
/// so that each failover does not hold a descriptor there forever. It exceeds every reply timeout.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(10);

/// The order in which one operation tries the gateways: the first, and then the others in rotation.
#[derive(Clone, Copy)]
pub struct GatewayOrder {
    first: u16,
    /// Selects the second gateway. If it were equal for all operations, the whole load of a failed
    /// gateway would move to one other.
    rotation: u16,
    /// Selects the gateways that the [`Balancer`] diverts the operation from.
    key: DiversionKey,
    /// The position of the next gateway to try.
    position: u16,
}

impl GatewayOrder {
    /// `first` and `rotation` are reduced modulo the gateway count when they are used.
    pub fn new(first: u16, rotation: u16, key: DiversionKey) -> Self {
        Self { first, rotation, key, position: 0 }
    }

    /// Returns each position with its gateway index, starting at the next one to try.
    fn iter_gateways(self, count: usize) -> impl Iterator<Item = (usize, usize)> {
        (0..count).map(move |step| {
            let position = (usize::from(self.position) + step) % count;
            let offset = match position {
                0 => 0,
                _ => 1 + (usize::from(self.rotation) + position) % (count - 1),
            };
            (position, (usize::from(self.first) + offset) % count)
        })
    }
}

#[derive(Default)]
struct Gateway {
    /// `None` until the gateway is needed.
    link: Option<(Links, LinkEvents)>,
    is_connected: bool,
    /// Set by an unanswered operation, and cleared by any frame or connection.
    is_stalled: bool,
    /// Whether it was selected since [`GatewaySet::take_failures`] last reported it.
    is_in_use: bool,
    last_use_time: Duration,
    last_frame_time: Duration,
    distrusted_until: Duration,
    overloaded_until: Duration,
    unsent: FrameBuilder,
}

impl Gateway {
    /// Returns a sort key that prefers a working gateway, and then one that is not overloaded.
    fn get_rank(&self, now: Duration) -> (bool, bool) {
        (self.is_stalled || now < self.distrusted_until, now < self.overloaded_until)
    }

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
    pub balancer: Balancer,
    home: Option<usize>,
}

impl GatewaySet {
    /// Starts connecting to the home gateway, if there is one.
    pub fn new(network: Arc<Network>, config: &ClientConfig) -> Self {
        let count = network.get_file().gateways.len();
        let gateways = (0..count).map(|_| Gateway::default()).collect();
        let home = config.home_gateway.and_then(|index| index.checked_rem(count));
        let (identity, balancer) = (config.identity.clone(), Balancer::new(count));
        let mut set = Self { network, identity, gateways, balancer, home };
        home.into_iter().for_each(|index| set.open_link(index));
        set
    }

    pub fn get_home(&self) -> Option<usize> {
        self.home
    }

    pub fn get_count(&self) -> usize {
        self.gateways.len()
    }

    pub fn is_any_connected(&self) -> bool {
        self.gateways.iter().any(|gateway| gateway.is_connected)
    }

    /// Returns the next available gateway of `order` with the best rank, and advances `order`
    /// past it. Starts connecting to it if needed.
    pub fn select_gateway(&mut self, now: Duration, order: &mut GatewayOrder) -> Option<usize> {
        let candidates = order.iter_gateways(self.gateways.len());
        let available = candidates.filter(|(_, index)| self.gateways[*index].is_available());
        let (position, index) = available.min_by_key(|(_, index)| {
            (self.gateways[*index].get_rank(now), self.balancer.is_diverted(*index, &order.key))
        })?;
        order.position = position as u16 + 1;
        self.open_link(index);
        let gateway = &mut self.gateways[index];
        (gateway.is_in_use, gateway.last_use_time) = (true, now);
        Some(index)
    }

    fn open_link(&mut self, index: usize) {
        self.gateways[index].link.get_or_insert_with(|| {
            let entry = &self.network.get_file().gateways[index];
            let peer = Peer { endpoint: entry.endpoint.clone(), key: entry.public_key };
            Links::start([peer], self.identity.as_ref(), CLIENT_OPTIONS)
        });
    }

    /// Returns the gateways that have become unavailable since they were selected.
    pub fn take_failures(&mut self) -> Vec<usize> {
        let mut failures = Vec::new();
        for (index, gateway) in self.gateways.iter_mut().enumerate() {
            if gateway.is_in_use && !gateway.is_available() {
                gateway.is_in_use = false;
                failures.push(index);
            }
        }
        failures
    }

    /// Without a home gateway, every link may be an account's first choice, and all stay open.
    pub fn close_idle_links(&mut self, now: Duration) {
        let Some(home) = self.home else { return };
        for (index, gateway) in self.gateways.iter_mut().enumerate() {
            if index != home && now >= gateway.last_use_time + MAX_IDLE_DURATION {
                *gateway =
                    Gateway { distrusted_until: gateway.distrusted_until, ..Gateway::default() };
            }
        }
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

    pub fn record_overload(&mut self, now: Duration, index: usize) {
        self.gateways[index].overloaded_until = now + OVERLOAD_DURATION;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_visits_each_gateway_once_and_rotations_share_the_second_position() {
        let list_indexes = |rotation| {
            Vec::from_iter(
                GatewayOrder::new(6, rotation, [0; _]).iter_gateways(4).map(|(_, index)| index),
            )
        };
        assert_eq!([0, 1, 2].map(list_indexes), [[2, 0, 1, 3], [2, 1, 3, 0], [2, 3, 0, 1]]);
        assert_eq!(Vec::from_iter(GatewayOrder::new(6, 5, [0; _]).iter_gateways(1)), [(0, 0)]);
    }
}
