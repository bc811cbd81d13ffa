//! Runs the vote rule over a batch of expiry requests, and stores them.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Batch, IndexSet, Slot, TransferId,
    expiry::{ConfirmedId, ExpiryBatch, ExpiryRequest, SlotExpiry},
    message::RefusalReason,
};

use crate::{batch::HashedBatch, format::LogEntry, ledger::Ledger, rules::find_expiry_refusal};

/// A batch whose signatures and revocation proofs are valid.
pub struct VerifiedExpiries {
    pub batch: Arc<ExpiryBatch>,
    /// The leaf of each request.
    pub ids: Vec<TransferId>,
    /// The transfers with a recipient that is no valid key.
    pub small_order_indexes: IndexSet,
    /// The transfers that f + 1 validators have accepted.
    pub endorsed_indexes: IndexSet,
}

impl Ledger {
    /// Votes on a batch. Returns the refused indexes and the reason for each. The other requests are stored,
    /// and their transfers locked.
    pub fn store_expiries(
        &mut self,
        verified: &VerifiedExpiries,
        now: Duration,
    ) -> (IndexSet, Vec<RefusalReason>) {
        // All requests have one kind, so none of them excludes another, except by its lock.
        let requests = verified.batch.get_requests();
        let mut refusals = Vec::from_iter(requests.iter().map(|each| self.check_expiry(each)));
        self.lock_confirmed_transfers(verified, &mut refusals, now);
        let accepted = (requests.iter().zip(&verified.ids).zip(&refusals))
            .filter(|(_, refusal)| refusal.is_none())
            .map(|((request, id), _)| (*request.get_slot(), to_stored_form(request, *id)));
        self.adopt_expiries(accepted);
        let refused = (0..refusals.len()).filter(|index| refusals[*index].is_some()).collect();
        (refused, refusals.into_iter().flatten().collect())
    }

    /// Stores the requests of each slot that is next, whatever else it stores. The caller has verified them.
    pub fn adopt_expiries(&mut self, offered: impl IntoIterator<Item = (Slot, SlotExpiry)>) {
        let (mut logged, log_position) = (Vec::new(), self.local.log.get_position() + 1);
        for (slot, mut requests) in offered {
            if let Some(account) = self.get_locks().find_open_account(&slot)
                && self.local.locks.expiries.retain_new_requests(account, &mut requests)
            {
                logged.push((account, requests.clone()));
                self.local.locks.insert_expiry(&mut self.accounts, account, requests, log_position);
            }
        }
        if !logged.is_empty() {
            self.local.log.append_entry(&LogEntry::Expiries(logged));
        }
    }

    /// No order of the issuer matters here. A revocation and a cancellation move no money, and the rule of
    /// transfers decides whether an order permits a confirmation.
    fn check_expiry(&self, request: &ExpiryRequest) -> Option<RefusalReason> {
        let (table, locks) = (self.accounts.get_table(), &self.local.locks);
        let sender = table.find(&request.get_slot().sender);
        find_expiry_refusal(
            request,
            &sender.map(|sender| table[sender].get_state()).unwrap_or_default(),
            sender.is_some_and(|sender| locks.is_locked(&self.accounts, sender)),
            sender.and_then(|each| locks.expiries.get_slot(each)).unwrap_or(&SlotExpiry::default()),
        )
    }

    /// Runs the rule and the admission of transfers over the requests with a transfer and without a refusal, and adds theirs.
    fn lock_confirmed_transfers(
        &mut self,
        verified: &VerifiedExpiries,
        refusals: &mut [Option<RefusalReason>],
        now: Duration,
    ) {
        let (mut indexes, mut transfers) = (Vec::new(), Vec::new());
        for (index, request) in verified.batch.get_requests().iter().enumerate() {
            if let (Some(signed), None) = (request.get_transfer(), refusals[index]) {
                indexes.push(index);
                transfers.push(signed.clone());
            }
        }
        if indexes.is_empty() {
            return;
        }
        let select_offsets = |set: &IndexSet| -> IndexSet {
            (0..indexes.len()).filter(|offset| set.contains(indexes[*offset])).collect()
        };
        let batch = Arc::new(Batch { transfers });
        let hashed = match verified.batch.get_requests()[0].closes_slot() {
            true => Arc::new(HashedBatch {
                batch,
                ids: indexes.iter().map(|index| verified.ids[*index]).collect(),
            }),
            // The leaf of a reinstatement is not its transfer's id.
            false => HashedBatch::new(batch, self.network.get_id()),
        };
        let mut precheck = self.precheck_batch(&hashed.batch);
        precheck.small_order_indexes = select_offsets(&verified.small_order_indexes);
        precheck.endorsed_indexes = select_offsets(&verified.endorsed_indexes);
        precheck.ignores_revocations = true;
        let (refused, reasons) = self.lock_batch(&hashed, &precheck, now);
        for (offset, reason) in refused.iter().zip(reasons) {
            refusals[indexes[offset]] = Some(reason);
        }
    }
}

fn to_stored_form(request: &ExpiryRequest, transfer_id: TransferId) -> SlotExpiry {
    let mut stored = SlotExpiry::default();
    match request {
        ExpiryRequest::Revocation(request) => stored.revocation = Some(request.signature),
        ExpiryRequest::ProvenRevocation(request) => stored.revocation = Some(request.signature),
        ExpiryRequest::Suspension(request) => {
            (stored.revocation, stored.is_suspension) = (Some(request.signature), true);
        }
        ExpiryRequest::Reinstatement(request) => {
            stored.revocation = Some(request.suspension_signature);
            (stored.is_suspension, stored.is_reinstated) = (true, true);
        }
        ExpiryRequest::ReinstatedTransfer(_) => {}
        ExpiryRequest::Cancellation(request) => {
            stored.cancellation = Some(request.signature);
            stored.revocation_proof = Some(request.revocation_proof.clone());
        }
        ExpiryRequest::Confirmation(request) => {
            stored.confirmation = Some(ConfirmedId { transfer_id, signature: request.signature });
        }
    }
    stored
}
