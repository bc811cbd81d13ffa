//! Statements that a validator signs.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{PreparedSignature, SigningKey};

use crate::{Committee, Domain, Hash, ValidatorIndex, codec};

/// An Ed25519 signature over a 32-byte digest, valid by the rules of ZIP 215.
pub type Signature = [u8; 64];

/// The body of a signed message.
pub trait Statement: BorshSerialize {
    const DOMAIN: Domain;
    /// What the signature also covers although the message omits it, because the verifier has it.
    type Context: BorshSerialize;
}

/// A statement, its signer and the signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub signer: ValidatorIndex,
    pub body: T,
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    pub fn sign(
        committee: &Committee,
        signer: ValidatorIndex,
        key: &SigningKey,
        context: &T::Context,
        body: T,
    ) -> Self {
        let signature = key.sign(&compute_digest(committee, signer, context, &body));
        Self { signer, body, signature }
    }

    /// Returns the input of batch verification, or `None` if the signer is not in the committee.
    pub fn prepare_signature(
        &self,
        committee: &Committee,
        context: &T::Context,
    ) -> Option<PreparedSignature> {
        committee.contains(self.signer).then(|| PreparedSignature {
            key_index: self.signer.into(),
            digest: compute_digest(committee, self.signer, context, &self.body),
            signature: self.signature,
        })
    }

    pub fn verify(&self, committee: &Committee, context: &T::Context) -> bool {
        self.prepare_signature(committee, context)
            .is_some_and(|signature| committee.get_prepared_keys().verify_batch(&[signature]))
    }
}

fn compute_digest<T: Statement>(
    committee: &Committee,
    signer: ValidatorIndex,
    context: &T::Context,
    body: &T,
) -> Hash {
    T::DOMAIN.hash(&[&codec::encode(&(committee.get_id(), context, signer, body))])
}
