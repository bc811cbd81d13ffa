//! Files that are deleted, moved or replaced beside a running validator. Its open handles keep working,
//! so only a restart would otherwise notice.

use std::io::ErrorKind;

use quorumpay_storage::{Disk, OpenMode};

/// Returns the name of a file with which the operator declares that the watermark has no copy. It is
/// random, because a mount can hide such a file from its removal, and reveal it during a later loss.
pub(crate) fn generate_marker_name() -> String {
    format!("no-watermark-copy.{:08x}", rand::random::<u32>())
}

/// Something that a restart needs, and would not find.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileLoss {
    pub cause: String,
    /// Whether a restart would also lack the next commit, so that the validator must not vote.
    pub is_log_lost: bool,
}

/// Returns one of `names` that `disk` lacks. An I/O error proves no loss.
pub(crate) fn find_missing_file(disk: &dyn Disk, names: Vec<String>) -> Option<String> {
    let listed = disk.list_files().unwrap_or_default();
    // A listing can omit a file that is replaced meanwhile.
    names.into_iter().filter(|name| listed.binary_search(name).is_err()).find(|name| {
        disk.open_file(name, OpenMode::Read).is_err_and(|error| error.kind() == ErrorKind::NotFound)
    })
}
