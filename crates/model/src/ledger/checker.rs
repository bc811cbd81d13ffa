//! The properties of the ledger model.

use std::num::NonZeroUsize;

use stateright::{Model, Property};

use super::accounts::{Accounts, Certificate};
use super::reference::compute_expected_accounts;
use super::rules::{Action, LedgerModel, State};
use crate::index_set::IndexSet;
use crate::invariant;
use crate::search::{Outcome, Search, search_model};

/// Visits every reachable state of `model`, or stops at a counterexample.
pub fn check_ledger(
    model: LedgerModel,
    search: Search,
    thread_count: NonZeroUsize,
) -> Outcome<Action> {
    search_model(model, search, thread_count)
}

type Condition = fn(&LedgerModel, &State) -> bool;

const INVARIANTS: [(&str, Condition); 5] = [
    (invariant::NON_NEGATIVE, has_no_overdraft),
    (invariant::SUPPLY, is_supply_constant),
    (invariant::ACKNOWLEDGMENT, keeps_acknowledged_certificates),
    (invariant::CONVERGENCE, matches_reference),
    (invariant::REPLAY, is_archive_complete),
];

impl Model for LedgerModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let genesis = Accounts::build_genesis(&self.config);
        vec![State { accounts: genesis, checkpoint: genesis, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if INVARIANTS.iter().all(|(_, condition)| condition(self, state)) {
            self.list_actions(state, actions);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties =
            Vec::from(INVARIANTS.map(|(name, condition)| Property::always(name, condition)));
        properties.push(Property::sometimes(
            "a deferred transfer is payable from a hold",
            has_deferred_late_transfer,
        ));
        if self.config.has_archive {
            properties.push(Property::sometimes(
                "the checkpoint holds the slot of an archived transfer",
                has_archived_late_transfer,
            ));
        }
        properties
    }
}

/// Holds are unsigned, so only a balance can be negative.
fn has_no_overdraft(_: &LedgerModel, state: &State) -> bool {
    state.accounts.0.iter().all(|account| account.balance >= 0)
}

fn is_supply_constant(model: &LedgerModel, state: &State) -> bool {
    state.accounts.compute_supply() == Accounts::build_genesis(&model.config).compute_supply()
}

fn keeps_acknowledged_certificates(_: &LedgerModel, state: &State) -> bool {
    (state.delivered.iter()).all(|certificate| {
        state.accounts.is_settled(*certificate) || state.deferred.contains(certificate)
    })
}

fn matches_reference(model: &LedgerModel, state: &State) -> bool {
    state.retry_accounts != IndexSet::default()
        || state.accounts == compute_expected_accounts(&model.config, &state.delivered)
}

/// Whether a peer that installs the checkpoint and follows the archive in order, without deferring
/// a record, reaches the validator's accounts.
fn is_archive_complete(model: &LedgerModel, state: &State) -> bool {
    let mut replayed = state.checkpoint;
    for &record in &state.archive {
        if replayed.is_applicable(record, &model.config) {
            replayed.apply_certificate(record, &model.config);
        } else if !replayed.is_settled(record) {
            return false;
        }
    }
    !model.config.has_archive || replayed == state.accounts
}

fn has_deferred_late_transfer(_: &LedgerModel, state: &State) -> bool {
    has_transfer_for_held_slot(&state.accounts, &state.deferred)
}

fn has_archived_late_transfer(_: &LedgerModel, state: &State) -> bool {
    has_transfer_for_held_slot(&state.checkpoint, &state.archive)
}

fn has_transfer_for_held_slot(accounts: &Accounts, certificates: &[Certificate]) -> bool {
    let mut transfers = certificates.iter().filter(|certificate| certificate.recipient.is_some());
    transfers.any(|&transfer| accounts.get_status(transfer).get_hold() > 0)
}
