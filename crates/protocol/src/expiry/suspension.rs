//! The round before a revocation, and the requests with which anyone can undo it.
//!
//! A validator without the lock of a final transfer would accept its revocation, and never vote for that transfer again.
//! So an owner signs a revocation only after a quorum has shown that its transfer is not final.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{SignedDigest, SigningKey};

use crate::{
    CertificateError, Domain, FinalityProof, Network, NetworkId, Signature, SignedTransfer, Slot,
    TransferId, codec,
};

/// Asks validators to lock no transfer for the slot, except by a confirmation or a [`Reinstatement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Suspension {
    pub slot: Slot,
    pub signature: Signature,
}

impl Suspension {
    /// `key` is the sender's.
    pub fn sign(network_id: &NetworkId, slot: Slot, key: &SigningKey) -> Self {
        Self { slot, signature: key.sign(&Self::compute_id(network_id, &slot).0) }
    }

    /// Returns what the owner signs, which is also the leaf of the batch.
    pub fn compute_id(network_id: &NetworkId, slot: &Slot) -> TransferId {
        TransferId(Domain::Suspension.hash(&[&network_id.0, &codec::encode(slot)]))
    }

    /// Verifies that a quorum has accepted the suspension of `slot`.
    pub fn verify_proof(
        network: &Network,
        slot: &Slot,
        proof: &FinalityProof,
    ) -> Result<(), CertificateError> {
        proof.verify(network, Self::compute_id(network.get_id(), slot)).map(drop)
    }

    /// Returns whether the slot's sender has signed it.
    pub fn verify(&self, network_id: &NetworkId) -> bool {
        let (public_key, digest) = (self.slot.sender.0, Self::compute_id(network_id, &self.slot).0);
        quorumpay_crypto::verify_signature(&SignedDigest {
            public_key,
            digest,
            signature: self.signature,
        })
    }
}

/// A [`Revocation`](super::Revocation) that validators accept although they have a lock. It has the same leaf.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenRevocation {
    pub slot: Slot,
    pub signature: Signature,
    /// The certificate of the slot's [`Suspension`].
    pub suspension_proof: FinalityProof,
}

/// Asks validators to lock `transfer` although the slot is suspended, and to refuse its revocation. Its certificate
/// proves that the slot is never cancelled.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reinstatement {
    pub transfer: SignedTransfer,
    /// That of the slot's [`Suspension`].
    pub suspension_signature: Signature,
}

impl Reinstatement {
    /// Returns the leaf of the batch.
    pub fn compute_id(transfer_id: &TransferId) -> TransferId {
        TransferId(Domain::Reinstatement.hash(&[&transfer_id.0]))
    }
}

/// Asks for the ordinary vote on `transfer`, although the slot is suspended or revoked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReinstatedTransfer {
    pub transfer: SignedTransfer,
    /// The certificate of the transfer's [`Reinstatement`].
    pub reinstatement_proof: FinalityProof,
}
