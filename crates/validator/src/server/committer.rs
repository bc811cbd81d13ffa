//! The threads that carry out commits. Each takes one commit through both stages of the store, without a
//! hand-off. On a slow disk, the other thread writes the next frame during the second stage.

use std::{
    mem,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use flume::{Receiver, Sender};
use metrics::{Counter, Histogram, counter, histogram};
use parking_lot::Mutex;
use quorumpay_service::set_time_slice;
use quorumpay_storage::StorageError;

use super::{
    disk_health::{DiskHealth, FILE_CHECK_INTERVAL},
    input::EventInbox,
    router::Router,
    threads::MAINTENANCE_INTERVAL,
};
use crate::{Commit, Event, LedgerStore, SnapshotRequest};

/// One for each stage.
pub const COMMITTER_THREAD_COUNT: usize = 2;
/// The kernel's minimum. A commit wakes its thread five times, and each would wait for a busy core.
const STORE_TIME_SLICE: Duration = Duration::from_micros(100);
/// After a faster frame, the next commit waits for the whole of this one. An overlap would save less than this,
/// and cost more commits.
const MIN_PIPELINED_FRAME_TIME: Duration = Duration::from_millis(2);

struct SecondStage {
    /// When the next search for replaced files is due.
    check_time: Instant,
    /// Stays true after an error, which ends the process.
    is_running: bool,
}

pub struct Committer {
    store: LedgerStore,
    router: Router,
    snapshots: Sender<SnapshotRequest>,
    health: Arc<DiskHealth>,
    /// The thread in the second stage holds the lock.
    second_stage: Mutex<SecondStage>,
    commit_seconds: Histogram,
    written_bytes: Counter,
}

impl Committer {
    pub fn new(
        store: LedgerStore,
        router: Router,
        snapshots: Sender<SnapshotRequest>,
        health: Arc<DiskHealth>,
    ) -> Self {
        Self {
            store,
            router,
            snapshots,
            health,
            second_stage: SecondStage { check_time: Instant::now(), is_running: false }.into(),
            commit_seconds: histogram!("quorumpay_validator_commit_seconds"),
            written_bytes: counter!("quorumpay_validator_log_bytes_total"),
        }
    }

    pub fn run_commits(&self, commits: &Receiver<Commit>, inbox: &EventInbox) -> Result<()> {
        set_time_slice(STORE_TIME_SLICE);
        for commit in commits {
            match self.run_commit(commit, inbox) {
                // The validator has stopped, and no reply of the commit has left.
                Err(error) if error.is_disk_full() && inbox.is_closed() => break,
                result => result?,
            }
        }
        Ok(())
    }

    fn run_commit(&self, commit: Commit, inbox: &EventInbox) -> Result<(), StorageError> {
        let Self { store, router, health, .. } = self;
        let (started_at, log_bytes) = (Instant::now(), commit.get_log_bytes());
        let mut has_waited = false;
        let mut wait_for_space = |error: &StorageError| {
            if !mem::replace(&mut has_waited, true) {
                tracing::error!(%error, "a commit waits for free space; serving only archives");
            }
            // It is repeated, because the end of the previous commit cancels it.
            let is_running = inbox.send_event(Event::CommitBlocked);
            thread::sleep(MAINTENANCE_INTERVAL);
            is_running
        };
        let logged = health.frame.run_work(|| store.write_frame(commit, &mut wait_for_space))?;

        // The next commit starts only after this lock is taken, so the replies keep their order.
        let mut stage = self.second_stage.lock();
        if mem::replace(&mut stage.is_running, true) {
            return Ok(());
        }
        if started_at >= stage.check_time {
            stage.check_time = started_at + FILE_CHECK_INTERVAL;
            health.watermark.run_work(|| store.check_open_files())?;
        }
        if log_bytes > 0 && started_at.elapsed() >= MIN_PIPELINED_FRAME_TIME {
            inbox.send_event(Event::Logged);
        }
        let committed =
            health.watermark.run_work(|| store.finish_commit(logged, wait_for_space))?;
        if log_bytes > 0 {
            self.commit_seconds.record(started_at.elapsed());
            self.written_bytes.increment(log_bytes as u64);
        }
        let jobs = router.send_replies(committed.actions);
        // The event precedes the completions of the jobs.
        inbox.send_event(Event::Committed);
        router.start_jobs(jobs);
        if let Some(request) = committed.snapshot {
            health.watermark.run_work(|| self.snapshots.send(request).ok());
        }
        stage.is_running = false;
        Ok(())
    }
}
