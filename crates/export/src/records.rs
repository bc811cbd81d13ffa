//! Copies a validator's archive into segments. The store holds the only cursor.

use std::{convert::Infallible, mem, time::Duration};

use anyhow::Result;
use metrics::{counter, gauge};
use quorumpay_protocol::recovery::ArchiveCursor;
use quorumpay_service::Readiness;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{SegmentStore, Source, segment::Segment};

/// The pause at the end of the archive.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Continues after the last stored segment. One segment is uploaded while the next is collected.
pub(crate) async fn export_records(
    source: &Source,
    store: &SegmentStore,
    interval: Duration,
    readiness: &Readiness,
) -> Result<Infallible> {
    let (mut number, start) = match store.find_last_segment().await? {
        Some(last) => (last.saturating_add(1), store.read_header(last).await?.compute_end()),
        None => Default::default(),
    };
    // The position may have another meaning in a rebuilt archive.
    if source.list_records(start.position).await?.start == start {
        source.acknowledge_records(start.position).await?;
    }
    readiness.set_ready();
    let (sender, mut segments) = mpsc::channel::<Segment>(1);
    let upload_segments = async {
        loop {
            let segment = segments.recv().await.expect("`sender` outlives this future");
            let (end, record_count) = (segment.header.compute_end(), segment.records.len());
            store.create_segment(number, segment).await?;
            counter!("quorumpay_exporter_records_total").increment(record_count as u64);
            source.acknowledge_records(end.position).await?;
            number += 1;
        }
    };
    tokio::select! {
        result = collect_segments(source, start, interval, &sender) => result,
        result = upload_segments => result,
    }
}

async fn collect_segments(
    source: &Source,
    mut cursor: ArchiveCursor,
    interval: Duration,
    segments: &mpsc::Sender<Segment>,
) -> Result<Infallible> {
    let network_id = *source.network.get_id();
    let seal_segment = async |segment: &mut Segment, next_start| {
        let sealed = mem::replace(segment, Segment::new(network_id, next_start));
        if !sealed.records.is_empty() {
            segments.send(sealed).await.ok();
        }
    };
    let (mut segment, mut deadline) = (Segment::new(network_id, cursor), Instant::now());
    loop {
        let mut list = source.list_records(cursor.position).await?;
        if list.start != cursor {
            list = source.list_records(Default::default()).await?;
            tracing::warn!(
                exported_end = %cursor.position,
                archive_start = %list.start.position,
                "the validator has pruned or rebuilt its archive; this export may lack records"
            );
            counter!("quorumpay_exporter_discontinuities_total").increment(1);
            cursor = list.start;
            seal_segment(&mut segment, cursor).await;
        }
        let mut ids = &list.ids[..];
        loop {
            let lag = list.archive_end.0.saturating_sub(cursor.position.0);
            gauge!("quorumpay_exporter_lag_records").set(lag as f64);
            if segment.is_full() || Instant::now() >= deadline {
                seal_segment(&mut segment, cursor).await;
            }
            if ids.is_empty() {
                break;
            }
            let records = source.fetch_records(cursor.position, ids).await?;
            if segment.records.is_empty() {
                deadline = Instant::now() + interval;
            }
            let fetched_ids;
            (fetched_ids, ids) = ids.split_at(records.len());
            fetched_ids.iter().for_each(|id| cursor.advance(id));
            segment.header.ids.extend(fetched_ids);
            segment.header.omitted = segment.header.omitted.max(list.checkpoint);
            segment.records.extend(records);
        }
        if list.ids.is_empty() || cursor.position >= list.archive_end {
            sleep(POLL_INTERVAL).await;
        }
    }
}
