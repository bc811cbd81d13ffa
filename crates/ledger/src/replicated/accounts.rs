//! The balance, next sequence and credit count of every account.

use std::io::Read;

use quorumpay_protocol::{
    AccountState, Address, Amount, ArchivePosition, Sequence, Slot,
    compact::AccountIndex,
    genesis::GenesisSummary,
    limits::MAX_LIST_LENGTH,
    message::{AuditPage, compute_audit_checksum},
};

use super::scan::{Scan, ScanProgress};
use crate::{
    error::{Inconsistency, LoadError},
    table::{
        Account, AccountFinder, AccountMut, AccountTable, Annotations, Flag, SharedAccountFinder,
    },
};

/// Accounts in one audit page: about 0.3 ms of work, and 64 accounts per bucket on average.
const AUDIT_PAGE_ACCOUNTS: u32 = 1 << 14;
/// The last record of an account whose last debit came with a checkpoint: the highest 40-bit position.
const NO_RECORD: ArchivePosition = ArchivePosition((1 << 40) - 1);

/// The accounts. It never lends its table mutably, so no change can bypass a snapshot in progress.
pub struct AccountStore {
    table: AccountTable,
    /// The accounts below this index come from the genesis file.
    genesis_count: u32,
    /// The number of applied transfers, which equals the sum of all next sequences.
    applied_count: u64,
    scan: Scan,
}

/// Queries.
impl AccountStore {
    /// Returns the state of each address, even if it is withheld from clients.
    pub fn read_states(&self, addresses: &[Address]) -> Vec<AccountState> {
        let states = self.table.read_many(&self.table.find_many(addresses), Account::get_state);
        states.into_iter().map(Option::unwrap_or_default).collect()
    }

    pub fn find_account(&self, address: &Address) -> Option<AccountIndex> {
        self.table.find(address)
    }

    pub fn create_finder(&self) -> AccountFinder {
        self.get_shared_finder().get_latest()
    }

    pub fn get_shared_finder(&self) -> &SharedAccountFinder {
        self.table.get_shared_finder()
    }

    /// Returns the archive position of the record with `slot`, if it is its sender's last debit.
    pub fn find_last_record(&self, slot: &Slot) -> Option<ArchivePosition> {
        let account = &self.table[self.table.find(&slot.sender)?];
        (account.get_next_sequence().get_previous() == Some(slot.sequence))
            .then(|| account.get_last_record())
            .filter(|position| *position != NO_RECORD)
    }

    /// Summarizes the accounts of one page from the index `start`, and lists those in `bucket`.
    pub fn compute_audit_page(&self, start: u32, seed: u64, bucket: Option<u8>) -> AuditPage {
        let end = start.saturating_add(AUDIT_PAGE_ACCOUNTS).min(self.table.len());
        let mut page = AuditPage {
            next: (end < self.table.len()).then_some(end),
            applied_count: self.applied_count,
            balance_sum: Amount::ZERO,
            checksums: Box::new([0; 256]),
            accounts: Vec::new(),
        };
        for index in start..end {
            if page.accounts.len() == MAX_LIST_LENGTH {
                page.next = Some(index);
                break;
            }
            let account = AccountIndex(index);
            let address = *self.table.get_address(account);
            let state = self.table[account].get_state();
            let (account_bucket, checksum) = compute_audit_checksum(seed, &address, &state);
            let sum = &mut page.checksums[usize::from(account_bucket)];
            *sum = sum.wrapping_add(checksum);
            page.balance_sum.0 += state.balance.0;
            if bucket == Some(account_bucket) {
                page.accounts.push((address, state));
            }
        }
        page
    }

    #[inline]
    pub(crate) fn get_table(&self) -> &AccountTable {
        &self.table
    }

    pub(crate) fn get_genesis_count(&self) -> u32 {
        self.genesis_count
    }

    pub(crate) fn get_applied_count(&self) -> u64 {
        self.applied_count
    }

    #[inline]
    pub(crate) fn get_annotations(&self, account: AccountIndex) -> &Annotations {
        &self.table[account].annotations
    }
}

/// Changes.
impl AccountStore {
    /// The only mutable access to an account's state. It first copies the row for a scan in progress.
    #[inline]
    pub(crate) fn get_account_mut(&mut self, index: AccountIndex) -> AccountMut<'_> {
        let mut account = self.table.get_account_mut(index);
        self.scan.copy_on_write(index, &mut account);
        account
    }

    /// Lends a row to change only its local part, which no snapshot contains.
    #[inline]
    pub(crate) fn get_local_mut(&mut self, account: AccountIndex) -> AccountMut<'_> {
        self.table.get_account_mut(account)
    }

    #[inline]
    pub(crate) fn set_flag(&mut self, account: AccountIndex, flag: Flag) {
        self.get_local_mut(account).annotations.set_flag(flag);
    }

    /// Returns the account of `address`, which it creates with the default state if needed.
    pub(crate) fn find_or_create_account(&mut self, address: &Address) -> AccountIndex {
        self.table.find_or_create(address)
    }

    /// Debits `sender` by `total` for its slot `sequence`, whose transfer the record at `record_position` of the
    /// archive holds. It adds `own_credits`, the outputs to `sender`, in the same write of the row.
    ///
    /// # Panics
    /// If the debit is out of sequence or exceeds the balance. The apply rule excludes both.
    #[inline]
    pub(crate) fn debit_account(
        &mut self,
        sender: AccountIndex,
        sequence: Sequence,
        total: Amount,
        own_credits: impl IntoIterator<Item = Amount>,
        record_position: ArchivePosition,
    ) {
        self.applied_count += 1;
        let mut account = self.get_account_mut(sender);
        assert!(
            sequence == account.get_next_sequence() && total.0 <= account.balance,
            "a debit must have the next sequence and at most the balance of {:?}",
            account.get_state()
        );
        account.balance -= total.0;
        account.advance_sequence();
        account.set_last_record(record_position);
        own_credits.into_iter().for_each(|amount| account.add_credit(amount));
    }

    /// Replaces the state of `index` by `state`, which follows from further transfers that the archive
    /// lacks. Returns whether those include a debit.
    pub(crate) fn advance_state(&mut self, index: AccountIndex, state: &AccountState) -> bool {
        let mut account = self.get_account_mut(index);
        let debit_count = (state.next_sequence.get_distance_from(account.get_next_sequence()))
            .expect("a sequence never decreases");
        account.set_state(state);
        if debit_count > 0 {
            account.set_last_record(NO_RECORD);
            account.set_slot_used(false);
        }
        drop(account);
        self.applied_count += debit_count;
        debit_count > 0
    }

    /// Starts a scan of the accounts as they are now.
    pub(crate) fn start_scan(&mut self) {
        assert!(!self.is_scanning(), "a scan is already in progress");
        self.scan = Scan::new(self.table.len());
    }

    pub(crate) fn is_scanning(&self) -> bool {
        !self.scan.is_complete()
    }

    /// Calls `visit` for a bounded number of accounts, as they were at [`Self::start_scan`].
    pub(crate) fn continue_scan(
        &mut self,
        visit: impl FnMut(AccountIndex, &Address, &Account),
    ) -> ScanProgress {
        self.scan.run_step(&mut self.table, visit)
    }
}

/// Loading.
impl AccountStore {
    pub(crate) fn from_genesis(
        genesis: impl Read,
        summary: &GenesisSummary,
    ) -> Result<Self, LoadError> {
        let table = AccountTable::from_genesis(genesis, summary)?;
        Ok(Self { genesis_count: table.len(), table, applied_count: 0, scan: Scan::default() })
    }

    /// Takes the counts of a snapshot's header. Each new account then needs its address.
    pub(crate) fn load_counts(&mut self, account_count: u32, applied_count: u64) {
        self.table.start_loading(account_count);
        self.table.map_rows(account_count);
        self.applied_count = applied_count;
    }

    /// Loads `rows` of a snapshot's base, from the account `first`. One that has no state yet gets the
    /// balance of its row as its only credit.
    pub(crate) fn load_base_rows(
        &mut self,
        first: AccountIndex,
        rows: impl ExactSizeIterator<Item = (Address, Amount)>,
    ) -> Result<(), Inconsistency> {
        let expected = self.table.get_address_reader().len()..self.table.len();
        if first.0 != expected.start || rows.len() > expected.len() {
            return Err(Inconsistency::UnexpectedBaseRows {
                first,
                row_count: rows.len(),
                expected,
            });
        }
        self.table.load_accounts(rows, |account, balance| {
            if account.get_state() == AccountState::default() {
                account.add_credit(balance);
            } else if account.balance != balance.0 {
                account.annotations.set_flag(Flag::DiffersFromBase);
            }
        });
        Ok(())
    }

    pub(crate) fn load_address(
        &mut self,
        account: AccountIndex,
        address: Address,
    ) -> Result<(), LoadError> {
        self.table.load_address(account, address)
    }

    /// Makes the loaded accounts findable, unless an address occurs twice.
    pub(crate) fn index_loaded_accounts(&mut self) -> Result<(), LoadError> {
        self.table.finish_loading()
    }

    /// Checks that every account is indexed, that the balances add up to `supply`, and that the
    /// sequences add up to the applied count.
    pub(crate) fn check_totals(&self, supply: Amount) -> Result<(), Inconsistency> {
        let (account_count, applied_count) = (self.table.len(), self.applied_count);
        let indexed_count = self.table.get_address_reader().len();
        if indexed_count < account_count {
            return Err(Inconsistency::AccountsIncomplete { indexed_count, account_count });
        }
        let [balance_sum, sequence_sum] = self.table.sum_accounts();
        if balance_sum != supply.0.into() {
            return Err(Inconsistency::WrongSupply { balance_sum, supply });
        }
        if sequence_sum != applied_count.into() {
            return Err(Inconsistency::WrongAppliedCount { sequence_sum, applied_count });
        }
        Ok(())
    }
}
