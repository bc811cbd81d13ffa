//! False votes.
//!
//! None changes the vote's log position. A higher one would come back in a certificate, and send the
//! real validator behind the mutator into recovery.

use quorumpay_protocol::{
    Incarnation, IndexSet, ValidatorIndex,
    message::{RefusalReason, Response, VoteReply},
};

use super::mutator::{Context, Mutation, SigningContext};

pub const REFUSAL_REASONS: [RefusalReason; 5] = [
    RefusalReason::Applied,
    RefusalReason::Conflict,
    RefusalReason::InsufficientFunds,
    RefusalReason::SequenceGap,
    RefusalReason::AppliedEarlier,
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VoteMutation {
    AcceptAll,
    /// Accepts the transfers that were refused for a conflict, and keeps the other refusals.
    AcceptConflicts,
    RefuseAll(RefusalReason),
    /// Refuses exactly the transfers at these indexes.
    Refuse(IndexSet, RefusalReason),
    /// Also refuses the first index beyond the batch.
    RefuseOutOfRange,
    /// Raises the incarnation of each of `validators` in the view by `increment`, which supersedes
    /// their votes. With `is_announced` it adds announcements, of which only its own is valid.
    RaiseIncarnations {
        validators: Vec<ValidatorIndex>,
        increment: u32,
        is_announced: bool,
    },
}

impl Mutation for VoteMutation {
    fn apply_to(&self, response: &mut Response, context: &mut Context) {
        let Response::Vote(reply) = response else { return };
        let SigningContext::Batch { leaf_count, .. } = *context.signing else { return };
        match self {
            Self::AcceptAll => replace_refusals(reply, []),
            Self::AcceptConflicts => {
                let refusals = reply.vote.body.refused.iter().zip(reply.reasons.iter().copied());
                let others = Vec::from_iter(
                    refusals.filter(|(_, reason)| *reason != RefusalReason::Conflict),
                );
                replace_refusals(reply, others);
            }
            Self::RefuseAll(reason) => {
                replace_refusals(reply, (0..leaf_count).map(|index| (index, *reason)))
            }
            Self::Refuse(indexes, reason) => {
                replace_refusals(reply, indexes.iter().map(|index| (index, *reason)))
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

/// `refusals` are in ascending order of their transfer indexes.
fn replace_refusals(
    reply: &mut VoteReply,
    refusals: impl IntoIterator<Item = (usize, RefusalReason)>,
) {
    let (indexes, reasons): (Vec<_>, _) = refusals.into_iter().unzip();
    reply.vote.body.refused = indexes.into_iter().collect();
    reply.reasons = reasons;
}
