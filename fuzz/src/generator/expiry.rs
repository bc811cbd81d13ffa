//! Revocations, cancellations and confirmations, and the replies that show them.

use quorumpay_protocol::{
    Address, BatchTree, FinalityProof, Record, SigningKey, Slot, TransferId,
    expiry::{
        Cancellation, Certified, Confirmation, ConfirmedId, ExpiryBatch, ExpiryRequest,
        ProvenRevocation, ReinstatedTransfer, Reinstatement, Revocation, SlotDetails, SlotExpiry,
        Suspension,
    },
};

use super::Generator;
use crate::fixture::{ACCOUNT_KEYS, TEST};

impl Generator<'_> {
    /// Mostly returns the key of the sender of `slot`.
    pub(super) fn choose_key(&mut self, slot: &Slot) -> &'static SigningKey {
        let key = ACCOUNT_KEYS.iter().find(|key| Address::from(*key) == slot.sender);
        key.filter(|_| !self.choose_rarely(64)).unwrap_or(&TEST.validator_keys[0])
    }

    fn generate_expiry_request(&mut self, kind: usize, slot: Slot) -> ExpiryRequest {
        let (network_id, key) = (TEST.network.get_id(), self.choose_key(&slot));
        match kind {
            0 => ExpiryRequest::Revocation(Revocation::sign(network_id, slot, key)),
            1 => {
                let proof = self.generate_leaf_proof(Revocation::compute_id(network_id, &slot));
                ExpiryRequest::Cancellation(Cancellation::sign(network_id, slot, proof, key))
            }
            2 => {
                let transfer = self.generate_transfer_for(slot);
                ExpiryRequest::Confirmation(Confirmation::sign(network_id, transfer, key))
            }
            3 => ExpiryRequest::Suspension(Suspension::sign(network_id, slot, key)),
            4 => ExpiryRequest::ProvenRevocation(ProvenRevocation {
                slot,
                signature: Revocation::sign(network_id, slot, key).signature,
                suspension_proof: self
                    .generate_leaf_proof(Suspension::compute_id(network_id, &slot)),
            }),
            5 => ExpiryRequest::Reinstatement(Reinstatement {
                transfer: self.generate_transfer_for(slot),
                suspension_signature: Suspension::sign(network_id, slot, key).signature,
            }),
            _ => {
                let transfer = self.generate_transfer_for(slot);
                let id = Reinstatement::compute_id(&transfer.transfer.compute_id(network_id));
                let reinstatement_proof = self.generate_leaf_proof(id);
                ExpiryRequest::ReinstatedTransfer(ReinstatedTransfer {
                    transfer,
                    reinstatement_proof,
                })
            }
        }
    }

    fn generate_leaf_proof(&mut self, id: TransferId) -> FinalityProof {
        let tree = BatchTree::build(&[id]);
        FinalityProof::new(&tree, 0, self.generate_votes(&tree))
    }

    pub(super) fn generate_expiry_batch(&mut self) -> ExpiryBatch {
        let kind = self.choose_index(7);
        let requests = (0..=self.choose_index(4)).map(|_| {
            let slot = self.generate_slot();
            self.generate_expiry_request(kind, slot)
        });
        let mut batch = ExpiryBatch::split(requests).remove(0);
        if self.choose_rarely(4) {
            batch.endorsements = self.generate_votes(&batch.build_tree(TEST.network.get_id()));
        }
        batch
    }

    /// Returns a record of cancellations or of confirmed transfers, unless it has drawn revocations.
    pub(super) fn generate_decision_record(&mut self) -> Option<Record> {
        match TEST.certify_expiries(&self.generate_expiry_batch()) {
            Certified::Record(record) => Some(record),
            Certified::Revocations(_) => None,
        }
    }

    pub(super) fn generate_slot_expiry(&mut self, slot: Slot) -> SlotExpiry {
        let mut expiry = SlotExpiry::default();
        for kind in self.generate_list(|this| this.choose_index(7)) {
            let request = self.generate_expiry_request(kind, slot);
            let transfer_id = request.compute_id(TEST.network.get_id());
            match request {
                ExpiryRequest::Revocation(Revocation { signature, .. })
                | ExpiryRequest::ProvenRevocation(ProvenRevocation { signature, .. }) => {
                    (expiry.revocation, expiry.is_suspension) = (Some(signature), false)
                }
                ExpiryRequest::Suspension(Suspension { signature, .. })
                | ExpiryRequest::Reinstatement(Reinstatement {
                    suspension_signature: signature,
                    ..
                }) => {
                    (expiry.revocation, expiry.is_suspension) = (Some(signature), true);
                    expiry.is_reinstated |= kind == 5;
                }
                ExpiryRequest::ReinstatedTransfer(_) => {}
                ExpiryRequest::Cancellation(request) => {
                    expiry.cancellation = Some(request.signature);
                    expiry.revocation_proof = self.generate_option(|_| request.revocation_proof);
                }
                ExpiryRequest::Confirmation(Confirmation { signature, .. }) => {
                    expiry.confirmation = Some(ConfirmedId { transfer_id, signature });
                }
            }
        }
        expiry
    }

    pub(super) fn generate_slot_details(&mut self, slot: Slot) -> SlotDetails {
        SlotDetails {
            status: self.generate_slot_status(slot),
            expiry: self.generate_slot_expiry(slot),
        }
    }
}
