//! What the log lacks of each account's history.

use std::collections::{BTreeMap, btree_map::Entry};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{Address, ChainHash, Direction, Sequence, Transfer, codec};

use super::{MAX_PENDING_CHANGES, RecordLog, Result, commits::Change};
use crate::{
    number_set::{NumberSet, read_ranges, write_ranges},
    store::Position,
};

const COMPARISON_KEY: &str = "comparison";
const FILL_END_KEY: &str = "fill_end";
/// Bounds the memory for a sender in another partition, whose arrivals since the snapshot a restart forgets.
const MAX_FOREIGN_RANGES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountGap {
    /// The sequence after the highest expired transfer. An expired one is never indexed again.
    pub expired_end: Sequence,
    pub expired_credit_count: u64,
    /// The log's chain hash after the last expired credit, which validates a cursor that has seen it.
    pub expired_chain: ChainHash,
    /// The missing transfers are below this sequence.
    pub missing_end: Sequence,
    /// What a checkpoint includes, and the log has never had.
    pub missing_transfer_count: u64,
    pub missing_credit_count: u64,
    /// The sequences below `expired_end` that have not expired: they arrived later, or not yet. For a
    /// sender outside the filter, it has all sequences up to `u64::MAX` that have not arrived.
    #[borsh(serialize_with = "write_ranges", deserialize_with = "read_ranges")]
    pub unexpired_sequences: NumberSet,
    /// The position after the last expired credit, or 0 if that has expired before release 0.6.0. Only an
    /// expiry changes it, which a restart repeats, so only a snapshot has it.
    #[borsh(skip)]
    pub expired_credit_end: u64,
}

impl AccountGap {
    pub(in crate::store) fn may_have_expired_credit_from(&self, first: Position) -> bool {
        self.expired_credit_count > 0 && !(1..=first.0).contains(&self.expired_credit_end)
    }

    /// Returns the sequence from which the log lacks no transfer.
    pub fn get_end(&self) -> Sequence {
        self.expired_end.max(self.missing_end)
    }

    pub fn has_expired(&self, sequence: Sequence) -> bool {
        sequence < self.expired_end && !self.unexpired_sequences.contains(&sequence.0)
    }

    pub fn count_expired_transfers(&self) -> u64 {
        self.count_expired_before(self.expired_end)
    }

    pub fn count_expired_before(&self, end: Sequence) -> u64 {
        let sequences = 0..self.expired_end.min(end).0;
        self.unexpired_sequences.gaps(&sequences).map(|range| range.end - range.start).sum()
    }

    pub fn count_missing_entries(&self) -> u64 {
        self.missing_transfer_count + self.missing_credit_count
    }

    pub fn has_missing_payments(&self) -> bool {
        self.count_missing_entries() > 0
    }

    pub(super) fn expire_transfer(&mut self, sequence: Sequence) {
        if sequence < self.expired_end || self.is_tracking_arrivals() {
            self.unexpired_sequences.remove(sequence.0..sequence.0 + 1);
        } else if sequence > self.expired_end {
            self.unexpired_sequences.insert(self.expired_end.0..sequence.0);
        }
        self.expired_end = self.expired_end.max(sequence + 1);
    }

    fn is_tracking_arrivals(&self) -> bool {
        self.unexpired_sequences.contains(&(u64::MAX - 1))
    }

    /// Records that the log has the transfer of a sender outside the filter, or that the filter has dropped it.
    pub(super) fn record_arrival(&mut self, sequence: Sequence) {
        if !self.is_tracking_arrivals() {
            self.unexpired_sequences.insert(self.expired_end.0..u64::MAX);
        }
        self.unexpired_sequences.remove(sequence.0..sequence.0 + 1);
    }

    /// Forgets the oldest ranges beyond [`MAX_FOREIGN_RANGES`].
    pub(super) fn limit_ranges(&mut self) {
        while self.unexpired_sequences.len() > MAX_FOREIGN_RANGES
            && let Some(oldest) = self.unexpired_sequences.first().cloned()
        {
            self.unexpired_sequences.remove(oldest);
        }
    }
}

/// The result of the last comparison with a checkpoint, which each commit keeps up to date.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Comparison {
    /// The accounts that have missing payments.
    pub incomplete_account_count: u64,
    /// The sum of their missing transfers and credits.
    pub missing_count: u64,
    /// The Unix time of the checkpoint.
    pub time_s: u64,
    /// Whether the log may have gained payments that still count as missing.
    pub is_outdated: bool,
}

/// What one commit changes in the missing counts.
#[derive(Default)]
pub struct GapFill<'a> {
    /// New transfers that count as missing.
    pub transfers: Vec<&'a Transfer>,
    /// Whether only another comparison can tell that of a new transfer.
    pub needs_comparison: bool,
}

impl RecordLog {
    pub fn get_gap(&self, account: &Address) -> AccountGap {
        self.accounts.get_gap(account)
    }

    /// Like [`Self::save_metadata`], it need not sync.
    pub fn write_gap(&self, account: &Address, gap: &AccountGap) -> Result<()> {
        // A snapshot that has the new gap then finds the change too.
        let mut metadata = self.metadata.lock();
        self.accounts.update_gap(account, |own| own.clone_from(gap));
        metadata.pending.push(Change::Gap(*account, codec::encode(gap)));
        let is_full = metadata.pending.len() >= MAX_PENDING_CHANGES;
        drop(metadata);
        if is_full { self.sync_changes() } else { Ok(()) }
    }

    pub fn load_comparison(&self) -> Result<Comparison> {
        self.load_metadata(COMPARISON_KEY)
    }

    pub fn save_comparison(&self, comparison: Comparison) -> Result<()> {
        self.save_metadata(COMPARISON_KEY, &comparison)
    }

    /// Returns the record count after the last commit that has reduced a gap. It changes before the gaps.
    pub fn load_fill_end(&self) -> Result<u64> {
        self.load_metadata(FILL_END_KEY)
    }

    /// Returns the reduced gaps of the commit that ends at `record_count`. The caller holds `gap_lock` until
    /// it has committed them.
    pub(super) fn fill_gaps(&self, fill: &GapFill, record_count: u64) -> Result<Vec<Change>> {
        let (mut gaps, mut comparison) = (BTreeMap::new(), self.load_comparison()?);
        let mut reduce_gap = |account: Address, get_count: fn(&mut AccountGap) -> &mut u64| {
            let gap = match gaps.entry(account) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => match self.get_gap(&account) {
                    gap if gap.has_missing_payments() => entry.insert(gap),
                    _ => return,
                },
            };
            if *get_count(gap) > 0 {
                *get_count(gap) -= 1;
                comparison.missing_count = comparison.missing_count.saturating_sub(1);
            }
        };
        for change in fill.transfers.iter().flat_map(|transfer| transfer.iter_balance_changes()) {
            reduce_gap(
                *change.address,
                match change.direction {
                    Direction::Debit => |gap| &mut gap.missing_transfer_count,
                    Direction::Credit => |gap| &mut gap.missing_credit_count,
                },
            );
        }
        let mut changes =
            vec![Change::Metadata(FILL_END_KEY.into(), Some(codec::encode(&record_count)))];
        for (account, mut gap) in gaps {
            if gap.missing_transfer_count == 0 {
                gap.missing_end = Sequence::ZERO;
            }
            let count = &mut comparison.incomplete_account_count;
            *count = count.saturating_sub(u64::from(!gap.has_missing_payments()));
            changes.push(Change::Gap(account, codec::encode(&gap)));
        }
        comparison.is_outdated |= fill.needs_comparison;
        changes.push(Change::Metadata(COMPARISON_KEY.into(), Some(codec::encode(&comparison))));
        Ok(changes)
    }
}
