//! An explicit-state model of the markers that keep one copy of a store from making a payment that the other has ended.
//!
//! A store has one unsigned payment, and is copied at any time. The two are then opened in turn, and an opening loses
//! whatever is not stored. Slots close atomically, as [`crate::ownership`] justifies, except that the decision to cancel one
//! precedes its certificate. [`crate::unpaid_reports`] covers the requests that a lost store has left in transit.

use std::num::NonZeroUsize;

use stateright::{Model, Property};

use crate::invariant;
use crate::search::{Outcome, Search, search_model};

/// How many slots a store can be behind. The model forgets those that both have followed.
const MAX_SLOT_COUNT: usize = 2;

/// A rule without which a payment is both reported as never made, and made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A closed slot is a marker only if the store's ballot has found it undecided after the cancellation.
    RequireUndecidedSlot,
    /// The store records whether its decision is its own, or one that it has only completed.
    StoreForeignDecision,
    /// After a change of the device number, a transfer is no marker until the store has closed a slot.
    CloseSlotAfterRenumbering,
    /// It also blocks its payments if it finds a transfer with its former number.
    BlockAfterFormerNumber,
    /// The store records that a repeat has added an expiry time, whose report needs a marker.
    StoreShortenedExpiry,
    /// A store with another identity blocks a payment that its stored balance does not cover.
    BlockUncoveredPayment,
    /// A payment that the application has taken from the store's list is no new request.
    IgnoreListedRepeat,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct BackupModel {
    pub removed_rule: Option<Rule>,
}

/// The open store takes each step that names no other actor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    CopyStore,
    OpenStore {
        index: usize,
    },
    Credit,
    PassExpiryTime,
    PayOnOtherDevice,
    /// Any store or relay completes the decision.
    CertifyCancellation,
    ProveBalance,
    ChangeNumber,
    AddExpiryTime,
    RequestCancellation,
    DecideCancellation,
    FollowSlot,
    MakeOtherPayment,
    MakePayment,
    EnqueueListedPayment,
    ReportRefusal,
    ReportUnpaid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Slot {
    Cancelled,
    OtherDevice,
    Transfer { number: usize },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Payment {
    #[default]
    Queued,
    Cancelling,
    Blocked,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    payment: Payment,
    sequence: usize,
    has_proven_balance: bool,
    has_expiry_time: bool,
    is_shortened: bool,
    /// The device number, which is 0 until it changes.
    number: usize,
    has_unmarked_number: bool,
    has_decision: bool,
    is_decision_foreign: bool,
    /// Whether its ballot has found the next slot undecided since the opening, and whether after the cancellation.
    undecided_ballot: Option<bool>,
    has_marker: bool,
}

/// The global state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    slots: Vec<Slot>,
    /// Whether the stores have chosen to cancel the slot after `slots`.
    is_decided: bool,
    is_funded: bool,
    is_expiry_time_past: bool,
    /// The original, and then its copy.
    stores: Vec<Store>,
    open_index: usize,
    is_paid: bool,
    is_reported_unpaid: bool,
}

/// Visits every reachable state of `model`, or stops at a counterexample.
pub fn check_backups(model: BackupModel) -> Outcome<Action> {
    search_model(model, Search::BreadthFirst, NonZeroUsize::MIN)
}

impl BackupModel {
    fn lacks_rule(&self, rule: Rule) -> bool {
        self.removed_rule == Some(rule)
    }

    fn is_enabled(&self, state: &State, action: Action) -> bool {
        let store = &state.stores[state.open_index];
        let (is_queued, is_cancelling) =
            (store.payment == Payment::Queued, store.payment == Payment::Cancelling);
        let is_current = store.sequence == state.slots.len();
        let is_slot_open = state.is_funded && state.slots.len() < MAX_SLOT_COUNT;
        let can_sign = is_current && !state.is_decided && store.has_proven_balance;
        let is_expired = store.has_expiry_time && state.is_expiry_time_past;
        // A copy that refuses a payment cannot tell its original, which keeps its identity.
        let is_original = state.open_index == 0;
        match action {
            Action::CopyStore => state.stores.len() == 1,
            Action::OpenStore { index } => index < state.stores.len(),
            Action::Credit | Action::PassExpiryTime => true,
            Action::PayOnOtherDevice => is_slot_open && !state.is_decided,
            Action::CertifyCancellation => state.is_decided,
            Action::ProveBalance => is_current && state.is_funded,
            Action::ChangeNumber => is_current && !state.is_decided && store.number == 0,
            Action::AddExpiryTime => is_queued && !store.has_expiry_time,
            Action::RequestCancellation => is_queued,
            Action::DecideCancellation => is_current && is_slot_open && !store.has_decision,
            Action::FollowSlot => !is_current,
            // A transfer has the first payments of the queue.
            Action::MakeOtherPayment => can_sign && is_slot_open && is_cancelling,
            Action::MakePayment => can_sign && is_queued && !is_expired,
            Action::EnqueueListedPayment => {
                store.payment == Payment::Blocked && self.lacks_rule(Rule::IgnoreListedRepeat)
            }
            Action::ReportRefusal => is_original && is_queued && !state.is_funded,
            Action::ReportUnpaid => {
                let needs_marker = (!is_expired || store.is_shortened) && state.is_funded;
                // The store can have the certificate of its decision before the validators do.
                let has_marker = store.has_marker || store.undecided_ballot == Some(true);
                is_cancelling && is_current && (has_marker || (is_original && !needs_marker))
            }
        }
    }

    fn follow_slot(&self, store: &mut Store, slot: Slot) {
        match slot {
            Slot::Cancelled => {
                if store.payment == Payment::Queued
                    && (!store.has_decision || store.is_decision_foreign)
                {
                    store.payment = Payment::Blocked;
                }
                store.has_marker |= store.undecided_ballot == Some(true)
                    || (store.payment == Payment::Cancelling
                        && self.lacks_rule(Rule::RequireUndecidedSlot));
                store.has_unmarked_number &= store.undecided_ballot.is_none();
            }
            // The store is outdated.
            Slot::Transfer { number } if number == store.number => store.payment = Payment::Ended,
            Slot::Transfer { number: 0 }
                if store.payment == Payment::Queued
                    && !self.lacks_rule(Rule::BlockAfterFormerNumber) =>
            {
                store.payment = Payment::Blocked;
            }
            Slot::Transfer { .. } | Slot::OtherDevice => {}
        }
        (store.has_decision, store.is_decision_foreign, store.undecided_ballot) =
            (false, false, None);
        store.sequence += 1;
    }
}

impl Model for BackupModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { stores: vec![Store::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        // The tag of its key then ends the payment in the other store.
        if state.is_paid {
            return;
        }
        actions.extend([CopyStore, OpenStore { index: 0 }, OpenStore { index: 1 }, Credit]);
        actions.extend([PassExpiryTime, PayOnOtherDevice, CertifyCancellation, ProveBalance]);
        actions.extend([ChangeNumber, AddExpiryTime, RequestCancellation, DecideCancellation]);
        actions.extend([FollowSlot, MakeOtherPayment, MakePayment, EnqueueListedPayment]);
        actions.extend([ReportRefusal, ReportUnpaid]);
        actions.retain(|action| self.is_enabled(state, *action));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, mut store) = (state.clone(), state.stores[state.open_index]);
        match action {
            Action::CopyStore | Action::OpenStore { .. } => {
                let mut closed = Store { undecided_ballot: None, has_marker: false, ..store };
                closed.is_shortened &= !self.lacks_rule(Rule::StoreShortenedExpiry);
                closed.is_decision_foreign &= !self.lacks_rule(Rule::StoreForeignDecision);
                match action {
                    Action::OpenStore { index } => (store, next.open_index) = (closed, index),
                    _ => next.stores.push(closed),
                }
            }
            Action::Credit => next.is_funded = true,
            Action::PassExpiryTime => next.is_expiry_time_past = true,
            Action::PayOnOtherDevice => next.slots.push(Slot::OtherDevice),
            Action::CertifyCancellation => {
                next.slots.push(Slot::Cancelled);
                next.is_decided = false;
            }
            Action::ProveBalance => {
                let is_uncovered = state.open_index > 0 && !store.has_proven_balance;
                if is_uncovered
                    && store.payment == Payment::Queued
                    && !self.lacks_rule(Rule::BlockUncoveredPayment)
                {
                    store.payment = Payment::Blocked;
                }
                store.has_proven_balance = true;
            }
            Action::ChangeNumber => {
                store.number = state.open_index + 1;
                store.has_unmarked_number = !self.lacks_rule(Rule::CloseSlotAfterRenumbering);
            }
            Action::AddExpiryTime => (store.has_expiry_time, store.is_shortened) = (true, true),
            Action::RequestCancellation => store.payment = Payment::Cancelling,
            Action::DecideCancellation => {
                (store.has_decision, store.is_decision_foreign) = (true, state.is_decided);
                store.undecided_ballot =
                    (!state.is_decided).then_some(store.payment == Payment::Cancelling);
                next.is_decided = true;
            }
            Action::FollowSlot => {
                let slot = state.slots[store.sequence];
                self.follow_slot(&mut store, slot);
            }
            Action::MakeOtherPayment => {
                next.slots.push(Slot::Transfer { number: store.number });
                store.sequence += 1;
                store.has_marker |=
                    store.payment == Payment::Cancelling && !store.has_unmarked_number;
            }
            Action::MakePayment => next.is_paid = true,
            Action::EnqueueListedPayment => store.payment = Payment::Queued,
            Action::ReportRefusal | Action::ReportUnpaid => {
                (store.payment, next.is_reported_unpaid) = (Payment::Ended, true);
            }
        }
        // Only its number still matters.
        if store.payment == Payment::Ended {
            let Store { payment, sequence, number, .. } = store;
            store =
                Store { payment, sequence, number, has_proven_balance: true, ..Store::default() };
        }
        next.stores[state.open_index] = store;
        let followed_count = next.stores.iter().map(|each| each.sequence).min()?;
        next.slots.drain(..followed_count);
        next.stores.iter_mut().for_each(|each| each.sequence -= followed_count);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(invariant::NEVER_PAID, |_, state: &State| {
                !(state.is_reported_unpaid && state.is_paid)
            }),
            Property::sometimes("a copy makes the payment", |_, state: &State| {
                state.is_paid && state.open_index > 0
            }),
            Property::sometimes("a copy reports the payment as unpaid", |_, state: &State| {
                state.is_reported_unpaid && state.stores[0].payment == Payment::Queued
            }),
        ]
    }
}
