//! Restores the lock archive's entries of one open slot from another validator's copies.

use quorumpay_ledger::{Ledger, LockIdentity, SlotLocation, TransferLocation, encode_lock_entry};
use quorumpay_protocol::{
    ChainHash, LockPosition, NetworkId, RecordId, SignedTransfer, Slot, message::SlotStatus,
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
    /// the lock, and the index records identify the transfers of a proof.
    pub fn restore_entries(
        &self,
        archives: &Archives,
        network_id: &NetworkId,
        status: SlotStatus,
    ) -> anyhow::Result<()> {
        let SlotStatus::Open { lock, proof } = status else { return Ok(()) };
        for copy in proof.into_iter().flat_map(|proof| proof.0).chain(lock.map(|lock| *lock)) {
            let Some(id) = copy.verify(network_id) else { continue };
            let Some(position @ LockPosition(number)) =
                self.find_position(archives, network_id, &copy)
            else {
                continue;
            };
            let (locks, payload) = (&archives.locks, encode_lock_entry(&copy));
            let is_written = if has_id(archives, position, id.0) {
                locks.read_entry(number).is_err() && locks.replace_payload(number, &payload)?
            } else {
                let chain = ChainHash(locks.read_chain(number)?).extend(&RecordId(id.0));
                locks.replace_entries(
                    number,
                    &[ArchiveEntry { id: id.0, chain: chain.0, payload }],
                )?
            };
            if is_written {
                report_repair(position);
            }
        }
        Ok(())
    }

    fn find_position(
        &self,
        archives: &Archives,
        network_id: &NetworkId,
        copy: &SignedTransfer,
    ) -> Option<LockPosition> {
        let SlotLocation::Open { lock, proof } = &self.location else { return None };
        let get_position = |location: &TransferLocation| match location {
            TransferLocation::Archive(position) => Some(*position),
            TransferLocation::Memory(_) => None,
        };
        let lock_position = lock.as_ref().and_then(get_position);
        if let Some((identity, _)) = &self.reported
            && identity.matches_transfers(network_id, std::slice::from_ref(copy))
        {
            return lock_position;
        }
        proof.iter().flatten().filter_map(get_position).find(|position| {
            Some(*position) != lock_position
                && *copy.transfer.get_slot() == self.slot
                && has_id(archives, *position, copy.transfer.compute_id(network_id).0)
        })
    }
}

fn has_id(archives: &Archives, position: LockPosition, expected_id: [u8; 32]) -> bool {
    matches!(archives.locks.read_index(position.0, 1).as_deref(), Ok([(id, _)]) if *id == expected_id)
}
