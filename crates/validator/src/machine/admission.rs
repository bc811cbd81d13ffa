//! Admission control. Each class of work has a budget of unanswered requests, which its
//! connections divide fairly. A request beyond that is refused at once, before it costs anything.

use std::time::Duration;

use foldhash::HashMap;
use quorumpay_protocol::{
    codec,
    limits::TARGET_LIST_BYTES,
    message::{Rejection, Request},
    recovery::RecoveryInput,
};

use super::{
    client::{ConnectionId, Role, TrafficClass},
    policy::{RequestKind, RequestPolicy, get_request_policy},
};

/// The fixed cost of a request, mostly its signature, in frame bytes that cost as much CPU time.
const REQUEST_COST: usize = 2 << 10;
/// The cost of public queries that a connection may always have open: those of a wallet that opens.
/// Connections are limited, so these are too.
const RESERVED_QUERY_COST: usize = 4 * REQUEST_COST;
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
    policy: RequestPolicy,
    cost: usize,
}

impl RequestCost {
    pub fn new(role: Role, request: &Request, frame_bytes: usize) -> Self {
        let charged_bytes = frame_bytes.saturating_sub(count_hint_bytes(request));
        Self {
            role,
            policy: get_request_policy(request),
            cost: REQUEST_COST + charged_bytes + estimate_reply_cost(request),
        }
    }
}

/// An admitted request. It holds its share of the budget until it is answered.
#[must_use]
pub(crate) struct AdmissionPermit {
    pub connection: ConnectionId,
    pub request_id: u64,
    pub class: TrafficClass,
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
    penalties: HashMap<ConnectionId, Duration>,
}

impl Admission {
    pub fn acquire_permit(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        request_id: u64,
        RequestCost { role, policy, cost }: RequestCost,
    ) -> Result<AdmissionPermit, Rejection> {
        let class = policy.select_class(role)?;
        let (usage, budget) = (&mut self.usage[class as usize], class.get_budget());
        let own_cost = usage.by_connection.get(&connection).copied().unwrap_or(0);
        // Above half of the budget, the busy connections leave one share for a newcomer.
        let fair_share = budget / (usage.by_connection.len() + 1);
        let is_fair = own_cost == 0 || usage.total < budget / 2 || own_cost + cost <= fair_share;
        let is_penalized = self.penalties.get(&connection).is_some_and(|end| now < *end);
        // A refused certificate puts the validator behind, so batches must not crowd those out.
        let has_room = match class {
            TrafficClass::Gateway if policy.kind == RequestKind::Certificate => {
                usage.total < 2 * budget
            }
            TrafficClass::PublicQuery if own_cost + cost <= RESERVED_QUERY_COST => true,
            _ => usage.total < budget && is_fair,
        };
        if !has_room || is_penalized {
            return Err(Rejection::Overloaded);
        }
        usage.total += cost;
        usage.by_connection.insert(connection, own_cost + cost);
        Ok(AdmissionPermit { connection, request_id, class, policy, cost })
    }

    pub fn release_permit(&mut self, permit: AdmissionPermit) {
        let usage = &mut self.usage[permit.class as usize];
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
        self.usage[class as usize].by_connection.contains_key(&connection)
    }

    pub fn is_empty(&self) -> bool {
        self.usage.iter().all(|usage| usage.total == 0)
    }
}

/// Coordinate hints are not charged, so that a budget holds as many transfers with them as without.
/// Even wrong ones add little CPU time, and they add less than half to the bytes of a batch.
fn count_hint_bytes(request: &Request) -> usize {
    match request {
        Request::HintedVote(hinted) => codec::get_encoded_length(&hinted.hints),
        _ => 0,
    }
}

/// Returns the cost of a request whose work is not proportional to its size.
fn estimate_reply_cost(request: &Request) -> usize {
    /// A record of average size, expanded.
    const RECORD_BYTES: usize = 64 << 10;
    match request {
        Request::FetchRecords(positions) | Request::FetchCompactRecords(positions) => {
            (positions.len() * RECORD_BYTES).min(TARGET_LIST_BYTES)
        }
        Request::QuerySlots(slots) => slots.len() * 256,
        Request::ListRecords { limit, .. } => usize::from(*limit) * 4,
        Request::Audit { .. } | Request::ListLocks { .. } => RECORD_BYTES,
        Request::Report { .. } | Request::Recover(RecoveryInput::Page(_)) => 4 * RECORD_BYTES,
        _ => 0,
    }
}
