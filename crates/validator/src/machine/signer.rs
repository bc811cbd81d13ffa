//! The validator's signing identity, which jobs share with the state machine.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, Signed, SigningKey, Statement, ValidatorIndex,
    access::{Delegation, DelegationBody},
};

/// A relay renews its delegation every hour, so this tolerates a clock that is set to a wrong time zone.
const RELAY_DELEGATION_LIFETIME: Duration = Duration::from_hours(24);

pub(crate) struct Signer {
    pub network: Arc<Network>,
    pub index: ValidatorIndex,
    pub key: SigningKey,
}

impl Signer {
    pub fn sign_statement<T: Statement>(&self, context: &T::Context, body: T) -> Signed<T> {
        Signed::sign(self.network.get_committee(), self.index, &self.key, context, body)
    }

    pub fn sign_relay_delegation(&self, now: Duration, public_key: [u8; 32]) -> Delegation {
        let expires_at = (now + RELAY_DELEGATION_LIFETIME).as_secs();
        self.sign_statement(&(), DelegationBody { public_key, expires_at })
    }
}
