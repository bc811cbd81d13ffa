//! The votes on one batch: the latest of each validator. Every request holds all transfers that are
//! still open, so a later vote makes an earlier one redundant.
//!
//! A signature is verified only when its vote is about to enter a certificate, so a batch normally
//! costs one verification of exactly q signatures.

use std::collections::BTreeMap;

use quorumpay_protocol::{
    BatchId, Committee, IndexSet, ValidatorIndex, Vote, VoteList,
    message::{RefusalReason, Request, VoteReply},
};

use super::{hints::Hints, views::Announcements};
use crate::{ValidatorSet, context::Context, peers::Peers, round::Round};

/// A vote that is consistent with its request.
struct Ballot {
    vote: Vote,
    /// The requested indexes that the vote refuses, ascending.
    refusals: Vec<(usize, RefusalReason)>,
    is_verified: bool,
}

pub struct Tally {
    batch_id: BatchId,
    leaf_count: usize,
    /// In the order of arrival.
    ballots: Vec<Ballot>,
    /// The refused set of each validator's first vote, if that was on the whole batch.
    first_refusals: Vec<(ValidatorIndex, IndexSet)>,
    /// Their views name a key whose change the owner of the driver has yet to fetch.
    unknown_key_voters: ValidatorSet,
}

impl Tally {
    pub fn new(batch_id: BatchId, leaf_count: usize) -> Self {
        Self {
            batch_id,
            leaf_count,
            ballots: Vec::new(),
            first_refusals: Vec::new(),
            unknown_key_voters: ValidatorSet::default(),
        }
    }

    /// Adds the reply of `validator` to a request for `partial_indexes`, or for the whole batch. Returns false,
    /// and records a forgery, if no honest validator gives that reply.
    pub fn add_reply<T>(
        &mut self,
        context: &mut Context<T>,
        announcements: &mut Announcements,
        validator: ValidatorIndex,
        reply: VoteReply,
        partial_indexes: Option<&IndexSet>,
    ) -> bool {
        let committee = context.network.get_committee();
        let is_proven =
            reply.vote.signer == validator && announcements.adopt_view(committee, &reply);
        if !is_proven && reply.vote.body.view.has_unknown_key(committee) {
            self.unknown_key_voters.insert(validator);
            return true;
        }
        // A forger must not make the verification of a whole quorum fail.
        let is_verified = context.peers.has_forged(validator);
        let is_valid = is_proven
            && reply.vote.body.refused.get_end() <= self.leaf_count
            && (!is_verified || reply.vote.verify(committee, &self.batch_id))
            && self.add_vote(reply, partial_indexes, is_verified);
        if !is_valid {
            context.peers.record_forgery(validator);
        }
        is_valid
    }

    /// Removes the votes of incarnations that have been replaced, and lets `round` ask their signers again,
    /// like those whose views have named an unknown key.
    pub fn remove_superseded_votes<T>(
        &mut self,
        context: &mut Context<T>,
        announcements: &Announcements,
        round: &mut Round,
    ) {
        std::mem::take(&mut self.unknown_key_voters)
            .iter()
            .for_each(|voter| round.record_failure(voter));
        self.retain_votes(|vote| {
            let Some(announcement) = announcements.find_superseding(vote) else { return true };
            // The signer stops voting when it sees its own higher announcement, and recovers.
            let request = Request::Announce(vec![announcement.clone()]);
            context.send_notification(ValidatorSet::from_iter([vote.signer]), request);
            if !round.get_outstanding().contains(vote.signer) {
                round.record_failure(vote.signer);
            }
            false
        });
    }

    /// Returns false, and adds nothing, unless the reply has one reason for each requested index that it refuses.
    fn add_vote(
        &mut self,
        VoteReply { vote, reasons, .. }: VoteReply,
        partial_indexes: Option<&IndexSet>,
        is_verified: bool,
    ) -> bool {
        let is_requested = |index: &usize| partial_indexes.is_none_or(|set| set.contains(*index));
        let refused = vote.body.refused.iter().filter(is_requested);
        if refused.clone().count() != reasons.len() {
            return false;
        }
        let (refusals, vote_count) = (refused.zip(reasons).collect(), self.ballots.len());
        self.retain_votes(|earlier| earlier.signer != vote.signer);
        if partial_indexes.is_none() && self.ballots.len() == vote_count {
            self.first_refusals.push((vote.signer, vote.body.refused.clone()));
        }
        self.ballots.push(Ballot { vote, refusals, is_verified });
        true
    }

    pub fn get_first_refusals(&self) -> &[(ValidatorIndex, IndexSet)] {
        &self.first_refusals
    }

    fn retain_votes(&mut self, mut is_kept: impl FnMut(&Vote) -> bool) {
        self.ballots.retain(|ballot| is_kept(&ballot.vote));
    }

    pub fn iter_votes(&self) -> impl ExactSizeIterator<Item = &Vote> + DoubleEndedIterator {
        self.ballots.iter().map(|ballot| &ballot.vote)
    }

    pub fn get_voters(&self) -> ValidatorSet {
        self.iter_votes().map(|vote| vote.signer).collect()
    }

    /// Returns the hints for each open index that any vote refuses. Every voter accepts the others.
    pub fn collect_hints(&self, is_open: impl Fn(usize) -> bool) -> BTreeMap<usize, Hints> {
        let (mut hints, empty) = (BTreeMap::new(), Hints::new(self.get_voters()));
        for Ballot { vote, refusals, .. } in &self.ballots {
            for (index, reason) in refusals.iter().filter(|(index, _)| is_open(*index)) {
                hints.entry(*index).or_insert(empty).add_refusal(vote.signer, *reason);
            }
        }
        hints
    }

    /// Returns a minimal set of verified votes in which `min_vote_count` accept each of `indexes`.
    /// If a vote is forged, it removes that and returns `None`.
    pub fn select_votes(
        &mut self,
        committee: &Committee,
        indexes: &IndexSet,
        min_vote_count: usize,
        peers: &mut Peers,
    ) -> Option<VoteList> {
        let signers = self.choose_signers(indexes, min_vote_count);
        let (mut signatures, mut unverified) = (Vec::with_capacity(signers.len()), Vec::new());
        let mut forgers = ValidatorSet::default();
        for ballot in self.ballots.iter_mut().filter(|ballot| signers.contains(ballot.vote.signer))
        {
            if !std::mem::replace(&mut ballot.is_verified, true) {
                match ballot.vote.prepare_signature(committee, &self.batch_id) {
                    Some(signature) => {
                        signatures.push(signature);
                        unverified.push(ballot.vote.signer);
                    }
                    None => forgers.insert(ballot.vote.signer),
                }
            }
        }
        for index in committee.get_prepared_keys().find_invalid(&signatures) {
            forgers.insert(unverified[index]);
        }
        forgers.iter().for_each(|signer| peers.record_forgery(signer));
        self.retain_votes(|vote| !forgers.contains(vote.signer));
        self.first_refusals.retain(|(signer, _)| !forgers.contains(*signer));
        forgers.is_empty().then(|| {
            let mut votes: Vec<_> =
                self.iter_votes().filter(|v| signers.contains(v.signer)).collect();
            votes.sort_unstable_by_key(|vote| vote.signer);
            votes.into_iter().cloned().collect()
        })
    }

    /// Returns the indexes that one validator accepts, and another refuses because it has locked or
    /// applied their slot.
    pub fn iter_contested_indexes(&self) -> impl Iterator<Item = usize> {
        let hints = self.collect_hints(|_| true).into_iter();
        (hints.filter(|(_, hints)| !(hints.applied | hints.conflict).is_empty()))
            .map(|(index, _)| index)
            .filter(|index| self.iter_votes().any(|vote| !vote.body.refused.contains(*index)))
    }

    /// Drops each vote that no transfer at `indexes` needs, the least useful first.
    fn choose_signers(&self, indexes: &IndexSet, min_vote_count: usize) -> ValidatorSet {
        let mut signers = self.get_voters();
        if signers.len() == min_vote_count {
            return signers;
        }
        let mut acceptances = vec![signers.len(); self.leaf_count];
        let refusals = self.ballots.iter().flat_map(|ballot| &ballot.refusals);
        refusals.for_each(|(index, _)| acceptances[*index] -= 1);
        let mut ballots: Vec<_> = self.ballots.iter().collect();
        ballots.sort_by_key(|ballot| (ballot.refusals.len(), !ballot.is_verified));
        for Ballot { vote, .. } in ballots.into_iter().rev() {
            let accepted = indexes.iter().filter(|index| !vote.body.refused.contains(*index));
            if signers.len() > min_vote_count
                && accepted.clone().all(|index| acceptances[index] > min_vote_count)
            {
                accepted.for_each(|index| acceptances[index] -= 1);
                signers.remove(vote.signer);
            }
        }
        signers
    }
}
