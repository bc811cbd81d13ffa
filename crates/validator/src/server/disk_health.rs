//! Faults of the disks that cause no error: calls that hang, and files that vanish.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{Event, FileLoss, Maintenance, directories::DirectoryLocks};

/// The time between two searches for lost files.
pub const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Every client has given up on a reply by then.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// No reply waits for the maintenance, but the disks fill without it.
const MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(60);

/// Tells other threads when a piece of work has started.
#[derive(Default)]
pub struct WorkTimer(Mutex<Option<Instant>>);

impl WorkTimer {
    pub fn run_work<T>(&self, work: impl FnOnce() -> T) -> T {
        *self.0.lock() = Some(Instant::now());
        let result = work();
        *self.0.lock() = None;
        result
    }

    fn exceeds_timeout(&self, timeout: Duration) -> bool {
        self.0.lock().is_some_and(|start_time| start_time.elapsed() > timeout)
    }
}

pub struct DiskHealth {
    pub frame: WorkTimer,
    /// The rest of a commit.
    pub watermark: WorkTimer,
    pub maintenance: WorkTimer,
    /// [`crate::LedgerStore::list_superseded_patterns`] at the start.
    pub superseded_patterns: Vec<String>,
    locks: DirectoryLocks,
    loss_description: Mutex<Option<String>>,
}

impl DiskHealth {
    pub fn new(locks: DirectoryLocks, superseded_patterns: Vec<String>) -> Self {
        let (frame, watermark, maintenance, loss_description) = Default::default();
        Self { frame, watermark, maintenance, superseded_patterns, locks, loss_description }
    }

    /// Searches for lost files, and returns the events for the validator.
    pub fn check_files(&self, maintenance: &mut Maintenance) -> Vec<Event> {
        let loss = self.locks.find_replaced_directory().or_else(|| maintenance.find_lost_file());
        let is_log_lost = loss.as_ref().is_some_and(|loss| loss.is_log_lost);
        let marker_name = maintenance.record_log_loss(is_log_lost);
        *self.loss_description.lock() = loss.map(|loss| describe_loss(loss, marker_name));
        let mut events = vec![Event::LogLost(is_log_lost)];
        if !is_log_lost {
            maintenance.restore_archive_files();
            events.extend(maintenance.check_snapshot_files());
        }
        events
    }

    /// Returns why the disks keep the validator from being ready, if they do.
    pub fn describe_fault(&self) -> Option<String> {
        let timers = [
            ("a commit", &self.frame, COMMIT_TIMEOUT),
            ("a commit", &self.watermark, COMMIT_TIMEOUT),
            ("a step of the maintenance", &self.maintenance, MAINTENANCE_TIMEOUT),
        ];
        for (work, timer, timeout) in timers {
            if timer.exceeds_timeout(timeout) {
                return Some(format!("{work} has waited for a disk for over {timeout:?}"));
            }
        }
        self.loss_description.lock().clone()
    }
}

fn describe_loss(FileLoss { cause, .. }: FileLoss, marker_name: Option<String>) -> String {
    let description = format!(
        "{cause}. Put it back (only the original, never a copy or a backup), or else restart \
         the validator, which starts a recovery unless it then finds its files. Delete a \
         copied watermark first. Restart only one such validator at a time"
    );
    let Some(name) = marker_name else { return description };
    format!(
        "{description}. If the recovery of another waits for this one, delete every copy of this \
         one's watermark, and then create the file `{name}` beside its key"
    )
}
