//! The threads that carry out the state machine's effects.

use std::{
    convert::Infallible,
    mem,
    sync::{Arc, Weak},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::Result;
use flume::{Receiver, RecvTimeoutError, Sender, bounded, unbounded};
use quorumpay_service::{Clock, Readiness, lower_thread_priority, set_time_slice};
use quorumpay_storage::StorageError;
use tokio::sync::Notify;

use super::{
    connections::Connections,
    disk_health::{DiskHealth, FILE_CHECK_INTERVAL},
    input::{Inbox, Inboxes, Input, create_queues},
    router::Router,
    scrubbing::run_scrub,
    shared_machine::{MachineState, SharedMachine},
    state::StateTask,
};
use crate::{
    Commit, Event, Job, LedgerStore, Maintenance, Settings, SnapshotRequest, Stopped, TrafficClass,
    ValidatorComponents,
};

/// For loading the state and for the connections of unlisted clients and relays. Both can keep a core
/// busy, and yield it to the traffic of listed gateways.
pub const BACKGROUND_NICENESS: i32 = 5;
/// The kernel's minimum. A commit wakes the store five times, and each would wait for a busy core.
const STORE_TIME_SLICE: Duration = Duration::from_micros(100);
/// Longer than one step. It is shorter than the gateway threads', because they wait for this thread's mutex.
pub const STATE_TIME_SLICE: Duration = Duration::from_micros(300);
/// Below the kernel's default on two or more cores, so that a batch preempts the workers.
pub const GATEWAY_TIME_SLICE: Duration = Duration::from_micros(700);
/// The time between two checks of free space and of archive write-back.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// The pause between two steps of a snapshot or of preparing a segment.
const MAINTENANCE_PAUSE: Duration = Duration::from_millis(4);
/// A sixth of a slow disk's bandwidth, so that a snapshot does not delay the log's syncs.
const SNAPSHOT_BYTES_PER_SECOND: f64 = 32e6;
/// A chunk also holds the accounts that changed during the pause before it. Catch-up changes them
/// faster than the rate above, so without this bound each chunk would be larger than the last.
const MAX_SNAPSHOT_PAUSE: Duration = Duration::from_millis(12);

pub struct Threads {
    inboxes: Inboxes,
    handles: Vec<JoinHandle<()>>,
    /// Dropping it stops the scrub.
    running: Sender<Infallible>,
}

impl Threads {
    /// Starts every thread but the state machine's, and returns its task. The threads end with it.
    pub fn start(
        ValidatorComponents { validator, store, maintenance, scrubber }: ValidatorComponents,
        settings: &Settings,
        connections: Arc<Connections>,
        readiness: Readiness,
        disk_health: Arc<DiskHealth>,
    ) -> Result<(Self, StateTask)> {
        let (inboxes, inputs) = create_queues();
        let ((running, running_receiver), scrub_interval) = (bounded(0), settings.scrub_interval);
        let mut threads = Self { inboxes, handles: Vec::new(), running };
        threads.spawn("scrub", move |inbox| {
            let Err(Stopped) = run_scrub(scrubber, scrub_interval, &running_receiver, inbox);
            Ok(())
        })?;
        let (pools, job_queues): (_, Vec<_>) =
            TrafficClass::ALL.iter().map(|_| unbounded()).unzip();
        let router = Router { connections, pools };
        let ((commits, commit_receiver), (snapshot_sender, snapshots)) = (bounded(1), bounded(1));
        let (chunks, chunk_receiver) = bounded(1);
        let state =
            MachineState { validator, wake_time: Duration::ZERO, stop_deadline: None }.into();
        let (clock, work_due) = (Clock::new(), Notify::new());
        let machine = Arc::new(SharedMachine { state, clock, router, commits, chunks, work_due });
        for (class, jobs) in TrafficClass::ALL.into_iter().zip(job_queues) {
            let name = format!("{class:?}-worker").to_lowercase();
            for _ in 0..settings.get_worker_count(class).max(1) {
                let (jobs, machine) = (jobs.clone(), Arc::downgrade(&machine));
                threads.spawn(&name, move |inbox| run_worker(class, &jobs, &machine, inbox))?;
            }
        }
        let store_machine = Arc::downgrade(&machine);
        let (maintenance_health, store_health) = (disk_health.clone(), disk_health.clone());
        threads.spawn("maintenance", move |inbox| {
            run_maintenance(maintenance, &snapshots, &chunk_receiver, inbox, &maintenance_health)
        })?;
        threads.spawn("store", move |_| {
            run_store(store, &commit_receiver, &store_machine, &snapshot_sender, &store_health)
        })?;
        let serves_gateways = settings.worker_count == 0;
        Ok((threads, StateTask { machine, inputs, readiness, disk_health, serves_gateways }))
    }

    /// Starts a thread whose error ends the process: after a failed sync, only a restart from the disk
    /// is safe.
    fn spawn(
        &mut self,
        name: &str,
        body: impl FnOnce(&Inbox) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let inbox = self.inboxes.main.clone();
        self.handles.push(thread::Builder::new().name(name.into()).spawn(move || {
            if let Err(error) = body(&inbox) {
                tracing::error!("aborting: {error:#}");
                std::process::abort()
            }
        })?);
        Ok(())
    }

    pub fn get_inboxes(&self) -> &Inboxes {
        &self.inboxes
    }

    /// Waits for every thread to end, once the state machine's task has.
    pub fn join(self) {
        drop(self.running);
        self.handles.into_iter().for_each(|handle| drop(handle.join()));
    }
}

fn run_store(
    mut store: LedgerStore,
    commits: &Receiver<Commit>,
    machine: &Weak<SharedMachine>,
    snapshots: &Sender<SnapshotRequest>,
    health: &DiskHealth,
) -> Result<()> {
    set_time_slice(STORE_TIME_SLICE);
    let sync_seconds = metrics::histogram!("quorumpay_validator_commit_seconds");
    let written_bytes = metrics::counter!("quorumpay_validator_log_bytes_total");
    let mut check_time = Instant::now();
    for commit in commits {
        let (started_at, log_bytes) = (Instant::now(), commit.get_log_bytes());
        let mut has_waited = false;
        let wait_for_space = |error: &StorageError| {
            let Some(machine) = machine.upgrade() else { return false };
            if !mem::replace(&mut has_waited, true) {
                tracing::error!(%error, "a commit waits for free space; serving only archives");
                let jobs = machine.run_turn([Input::Event(Event::CommitBlocked)], |_, _| {});
                machine.router.start_jobs(jobs);
            }
            thread::sleep(MAINTENANCE_INTERVAL);
            true
        };
        let result = health.commit.run_work(|| store.commit_with_retries(commit, wait_for_space));
        let committed = match result {
            // The validator has stopped, and no reply of the commit has left.
            Err(error) if error.is_disk_full() && machine.strong_count() == 0 => break,
            result => result?,
        };
        if log_bytes > 0 {
            sync_seconds.record(started_at.elapsed());
            written_bytes.increment(log_bytes as u64);
        }
        let Some(machine) = machine.upgrade() else { break };
        let mut jobs = machine.router.send_replies(committed.actions);
        jobs.extend(machine.run_turn([Input::Event(Event::Committed)], |_, _| {}));
        machine.router.start_jobs(jobs);
        if let Some(request) = committed.snapshot {
            health.commit.run_work(|| snapshots.send(request).ok());
        }
        if started_at >= check_time {
            check_time = started_at + FILE_CHECK_INTERVAL;
            health.commit.run_work(|| store.check_open_files())?;
        }
    }
    Ok(())
}

fn run_worker(
    class: TrafficClass,
    jobs: &Receiver<Job>,
    machine: &Weak<SharedMachine>,
    inbox: &Inbox,
) -> Result<()> {
    lower_thread_priority(get_niceness(class));
    for job in jobs {
        let completion = Input::Event(Event::Completed(job.run()));
        if class != TrafficClass::Gateway {
            inbox.blocking_send(completion).ok();
        } else if let Some(machine) = machine.upgrade() {
            machine.router.start_jobs(machine.run_urgent_turn([completion]));
        }
    }
    Ok(())
}

/// Leaves the cores to the listed gateways when they need them. The other classes keep a third and a
/// tenth of a full share.
fn get_niceness(class: TrafficClass) -> i32 {
    match class {
        TrafficClass::Gateway => 0,
        TrafficClass::Public | TrafficClass::GatewayQuery => 5,
        TrafficClass::Relay | TrafficClass::Query | TrafficClass::PublicQuery => 10,
    }
}

fn run_maintenance(
    mut maintenance: Maintenance,
    snapshots: &Receiver<SnapshotRequest>,
    chunks: &Receiver<Option<Vec<u8>>>,
    inbox: &Inbox,
    health: &DiskHealth,
) -> Result<()> {
    let (mut is_snapshot_running, mut check_time) = (false, Instant::now());
    let timer = &health.maintenance;
    loop {
        let mut events = timer.run_work(|| maintenance.check_free_space())?;
        if check_time.elapsed() >= FILE_CHECK_INTERVAL {
            check_time = Instant::now();
            events.extend(timer.run_work(|| health.check_files(&mut maintenance)));
        }
        for event in events {
            inbox.blocking_send(Input::Event(event)).ok();
        }
        let has_segment_work = timer.run_work(|| maintenance.prepare_files())?;
        if is_snapshot_running && !maintenance.is_snapshot_paused() {
            let input =
                Input::ContinueSnapshot { base_row_count: maintenance.get_base_row_count() };
            // Either call fails only once the state machine has stopped.
            let Ok(()) = inbox.blocking_send(input) else { return Ok(()) };
            let Ok(chunk) = chunks.recv() else { return Ok(()) };
            if let Some(event) = timer.run_work(|| maintenance.write_snapshot(chunk.as_deref()))? {
                inbox.blocking_send(Input::Event(event)).ok();
            }
            is_snapshot_running = chunk.is_some();
            if maintenance.is_installing() {
                continue;
            }
            let seconds = chunk.map_or(0.0, |chunk| chunk.len() as f64 / SNAPSHOT_BYTES_PER_SECOND);
            thread::sleep(
                Duration::from_secs_f64(seconds).clamp(MAINTENANCE_PAUSE, MAX_SNAPSHOT_PAUSE),
            );
            continue;
        }
        match snapshots.recv_timeout(if has_segment_work {
            MAINTENANCE_PAUSE
        } else {
            MAINTENANCE_INTERVAL
        }) {
            Ok(request) => {
                timer.run_work(|| maintenance.start_snapshot(request))?;
                is_snapshot_running = true;
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
}
