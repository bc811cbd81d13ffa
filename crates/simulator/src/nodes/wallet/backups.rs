//! Backups of a wallet's store, which replace it while the lost store's requests are still in transit.

use rand::Rng;

use super::{Device, WalletNode};
use crate::{
    Counter,
    environment::{Environment, trace},
};

impl WalletNode {
    /// Follows the commit of new orders. Only a store that always agrees is safe to copy.
    pub(super) fn draw_backup(&mut self, environment: &mut Environment) {
        if matches!(self.device, Some(Device::Numbered(_))) && environment.scheduler.random.random()
        {
            self.backup = Some(self.contents.copy_contents());
        }
    }

    /// Precedes an opening.
    pub(super) fn draw_backup_restore(&mut self, environment: &mut Environment) {
        if let Some(backup) = self.backup.take_if(|_| environment.scheduler.random.random()) {
            trace!(environment.scheduler, "wallet {} restores a backup", self.index);
            environment.scheduler.coverage.increment(Counter::WalletBackupRestores);
            (self.contents, self.has_restored_backup) = (backup, true);
            self.revoked_slots.clear();
        }
    }
}
