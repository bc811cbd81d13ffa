//! One validator's machine. It does the work of the server's threads, each piece after a random delay,
//! so jobs, commits and snapshot steps finish in any order and a crash can fall between any two.

mod checkpoints;
mod key_change;
mod replies;
mod scrub;
mod standby;
mod start_up_check;
mod wrong_path;

use std::collections::VecDeque;
use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use quorumpay_protocol::{
    Incarnation, Network, NetworkFile,
    checkpoint::{CheckpointInput, SyncInput},
    codec,
    message::{Envelope, Request},
    recovery::Phase,
};
use quorumpay_storage::{BLOCK_SIZE, LogConfig, StorageError};
use quorumpay_validator::{
    self as validator, Action, Commit, Completion, ConnectionId, Effect, Job, LedgerStore,
    LoggedCommit, LossPolicy, OpenError, RequestSource, Settings, SnapshotRequest, Standby,
    Validator, ValidatorComponents,
};
use rand::Rng;

use self::{scrub::ScrubState, start_up_check::PositionMonitor, wrong_path::LostLog};
use super::{
    Damage, DiskFault,
    disks::{MisplacedDisks, SimulatedDisks},
    known_keys::load_network,
};
use crate::{
    Counter,
    adversary::tamper_with_response,
    checker::{Checked, CommitPoint, RequestPoint, require},
    environment::{Clock, Draw, Environment, Event, Timer, trace},
    scenario::to_validator_index,
};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
const MAINTENANCE_PAUSE: Duration = Duration::from_millis(4);
/// A few commits, each of which takes one block.
const MIN_FREE_BYTES: u64 = 8 * BLOCK_SIZE as u64;
const INSTALLATIONS_PER_CRASH: u32 = 3;

pub enum HostEvent {
    Start,
    RunJob(Job),
    CompleteJob(Completion),
    /// A commit, and what it makes durable.
    Commit(Commit, CommitPoint),
    /// The second stage of the oldest logged commit.
    FinishCommit,
    Maintain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The page cache survives.
    Kill,
    PowerLoss,
}

struct Process {
    parts: ValidatorComponents,
    clock: Clock,
    /// The commits that wait for their second stage, oldest first.
    logged_commits: VecDeque<(LoggedCommit, CommitPoint)>,
    snapshot_request: Option<SnapshotRequest>,
    is_snapshot_running: bool,
    was_recovering: bool,
    /// How many of the ledger's uncommitted records the checker has seen.
    checked_record_count: usize,
    /// The votes, reads and reports that were requested, by connection and request id. A driver uses
    /// one id for a batch and for the partial batches that follow it. Each list has the arrival of its first request.
    requests: HashMap<(ConnectionId, u64), (RequestPoint, Vec<Request>)>,
    scrub: ScrubState,
}

pub struct Host {
    index: usize,
    network_file: NetworkFile,
    /// That of the current process, with the key changes that it has learned.
    network: Arc<Network>,
    disks: SimulatedDisks,
    process: Option<Process>,
    standby: Option<Standby>,
    start_count: u64,
    job_delay: Duration,
    commit_delay: Duration,
    /// From a disk loss until the validator is active in the highest incarnation that it announced.
    is_recovery_due: bool,
    /// The next start may find that damage, and so counts as one after a disk loss.
    is_corrupted_while_running: bool,
    highest_announced: Incarnation,
    /// The incarnation in which the validator was last active.
    active_incarnation: Incarnation,
    /// What a wrong path hides, until that is corrected or the validator is active without it.
    misplaced: Option<MisplacedDisks>,
    lost_log: Option<LostLog>,
    positions: PositionMonitor,
}

impl Host {
    pub fn new(environment: &mut Environment, index: usize) -> Self {
        let random = &mut environment.scheduler.random;
        let host = Self {
            index,
            network_file: environment.scenario.network.get_file().clone(),
            network: environment.scenario.network.clone(),
            disks: SimulatedDisks::create(random, to_validator_index(index)),
            process: None,
            standby: None,
            start_count: 0,
            job_delay: random.draw_ms(0..1),
            commit_delay: Duration::from_micros(random.draw_item(&[200, 1000, 5000])),
            is_recovery_due: false,
            is_corrupted_while_running: false,
            highest_announced: Incarnation(0),
            active_incarnation: Incarnation(0),
            misplaced: None,
            lost_log: None,
            positions: PositionMonitor::default(),
        };
        host.schedule_event(environment, Duration::ZERO, HostEvent::Start);
        host
    }

    pub fn get_validator(&self) -> Option<&Validator> {
        self.process.as_ref().map(|process| &process.parts.validator)
    }

    /// Returns whether the validator counts as faulty for liveness because of damage to its disks.
    pub fn is_impaired(&self) -> bool {
        self.is_recovery_due || self.disks.has_corrupt_archive
    }

    pub fn is_active(&self) -> bool {
        self.get_validator().is_some_and(|validator| validator.get_status().phase == Phase::Active)
    }

    pub fn is_recovery_due(&self) -> bool {
        self.is_recovery_due
    }

    fn schedule_event(
        &self,
        environment: &mut Environment,
        typical_delay: Duration,
        event: HostEvent,
    ) {
        let delay = environment.scheduler.random.draw_delay(typical_delay);
        let event = Event::Host { validator: self.index, start_count: self.start_count, event };
        environment.scheduler.schedule_after(delay, event);
    }

    /// Ends the process with all of its pending work, and starts another after `downtime`.
    pub fn crash_process(
        &mut self,
        environment: &mut Environment,
        crash: Crash,
        downtime: Duration,
    ) {
        let Environment { scheduler, links, .. } = environment;
        let crash = if self.disks.machine.is_powered() { crash } else { Crash::PowerLoss };
        trace!(scheduler, "validator {} crashes: {crash:?}", self.index);
        self.standby = None;
        if let Some(process) = self.process.take() {
            let is_recovering = process.parts.validator.get_status().phase == Phase::Recovering;
            scheduler.coverage.add(Counter::CrashesInRecovery, is_recovering.into());
            scheduler.coverage.add(Counter::CrashesInSnapshot, process.is_snapshot_running.into());
        }
        if crash == Crash::PowerLoss {
            self.disks.machine.power_cycle();
        }
        let (counter, max_detection_delay_ms) = match crash {
            Crash::Kill => (Counter::ProcessKills, 10),
            Crash::PowerLoss => (Counter::PowerLosses, 300),
        };
        scheduler.coverage.increment(counter);
        links.stop_listening(scheduler, self.index, max_detection_delay_ms);
        self.start_count += 1;
        let event = Event::Host {
            validator: self.index,
            start_count: self.start_count,
            event: HostEvent::Start,
        };
        scheduler.schedule_after(downtime, event);
        if std::mem::take(&mut self.is_corrupted_while_running) {
            self.record_loss(environment);
            self.is_recovery_due = true;
        }
    }

    /// Ends the process after an I/O error, as the server does.
    fn abort_process(&mut self, environment: &mut Environment, error: &dyn std::error::Error) {
        trace!(environment.scheduler, "validator {} aborts: {error}", self.index);
        let downtime = environment.scheduler.random.draw_ms(1..300);
        let crash = environment.scheduler.random.draw_item(&[Crash::Kill, Crash::PowerLoss]);
        self.crash_process(environment, crash, downtime);
    }

    pub fn inject_disk_fault(&mut self, environment: &mut Environment, fault: DiskFault) {
        if matches!(fault, DiskFault::Mount) && !self.disks.is_mounted() && self.standby.is_some() {
            environment.scheduler.coverage.increment(Counter::CorrectedStandbys);
            self.crash_process(environment, Crash::Kill, Duration::ZERO);
        }
        self.disks.inject_fault(&mut environment.scheduler, fault);
    }

    pub fn damage_disks(&mut self, environment: &mut Environment, damage: Damage) {
        if matches!(damage, Damage::CorruptLock) && self.is_active() && self.misplaced.is_none() {
            self.is_corrupted_while_running = true;
            return self.disks.inject_disk_fault(&mut environment.scheduler, damage);
        }
        let downtime = environment.scheduler.random.draw_ms(1..200);
        self.crash_process(environment, Crash::PowerLoss, downtime);
        self.record_loss(environment);
        self.disks.inject_disk_fault(&mut environment.scheduler, damage);
        // If the watermark's newest copy is corrupt, the other names the same log one commit earlier.
        if let (Some(lost), Some(watermark)) = (&mut self.lost_log, self.disks.read_watermark()) {
            lost.watermark = watermark;
        }
        self.is_recovery_due = true;
        self.misplaced = None;
    }

    fn start_process(&mut self, environment: &mut Environment, loss_policy: LossPolicy) -> Checked {
        let Environment { scheduler, scenario, .. } = environment;
        let random = &mut scheduler.random;
        let settings = Settings {
            worker_count: random.random_range(1..=4),
            snapshot_interval_bytes: random.draw_item(&[2000, 20_000, 200_000]),
            checkpoint_interval: scenario.checkpoint_interval,
            min_free_bytes: MIN_FREE_BYTES,
            opening_allowance: scenario.build_opening_allowance(self.index),
            archive_limit_bytes: random.draw_item(&scenario.archive_limits),
            report_page_length: scenario.report_page_length,
            log: LogConfig {
                segment_size: BLOCK_SIZE as u64 * random.draw_item(&[1, 3, 8]),
                prepared_segment_count: random.random_range(0..=2),
                recycled_segment_limit: random.random_range(0..=4),
            },
            ..Settings::new(&scenario.network, scenario.validator_keys[self.index].clone())
        };
        let (network, genesis) = (self.network.clone(), &scenario.genesis[..]);
        let may_lack_files =
            !self.disks.is_mounted() || self.is_impaired() || self.misplaced.is_some();
        let contents = may_lack_files.then(|| self.disks.read_contents());
        let watermark = self.disks.read_watermark();
        let (network_id, seat) = (*network.get_id(), to_validator_index(self.index));
        let has_intact_copy = self.misplaced.is_some()
            && self.disks.get_disks().verify_files(&network_id, seat).is_ok();
        let parts = match LedgerStore::open(
            network,
            || Ok(genesis),
            &self.disks.get_disks(),
            settings,
            loss_policy,
            random.random(),
        ) {
            Ok(parts) => parts,
            Err(OpenError::Incomplete { .. }) => return self.start_standby(environment, contents),
            Err(error) => {
                scheduler.coverage.increment(Counter::CrashesInStartUp);
                self.abort_process(environment, &error);
                // Like a completed start, it may have truncated the archives to the copy's snapshot.
                self.misplaced.take_if(|misplaced| {
                    let originals = self.disks.copy_original_disks(misplaced);
                    has_intact_copy
                        && originals.verify_files(&network_id, seat).is_err_and(|error| {
                            format!("{error:#}").contains("entries, expected at least")
                        })
                });
                return Ok(());
            }
        };
        trace!(scheduler, "validator {} starts: {:?}", self.index, parts.validator.get_status());
        scheduler.coverage.add(Counter::SnapshotsLoaded, self.disks.has_snapshot().into());
        let status = parts.validator.get_status();
        let has_watermark = |lost: &LostLog| Some(lost.watermark) == watermark;
        let returned_log = if status.phase == Phase::Checking {
            self.misplaced = None;
            self.lost_log.take().filter(has_watermark)
        } else {
            None
        };
        if let Some(lost) = returned_log {
            let ledger = parts.validator.get_ledger();
            environment.checker.check_acknowledgments(self.index, &lost.state, ledger)?;
            environment.checker.cancel_disk_loss(self.index, lost.state);
            environment.checker.checkpoints.record_returned_log(seat, ledger);
        }
        if scenario.is_honest(self.index) {
            environment.checker.check_restart(self.index, parts.validator.get_ledger())?;
        }
        self.positions.record_start();
        self.process = Some(Process {
            parts,
            clock: match scenario.has_synchronized_clocks {
                true => Clock::draw_synchronized(&mut scheduler.random),
                false => Clock::draw(&mut scheduler.random),
            },
            logged_commits: VecDeque::new(),
            snapshot_request: None,
            is_snapshot_running: false,
            was_recovering: false,
            checked_record_count: 0,
            requests: HashMap::default(),
            scrub: ScrubState::default(),
        });
        environment.links.start_listening(self.index);
        self.schedule_event(environment, Duration::ZERO, HostEvent::Maintain);
        self.run_steps(environment)
    }

    pub fn handle_request(
        &mut self,
        environment: &mut Environment,
        client: RequestSource,
        request: Envelope<Request>,
    ) -> Checked {
        if let Request::ExpiryVote(batch) = &request.body {
            environment.checker.record_expiries(batch);
        }
        let Some(process) = &mut self.process else {
            return self.serve_standby(environment, client, request);
        };
        if matches!(
            request.body,
            Request::Vote(_)
                | Request::HintedVote(_)
                | Request::PartialVote(_)
                | Request::ExpiryVote(_)
                | Request::PrefixedVote(_)
                | Request::Read(_)
                | Request::ReadPartial(_)
                | Request::ReadAccounts(_)
                | Request::Preflight(_)
                | Request::PrefixedPreflight(_)
                | Request::Report { .. }
        ) {
            process
                .requests
                .entry((client.connection, request.id))
                .or_insert_with(|| (environment.checker.get_request_point(self.index), Vec::new()))
                .1
                .push(request.body.clone());
        }
        if let Request::AdvanceCheckpoint(CheckpointInput::Certificate(certificate))
        | Request::Sync(SyncInput::Start(certificate)) = &request.body
            && certificate.verify(environment.scenario.network.get_committee()).is_ok()
        {
            let Environment { checker, scheduler, .. } = environment;
            checker
                .checkpoints
                .check_certified(&certificate.checkpoint, &mut scheduler.coverage)?;
        }
        let frame_bytes = codec::get_encoded_length(&request);
        let request = validator::IncomingRequest::new(client, request, frame_bytes);
        self.deliver_event(environment, validator::Event::Request(request))
    }

    pub fn handle_event(
        &mut self,
        environment: &mut Environment,
        start_count: u64,
        event: HostEvent,
    ) -> Checked {
        match event {
            _ if start_count != self.start_count => Ok(()),
            HostEvent::Start => {
                self.network = load_network(&environment.scenario, &self.network_file);
                self.start_process(environment, LossPolicy::Refuse)
            }
            HostEvent::RunJob(job) => {
                let completion = job.run();
                let is_checkpoint_step = completion.is_checkpoint_step();
                self.schedule_event(
                    environment,
                    self.job_delay,
                    HostEvent::CompleteJob(completion),
                );
                if is_checkpoint_step { self.observe_checkpoint_job(environment) } else { Ok(()) }
            }
            HostEvent::CompleteJob(completion) => {
                self.deliver_event(environment, validator::Event::Completed(completion))
            }
            HostEvent::Commit(commit, point) => self.write_commit(environment, commit, point),
            HostEvent::FinishCommit => self.finish_commit(environment),
            HostEvent::Maintain => self.run_maintenance(environment),
        }
    }

    /// Hands `event` to the state machine, which sometimes takes further events before its next step.
    fn deliver_event(&mut self, environment: &mut Environment, event: validator::Event) -> Checked {
        let Some(process) = &mut self.process else { return Ok(()) };
        let scheduler = &mut environment.scheduler;
        process.parts.validator.handle_event(process.clock.get_time(scheduler), event);
        if scheduler.random.random_ratio(1, 8) {
            let time = scheduler.now + scheduler.random.draw_delay(self.job_delay);
            scheduler.set_timer(Timer::Host(self.index), time);
            return Ok(());
        }
        self.run_steps(environment)
    }

    /// Runs the state machine until it has no work, or for a random number of steps.
    pub fn run_steps(&mut self, environment: &mut Environment) -> Checked {
        let (index, is_honest) = (self.index, environment.scenario.is_honest(self.index));
        while let Some(process) = &mut self.process {
            let (now, validator) =
                (process.clock.get_time(&environment.scheduler), &mut process.parts.validator);
            let has_work = validator.run_step(now);
            self.positions.check_step(validator, &mut environment.scheduler.coverage)?;
            let record_count = validator.get_ledger().get_log().get_changes().records.len();
            let start = std::mem::replace(&mut process.checked_record_count, record_count);
            if is_honest && start < record_count {
                environment.checker.check_records(index, validator.get_ledger(), start)?;
            } else if start < record_count {
                environment.checker.record_applied_transfers(validator.get_ledger(), start);
            }
            let is_recovering = validator.get_ledger().get_incarnations().is_recovering();
            if std::mem::replace(&mut process.was_recovering, is_recovering)
                && !is_recovering
                && is_honest
            {
                environment
                    .checker
                    .check_recovery(to_validator_index(index), validator.get_ledger())?;
            }
            require!(
                !(is_honest && is_recovering) || self.is_recovery_due || self.misplaced.is_some(),
                Durability,
                "validator {index} started a recovery without a disk loss"
            );

            let point = environment.checker.start_commit(index, validator.get_ledger());
            let installation = validator.get_ledger().get_checkpoints().get_last_installation();
            let failure_count = validator.get_failed_installation_count();
            let effects: Vec<Effect> = std::iter::from_fn(|| validator.poll_effect(now)).collect();
            require!(
                validator.get_failed_installation_count() == failure_count
                    || self.disks.has_corrupt_archive
                    || !self.disks.machine.is_powered(),
                Checkpoints,
                "validator {index} cannot install a checkpoint on intact disks"
            );
            let has_installed =
                validator.get_ledger().get_checkpoints().get_last_installation() != installation;
            if has_installed && is_honest {
                environment.checker.check_installation(index, validator.get_ledger())?;
            } else if has_installed {
                environment.checker.record_applied_transfers(validator.get_ledger(), 0);
            }
            process.checked_record_count =
                validator.get_ledger().get_log().get_changes().records.len();
            let timeout = process.clock.to_true_time(validator.get_next_timeout());
            for effect in effects {
                match effect {
                    Effect::Action(action) => self.route_action(environment, action)?,
                    Effect::Commit(commit) => {
                        let delay = if commit.get_log_bytes() > 0 {
                            self.commit_delay
                        } else {
                            self.job_delay
                        };

                        self.schedule_event(environment, delay, HostEvent::Commit(commit, point));
                    }
                }
            }
            if has_installed {
                self.crash_randomly(
                    environment,
                    INSTALLATIONS_PER_CRASH,
                    Counter::CrashesInInstallation,
                );
            }
            let scheduler = &mut environment.scheduler;
            if !has_work || scheduler.random.random_ratio(1, 16) {
                scheduler
                    .set_timer(Timer::Host(index), if has_work { scheduler.now } else { timeout });
                break;
            }
        }
        Ok(())
    }

    fn write_commit(
        &mut self,
        environment: &mut Environment,
        commit: Commit,
        point: CommitPoint,
    ) -> Checked {
        let Some(process) = &mut self.process else { return Ok(()) };
        let has_frame = commit.get_log_bytes() > 0;
        match process.parts.store.write_frame(commit, |_| false) {
            Ok(logged) => process.logged_commits.push_back((logged, point)),
            Err(error) => return self.handle_disk_error(environment, &error),
        }
        match process.logged_commits.len() {
            1 if has_frame && environment.scheduler.random.random_ratio(1, 2) => {
                self.start_second_stage(environment)
            }
            1 => self.finish_commit(environment),
            _ => {
                environment.scheduler.coverage.increment(Counter::PipelinedCommits);
                Ok(())
            }
        }
    }

    /// Lets the next commit start before the oldest logged one is durable.
    fn start_second_stage(&mut self, environment: &mut Environment) -> Checked {
        self.schedule_event(environment, self.commit_delay, HostEvent::FinishCommit);
        self.deliver_event(environment, validator::Event::Logged)
    }

    fn handle_disk_error(
        &mut self,
        environment: &mut Environment,
        error: &StorageError,
    ) -> Checked {
        environment.scheduler.coverage.increment(Counter::FatalDiskErrors);
        self.abort_process(environment, error);
        Ok(())
    }

    fn finish_commit(&mut self, environment: &mut Environment) -> Checked {
        let Some(process) = &mut self.process else { return Ok(()) };
        let (logged, point) = process.logged_commits.pop_front().expect("a commit is logged");
        let has_successor = !process.logged_commits.is_empty();
        let committed = match process.parts.store.finish_commit(logged, |_| false) {
            Ok(committed) => committed,
            Err(error) => return self.handle_disk_error(environment, &error),
        };
        environment.checker.finish_commit(self.index, point);
        process.snapshot_request = committed.snapshot.or(process.snapshot_request.take());
        committed
            .actions
            .into_iter()
            .try_for_each(|action| self.route_action(environment, action))?;
        self.deliver_event(environment, validator::Event::Committed)?;
        if has_successor && self.process.is_some() {
            self.start_second_stage(environment)
        } else {
            Ok(())
        }
    }

    fn run_maintenance(&mut self, environment: &mut Environment) -> Checked {
        self.run_scrub(environment)?;
        let Some(process) = &mut self.process else { return Ok(()) };
        match process.run_maintenance_step() {
            Ok((events, delay)) => {
                self.schedule_event(environment, delay, HostEvent::Maintain);
                events.into_iter().try_for_each(|event| self.deliver_event(environment, event))
            }
            Err(error) => self.handle_disk_error(environment, &error),
        }
    }

    fn route_action(&mut self, environment: &mut Environment, action: Action) -> Checked {
        match action {
            Action::Job(job) => {
                self.schedule_event(environment, self.job_delay, HostEvent::RunJob(job))
            }
            Action::Reply(mut reply) => {
                self.observe_damage(environment, &reply.response.body);
                if environment.scenario.is_honest(self.index) {
                    self.observe_reply(environment, &reply)?;
                } else {
                    tamper_with_response(environment, self.index, &mut reply);
                }
                environment.links.send_response(
                    &mut environment.scheduler,
                    reply.connection,
                    &reply.response,
                );
            }
        }
        Ok(())
    }
}

impl Process {
    /// Does one iteration of the maintenance thread. Returns its events, and the pause.
    fn run_maintenance_step(&mut self) -> Result<(Vec<validator::Event>, Duration), StorageError> {
        let ValidatorComponents { validator, maintenance, .. } = &mut self.parts;
        let mut events = maintenance.check_free_space()?;
        let has_segment_work = maintenance.prepare_files()?;
        if maintenance.is_snapshot_paused() {
            return Ok((events, MAINTENANCE_INTERVAL));
        }
        if self.is_snapshot_running {
            let chunk = validator.continue_snapshot(maintenance.get_base_row_count());
            events.extend(maintenance.write_snapshot(chunk.as_deref())?);
            self.is_snapshot_running = chunk.is_some();
        } else if let Some(request) = self.snapshot_request.take() {
            self.is_snapshot_running = true;
            maintenance.start_snapshot(request)?;
        }
        let is_busy = has_segment_work || self.is_snapshot_running;
        Ok((events, if is_busy { MAINTENANCE_PAUSE } else { MAINTENANCE_INTERVAL }))
    }
}
