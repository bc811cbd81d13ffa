//! Requests of one kind under one Merkle root, so that a validator signs once for all.

use std::{collections::HashMap, io, mem};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Cancellation, ExpiryRequest, ProvenRevocation, ReinstatedTransfer};
use crate::{
    BatchTree, Committee, FinalityProof, Hash, NetworkId, Record, Transfer, TransferId, VoteList,
    batch::check_output_total,
    codec::{build_decode_error, get_encoded_length, read_list, read_list_length},
    get_certified_indexes,
    limits::{MAX_BATCH_OUTPUTS, TARGET_LIST_BYTES},
};

/// The requests of one batch. A validator stores them in one step, which takes about a millisecond.
pub const MAX_EXPIRY_BATCH_REQUESTS: usize = 512;

/// At least one request, all of one kind.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExpiryBatch {
    requests: Vec<ExpiryRequest>,
    /// Votes on the same batch. A transfer that f + 1 of them accept is admitted whatever its recipients.
    pub endorsements: VoteList,
}

/// What the votes on an [`ExpiryBatch`] certify.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Certified {
    /// The index and the proof of each certified suspension, revocation or reinstatement.
    Revocations(Vec<(usize, FinalityProof)>),
    /// The certified cancellations, or the transfers of the other certified requests.
    Record(Record),
}

impl ExpiryBatch {
    /// Divides `requests` into batches within the limits. Those of one kind keep their order.
    pub fn split(requests: impl IntoIterator<Item = ExpiryRequest>) -> Vec<Self> {
        let (mut batches, mut open) = (Vec::new(), <[BatchBuilder; 7]>::default());
        for request in requests {
            let builder = &mut open[usize::from(get_kind_number(&request))];
            if !builder.has_room(&request) {
                batches.extend(mem::take(builder).finish());
            }
            builder.push_request(request);
        }
        batches.extend(open.into_iter().filter_map(BatchBuilder::finish));
        batches
    }

    pub fn get_requests(&self) -> &[ExpiryRequest] {
        &self.requests
    }

    /// Iterates over the votes of the requests' proofs, and the endorsements.
    pub fn iter_vote_lists(&self) -> impl Iterator<Item = &VoteList> {
        let proofs = self.requests.iter().filter_map(ExpiryRequest::get_proof);
        proofs.map(|proof| &proof.votes).chain([&self.endorsements])
    }

    pub fn compute_ids(&self, network_id: &NetworkId) -> Vec<TransferId> {
        self.requests.iter().map(|request| request.compute_id(network_id)).collect()
    }

    pub fn build_tree(&self, network_id: &NetworkId) -> BatchTree {
        let ids = self.compute_ids(network_id);
        match self.requests[0] {
            ExpiryRequest::Confirmation(_) => BatchTree::build_confirmations(&ids),
            _ => BatchTree::build(&ids),
        }
    }

    /// Returns what `votes` certify, if anything. `tree` is from [`Self::build_tree`], and the caller has
    /// verified that `votes` are valid, ascending and compatible.
    pub fn build_certified(
        &self,
        tree: &BatchTree,
        votes: VoteList,
        committee: &Committee,
    ) -> Option<Certified> {
        let leaf_count = tree.get_leaf_count();
        let indexes = get_certified_indexes(committee, leaf_count, &votes);
        if indexes.is_empty() {
            return None;
        }
        let transfers = indexes.iter().map(|index| match &self.requests[index] {
            ExpiryRequest::Cancellation(request) => Some(Transfer::new_cancellation(request.slot)),
            request if request.closes_slot() => {
                request.get_transfer().map(|signed| signed.transfer.clone())
            }
            _ => None,
        });
        let Some(transfers) = transfers.collect() else {
            let build_proof = |index| (index, FinalityProof::new(tree, index, votes.clone()));
            return Some(Certified::Revocations(indexes.iter().map(build_proof).collect()));
        };
        let cover = tree.get_cover(indexes.iter());
        Some(Certified::Record(Record { leaf_count, indexes, cover, votes, transfers }))
    }
}

impl From<ExpiryRequest> for ExpiryBatch {
    fn from(request: ExpiryRequest) -> Self {
        Self { requests: vec![request], endorsements: VoteList::default() }
    }
}

fn get_kind_number(request: &ExpiryRequest) -> u8 {
    match request {
        ExpiryRequest::Revocation(_) => 0,
        ExpiryRequest::Cancellation(_) => 1,
        ExpiryRequest::Confirmation(_) => 2,
        ExpiryRequest::Suspension(_) => 3,
        ExpiryRequest::ProvenRevocation(_) => 4,
        ExpiryRequest::Reinstatement(_) => 5,
        ExpiryRequest::ReinstatedTransfer(_) => 6,
    }
}

fn count_outputs(request: &ExpiryRequest) -> usize {
    request.get_transfer().map_or(0, |signed| signed.transfer.count_outputs())
}

#[derive(Default)]
struct BatchBuilder {
    requests: Vec<ExpiryRequest>,
    output_count: usize,
    /// An upper bound, which counts a shared vote list for each of its proofs.
    byte_count: usize,
}

impl BatchBuilder {
    fn has_room(&self, request: &ExpiryRequest) -> bool {
        self.requests.len() < MAX_EXPIRY_BATCH_REQUESTS
            && self.output_count + count_outputs(request) <= MAX_BATCH_OUTPUTS
            && self.byte_count < TARGET_LIST_BYTES
    }

    fn push_request(&mut self, request: ExpiryRequest) {
        self.output_count += count_outputs(&request);
        self.byte_count += get_encoded_length(&request);
        self.requests.push(request);
    }

    fn finish(self) -> Option<ExpiryBatch> {
        let batch = ExpiryBatch { requests: self.requests, endorsements: VoteList::default() };
        (!batch.requests.is_empty()).then_some(batch)
    }
}

/// A proof names its votes by their number among the batch's distinct vote lists. The first
/// with that number has the list.
impl BorshSerialize for ExpiryBatch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (get_kind_number(&self.requests[0]), self.requests.len() as u32).serialize(writer)?;
        let mut list_numbers = HashMap::new();
        for request in &self.requests {
            match request {
                ExpiryRequest::Revocation(request) => request.serialize(writer)?,
                ExpiryRequest::Confirmation(request) => request.serialize(writer)?,
                ExpiryRequest::Suspension(request) => request.serialize(writer)?,
                ExpiryRequest::Reinstatement(request) => request.serialize(writer)?,
                ExpiryRequest::Cancellation(Cancellation { slot, signature, .. })
                | ExpiryRequest::ProvenRevocation(ProvenRevocation { slot, signature, .. }) => {
                    (slot, signature).serialize(writer)?
                }
                ExpiryRequest::ReinstatedTransfer(request) => request.transfer.serialize(writer)?,
            }
            if let Some(FinalityProof { leaf_count, index, path, votes, .. }) = request.get_proof()
            {
                let list_count = list_numbers.len() as u16;
                let number = *list_numbers.entry(votes.get_digest()).or_insert(list_count);
                (leaf_count, index, path, number).serialize(writer)?;
                if number == list_count {
                    votes.serialize(writer)?;
                }
            }
        }
        self.endorsements.serialize(writer)
    }
}

impl BorshDeserialize for ExpiryBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let kind_number = u8::deserialize_reader(reader)?;
        let request_count = read_list_length(reader, MAX_EXPIRY_BATCH_REQUESTS)?;
        if request_count == 0 {
            return Err(build_decode_error("expiry batch has no request"));
        }
        let (mut requests, mut vote_lists, mut output_count) = (Vec::new(), Vec::new(), 0);
        for _ in 0..request_count {
            let request = match kind_number {
                0 => ExpiryRequest::Revocation(BorshDeserialize::deserialize_reader(reader)?),
                1 => ExpiryRequest::Cancellation(Cancellation {
                    slot: BorshDeserialize::deserialize_reader(reader)?,
                    signature: BorshDeserialize::deserialize_reader(reader)?,
                    revocation_proof: read_proof(reader, &mut vote_lists)?,
                }),
                2 => ExpiryRequest::Confirmation(BorshDeserialize::deserialize_reader(reader)?),
                3 => ExpiryRequest::Suspension(BorshDeserialize::deserialize_reader(reader)?),
                4 => ExpiryRequest::ProvenRevocation(ProvenRevocation {
                    slot: BorshDeserialize::deserialize_reader(reader)?,
                    signature: BorshDeserialize::deserialize_reader(reader)?,
                    suspension_proof: read_proof(reader, &mut vote_lists)?,
                }),
                5 => ExpiryRequest::Reinstatement(BorshDeserialize::deserialize_reader(reader)?),
                6 => ExpiryRequest::ReinstatedTransfer(ReinstatedTransfer {
                    transfer: BorshDeserialize::deserialize_reader(reader)?,
                    reinstatement_proof: read_proof(reader, &mut vote_lists)?,
                }),
                _ => {
                    return Err(build_decode_error(format!(
                        "expiry kind {kind_number} is unknown"
                    )));
                }
            };
            output_count += count_outputs(&request);
            check_output_total(output_count)?;
            requests.push(request);
        }
        Ok(Self { requests, endorsements: VoteList::deserialize_reader(reader)? })
    }
}

fn read_proof(
    reader: &mut impl io::Read,
    vote_lists: &mut Vec<VoteList>,
) -> io::Result<FinalityProof> {
    let (leaf_count, index) = BorshDeserialize::deserialize_reader(reader)?;
    let path: Vec<Hash> = read_list(reader)?;
    let number = usize::from(u16::deserialize_reader(reader)?);
    if number == vote_lists.len() {
        let votes = VoteList::deserialize_reader(reader)?;
        if vote_lists.contains(&votes) {
            return Err(build_decode_error("expiry batch repeats a vote list"));
        }
        vote_lists.push(votes);
    }
    let votes = vote_lists.get(number).cloned().ok_or_else(|| {
        let list_count = vote_lists.len();
        build_decode_error(format!("a proof refers to vote list {number} of {list_count}"))
    })?;
    Ok(FinalityProof { leaf_count, index, path, votes, key_changes: Vec::new() })
}
