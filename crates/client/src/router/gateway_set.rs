//! The state of each gateway, and the choice among them.

use std::time::Duration;

use quorumpay_protocol::{Address, Network, Sequence};
use quorumpay_sansio::{LatencyComparison, Timer};

use super::{
    GatewayRanking, RouterAction,
    connection::Connection,
    flow::{CLASS_COUNT, Flow, ServiceClock, TRANSFER_CLASS, get_class},
};
use crate::Operation;

/// After this time another gateway is tried too, which leaves half of a second for the operation.
/// A slower handshake continues, and serves the operation if the other is no faster.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// No gateway counts as silent, stalled or unreachable sooner than this.
const MIN_FAILURE_DURATION: Duration = Duration::from_millis(250);
/// A link to a gateway other than the home gateway is closed when it has been unused for this long,
/// so that each failover does not hold a descriptor there forever.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(10);
/// The tag of the read that tests whether a suspended gateway reaches a quorum.
pub const QUORUM_CHECK_TAG: u64 = u64::MAX;
/// A gateway's own deadline, so that one such read is open at a time.
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Only a certificate shows that a gateway has done the work, and a payroll's latency depends on its size.
pub fn is_latency_sampled(operation: &Operation) -> bool {
    matches!(operation, Operation::Submit { transfer, .. } if transfer.transfer.count_outputs() == 1)
}

/// How well a gateway serves a class, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Usable,
    /// It is alive, but has sent a false reply or completed nothing.
    Suspended,
    Silent,
    Disconnected,
}

#[derive(Default)]
pub enum Link {
    #[default]
    Closed,
    Connecting {
        deadline: Duration,
    },
    Connected(Box<Connection>),
    /// The connection has failed or is overdue, and attempts continue.
    Reconnecting,
}

#[derive(Default)]
pub struct Gateway {
    pub link: Link,
    pub flows: [Flow; CLASS_COUNT],
    last_use_time: Duration,
    quorum_check_time: Duration,
}

impl Gateway {
    pub fn get_connection(&mut self) -> Option<&mut Connection> {
        match &mut self.link {
            Link::Connected(connection) => Some(connection),
            _ => None,
        }
    }

    pub fn is_connected(&self) -> bool {
        matches!(self.link, Link::Connected(_))
    }

    pub fn get_health(&self, class: usize) -> Health {
        match &self.link {
            Link::Reconnecting => Health::Disconnected,
            Link::Connected(connection) if connection.is_silent() => Health::Silent,
            _ if self.flows[class].get_suspension_end().is_some() => Health::Suspended,
            _ => Health::Usable,
        }
    }

    pub fn owes_reply(&self) -> bool {
        self.flows.iter().any(|flow| flow.in_flight_count > 0)
    }

    /// Iterates over the suspended flows that only await a successful quorum check.
    pub fn iter_resumable_flows(&mut self, now: Duration) -> impl Iterator<Item = &mut Flow> {
        let flows = self.flows.iter_mut();
        flows.filter(move |flow| flow.get_suspension_end().is_some_and(|end| end <= now))
    }

    /// Returns whether the gateway's health has become worse.
    fn poll_health(&mut self, timer: &mut Timer, clocks: &[ServiceClock; CLASS_COUNT]) -> bool {
        let (now, owes_reply) = (timer.now, self.owes_reply());
        if owes_reply {
            self.last_use_time = now;
        }
        if matches!(self.link, Link::Connecting { deadline } if timer.poll_deadline(deadline)) {
            self.link = Link::Reconnecting;
            return true;
        }
        let is_resumable = self.iter_resumable_flows(now).next().is_some();
        let connection = match &mut self.link {
            Link::Connected(connection) if !connection.is_silent() => connection,
            Link::Connecting { .. } => return false,
            _ => {
                self.flows.iter_mut().for_each(Flow::reset_stall);
                return false;
            }
        };
        if is_resumable && now >= self.quorum_check_time {
            self.quorum_check_time = now + QUORUM_CHECK_INTERVAL;
            let read = Operation::Read { address: Address([0; 32]), min_sequence: Sequence(0) };
            connection.queue_operation(now, QUORUM_CHECK_TAG, &read);
        }
        let mut has_failed = owes_reply && connection.poll_silence(timer);
        for (flow, clock) in self.flows.iter_mut().zip(clocks) {
            has_failed |=
                flow.is_stalled(*clock, connection.get_round_trip()) && flow.start_suspension(now);
        }
        has_failed
    }
}

pub struct GatewaySet {
    pub gateways: Vec<Gateway>,
    pub service_clocks: [ServiceClock; CLASS_COUNT],
    /// Whether some operations may now have a better gateway, or a connection.
    pub has_health_changed: bool,
    pub validator_count: usize,
    pub latencies: LatencyComparison,
    ranking: GatewayRanking,
    home: Option<usize>,
}

impl GatewaySet {
    pub fn new(network: &Network, home: Option<usize>) -> Self {
        let count = network.get_file().gateways.len();
        Self {
            gateways: (0..count).map(|_| Gateway::default()).collect(),
            service_clocks: Default::default(),
            has_health_changed: false,
            validator_count: network.get_committee().get_size(),
            latencies: LatencyComparison::new(count),
            ranking: GatewayRanking::new(network),
            home: home.and_then(|index| index.checked_rem(count)),
        }
    }

    /// Returns the healthiest gateway that `is_eligible`. Among equals it is the first in the order
    /// of `address`, which starts after `previous` and wraps around.
    pub fn select_gateway(
        &self,
        address: &Address,
        class: usize,
        previous: Option<usize>,
        is_eligible: impl Fn(usize, &Gateway) -> bool,
    ) -> Option<usize> {
        let get_order = |index| {
            (Some(index) != self.home, self.ranking.compute_sort_key(index, address), index)
        };
        let previous_order = previous.map(get_order);
        let indexes =
            (0..self.gateways.len()).filter(|index| is_eligible(*index, &self.gateways[*index]));
        indexes.min_by_key(|index| {
            let order = get_order(*index);
            (self.gateways[*index].get_health(class), Some(order) <= previous_order, order)
        })
    }

    /// Returns the gateway that gets a new `operation` instead of `preferred`, because of their latencies.
    pub fn select_faster_gateway(
        &mut self,
        now: Duration,
        operation: &Operation,
        preferred: usize,
    ) -> Option<usize> {
        let is_diverted = match is_latency_sampled(operation) {
            true => self.latencies.divert_request(now, preferred),
            false => self.latencies.is_slow(preferred),
        };
        let class = get_class(operation);
        let is_eligible = |index, gateway: &Gateway| {
            index != preferred
                && !self.latencies.is_slow(index)
                // One that sheds has no room for more, however prompt its other results are.
                && gateway.flows[class].has_spare_capacity(now)
                && gateway.get_health(class) == Health::Usable
        };
        is_diverted
            .then(|| self.select_gateway(operation.get_address(), class, None, is_eligible))?
    }

    pub fn record_false_reply(&mut self, now: Duration, index: usize) {
        let flows = self.gateways[index].flows.iter_mut();
        if flows.fold(false, |is_new, flow| flow.start_suspension(now) | is_new) {
            tracing::warn!(gateway = index, "the gateway sent a reply that does not verify");
            self.has_health_changed = true;
        }
    }

    pub fn poll_health(&mut self, timer: &mut Timer) {
        for (index, gateway) in self.gateways.iter_mut().enumerate() {
            if gateway.poll_health(timer, &self.service_clocks) {
                tracing::debug!(gateway = index, "the gateway is silent or completes nothing");
                if gateway.get_health(TRANSFER_CLASS) != Health::Usable {
                    self.latencies.record_timeout(timer.now, index, MIN_FAILURE_DURATION);
                }
                self.has_health_changed = true;
            }
        }
    }

    /// Opens the links that are needed, takes the queued frames, and closes idle links. Without a
    /// home gateway, every link is the first choice of some accounts, and stays open.
    pub fn take_actions(&mut self, timer: &mut Timer) -> Vec<RouterAction> {
        let mut actions = Vec::new();
        for (index, gateway) in self.gateways.iter_mut().enumerate() {
            let is_needed = self.home == Some(index) || gateway.owes_reply();
            let is_idle = self.home.is_some()
                && !is_needed
                && timer.now >= gateway.last_use_time + MAX_IDLE_DURATION;
            match &mut gateway.link {
                Link::Closed if is_needed => {
                    gateway.link = Link::Connecting { deadline: timer.now + CONNECT_TIMEOUT };
                    timer.arm_timeout(timer.now + CONNECT_TIMEOUT);
                    actions.push(RouterAction::Connect(index));
                }
                Link::Closed => {}
                _ if is_idle => {
                    gateway.link = Link::Closed;
                    // No quorum check could end them.
                    gateway.flows.iter_mut().for_each(Flow::end_suspension);
                    actions.push(RouterAction::Close(index));
                }
                Link::Connected(connection) => {
                    let frames = connection.take_frames().into_iter();
                    actions.extend(frames.map(|frame| RouterAction::Send(index, frame)));
                }
                Link::Connecting { .. } | Link::Reconnecting => {}
            }
        }
        actions
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{GatewayEntry, testing::TestNetwork};

    use super::*;

    #[test]
    fn operation_of_a_slow_gateway_is_not_diverted_to_one_that_sheds_its_class() {
        let test = TestNetwork::new(4, &[1]);
        let mut file = test.network.get_file().clone();
        file.gateways.extend((0..3).map(|index| GatewayEntry {
            public_key: TestNetwork::derive_account_key(index).get_public_key(),
            endpoint: format!("gateway-{index}.example:7100"),
            http_url: None,
            validator: None,
        }));
        let (mut set, mut now) =
            (GatewaySet::new(&Network::new(file).unwrap(), None), Duration::ZERO);
        for _ in 0..3 {
            now += Duration::from_secs(1);
            for (index, latency_ms) in [(0, 400), (1, 10)] {
                set.latencies.record_result(now, index, now - Duration::from_millis(latency_ms));
            }
        }
        let transfer = test.sign_transfer(0, 0, &[(1, 1)]);
        let read = Operation::Read { address: Address([1; 32]), min_sequence: Sequence(0) };
        let payment = Operation::Submit { transfer, notify_spendable: false };
        let first = set.select_faster_gateway(now, &payment, 0).expect("gateway 0 is slow");
        for (index, expected) in [(first, Some(3 - first)), (3 - first, None)] {
            set.gateways[index].flows[TRANSFER_CLASS].backlog.insert((0, 0));
            assert_eq!(set.select_faster_gateway(now, &payment, 0), expected);
        }
        assert!(set.select_faster_gateway(now, &read, 0).is_some());
    }
}
