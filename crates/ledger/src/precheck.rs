//! The first pass over a batch, which any thread runs before it verifies the signatures.

use quorumpay_crypto::{Backend, has_small_order, is_valid_public_key};
use quorumpay_protocol::{Batch, IndexSet, Transfer, message::RefusalReason};

use crate::{
    prepared::PreparedTransfers,
    replicated::ResolvedAccounts,
    rules::{LockState, VoteDecision, decide_vote, precheck_vote},
    table::{AccountFinder, AccountView, PREFETCH_GROUP_LENGTH},
};

/// The recipients that are decompressed together. A group with an invalid one is checked again key by key.
const RECIPIENT_GROUP_LENGTH: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// The signature is not verified.
    Refuse(RefusalReason),
    /// The vote rule accepts the transfer while its slot is next and unlocked.
    AcceptIfUnlocked,
    Undecided,
}

/// The result of the first pass over a batch.
pub struct PrecheckResult {
    pub prepared: PreparedTransfers,
    pub(crate) verdicts: Vec<Verdict>,
    /// The transfers with a recipient that is no valid key. [`mark_invalid_recipients`] sets it.
    pub small_order_indexes: IndexSet,
    /// The transfers that are admitted whatever their recipients, because other validators have locked
    /// them. The thread that verifies the signatures sets it.
    pub endorsed_indexes: IndexSet,
    /// Whether the transfers are confirmed or inherited. Endorsements do not override a revocation.
    pub(crate) ignores_revocations: bool,
    /// Whether the transfers are inherited. Nothing else overrides an order of the issuer.
    pub(crate) ignores_orders: bool,
}

impl PrecheckResult {
    pub fn new(finder: &AccountFinder, batch: &Batch) -> Self {
        let transfers = batch.transfers.iter().map(|signed| &signed.transfer);
        Self::from_resolved(finder, batch, ResolvedAccounts::new(finder.get_view(), transfers))
    }

    /// `accounts` are those of `batch`, from the same `finder`.
    pub fn from_resolved(
        finder: &AccountFinder,
        batch: &Batch,
        accounts: ResolvedAccounts,
    ) -> Self {
        let transfers = batch.transfers.iter().map(|signed| &signed.transfer);
        let mut verdicts = Vec::with_capacity(transfers.len());
        let prepared = PreparedTransfers::from_resolved(
            finder.get_view(),
            transfers,
            accounts,
            |each, row| verdicts.push(decide_verdict(each, row)),
        );
        let (small_order_indexes, endorsed_indexes, ignores_revocations) = Default::default();
        Self {
            prepared,
            verdicts,
            small_order_indexes,
            endorsed_indexes,
            ignores_revocations,
            ignores_orders: false,
        }
    }

    /// Iterates over the indexes of the transfers whose signatures the caller must verify.
    pub fn iter_candidates(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.verdicts.len()).filter(|index| self.get_refusal(*index).is_none())
    }

    /// Returns the reason to refuse the transfer at `index` without verifying its signature.
    #[inline]
    pub(crate) fn get_refusal(&self, index: usize) -> Option<RefusalReason> {
        match self.verdicts[index] {
            Verdict::Refuse(reason) => Some(reason),
            Verdict::AcceptIfUnlocked | Verdict::Undecided => None,
        }
    }
}

#[inline]
fn decide_verdict(transfer: &Transfer, sender: &AccountView) -> Verdict {
    if decide_vote(transfer, &sender.state, &LockState::Unlocked) == VoteDecision::LockAndAccept {
        return Verdict::AcceptIfUnlocked;
    }
    precheck_vote(transfer, &sender.state).map_or(Verdict::Undecided, Verdict::Refuse)
}

/// Sets [`PrecheckResult::small_order_indexes`] of each of `batches`.
///
/// A genesis, an endorsement or an earlier release can open an account with an invalid key, so existence
/// proves nothing. The table instead remembers each key that has passed, until the process ends.
pub fn mark_invalid_recipients(
    finder: &AccountFinder,
    batches: &mut [(&Batch, &mut PrecheckResult)],
) {
    let (view, mut recipients) = (finder.get_view(), Vec::new());
    for (batch_index, (batch, precheck)) in batches.iter().enumerate() {
        for index in precheck.iter_candidates() {
            let transfer = &batch.transfers[index].transfer;
            let accounts = precheck.prepared.attach_transfer(index, transfer).get_resolved();
            let entries = transfer.iter_recipients().zip(accounts.recipients);
            recipients.extend(entries.map(|(key, account)| (&key.0, *account, batch_index, index)));
        }
    }
    let (mut unchecked, mut unmarked) = (Vec::new(), Vec::new());
    for group in recipients.chunks(PREFETCH_GROUP_LENGTH) {
        view.prefetch_key_checks(group.iter().filter_map(|(_, account, ..)| *account));
        unmarked.extend(group.iter().copied().filter(|(_, account, ..)| {
            !account.is_some_and(|account| view.has_checked_key(account))
        }));
        view.prefetch_rows(unmarked.iter().filter_map(|(_, account, ..)| *account));
        for recipient @ (key, account, ..) in unmarked.drain(..) {
            // The key of an account with a debit has verified a signature, and so is a curve point.
            let has_debit = |account| view.read_account(account).state.next_sequence.0 > 0;
            match account {
                Some(account) if has_debit(account) && !has_small_order(key) => {
                    view.mark_checked_key(account)
                }
                _ => unchecked.push(recipient),
            }
        }
    }
    let mut invalid = Vec::new();
    for group in unchecked.chunks(RECIPIENT_GROUP_LENGTH) {
        let keys = Vec::from_iter(group.iter().map(|(key, ..)| **key));
        let are_all_valid = Backend::get_selected().are_valid_public_keys(&keys);
        for &(key, account, batch_index, index) in group {
            if !are_all_valid && !is_valid_public_key(key) {
                invalid.push((batch_index, index));
            } else if let Some(account) = account {
                view.mark_checked_key(account);
            }
        }
    }
    invalid.dedup();
    for (batch_index, index) in invalid {
        batches[batch_index].1.small_order_indexes.push(index);
    }
}
