//! The options of both databases: bounded memory, and compactions that drop expired entries.

use std::{
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use fjall::{
    Database, DatabaseBuilder, KeyspaceCreateOptions,
    compaction::filter::{
        CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
    },
    config::{PartitioningPolicy, PinningPolicy},
};
use quorumpay_protocol::codec;
use quorumpay_service::raise_open_file_limit;

use super::Position;

/// Returns how many of its tables each database keeps open.
fn count_cached_files(open_file_limit: u64) -> u64 {
    (open_file_limit / 16).clamp(16, 900)
}

/// Returns the descriptors that the store needs: the two caches, and as many again for the journals
/// and for the tables that compactions and queries have open.
pub fn count_store_descriptors(open_file_limit: u64) -> u64 {
    4 * count_cached_files(open_file_limit)
}

/// Pages every filter and block index through the cache. A table that is pinned at its creation stays
/// pinned when a compaction moves it down unchanged, as happens to every table with ascending keys.
/// A whole filter can exceed a shard of the cache, and is then read again for each lookup.
pub fn get_paged_options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .filter_block_partitioning_policy(PartitioningPolicy::all(true))
        .filter_block_pinning_policy(PinningPolicy::all(false))
        .index_block_partitioning_policy(PartitioningPolicy::all(true))
        .index_block_pinning_policy(PinningPolicy::all(false))
}

/// Drops each entry whose value is a [`Position`] in a record that is durably deleted.
#[derive(Clone, Default)]
pub struct ExpiryFilter(Arc<AtomicU64>);

impl ExpiryFilter {
    pub fn set_deleted_count(&self, record_count: u64) {
        self.0.store(record_count, Relaxed);
    }

    /// Returns the builder of a database that applies the filter to `keyspaces`.
    pub fn configure_database(
        &self,
        directory: &Path,
        keyspaces: &'static [&str],
    ) -> io::Result<DatabaseBuilder<Database>> {
        let factory: Arc<dyn Factory> = Arc::new(self.clone());
        let assign = move |name: &str| keyspaces.contains(&name).then(|| factory.clone());
        let builder =
            Database::builder(directory).with_compaction_filter_factories(Arc::new(assign));
        Ok(builder.max_cached_files(Some(count_cached_files(raise_open_file_limit()?) as usize)))
    }
}

impl Factory for ExpiryFilter {
    fn name(&self) -> &str {
        "expiry"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for ExpiryFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        // A record id of an earlier release has an empty value.
        let position = codec::decode::<Position>(&item.value()?).unwrap_or_default();
        let is_expired = position.get_record_number() < self.0.load(Relaxed);
        // An older value of the key is expired too, so no tombstone is needed.
        Ok(if is_expired { Verdict::Destroy } else { Verdict::Keep })
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{NetworkId, testing::TestNetwork};

    use super::*;
    use crate::store::{RecordLog, RecordOrigin, tests::open_store};

    /// Returns whether the entries of records 4 and 5 outlast a compaction with `filter`.
    fn compact_entries(filter: &ExpiryFilter) -> [bool; 2] {
        let directory = tempfile::tempdir().unwrap();
        let database =
            filter.configure_database(directory.path(), &["ids"]).unwrap().open().unwrap();
        let keyspace = database.keyspace("ids", get_paged_options).unwrap();
        keyspace.insert("expired", codec::encode(&Position::new(4, 4095, 4095))).unwrap();
        keyspace.insert("retained", codec::encode(&Position::new(5, 0, 0))).unwrap();
        keyspace.rotate_memtable_and_wait().unwrap();
        keyspace.major_compact().unwrap();
        ["expired", "retained"].map(|key| keyspace.contains_key(key).unwrap())
    }

    #[test]
    fn compaction_drops_exactly_the_entries_of_deleted_records() {
        let filter = ExpiryFilter::default();
        filter.set_deleted_count(5);
        assert_eq!(compact_entries(&filter), [false, true]);
    }

    #[test]
    fn log_drops_no_index_entry_before_it_is_accepted() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, &[1]));
        let records = (0..5).map(|sender| {
            let transfer = keys.sign_transfer(sender, 0, &[(9, 1)]);
            keys.certify_batch(&[transfer]).verify(&keys.network).unwrap()
        });
        let store = open_store(directory.path());
        store.commit_records(records.collect(), RecordOrigin::Source).unwrap();
        assert!(store.log.expire_records(5).unwrap());
        drop(store);
        let (path, filter) = (directory.path().join("log"), ExpiryFilter::default());
        let log = RecordLog::open(&path, NetworkId([0; 32]), 0, filter.clone()).unwrap();
        assert_eq!(compact_entries(&filter), [true, true]);
        log.delete_expired_records().unwrap();
        assert_eq!(compact_entries(&filter), [false, true]);
    }
}
