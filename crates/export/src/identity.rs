//! The object that identifies an export to its validator. Only [`initialize_store`] creates it, so an
//! empty mount point is no export.

use anyhow::{Context, Result, ensure};
use object_store::UpdateVersion;
use quorumpay_protocol::{ArchivePosition, StoreId, StoreVersion};
use quorumpay_storage::{Magic, decode_envelope, encode_envelope};

use crate::{
    Config, ObjectStore, SegmentStore, Source, StoreConfig, StoreWatermark,
    segment::{DIRECTORY, LAYOUT},
};

/// It is beside the segments, because their directory may be a mount point.
const VERSION_NAME: &str = "records/_store";
const MAGIC: Magic = *b"QPXV";

/// Creates an empty export. With `is_adoption`, it gives an existing export a new identity instead. That
/// replaces any other at the validator, unless the export has had none, as before release 0.5.0.
pub async fn initialize_store(config: &Config, is_adoption: bool) -> Result<()> {
    let objects = match is_adoption {
        true => ObjectStore::open(&config.store),
        false => ObjectStore::open_or_create(&config.store, LAYOUT),
    };
    let objects = objects.context("configuration table `store`")?;
    let location = objects.get_location();
    let has_identity = objects.read_object(VERSION_NAME).await?.is_some();
    let exists = has_identity || !objects.list_numbers(DIRECTORY).await?.is_empty();
    ensure!(
        exists || !is_adoption,
        "{location} has no export to adopt; mount its volume, or create one without `--adopt`"
    );
    ensure!(
        !exists || is_adoption,
        "{location} already has an export; add `--adopt` if it precedes release 0.5.0, or replaces another"
    );
    let watermark = locate_watermark(config);
    let id = match has_identity {
        true => watermark.create_adopted_id(load_version(&objects).await.ok().map(|old| old.id)),
        false => StoreId::new(rand::random()),
    };
    let version = StoreVersion::new(id);
    objects.write_object(VERSION_NAME, encode_envelope(MAGIC, &version)).await?;
    name_version(&objects, &watermark, version).await
}

pub(crate) fn locate_watermark(config: &Config) -> StoreWatermark {
    StoreWatermark::new(&config.key, config.store.location.as_ref())
}

/// Fails if `store` is a directory without an identity, so that nothing is written to a mount point.
pub(crate) fn check_directory(store: &StoreConfig) -> Result<()> {
    let Some(directory) = store.get_directory() else { return Ok(()) };
    let path = directory.join(VERSION_NAME);
    let exists = path.try_exists().with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(exists, describe_absence(&store.location));
    Ok(())
}

pub(crate) async fn load_version(objects: &ObjectStore) -> Result<StoreVersion> {
    Ok(load_revision(objects).await?.0)
}

async fn load_revision(objects: &ObjectStore) -> Result<(StoreVersion, UpdateVersion)> {
    let (object, location) = (objects.read_revision(VERSION_NAME).await?, objects.get_location());
    let (bytes, revision) = object.with_context(|| describe_absence(location))?;
    // A kill may have interrupted the write, and the validator must get no version that a power loss undoes.
    objects.sync_object(VERSION_NAME).await?;
    decode_envelope(MAGIC, VERSION_NAME, &bytes)
        .map(|version| (version, revision))
        .with_context(|| format!("{location} needs `quorumpay exporter init --adopt`"))
}

/// Lets the validator prune the records before `end`, which is that of the segment `last_number`, and
/// advances `version`. An older copy can replace the store at any time, as in a bucket's failover.
pub(crate) async fn acknowledge_records(
    source: &Source,
    store: &SegmentStore,
    watermark: &StoreWatermark,
    version: &mut StoreVersion,
    last_number: Option<u64>,
    end: ArchivePosition,
) -> Result<()> {
    let (objects, location) = (&store.objects, store.objects.get_location());
    let (stored, revision) = load_revision(objects).await?;
    ensure!(stored == *version, "{location}/{VERSION_NAME} has been replaced");
    source.send_acknowledgment(*version, None).await?;
    *version = version.create_next(rand::random());
    objects.replace_object(VERSION_NAME, encode_envelope(MAGIC, version), revision).await?;
    name_version(objects, watermark, *version).await?;
    store.check_segment(last_number).await?;
    source.send_acknowledgment(*version, Some(end)).await
}

/// Fails if the identity is corrupt, or if the store has neither an identity nor a segment.
pub(crate) async fn verify_identity(objects: &ObjectStore) -> Result<()> {
    // An export from before release 0.5.0 has no identity, nor do segments that were moved.
    let has_identity = objects.read_object(VERSION_NAME).await?.is_some();
    if has_identity || objects.list_numbers(DIRECTORY).await?.is_empty() {
        load_version(objects).await?;
    }
    Ok(())
}

/// Writes the `version` that the store has just got to the watermark.
async fn name_version(
    objects: &ObjectStore,
    watermark: &StoreWatermark,
    version: StoreVersion,
) -> Result<()> {
    objects.check_volume().await?;
    let watermark = watermark.clone();
    tokio::task::spawn_blocking(move || watermark.save_version(version)).await?
}

fn describe_absence(location: &str) -> String {
    format!(
        "{location} lacks {VERSION_NAME}; mount its volume, or run `quorumpay exporter init`, with \
         `--adopt` for an export that precedes release 0.5.0"
    )
}
