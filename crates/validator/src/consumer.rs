//! The store of each of `history_keys`, and the prefix of the record archive that it has.

use std::sync::Arc;

use parking_lot::Mutex;
use quorumpay_protocol::{Acknowledgment, ArchivePosition, StoreVersion, message::Rejection};
use quorumpay_storage::{
    Disk, Magic, StorageError, decode_envelope, encode_envelope, read_file, replace_file,
    replace_or_overwrite_file,
};

const FILE_PREFIX: &str = "history-store.";
const MAGIC: Magic = *b"QPHS";

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StoredPrefix {
    pub end: ArchivePosition,
    /// Whether the consumer stores only the transfers of some accounts.
    pub is_filtered: bool,
}

#[derive(Clone, Copy, Default)]
struct Binding {
    /// `None` until the first acknowledgment, which may come from any store.
    version: Option<StoreVersion>,
    prefix: StoredPrefix,
}

#[derive(Default)]
struct State {
    accepted: Binding,
    /// Pruning uses only this, so that a restart still refuses a store that lacks a pruned record.
    durable: Binding,
    has_file: bool,
    has_save_failed: bool,
    last_refused: Option<StoreVersion>,
}

/// An exporter or indexer.
pub struct Consumer {
    name: String,
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
}

impl Consumer {
    /// Loads the last accepted version, and creates its file while the disk has room. The position starts at 0.
    pub(crate) fn open(disk: Arc<dyn Disk>, name: &str) -> Result<Self, StorageError> {
        let file_name = format!("{FILE_PREFIX}{name}");
        let bytes = read_file(&*disk, &file_name)?;
        let version = match bytes.as_ref().map(|bytes| decode_envelope(MAGIC, &file_name, bytes)) {
            Some(Err(error)) if error.is_data_loss() => {
                tracing::error!(%error, "the next store that presents key {name} will be accepted");
                None
            }
            result => result.transpose()?.flatten(),
        };
        let binding = Binding { version, ..Binding::default() };
        let has_file = bytes.is_some();
        let state = State { accepted: binding, durable: binding, has_file, ..State::default() };
        let consumer = Self { name: name.into(), disk, state: state.into() };
        consumer.save_version();
        Ok(consumer)
    }

    pub(crate) fn get_name(&self) -> &str {
        &self.name
    }

    pub fn handle_acknowledgment(&self, acknowledgment: Acknowledgment) -> Result<(), Rejection> {
        let Acknowledgment { version, end, is_filtered } = acknowledgment;
        let mut state = self.state.lock();
        if let Some(expected) = state.accepted.version
            && !version.can_follow(expected)
        {
            if state.last_refused.replace(version) != Some(version) {
                tracing::error!(
                    key = self.name,
                    actual = ?version,
                    ?expected,
                    "refused a second store, or an outdated copy, with a key in `history_keys`"
                );
            }
            return Err(Rejection::WrongStore);
        }
        let is_same_store = state.accepted.version.is_some_and(|old| old.id == version.id);
        let old_end = is_same_store.then_some(state.accepted.prefix.end);
        let prefix = StoredPrefix { end: end.or(old_end).unwrap_or_default(), is_filtered };
        state.accepted = Binding { version: Some(version), prefix };
        Ok(())
    }

    /// Makes the accepted version durable, so that pruning may use its position. Calls must not overlap.
    pub(crate) fn save_version(&self) {
        let state = self.state.lock();
        let (binding, has_file) = (state.accepted, state.has_file);
        let is_saved = has_file && state.durable.version == binding.version;
        drop(state);
        let result = if is_saved { Ok(()) } else { self.write_file(binding.version, has_file) };
        let mut state = self.state.lock();
        let had_failed = std::mem::replace(&mut state.has_save_failed, result.is_err());
        match result {
            Ok(()) => (state.durable, state.has_file) = (binding, true),
            // The key was listed on a full disk, where only pruning can make room for the file.
            Err(error) if error.is_disk_full() && !has_file => state.durable = binding,
            Err(error) if !had_failed => {
                tracing::error!(%error, "pruning waits for a write of {FILE_PREFIX}{}", self.name)
            }
            Err(_) => {}
        }
    }

    fn write_file(&self, version: Option<StoreVersion>, exists: bool) -> Result<(), StorageError> {
        let (name, bytes) =
            (format!("{FILE_PREFIX}{}", self.name), encode_envelope(MAGIC, &version));
        match exists {
            // Only pruning may be able to free the disk.
            true => replace_or_overwrite_file(&*self.disk, &name, &bytes),
            false => Ok(replace_file(&*self.disk, &name, &bytes)?),
        }
    }

    pub(crate) fn get_stored_prefix(&self) -> StoredPrefix {
        self.state.lock().durable.prefix
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use itertools::Itertools;
    use quorumpay_protocol::StoreId;
    use quorumpay_storage::OsDisk;
    use tempfile::TempDir;

    use super::*;

    fn open_consumer(directory: &TempDir) -> Consumer {
        Consumer::open(Arc::new(OsDisk::open(directory.path()).unwrap()), "key").unwrap()
    }

    fn send_version(consumer: &Consumer, version: StoreVersion, end: Option<u64>) -> bool {
        let end = end.map(ArchivePosition);
        consumer.handle_acknowledgment(Acknowledgment { version, end, is_filtered: false }).is_ok()
    }

    fn save_and_get_end(consumer: &Consumer) -> u64 {
        consumer.save_version();
        consumer.get_stored_prefix().end.0
    }

    fn create_version(nonce: u8) -> StoreVersion {
        StoreVersion::new(StoreId::new([nonce; 16]))
    }

    #[test]
    fn restart_remembers_a_stopped_process_that_shares_a_key() {
        let directory = TempDir::new().unwrap();
        let (consumer, first) = (open_consumer(&directory), create_version(1));
        assert!(send_version(&consumer, first, Some(5)));
        assert_eq!(consumer.get_stored_prefix().end.0, 0, "the version is not durable yet");
        assert_eq!(save_and_get_end(&consumer), 5);
        for (consumer, expected_end) in [(consumer, 5), (open_consumer(&directory), 0)] {
            assert!(!send_version(&consumer, create_version(2).create_next(1), Some(50)));
            assert_eq!(save_and_get_end(&consumer), expected_end);
            assert!(send_version(&consumer, first.create_next(2), None));
        }
    }

    #[test]
    fn last_adopted_store_replaces_the_others_and_inherits_no_position() {
        let directory = TempDir::new().unwrap();
        let consumer = open_consumer(&directory);
        let [earlier, later] = [1, 2].map(|index| {
            StoreVersion::new(StoreId::new_adopted([index; 16], Duration::from_secs(index.into())))
        });
        assert!(send_version(&consumer, create_version(0), Some(5)));
        assert!(send_version(&consumer, earlier, Some(7)));
        assert!(send_version(&consumer, later, None));
        assert!(!send_version(&consumer, earlier, Some(9)));
        assert!(!send_version(&consumer, create_version(0), Some(9)));
        assert_eq!(save_and_get_end(&consumer), 0);
    }

    #[test]
    fn store_is_accepted_after_a_rollback_or_damage_of_the_file() {
        let directory = TempDir::new().unwrap();
        let (consumer, version) = (open_consumer(&directory), create_version(1));
        assert!(send_version(&consumer, version, None));
        consumer.save_version();
        let path = directory.path().join("history-store.key");
        let outdated = std::fs::read(&path).unwrap();
        for contents in [&outdated[..], &outdated[1..]] {
            std::fs::write(&path, contents).unwrap();
            let consumer = open_consumer(&directory);
            assert!(send_version(
                &consumer,
                (1..9).fold(version, StoreVersion::create_next),
                Some(5)
            ));
            assert_eq!(save_and_get_end(&consumer), 5);
            assert!(!send_version(&open_consumer(&directory), version, None));
        }
    }

    /// Each of two stores runs the client's steps. A copy starts at the first one, as after a crash.
    #[test]
    fn every_accepted_store_has_each_acknowledged_record_in_all_interleavings() {
        #[derive(Clone, Copy)]
        struct Store {
            version: StoreVersion,
            record_count: u64,
            step: u8,
        }
        let directory = TempDir::new().unwrap();
        let consumer = open_consumer(&directory);
        for schedule in std::iter::repeat_n(0..5_usize, 9).multi_cartesian_product() {
            *consumer.state.lock() = State::default();
            let mut stores = [Store { version: create_version(1), record_count: 0, step: 0 }; 2];
            let mut acknowledged_count = 0;
            for (time, action) in (1..).zip(&schedule) {
                let (other, store) = (stores[0], &mut stores[action % 2]);
                match (action, store.step) {
                    (2, _) => store.step = 0,
                    (3, _) => *store = Store { step: 0, ..other },
                    (4, _) => store.record_count += 1,
                    (_, 0) => store.step = send_version(&consumer, store.version, None).into(),
                    (_, 1) => {
                        // The end is fixed before the next version is stored.
                        store.version = store.version.create_next(time << 8 | store.record_count);
                        store.step = 2;
                    }
                    _ => {
                        let end = store.version.nonce % 256;
                        if send_version(&consumer, store.version, Some(end)) {
                            acknowledged_count = acknowledged_count.max(end);
                        }
                        store.step = 0;
                    }
                }
                let accepted = consumer.state.lock().accepted.version;
                let is_accepted = |store: &&Store| {
                    accepted.is_none_or(|version| store.version.can_follow(version))
                };
                let counts = stores.iter().filter(is_accepted).map(|store| store.record_count);
                assert!(
                    counts.min().is_none_or(|count| count >= acknowledged_count),
                    "{schedule:?}"
                );
            }
        }
    }
}
