//! What the log knows of each account, in memory: its newest sequences and its gap.
//!
//! So neither duplicate detection nor the retention reads or writes the disk for each transfer.

use std::{collections::HashMap, hash::BuildHasher, io};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::fast::RandomState;
use parking_lot::RwLock;
use quorumpay_protocol::{
    Address, ChainHash, Sequence, Slot,
    codec::{read_varint, write_varint},
};

use super::AccountGap;

/// Keeps the growth of one shard, and its encoding for a snapshot, to milliseconds.
pub const SHARD_COUNT: usize = 1024;

#[derive(Default)]
struct Account {
    /// The sequence after the highest that the log has had, and at least the gap's `expired_end`.
    sequence_end: u64,
    /// Bit `i` is set if the log has never had the sequence `sequence_end - 1 - i`.
    holes: u64,
    gap: Option<Box<AccountGap>>,
}

pub struct AccountTable {
    /// Only selects the shard, so chosen addresses can at worst share one lock.
    hasher: RandomState,
    shards: Vec<RwLock<HashMap<Address, Account>>>,
}

impl Default for AccountTable {
    fn default() -> Self {
        Self {
            hasher: RandomState::default(),
            shards: (0..SHARD_COUNT).map(|_| RwLock::default()).collect(),
        }
    }
}

impl AccountTable {
    fn get_shard(&self, address: &Address) -> &RwLock<HashMap<Address, Account>> {
        &self.shards[self.hasher.hash_one(address) as usize % SHARD_COUNT]
    }

    /// Returns whether the log has or has had `slot`, or `None` if only the indexes can tell. `is_gap_exact`
    /// is false for a sender in another partition.
    pub fn has_slot(&self, slot: &Slot, is_gap_exact: bool) -> Option<bool> {
        let shard = self.get_shard(&slot.sender).read();
        let Some(account) = shard.get(&slot.sender) else { return Some(false) };
        let is_indexed = match account.sequence_end.checked_sub(slot.sequence.0) {
            None | Some(0) => return Some(false),
            Some(distance @ 1..=64) => Some((account.holes >> (distance - 1)) & 1 == 0),
            Some(_) => None,
        };
        // A migrated store has expired sequences that this table has never seen.
        account
            .gap
            .as_ref()
            .is_some_and(|gap| is_gap_exact && gap.has_expired(slot.sequence))
            .then_some(true)
            .or(is_indexed)
    }

    /// Records that the log has `slot`. Repeating the call changes nothing.
    pub fn insert_slot(&self, slot: &Slot) {
        let mut shard = self.get_shard(&slot.sender).write();
        let (account, end) =
            (shard.entry(slot.sender).or_default(), slot.sequence.0.saturating_add(1));
        account.extend_window(end);
        account.holes &= !1_u64.unbounded_shl((account.sequence_end - end).min(64) as u32);
    }

    /// Records a durable or dropped transfer of a sender outside the filter, if the log has had one of its
    /// transfers. So its gap lists only sequences that may still arrive, and not every dropped one.
    pub fn record_arrival(&self, slot: &Slot) {
        if let Some(account) = self.get_shard(&slot.sender).write().get_mut(&slot.sender) {
            account.gap.get_or_insert_default().record_arrival(slot.sequence);
        }
    }

    pub fn get_gap(&self, address: &Address) -> AccountGap {
        let shard = self.get_shard(address).read();
        shard.get(address).and_then(|account| account.gap.as_deref().cloned()).unwrap_or_default()
    }

    pub fn update_gap(&self, address: &Address, update: impl FnOnce(&mut AccountGap)) {
        let mut shard = self.get_shard(address).write();
        let account = shard.entry(*address).or_default();
        let gap = account.gap.get_or_insert_default();
        update(gap);
        let end = gap.expired_end.0;
        account.extend_window(end);
    }

    /// Iterates over the gaps in no order, and locks one shard at a time.
    pub fn iter_gaps(&self) -> impl Iterator<Item = (Address, AccountGap)> {
        self.shards.iter().flat_map(|shard| {
            let clone_gap =
                |(address, account): (&Address, &Account)| Some((*address, *account.gap.clone()?));
            Vec::from_iter(shard.read().iter().filter_map(clone_gap))
        })
    }

    pub fn encode_shard(&self, index: usize, bytes: &mut Vec<u8>) {
        for (address, account) in self.shards[index].read().iter() {
            bytes.extend(address.0);
            account.encode(bytes).expect("a vector accepts every write");
        }
    }

    /// Adds the accounts that [`Self::encode_shard`] has written, possibly in another process.
    pub fn decode_shard(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (address, account) =
                (Address::deserialize(&mut bytes)?, Account::decode(&mut bytes)?);
            self.get_shard(&address).write().insert(address, account);
        }
        Ok(())
    }
}

impl Account {
    /// Raises `sequence_end` to `end`. The sequences in between are holes.
    fn extend_window(&mut self, end: u64) {
        let shift = end.saturating_sub(self.sequence_end).min(64) as u32;
        self.holes = !(!self.holes).unbounded_shl(shift);
        self.sequence_end = end.max(self.sequence_end);
    }

    fn encode(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        let credit_end = self.gap.as_ref().map(|gap| gap.expired_credit_end);
        // 0 stands for no gap.
        for number in [self.sequence_end, self.holes, credit_end.map_or(0, |end| end + 1)] {
            write_varint(&number, bytes)?;
        }
        let Some(gap) = &self.gap else { return Ok(()) };
        let ranges = gap.unexpired_sequences.iter().flat_map(|range| [range.start, range.end]);
        let numbers = [
            gap.expired_end.0,
            gap.expired_credit_count,
            gap.missing_end.0,
            gap.missing_transfer_count,
            gap.missing_credit_count,
            gap.unexpired_sequences.len() as u64,
        ];
        numbers.into_iter().chain(ranges).try_for_each(|number| write_varint(&number, bytes))?;
        (gap.expired_chain != ChainHash::default()).then_some(gap.expired_chain).serialize(bytes)
    }

    fn decode(bytes: &mut &[u8]) -> io::Result<Self> {
        let mut read_number = || read_varint::<u64>(bytes);
        let (sequence_end, holes) = (read_number()?, read_number()?);
        let Some(expired_credit_end) = read_number()?.checked_sub(1) else {
            return Ok(Self { sequence_end, holes, gap: None });
        };
        let gap = AccountGap {
            expired_credit_end,
            expired_end: Sequence(read_number()?),
            expired_credit_count: read_number()?,
            missing_end: Sequence(read_number()?),
            missing_transfer_count: read_number()?,
            missing_credit_count: read_number()?,
            unexpired_sequences: (0..read_number()?)
                .map(|_| Ok(read_number()?..read_number()?))
                .collect::<io::Result<_>>()?,
            expired_chain: Option::deserialize(bytes)?.unwrap_or_default(),
        };
        Ok(Self { sequence_end, holes, gap: Some(gap.into()) })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn newest_64_sequences_are_exact_in_any_order_of_arrival() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (table, mut inserted) = (AccountTable::default(), BTreeSet::new());
        let build_slot = |sequence| Slot { sender: Address([1; 32]), sequence: Sequence(sequence) };
        for base in 0..300 {
            let sequence = 3 * base + random.random_range(0..100);
            table.insert_slot(&build_slot(sequence));
            inserted.insert(sequence);
            let end = inserted.last().unwrap() + 1;
            for sequence in 0..end + 2 {
                let expected = (sequence + 64 >= end).then(|| inserted.contains(&sequence));
                assert_eq!(
                    table.has_slot(&build_slot(sequence), true),
                    expected,
                    "{sequence} of {end}"
                );
            }
        }
    }
}
