//! The votes of a certificate, with each distinct refused set stored and encoded once.
//!
//! Honest validators usually refuse the same transfers of a batch. Without sharing, a certificate
//! would grow by q copies of a set that itself grows with the batch.

use std::{
    fmt, io,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::sha256;

use crate::{
    BatchId, Hash, IndexSet, ValidatorIndex, Vote, VoteBody,
    codec::{
        self, build_decode_error, read_list_length, read_log_position, read_varint,
        write_log_position, write_varint,
    },
    limits::{MAX_BATCH_TRANSFERS, MAX_VALIDATORS},
    set_table::SetTable,
};

/// In place of a set's run count, which is at most half of this, `FIRST_REFERENCE + n` refers to the
/// n-th distinct non-empty set of the list. A reference takes two bytes, and such a set at least three.
const FIRST_REFERENCE: u16 = MAX_BATCH_TRANSFERS as u16;

/// Votes on one batch. Equal refused sets share their memory, and a clone shares the whole list.
/// Decoding, encoding and comparing it take time in proportion to its encoded length.
#[derive(Clone, Default)]
pub struct VoteList(Arc<SharedVotes>);

#[derive(Default)]
struct SharedVotes {
    votes: Vec<Vote>,
    digest: OnceLock<Hash>,
}

impl VoteList {
    /// Equal sets of `votes` must be clones of the first.
    fn from_shared(votes: Vec<Vote>) -> Self {
        Self(Arc::new(SharedVotes { votes, digest: OnceLock::new() }))
    }

    /// Returns the SHA-256 hash of the encoding, which is computed once for all clones.
    pub fn get_digest(&self) -> &Hash {
        self.0.digest.get_or_init(|| sha256(&[&codec::encode(self)]))
    }

    /// Returns the expanded form, without references, which is all that protocol version 2 decodes.
    pub fn encode_expanded(&self) -> Vec<u8> {
        codec::encode(&self.0.votes)
    }
}

impl PartialEq for VoteList {
    fn eq(&self, other: &Self) -> bool {
        let get_first_signature = |votes: &[Vote]| votes.first().map(|vote| vote.signature);
        Arc::ptr_eq(&self.0, &other.0)
            || (get_first_signature(self) == get_first_signature(other)
                && self.get_digest() == other.get_digest())
    }
}

impl Eq for VoteList {}

impl fmt::Debug for VoteList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("VoteList").field(&self.0.votes).finish()
    }
}

impl Deref for VoteList {
    type Target = [Vote];

    fn deref(&self) -> &[Vote] {
        &self.0.votes
    }
}

impl FromIterator<Vote> for VoteList {
    fn from_iter<I: IntoIterator<Item = Vote>>(votes: I) -> Self {
        let mut table = SetTable::default();
        let share_set = |mut vote: Vote| {
            if let Some(number) = table.find_repetition(&vote.body.refused) {
                vote.body.refused = table.sets[number].clone();
            }
            vote
        };
        Self::from_shared(votes.into_iter().map(share_set).collect())
    }
}

impl From<Vec<Vote>> for VoteList {
    fn from(votes: Vec<Vote>) -> Self {
        votes.into_iter().collect()
    }
}

impl From<&[Vote]> for VoteList {
    fn from(votes: &[Vote]) -> Self {
        votes.iter().cloned().collect()
    }
}

/// Compatible votes of distinct validators, ascending by signer, for a batch that the receiver has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchCertificate {
    pub batch_id: BatchId,
    pub votes: VoteList,
}

fn resolve_reference(table: &SetTable, number: u16) -> io::Result<IndexSet> {
    table.sets.get(usize::from(number)).cloned().ok_or_else(|| {
        let set_count = table.sets.len();
        build_decode_error(format!("a vote refers to refused set {number} of {set_count}"))
    })
}

impl BorshSerialize for VoteList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u32).serialize(writer)?;
        let mut table = SetTable::default();
        for Vote { signer, body, signature } in self.iter() {
            let VoteBody { refused, timestamp_ms, log_position, view } = body;
            signer.serialize(writer)?;
            match table.find_repetition(refused) {
                Some(number) => write_varint(&(FIRST_REFERENCE + number as u16), writer)?,
                None => refused.serialize(writer)?,
            }
            write_varint(timestamp_ms, writer)?;
            write_log_position(log_position, writer)?;
            (view, signature).serialize(writer)?;
        }
        Ok(())
    }
}

/// Also reads the expanded form, which stored certificates and records may have. A reference
/// allocates nothing, so the decoded size is proportional to the encoded size.
impl BorshDeserialize for VoteList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let vote_count = read_list_length(reader, MAX_VALIDATORS)?;
        let (mut table, mut votes) = (SetTable::default(), Vec::with_capacity(vote_count));
        let (mut has_reference, mut has_repetition) = (false, false);
        for _ in 0..vote_count {
            let signer = ValidatorIndex::deserialize_reader(reader)?;
            let refused = match read_varint(reader)? {
                run_count @ ..FIRST_REFERENCE => {
                    let set = IndexSet::read_runs(run_count, reader)?;
                    let number = table.find_repetition(&set);
                    has_repetition |= number.is_some();
                    number.map_or(set, |number| table.sets[number].clone())
                }
                reference => {
                    has_reference = true;
                    resolve_reference(&table, reference - FIRST_REFERENCE)?
                }
            };
            let (timestamp_ms, log_position) = (read_varint(reader)?, read_log_position(reader)?);
            let (view, signature) = BorshDeserialize::deserialize_reader(reader)?;
            let body = VoteBody { refused, timestamp_ms, log_position, view };
            votes.push(Vote { signer, body, signature });
        }
        if has_reference && has_repetition {
            return Err(build_decode_error("a vote list with references repeats a set"));
        }
        Ok(Self::from_shared(votes))
    }
}
