//! False votes.
//!
//! None changes the vote's log position. A higher one would come back in a certificate, and send the
//! real validator behind the mutator into recovery.

use std::collections::BTreeMap;

use quorumpay_protocol::{
    Incarnation, IndexSet, ValidatorIndex,
    message::{RefusalReason, Response, VoteReply},
};

use super::mutator::{Context, Mutation, SigningContext};

pub const REFUSAL_REASONS: [RefusalReason; 7] = [
    RefusalReason::Applied,
    RefusalReason::Conflict,
    RefusalReason::InsufficientFunds,
    RefusalReason::SequenceGap,
    RefusalReason::AppliedEarlier,
    RefusalReason::OpeningFee,
    RefusalReason::SmallOrderRecipient,
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VoteMutation {
    AcceptAll,
    /// Accepts the transfers that were refused for a conflict, and keeps the other refusals.
    AcceptConflicts,
    RefuseAll(RefusalReason),
    /// Of the requested transfers, refuses exactly those at these leaf indexes.
    Refuse(IndexSet, RefusalReason),
    /// Also refuses the first index beyond the batch.
    RefuseOutOfRange,
    /// Raises the incarnation of each of `validators` in the view by `increment`, which supersedes
    /// their votes. With `is_announced` it adds announcements, of which only its own is valid.
    RaiseIncarnations {
        validators: Vec<ValidatorIndex>,
        increment: u64,
        is_announced: bool,
    },
}

impl Mutation for VoteMutation {
    fn apply_to(&self, response: &mut Response, context: &mut Context) {
        let Response::Vote(reply) = response else { return };
        let SigningContext::Batch { leaf_count, ref indexes, .. } = *context.signing else {
            return;
        };
        match self {
            Self::AcceptAll => replace_refusals(reply, leaf_count, indexes, |_| None),
            Self::AcceptConflicts => {
                let refused =
                    indexes.iter().filter(|index| reply.vote.body.refused.contains(*index));
                let mut reasons = BTreeMap::from_iter(refused.zip(reply.reasons.iter().copied()));
                reasons.retain(|_, reason| *reason != RefusalReason::Conflict);
                replace_refusals(reply, leaf_count, indexes, |index| reasons.get(&index).copied());
            }
            Self::RefuseAll(reason) => {
                replace_refusals(reply, leaf_count, indexes, |_| Some(*reason))
            }
            Self::Refuse(refused, reason) => {
                let get_reason = |index| refused.contains(index).then_some(*reason);
                replace_refusals(reply, leaf_count, indexes, get_reason)
            }
            Self::RefuseOutOfRange => {
                reply.vote.body.refused.push(leaf_count);
                reply.reasons.push(RefusalReason::Applied);
            }
            Self::RaiseIncarnations { validators, increment, is_announced } => {
                let VoteReply { vote, announcements, .. } = reply;
                for &validator in validators {
                    let incarnation =
                        Incarnation(vote.body.view.get_incarnation(validator).0 + increment);
                    vote.body.view.raise_incarnation(validator, incarnation);
                    if *is_announced {
                        announcements.retain(|announcement| announcement.signer != validator);
                        announcements.push(context.mutator.sign_statement_as(
                            validator,
                            &(),
                            incarnation,
                        ));
                    }
                }
            }
        }
    }
}

/// Makes `reply` accept exactly those of the `requested` leaves for which `get_reason` returns `None`.
fn replace_refusals(
    reply: &mut VoteReply,
    leaf_count: usize,
    requested: &IndexSet,
    get_reason: impl Fn(usize) -> Option<RefusalReason>,
) {
    let accepted: IndexSet =
        requested.iter().filter(|index| get_reason(*index).is_none()).collect();
    reply.vote.body.refused = accepted.build_complement(leaf_count);
    reply.reasons = requested.iter().filter_map(get_reason).collect();
}
