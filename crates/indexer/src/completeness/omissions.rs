//! Which sources have omitted records, because they have pruned them or installed a checkpoint.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use quorumpay_protocol::{CheckpointRank, ValidatorIndex};

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Omissions {
    /// For each such source, the checkpoint that it claims to cover those records.
    pub ranks: BTreeMap<ValidatorIndex, CheckpointRank>,
    /// The accounts' gaps state what the store lacks of this checkpoint.
    pub compared_rank: CheckpointRank,
    /// Nonzero only up to format version 3. The store keeps this count itself.
    pub incomplete_account_count: u64,
}

impl Omissions {
    pub fn has_omitted(&self, source: ValidatorIndex) -> bool {
        self.ranks.get(&source) > Some(&self.compared_rank)
    }

    /// Returns the highest rank that `source_count` sources claim, unless the gaps account for it.
    /// With fewer claims, every quorum of sources has an honest one that has omitted nothing.
    pub fn find_uncompared_rank(&self, source_count: usize) -> Option<CheckpointRank> {
        let rank = self.ranks.values().copied().sorted().nth_back(source_count - 1);
        rank.filter(|rank| *rank > self.compared_rank)
    }

    /// Returns the lowest claim for which the gaps do not account, if there are `source_count` such.
    pub fn find_lowest_claim(&self, source_count: usize) -> Option<CheckpointRank> {
        self.find_uncompared_rank(source_count)?;
        self.ranks.values().copied().filter(|rank| *rank > self.compared_rank).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_of_one_faulty_source_neither_starts_a_comparison_nor_raises_its_rank() {
        let mut omissions = Omissions::default();
        omissions.ranks.insert(ValidatorIndex(0), CheckpointRank(u64::MAX));
        assert_eq!(omissions.find_uncompared_rank(2), None);
        omissions.ranks.insert(ValidatorIndex(1), CheckpointRank(7));
        assert_eq!(omissions.find_uncompared_rank(2), Some(CheckpointRank(7)));
        omissions.compared_rank = CheckpointRank(7);
        assert_eq!(omissions.find_uncompared_rank(2), None);
    }
}
