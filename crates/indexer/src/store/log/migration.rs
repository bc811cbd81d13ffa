//! The migration from format version 1, whose chunks held whole transfers and the indexer's clock.
//!
//! Positions and chain hashes do not change, so the indexes and the clients' cursors stay valid. The
//! old chunks stay until the new version is durable, so after a crash the migration starts again.

use fjall::{KeyspaceCreateOptions, PersistMode};
use quorumpay_protocol::Transfer;

use super::{CHUNK_LENGTH, RecordLog, Result, build_chunk_key, read_required};

const OLD_KEYSPACE: &str = "chunks";

impl RecordLog {
    /// Durably writes the chunks and segments of every record.
    pub(super) fn convert_old_chunks(&self) -> Result<()> {
        tracing::info!("converting the store from format version 1");
        let old_chunks = self.database.keyspace(OLD_KEYSPACE, KeyspaceCreateOptions::default)?;
        let mut number = 0;
        while let Some(header) = self.read_header(number)? {
            let mut transfers = Vec::new();
            for start in (0..header.indexes.len()).step_by(CHUNK_LENGTH) {
                let (_commit_time_ms, chunk): (i64, Vec<Transfer>) =
                    read_required(&old_chunks, build_chunk_key(number, start))?;
                transfers.extend(chunk);
            }
            let entry = header.build_entry(&self.network_id, transfers)?;
            let mut batch = self.database.batch();
            self.insert_transfers(&mut batch, number, &entry.record);
            batch.commit()?;
            number += 1;
        }
        Ok(self.database.persist(PersistMode::SyncAll)?)
    }

    pub(super) fn delete_old_chunks(&self) -> Result<()> {
        if self.database.keyspace_exists(OLD_KEYSPACE) {
            let old_chunks =
                self.database.keyspace(OLD_KEYSPACE, KeyspaceCreateOptions::default)?;
            self.database.delete_keyspace(old_chunks)?;
        }
        Ok(())
    }
}
