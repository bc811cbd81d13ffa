//! Tells a writer's directory from another one at the same path, such as the mount point below its volume.
//!
//! The contents cannot, because an earlier start may have written to the mount point. So each directory
//! gets an empty marker file with a random name, which its copies keep.

use std::{
    fs::{self, DirEntry, File},
    io::{self, ErrorKind},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};

/// Query engines ignore a name that starts with an underscore.
const MARKER_PREFIX: &str = "_volume-";

/// Where a writer stores the data whose source may then be deleted.
#[derive(Clone, Copy)]
pub struct DataLayout {
    /// Relative to the location. It gets the marker.
    pub directory: &'static str,
    /// The start of each name in `directory` that has data.
    pub name_prefix: &'static str,
}

pub(crate) struct VolumeBinding {
    location: PathBuf,
    directory: PathBuf,
    data_prefix: &'static str,
    /// Empty until the first binding. A directory into which another one was copied has several.
    markers: Vec<PathBuf>,
    /// Whether the bound directory has had data.
    pub has_data: bool,
}

impl VolumeBinding {
    pub fn new(location: PathBuf, layout: DataLayout) -> Self {
        let (directory, data_prefix) = (location.join(layout.directory), layout.name_prefix);
        Self { location, directory, data_prefix, markers: Vec::new(), has_data: false }
    }

    /// Binds the directory that is present, or fails if another one is bound. Only a directory with data
    /// replaces one without, as when the volume is mounted after the start.
    pub fn bind_directory(&mut self) -> Result<()> {
        let result = self.update_markers();
        result.with_context(|| format!("cannot write {}", self.directory.display()))?;
        self.check_markers()
    }

    /// Fails unless the bound directory is present.
    pub fn check_markers(&self) -> Result<()> {
        ensure!(!self.markers.is_empty(), "{} has no marker file", self.directory.display());
        for path in &self.markers {
            ensure!(
                path.exists(),
                "{} no longer exists; mount its volume, or restart to use the one that is mounted",
                path.display()
            );
        }
        Ok(())
    }

    fn update_markers(&mut self) -> io::Result<()> {
        let has_data = !self.list_paths(self.data_prefix)?.is_empty();
        if self.markers.is_empty() || (has_data && !self.has_data) {
            let mut markers = self.list_paths(MARKER_PREFIX)?;
            if markers.is_empty() {
                markers.push(self.create_marker()?);
            }
            File::open(&self.directory)?.sync_all()?;
            File::open(&self.location)?.sync_all()?;
            (self.markers, self.has_data) = (markers, has_data);
        }
        Ok(())
    }

    fn create_marker(&self) -> io::Result<PathBuf> {
        if !self.directory.try_exists()? {
            fs::create_dir(&self.directory)?;
        }
        let path = self.directory.join(format!("{MARKER_PREFIX}{:016x}", rand::random::<u64>()));
        File::create_new(&path)?.sync_all().map(|()| path)
    }

    fn list_paths(&self, prefix: &str) -> io::Result<Vec<PathBuf>> {
        let entries: Vec<_> = match fs::read_dir(&self.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            entries => entries?.collect::<io::Result<_>>()?,
        };
        let has_prefix =
            |entry: &&DirEntry| entry.file_name().to_string_lossy().starts_with(prefix);
        Ok(entries.iter().filter(has_prefix).map(DirEntry::path).collect())
    }
}
