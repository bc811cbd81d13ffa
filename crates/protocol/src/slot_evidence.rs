//! What the unsigned answers to a slot query prove.

use crate::{
    NetworkId, SenderSignatures, SignedTransfer, Slot, compute_transfer_ids, message::SlotStatus,
};

/// Two different transfers for a slot prove an equivocation, so most callers need no more.
const DEFAULT_MAX_TRANSFERS: usize = 2;

/// The statuses of one slot at several validators. The caller adds at most one status per validator.
///
/// A faulty validator can add one to each count. It cannot add a transfer that the sender has not signed.
#[derive(Clone, Debug)]
pub struct SlotEvidence {
    pub slot: Slot,
    pub reply_count: usize,
    pub applied_count: usize,
    pub gap_count: usize,
    /// Distinct transfers for `slot` with valid signatures, in the order of their first report.
    pub transfers: Vec<ReportedTransfer>,
    /// Transfers beyond this number are neither verified nor kept.
    pub max_transfers: usize,
}

#[derive(Clone, Debug)]
pub struct ReportedTransfer {
    pub signed: SignedTransfer,
    /// The statuses that have it as their lock.
    pub lock_count: usize,
    /// Its occurrences in equivocation proofs.
    pub proof_count: usize,
}

impl SlotEvidence {
    pub fn new(slot: Slot) -> Self {
        Self {
            slot,
            reply_count: 0,
            applied_count: 0,
            gap_count: 0,
            transfers: Vec::new(),
            max_transfers: DEFAULT_MAX_TRANSFERS,
        }
    }

    /// Starts with a transfer whose signature the caller has verified. It stays the first.
    pub fn from_transfer(signed: SignedTransfer) -> Self {
        let slot = *signed.transfer.get_slot();
        let transfers = vec![ReportedTransfer { signed, lock_count: 0, proof_count: 0 }];
        Self { transfers, ..Self::new(slot) }
    }

    /// Returns a transfer that conflicts with the first.
    pub fn get_conflict(&self) -> Option<&SignedTransfer> {
        self.transfers.get(1).map(|reported| &reported.signed)
    }

    /// Adds one validator's statuses, each to the evidence of its slot, and verifies the new
    /// transfers in one batch. Returns false if it dropped one for a wrong slot or signature.
    pub fn add_statuses<'a>(
        network_id: &NetworkId,
        statuses: impl IntoIterator<Item = (&'a mut Self, SlotStatus)>,
    ) -> bool {
        let (mut evidences, mut unverified) = (Vec::new(), Vec::new());
        for (index, (evidence, status)) in statuses.into_iter().enumerate() {
            unverified.extend(evidence.count_status(status).into_iter().map(|new| (index, new)));
            evidences.push(evidence);
        }
        if unverified.is_empty() {
            return true;
        }
        let transfers = unverified.iter().map(|(_, new)| &new.signed);
        let ids =
            compute_transfer_ids(network_id, transfers.clone().map(|signed| &signed.transfer));
        let invalid = SenderSignatures::from_iter(transfers.zip(&ids)).find_invalid(&mut []);
        let mut is_valid = true;
        for (position, (index, new)) in unverified.into_iter().enumerate() {
            let evidence = &mut *evidences[index];
            if *new.signed.transfer.get_slot() == evidence.slot
                && invalid.binary_search(&position).is_err()
            {
                evidence.transfers.push(new);
            } else {
                is_valid = false;
            }
        }
        is_valid
    }

    /// Updates the counts, and returns the transfers of `status` that are new and within the limit.
    fn count_status(&mut self, status: SlotStatus) -> Vec<ReportedTransfer> {
        self.reply_count += 1;
        self.applied_count += usize::from(status == SlotStatus::Applied);
        self.gap_count += usize::from(status == SlotStatus::SequenceGap);
        let SlotStatus::Open { lock, proof } = status else { return Vec::new() };
        let locked =
            lock.map(|lock| ReportedTransfer { signed: *lock, lock_count: 1, proof_count: 0 });
        let proven = (proof.into_iter().flat_map(|proof| proof.0)).map(|signed| ReportedTransfer {
            signed,
            lock_count: 0,
            proof_count: 1,
        });
        let verified_count = self.transfers.len();
        for reported in locked.into_iter().chain(proven) {
            let mut transfers = self.transfers.iter_mut();
            if let Some(known) =
                transfers.find(|known| known.signed.transfer == reported.signed.transfer)
            {
                known.lock_count += reported.lock_count;
                known.proof_count += reported.proof_count;
            } else if self.transfers.len() < self.max_transfers {
                self.transfers.push(reported);
            }
        }
        self.transfers.split_off(verified_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EquivocationProof, testing::TestNetwork};

    #[test]
    fn only_validly_signed_transfers_for_the_slot_are_kept_up_to_the_limit() {
        let test = TestNetwork::new(4, &[10]);
        let [first, second, third] =
            [1, 2, 3].map(|amount| test.sign_transfer(0, 0, &[(1, amount)]));
        let forged = SignedTransfer { signature: first.signature, ..second.clone() };
        let build_status =
            |lock: &SignedTransfer, proof: Option<[SignedTransfer; 2]>| SlotStatus::Open {
                lock: Some(lock.clone().into()),
                proof: proof.map(|pair| EquivocationProof(pair).into()),
            };
        let mut evidence = SlotEvidence::new(*first.transfer.get_slot());
        for (status, expected) in [
            (build_status(&first, None), true),
            (build_status(&forged, None), false),
            (build_status(&test.sign_transfer(0, 1, &[(1, 1)]), None), false),
            (build_status(&second, Some([first.clone(), second.clone()])), true),
            (build_status(&third, None), true),
            (SlotStatus::Applied, true),
            (SlotStatus::SequenceGap, true),
        ] {
            let statuses = [(&mut evidence, status)];
            assert_eq!(SlotEvidence::add_statuses(test.network.get_id(), statuses), expected);
        }
        assert_eq!((evidence.reply_count, evidence.applied_count, evidence.gap_count), (7, 1, 1));
        let kept = evidence
            .transfers
            .into_iter()
            .map(|kept| (kept.signed, kept.lock_count, kept.proof_count));
        assert_eq!(kept.collect::<Vec<_>>(), [(first, 1, 1), (second, 1, 1)]);
    }
}
