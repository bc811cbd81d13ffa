//! Reads the archives, and counts the bytes that one job reads.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use quorumpay_checkpoint::CheckpointStore;
use quorumpay_ledger::{
    CheckpointTable, CoveredPrefix, LockIdentity, SharedAccountFinder, SlotLocation,
    TransferLocation, decode_lock_entry, read_lock_sender,
};
use quorumpay_protocol::{
    ArchivePosition, ChainHash, CheckpointRank, EquivocationProof, LockPosition, NetworkId,
    RecordId, SignedTransfer, StateRoot,
    checkpoint::Chunk,
    codec::get_encoded_length,
    compact::AccountIndex,
    limits::TARGET_LIST_BYTES,
    message::{RecordIds, SlotStatus},
    recovery::ArchiveCursor,
    repair::Damage,
};
use quorumpay_storage::{ArchiveReader, StorageError};

use super::damage::DamageSet;
use crate::machine::client::ClientId;
use crate::store::StoreStatus;

/// Entries of the lock archive that one `ListLocks` reads: about 0.2 ms of a worker, and as much of the state thread.
const MAX_LISTED_ENTRIES: usize = 2048;
/// Four hours of checkpoints at the default interval: twice a download of 40 million accounts at 2 Mbit/s.
const MAX_COVERED_END_COUNT: usize = 48;

/// Readers for jobs. They see an entry once the commit that holds it is durable.
#[derive(Clone)]
pub(crate) struct Archives {
    pub records: ArchiveReader,
    pub locks: ArchiveReader,
    /// For the account indexes in `locks`.
    pub accounts: SharedAccountFinder,
    pub checkpoints: Arc<CheckpointStore>,
    /// The prefixes of more checkpoints than the ledger stores, for a peer whose download was slow.
    pub covered_ends: Arc<Mutex<BTreeMap<CheckpointRank, ArchivePosition>>>,
    pub damage: Arc<DamageSet>,
    pub store_status: Arc<StoreStatus>,
}

impl Archives {
    pub fn get_lock_archive_end(&self) -> LockPosition {
        LockPosition(self.locks.get_length())
    }

    pub fn read_lock_entry(
        &self,
        LockPosition(number): LockPosition,
    ) -> anyhow::Result<SignedTransfer> {
        let entry = self.locks.read_entry(number)?;
        let entry = entry.ok_or_else(|| anyhow::anyhow!("lock {number} is not written"))?;
        Ok(decode_lock_entry(&self.accounts.get_latest(), &entry.payload)?)
    }

    /// Fails while no snapshot can complete, which would end the process during an installation.
    pub fn check_open_files(&self) -> anyhow::Result<()> {
        let name = self.records.find_replaced_file().or_else(|| self.locks.find_replaced_file());
        name.map_or(Ok(()), |name| Err(anyhow::anyhow!("file {name} was replaced")))
    }

    pub fn record_newest_prefix(&self, checkpoints: &CheckpointTable) {
        let newest = checkpoints.find_prefix(checkpoints.get_newest());
        let Some(prefix) = newest.filter(|prefix| prefix.checkpoint > CheckpointRank::ZERO) else {
            return;
        };
        let mut covered_ends = self.covered_ends.lock();
        covered_ends.insert(prefix.checkpoint, prefix.end);
        if covered_ends.len() > MAX_COVERED_END_COUNT {
            covered_ends.pop_first();
        }
    }

    /// Returns the longest prefix that `checkpoint` is known to cover.
    pub fn find_prefix(
        &self,
        checkpoints: &CheckpointTable,
        checkpoint: CheckpointRank,
    ) -> Option<CoveredPrefix> {
        checkpoints.find_prefix(checkpoint).or_else(|| {
            let covered_ends = self.covered_ends.lock();
            let (&checkpoint, &end) = covered_ends.range(..=checkpoint).next_back()?;
            Some(CoveredPrefix { checkpoint, end })
        })
    }
}

pub(crate) fn report_read_error(error: &anyhow::Error) {
    if matches!(error.downcast_ref(), Some(StorageError::Pruned { .. })) {
        return;
    }
    tracing::error!(%error, "cannot read the archive");
    metrics::counter!("quorumpay_validator_archive_read_errors_total").increment(1);
}

/// Returns `None` for data that no retry can read. No vote depends on the transfer of a lock vote, so its
/// loss blocks neither reports nor compaction.
pub(crate) fn skip_data_loss<T>(result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    match result {
        Err(error) if error.downcast_ref().is_some_and(StorageError::is_data_loss) => {
            report_read_error(&error);
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// The archives for one job, with the number of payload bytes that it has read.
pub(crate) struct MeteredArchives {
    archives: Archives,
    read_bytes: usize,
}

impl MeteredArchives {
    pub fn new(archives: Archives) -> Self {
        Self { archives, read_bytes: 0 }
    }

    pub fn get_read_bytes(&self) -> usize {
        self.read_bytes
    }

    pub fn read_transfer(&mut self, location: TransferLocation) -> anyhow::Result<SignedTransfer> {
        let transfer = match location {
            TransferLocation::Memory(lock) => lock.get_transfer().clone(),
            TransferLocation::Archive(position) => self.archives.read_lock_entry(position)?,
        };
        self.read_bytes += get_encoded_length(&transfer);
        Ok(transfer)
    }

    /// Reads and verifies the transfers that a report has for one slot, or else records its damage.
    pub fn read_lock(
        &mut self,
        network_id: &NetworkId,
        identity: &LockIdentity,
        locations: Vec<TransferLocation>,
    ) -> anyhow::Result<Vec<SignedTransfer>> {
        let transfers = locations.into_iter().map(|location| self.read_transfer(location));
        let result = transfers.collect::<anyhow::Result<Vec<_>>>().and_then(|transfers| {
            anyhow::ensure!(
                identity.matches_transfers(network_id, &transfers),
                "the lock archive has another transfer than the lock of {:?}",
                identity.slot
            );
            Ok(transfers)
        });
        result.inspect_err(|_| self.archives.damage.insert_damage(Damage::Lock(identity.slot)))
    }

    /// Returns the senders of one page of the lock archive, from entry `start`. An unreadable entry is
    /// `None`, so that it hides no other.
    pub fn read_lock_senders(&mut self, start: LockPosition) -> Vec<Option<AccountIndex>> {
        let mut senders = Vec::new();
        let result = self.append_lock_senders(start, MAX_LISTED_ENTRIES, &mut senders);
        let end = self.archives.get_lock_archive_end().min(start + MAX_LISTED_ENTRIES as u64);
        while result.is_err()
            && let position = start + senders.len() as u64
            && position < end
            && self.read_bytes < TARGET_LIST_BYTES
        {
            if let Err(error) = self.append_lock_senders(position, 1, &mut senders) {
                report_read_error(&error);
                senders.push(None);
            }
        }
        senders
    }

    fn append_lock_senders(
        &mut self,
        start: LockPosition,
        limit: usize,
        senders: &mut Vec<Option<AccountIndex>>,
    ) -> anyhow::Result<()> {
        let finder = self.archives.accounts.get_latest();
        self.archives.locks.visit_payloads(start.0, limit, TARGET_LIST_BYTES, |payload| {
            self.read_bytes += payload.len();
            senders.push(read_lock_sender(&finder, payload)?);
            Ok(())
        })
    }

    /// Returns `None` if the record is pruned or not yet written.
    pub fn read_record(&mut self, position: ArchivePosition) -> anyhow::Result<Option<Vec<u8>>> {
        let payload = match self.archives.records.read_entry(position.0) {
            Err(StorageError::Pruned { .. }) => None,
            result => result?.map(|entry| entry.payload),
        };
        self.read_bytes += payload.as_ref().map_or(0, Vec::len);
        Ok(payload)
    }

    pub fn read_chunk(
        &mut self,
        root: &StateRoot,
        index: u32,
        client: ClientId,
    ) -> anyhow::Result<Option<Chunk>> {
        let operator = if let ClientId::Validator(index) = client { Some(index) } else { None };
        let file = self.archives.checkpoints.find_file_to_serve(root, operator);
        let file = file.filter(|file| index < file.get_checkpoint().get_chunk_count());
        let chunk = file.map(|file| file.read_chunk(index)).transpose()?;
        self.read_bytes += chunk.as_ref().map_or(0, |chunk| chunk.rows.0.len());
        Ok(chunk)
    }

    pub fn is_pruned(&self, position: ArchivePosition) -> bool {
        position.0 < self.archives.records.get_start().number
    }

    pub fn read_slot(&mut self, location: SlotLocation) -> anyhow::Result<SlotStatus> {
        Ok(match location {
            SlotLocation::Applied => SlotStatus::Applied,
            SlotLocation::SequenceGap => SlotStatus::SequenceGap,
            SlotLocation::Open { lock, proof } => {
                let proof = proof.map(|[first, second]| {
                    anyhow::Ok(EquivocationProof([
                        self.read_transfer(first)?,
                        self.read_transfer(second)?,
                    ]))
                });
                let lock = lock.map(|lock| self.read_transfer(lock)).transpose()?;
                SlotStatus::Open {
                    lock: lock.map(Box::new),
                    proof: proof.transpose()?.map(Box::new),
                }
            }
        })
    }

    /// Answers `ListRecords` for a client that has `checkpoint`.
    pub fn read_record_ids(
        &self,
        checkpoints: &CheckpointTable,
        requested: ArchivePosition,
        limit: usize,
        checkpoint: CheckpointRank,
    ) -> Result<RecordIds, StorageError> {
        let archive = &self.archives.records;
        let skipped = self
            .archives
            .find_prefix(checkpoints, checkpoint)
            .filter(|prefix| prefix.end > requested);
        let unskipped = CoveredPrefix { checkpoint: CheckpointRank::ZERO, end: requested };
        let (start, mut checkpoint) = self.read_suffix_start(skipped.unwrap_or(unskipped))?;
        let installation = checkpoints.get_last_installation();
        if requested <= installation.position {
            checkpoint = checkpoint.max(installation.checkpoint);
        }
        let entries = archive.read_index(start.position.0, limit)?;
        let ids = entries.into_iter().map(|(id, _)| RecordId(id)).collect();
        Ok(RecordIds { start, ids, archive_end: ArchivePosition(archive.get_length()), checkpoint })
    }

    /// Returns the end of `prefix`, or of the pruned prefix if that is longer, with its checkpoint.
    pub fn read_suffix_start(
        &self,
        prefix: CoveredPrefix,
    ) -> Result<(ArchiveCursor, CheckpointRank), StorageError> {
        let archive = &self.archives.records;
        let build_cursor = |number, chain| ArchiveCursor {
            position: ArchivePosition(number),
            chain: ChainHash(chain),
        };
        let number = prefix.end.0.min(archive.get_length());
        match archive.read_chain(number) {
            Err(StorageError::Pruned { .. }) => {
                let start = archive.get_start();
                Ok((build_cursor(start.number, start.chain), CheckpointRank(start.tag)))
            }
            chain => Ok((build_cursor(number, chain?), prefix.checkpoint)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pruned_entry_is_no_read_error() {
        let recorder = metrics_exporter_prometheus::PrometheusBuilder::new().build_recorder();
        metrics::with_local_recorder(&recorder, || {
            report_read_error(&StorageError::Pruned { number: 0 }.into());
            report_read_error(&anyhow::anyhow!("checksum mismatch"));
        });
        assert!(recorder.handle().render().contains("archive_read_errors_total 1\n"));
    }
}
