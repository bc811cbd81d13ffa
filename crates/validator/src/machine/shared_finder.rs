//! The account index, as the threads that receive requests see it.

use std::sync::{Arc, Mutex, MutexGuard};

use quorumpay_ledger::{AccountFinder, AccountStore};

/// The latest [`AccountFinder`] of one validator. The state machine looks up the accounts that it lacks.
#[derive(Clone)]
pub struct SharedAccountFinder(Arc<Mutex<Arc<AccountFinder>>>);

impl SharedAccountFinder {
    pub(super) fn new(accounts: &AccountStore) -> Self {
        Self(Arc::new(Mutex::new(accounts.create_finder().into())))
    }

    pub(super) fn publish_accounts(&self, accounts: &AccountStore) {
        *self.lock_finder() = accounts.create_finder().into();
    }

    pub(super) fn get_latest(&self) -> Arc<AccountFinder> {
        self.lock_finder().clone()
    }

    fn lock_finder(&self) -> MutexGuard<'_, Arc<AccountFinder>> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }
}
