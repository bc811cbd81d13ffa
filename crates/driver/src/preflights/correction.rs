//! The predicate that replaces a refused one, by the validators' unsigned hints.
//!
//! A false hint can only waste a batch: the client relies on nothing but the signed answers to the correction.

use quorumpay_protocol::{
    AccountState, Sequence,
    preflight::{AccountHint, Predicate},
};

/// Returns the predicate for the next batch, or `None` if more than `max_faulty` validators can accept none. It
/// is unchanged if they only lag. `hints` are those of the validators that refused `predicate`, and
/// `acceptance_count` others accepted it. The last correction must also hold while credits arrive. A displayed
/// state needs the client's `min_sequence`.
pub fn correct_predicate(
    predicate: Predicate,
    min_sequence: Sequence,
    hints: &[AccountHint],
    acceptance_count: usize,
    max_faulty: usize,
    is_last: bool,
) -> Option<Predicate> {
    let states = hints.iter().map(|hint| hint.state).filter(|state| !state.is_withheld());
    match predicate {
        Predicate::MinSequence(_) | Predicate::Report(_) => Some(predicate),
        Predicate::Granted(_) | Predicate::MaxBalance(_) => None,
        Predicate::Unlocked { sequence, balance, .. } => {
            let is_closed = |AccountHint { state, is_locked }: &&AccountHint| {
                state.is_withheld()
                    || state.next_sequence > sequence
                    || (state.next_sequence == sequence && *is_locked)
            };
            if hints.iter().filter(is_closed).count() > max_faulty {
                return None;
            }
            let at_slot = states.filter(|state| state.next_sequence == sequence);
            let mut balances = vec![balance; acceptance_count];
            balances.extend(at_slot.map(|state| state.balance));
            balances.sort_unstable_by(|left, right| right.cmp(left));
            Some(balances.get(max_faulty).map_or(predicate, |&balance| {
                let equal_count = balances.iter().filter(|each| **each == balance).count();
                // Up to `max_faulty` refusals may be false, and then show no change of the balance.
                let is_changing = is_last && hints.len() > max_faulty;
                let is_exact = !is_changing && equal_count > max_faulty;
                Predicate::Unlocked { sequence, balance, is_exact }
            }))
        }
        Predicate::State(_) => {
            let states = states.filter(|state| state.next_sequence >= min_sequence);
            let is_honest = |state: &AccountState| {
                states.clone().filter(|other| other == state).nth(max_faulty).is_some()
            };
            let state = states.clone().find(is_honest).filter(|_| !is_last);
            Some(state.map_or(Predicate::Report(min_sequence), Predicate::State))
        }
    }
}
