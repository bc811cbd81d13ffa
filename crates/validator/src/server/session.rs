//! The role of one connection, which a delegation raises until it expires.

use std::time::Duration;

use quorumpay_protocol::{Committee, message::Request};

use crate::{RequestSource, Role};

pub struct Session {
    /// With the role that the configuration gives to `peer_key`.
    client: RequestSource,
    peer_key: Option<[u8; 32]>,
    /// In seconds since the Unix epoch, or 0 without a delegation.
    delegation_expires_at: u64,
}

impl Session {
    pub fn new(client: RequestSource, peer_key: Option<[u8; 32]>) -> Self {
        Self { client, peer_key, delegation_expires_at: 0 }
    }

    pub fn get_configured_role(&self) -> Role {
        self.client.role
    }

    /// Returns the client as which `request` is served. Each `Authorize` replaces the delegation.
    pub fn identify_client(
        &mut self,
        committee: &Committee,
        now: Duration,
        request: &Request,
    ) -> RequestSource {
        if let Request::Authorize(delegation) = request {
            let is_valid = |key| delegation.check_access(committee, &key, now).is_ok();
            self.delegation_expires_at =
                if self.peer_key.is_some_and(is_valid) { delegation.body.expires_at } else { 0 };
        }
        if self.client.role == Role::Public && now.as_secs() < self.delegation_expires_at {
            return RequestSource { role: Role::Delegate, ..self.client };
        }
        self.client
    }
}
