//! Admission control. A listed gateway has a window for each class of request. All other requests
//! share the budget of their traffic class: first among clients, and then among each client's
//! connections. A request beyond its share is refused at once, before it costs anything.

use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    hash::Hash,
    time::Duration,
};

use quorumpay_protocol::{
    cost::{BASE_REQUEST_COST, RequestClass, compute_request_cost},
    message::{Rejection, Request},
};

use super::{
    client::{ClientId, ConnectionId, RequestSource, Role, TrafficClass},
    policy::{RequestPolicy, get_request_policy},
};

/// The cost of public queries that a connection may always have open: those of a wallet that opens.
/// Connections are limited, so these are too.
const RESERVED_QUERY_COST: usize = 4 * BASE_REQUEST_COST;
/// 4,000 single transfers: about 100 ms of one worker.
const PUBLIC_BUDGET: usize = 8 << 20;
/// A client's last request may exceed its share by a whole frame, so a few clients can take the budget. Up
/// to this total, a request that fits its client's share is still admitted.
const MAX_PUBLIC_COST: usize = 3 * PUBLIC_BUDGET;
/// A pipeline of 36 full record lists for one connection, or of two for each of 40 validators.
const RELAY_BUDGET: usize = 96 << 20;
/// The full windows that the connections of one gateway key may hold together. A gateway that
/// reconnects starts with an empty window, while the validator still has its earlier requests.
const WINDOWS_PER_GATEWAY: usize = 4;
/// How long a connection is refused after it has sent an invalid signature.
const PENALTY_DURATION: Duration = Duration::from_secs(1);

/// Votes queue if one has waited this long for its locks: three batching delays, or twice the verification of
/// the largest job.
pub(crate) const VOTE_BACKLOG_DELAY: Duration = Duration::from_millis(30);

/// What admission needs to know about a request.
pub(crate) struct RequestCost {
    request_class: RequestClass,
    policy: RequestPolicy,
    cost: usize,
}

impl RequestCost {
    pub fn new(request: &Request, frame_bytes: usize) -> Self {
        Self {
            request_class: request.get_class(),
            policy: get_request_policy(request),
            cost: compute_request_cost(request, frame_bytes),
        }
    }
}

/// What a request is charged to.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Budget {
    GatewayWindow(RequestClass),
    Public,
    PublicQuery,
    OwnRelay,
    DelegateQuery,
}

/// An admitted request. It holds its share of the budget until it is answered.
#[must_use]
pub(crate) struct AdmissionPermit {
    pub connection: ConnectionId,
    pub role: Role,
    pub client: ClientId,
    pub request_id: u64,
    pub class: TrafficClass,
    pub policy: RequestPolicy,
    pub cost: usize,
    /// When the request entered its present stage.
    pub stage_started_at: Duration,
    budget: Budget,
    /// Its element of `Admission::open_votes`, if it has one.
    vote_key: Option<(Duration, u64)>,
}

impl AdmissionPermit {
    /// Returns the client if it is served as a listed gateway.
    pub fn get_gateway(&self) -> Option<ClientId> {
        (self.role == Role::Gateway).then_some(self.client)
    }
}

/// The unanswered cost of a budget, a client or a connection.
#[derive(Clone, Copy, Default)]
struct Usage {
    cost: usize,
    /// The budget's clients, or the client's connections, that have unanswered requests.
    member_count: usize,
}

impl Usage {
    /// Returns the member count, including the member with the usage `member`.
    fn count_members_with(self, member: Self) -> usize {
        self.member_count + usize::from(member.cost == 0)
    }
}

/// The usages that are not zero.
struct UsageTable<K>(HashMap<K, Usage>);

impl<K> Default for UsageTable<K> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Eq + Hash> UsageTable<K> {
    fn get_usage(&self, key: &K) -> Usage {
        self.0.get(key).copied().unwrap_or_default()
    }

    /// Returns whether `key` is new.
    fn add_cost(&mut self, key: K, cost: usize, is_new_member: bool) -> bool {
        let usage = self.0.entry(key).or_default();
        usage.cost += cost;
        usage.member_count += usize::from(is_new_member);
        usage.cost == cost
    }

    /// Returns whether `key` is removed.
    fn remove_cost(&mut self, key: K, cost: usize, is_member_removed: bool) -> bool {
        let Entry::Occupied(mut entry) = self.0.entry(key) else {
            unreachable!("a permit is released only once")
        };
        let usage = entry.get_mut();
        usage.cost -= cost;
        usage.member_count -= usize::from(is_member_removed);
        (usage.cost == 0).then(|| entry.remove()).is_some()
    }
}

#[derive(Default)]
pub(crate) struct Admission {
    budgets: UsageTable<Budget>,
    clients: UsageTable<(Budget, ClientId)>,
    connections: UsageTable<(Budget, ClientId, ConnectionId)>,
    connection_totals: UsageTable<ConnectionId>,
    penalties: HashMap<ConnectionId, Duration>,
    /// The admission time and the serial number of each unanswered vote request of a listed gateway.
    open_votes: BTreeSet<(Duration, u64)>,
    vote_count: u64,
}

impl Admission {
    pub fn acquire_permit(
        &mut self,
        now: Duration,
        source: RequestSource,
        request_id: u64,
        RequestCost { request_class, policy, cost }: RequestCost,
    ) -> Result<AdmissionPermit, Rejection> {
        let RequestSource { connection, role, client } = source;
        let class = policy.select_class(role)?;
        let budget = match class {
            TrafficClass::Gateway | TrafficClass::GatewayQuery => {
                Budget::GatewayWindow(request_class)
            }
            TrafficClass::Public => Budget::Public,
            TrafficClass::PublicQuery => Budget::PublicQuery,
            TrafficClass::Relay => Budget::OwnRelay,
            TrafficClass::Query => Budget::DelegateQuery,
        };
        let is_penalized = self.penalties.get(&connection).is_some_and(|end| now < *end);
        if is_penalized || !self.has_capacity(budget, source, cost) {
            return Err(Rejection::Overloaded);
        }
        let is_new_connection =
            self.connections.add_cost((budget, client, connection), cost, false);
        let is_new_client = self.clients.add_cost((budget, client), cost, is_new_connection);
        self.budgets.add_cost(budget, cost, is_new_client);
        self.connection_totals.add_cost(connection, cost, false);
        let vote_key =
            (budget == Budget::GatewayWindow(RequestClass::Vote)).then_some((now, self.vote_count));
        self.vote_count += u64::from(vote_key.is_some());
        self.open_votes.extend(vote_key);
        Ok(AdmissionPermit {
            vote_key,
            connection,
            role,
            client,
            request_id,
            class,
            policy,
            cost,
            stage_started_at: now,
            budget,
        })
    }

    pub fn release_permit(
        &mut self,
        AdmissionPermit { budget, client, connection, cost, vote_key, .. }: AdmissionPermit,
    ) {
        if let Some(key) = vote_key {
            self.open_votes.remove(&key);
        }
        let is_connection_idle =
            self.connections.remove_cost((budget, client, connection), cost, false);
        let is_client_idle = self.clients.remove_cost((budget, client), cost, is_connection_idle);
        self.budgets.remove_cost(budget, cost, is_client_idle);
        self.connection_totals.remove_cost(connection, cost, false);
    }

    pub fn has_vote_backlog(&self, now: Duration) -> bool {
        self.open_votes.first().is_some_and(|(time, _)| now >= *time + VOTE_BACKLOG_DELAY)
    }

    pub fn penalize_connection(&mut self, now: Duration, connection: ConnectionId) {
        self.penalties.insert(connection, now + PENALTY_DURATION);
    }

    pub fn expire_penalties(&mut self, now: Duration) {
        self.penalties.retain(|_, end| now < *end);
    }

    pub fn has_permits(&self, connection: ConnectionId) -> bool {
        self.connection_totals.0.contains_key(&connection)
    }

    pub fn is_empty(&self) -> bool {
        self.budgets.0.is_empty()
    }

    fn has_capacity(&self, budget: Budget, source: RequestSource, cost: usize) -> bool {
        let total = self.budgets.get_usage(&budget);
        let client = self.clients.get_usage(&(budget, source.client));
        let connection = self.connections.get_usage(&(budget, source.client, source.connection));
        let get_client_share = |limit: usize| limit / (total.count_members_with(client) + 1);
        let is_within_share = |limit: usize| {
            // The clients leave one share for a new client, and its connections a quarter for a new one.
            let client_share = get_client_share(limit);
            let connection_share = client_share / 4 * 3 / client.count_members_with(connection);
            // Shares apply once all together hold what a single connection may.
            total.cost < limit / 8 * 3
                || (client.cost < client_share && connection.cost < connection_share)
        };
        let has_public_capacity = || {
            let fits_share = client.cost + cost <= get_client_share(PUBLIC_BUDGET);
            total.cost < if fits_share { MAX_PUBLIC_COST } else { PUBLIC_BUDGET }
                && is_within_share(PUBLIC_BUDGET)
        };
        match budget {
            Budget::GatewayWindow(class) => {
                let window = class.get_gateway_window();
                connection.cost < window && client.cost < WINDOWS_PER_GATEWAY * window
            }
            Budget::Public => has_public_capacity(),
            Budget::PublicQuery => {
                connection.cost + cost <= RESERVED_QUERY_COST || has_public_capacity()
            }
            // The committee bounds the sum of the shares, so no validator is refused for another's use.
            Budget::OwnRelay | Budget::DelegateQuery => is_within_share(RELAY_BUDGET),
        }
    }
}
