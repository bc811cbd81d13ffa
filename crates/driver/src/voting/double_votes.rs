//! Finds validators that accept two transfers of one slot, in the votes that the driver receives anyway.
//!
//! It retains the votes on **contested** transfers: those that a validator refused because it has locked
//! or applied their slot. It compares them with the votes on each other transfer of that slot.

use std::{
    collections::{VecDeque, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use quorumpay_protocol::{
    Hash, HashedRecord, Network, Output, Slot, Transfer, Vote,
    evidence::{Acceptance, DoubleSigningRequest, Evidence},
    limits::MAX_MEMO_BYTES,
    message::Request,
};
use smallvec::SmallVec;

use crate::{CertifiedTransfer, context::Context};

/// At 5,000 equivocations/s, the driver's timeout of 2 s is 20,000 transfers in 400 batches. That is
/// 11 MB of transfers and, with 500 leaves and 40 votes per batch, 18 MB of trees and votes.
const MAX_RETAINED_BYTES: usize = 32 << 20;
/// A sender can sign any number of transfers for a slot. This bounds the comparisons for each.
const MAX_SLOT_TRANSFERS: usize = 4;
/// After invalid evidence, its signer is skipped for this long, which bounds the signature checks.
const FORGERY_DELAY: Duration = Duration::from_secs(1);

/// The transfer at `position` of `record`, which is the leaf at `index` of its batch.
#[derive(Clone)]
struct VotedTransfer {
    record: Arc<HashedRecord>,
    position: usize,
    index: usize,
}

type SlotTransfers = SmallVec<[VotedTransfer; MAX_SLOT_TRANSFERS]>;

pub struct DoubleVoteDetector {
    network: Arc<Network>,
    /// Each record with its size in bytes, oldest first.
    records: VecDeque<(Arc<HashedRecord>, usize)>,
    retained_bytes: usize,
    /// Never iterated, so its order cannot affect the output.
    slots: HashMap<Slot, SlotTransfers>,
    /// For each validator, the time from which its votes are checked: never again after an accusation.
    check_times: Vec<Duration>,
    unsent: Vec<Evidence>,
}

impl DoubleVoteDetector {
    pub fn new(network: Arc<Network>) -> Self {
        Self {
            records: VecDeque::new(),
            retained_bytes: 0,
            slots: HashMap::default(),
            check_times: network.get_committee().iter_indexes().map(|_| Duration::ZERO).collect(),
            unsent: Vec::new(),
            network,
        }
    }

    pub fn has_slot(&self, slot: &Slot) -> bool {
        self.slots.contains_key(slot)
    }

    /// Checks and retains the contested transfers of a batch. The votes of `record` are unverified.
    pub fn add_contested(&mut self, now: Duration, record: HashedRecord) {
        let (byte_count, record) = (estimate_bytes(&record), Arc::new(record));
        for (position, index) in record.record.indexes.iter().enumerate() {
            let voted = VotedTransfer { record: record.clone(), position, index };
            self.compare_votes(now, &voted, &record.record.votes);
            let transfers = self.slots.entry(*voted.get_transfer().get_slot()).or_default();
            transfers.retain(|other| other.differs_from(&voted));
            transfers.truncate(MAX_SLOT_TRANSFERS - 1);
            transfers.insert(0, voted);
        }
        self.records.push_back((record, byte_count));
        self.retained_bytes += byte_count;
        while self.retained_bytes > MAX_RETAINED_BYTES {
            self.evict_oldest_record();
        }
    }

    /// Checks a certificate's votes, and the unverified `batch_votes` on its batch. It retains nothing.
    pub fn check_certified(
        &mut self,
        now: Duration,
        certified: &CertifiedTransfer,
        batch_votes: &[Vote],
    ) {
        let CertifiedTransfer { record, position, index } = certified.clone();
        let voted = VotedTransfer { record, position, index };
        self.compare_votes(now, &voted, &voted.record.record.votes);
        self.compare_votes(now, &voted, batch_votes);
    }

    /// Sends new evidence once. The relay of any validator that stores it passes it on to the others.
    pub fn submit_evidence<T>(&mut self, context: &mut Context<T>) {
        let validators = context.peers.get_connected();
        while !validators.is_empty()
            && let Some(evidence) = self.unsent.pop()
        {
            let request = Request::DoubleSigning(DoubleSigningRequest::SubmitEvidence(evidence));
            context.send_notification(validators, request);
        }
    }

    /// Accuses each signer of `votes` that accepts both `voted` and another transfer of its slot.
    fn compare_votes(&mut self, now: Duration, voted: &VotedTransfer, votes: &[Vote]) {
        let Some(transfers) = self.slots.get(voted.get_transfer().get_slot()) else { return };
        for other in transfers.iter().filter(|other| other.differs_from(voted)) {
            for vote in votes.iter().filter(|vote| voted.is_accepted_by(vote)) {
                let check_time = &mut self.check_times[usize::from(vote.signer)];
                if *check_time <= now
                    && let Some(other_vote) =
                        other.record.record.votes.iter().find(|each| each.signer == vote.signer)
                    && other.is_accepted_by(other_vote)
                    && other_vote.get_incarnation() == vote.get_incarnation()
                {
                    let pair = [other.build_acceptance(other_vote), voted.build_acceptance(vote)];
                    let evidence = Evidence::DoubleVote(pair.into());
                    let is_valid = evidence.verify(&self.network);
                    *check_time = if is_valid { Duration::MAX } else { now + FORGERY_DELAY };
                    self.unsent.extend(is_valid.then_some(evidence));
                }
            }
        }
    }

    fn evict_oldest_record(&mut self) {
        let (record, byte_count) = self.records.pop_front().expect("`retained_bytes` is above 0");
        self.retained_bytes -= byte_count;
        for transfer in &record.record.transfers {
            if let Entry::Occupied(mut entry) = self.slots.entry(*transfer.get_slot()) {
                entry.get_mut().retain(|voted| !Arc::ptr_eq(&voted.record, &record));
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
        }
    }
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
            + transfer.get_outputs().len() * (size_of::<Output>() + MAX_MEMO_BYTES)
    });
    // A run of refused indexes takes 4 bytes, and an entry of a view 8.
    let vote_bytes = record.votes.iter().map(|vote| {
        size_of::<Vote>() + 2 * (4 * vote.body.refused.len() + 8 * vote.body.view.iter().count())
    });
    hash_count * size_of::<Hash>() + transfer_bytes.chain(vote_bytes).sum::<usize>()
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
        detector.add_contested(Duration::ZERO, small);
        let oldest = Arc::downgrade(&detector.records[0].0);
        let max_record_count = MAX_RETAINED_BYTES / (MAX_OUTPUTS * size_of::<Output>());
        for _ in 0..=max_record_count {
            detector.add_contested(Duration::ZERO, large.clone());
        }
        assert!(detector.records.len() <= max_record_count);
        assert_eq!(oldest.strong_count(), 0);
        assert_eq!(slots.map(|slot| detector.has_slot(&slot)), [false, true]);
    }
}
