//! Verifies equivocation proofs.

use quorumpay_ledger::LockedId;
use quorumpay_protocol::{EquivocationProof, NetworkId, SenderSignatures, SignedTransfer};

/// Takes each proof with the id that its slot is locked on, and returns the other transfers of each
/// valid one. The lock's own signature was verified when it was taken.
pub(crate) fn verify_proofs(
    network_id: &NetworkId,
    proofs: Vec<(EquivocationProof, Option<LockedId>)>,
) -> Vec<Vec<SignedTransfer>> {
    let (mut conflicts, mut owners) = (Vec::new(), Vec::new());
    let mut signatures = SenderSignatures::default();
    for (proof, locked_id) in proofs {
        let Some(ids) = proof.compute_conflicting_ids(network_id) else { continue };
        let mut transfers = Vec::new();
        for (signed, id) in proof
            .0
            .into_iter()
            .zip(ids)
            .filter(|(_, id)| !locked_id.is_some_and(|locked| locked.matches(id)))
        {
            signatures.push_transfer(&signed, &id);
            owners.push(conflicts.len());
            transfers.push(signed);
        }
        conflicts.push(Some(transfers));
    }
    for invalid in signatures.find_invalid(&mut []) {
        conflicts[owners[invalid]] = None;
    }
    conflicts.into_iter().flatten().collect()
}
