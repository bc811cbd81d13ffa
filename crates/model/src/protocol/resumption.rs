//! The specification of a log that returns during a recovery, and of a replacement host.
//!
//! A log resumes in the highest incarnation that its watermark has recorded, which perhaps no honest
//! validator has seen. But a watermark records an incarnation only after a round of reports has confirmed
//! its predecessor. So a recovery confirms the highest known incarnation and then adds 1 twice, which
//! fences every resumed incarnation even if the watermark is an old copy.
//!
//! Incarnations form ranges. A recovery whose watermark lacks the confirmed incarnation instead completes
//! at the start of a new range, which no watermark records before that.

use std::mem;

use super::{Protocol, enter_phase};
use crate::action::Action;
use crate::config::Rule;
use crate::state::{Host, Log, Phase, State, StoppedHost, Validator};

impl Protocol {
    pub(crate) fn models_resumption(&self) -> bool {
        self.config.models_resumption()
    }

    /// The incarnation that an attempt announces first, if `highest` is the highest that it has seen.
    pub(super) fn choose_incarnation(&self, host: Host, highest: u8) -> u8 {
        let highest = highest.max(host.recorded_incarnation.unwrap_or(0));
        match self.choose_first_phase(host) {
            Phase::FirstRound => highest,
            _ if self.has_rule(Rule::ReportsBeforeRange) => highest + 1,
            _ => self.compute_next_range_start(highest),
        }
    }

    /// The phase that follows an attempt's first announcement.
    pub(super) fn choose_first_phase(&self, host: Host) -> Phase {
        match (self.config.removed_rule, host.recorded_incarnation) {
            _ if !self.models_resumption() => Phase::Announced,
            (Some(Rule::ExclusiveRanges | Rule::ReportsBeforeRange), None) => Phase::Announced,
            (Some(Rule::ConfirmBeforeIncrement), Some(_)) => Phase::SecondRound,
            _ => Phase::FirstRound,
        }
    }

    /// The incarnation and the phase of the round after that in which `recovering` has confirmed `confirmed`.
    pub(super) fn choose_next_round(&self, recovering: &Validator, confirmed: u8) -> (u8, Phase) {
        if !self.is_recordable(recovering.host, confirmed + 1) {
            (self.compute_next_range_start(confirmed), Phase::Announced)
        } else if recovering.phase == Phase::FirstRound && self.has_rule(Rule::IncrementTwice) {
            (confirmed + 1, Phase::SecondRound)
        } else {
            (confirmed + 1, Phase::Announced)
        }
    }

    fn is_recordable(&self, host: Host, incarnation: u8) -> bool {
        !incarnation.is_multiple_of(self.config.range_length)
            && host.recorded_incarnation == Some(incarnation - 1)
    }

    fn compute_next_range_start(&self, incarnation: u8) -> u8 {
        (incarnation + 1).next_multiple_of(self.config.range_length)
    }

    pub(super) fn record_announcement(&self, host: &mut Host, incarnation: u8) {
        if self.models_resumption()
            && self.has_rule(Rule::RecordAnnouncements)
            && (self.is_recordable(*host, incarnation) || !self.has_rule(Rule::RecordOnlyOwnRange))
            && let Some(recorded) = &mut host.recorded_incarnation
        {
            *recorded = incarnation;
        }
    }

    /// Ends a recovery or a resumption: the watermark now names the log in use.
    pub(super) fn replace_watermark(&self, validator: &mut Validator, index: usize) {
        if self.models_resumption() && self.has_rule(Rule::ReplaceWatermark) {
            validator.host.recorded_incarnation = Some(validator.view.0[index]);
            validator.host.names_old_log = false;
        }
    }

    pub(super) fn list_operator_steps(
        &self,
        state: &State,
        validator: usize,
        actions: &mut Vec<Action>,
    ) {
        let Validator { phase, view, host, stopped_host, .. } = state.validators[validator];
        if state.misplacement_count < self.config.max_misplacement_count && !phase.is_recovering() {
            actions.push(Action::MisplaceLog { validator });
        }
        if let Some(old_log) = host.old_log {
            if host.names_old_log || !self.has_rule(Rule::WatermarkNamesLog) {
                actions.push(Action::ReturnLog { validator });
            } else if phase == Phase::Active
                && !self.config.checks_progress
                && self.compute_next_range_start(old_log.view.0[validator])
                    == self.compute_next_range_start(view.0[validator])
            {
                actions.push(Action::RollBackHost { validator });
            }
        }
        let replacement_count =
            state.validators.iter().filter_map(|other| other.stopped_host).count();
        if state.switch_count < self.config.max_switch_count
            && (replacement_count < self.config.max_replacement_count || stopped_host.is_some())
        {
            actions.push(Action::SwitchHost { validator });
        }
    }

    /// The verdict of a start-up check that has its statuses.
    pub(crate) fn decide_start_up(&self, checking: &Validator, validator: usize) -> Action {
        let logged = checking.view.0[validator];
        let raised = logged.max(checking.host.recorded_incarnation.unwrap_or(0));
        let compared = if self.has_rule(Rule::EvidenceBeforeRaise) { logged } else { raised };
        let is_recorded = checking.replies.view.0[validator] <= raised;
        if checking.attested_vote <= compared
            && (is_recorded || !self.has_rule(Rule::OnlyRecordedAnnouncements))
        {
            Action::Resume { validator, incarnation: raised }
        } else {
            Action::FailCheck { validator }
        }
    }
}

pub(super) fn misplace_log(validator: &mut Validator) {
    validator.host.old_log = Some(replace_log(validator, Log::default(), Phase::Polling));
    validator.host.names_old_log = true;
}

pub(super) fn return_log(validator: &mut Validator) {
    let old_log = validator.host.old_log.take().expect("the action needs an old log");
    validator.host.names_old_log = false;
    replace_log(validator, old_log, Phase::Checking);
}

pub(super) fn switch_host(validator: &mut Validator) {
    let empty = StoppedHost { log: Log::default(), is_recovering: true, host: Host::EMPTY };
    let started = validator.stopped_host.unwrap_or(empty);
    let is_recovering = validator.phase.is_recovering();
    let phase = if started.is_recovering { Phase::Polling } else { Phase::Checking };
    let log = replace_log(validator, started.log, phase);
    let host = mem::replace(&mut validator.host, started.host);
    validator.stopped_host = Some(StoppedHost { log, is_recovering, host });
}

/// Restarts `validator` in `phase` on `log`, and returns the log that it had.
fn replace_log(validator: &mut Validator, log: Log, phase: Phase) -> Log {
    enter_phase(validator, phase);
    Log {
        slot: mem::replace(&mut validator.slot, log.slot),
        view: mem::replace(&mut validator.view, log.view),
    }
}
