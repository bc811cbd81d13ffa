//! Sets of indexes into a batch, stored as runs because they are nearly always empty or full.

use std::{
    hash::{Hash, Hasher},
    io,
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    codec::{build_decode_error, read_varint, write_varint},
    limits::MAX_BATCH_TRANSFERS,
    work::record_steps,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Run {
    start: u16,
    end: u16,
}

impl Run {
    fn to_bits(self) -> u32 {
        u32::from(self.start) << 16 | u32::from(self.end)
    }
}

/// A set of indexes below [`MAX_BATCH_TRANSFERS`]. A clone shares its memory, and compares equal in
/// constant time.
///
/// The runs are ascending and not empty, with a gap between any two.
#[derive(Clone, Debug, Default)]
pub struct IndexSet {
    /// The last run, or `0..0` in the empty set. One run needs no allocation.
    last: Run,
    /// The other runs, if there are any.
    earlier: Option<Arc<Vec<Run>>>,
}

impl IndexSet {
    /// Adds an index that is greater than all in the set.
    #[inline]
    pub fn push(&mut self, index: usize) {
        self.push_run(index..index + 1);
    }

    /// Adds a non-empty range of indexes that are greater than all in the set.
    #[inline]
    pub fn push_run(&mut self, Range { start, end }: Range<usize>) {
        assert!(
            self.get_end() <= start && start < end && end <= MAX_BATCH_TRANSFERS,
            "index run {start}..{end} is out of order"
        );
        if start > self.get_end() {
            if !self.is_empty() {
                Arc::make_mut(self.earlier.get_or_insert_default()).push(self.last);
            }
            self.last.start = start as u16;
        }
        self.last.end = end as u16;
    }

    pub fn len(&self) -> usize {
        self.iter_runs().map(|run| run.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.last.end == 0
    }

    /// Returns the greatest index plus one, or 0 for the empty set.
    #[inline]
    pub fn get_end(&self) -> usize {
        self.last.end.into()
    }

    pub fn contains(&self, index: usize) -> bool {
        let earlier = self.get_earlier_runs();
        let position = earlier.partition_point(|run| usize::from(run.end) <= index);
        let Run { start, end } = *earlier.get(position).unwrap_or(&self.last);
        (start.into()..end.into()).contains(&index)
    }

    /// Returns the indexes below `end` that are not in the set, in time linear in its runs.
    pub fn build_complement(&self, end: usize) -> Self {
        assert!((self.get_end()..=MAX_BATCH_TRANSFERS).contains(&end), "end {end} is out of range");
        let starts = [0].into_iter().chain(self.iter_runs().map(|run| run.end));
        let ends = self.iter_runs().map(|run| run.start).chain([end]);
        let mut complement = Self::default();
        for (start, end) in starts.zip(ends).filter(|(start, end)| start < end) {
            complement.push_run(start..end);
        }
        complement
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> + Clone + '_ {
        self.iter_runs().flatten()
    }

    /// Iterates over the maximal ranges of consecutive indexes, in ascending order.
    pub fn iter_runs(&self) -> impl Iterator<Item = Range<usize>> + Clone + '_ {
        record_steps(self.get_earlier_runs().len());
        let last = (!self.is_empty()).then_some(&self.last);
        self.get_earlier_runs().iter().chain(last).map(|run| run.start.into()..run.end.into())
    }

    pub(crate) fn count_runs(&self) -> usize {
        self.get_earlier_runs().len() + usize::from(!self.is_empty())
    }

    /// Returns a key in constant time that the set shares with its clones, and with no unequal set that exists.
    pub(crate) fn get_identity(&self) -> (u32, usize) {
        (self.last.to_bits(), self.earlier.as_ref().map_or(0, |runs| Arc::as_ptr(runs).addr()))
    }

    fn get_earlier_runs(&self) -> &[Run] {
        self.earlier.as_deref().map_or(&[], Vec::as_slice)
    }

    /// Reads the encoding of a set after its `run_count`.
    pub(crate) fn read_runs(run_count: u16, reader: &mut impl io::Read) -> io::Result<Self> {
        let (mut last, mut earlier) = (Run::default(), Vec::new());
        for _ in 0..run_count {
            let gap = usize::from(read_varint::<u16>(reader)?);
            let length = usize::from(read_varint::<u16>(reader)?);
            let start = usize::from(last.end) + gap;
            let end = start + length;
            if length == 0 || (gap == 0 && last.end > 0) || end > MAX_BATCH_TRANSFERS {
                return Err(build_decode_error(format!(
                    "index run {start}..{end} is empty, adjacent or too high"
                )));
            }
            if last.end > 0 {
                earlier.push(last);
            }
            last = Run { start: start as u16, end: end as u16 };
        }
        Ok(Self { last, earlier: (!earlier.is_empty()).then(|| earlier.into()) })
    }
}

impl PartialEq for IndexSet {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
            || (self.last == other.last && self.iter_runs().eq(other.iter_runs()))
    }
}

impl Eq for IndexSet {}

impl Hash for IndexSet {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let earlier = self.get_earlier_runs();
        record_steps(earlier.len());
        state.write_u64((earlier.len() as u64) << 32 | u64::from(self.last.to_bits()));
        for pair in earlier.chunks(2) {
            state.write_u64(pair.iter().fold(0, |bits, run| bits << 32 | u64::from(run.to_bits())));
        }
    }
}

/// Collects ascending indexes.
impl FromIterator<usize> for IndexSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut set = Self::default();
        indexes.into_iter().for_each(|index| set.push(index));
        set
    }
}

impl BorshSerialize for IndexSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_varint(&(self.count_runs() as u16), writer)?;
        let mut end = 0;
        for run in self.iter_runs() {
            write_varint(&((run.start - end) as u16), writer)?;
            write_varint(&(run.len() as u16), writer)?;
            end = run.end;
        }
        Ok(())
    }
}

impl BorshDeserialize for IndexSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_runs(read_varint(reader)?, reader)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ValidatorIndex, Vote, VoteBody, VoteList, codec};

    #[test]
    fn equal_sets_of_a_vote_list_share_one_allocation() {
        let build_vote = |signer| {
            let body = VoteBody { refused: IndexSet::from_iter([1, 3]), ..VoteBody::default() };
            Vote { signer: ValidatorIndex(signer), body, signature: [0; 64] }
        };
        let collected: VoteList = (0..3).map(build_vote).collect();
        let encodings = [codec::encode(&collected), collected.encode_expanded()];
        let [shared, expanded] = encodings.map(|bytes| codec::decode(&bytes).unwrap());
        for votes in [collected, shared, expanded] {
            assert_eq!(votes[0].body.refused.earlier.as_ref().map(Arc::strong_count), Some(3));
        }
    }
}
