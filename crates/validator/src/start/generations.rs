//! The generations of a validator's log and archives. A recovery or a restore writes a new one, which is
//! *pending* until the recovery replaces the watermark, or a log resumes on it. All others are then discarded.
//!
//! Invariant: until then, every file that the watermark's log needs is unmodified, and each pending generation
//! stores the greatest length of a record archive that it may replace.
//!
//! | marker | directory | meaning | removed |
//! | --- | --- | --- | --- |
//! | `archive.rebuilt` | archive | its generation is pending, with that length | by a rename to the next |
//! | `archive.recovered` | archive | the same, only while the watermark has the position that it names | after all other generations |
//! | `original-record-count` | watermark | the maximum of those lengths over all archive directories | the same |
//! | `archive.truncated` | archive | the length of its generation before a replay truncated it | at the replay's end |
//! | `log.restored` | data | its generation is a backup's, and replaces the log before it | by the recovery's last commit |

use std::{io, sync::Arc};

use quorumpay_storage::{
    Archive, BackupSummary, Disk, Generations, Log, RESTORED_MARKER_NAME, StorageError, read_file,
    remove_if_present,
};

use super::{
    RecordCountMarker,
    decision::{
        ArchiveFacts, FileSet,
        Generation::{self, Numbered, Retained},
    },
    record_count_marker::PENDING_NAMES,
};
use crate::{Disks, disks::RECORD_ARCHIVE, migrations};

/// It is linked last, so a pending generation without it is incomplete.
const RECORD_INDEX_NAME: &str = "archive.records.index";

/// Each with a view of its files.
type Candidates<T> = Vec<(T, Arc<dyn Disk>)>;

/// The generations on which a validator runs.
#[derive(Clone)]
pub(crate) struct Selection {
    directories: Disks,
    log: u32,
    archives: u32,
    /// Whether the archives are pending. They may then share files with another generation.
    pub is_pending: bool,
    /// Whether the log may contain the watermark's position, so that a reset needs a new generation.
    pub(super) keeps_log: bool,
}

impl Disks {
    fn get_log_generations(&self) -> Generations {
        Generations::for_log(self.data.clone())
    }

    fn get_archive_generations(&self) -> Generations {
        Generations::for_archives(self.archive.clone())
    }

    /// Returns a number that neither directory uses, so that it identifies a restore in both.
    fn choose_generation(&self) -> io::Result<u32> {
        let newest = self.get_archive_generations().find_newest()?;
        let number = newest.max(self.get_log_generations().find_newest()?).checked_add(1);
        number.ok_or_else(|| io::Error::other(format!("a file has the generation {}", u32::MAX)))
    }

    /// Returns the logs that no restore has replaced, from oldest to newest.
    pub(super) fn list_logs(&self) -> Result<Candidates<Generation>, StorageError> {
        let (generations, mut logs) = (self.get_log_generations(), Vec::new());
        for number in list_numbers_or_zero(&generations)? {
            let view = generations.open_view(number);
            if read_file(&*view, RESTORED_MARKER_NAME)?.is_some() {
                logs.pop();
            }
            logs.push((Numbered(number), view));
        }
        let [retained, _] = migrations::open_retained_views(self)?;
        Ok(retained.map(|view| (Retained, view)).into_iter().chain(logs).collect())
    }

    /// Returns the newest committed archives, if there are any, and then the pending ones after them.
    pub(super) fn list_archives(&self) -> Result<Candidates<ArchiveFacts>, StorageError> {
        let (generations, watermark) = (self.get_archive_generations(), self.read_watermark()?);
        let [_, retained] = migrations::open_retained_views(self)?;
        let is_marked = |view: &Arc<dyn Disk>| RecordCountMarker::is_pending(&**view, watermark);
        // Retained archives with a marker are those of a restore, which the operator may have undone.
        let is_retained_pending = retained.as_ref().map(is_marked).transpose()?;
        let mut candidates = Vec::new();
        for number in list_numbers_or_zero(&generations)? {
            let view = generations.open_view(number);
            // Release 0.3.0 wrote no marker.
            let is_pending = is_marked(&view)? || (number, is_retained_pending) == (0, Some(false));
            if !is_pending {
                candidates.clear();
            }
            candidates.push((Numbered(number), is_pending, view));
        }
        let has_committed = candidates.first().is_some_and(|(_, is_pending, _)| !is_pending);
        if let Some((view, is_pending)) = retained.zip(is_retained_pending) {
            candidates.insert(usize::from(has_committed), (Retained, is_pending, view));
        }
        let count_records = |is_pending: bool, view: &dyn Disk| -> Result<u64, StorageError> {
            let markers = [
                RecordCountMarker::for_archives(view),
                RecordCountMarker::for_recovered_archives(view),
                RecordCountMarker::for_watermark(&*self.watermark),
            ];
            let mut count = None;
            for marker in markers.iter().filter(|_| is_pending) {
                count = count.max(marker.read_count(watermark)?);
            }
            count.map_or_else(|| count_archived_records(view), Ok)
        };
        let mut counts = Vec::new();
        for (generation, is_pending, view) in &candidates {
            // The length of archives that release 0.3.0 has rebuilt is no evidence.
            let is_unmarked = *is_pending && *generation == Numbered(0) && !is_marked(view)?;
            counts.push(if is_unmarked { 0 } else { count_records(*is_pending, &**view)? });
        }
        let max_count = counts.iter().copied().max().unwrap_or(0);
        let describe_candidate = |((generation, is_pending, view), count)| {
            let min_record_count = if is_pending { max_count } else { count };
            (ArchiveFacts { generation, is_pending, min_record_count }, view)
        };
        Ok(candidates.into_iter().zip(counts).map(describe_candidate).collect())
    }

    /// Returns a view in which `files` have the ordinary names.
    pub(super) fn open_file_set(&self, files: FileSet) -> Result<Self, StorageError> {
        // A running validator may have made retained files generation 0 meanwhile.
        let open_view = |generations: Generations, generation, retained: Option<_>| match generation
        {
            Retained => retained.unwrap_or_else(|| generations.open_view(0)),
            Numbered(number) => generations.open_view(number),
        };
        let [log, archives] = migrations::open_retained_views(self)?;
        Ok(Self {
            data: open_view(self.get_log_generations(), files.log, log),
            archive: open_view(self.get_archive_generations(), files.archives.generation, archives),
            ..self.clone()
        })
    }

    /// Returns the generations that a running validator uses, or that a recovery would continue.
    pub(crate) fn select_newest(&self) -> Result<Selection, StorageError> {
        let archives = self.get_archive_generations().find_newest()?;
        let is_pending = self
            .list_archives()?
            .iter()
            .any(|(facts, _)| facts.generation == Numbered(archives) && facts.is_pending);
        let log = self.get_log_generations().find_newest()?;
        Ok(Selection { directories: self.clone(), log, archives, is_pending, keeps_log: true })
    }

    pub(super) fn select_for_resumption(&self, files: FileSet) -> Result<Selection, StorageError> {
        let get_number = |generation| if let Numbered(number) = generation { number } else { 0 };
        let ArchiveFacts { generation, is_pending, .. } = files.archives;
        let (log, archives) = (get_number(files.log), get_number(generation));
        let selection =
            Selection { directories: self.clone(), log, archives, is_pending, keeps_log: true };
        let is_newest_log = files.log == Numbered(self.get_log_generations().find_newest()?);
        if is_pending && generation != Retained && !is_newest_log {
            // Only the log that is about to be discarded can rebuild its recovery's unsynced entries.
            for (disk, name) in selection.get_disks().get_archives() {
                Archive::sync_files(disk, name)?;
            }
        }
        if generation == Retained {
            selection.discard_archives(|number| number > 0)?;
        }
        migrations::reinstate_files(self, files.log == Retained, generation == Retained)?;
        Ok(selection)
    }

    pub(crate) fn write_restored_generation(
        &self,
        backup: &dyn Disk,
    ) -> Result<BackupSummary, StorageError> {
        let (newest, number) = (self.select_newest()?, self.choose_generation()?);
        let mut restored = Selection { log: number, archives: number, ..newest.clone() };
        let disks = restored.get_disks();
        let (log_disks, archives) = (disks.get_log_disks(), disks.get_archives());
        let summary = quorumpay_storage::restore_backup(backup, &log_disks, &archives, || {
            // An earlier release would ignore the new generation.
            Log::upgrade_format(&newest.get_disks().get_log_disks())?;
            restored.mark_pending(count_archived_records(backup)?).map(drop)
        })?;
        // The backup's log header may have an earlier format.
        Log::upgrade_format(&log_disks).map(|()| summary)
    }
}

impl Selection {
    /// Returns a view in which the selected files have the ordinary names.
    pub fn get_disks(&self) -> Disks {
        Disks {
            data: self.directories.get_log_generations().open_view(self.log),
            archive: self.directories.get_archive_generations().open_view(self.archives),
            watermark: self.directories.watermark.clone(),
        }
    }

    /// Returns a shell pattern for the payloads of each generation that pending archives are to replace.
    pub fn list_superseded_patterns(&self) -> io::Result<Vec<String>> {
        let numbers = self.directories.get_archive_generations().list_numbers()?;
        let superseded =
            numbers.into_iter().filter(|number| self.is_pending && *number < self.archives);
        let format_suffix = |number| if number == 0 { String::new() } else { format!("@{number}") };
        Ok(superseded
            .map(|number| format!("archive.*.data.????????????{}", format_suffix(number)))
            .collect())
    }

    /// A pending generation 0 is that of an earlier release, which may have kept no other archives.
    fn can_modify_archives(&self) -> bool {
        self.is_pending && self.archives > 0
    }

    /// Makes the archives pending, with the entries of the committed ones unless an earlier attempt has replaced
    /// those. Returns the number of records that a log needs to resume beside them.
    pub(super) fn prepare_recovery(&mut self) -> Result<u64, StorageError> {
        Log::upgrade_format(&self.get_disks().get_log_disks())?;
        let generations = self.directories.get_archive_generations();
        if !self.can_modify_archives() {
            self.fork_archives()?;
        } else if !generations
            .list_names(self.archives)?
            .iter()
            .any(|name| name == RECORD_INDEX_NAME)
            && let [.., source, _] = generations.list_numbers()?[..]
        {
            generations.discard_files(self.archives, &PENDING_NAMES)?;
            self.link_archives(source)?;
        }
        self.mark_pending(0)
    }

    /// Selects a new, pending generation that shares the files of the present archives.
    pub fn fork_archives(&mut self) -> Result<(), StorageError> {
        let source = self.archives;
        // Otherwise each attempt to start on a full disk would add a generation.
        self.discard_archives(|number| number > source)?;
        self.archives = self.directories.choose_generation()?;
        self.mark_pending(0)?;
        Ok(self.link_archives(source)?)
    }

    fn link_archives(&self, source: u32) -> io::Result<()> {
        let (generations, disks) = (self.directories.get_archive_generations(), &self.directories);
        let prefixes = disks.get_archives().map(|(_, name)| format!("archive.{name}."));
        let mut names = generations.list_names(source)?;
        names.retain(|name| prefixes.iter().any(|prefix| name.starts_with(prefix)));
        let (index, others): (Vec<_>, _) =
            names.into_iter().partition(|name| name == RECORD_INDEX_NAME);
        [others, index]
            .iter()
            .try_for_each(|names| generations.link_files(source, self.archives, names))
    }

    /// Selects generations whose files a recovery from the genesis may discard.
    pub fn prepare_reset(&mut self) -> Result<(), StorageError> {
        let (directories, keeps_log) = (self.directories.clone(), self.keeps_log);
        *self = directories.select_newest()?;
        Log::upgrade_format(&self.get_disks().get_log_disks())?;
        if !self.can_modify_archives() {
            self.archives = directories.choose_generation()?;
        }
        self.mark_pending(0)?;
        if keeps_log {
            self.log = directories.choose_generation()?;
        }
        Ok(())
    }

    /// Stores the records that a log needs to resume beside the archives, at least `min_count`, and returns that.
    fn mark_pending(&mut self, min_count: u64) -> Result<u64, StorageError> {
        let (disks, watermark) = (self.get_disks(), self.directories.read_watermark()?);
        if watermark.is_some() {
            // The markers would no longer match a watermark that a power loss has reverted.
            Log::sync_watermark(&*disks.watermark)?;
        }
        let maximum = RecordCountMarker::for_watermark(&*disks.watermark);
        let archives = self.directories.list_archives()?;
        let counts = archives.iter().map(|(facts, _)| facts.min_record_count);
        let count = counts.chain(maximum.read_count(watermark)?).fold(min_count, u64::max);
        maximum.write_count(watermark, count)?;
        RecordCountMarker::for_archives(&*disks.archive).write_count(watermark, count)?;
        self.is_pending = true;
        Ok(count)
    }

    /// Precedes the commit that replaces the watermark, and [`Log::mark_complete`].
    pub fn prepare_completion(&self) -> Result<(), StorageError> {
        let (logs, candidates) =
            (self.directories.get_log_generations(), self.directories.list_logs()?);
        // Without `log.restored`, a log that a restore has replaced would resume, even a rolled-back one.
        for number in logs.list_numbers()? {
            if number < self.log
                && candidates.iter().all(|(candidate, _)| *candidate != Numbered(number))
            {
                logs.discard_files(number, &[])?;
            }
        }
        Ok(RecordCountMarker::bind_to_watermark(&*self.get_disks().archive)?)
    }

    /// Commits the selection, once the watermark names its log. It may be interrupted and repeated.
    pub fn discard_other_generations(&self) -> io::Result<()> {
        let logs = self.directories.get_log_generations();
        // In ascending order, a restored log would come to replace the selected one.
        for number in logs.list_numbers()?.into_iter().rev().filter(|number| *number != self.log) {
            logs.discard_files(number, &[])?;
        }
        self.discard_archives(|number| number != self.archives)?;
        migrations::remove_retained_files(&self.directories)?;
        RecordCountMarker::for_watermark(&*self.directories.watermark).remove_file()?;
        remove_pending_markers(&*self.get_disks().archive)
    }

    fn discard_archives(&self, is_obsolete: impl Fn(u32) -> bool) -> io::Result<()> {
        let archives = self.directories.get_archive_generations();
        for number in archives.list_numbers()?.into_iter().filter(|number| is_obsolete(*number)) {
            archives.discard_files(number, &PENDING_NAMES)?;
            remove_pending_markers(&*archives.open_view(number))?;
        }
        Ok(())
    }
}

impl Disks {
    /// Stores the length of the record archive if that exceeds `snapshot_count`.
    pub(crate) fn mark_archives_truncated(&self, snapshot_count: u64) -> Result<(), StorageError> {
        let count = count_archived_records(&*self.archive)?;
        if count > snapshot_count {
            RecordCountMarker::for_truncated_archives(&*self.archive).write_count(None, count)?;
        }
        Ok(())
    }
}

/// An empty directory has the files of generation 0, all of which are missing.
fn list_numbers_or_zero(generations: &Generations) -> io::Result<Vec<u32>> {
    let numbers = generations.list_numbers()?;
    Ok(if numbers.is_empty() { vec![0] } else { numbers })
}

fn remove_pending_markers(archive: &dyn Disk) -> io::Result<()> {
    PENDING_NAMES.iter().try_for_each(|name| remove_if_present(archive, name))
}

/// Includes the records that an interrupted start has truncated.
pub(crate) fn count_archived_records(disk: &dyn Disk) -> Result<u64, StorageError> {
    let length = match Archive::read_segment_bounds(disk, RECORD_ARCHIVE) {
        Err(error) if error.is_not_found() => None,
        bounds => bounds?.pop_last(),
    };
    Ok(length.max(RecordCountMarker::for_truncated_archives(disk).read_count(None)?).unwrap_or(0))
}
