//! The specification: when each action is enabled, and what it changes.

use crate::action::Action;
use crate::config::{Config, ConfigError, Rule};
use crate::state::{MessageSet, Phase, Slot, State, Transfer, Validator, View};

/// The transition system of one [`Config`].
#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    pub(crate) config: Config,
    /// n - f.
    pub(crate) honest_count: usize,
    /// q - f: the honest signers in a quorum of votes or reports. Statuses need one fewer.
    pub(crate) honest_quorum: usize,
}

/// The result of [`Protocol::replay_trace`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replay {
    /// The protocol does not allow this step of the trace.
    Refused(Action),
    /// Every step is allowed, and this many transfers are certified at the end.
    Completed { certificate_count: usize },
}

impl Protocol {
    /// Validates `config` and derives the quorum sizes.
    pub fn new(config: Config) -> Result<Self, ConfigError> {
        if !(4..=7).contains(&config.validator_count) {
            return Err(ConfigError::ValidatorCount(config.validator_count));
        }
        let attempt_count = u16::from(config.max_loss_count) + u16::from(config.max_restart_count);
        if attempt_count > u16::from(u8::MAX) {
            return Err(ConfigError::AttemptCount(attempt_count));
        }
        let faulty_count = (config.validator_count - 1) / 3;
        let honest_count = config.validator_count - faulty_count;
        Ok(Self { config, honest_count, honest_quorum: honest_count - faulty_count })
    }

    /// Executes `trace` from the initial state.
    pub fn replay_trace(&self, trace: &[Action]) -> Replay {
        let mut state = State::default();
        for &action in trace {
            let mut enabled_actions = Vec::new();
            self.list_actions(&state, &mut enabled_actions);
            if !enabled_actions.contains(&action) {
                return Replay::Refused(action);
            }
            self.apply_action(&mut state, action);
        }
        Replay::Completed { certificate_count: self.list_certificates(&state).count() }
    }

    /// The vote sets that form a certificate together with the f Byzantine votes.
    pub(crate) fn list_certificates<'a>(
        &'a self,
        state: &'a State,
    ) -> impl Iterator<Item = &'a MessageSet> {
        state.votes.iter().filter(|votes| votes.count_signers() == self.honest_quorum)
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.config.removed_rule != Some(rule)
    }

    /// Appends the actions that are enabled in `state`.
    pub(crate) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for validator in 0..self.honest_count {
            match state.validators[validator].phase {
                Phase::Active => self.list_votes(state, validator, actions),
                Phase::Polling => self.list_polling_steps(state, validator, actions),
                Phase::Announced => self.list_reporting_steps(state, validator, actions),
            }
            self.list_faults(state, validator, actions);
            self.list_monotonic_steps(state, validator, actions);
        }
    }

    fn list_votes(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        let Validator { slot, view, .. } = state.validators[validator];
        for transfer in [Transfer::A, Transfer::B] {
            let votes = &state.votes[transfer as usize];
            let is_needed = !votes.signers[validator] && votes.count_signers() < self.honest_quorum;
            if is_needed
                && slot.accepts_transfer(transfer)
                && (votes.is_compatible(validator, view) || !self.has_rule(Rule::CompatibleVotes))
            {
                actions.push(Action::Vote { validator, transfer });
            }
        }
    }

    /// Statuses from q - 1 others, then the announcement.
    fn list_polling_steps(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        let statuses = &state.validators[validator].replies;
        if statuses.count_signers() == self.honest_quorum - 1 {
            for highest in statuses.view.0[validator]..=state.announced.0[validator] {
                actions.push(Action::Announce { validator, incarnation: highest + 1 });
            }
            return;
        }
        for source in self.list_others(validator).filter(|&source| !statuses.signers[source]) {
            if state.validators[source].phase == Phase::Active
                || !self.has_rule(Rule::ActiveStatusSources)
            {
                actions.push(Action::Status { validator, source });
            }
        }
    }

    /// Pairwise compatible reports from q others, then the end of recovery.
    fn list_reporting_steps(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        let Validator { replies: reports, view: own_view, .. } = &state.validators[validator];
        let has_quorum = reports.count_signers() == self.honest_quorum;
        let is_superseded = reports.view.0[validator] > own_view.0[validator];
        if has_quorum && !(is_superseded && self.has_rule(Rule::RejectHigherOwnIncarnation)) {
            actions.push(Action::Finish { validator });
        }
        for reporter in self.list_others(validator) {
            let Validator { phase, view, .. } = state.validators[reporter];
            if phase != Phase::Active && self.has_rule(Rule::ActiveReporters)
                || !reports.is_compatible(reporter, view) && self.has_rule(Rule::CompatibleReports)
            {
                continue;
            }
            if reports.signers[reporter] {
                let is_same_incarnation = view.0[reporter] == reports.view.0[reporter];
                if is_same_incarnation && self.config.all_actions
                    || !is_same_incarnation && !self.has_rule(Rule::SingleIncarnationReports)
                {
                    actions.push(Action::ReportPage { validator, reporter });
                }
            } else if !has_quorum {
                actions.push(Action::Report { validator, reporter });
            }
        }
    }

    fn list_faults(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        let Validator { phase, view, .. } = state.validators[validator];
        if state.loss_count < self.config.max_loss_count {
            actions.push(Action::LoseDisk { validator });
            // If the watermark covers every signed message, such a rollback forgets only
            // announcements that influenced no message, which equals never recording them.
            if phase == Phase::Active && !self.has_rule(Rule::WatermarkCoversReports) {
                actions.push(Action::RollBackToWatermark { validator });
            }
        }
        let is_superseded = state.announced.0[validator] > view.0[validator];
        if state.restart_count < self.config.max_restart_count
            && (phase != Phase::Active || is_superseded)
        {
            actions.push(Action::Restart { validator });
        }
    }

    /// The steps that only make `validator` refuse more. Without catch-up, applying is not one of
    /// them, because it hides the lock from reports.
    fn list_monotonic_steps(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        let Validator { phase, slot, view, .. } = state.validators[validator];
        if (self.config.all_actions || !self.has_rule(Rule::CatchUp))
            && self.list_certificates(state).next().is_some()
        {
            actions.push(Action::Apply { validator });
        }
        if !self.config.all_actions {
            return;
        }
        if slot == Slot::Unlocked || phase != Phase::Active {
            actions.extend(
                [Transfer::A, Transfer::B].map(|transfer| Action::Lock { validator, transfer }),
            );
        }
        for subject in self.list_others(validator) {
            for lower in view.0[subject]..state.announced.0[subject] {
                actions.push(Action::Record { validator, subject, incarnation: lower + 1 });
            }
        }
    }

    fn list_others(&self, validator: usize) -> impl Iterator<Item = usize> {
        (0..self.honest_count).filter(move |&other| other != validator)
    }

    /// Executes `action`, which must be enabled in `state`.
    pub(crate) fn apply_action(&self, state: &mut State, action: Action) {
        let validators = &mut state.validators;
        match action {
            Action::Vote { validator, transfer } => {
                let voter = &mut validators[validator];
                voter.slot = Slot::Locked(transfer);
                self.sync_watermark(voter);
                state.votes[transfer as usize].add_message(validator, voter.view);
            }
            Action::LoseDisk { validator } => {
                state.loss_count += 1;
                validators[validator] = Validator { phase: Phase::Polling, ..Validator::default() };
            }
            Action::Restart { validator } => {
                state.restart_count += 1;
                enter_phase(&mut validators[validator], Phase::Polling);
                validators[validator].view.0[validator] = 0;
            }
            Action::Status { validator, source } => {
                // Only the entry of the recovering validator is read from a status.
                let mut view = View::default();
                view.record_incarnation(validator, validators[source].view.0[validator]);
                validators[validator].replies.add_message(source, view);
            }
            Action::Announce { validator, incarnation } => {
                enter_phase(&mut validators[validator], Phase::Announced);
                validators[validator].view.record_incarnation(validator, incarnation);
                state.announced.record_incarnation(validator, incarnation);
            }
            Action::Report { validator, reporter } | Action::ReportPage { validator, reporter } => {
                let incarnation = validators[validator].view.0[validator];
                validators[reporter].view.record_incarnation(validator, incarnation);
                let Validator { slot, view, .. } = validators[reporter];
                let covers_slot = matches!(action, Action::Report { .. });
                let recovering = &mut validators[validator];
                recovering.replies.add_message(reporter, view);
                recovering.reported_slot.merge_slot(self.read_page(slot, covers_slot));
            }
            Action::Finish { validator } => {
                let recovering = &mut validators[validator];
                recovering.slot.merge_slot(recovering.reported_slot);
                if self.has_rule(Rule::AdoptViews) {
                    recovering.view.merge_view(recovering.replies.view);
                }
                enter_phase(recovering, Phase::Active);
                self.sync_watermark(recovering);
            }
            Action::Lock { validator, transfer } => {
                validators[validator].slot.merge_slot(Slot::Locked(transfer));
                self.sync_watermark(&mut validators[validator]);
            }
            Action::Record { validator, subject, incarnation } => {
                validators[validator].view.record_incarnation(subject, incarnation);
            }
            Action::Apply { validator } => validators[validator].slot = Slot::Applied,
            Action::RollBackToWatermark { validator } => {
                state.loss_count += 1;
                validators[validator].view = validators[validator].watermark_view;
            }
        }
    }

    /// What a recovering validator learns about the reporter's `slot` from one page. Every page has
    /// the archive position, but only the page that covers the slot has its locks.
    fn read_page(&self, slot: Slot, covers_slot: bool) -> Slot {
        let is_learned = match slot {
            Slot::Unlocked | Slot::Locked(_) => covers_slot,
            Slot::Conflict => covers_slot && self.has_rule(Rule::ReportConflicts),
            Slot::Applied => self.has_rule(Rule::CatchUp),
        };
        if is_learned { slot } else { Slot::Unlocked }
    }

    fn sync_watermark(&self, validator: &mut Validator) {
        if !self.has_rule(Rule::WatermarkCoversReports) {
            validator.watermark_view = validator.view;
        }
    }
}

/// Moves `validator` to `phase` and discards the replies of its previous phase.
fn enter_phase(validator: &mut Validator, phase: Phase) {
    validator.phase = phase;
    validator.replies = MessageSet::default();
    validator.reported_slot = Slot::Unlocked;
}
