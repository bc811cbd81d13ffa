//! The requests that a validator stores for an open slot, as slot queries and reports carry them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::SignedDigest;

use super::{Cancellation, Confirmation, Revocation, Suspension};
use crate::{
    FinalityProof, Network, NetworkId, Signature, SignedTransfer, Slot, TransferId,
    codec::build_decode_error,
    message::{SlotState, SlotStatus},
};

/// A [`Confirmation`] without its transfer, which is among the slot's locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConfirmedId {
    pub transfer_id: TransferId,
    pub signature: Signature,
}

/// The owner's signature of each stored request. Only a recovery can give a slot both a cancellation and
/// a confirmation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotExpiry {
    /// That of the revocation, or of the suspension while there is no revocation.
    pub revocation: Option<Signature>,
    /// Whether `revocation` is that of the suspension.
    pub is_suspension: bool,
    /// Whether the slot has a reinstatement. It needs `revocation`, and counts only beside a lock.
    pub is_reinstated: bool,
    pub cancellation: Option<Signature>,
    pub confirmation: Option<ConfirmedId>,
    /// Lets others forward the cancellation. No vote depends on it, so a validator may omit it.
    pub revocation_proof: Option<FinalityProof>,
}

/// The first byte is the tag of `revocation`, with a further bit for each flag.
impl BorshSerialize for SlotExpiry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let tag = 1 | u8::from(self.is_suspension) << 1 | u8::from(self.is_reinstated) << 2;
        match &self.revocation {
            Some(signature) => (tag, signature).serialize(writer)?,
            None => 0u8.serialize(writer)?,
        }
        (&self.cancellation, &self.confirmation, &self.revocation_proof).serialize(writer)
    }
}

impl BorshDeserialize for SlotExpiry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let tag = u8::deserialize_reader(reader)?;
        let revocation = match tag {
            0 => None,
            1 | 3 | 5 | 7 => Some(Signature::deserialize_reader(reader)?),
            _ => return Err(build_decode_error(format!("revocation tag {tag} is unknown"))),
        };
        let (is_suspension, is_reinstated) = (tag & 2 != 0, tag & 4 != 0);
        let (cancellation, confirmation, revocation_proof) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            revocation,
            is_suspension,
            is_reinstated,
            cancellation,
            confirmation,
            revocation_proof,
        })
    }
}

impl SlotExpiry {
    /// Returns whether the slot has a revocation, and not only a suspension.
    pub fn is_revoked(&self) -> bool {
        self.revocation.is_some() && !self.is_suspension
    }

    pub fn is_empty(&self) -> bool {
        self.revocation.is_none() && self.cancellation.is_none() && self.confirmation.is_none()
    }

    /// Iterates over the signatures, each with what the owner of `slot` has signed.
    pub fn iter_signatures(
        &self,
        network_id: &NetworkId,
        slot: &Slot,
    ) -> impl Iterator<Item = SignedDigest> + use<> {
        let compute_id =
            if self.is_suspension { Suspension::compute_id } else { Revocation::compute_id };
        let signed = [
            self.revocation.map(|each| (compute_id(network_id, slot).0, each)),
            self.cancellation.map(|each| (Cancellation::compute_id(network_id, slot).0, each)),
            (self.confirmation).map(|each| {
                (Confirmation::compute_digest(slot, &each.transfer_id), each.signature)
            }),
        ];
        let public_key = slot.sender.0;
        (signed.into_iter().flatten()).map(move |(digest, signature)| SignedDigest {
            public_key,
            digest,
            signature,
        })
    }

    /// Returns whether every signature and the `revocation_proof` are valid for `slot`.
    pub fn verify(&self, network: &Network, slot: &Slot) -> bool {
        let signatures = Vec::from_iter(self.iter_signatures(network.get_id(), slot));
        quorumpay_crypto::verify_batch(&signatures)
            && (self.revocation_proof.as_ref())
                .is_none_or(|proof| Revocation::verify_proof(network, slot, proof).is_ok())
    }

    /// Returns the stored cancellation, if it has its proof.
    pub fn to_cancellation(&self, slot: Slot) -> Option<Cancellation> {
        let (signature, revocation_proof) = (self.cancellation?, self.revocation_proof.clone()?);
        Some(Cancellation { slot, signature, revocation_proof })
    }

    /// Returns the stored confirmation, if it is that of `transfer`.
    pub fn to_confirmation(
        &self,
        network_id: &NetworkId,
        transfer: &SignedTransfer,
    ) -> Option<Confirmation> {
        let ConfirmedId { transfer_id, signature } = self.confirmation?;
        (transfer.transfer.compute_id(network_id) == transfer_id)
            .then(|| Confirmation { transfer: transfer.clone(), signature })
    }
}

/// One slot at one validator. `expiry` is empty unless the slot is open.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotDetails {
    pub status: SlotStatus,
    pub expiry: SlotExpiry,
}

impl From<&SlotDetails> for SlotState {
    fn from(details: &SlotDetails) -> Self {
        match Self::from(&details.status) {
            Self::Unlocked if !details.expiry.is_empty() => Self::Locked,
            state => state,
        }
    }
}
