//! The paths of the last start, with which a validator tells a wrong path from a lost disk.
//!
//! The key directory and the data directory each have a copy, so one wrong path still finds the other.

use std::{ffi::OsString, os::unix::ffi::OsStringExt, path::PathBuf};

use quorumpay_protocol::KeyId;
use quorumpay_storage::{
    Disk, Log, Magic, decode_envelope, encode_envelope, read_file, replace_file,
};

use crate::{Directory, directories::Directories, start::encode_owner};

const FILE_NAME: &str = "last-paths";
const MAGIC: Magic = *b"QPLP";

fn read_paths(disk: &dyn Disk) -> Option<[PathBuf; 3]> {
    let bytes = read_file(disk, FILE_NAME).ok()??;
    let paths: [Vec<u8>; 3] = decode_envelope(MAGIC, FILE_NAME, &bytes).ok()?;
    Some(paths.map(|path| OsString::from_vec(path).into()))
}

/// Records `directories` as the current ones. A failure, as on a full disk, only keeps an earlier record.
pub(crate) fn record_paths(directories: &Directories) {
    let (paths, disks) = (directories.resolve_paths(), directories.get_disks());
    let contents =
        encode_envelope(MAGIC, &paths.clone().map(|path| path.into_os_string().into_vec()));
    for disk in [disks.watermark, disks.data] {
        if read_paths(&*disk).as_ref() != Some(&paths)
            && let Err(error) = replace_file(&*disk, FILE_NAME, &contents)
        {
            tracing::warn!(%error, "cannot write the file `{FILE_NAME}`");
        }
    }
}

/// Returns advice for the operator if the paths of the last start differ, and `key` could resume on them.
pub(crate) fn find_intact_files(directories: &Directories, key: KeyId) -> Option<String> {
    let (paths, disks) = (directories.resolve_paths(), directories.get_disks());
    let is_intact = |last: &Directories| {
        // A new key may have a directory of its own.
        let has_key = last.resolve_paths()[2] == paths[2]
            || Log::read_owner(&*last.get_disks().watermark)
                .is_ok_and(|owner| owner == Some(encode_owner(key)));
        has_key && last.get_disks().can_resume(key.seat)
    };
    let recorded = [disks.watermark, disks.data].into_iter().filter_map(|disk| read_paths(&*disk));
    let last =
        recorded.filter(|last| *last != paths).map(Directories::from_paths).find(is_intact)?;
    let [data, archive, watermark] = [Directory::Data, Directory::Archive, Directory::Watermark]
        .map(|each| last.describe_directory(each));
    Some(format!(
        "The files of the last start are intact: {data}, {archive}, {watermark}. To recover without them, \
         delete the file `{FILE_NAME}` in the key directory and in `data_directory`, and restart"
    ))
}
