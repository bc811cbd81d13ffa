//! The role of one connection, which a delegation raises until it expires.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Committee, KeyVersion, ValidatorIndex,
    access::{AccessError, Delegation},
    evidence::DoubleSigningRequest,
    message::{Rejection, Request},
};

use super::delegate_pools::DelegatePools;
use crate::{ClientId, Consumer, RequestSource, Role};

/// A delegation is verified before admission, so each connection has its own limit. This is half of a
/// relay's renewal interval. At 40 µs each, the 32,768 connections of a full pool take a quarter of a core.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(5);
/// The verifications that may follow each other at once cost about as much as the TLS handshake.
const VERIFICATION_BURST: u32 = 4;

pub struct Session {
    /// With the role that the configuration gives to `peer_key`.
    source: RequestSource,
    peer_key: Option<[u8; 32]>,
    pools: Arc<DelegatePools>,
    delegation: Option<Delegation>,
    /// That of the delegation's signer, whose next key change ends the delegation.
    key_version: KeyVersion,
    /// The signer of the last delegation, whatever its expiry. It identifies the client for heartbeats
    /// only, so that the detection of a duplicate validator depends on no clock.
    heartbeat_signer: Option<ValidatorIndex>,
    /// When the whole burst of verifications is available again.
    refill_time: Duration,
    /// It takes the acknowledgments of a peer in `history_keys`.
    pub consumer: Option<Arc<Consumer>>,
}

impl Session {
    pub fn new(
        source: RequestSource,
        peer_key: Option<[u8; 32]>,
        pools: Arc<DelegatePools>,
    ) -> Self {
        Self {
            source,
            peer_key,
            pools,
            delegation: None,
            key_version: KeyVersion::GENESIS,
            heartbeat_signer: None,
            refill_time: Duration::ZERO,
            consumer: None,
        }
    }

    /// Returns the source without any delegation.
    pub fn get_configured_source(&self) -> RequestSource {
        self.source
    }

    /// Returns the client as which `request` is served. Each `Authorize` within the rate limit replaces
    /// the delegation.
    pub fn identify_client(
        &mut self,
        committee: &Committee,
        now: Duration,
        request: &Request,
    ) -> Result<RequestSource, Rejection> {
        if let Request::Acknowledge(acknowledgment) = request {
            let consumer = self.consumer.as_ref().ok_or(Rejection::Unauthorized)?;
            consumer.handle_acknowledgment(*acknowledgment)?;
        }
        let is_revoked =
            |signed: &mut Delegation| committee.get_key_version(signed.signer) != self.key_version;
        if self.delegation.take_if(is_revoked).is_some() {
            self.heartbeat_signer = None;
        }
        if let Request::Authorize(delegation) = request
            && self.delegation.as_ref() != Some(delegation)
        {
            self.replace_delegation(committee, now, delegation)?;
        }
        Ok(match &self.delegation {
            Some(delegation)
                if self.source.role == Role::Public
                    && now.as_secs() < delegation.body.expires_at =>
            {
                let client = ClientId::Validator(delegation.signer);
                RequestSource { role: Role::Delegate, client, ..self.source }
            }
            _ => match (request, self.heartbeat_signer) {
                (
                    Request::DoubleSigning(DoubleSigningRequest::ExchangeHeartbeat(_)),
                    Some(signer),
                ) if self.source.role == Role::Public => {
                    RequestSource { client: ClientId::Validator(signer), ..self.source }
                }
                _ => self.source,
            },
        })
    }

    fn replace_delegation(
        &mut self,
        committee: &Committee,
        now: Duration,
        delegation: &Delegation,
    ) -> Result<(), Rejection> {
        // The upper bound matters after the system clock is set back.
        let max_refill_time = now + VERIFICATION_INTERVAL * VERIFICATION_BURST;
        self.refill_time = self.refill_time.clamp(now, max_refill_time);
        if self.refill_time + VERIFICATION_INTERVAL > max_refill_time {
            return Err(Rejection::Overloaded);
        }
        self.refill_time += VERIFICATION_INTERVAL;
        self.delegation = None;
        let Some(key) = self.peer_key else { return Ok(()) };
        self.key_version = committee.get_key_version(delegation.signer);
        let access = delegation.check_access(committee, &key, now);
        self.heartbeat_signer =
            (access != Err(AccessError::InvalidSignature)).then_some(delegation.signer);
        if access.is_ok() {
            self.pools.register_delegation(delegation);
            self.delegation = Some(delegation.clone());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{
        Signed,
        access::DelegationBody,
        evidence::{Heartbeat, InstanceId},
        testing::TestNetwork,
    };

    use super::*;

    #[test]
    fn expired_delegation_identifies_its_signer_for_heartbeats_only() {
        let (test, public_key, signer) = (TestNetwork::new(4, &[1]), [7; 32], ValidatorIndex(2));
        let (committee, key) = (test.network.get_committee(), &test.validator_keys[2]);
        let expired =
            Signed::sign(committee, signer, key, &(), DelegationBody { public_key, expires_at: 1 });
        let forged = Delegation { signature: [1; 64], ..expired.clone() };
        let heartbeat = Heartbeat { instance: InstanceId([0; 24]), observed: None };
        let heartbeat = Signed::sign(committee, signer, key, &(), heartbeat);
        let exchange = Request::DoubleSigning(DoubleSigningRequest::ExchangeHeartbeat(heartbeat));
        let source = RequestSource::new(0, Role::Public);
        let mut session =
            Session::new(source, Some(public_key), DelegatePools::new(4, 1000).into());
        let mut identify_client =
            |request: &Request| session.identify_client(committee, Duration::from_secs(9), request);
        for (delegation, client) in
            [(expired, ClientId::Validator(signer)), (forged, source.client)]
        {
            assert_eq!(identify_client(&Request::Authorize(delegation)), Ok(source));
            assert_eq!(identify_client(&exchange), Ok(RequestSource { client, ..source }));
            assert_eq!(identify_client(&Request::FetchRecords(Vec::new())), Ok(source));
        }
    }

    #[test]
    fn key_change_of_its_signer_ends_a_delegation() {
        let (test, public_key, signer) = (TestNetwork::new(4, &[1]), [7; 32], ValidatorIndex(2));
        let (committee, body) =
            (test.network.get_committee(), DelegationBody { public_key, expires_at: 100 });
        let (source, pools) = (RequestSource::new(0, Role::Public), DelegatePools::new(4, 1000));
        let mut session = Session::new(source, Some(public_key), pools.into());
        let mut get_role = |request: &Request| {
            session.identify_client(committee, Duration::ZERO, request).unwrap().role
        };
        let (change, new_key) = test.certify_key_change(2, 1);
        let [old, new] = [&test.validator_keys[2], &new_key]
            .map(|key| Request::Authorize(Signed::sign(committee, signer, key, &(), body)));
        assert_eq!(get_role(&old), Role::Delegate);
        committee.add_key_change(&change).unwrap();
        let roles = [&Request::GetStatus, &old, &new].map(get_role);
        assert_eq!(roles, [Role::Public, Role::Public, Role::Delegate]);
    }

    #[test]
    fn authorize_flood_is_refused_unverified_and_keeps_the_delegation() {
        let (test, public_key, signer) = (TestNetwork::new(4, &[1]), [7; 32], ValidatorIndex(2));
        let (committee, body) =
            (test.network.get_committee(), DelegationBody { public_key, expires_at: 100 });
        let valid = Signed::sign(committee, signer, &test.validator_keys[2], &(), body);
        let forged = Delegation { signature: [1; 64], ..valid.clone() };
        let (source, pools) = (RequestSource::new(0, Role::Public), DelegatePools::new(4, 1000));
        let mut session = Session::new(source, Some(public_key), pools.into());
        let mut send_authorize = |now, delegation: &Delegation| {
            let request = Request::Authorize(delegation.clone());
            session.identify_client(committee, now, &request).map(|source| source.client)
        };
        for _ in 1..VERIFICATION_BURST {
            assert_eq!(send_authorize(Duration::ZERO, &forged), Ok(source.client));
        }
        for _ in 0..100 {
            assert_eq!(send_authorize(Duration::ZERO, &valid), Ok(ClientId::Validator(signer)));
            assert_eq!(send_authorize(Duration::ZERO, &forged), Err(Rejection::Overloaded));
        }
        assert_eq!(send_authorize(VERIFICATION_INTERVAL, &forged), Ok(source.client));
    }
}
