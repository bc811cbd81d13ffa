//! The four indexes over the log. A single payment adds one entry of 32 or 40 bytes to each.

use std::path::Path;

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, config::FilterPolicy};
use itertools::izip;
use quorumpay_crypto::HashBatch;
use quorumpay_protocol::{Address, Slot, codec, recovery::ArchiveCursor};

use super::{
    Position, Result, StoreError,
    journal::recover_journals,
    log::LogEntry,
    manifests::verify_manifests,
    options::{ExpiryFilter, get_paged_options},
    read_value,
    table::{Key, Table},
};
use crate::vote_time::SortedVotes;

const SALT_KEY: &str = "salt";
pub const CHECKPOINT_KEY: &str = "checkpoint";
const DATED_CREDITS: &str = "dated_credits";
/// The tables and `metadata`. Format version 3 has one keyspace fewer.
pub const KEYSPACE_COUNT: usize = 5;
/// Two concurrent compactions for each table.
const COMPACTION_THREADS: usize = 8;

/// Stands for an address in keys. It is salted with a secret, because anyone can choose a
/// recipient, and so could search for one that shares a public hash with another account.
pub type AccountHash = [u64; 2];

/// A vote time in milliseconds, and a position. A history is in this order.
pub type DatedPosition = (u64, Position);

/// The entries of one record for each table.
pub struct RecordEntries {
    pub ids: Vec<(Key, Position)>,
    pub debits: Vec<(Key, Position)>,
    pub credits: Vec<(Key, Position)>,
    pub dated_credits: Vec<(Key<DatedPosition>, Position)>,
}

pub struct Indexes {
    /// The first half of a transfer id to the transfer.
    pub ids: Table,
    /// Sender and sequence to the transfer's last output.
    pub debits: Table,
    /// Recipient and position to that position.
    pub credits: Table,
    /// Recipient, vote time and position to that position.
    pub dated_credits: Table<DatedPosition>,
    database: Database,
    metadata: Keyspace,
    salt: [u8; 16],
}

impl Indexes {
    pub fn open(directory: &Path, cache_bytes: u64, expiry_filter: &ExpiryFilter) -> Result<Self> {
        let tables = &["ids", "debits", "credits", DATED_CREDITS];
        // The replay of the log makes up for any commit that is lost here.
        let recover = |_| recover_journals(directory, Some(ArchiveCursor::default()));
        match verify_manifests(directory, KEYSPACE_COUNT).and_then(recover) {
            Err(StoreError::DamagedFile(_) | StoreError::DamagedJournal { .. }) => {
                return Err(StoreError::OutdatedIndexes);
            }
            result => result?,
        };
        let builder = expiry_filter.configure_database(directory, tables)?;
        let database = builder.cache_size(cache_bytes).worker_threads(COMPACTION_THREADS).open()?;
        let metadata = database.keyspace("metadata", KeyspaceCreateOptions::default)?;
        let salt = read_value(&metadata, SALT_KEY)?.unwrap_or_else(rand::random::<[u8; 16]>);
        metadata.insert(SALT_KEY, salt)?;
        database.persist(PersistMode::SyncAll)?;
        // Only duplicate detection looks up absent keys at a high rate.
        let unfiltered = get_paged_options().filter_policy(FilterPolicy::disabled());
        Ok(Self {
            ids: Table::new(database.keyspace("ids", || unfiltered.clone())?),
            debits: Table::new(database.keyspace("debits", get_paged_options)?),
            credits: Table::new(database.keyspace("credits", || unfiltered.clone())?),
            dated_credits: Table::new(database.keyspace(DATED_CREDITS, || unfiltered)?),
            database,
            metadata,
            salt,
        })
    }

    pub fn seal_buffers(&self) {
        [&self.ids, &self.debits, &self.credits].into_iter().for_each(Table::seal_buffer);
        self.dated_credits.seal_buffer();
    }

    /// Returns the end of the part of the log whose entries are all on disk.
    pub fn load_checkpoint(&self) -> Result<ArchiveCursor> {
        Ok(read_value(&self.metadata, CHECKPOINT_KEY)?.unwrap_or_default())
    }

    /// Returns the number of records that each table has on disk. In a file-by-file copy of a running
    /// indexer, it can be below or above the checkpoint.
    pub fn read_flushed_counts(&self) -> Result<[u64; 4]> {
        Ok([
            self.ids.read_flushed_count()?,
            self.debits.read_flushed_count()?,
            self.credits.read_flushed_count()?,
            self.dated_credits.read_flushed_count()?,
        ])
    }

    /// Flushes the sealed buffers, which reach up to `end`. After a crash in between, the replay
    /// from the previous checkpoint writes some entries again, with the same values.
    pub fn flush_buffers(&self, end: ArchiveCursor) -> Result<()> {
        for table in [&self.ids, &self.debits, &self.credits] {
            table.flush_buffer(end.get_record_count())?;
        }
        self.dated_credits.flush_buffer(end.get_record_count())?;
        self.metadata.insert(CHECKPOINT_KEY, codec::encode(&end))?;
        Ok(self.database.persist(PersistMode::SyncData)?)
    }

    pub fn hash_account(&self, address: &Address) -> AccountHash {
        self.build_keys([(address, 0)].into_iter())[0].hash
    }

    /// Returns the key of each slot in [`Self::debits`].
    pub fn build_slot_keys<'a>(&self, slots: impl Iterator<Item = &'a Slot>) -> Vec<Key> {
        self.build_keys(slots.map(|slot| (&slot.sender, slot.sequence.0)))
    }

    fn build_keys<'a>(&self, items: impl Iterator<Item = (&'a Address, u64)>) -> Vec<Key> {
        let (mut hashes, mut numbers) = (HashBatch::default(), Vec::new());
        for (address, number) in items {
            hashes.push(&[&self.salt, &address.0]);
            numbers.push(number);
        }
        hashes.finish().iter().zip(numbers).map(|(hash, number)| Key::new(hash, number)).collect()
    }

    /// Returns the index entries of the new transfers of the log entry `number`.
    pub fn build_entries(&self, number: u64, entry: &LogEntry) -> RecordEntries {
        let (mut ids, mut slots, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        let (record, mut times_ms) = (&entry.record.record, Vec::new());
        let votes = SortedVotes::new(&record.votes);
        let transfers = izip!(0.., record.indexes.iter(), &record.transfers, &entry.record.ids);
        for (index, leaf_index, transfer, id) in
            transfers.filter(|(i, ..)| entry.new_transfers.contains(*i))
        {
            let last = Position::new(number, index, transfer.count_outputs().saturating_sub(1));
            ids.push((Key::new(&id.0, 0), last));
            slots.push(transfer.get_slot());
            for (output_index, output) in transfer.get_outputs().iter().enumerate() {
                outputs.push((&output.recipient, last.with_output(output_index).0));
            }
            times_ms.resize(outputs.len(), votes.find_median_time_ms(leaf_index));
        }
        let debit_keys = self.build_slot_keys(slots.into_iter()).into_iter();
        let credit_keys = self.build_keys(outputs.into_iter()).into_iter();
        let credits = Vec::from_iter(credit_keys.map(|key| (key, Position(key.number))));
        let add_time =
            |(&(Key { hash, .. }, at), time_ms)| (Key { hash, number: (time_ms, at) }, at);
        RecordEntries {
            debits: debit_keys.zip(ids.iter().map(|(_, position)| *position)).collect(),
            dated_credits: credits.iter().zip(times_ms).map(add_time).collect(),
            credits,
            ids,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, process::Command};

    use quorumpay_http::HttpConfig;
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;
    use crate::{
        Config,
        store::{RecordOrigin, tests::open_or_create_store},
    };

    fn copy_directory(source: &Path, destination: &Path) {
        fs::remove_dir_all(destination).ok();
        assert!(
            Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success()
        );
    }

    #[test]
    fn copy_with_a_table_from_another_flush_is_completed_or_refused() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let [old, new, data] = ["old", "new", "data"].map(|name| directory.path().join(name));
        let http = HttpConfig::new(([127, 0, 0, 1], 0).into());
        let mut config = Config::new("".into(), "".into(), data.clone(), http);
        config.buffered_payments = 1.try_into().ok();
        let open_store = || open_or_create_store(&config, *keys.network.get_id());
        let transfers = [0, 1].map(|sequence| keys.sign_transfer(0, sequence, &[(1, 1)]));
        for (transfer, copy) in transfers.iter().zip([&old, &new]) {
            let record = keys.certify_batch(std::slice::from_ref(transfer));
            let records = vec![record.verify(&keys.network).unwrap()];
            open_store().unwrap().commit_records(records, RecordOrigin::Source).unwrap();
            copy_directory(&data, copy);
        }
        let payee = TestNetwork::derive_address(1);
        // The tables follow the database's own keyspace and `metadata`.
        for table in (2..=KEYSPACE_COUNT).map(|number| format!("indexes/keyspaces/{number}")) {
            copy_directory(&new, &data);
            copy_directory(&old.join(&table), &data.join(&table));
            let store = open_store().unwrap();
            assert_eq!(store.read_feed(&payee, None, 9).unwrap().credit_count, 2, "{table}");
            let history = store.read_history(&payee, None, 9, None::<fn(usize) -> bool>, 9);
            assert_eq!(history.unwrap().unwrap().entries.len(), 2, "{table}");
            let id = transfers[1].transfer.compute_id(keys.network.get_id());
            assert!(store.find_transfer_by_id(&id, None).unwrap().is_some(), "{table}");
            let slot = transfers[1].transfer.get_slot();
            assert!(store.find_transfer_by_slot(slot).unwrap().is_some(), "{table}");
            drop(store);

            copy_directory(&old, &data);
            copy_directory(&new.join(&table), &data.join(&table));
            let error = open_store().err();
            assert!(matches!(error, Some(StoreError::ForeignIndexes(2))), "{table}: {error:?}");
        }
    }
}
