//! Votes, and the rule that turns a set of votes into a set of certified transfers.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::PreparedSignature;

use crate::{
    BatchId, CertificateError, Committee, Domain, Incarnation, IncarnationVector, IndexSet, KeyId,
    KeyVersion, LogPosition, Signed, Statement, ValidatorIndex,
    codec::{read_log_position, read_varint, write_log_position, write_varint},
    count_leaves,
    set_table::SetTable,
};

/// A validator's decision on a batch: it accepts, and has locked, each transfer outside `refused`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VoteBody {
    pub refused: IndexSet,
    /// The voter's clock in milliseconds since the Unix epoch. No rule depends on it.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub timestamp_ms: u64,
    /// The number of lock entries in the voter's log: evidence against a later rollback.
    #[borsh(serialize_with = "write_log_position", deserialize_with = "read_log_position")]
    pub log_position: LogPosition,
    pub view: IncarnationVector,
}

impl Statement for VoteBody {
    const DOMAIN: Domain = Domain::Vote;
    type Context = BatchId;

    fn get_key_version(&self, signer: ValidatorIndex) -> Option<KeyVersion> {
        Some(self.view.get_incarnation(signer).get_key_version())
    }
}

/// A signed vote body for one batch id.
pub type Vote = Signed<VoteBody>;

impl Vote {
    /// Returns the incarnation in which the signer voted.
    pub fn get_incarnation(&self) -> Incarnation {
        self.body.view.get_incarnation(self.signer)
    }

    pub fn get_key_id(&self) -> KeyId {
        KeyId { seat: self.signer, version: self.get_incarnation().get_key_version() }
    }

    /// Returns the incarnation and log position, which order the votes of one validator.
    pub fn get_progress(&self) -> (Incarnation, LogPosition) {
        (self.get_incarnation(), self.body.log_position)
    }
}

/// Verifies the votes of a certificate, and returns the indexes of the transfers that they certify.
pub fn verify_votes(
    committee: &Committee,
    batch_id: &BatchId,
    leaf_count: u16,
    votes: &[Vote],
) -> Result<IndexSet, CertificateError> {
    let signatures = prepare_votes(committee, batch_id, leaf_count, votes)?;
    if !committee.get_prepared_keys().verify_batch(&signatures) {
        return Err(CertificateError::InvalidSignature);
    }
    Ok(get_certified_indexes(committee, leaf_count, votes))
}

/// Returns the indexes that more than f of `votes` accept, and so an honest validator has locked. Returns
/// `None` unless the signers are ascending and the signatures valid. The views need not be compatible.
pub fn verify_endorsements(
    committee: &Committee,
    batch_id: &BatchId,
    leaf_count: u16,
    votes: &[Vote],
) -> Option<IndexSet> {
    let signatures = votes.iter().map(|vote| vote.prepare_signature(committee, batch_id));
    let is_valid = votes.is_sorted_by(|a, b| a.signer < b.signer)
        && committee.get_prepared_keys().verify_batch(&signatures.collect::<Option<Vec<_>>>()?);
    is_valid.then(|| get_accepted_indexes(committee.get_max_faulty() + 1, leaf_count, votes))
}

/// Checks every rule for the votes of a certificate except their signatures, which it returns.
pub fn prepare_votes(
    committee: &Committee,
    batch_id: &BatchId,
    leaf_count: u16,
    votes: &[Vote],
) -> Result<Vec<PreparedSignature>, CertificateError> {
    let signatures = prepare_quorum(committee, batch_id, votes, |body| &body.view)?;
    let leaf_count = count_leaves(leaf_count);
    if votes.iter().any(|vote| vote.body.refused.get_end() > leaf_count.into()) {
        return Err(CertificateError::LeafOutOfRange { leaf_count: leaf_count.into() });
    }
    Ok(signatures)
}

/// Checks that `votes` are a quorum with compatible views, and returns their unverified signatures.
pub(crate) fn prepare_quorum<T: Statement>(
    committee: &Committee,
    context: &T::Context,
    votes: &[Signed<T>],
    get_view: impl Fn(&T) -> &IncarnationVector,
) -> Result<Vec<PreparedSignature>, CertificateError> {
    let quorum = committee.get_quorum();
    if votes.len() < quorum {
        return Err(CertificateError::TooFewVotes { vote_count: votes.len(), quorum });
    }
    if let Some([_, vote]) = votes.array_windows().find(|[a, b]| a.signer >= b.signer) {
        return Err(CertificateError::RepeatedSigner(vote.signer));
    }
    let highest: IncarnationVector =
        votes.iter().flat_map(|vote| get_view(&vote.body).iter()).collect();
    let mut signatures = Vec::with_capacity(votes.len());
    for vote in votes {
        if get_view(&vote.body).get_incarnation(vote.signer) < highest.get_incarnation(vote.signer)
        {
            return Err(CertificateError::SupersededVote(vote.signer));
        }
        let signature = vote.prepare_signature(committee, context);
        signatures.push(signature.ok_or_else(|| match vote.body.get_key_version(vote.signer) {
            Some(version) if committee.contains(vote.signer) => {
                CertificateError::UnknownKey(KeyId { seat: vote.signer, version })
            }
            _ => CertificateError::UnknownSigner(vote.signer),
        })?);
    }
    Ok(signatures)
}

/// Returns the indexes that a quorum of `votes` accepts. It checks neither signers nor signatures.
/// Its cost follows the runs of the distinct refused sets, and not `leaf_count`.
pub fn get_certified_indexes(committee: &Committee, leaf_count: u16, votes: &[Vote]) -> IndexSet {
    get_accepted_indexes(committee.get_quorum(), leaf_count, votes)
}

fn get_accepted_indexes(min_vote_count: usize, leaf_count: u16, votes: &[Vote]) -> IndexSet {
    let leaf_count = usize::from(count_leaves(leaf_count)).min(crate::limits::MAX_BATCH_TRANSFERS);
    let (mut table, mut vote_counts) = (SetTable::default(), Vec::<isize>::new());
    for vote in votes.iter().filter(|vote| !vote.body.refused.is_empty()) {
        let (number, _) = table.find_or_insert(&vote.body.refused);
        vote_counts.resize(table.sets.len(), 0);
        vote_counts[number] += 1;
    }
    // Each index at which the acceptance count changes, with the change.
    let unsorted = table.sets.iter().zip(vote_counts).flat_map(|(refused, count)| {
        refused.iter_runs().flat_map(move |run| [(run.start, -count), (run.end, count)])
    });
    let mut changes: Vec<(usize, isize)>;
    if table.sets.iter().map(IndexSet::count_runs).sum::<usize>() > leaf_count {
        changes = (0..=leaf_count).map(|index| (index, 0)).collect();
        unsorted.for_each(|(index, change)| changes[index.min(leaf_count)].1 += change);
    } else {
        changes = unsorted.chain([(leaf_count, 0)]).collect();
        // The stable sort merges the ascending sequences.
        changes.sort_by_key(|(index, _)| *index);
    }
    let mut accepted = IndexSet::default();
    let (mut start, mut acceptance_count) = (0, votes.len() as isize);
    for (end, change) in changes.into_iter().take_while(|(index, _)| *index <= leaf_count) {
        if start < end && acceptance_count >= min_vote_count as isize {
            accepted.push_run(start..end);
        }
        (start, acceptance_count) = (end, acceptance_count + change);
    }
    accepted
}
