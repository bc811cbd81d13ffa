//! The [`SlotEntry`]s of archived slots. Memory has the entries, and the lock archive their transfers.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    LockPosition, SignedTransfer, TransferId, compact::AccountIndex, recovery::SlotEntry,
};

use crate::local::change_log::ChangeLog;

/// A transfer with at least one entry.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StoredEntries {
    pub id: TransferId,
    /// Its own copy in the lock archive, or `None` if it is the transfer that the slot was locked on.
    pub position: Option<LockPosition>,
    pub entries: Vec<SlotEntry>,
}

/// The entries of one slot. Snapshots and reports in progress share them.
pub type SlotEntries = Arc<Vec<StoredEntries>>;

/// How an offered entry relates to one that the same slot stores, for any transfer.
#[derive(PartialEq)]
enum Precedence {
    Independent,
    KeepStored,
    ReplaceStored,
}

/// This rule bounds the entries of a slot: a faulty validator can replace only its own lock vote.
fn compare_entries(offered: &SlotEntry, stored: &SlotEntry) -> Precedence {
    match (offered, stored) {
        (SlotEntry::LockVote(offered), SlotEntry::LockVote(stored)) => {
            if offered.signer != stored.signer {
                Precedence::Independent
            } else if offered.body.incarnation > stored.body.incarnation {
                Precedence::ReplaceStored
            } else {
                Precedence::KeepStored
            }
        }
    }
}

#[derive(Default)]
pub struct EntryTable {
    slots: BTreeMap<AccountIndex, SlotEntries>,
    transfer_count: u64,
}

impl EntryTable {
    pub fn get_transfer_count(&self) -> u64 {
        self.transfer_count
    }

    pub fn get_slot(&self, account: AccountIndex) -> SlotEntries {
        self.slots.get(&account).cloned().unwrap_or_default()
    }

    pub fn list_slots(&self) -> Vec<(AccountIndex, SlotEntries)> {
        self.slots.iter().map(|(account, slot)| (*account, slot.clone())).collect()
    }

    pub fn iter_transfers(&self, account: AccountIndex) -> impl Iterator<Item = &StoredEntries> {
        self.slots.get(&account).into_iter().flat_map(|slot| slot.iter())
    }

    pub fn is_new(&self, account: AccountIndex, offered: &SlotEntry) -> bool {
        is_new(self.iter_transfers(account), offered)
    }

    pub fn set_slot(&mut self, account: AccountIndex, slot: SlotEntries) {
        self.take_slot(account);
        self.transfer_count += slot.len() as u64;
        if !slot.is_empty() {
            self.slots.insert(account, slot);
        }
    }

    pub fn take_slot(&mut self, account: AccountIndex) -> Option<SlotEntries> {
        self.slots.remove(&account).inspect(|slot| self.transfer_count -= slot.len() as u64)
    }

    /// Adds the `offered` entries of the transfer `id`, and drops each transfer whose last entry they replace.
    /// `position` matters only for a transfer without entries.
    pub fn insert_entries(
        &mut self,
        account: AccountIndex,
        id: TransferId,
        position: Option<LockPosition>,
        offered: &[SlotEntry],
    ) {
        self.update_slot(account, |slot| {
            for entry in offered {
                if !is_new(slot.iter(), entry) {
                    continue;
                }
                for StoredEntries { entries, .. } in slot.iter_mut() {
                    entries.retain(|old| compare_entries(entry, old) == Precedence::Independent);
                }
                match slot.iter_mut().find(|stored| stored.id == id) {
                    Some(stored) => stored.entries.push(entry.clone()),
                    None => slot.push(StoredEntries { id, position, entries: vec![entry.clone()] }),
                }
            }
            slot.retain(|stored| !stored.entries.is_empty());
        });
    }

    /// Archives the transfer at `position` again. Without a `copy` that has its id, its entries are dropped.
    pub fn relocate_transfer(
        &mut self,
        log: &mut ChangeLog,
        account: AccountIndex,
        position: LockPosition,
        copy: Option<&(TransferId, SignedTransfer)>,
    ) {
        self.update_slot(account, |slot| {
            let Some(index) = slot.iter().position(|stored| stored.position == Some(position))
            else {
                return;
            };
            match copy.filter(|(id, _)| *id == slot[index].id) {
                Some((id, signed)) => {
                    slot[index].position = Some(log.archive_transfer(*id, signed))
                }
                None => _ = slot.remove(index),
            }
        });
    }

    fn update_slot(&mut self, account: AccountIndex, update: impl FnOnce(&mut Vec<StoredEntries>)) {
        let mut slot = self.take_slot(account).unwrap_or_default();
        update(Arc::make_mut(&mut slot));
        self.set_slot(account, slot);
    }
}

fn is_new<'a>(slot: impl Iterator<Item = &'a StoredEntries>, offered: &SlotEntry) -> bool {
    slot.flat_map(|transfer| &transfer.entries)
        .all(|stored| compare_entries(offered, stored) != Precedence::KeepStored)
}
