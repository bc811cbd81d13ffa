//! Completes an old copy that has replaced an open file of the archive.

use std::collections::BTreeMap;
use std::io;

use super::ArchiveReader;
use crate::disk::{SYNC_STEP_SIZE, open_if_present};
use crate::{Disk, File, OpenMode};

/// The id and the length of each copy after its last comparison, by name.
pub(super) type ComparedCopies = BTreeMap<String, ((u64, u64), u64)>;

impl ArchiveReader {
    /// Appends the missing bytes to each copy that has replaced an open file and is a prefix of it, so that
    /// a restart finds the entries that the snapshot counts. The copy still receives no later entries.
    /// Only the thread that prunes calls it, because pruning replaces the index of the first segment.
    pub fn complete_replaced_files(&self) -> io::Result<()> {
        let (names, mut compared_copies) = (&self.0.names, self.0.compared_copies.lock());
        for segment in self.0.list_replaceable_segments(self.get_start().number) {
            for (original, name) in [
                (&segment.data, names.get_data_name(segment.file_number)),
                (&segment.index, names.get_index_name(segment.first_entry)),
            ] {
                let Some(copy) = open_if_present(&*self.0.disk, &name, OpenMode::Read)? else {
                    continue;
                };
                let id = copy.get_id()?;
                // A file with another name may be part of a backup.
                if id != original.get_id()?
                    && copy.get_link_count()? == 1
                    && compared_copies.get(&name) != Some(&(id, copy.get_length()?))
                {
                    complete_copy(&*self.0.disk, &name, &**original)?;
                    compared_copies.insert(name, (id, copy.get_length()?));
                }
            }
        }
        Ok(())
    }
}

/// Modifies nothing unless the file `name` is a prefix of `original`.
fn complete_copy(disk: &dyn Disk, name: &str, original: &dyn File) -> io::Result<()> {
    let copy = disk.open_file(name, OpenMode::Write)?;
    let (copy_length, length) = (copy.get_length()?, original.get_length()?);
    if copy_length >= length {
        return Ok(());
    }
    let read_step = |file: &dyn File, offset: u64, end: u64| {
        let mut bytes = vec![0; (end - offset).min(SYNC_STEP_SIZE as u64) as usize];
        file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    };
    for offset in (0..copy_length).step_by(SYNC_STEP_SIZE) {
        if read_step(&*copy, offset, copy_length)? != read_step(original, offset, copy_length)? {
            return Ok(());
        }
    }
    for offset in (copy_length..length).step_by(SYNC_STEP_SIZE) {
        copy.write_all_at(&read_step(original, offset, length)?, offset)?;
        copy.sync()?;
    }
    disk.sync_directory()
}
