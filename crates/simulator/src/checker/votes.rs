//! Decides from all votes that ever left honest validators which transfers could be certified.
//!
//! The adversary is given more than it has: every vote, also one that the network lost; the votes of
//! all f compromised validators for every transfer; and the sum of votes from different batches.

use std::collections::{BTreeMap, BTreeSet};

use quorumpay_protocol::{Incarnation, IncarnationVector, TransferId, ValidatorIndex, Vote};

use super::{Checked, require};
use crate::{Counter, Coverage};

#[derive(PartialEq, Eq)]
struct Acceptance {
    transfer: TransferId,
    signer: ValidatorIndex,
    view: IncarnationVector,
    /// The signer's disk losses before the vote.
    loss_count: u32,
}

impl Acceptance {
    fn get_incarnation(&self) -> Incarnation {
        self.view.get_incarnation(self.signer)
    }
}

/// The accepting votes for one slot.
#[derive(Default)]
pub struct SlotVotes {
    acceptances: Vec<Acceptance>,
    /// The transfer for which a certificate can be assembled.
    certifiable: Option<TransferId>,
}

impl SlotVotes {
    /// Adds a vote. Its signer may have accepted another transfer only before a disk loss, and then
    /// only in a lower incarnation.
    pub fn add_vote(
        &mut self,
        transfer: TransferId,
        vote: &Vote,
        loss_count: u32,
        coverage: &mut Coverage,
    ) -> Checked {
        let new =
            Acceptance { transfer, signer: vote.signer, view: vote.body.view.clone(), loss_count };
        if self.acceptances.contains(&new) {
            return Ok(());
        }
        if !self.acceptances.is_empty()
            && self.acceptances.iter().all(|old| old.transfer != transfer)
        {
            coverage.increment(Counter::SplitSlots);
        }
        for old in self
            .acceptances
            .iter()
            .filter(|old| old.signer == new.signer && old.transfer != transfer)
        {
            require!(
                old.loss_count < loss_count && old.get_incarnation() < new.get_incarnation(),
                OneVotePerSlot,
                "validator {} accepted {} in {:?}, and {transfer} in {:?}",
                new.signer,
                old.transfer,
                old.get_incarnation(),
                new.get_incarnation()
            );
            coverage.increment(Counter::VotesAfterForgetting);
        }
        self.acceptances.push(new);
        Ok(())
    }

    /// Checks that `transfer` is not the second one with `honest_quorum` compatible votes of
    /// uncompromised validators.
    pub fn check_quorums(
        &mut self,
        transfer: TransferId,
        is_compromised: &[bool],
        honest_quorum: usize,
    ) -> Checked {
        if self.has_quorum(transfer) {
            return Ok(());
        }
        let votes = self.list_votes(transfer, is_compromised);
        if has_compatible_subset(&votes, honest_quorum) {
            let other = self.certifiable.replace(transfer);
            require!(
                other.is_none(),
                OneCertificatePerSlot,
                "{other:?} and {transfer} each have a quorum of votes"
            );
        }
        Ok(())
    }

    /// Returns the transfer that has a quorum of votes from before `validator` announced `incarnation`.
    pub fn find_unfenced_transfer(
        &self,
        validator: ValidatorIndex,
        incarnation: Incarnation,
        is_compromised: &[bool],
        honest_quorum: usize,
    ) -> Option<TransferId> {
        let mut votes = self.list_votes(self.certifiable?, is_compromised);
        votes.retain(|vote| vote.view.get_incarnation(validator) < incarnation);
        self.certifiable.filter(|_| has_compatible_subset(&votes, honest_quorum))
    }

    fn list_votes(&self, transfer: TransferId, is_compromised: &[bool]) -> Vec<&Acceptance> {
        let votes = self.acceptances.iter().filter(|vote| vote.transfer == transfer);
        votes.filter(|vote| !is_compromised[usize::from(vote.signer)]).collect()
    }

    pub fn get_certifiable(&self) -> Option<TransferId> {
        self.certifiable
    }

    pub fn has_quorum(&self, transfer: TransferId) -> bool {
        self.certifiable == Some(transfer)
    }
}

/// Returns whether `count` distinct signers have votes of which none supersedes another.
///
/// It takes a signer with a superseded vote, and tries to leave that signer out and to include each
/// of its incarnations. Each branch removes a vote, and only recovered validators cause one.
fn has_compatible_subset(votes: &[&Acceptance], count: usize) -> bool {
    let mut incarnations = BTreeMap::<ValidatorIndex, BTreeSet<Incarnation>>::new();
    for vote in votes {
        incarnations.entry(vote.signer).or_default().insert(vote.get_incarnation());
    }
    if incarnations.len() < count {
        return false;
    }
    let contested = incarnations.into_iter().find(|(signer, own)| {
        votes.iter().any(|vote| Some(&vote.view.get_incarnation(*signer)) > own.first())
    });
    let Some((signer, own)) = contested else { return true };
    let search = |is_kept: &dyn Fn(&Acceptance) -> bool| {
        let kept: Vec<_> = votes.iter().copied().filter(|vote| is_kept(vote)).collect();
        has_compatible_subset(&kept, count)
    };
    search(&|vote| vote.signer != signer)
        || own.into_iter().any(|incarnation| {
            search(&|vote| match vote.signer == signer {
                true => vote.get_incarnation() == incarnation,
                false => vote.view.get_incarnation(signer) <= incarnation,
            })
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_subset(views: &[(u8, [u64; 3])], count: usize) -> bool {
        let build_vote = |(signer, view): &(u8, [u64; 3])| Acceptance {
            transfer: TransferId::default(),
            signer: ValidatorIndex(*signer),
            view: (0..).map(ValidatorIndex).zip(view.map(Incarnation)).collect(),
            loss_count: 0,
        };
        let votes: Vec<_> = views.iter().map(build_vote).collect();
        has_compatible_subset(&Vec::from_iter(&votes), count)
    }

    #[test]
    fn superseded_vote_does_not_count() {
        assert!(!has_subset(&[(0, [0, 0, 0]), (1, [1, 0, 0])], 2));
        assert!(has_subset(&[(0, [0, 0, 0]), (1, [1, 0, 0]), (2, [0, 0, 0])], 2));
        assert!(!has_subset(&[(0, [0, 0, 0]), (1, [1, 0, 0]), (2, [0, 0, 0])], 3));
    }

    #[test]
    fn older_vote_of_a_signer_can_complete_the_set() {
        assert!(has_subset(&[(0, [0, 0, 0]), (1, [1, 0, 0]), (1, [0, 0, 0])], 2));
        assert!(!has_subset(&[(0, [0, 0, 0]), (0, [1, 0, 0])], 2));
    }
}
