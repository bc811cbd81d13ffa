//! The ranges of accounts into which indexers divide the history.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, Network};

/// The accounts whose [hash](Self::hash_account) is from `first` to `last`. Its text form is `0000-3fff`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct Partition {
    pub first: u16,
    pub last: u16,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a partition is two ascending numbers of four hexadecimal digits, such as 0000-3fff")]
pub struct PartitionError;

impl Partition {
    pub const ALL: Self = Self { first: 0, last: u16::MAX };
    /// Precedes the partition at the end of an indexer's URL.
    pub const URL_MARKER: &str = "#partition=";

    /// Returns the first two bytes of the public key, which are uniformly distributed.
    pub fn hash_account(address: &Address) -> u16 {
        u16::from_be_bytes([address.0[0], address.0[1]])
    }

    pub fn contains_account(self, address: &Address) -> bool {
        (self.first..=self.last).contains(&Self::hash_account(address))
    }

    /// Returns the partition that the URL of an indexer names, or all accounts. A malformed one counts as
    /// all accounts too, so that every client reports that URL.
    pub fn from_url(url: &str) -> Self {
        let partition = url.split_once(Self::URL_MARKER).and_then(|(_, text)| text.parse().ok());
        partition.unwrap_or_default()
    }

    /// Returns the indexes of those `partitions` that contain `address`. If none does, it returns all, so
    /// that an indexer's refusal names the cause.
    pub fn select_indexes(partitions: &[Self], address: &Address) -> Vec<usize> {
        let is_covered = partitions.iter().any(|partition| partition.contains_account(address));
        let is_selected =
            |index: &usize| !is_covered || partitions[*index].contains_account(address);
        (0..partitions.len()).filter(is_selected).collect()
    }
}

impl Network {
    /// Returns the URLs of the indexers to ask about `address`, as [`Partition::select_indexes`] does.
    pub fn list_indexers(&self, address: &Address) -> Vec<String> {
        let urls = &self.get_file().indexers;
        let partitions = Vec::from_iter(urls.iter().map(|url| Partition::from_url(url)));
        let indexes = Partition::select_indexes(&partitions, address);
        indexes.into_iter().map(|index| urls[index].clone()).collect()
    }
}

impl Default for Partition {
    fn default() -> Self {
        Self::ALL
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:04x}-{:04x}", self.first, self.last)
    }
}

impl FromStr for Partition {
    type Err = PartitionError;

    fn from_str(text: &str) -> Result<Self, PartitionError> {
        let parse_hash = |text: &str| {
            hex::FromHex::from_hex(text.trim()).map(u16::from_be_bytes).or(Err(PartitionError))
        };
        let (first, last) = text.split_once('-').ok_or(PartitionError)?;
        let (first, last) = (parse_hash(first)?, parse_hash(last)?);
        (first <= last).then_some(Self { first, last }).ok_or(PartitionError)
    }
}

impl TryFrom<String> for Partition {
    type Error = PartitionError;

    fn try_from(text: String) -> Result<Self, PartitionError> {
        text.parse()
    }
}

impl From<Partition> for String {
    fn from(partition: Partition) -> Self {
        partition.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_is_an_ascending_range_in_either_letter_case() {
        assert_eq!("0000-3FFF".parse(), Ok(Partition { first: 0, last: 0x3fff }));
        assert_eq!(Partition::ALL.to_string(), "0000-ffff");
        for text in ["", "0-3fff", "4000-3fff", "0000", "0000-10000", "1/4", "+000-3fff"] {
            assert_eq!(text.parse::<Partition>(), Err(PartitionError), "{text}");
        }
    }

    #[test]
    fn account_selects_its_partitions_and_the_whole_indexers_or_else_all() {
        let urls = ["http://a#partition=0000-7f7f", "http://b#partition=8080-ffff", "http://c"];
        let partitions = urls.map(Partition::from_url);
        for (byte, count, expected) in
            [(0x7f, 3, &[0, 2][..]), (0x80, 3, &[1, 2]), (0xff, 2, &[1]), (0x80, 1, &[0])]
        {
            let actual = Partition::select_indexes(&partitions[..count], &Address([byte; 32]));
            assert_eq!(actual, expected, "{byte:#x}");
        }
    }
}
