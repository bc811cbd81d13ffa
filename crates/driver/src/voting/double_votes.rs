//! Finds validators that accept two transfers of one slot, in the votes that the driver receives anyway.
//!
//! It retains the votes on **contested** transfers: those that a validator refused because it has locked
//! or applied their slot. It compares them with the votes on each other transfer of that slot.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    sync::Arc,
};

use quorumpay_protocol::{
    Hash, HashedRecord, Network, Output, Slot, Transfer, ValidatorIndex, Vote,
    evidence::{Acceptance, DoubleSigningRequest, Evidence},
    limits::MAX_MEMO_BYTES,
    message::{Request, Response},
};
use smallvec::SmallVec;

use crate::{
    CertifiedTransfer, ValidatorSet,
    context::Context,
    request::{Component, EncodedRequest},
    round::Round,
};

/// At 5,000 equivocations/s, the driver's timeout of 2 s is 20,000 transfers in 400 batches. That is
/// 11 MB of transfers and, with 500 leaves and 40 votes per batch, 18 MB of trees and votes.
const MAX_RETAINED_BYTES: usize = 32 << 20;
/// A sender can sign any number of transfers for a slot. This bounds the comparisons for each.
const MAX_SLOT_TRANSFERS: usize = 4;

/// The transfer at `position` of `record`, which is the leaf at `index` of its batch.
#[derive(Clone)]
struct VotedTransfer {
    record: Arc<HashedRecord>,
    position: usize,
    index: usize,
}

/// Each with the request id of its [`ContestedBatch`].
type SlotTransfers = SmallVec<[(u64, VotedTransfer); MAX_SLOT_TRANSFERS]>;

struct ContestedBatch {
    record: Arc<HashedRecord>,
    /// Unverified. A forged one is removed when it is found, which bounds the signature checks.
    votes: Vec<Vote>,
    byte_count: usize,
}

/// Evidence that at most f validators have stored.
struct Submission {
    request: EncodedRequest,
    round: Round,
    acknowledged_count: usize,
}

pub struct DoubleVoteDetector {
    network: Arc<Network>,
    /// By request id, and so oldest first.
    batches: BTreeMap<u64, ContestedBatch>,
    retained_bytes: usize,
    /// Never iterated, so its order cannot affect the output.
    slots: HashMap<Slot, SlotTransfers>,
    /// Their votes are not checked again.
    accused: ValidatorSet,
    unsent: Vec<Evidence>,
    /// By request id.
    submissions: BTreeMap<u64, Submission>,
}

impl DoubleVoteDetector {
    pub fn new(network: Arc<Network>) -> Self {
        Self {
            network,
            batches: BTreeMap::new(),
            retained_bytes: 0,
            slots: HashMap::default(),
            accused: ValidatorSet::default(),
            unsent: Vec::new(),
            submissions: BTreeMap::new(),
        }
    }

    pub fn has_slot(&self, slot: &Slot) -> bool {
        self.slots.contains_key(slot)
    }

    /// Checks and retains the contested transfers of a batch, with its unverified `votes`.
    pub fn add_contested(&mut self, request_id: u64, record: HashedRecord, mut votes: Vec<Vote>) {
        let byte_count =
            estimate_bytes(&record) + votes.iter().map(estimate_vote_bytes).sum::<usize>();
        let record = Arc::new(record);
        let batch = ContestedBatch { record: record.clone(), votes: votes.clone(), byte_count };
        self.batches.insert(request_id, batch);
        for voted in iter_transfers(&record) {
            self.compare_votes(&voted, &mut votes);
            let transfers = self.slots.entry(*voted.get_transfer().get_slot()).or_default();
            transfers.retain(|(_, other)| other.differs_from(&voted));
            transfers.truncate(MAX_SLOT_TRANSFERS - 1);
            transfers.insert(0, (request_id, voted));
        }
        self.add_retained_bytes(byte_count);
    }

    /// Checks and retains an unverified vote that arrives after [`Self::add_contested`].
    pub fn add_late_vote(&mut self, request_id: u64, vote: &Vote) {
        if let Some(batch) = self.batches.get_mut(&request_id)
            && vote.body.refused.get_end() <= usize::from(batch.record.record.leaf_count)
        {
            let (record, byte_count) = (batch.record.clone(), estimate_vote_bytes(vote));
            batch.votes.push(vote.clone());
            batch.byte_count += byte_count;
            let mut votes = vec![vote.clone()];
            iter_transfers(&record).for_each(|voted| self.compare_votes(&voted, &mut votes));
            self.add_retained_bytes(byte_count);
        }
    }

    /// Checks a certificate's votes, and the unverified `batch_votes` on its batch. It retains nothing.
    pub fn check_certified(
        &mut self,
        certified: &CertifiedTransfer,
        batch_votes: Option<&mut Vec<Vote>>,
    ) {
        let CertifiedTransfer { record, position, index } = certified.clone();
        let voted = VotedTransfer { record, position, index };
        self.compare_votes(&voted, &mut voted.record.record.votes.to_vec());
        if let Some(votes) = batch_votes {
            self.compare_votes(&voted, votes);
        }
    }

    /// Sends evidence until f + 1 validators have stored it. The relay of an honest one passes it on.
    pub fn submit_evidence<T>(&mut self, context: &mut Context<T>) {
        for evidence in self.unsent.drain(..) {
            let request = Request::DoubleSigning(DoubleSigningRequest::SubmitEvidence(evidence));
            let request = context.encode_request(Component::Notifications, request);
            let round = Round::new(request.class);
            self.submissions
                .insert(request.id, Submission { request, round, acknowledged_count: 0 });
        }
        self.submissions.retain(|_, each| each.acknowledged_count <= context.get_max_faulty());
        for Submission { request, round, acknowledged_count } in self.submissions.values_mut() {
            let missing_count = self.network.get_committee().get_size() - *acknowledged_count;
            let recipients = round.poll_recipients(context, missing_count);
            context.send_request(recipients, request);
        }
    }

    /// Ignores the response to any other request than a submission of evidence.
    pub fn handle_response(
        &mut self,
        validator: ValidatorIndex,
        request_id: u64,
        response: &Response,
    ) {
        if let Some(submission) = self.submissions.get_mut(&request_id)
            && submission.round.record_response(validator)
        {
            match response {
                Response::Done => submission.acknowledged_count += 1,
                _ => submission.round.record_failure(validator),
            }
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.submissions.values_mut().for_each(|each| each.round.handle_disconnected(validator));
    }

    /// Accuses each signer of `votes` that accepts both `voted` and another transfer of its slot. If
    /// either of its votes is forged, it removes that one instead.
    fn compare_votes(&mut self, voted: &VotedTransfer, votes: &mut Vec<Vote>) {
        let Some(transfers) = self.slots.get(voted.get_transfer().get_slot()) else { return };
        for (request_id, other) in transfers.iter().filter(|(_, other)| other.differs_from(voted)) {
            let batch = self.batches.get_mut(request_id).expect("`slots` has no evicted batch");
            votes.retain(|vote| {
                if self.accused.contains(vote.signer) || !voted.is_accepted_by(vote) {
                    return true;
                }
                let is_conflicting = |other_vote: &Vote| {
                    other_vote.signer == vote.signer
                        && other.is_accepted_by(other_vote)
                        && other_vote.get_incarnation() == vote.get_incarnation()
                };
                let Some(position) = batch.votes.iter().position(is_conflicting) else {
                    return true;
                };
                let other_vote = &batch.votes[position];
                if !other.verify_vote(&self.network, other_vote) {
                    batch.votes.remove(position);
                } else if !voted.verify_vote(&self.network, vote) {
                    return false;
                } else {
                    let pair = [other.build_acceptance(other_vote), voted.build_acceptance(vote)];
                    self.accused.insert(vote.signer);
                    let evidence = Evidence::DoubleVote(pair.into());
                    // A validator penalizes the sender of invalid evidence.
                    self.unsent.extend(evidence.verify(&self.network).then_some(evidence));
                }
                true
            });
        }
    }

    fn add_retained_bytes(&mut self, byte_count: usize) {
        self.retained_bytes += byte_count;
        while self.retained_bytes > MAX_RETAINED_BYTES {
            self.evict_oldest_record();
        }
    }

    fn evict_oldest_record(&mut self) {
        let (request_id, batch) = self.batches.pop_first().expect("`retained_bytes` is above 0");
        self.retained_bytes -= batch.byte_count;
        for transfer in &batch.record.record.transfers {
            if let Entry::Occupied(mut entry) = self.slots.entry(*transfer.get_slot()) {
                entry.get_mut().retain(|(id, _)| *id != request_id);
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
        }
    }
}

fn iter_transfers(record: &Arc<HashedRecord>) -> impl Iterator<Item = VotedTransfer> {
    let indexes = record.record.indexes.iter().enumerate();
    indexes.map(|(position, index)| VotedTransfer { record: record.clone(), position, index })
}

impl VotedTransfer {
    fn get_transfer(&self) -> &Transfer {
        &self.record.record.transfers[self.position]
    }

    fn differs_from(&self, other: &Self) -> bool {
        self.record.ids[self.position] != other.record.ids[other.position]
    }

    fn is_accepted_by(&self, vote: &Vote) -> bool {
        !vote.body.refused.contains(self.index)
    }

    fn verify_vote(&self, network: &Network, vote: &Vote) -> bool {
        vote.verify(network.get_committee(), &self.record.tree.get_batch_id())
    }

    fn build_acceptance(&self, vote: &Vote) -> Acceptance {
        Acceptance::new(self.get_transfer(), &self.record.tree, self.index, vote.clone())
    }
}

/// Returns an upper estimate of the memory that `record` and its entries in the slot table occupy.
fn estimate_bytes(HashedRecord { record, .. }: &HashedRecord) -> usize {
    let hash_count =
        2 * usize::from(record.leaf_count) + record.cover.len() + record.transfers.len();
    // A hash table or a vector may have twice the capacity that it needs.
    let transfer_bytes = record.transfers.iter().map(|transfer| {
        size_of::<Transfer>()
            + 2 * size_of::<(Slot, SlotTransfers)>()
            + transfer.count_outputs() * (size_of::<Output>() + MAX_MEMO_BYTES)
    });
    hash_count * size_of::<Hash>() + transfer_bytes.sum::<usize>()
}

/// A run of refused indexes takes 4 bytes, and an entry of a view 8.
fn estimate_vote_bytes(vote: &Vote) -> usize {
    2 * (size_of::<Vote>() + 4 * vote.body.refused.len() + 8 * vote.body.view.iter().count())
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{limits::MAX_OUTPUTS, testing::TestNetwork};

    use super::*;

    #[test]
    fn large_transfers_are_evicted_by_their_bytes() {
        let test = TestNetwork::new(4, &[1, 1]);
        let mut detector = DoubleVoteDetector::new(test.network.clone());
        let [small, large] = [(0, 1), (1, MAX_OUTPUTS)].map(|(sender, output_count)| {
            let transfer = test.sign_transfer(sender, 0, &vec![(1, 1); output_count]);
            test.certify_batch(&[transfer]).verify(&test.network).unwrap()
        });
        let slots = [&small, &large].map(|hashed| *hashed.record.transfers[0].get_slot());
        detector.add_contested(0, small, Vec::new());
        let oldest = Arc::downgrade(&detector.batches[&0].record);
        let max_record_count = MAX_RETAINED_BYTES / (MAX_OUTPUTS * size_of::<Output>());
        for index in 0..=max_record_count as u64 {
            detector.add_contested(1 + index, large.clone(), Vec::new());
        }
        assert!(detector.batches.len() <= max_record_count);
        assert_eq!(oldest.strong_count(), 0);
        assert_eq!(slots.map(|slot| detector.has_slot(&slot)), [false, true]);
    }
}
