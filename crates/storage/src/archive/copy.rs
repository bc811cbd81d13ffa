//! Copies an archive while its writer appends and prunes.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::index::ArchiveNames;
use super::{Archive, ArchiveStart, repeat_while_pruning};
use crate::disk::{copy_file, open_if_present, open_required};
use crate::{Disk, File, OpenMode, OverlayDisk, Result, replace_file};

/// Holds the segment that a snapshot needs, so that the copy has it even if it is pruned meanwhile.
pub(crate) struct PinnedArchive {
    disk: Arc<dyn Disk>,
    names: ArchiveNames,
    /// The segment's first entry and the chain before it.
    start: ArchiveStart,
    files: BTreeMap<String, Box<dyn File>>,
}

impl PinnedArchive {
    /// Opens the files of the segment with entry `durable_count` - 1.
    pub(crate) fn open(disk: &Arc<dyn Disk>, name: &str, durable_count: u64) -> Result<Self> {
        repeat_while_pruning(&**disk, name, || {
            let names = ArchiveNames::new(name);
            let (mut start, mut file_names) = (ArchiveStart::default(), vec![names.head.clone()]);
            if durable_count > 0 {
                // Flipped bits are corrected only in memory.
                let view: Arc<dyn Disk> = Arc::new(OverlayDisk::new(disk.clone()));
                Archive::open_unverified(view.clone(), name, durable_count)?
                    .scrub_entry(durable_count - 1)?;
                let (reader, _) = super::open_verified(view, name, durable_count)?;
                let segment = reader.list_segments().pop().expect("`durable_count` is positive");
                start.number = segment.entries.start;
                if start.number > reader.get_start().number {
                    reader.scrub_entry(start.number - 1)?;
                }
                start.chain = reader.read_chain(start.number)?;
                file_names = segment.iter_file_names(&names).collect();
            }
            let mut files = BTreeMap::new();
            for name in file_names {
                files.insert(name.clone(), open_required(&**disk, &name, OpenMode::Read)?);
            }
            // Pruning replaces the first segment's index instead of removing it.
            if ArchiveStart::read(&**disk, &names)?.number > start.number {
                return Err(crate::StorageError::Pruned { number: start.number });
            }
            Ok(Self { disk: disk.clone(), names, start, files })
        })
    }

    /// The header is copied last, so it covers the segments that were pruned before their turn.
    pub(crate) fn copy_files(self, destination: &dyn Disk) -> Result<()> {
        let Self { disk, names, start, files } = self;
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
        let copied = ArchiveStart::read(destination, &names)?;
        if copied.number > start.number {
            let header = ArchiveStart { tag: copied.tag, ..start }.encode();
            return Ok(replace_file(destination, &names.head, &header)?);
        }
        // This corrects a flipped bit.
        let head = destination.open_file(&names.head, OpenMode::Write)?;
        head.write_all_at(&copied.encode(), 0)?;
        Ok(head.sync()?)
    }
}
