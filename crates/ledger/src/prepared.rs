//! Transfers that any thread has prepared, so that the ledger's thread neither looks up, decodes nor
//! encodes the usual one (journal/prepared-batches.md).
//!
//! A preparation runs a rule on a row that may change afterwards. While a sender's next sequence stays the
//! same its balance can only grow, so comparing that sequence confirms the rule's result. Every other
//! transfer takes the general path, alone.

use std::ops::Range;

use quorumpay_protocol::{
    Amount, Sequence, Transfer,
    compact::{AccountIndex, push_transfer},
};

use crate::{
    replicated::{ResolvedAccounts, ResolvedTransfer},
    rules::{ApplyDecision, decide_apply},
    table::{AccountFinder, AccountTable, AccountView, IndexView, PREFETCH_GROUP_LENGTH},
};

/// A payment to one other, existing account, for which the apply rule has returned [`ApplyDecision::Apply`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct SimplePayment {
    pub sender: AccountIndex,
    pub recipient: AccountIndex,
    pub sequence: Sequence,
    pub amount: Amount,
}

#[derive(Clone, Debug)]
struct Entry {
    payment: Option<SimplePayment>,
    /// The transfer's part of [`PreparedTransfers::accounts`].
    accounts: Range<u32>,
    /// Its part of [`PreparedTransfers::compact`].
    compact: Range<u32>,
}

/// The accounts and the compact form of a list of transfers. It is valid only for the ledger whose accounts it
/// has read.
#[derive(Clone, Debug, Default)]
pub struct PreparedTransfers {
    entries: Vec<Entry>,
    accounts: ResolvedAccounts,
    compact: Vec<u8>,
    /// The number of accounts that the lookups have covered.
    account_count: u32,
}

/// A transfer and its part of a [`PreparedTransfers`].
#[derive(Clone, Copy)]
pub(crate) struct PreparedTransfer<'a> {
    pub transfer: &'a Transfer,
    entry: &'a Entry,
    list: &'a PreparedTransfers,
}

impl PreparedTransfers {
    pub fn new(finder: &AccountFinder, transfers: &[Transfer]) -> Self {
        Self::from_view(finder.get_view(), transfers.iter())
    }

    pub(crate) fn from_view<'a>(
        view: IndexView,
        transfers: impl Iterator<Item = &'a Transfer> + Clone,
    ) -> Self {
        let accounts = ResolvedAccounts::new(view, transfers.clone());
        Self::from_resolved(view, transfers, accounts, |_, _| {})
    }

    /// Passes each of `transfers` to `visit`, with the sender's row that the preparation has used.
    pub(crate) fn from_resolved<'a>(
        view: IndexView,
        transfers: impl Iterator<Item = &'a Transfer>,
        accounts: ResolvedAccounts,
        mut visit: impl FnMut(&Transfer, &AccountView),
    ) -> Self {
        let transfers = Vec::from_iter(transfers);
        let mut entries = Vec::with_capacity(transfers.len());
        let mut compact = Vec::with_capacity(ResolvedTransfer::RESERVED_BYTES * transfers.len());
        let mut account_end = 0;
        for group in accounts.attach_transfers(transfers).chunks(PREFETCH_GROUP_LENGTH) {
            view.prefetch_rows(group.iter().filter_map(|resolved| resolved.sender));
            for resolved in group {
                let row = resolved.sender.map(|sender| view.read_account(sender));
                let (row, compact_start) = (row.unwrap_or_default(), compact.len() as u32);
                visit(resolved.transfer, &row);
                resolved.push_compact(&mut compact);
                let accounts = account_end..account_end + 1 + resolved.recipients.len() as u32;
                account_end = accounts.end;
                entries.push(Entry {
                    payment: build_simple_payment(resolved, &row),
                    accounts,
                    compact: compact_start..compact.len() as u32,
                });
            }
        }
        Self { entries, accounts, compact, account_count: view.count_accounts() }
    }

    /// Encodes those of `transfers` again whose accounts have been opened since the preparation. Consecutive
    /// records are prepared together, and an archive keeps a full address in every copy that it serves.
    pub(crate) fn resolve_new_accounts(&mut self, table: &AccountTable, transfers: &[Transfer]) {
        if self.account_count == table.len() {
            return;
        }
        for (entry, transfer) in self.entries.iter_mut().zip(transfers) {
            let Range { start, end } = entry.accounts;
            let accounts = &mut self.accounts.0[start as usize..end as usize];
            if accounts.contains(&None) {
                accounts.copy_from_slice(&table.find_many(transfer.iter_addresses()));
                let compact_start = self.compact.len() as u32;
                push_transfer(transfer, accounts.iter().copied(), &mut self.compact);
                entry.compact = compact_start..self.compact.len() as u32;
            }
        }
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + size_of_val(&self.accounts.0[..]) + self.compact.capacity()
    }

    pub(crate) fn get_compact_length(&self) -> usize {
        self.compact.len()
    }

    /// `transfer` is the one at `offset` of the list that was prepared.
    #[inline]
    pub(crate) fn attach_transfer<'a>(
        &'a self,
        offset: usize,
        transfer: &'a Transfer,
    ) -> PreparedTransfer<'a> {
        PreparedTransfer { transfer, entry: &self.entries[offset], list: self }
    }

    /// Pairs the entries with the `transfers` that they were prepared for.
    pub(crate) fn attach_transfers<'a>(
        &'a self,
        transfers: impl IntoIterator<Item = &'a Transfer>,
    ) -> impl Iterator<Item = PreparedTransfer<'a>> {
        let transfers = transfers.into_iter().enumerate();
        transfers.map(|(offset, transfer)| self.attach_transfer(offset, transfer))
    }
}

#[inline]
fn build_simple_payment(resolved: &ResolvedTransfer, row: &AccountView) -> Option<SimplePayment> {
    let ResolvedTransfer { transfer, sender: Some(sender), recipients: &[Some(recipient)] } =
        *resolved
    else {
        return None;
    };
    let (sequence, amount) = (transfer.get_slot().sequence, transfer.get_total());
    (recipient != sender && decide_apply(transfer, &row.state) == ApplyDecision::Apply)
        .then_some(SimplePayment { sender, recipient, sequence, amount })
}

impl<'a> PreparedTransfer<'a> {
    /// Returns the payment if the apply rule still applies it. It does not read `transfer`.
    #[inline]
    pub fn confirm_payment(&self, table: &AccountTable) -> Option<SimplePayment> {
        let is_next =
            |payment: &SimplePayment| table[payment.sender].get_next_sequence() == payment.sequence;
        self.entry.payment.filter(is_next)
    }

    #[inline]
    pub fn get_resolved(&self) -> ResolvedTransfer<'a> {
        let accounts = self.get_accounts();
        ResolvedTransfer {
            transfer: self.transfer,
            sender: accounts[0],
            recipients: &accounts[1..],
        }
    }

    /// Returns the sender's account and then each recipient's.
    #[inline]
    pub fn get_accounts(&self) -> &'a [Option<AccountIndex>] {
        let Range { start, end } = self.entry.accounts;
        &self.list.accounts.0[start as usize..end as usize]
    }

    #[inline]
    pub fn get_compact(&self) -> &'a [u8] {
        let Range { start, end } = self.entry.compact;
        &self.list.compact[start as usize..end as usize]
    }
}
