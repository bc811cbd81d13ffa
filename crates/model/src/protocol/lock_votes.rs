//! The specification of lock votes, which keep a certified transfer that an abstention's pair drops.
//!
//! No vote depends on them, so they are tracked only for the availability invariant.

use super::Protocol;
use crate::config::Rule;
use crate::state::{LockVote, PerValidator, Phase, State, Validator};

type LockVotes = PerValidator<Option<LockVote>>;

impl Protocol {
    pub(crate) fn models_lock_votes(&self) -> bool {
        self.scenario.checks_availability && self.get_transfers().len() > 1
    }

    /// The lock vote that `validator`, which has `index`, would sign now.
    fn sign_lock_vote(&self, validator: &Validator, index: usize) -> Option<LockVote> {
        let Validator { phase, slot, view, .. } = validator;
        let request_index = slot.locks.iter().next()? as u8;
        (self.models_lock_votes() && *phase == Phase::Active && !slot.has_conflict())
            .then_some(LockVote { incarnation: view.0[index], request_index })
    }

    pub(super) fn list_reported_lock_votes(&self, reporter: &Validator, index: usize) -> LockVotes {
        let mut votes = LockVotes::default();
        if self.has_rule(Rule::ReportLockVote) {
            votes[index] = self.sign_lock_vote(reporter, index);
        }
        if self.has_rule(Rule::ForwardLockVotes) {
            self.merge_lock_votes(&mut votes, reporter.slot.lock_votes);
        }
        votes
    }

    pub(super) fn merge_lock_votes(&self, votes: &mut LockVotes, reported: LockVotes) {
        let get_incarnation = |vote: Option<LockVote>| vote.map(|vote| vote.incarnation);
        for (vote, reported) in votes.iter_mut().zip(reported) {
            if vote.is_none()
                || get_incarnation(reported) > get_incarnation(*vote)
                    && self.has_rule(Rule::KeepLatestLockVote)
            {
                *vote = reported;
            }
        }
    }

    /// A Byzantine validator can request a report at any time, and replay its lock votes in any recovery.
    pub(super) fn record_obtainable_lock_votes(&self, state: &mut State) {
        for (index, validator) in state.validators.iter_mut().enumerate() {
            if let Some(vote) = self.sign_lock_vote(validator, index) {
                let highest =
                    &mut validator.lock_vote_incarnations[usize::from(vote.request_index)];
                *highest = Some(vote.incarnation).max(*highest);
            }
        }
    }

    /// Whether a validator keeps the transfer with `request_index` in a way that no Byzantine report can
    /// undo. Such reports displace a pair, and any lock vote that is not its signer's latest.
    pub(crate) fn is_transfer_retained(&self, state: &State, request_index: usize) -> bool {
        let is_latest = |vote: LockVote, signer: &Validator| {
            let mut incarnations = signer.lock_vote_incarnations.into_iter().enumerate();
            usize::from(vote.request_index) == request_index
                && incarnations.all(|(index, incarnation)| {
                    index == request_index
                        || incarnation.is_none_or(|incarnation| {
                            incarnation < vote.incarnation
                                && self.has_rule(Rule::KeepLatestLockVote)
                        })
                })
        };
        state.validators.iter().any(|Validator { slot, .. }| {
            slot.is_closed
                || slot.locks.contains(request_index) && !slot.has_conflict()
                || (slot.lock_votes.into_iter().zip(&state.validators))
                    .any(|(vote, signer)| vote.is_some_and(|vote| is_latest(vote, signer)))
        })
    }
}
