//! Incarnations, which fence the votes that a validator forgot when it lost its disk.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Committee, Domain, KeyId, KeyVersion, Signed, Statement, ValidatorIndex,
    codec::{build_decode_error, read_varint, write_varint},
};

/// A key version in the high 32 bits, and a count of that key's recoveries in the low ones. So a new key
/// fences every vote of its predecessors. It starts at 0, which needs no announcement.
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
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Incarnation(pub u64);

impl Incarnation {
    pub fn new(key_version: KeyVersion, count: u32) -> Self {
        Self(u64::from(key_version.0) << 32 | u64::from(count))
    }

    pub fn get_key_version(self) -> KeyVersion {
        KeyVersion((self.0 >> 32) as u32)
    }

    pub fn get_count(self) -> u32 {
        self.0 as u32
    }

    /// Encodes a field in which 0 is a common value.
    pub(crate) fn write_field(&self, writer: &mut impl io::Write) -> io::Result<()> {
        self.write_with_escape(u32::MAX, writer)
    }

    pub(crate) fn read_field(reader: &mut impl io::Read) -> io::Result<Self> {
        Self::read_with_escape(u32::MAX, reader)
    }

    pub(crate) fn serialize_count<S: serde::Serializer>(
        &self,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_u32(self.get_count())
    }

    fn needs_escape(self, escape: u32) -> bool {
        self.get_key_version() != KeyVersion::GENESIS || self.get_count() == escape
    }

    /// Writes the count alone for a genesis key, and otherwise `escape`, the key version and the count.
    fn write_with_escape(self, escape: u32, writer: &mut impl io::Write) -> io::Result<()> {
        if self.needs_escape(escape) {
            escape.serialize(writer)?;
            write_varint(&self.get_key_version().0, writer)?;
        }
        self.get_count().serialize(writer)
    }

    fn read_with_escape(escape: u32, reader: &mut impl io::Read) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)?;
        if count != escape {
            return Ok(Self(count.into()));
        }
        let key_version = KeyVersion(read_varint(reader)?);
        Some(Self::new(key_version, u32::deserialize_reader(reader)?))
            .filter(|incarnation| incarnation.needs_escape(escape))
            .ok_or_else(|| build_decode_error("an incarnation has a needless escape"))
    }
}

/// The escape of views and announcements is 0, because a faulty validator may have announced any other count.
impl BorshSerialize for Incarnation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.write_with_escape(0, writer)
    }
}

impl BorshDeserialize for Incarnation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_with_escape(0, reader)
    }
}

impl Statement for Incarnation {
    const DOMAIN: Domain = Domain::Announcement;
    type Context = ();

    fn get_key_version(&self, _: ValidatorIndex) -> Option<KeyVersion> {
        Some(Self::get_key_version(*self))
    }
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

    /// Returns whether an entry names a key whose change `committee` lacks.
    pub fn has_unknown_key(&self, committee: &Committee) -> bool {
        self.iter().any(|(seat, incarnation)| {
            let key = KeyId { seat, version: incarnation.get_key_version() };
            committee.contains(seat) && committee.find_key_index(key).is_none()
        })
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
