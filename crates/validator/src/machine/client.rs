//! Who sends a request, and the traffic class in which it is served.

/// Never reused while the process runs.
pub type ConnectionId = u64;

/// Who is at the other end of a connection, by its TLS identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A gateway that the network file or the operator lists.
    Gateway,
    /// This validator's own relay.
    Relay,
    /// Another relay, an indexer or an auditor, while its delegation is valid.
    Delegate,
    Public,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestSource {
    pub connection: ConnectionId,
    pub role: Role,
}

/// Classes have separate budgets, queues and workers, so none can exhaust another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TrafficClass {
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

impl TrafficClass {
    pub const COUNT: usize = 5;
    pub const ALL: [Self; Self::COUNT] =
        [Self::Gateway, Self::Public, Self::Relay, Self::Query, Self::PublicQuery];
}
