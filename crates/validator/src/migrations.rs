//! What a start does for the files of earlier releases, beyond the migrations of `storage` and `ledger`.

use std::{io, sync::Arc};

use quorumpay_ledger::Ledger;
use quorumpay_protocol::{TransferId, ValidatorIndex};
use quorumpay_storage::{
    Archive, Disk, RestoreState, RetainedFiles, StorageError, open_reverted_view,
};

use crate::{Disks, LossPolicy};

/// Completes the lock fingerprints of release 0.3.0 from the index of `lock_archive`.
pub(crate) fn complete_fingerprints(ledger: &mut Ledger, lock_archive: &Archive) {
    ledger.complete_fingerprints(|position| {
        let (id, _) = lock_archive.get_reader().read_index(position.0, 1).ok()?.pop()?;
        Some(TransferId(id))
    });
}

fn get_restore_state(disks: &Disks) -> RestoreState<'_> {
    RestoreState::new(&*disks.data, [&*disks.archive])
}

/// Returns whether a restore of release 0.4.0 has stopped while it renamed files.
pub(crate) fn has_pending_restore(disks: &Disks) -> io::Result<bool> {
    get_restore_state(disks).is_pending()
}

/// Gives the files that such a restore has renamed their names back.
pub(crate) fn revert_restore(disks: &Disks) -> io::Result<()> {
    if get_restore_state(disks).undo_pending_restore()? {
        tracing::warn!("undid a restore that was interrupted before it had copied a file");
    }
    Ok(())
}

/// Returns an overlay with the result of [`revert_restore`].
pub(crate) fn open_reverted_overlay(disks: &Disks) -> io::Result<Disks> {
    // A newer log may have made the marker obsolete.
    let Some(prefix) = get_restore_state(disks).find_revertible_prefix()? else {
        return Ok(disks.clone());
    };
    let data = open_reverted_view(&disks.data, &prefix)?;
    let archive = open_reverted_view(&disks.archive, &prefix)?;
    Ok(Disks { data, archive, ..disks.clone() }.create_overlay())
}

/// Resolves the marker of such a restore that only the archive directory has. If the restore has used another
/// data directory, its renames are reverted only to avoid a recovery: its undo would remove the reverted files.
pub(crate) fn resolve_archive_markers(
    disks: &Disks,
    seat: ValidatorIndex,
    loss_policy: LossPolicy,
) -> io::Result<()> {
    let state = get_restore_state(disks);
    let reverts_foreign_restore = match state.find_foreign_prefix()? {
        Some(prefix) if loss_policy == LossPolicy::Recover => {
            let archive = open_reverted_view(&disks.archive, &prefix)?;
            Disks { archive, ..disks.clone() }.create_overlay().can_resume(seat)
        }
        _ => false,
    };
    state.resolve_archive_markers(reverts_foreign_restore)
}

fn get_retained_files(disks: &Disks) -> [RetainedFiles; 2] {
    [RetainedFiles::for_log(disks.data.clone()), RetainedFiles::for_archives(disks.archive.clone())]
}

/// Returns the log and the archives that a recovery of 0.3.0 or 0.4.0 has retained for the present watermark.
pub(crate) fn open_retained_views(
    disks: &Disks,
) -> Result<[Option<Arc<dyn Disk>>; 2], StorageError> {
    let (watermark, [log, archives]) = (disks.read_watermark()?, get_retained_files(disks));
    Ok([log.open_view(watermark)?, archives.open_view(watermark)?])
}

/// Makes the retained log, the retained archives or both generation 0. It may be interrupted and repeated.
pub(crate) fn reinstate_files(
    disks: &Disks,
    is_log_retained: bool,
    is_archive_retained: bool,
) -> io::Result<()> {
    let [log, archives] = get_retained_files(disks);
    let (restore_state, mut discard_prefix) = (get_restore_state(disks), None);
    if is_log_retained {
        // A restore beside a retained log has replaced only the files of an incomplete recovery.
        discard_prefix = restore_state.find_discard_prefix()?;
        discard_prefix.iter().try_for_each(|prefix| log.supersede_discarded_files(prefix))?;
        log.reinstate_files()?;
    }
    if is_archive_retained {
        archives.reinstate_files()?;
    }
    // While `log.restored` existed, an undo removed the present archives and needed these.
    discard_prefix.iter().try_for_each(|prefix| archives.supersede_discarded_files(prefix))?;
    restore_state.remove_pending_markers()
}

pub(crate) fn remove_retained_files(disks: &Disks) -> io::Result<()> {
    get_retained_files(disks).iter().try_for_each(RetainedFiles::remove_links)
}
