//! One turn's work on the state thread: it takes the base and the cut, copies the accounts, and then
//! lends the [`Builder`] to one job at a time.

use std::{mem, time::Duration};

use anyhow::{Result, ensure};
use quorumpay_ledger::{CutState, Ledger};
use quorumpay_protocol::{
    ValidatorIndex,
    checkpoint::{Cut, CutAnswer, CutQuery},
};

use super::turn::Turn;
use crate::machine::work::{
    archives::Archives,
    checkpoint_builder::{BuildProgress, Builder, ComputedRows},
};

/// Copying a page takes the state thread about 50 µs, so this leaves it nine tenths of its time.
const COPY_INTERVAL: Duration = Duration::from_micros(500);
/// The time between two comparisons of the own transfer count with the cut's.
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long the computation pauses each time that it finds the listed gateways' votes queued. Steps are 8 ms apart, so
/// it mostly rests on a validator that has such a backlog for a tenth of the time.
const BACKLOG_PAUSE: Duration = Duration::from_millis(100);
/// All pauses together take at most this fraction of the turn, in which a slow validator needs up to two thirds. A
/// quorum may need its signature, and a failed turn makes every validator repeat the computation.
const PAUSE_DIVISOR: u32 = 4;

enum Stage {
    AwaitingCut(Box<CutState>),
    Copying(Box<CutState>, Cut),
    Ready(Box<Builder>),
    /// A job has the builder.
    Running,
    AwaitingAnswer(Box<Builder>, CutQuery),
}

pub(super) struct Attempt {
    turn: Turn,
    /// The publishers that had no cut.
    skipped_count: usize,
    stage: Stage,
    /// The transfer count of the cut, once that is known.
    transfer_count: Option<u64>,
    /// When the next step is due, or when the running one started.
    step_time: Duration,
    remaining_pause: Duration,
}

impl Attempt {
    /// Takes the present state of `ledger` as the base.
    pub fn new(turn: Turn, ledger: &Ledger) -> Self {
        let stage = Stage::AwaitingCut(CutState::new(ledger).into());
        Self {
            turn,
            skipped_count: 0,
            stage,
            transfer_count: None,
            step_time: Duration::ZERO,
            remaining_pause: (turn.end - turn.start) / PAUSE_DIVISOR,
        }
    }

    pub fn get_transfer_count(&self) -> Option<u64> {
        self.transfer_count
    }

    pub fn get_turn(&self) -> Turn {
        self.turn
    }

    pub fn get_publisher(&self) -> ValidatorIndex {
        self.turn.get_publisher(self.skipped_count)
    }

    pub fn get_query(&self, unix_time: Duration) -> Option<CutQuery> {
        match &self.stage {
            Stage::AwaitingCut(_) => {
                (unix_time >= self.turn.publishing_time).then_some(CutQuery::Cut)
            }
            Stage::AwaitingAnswer(_, query) => Some(query.clone()),
            Stage::Copying(..) | Stage::Ready(_) | Stage::Running => None,
        }
    }

    /// Returns when [`Self::run_step`] has work without a further input.
    pub fn get_step_time(&self) -> Option<Duration> {
        matches!(self.stage, Stage::Copying(..) | Stage::Ready(_)).then_some(self.step_time)
    }

    pub fn handle_answer(&mut self, unix_time: Duration, answer: CutAnswer) -> Result<()> {
        self.stage = match (mem::replace(&mut self.stage, Stage::Running), answer) {
            (Stage::AwaitingCut(state), CutAnswer::Cut(Some(cut)))
                if cut.turn_start_ms == self.turn.get_start_ms() =>
            {
                let (count, base_count) = (cut.transfer_count, state.get_base_transfer_count());
                ensure!(
                    count >= base_count,
                    "the cut has {count} transfers, expected at least {base_count}"
                );
                self.transfer_count = Some(count);
                Stage::Copying(state, cut)
            }
            (stage @ Stage::AwaitingCut(_), answer) => {
                let is_absent = answer == CutAnswer::Unavailable
                    || unix_time >= self.turn.get_publishing_deadline();
                self.skipped_count += usize::from(is_absent);
                stage
            }
            (Stage::AwaitingAnswer(mut builder, _), answer) => {
                builder.set_answer(answer);
                Stage::Ready(builder)
            }
            (stage, _) => stage,
        };
        Ok(())
    }

    /// Postpones the step that is due, and returns false if the turn has no time left for that.
    pub fn try_pause(&mut self, now: Duration) -> bool {
        let Some(remaining) = self.remaining_pause.checked_sub(BACKLOG_PAUSE) else { return false };
        (self.remaining_pause, self.step_time) = (remaining, now + BACKLOG_PAUSE);
        true
    }

    /// Copies a page, or returns the builder for a job that ends in [`Self::handle_progress`].
    pub fn run_step(
        &mut self,
        now: Duration,
        ledger: &Ledger,
        archives: &Archives,
        min_free_bytes: u64,
    ) -> Option<Box<Builder>> {
        self.step_time = now;
        self.stage = match mem::replace(&mut self.stage, Stage::Running) {
            // So the memory and the time of a computation follow real transfers, whatever the cut claims.
            Stage::Copying(state, cut)
                if ledger.get_counts().applied_transfers < cut.transfer_count =>
            {
                self.step_time += CATCH_UP_POLL_INTERVAL;
                Stage::Copying(state, cut)
            }
            Stage::Copying(mut state, cut) => {
                self.step_time += COPY_INTERVAL;
                match state.copy_page(ledger) {
                    true => Stage::Copying(state, cut),
                    false => Stage::Ready(
                        Builder::new(cut, *state, ledger, archives.clone(), min_free_bytes).into(),
                    ),
                }
            }
            Stage::Ready(mut builder) => {
                builder.observe_ledger(ledger);
                return Some(builder);
            }
            stage => stage,
        };
        None
    }

    /// Takes the result of a job, and returns the rows after the last.
    pub fn handle_progress(&mut self, progress: BuildProgress) -> Option<Box<ComputedRows>> {
        match progress {
            BuildProgress::Continuing(builder, interval) => {
                self.step_time += interval;
                self.stage = Stage::Ready(builder);
            }
            BuildProgress::Needs(builder, query) => {
                self.stage = Stage::AwaitingAnswer(builder, query)
            }
            BuildProgress::Complete(rows) => return Some(rows),
        }
        None
    }
}
