//! Tells an absent volume from an empty replacement: only the latter is mounted.
//!
//! The mount points that a process has used are listed beside the key file, without which no start succeeds.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf, absolute},
};

use anyhow::{Context, Result, bail};
use procfs::process::Process;
use quorumpay_storage::{OsDisk, replace_file};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

/// Ends the line of a [`MountKind::OtherFileSystem`].
const FILE_SYSTEM_SUFFIX: &str = "\tother-file-system";

/// The kind of a listed path must not decrease. No device number is listed, because a reboot can change it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum MountKind {
    Unmounted,
    /// A bind mount from the key's file system. A container also sees a bare mount point of its host as one.
    KeyFileSystem,
    OtherFileSystem,
}

/// Fails if one of `directories` lacks a volume that a process with `key_path` has used, and
/// otherwise adds their mount points to the list. The key's directory may be read-only.
pub fn check_mount_points(
    key_path: &Path,
    directories: impl IntoIterator<Item = PathBuf>,
) -> Result<()> {
    let list_path = absolute(key_path)?.with_added_extension("mounts");
    let key_directory = resolve_links(&list_path.with_file_name(""));
    let report_error = |error: &io::Error| {
        tracing::info!(%error, "cannot use {}; a start will not notice an absent volume", list_path.display());
    };
    // Processes that share the key also share the list. A file system without locks fails no start.
    let _lock = File::open(key_path).and_then(|file| file.lock().map(|()| file));
    let listed = load_list(&list_path).inspect_err(report_error).unwrap_or_default();
    let mut mount_points = listed.clone();
    for path in list_required_directories(directories)? {
        // The key's ancestors are present at every start.
        for ancestor in path.ancestors().take_while(|path| !key_directory.starts_with(path)) {
            let kind = read_mount_kind(ancestor, &key_directory);
            if listed.get(ancestor).is_some_and(|expected| kind < *expected) {
                let expected = match kind {
                    MountKind::Unmounted => "a mount point",
                    _ => "on another file system than the key",
                };
                bail!(
                    "{} is no longer {expected}; mount its volume, or remove its line from {}",
                    ancestor.display(),
                    list_path.display()
                );
            } else if kind != MountKind::Unmounted {
                mount_points.insert(ancestor.into(), kind);
                break;
            }
        }
    }
    if mount_points != listed {
        save_list(&list_path, &mount_points).inspect_err(report_error).ok();
    }
    Ok(())
}

/// Returns the resolved paths of `directories`, and of the directories that contain the links to them.
fn list_required_directories(
    directories: impl IntoIterator<Item = PathBuf>,
) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for directory in directories {
        // An empty path names the working directory.
        let path = absolute(Path::new(".").join(&directory))
            .with_context(|| format!("cannot resolve {}", directory.display()))?;
        // With a trailing separator, `is_symlink` would follow the link.
        let path = PathBuf::from_iter(path.components());
        let links = path.ancestors().filter(|path| path.is_symlink());
        paths.extend(links.filter_map(Path::parent).chain([&*path]).map(resolve_links));
    }
    Ok(paths)
}

/// Like [`fs::canonicalize`], for an absolute `path` whose last components may be absent.
fn resolve_links(path: &Path) -> PathBuf {
    let resolve =
        |prefix: &Path| Some(prefix.canonicalize().ok()?.join(path.strip_prefix(prefix).ok()?));
    path.ancestors().find_map(resolve).as_deref().unwrap_or(path).components().collect()
}

/// Before Linux 5.8, it misses a bind mount within one file system.
fn read_mount_kind(path: &Path, key_directory: &Path) -> MountKind {
    let has_other_device = |other: &Path| matches!((path.metadata(), other.metadata()), (Ok(own), Ok(other)) if own.dev() != other.dev());
    let is_mounted = match statx(CWD, path, AtFlags::empty(), StatxFlags::empty()) {
        Ok(status) if status.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT) => {
            status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
                && !is_mounted_on_itself(path).unwrap_or(false)
        }
        _ => has_other_device(&path.join("..")),
    };
    match (is_mounted, has_other_device(key_directory)) {
        (false, _) => MountKind::Unmounted,
        (true, false) => MountKind::KeyFileSystem,
        (true, true) => MountKind::OtherFileSystem,
    }
}

/// Whether the mount at `path` shows the directory that it covers, as for systemd's `ReadWritePaths=`.
/// Returns `None` if `/proc` lacks that mount or its parent.
fn is_mounted_on_itself(path: &Path) -> Option<bool> {
    let mounts = Process::myself().and_then(|process| process.mountinfo()).ok()?;
    let find_mount = |path: &Path| {
        let mount_id = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?.stx_mnt_id;
        mounts.iter().find(|mount| mount.mnt_id.try_into() == Ok(mount_id))
    };
    let (own, parent) = (find_mount(path)?, find_mount(path.parent()?)?);
    let covered_path =
        Path::new(&parent.root).join(own.mount_point.strip_prefix(&parent.mount_point).ok()?);
    Some(own.majmin == parent.majmin && Path::new(&own.root) == covered_path)
}

fn load_list(path: &Path) -> io::Result<BTreeMap<PathBuf, MountKind>> {
    let parse_line = |line: &str| match line.strip_suffix(FILE_SYSTEM_SUFFIX) {
        Some(path) => (path.into(), MountKind::OtherFileSystem),
        None => (line.into(), MountKind::KeyFileSystem),
    };
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
        text => Ok(text?.lines().map(parse_line).collect()),
    }
}

fn save_list(path: &Path, mount_points: &BTreeMap<PathBuf, MountKind>) -> io::Result<()> {
    let text = String::from_iter(mount_points.iter().map(|(path, kind)| {
        let suffix = if *kind == MountKind::OtherFileSystem { FILE_SYSTEM_SUFFIX } else { "" };
        format!("{}{suffix}\n", path.display())
    }));
    let name = path.file_name().and_then(|name| name.to_str());
    let (directory, name) = path.parent().zip(name).ok_or(ErrorKind::InvalidFilename)?;
    replace_file(&OsDisk::open(directory)?, name, text.as_bytes())
}

#[cfg(test)]
mod tests {
    use std::{os::unix::fs::symlink, sync::Barrier, thread};

    use super::*;

    #[test]
    fn mount_points_are_added_to_the_list_and_then_required() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().canonicalize().unwrap().join(name);
        let old_line = format!("{}\n", get_path("volume").display());
        fs::write(get_path("a.key.mounts"), &old_line).unwrap();
        symlink("/proc", get_path("link")).unwrap();
        for _ in 0..2 {
            check_mount_points(&get_path("a.key"), [get_path("link/absent/data")]).unwrap();
            let text = fs::read_to_string(get_path("a.key.mounts")).unwrap();
            assert_eq!(text.replace("/proc\tother-file-system\n", ""), old_line);
            assert_eq!(text.lines().count(), 2);
        }
        check_mount_points(&get_path("a.key"), [get_path("volume/data")]).unwrap_err();
        check_mount_points(&get_path("a.key"), [get_path("volume-2/data")]).unwrap();
    }

    #[test]
    fn concurrent_starts_with_one_key_list_all_mount_points() {
        for _ in 0..20 {
            let (directory, barrier) = (tempfile::tempdir().unwrap(), Barrier::new(2));
            let key_path = directory.path().join("a.key");
            fs::write(&key_path, []).unwrap();
            let check_path = |path: &str| {
                barrier.wait();
                check_mount_points(&key_path, [path.into()]).unwrap();
            };
            thread::scope(|scope| {
                scope.spawn(|| check_path("/proc"));
                check_path("/dev");
            });
            assert_eq!(load_list(&key_path.with_added_extension("mounts")).unwrap().len(), 2);
        }
    }

    #[test]
    fn read_only_key_directory_fails_no_start() {
        check_mount_points("/proc/a.key".as_ref(), ["/proc".into()]).unwrap();
    }
}
