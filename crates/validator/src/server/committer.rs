//! Carries out commits. A store thread or a worker takes one commit through both stages of the store, without a
//! hand-off. On a slow disk, another thread writes the next frame during the second stage.

use std::{
    mem,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use flume::Sender;
use metrics::{Counter, Histogram, counter, histogram};
use parking_lot::Mutex;
use quorumpay_storage::StorageError;

use super::{
    disk_health::{DiskHealth, FILE_CHECK_INTERVAL},
    router::Router,
    shared_state::{Offer, SharedState},
    threads::MAINTENANCE_INTERVAL,
};
use crate::{Commit, Event, LedgerStore, SnapshotRequest};

/// One for each stage.
pub const COMMITTER_THREAD_COUNT: usize = 2;
/// The kernel's minimum. A commit wakes its thread five times, and each would wait for a busy core.
pub const STORE_TIME_SLICE: Duration = Duration::from_micros(100);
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

    /// Runs `commit`, and each one that is due when the previous has ended, for as long as `can_continue`.
    pub fn run_commits(
        &self,
        commit: Commit,
        state: &SharedState,
        can_continue: impl Fn() -> bool,
    ) -> Result<()> {
        let mut next_commit = Some(commit);
        while let Some(commit) = next_commit {
            match self.run_commit(commit, state) {
                // The validator has stopped, and no reply of the commit has left.
                Err(error) if error.is_disk_full() && state.inbox.is_closed() => break,
                result => result?,
            }
            let offer = Offer { takes_commit: can_continue(), ..Offer::default() };
            next_commit = state.run_inputs(offer).commit;
        }
        Ok(())
    }

    fn run_commit(&self, commit: Commit, state: &SharedState) -> Result<(), StorageError> {
        let Self { store, router, health, .. } = self;
        let (started_at, log_bytes) = (Instant::now(), commit.get_log_bytes());
        let mut has_waited = false;
        let mut wait_for_space = |error: &StorageError| {
            if !mem::replace(&mut has_waited, true) {
                tracing::error!(%error, "a commit waits for free space; serving only archives");
            }
            // It is repeated, because the end of the previous commit cancels it.
            let is_running = state.inbox.send_event(Event::CommitBlocked);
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
            state.queue_event(Event::Logged);
            state.run_inputs(Offer::default());
        }
        let committed =
            health.watermark.run_work(|| store.finish_commit(logged, wait_for_space))?;
        if log_bytes > 0 {
            self.commit_seconds.record(started_at.elapsed());
            self.written_bytes.increment(log_bytes as u64);
        }
        let jobs = router.send_replies(committed.actions);
        // The event precedes the completions of the jobs.
        state.queue_event(Event::Committed);
        router.start_jobs(jobs);
        if let Some(request) = committed.snapshot {
            health.watermark.run_work(|| self.snapshots.send(request).ok());
        }
        stage.is_running = false;
        Ok(())
    }
}
