//! The threads that carry out the state machine's effects.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::Result;
use flume::{Receiver, RecvTimeoutError, Sender, bounded, unbounded};
use quorumpay_service::{Clock, Readiness};

use super::{connections::Connections, monitoring};
use crate::{
    Class, Commit, Effect, Event, Job, Maintenance, Opened, Output, Settings, SnapshotRequest,
    Store, Validator,
};

/// Requests beyond this are refused. The state machine empties its inbox between any two steps.
const INBOX_CAPACITY: usize = 4096;
/// Inputs taken between two steps, so that a flood of requests cannot stop the work on them.
const MAX_INPUTS_PER_STEP: usize = 256;
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// How long admitted requests may take to finish at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// The time between two checks of free space and of archive write-back.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// The pause between two steps of a snapshot or of preparing a segment.
const MAINTENANCE_PAUSE: Duration = Duration::from_millis(4);
/// A sixth of a slow disk's bandwidth, so that a snapshot does not delay the log's syncs.
const SNAPSHOT_BYTES_PER_SECOND: f64 = 32e6;
/// A chunk also holds the accounts that changed during the pause before it. Catch-up changes them
/// faster than the rate above, so without this bound each chunk would be larger than the last.
const MAX_SNAPSHOT_PAUSE: Duration = Duration::from_millis(12);

#[expect(clippy::large_enum_variant, reason = "nearly every input is an event")]
pub enum Input {
    Event(Event),
    /// Asks for the next chunk of the snapshot in progress.
    ContinueSnapshot,
    Stop,
}

/// Delivers outputs. The admission budgets bound the job queues.
#[derive(Clone)]
struct Router {
    connections: Arc<Connections>,
    pools: Vec<Sender<Job>>,
}

impl Router {
    fn route_output(&self, output: Output) {
        match output {
            Output::Reply(reply) => self.connections.send_reply(&reply),
            Output::Job(job) => drop(self.pools[job.get_class() as usize].send(job)),
        }
    }
}

pub struct Threads {
    inbox: Sender<Input>,
    handles: Vec<JoinHandle<()>>,
}

impl Threads {
    pub fn start(
        Opened { validator, store, maintenance }: Opened,
        settings: &Settings,
        connections: Arc<Connections>,
        readiness: Readiness,
    ) -> Result<Self> {
        let (inbox, inputs) = bounded(INBOX_CAPACITY);
        let mut threads = Self { inbox, handles: Vec::new() };
        let mut router = Router { connections, pools: Vec::new() };
        for class in Class::ALL {
            let (pool, jobs) = unbounded();
            router.pools.push(pool);
            for _ in 0..settings.get_worker_count(class) {
                let (name, jobs) = (format!("{class:?}-worker").to_lowercase(), jobs.clone());
                threads.spawn(&name, move |inbox| run_worker(class, &jobs, inbox))?;
            }
        }
        let ((commit_sender, commits), (snapshot_sender, snapshots)) = (bounded(1), bounded(1));
        let (chunk_sender, chunks) = bounded(1);
        let store_router = router.clone();
        threads.spawn("maintenance", move |inbox| {
            run_maintenance(maintenance, &snapshots, &chunks, inbox)
        })?;
        threads.spawn("store", move |inbox| {
            run_store(store, &commits, &store_router, &snapshot_sender, inbox)
        })?;
        threads.spawn("state", move |_| {
            run_state(validator, &inputs, &commit_sender, &chunk_sender, &router, &readiness)
        })?;
        Ok(threads)
    }

    /// Starts a thread whose error or panic ends the process: after a failed sync or a violated
    /// invariant, only a restart from the disk is safe.
    fn spawn(
        &mut self,
        name: &str,
        body: impl FnOnce(&Sender<Input>) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let inbox = self.inbox.clone();
        self.handles.push(thread::Builder::new().name(name.into()).spawn(move || {
            match catch_unwind(AssertUnwindSafe(|| body(&inbox))) {
                Ok(Ok(())) => return,
                Ok(Err(error)) => tracing::error!("aborting: {error:#}"),
                Err(_) => tracing::error!("aborting after a panic"),
            }
            std::process::abort()
        })?);
        Ok(())
    }

    pub fn get_inbox(&self) -> &Sender<Input> {
        &self.inbox
    }

    /// Answers the admitted requests, and waits for every thread to end.
    pub fn stop(self) {
        self.inbox.send(Input::Stop).ok();
        self.handles.into_iter().for_each(|handle| drop(handle.join()));
    }
}

fn run_state(
    mut validator: Validator,
    inputs: &Receiver<Input>,
    commits: &Sender<Commit>,
    chunks: &Sender<Option<Vec<u8>>>,
    router: &Router,
    readiness: &Readiness,
) -> Result<()> {
    let clock = Clock::new();
    let (mut next_status, mut stop_deadline, mut has_work) = (Duration::ZERO, None, true);
    while stop_deadline.is_none_or(|deadline| !validator.is_idle() && clock.now() < deadline) {
        let timeout = || validator.get_next_timeout().saturating_sub(clock.now());
        let first = if has_work { None } else { inputs.recv_timeout(timeout()).ok() };
        for input in first.into_iter().chain(inputs.try_iter()).take(MAX_INPUTS_PER_STEP) {
            match input {
                Input::Event(Event::Request { .. }) if stop_deadline.is_some() => {}
                Input::Event(event) => validator.handle_event(clock.now(), event),
                Input::ContinueSnapshot => drop(chunks.send(validator.continue_snapshot())),
                Input::Stop => stop_deadline = Some(clock.now() + DRAIN_TIMEOUT),
            }
        }
        let now = clock.now();
        has_work = validator.run_step(now);
        while let Some(effect) = validator.poll_effect(now) {
            match effect {
                Effect::Output(output) => router.route_output(output),
                Effect::Commit(commit) => drop(commits.send(commit)),
            }
        }
        if now >= next_status {
            monitoring::record_status(&validator.get_status(), readiness);
            next_status = now + STATUS_INTERVAL;
        }
    }
    Ok(())
}

fn run_store(
    mut store: Store,
    commits: &Receiver<Commit>,
    router: &Router,
    snapshots: &Sender<SnapshotRequest>,
    inbox: &Sender<Input>,
) -> Result<()> {
    let sync_seconds = metrics::histogram!("quorumpay_validator_commit_seconds");
    let written_bytes = metrics::counter!("quorumpay_validator_log_bytes_total");
    for commit in commits {
        let (started_at, log_bytes) = (Instant::now(), commit.get_log_bytes());
        let committed = store.commit(commit)?;
        if log_bytes > 0 {
            sync_seconds.record(started_at.elapsed());
            written_bytes.increment(log_bytes as u64);
        }
        inbox.send(Input::Event(Event::Committed)).ok();
        committed.outputs.into_iter().for_each(|output| router.route_output(output));
        if let Some(request) = committed.snapshot {
            snapshots.send(request).ok();
        }
    }
    Ok(())
}

fn run_worker(class: Class, jobs: &Receiver<Job>, inbox: &Sender<Input>) -> Result<()> {
    lower_priority(class);
    for job in jobs {
        inbox.send(Input::Event(Event::Completed(job.run()))).ok();
    }
    Ok(())
}

/// Leaves the cores to the listed gateways when they need them. On Linux, each step of niceness
/// divides a thread's share by 1.25, so the other classes keep a third and a tenth of a full share.
fn lower_priority(class: Class) {
    let niceness = match class {
        Class::Gateway => return,
        Class::Public => 5,
        Class::Relay | Class::Query => 10,
    };
    #[cfg(target_os = "linux")]
    rustix::process::nice(niceness).ok();
}

fn run_maintenance(
    mut maintenance: Maintenance,
    snapshots: &Receiver<SnapshotRequest>,
    chunks: &Receiver<Option<Vec<u8>>>,
    inbox: &Sender<Input>,
) -> Result<()> {
    let (mut is_snapshot_running, mut was_full) = (false, false);
    loop {
        let is_full = maintenance.is_disk_full()?;
        let headroom_bytes = maintenance.get_headroom()?;
        metrics::gauge!("quorumpay_validator_disk_headroom_bytes").set(headroom_bytes as f64);
        if is_full != std::mem::replace(&mut was_full, is_full) {
            match is_full {
                true => tracing::error!(
                    headroom_bytes,
                    "a disk has less than `min_free_bytes` free; not voting until it has more"
                ),
                false => tracing::info!(headroom_bytes, "the disks have free space again"),
            }
            inbox.send(Input::Event(Event::DiskFull(is_full))).ok();
        }
        let has_segment_work = maintenance.prepare_files()?;
        if is_snapshot_running {
            // Either call fails only once the state machine has stopped.
            let Ok(()) = inbox.send(Input::ContinueSnapshot) else { return Ok(()) };
            let Ok(chunk) = chunks.recv() else { return Ok(()) };
            maintenance.write_snapshot(chunk.as_deref())?;
            is_snapshot_running = chunk.is_some();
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
                maintenance.start_snapshot(request)?;
                is_snapshot_running = true;
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
}
