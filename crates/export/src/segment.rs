//! Segments: consecutive records of one validator's archive, with addresses instead of its indexes.
//!
//! An object is an envelope with the [`SegmentHeader`], and then the list of encoded records. Segments
//! are numbered in the order of their creation, and never change.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    CheckpointRank, EncodedRecord, HashedRecord, Network, NetworkId, Record, RecordId, codec,
    limits::MAX_LIST_LENGTH, recovery::ArchiveCursor,
};
use quorumpay_storage::{Magic, decode_envelope, encode_envelope};

use crate::{DataLayout, ObjectStore};

const MAGIC: Magic = *b"QPXS";
pub(crate) const DIRECTORY: &str = "records";
/// The name of a group is padded with zeros.
pub(crate) const LAYOUT: DataLayout = DataLayout { directory: DIRECTORY, name_prefix: "0" };
/// Segments of one subdirectory. A year at the peak rate has 17 million, so no listing is long.
const GROUP_LENGTH: u64 = 10_000;
/// Two seconds of the peak rate. The exporter holds up to four times this in memory.
const TARGET_SEGMENT_BYTES: usize = 32 << 20;
/// One list can be added to a segment that is one record short of this length.
const TARGET_SEGMENT_LENGTH: usize = MAX_LIST_LENGTH;
const MAX_HEADER_BYTES: usize =
    1024 + (TARGET_SEGMENT_LENGTH + MAX_LIST_LENGTH) * size_of::<RecordId>();

/// Damage of a stored segment, which no retry can overcome.
#[derive(Debug, thiserror::Error)]
#[error("the segment {0} is corrupt or truncated")]
pub struct InvalidSegment(String);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SegmentHeader {
    network_id: NetworkId,
    /// Differs from the end of the previous segment if the validator had pruned or rebuilt its archive.
    pub start: ArchiveCursor,
    pub ids: Vec<RecordId>,
    /// Covers the transfers that the archive omitted before, among or after these records, or is 0.
    pub omitted: CheckpointRank,
}

impl SegmentHeader {
    pub fn compute_end(&self) -> ArchiveCursor {
        let mut end = self.start;
        self.ids.iter().for_each(|id| end.advance(id));
        end
    }
}

pub(crate) struct Segment {
    pub header: SegmentHeader,
    pub records: Vec<EncodedRecord>,
}

impl Segment {
    pub fn new(network_id: NetworkId, start: ArchiveCursor) -> Self {
        Self {
            header: SegmentHeader {
                network_id,
                start,
                ids: Vec::new(),
                omitted: CheckpointRank::ZERO,
            },
            records: Vec::new(),
        }
    }

    pub fn is_full(&self) -> bool {
        let byte_count: usize = self.records.iter().map(|record| record.0.len()).sum();
        byte_count >= TARGET_SEGMENT_BYTES || self.records.len() >= TARGET_SEGMENT_LENGTH
    }
}

/// The segments of one export.
#[derive(Clone)]
pub struct SegmentStore {
    pub objects: ObjectStore,
    pub network: Arc<Network>,
}

impl SegmentStore {
    /// Returns the sorted numbers of the next segments from `start`, or none at the end of the export.
    pub async fn list_segments(&self, start: u64) -> Result<Vec<u64>> {
        let groups = self.objects.list_numbers(DIRECTORY).await?;
        for group in groups.into_iter().filter(|group| *group >= start / GROUP_LENGTH) {
            let mut numbers = self.objects.list_numbers(&get_group_name(group)).await?;
            numbers.retain(|number| (start..u64::MAX).contains(number));
            if !numbers.is_empty() {
                return Ok(numbers);
            }
        }
        Ok(Vec::new())
    }

    /// Returns the next free number, and the last readable header, whose segment is durable.
    pub(crate) async fn find_end(&self) -> Result<(u64, Option<(u64, SegmentHeader)>)> {
        self.objects.bind_volume().await?;
        let mut next_number = 0;
        for group in self.objects.list_numbers(DIRECTORY).await?.into_iter().rev() {
            for number in self.objects.list_numbers(&get_group_name(group)).await?.into_iter().rev()
            {
                next_number = next_number.max(number.saturating_add(1));
                if let Some(header) = self.read_header_unless_damaged(number).await? {
                    self.objects.sync_object(&get_segment_name(number)).await?;
                    return Ok((next_number, Some((number, header))));
                }
            }
        }
        Ok((next_number, None))
    }

    /// Returns `None` if the segment is corrupt or absent, or if it is unreadable both before and after
    /// a successful read of another one.
    pub async fn read_header_unless_damaged(&self, number: u64) -> Result<Option<SegmentHeader>> {
        let mut result = self.read_header(number).await;
        if result.as_ref().is_err_and(|error| !error.is::<InvalidSegment>()) {
            if self.read_header(number.checked_sub(1).unwrap_or(1)).await.is_err() {
                return result.map(Some);
            }
            result = self.read_header(number).await;
        }
        Ok(result.inspect_err(|error| tracing::error!("{error:#}")).ok())
    }

    /// Fails if the segment exists, so two exporters with one location overwrite nothing.
    pub(crate) async fn create_segment(&self, number: u64, segment: Segment) -> Result<()> {
        let parts = vec![encode_envelope(MAGIC, &segment.header), codec::encode(&segment.records)];
        drop(segment);
        self.objects.create_object(&get_segment_name(number), parts).await
    }

    /// Fails if the store lacks the segment `number`, as when an older copy has replaced it.
    pub(crate) async fn check_segment(&self, number: Option<u64>) -> Result<()> {
        let Some(number) = number else { return Ok(()) };
        self.objects.check_object(&get_segment_name(number)).await
    }

    /// Reads the header alone.
    pub async fn read_header(&self, number: u64) -> Result<SegmentHeader> {
        let name = get_segment_name(number);
        self.decode_header(number, &self.objects.read_prefix(&name, MAX_HEADER_BYTES as u64).await?)
    }

    /// Reads a segment, and verifies each of its records.
    pub async fn read_segment(&self, number: u64) -> Result<(SegmentHeader, Vec<HashedRecord>)> {
        let bytes = self.objects.read_object(&get_segment_name(number)).await?;
        let (bytes, this) = (bytes.with_context(|| self.build_error(number))?, self.clone());
        let verify = move || {
            let header = this.decode_header(number, &bytes)?;
            let body = &bytes[encode_envelope(MAGIC, &header).len()..];
            let records = codec::decode::<Vec<EncodedRecord>>(body).ok();
            let records =
                records.and_then(|list| verify_records(&this.network, &header.ids, &list));
            Ok((header, records.ok_or_else(|| this.build_error(number))?))
        };
        tokio::task::spawn_blocking(verify).await?
    }

    fn decode_header(&self, number: u64, bytes: &[u8]) -> Result<SegmentHeader> {
        let header: SegmentHeader = match decode_envelope(MAGIC, &get_segment_name(number), bytes) {
            Err(error) if error.is_data_loss() => return Err(self.build_error(number).into()),
            result => result?,
        };
        let (actual, expected) = (header.network_id, *self.network.get_id());
        let location = self.objects.get_location();
        ensure!(actual == expected, "{location} belongs to network {actual}, expected {expected}");
        Ok(header)
    }

    fn build_error(&self, number: u64) -> InvalidSegment {
        InvalidSegment(format!("{}/{}", self.objects.get_location(), get_segment_name(number)))
    }
}

/// Returns `records`, if each is certified and has the corresponding one of `ids`.
pub(crate) fn verify_records(
    network: &Network,
    ids: &[RecordId],
    records: &[EncodedRecord],
) -> Option<Vec<HashedRecord>> {
    let verified = Record::verify_all(records.iter().map(|record| record.decode().ok()), network);
    let verified: Vec<_> = verified.into_iter().collect::<Option<_>>()?;
    verified.iter().map(HashedRecord::compute_id).eq(ids.iter().copied()).then_some(verified)
}

fn get_group_name(group: u64) -> String {
    format!("{DIRECTORY}/{group:08}")
}

fn get_segment_name(number: u64) -> String {
    format!("{}/{number:012}", get_group_name(number / GROUP_LENGTH))
}
