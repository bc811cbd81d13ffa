//! The damage that the scrub has found, and its repair with the copies that the relay fetches.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::Context;
use parking_lot::Mutex;
use quorumpay_ledger::{
    AccountFinder, ArchivedTransfer, LockEntryFormat, RecordConverter, encode_archived_record,
    read_lock_entry,
};
use quorumpay_protocol::{
    ArchivePosition, ChainHash, EncodedRecord, Hash, LockPosition, Network, RecordId, Slot,
    limits::{MAX_FRAME_BYTES, MAX_LIST_LENGTH},
    repair::{Damage, Replacement},
};
use quorumpay_storage::{ArchiveEntry, ArchiveReader};

use super::{archives::Archives, damaged_slot::DamagedSlot};

/// One 4 KiB sector touches this many index records.
const MAX_REBUILT_RECORDS: usize = 44;

/// Any thread may use it. A restart forgets it, and the scrub finds the damage again.
#[derive(Default)]
pub(crate) struct DamageSet {
    items: Mutex<BTreeSet<Damage>>,
    /// The numbers of the damaged entries of the lock archive.
    pub locks: Mutex<BTreeSet<u64>>,
    /// Those of `locks` whose slots the state thread has yet to search for.
    pub unresolved_locks: Mutex<BTreeSet<u64>>,
    /// All entries of the damaged slots that the state thread has yet to relocate.
    pub refetched_slots: Mutex<BTreeMap<Slot, Vec<ArchivedTransfer>>>,
    /// Held during the I/O of a replacement.
    replacement: Mutex<()>,
    is_snapshot_damaged: AtomicBool,
}

impl DamageSet {
    /// A full set drops its oldest record, until a later pass of the scrub.
    pub fn insert_damage(&self, damage: Damage) {
        let mut items = self.items.lock();
        if items.insert(damage) && items.len() > MAX_LIST_LENGTH {
            items.pop_first();
        }
    }

    pub fn is_empty(&self) -> bool {
        let has_locks = !self.locks.lock().is_empty();
        !has_locks && self.items.lock().is_empty()
    }

    pub fn list_slots(&self) -> Vec<Slot> {
        let get_slot = |damage: &Damage| match damage {
            Damage::Lock(slot) => Some(*slot),
            Damage::Record { .. } | Damage::Chunk { .. } => None,
        };
        self.items.lock().iter().filter_map(get_slot).collect()
    }

    pub fn remove_damage(&self, damage: Damage) {
        self.items.lock().remove(&damage);
    }

    fn remove_repaired(&self, damage: Damage) {
        self.remove_damage(damage);
        report_repair(damage);
    }

    pub fn contains_record(&self, position: ArchivePosition) -> bool {
        let [start, end] =
            [position, position + 1].map(|position| Damage::Record { position, id: None });
        self.items.lock().range(start..end).next().is_some()
    }

    /// Sets whether the next snapshot must share no file with the last, and returns the previous value.
    pub fn set_snapshot_damaged(&self, is_damaged: bool) -> bool {
        self.is_snapshot_damaged.swap(is_damaged, Relaxed)
    }
}

impl Archives {
    /// Returns the damage of the data that is neither pruned nor repaired.
    pub fn list_damage(&self) -> Vec<Damage> {
        let lock_start = self.locks.get_start().number;
        self.damage.locks.lock().retain(|number| *number >= lock_start);
        let (start, mut items) = (self.records.get_start().number, self.damage.items.lock());
        items.retain(|damage| match damage {
            Damage::Record { position, .. } => position.0 >= start,
            Damage::Chunk { root, .. } => self.checkpoints.find_file(root).is_some(),
            Damage::Lock(_) => true,
        });
        items.iter().copied().collect()
    }

    /// Forgets the damage of entries and chunks that are readable again.
    pub fn remove_readable_damage(&self) {
        for damage in self.list_damage() {
            let is_readable = match damage {
                Damage::Record { position, .. } => self.records.read_entry(position.0).is_ok(),
                Damage::Chunk { root, index } => self
                    .checkpoints
                    .find_file(&root)
                    .is_some_and(|file| file.read_rows(index).is_ok()),
                Damage::Lock(_) => false,
            };
            if is_readable {
                self.damage.remove_damage(damage);
            }
        }
        let mut readable = self.damage.locks.lock().clone();
        readable.retain(|number| self.locks.read_entry(*number).is_ok());
        self.damage.locks.lock().retain(|number| !readable.contains(number));
    }

    /// Returns the position after the last damaged record, or 0.
    pub fn find_damage_end(&self) -> ArchivePosition {
        let get_end = |damage: &Damage| match damage {
            Damage::Record { position, .. } => Some(*position + 1),
            Damage::Chunk { .. } | Damage::Lock(_) => None,
        };
        self.damage.items.lock().iter().rev().find_map(get_end).unwrap_or_default()
    }

    /// Rebuilds damaged index records from their payloads, whose signatures take the place of the checksum.
    pub fn rebuild_index(&self, network: &Network, converter: &RecordConverter) {
        let _replacement = self.damage.replacement.lock();
        let records = self.list_damage().into_iter().filter_map(|damage| match damage {
            Damage::Record { position, id: None } => Some(position.0),
            _ => None,
        });
        let identify_record = |chain: ChainHash, payload: &mut Vec<u8>| {
            payload.truncate(converter.measure_record(payload)?);
            let id = converter.expand_record(payload)?.verify(network)?.compute_id();
            Ok((id.0, chain.extend(&id).0))
        };
        for number in rebuild_records(&self.records, records, identify_record) {
            self.damage
                .remove_repaired(Damage::Record { position: ArchivePosition(number), id: None });
        }
        let mut locks = self.damage.locks.lock().clone();
        // Beside an intact index record, a validly signed payload is a stale one.
        locks.retain(|number| self.locks.read_index(*number, 1).is_err());
        let identify_lock = |chain, payload: &mut Vec<u8>| {
            let mut rest = &payload[..];
            let signed = read_lock_entry(&self.accounts.get_latest(), &mut rest)?;
            payload.truncate(payload.len() - rest.len());
            let id =
                signed.verify(network.get_id()).context("the sender's signature is invalid")?;
            Ok(LockEntryFormat::from_payload(payload).link_entry(chain, id))
        };
        for number in rebuild_records(&self.locks, locks.into_iter(), identify_lock) {
            self.damage.locks.lock().remove(&number);
            report_repair(LockPosition(number));
        }
    }

    /// Replaces the records from `position`, whose ids are lost, if `copies` fit the next one's chain hash.
    fn replace_unidentified(
        &self,
        position: ArchivePosition,
        copies: Vec<(RecordId, Vec<u8>)>,
    ) -> anyhow::Result<bool> {
        let mut chain = ChainHash(self.records.read_chain(position.0)?);
        let entries = Vec::from_iter(copies.into_iter().map(|(id, payload)| {
            chain = chain.extend(&id);
            ArchiveEntry { id: id.0, chain: chain.0, payload }
        }));
        let next = self.records.read_index(position.0 + entries.len() as u64, 1)?.pop();
        Ok(next.is_some_and(|(next_id, expected)| chain.extend(&RecordId(next_id)).0 == expected)
            && self.records.replace_entries(position.0, &entries)?)
    }

    /// `slots` are the damaged ones.
    pub fn apply_replacement(
        &self,
        network: &Network,
        finder: &AccountFinder,
        slots: &[DamagedSlot],
        replacement: Replacement,
    ) -> anyhow::Result<()> {
        let _replacement = self.damage.replacement.lock();
        let is_damaged = |damage: &Damage| self.damage.items.lock().contains(damage);
        let verify_record = |record: EncodedRecord| {
            let verified = record.decode()?.verify(network)?;
            anyhow::Ok((verified.compute_id(), encode_archived_record(finder, verified.record)))
        };
        match replacement {
            Replacement::Record(position, record) => {
                let (id, payload) = verify_record(record)?;
                let damage = Damage::Record { position, id: Some(id) };
                if is_damaged(&damage) && self.records.replace_payload(position.0, &payload)? {
                    self.damage.remove_repaired(damage);
                }
            }
            Replacement::Records(position, records) => {
                let run =
                    Vec::from_iter((position.0..u64::MAX).take(records.len()).map(|number| {
                        Damage::Record { position: ArchivePosition(number), id: None }
                    }));
                let copies = records.into_iter().map(verify_record).collect::<Result<_, _>>()?;
                if !run.is_empty()
                    && run.iter().all(is_damaged)
                    && self.replace_unidentified(position, copies)?
                {
                    run.into_iter().for_each(|damage| self.damage.remove_repaired(damage));
                }
            }
            Replacement::Chunk(root, chunk) => {
                let damage = Damage::Chunk { root, index: chunk.index };
                if is_damaged(&damage) && self.checkpoints.replace_chunk(&root, &chunk)? {
                    self.damage.remove_repaired(damage);
                }
            }
            Replacement::Lock(slot, status) => {
                if let Some(damaged) = slots.iter().find(|damaged| damaged.slot == slot) {
                    damaged.restore_entries(self, network.get_id(), status)?;
                }
            }
        }
        Ok(())
    }
}

/// Returns those of `numbers` whose index record it has rebuilt. `identify_payload` verifies the
/// payload with which its argument starts, truncates the argument to that, and returns the id and the chain hash
/// that follow the given one.
fn rebuild_records(
    archive: &ArchiveReader,
    numbers: impl Iterator<Item = u64>,
    identify_payload: impl Fn(ChainHash, &mut Vec<u8>) -> anyhow::Result<(Hash, Hash)>,
) -> Vec<u64> {
    let parse_entry = |chain, mut payload| {
        let (id, chain) = identify_payload(ChainHash(chain), &mut payload)?;
        anyhow::Ok(ArchiveEntry { id, chain, payload })
    };
    let rebuild_record =
        |number: &u64| archive.rebuild_index_record(*number, MAX_FRAME_BYTES, parse_entry).is_ok();
    numbers.filter(rebuild_record).take(MAX_REBUILT_RECORDS).collect()
}

pub(super) fn report_repair(damage: impl std::fmt::Debug) {
    tracing::warn!(?damage, "repaired damaged data");
    crate::scrub::record_repair();
}
