//! The hard links `retained.*`, with which a recovery kept the files of the watermark's log.
//!
//! They count only while a marker, which is removed before them, holds the watermark's position. So each
//! operation may be interrupted and repeated.

use std::io;
use std::sync::Arc;

use crate::disk::{SUPERSEDED_PREFIX, choose_discard_prefix, read_file, refuse_write};
use crate::format::{Magic, encode_envelope};
use crate::generation::{discard_unshared_files, has_other_name};
use crate::log::FILE_PREFIXES;
use crate::{CommitPosition, Disk, File, OpenMode};

const LINK_PREFIX: &str = "retained.";
const MAGIC: Magic = *b"QPRT";

/// The retained files of a log, or of all archives in a directory.
#[derive(Clone, Debug)]
pub struct RetainedFiles {
    disk: Arc<dyn Disk>,
    prefixes: &'static [&'static str],
    marker_name: &'static str,
}

impl RetainedFiles {
    /// Refers to the header, the segments and the snapshots on `disk`.
    pub fn for_log(disk: Arc<dyn Disk>) -> Self {
        Self { disk, prefixes: &FILE_PREFIXES, marker_name: "retained.log" }
    }

    /// Refers to the archives on `disk`.
    pub fn for_archives(disk: Arc<dyn Disk>) -> Self {
        Self { disk, prefixes: &["archive."], marker_name: "retained.archives" }
    }

    /// Returns a read-only directory with the files that were retained for `watermark`, if any.
    pub fn open_view(
        &self,
        watermark: Option<CommitPosition>,
    ) -> io::Result<Option<Arc<dyn Disk>>> {
        let marker = read_file(&*self.disk, self.marker_name)?;
        let is_retained = marker == Some(encode_marker(watermark));
        Ok(is_retained.then(|| Arc::new(RetainedView(self.disk.clone())) as Arc<dyn Disk>))
    }

    /// Renames the present files to `discarded.N.*`, and gives the retained ones their names back.
    pub fn reinstate_files(&self) -> io::Result<()> {
        discard_unshared_files(&*self.disk, self.prefixes, &[])?;
        for name in self.list_names(LINK_PREFIX)? {
            self.disk.link_file(&get_link_name(&name), &name)?;
        }
        self.disk.sync_directory()?;
        self.remove_links()
    }

    /// Renames the files that a restore has given `discard_prefix`, so that its undo overwrites nothing.
    pub fn supersede_discarded_files(&self, discard_prefix: &str) -> io::Result<()> {
        for name in self.list_names(discard_prefix)? {
            let new_name = format!("{discard_prefix}{SUPERSEDED_PREFIX}{name}");
            self.disk.rename_file(&format!("{discard_prefix}{name}"), &new_name)?;
        }
        self.disk.sync_directory()
    }

    /// Removes the marker and the links, if there are any. A file that has no other name becomes
    /// `discarded.N.*`, because it may hold the only copy of some entries.
    pub fn remove_links(&self) -> io::Result<()> {
        let disk = &*self.disk;
        crate::remove_if_present(disk, self.marker_name)?;
        let new_prefix = choose_discard_prefix(&[disk], self.prefixes)?;
        for name in self.list_names(LINK_PREFIX)? {
            let link_name = get_link_name(&name);
            match has_other_name(disk, &link_name)? {
                true => disk.remove_file(&link_name)?,
                false => disk.rename_file(&link_name, &format!("{new_prefix}{name}"))?,
            }
        }
        Ok(())
    }

    /// Returns each name with one of `prefixes` for which the file `outer_prefix` + name exists.
    fn list_names(&self, outer_prefix: &str) -> io::Result<Vec<String>> {
        let mut names = list_stripped_names(&*self.disk, outer_prefix)?;
        names.retain(|name| self.prefixes.iter().any(|prefix| name.starts_with(prefix)));
        Ok(names)
    }
}

fn encode_marker(watermark: Option<CommitPosition>) -> Vec<u8> {
    watermark
        .map_or_else(|| encode_envelope(MAGIC, &()), |position| encode_envelope(MAGIC, &position))
}

fn get_link_name(name: &str) -> String {
    format!("{LINK_PREFIX}{name}")
}

fn list_stripped_names(disk: &dyn Disk, prefix: &str) -> io::Result<Vec<String>> {
    let names = disk.list_files()?;
    Ok(names.iter().filter_map(|name| name.strip_prefix(prefix).map(str::to_owned)).collect())
}

#[derive(Debug)]
struct RetainedView(Arc<dyn Disk>);

impl Disk for RetainedView {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        match mode {
            OpenMode::Read => self.0.open_file(&get_link_name(name), mode),
            _ => refuse_write(),
        }
    }

    fn rename_file(&self, _: &str, _: &str) -> io::Result<()> {
        refuse_write()
    }

    fn link_file(&self, _: &str, _: &str) -> io::Result<()> {
        refuse_write()
    }

    fn remove_file(&self, _: &str) -> io::Result<()> {
        refuse_write()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        list_stripped_names(&*self.0, LINK_PREFIX)
    }

    fn sync_directory(&self) -> io::Result<()> {
        refuse_write()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }
}
