//! Unfinished payments that wait outside the queue, so that later ones pass them. The wallet signs none of them.
//!
//! | state | the payment |
//! | --- | --- |
//! | [`PaymentState::Cancelling`] | awaits the evidence that it is never paid |
//! | [`PaymentState::Blocked`] | may have been cancelled by a newer copy, and awaits the user's decision |

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{CertificateCache, State, StoreKey, StoredStatus};
use crate::{
    IdempotencyKey, Payment, Store, WalletError,
    machine::payment_state::{Lifetime, PaymentEvent, PaymentState, QueuedPayment, Transition},
};

/// The last entry takes the index of a removed one, so the store's indexes have no gap.
#[derive(Default)]
pub(crate) struct DetachedPayments {
    /// Each with its number in the order of arrival.
    entries: Vec<(u64, QueuedPayment)>,
    indexes: BTreeMap<IdempotencyKey, usize>,
    /// An index of the entries with [`Lifetime::Until`], which are all blocked.
    expiries: BTreeSet<(Duration, IdempotencyKey)>,
    next_number: u64,
    cancelling_count: usize,
    /// The payments that have become blocked since the last poll.
    unreported_keys: Vec<IdempotencyKey>,
}

impl DetachedPayments {
    pub fn get_entry(&self, key: &IdempotencyKey) -> Option<&QueuedPayment> {
        Some(&self.entries[*self.indexes.get(key)?].1)
    }

    pub fn has_state(&self, key: &IdempotencyKey, is_match: fn(PaymentState) -> bool) -> bool {
        self.get_entry(key).is_some_and(|entry| is_match(entry.state))
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_next_expiry(&self) -> Option<Duration> {
        self.expiries.first().map(|(expires_at, _)| *expires_at)
    }

    pub fn count_cancelling(&self) -> usize {
        self.cancelling_count
    }

    pub fn count_blocked(&self) -> usize {
        self.entries.len() - self.cancelling_count
    }

    /// Returns the entries that `is_selected` accepts, in the order of arrival.
    pub fn select_entries(
        &self,
        is_selected: impl Fn(&QueuedPayment) -> bool,
    ) -> Vec<&QueuedPayment> {
        let mut selected =
            Vec::from_iter(self.entries.iter().filter(|(_, each)| is_selected(each)));
        selected.sort_unstable_by_key(|(number, _)| *number);
        selected.into_iter().map(|(_, entry)| entry).collect()
    }

    fn push_entry(&mut self, number: u64, entry: QueuedPayment) {
        self.next_number = self.next_number.max(number.saturating_add(1));
        self.cancelling_count += usize::from(entry.state.is_cancelling());
        self.expiries.extend(build_expiry_key(&entry));
        self.indexes.insert(entry.payment.key.clone(), self.entries.len());
        self.entries.push((number, entry));
    }
}

fn build_expiry_key(entry: &QueuedPayment) -> Option<(Duration, IdempotencyKey)> {
    match entry.lifetime {
        Lifetime::Until(expires_at) => Some((expires_at, entry.payment.key.clone())),
        _ => None,
    }
}

fn build_key(index: usize) -> StoreKey<'static> {
    StoreKey::Detached((index as u64).to_be_bytes())
}

impl<S: Store> State<S> {
    pub(super) fn load_detached(&mut self) -> Result<(), WalletError> {
        let count: u32 = self.staged.read(&self.store, StoreKey::DetachedCount)?.unwrap_or(0);
        let records: Vec<(u64, Payment, StoredStatus)> =
            self.staged.read_list(&self.store, count.into(), StoreKey::Detached)?;
        let cache = &mut CertificateCache::new();
        for (number, payment, status) in records {
            let mut entry = self.build_loaded_entry(payment, status, false, cache)?;
            if !entry.state.is_cancelling() {
                entry.state = PaymentState::Blocked;
            }
            self.detached.push_entry(number, entry);
        }
        Ok(())
    }

    /// Takes an `entry` that has left the queue.
    pub(super) fn detach_entry(&mut self, mut entry: QueuedPayment) {
        if !entry.state.is_cancelling() {
            entry.state = PaymentState::Blocked;
            self.detached.unreported_keys.push(entry.payment.key.clone());
        }
        self.detached.push_entry(self.detached.next_number, entry);
        self.write_detached(self.detached.entries.len() - 1);
    }

    /// Adds a result for each newly blocked payment, unless a later certificate of the same step has ended it.
    pub fn report_blocked_payments(&mut self) {
        for key in std::mem::take(&mut self.detached.unreported_keys) {
            if self.detached.has_state(&key, PaymentState::is_blocked) {
                self.results.push((key.clone(), Err(WalletError::Blocked(key))));
            }
        }
    }

    /// Applies `event` to the detached payments that `is_selected` accepts. One that does not end returns to the queue.
    pub fn apply_to_detached(
        &mut self,
        is_selected: impl Fn(&QueuedPayment) -> bool,
        event: &PaymentEvent,
    ) {
        let selected = self.detached.select_entries(is_selected).into_iter();
        for key in Vec::from_iter(selected.map(|entry| entry.payment.key.clone())) {
            self.advance_detached(&key, event.clone());
        }
    }

    /// Like [`Self::apply_to_detached`], for the payment with `key` if it is detached.
    pub fn advance_detached(&mut self, key: &IdempotencyKey, event: PaymentEvent) {
        let Some(index) = self.detached.indexes.remove(key) else { return };
        let (_, mut entry) = self.detached.entries.swap_remove(index);
        self.detached.cancelling_count -= usize::from(entry.state.is_cancelling());
        build_expiry_key(&entry).map(|key| self.detached.expiries.remove(&key));
        self.staged.remove(build_key(self.detached.entries.len()));
        self.write_detached(index);
        // The store no longer has the payment's number, so its key cannot stay used.
        entry.is_loaded = false;
        match entry.compute_transition(event) {
            Transition::Enter(state) => self.push_entry(QueuedPayment { state, ..entry }),
            Transition::End(outcome) => self.finish_payment(entry, outcome),
        }
    }

    /// Takes the `key` of a detached payment.
    pub(super) fn set_detached_lifetime(&mut self, key: &IdempotencyKey, lifetime: Lifetime) {
        let index = self.detached.indexes[key];
        let (_, entry) = &mut self.detached.entries[index];
        build_expiry_key(entry).map(|key| self.detached.expiries.remove(&key));
        entry.lifetime = lifetime;
        self.detached.expiries.extend(build_expiry_key(entry));
        self.write_detached(index);
    }

    /// Returns the blocked payments that are due at `unix_time` to the queue, where they expire.
    pub(super) fn unblock_due_payments(&mut self, unix_time: Duration) {
        let due = self.detached.expiries.iter().take_while(|(time, _)| *time <= unix_time);
        for key in Vec::from_iter(due.map(|(_, key)| key.clone())) {
            self.advance_detached(&key, PaymentEvent::Unblock);
        }
    }

    fn write_detached(&mut self, index: usize) {
        self.raise_version();
        self.staged.write(StoreKey::DetachedCount, &(self.detached.entries.len() as u32));
        if let Some((number, entry)) = self.detached.entries.get(index) {
            self.detached.indexes.insert(entry.payment.key.clone(), index);
            self.staged
                .write(build_key(index), &(number, &entry.payment, entry.to_stored_status()));
        }
    }
}
