//! The confirmed values of the store's [counters](CommitCounter), in files that no recovery of the store replaces.
//!
//! A file's name has the counter's id, and one process at a time locks it. So instances can share a directory.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, FileExt},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use quorumpay_crypto::sha256;
use quorumpay_protocol::codec;
use quorumpay_service::read_unix_time;
use xxhash_rust::xxh3::xxh3_64;

use super::{CommitCounter, Identity, read_microseconds, run_with_timeout};

const DIRECTORY_MODE: u32 = 0o700;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Confirmation {
    value: u64,
    /// In microseconds since the Unix epoch, and at least the id of the last rollback that was known then.
    time: i64,
}

pub(crate) struct Watermark {
    id: i64,
    confirmed: Mutex<Confirmation>,
    durable_value: AtomicU64,
    file: Mutex<File>,
}

/// Every watermark of a store that no other process uses.
pub(crate) struct Watermarks {
    pub(super) files: Vec<Arc<Watermark>>,
    /// An instance that starts meanwhile waits until these are verified.
    _directory_lock: File,
}

impl Confirmation {
    /// The result fits in one sector, so a write is atomic.
    fn encode_file(self) -> Vec<u8> {
        codec::encode(&(self, xxh3_64(&codec::encode(&self))))
    }

    /// A damaged file gets a value above every counter's, since it cannot show that the store is current.
    fn decode_file(bytes: &[u8]) -> Self {
        match codec::decode::<(Self, u64)>(bytes) {
            Ok((stored, _)) if stored.encode_file() == bytes => stored,
            _ => Self { value: read_unix_time().as_nanos() as u64, time: read_microseconds() },
        }
    }
}

impl Watermarks {
    /// Locks the free files of the store with `identity`, and creates others until there are `min_count`.
    pub fn open(directory: &Path, identity: &Identity, min_count: usize) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(directory)?;
        let directory_lock = File::open(directory)?;
        directory_lock.lock()?;
        let store_hash = sha256(&[identity.network_id.as_bytes(), identity.keys.as_bytes()]);
        let (prefix, mut files) = (format!("{}-", hex::encode(&store_hash[..8])), Vec::new());
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let parse_id = || path.file_name()?.to_str()?.strip_prefix(&prefix)?.parse().ok();
            if let Some(id) = parse_id() {
                files.extend(Watermark::lock_file(&path, id)?);
            }
        }
        while files.len() < min_count {
            let id = rand::random_range(0..i64::MAX);
            let (new_path, path) = (directory.join("new"), directory.join(format!("{prefix}{id}")));
            fs::write(&new_path, Confirmation::default().encode_file())?;
            File::open(&new_path)?.sync_all()?;
            fs::rename(new_path, &path)?;
            files.extend(Watermark::lock_file(&path, id)?);
        }
        directory_lock.sync_all()?;
        File::open(directory.join(".."))?.sync_all()?;
        Ok(Self { files, _directory_lock: directory_lock })
    }
}

impl Watermark {
    /// Returns `None` if another process has the lock.
    fn lock_file(path: &Path, id: i64) -> io::Result<Option<Arc<Self>>> {
        let file = File::options().read(true).write(true).open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            result => result?,
        }
        let confirmed = Confirmation::decode_file(&fs::read(path)?);
        file.set_len(confirmed.encode_file().len() as u64)?;
        let (durable_value, file) = (confirmed.value.into(), file.into());
        Ok(Some(Self { id, confirmed: confirmed.into(), durable_value, file }.into()))
    }

    pub fn get_counter(&self) -> CommitCounter {
        CommitCounter { id: self.id, value: self.confirmed.lock().value }
    }

    /// Returns the time of the last confirmation. A rollback with a later id was recorded after it.
    pub fn get_time(&self) -> i64 {
        self.confirmed.lock().time
    }

    /// Returns once the file has at least `value`, which the store has confirmed after the rollback `rollback_id`.
    pub async fn raise_value(self: &Arc<Self>, value: u64, rollback_id: i64) -> Result<()> {
        {
            let mut confirmed = self.confirmed.lock();
            if value > confirmed.value {
                let time = read_microseconds().max(rollback_id).max(confirmed.time);
                *confirmed = Confirmation { value, time };
            }
        }
        if self.durable_value.load(Relaxed) >= value {
            return Ok(());
        }
        let watermark = self.clone();
        let write_file = move || {
            let file = watermark.file.lock();
            if watermark.durable_value.load(Relaxed) >= value {
                return Ok(());
            }
            let confirmed = *watermark.confirmed.lock();
            file.write_all_at(&confirmed.encode_file(), 0)?;
            file.sync_data()?;
            watermark.durable_value.store(confirmed.value, Relaxed);
            Ok(())
        };
        run_with_timeout(write_file).await.context("cannot write to `watermark_directory`")
    }
}
