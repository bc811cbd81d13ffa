//! The records that the validator could not read when the export passed them. Each gets a segment of its own
//! once the validator has repaired it.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{RecordId, recovery::ArchiveCursor};
use quorumpay_storage::{Magic, decode_envelope, encode_envelope};

use crate::ObjectStore;

const NAME: &str = "records/_skipped";
const MAGIC: Magic = *b"QPXK";

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SkippedRecord {
    /// The cursor before the record.
    pub start: ArchiveCursor,
    pub id: RecordId,
}

/// A damaged list counts as empty, because the segments still state each discontinuity.
pub(crate) async fn load_skipped_records(objects: &ObjectStore) -> Result<Vec<SkippedRecord>> {
    let Some(bytes) = objects.read_object(NAME).await? else { return Ok(Vec::new()) };
    let result = decode_envelope(MAGIC, NAME, &bytes);
    Ok(result
        .inspect_err(|error| tracing::error!(%error, "skipped records are not fetched again"))
        .unwrap_or_default())
}

pub(crate) async fn save_skipped_records(
    objects: &ObjectStore,
    records: &[SkippedRecord],
) -> Result<()> {
    objects.write_object(NAME, encode_envelope(MAGIC, &records)).await
}
