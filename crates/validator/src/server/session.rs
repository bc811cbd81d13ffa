//! The role of one connection, which a delegation raises until it expires.

use std::time::Duration;

use quorumpay_protocol::{Committee, access::Delegation, message::Request};

use crate::{ClientId, RequestSource, Role};

pub struct Session {
    /// With the role that the configuration gives to `peer_key`.
    client: RequestSource,
    peer_key: Option<[u8; 32]>,
    delegation: Option<Delegation>,
}

impl Session {
    pub fn new(client: RequestSource, peer_key: Option<[u8; 32]>) -> Self {
        Self { client, peer_key, delegation: None }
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
            self.delegation = self.peer_key.is_some_and(is_valid).then(|| delegation.clone());
        }
        match &self.delegation {
            Some(delegation)
                if self.client.role == Role::Public
                    && now.as_secs() < delegation.body.expires_at =>
            {
                let client = ClientId::Validator(delegation.signer);
                RequestSource { role: Role::Delegate, client, ..self.client }
            }
            _ => self.client,
        }
    }
}
