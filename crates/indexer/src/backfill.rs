//! Reads the records of an export that the store lacks.

use std::sync::Arc;

use anyhow::Result;
use quorumpay_export::{InvalidSegment, SegmentStore};

use crate::store::HistoryStore;

/// Commits every segment from the export's saved cursor on, and returns whether one had an unknown
/// record. A corrupt segment is skipped, and so becomes part of the stated gaps.
pub async fn backfill_records(store: &Arc<HistoryStore>, export: &SegmentStore) -> Result<bool> {
    let mut next_number = store.get_log().load_metadata(&build_cursor_key(export))?;
    let mut has_committed = false;
    while let numbers @ [_, ..] = &export.list_segments(next_number).await?[..] {
        for &number in numbers {
            match commit_segment(store, export, number).await {
                Err(error) if error.is::<InvalidSegment>() => tracing::error!("{error:#}"),
                result => has_committed |= result?,
            }
            next_number = number + 1;
            save_cursor(store, export, next_number)?;
        }
    }
    Ok(has_committed)
}

/// Makes later backfills start at segment `next_number`.
pub fn save_cursor(store: &HistoryStore, export: &SegmentStore, next_number: u64) -> Result<()> {
    Ok(store.get_log().save_metadata(&build_cursor_key(export), &next_number)?)
}

async fn commit_segment(
    store: &Arc<HistoryStore>,
    export: &SegmentStore,
    number: u64,
) -> Result<bool> {
    let ids = export.read_header(number).await?.ids;
    if store.run_blocking(move |store| store.get_log().find_missing_records(&ids)).await?.is_empty()
    {
        return Ok(false);
    }
    let (_, records) = export.read_segment(number).await?;
    store.run_blocking(|store| store.commit_records(records)).await?;
    Ok(true)
}

fn build_cursor_key(export: &SegmentStore) -> String {
    format!("export/{}", export.objects.get_location())
}
