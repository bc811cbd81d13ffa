//! An endpoint's durable state: its feed's cursor, and the messages before that which are undelivered.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use quorumpay_protocol::NetworkId;
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition};

use crate::message::Message;

const FORMAT_VERSION: &str = "1";
const CACHE_BYTES: usize = 32 << 20;
const PROPERTIES: TableDefinition<&str, &str> = TableDefinition::new("properties");
/// The id and the body of each message, by the order of arrival.
const MESSAGES: TableDefinition<u64, (&str, &str)> = TableDefinition::new("messages");
const CURSOR_KEY: &str = "cursor";

/// It locks its file.
pub struct Outbox(Database);

impl Outbox {
    pub fn open(path: &Path, network_id: &NetworkId) -> Result<Self> {
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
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
        Ok(Self(database))
    }

    pub fn read_cursor(&self) -> Result<Option<String>> {
        let properties = self.0.begin_read()?.open_table(PROPERTIES)?;
        Ok(properties.get(CURSOR_KEY)?.map(|cursor| cursor.value().into()))
    }

    /// Returns the numbers of the messages, in ascending order.
    pub fn list_numbers(&self) -> Result<Vec<u64>> {
        let messages = self.0.begin_read()?.open_table(MESSAGES)?;
        messages.iter()?.map(|entry| Ok(entry?.0.value())).collect()
    }

    pub fn read_message(&self, number: u64) -> Result<Message> {
        let messages = self.0.begin_read()?.open_table(MESSAGES)?;
        let entry =
            messages.get(number)?.with_context(|| format!("message {number} is missing"))?;
        let (id, body) = entry.value();
        Ok(Message { id: id.into(), body: body.into() })
    }

    /// Stores `added` and the `cursor` after them, and removes the `delivered` numbers, in one synced commit.
    pub fn commit_changes(
        &self,
        added: &[(u64, Message)],
        cursor: Option<&str>,
        delivered: &[u64],
    ) -> Result<()> {
        let mut transaction = self.0.begin_write()?;
        transaction.set_durability(Durability::Immediate)?;
        {
            let mut messages = transaction.open_table(MESSAGES)?;
            for number in delivered {
                messages.remove(number)?;
            }
            for (number, Message { id, body }) in added {
                messages.insert(number, (id.as_str(), body.as_str()))?;
            }
            if let Some(cursor) = cursor {
                transaction.open_table(PROPERTIES)?.insert(CURSOR_KEY, cursor)?;
            }
        }
        Ok(transaction.commit()?)
    }
}
