//! Symmetry reduction: states that differ only in the names of validators or of two equal
//! transfers are one.
//!
//! The reduction is sound because the representative is always a renaming of the state. Where the
//! sort key has ties, one class can have several representatives, which only costs time.

use std::array;
use std::hash::{Hash, Hasher};

use crate::state::{Log, MessageSet, PerValidator, Slot, State, Validator, View};

/// A state that hashes as its representative.
///
/// The checker identifies states by hash, so this gives its breadth-first search the reduction that
/// it otherwise offers only for depth-first search, and traces keep their original names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SymmetricState {
    pub state: State,
    pub honest_count: usize,
    /// Whether requests 0 and 1 are transfers of equal amounts, there is no other request, and
    /// the state has no lock votes.
    pub has_equal_transfers: bool,
}

impl Hash for SymmetricState {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut state = self.state;
        if self.has_equal_transfers
            && compute_transfer_key(&state, 0) < compute_transfer_key(&state, 1)
        {
            swap_transfers(&mut state);
        }
        // The sort key has entries that are indexed by validator. The first pass orders the
        // validators that have recovered, which fixes those entries for the second pass.
        for _ in 0..2 {
            let keys: PerValidator<_> = array::from_fn(|index| compute_sort_key(&state, index));
            let mut order: PerValidator<usize> = array::from_fn(|index| index);
            order[..self.honest_count].sort_by_key(|&index| &keys[index]);
            state = permute_validators(&state, &order);
        }
        state.hash(hasher);
    }
}

/// A summary of the votes and locks for one transfer that does not depend on validator indexes.
fn compute_transfer_key(state: &State, request_index: usize) -> impl Ord + use<> {
    let votes = &state.votes[request_index];
    let locks = state.validators.iter().filter(|holder| holder.slot.locks.contains(request_index));
    (votes.count_signers(), locks.count(), votes.view.0.iter().filter(|&&entry| entry > 0).count())
}

fn compute_sort_key(state: &State, index: usize) -> impl Ord + use<> {
    let validator = &state.validators[index];
    (
        (state.announced.0[index], validator.phase, validator.slot),
        state.votes.each_ref().map(|votes| (votes.signers[index], votes.view.0[index])),
        (validator.replies.count_signers(), validator.reported_slot),
        validator.view,
        state.validators.each_ref().map(|other| other.replies.signers[index]),
    )
}

fn swap_transfers(state: &mut State) {
    state.votes.swap(0, 1);
    for validator in &mut state.validators {
        swap_locks(&mut validator.slot);
        swap_locks(&mut validator.reported_slot);
        visit_unused_logs(validator, |log| swap_locks(&mut log.slot));
    }
}

fn swap_locks(slot: &mut Slot) {
    slot.locks = slot.locks.iter().map(|index| 1 - index).collect();
}

fn visit_unused_logs(validator: &mut Validator, visit: impl Fn(&mut Log)) {
    validator.host.old_log.iter_mut().for_each(&visit);
    if let Some(stopped) = &mut validator.stopped_host {
        visit(&mut stopped.log);
        stopped.host.old_log.iter_mut().for_each(visit);
    }
}

/// Renames validator `order[index]` to `index` throughout `state`.
fn permute_validators(state: &State, order: &PerValidator<usize>) -> State {
    let permute_view = |view: View| View(order.map(|index| view.0[index]));
    let permute_messages = |messages: MessageSet| MessageSet {
        signers: order.map(|index| messages.signers[index]),
        view: permute_view(messages.view),
    };
    let permute_slot =
        |slot: Slot| Slot { lock_votes: order.map(|index| slot.lock_votes[index]), ..slot };
    State {
        validators: order.map(|index| {
            let mut validator = state.validators[index];
            visit_unused_logs(&mut validator, |log| {
                *log = Log { slot: permute_slot(log.slot), view: permute_view(log.view) }
            });
            Validator {
                slot: permute_slot(validator.slot),
                reported_slot: permute_slot(validator.reported_slot),
                view: permute_view(validator.view),
                replies: permute_messages(validator.replies),
                watermark_view: permute_view(validator.watermark_view),
                ..validator
            }
        }),
        votes: state.votes.map(permute_messages),
        announced: permute_view(state.announced),
        ..*state
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Config, Protocol, Rule};

    fn list_successors(protocol: &Protocol, state: &State) -> BTreeSet<State> {
        let mut actions = Vec::new();
        protocol.list_actions(state, &mut actions);
        let apply_action = |action| {
            let mut successor = *state;
            protocol.apply_action(&mut successor, action);
            successor
        };
        actions.into_iter().map(apply_action).collect()
    }

    /// The soundness condition of the reduction, for generators of the whole symmetry group.
    fn assert_renaming_commutes(config: Config) {
        let renamings: [fn(State) -> State; 3] = [
            |state| permute_validators(&state, &[1, 0, 2, 3, 4]),
            |state| permute_validators(&state, &[1, 2, 0, 3, 4]),
            |mut state| {
                swap_transfers(&mut state);
                state
            },
        ];
        let protocol = Protocol::new(config).unwrap();
        let mut visited = BTreeSet::new();
        let mut pending = vec![State::default()];
        while let Some(state) = pending.pop() {
            let successors = list_successors(&protocol, &state);
            for rename_state in renamings {
                let expected: BTreeSet<_> = successors.iter().copied().map(rename_state).collect();
                assert_eq!(list_successors(&protocol, &rename_state(state)), expected);
            }
            pending.extend(successors.into_iter().filter(|&successor| visited.insert(successor)));
        }
        assert!(visited.len() > 1_000, "visited only {} states", visited.len());
    }

    #[test]
    fn renaming_commutes_with_every_step() {
        assert_renaming_commutes(Config {
            max_loss_count: 1,
            all_actions: true,
            removed_rule: Some(Rule::WatermarkCoversReports),
            ..Config::WITHOUT_FAULTS
        });
        assert_renaming_commutes(Config {
            max_misplacement_count: 1,
            max_switch_count: 1,
            ..Config::WITHOUT_FAULTS
        });
    }
}
