//! Replay of the log, and the verdict on whether it holds every commit that released an output.

use super::segments::SEGMENT_PREFIX;
use super::watermark::{StoredWatermark, read_watermark};
use super::{
    CommitPosition, FrameReader, Log, LogConfig, LogDisks, RESTORED_MARKER_NAME, get_segment_name,
    open_start,
};
use crate::disk::{copy_file, list_numbered_files};
use crate::snapshot::remove_obsolete_snapshots;
use crate::{File, OpenMode, Result, SnapshotReader, read_file, remove_if_present};

/// Whether a log holds every commit that released an output.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "a caller that ignores a loss can contradict its earlier outputs"]
pub enum Integrity {
    /// It does.
    Intact,
    /// It may not. The caller's first commit must record that recovery has started, and the caller
    /// ends that with [`Log::mark_complete`].
    Lost(LossReason),
}

/// Why a log is not known to be complete. The numbers are commit counts.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LossReason {
    /// The watermark file is absent, or both of its copies are damaged.
    #[error("the watermark is missing or has no intact copy")]
    MissingWatermark,
    /// The watermark may have been rolled back together with the data that the backup replaced.
    #[error("the log was restored from a backup")]
    Restored,
    /// The damaged copy may have recorded a commit that the log lacks.
    #[error("one watermark copy is damaged, and the log ends at the other (commit {watermark})")]
    DamagedWatermark { watermark: u64 },
    /// A frame that the watermark covers fails its checksum.
    #[error("{file} is corrupt at offset {offset}, and the watermark is at commit {watermark}")]
    CorruptFrame { file: String, offset: u64, watermark: u64 },
    /// The data directory is an old copy, or has lost a segment or a snapshot.
    #[error("the log ends at commit {log}, and the watermark is at commit {watermark}")]
    BehindWatermark { log: u64, watermark: u64 },
    /// The data directory holds another log, or another continuation of this one.
    #[error("the log's checksum at commit {watermark} differs from the watermark's")]
    Forked { watermark: u64 },
    /// The watermark is an old copy, so it cannot be compared with the log.
    #[error("the snapshot is at commit {snapshot}, beyond the watermark at commit {watermark}")]
    SnapshotBeyondWatermark { snapshot: u64, watermark: u64 },
}

/// Streams the payloads that follow the snapshot, and then yields the [`Log`] and its verdict.
///
/// | on disk | result |
/// | --- | --- |
/// | the log ends at the watermark | `Intact` |
/// | intact frames beyond the watermark | `Intact`; they are replayed, synced and watermarked |
/// | a torn frame beyond the watermark | `Intact`; the next commit replaces it |
/// | one damaged watermark copy, log beyond the other | `Intact`: a torn watermark write |
/// | one damaged watermark copy, log not beyond the other | `Lost(DamagedWatermark)` |
/// | no watermark, or two damaged copies | `Lost(MissingWatermark)` |
/// | a log from [`restore_backup`](crate::restore_backup) | `Lost(Restored)` |
/// | a damaged frame at or before the watermark | `Lost(CorruptFrame)` |
/// | the log ends before the watermark | `Lost(BehindWatermark)` |
/// | another checksum at the watermark's commit | `Lost(Forked)` |
/// | the snapshot is beyond the watermark | `Lost(SnapshotBeyondWatermark)` |
/// | no log header | error `Missing`; the caller resets |
/// | a damaged log header or snapshot | error `Corrupt`; the caller resets |
/// | a newer format version | error `UnsupportedVersion`; no verdict |
/// | an I/O error | error `Io`; no verdict |
///
/// With `Lost`, the replayed payloads are a valid prefix of some log, the [`Log`] continues from
/// that prefix, and the watermark keeps its position until [`Log::mark_complete`].
pub struct Replay {
    disks: LogDisks,
    config: LogConfig,
    nonce: u64,
    start: CommitPosition,
    frames: FrameReader,
    watermark: Option<StoredWatermark>,
    is_restored: bool,
    /// Whether the log has passed through the watermark's position.
    contains_watermark: bool,
    /// The offset of the last frame in its segment.
    last_frame_offset: Option<u64>,
    /// The position before the last frame.
    previous_position: CommitPosition,
}

/// The result of [`Log::inspect`].
pub struct Inspection {
    pub integrity: Integrity,
    /// The first chunk of the snapshot, if there is one.
    pub first_chunk: Option<Vec<u8>>,
}

impl Log {
    /// Reads the snapshot and the log, and returns the error or the verdict that [`Self::open`] would
    /// lead to. It modifies nothing, and the log's writer may be running.
    pub fn inspect(disks: &LogDisks) -> Result<Inspection> {
        Self::inspect_payloads(disks, |(), _, _| {}).map(|(inspection, ())| inspection)
    }

    /// [`Self::inspect`], which also folds the payloads after the snapshot into a `T`. The last argument of
    /// `visit` says whether the payload follows the watermark's position.
    pub fn inspect_payloads<T: Default>(
        disks: &LogDisks,
        visit: impl Fn(&mut T, &[u8], bool),
    ) -> Result<(Inspection, T)> {
        loop {
            let (snapshot, start) = open_start(&disks.data)?;
            // The frames come first, because the snapshot's handle survives a newer snapshot.
            let mut replay = Replay::start(disks, LogConfig::default(), 0, start)?;
            let mut summary = T::default();
            let mut is_beyond_watermark = replay.contains_watermark;
            while let Some(payload) = replay.read_payload()? {
                visit(&mut summary, payload, is_beyond_watermark);
                is_beyond_watermark = replay.contains_watermark;
            }
            let loss = replay.find_loss(replay.frames.get_position());
            if loss.is_some() && open_start(&disks.data)?.1 != start {
                continue;
            }
            let mut first_chunk = None;
            if let Some(mut snapshot) = snapshot {
                while let Some(chunk) = snapshot.read_chunk()? {
                    first_chunk.get_or_insert_with(|| chunk.to_vec());
                }
            }
            let integrity = loss.map_or(Integrity::Intact, Integrity::Lost);
            return Ok((Inspection { integrity, first_chunk }, summary));
        }
    }

    /// Returns the newest snapshot, if there is one, and the replay of the commits after it. No file
    /// is modified before [`Replay::finish`].
    ///
    /// If this call or a read of the snapshot fails with [`crate::StorageError::is_data_loss`],
    /// nothing is usable and the caller continues with [`Self::reset`]. [`Replay`] tabulates all
    /// cases.
    pub fn open(
        disks: &LogDisks,
        config: LogConfig,
        nonce: u64,
    ) -> Result<(Option<SnapshotReader>, Replay)> {
        // A killed process may have left renames that are visible but not durable.
        disks.data.sync_directory()?;
        disks.watermark.sync_directory()?;
        let (snapshot, start) = open_start(&disks.data)?;
        Ok((snapshot, Replay::start(disks, config, nonce, start)?))
    }
}

impl Replay {
    fn start(
        disks: &LogDisks,
        config: LogConfig,
        nonce: u64,
        start: CommitPosition,
    ) -> Result<Self> {
        let watermark = read_watermark(&*disks.watermark)?;
        Ok(Self {
            disks: disks.clone(),
            config,
            nonce,
            start,
            frames: FrameReader::open(disks.data.clone(), start)?,
            watermark,
            is_restored: read_file(&*disks.data, RESTORED_MARKER_NAME)?.is_some(),
            contains_watermark: watermark.is_some_and(|stored| stored.value.position == start),
            last_frame_offset: None,
            previous_position: start,
        })
    }

    /// Returns the payload of the next commit, or `None` at the end of the log.
    pub fn read_payload(&mut self) -> Result<Option<&[u8]>> {
        let position = self.frames.get_position();
        let Some(frame) = self.frames.read_frame()? else { return Ok(None) };
        self.previous_position = position;
        self.contains_watermark |=
            self.watermark.is_some_and(|stored| stored.value.position == frame.end);
        self.last_frame_offset = Some(frame.offset);
        Ok(Some(frame.get_payload()))
    }

    /// Skips any unread payloads, makes the replayed state durable, and returns the log.
    pub fn finish(mut self) -> Result<(Log, Integrity)> {
        while self.read_payload()?.is_some() {}
        remove_obsolete_snapshots(&*self.disks.data, self.start)?;
        let end = self.frames.get_position();
        let loss = self.find_loss(end);
        if self.watermark.is_none_or(|stored| stored.value.position != end) {
            self.sync_last_frame(end)?;
        }
        let Self { disks, config, nonce, watermark, start, .. } = &self;
        let mut log =
            Log::resume(disks, *config, *nonce, *watermark, start.segment, end, loss.is_none())?;
        if let Some(reason) = loss {
            log.extends_watermark = self.contains_watermark;
            return Ok((log, Integrity::Lost(reason)));
        }
        // Written even if equal, because the copy that was read may exist only in the page cache.
        let value = log.build_watermark(end);
        log.watermark.lock_writer().replace_value(value, self.previous_position)?;
        Ok((log, Integrity::Intact))
    }

    /// Only the last frame can be unsynced. A sync alone would not do: after a failed `fdatasync`,
    /// Linux keeps the pages readable but marks them clean.
    fn sync_last_frame(&self, end: CommitPosition) -> Result<()> {
        let Some(offset) = self.last_frame_offset else { return Ok(()) };
        let (disk, name) = (&*self.disks.data, get_segment_name(end.segment));
        let segment = disk.open_file(&name, OpenMode::Write)?;
        // Only this frame may show that the damaged copy hides no commit, so a write must not tear it.
        if self.watermark.is_some_and(|stored| stored.is_other_copy_damaged) {
            let temporary_name = format!("{name}.tmp");
            let mut later_numbers = list_numbered_files(disk, SEGMENT_PREFIX)?;
            later_numbers.retain(|number| *number > end.segment && self.find_loss(end).is_none());
            while let Err(error) = copy_file(&*segment, disk, &temporary_name) {
                remove_if_present(disk, &temporary_name)?;
                // The later segments of an intact log are only prepared, and make room for the copy.
                match later_numbers.pop_last().filter(|_| error.is_disk_full()) {
                    Some(number) => remove_if_present(disk, &get_segment_name(number))?,
                    // Neither a full disk nor an unreadable block outside the replayed frames may prevent a start.
                    None => return overwrite_frame(&*segment, offset, end),
                }
            }
            disk.rename_file(&temporary_name, &name)?;
            return Ok(disk.sync_directory()?);
        }
        overwrite_frame(&*segment, offset, end)
    }

    fn find_loss(&self, end: CommitPosition) -> Option<LossReason> {
        let Some(stored) = self.watermark else { return Some(LossReason::MissingWatermark) };
        let (snapshot, log) = (self.start.commit_count, end.commit_count);
        let watermark = stored.value.position.commit_count;
        if self.is_restored {
            Some(LossReason::Restored)
        } else if snapshot > watermark {
            Some(LossReason::SnapshotBeyondWatermark { snapshot, watermark })
        } else if log < watermark {
            Some(match self.frames.get_damaged_frame() {
                Some((segment, offset)) => {
                    LossReason::CorruptFrame { file: get_segment_name(segment), offset, watermark }
                }
                None => LossReason::BehindWatermark { log, watermark },
            })
        } else if !self.contains_watermark {
            Some(LossReason::Forked { watermark })
        } else if stored.is_other_copy_damaged && log == watermark {
            Some(LossReason::DamagedWatermark { watermark })
        } else {
            None
        }
    }
}

/// Writes and syncs the frame from `offset` to `end` again.
fn overwrite_frame(segment: &dyn File, offset: u64, end: CommitPosition) -> Result<()> {
    let length = end.offset.min(segment.get_length()?).saturating_sub(offset);
    let mut frame = vec![0; length as usize];
    segment.read_exact_at(&mut frame, offset)?;
    segment.write_all_at(&frame, offset)?;
    Ok(segment.sync()?)
}
