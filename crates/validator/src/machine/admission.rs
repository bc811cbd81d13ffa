//! Admission control. Each class of work has a budget of unanswered requests, which its
//! connections divide fairly. A request beyond that is refused at once, before it costs anything.

use std::time::Duration;

use foldhash::HashMap;
use quorumpay_protocol::{
    cost::{BASE_REQUEST_COST, RequestClass, compute_request_cost},
    message::{Rejection, Request},
};

use super::{
    client::{ConnectionId, Role, TrafficClass},
    policy::{RequestPolicy, get_request_policy},
};

/// The cost of public queries that a connection may always have open: those of a wallet that opens.
/// Connections are limited, so these are too.
const RESERVED_QUERY_COST: usize = 4 * BASE_REQUEST_COST;
/// How long a connection is refused after it has sent an invalid signature.
const PENALTY_DURATION: Duration = Duration::from_secs(1);

impl TrafficClass {
    /// Returns the bound on the cost of unanswered requests, which is about their frame bytes.
    fn get_budget(self) -> usize {
        match self {
            // 460,000 transfers: at the highest rate, twice the queueing delay at which gateways shed.
            // Rejections must not come first, because a gateway answers them by asking more validators.
            Self::Gateway => 64 << 20,
            // 4,000 single transfers: about 100 ms of one worker.
            Self::Public | Self::PublicQuery => 8 << 20,
            // A pipeline of full record lists for each worker, or for each lagging peer.
            Self::Relay | Self::Query => 64 << 20,
        }
    }
}

/// What admission needs to know about a request.
pub(crate) struct RequestCost {
    role: Role,
    request_class: RequestClass,
    policy: RequestPolicy,
    cost: usize,
}

impl RequestCost {
    pub fn new(role: Role, request: &Request, frame_bytes: usize) -> Self {
        Self {
            role,
            policy: get_request_policy(request),
            request_class: request.get_class(),
            cost: compute_request_cost(request, frame_bytes),
        }
    }
}

/// An admitted request. It holds its share of the budget until it is answered.
#[must_use]
pub(crate) struct AdmissionPermit {
    pub connection: ConnectionId,
    pub request_id: u64,
    pub class: TrafficClass,
    /// The window that a listed gateway's request is charged to, in place of the budget of `class`.
    window: Option<RequestClass>,
    pub policy: RequestPolicy,
    pub cost: usize,
}

#[derive(Default)]
struct Usage {
    total: usize,
    by_connection: HashMap<ConnectionId, usize>,
}

#[derive(Default)]
pub(crate) struct Admission {
    usage: [Usage; TrafficClass::COUNT],
    windows: [Usage; RequestClass::COUNT],
    penalties: HashMap<ConnectionId, Duration>,
}

impl Admission {
    pub fn acquire_permit(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        request_id: u64,
        RequestCost { role, request_class, policy, cost }: RequestCost,
    ) -> Result<AdmissionPermit, Rejection> {
        let class = policy.select_class(role)?;
        if self.penalties.get(&connection).is_some_and(|end| now < *end) {
            return Err(Rejection::Overloaded);
        }
        let window = (role == Role::Gateway).then_some(request_class);
        let (usage, budget) = (self.get_usage(class, window), class.get_budget());
        let own_cost = usage.by_connection.get(&connection).copied().unwrap_or(0);
        // Above half of the budget, the busy connections leave one share for a new connection.
        let fair_share = budget / (usage.by_connection.len() + 1);
        let is_fair = own_cost == 0 || usage.total < budget / 2 || own_cost + cost <= fair_share;
        let has_room = match (window, class) {
            (Some(window), _) => own_cost < window.get_gateway_window(),
            (_, TrafficClass::PublicQuery) if own_cost + cost <= RESERVED_QUERY_COST => true,
            _ => usage.total < budget && is_fair,
        };
        if !has_room {
            return Err(Rejection::Overloaded);
        }
        usage.total += cost;
        usage.by_connection.insert(connection, own_cost + cost);
        Ok(AdmissionPermit { connection, request_id, class, window, policy, cost })
    }

    fn get_usage(&mut self, class: TrafficClass, window: Option<RequestClass>) -> &mut Usage {
        match window {
            Some(window) => &mut self.windows[window as usize],
            None => &mut self.usage[class as usize],
        }
    }

    pub fn release_permit(&mut self, permit: AdmissionPermit) {
        let usage = self.get_usage(permit.class, permit.window);
        usage.total -= permit.cost;
        let own_cost = usage.by_connection.get_mut(&permit.connection).expect("it has a permit");
        *own_cost -= permit.cost;
        if *own_cost == 0 {
            usage.by_connection.remove(&permit.connection);
        }
    }

    pub fn penalize_connection(&mut self, now: Duration, connection: ConnectionId) {
        self.penalties.insert(connection, now + PENALTY_DURATION);
    }

    pub fn expire_penalties(&mut self, now: Duration) {
        self.penalties.retain(|_, end| now < *end);
    }

    pub fn has_permits(&self, class: TrafficClass, connection: ConnectionId) -> bool {
        let usages = [&self.usage[class as usize], &self.windows[RequestClass::Query as usize]];
        usages.iter().any(|usage| usage.by_connection.contains_key(&connection))
    }

    pub fn is_empty(&self) -> bool {
        self.usage.iter().chain(&self.windows).all(|usage| usage.total == 0)
    }
}
