//! The specification: when each action is enabled, and what it changes.

mod lock_votes;
mod owner;
mod progress;
mod resumption;
mod slot;

use crate::action::Action;
use crate::config::{Config, ConfigError, MAX_ATTEMPT_COUNT, Rule};
use crate::operation::{Operation, Request};
use crate::scenario::{MAX_REQUEST_COUNT, Scenario};
use crate::state::{Host, MessageSet, Phase, Slot, State, Validator, View};

/// The transition system of one [`Config`] and one [`Scenario`].
#[derive(Clone, Debug)]
pub struct Protocol {
    pub(crate) config: Config,
    pub(crate) scenario: Scenario,
    pub(crate) requests: Vec<Request>,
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
    /// Every step is allowed, and this many requests are certified at the end.
    Completed { certificate_count: usize },
}

impl Protocol {
    /// The protocol with the default [`Scenario`]: two transfers without expiry.
    pub fn new(config: Config) -> Result<Self, ConfigError> {
        Self::with_scenario(config, Scenario::default())
    }

    /// Validates `config` and `scenario`, and derives the quorum sizes.
    pub fn with_scenario(config: Config, scenario: Scenario) -> Result<Self, ConfigError> {
        let requests = scenario.list_requests();
        if requests.len() > MAX_REQUEST_COUNT {
            return Err(ConfigError::RequestCount(requests.len()));
        }
        let has_one_funded_transfer =
            matches!(scenario.amounts[..], [amount] if amount <= scenario.balance);
        if scenario.has_honest_owner && !(scenario.has_expiry && has_one_funded_transfer) {
            return Err(ConfigError::HonestOwner);
        }
        if !(4..=7).contains(&config.validator_count) {
            return Err(ConfigError::ValidatorCount(config.validator_count));
        }
        let attempt_count = config.get_max_attempt_count();
        if attempt_count > MAX_ATTEMPT_COUNT {
            return Err(ConfigError::AttemptCount(attempt_count));
        }
        let faulty_count = (config.validator_count - 1) / 3;
        let honest_count = config.validator_count - faulty_count;
        let honest_quorum = honest_count - faulty_count;
        Ok(Self { config, scenario, requests, honest_count, honest_quorum })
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

    /// The requests whose votes form a certificate together with the f Byzantine votes.
    pub(crate) fn list_certificates(&self, state: &State) -> impl Iterator<Item = Request> {
        let requests = self.requests.iter().copied();
        requests.filter(|request| state.votes[request.index].count_signers() == self.honest_quorum)
    }

    /// The transfers by ascending amount.
    pub(crate) fn get_transfers(&self) -> &[Request] {
        &self.requests[..self.scenario.amounts.len()]
    }

    pub(crate) fn is_revocation_certified(&self, state: &State) -> bool {
        self.is_certified(state, Operation::Revocation)
    }

    pub(crate) fn is_certified(&self, state: &State, operation: Operation) -> bool {
        self.list_certificates(state).any(|request| request.operation == operation)
    }

    /// Whether the certificate of `request` can be applied.
    pub(crate) fn closes_slot(&self, request: Request) -> bool {
        match request.operation {
            Operation::Revocation => !self.has_rule(Rule::RevocationIsNeverApplied),
            Operation::Suspension | Operation::Reinstatement(_) => false,
            _ => true,
        }
    }

    /// The index of the request whose certificate a vote for `request` can join.
    fn get_vote_index(&self, request: Request) -> usize {
        match request.operation {
            Operation::Confirmation(index)
                if !self.has_rule(Rule::ConfirmationVotesAreSeparate) =>
            {
                index
            }
            _ => request.index,
        }
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.config.removed_rule != Some(rule)
    }

    /// Appends the actions that are enabled in `state`.
    pub(crate) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for validator in 0..self.honest_count {
            match state.validators[validator].phase {
                Phase::Active => self.list_votes(state, validator, actions),
                Phase::Polling | Phase::Checking => {
                    self.list_polling_steps(state, validator, actions)
                }
                Phase::FirstRound | Phase::SecondRound | Phase::Announced => {
                    self.list_reporting_steps(state, validator, actions)
                }
            }
            self.list_faults(state, validator, actions);
            self.list_operator_steps(state, validator, actions);
            self.list_apply_steps(state, validator, actions);
            self.list_lock_steps(state, validator, actions);
            self.list_record_steps(state, validator, actions);
        }
        self.list_decisions(state, actions);
    }

    fn list_votes(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        let Validator { slot, view, .. } = state.validators[validator];
        for request in self.list_signed_requests(state) {
            let votes = &state.votes[self.get_vote_index(request)];
            let is_needed = !votes.signers[validator] && votes.count_signers() < self.honest_quorum;
            if is_needed
                && self.accepts_request(state, slot, request)
                && (votes.is_compatible(validator, view) || !self.has_rule(Rule::CompatibleVotes))
            {
                actions.push(Action::Vote { validator, request });
            }
        }
    }

    /// Statuses from q - 1 others, then the announcement or the verdict of the start-up check.
    fn list_polling_steps(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        let own @ Validator { phase, replies: statuses, host, .. } = &state.validators[validator];
        if statuses.count_signers() == self.honest_quorum - 1 {
            if *phase == Phase::Checking {
                return actions.push(self.decide_start_up(own, validator));
            }
            let candidates = statuses.view.0[validator]..=state.announced.0[validator];
            for highest in candidates.filter(|&highest| own.announcements.contains(highest)) {
                let incarnation = self.choose_incarnation(*host, highest);
                actions.push(Action::Announce { validator, incarnation });
            }
            return actions.dedup();
        }
        for source in self.list_others(validator).filter(|&source| !statuses.signers[source]) {
            let source_phase = state.validators[source].phase;
            if source_phase == Phase::Active
                || (source_phase, *phase) == (Phase::Checking, Phase::Checking)
                || !self.has_rule(Rule::ActiveStatusSources)
            {
                actions.push(Action::Status { validator, source });
            }
        }
    }

    /// Pairwise compatible reports from q others, then the end of recovery.
    fn list_reporting_steps(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        let Validator { phase, replies: reports, view: own_view, .. } =
            &state.validators[validator];
        let has_quorum = reports.count_signers() == self.honest_quorum;
        let is_superseded = reports.view.0[validator] > own_view.0[validator];
        if has_quorum && !(is_superseded && self.has_rule(Rule::RejectHigherOwnIncarnation)) {
            actions.push(match phase {
                Phase::Announced => Action::Finish { validator },
                _ => Action::StartNextRound { validator },
            });
        }
        for reporter in self.list_others(validator) {
            let Validator { phase: reporter_phase, view, .. } = state.validators[reporter];
            // Such a report changes nothing at its signer, and keeps the round from ending.
            let is_useless =
                *phase != Phase::Announced && view.0[validator] > own_view.0[validator];
            if is_useless
                || reporter_phase != Phase::Active && self.has_rule(Rule::ActiveReporters)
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
        let Validator { phase, view, announcements, .. } = state.validators[validator];
        if state.loss_count < self.config.max_loss_count {
            actions.push(Action::LoseDisk { validator });
            for incarnation in 0..=state.announced.0[validator] {
                if self.config.restores_watermarks && announcements.contains(incarnation) {
                    actions.push(Action::RestoreWatermark { validator, incarnation });
                }
            }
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

    /// Applying a certificate of the slot only makes `validator` refuse more, unless it hides a
    /// lock from a recovery that does not catch up, or from the availability invariant.
    fn list_apply_steps(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        let applies_certificates = self.config.all_actions
            || self.scenario.checks_availability
            || !self.has_rule(Rule::CatchUp);
        if applies_certificates && !state.validators[validator].slot.is_closed {
            let applicable =
                self.list_certificates(state).filter(|&request| self.closes_slot(request));
            actions.extend(applicable.map(|request| Action::Apply { validator, request }));
        }
    }

    /// A stored request only makes `validator` refuse more, unless it displaces a lock from the pair.
    /// That needs three requests, and happens at the end of a recovery. The lock of an active validator
    /// can also displace its earlier lock vote, and any refusal can keep an honest owner's slot open.
    fn list_lock_steps(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        let Validator { phase, slot, replies, .. } = state.validators[validator];
        let is_every_lock_relevant = self.models_lock_votes() || self.scenario.has_honest_owner;
        let is_relevant = self.config.all_actions
            || replies.count_signers() == self.honest_quorum
                && (self.requests.len() > 2 || is_every_lock_relevant)
            || phase == Phase::Active && is_every_lock_relevant;
        if !is_relevant || slot.is_closed {
            return;
        }
        for request in self.list_signed_requests(state) {
            if phase != Phase::Active || self.accepts_request(state, slot, request) {
                actions.push(Action::Lock { validator, request });
            }
        }
    }

    /// A higher view entry for another validator only makes the messages of `validator` less
    /// useful.
    fn list_record_steps(&self, state: &State, validator: usize, actions: &mut Vec<Action>) {
        if !self.config.all_actions {
            return;
        }
        let view = state.validators[validator].view;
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
            Action::Vote { validator, request } => {
                let voter = &mut validators[validator];
                self.store_request(&mut voter.slot, request);
                self.sync_watermark(voter);
                state.votes[self.get_vote_index(request)].add_message(validator, voter.view);
            }
            Action::LoseDisk { validator } => {
                state.loss_count += 1;
                let Validator {
                    stopped_host,
                    attested_vote,
                    announcements,
                    lock_vote_incarnations,
                    ..
                } = validators[validator];
                validators[validator] = Validator {
                    phase: Phase::Polling,
                    host: if self.models_resumption() { Host::EMPTY } else { Host::default() },
                    stopped_host,
                    attested_vote,
                    announcements,
                    lock_vote_incarnations,
                    ..Validator::default()
                };
            }
            Action::RestoreWatermark { validator, incarnation } => {
                self.apply_action(state, Action::LoseDisk { validator });
                state.validators[validator].host.recorded_incarnation = Some(incarnation);
            }
            Action::Restart { validator } => {
                state.restart_count += 1;
                self.start_attempt(&mut validators[validator], validator);
            }
            Action::Status { validator, source } => {
                // Only the entry of the recovering validator is read from a status.
                let mut view = View::default();
                view.record_incarnation(validator, validators[source].view.0[validator]);
                validators[validator].replies.add_message(source, view);
            }
            Action::Announce { validator, incarnation } => {
                let phase = self.choose_first_phase(validators[validator].host);
                enter_phase(&mut validators[validator], phase);
                self.announce_incarnation(state, validator, incarnation);
            }
            Action::StartNextRound { validator } => {
                let recovering = &mut validators[validator];
                let (incarnation, phase) =
                    self.choose_next_round(recovering, recovering.view.0[validator]);
                recovering.phase = phase;
                if self.has_rule(Rule::ReportsAfterRange) {
                    recovering.replies = MessageSet::default();
                }
                self.announce_incarnation(state, validator, incarnation);
            }
            Action::Report { validator, reporter } | Action::ReportPage { validator, reporter } => {
                let incarnation = validators[validator].view.0[validator];
                validators[reporter].view.record_incarnation(validator, incarnation);
                let Validator { mut slot, view, .. } = validators[reporter];
                slot.lock_votes = self.list_reported_lock_votes(&validators[reporter], reporter);
                let covers_slot = matches!(action, Action::Report { .. });
                let recovering = &mut validators[validator];
                recovering.replies.add_message(reporter, view);
                // Adopting an earlier round's locks is an `Action::Lock`.
                if recovering.phase == Phase::Announced || !self.has_rule(Rule::ReportsAfterRange) {
                    self.merge_report(
                        &mut recovering.reported_slot,
                        self.read_page(slot, covers_slot),
                    );
                }
            }
            Action::Finish { validator } => {
                let recovering = &mut validators[validator];
                self.adopt_reports(&mut recovering.slot, recovering.reported_slot);
                if self.has_rule(Rule::AdoptViews) {
                    recovering.view.merge_view(recovering.replies.view);
                }
                enter_phase(recovering, Phase::Active);
                self.sync_watermark(recovering);
                self.replace_watermark(recovering, validator);
            }
            Action::Lock { validator, request } => {
                self.store_request(&mut validators[validator].slot, request);
                self.sync_watermark(&mut validators[validator]);
            }
            Action::Record { validator, subject, incarnation } => {
                validators[validator].view.record_incarnation(subject, incarnation);
            }
            Action::Apply { validator, .. } => validators[validator].slot = Slot::CLOSED,
            Action::Decide { request } => state.decisions.insert(request.index),
            Action::RollBackToWatermark { validator } => {
                state.loss_count += 1;
                validators[validator].view = validators[validator].watermark_view;
            }
            Action::MisplaceLog { validator } => {
                state.misplacement_count += 1;
                resumption::misplace_log(&mut validators[validator]);
            }
            Action::ReturnLog { validator } => resumption::return_log(&mut validators[validator]),
            Action::RollBackHost { validator } => {
                validators[validator].attested_vote = validators[validator].view.0[validator];
                resumption::return_log(&mut validators[validator]);
            }
            Action::SwitchHost { validator } => {
                state.switch_count += 1;
                resumption::switch_host(&mut validators[validator]);
            }
            Action::Resume { validator, incarnation } => {
                validators[validator].view.0[validator] = incarnation;
                enter_phase(&mut validators[validator], Phase::Active);
                self.replace_watermark(&mut validators[validator], validator);
            }
            Action::FailCheck { validator } => {
                self.start_attempt(&mut validators[validator], validator);
            }
        }
        self.record_obtainable_lock_votes(state);
    }

    fn announce_incarnation(&self, state: &mut State, validator: usize, incarnation: u8) {
        state.validators[validator].view.record_incarnation(validator, incarnation);
        // The first round only repeats an incarnation, which may be that of a replacement host.
        if state.validators[validator].phase != Phase::FirstRound {
            self.record_announcement(&mut state.validators[validator].host, incarnation);
        }
        state.validators[validator].announcements.insert(incarnation);
        state.announced.record_incarnation(validator, incarnation);
    }

    /// A validator that was not recovering has seen proof that its watermark is outdated, so that
    /// loses its range.
    fn start_attempt(&self, validator: &mut Validator, index: usize) {
        if self.models_resumption() && !validator.phase.is_recovering() {
            validator.host.recorded_incarnation = None;
        }
        enter_phase(validator, Phase::Polling);
        validator.view.0[index] = 0;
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
    validator.reported_slot = Slot::default();
}
