//! What a start does for the files of earlier releases, beyond the migrations of `storage` and `ledger`.

use quorumpay_ledger::Ledger;
use quorumpay_protocol::TransferId;
use quorumpay_storage::Archive;

/// Completes the lock fingerprints of release 0.3.0 from the index of `lock_archive`.
pub(crate) fn complete_fingerprints(ledger: &mut Ledger, lock_archive: &Archive) {
    ledger.complete_fingerprints(|position| {
        let (id, _) = lock_archive.get_reader().read_index(position.0, 1).ok()?.pop()?;
        Some(TransferId(id))
    });
}

/// Returns whether `log.restored` with `contents` is from release 0.3.0, which writes neither a prefix
/// there nor `archive.rebuilt`.
pub(crate) fn is_unmarked_restore(contents: &[u8]) -> bool {
    contents.is_empty()
}
