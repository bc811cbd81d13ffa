//! The threads that carry out the state machine's effects.

use std::{
    convert::Infallible,
    sync::{Arc, Weak},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::Result;
use flume::{Receiver, RecvTimeoutError, Sender, bounded};
use quorumpay_service::{
    Clock, Readiness, lower_thread_priority, read_thread_cpu_time, set_time_slice,
};
use tokio::sync::oneshot;

use super::{
    committer::{COMMITTER_THREAD_COUNT, Committer, STORE_TIME_SLICE},
    connections::Connections,
    disk_health::{DiskHealth, FILE_CHECK_INTERVAL},
    input::{EventInbox, Inboxes, Input, create_queues},
    job_queue::{JobReceiver, create_job_queue},
    monitoring::StatusReporter,
    router::Router,
    scrubbing::run_scrub,
    shared_state::{Offer, SharedState},
    side_budget::{SideBudget, SideClass},
    socket_load::SocketLoad,
    state::{LoadState, StateTask},
};
use crate::{
    Event, Maintenance, Settings, SnapshotRequest, Stopped, TrafficClass, ValidatorComponents,
};

/// For loading the state and for the connections of unlisted clients and relays. Both can keep a core
/// busy, and yield it to the traffic of listed gateways.
pub const BACKGROUND_NICENESS: i32 = 5;
/// One turn of the state thread. It is below the kernel's default on two or more cores, so that this thread and
/// the listed gateways' socket threads preempt the workers.
pub const TURN_TIME_SLICE: Duration = Duration::from_micros(300);
/// The time between two checks of free space and of archive write-back.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// The pause between two steps of a snapshot or of preparing a segment.
const MAINTENANCE_PAUSE: Duration = Duration::from_millis(4);
/// A sixth of a slow disk's bandwidth, so that a snapshot does not delay the log's syncs.
const SNAPSHOT_BYTES_PER_SECOND: f64 = 32e6;
/// A chunk also holds the accounts that changed during the pause before it. Catch-up changes them
/// faster than the rate above, so without this bound each chunk would be larger than the last.
const MAX_SNAPSHOT_PAUSE: Duration = Duration::from_millis(12);
/// The pause while the listed gateways' votes queue. The accounts that change in it at the peak fill half of a step.
const BACKLOG_SNAPSHOT_PAUSE: Duration = Duration::from_millis(20);

pub struct Threads {
    inboxes: Inboxes,
    pub state: Arc<SharedState>,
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
        socket_load: Arc<SocketLoad>,
    ) -> Result<(Self, StateTask)> {
        let (inboxes, inputs) = create_queues();
        let data_disk = maintenance.get_data_disk();
        let ((running, running_receiver), scrub_interval) = (bounded(0), settings.scrub_interval);
        let state = Arc::new(SharedState::new(inboxes.events.clone()));
        let mut threads = Self { inboxes, state, handles: Vec::new(), running };
        let budget = connections.side_budget.clone();
        threads.spawn("scrub", move |inbox| {
            let Err(Stopped) =
                run_scrub(scrubber, scrub_interval, &running_receiver, inbox, &budget);
            Ok(())
        })?;
        let (pools, job_queues): (_, Vec<_>) =
            TrafficClass::ALL.iter().map(|_| create_job_queue()).unzip();
        let router = Router { connections, pools };
        let ((commits, commit_receiver), (snapshot_sender, snapshots)) = (bounded(1), bounded(1));
        let (chunks, chunk_receiver) = bounded(1);
        let committer =
            Arc::new(Committer::new(store, router.clone(), snapshot_sender, disk_health.clone()));
        for (class, jobs) in TrafficClass::ALL.into_iter().zip(job_queues) {
            let name = format!("{class:?}-worker").to_lowercase();
            for _ in 0..settings.get_worker_count(class).max(1) {
                let (jobs, budget) = (jobs.clone(), router.connections.side_budget.clone());
                // The committer keeps the job queues open.
                let (committer, state) = (Arc::downgrade(&committer), threads.state.clone());
                threads.spawn(&name, move |inbox| match class {
                    TrafficClass::Gateway => run_gateway_worker(jobs, &committer, &state),
                    _ => run_worker(class, jobs, &budget, inbox),
                })?;
            }
        }
        let (maintenance_health, budget) =
            (disk_health.clone(), router.connections.side_budget.clone());
        threads.spawn("maintenance", move |inbox| {
            run_maintenance(
                maintenance,
                &snapshots,
                &chunk_receiver,
                inbox,
                &maintenance_health,
                &budget,
            )
        })?;
        for _ in 0..COMMITTER_THREAD_COUNT {
            let (committer, commits) = (committer.clone(), commit_receiver.clone());
            let state = threads.state.clone();
            threads.spawn("store", move |_| {
                set_time_slice(STORE_TIME_SLICE);
                commits.iter().try_for_each(|commit| committer.run_commits(commit, &state, || true))
            })?;
        }
        let mut state = StateTask {
            validator,
            inputs,
            router,
            commits,
            chunks,
            status_reporter: StatusReporter::new(readiness, disk_health),
            socket_load,
            clock: Clock::new(),
            load: LoadState::default(),
            stop_deadline: None,
            data_disk,
        };
        state.validator.load_shed_transfers(&*state.data_disk, state.clock.now());
        Ok((threads, state))
    }

    /// Starts a thread whose error ends the process: after a failed sync, only a restart from the disk
    /// is safe.
    fn spawn(
        &mut self,
        name: &str,
        body: impl FnOnce(&EventInbox) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let inbox = self.inboxes.events.clone();
        self.handles.push(thread::Builder::new().name(name.into()).spawn(move || {
            if let Err(error) = body(&inbox) {
                tracing::error!("aborting: {error:#}");
                std::process::abort()
            }
        })?);
        Ok(())
    }

    /// Starts the state thread, which shares `task` with the threads of the payments. The receiver fails when it ends.
    pub fn start_state_thread(&mut self, task: StateTask) -> Result<oneshot::Receiver<Infallible>> {
        let (state, (running, receiver)) = (self.state.clone(), oneshot::channel());
        self.spawn("state", move |_| {
            set_time_slice(TURN_TIME_SLICE);
            state.run_task(task);
            drop(running);
            Ok(())
        })?;
        Ok(receiver)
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

/// Takes a verified batch through its locks and, while another worker is left for the next job, its commit.
fn run_gateway_worker(
    mut jobs: JobReceiver,
    committer: &Weak<Committer>,
    state: &SharedState,
) -> Result<()> {
    while let Some(job) = jobs.next() {
        state.queue_event(Event::Completed(job.run()));
        let committer = committer.upgrade().filter(|_| jobs.has_idle_worker());
        let offer = Offer { takes_commit: committer.is_some(), ..Offer::default() };
        if let Some((commit, committer)) = state.run_inputs(offer).commit.zip(committer) {
            set_time_slice(STORE_TIME_SLICE);
            committer.run_commits(commit, state, || jobs.has_idle_worker())?;
            // This selects the kernel's default.
            set_time_slice(Duration::ZERO);
        }
    }
    Ok(())
}

fn run_worker(
    class: TrafficClass,
    jobs: JobReceiver,
    budget: &SideBudget,
    inbox: &EventInbox,
) -> Result<()> {
    lower_thread_priority(get_niceness(class));
    for job in jobs {
        let side_class =
            SideClass::from_traffic_class(class).filter(|class| budget.is_limited(*class));
        let meter = side_class.map(|class| (class, read_thread_cpu_time()));
        let completion = job.run();
        // A checkpoint is no client's request, and paces itself.
        if let Some((class, start_time)) = meter.filter(|_| !completion.is_checkpoint_step()) {
            budget.charge_time(class, read_thread_cpu_time() - start_time);
        }
        inbox.send_event(Event::Completed(completion));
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
    inbox: &EventInbox,
    health: &DiskHealth,
    budget: &SideBudget,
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
            inbox.send_event(event);
        }
        let has_segment_work = timer.run_work(|| maintenance.prepare_files())?;
        if is_snapshot_running && !maintenance.is_snapshot_paused() {
            let input =
                Input::ContinueSnapshot { base_row_count: maintenance.get_base_row_count() };
            // Either call fails only once the state machine has stopped.
            if !inbox.send_input(input) {
                return Ok(());
            }
            let Ok(chunk) = chunks.recv() else { return Ok(()) };
            if let Some(event) = timer.run_work(|| maintenance.write_snapshot(chunk.as_deref()))? {
                inbox.send_event(event);
            }
            is_snapshot_running = chunk.is_some();
            if maintenance.is_installing() {
                continue;
            }
            let seconds = chunk.map_or(0.0, |chunk| chunk.len() as f64 / SNAPSHOT_BYTES_PER_SECOND);
            thread::sleep(match budget.should_slow_background_work() {
                true => BACKLOG_SNAPSHOT_PAUSE,
                false => {
                    Duration::from_secs_f64(seconds).clamp(MAINTENANCE_PAUSE, MAX_SNAPSHOT_PAUSE)
                }
            });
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
