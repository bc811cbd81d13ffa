//! False votes.
//!
//! Each keeps the real vote's log position and own incarnation. A higher one would come back in a
//! certificate and send the real validator into recovery.

use quorumpay_protocol::{
    Ballot, BatchId, Incarnation, IndexSet,
    message::{RefusalReason, Response, VoteReply},
};
use rand::seq::IndexedRandom;

use super::liar::Liar;
use crate::workload::Behavior;

const REASONS: [RefusalReason; 5] = [
    RefusalReason::Applied,
    RefusalReason::SequenceGap,
    RefusalReason::InsufficientFunds,
    RefusalReason::Conflict,
    RefusalReason::AppliedEarlier,
];

impl Liar {
    /// Votes as `behavior` says, also where the real validator has rejected the whole batch.
    pub(super) fn falsify_vote(
        &self,
        behavior: Behavior,
        batch_id: &BatchId,
        leaf_count: usize,
        response: &mut Response,
    ) {
        let (mut ballot, mut announcements) = match response {
            Response::Vote(reply) => (reply.vote.body.clone(), reply.announcements.clone()),
            _ => (Ballot::default(), Vec::new()),
        };
        ballot.refused = match behavior {
            Behavior::RefuseEverything => (0..leaf_count).collect(),
            Behavior::RandomVotes if rand::random_ratio(3, 4) => {
                (0..leaf_count).filter(|_| rand::random()).collect()
            }
            Behavior::RandomVotes => {
                // A client that counted this vote would have to discard the others' votes.
                let others = self.network.get_committee().iter_indexes();
                for other in others.filter(|other| *other != self.index && rand::random()) {
                    let incarnation = Incarnation(ballot.view.get_incarnation(other).0 + 1);
                    ballot.view.raise_incarnation(other, incarnation);
                    announcements.retain(|announcement| announcement.signer != other);
                    announcements.push(self.forge_statement(other, &(), incarnation));
                }
                IndexSet::default()
            }
            _ => IndexSet::default(),
        };
        if matches!(response, Response::Vote(real) if real.vote.body == ballot && real.reasons.is_empty())
        {
            // The real vote is the same, signature included.
            return;
        }
        // One hint for the whole batch is the most likely to add up with other liars' hints.
        let reason = *REASONS.choose(&mut rand::rng()).expect("the list is not empty");
        let reasons = vec![reason; ballot.refused.len()];
        let vote = self.sign_statement(batch_id, ballot);
        *response = Response::Vote(VoteReply { vote, reasons, announcements });
    }

    /// Accepts the transfers that the real validator refuses for a conflict, and returns whether
    /// there are any.
    pub(super) fn accept_conflicts(&self, batch_id: &BatchId, response: &mut Response) -> bool {
        let Response::Vote(VoteReply { vote, reasons, .. }) = response else { return false };
        if !reasons.contains(&RefusalReason::Conflict) {
            return false;
        }
        let refusals = vote.body.refused.iter().zip(reasons.iter());
        let others = refusals.filter(|(_, reason)| **reason != RefusalReason::Conflict);
        let ballot =
            Ballot { refused: others.map(|(index, _)| index).collect(), ..vote.body.clone() };
        reasons.retain(|reason| *reason != RefusalReason::Conflict);
        *vote = self.sign_statement(batch_id, ballot);
        true
    }
}
