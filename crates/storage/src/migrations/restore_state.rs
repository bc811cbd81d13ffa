//! The progress of a restore that renamed the original files to `discarded.N.*`.
//!
//! | marker | original files | undone by |
//! | --- | --- | --- |
//! | `discarded.N.restore.pending`, in each directory | some may still have their names | the next start, or the operator |
//! | `log.restored`, which contains `discarded.N.` | all are renamed | the operator |

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use crate::disk::{SUPERSEDED_PREFIX, ignore_absence, open_if_present};
use crate::log::HEADER_NAME;
use crate::{Disk, File, OpenMode, RESTORED_MARKER_NAME, read_file, remove_if_present};

/// It follows the discard prefix, so an operator's undo renames it too, which cancels it.
const PENDING_NAME: &str = "restore.pending";
/// The pending marker becomes `discarded.N.superseded.restore` once the renames are reverted.
const REVERTED_NAME: &str = "restore";

/// The markers of a restore in the data directory and the archive directories, which may be the same.
pub struct RestoreState<'a> {
    data: &'a dyn Disk,
    /// The archive directories, and then `data`.
    disks: Vec<&'a dyn Disk>,
}

impl<'a> RestoreState<'a> {
    /// Refers to the markers on `data` and `archives`.
    pub fn new(data: &'a dyn Disk, archives: impl IntoIterator<Item = &'a dyn Disk>) -> Self {
        Self { data, disks: archives.into_iter().chain([data]).collect() }
    }

    /// Gives the original files their names back if a restore has stopped while it renamed them, and
    /// returns whether it did. It overwrites no file, and may be interrupted and repeated.
    pub fn undo_pending_restore(&self) -> io::Result<bool> {
        self.resolve_archive_markers(false)?;
        let Some(discard_prefix) = find_pending_prefix(self.data)? else { return Ok(false) };
        if self.has_newer_log(&discard_prefix)? {
            return self.remove_pending_markers().map(|()| false);
        }
        self.revert_renames(&discard_prefix).map(|()| true)
    }

    /// Returns whether [`Self::undo_pending_restore`] has renames to revert, or an obsolete marker to remove.
    pub fn is_pending(&self) -> io::Result<bool> {
        Ok(find_pending_prefix(self.data)?.is_some() || self.find_revertible_prefix()?.is_some())
    }

    /// The header loses its name first, and gets it back last. A second one belongs to a newer log.
    fn has_newer_log(&self, discard_prefix: &str) -> io::Result<bool> {
        Ok(has_file(self.data, HEADER_NAME)?
            && has_file(self.data, &format!("{discard_prefix}{HEADER_NAME}"))?)
    }

    /// Returns `discarded.N.` of the renames that [`Self::undo_pending_restore`] would revert.
    pub fn find_revertible_prefix(&self) -> io::Result<Option<String>> {
        if let Some(prefix) = find_pending_prefix(self.data)? {
            return Ok((!self.has_newer_log(&prefix)?).then_some(prefix));
        }
        let Some(prefix) = self.find_archive_prefix()? else { return Ok(None) };
        Ok(has_file(self.data, &get_superseded_name(&prefix, REVERTED_NAME))?.then_some(prefix))
    }

    /// Returns `discarded.N.` of a pending marker that only an archive directory has.
    fn find_archive_prefix(&self) -> io::Result<Option<String>> {
        if find_pending_prefix(self.data)?.is_some() {
            return Ok(None);
        }
        self.disks.iter().find_map(|disk| find_pending_prefix(*disk).transpose()).transpose()
    }

    /// Returns `discarded.N.` of a restore that is pending in an archive directory, and has no marker in
    /// `data`. Another data directory may have its `log.restored`.
    pub fn find_foreign_prefix(&self) -> io::Result<Option<String>> {
        let own_prefixes = [self.find_discard_prefix()?, self.find_revertible_prefix()?];
        Ok(self
            .find_archive_prefix()?
            .filter(|prefix| !own_prefixes.iter().flatten().any(|own| own == prefix)))
    }

    /// Resolves each pending marker that only an archive directory has. The renames are reverted if
    /// those in the data directory were, or if `reverts_foreign_restore`.
    pub fn resolve_archive_markers(&self, reverts_foreign_restore: bool) -> io::Result<()> {
        if find_pending_prefix(self.data)?.is_some() {
            return Ok(());
        }
        for disk in &self.disks {
            let Some(prefix) = find_pending_prefix(*disk)? else { continue };
            if has_file(self.data, &get_superseded_name(&prefix, REVERTED_NAME))? {
                self.revert_renames(&prefix)?;
            } else if self.find_discard_prefix()?.as_ref() == Some(&prefix) {
                // The restore has stopped just after it created `log.restored`.
                self.data.sync_directory()?;
                self.remove_pending_markers()?;
            } else if reverts_foreign_restore {
                // Until all original names exist, the undo of that restore may remove them.
                for name in disk.list_files()? {
                    if let Some(original_name) = parse_original_name(&name, &prefix)
                        && !has_file(*disk, original_name)?
                    {
                        disk.link_file(&name, original_name)?;
                    }
                }
                disk.sync_directory()?;
                self.revert_renames(&prefix)?;
            }
        }
        Ok(())
    }

    /// Removes `discard_prefix` from the names in each directory that has its pending marker.
    fn revert_renames(&self, discard_prefix: &str) -> io::Result<()> {
        let pending_name = format!("{discard_prefix}{PENDING_NAME}");
        // With a wrong `data`, the header may be in an archive directory.
        let steps = [false, true]
            .into_iter()
            .flat_map(|is_header_step| self.disks.iter().map(move |disk| (*disk, is_header_step)));
        for (disk, is_header_step) in steps {
            // The restore has used another directory, or this one is already reverted.
            if !has_file(disk, &pending_name)? {
                continue;
            }
            for name in disk.list_files()? {
                if let Some(original_name) = parse_original_name(&name, discard_prefix)
                    && (original_name == HEADER_NAME) == is_header_step
                {
                    match has_file(disk, original_name)? {
                        true if read_id(disk, &name)? == read_id(disk, original_name)? => {
                            disk.remove_file(&name)?;
                        }
                        // It is the copy of a marker, which a later undo must not put back.
                        true => disk.rename_file(
                            &name,
                            &get_superseded_name(discard_prefix, original_name),
                        )?,
                        false => disk.rename_file(&name, original_name)?,
                    }
                }
            }
            disk.sync_directory()?;
        }
        // This reserves `discard_prefix`, so an operator's undo finds no files that were discarded later.
        for disk in &self.disks {
            if ignore_absence(
                disk.rename_file(
                    &pending_name,
                    &get_superseded_name(discard_prefix, REVERTED_NAME),
                ),
            )?
            .is_some()
            {
                disk.sync_directory()?;
            }
        }
        Ok(())
    }

    /// Also removes the temporary files of those markers, and markers that an operator has renamed.
    pub fn remove_pending_markers(&self) -> io::Result<()> {
        for disk in &self.disks {
            for name in list_names(*disk)?.iter().filter(|name| name.contains(PENDING_NAME)) {
                remove_if_present(*disk, name)?;
            }
        }
        Ok(())
    }

    /// Returns `discarded.N.` of the restore that has left a marker. Release 0.3.0 has not recorded it.
    pub fn find_discard_prefix(&self) -> io::Result<Option<String>> {
        let contents = read_file(self.data, RESTORED_MARKER_NAME)?.unwrap_or_default();
        let restored =
            String::from_utf8(contents).ok().filter(|text| text.starts_with("discarded."));
        Ok(find_pending_prefix(self.data)?.or(restored))
    }
}

/// Returns a view of `disk` with the names that a revert of the restore with `discard_prefix` would give.
pub fn open_reverted_view(disk: &Arc<dyn Disk>, discard_prefix: &str) -> io::Result<Arc<dyn Disk>> {
    Ok(match has_file(&**disk, &format!("{discard_prefix}{PENDING_NAME}"))? {
        true => {
            Arc::new(RevertedView { disk: disk.clone(), discard_prefix: discard_prefix.into() })
        }
        false => disk.clone(),
    })
}

/// An original name also opens and links the discarded file. No operation modifies such a file or its name.
#[derive(Debug)]
struct RevertedView {
    disk: Arc<dyn Disk>,
    discard_prefix: String,
}

impl RevertedView {
    fn resolve_name(&self, name: &str) -> io::Result<String> {
        let discarded_name = format!("{}{name}", self.discard_prefix);
        let is_discarded = !has_file(&*self.disk, name)? && has_file(&*self.disk, &discarded_name)?;
        Ok(if is_discarded { discarded_name } else { name.into() })
    }
}

impl Disk for RevertedView {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        match mode {
            OpenMode::Read => self.disk.open_file(&self.resolve_name(name)?, mode),
            _ => self.disk.open_file(name, mode),
        }
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.disk.rename_file(old_name, new_name)
    }

    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()> {
        self.disk.link_file(&self.resolve_name(name)?, link_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let names = self.disk.list_files()?;
        let reverted_names = names
            .iter()
            .map(|name| parse_original_name(name, &self.discard_prefix).unwrap_or(name));
        // As after the revert, this name keeps other discarded files from getting `discard_prefix`.
        let marker_name = get_superseded_name(&self.discard_prefix, REVERTED_NAME);
        let sorted_names = BTreeSet::from_iter(reverted_names.chain([&*marker_name]));
        Ok(sorted_names.into_iter().map(str::to_owned).collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.disk.get_free_bytes()
    }
}

/// Returns the name that a revert of the restore with `discard_prefix` gives the file `name`, if it renames that.
fn parse_original_name<'a>(name: &'a str, discard_prefix: &str) -> Option<&'a str> {
    name.strip_prefix(discard_prefix)
        .filter(|name| *name != PENDING_NAME && !name.starts_with(SUPERSEDED_PREFIX))
}

fn find_pending_prefix(disk: &dyn Disk) -> io::Result<Option<String>> {
    let names = list_names(disk)?;
    let mut prefixes = names.iter().filter_map(|name| name.strip_suffix(PENDING_NAME));
    Ok(prefixes.find(|prefix| !prefix.is_empty()).map(str::to_owned))
}

fn get_superseded_name(discard_prefix: &str, name: &str) -> String {
    format!("{discard_prefix}{SUPERSEDED_PREFIX}{name}")
}

fn has_file(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    Ok(open_if_present(disk, name, OpenMode::Read)?.is_some())
}

fn read_id(disk: &dyn Disk, name: &str) -> io::Result<(u64, u64)> {
    disk.open_file(name, OpenMode::Read)?.get_id()
}

/// A missing directory counts as empty.
fn list_names(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(ignore_absence(disk.list_files())?.unwrap_or_default())
}
