//! The keys of the queued payments that a migration has left to the user's confirmation.

use std::collections::BTreeSet;

use super::{State, StoreKey};
use crate::{IdempotencyKey, Store};

impl<S: Store> State<S> {
    pub fn get_unconfirmed_keys(&self) -> &BTreeSet<IdempotencyKey> {
        self.unconfirmed_keys.as_ref().unwrap_or(const { &BTreeSet::new() })
    }

    pub fn retain_unconfirmed_keys(&mut self, is_retained: impl Fn(&IdempotencyKey) -> bool) {
        let keys = self.get_unconfirmed_keys();
        if !keys.iter().all(&is_retained) {
            self.set_unconfirmed_keys(
                keys.iter().filter(|key| is_retained(key)).cloned().collect(),
            );
        }
    }

    pub(super) fn remove_finished_unconfirmed_keys(&mut self) {
        if !self.get_unconfirmed_keys().is_empty() {
            let queued = BTreeSet::from_iter(
                self.queue.get_stored().iter().map(|each| each.payment.key.clone()),
            );
            self.retain_unconfirmed_keys(|key| queued.contains(key));
        }
    }

    pub(super) fn set_unconfirmed_keys(&mut self, keys: BTreeSet<IdempotencyKey>) {
        self.staged.write(StoreKey::UnconfirmedKeys, &keys);
        self.unconfirmed_keys = Some(keys);
    }
}
