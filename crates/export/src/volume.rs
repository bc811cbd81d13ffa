//! Tells a writer's directory from another one at the same path, such as the mount point below its volume.
//!
//! The contents cannot, because an earlier start may have written to the mount point. So each directory
//! gets an empty marker file with a random name, which its copies keep.

use std::{
    fs::{self, DirEntry, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    time::SystemTime,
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

/// The device, the inode and the creation time. A remount can change the device.
type DirectoryId = (u64, u64, Option<SystemTime>);

pub(crate) struct VolumeBinding {
    location: PathBuf,
    directory: PathBuf,
    data_prefix: &'static str,
    /// Empty until the first binding. A directory into which another one was copied has several.
    markers: Vec<PathBuf>,
    /// Identifies the bound directory after a cleanup has deleted its markers.
    directory_id: Option<DirectoryId>,
    /// Whether the bound directory has had data.
    pub has_data: bool,
}

impl VolumeBinding {
    pub fn new(location: PathBuf, layout: DataLayout) -> Self {
        let (directory, data_prefix) = (location.join(layout.directory), layout.name_prefix);
        Self {
            location,
            directory,
            data_prefix,
            markers: Vec::new(),
            directory_id: None,
            has_data: false,
        }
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
        let is_bound = self.directory_id.is_some() && self.directory_id == self.read_directory_id();
        if is_bound || self.markers.is_empty() || (has_data && !self.has_data) {
            let mut markers = self.list_paths(MARKER_PREFIX)?;
            if markers.is_empty() {
                markers.push(self.create_marker()?);
            }
            File::open(&self.directory)?.sync_all()?;
            File::open(&self.location)?.sync_all()?;
            (self.markers, self.has_data) = (markers, has_data || self.has_data);
            self.directory_id = self.read_directory_id();
        }
        Ok(())
    }

    fn read_directory_id(&self) -> Option<DirectoryId> {
        let metadata = self.directory.metadata().ok()?;
        Some((metadata.dev(), metadata.ino(), metadata.created().ok()))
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

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn create_binding(location: &TempDir) -> VolumeBinding {
        fs::create_dir_all(location.path().join("records/0")).unwrap();
        let layout = DataLayout { directory: "records", name_prefix: "0" };
        let mut binding = VolumeBinding::new(location.path().into(), layout);
        binding.bind_directory().unwrap();
        binding
    }

    #[test]
    fn deleted_marker_is_replaced_only_in_the_bound_directory() {
        let location = TempDir::new().unwrap();
        let mut binding = create_binding(&location);
        fs::remove_file(&binding.markers[0]).unwrap();
        binding.bind_directory().unwrap();
        fs::rename(&binding.directory, location.path().join("volume")).unwrap();
        fs::create_dir_all(binding.directory.join("0")).unwrap();
        binding.bind_directory().unwrap_err();
    }

    #[test]
    #[should_panic(expected = "known issue: a copy has the same marker")]
    fn known_issue_unmount_from_a_copy_goes_unnoticed() {
        let location = TempDir::new().unwrap();
        let mut binding = create_binding(&location);
        fs::rename(&binding.directory, location.path().join("volume")).unwrap();
        fs::create_dir_all(binding.directory.join("0")).unwrap();
        File::create(&binding.markers[0]).unwrap();
        assert!(binding.bind_directory().is_err(), "known issue: a copy has the same marker");
    }
}
