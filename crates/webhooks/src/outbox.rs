//! An endpoint's durable state: its feed's cursor, the addresses whose payments before that have entered
//! the outbox, and the messages that are undelivered.

use std::{collections::HashSet, io::ErrorKind, path::Path, time::UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use quorumpay_protocol::{Address, NetworkId};
use quorumpay_storage::{Disk, FileLock, OsDisk};
use quorumpay_wallet::FileStore;
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition};

use crate::message::Message;

const FORMAT_VERSION: &str = "1";
const CACHE_BYTES: usize = 32 << 20;
const PROPERTIES: TableDefinition<&str, &str> = TableDefinition::new("properties");
/// The id and the body of each message, by the order of arrival.
const MESSAGES: TableDefinition<u64, (&str, &str)> = TableDefinition::new("messages");
/// The addresses whose payments before the cursor have all entered the outbox.
const COMPLETE_ADDRESSES: TableDefinition<[u8; 32], ()> = TableDefinition::new("addresses");
const CURSOR_KEY: &str = "cursor";
/// The Unix time in milliseconds from which the endpoint gets payments. Release 0.5.0 has stored neither
/// it nor the addresses.
const START_TIME_KEY: &str = "start_time_ms";

/// What one commit stores.
#[derive(Default)]
pub struct Changes {
    pub added: Vec<(u64, Message)>,
    /// Follows `added`.
    pub cursor: Option<String>,
    pub completed_addresses: Vec<Address>,
    pub delivered: Vec<u64>,
}

/// Each page is verified when it is read.
pub struct Outbox {
    database: Database,
    /// The Unix time at which the endpoint has created the file, or 0 if the file system does not show it.
    creation_time_ms: i64,
    /// Declared after `database`, so that it is released after the file is closed.
    _lock: FileLock,
}

impl Outbox {
    /// Opens or creates the file `name` in `directory`, and locks it.
    pub fn open(directory: &Path, name: &str, network_id: &NetworkId) -> Result<Self> {
        let (disk, path) = (OsDisk::open(directory)?, directory.join(name));
        if let Err(error) = std::fs::File::create_new(&path) {
            ensure!(error.kind() == ErrorKind::AlreadyExists, error);
        }
        let metadata = std::fs::metadata(&path)?;
        // A copy that is newer than its contents has lost the original's time.
        let creation_time =
            metadata.created().ok().filter(|time| Some(*time) <= metadata.modified().ok());
        let creation_time = creation_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let creation_time_ms = creation_time.unwrap_or_default().as_millis() as i64;
        let _lock = FileLock::acquire(path)?;
        disk.sync_directory()?;
        let database = FileStore::open_database(&disk, name, CACHE_BYTES)?;
        let transaction = database.begin_write()?;
        transaction.open_table(MESSAGES)?;
        for (key, expected) in [("version", FORMAT_VERSION), ("network", &network_id.to_string())] {
            let mut properties = transaction.open_table(PROPERTIES)?;
            if let Some(actual) = properties.insert(key, expected)? {
                ensure!(
                    actual.value() == expected,
                    "it has the {key} {}, expected {expected}",
                    actual.value()
                );
            }
        }
        transaction.commit()?;
        Ok(Self { database, creation_time_ms, _lock })
    }

    pub fn read_cursor(&self) -> Result<Option<String>> {
        let properties = self.database.begin_read()?.open_table(PROPERTIES)?;
        Ok(properties.get(CURSOR_KEY)?.map(|cursor| cursor.value().into()))
    }

    /// Returns whether it has a cursor, and does not show for which addresses.
    pub fn is_of_release_0_5(&self) -> Result<bool> {
        let properties = self.database.begin_read()?.open_table(PROPERTIES)?;
        Ok(properties.get(CURSOR_KEY)?.is_some() && properties.get(START_TIME_KEY)?.is_none())
    }

    /// Forgets the addresses that the feed no longer follows. Returns the endpoint's start time, and those
    /// of `addresses` that are incomplete. An outbox without a cursor gets `start_time_ms`, and one of release
    /// 0.5.0 at most the time of its creation. All addresses of the latter are incomplete.
    pub fn update_addresses(
        &self,
        addresses: &[Address],
        start_time_ms: i64,
    ) -> Result<(i64, HashSet<Address>)> {
        let (transaction, has_cursor) =
            (self.database.begin_write()?, self.read_cursor()?.is_some());
        let mut properties = transaction.open_table(PROPERTIES)?;
        let mut table = transaction.open_table(COMPLETE_ADDRESSES)?;
        let mut incomplete = HashSet::from_iter(addresses.iter().copied());
        table.retain(|address, ()| incomplete.remove(&Address(address)))?;
        let stored = properties.get(START_TIME_KEY)?.map(|time| time.value().parse());
        let stored = stored.transpose()?.filter(|_| has_cursor);
        let start_time_ms = match has_cursor {
            true => start_time_ms.min(self.creation_time_ms),
            false => start_time_ms,
        };
        if stored.is_none() {
            properties.insert(START_TIME_KEY, start_time_ms.to_string().as_str())?;
        }
        if !has_cursor {
            incomplete.drain().try_for_each(|address| table.insert(address.0, ()).map(drop))?;
        }
        drop((properties, table));
        transaction.commit()?;
        Ok((stored.unwrap_or(start_time_ms), incomplete))
    }

    /// Returns the numbers of the messages, in ascending order.
    pub fn list_numbers(&self) -> Result<Vec<u64>> {
        let messages = self.database.begin_read()?.open_table(MESSAGES)?;
        messages.iter()?.map(|entry| Ok(entry?.0.value())).collect()
    }

    pub fn read_message(&self, number: u64) -> Result<Message> {
        let messages = self.database.begin_read()?.open_table(MESSAGES)?;
        let entry =
            messages.get(number)?.with_context(|| format!("message {number} is missing"))?;
        let (id, body) = entry.value();
        Ok(Message { id: id.into(), body: body.into() })
    }

    /// Stores `changes` in one synced commit.
    pub fn commit_changes(&self, changes: &Changes) -> Result<()> {
        let mut transaction = self.database.begin_write()?;
        transaction.set_durability(Durability::Immediate)?;
        {
            let mut messages = transaction.open_table(MESSAGES)?;
            for number in &changes.delivered {
                messages.remove(number)?;
            }
            for (number, Message { id, body }) in &changes.added {
                messages.insert(number, (id.as_str(), body.as_str()))?;
            }
            for address in &changes.completed_addresses {
                transaction.open_table(COMPLETE_ADDRESSES)?.insert(address.0, ())?;
            }
            if let Some(cursor) = &changes.cursor {
                transaction.open_table(PROPERTIES)?.insert(CURSOR_KEY, cursor.as_str())?;
            }
        }
        Ok(transaction.commit()?)
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_service::read_unix_time;

    use super::*;

    #[test]
    fn outbox_of_release_0_5_starts_no_later_than_its_creation() {
        let directory = tempfile::tempdir().unwrap();
        let open_outbox = || Outbox::open(directory.path(), "shop", &NetworkId([0; 32])).unwrap();
        let changes = Changes { cursor: Some("cursor".into()), ..Changes::default() };
        open_outbox().commit_changes(&changes).unwrap();
        let payment_time_ms = read_unix_time().as_millis() as i64;
        for upgrade_time_ms in [1, 2].map(|count| payment_time_ms + count * 60_000) {
            let (start_time_ms, _) = open_outbox().update_addresses(&[], upgrade_time_ms).unwrap();
            assert!(start_time_ms <= payment_time_ms, "{start_time_ms} > {payment_time_ms}");
        }
    }
}
