//! Appends commits to the active segment.
//!
//! A commit is one frame. It is synced, and then counted in the watermark file, before anything shows it. So
//! a start can tell a torn write, which follows the watermark, from damage.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{Address, codec, recovery::ArchiveCursor};
use quorumpay_storage::{Disk, File, Magic, OpenMode, decode_envelope, encode_envelope, read_file};

use super::{record::Location, segments::build_segment_name};
use crate::store::{
    Result,
    blocks::{build_frame, get_payload_offset},
};

pub const WATERMARK_NAME: &str = "watermark";
const WATERMARK_MAGIC: Magic = *b"QPIW";

/// A change of the state that the records do not determine.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// Sets or removes a value of the metadata.
    Metadata(String, Option<Vec<u8>>),
    /// Sets an account's gap to this encoding.
    Gap(Address, Vec<u8>),
    /// Expires the records before this number.
    Expiry(u64),
}

/// The start of a frame. The records follow it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CommitHeader {
    pub changes: Vec<Change>,
    /// The end of the log after the commit.
    pub end: ArchiveCursor,
    /// Relative to the end of this header.
    locations: Vec<Location>,
}

impl CommitHeader {
    /// Iterates over the locations of the records in the file, if the frame starts at `offset`.
    pub fn iter_locations(&self, offset: u64) -> impl ExactSizeIterator<Item = Location> {
        let base = get_payload_offset(offset) + codec::get_encoded_length(self) as u64;
        self.locations
            .iter()
            .map(move |location| Location { offset: base + location.offset, ..*location })
    }
}

/// The end of the commits.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct CommitPosition {
    pub segment_id: u64,
    pub offset: u64,
    /// The number of commits, and the checksum's seed of the next.
    pub commit_count: u64,
    pub end: ArchiveCursor,
}

pub struct CommitWriter {
    pub position: CommitPosition,
    segment: Box<dyn File>,
    watermark: Box<dyn File>,
}

/// Returns the number of commits that may have been shown, or `None` if the file is absent or damaged.
pub fn read_watermark(disk: &dyn Disk) -> Result<Option<u64>> {
    let bytes = read_file(disk, WATERMARK_NAME)?.unwrap_or_default();
    Ok(decode_envelope(WATERMARK_MAGIC, WATERMARK_NAME, &bytes).ok())
}

impl CommitWriter {
    /// Continues `segment` at `position`, and drops whatever follows that.
    pub fn resume(
        disk: &dyn Disk,
        segment: Box<dyn File>,
        position: CommitPosition,
    ) -> Result<Self> {
        segment.set_length(position.offset)?;
        segment.sync()?;
        let mode =
            if disk.has_marker_file(WATERMARK_NAME) { OpenMode::Write } else { OpenMode::Create };
        let writer = Self { position, segment, watermark: disk.open_file(WATERMARK_NAME, mode)? };
        writer.write_watermark()?;
        disk.sync_directory()?;
        Ok(writer)
    }

    /// Durably appends a commit with `records`, which end at `end`. Returns its header and its offset.
    pub fn append_commit(
        &mut self,
        changes: Vec<Change>,
        records: &[(Vec<u8>, Location)],
        end: ArchiveCursor,
    ) -> Result<(CommitHeader, u64)> {
        let (mut locations, mut length) = (Vec::new(), 0);
        for (bytes, location) in records {
            locations.push(Location { offset: length as u64 + location.offset, ..*location });
            length += bytes.len();
        }
        let (header, old) = (CommitHeader { changes, end, locations }, self.position);
        let frame = build_frame(old.commit_count, |frame| {
            codec::encode_into(&header, frame);
            frame.reserve(length + size_of::<u64>());
            records.iter().for_each(|(bytes, _)| frame.extend_from_slice(bytes));
        });
        self.segment.write_all_at(&frame, old.offset)?;
        self.segment.sync()?;
        let offset = old.offset + frame.len() as u64;
        self.position = CommitPosition { offset, commit_count: old.commit_count + 1, end, ..old };
        self.write_watermark().map(|()| (header, old.offset))
    }

    /// Continues in a new segment.
    pub fn seal_segment(&mut self, disk: &dyn Disk) -> Result<()> {
        let segment_id = self.position.segment_id + 1;
        self.segment = disk.open_file(&build_segment_name(segment_id), OpenMode::Create)?;
        self.position = CommitPosition { segment_id, offset: 0, ..self.position };
        Ok(disk.sync_directory()?)
    }

    /// Returns whether the next start would find the files that this writer has open.
    pub fn is_reachable(&self, disk: &dyn Disk) -> bool {
        let is_named = |name: &str, file: &dyn File| {
            let named = disk.open_file(name, OpenMode::Read).and_then(|named| named.get_id());
            named.is_ok_and(|id| file.get_id().is_ok_and(|own| own == id))
        };
        disk.is_reachable()
            && is_named(&build_segment_name(self.position.segment_id), &*self.segment)
            && is_named(WATERMARK_NAME, &*self.watermark)
    }

    fn write_watermark(&self) -> Result<()> {
        self.watermark
            .write_all_at(&encode_envelope(WATERMARK_MAGIC, &self.position.commit_count), 0)?;
        Ok(self.watermark.sync()?)
    }
}
