//! Sets of validators as bitmaps.

use std::{
    array, iter,
    ops::{BitAnd, BitOr, Sub},
};

use quorumpay_protocol::{ValidatorIndex, limits::MAX_VALIDATORS};

/// A set of validator indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ValidatorSet([u64; MAX_VALIDATORS / 64]);

impl ValidatorSet {
    pub fn insert(&mut self, validator: ValidatorIndex) {
        self.0[usize::from(validator.0 / 64)] |= 1 << (validator.0 % 64);
    }

    /// Returns whether `validator` was in the set.
    pub fn remove(&mut self, validator: ValidatorIndex) -> bool {
        let was_present = self.contains(validator);
        self.0[usize::from(validator.0 / 64)] &= !(1 << (validator.0 % 64));
        was_present
    }

    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.0[usize::from(validator.0 / 64)] & (1 << (validator.0 % 64)) != 0
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        let mut remaining = *self;
        iter::from_fn(move || {
            let word_index = remaining.0.iter().position(|word| *word != 0)?;
            let bit = remaining.0[word_index].trailing_zeros() as usize;
            let validator = ValidatorIndex((word_index * 64 + bit) as u8);
            remaining.remove(validator);
            Some(validator)
        })
    }

    /// Iterates from the index `start`, and wraps around.
    pub fn iter_from(&self, start: usize) -> impl Iterator<Item = ValidatorIndex> + use<> {
        let is_before = move |validator: &ValidatorIndex| usize::from(*validator) < start;
        self.iter().skip_while(is_before).chain(self.iter().take_while(is_before))
    }
}

impl FromIterator<ValidatorIndex> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(validators: I) -> Self {
        let mut set = Self::default();
        validators.into_iter().for_each(|validator| set.insert(validator));
        set
    }
}

impl BitOr for ValidatorSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(array::from_fn(|index| self.0[index] | other.0[index]))
    }
}

impl BitAnd for ValidatorSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(array::from_fn(|index| self.0[index] & other.0[index]))
    }
}

impl Sub for ValidatorSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(array::from_fn(|index| self.0[index] & !other.0[index]))
    }
}
