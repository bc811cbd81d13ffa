//! Admission control. Each class of work has a budget of unanswered requests, which its
//! connections divide fairly. A request beyond that is refused at once, before it costs anything.

use std::time::Duration;

use foldhash::HashMap;
use quorumpay_protocol::{
    codec,
    evidence::DoubleSigningRequest,
    limits::TARGET_LIST_BYTES,
    message::{Rejection, Request},
    recovery::RecoveryInput,
};

/// The fixed cost of a request, mostly its signature, in frame bytes that cost as much CPU time.
const REQUEST_COST: usize = 2 << 10;
/// The cost of public queries that a connection may always have open: those of a wallet that opens.
/// Connections are limited, so these are too.
const RESERVED_QUERY_COST: usize = 4 * REQUEST_COST;
/// How long a connection is refused after it has sent an invalid signature.
const PENALTY_DURATION: Duration = Duration::from_secs(1);

/// Never reused while the process runs.
pub type ConnectionId = u64;

/// Who is at the other end of a connection, by its TLS identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A gateway that the operator lists.
    Gateway,
    /// This validator's own relay.
    Relay,
    /// Another relay, an indexer or an auditor, while its delegation is valid.
    Delegate,
    Public,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Client {
    pub connection: ConnectionId,
    pub role: Role,
}

/// Classes have separate budgets, queues and workers, so none can exhaust another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Class {
    /// Votes, certificates and reads of listed gateways.
    Gateway,
    /// The same for all unlisted connections.
    Public,
    /// Everything from the validator's own relay.
    Relay,
    /// Lookups, archive reads, reports and audits for listed gateways and delegates.
    Query,
    /// Lookups, attestations and equivocation proofs for anyone else.
    PublicQuery,
}

impl Class {
    pub const COUNT: usize = 5;
    pub const ALL: [Self; Self::COUNT] =
        [Self::Gateway, Self::Public, Self::Relay, Self::Query, Self::PublicQuery];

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
pub(super) struct Charge {
    class: Result<Class, Rejection>,
    cost: usize,
    is_certificate: bool,
}

impl Charge {
    pub fn new(role: Role, request: &Request, frame_bytes: usize) -> Self {
        let charged_bytes = frame_bytes.saturating_sub(count_hint_bytes(request));
        Self {
            class: classify_request(role, request),
            cost: REQUEST_COST + charged_bytes + estimate_reply_cost(request),
            is_certificate: matches!(request, Request::Certify(_) | Request::Apply(_)),
        }
    }
}

/// An admitted request. It holds its share of the budget until it is answered.
#[must_use]
pub(super) struct Ticket {
    pub connection: ConnectionId,
    pub request_id: u64,
    pub class: Class,
    pub cost: usize,
}

#[derive(Default)]
struct Usage {
    total: usize,
    by_connection: HashMap<ConnectionId, usize>,
}

#[derive(Default)]
pub(super) struct Admission {
    usage: [Usage; Class::COUNT],
    penalties: HashMap<ConnectionId, Duration>,
}

impl Admission {
    pub fn admit(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        request_id: u64,
        Charge { class, cost, is_certificate }: Charge,
    ) -> Result<Ticket, Rejection> {
        let class = class?;
        let (usage, budget) = (&mut self.usage[class as usize], class.get_budget());
        let own_cost = usage.by_connection.get(&connection).copied().unwrap_or(0);
        // Above half of the budget, the busy connections leave one share for a newcomer.
        let fair_share = budget / (usage.by_connection.len() + 1);
        let is_fair = own_cost == 0 || usage.total < budget / 2 || own_cost + cost <= fair_share;
        let is_penalized = self.penalties.get(&connection).is_some_and(|end| now < *end);
        // A refused certificate puts the validator behind, so batches must not crowd those out.
        let has_room = match class {
            Class::Gateway if is_certificate => usage.total < 2 * budget,
            Class::PublicQuery if own_cost + cost <= RESERVED_QUERY_COST => true,
            _ => usage.total < budget && is_fair,
        };
        if !has_room || is_penalized {
            return Err(Rejection::Overloaded);
        }
        usage.total += cost;
        usage.by_connection.insert(connection, own_cost + cost);
        Ok(Ticket { connection, request_id, class, cost })
    }

    pub fn release(&mut self, ticket: &Ticket) {
        let usage = &mut self.usage[ticket.class as usize];
        usage.total -= ticket.cost;
        let own_cost = usage.by_connection.get_mut(&ticket.connection).expect("it has a ticket");
        *own_cost -= ticket.cost;
        if *own_cost == 0 {
            usage.by_connection.remove(&ticket.connection);
        }
    }

    pub fn penalize(&mut self, now: Duration, connection: ConnectionId) {
        self.penalties.insert(connection, now + PENALTY_DURATION);
    }

    pub fn expire_penalties(&mut self, now: Duration) {
        self.penalties.retain(|_, end| now < *end);
    }

    pub fn has_tickets(&self, class: Class, connection: ConnectionId) -> bool {
        self.usage[class as usize].by_connection.contains_key(&connection)
    }

    pub fn is_empty(&self) -> bool {
        self.usage.iter().all(|usage| usage.total == 0)
    }
}

fn classify_request(role: Role, request: &Request) -> Result<Class, Rejection> {
    let query_class = if role == Role::Public { Class::PublicQuery } else { Class::Query };
    let require_access = |has_proofs: bool| {
        (has_proofs || role != Role::Public).then_some(query_class).ok_or(Rejection::Unauthorized)
    };
    match request {
        _ if role == Role::Relay => Ok(Class::Relay),
        Request::DoubleSigning(
            DoubleSigningRequest::ListEvidence | DoubleSigningRequest::SubmitEvidence(_),
        ) => Ok(query_class),
        Request::DoubleSigning(DoubleSigningRequest::SignHeartbeat(_))
        | Request::Recover(_)
        | Request::ApplyCompact(_)
        | Request::GetDelegation { .. } => Err(Rejection::Unauthorized),
        Request::Vote(_)
        | Request::HintedVote(_)
        | Request::Certify(_)
        | Request::Apply(_)
        | Request::Read(_) => {
            Ok(if role == Role::Gateway { Class::Gateway } else { Class::Public })
        }
        // Monitoring must not wait behind archive reads.
        Request::GetStatus => Ok(Class::Public),
        Request::SubmitProofs(_) | Request::Announce(_) | Request::Attest(_) => Ok(query_class),
        Request::QuerySlots(queries) => {
            require_access(queries.iter().all(|query| query.proof.is_some()))
        }
        Request::GetCertificate(query) => require_access(query.proof.is_some()),
        Request::ListRecords { .. }
        | Request::FetchRecords(_)
        | Request::FetchCompactRecords(_)
        | Request::ListLocks { .. }
        | Request::Report { .. }
        | Request::Audit { .. }
        | Request::DoubleSigning(DoubleSigningRequest::ExchangeHeartbeat(_))
        | Request::Authorize(_) => require_access(false),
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
