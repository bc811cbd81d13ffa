//! Moves the entries of open slots to the end of the lock archive, so that its old segments can be pruned.
//!
//! It needs no log entry: a restart returns to the positions in the snapshot, which are not pruned yet.

use quorumpay_protocol::{
    Address, Amount, LockPosition, Memo, Output, Sequence, SignedTransfer, Slot, Transfer,
    TransferId, compact::AccountIndex,
};

use super::{
    migrations::{ABSENT_FINGERPRINT_HALF, LOST_FINGERPRINT_HALF},
    reader::LockReader,
    slot::ArchivedSlot,
    table::{LockTable, pack_slot},
};
use crate::{local::change_log::ChangeLog, replicated::AccountStore};

/// About a quarter of a millisecond of work, at two cache misses each.
const MAX_SCANNED_SLOTS: usize = 2048;

/// An entry of the lock archive.
pub type ArchivedTransfer = (LockPosition, TransferId, SignedTransfer);

/// Returns a transfer that decodes like any other entry, and has an invalid signature.
pub fn build_padding_transfer() -> SignedTransfer {
    let address = Address([0; 32]);
    let output = Output { recipient: address, amount: Amount(1), memo: Memo::default() };
    let transfer = Transfer::new(Slot { sender: address, sequence: Sequence::ZERO }, [output]);
    SignedTransfer {
        transfer: transfer.expect("it has one positive output"),
        signature: [0xff; 64],
    }
}

impl ArchivedSlot {
    /// Returns the distinct positions, ascending.
    fn list_positions(&self) -> Vec<LockPosition> {
        let mut positions = Vec::from_iter(self.proof.into_iter().flatten().chain(self.entry));
        positions.sort_unstable();
        positions.dedup();
        positions
    }
}

impl LockReader<'_> {
    /// Scans one page of the accounts from `start`, and returns those with a transfer before `boundary`,
    /// each with the positions of its lock and its proof. Also returns the `start` of the next page.
    pub fn list_slots_before(
        &self,
        boundary: LockPosition,
        start: AccountIndex,
    ) -> (Vec<(AccountIndex, Vec<LockPosition>)>, Option<AccountIndex>) {
        let mut accounts = self.locks.iter_archived_accounts(start);
        let slots = accounts.by_ref().take(MAX_SCANNED_SLOTS).filter_map(|account| {
            let positions = self.locks.get_archived_slot(self.accounts, account)?.list_positions();
            let others =
                self.locks.entries.iter_transfers(account).filter_map(|stored| stored.position);
            (others.chain(positions.first().copied()).min()? < boundary)
                .then_some((account, positions))
        });
        (slots.collect(), accounts.next())
    }

    /// Returns a position of the lock archive before which no slot has an entry.
    pub fn get_unreferenced_end(&self) -> LockPosition {
        self.locks.unreferenced_end
    }
}

impl LockTable {
    /// Archives `transfers` again, unless they are no longer exactly the entries of `account`.
    pub fn relocate_slot(
        &mut self,
        accounts: &mut AccountStore,
        log: &mut ChangeLog,
        account: AccountIndex,
        transfers: &[ArchivedTransfer],
    ) {
        let Some(mut slot) = self.get_archived_slot(accounts, account) else { return };
        if !transfers.iter().map(|(position, ..)| *position).eq(slot.list_positions()) {
            return;
        }
        // A repair accepts any transfer that matches the first half, so no start may complete it from that.
        if slot.entry.is_some() && slot.fingerprint.ends_with(&ABSENT_FINGERPRINT_HALF) {
            slot.fingerprint[16..].copy_from_slice(&LOST_FINGERPRINT_HALF);
        }
        for (old_position, id, signed) in transfers {
            let new_position = log.archive_transfer(*id, signed);
            let positions = slot.proof.iter_mut().flatten().chain(&mut slot.entry);
            positions
                .filter(|position| **position == *old_position)
                .for_each(|position| *position = new_position);
        }
        self.set_archived_slot(accounts, account, pack_slot(&slot));
    }
}
