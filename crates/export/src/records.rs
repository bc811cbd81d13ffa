//! Copies a validator's archive into segments. The store holds the only cursor.

use std::{convert::Infallible, mem, time::Duration};

use anyhow::Result;
use metrics::{counter, gauge};
use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, EncodedRecord, RecordId,
    message::{RecordIds, Rejection},
    recovery::ArchiveCursor,
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{
    SegmentStore, Source, StoreWatermark,
    health::{
        Activity::{RecordDownload, SegmentUpload},
        Health,
    },
    identity::{acknowledge_records, load_version},
    segment::Segment,
    skipped::{SkippedRecord, load_skipped_records, save_skipped_records},
};

/// The pause at the end of the archive.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long later records wait for the validator's relay to repair an unreadable one from other validators.
const REPAIR_TIMEOUT: Duration = Duration::from_mins(10);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Continues after the last readable segment. One segment is uploaded while the next is collected.
///
/// `next_number` outlasts the call and never decreases, because a missing segment may have been moved.
pub(crate) async fn export_records(
    source: &Source,
    store: &SegmentStore,
    watermark: &StoreWatermark,
    interval: Duration,
    health: &Health,
    next_number: &mut u64,
) -> Result<Infallible> {
    let (free_number, last) = health.watch_step(RecordDownload, store.find_end()).await?;
    let (mut previous_number, last) = last.unzip();
    *next_number = free_number.max(*next_number);
    let (start, omitted) = last.map(|last| (last.compute_end(), last.omitted)).unwrap_or_default();
    let mut version = health.watch_step(RecordDownload, load_version(&store.objects)).await?;
    // A store that the watermark or the validator refuses gets no segment.
    watermark.check_version(version)?;
    source.send_acknowledgment(version, None).await?;
    // The position may have another meaning in a rebuilt archive.
    let list = source.list_records(start.position, 0).await?;
    if list.start == start {
        let acknowledgment = acknowledge_records(
            source,
            store,
            watermark,
            &mut version,
            previous_number,
            start.position,
        );
        health.watch_step(RecordDownload, acknowledgment).await?;
        if list.archive_end == start.position {
            // An upload that was reported as failed has succeeded.
            health.record_success(SegmentUpload);
        }
    }
    let mut stored_skipped =
        health.watch_step(RecordDownload, load_skipped_records(&store.objects)).await?;
    let mut skipped = stored_skipped.clone();
    skipped.retain(|record| record.start.position < start.position);
    let (sender, mut segments) = mpsc::channel::<(Segment, Vec<SkippedRecord>)>(1);
    let upload_segments = async {
        loop {
            let (segment, skipped) =
                segments.recv().await.expect("`collector` outlives this future");
            let (end, record_count) = (segment.header.compute_end(), segment.records.len());
            health.watch_step(SegmentUpload, store.check_segment(previous_number)).await?;
            // A record is listed before a segment passes it, and until a segment has it.
            let creation = async {
                if skipped.iter().any(|record| !stored_skipped.contains(record)) {
                    save_skipped_records(&store.objects, &skipped).await?;
                    stored_skipped.clone_from(&skipped);
                }
                store.create_segment(*next_number, segment).await?;
                if skipped != stored_skipped {
                    save_skipped_records(&store.objects, &skipped).await?;
                    stored_skipped = skipped;
                }
                anyhow::Ok(())
            };
            health.watch_step(SegmentUpload, creation).await?;
            previous_number = Some(*next_number);
            *next_number += 1;
            counter!("quorumpay_exporter_records_total").increment(record_count as u64);
            let acknowledgment = acknowledge_records(
                source,
                store,
                watermark,
                &mut version,
                previous_number,
                end.position,
            );
            health.watch_step(SegmentUpload, acknowledgment).await?;
            health.record_success(SegmentUpload);
        }
    };
    let segment = Segment::new(*source.network.get_id(), start);
    let mut collector = Collector {
        source,
        health,
        interval,
        sender,
        cursor: start,
        omitted,
        segment,
        deadline: None,
        skipped,
        retry_time: Instant::now(),
    };
    tokio::select! {
        result = collector.collect_segments() => result,
        result = upload_segments => result,
    }
}

struct Collector<'a> {
    source: &'a Source,
    health: &'a Health,
    interval: Duration,
    /// Takes each segment with the skipped records before its end that it lacks.
    sender: mpsc::Sender<(Segment, Vec<SkippedRecord>)>,
    /// The end of `segment`.
    cursor: ArchiveCursor,
    /// The last omission that a segment states.
    omitted: CheckpointRank,
    segment: Segment,
    /// When `segment` is sealed, if it has a record or states a new omission.
    deadline: Option<Instant>,
    skipped: Vec<SkippedRecord>,
    /// When those are requested again.
    retry_time: Instant,
}

impl Collector<'_> {
    async fn collect_segments(&mut self) -> Result<Infallible> {
        loop {
            if Instant::now() >= self.retry_time {
                self.health.watch_step(RecordDownload, self.export_repaired_records()).await?;
                self.retry_time = Instant::now() + REPAIR_POLL_INTERVAL;
            }
            let list = self.health.watch_step(RecordDownload, self.list_records()).await?;
            let mut ids = &list.ids[..];
            loop {
                let lag = list.archive_end.0.saturating_sub(self.cursor.position.0);
                gauge!("quorumpay_exporter_lag_records").set(lag as f64);
                if self.segment.is_full()
                    || self.deadline.is_some_and(|time| Instant::now() >= time)
                {
                    self.seal_segment().await;
                }
                let Some(first_id) = ids.first() else { break };
                let Some(records) = self.fetch_records(ids).await? else {
                    self.report_discontinuity("cannot read a record");
                    self.skipped.push(SkippedRecord { start: self.cursor, id: *first_id });
                    self.cursor.advance(first_id);
                    self.seal_segment().await;
                    self.start_deadline();
                    ids = &ids[1..];
                    continue;
                };
                self.health.record_success(RecordDownload);
                self.start_deadline();
                let fetched_ids;
                (fetched_ids, ids) = ids.split_at(records.len());
                fetched_ids.iter().for_each(|id| self.cursor.advance(id));
                self.segment.header.ids.extend(fetched_ids);
                self.segment.header.omitted = self.segment.header.omitted.max(list.checkpoint);
                self.segment.records.extend(records);
            }
            self.health.record_success(RecordDownload);
            if list.ids.is_empty() || self.cursor.position >= list.archive_end {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Queues a segment for each skipped record that is now readable, and then one that returns to the cursor.
    async fn export_repaired_records(&mut self) -> Result<()> {
        for record @ SkippedRecord { start, id } in self.skipped.clone() {
            let is_listed = self.source.list_records(start.position, 0).await?.start == start;
            if is_listed {
                let records = match self.source.fetch_records(start.position, &[id]).await {
                    Err(error) if error.downcast_ref() == Some(&Rejection::Unreadable) => continue,
                    result => result?,
                };
                self.seal_segment().await;
                let mut segment = Segment::new(*self.source.network.get_id(), start);
                (segment.header.ids, segment.records) = (vec![id], records);
                self.skipped.retain(|other| *other != record);
                self.sender.send((segment, self.skipped.clone())).await.ok();
                self.start_deadline();
                self.seal_segment().await;
            } else {
                self.skipped.retain(|other| *other != record);
            }
        }
        Ok(())
    }

    /// Returns the next ids, up to the next discontinuity, and starts a new segment after one.
    async fn list_records(&mut self) -> Result<RecordIds> {
        let mut list = self.source.list_records(self.cursor.position, usize::MAX).await?;
        let has_changed = list.start != self.cursor;
        if has_changed {
            list = self.source.list_records(ArchivePosition::ZERO, usize::MAX).await?;
        }
        let has_omission = list.checkpoint != CheckpointRank::ZERO;
        if has_changed || (has_omission && list.checkpoint != self.omitted) {
            self.report_discontinuity("has pruned, skipped or rebuilt its archive");
            self.cursor = list.start;
            self.seal_segment().await;
            (self.omitted, self.segment.header.omitted) = (list.checkpoint, list.checkpoint);
            self.start_deadline();
        }
        if has_omission && !list.ids.is_empty() {
            let count = self.count_records_before_omission(list.ids.len()).await?;
            if count == 0 && !self.segment.records.is_empty() {
                self.seal_segment().await;
            }
            list.ids.truncate(count.max(1));
        }
        Ok(list)
    }

    /// Returns how many of the next `length` records precede the validator's last installation of a
    /// checkpoint. Exactly the lists that start at or before it name that checkpoint.
    async fn count_records_before_omission(&self, length: usize) -> Result<usize> {
        let (mut low, mut high) = (0, length);
        while low < high {
            let middle = high - (high - low) / 2;
            match self
                .source
                .list_records(self.cursor.position + middle as u64, 0)
                .await?
                .checkpoint
            {
                CheckpointRank::ZERO => high = middle - 1,
                _ => low = middle,
            }
        }
        Ok(low)
    }

    /// Returns the records of a nonempty prefix of `ids`, or `None` if the first is not repaired in time.
    async fn fetch_records(&mut self, mut ids: &[RecordId]) -> Result<Option<Vec<EncodedRecord>>> {
        let deadline = Instant::now() + REPAIR_TIMEOUT;
        loop {
            let fetch = self.source.fetch_records(self.cursor.position, ids);
            match self.health.watch_step(RecordDownload, fetch).await {
                Err(error) if error.downcast_ref() == Some(&Rejection::Unreadable) => {}
                result => return result.map(Some),
            }
            if ids.len() > 1 {
                ids = &ids[..ids.len() / 2];
            } else if Instant::now() >= deadline {
                return Ok(None);
            } else {
                self.seal_segment().await;
                sleep(REPAIR_POLL_INTERVAL).await;
            }
        }
    }

    fn start_deadline(&mut self) {
        self.deadline.get_or_insert(Instant::now() + self.interval);
    }

    /// Queues the segment unless it states nothing, and starts the next one at the cursor.
    async fn seal_segment(&mut self) {
        let next = Segment::new(*self.source.network.get_id(), self.cursor);
        let sealed = mem::replace(&mut self.segment, next);
        if self.deadline.take().is_some() {
            self.sender.send((sealed, self.skipped.clone())).await.ok();
        }
    }

    fn report_discontinuity(&self, cause: &str) {
        let exported_end = self.cursor.position;
        tracing::warn!(%exported_end, "the validator {cause}; this export may lack records");
        counter!("quorumpay_exporter_discontinuities_total").increment(1);
    }
}
