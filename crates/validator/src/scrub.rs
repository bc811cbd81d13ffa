//! Reads all stored data in the background, so that damage is found before the data is needed.
//!
//! | data | local repair | otherwise |
//! | --- | --- | --- |
//! | snapshot | one block of each file | a new snapshot |
//! | header of the log or of an archive, footer of a checkpoint | from memory | |
//! | log frame | none | a new snapshot |
//! | record | one bit, or the index record | another validator's copy |
//! | archived lock | one bit, or the index record | another validator's copy, while the slot is open |
//! | checkpoint chunk | none | another validator's copy |

use std::sync::{Arc, atomic::Ordering::SeqCst};

use metrics::{counter, gauge};
use quorumpay_protocol::{ArchivePosition, RecordId, limits::MAX_LIST_LENGTH, repair::Damage};
use quorumpay_storage::{
    ArchiveReader, Disk, EntryState, LogScrubber, SnapshotReader, StorageError, repair_snapshot,
};

use crate::{machine::Archives, store::StoreStatus};

/// A pass checks for failed reads after this many entries: about a second of full batches.
const CHECK_INTERVAL_ENTRIES: u64 = 256;

/// The time also shows a repair that precedes the first scrape.
pub(crate) fn record_repair() {
    counter!("quorumpay_validator_repairs_total").increment(1);
    gauge!("quorumpay_validator_repair_time_seconds")
        .set(std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
}

/// The validator is stopping.
pub struct Stopped;

/// The thread that runs a [`Scrubber`].
pub trait ScrubHost {
    /// Waits as long as the rate limit requires after a read of `byte_count` bytes.
    fn pace_read(&mut self, byte_count: usize) -> Result<(), Stopped>;
    /// Delivers [`crate::Event::SnapshotDamaged`].
    fn request_snapshot(&mut self);
}

#[derive(Clone, Copy, Debug)]
enum ArchiveKind {
    Locks,
    Records,
}

pub struct Scrubber {
    data: Arc<dyn Disk>,
    log: LogScrubber,
    store_status: Arc<StoreStatus>,
    archives: Archives,
}

impl Scrubber {
    pub(crate) fn new(
        data: Arc<dyn Disk>,
        store_status: Arc<StoreStatus>,
        archives: Archives,
    ) -> Result<Self, StorageError> {
        let log = LogScrubber::open(data.clone())?;
        Ok(Self { data, log, store_status, archives })
    }

    /// Verifies everything once: first what a restart needs, then the history from new to old.
    pub fn run_pass(&mut self, host: &mut impl ScrubHost) -> Result<(), Stopped> {
        self.archives.remove_readable_damage();
        self.scrub_headers();
        self.scrub_snapshot(host)?;
        self.scrub_log(host)?;
        self.scrub_archive(ArchiveKind::Locks, host)?;
        self.scrub_checkpoints(host)?;
        self.scrub_archive(ArchiveKind::Records, host)
    }

    /// Finds the damage that a query has met, ahead of the pass.
    pub fn follow_failed_reads(&mut self, host: &mut impl ScrubHost) -> Result<(), Stopped> {
        for kind in [ArchiveKind::Locks, ArchiveKind::Records] {
            let archive = self.get_archive(kind);
            let Some(start) = archive.take_failed_read() else { continue };
            let mut entries = start..archive.get_length();
            for number in entries.by_ref().take(MAX_LIST_LENGTH) {
                let Some(byte_count) = self.scrub_entry(kind, number) else { break };
                host.pace_read(byte_count)?;
            }
            self.scrub_until_intact(kind, entries, host)?;
            self.scrub_until_intact(kind, (archive.get_start().number..start).rev(), host)?;
        }
        let (slots, others): (Vec<_>, Vec<_>) = self
            .archives
            .list_damage()
            .into_iter()
            .partition(|item| matches!(item, Damage::Lock(_)));
        // A slot's entry is among the damaged ones too, unless it is stale.
        let count = others.len() + slots.len().max(self.archives.damage.locks.lock().len());
        gauge!("quorumpay_validator_damaged_items").set(count as f64);
        Ok(())
    }

    /// One damaged block spans many entries.
    fn scrub_until_intact(
        &self,
        kind: ArchiveKind,
        numbers: impl Iterator<Item = u64>,
        host: &mut impl ScrubHost,
    ) -> Result<(), Stopped> {
        let numbers = numbers.take(MAX_LIST_LENGTH);
        let mut damaged = numbers.take_while(|number| self.scrub_entry(kind, *number).is_none());
        damaged.try_for_each(|_| host.pace_read(0))
    }

    fn scrub_headers(&self) {
        let headers = [
            ("log", self.log.scrub_header()),
            ("record archive", self.archives.records.scrub_header()),
            ("lock archive", self.archives.locks.scrub_header()),
        ];
        let checkpoints = &self.archives.checkpoints;
        let footers = (checkpoints.list_files().into_iter())
            .map(|file| ("checkpoint", checkpoints.scrub_footer(&file.get_checkpoint().root)));
        let headers = headers.map(|(owner, result)| (owner, result.map_err(Into::into)));
        for (owner, result) in headers.into_iter().chain(footers) {
            match result {
                Ok(false) => continue,
                Ok(true) => tracing::warn!(owner, "rewrote a damaged header; check the disk"),
                Err(error) => {
                    tracing::error!(owner, %error, "cannot repair a header; check the disk")
                }
            }
            record_repair();
        }
    }

    fn scrub_log(&self, host: &mut impl ScrubHost) -> Result<(), Stopped> {
        // The earlier steps have reported a damaged header or snapshot.
        let Ok(mut scan) = self.log.start_scan(self.store_status.commit_count.load(SeqCst)) else {
            return Ok(());
        };
        let error = loop {
            match scan.verify_frame() {
                Ok(None) => return Ok(()),
                Ok(Some(byte_count)) => host.pace_read(byte_count)?,
                Err(error) => break error,
            }
        };
        tracing::error!(%error, "the log is damaged, and a snapshot will replace it; check the disk");
        record_repair();
        host.request_snapshot();
        Ok(())
    }

    fn scrub_snapshot(&self, host: &mut impl ScrubHost) -> Result<(), Stopped> {
        let open_newest = || SnapshotReader::open_newest(&self.data);
        let error = match open_newest() {
            Ok(None) => return Ok(()),
            Err(error) => error,
            Ok(Some(mut snapshot)) => loop {
                match snapshot.read_chunk() {
                    Ok(None) => return Ok(()),
                    Ok(Some(chunk)) => host.pace_read(chunk.len())?,
                    // Only a missing part can be the effect of a newer snapshot. That inherits a damaged one.
                    Err(error @ StorageError::Missing(_)) => match open_newest() {
                        Ok(Some(newer)) if newer.get_position() != snapshot.get_position() => {
                            snapshot = newer
                        }
                        _ => break error,
                    },
                    Err(error) => break error,
                }
            },
        };
        tracing::error!(%error, "the snapshot is damaged, and is being repaired; check the disk");
        record_repair();
        if repair_snapshot(&*self.data).unwrap_or(false) {
            return self.scrub_snapshot(host);
        }
        self.archives.damage.set_snapshot_damaged(true);
        host.request_snapshot();
        Ok(())
    }

    fn scrub_checkpoints(&self, host: &mut impl ScrubHost) -> Result<(), Stopped> {
        for file in self.archives.checkpoints.list_files() {
            for index in 0..file.get_checkpoint().get_chunk_count() {
                match file.read_rows(index) {
                    Ok(rows) => host.pace_read(size_of_val(&rows[..]))?,
                    Err(error) => {
                        tracing::error!(name = file.get_name(), %error, "a checkpoint is damaged; check the disk");
                        let root = file.get_checkpoint().root;
                        self.archives.damage.insert_damage(Damage::Chunk { root, index });
                    }
                }
            }
        }
        Ok(())
    }

    fn scrub_archive(
        &mut self,
        kind: ArchiveKind,
        host: &mut impl ScrubHost,
    ) -> Result<(), Stopped> {
        let segments = self.get_archive(kind).list_segments();
        for number in segments.into_iter().rev().flat_map(|segment| segment.entries) {
            host.pace_read(self.scrub_entry(kind, number).unwrap_or(0))?;
            if number % CHECK_INTERVAL_ENTRIES == 0 {
                self.follow_failed_reads(host)?;
            }
        }
        Ok(())
    }

    /// Returns the size of the entry if it was intact.
    fn scrub_entry(&self, kind: ArchiveKind, number: u64) -> Option<usize> {
        let (archive, position) = (self.get_archive(kind), ArchivePosition(number));
        // The search for a flipped bit is too slow to repeat.
        let is_known = match kind {
            ArchiveKind::Locks => self.archives.damage.locks.lock().contains(&number),
            ArchiveKind::Records => self.archives.damage.contains_record(position),
        };
        match (!is_known).then(|| archive.scrub_entry(number))? {
            Ok(EntryState::Intact { byte_count }) => return Some(byte_count),
            Err(StorageError::Pruned { .. }) => {}
            Ok(EntryState::Corrected) => {
                tracing::warn!(
                    ?kind,
                    number,
                    "corrected a flipped bit in an archive; check the disk"
                );
                record_repair();
            }
            // An unreadable sector gives an I/O error.
            result @ (Ok(EntryState::Damaged) | Err(_)) => {
                tracing::error!(
                    ?kind,
                    number,
                    ?result,
                    "an archive entry is damaged; check the disk"
                );
                match kind {
                    ArchiveKind::Locks => {
                        self.archives.damage.locks.lock().insert(number);
                        self.archives.damage.unresolved_locks.lock().insert(number);
                    }
                    ArchiveKind::Records => {
                        let id = archive.read_index(number, 1).ok().map(|ids| RecordId(ids[0].0));
                        self.archives.damage.insert_damage(Damage::Record { position, id });
                    }
                }
            }
        }
        None
    }

    fn get_archive(&self, kind: ArchiveKind) -> ArchiveReader {
        match kind {
            ArchiveKind::Locks => self.archives.locks.clone(),
            ArchiveKind::Records => self.archives.records.clone(),
        }
    }
}
