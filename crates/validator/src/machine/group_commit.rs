//! Group commit: decides when the ledger's changes go to the log, with the actions that wait for them,
//! and which commit starts a snapshot.
//!
//! One commit is in flight at a time, or two if the host reports the first one's frame. A listed gateway's vote
//! starts the next as soon as no other batch is queued. Everything else joins such a commit if one comes soon, because a sync of its own
//! would delay the next vote.

use std::{mem, time::Duration};

use quorumpay_ledger::{InstallationPlan, Ledger};
use quorumpay_storage::{Uncommitted, get_frame_size};
use rand::Rng;

use super::{
    durable::{CommitBarrier, CommitCounter, CommitToken},
    effect::{Action, Commit, WatermarkUpdate},
    settings::SnapshotInterval,
    work::checkpoint_builder::estimate_checkpoint_bytes,
};

/// The longest time from one sync to the next while anything waits. It triples while a listed gateway's vote is
/// imminent, which would otherwise wait for that commit.
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(10);
/// How long a vote waits to share its commit with batches that have arrived: about one commit.
const MAX_VOTE_DELAY: Duration = Duration::from_millis(1);
/// No new work starts while this much waits for a slow disk, so the admission budgets fill up.
const MAX_BACKLOG_BYTES: usize = 32 << 20;

pub(crate) struct GroupCommit {
    commits: CommitCounter,
    /// Whether the frame of the newest commit is durable.
    pub is_logged: bool,
    withheld: Uncommitted<Vec<Action>>,
    /// The admission cost of the withheld replies.
    withheld_cost: usize,
    /// When the oldest withheld vote for a listed gateway was signed.
    first_vote_time: Option<Duration>,
    last_sync_time: Option<Duration>,
    snapshot_interval: SnapshotInterval,
    /// Log bytes, with their padding, since the start of the last snapshot, plus its jitter.
    log_bytes: u64,
    /// Stays true until the host has taken the end of the snapshot.
    pub is_snapshot_running: bool,
    /// Holds back the next commit, and with it all that depends on an installed checkpoint, until the
    /// snapshot of that is durable.
    pub is_installing: bool,
    /// [`Commit::catch_up_bytes`] of the next commit.
    pub catch_up_bytes: u64,
}

impl GroupCommit {
    pub fn new(log_bytes: u64, snapshot_interval: SnapshotInterval, rng: &mut impl Rng) -> Self {
        Self {
            commits: CommitCounter::default(),
            is_logged: false,
            withheld: Uncommitted::default(),
            withheld_cost: 0,
            first_vote_time: None,
            last_sync_time: None,
            snapshot_interval,
            log_bytes: log_bytes + sample_snapshot_jitter(snapshot_interval.get_bytes(0), rng),
            is_snapshot_running: false,
            is_installing: false,
            catch_up_bytes: 0,
        }
    }

    /// Holds `action` until everything that the ledger holds now is durable.
    pub fn withhold_action(&mut self, action: Action, cost: usize) {
        self.withheld.push(action);
        self.withheld_cost += cost;
    }

    /// Shortens the wait for the next commit, which holds a listed gateway's vote.
    pub fn expedite_commit(&mut self, now: Duration) {
        self.first_vote_time.get_or_insert(now);
    }

    /// Makes the next commit with a log entry start a snapshot.
    pub fn expedite_snapshot(&mut self) {
        self.log_bytes = u64::MAX;
    }

    /// Returns the barrier after which the present state of `ledger` is durable.
    pub fn create_barrier(&self, ledger: &Ledger) -> CommitBarrier {
        self.commits.create_barrier(!ledger.get_log().get_changes().is_empty())
    }

    pub fn pass_barrier(&self, barrier: CommitBarrier) -> Option<CommitToken> {
        self.commits.pass_barrier(barrier)
    }

    pub fn is_idle(&self) -> bool {
        self.withheld.is_empty() && !self.has_running_commit()
    }

    pub fn has_running_commit(&self) -> bool {
        self.commits.get_running_count() > 0
    }

    pub fn is_backlogged(&self, ledger: &Ledger) -> bool {
        self.is_blocked(ledger) && self.get_backlog_bytes(ledger) >= MAX_BACKLOG_BYTES
    }

    /// Returns when the next commit is due, if one is needed and can start. `has_gateway_work`
    /// says that more votes for listed gateways are about to join it, and `has_gateway_job` that a job verifies some.
    pub fn get_commit_time(
        &self,
        ledger: &Ledger,
        has_gateway_work: bool,
        has_gateway_job: bool,
    ) -> Option<Duration> {
        let changes = ledger.get_log().get_changes();
        if self.is_blocked(ledger) || (self.withheld.is_empty() && changes.is_empty()) {
            return None;
        }
        if let Some(time) = self.first_vote_time {
            return Some(if has_gateway_work { time + MAX_VOTE_DELAY } else { time });
        }
        let can_wait =
            !changes.log.is_empty() && self.get_backlog_bytes(ledger) < MAX_BACKLOG_BYTES;
        let last_sync_time = self.last_sync_time.filter(|_| can_wait);
        let interval =
            MAX_COMMIT_INTERVAL * if has_gateway_work || has_gateway_job { 3 } else { 1 };
        Some(last_sync_time.map_or(Duration::ZERO, |time| time + interval))
    }

    pub fn can_start_snapshot(&self, ledger: &Ledger) -> bool {
        !ledger.get_log().get_changes().log.is_empty() && !self.is_snapshot_running
    }

    /// An `installation` needs [`Self::can_start_snapshot`], and follows the commit's changes.
    pub fn start_commit(
        &mut self,
        now: Duration,
        ledger: &mut Ledger,
        watermark: WatermarkUpdate,
        installation: Option<InstallationPlan>,
        rng: &mut impl Rng,
    ) -> Commit {
        self.commits.start_commit();
        self.is_logged = false;
        self.first_vote_time = None;
        self.withheld_cost = 0;
        let can_start_snapshot = self.can_start_snapshot(ledger);
        let checkpoints = *ledger.get_checkpoints();
        let changes = ledger.take_changes();
        let needs_sync = !changes.log.is_empty();
        if needs_sync {
            self.last_sync_time = Some(now);
            self.log_bytes =
                self.log_bytes.saturating_add(get_frame_size(changes.log.len()) as u64);
        }
        let interval_bytes = self.snapshot_interval.get_bytes(ledger.get_counts().accounts);
        self.is_installing = installation.is_some();
        let starts_snapshot =
            self.is_installing || (can_start_snapshot && self.log_bytes >= interval_bytes);
        if starts_snapshot {
            match installation {
                Some(plan) => ledger.install_checkpoint(plan),
                None => ledger.start_snapshot(),
            }
            self.is_snapshot_running = true;
            self.log_bytes = sample_snapshot_jitter(interval_bytes, rng);
        }
        Commit {
            changes,
            actions: mem::take(&mut self.withheld),
            starts_snapshot,
            is_installation: self.is_installing,
            checkpoints,
            unreferenced_lock_count: ledger.get_locks().get_unreferenced_end().0,
            checkpoint_bytes: estimate_checkpoint_bytes(ledger),
            catch_up_bytes: self.catch_up_bytes,
            watermark,
        }
    }

    pub fn finish_commit(&mut self) {
        self.commits.finish_commit();
    }

    /// A commit without a frame would gain nothing from an early start, and delay the next frame.
    fn is_blocked(&self, ledger: &Ledger) -> bool {
        let can_overlap = self.is_logged && !ledger.get_log().get_changes().log.is_empty();
        self.commits.get_running_count() > u64::from(can_overlap) || self.is_installing
    }

    fn get_backlog_bytes(&self, ledger: &Ledger) -> usize {
        self.withheld_cost + ledger.get_log().get_changes().log.len()
    }
}

/// Returns log bytes by which the next snapshot comes early, so that validators do not all write
/// theirs at the same time.
fn sample_snapshot_jitter(interval_bytes: u64, rng: &mut impl Rng) -> u64 {
    rng.random_range(0..=interval_bytes / 4)
}
