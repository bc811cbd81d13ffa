//! Restores the lock archive's entries of one open slot from another validator's copies.

use std::collections::BTreeMap;

use quorumpay_ledger::{
    ArchivedTransfer, Ledger, LockEntryFormat, LockIdentity, SlotLocation, TransferLocation,
};
use quorumpay_protocol::{
    ChainHash, LockPosition, NetworkId, SignedTransfer, Slot, TransferId, message::SlotStatus,
};
use quorumpay_storage::ArchiveEntry;

use super::{
    archives::{Archives, MeteredArchives},
    damage::report_repair,
};

/// What the ledger retains of a slot.
pub(crate) struct DamagedSlot {
    pub slot: Slot,
    location: SlotLocation,
    reported: Option<(LockIdentity, Vec<TransferLocation>)>,
}

impl DamagedSlot {
    pub fn new(ledger: &Ledger, slot: Slot) -> Self {
        let location = ledger.get_locks().locate_slots(&[slot]).remove(0);
        Self { slot, location, reported: ledger.get_locks().find_archived_lock(&slot) }
    }

    /// Returns whether slot queries and reports can read what they need.
    pub fn is_intact(&self, archives: &mut MeteredArchives, network_id: &NetworkId) -> bool {
        archives.read_slot(self.location.clone()).is_ok()
            && self.reported.as_ref().is_none_or(|(identity, locations)| {
                archives.read_lock(network_id, identity, locations.clone()).is_ok()
            })
    }

    /// Writes those transfers of `status` that the slot has stored before. The fingerprint identifies
    /// the lock, and the index records identify the transfers of a proof. A slot that is still
    /// unreadable or stale is queued for relocation.
    pub fn restore_entries(
        &self,
        archives: &Archives,
        network_id: &NetworkId,
        status: SlotStatus,
    ) -> anyhow::Result<()> {
        let SlotStatus::Open { lock, proof } = status else { return Ok(()) };
        let copies = proof.into_iter().flat_map(|proof| proof.0).chain(lock.map(|lock| *lock));
        let copies = Vec::from_iter(copies.filter(|copy| {
            *copy.transfer.get_slot() == self.slot && copy.verify(network_id).is_some()
        }));
        // The next start would complete a truncated fingerprint from a rewritten index record.
        let locked_id = self.reported.as_ref().and_then(|(identity, _)| identity.locked_id);
        let may_write_index = !locked_id.is_some_and(|locked_id| locked_id.is_truncated());
        for copy in &copies {
            let id = copy.transfer.compute_id(network_id);
            if let Some(position) = self.find_position(archives, network_id, copy)
                && (may_write_index || has_id(archives, position, id.0))
                && write_entry(archives, position, id, copy)?
            {
                report_repair(position);
            }
        }
        if let Some(entries) = self.collect_entries(archives, network_id, &copies) {
            archives.damage.refetched_slots.lock().insert(self.slot, entries);
            report_repair(self.slot);
        }
        Ok(())
    }

    /// Returns all entries of the slot, if some are unreadable or stale and `copies` can replace each of
    /// those. Only a lock needs the original: any two transfers are a proof, and any two funded ones make
    /// a recovery abstain.
    fn collect_entries(
        &self,
        archives: &Archives,
        network_id: &NetworkId,
        copies: &[SignedTransfer],
    ) -> Option<Vec<ArchivedTransfer>> {
        let SlotLocation::Open { lock, proof } = &self.location else { return None };
        let proof = Vec::from_iter(proof.iter().flatten().filter_map(get_position));
        let lock_position = lock.as_ref().and_then(get_position);
        let mut reader = MeteredArchives::new(archives.clone());
        let stored =
            BTreeMap::from_iter(proof.iter().copied().chain(lock_position).map(|position| {
                let signed = reader.read_transfer(TransferLocation::Archive(position)).ok();
                (position, signed.filter(|signed| self.accepts_entry(network_id, position, signed)))
            }));
        let mut entries = stored.clone();
        for copy in copies {
            if let Some(position) = self.find_position(archives, network_id, copy) {
                entries.get_mut(&position)?.get_or_insert_with(|| copy.clone());
            }
        }
        let compute_id = |signed: &SignedTransfer| signed.transfer.compute_id(network_id);
        for (position, other) in proof.iter().rev().zip(&proof) {
            let [id, other_id] = [position, other].map(|key| entries[key].as_ref().map(compute_id));
            if Some(*position) != lock_position && (id.is_none() || id == other_id) {
                let copy = copies.iter().find(|copy| {
                    Some(compute_id(copy)) != other_id
                        && self.accepts_entry(network_id, *position, copy)
                });
                entries.insert(*position, copy.cloned());
            }
        }
        if entries == stored {
            return None;
        }
        let entries = entries.into_iter();
        entries
            .map(|(position, signed)| Some((position, compute_id(signed.as_ref()?), signed?)))
            .collect()
    }

    /// Returns whether slot queries and reports can use `signed` as the entry at `position`.
    fn accepts_entry(
        &self,
        network_id: &NetworkId,
        position: LockPosition,
        signed: &SignedTransfer,
    ) -> bool {
        match &self.reported {
            Some((identity, locations))
                if locations.iter().any(|location| get_position(location) == Some(position)) =>
            {
                identity.accepts_transfer(network_id, signed)
            }
            _ => *signed.transfer.get_slot() == self.slot,
        }
    }

    fn find_position(
        &self,
        archives: &Archives,
        network_id: &NetworkId,
        copy: &SignedTransfer,
    ) -> Option<LockPosition> {
        let SlotLocation::Open { lock, proof } = &self.location else { return None };
        let lock_position = lock.as_ref().and_then(get_position);
        if let Some((identity, _)) = &self.reported
            && identity.matches_transfers(network_id, std::slice::from_ref(copy))
        {
            return lock_position;
        }
        proof.iter().flatten().filter_map(get_position).find(|position| {
            Some(*position) != lock_position
                && self.accepts_entry(network_id, *position, copy)
                && has_id(archives, *position, copy.transfer.compute_id(network_id).0)
        })
    }
}

fn get_position(location: &TransferLocation) -> Option<LockPosition> {
    match location {
        TransferLocation::Archive(position) => Some(*position),
        TransferLocation::Memory(_) => None,
    }
}

/// Returns whether it has replaced the entry. Without its own index record, that needs both neighbors'.
fn write_entry(
    archives: &Archives,
    position @ LockPosition(number): LockPosition,
    id: TransferId,
    copy: &SignedTransfer,
) -> anyhow::Result<bool> {
    let (locks, finder) = (&archives.locks, archives.accounts.get_latest());
    let encode_payload = |format: LockEntryFormat| {
        format.encode_payloads(&finder, std::slice::from_ref(copy)).remove(0)
    };
    if has_id(archives, position, id.0) {
        let payload = encode_payload(LockEntryFormat::from_hash(&locks.read_chain(number + 1)?));
        return Ok(locks.read_entry(number).is_err() && locks.replace_payload(number, &payload)?);
    }
    let result = locks.read_chain(number).and_then(|previous| {
        // The format changes once. A full payload does not fit in the first compact entry, which is relocated.
        let neighbor = match number {
            0 => locks.read_chain(locks.get_length().min(2))?,
            _ => previous,
        };
        let format = LockEntryFormat::from_hash(&neighbor);
        let (id, chain) = format.link_entry(ChainHash(previous), id);
        locks
            .replace_entries(number, &[ArchiveEntry { id, chain, payload: encode_payload(format) }])
    });
    match result {
        Err(error) if error.is_data_loss() => Ok(false),
        result => Ok(result?),
    }
}

fn has_id(archives: &Archives, position: LockPosition, expected_id: [u8; 32]) -> bool {
    matches!(archives.locks.read_index(position.0, 1).as_deref(), Ok([(id, chain)]) if *id == LockEntryFormat::from_hash(chain).truncate_hash(expected_id))
}
