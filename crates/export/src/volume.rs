//! Tells a writer's directory from another one at the same path, such as the mount point below its volume.
//!
//! The contents cannot, because an earlier start may have written to the mount point. So each directory
//! gets an empty marker file with a random name. A writer may continue in a copy that has the marker. It
//! renames the marker in each directory that it binds, because the original may be below the mount point.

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
    /// `None` until the first binding.
    marker: Option<PathBuf>,
    /// Tells the bound directory from a copy, and identifies it after a cleanup has deleted its marker.
    directory_id: Option<DirectoryId>,
    /// Whether the bound directory has had data.
    pub has_data: bool,
}

impl VolumeBinding {
    pub fn new(location: PathBuf, layout: DataLayout) -> Self {
        let (directory, data_prefix) = (location.join(layout.directory), layout.name_prefix);
        Self { location, directory, data_prefix, marker: None, directory_id: None, has_data: false }
    }

    /// Binds the directory that is present, or fails if another one is bound. Only a directory with data
    /// replaces one without, as when the volume is mounted after the start.
    pub fn bind_directory(&mut self) -> Result<()> {
        let result = self.update_markers();
        result.with_context(|| format!("cannot write {}", self.directory.display()))?;
        self.check_markers()
    }

    /// Fails unless the bound directory or a copy is present. A copy becomes the bound directory.
    pub fn check_markers(&mut self) -> Result<()> {
        let marker = self.marker.clone();
        let marker =
            marker.with_context(|| format!("{} has no marker file", self.directory.display()))?;
        ensure!(
            marker.exists(),
            "{} no longer exists; mount its volume, or restart to use the one that is mounted",
            marker.display()
        );
        if !self.is_bound() {
            let result = self.replace_marker(Some(marker));
            result.with_context(|| format!("cannot write {}", self.directory.display()))?;
        }
        Ok(())
    }

    fn update_markers(&mut self) -> Result<()> {
        let has_data = !self.list_paths(self.data_prefix)?.is_empty();
        if self.marker.is_none() || (has_data && !self.has_data) {
            self.replace_marker(self.list_paths(MARKER_PREFIX)?.pop())?;
            self.has_data = has_data;
        } else if self.marker.as_ref().is_some_and(|path| !path.exists()) && self.is_bound() {
            self.replace_marker(None)?;
        }
        Ok(())
    }

    fn is_bound(&self) -> bool {
        self.directory_id.is_some() && self.directory_id == self.read_directory_id()
    }

    fn read_directory_id(&self) -> Option<DirectoryId> {
        let metadata = self.directory.metadata().ok()?;
        Some((metadata.dev(), metadata.ino(), metadata.created().ok()))
    }

    /// Binds the directory that is present. A rename of `old_marker` needs no free inode, and fails if
    /// the directory has been unmounted meanwhile.
    fn replace_marker(&mut self, old_marker: Option<PathBuf>) -> Result<()> {
        if old_marker.is_none() && !self.directory.try_exists()? {
            fs::create_dir(&self.directory)?;
        }
        // A volume that is mounted after this read has another `directory_id`, and so is bound again.
        let directory_id = self.read_directory_id();
        let path = self.directory.join(format!("{MARKER_PREFIX}{:016x}", rand::random::<u64>()));
        match old_marker {
            Some(old_path) => fs::rename(old_path, &path)?,
            None => File::create_new(&path)?.sync_all()?,
        }
        // After a failed sync, the next check repeats the replacement.
        (self.marker, self.directory_id) = (Some(path), None);
        File::open(&self.directory)?.sync_all()?;
        File::open(&self.location)?.sync_all()?;
        self.directory_id = directory_id;
        Ok(())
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
        fs::remove_file(&binding.list_paths(MARKER_PREFIX).unwrap()[0]).unwrap();
        binding.bind_directory().unwrap();
        fs::rename(&binding.directory, location.path().join("volume")).unwrap();
        fs::create_dir_all(binding.directory.join("0")).unwrap();
        binding.bind_directory().unwrap_err();
    }

    /// Moves the bound directory to `covered`, and puts a copy at its path.
    fn mount_copy(binding: &VolumeBinding) {
        let markers = binding.list_paths(MARKER_PREFIX).unwrap();
        fs::rename(&binding.directory, binding.location.join("covered")).unwrap();
        fs::create_dir_all(binding.directory.join("0")).unwrap();
        markers.iter().for_each(|path| fs::write(path, []).unwrap());
    }

    #[test]
    fn unmount_of_a_copy_of_the_mount_point_is_noticed() {
        for is_restarted in [true, false] {
            let location = TempDir::new().unwrap();
            let rename =
                |from, to| fs::rename(location.path().join(from), location.path().join(to));
            let mut binding = create_binding(&location);
            mount_copy(&binding);
            if is_restarted {
                binding = create_binding(&location);
            }
            binding.check_markers().unwrap();
            rename("records", "volume").and_then(|()| rename("covered", "records")).unwrap();
            binding.check_markers().unwrap_err();
            binding.bind_directory().unwrap_err();
            rename("records", "covered").and_then(|()| rename("volume", "records")).unwrap();
            binding.bind_directory().unwrap();
            assert_eq!(binding.list_paths(MARKER_PREFIX).unwrap().len(), 1);
        }
    }
}
