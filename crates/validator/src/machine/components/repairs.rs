//! Tells the relay what is damaged, and takes the copies that it has fetched.

use std::{collections::BTreeSet, mem};

use quorumpay_ledger::{AccountIndex, Ledger, RecordConverter};
use quorumpay_protocol::{
    ArchivePosition, LockPosition,
    message::Response,
    repair::{Damage, Replacement},
};

use super::archive_server::ArchiveServer;
use crate::machine::{
    admission::AdmissionPermit,
    context::Context,
    work::{damage::DamageSet, damaged_slot::DamagedSlot},
};

/// The search pauses while this many slots are damaged, because each repair reads them all.
const MAX_DAMAGED_SLOTS: usize = 256;

/// Finds the open slots to which damaged entries of the lock archive belong.
#[derive(Default)]
pub(crate) struct DamagedSlotSearch {
    numbers: BTreeSet<u64>,
    next_account: Option<AccountIndex>,
}

impl DamagedSlotSearch {
    /// Scans one page of slots, and returns whether another is due.
    pub fn run_step(&mut self, ledger: &Ledger, damage: &DamageSet) -> bool {
        if damage.list_slots().len() >= MAX_DAMAGED_SLOTS {
            return false;
        }
        let start = self.next_account.unwrap_or_else(|| {
            self.numbers = mem::take(&mut damage.unresolved_locks.lock());
            AccountIndex(0)
        });
        let Some(last) = self.numbers.last() else { return false };
        let (slots, next) = ledger.get_locks().list_slots_before(LockPosition(last + 1), start);
        for (account, positions) in slots {
            if positions.iter().any(|position| self.numbers.contains(&position.0)) {
                damage.insert_damage(Damage::Lock(ledger.get_locks().identify_lock(account).slot));
            }
        }
        self.next_account = next;
        next.is_some()
    }

    /// Returns the last damaged entry, once the search has ended and no open slot has damage.
    pub fn find_last_unreferenced(&self, damage: &DamageSet) -> Option<u64> {
        let last = damage.locks.lock().last().copied()?;
        let has_ended = self.next_account.is_none() && damage.unresolved_locks.lock().is_empty();
        (has_ended && damage.list_slots().is_empty()).then_some(last)
    }
}

/// Appends the copies that could not be written in place to the lock archive.
pub(crate) fn relocate_refetched_slots(ledger: &mut Ledger, damage: &DamageSet) {
    let slots = mem::take(&mut *damage.refetched_slots.lock());
    for (slot, transfers) in slots {
        if let Some(account) = ledger.get_accounts().find_account(&slot.sender) {
            ledger.relocate_slot(account, &transfers);
        }
    }
}

/// Rebuilds index records, applies `replacement`, and answers with the remaining damage.
pub(crate) fn repair_damage(
    context: &Context,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    replacement: Option<Replacement>,
) {
    let (archives, network) = (server.get_archives().clone(), context.signer.network.clone());
    let replacement = replacement.map(|copy| (copy, context.ledger.get_accounts().create_finder()));
    let converter = RecordConverter::new(context.ledger.get_accounts());
    let slots = archives.damage.list_slots().into_iter();
    let slots = Vec::from_iter(slots.map(|slot| DamagedSlot::new(&context.ledger, slot)));
    server.queue_query_after_commit(context, permit, move |reader| {
        archives.rebuild_index(&network, &converter);
        if let Some((replacement, finder)) = replacement
            && let Err(error) = archives.apply_replacement(&network, &finder, &slots, replacement)
        {
            tracing::warn!("cannot use another validator's copy of damaged data: {error:#}");
        }
        archives.remove_readable_damage();
        for intact in slots.iter().filter(|slot| slot.is_intact(reader, network.get_id())) {
            archives.damage.remove_damage(Damage::Lock(intact.slot));
        }
        let archive_end = ArchivePosition(archives.records.get_length());
        let (mut items, refetched) =
            (archives.list_damage(), archives.damage.refetched_slots.lock());
        items.retain(|item| !matches!(item, Damage::Lock(slot) if refetched.contains_key(slot)));
        Ok(Response::Damage { items, archive_end })
    });
}
