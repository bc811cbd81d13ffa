//! The votes of a certificate, with each distinct refused set stored and encoded once.
//!
//! Honest validators usually refuse the same transfers of a batch. Without sharing, a certificate
//! would grow by q copies of a set that itself grows with the batch.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    io,
    ops::Deref,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchId, IndexSet, ValidatorIndex, Vote, VoteBody,
    codec::{
        self, build_decode_error, read_list_length, read_log_position, read_varint,
        write_log_position, write_varint,
    },
    limits::{MAX_BATCH_TRANSFERS, MAX_VALIDATORS},
};

/// In place of a set's run count, which is at most half of this, `FIRST_REFERENCE + n` refers to the
/// n-th distinct non-empty set of the list. A reference takes two bytes, and such a set at least three.
const FIRST_REFERENCE: u16 = MAX_BATCH_TRANSFERS as u16;

/// Votes on one batch. Equal refused sets share their memory, and a clone shares the whole list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VoteList(Arc<[Vote]>);

impl Hash for VoteList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.iter().for_each(|vote| state.write(&vote.signature[..8]));
    }
}

impl VoteList {
    /// Returns the expanded form, without references, which is all that protocol version 2 decodes.
    pub fn encode_expanded(&self) -> Vec<u8> {
        codec::encode(&self.0)
    }
}

impl Deref for VoteList {
    type Target = [Vote];

    fn deref(&self) -> &[Vote] {
        &self.0
    }
}

impl FromIterator<Vote> for VoteList {
    fn from_iter<I: IntoIterator<Item = Vote>>(votes: I) -> Self {
        let mut table = SetTable::default();
        let share_set = |mut vote: Vote| {
            if let Some(number) = table.find_or_insert(&vote.body.refused) {
                vote.body.refused = table.sets[usize::from(number)].clone();
            }
            vote
        };
        Self(votes.into_iter().map(share_set).collect())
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

/// The distinct non-empty sets of a list, numbered in the order of their first appearance.
#[derive(Default)]
struct SetTable {
    sets: Vec<IndexSet>,
    numbers: BTreeMap<IndexSet, u16>,
}

impl SetTable {
    /// Returns the number of `set` if it is already in the table.
    fn find_or_insert(&mut self, set: &IndexSet) -> Option<u16> {
        let number = self.numbers.get(set).copied();
        if number.is_none() && !set.is_empty() {
            self.numbers.insert(set.clone(), self.sets.len() as u16);
            self.sets.push(set.clone());
        }
        number
    }

    fn resolve_reference(&self, number: u16) -> io::Result<IndexSet> {
        self.sets.get(usize::from(number)).cloned().ok_or_else(|| {
            let set_count = self.sets.len();
            build_decode_error(format!("a vote refers to refused set {number} of {set_count}"))
        })
    }
}

impl BorshSerialize for VoteList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u32).serialize(writer)?;
        let mut table = SetTable::default();
        for Vote { signer, body, signature } in self.iter() {
            let VoteBody { refused, timestamp_ms, log_position, view } = body;
            signer.serialize(writer)?;
            match table.find_or_insert(refused) {
                Some(number) => write_varint(&(FIRST_REFERENCE + number), writer)?,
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
                    has_repetition |= table.find_or_insert(&set).is_some();
                    set
                }
                reference => {
                    has_reference = true;
                    table.resolve_reference(reference - FIRST_REFERENCE)?
                }
            };
            let (timestamp_ms, log_position) = (read_varint(reader)?, read_log_position(reader)?);
            let (view, signature) = BorshDeserialize::deserialize_reader(reader)?;
            let body = VoteBody { refused, timestamp_ms, log_position, view };
            votes.push(Vote { signer, body, signature });
        }
        match (has_reference, has_repetition) {
            (true, true) => Err(build_decode_error("a vote list with references repeats a set")),
            (false, true) => Ok(votes.into()),
            (_, false) => Ok(Self(votes.into())),
        }
    }
}
