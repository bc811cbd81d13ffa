//! Sets of indexes into a batch, stored as runs because they are nearly always empty or full.

use std::{io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::{
    codec::{build_decode_error, read_varint, write_varint},
    limits::MAX_BATCH_TRANSFERS,
};

/// A set of indexes below [`MAX_BATCH_TRANSFERS`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct IndexSet {
    /// Ascending and not empty, with a gap between any two.
    runs: SmallVec<[Range<u16>; 4]>,
}

impl IndexSet {
    /// Adds an index that is greater than all in the set.
    #[inline]
    pub fn push(&mut self, index: usize) {
        assert!(
            (self.get_end()..MAX_BATCH_TRANSFERS).contains(&index),
            "index {index} is out of order"
        );
        let index = index as u16;
        match self.runs.last_mut() {
            Some(run) if run.end == index => run.end += 1,
            _ => self.runs.push(index..index + 1),
        }
    }

    pub fn len(&self) -> usize {
        self.runs.iter().map(|run| run.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Returns the greatest index plus one, or 0 for the empty set.
    #[inline]
    pub fn get_end(&self) -> usize {
        self.runs.last().map_or(0, |run| run.end.into())
    }

    pub fn contains(&self, index: usize) -> bool {
        let position = self.runs.partition_point(|run| usize::from(run.end) <= index);
        self.runs.get(position).is_some_and(|run| usize::from(run.start) <= index)
    }

    /// Returns the indexes below `end` that are not in the set, in time linear in its runs.
    pub fn build_complement(&self, end: usize) -> Self {
        assert!((self.get_end()..=MAX_BATCH_TRANSFERS).contains(&end), "end {end} is out of range");
        let starts = [0].into_iter().chain(self.runs.iter().map(|run| run.end));
        let ends = self.runs.iter().map(|run| run.start).chain([end as u16]);
        let gaps = starts.zip(ends).map(|(start, end)| start..end);
        Self { runs: gaps.filter(|gap| !gap.is_empty()).collect() }
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> + Clone + '_ {
        self.runs.iter().cloned().flatten().map(usize::from)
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
        write_varint(&(self.runs.len() as u16), writer)?;
        let mut end = 0;
        for run in &self.runs {
            write_varint(&(run.start - end), writer)?;
            write_varint(&(run.end - run.start), writer)?;
            end = run.end;
        }
        Ok(())
    }
}

impl BorshDeserialize for IndexSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut set = Self::default();
        for _ in 0..read_varint::<u16>(reader)? {
            let gap = usize::from(read_varint::<u16>(reader)?);
            let length = usize::from(read_varint::<u16>(reader)?);
            let start = set.get_end() + gap;
            let end = start + length;
            if length == 0 || (gap == 0 && !set.is_empty()) || end > MAX_BATCH_TRANSFERS {
                return Err(build_decode_error(format!(
                    "index run {start}..{end} is empty, adjacent or too high"
                )));
            }
            set.runs.push(start as u16..end as u16);
        }
        Ok(set)
    }
}
