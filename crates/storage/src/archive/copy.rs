//! Copies an archive while its writer appends and prunes.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::index::ArchiveNames;
use super::{Archive, ArchiveStart, repeat_while_pruning};
use crate::disk::{copy_file, open_if_present, open_required};
use crate::{Disk, File, OpenMode, OverlayDisk, Result, replace_file};

/// Holds the segments that a snapshot needs, so that the copy has them even if they are pruned meanwhile.
pub(crate) struct PinnedArchive {
    disk: Arc<dyn Disk>,
    names: ArchiveNames,
    /// Their first entry and the chain before it.
    start: ArchiveStart,
    files: BTreeMap<String, Box<dyn File>>,
    durable_count: u64,
    is_complete: bool,
}

impl PinnedArchive {
    /// Opens the files of the segment with entry `durable_count` - 1 and, if `is_complete`, of all before it.
    pub(crate) fn open(
        disk: &Arc<dyn Disk>,
        name: &str,
        durable_count: u64,
        is_complete: bool,
    ) -> Result<Self> {
        repeat_while_pruning(&**disk, name, || {
            let names = ArchiveNames::new(name);
            let (mut start, mut file_names) = (ArchiveStart::default(), vec![names.head.clone()]);
            if durable_count > 0 {
                // Flipped bits are corrected only in memory.
                let view: Arc<dyn Disk> = Arc::new(OverlayDisk::new(disk.clone()));
                Archive::open_unverified(view.clone(), name, durable_count)?
                    .scrub_entry(durable_count - 1)?;
                let (reader, _) = super::open_verified(view, name, durable_count)?;
                let mut segments = reader.list_segments();
                start = reader.get_start();
                if !is_complete {
                    segments.drain(..segments.len() - 1);
                } else if start.tag > durable_count {
                    return Err(crate::StorageError::Pruned {
                        number: start.number.saturating_sub(1),
                    });
                }
                start.number = segments[0].entries.start;
                if start.number > reader.get_start().number {
                    reader.scrub_entry(start.number - 1)?;
                }
                start.chain = reader.read_chain(start.number)?;
                file_names =
                    segments.iter().flat_map(|segment| segment.iter_file_names(&names)).collect();
            }
            let mut files = BTreeMap::new();
            for name in file_names {
                files.insert(name.clone(), open_required(&**disk, &name, OpenMode::Read)?);
            }
            // Pruning replaces the first segment's index instead of removing it.
            if read_start(&**disk, &names, durable_count)?.number > start.number {
                return Err(crate::StorageError::Pruned { number: start.number });
            }
            Ok(Self { disk: disk.clone(), names, start, files, durable_count, is_complete })
        })
    }

    /// The header is copied last, so it covers the segments that were pruned before their turn.
    pub(crate) fn copy_files(self, destination: &dyn Disk) -> Result<()> {
        let Self { disk, names, start, files, durable_count, is_complete } = self;
        files.iter().try_for_each(|(name, file)| copy_file(&**file, destination, name))?;
        for name in disk.list_files()? {
            if name.starts_with(&names.prefix)
                && name != names.head
                && !files.contains_key(&name)
                && let Some(file) = open_if_present(&*disk, &name, OpenMode::Read)?
            {
                copy_file(&*file, destination, &name)?;
            }
        }
        if start.number > 0 {
            copy_file(
                &*open_required(&*disk, &names.head, OpenMode::Read)?,
                destination,
                &names.head,
            )?;
        }
        let copied = read_start(destination, &names, durable_count)?;
        if copied.number > start.number {
            let tag = if is_complete { start.tag } else { copied.tag };
            let header = ArchiveStart { tag, ..start }.encode();
            return Ok(replace_file(destination, &names.head, &header)?);
        }
        // This corrects a flipped bit.
        let head = destination.open_file(&names.head, OpenMode::Write)?;
        head.write_all_at(&copied.encode(), 0)?;
        Ok(head.sync()?)
    }
}

/// A header is not durable until a snapshot counts an entry. Before that, a start writes it again.
fn read_start(disk: &dyn Disk, names: &ArchiveNames, durable_count: u64) -> Result<ArchiveStart> {
    match ArchiveStart::read(disk, names) {
        Err(error) if durable_count == 0 && error.is_data_loss() => Ok(ArchiveStart::default()),
        result => result,
    }
}
