//! The signed requests, and their verification.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{SignedDigest, SigningKey};

use super::{ProvenRevocation, ReinstatedTransfer, Reinstatement, Suspension};
use crate::{
    CertificateError, Domain, FinalityProof, Hash, IndexSet, Network, NetworkId, Signature,
    SignedTransfer, Slot, Transfer, TransferId, codec, verify_votes,
};

/// Asks validators never to lock a transfer for the slot, except by a [`Confirmation`]. It is no
/// [`Transfer`], so its certificate cannot be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revocation {
    pub slot: Slot,
    pub signature: Signature,
}

impl Revocation {
    /// `key` is the sender's.
    pub fn sign(network_id: &NetworkId, slot: Slot, key: &SigningKey) -> Self {
        Self { slot, signature: key.sign(&Self::compute_id(network_id, &slot).0) }
    }

    /// Returns what the owner signs, which is also the leaf of the batch. No transfer has this id.
    pub fn compute_id(network_id: &NetworkId, slot: &Slot) -> TransferId {
        TransferId(Domain::Revocation.hash(&[&network_id.0, &codec::encode(slot)]))
    }

    /// Returns whether the slot's sender has signed it or the slot's [`Suspension`], which slot queries show in its place.
    pub fn verify(&self, network_id: &NetworkId) -> bool {
        let (public_key, signature) = (self.slot.sender.0, self.signature);
        [Self::compute_id, Suspension::compute_id].into_iter().any(|compute_id| {
            let digest = compute_id(network_id, &self.slot).0;
            quorumpay_crypto::verify_signature(&SignedDigest { public_key, digest, signature })
        })
    }

    /// Verifies that a quorum has accepted the revocation of `slot`.
    pub fn verify_proof(
        network: &Network,
        slot: &Slot,
        proof: &FinalityProof,
    ) -> Result<(), CertificateError> {
        proof.verify(network, Self::compute_id(network.get_id(), slot)).map(drop)
    }
}

/// Closes the slot without a payment. Its certificate is that of [`Transfer::new_cancellation`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cancellation {
    pub slot: Slot,
    pub signature: Signature,
    /// The certificate of the slot's [`Revocation`].
    pub revocation_proof: FinalityProof,
}

impl Cancellation {
    /// `key` is the sender's. An owner that signs both this and a [`Confirmation`] can lock its account.
    pub fn sign(
        network_id: &NetworkId,
        slot: Slot,
        revocation_proof: FinalityProof,
        key: &SigningKey,
    ) -> Self {
        let signature = key.sign(&Self::compute_id(network_id, &slot).0);
        Self { slot, signature, revocation_proof }
    }

    /// Returns what the owner signs, which is also the leaf of the batch.
    pub fn compute_id(network_id: &NetworkId, slot: &Slot) -> TransferId {
        Transfer::new_cancellation(*slot).compute_id(network_id)
    }
}

/// Asks validators to lock and accept `transfer` although they store the slot's [`Revocation`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Confirmation {
    pub transfer: SignedTransfer,
    pub signature: Signature,
}

impl Confirmation {
    /// `key` is the sender's. An owner that signs both this and a [`Cancellation`] can lock its account.
    pub fn sign(network_id: &NetworkId, transfer: SignedTransfer, key: &SigningKey) -> Self {
        let id = transfer.transfer.compute_id(network_id);
        let signature = key.sign(&Self::compute_digest(transfer.transfer.get_slot(), &id));
        Self { transfer, signature }
    }

    /// Returns what the owner signs. It covers `slot`, so it verifies without the transfer.
    pub fn compute_digest(slot: &Slot, transfer_id: &TransferId) -> Hash {
        Domain::Confirmation.hash(&[&codec::encode(slot), &transfer_id.0])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ExpiryRequest {
    Revocation(Revocation),
    Cancellation(Cancellation),
    Confirmation(Confirmation),
    Suspension(Suspension),
    ProvenRevocation(ProvenRevocation),
    Reinstatement(Reinstatement),
    ReinstatedTransfer(ReinstatedTransfer),
}

impl ExpiryRequest {
    pub fn get_slot(&self) -> &Slot {
        match self {
            Self::Revocation(Revocation { slot, .. })
            | Self::Cancellation(Cancellation { slot, .. })
            | Self::Suspension(Suspension { slot, .. })
            | Self::ProvenRevocation(ProvenRevocation { slot, .. }) => slot,
            Self::Confirmation(Confirmation { transfer, .. })
            | Self::Reinstatement(Reinstatement { transfer, .. })
            | Self::ReinstatedTransfer(ReinstatedTransfer { transfer, .. }) => {
                transfer.transfer.get_slot()
            }
        }
    }

    /// Returns the transfer that a validator locks when it accepts the request.
    pub fn get_transfer(&self) -> Option<&SignedTransfer> {
        match self {
            Self::Confirmation(Confirmation { transfer, .. })
            | Self::Reinstatement(Reinstatement { transfer, .. })
            | Self::ReinstatedTransfer(ReinstatedTransfer { transfer, .. }) => Some(transfer),
            _ => None,
        }
    }

    /// Returns the certificate of the request that must precede this one.
    pub fn get_proof(&self) -> Option<&FinalityProof> {
        match self {
            Self::Cancellation(request) => Some(&request.revocation_proof),
            Self::ProvenRevocation(request) => Some(&request.suspension_proof),
            Self::ReinstatedTransfer(request) => Some(&request.reinstatement_proof),
            _ => None,
        }
    }

    /// Returns whether the request's certificate closes the slot. Any other only permits a further request.
    pub fn closes_slot(&self) -> bool {
        matches!(self, Self::Cancellation(_) | Self::Confirmation(_) | Self::ReinstatedTransfer(_))
    }

    /// Returns the request's leaf in a batch. That of a confirmation or a reinstated transfer is the transfer's id.
    pub fn compute_id(&self, network_id: &NetworkId) -> TransferId {
        match self {
            Self::Revocation(_) | Self::ProvenRevocation(_) => {
                Revocation::compute_id(network_id, self.get_slot())
            }
            Self::Cancellation(request) => Cancellation::compute_id(network_id, &request.slot),
            Self::Suspension(request) => Suspension::compute_id(network_id, &request.slot),
            Self::Confirmation(Confirmation { transfer, .. })
            | Self::ReinstatedTransfer(ReinstatedTransfer { transfer, .. }) => {
                transfer.transfer.compute_id(network_id)
            }
            Self::Reinstatement(request) => {
                Reinstatement::compute_id(&request.transfer.transfer.compute_id(network_id))
            }
        }
    }

    /// Returns whether `proof` shows that a quorum has accepted this request.
    pub fn is_certified_by(&self, network: &Network, proof: &FinalityProof) -> bool {
        proof.verify(network, self.compute_id(network.get_id())).is_ok()
    }

    /// Returns whether the owner's signatures and [`Self::get_proof`] are valid.
    pub fn verify(&self, network: &Network) -> bool {
        Self::verify_all(network, std::slice::from_ref(self))
    }

    /// Returns whether all `requests` are valid. It stops at the first invalid proof, because the proofs of
    /// a batch can name one vote list with any number of paths, each of which would cost a quorum's signatures.
    pub fn verify_all(network: &Network, requests: &[Self]) -> bool {
        Self::iter_invalid_proofs(network, requests).next().is_none()
            && Self::find_forged(network, requests).is_empty()
    }

    /// Returns the ascending indexes of the `requests` that [`Self::verify`] rejects. The owners' signatures
    /// share one batch verification, and the votes that several proofs share are verified once.
    pub fn find_invalid(network: &Network, requests: &[Self]) -> Vec<usize> {
        let mut invalid = Self::find_forged(network, requests);
        invalid.extend(Self::iter_invalid_proofs(network, requests));
        invalid.sort_unstable();
        invalid.dedup();
        invalid
    }

    fn iter_invalid_proofs<'a>(
        network: &'a Network,
        requests: &'a [Self],
    ) -> impl Iterator<Item = usize> {
        let (mut verifier, network_id) =
            (ProofVerifier { network, certified: HashMap::new() }, network.get_id());
        (0..requests.len()).filter(move |index| {
            let request = &requests[*index];
            let Some(proof) = request.get_proof() else { return false };
            let id = match request {
                Self::Cancellation(each) => Revocation::compute_id(network_id, &each.slot),
                Self::ProvenRevocation(each) => Suspension::compute_id(network_id, &each.slot),
                _ => Reinstatement::compute_id(&request.compute_id(network_id)),
            };
            !verifier.verify_proof(id, proof)
        })
    }

    /// Returns the index of the request for each invalid signature of an owner.
    fn find_forged(network: &Network, requests: &[Self]) -> Vec<usize> {
        let (mut signatures, mut owners) = (Vec::new(), Vec::new());
        for (index, request) in requests.iter().enumerate() {
            let (slot, id) = (request.get_slot(), request.compute_id(network.get_id()));
            let mut push_signature = |digest, signature| {
                signatures.push(SignedDigest { public_key: slot.sender.0, digest, signature });
                owners.push(index);
            };
            match request {
                Self::Revocation(Revocation { signature, .. })
                | Self::Cancellation(Cancellation { signature, .. })
                | Self::Suspension(Suspension { signature, .. })
                | Self::ProvenRevocation(ProvenRevocation { signature, .. }) => {
                    push_signature(id.0, *signature)
                }
                Self::ReinstatedTransfer(request) => {
                    push_signature(id.0, request.transfer.signature)
                }
                Self::Reinstatement(Reinstatement { transfer, suspension_signature }) => {
                    push_signature(
                        transfer.transfer.compute_id(network.get_id()).0,
                        transfer.signature,
                    );
                    push_signature(
                        Suspension::compute_id(network.get_id(), slot).0,
                        *suspension_signature,
                    );
                }
                Self::Confirmation(Confirmation { transfer, signature }) => {
                    push_signature(id.0, transfer.signature);
                    push_signature(Confirmation::compute_digest(slot, &id), *signature);
                }
            }
        }
        let forged = quorumpay_crypto::find_invalid_with_hints(&signatures, &mut []);
        forged.into_iter().map(|position| owners[position]).collect()
    }
}

/// Verifies proofs, with a cache of the indexes that each vote list certifies in a batch.
struct ProofVerifier<'a> {
    network: &'a Network,
    certified: HashMap<(crate::BatchId, &'a Hash), IndexSet>,
}

impl<'a> ProofVerifier<'a> {
    fn verify_proof(&mut self, id: TransferId, proof: &'a FinalityProof) -> bool {
        let Ok((_, tree)) = proof.build_tree(id) else { return false };
        let (committee, batch_id) = (self.network.get_committee(), tree.get_batch_id());
        let certified =
            self.certified.entry((batch_id, proof.votes.get_digest())).or_insert_with(|| {
                verify_votes(committee, &batch_id, proof.leaf_count, &proof.votes)
                    .unwrap_or_default()
            });
        certified.contains(proof.index.into())
    }
}
