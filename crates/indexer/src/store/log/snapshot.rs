//! The snapshot, which replaces the replay of the sealed segments, and the start from it.
//!
//! Commits continue while a snapshot is written, so it may include part of their effects. The replay sets
//! those to the same values again. Only an expiry cannot be repeated, and so waits for the snapshot.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use quorumpay_protocol::{NetworkId, codec, recovery::ArchiveCursor};
use quorumpay_storage::{Disk, OpenMode};
use rayon::prelude::*;

use super::{
    FORMAT_VERSION, Metadata, RecordLog,
    accounts::SHARD_COUNT,
    commits::{Change, CommitHeader, CommitPosition, CommitWriter, read_watermark},
    segments::{SEGMENT_SUFFIX, Segment, Segments, build_segment_name},
};
use crate::store::{
    Result, StoreError,
    blocks::{Frame, SequentialWriter, build_frame},
};

pub const SNAPSHOT_NAME: &str = "snapshot";
const TEMPORARY_NAME: &str = "snapshot.tmp";
const HEAD_SEED: u64 = u64::MAX;
/// The commits between two snapshots are this many times as large as one, which bounds its share of the writes.
const REPLAY_SIZE_FACTOR: u64 = 2;
/// The most segments between two snapshots that are `min_replay_bytes` apart.
const SEGMENTS_PER_REPLAY: u64 = 4;
/// The least time between two snapshots that only serve to delete expired records.
const MIN_DELETION_INTERVAL: Duration = Duration::from_secs(60);

/// The first frame of the file. A frame for each shard of the accounts follows it.
#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    /// At the start of a segment.
    position: CommitPosition,
    start: ArchiveCursor,
    sealed: Vec<Segment>,
    metadata: BTreeMap<String, Vec<u8>>,
}

pub struct LastSnapshot {
    time: Instant,
    length: u64,
}

/// Returns whether `disk` has a snapshot or a commit.
pub fn has_log(disk: &dyn Disk) -> Result<bool> {
    for name in disk.list_files()? {
        if name == SNAPSHOT_NAME
            || (name.ends_with(SEGMENT_SUFFIX)
                && disk.open_file(&name, OpenMode::Read)?.get_length()? > 0)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

impl RecordLog {
    fn new(
        disk: Arc<dyn Disk>,
        path: &Path,
        network_id: NetworkId,
        head: Head,
        length: u64,
    ) -> Result<Self> {
        let open_file_limit = quorumpay_service::raise_open_file_limit()?;
        Ok(Self {
            network_id,
            path: path.into(),
            segments: Segments::new(disk.clone(), head.sealed, open_file_limit),
            disk,
            accounts: Default::default(),
            metadata: Metadata { values: head.metadata, pending: Vec::new() }.into(),
            start: head.start.into(),
            writer: Mutex::new(Err("the log is not open".into())),
            gap_lock: Mutex::default(),
            last_snapshot: LastSnapshot { time: Instant::now(), length }.into(),
        })
    }

    /// Replaces any log on `disk` with one that starts at `start`. It exists from its first snapshot.
    pub fn create(
        disk: Arc<dyn Disk>,
        path: &Path,
        network_id: NetworkId,
        start: ArchiveCursor,
    ) -> Result<Self> {
        let position = CommitPosition { end: start, ..CommitPosition::default() };
        let head = Head { position, start, sealed: Vec::new(), metadata: BTreeMap::new() };
        let log = Self::new(disk, path, network_id, head, 0)?;
        quorumpay_storage::remove_if_present(&*log.disk, SNAPSHOT_NAME)?;
        log.segments.delete_unlisted_segments(u64::MAX, Vec::new())?;
        let segment = log.disk.open_file(&build_segment_name(0), OpenMode::Create)?;
        log.segments.start_segment(0, start.get_record_count());
        *log.writer.lock() = Ok(CommitWriter::resume(&*log.disk, segment, position)?);
        Ok(log)
    }

    /// Loads the snapshot on `disk`, whose directory is `path`, and replays the later commits.
    pub fn open(disk: Arc<dyn Disk>, path: &Path, network_id: NetworkId) -> Result<Self> {
        let report_damage = |name: &str| StoreError::DamagedFile(path.join(name));
        let open_file = |name: &str| match disk.has_marker_file(name) {
            true => Ok(disk.open_file(name, OpenMode::Read)?),
            false => Err(report_damage(name)),
        };
        let file = open_file(SNAPSHOT_NAME)?;
        let read_frame = |offset, seed| {
            Frame::read(&*file, offset, seed)?.ok_or_else(|| report_damage(SNAPSHOT_NAME))
        };
        let frame = read_frame(0, HEAD_SEED)?;
        let mut rest = &frame.payload[..];
        match <(u8, NetworkId)>::deserialize(&mut rest)? {
            (FORMAT_VERSION, actual) if actual == network_id => {}
            (FORMAT_VERSION, actual) => {
                return Err(StoreError::WrongNetwork { expected: network_id, actual });
            }
            (actual, _) => {
                return Err(StoreError::UnsupportedVersion { expected: FORMAT_VERSION, actual });
            }
        }
        let head: Head = codec::decode(rest)?;
        for (name, length) in head.sealed.iter().flat_map(Segment::list_files) {
            if open_file(&name)?.get_length()? != length {
                return Err(report_damage(&name));
            }
        }
        let (position, mut offset) = (head.position, frame.end);
        let log = Self::new(disk.clone(), path, network_id, head, file.get_length()?)?;
        let shards = (0..SHARD_COUNT as u64)
            .map(|index| read_frame(offset, index).inspect(|frame| offset = frame.end));
        shards
            .par_bridge()
            .try_for_each(|frame| Result::<()>::Ok(log.accounts.decode_shard(&frame?.payload)?))?;
        *log.writer.lock() = Ok(log.replay_commits(position)?);
        Ok(log)
    }

    /// Applies the commits from `position`, and drops a torn one at their end.
    fn replay_commits(&self, mut position: CommitPosition) -> Result<CommitWriter> {
        let shown_count = read_watermark(&*self.disk)?;
        loop {
            let name = build_segment_name(position.segment_id);
            if !self.disk.has_marker_file(&name) {
                return Err(StoreError::DamagedFile(self.path.join(name)));
            }
            let file = self.disk.open_file(&name, OpenMode::Write)?;
            self.segments.start_segment(position.segment_id, position.end.get_record_count());
            while let Some(frame) = Frame::read(&*file, position.offset, position.commit_count)? {
                let header = CommitHeader::deserialize(&mut &frame.payload[..])?;
                if shown_count.is_some_and(|count| position.commit_count >= count) {
                    // After a failed sync, the page cache can have bytes that no later sync writes.
                    let bytes =
                        build_frame(position.commit_count, |bytes| bytes.extend(&frame.payload));
                    file.write_all_at(&bytes, position.offset)?;
                }
                self.segments.append_records(header.iter_locations(position.offset), frame.end);
                for change in header.changes {
                    match change {
                        Change::Expiry(end) => self.repeat_expiry(end)?,
                        change => self.apply_change(&change)?,
                    }
                }
                let numbers = position.end.get_record_count()..header.end.get_record_count();
                numbers.into_par_iter().try_for_each(|number| {
                    self.scan_transfers(number, |_, stored, _| {
                        self.accounts.insert_slot(stored.head.get_slot());
                        Ok(())
                    })
                })?;
                let commit_count = position.commit_count + 1;
                position =
                    CommitPosition { offset: frame.end, commit_count, end: header.end, ..position };
            }
            let (path, offset) = (self.path.join(name), position.offset as usize);
            let has_remainder = position.offset < file.get_length()?;
            let is_sealed = self.disk.has_marker_file(&build_segment_name(position.segment_id + 1));
            let is_short = shown_count.is_some_and(|count| position.commit_count < count);
            match (has_remainder, is_sealed) {
                (true, _) if is_sealed || is_short => {
                    return Err(StoreError::DamagedJournal { path, offset });
                }
                (true, _) if shown_count.is_none() => {
                    // A commit is synced before the next one is written.
                    return Err(
                        match Frame::may_follow(&*file, position.offset, position.commit_count + 1)?
                        {
                            true => StoreError::DamagedJournal { path, offset },
                            false => StoreError::UnconfirmedTornWrite { path, offset },
                        },
                    );
                }
                (false, true) => {
                    position = CommitPosition {
                        segment_id: position.segment_id + 1,
                        offset: 0,
                        ..position
                    }
                }
                _ if is_short => {
                    return Err(StoreError::LostRecord(position.end.get_record_count()));
                }
                _ => return CommitWriter::resume(&*self.disk, file, position),
            }
        }
    }

    /// Writes a snapshot if the replay has grown to `min_replay_bytes`, or if that deletes expired records.
    /// Otherwise it seals a full segment.
    pub fn write_due_snapshot(&self, min_replay_bytes: u64) -> Result<()> {
        let mut last = self.last_snapshot.lock();
        let start = self.lock_start().get_record_count();
        let is_due = self.segments.count_replayed_bytes()
            >= min_replay_bytes.max(REPLAY_SIZE_FACTOR * last.length)
            || (last.time.elapsed() >= MIN_DELETION_INTERVAL
                && self.segments.has_expired_segment(start));
        if is_due {
            self.replace_snapshot(&mut last)?;
        } else if self.segments.is_active_segment_full(min_replay_bytes / SEGMENTS_PER_REPLAY) {
            self.seal_segment()?;
        }
        Ok(())
    }

    /// Starts a new segment, and returns its position.
    pub fn seal_segment(&self) -> Result<CommitPosition> {
        self.use_writer(|writer| {
            self.append_commit(writer, Vec::new(), &[], writer.position.end)?;
            writer.seal_segment(&*self.disk)?;
            self.segments
                .start_segment(writer.position.segment_id, writer.position.end.get_record_count());
            Ok(writer.position)
        })
    }

    /// Seals the active segment, replaces the snapshot, and deletes the segments that have expired.
    pub fn write_snapshot(&self) -> Result<()> {
        self.replace_snapshot(&mut self.last_snapshot.lock())
    }

    fn replace_snapshot(&self, last: &mut LastSnapshot) -> Result<()> {
        let (position, start) = (self.seal_segment()?, *self.lock_start());
        let sealed = self.segments.save_locations(position.segment_id, start.get_record_count())?;
        let head = Head { position, start, sealed, metadata: self.metadata.lock().values.clone() };
        let mut writer =
            SequentialWriter::new(self.disk.open_file(TEMPORARY_NAME, OpenMode::Create)?);
        let encode_head =
            |bytes: &mut _| codec::encode_into(&(FORMAT_VERSION, self.network_id, &head), bytes);
        writer.append_bytes(&build_frame(HEAD_SEED, encode_head))?;
        for index in 0..SHARD_COUNT {
            writer.append_bytes(&build_frame(index as u64, |bytes| {
                self.accounts.encode_shard(index, bytes)
            }))?;
        }
        let length = writer.finish()?.get_length()?;
        // The snapshot must have no change whose predecessors a crash could drop.
        self.sync_changes()?;
        self.disk.rename_file(TEMPORARY_NAME, SNAPSHOT_NAME)?;
        self.disk.sync_directory()?;
        *last = LastSnapshot { time: Instant::now(), length };
        self.segments.delete_unlisted_segments(position.segment_id, head.sealed)
    }
}
