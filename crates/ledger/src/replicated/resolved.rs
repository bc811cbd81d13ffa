//! Looks up the accounts of many transfers at once, so that later passes need no hash lookup.

use std::sync::Arc;

use quorumpay_protocol::{
    AccountState, Address, PrefixedBatch, Transfer,
    compact::{AccountIndex, AccountIndexes, push_transfer},
};

use crate::table::{AccountFinder, AccountTable, IndexView};

/// For each transfer of a list, the sender's account and then each recipient's. `None` means that
/// the account was not looked up, or did not exist at the time of the lookup; it may exist now.
#[derive(Clone, Debug, Default)]
pub struct ResolvedAccounts(pub(crate) AccountIndexes);

/// A transfer and its part of a [`ResolvedAccounts`].
#[derive(Clone, Copy)]
pub(crate) struct ResolvedTransfer<'a> {
    pub transfer: &'a Transfer,
    pub sender: Option<AccountIndex>,
    pub recipients: &'a [Option<AccountIndex>],
}

impl ResolvedAccounts {
    pub(crate) fn new<'a>(
        table: &AccountTable,
        transfers: impl IntoIterator<Item = &'a Transfer>,
    ) -> Self {
        let transfers = transfers.into_iter();
        let mut addresses: Vec<&Address> = Vec::with_capacity(2 * transfers.size_hint().0);
        for transfer in transfers {
            addresses.push(&transfer.get_slot().sender);
            addresses.extend(transfer.iter_recipients());
        }
        Self(table.find_many(addresses))
    }

    /// Looks up the accounts of `transfers` that are still `None`.
    pub(crate) fn resolve_remaining_accounts(
        &mut self,
        table: &AccountTable,
        transfers: &[Transfer],
    ) {
        let addresses = transfers.iter().flat_map(Transfer::iter_addresses);
        let unresolved = addresses.zip(&self.0).filter(|(_, account)| account.is_none());
        let found = table.find_many(unresolved.map(|(address, _)| address));
        for (account, found) in self.0.iter_mut().filter(|account| account.is_none()).zip(found) {
            *account = found;
        }
    }

    /// Looks up the accounts of `prefixed` in `finder`, and restores the truncated addresses that it finds.
    /// Only the batch id shows whether they are the intended ones.
    pub fn from_prefixed(finder: &AccountFinder, prefixed: &mut PrefixedBatch) -> Self {
        let mut resolved = Self::default();
        resolved.resolve_prefixed(finder.get_view(), prefixed);
        resolved
    }

    /// Continues [`Self::from_prefixed`] for the accounts that are still `None`. Returns whether every
    /// truncated address is restored.
    pub(crate) fn resolve_prefixed(
        &mut self,
        view: IndexView,
        prefixed: &mut PrefixedBatch,
    ) -> bool {
        let PrefixedBatch { batch, is_truncated, .. } = prefixed;
        self.0.resize(is_truncated.len(), None);
        if !self.0.contains(&None) {
            return true;
        }
        let transfers = Arc::make_mut(batch).transfers.iter_mut();
        let addresses = transfers.flat_map(|signed| signed.transfer.iter_addresses_mut());
        self.resolve_addresses(view, addresses, is_truncated)
    }

    /// Looks up the `addresses` whose account is still `None`, and returns whether it has restored every
    /// truncated one.
    pub(crate) fn resolve_addresses<'a>(
        &mut self,
        view: IndexView,
        addresses: impl Iterator<Item = &'a mut Address>,
        is_truncated: &[bool],
    ) -> bool {
        let entries = addresses.zip(is_truncated.iter().copied()).zip(&mut self.0);
        let mut unresolved = Vec::with_capacity(is_truncated.len());
        unresolved.extend(entries.filter(|(_, account)| account.is_none()));
        let found =
            view.find_many(unresolved.iter().map(|((address, flag), _)| (&**address, *flag)));
        let mut is_restored = true;
        for (((address, is_truncated), account), found) in unresolved.into_iter().zip(found) {
            *account = found;
            match found {
                Some(found) => *address = *view.get_address(found),
                None => is_restored &= !is_truncated,
            }
        }
        is_restored
    }

    /// Pairs the accounts with the `transfers` that they were resolved for.
    pub(crate) fn attach_transfers<'a>(
        &'a self,
        transfers: impl IntoIterator<Item = &'a Transfer>,
    ) -> Vec<ResolvedTransfer<'a>> {
        let mut start = 0;
        let attach = |transfer: &'a Transfer| {
            let accounts = &self.0[start..=start + transfer.count_outputs()];
            start += accounts.len();
            ResolvedTransfer { transfer, sender: accounts[0], recipients: &accounts[1..] }
        };
        transfers.into_iter().map(attach).collect()
    }
}

impl ResolvedTransfer<'_> {
    /// The capacity to reserve for a compact transfer. One with a single output takes about 18 bytes.
    pub const RESERVED_BYTES: usize = 24;

    pub fn iter_accounts(&self) -> impl Iterator<Item = AccountIndex> {
        self.sender.into_iter().chain(self.recipients.iter().flatten().copied())
    }

    /// Appends the compact form to `bytes`.
    #[inline]
    pub fn push_compact(&self, bytes: &mut Vec<u8>) {
        let accounts = std::iter::once(self.sender).chain(self.recipients.iter().copied());
        push_transfer(self.transfer, accounts, bytes);
    }

    /// Returns the sender's account and its state, which is the default if it has no account.
    #[inline]
    pub fn read_sender(&self, table: &AccountTable) -> (Option<AccountIndex>, AccountState) {
        let sender = self.sender.or_else(|| table.find(&self.transfer.get_slot().sender));
        (sender, sender.map(|sender| table[sender].get_state()).unwrap_or_default())
    }
}
