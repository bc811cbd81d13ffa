//! The damage that the scrub has found, and its repair with the copies that the relay fetches.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use parking_lot::Mutex;
use quorumpay_ledger::{AccountFinder, RecordConverter, encode_archived_record};
use quorumpay_protocol::{
    ArchivePosition, ChainHash, Network,
    limits::{MAX_FRAME_BYTES, MAX_LIST_LENGTH},
    repair::{Damage, Replacement},
};
use quorumpay_storage::ArchiveEntry;

use super::archives::Archives;

/// One 4 KiB sector touches this many index records.
const MAX_REBUILT_RECORDS: usize = 44;

/// Any thread may use it. A restart forgets it, and the scrub finds the damage again.
#[derive(Default)]
pub(crate) struct DamageSet {
    items: Mutex<BTreeSet<Damage>>,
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
        self.items.lock().is_empty()
    }

    fn remove_repaired(&self, damage: Damage) {
        self.items.lock().remove(&damage);
        tracing::warn!(?damage, "repaired damaged data");
        metrics::counter!("quorumpay_validator_repairs_total").increment(1);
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
        let (start, mut items) = (self.records.get_start().number, self.damage.items.lock());
        items.retain(|damage| match damage {
            Damage::Record { position, .. } => position.0 >= start,
            Damage::Chunk { root, .. } => self.checkpoints.find_file(root).is_some(),
        });
        items.iter().copied().collect()
    }

    /// Returns the position after the last damaged record, or 0.
    pub fn find_damage_end(&self) -> ArchivePosition {
        let get_end = |damage: &Damage| match damage {
            Damage::Record { position, .. } => Some(*position + 1),
            Damage::Chunk { .. } => None,
        };
        self.damage.items.lock().iter().rev().find_map(get_end).unwrap_or_default()
    }

    /// Rebuilds damaged index records from their payloads, whose votes take the place of the checksum.
    pub fn rebuild_index(&self, network: &Network, converter: &RecordConverter) {
        let _replacement = self.damage.replacement.lock();
        let parse_entry = |chain, mut payload: Vec<u8>| {
            payload.truncate(converter.measure_record(&payload)?);
            let id = converter.expand_record(&payload)?.verify(network)?.compute_id();
            anyhow::Ok(ArchiveEntry { id: id.0, chain: ChainHash(chain).extend(&id).0, payload })
        };
        let positions = self.list_damage().into_iter().filter_map(|damage| match damage {
            Damage::Record { position, id: None } => Some(position),
            _ => None,
        });
        for position in positions.take(MAX_REBUILT_RECORDS) {
            if self.records.rebuild_index_record(position.0, MAX_FRAME_BYTES, parse_entry).is_ok() {
                self.damage.remove_repaired(Damage::Record { position, id: None });
            }
        }
    }

    pub fn apply_replacement(
        &self,
        network: &Network,
        finder: &AccountFinder,
        replacement: Replacement,
    ) -> anyhow::Result<()> {
        let _replacement = self.damage.replacement.lock();
        let is_damaged = |damage| self.damage.items.lock().contains(&damage);
        let repaired = match replacement {
            Replacement::Record(position, record) => {
                let verified = record.decode()?.verify(network)?;
                let damage = Damage::Record { position, id: Some(verified.compute_id()) };
                let payload = encode_archived_record(finder, verified.record);
                (is_damaged(damage) && self.records.replace_payload(position.0, &payload)?)
                    .then_some(damage)
            }
            Replacement::Chunk(root, chunk) => {
                let damage = Damage::Chunk { root, index: chunk.index };
                (is_damaged(damage) && self.checkpoints.replace_chunk(&root, &chunk)?)
                    .then_some(damage)
            }
        };
        if let Some(damage) = repaired {
            self.damage.remove_repaired(damage);
        }
        Ok(())
    }
}
