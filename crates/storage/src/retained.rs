//! Hard links that keep the files of the watermark's log while a recovery replaces them.
//!
//! The links are named `retained.*`. They count only while a marker, which is written after them
//! and removed before them, holds the watermark's position. So each operation may be interrupted and
//! repeated. A linked file must not be modified: the caller first resets the log or the archive, or
//! calls [`Archive::detach`](crate::Archive::detach).

use std::io;
use std::sync::Arc;

use crate::disk::{discard_files, read_file, refuse_write, replace_file};
use crate::format::{Magic, encode_envelope};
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
    pub fn open_view(&self, watermark: CommitPosition) -> io::Result<Option<Arc<dyn Disk>>> {
        let marker = read_file(&*self.disk, self.marker_name)?;
        let is_retained = marker == Some(encode_envelope(MAGIC, &watermark));
        Ok(is_retained.then(|| Arc::new(RetainedView(self.disk.clone())) as Arc<dyn Disk>))
    }

    /// Durably retains the present files for `watermark`, instead of any earlier ones.
    pub fn link_files(&self, watermark: CommitPosition) -> io::Result<()> {
        self.remove_links()?;
        for name in self.list_names("")? {
            self.disk.link_file(&name, &get_link_name(&name))?;
        }
        self.disk.sync_directory()?;
        replace_file(&*self.disk, self.marker_name, &encode_envelope(MAGIC, &watermark))
    }

    /// Renames the present files to `discarded.N.*`, and gives the retained ones their names back.
    pub fn reinstate_files(&self) -> io::Result<()> {
        discard_files(&*self.disk, self.prefixes)?;
        for name in self.list_names(LINK_PREFIX)? {
            self.disk.link_file(&get_link_name(&name), &name)?;
        }
        self.disk.sync_directory()?;
        self.remove_links()
    }

    /// Removes the marker and the links, if there are any.
    pub fn remove_links(&self) -> io::Result<()> {
        crate::remove_if_present(&*self.disk, self.marker_name)?;
        let names = self.list_names(LINK_PREFIX)?;
        names.iter().try_for_each(|name| self.disk.remove_file(&get_link_name(name)))
    }

    /// Returns each name with one of `prefixes` for which the file `outer_prefix` + name exists.
    fn list_names(&self, outer_prefix: &str) -> io::Result<Vec<String>> {
        let mut names = list_stripped_names(&*self.disk, outer_prefix)?;
        names.retain(|name| self.prefixes.iter().any(|prefix| name.starts_with(prefix)));
        Ok(names)
    }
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
