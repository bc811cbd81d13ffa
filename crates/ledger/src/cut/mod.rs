//! Computes the accounts at a cut that this validator was never at, while its ledger keeps changing.
//!
//! A cut is a next sequence for each account. It includes the **base**, an earlier state of this ledger.
//! Only the first step needs the ledger, and each is a series of short calls:
//!
//! 1. Copy the table page by page, each at another archive position.
//! 2. Undo in each page the records from the base to that position. The copy is now the base.
//! 3. Raise the sequences to those of the cut.
//! 4. Redo the debits and credits of the transfers after the base that are below those sequences.
//! 5. Sort the accounts by address.

mod packed;
mod sorter;

use quorumpay_protocol::{
    Address, ArchivePosition, Direction, Record, Slot, Transfer, compact::AccountIndex,
};

use self::packed::{PAGE_LENGTH, PackedStates};
pub use self::sorter::RowSorter;
use crate::{AccountFinder, Ledger, LoadError, format::strip_version};

/// Why a cut gives no checkpoint at this validator.
#[derive(Debug, thiserror::Error)]
pub enum CutError {
    #[error(transparent)]
    Unreadable(#[from] LoadError),
    #[error("no account has the address {0:?}")]
    UnknownAccount(Address),
    #[error("the archive lacks transfers that were applied since the start of the turn")]
    IncompleteArchive,
    #[error("the cut makes a balance negative")]
    NegativeBalance,
}

/// The copy of the accounts on its way from the ledger to a cut.
pub struct CutState {
    states: PackedStates,
    finder: AccountFinder,
    base_position: ArchivePosition,
    base_account_count: u32,
    base_transfer_count: u64,
    /// The archive position at which each page was copied.
    page_positions: Vec<ArchivePosition>,
    /// The sum of the next sequences in `states`.
    sequence_sum: i128,
    redone_count: u64,
}

impl CutState {
    /// Takes the present state of `ledger` as the base.
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            states: PackedStates::default(),
            finder: ledger.accounts.create_finder(),
            base_position: ledger.get_log().get_archive_cursor().position,
            base_account_count: ledger.accounts.get_table().len(),
            base_transfer_count: ledger.accounts.get_applied_count(),
            page_positions: Vec::new(),
            sequence_sum: 0,
            redone_count: 0,
        }
    }

    pub fn get_base_position(&self) -> ArchivePosition {
        self.base_position
    }

    pub fn get_base_transfer_count(&self) -> u64 {
        self.base_transfer_count
    }

    /// Returns the number of transfers below the sequences of the copy.
    pub fn get_sequence_sum(&self) -> i128 {
        self.sequence_sum
    }

    /// Learns the accounts of every record that `ledger` has archived so far.
    pub fn refresh_accounts(&mut self, ledger: &Ledger) {
        self.finder = ledger.accounts.create_finder();
    }

    /// Copies the next page, and returns whether another remains. Later accounts are empty in the base.
    pub fn copy_page(&mut self, ledger: &Ledger) -> bool {
        let start = (self.page_positions.len() * PAGE_LENGTH) as u32;
        let end = self.base_account_count.min(start.saturating_add(PAGE_LENGTH as u32));
        for account in (start..end).map(AccountIndex) {
            let state = ledger.accounts.get_table()[account].get_state();
            self.sequence_sum += i128::from(state.next_sequence.0);
            self.states.set_state(account, state.into());
        }
        self.page_positions.push(ledger.get_log().get_archive_cursor().position);
        end < self.base_account_count
    }

    /// Takes the archive entry at `position`, which follows the base, out of the pages that have it.
    pub fn undo_record(
        &mut self,
        position: ArchivePosition,
        payload: &[u8],
    ) -> Result<(), CutError> {
        self.visit_transfers(payload, |this, transfer, accounts| {
            let is_in_copy = |account: AccountIndex| {
                account.0 < this.base_account_count
                    && position < this.page_positions[account.0 as usize / PAGE_LENGTH]
            };
            move_amounts(&mut this.states, transfer, accounts, -1, is_in_copy);
            let sender = accounts[0];
            if is_in_copy(sender) {
                this.states.update_state(sender, |state| state.next_sequence -= 1);
                this.sequence_sum -= 1;
            }
        })
    }

    /// Checks that undoing has reached the base. Installing a checkpoint meanwhile prevents that.
    pub fn check_base(&self) -> Result<(), CutError> {
        (self.sequence_sum == self.base_transfer_count.into())
            .then_some(())
            .ok_or(CutError::IncompleteArchive)
    }

    /// Adds the slots of an entry of the own archive to the cut.
    pub fn include_record(&mut self, payload: &[u8]) -> Result<(), CutError> {
        self.visit_transfers(payload, |this, transfer, accounts| {
            this.raise_sequence(accounts[0], transfer.get_slot())
        })
    }

    /// Adds `slot` to the cut, and so every earlier slot of its sender.
    pub fn include_slot(&mut self, slot: &Slot) -> Result<(), CutError> {
        self.raise_sequence(self.find_account(&slot.sender)?, slot);
        Ok(())
    }

    /// Applies the transfers of the cut in the next archive entry. Returns whether it has no other.
    pub fn redo_record(&mut self, payload: &[u8]) -> Result<bool, CutError> {
        let mut is_covered = true;
        self.visit_transfers(payload, |this, transfer, accounts| {
            if i128::from(transfer.get_slot().sequence.0)
                < this.states.get_state(accounts[0]).next_sequence
            {
                move_amounts(&mut this.states, transfer, accounts, 1, |_| true);
                this.redone_count += 1;
            } else {
                is_covered = false;
            }
        })?;
        Ok(is_covered)
    }

    /// Returns whether [`Self::redo_record`] has seen every transfer of the cut.
    pub fn is_complete(&self) -> bool {
        self.sequence_sum == (self.base_transfer_count + self.redone_count).into()
    }

    /// Moves the accounts of a complete cut into a sorter, unless a balance is negative.
    pub fn take_sorter(&mut self) -> Result<RowSorter, CutError> {
        assert!(self.is_complete(), "only a cut that is applied in full may be signed");
        if !self.states.is_in_range() {
            return Err(CutError::NegativeBalance);
        }
        Ok(RowSorter::new(std::mem::take(&mut self.states), self.finder.get_addresses().clone()))
    }

    fn raise_sequence(&mut self, sender: AccountIndex, slot: &Slot) {
        self.states.update_state(sender, |state| {
            let increase = (i128::from(slot.sequence.0) + 1 - state.next_sequence).max(0);
            state.next_sequence += increase;
            self.sequence_sum += increase;
        });
    }

    fn find_account(&self, address: &Address) -> Result<AccountIndex, CutError> {
        self.finder.get_view().find_many([(address, false)])[0]
            .ok_or(CutError::UnknownAccount(*address))
    }

    /// Calls `visit` with each transfer of an archive entry, and the accounts of its sender and then its
    /// recipients.
    fn visit_transfers(
        &mut self,
        payload: &[u8],
        mut visit: impl FnMut(&mut Self, &Transfer, &[AccountIndex]),
    ) -> Result<(), CutError> {
        let decoded =
            Record::decode_compact(strip_version(payload)?, self.finder.get_addresses().len());
        let (record, indexes) = decoded.map_err(LoadError::from)?;
        let (mut indexes, mut accounts) = (indexes.into_iter(), Vec::new());
        for transfer in &record.transfers {
            accounts.clear();
            for (address, index) in transfer.iter_addresses().zip(&mut indexes) {
                accounts.push(index.map_or_else(|| self.find_account(address), Ok)?);
            }
            visit(self, transfer, &accounts);
        }
        Ok(())
    }
}

/// Adds the debit and the credits of `transfer`, times `sign`, to those accounts that are selected.
fn move_amounts(
    states: &mut PackedStates,
    transfer: &Transfer,
    accounts: &[AccountIndex],
    sign: i128,
    is_selected: impl Fn(AccountIndex) -> bool,
) {
    let changes = transfer.iter_balance_changes().zip(accounts);
    for (change, &account) in changes.filter(|(_, account)| is_selected(**account)) {
        let amount = sign * i128::from(change.amount.0);
        states.update_state(account, |state| match change.direction {
            Direction::Debit => state.balance -= amount,
            Direction::Credit => {
                state.balance += amount;
                state.credit_count += sign;
            }
        });
    }
}
