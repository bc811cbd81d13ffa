//! False answers to preflights.

use quorumpay_protocol::{
    AccountState, Amount, IndexSet, OpeningFee, Sequence,
    message::Response,
    preflight::{AccountHint, Predicate},
};
use rand::Rng;

use super::mutator::{Context, Mutation, SigningContext};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PreflightMutation {
    /// Accepts every predicate, and reports the highest balance.
    AcceptAll,
    /// Refuses the predicate of every account, with the requested sequence and this balance as its hint.
    RefuseAccounts(Amount),
    /// States whether every recipient exists, and this fee.
    ReplaceRecipients(bool, OpeningFee),
    /// Refuses random predicates, with random hints.
    Randomize,
}

impl Mutation for PreflightMutation {
    fn apply_to(&self, response: &mut Response, context: &mut Context) {
        let (Response::Preflight(reply), SigningContext::Preflight(_, batch)) =
            (response, context.signing)
        else {
            return;
        };
        let (random, mut refused) = (&mut context.random, IndexSet::default());
        if let Self::ReplaceRecipients(_, opening_fee) = self {
            reply.answer.body.opening_fee = *opening_fee;
        } else {
            reply.hints.clear();
        }
        for (first_index, preflight) in batch.iter_indexed() {
            for offset in 0..preflight.count_predicates() {
                let index = first_index + offset;
                let predicate = preflight.get_predicate().filter(|_| offset == 0);
                let (is_refused, balance) = match (self, predicate) {
                    (Self::AcceptAll, _) => (false, Some(Amount(u64::MAX))),
                    (Self::RefuseAccounts(balance), Some(_)) => (true, Some(*balance)),
                    (Self::ReplaceRecipients(exists, _), None) => (!exists, None),
                    (Self::Randomize, _) => (random.random(), Some(Amount(random.random()))),
                    _ => (reply.answer.body.refused.contains(index), None),
                };
                if is_refused {
                    refused.push(index);
                }
                if is_refused || matches!(predicate, Some(Predicate::Report(_))) {
                    let hint = predicate.zip(balance).map(build_hint);
                    reply.hints.extend(hint.map(|hint| (index as u16, hint)));
                }
            }
        }
        reply.answer.body.refused = refused;
        reply.answer.body.report_root = batch.compute_report_root(&reply.hints);
    }
}

fn build_hint((predicate, balance): (Predicate, Amount)) -> AccountHint {
    let next_sequence = match predicate {
        Predicate::MinSequence(_) | Predicate::Granted(_) | Predicate::MaxBalance(_) => {
            Sequence::ZERO
        }
        Predicate::Unlocked { sequence, .. } => sequence,
        Predicate::Report(sequence) => sequence,
        Predicate::State(state) => state.next_sequence,
    };
    AccountHint {
        state: AccountState { balance, next_sequence, credit_count: 0 },
        is_locked: false,
    }
}
