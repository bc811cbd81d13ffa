//! Sets of offline keys, of which a threshold must sign.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{SignedDigest, SigningKey, is_valid_public_key, verify_batch};

use super::IssuerError;
use crate::{EntryId, Signature, codec::read_validator_list};

pub const MAX_SIGNER_KEYS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signers {
    pub threshold: u8,
    #[borsh(deserialize_with = "read_validator_list")]
    pub keys: Vec<[u8; 32]>,
}

/// An issuer key's signature of an entry's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeySignature {
    pub public_key: [u8; 32],
    pub signature: Signature,
}

impl KeySignature {
    pub fn sign(key: &SigningKey, id: &EntryId) -> Self {
        Self { public_key: key.get_public_key(), signature: key.sign(&id.0) }
    }
}

impl Signers {
    pub fn check_keys(&self) -> Result<(), IssuerError> {
        let is_valid = (1..=self.keys.len()).contains(&self.threshold.into())
            && self.keys.len() <= MAX_SIGNER_KEYS
            && BTreeSet::from_iter(&self.keys).len() == self.keys.len()
            && self.keys.iter().all(is_valid_public_key);
        is_valid.then_some(()).ok_or(IssuerError::InvalidSigners)
    }

    /// Succeeds if `threshold` keys have signed `id`. It ignores other keys' `signatures`. An error has `role`.
    pub(super) fn verify_signatures(
        &self,
        role: &'static str,
        id: &EntryId,
        signatures: &[KeySignature],
    ) -> Result<(), IssuerError> {
        let signed = Vec::from_iter(self.keys.iter().filter_map(|key| {
            let KeySignature { public_key, signature } =
                *signatures.iter().find(|each| each.public_key == *key)?;
            Some(SignedDigest { public_key, digest: id.0, signature })
        }));
        let (actual, required) = (signed.len(), self.threshold.into());
        if actual < required {
            return Err(IssuerError::TooFewSignatures { role, actual, required });
        }
        verify_batch(&signed).then_some(()).ok_or(IssuerError::InvalidSignature)
    }
}
