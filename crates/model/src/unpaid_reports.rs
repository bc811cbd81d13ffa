//! An explicit-state model of the report that a stored payment is never made.
//!
//! A store has one unsigned payment for a shared slot, and a backup. The original may propose or end the payment, and is
//! lost at any time. The backup is then opened, and makes or ends it. Requests arrive after any delay, and the gateway may
//! replay any earlier answer. Another device may have paid the payment's key before. One of four validators is Byzantine,
//! and completes every quorum without showing a ballot. [`crate::ownership`] covers an owned slot, and how a slot closes.

use std::num::NonZeroUsize;

use stateright::{Model, Property};

use crate::invariant;
use crate::search::{Outcome, Search, search_model};

const HONEST_COUNT: usize = 3;
const HONEST_QUORUM: usize = 2;

/// A rule without which a payment is both reported as never made, and made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An answer counts only if it grants the query's own ballot, which no replay does.
    RequireOwnBallot,
    /// A promise for a higher round makes the wallet close the slot, even if nothing is accepted.
    CloseSlotAfterPromise,
    /// A cancellation is reported only after a closed slot, or a later transfer of its store.
    MarkCancellation,
    /// A store that finds a closed slot from before its opening blocks its payments.
    BlockAfterClosedSlot,
    /// A wallet reads the account after the expiry, even if it knows that it has no newer copy.
    ReadAfterExpiry,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct UnpaidReportModel {
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Another device pays the key in an earlier slot, which the original has not read.
    PayOnOtherDevice,
    StartBallot,
    Promise {
        validator: usize,
    },
    Propose,
    Accept {
        validator: usize,
    },
    /// A later ballot of any store finds the accepted transfer, and gets its certificate.
    CompleteProposal,
    CloseSlot,
    ReportCancelled,
    ReportExpired,
    OpenBackup,
    /// The backup gets the present answer of `validator` to its query, or the first one that it has signed.
    AnswerQuery {
        validator: usize,
        is_replay: bool,
    },
    ReportUnpaidByBackup,
    PayByBackup,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Hash)]
enum Phase {
    #[default]
    None,
    Promise,
    Accept,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Slot {
    #[default]
    Open,
    Cancelled,
    Paid,
}

/// The global state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The last phase of the original's ballot that it has sent, and that each honest validator has granted.
    sent_phase: Phase,
    granted_phases: [Phase; HONEST_COUNT],
    /// The validators whose answers let the backup's check pass.
    has_passing_answer: [bool; HONEST_COUNT],
    slot: Slot,
    is_backup_open: bool,
    is_paid_by_other_device: bool,
    /// Whether the backup has ended the payment, or has the expiry time that has passed.
    is_ended_in_backup: bool,
    is_reported_unpaid: bool,
}

/// Visits every reachable state of `model`, or stops at a counterexample.
pub fn check_unpaid_reports(model: UnpaidReportModel) -> Outcome<Action> {
    search_model(model, Search::BreadthFirst, NonZeroUsize::MIN)
}

impl UnpaidReportModel {
    fn lacks_rule(&self, rule: Rule) -> bool {
        self.removed_rule == Some(rule)
    }

    fn is_enabled(&self, state: &State, action: Action) -> bool {
        let (is_open, is_closed) = (state.slot == Slot::Open, state.slot == Slot::Cancelled);
        let is_original_active = !state.is_backup_open && !state.is_reported_unpaid;
        let is_backup_active = state.is_backup_open && !state.is_reported_unpaid;
        let is_unproposed = is_original_active && state.sent_phase < Phase::Accept;
        let count_grants =
            |phase| state.granted_phases.iter().filter(|each| **each >= phase).count();
        // Each request for the slot shows the other device's earlier transfer.
        if state.is_paid_by_other_device {
            return action == Action::ReportExpired && self.lacks_rule(Rule::ReadAfterExpiry);
        }
        match action {
            Action::PayOnOtherDevice => *state == State::default(),
            Action::StartBallot => is_unproposed,
            Action::Propose => is_unproposed && count_grants(Phase::Promise) >= HONEST_QUORUM,
            Action::Promise { validator } => {
                state.sent_phase >= Phase::Promise && state.granted_phases[validator] == Phase::None
            }
            Action::Accept { .. } => state.sent_phase == Phase::Accept,
            // The Byzantine validator can show the transfer as soon as it is sent.
            Action::CompleteProposal => is_open && state.sent_phase == Phase::Accept,
            Action::CloseSlot => is_open,
            Action::ReportCancelled => {
                is_original_active
                    && (is_closed || (is_unproposed && self.lacks_rule(Rule::MarkCancellation)))
            }
            Action::ReportExpired => is_unproposed || (is_original_active && is_closed),
            Action::OpenBackup => true,
            Action::AnswerQuery { validator, is_replay } => {
                is_backup_active
                    && match state.granted_phases[validator] {
                        Phase::None => !is_replay,
                        _ if is_replay => self.lacks_rule(Rule::RequireOwnBallot),
                        Phase::Promise => self.lacks_rule(Rule::CloseSlotAfterPromise),
                        Phase::Accept => false,
                    }
            }
            Action::ReportUnpaidByBackup => {
                let answer_count = state.has_passing_answer.iter().filter(|each| **each).count();
                is_backup_active && (is_closed || (is_open && answer_count >= HONEST_QUORUM))
            }
            // The backup knows nothing of the original's report, but does not make a payment that it has ended itself.
            Action::PayByBackup => {
                state.is_backup_open
                    && !state.is_ended_in_backup
                    && (is_open || (is_closed && self.lacks_rule(Rule::BlockAfterClosedSlot)))
            }
        }
    }
}

impl Model for UnpaidReportModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([PayOnOtherDevice, StartBallot, Propose, CompleteProposal, CloseSlot]);
        actions.extend([
            ReportCancelled,
            ReportExpired,
            OpenBackup,
            ReportUnpaidByBackup,
            PayByBackup,
        ]);
        for validator in 0..HONEST_COUNT {
            actions.extend([Promise { validator }, Accept { validator }]);
            actions.extend([false, true].map(|is_replay| AnswerQuery { validator, is_replay }));
        }
        actions.retain(|action| self.is_enabled(state, *action));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::PayOnOtherDevice => next.is_paid_by_other_device = true,
            Action::StartBallot => next.sent_phase = Phase::Promise,
            Action::Propose => next.sent_phase = Phase::Accept,
            Action::Promise { validator } => next.granted_phases[validator] = Phase::Promise,
            Action::Accept { validator } => next.granted_phases[validator] = Phase::Accept,
            Action::CompleteProposal | Action::PayByBackup => next.slot = Slot::Paid,
            Action::CloseSlot => next.slot = Slot::Cancelled,
            Action::ReportCancelled => next.is_reported_unpaid = true,
            Action::ReportExpired | Action::ReportUnpaidByBackup => {
                (next.is_reported_unpaid, next.is_ended_in_backup) = (true, true);
            }
            Action::OpenBackup => next.is_backup_open = true,
            Action::AnswerQuery { validator, .. } => next.has_passing_answer[validator] = true,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(invariant::NEVER_PAID, |_, state: &State| {
                !state.is_reported_unpaid
                    || !(state.slot == Slot::Paid || state.is_paid_by_other_device)
            }),
            Property::sometimes("a backup reports without a closed slot", |_, state: &State| {
                state.is_reported_unpaid && state.slot == Slot::Open && state.has_passing_answer[0]
            }),
            Property::sometimes("a backup reports after a proposal", |_, state: &State| {
                state.is_reported_unpaid
                    && state.is_backup_open
                    && state.sent_phase == Phase::Accept
            }),
        ]
    }
}
