//! The counters that order an account's transfers and a validator's log and archives.
//!
//! Each is its own type, so that one cannot be passed as another, and is encoded and printed as
//! its `u64`. Adding a count panics on overflow in every build, so a value from a peer must be
//! bounded first.

use std::{
    fmt,
    ops::{Add, AddAssign},
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! define_position {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub struct $name(pub u64);

        impl $name {
            pub const ZERO: Self = Self(0);
        }

        impl Add<u64> for $name {
            type Output = Self;

            #[inline]
            fn add(self, count: u64) -> Self {
                Self(self.0.checked_add(count).expect(concat!(stringify!($name), " fits in a u64")))
            }
        }

        impl AddAssign<u64> for $name {
            #[inline]
            fn add_assign(&mut self, count: u64) {
                *self = *self + count;
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }
    };
}

define_position! {
    /// The index of a transfer among those of its sender, from 0.
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    Sequence
}

impl Sequence {
    /// Returns the sequence of the sender's previous transfer, or `None` for the first.
    #[inline]
    pub fn get_previous(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }

    /// Returns `self - earlier`, or `None` if `earlier` is higher.
    #[inline]
    pub fn get_distance_from(self, earlier: Self) -> Option<u64> {
        self.0.checked_sub(earlier.0)
    }
}

define_position! {
    /// The number of lock entries in one validator's log. Each vote signs it.
    LogPosition
}

define_position! {
    /// A position in one record archive: the number of records before it.
    ArchivePosition
}

impl ArchivePosition {
    /// Returns the number of records in `self..end`, which is 0 if `end` is lower.
    pub fn count_records_until(self, end: Self) -> u64 {
        end.0.saturating_sub(self.0)
    }

    /// Returns the position `record_count` records earlier, or the start of the archive.
    pub fn saturating_sub(self, record_count: u64) -> Self {
        Self(self.0.saturating_sub(record_count))
    }
}

define_position! {
    /// A position in one validator's lock archive: the number of entries before it.
    LockPosition
}

define_position! {
    /// The transfer count of a certified checkpoint, or 0 for the genesis. A checkpoint includes each
    /// one of a lower rank, so a state that includes it includes those too.
    CheckpointRank
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "Sequence fits in a u64")]
    fn addition_does_not_wrap() {
        let _ = Sequence(u64::MAX) + 1;
    }

    #[test]
    fn subtraction_does_not_wrap() {
        assert_eq!(Sequence::ZERO.get_previous(), None);
        assert_eq!(Sequence(5).get_distance_from(Sequence(3)), Some(2));
        assert_eq!(Sequence(3).get_distance_from(Sequence(5)), None);
        assert_eq!(ArchivePosition(3).count_records_until(ArchivePosition(5)), 2);
        assert_eq!(ArchivePosition(5).count_records_until(ArchivePosition(3)), 0);
        assert_eq!(ArchivePosition(3).saturating_sub(5), ArchivePosition::ZERO);
    }
}
