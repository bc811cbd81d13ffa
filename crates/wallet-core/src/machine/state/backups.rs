//! What a store knows about its backups, and whether it is one.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{State, StoreKey};
use crate::{Store, WalletError};

/// How another copy that has one of the unfinished payments may differ from this store.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BackupDifferences {
    /// Its device number, if this store has got another since.
    pub former_number: Option<u8>,
    /// It takes this store's transfers for another device's, and no closed slot has stopped it yet.
    pub needs_closed_slot: bool,
    /// It has the payment with a later expiry time, or with none.
    pub has_later_expiry: bool,
    /// It is the store from which this one was copied, and may have stayed open since it accepted the payment.
    pub has_original: bool,
}

impl<S: Store> State<S> {
    /// Follows the loading of the payments. An idle store without an identity needs no read.
    pub(super) fn load_backups(&mut self) -> Result<(), WalletError> {
        if self.has_stored_payments() {
            let stored = self.staged.read(&self.store, StoreKey::BackupDifferences)?;
            self.backups = stored.unwrap_or_default();
            self.committed_backups = self.backups;
        }
        let identity = self.store.get_identity().filter(|_| self.store.has_durable_identity());
        if let Some(identity) = identity.filter(|identity| !identity.is_empty()) {
            self.has_queue_identity = true;
            let stored: Option<Vec<u8>> = self.staged.read(&self.store, StoreKey::QueueIdentity)?;
            self.new_queue_identity =
                (stored.as_ref() != Some(&identity)).then_some((identity, stored.is_some()));
            self.backups.has_original |=
                matches!(self.new_queue_identity, Some((_, true))) && self.has_stored_payments();
        }
        Ok(())
    }

    /// Returns whether a copy of this store can tell that it is one.
    pub fn has_queue_identity(&self) -> bool {
        self.has_queue_identity
    }

    pub fn has_stored_payments(&self) -> bool {
        !self.queue.get_stored().is_empty() || !self.detached.is_empty()
    }

    /// Returns whether the queue has payments of the store from which this one was copied.
    pub fn has_copied_payments(&self) -> bool {
        matches!(self.new_queue_identity, Some((_, true))) && self.queue.count_loaded() > 0
    }

    /// Precedes a commit. The identity alone causes none.
    pub(super) fn stage_backups(&mut self) {
        if !self.has_stored_payments() {
            self.backups = BackupDifferences::default();
        }
        if std::mem::replace(&mut self.committed_backups, self.backups) != self.backups {
            self.staged.write(StoreKey::BackupDifferences, &self.backups);
        }
        if !self.staged.0.is_empty()
            && !self.has_copied_payments()
            && let Some((identity, _)) = self.new_queue_identity.take()
        {
            self.staged.write(StoreKey::QueueIdentity, &identity);
        }
    }
}
