//! The transfers of the public's shed vote requests.
//!
//! A relay completes a transfer for whose slot no validator shows a conflict. So a shed transfer is kept
//! unverified, and its request is carried out, without a vote, if a relay queries its slot. To the voting rules
//! that is a delayed request. A forgery is dropped then, and so can only evict other entries.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use quorumpay_ledger::{AccountFinder, HashedBatch, PrecheckResult, mark_invalid_recipients};
use quorumpay_protocol::{
    Batch, NetworkId, Output, SenderSignatures, SignedTransfer, Slot,
    access::SlotQuery,
    limits::{MAX_BATCH_OUTPUTS, MAX_BATCH_TRANSFERS, MAX_MEMO_BYTES},
    message::Request,
};
use quorumpay_sansio::Budget;

use super::{archive_server::ArchiveServer, lock_queries::query_slots};
use crate::machine::{
    admission::AdmissionPermit, context::Context, job::JobResult, scheduler::Task,
};

/// Over 300,000 single payments: a minute of 5,000 equivocations/s. Relays decide after 8 to 20 s.
const MAX_BYTES: usize = 128 << 20;
/// About 2% of the state thread. Further requests are not kept, so that a flood of large batches stays cheap.
const MAX_OUTPUTS_PER_S: usize = 25_000;
/// The memory of an overload is released after this time.
const MAX_AGE: Duration = Duration::from_secs(300);
/// One of two different transfers conflicts with any lock.
const MAX_TRANSFERS_PER_SLOT: usize = 2;
/// A slot's entry, in a table that is half full.
const SLOT_BYTES: usize = 2 * size_of::<(Slot, Vec<SignedTransfer>)>();

/// Shed transfers with valid signatures, and the slot queries that wait for their locks.
pub(crate) struct VerifiedShedTransfers {
    batch: Arc<HashedBatch>,
    precheck: PrecheckResult,
    queries: Vec<SlotQuery>,
}

pub(crate) struct ShedTransfers {
    /// No list is empty. Never iterated.
    transfers: HashMap<Slot, Vec<SignedTransfer>>,
    /// The time at which each slot was added, oldest first. It stays here after a query has taken its transfers.
    arrivals: VecDeque<(Duration, Slot)>,
    /// Of `transfers`.
    byte_count: usize,
    insertion_budget: Budget,
}

impl Default for ShedTransfers {
    fn default() -> Self {
        let insertion_budget = Budget::new(MAX_OUTPUTS_PER_S as u64, MAX_OUTPUTS_PER_S);
        let (transfers, arrivals, byte_count) = Default::default();
        Self { transfers, arrivals, byte_count, insertion_budget }
    }
}

impl ShedTransfers {
    /// Keeps the transfers of `request`, if it asks for a vote and has their whole addresses.
    pub fn insert_request(&mut self, now: Duration, request: &Request) {
        let Some(batch) = request.get_batch() else { return };
        if matches!(request, Request::PrefixedVote(_)) || !self.insertion_budget.is_available(now) {
            return;
        }
        for signed in &batch.transfers {
            self.insertion_budget.withdraw_cost(now, signed.transfer.count_outputs());
            self.insert_transfer(now, signed);
        }
        self.evict_oldest(now);
    }

    pub fn insert_transfer(&mut self, now: Duration, signed: &SignedTransfer) {
        let slot = *signed.transfer.get_slot();
        let kept = self.transfers.entry(slot).or_default();
        if kept.is_empty() {
            self.arrivals.push_back((now, slot));
        }
        if kept.len() < MAX_TRANSFERS_PER_SLOT && !kept.contains(signed) {
            kept.reserve_exact(1);
            kept.push(signed.clone());
            self.byte_count += estimate_entry_bytes(signed);
        }
    }

    /// Removes all transfers, and returns them oldest first.
    pub fn take_transfers(&mut self) -> Vec<SignedTransfer> {
        let Self { mut transfers, arrivals, .. } = std::mem::take(self);
        arrivals.iter().filter_map(|(_, slot)| transfers.remove(slot)).flatten().collect()
    }

    /// Drops the slots that exceed [`MAX_BYTES`] or [`MAX_AGE`].
    pub fn evict_oldest(&mut self, now: Duration) {
        while let Some(&(time, slot)) = self.arrivals.front()
            && (self.count_bytes() > MAX_BYTES || now >= time + MAX_AGE)
        {
            self.arrivals.pop_front();
            self.remove_slot(&slot);
        }
        if self.arrivals.is_empty() {
            self.arrivals.shrink_to_fit();
            self.transfers.shrink_to_fit();
        }
    }

    /// Answers a relay's `queries`, or a prefix of them, after locking the shed transfers of their slots.
    pub fn query_slots(
        &self,
        context: &Context,
        server: &mut ArchiveServer,
        permit: AdmissionPermit,
        mut queries: Vec<SlotQuery>,
    ) {
        let transfers = self.select_transfers(&mut queries);
        if transfers.is_empty() {
            return query_slots(context, server, permit, queries);
        }
        let network_id = *context.signer.network.get_id();
        let accounts = context.ledger.get_accounts().get_shared_finder().clone();
        server.queue_query(
            permit,
            move |_| Ok(verify_transfers(&network_id, &accounts.get_latest(), transfers, queries)),
            |permit, verified| JobResult::Resume(Task::LockShedTransfers(permit, verified.into())),
        );
    }

    /// Continues [`Self::query_slots`]. The transfers have stayed until now, so that no other query could miss them.
    pub fn lock_transfers(
        &mut self,
        context: &mut Context,
        server: &mut ArchiveServer,
        permit: AdmissionPermit,
        VerifiedShedTransfers { batch, precheck, queries }: VerifiedShedTransfers,
    ) {
        context.ledger.lock_batch(&batch, &precheck, context.now);
        queries.iter().for_each(|query| self.remove_slot(&query.slot));
        query_slots(context, server, permit, queries);
    }

    fn count_bytes(&self) -> usize {
        self.byte_count + self.arrivals.len() * size_of::<(Duration, Slot)>()
    }

    fn remove_slot(&mut self, slot: &Slot) {
        let removed = self.transfers.remove(slot).unwrap_or_default();
        self.byte_count -= removed.iter().map(estimate_entry_bytes).sum::<usize>();
    }

    /// Returns the transfers for the slots of `queries`, which it truncates where they would exceed one batch.
    fn select_transfers(&self, queries: &mut Vec<SlotQuery>) -> Vec<SignedTransfer> {
        let (mut selected, mut output_count) = (Vec::new(), 0);
        let first_excess = queries.iter().position(|query| {
            let Some(kept) = self.transfers.get(&query.slot) else { return false };
            output_count += kept.iter().map(|each| each.transfer.count_outputs()).sum::<usize>();
            let fits = selected.len() + kept.len() <= MAX_BATCH_TRANSFERS
                && output_count <= MAX_BATCH_OUTPUTS;
            if fits {
                selected.extend_from_slice(kept);
            }
            !fits
        });
        queries.truncate(first_excess.unwrap_or(usize::MAX));
        selected
    }
}

fn estimate_entry_bytes(signed: &SignedTransfer) -> usize {
    let output_bytes = match signed.transfer.get_outputs() {
        [output] => output.memo.as_bytes().len(),
        outputs => outputs.len() * (size_of::<Output>() + MAX_MEMO_BYTES),
    };
    SLOT_BYTES + size_of::<SignedTransfer>() + output_bytes
}

/// Keeps those of `transfers` that the ledger may accept and whose signatures are valid.
fn verify_transfers(
    network_id: &NetworkId,
    finder: &AccountFinder,
    transfers: Vec<SignedTransfer>,
    queries: Vec<SlotQuery>,
) -> VerifiedShedTransfers {
    let shed = Batch { transfers };
    let (ids, precheck) = (shed.compute_ids(network_id), PrecheckResult::new(finder, &shed));
    let candidates = Vec::from_iter(
        precheck.iter_candidates().map(|index| (&shed.transfers[index], &ids[index])),
    );
    let invalid = SenderSignatures::from_iter(candidates.iter().copied()).find_invalid(&mut []);
    let valid = candidates.iter().enumerate().filter(|(at, _)| invalid.binary_search(at).is_err());
    let (transfers, ids) = valid.map(|(_, &(signed, id))| (signed.clone(), *id)).unzip();
    let batch = Arc::new(Batch { transfers });
    let mut precheck = PrecheckResult::new(finder, &batch);
    mark_invalid_recipients(finder, &mut [(&batch, &mut precheck)]);
    VerifiedShedTransfers { batch: Arc::new(HashedBatch { batch, ids }), precheck, queries }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{Sequence, Transfer, limits::MAX_OUTPUTS, testing::TestNetwork};

    use super::*;

    /// Sheds a transfer with `output_count` outputs for each of `slot_count` slots, and returns their queries.
    fn shed_transfers(
        shed: &mut ShedTransfers,
        slot_count: u64,
        output_count: usize,
    ) -> Vec<SlotQuery> {
        let first = TestNetwork::new(4, &[1]).sign_transfer(0, 0, &vec![(0, 1); output_count]);
        let shed_transfer = |sequence| {
            let slot = Slot { sequence: Sequence(sequence), ..*first.transfer.get_slot() };
            let transfer = Transfer::new(slot, first.transfer.get_outputs().to_vec()).unwrap();
            let transfers = vec![SignedTransfer { transfer, signature: first.signature }; 3];
            let now = Duration::from_micros(150) * output_count as u32 * sequence as u32;
            shed.insert_request(now, &Request::Vote(Batch { transfers }.into()));
            SlotQuery::from(slot)
        };
        (0..slot_count).map(shed_transfer).collect()
    }

    #[test]
    fn oldest_slots_are_evicted_by_size_and_all_by_age() {
        let mut shed = ShedTransfers::default();
        let queries = shed_transfers(&mut shed, 400, MAX_OUTPUTS);
        assert!(shed.count_bytes() <= MAX_BYTES);
        assert!(!shed.transfers.contains_key(&queries[0].slot));
        assert_eq!(shed.transfers[&queries[399].slot].len(), 1);
        shed.evict_oldest(2 * MAX_AGE);
        assert_eq!((shed.transfers.len(), shed.byte_count), (0, 0));
    }

    #[test]
    fn memory_holds_a_minute_of_the_attack() {
        let mut shed = ShedTransfers::default();
        shed_transfers(&mut shed, 1, 1);
        assert!(MAX_BYTES / shed.count_bytes() >= 60 * 5000, "{} bytes", shed.count_bytes());
    }

    #[test]
    fn requests_beyond_the_rate_are_not_kept() {
        let mut shed = ShedTransfers::default();
        shed.insertion_budget.withdraw_cost(Duration::ZERO, MAX_OUTPUTS_PER_S);
        shed_transfers(&mut shed, 10, 1);
        assert!(shed.transfers.is_empty());
    }

    #[test]
    fn query_is_truncated_at_the_limits_of_a_batch() {
        for (slot_count, output_count, expected) in
            [(5, MAX_OUTPUTS, 4), (5000, 1, MAX_BATCH_TRANSFERS), (9, 1, 9)]
        {
            let mut shed = ShedTransfers::default();
            let mut queries = shed_transfers(&mut shed, slot_count, output_count);
            assert_eq!(
                (shed.select_transfers(&mut queries).len(), queries.len()),
                (expected, expected)
            );
        }
    }
}
