//! Serves account reads, slot queries, the list of old locks and equivocation proofs.

use quorumpay_ledger::SlotLocation;
use quorumpay_protocol::{
    EquivocationProof, NetworkId, SenderSignatures, SignedTransfer, Slot, TransferId,
    access::SlotQuery,
    codec::get_encoded_length,
    limits::TARGET_LIST_BYTES,
    message::{ReadReply, ReadRequest, Rejection, Response, SlotStatus},
};

use super::{
    Validator,
    admission::Ticket,
    effect::JobResult,
    history::{MeteredArchives, create_query_job},
    scheduler::Task,
};

impl MeteredArchives {
    fn read_slot(&mut self, location: SlotLocation) -> anyhow::Result<SlotStatus> {
        Ok(match location {
            SlotLocation::Applied => SlotStatus::Applied,
            SlotLocation::SequenceGap => SlotStatus::SequenceGap,
            SlotLocation::Open { lock, proof } => {
                let proof = proof.map(|[first, second]| {
                    anyhow::Ok(EquivocationProof([
                        self.read_transfer(first)?,
                        self.read_transfer(second)?,
                    ]))
                });
                let lock = lock.map(|lock| self.read_transfer(lock)).transpose()?;
                SlotStatus::Open {
                    lock: lock.map(Box::new),
                    proof: proof.transpose()?.map(Box::new),
                }
            }
        })
    }
}

impl Validator {
    pub(super) fn read_accounts(&mut self, ticket: Ticket, request: &ReadRequest) {
        let Some(accounts) = self.ledger.get_locks().read_public_accounts(&request.addresses)
        else {
            return self.reject(ticket, Rejection::NotActive);
        };
        let reply = ReadReply { accounts };
        self.respond(
            ticket,
            Response::Read(self.signer.sign_statement(&request.compute_hash(), reply)),
        );
    }

    pub(super) fn query_slots(&mut self, ticket: Ticket, queries: Vec<SlotQuery>) {
        let slots: Vec<Slot> = queries.iter().map(|query| query.slot).collect();
        let locations = self.ledger.get_locks().locate_slots(&slots);
        let check_proofs = self.create_proof_check(ticket.class, queries);
        let read = move |archives: &mut MeteredArchives| {
            check_proofs()?;
            let (mut statuses, mut byte_count) = (Vec::new(), 0);
            for location in locations {
                let status = archives.read_slot(location)?;
                byte_count += get_encoded_length(&status);
                statuses.push(status);
                if byte_count >= TARGET_LIST_BYTES {
                    break;
                }
            }
            Ok(Response::Slots(statuses))
        };
        self.queue_query_after_commit(ticket, create_query_job(read, JobResult::Durable));
    }

    pub(super) fn list_locks(&mut self, ticket: Ticket, cursor: u64) {
        let length = self.archives.locks.get_length();
        if cursor >= length {
            let cursor = if cursor == length { cursor } else { 0 };
            return self
                .respond(ticket, Response::Locks { slots: Vec::new(), cursor, has_more: false });
        }
        let read = move |archives: &mut MeteredArchives| archives.read_locked_slots(cursor);
        let resume =
            move |ticket, slots| JobResult::Resume(Task::FilterLocks(ticket, cursor, slots));
        self.queue_query(ticket, create_query_job(read, resume));
    }

    pub(super) fn filter_locks(&mut self, ticket: Ticket, start: u64, slots: Vec<Slot>) {
        let cursor = start + slots.len() as u64;
        let slots = self.ledger.get_locks().filter_pending_locks(start, &slots);
        let has_more = cursor < self.archives.locks.get_length();
        self.respond(ticket, Response::Locks { slots, cursor, has_more });
    }

    pub(super) fn verify_proofs(&mut self, ticket: Ticket, proofs: Vec<EquivocationProof>) {
        let (proofs, network_id) =
            (self.ledger.get_locks().select_new_proofs(proofs), *self.network.get_id());
        self.queue_query(
            ticket,
            Box::new(move |ticket, _| {
                JobResult::Resume(Task::StoreProofs(ticket, verify_proofs(&network_id, proofs)))
            }),
        );
    }

    pub(super) fn store_proofs(&mut self, ticket: Ticket, proofs: Vec<Vec<SignedTransfer>>) {
        proofs.into_iter().for_each(|transfers| self.ledger.store_proof(transfers));
        self.respond(ticket, Response::Done);
    }
}

/// Takes each proof with the id that its slot is locked on, and returns the other transfers of each
/// valid one. The lock's own signature was verified when it was taken.
fn verify_proofs(
    network_id: &NetworkId,
    proofs: Vec<(EquivocationProof, Option<TransferId>)>,
) -> Vec<Vec<SignedTransfer>> {
    let (mut conflicts, mut owners) = (Vec::new(), Vec::new());
    let mut signatures = SenderSignatures::default();
    for (proof, locked_id) in proofs {
        let Some(ids) = proof.compute_conflicting_ids(network_id) else { continue };
        let mut transfers = Vec::new();
        for (signed, id) in proof.0.into_iter().zip(ids).filter(|(_, id)| Some(*id) != locked_id) {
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
