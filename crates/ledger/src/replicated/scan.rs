//! A scan that yields each account as it was at the scan's start, while the table keeps changing.
//!
//! A row ahead of the scan is copied just before its first change, and flagged so that the scan
//! skips it. So the scan needs neither a pause nor a second copy of the table.

use std::{collections::VecDeque, ops::Range};

use quorumpay_protocol::{Address, compact::AccountIndex};

use crate::table::{Account, AccountTable, Flag};

/// The most rows, and the most copies, that one step visits: 1 MB of the table, at most 0.3 ms.
pub const ROWS_PER_STEP: usize = 1 << 14;

/// What remains after a step of the scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanProgress {
    CopiesRemain,
    /// Every row that has changed since the start has been visited.
    UnchangedRowsRemain,
    Complete,
}

/// The default value is a complete scan.
#[derive(Default)]
pub struct Scan {
    /// The indexes of the accounts that the scan has yet to reach.
    remaining: Range<u32>,
    copies: VecDeque<(AccountIndex, Account)>,
}

impl Scan {
    pub fn new(account_count: u32) -> Self {
        Self { remaining: 0..account_count, copies: VecDeque::new() }
    }

    pub fn is_complete(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Must precede each change to `account`, the row at `index`.
    #[inline]
    pub fn copy_on_write(&mut self, index: AccountIndex, account: &mut Account) {
        if self.remaining.contains(&index.0) && !account.annotations.has_flag(Flag::IsCopied) {
            self.copy_row(index, account);
        }
    }

    #[inline(never)]
    fn copy_row(&mut self, index: AccountIndex, account: &mut Account) {
        self.copies.push_back((index, *account));
        account.annotations.set_flag(Flag::IsCopied);
    }

    /// Calls `visit` for the copied rows and then, if none remains, for the next rows of `table`.
    pub fn run_step(
        &mut self,
        table: &mut AccountTable,
        mut visit: impl FnMut(AccountIndex, &Address, &Account),
    ) -> ScanProgress {
        let copy_count = self.copies.len().min(ROWS_PER_STEP);
        for (index, account) in self.copies.drain(..copy_count) {
            visit(index, table.get_address(index), &account);
        }
        if !self.copies.is_empty() {
            return ScanProgress::CopiesRemain;
        }
        for index in self.remaining.by_ref().take(ROWS_PER_STEP).map(AccountIndex) {
            if table[index].annotations.has_flag(Flag::IsCopied) {
                table.get_account_mut(index).annotations.clear_flag(Flag::IsCopied);
            } else {
                visit(index, table.get_address(index), &table[index]);
            }
        }
        if !self.is_complete() {
            return ScanProgress::UnchangedRowsRemain;
        }
        *self = Self::default();
        ScanProgress::Complete
    }
}
