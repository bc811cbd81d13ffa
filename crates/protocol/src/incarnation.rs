//! Incarnations, which fence the votes that a validator forgot when it lost its disk.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Domain, Signed, Statement, ValidatorIndex,
    codec::{build_decode_error, read_varint, write_varint},
};

/// Counts a validator's recoveries. It starts at 0, which needs no announcement.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Incarnation(pub u32);

impl Statement for Incarnation {
    const DOMAIN: Domain = Domain::Announcement;
    type Context = ();
}

/// A validator's own statement that it has started a new incarnation.
pub type Announcement = Signed<Incarnation>;

/// The highest incarnation that a validator knows for each validator, itself included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct IncarnationVector {
    /// Ascending by validator, without incarnation 0.
    entries: Vec<(ValidatorIndex, Incarnation)>,
}

impl IncarnationVector {
    pub fn get_incarnation(&self, validator: ValidatorIndex) -> Incarnation {
        self.find_entry(validator).map_or(Incarnation(0), |position| self.entries[position].1)
    }

    /// Sets the incarnation of `validator` to at least `incarnation`.
    pub fn raise_incarnation(&mut self, validator: ValidatorIndex, incarnation: Incarnation) {
        if incarnation > self.get_incarnation(validator) {
            match self.find_entry(validator) {
                Ok(position) => self.entries[position].1 = incarnation,
                Err(position) => self.entries.insert(position, (validator, incarnation)),
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (ValidatorIndex, Incarnation)> + '_ {
        self.entries.iter().copied()
    }

    fn find_entry(&self, validator: ValidatorIndex) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&validator, |entry| entry.0)
    }
}

/// Collects the highest incarnation of each validator.
impl FromIterator<(ValidatorIndex, Incarnation)> for IncarnationVector {
    fn from_iter<I: IntoIterator<Item = (ValidatorIndex, Incarnation)>>(entries: I) -> Self {
        let mut view = Self::default();
        for (validator, incarnation) in entries {
            view.raise_incarnation(validator, incarnation);
        }
        view
    }
}

impl BorshSerialize for IncarnationVector {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_varint(&(self.entries.len() as u16), writer)?;
        self.entries.iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl BorshDeserialize for IncarnationVector {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // Ascending one-byte indexes bound the number of entries.
        let mut entries: Vec<(ValidatorIndex, Incarnation)> = Vec::new();
        for _ in 0..read_varint::<u16>(reader)? {
            let (validator, incarnation) = BorshDeserialize::deserialize_reader(reader)?;
            if incarnation == Incarnation(0) || entries.last().is_some_and(|e| e.0 >= validator) {
                return Err(build_decode_error(format!(
                    "view entry {validator} is zero or out of order"
                )));
            }
            entries.push((validator, incarnation));
        }
        Ok(Self { entries })
    }
}
