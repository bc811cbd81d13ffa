//! Who sends a request, and the traffic class in which it is served.

use std::net::{IpAddr, Ipv6Addr};

use quorumpay_protocol::ValidatorIndex;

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

impl Role {
    /// Returns whether the role may read every slot and the archives, without a proof from the sender.
    pub(crate) fn can_read_history(self) -> bool {
        match self {
            Self::Gateway | Self::Relay | Self::Delegate => true,
            Self::Public => false,
        }
    }
}

/// The party that answers for a connection. Opening more connections does not enlarge its shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ClientId {
    /// The index of a key among those of the listed gateways.
    Gateway(usize),
    /// The validator that signed a delegate's delegation, or this validator for its own relay.
    Validator(ValidatorIndex),
    /// The IPv4 address or IPv6 prefix of a public client.
    Address(IpAddr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestSource {
    pub connection: ConnectionId,
    pub role: Role,
    pub client: ClientId,
}

impl RequestSource {
    /// For a host without sockets: `connection` is also the client's index or address.
    pub const fn new(connection: ConnectionId, role: Role) -> Self {
        let client = match role {
            Role::Gateway => ClientId::Gateway(connection as usize),
            Role::Relay | Role::Delegate => ClientId::Validator(ValidatorIndex(connection as u8)),
            Role::Public => ClientId::Address(IpAddr::V6(Ipv6Addr::from_bits(connection as u128))),
        };
        Self { connection, role, client }
    }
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
    /// Lookups for listed gateways, whose payments wait for them.
    GatewayQuery,
    /// Lookups, archive reads, reports and audits for delegates.
    Query,
    /// Lookups, attestations and equivocation proofs for anyone else.
    PublicQuery,
}

impl TrafficClass {
    pub const COUNT: usize = 6;
    pub const ALL: [Self; Self::COUNT] = [
        Self::Gateway,
        Self::Public,
        Self::Relay,
        Self::GatewayQuery,
        Self::Query,
        Self::PublicQuery,
    ];
}
