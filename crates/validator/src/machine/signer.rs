//! The validator's signing identity, which jobs share with the state machine.

use std::sync::Arc;

use quorumpay_protocol::{Network, Signed, SigningKey, Statement, ValidatorIndex};

pub(super) struct Signer {
    pub network: Arc<Network>,
    pub index: ValidatorIndex,
    pub key: SigningKey,
}

impl Signer {
    pub fn sign_statement<T: Statement>(&self, context: &T::Context, body: T) -> Signed<T> {
        Signed::sign(self.network.get_committee(), self.index, &self.key, context, body)
    }
}
