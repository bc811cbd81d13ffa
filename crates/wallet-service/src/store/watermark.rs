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
use parking_lot::Mutex;
use quorumpay_crypto::sha256;
use quorumpay_protocol::codec;
use quorumpay_service::read_unix_time;
use xxhash_rust::xxh3::xxh3_64;

use super::{CommitCounter, Identity, run_with_timeout};

const DIRECTORY_MODE: u32 = 0o700;

pub(crate) struct Watermark {
    id: i64,
    confirmed_value: AtomicU64,
    durable_value: AtomicU64,
    file: Mutex<File>,
}

/// Every watermark of a store that no other process uses.
pub(crate) struct Watermarks {
    pub(super) files: Vec<Arc<Watermark>>,
    /// An instance that starts meanwhile waits until these are verified.
    _directory_lock: File,
}

/// The result fits in one sector, so a write is atomic.
fn encode_value(value: u64) -> Vec<u8> {
    codec::encode(&(value, xxh3_64(&value.to_le_bytes())))
}

/// A damaged file gets a value above every counter's, since it cannot show that the store is current.
fn decode_value(bytes: &[u8]) -> u64 {
    match codec::decode::<(u64, u64)>(bytes) {
        Ok((value, _)) if encode_value(value) == bytes => value,
        _ => read_unix_time().as_nanos() as u64,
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
            fs::write(&new_path, encode_value(0))?;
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
        let value = decode_value(&fs::read(path)?);
        file.set_len(encode_value(value).len() as u64)?;
        let (confirmed_value, durable_value) = (value.into(), value.into());
        Ok(Some(Self { id, confirmed_value, durable_value, file: file.into() }.into()))
    }

    pub fn get_counter(&self) -> CommitCounter {
        CommitCounter { id: self.id, value: self.confirmed_value.load(Relaxed) }
    }

    /// Returns once the file has at least `value`, which the store has confirmed.
    pub async fn raise_value(self: &Arc<Self>, value: u64) -> Result<()> {
        self.confirmed_value.fetch_max(value, Relaxed);
        if self.durable_value.load(Relaxed) >= value {
            return Ok(());
        }
        let watermark = self.clone();
        let write_file = move || {
            let file = watermark.file.lock();
            let value = watermark.confirmed_value.load(Relaxed);
            file.write_all_at(&encode_value(value), 0)?;
            file.sync_data()?;
            watermark.durable_value.store(value, Relaxed);
            Ok(())
        };
        run_with_timeout(write_file).await.context("cannot write to `watermark_directory`")
    }
}
