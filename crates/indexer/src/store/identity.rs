//! What identifies the store to the validators. Only [`OpenMode::Create`] creates a log, so an empty
//! mount point is no store.

use quorumpay_protocol::{Partition, StoreId, StoreVersion, ValidatorIndex};

use super::{Result, StoreError, log::RecordLog};
use crate::Config;

const ID_KEY: &str = "store_id";
/// The version that the watermark beside the key follows.
const LOCAL_VERSION_KEY: &str = "store_version/local";
const PARTITION_KEY: &str = "partition";
const HAS_PARQUET_KEY: &str = "has_parquet";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OpenMode {
    /// The store must have an id.
    Run,
    /// Creates an empty store, or completes an interrupted creation.
    Create,
    /// Gives an existing store a new id. That replaces any other store at the validators, and permits a new
    /// Parquet location, unless the store has had no id, as before release 0.5.0.
    Adopt,
}

impl RecordLog {
    /// Returns the stored id, or fails if that or the records do not fit `mode`.
    pub(super) fn check_store_id(&self, mode: OpenMode) -> Result<Option<StoreId>> {
        let id = self.load_store_id()?;
        let has_records = self.read_chain(1)?.is_some() || self.lock_start().get_record_count() > 0;
        match mode {
            OpenMode::Run if id.is_none() => Err(StoreError::Unidentified),
            OpenMode::Create if id.is_some() || has_records => Err(StoreError::Exists),
            _ => Ok(id),
        }
    }

    /// Gives a new store its partition, or fails if an existing one has another.
    pub(super) fn bind_partition(&self, configured: Partition, mode: OpenMode) -> Result<()> {
        match self.load_partition()? {
            stored if stored == configured => Ok(()),
            _ if mode == OpenMode::Create => self.save_metadata(PARTITION_KEY, &configured),
            stored => Err(StoreError::OtherPartition { stored, configured }),
        }
    }

    pub(super) fn load_partition(&self) -> Result<Partition> {
        self.load_metadata(PARTITION_KEY)
    }

    /// Replaces `old_id`.
    pub(super) fn assign_store_id(&self, old_id: Option<StoreId>, config: &Config) -> Result<()> {
        let id = match old_id {
            Some(_) => config.locate_watermark().create_adopted_id(old_id),
            None => StoreId::new(rand::random()),
        };
        let has_expired = self.lock_start().get_record_count() > 0;
        self.save_has_parquet(old_id.is_none() && config.parquet.is_some() && has_expired)?;
        self.save_metadata(ID_KEY, &Some(id))
    }

    fn load_store_id(&self) -> Result<Option<StoreId>> {
        self.load_metadata(ID_KEY)
    }

    /// Returns the version for `source`, or for the watermark.
    pub fn load_store_version(&self, source: Option<ValidatorIndex>) -> Result<StoreVersion> {
        let id = self.load_store_id()?.ok_or(StoreError::Unidentified)?;
        let stored: Option<StoreVersion> = self.load_metadata(&build_version_key(source))?;
        Ok(stored.filter(|version| version.id == id).unwrap_or(StoreVersion::new(id)))
    }

    pub fn save_store_version(
        &self,
        source: Option<ValidatorIndex>,
        version: StoreVersion,
    ) -> Result<()> {
        self.save_metadata(&build_version_key(source), &Some(version))?;
        self.sync_changes()?;
        self.check_files()
    }

    /// Returns whether a Parquet location has files of this store, so that an empty one is not that location.
    pub fn load_has_parquet(&self) -> Result<bool> {
        self.load_metadata(HAS_PARQUET_KEY)
    }

    pub fn save_has_parquet(&self, has_parquet: bool) -> Result<()> {
        self.save_metadata(HAS_PARQUET_KEY, &has_parquet)
    }
}

fn build_version_key(source: Option<ValidatorIndex>) -> String {
    source.map_or(LOCAL_VERSION_KEY.into(), |source| format!("store_version/{source}"))
}
