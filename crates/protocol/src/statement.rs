//! Statements that a validator signs.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{PreparedSignature, SigningKey};

use crate::{
    Committee, Domain, Hash, KeyId, KeyVersion, ValidatorIndex, codec,
    work::{SIGNATURE_STEPS, record_steps},
};

/// An Ed25519 signature over a 32-byte digest, valid by the rules of ZIP 215.
pub type Signature = [u8; 64];

/// The body of a signed message.
pub trait Statement: BorshSerialize {
    const DOMAIN: Domain;
    /// What the signature also covers although the message omits it, because the verifier has it.
    type Context: BorshSerialize;

    /// Returns the version of the key that has signed, if the body names it. Such a statement stays valid
    /// after a key change. Any other is valid only while its key is the current one of `signer`.
    fn get_key_version(&self, _signer: ValidatorIndex) -> Option<KeyVersion> {
        None
    }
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

    /// Returns the input of batch verification, or `None` if the committee lacks the signer's key.
    pub fn prepare_signature(
        &self,
        committee: &Committee,
        context: &T::Context,
    ) -> Option<PreparedSignature> {
        record_steps(SIGNATURE_STEPS);
        let seat = self.signer;
        let version = self.body.get_key_version(seat);
        let version = version.unwrap_or_else(|| committee.get_key_version(seat));
        Some(PreparedSignature {
            key_index: committee.find_key_index(KeyId { seat, version })?,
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
