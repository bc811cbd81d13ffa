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
        view: IndexView,
        transfers: impl IntoIterator<Item = &'a Transfer>,
    ) -> Self {
        let transfers = transfers.into_iter();
        let mut addresses: Vec<&Address> = Vec::with_capacity(2 * transfers.size_hint().0);
        for transfer in transfers {
            addresses.push(&transfer.get_slot().sender);
            addresses.extend(transfer.iter_recipients());
        }
        Self(view.find_many(addresses.into_iter().map(|address| (address, false))))
    }

    /// Looks up the accounts of `prefixed` in `finder`, and restores its truncated addresses. Returns `None` if
    /// a prefix has no account. Only the batch id shows whether they are the intended ones.
    pub fn from_prefixed(finder: &AccountFinder, prefixed: &mut PrefixedBatch) -> Option<Self> {
        let PrefixedBatch { batch, is_truncated, .. } = prefixed;
        let transfers = Arc::make_mut(batch).transfers.iter_mut();
        let addresses = transfers.flat_map(|signed| signed.transfer.iter_addresses_mut());
        let resolved = Self::from_truncated(finder.get_view(), addresses, is_truncated);
        let mut entries = resolved.0.iter().zip(is_truncated);
        entries
            .all(|(account, is_truncated)| account.is_some() || !*is_truncated)
            .then_some(resolved)
    }

    /// Looks up `addresses`, and restores each truncated one that has an account.
    pub(crate) fn from_truncated<'a>(
        view: IndexView,
        addresses: impl Iterator<Item = &'a mut Address>,
        is_truncated: &[bool],
    ) -> Self {
        let mut targets = Vec::with_capacity(is_truncated.len());
        addresses.for_each(|address| targets.push(address));
        let keys = targets.iter().map(|address| &**address).zip(is_truncated.iter().copied());
        let accounts = view.find_many(keys);
        for (target, account) in targets.into_iter().zip(&accounts) {
            if let Some(account) = account {
                *target = *view.get_address(*account);
            }
        }
        Self(accounts)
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
    /// The capacity to reserve for a compact transfer. One with a single output takes about 18 bytes, plus its
    /// nonce and memo.
    pub const RESERVED_BYTES: usize = 52;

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
