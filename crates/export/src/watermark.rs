//! Names the store that an exporter or indexer has at its location, in a file beside its key.
//!
//! A validator without a binding accepts any store, and cannot tell an earlier one under a mount point from
//! the real one. The key's directory stays while that volume is absent.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use quorumpay_protocol::{StoreId, StoreVersion};
use quorumpay_service::read_unix_time;
use quorumpay_storage::{Magic, OsDisk, decode_envelope, encode_envelope, read_file, replace_file};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: Magic = *b"QPSW";

/// The newest version of the store that `init` has last named for one key and location. Calls block.
#[derive(Clone)]
pub struct StoreWatermark {
    directory: PathBuf,
    name: String,
}

impl StoreWatermark {
    /// `location` is a directory or the URL of a bucket.
    pub fn new(key_path: &Path, location: &Path) -> Self {
        // The directory itself may be a link to either volume.
        let resolve_parent = |path: &Path| {
            let path = std::path::absolute(path).ok()?;
            Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
        };
        let location = resolve_parent(location).unwrap_or_else(|| location.components().collect());
        let hash = xxh3_64(location.as_os_str().as_encoded_bytes());
        let key_name = key_path.file_name().unwrap_or_default().display();
        let directory = Path::new(".").join(key_path.parent().unwrap_or(key_path));
        Self { directory, name: format!("{key_name}.store-{hash:016x}") }
    }

    fn load_version(&self) -> Result<Option<StoreVersion>> {
        let bytes = read_file(&OsDisk::new(&self.directory), &self.name)?;
        Ok(bytes.map(|bytes| decode_envelope(MAGIC, &self.name, &bytes)).transpose()?)
    }

    /// Returns whether no store has been named, as after the upgrade from release 0.5.0.
    pub fn is_absent(&self) -> bool {
        matches!(self.load_version(), Ok(None))
    }

    /// Returns the id with which a store replaces its `old_id` and the named store, even if the clock of their
    /// adoption was ahead.
    pub fn create_adopted_id(&self, old_id: Option<StoreId>) -> StoreId {
        let named_id = self.load_version().ok().flatten().map(|version| version.id);
        let times_ms =
            old_id.into_iter().chain(named_id).map(|id| id.adoption_time_ms.saturating_add(1));
        StoreId::new_adopted(
            rand::random(),
            times_ms.map(Duration::from_millis).fold(read_unix_time(), Duration::max),
        )
    }

    /// Fails if the store with `version` is another one, or an outdated copy.
    pub fn check_version(&self, version: StoreVersion) -> Result<()> {
        let check = || {
            let is_current = self.load_version()?.is_none_or(|named| version.can_follow(named));
            ensure!(is_current, "it names another store, or a later copy");
            Ok(())
        };
        check().with_context(|| {
            format!(
                "the store does not match {}, and permits no pruning; mount its volume, or run `init \
                 --adopt` if it replaces that store",
                self.directory.join(&self.name).display()
            )
        })
    }

    /// The store must have made `version` durable. A directory that cannot get the file is no error, because
    /// a key may be on a read-only volume.
    pub fn save_version(&self, version: StoreVersion) -> Result<()> {
        let bytes = encode_envelope(MAGIC, &version);
        match replace_file(&OsDisk::new(&self.directory), &self.name, &bytes) {
            Err(error) => {
                static WARNING: std::sync::Once = std::sync::Once::new();
                WARNING.call_once(|| {
                    tracing::warn!(%error, "only a validator's binding detects an outdated store");
                });
                self.check_version(version).context(error)
            }
            Ok(()) => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adoption_replaces_one_whose_clock_was_ahead() {
        let directory = tempfile::tempdir().unwrap();
        let watermark = StoreWatermark::new(&directory.path().join("key"), Path::new("store"));
        let ahead = StoreVersion::new(StoreId::new_adopted([0; 16], 2 * read_unix_time()));
        assert!(StoreVersion::new(watermark.create_adopted_id(Some(ahead.id))).can_follow(ahead));
        watermark.save_version(ahead).unwrap();
        assert!(StoreVersion::new(watermark.create_adopted_id(None)).can_follow(ahead));
    }
}
