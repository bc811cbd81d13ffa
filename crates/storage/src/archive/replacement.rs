//! Files of the newest segments that another program has deleted or replaced. Their open handles have every
//! entry, so a copy of the handle can take the name back.

use std::{io::ErrorKind, sync::Arc};

use super::{
    COPY_NAME,
    reader::{ArchiveReader, ArchiveState, SegmentFiles},
};
use crate::disk::{
    SUPERSEDED_PREFIX, choose_discard_prefix, copy_file, ignore_absence, open_if_present,
};
use crate::{Disk, File, OpenMode, Result};

/// What a name refers to, compared with the open file.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mismatch {
    Deleted,
    Replaced,
    /// The writer has extended the open file since its copy was made.
    OutdatedCopy,
}

struct LostFile {
    segment: Arc<SegmentFiles>,
    /// Its index in [`SegmentFiles::copies`].
    copy_index: usize,
    original: Arc<dyn File>,
    name: String,
    mismatch: Mismatch,
}

/// A file that was only moved may return, and an I/O error proves nothing.
fn find_mismatch(
    disk: &dyn Disk,
    name: &str,
    original: &dyn File,
    copy: Option<&dyn File>,
) -> Option<Mismatch> {
    let named_id = match disk.open_file(name, OpenMode::Read) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let link_count = copy.unwrap_or(original).get_link_count().ok()?;
            return (link_count == 0).then_some(Mismatch::Deleted);
        }
        result => result.ok()?.get_id().ok()?,
    };
    match copy {
        _ if named_id == original.get_id().ok()? => None,
        Some(copy) if named_id == copy.get_id().ok()? => (copy.get_length().ok()?
            != original.get_length().ok()?)
        .then_some(Mismatch::OutdatedCopy),
        _ => Some(Mismatch::Replaced),
    }
}

impl ArchiveReader {
    /// Returns a name that refers to another file than the one that this archive has open. Such a file
    /// lacks all writes since it was copied. A file that cannot be opened does not count.
    pub fn find_replaced_file(&self) -> Option<String> {
        Some(self.find_lost_file(|mismatch| mismatch != Mismatch::Deleted)?.name)
    }

    /// Gives one deleted or replaced name to a copy of the open file, if that leaves `reserved_bytes` free, and
    /// returns the name. A replacement is kept as `discarded.N.*`. The caller is the thread that prunes.
    pub fn restore_file(&self, reserved_bytes: u64) -> Result<Option<String>> {
        let disk = &*self.0.disk;
        let Some(LostFile { segment, copy_index, original, name, mismatch }) =
            self.find_lost_file(|_| true)
        else {
            return self.restore_head();
        };
        if !disk.is_reachable()
            || disk.get_free_bytes()?.saturating_sub(reserved_bytes) < original.get_length()?
        {
            return Ok(None);
        }
        if self.0.open_segments.lock().front().is_some_and(|last| Arc::ptr_eq(last, &segment)) {
            // The writer leaves the open file, so a later copy stays complete.
            self.request_segment();
        }
        // After a crash in `restore_head`, it is another name of the head.
        ignore_absence(disk.remove_file(COPY_NAME))?;
        copy_file(&*original, disk, COPY_NAME)
            .inspect_err(|_| drop(disk.remove_file(COPY_NAME)))?;
        let copy = disk.open_file(COPY_NAME, OpenMode::Read)?;
        if mismatch == Mismatch::Replaced {
            let prefix = choose_discard_prefix(&[disk], &[&name])?;
            disk.link_file(&name, &format!("{prefix}{SUPERSEDED_PREFIX}{name}"))?;
        }
        disk.rename_file(COPY_NAME, &name)?;
        disk.sync_directory()?;
        segment.copies.lock()[copy_index] = Some(copy.into());
        self.0.take_cached_files();
        Ok(Some(name))
    }

    /// The head of an empty or a pruned archive belongs to no segment, and has only its start.
    fn restore_head(&self) -> Result<Option<String>> {
        let ArchiveState { disk, names, head_file, header_lock, .. } = &*self.0;
        let (_header_guard, mut head_file, start) =
            (header_lock.lock(), head_file.lock(), self.get_start());
        if let Some(file) = open_if_present(&**disk, &names.head, OpenMode::Read)? {
            *head_file = Some(file);
            return Ok(None);
        }
        let is_deleted =
            head_file.as_ref().map(|file| file.get_link_count()).transpose()? == Some(0);
        if !is_deleted || !disk.is_reachable() || (start.number == 0 && self.get_length() > 0) {
            return Ok(None);
        }
        ignore_absence(disk.remove_file(COPY_NAME))?;
        let copy = disk.open_file(COPY_NAME, OpenMode::Create)?;
        // A link fails if the writer has just created the first segment.
        let result = (copy.write_all_at(&start.encode(), 0).and_then(|()| copy.sync()))
            .and_then(|()| disk.link_file(COPY_NAME, &names.head));
        disk.remove_file(COPY_NAME).and(result)?;
        disk.sync_directory()?;
        Ok(Some(names.head.clone()))
    }

    fn find_lost_file(&self, is_counted: impl Fn(Mismatch) -> bool) -> Option<LostFile> {
        let ArchiveState { disk, names, open_segments, replaced_segment, .. } = &*self.0;
        // Pruning replaces the index of the first segment.
        let _header_guard = self.0.header_lock.lock();
        let start = self.get_start().number;
        let segments = open_segments.lock().clone();
        let mut replaced_segment = replaced_segment.lock();
        let segments = replaced_segment.take().into_iter().chain(segments);
        for segment in segments.filter(|segment| segment.first_entry >= start) {
            let copies = segment.copies.lock().clone();
            for (copy_index, original, name) in [
                (
                    0,
                    segment.index.clone(),
                    names.get_index_name(segment.first_entry, segment.format),
                ),
                (1, segment.data.clone(), names.get_data_name(segment.file_number)),
            ] {
                let mismatch =
                    find_mismatch(&**disk, &name, &*original, copies[copy_index].as_deref());
                if let Some(mismatch) = mismatch.filter(|mismatch| is_counted(*mismatch)) {
                    *replaced_segment = Some(segment.clone());
                    return Some(LostFile { segment, copy_index, original, name, mismatch });
                }
            }
        }
        None
    }
}
