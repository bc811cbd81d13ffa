//! Publishes cuts, signs checkpoints, and stores their certificates (docs/reference/checkpoints.md).
//!
//! A validator signs a cut that it has applied, and that includes its **base**: its own state at the
//! start of the turn. It takes a base only while active, and signs once with it, in the same
//! incarnation. Its state is durable before a signature leaves, so each cut includes all that it has
//! signed before and all that a recovery gave it, without a stored record of its signatures.
//! `quorumpay_model::checkpoint` shows that these rules order all certified checkpoints.

mod attempt;
mod turn;

use std::{mem, time::Duration};

use anyhow::anyhow;
use metrics::{counter, gauge};
use quorumpay_protocol::{
    Incarnation,
    checkpoint::{
        Checkpoint, CheckpointCertificate, CheckpointInput, CheckpointProgress, CheckpointTask,
        CheckpointVote, Cut, SignerView,
    },
};

use self::{attempt::Attempt, turn::Turn};
use crate::machine::{
    client::TrafficClass,
    context::Context,
    job::{Job, JobResult},
    policy::Availability,
    settings::Settings,
    work::{
        archives::Archives,
        checkpoint_builder::{CheckpointResult, ComputedRows, InsufficientSpace},
    },
};
use crate::retention::{PruningWait, RESERVE_DIVISOR};

/// The longest time between two looks at the clock, the phase and the transfer count.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(250);
/// How often the relay polls during a turn. A checkpoint waits for about ten of those polls.
const POLLS_PER_TURN: u32 = 32;
const MAX_POLL_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct CheckpointSigner {
    archives: Archives,
    interval: Duration,
    min_free_bytes: u64,
    step_time: Duration,
    /// The earliest Unix time of a step. A network without a checkpoint counts intervals from it.
    start_time: Option<Duration>,
    /// Since when the newest stored checkpoint has needed a successor.
    outdated_since: Option<Duration>,
    /// The last turn in which the validator took or kept a base, and its incarnation then.
    joined: Option<(Turn, Incarnation)>,
    /// The last turn that it joined before the publishing time. New accounts do not change its length.
    fixed_turn: Option<Turn>,
    attempt: Option<Attempt>,
    attempt_serial: u64,
    /// The computations that the end of a turn has stopped, less f + 1 for each certificate. At each
    /// f + 1, which f lying publishers do not reach, an attempt may last twice as many turns.
    timeout_count: u32,
    /// The rows of `progress.vote`.
    signed_rows: Option<Box<ComputedRows>>,
    progress: CheckpointProgress,
    /// Whether the store may have the download that the last restart has interrupted.
    may_have_download: bool,
}

impl CheckpointSigner {
    pub fn new(archives: Archives, settings: &Settings) -> Self {
        Self {
            archives,
            interval: settings.checkpoint_interval,
            min_free_bytes: settings.min_free_bytes,
            step_time: Duration::ZERO,
            start_time: None,
            outdated_since: None,
            joined: None,
            fixed_turn: None,
            attempt: None,
            attempt_serial: 0,
            timeout_count: 0,
            signed_rows: None,
            progress: CheckpointProgress::default(),
            may_have_download: true,
        }
    }

    /// Returns when [`Self::run_step`] is due.
    pub fn get_step_time(&self) -> Duration {
        self.attempt
            .as_ref()
            .and_then(Attempt::get_step_time)
            .map_or(self.step_time, |time| time.min(self.step_time))
    }

    pub fn run_step(&mut self, context: &mut Context, availability: Availability) {
        let min_free_bytes = match availability.pruning_wait {
            PruningWait::None => self.min_free_bytes,
            _ => self.min_free_bytes / RESERVE_DIVISOR,
        };
        // Payments come first, unless they need the space that the checkpoint frees.
        let should_pause = context.outbox.admission.has_vote_backlog(context.now)
            && availability.pruning_wait == PruningWait::None;
        if context.now >= self.step_time {
            self.follow_schedule(context, availability);
            self.support_slow_downloads(context, availability);
        } else if let Some(attempt) = &mut self.attempt
            && !(should_pause && attempt.try_pause(context.now))
            && let Some(builder) =
                attempt.run_step(context.now, &context.ledger, &self.archives, min_free_bytes)
        {
            let serial = self.attempt_serial;
            start_job(context, move || CheckpointResult::Step(serial, builder.run_step()));
        }
    }

    /// The caller reveals it only after a commit.
    pub fn get_progress(&self) -> &CheckpointProgress {
        &self.progress
    }

    pub fn handle_input(
        &mut self,
        context: &mut Context,
        input: CheckpointInput,
    ) -> CheckpointTask {
        match input {
            CheckpointInput::Poll => {}
            CheckpointInput::Answer(publisher, answer) => {
                let attempt =
                    self.attempt.as_mut().filter(|attempt| attempt.get_publisher() == publisher);
                if let Some(Err(error)) =
                    attempt.map(|attempt| attempt.handle_answer(context.get_unix_time(), answer))
                {
                    self.abandon_attempt(context, error);
                }
            }
            CheckpointInput::Certificate(certificate) => {
                let network = context.signer.network.clone();
                start_job(context, move || match certificate.verify(network.get_committee()) {
                    Ok(()) => CheckpointResult::Verified(certificate.into()),
                    Err(_) => CheckpointResult::None,
                });
            }
        }
        self.build_task(context)
    }

    pub fn handle_result(
        &mut self,
        context: &mut Context,
        availability: Availability,
        result: CheckpointResult,
    ) {
        match result {
            CheckpointResult::Step(serial, progress) => {
                self.check_availability(context, availability);
                match (self.attempt.as_mut().filter(|_| serial == self.attempt_serial), progress) {
                    (Some(attempt), Ok(progress)) => {
                        if let Some(rows) = attempt.handle_progress(progress) {
                            self.sign_rows(context, rows);
                        }
                    }
                    (Some(_), Err(error)) => {
                        if error.is::<InsufficientSpace>() {
                            self.discard_signed_rows(context);
                        }
                        self.abandon_attempt(context, error)
                    }
                    (None, progress) => drop_on_worker(context, progress.ok()),
                }
            }
            CheckpointResult::Verified(certificate) => {
                self.record_certificate(context, &certificate)
            }
            CheckpointResult::Stored(
                checkpoint @ Checkpoint { transfer_count, row_count, root, .. },
                covered_end,
            ) => {
                tracing::info!(transfer_count, row_count, %root, %covered_end, "stored a certified checkpoint");
                context.ledger.record_checkpoint(checkpoint.get_rank(), covered_end);
                counter!("quorumpay_validator_certified_checkpoints_total").increment(1);
            }
            CheckpointResult::None => {}
        }
    }

    /// Ends the attempt of a past turn, joins the current one, and publishes a cut.
    fn follow_schedule(&mut self, context: &mut Context, availability: Availability) {
        let (unix_time, turn) = (context.get_unix_time(), self.find_turn(context));
        self.start_time = Some(self.start_time.map_or(unix_time, |time| time.min(unix_time)));
        let newest_file = self.archives.checkpoints.list_files().into_iter().next();
        if let Some(file) = &newest_file {
            self.record_certificate(context, file.get_certificate());
        }
        self.record_metrics(context, turn, newest_file.map(|file| *file.get_checkpoint()));

        let is_due = self.is_outdated(self.get_certified(), context, turn);
        self.check_availability(context, availability);
        let has_joined = self.joined.is_some_and(|(joined, _)| joined == turn);
        // A validator that is slower than the quorum finishes, so that it holds the checkpoint too.
        let is_certified = self.attempt.as_ref().and_then(Attempt::get_transfer_count)
            == Some(self.get_certified_count());
        let keeps_attempt =
            if is_due { self.can_extend_attempt(context, turn) } else { is_certified };
        if !has_joined
            && !keeps_attempt
            && let Some(attempt) = &self.attempt
        {
            let is_timeout = is_due && attempt.get_transfer_count().is_some();
            let max_count = turn.get_max_extension_level() * get_timeouts_per_level(context);
            self.timeout_count = (self.timeout_count + u32::from(is_timeout)).min(max_count);
            self.abandon_attempt(context, anyhow!("the turn has ended"));
        }
        if !has_joined {
            self.progress.cut = None;
        }
        if !has_joined && availability.lacks_checkpoint_space() {
            self.discard_signed_rows(context);
        }
        if is_due && availability.can_sign_checkpoint() {
            if !has_joined {
                self.joined = Some((turn, get_own_incarnation(context)));
                self.fixed_turn = (unix_time < turn.publishing_time).then_some(turn);
                if self.attempt.is_none() {
                    self.attempt = Some(Attempt::new(turn, &context.ledger));
                    self.attempt_serial += 1;
                }
            }
            if unix_time >= turn.publishing_time && !availability.is_catching_up {
                self.progress.cut.get_or_insert(Cut {
                    turn_start_ms: turn.get_start_ms(),
                    archive_end: context.ledger.get_log().get_archive_cursor().position,
                    transfer_count: context.ledger.get_counts().applied_transfers,
                });
            }
        }
        self.step_time =
            context.now + turn.get_time_to_next_event(unix_time).min(MAX_STEP_INTERVAL);
    }

    /// Returns whether the computation of an earlier turn continues in `turn`. Groups of turns are
    /// aligned, so validators start together again even if their levels differ.
    fn can_extend_attempt(&self, context: &Context, turn: Turn) -> bool {
        let level = self.timeout_count / get_timeouts_per_level(context);
        self.attempt.as_ref().is_some_and(|attempt| {
            attempt.get_transfer_count() >= Some(self.get_certified_count())
                && attempt.get_turn().shares_group_with(turn, level)
        })
    }

    /// Keeps what a peer needs to finish a download that has outlasted two checkpoints, and the own interrupted
    /// download, unless the disk is full.
    fn support_slow_downloads(&mut self, context: &mut Context, availability: Availability) {
        self.archives.record_newest_prefix(context.ledger.get_checkpoints());
        let store = &self.archives.checkpoints;
        let mut files = store.take_unused_files(context.now);
        if !availability.can_write() {
            files.extend(store.take_removed_files());
        }
        drop_on_worker(context, (!files.is_empty()).then_some(files));
        if availability.lacks_checkpoint_space() && mem::take(&mut self.may_have_download) {
            let store = store.clone();
            start_job(context, move || {
                drop(store.remove_download());
                CheckpointResult::None
            });
        }
    }

    fn find_turn(&self, context: &Context) -> Turn {
        let validator_count = context.signer.network.get_committee().get_size();
        let (unix_time, account_count) =
            (context.get_unix_time(), context.ledger.get_counts().accounts);
        self.fixed_turn
            .filter(|turn| (turn.start..turn.end).contains(&unix_time))
            .unwrap_or_else(|| Turn::new(unix_time, self.interval, account_count, validator_count))
    }

    fn record_metrics(&mut self, context: &Context, turn: Turn, stored: Option<Checkpoint>) {
        let is_outdated = self.is_outdated(stored, context, turn);
        self.outdated_since = is_outdated.then(|| self.outdated_since.unwrap_or(context.now));
        let overdue = context.now.saturating_sub(self.outdated_since.unwrap_or(context.now));
        gauge!("quorumpay_validator_checkpoint_overdue_seconds").set(overdue);
        gauge!("quorumpay_validator_checkpoint_time_seconds")
            .set(stored.map_or(0, |stored| stored.time_s) as f64);
    }

    /// Returns whether the newest known checkpoint has as many transfers as the ledger.
    pub fn is_newest_current(&self, context: &Context) -> bool {
        let included_count = context.ledger.get_checkpoints().get_newest().0;
        self.get_certified_count().max(included_count)
            == context.ledger.get_counts().applied_transfers
    }

    fn get_certified(&self) -> Option<Checkpoint> {
        self.progress.certificate.as_ref().map(|newest| newest.checkpoint)
    }

    fn get_certified_count(&self) -> u64 {
        self.get_certified().map_or(0, |newest| newest.transfer_count)
    }

    /// Returns whether `newest` lacks a transfer, and is from an earlier interval than `turn`. A time
    /// after the end of `turn` counts as earlier, because it is from clocks that were ahead.
    fn is_outdated(&self, newest: Option<Checkpoint>, context: &Context, turn: Turn) -> bool {
        let last_time = newest.map(|newest| Duration::from_secs(newest.time_s)).or(self.start_time);
        let count_intervals = |time: Duration| time.as_nanos() / self.interval.as_nanos();
        context.ledger.get_counts().applied_transfers
            > newest.map_or(0, |newest| newest.transfer_count)
            && last_time.is_some_and(|time| {
                count_intervals(time) < count_intervals(turn.start) || time > turn.end
            })
    }

    /// Ends an attempt whose base a recovery has outdated, or that would write to a full disk.
    fn check_availability(&mut self, context: &mut Context, availability: Availability) {
        let has_recovered =
            self.joined.is_some_and(|(_, incarnation)| incarnation != get_own_incarnation(context));
        if self.attempt.is_some() && (has_recovered || !availability.can_sign_checkpoint()) {
            self.abandon_attempt(
                context,
                anyhow!("the validator is not active, or its disk is full"),
            );
        }
    }

    pub fn abandon_attempt(&mut self, context: &mut Context, reason: anyhow::Error) {
        let Some(attempt) = self.attempt.take() else { return };
        let (publisher, transfer_count) = (attempt.get_publisher(), attempt.get_transfer_count());
        tracing::info!(%publisher, transfer_count, "signed no checkpoint in this turn: {reason:#}");
        counter!("quorumpay_validator_abandoned_checkpoint_turns_total").increment(1);
        drop_on_worker(context, Some(attempt));
    }

    fn sign_rows(&mut self, context: &mut Context, rows: Box<ComputedRows>) {
        self.attempt = None;
        let (checkpoint, incarnations) = (rows.checkpoint, context.ledger.get_incarnations());
        let signature =
            context.signer.sign_statement(&checkpoint, SignerView(incarnations.get_view()));
        let announcements = incarnations.get_announcements();
        self.progress.vote = Some(CheckpointVote { checkpoint, signature, announcements });
        drop_on_worker(context, self.signed_rows.replace(rows));
        self.store_certified_rows(context);
    }

    /// Frees the disk space of an earlier turn's uncertified rows, as a restart does.
    fn discard_signed_rows(&mut self, context: &mut Context) {
        self.progress.vote = None;
        drop_on_worker(context, self.signed_rows.take());
    }

    fn record_certificate(&mut self, context: &mut Context, certificate: &CheckpointCertificate) {
        if self
            .progress
            .certificate
            .as_ref()
            .is_none_or(|newest| certificate.checkpoint.is_newer_than(&newest.checkpoint))
        {
            self.progress.certificate = Some(certificate.clone());
            self.timeout_count = self.timeout_count.saturating_sub(get_timeouts_per_level(context));
            self.store_certified_rows(context);
        }
    }

    /// Stores the signed rows if the newest certificate is theirs, and drops them if it has passed them.
    fn store_certified_rows(&mut self, context: &mut Context) {
        let certified_count = self.get_certified_count();
        let rows =
            self.signed_rows.take_if(|rows| rows.checkpoint.transfer_count <= certified_count);
        let Some((rows, certificate)) = rows.zip(self.progress.certificate.clone()) else { return };
        self.progress.vote = None;
        if rows.checkpoint.root != certificate.checkpoint.root {
            return drop_on_worker(context, Some(rows));
        }
        let store = self.archives.checkpoints.clone();
        start_job(context, move || match store.insert_file(rows.file, certificate) {
            Ok(_) => CheckpointResult::Stored(rows.checkpoint, rows.covered_end),
            Err(error) => {
                tracing::warn!(%error, "cannot store a certified checkpoint");
                CheckpointResult::None
            }
        });
    }

    fn build_task(&self, context: &Context) -> CheckpointTask {
        let (unix_time, turn) = (context.get_unix_time(), self.find_turn(context));
        let attempt = self.attempt.as_ref();
        let signed = self.progress.vote.as_ref().map(|vote| vote.checkpoint);
        let is_due = self.is_outdated(self.get_certified(), context, turn);
        let poll_delay = match is_due || attempt.is_some() {
            true => ((turn.end - turn.start) / POLLS_PER_TURN).min(MAX_POLL_DELAY),
            false => turn.end - unix_time,
        };
        CheckpointTask {
            poll_delay_ms: poll_delay.as_millis() as u32,
            is_due,
            signed,
            query: attempt
                .and_then(|attempt| Some((attempt.get_publisher(), attempt.get_query(unix_time)?))),
        }
    }
}

fn get_timeouts_per_level(context: &Context) -> u32 {
    context.signer.network.get_committee().get_max_faulty() as u32 + 1
}

fn get_own_incarnation(context: &Context) -> Incarnation {
    context.ledger.get_incarnations().get_incarnation(context.signer.index)
}

/// Runs `work` on the workers of the own relay, which have the lowest priority.
fn start_job(context: &mut Context, work: impl FnOnce() -> CheckpointResult + Send + 'static) {
    context.outbox.start_job(Job::new(TrafficClass::Relay, || JobResult::Checkpoint(work())));
}

/// Freeing a copy of the accounts or removing a file takes too long for the state thread.
pub(super) fn drop_on_worker(context: &mut Context, value: Option<impl Send + 'static>) {
    if value.is_some() {
        start_job(context, || {
            drop(value);
            CheckpointResult::None
        });
    }
}
