//! The libraries, each with compression off and space reuse on where it has those options.

use std::io;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;

use crate::{COMMITS_PER_TRUNCATION, Candidate, PAYLOAD_SIZE};

const TRUNCATION_SIZE: u64 = COMMITS_PER_TRUNCATION * PAYLOAD_SIZE as u64;

pub fn open_okaywal(directory: &Path) -> io::Result<okaywal::WriteAheadLog> {
    okaywal::Configuration::default_for(directory)
        .preallocate_bytes(TRUNCATION_SIZE as u32)
        .checkpoint_after_bytes(TRUNCATION_SIZE - 2 * PAYLOAD_SIZE as u64)
        .open(okaywal::LogVoid)
}

impl Candidate for okaywal::WriteAheadLog {
    fn commit(&mut self, _number: u64, payload: &[u8]) -> Result<()> {
        let mut entry = self.begin_entry()?;
        entry.write_chunk(payload)?;
        entry.commit()?;
        Ok(())
    }

    /// The library checkpoints by size on its own thread.
    fn truncate(&mut self, _numbers: Range<u64>) -> Result<()> {
        Ok(())
    }
}

pub fn open_raft_engine(directory: &Path) -> Result<raft_engine::Engine> {
    Ok(raft_engine::Engine::open(raft_engine::Config {
        dir: directory.to_string_lossy().into_owned(),
        batch_compression_threshold: raft_engine::ReadableSize(0),
        target_file_size: raft_engine::ReadableSize(TRUNCATION_SIZE / 2),
        purge_threshold: raft_engine::ReadableSize(4 * TRUNCATION_SIZE),
        enable_log_recycle: true,
        prefill_for_recycle: true,
        ..Default::default()
    })?)
}

impl Candidate for raft_engine::Engine {
    fn commit(&mut self, number: u64, payload: &[u8]) -> Result<()> {
        let mut batch = raft_engine::LogBatch::default();
        batch.put(0, number.to_be_bytes().to_vec(), payload.to_vec())?;
        self.write(&mut batch, true)?;
        Ok(())
    }

    fn truncate(&mut self, _numbers: Range<u64>) -> Result<()> {
        let mut batch = raft_engine::LogBatch::default();
        batch.add_command(0, raft_engine::Command::Clean);
        self.write(&mut batch, false)?;
        self.purge_expired_files()?;
        Ok(())
    }
}

pub fn open_fjall(directory: &Path) -> Result<(fjall::Database, fjall::Keyspace)> {
    let database = fjall::Database::builder(directory).worker_threads(1).open()?;
    let keyspace = database.keyspace("log", fjall::KeyspaceCreateOptions::default)?;
    Ok((database, keyspace))
}

impl Candidate for (fjall::Database, fjall::Keyspace) {
    fn commit(&mut self, number: u64, payload: &[u8]) -> Result<()> {
        self.1.insert(number.to_be_bytes(), payload)?;
        Ok(self.0.persist(fjall::PersistMode::SyncData)?)
    }

    fn truncate(&mut self, _numbers: Range<u64>) -> Result<()> {
        Ok(self.1.clear()?)
    }
}

const TABLE: redb::TableDefinition<u64, &[u8]> = redb::TableDefinition::new("log");

impl Candidate for redb::Database {
    fn commit(&mut self, number: u64, payload: &[u8]) -> Result<()> {
        let transaction = self.begin_write()?;
        transaction.open_table(TABLE)?.insert(number, payload)?;
        Ok(transaction.commit()?)
    }

    fn truncate(&mut self, _numbers: Range<u64>) -> Result<()> {
        let transaction = self.begin_write()?;
        transaction.delete_table(TABLE)?;
        Ok(transaction.commit()?)
    }
}
