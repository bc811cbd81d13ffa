//! A merge sort of the accounts by address, in short steps and with 2 bytes per account. Its cost does
//! not depend on the distribution of the addresses, which senders choose.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
};

use quorumpay_protocol::{
    AccountState, Address,
    checkpoint::{CHUNK_ROWS, Row},
    compact::AccountIndex,
};

use super::packed::PackedStates;
use crate::table::{AddressReader, PREFETCH_GROUP_LENGTH, prefetch};

/// The accounts of one run. Sorting them takes about 2 ms, and 40 million accounts are 611 runs.
const RUN_LENGTH: u32 = 1 << u16::BITS;

/// Orders like the address, and compares as an integer unless the first 8 bytes are equal.
type SortKey = (u64, Address);

fn get_leading_bytes(address: &Address) -> u64 {
    u64::from_be_bytes(*address.0.first_chunk().expect("an address has 32 bytes"))
}

/// Both lists descend by address, and `rows` continues `offsets`.
struct Run {
    first_index: u32,
    /// Account indexes, less `first_index`.
    offsets: Vec<u16>,
    rows: Vec<Row>,
}

impl Run {
    /// Returns the key of the lowest row. It reads rows in groups, so that their cache misses overlap.
    fn peek_key(&mut self, states: &PackedStates, addresses: &AddressReader) -> Option<SortKey> {
        if self.rows.is_empty() {
            let start = self.offsets.len().saturating_sub(PREFETCH_GROUP_LENGTH);
            let to_account = |offset| AccountIndex(self.first_index + u32::from(offset));
            prefetch(
                self.offsets[start..]
                    .iter()
                    .map(|offset| addresses.get_address(to_account(*offset))),
            );
            self.rows.extend(self.offsets.drain(start..).map(to_account).map(|account| Row {
                address: *addresses.get_address(account),
                state: states.get_state(account).to_unsigned().expect("every state is in range"),
            }));
        }
        self.rows.last().map(|row| (get_leading_bytes(&row.address), row.address))
    }
}

/// Yields the rows of a checkpoint.
pub struct RowSorter {
    states: PackedStates,
    addresses: AddressReader,
    /// The accounts below this index are in a run.
    sorted_count: u32,
    runs: Vec<Run>,
    /// The lowest key of each run that is not exhausted, with the run's index.
    heads: BinaryHeap<Reverse<(SortKey, usize)>>,
}

impl RowSorter {
    pub(super) fn new(states: PackedStates, addresses: AddressReader) -> Self {
        Self { states, addresses, sorted_count: 0, runs: Vec::new(), heads: BinaryHeap::new() }
    }

    /// Sorts the next run, and returns false if there was none.
    pub fn sort_run(&mut self) -> bool {
        let Self { states, addresses, sorted_count, runs, heads } = self;
        let start = *sorted_count;
        if start == addresses.len() {
            return false;
        }
        *sorted_count = addresses.len().min(start.saturating_add(RUN_LENGTH));
        let mut keys = Vec::with_capacity((*sorted_count - start) as usize);
        for account in (start..*sorted_count).map(AccountIndex) {
            if states.get_state(account) != AccountState::default().into() {
                keys.push((Reverse(get_leading_bytes(addresses.get_address(account))), account));
            }
        }
        keys.sort_unstable_by_key(|(leading_bytes, _)| *leading_bytes);
        for equal_keys in keys.chunk_by_mut(|left, right| left.0 == right.0) {
            equal_keys
                .sort_unstable_by_key(|(_, account)| Reverse(addresses.get_address(*account)));
        }
        let offsets = keys.iter().map(|(_, account)| (account.0 - start) as u16).collect();
        let mut run = Run { first_index: start, offsets, rows: Vec::new() };
        heads.extend(run.peek_key(states, addresses).map(|key| Reverse((key, runs.len()))));
        runs.push(run);
        true
    }

    /// Returns the rows of the next chunk, or none after the last. Every run is sorted.
    pub fn take_chunk(&mut self) -> Vec<Row> {
        assert_eq!(self.sorted_count, self.addresses.len(), "a run is not sorted");
        let mut rows = Vec::new();
        while rows.len() < CHUNK_ROWS
            && let Some(mut head) = self.heads.peek_mut()
        {
            let Reverse((key, run_index)) = &mut *head;
            let run = &mut self.runs[*run_index];
            rows.extend(run.rows.pop());
            match run.peek_key(&self.states, &self.addresses) {
                Some(next_key) => *key = next_key,
                None => drop(PeekMut::pop(head)),
            }
        }
        rows
    }
}
