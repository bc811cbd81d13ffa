//! Obtains a delegation from the relay's own validator, renews it, and presents it to the others.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_protocol::{
    ValidatorIndex,
    access::Delegation,
    message::{Envelope, Rejection, Request, Response},
};

/// No request table counts this far.
pub(crate) const DELEGATION_REQUEST_ID: u64 = u64::MAX;
/// A delegation lasts a day, but the correction of any validator's clock can end it at once. With 40
/// validators, this costs each four signature checks per second.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// After a request that was shed or lost.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum DelegationEffect {
    Send(ValidatorIndex, Box<Envelope<Request>>),
    /// The validator will serve any later request on its link. Until this holds for the own validator,
    /// the relay asks only for statuses, which need no delegation.
    Authorized(ValidatorIndex),
}

pub(crate) struct DelegationClient {
    own_validator: ValidatorIndex,
    public_key: [u8; 32],
    delegation: Option<Delegation>,
    request_time: Duration,
    connected: BTreeSet<ValidatorIndex>,
    /// The links on which the current delegation was sent.
    presented: BTreeSet<ValidatorIndex>,
    /// The links for which [`DelegationEffect::Authorized`] was returned.
    authorized: BTreeSet<ValidatorIndex>,
}

impl DelegationClient {
    pub fn new(own_validator: ValidatorIndex, public_key: [u8; 32]) -> Self {
        Self {
            own_validator,
            public_key,
            delegation: None,
            request_time: Duration::ZERO,
            connected: BTreeSet::new(),
            presented: BTreeSet::new(),
            authorized: BTreeSet::new(),
        }
    }

    pub fn handle_connected(&mut self, validator: ValidatorIndex) {
        self.connected.insert(validator);
        // A restart may have corrected the validator's clock.
        if validator == self.own_validator {
            self.request_time = Duration::ZERO;
        }
    }

    /// Returns whether the link was authorized.
    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) -> bool {
        self.connected.remove(&validator);
        self.presented.remove(&validator);
        self.authorized.remove(&validator)
    }

    /// Takes a response with [`DELEGATION_REQUEST_ID`].
    pub fn handle_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        response: Response,
    ) {
        match response {
            Response::Delegation(delegation) if validator == self.own_validator => {
                self.delegation = Some(delegation);
                self.request_time = now + RENEWAL_INTERVAL;
                self.presented.clear();
            }
            Response::Rejected(Rejection::Unauthorized) if validator == self.own_validator => {
                tracing::error!("the validator's `relay_key` is not the public key of this relay");
            }
            Response::Rejected(Rejection::Unauthorized) => {
                tracing::warn!(%validator, "the delegation was refused; compare the two validators' clocks");
            }
            _ => {}
        }
    }

    /// Returns what is due. The caller polls at least once a second.
    pub fn poll(&mut self, now: Duration) -> Vec<DelegationEffect> {
        let build_effect = |validator, body| {
            DelegationEffect::Send(validator, Envelope { id: DELEGATION_REQUEST_ID, body }.into())
        };
        let mut effects = Vec::new();
        if now >= self.request_time && self.connected.contains(&self.own_validator) {
            self.request_time = now + RETRY_INTERVAL;
            let request = Request::GetDelegation { public_key: self.public_key };
            effects.push(build_effect(self.own_validator, request));
        }
        if let Some(delegation) = &self.delegation
            && self.presented.len() < self.connected.len()
        {
            for validator in &self.connected - &self.presented {
                effects.push(build_effect(validator, Request::Authorize(delegation.clone())));
                if self.authorized.insert(validator) {
                    effects.push(DelegationEffect::Authorized(validator));
                }
            }
            self.presented.clone_from(&self.connected);
        } else if self.delegation.is_none() {
            let peers = self.connected.iter().copied().filter(|peer| *peer != self.own_validator);
            effects.extend(
                peers
                    .filter(|peer| self.authorized.insert(*peer))
                    .map(DelegationEffect::Authorized),
            );
        }
        effects
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::access::DelegationBody;

    use super::*;

    const OWN: ValidatorIndex = ValidatorIndex(0);
    const PEER: ValidatorIndex = ValidatorIndex(1);

    fn describe_effects(client: &mut DelegationClient, now: Duration) -> Vec<String> {
        let describe = |effect| match effect {
            DelegationEffect::Send(validator, request) => match request.body {
                Request::Authorize(delegation) => {
                    format!("send {} to {validator}", delegation.body.expires_at)
                }
                _ => format!("request from {validator}"),
            },
            DelegationEffect::Authorized(validator) => format!("authorized {validator}"),
        };
        client.poll(now).into_iter().map(describe).collect()
    }

    fn build_response(expires_at: u64) -> Response {
        let body = DelegationBody { public_key: [1; 32], expires_at };
        Response::Delegation(Delegation { signer: OWN, body, signature: [0; 64] })
    }

    #[test]
    fn each_link_gets_the_own_validators_latest_delegation_before_it_is_used() {
        let (mut client, start) = (DelegationClient::new(OWN, [1; 32]), Duration::ZERO);
        client.handle_connected(PEER);
        client.handle_response(start, PEER, build_response(9));
        assert_eq!(describe_effects(&mut client, start), ["authorized 1"]);

        client.handle_connected(OWN);
        assert_eq!(describe_effects(&mut client, start), ["request from 0"]);
        assert_eq!(describe_effects(&mut client, RETRY_INTERVAL), ["request from 0"]);
        client.handle_response(start, OWN, build_response(10));
        let expected = ["send 10 to 0", "authorized 0", "send 10 to 1"];
        assert_eq!(describe_effects(&mut client, start), expected);

        assert!(client.handle_disconnected(PEER));
        client.handle_connected(PEER);
        assert_eq!(describe_effects(&mut client, start), ["send 10 to 1", "authorized 1"]);

        assert_eq!(describe_effects(&mut client, RENEWAL_INTERVAL), ["request from 0"]);
        client.handle_response(RENEWAL_INTERVAL, OWN, build_response(11));
        assert_eq!(
            describe_effects(&mut client, RENEWAL_INTERVAL),
            ["send 11 to 0", "send 11 to 1"]
        );
    }
}
