//! Verifies the files that list a database's tables, before it opens.
//!
//! The database ignores their checksums, and deletes each table and keyspace that they do not list.

use std::{
    fs::{self, DirEntry},
    io::{self, ErrorKind},
    path::Path,
};

use itertools::Itertools;
use quorumpay_protocol::codec;
use xxhash_rust::xxh3::xxh3_128;

use super::journal::END_NAME;
use crate::store::{Result, StoreError};

/// The keyspace with the names of the others.
const CATALOG: &str = "0";
const VERSION_HEADER: &[u8] = b"FJL\x03";

/// Returns the database's entries in `directory`, without `version`. A mount point has others, such as `lost+found`.
pub fn list_database_entries(directory: &Path) -> io::Result<Vec<DirEntry>> {
    let is_database_name =
        |name: &str| name.ends_with(".jnl") || ["lock", "keyspaces", END_NAME].contains(&name);
    fs::read_dir(directory)?
        .filter_ok(|entry| entry.file_name().to_str().is_some_and(is_database_name))
        .collect()
}

/// Fails unless the database in `directory` has `min_keyspace_count` keyspaces, a journal and only intact
/// manifests.
pub fn verify_manifests(directory: &Path, min_keyspace_count: usize) -> Result<()> {
    let entries = list_database_entries(directory)?;
    // Without a journal, the database would reuse the sequence numbers of its tables.
    if !entries.iter().any(|entry| entry.path().extension().is_some_and(|text| text == "jnl")) {
        return Err(StoreError::DamagedFile(directory.join("*.jnl")));
    }
    let (keyspaces, mut keyspace_count) = (directory.join("keyspaces"), 0);
    if let path = directory.join("version")
        && !read_file(&path)?.starts_with(VERSION_HEADER)
    {
        return Err(StoreError::DamagedFile(path));
    }
    verify_manifest(&keyspaces.join(CATALOG))?;
    for entry in fs::read_dir(&keyspaces)? {
        let path = entry?.path();
        // An interrupted creation or deletion leaves a directory without `current`.
        if !path.ends_with(CATALOG) && path.is_dir() && path.join("current").try_exists()? {
            verify_manifest(&path)?;
            keyspace_count += 1;
        }
    }
    (keyspace_count >= min_keyspace_count).then_some(()).ok_or(StoreError::DamagedFile(keyspaces))
}

/// In the format of fjall 3, `current` has the number of the manifest, its checksum and the checksum's type.
fn verify_manifest(keyspace: &Path) -> Result<()> {
    let path = keyspace.join("current");
    let Ok((number, checksum, 0)) = codec::decode::<(u64, u128, u8)>(&read_file(&path)?) else {
        return Err(StoreError::DamagedFile(path));
    };
    let path = keyspace.join(format!("v{number}"));
    (xxh3_128(&read_file(&path)?) == checksum).then_some(()).ok_or(StoreError::DamagedFile(path))
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => StoreError::DamagedFile(path.into()),
        _ => error.into(),
    })
}
