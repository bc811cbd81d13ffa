//! The votes on one batch.
//!
//! A signature is verified only when its vote is about to enter a certificate, so a batch normally
//! costs one verification of exactly q signatures.

use std::time::Duration;

use quorumpay_protocol::{
    BatchId, Committee, IndexSet, ValidatorIndex, Vote, VoteList,
    message::{RefusalReason, VoteReply},
};

use crate::{ValidatorSet, health::Health};

struct Entry {
    vote: Vote,
    reasons: Vec<RefusalReason>,
    is_verified: bool,
}

/// What the validators said about one uncertified transfer. Each validator can lie only for itself.
#[derive(Clone, Copy, Default)]
pub struct Hints {
    pub voters: ValidatorSet,
    pub applied: ValidatorSet,
    pub conflict: ValidatorSet,
    pub applied_earlier_count: usize,
    pub gap_count: usize,
    pub insufficient_count: usize,
}

/// How the uncertified transfers stand.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub vote_count: usize,
    /// The transfers with at most f refusals, which can still be certified.
    pub certifiable_count: usize,
    /// The fewest acceptances among certifiable transfers that an honest validator accepts, apart from
    /// the worst few, or `vote_count` if there is none. Transfers that nobody
    /// accepts must not widen the round.
    pub usable_count: usize,
}

pub struct Tally {
    batch_id: BatchId,
    leaf_count: usize,
    entries: Vec<Entry>,
    /// The uncertified indexes, ascending.
    open_indexes: Vec<usize>,
}

impl Tally {
    pub fn new(batch_id: BatchId, leaf_count: usize) -> Self {
        Self { batch_id, leaf_count, entries: Vec::new(), open_indexes: (0..leaf_count).collect() }
    }

    pub fn get_open_count(&self) -> usize {
        self.open_indexes.len()
    }

    /// Returns whether `reply` is consistent with its sender and with this batch.
    pub fn is_well_formed(&self, validator: ValidatorIndex, reply: &VoteReply) -> bool {
        let refused = &reply.vote.body.refused;
        reply.vote.signer == validator
            && refused.get_end() <= self.leaf_count
            && refused.len() == reply.reasons.len()
    }

    /// Adds a well-formed reply of a validator that has no vote in the tally.
    pub fn add_vote(&mut self, reply: VoteReply) {
        self.entries.push(Entry { vote: reply.vote, reasons: reply.reasons, is_verified: false });
    }

    pub fn retain_votes(&mut self, mut is_kept: impl FnMut(&Vote) -> bool) {
        self.entries.retain(|entry| is_kept(&entry.vote));
    }

    pub fn iter_votes(&self) -> impl Iterator<Item = &Vote> {
        self.entries.iter().map(|entry| &entry.vote)
    }

    /// Returns whether the batch has a certificate, and a second from the `counted` votes would still
    /// leave out a certifiable transfer.
    pub fn would_split_again(&self, committee: &Committee, counted: ValidatorSet) -> bool {
        self.open_indexes.len() < self.leaf_count && {
            let vote_count = self.iter_entries(counted).count();
            let undecided =
                vote_count.saturating_sub(committee.get_max_faulty())..committee.get_quorum();
            let acceptances = self.count_acceptances(counted);
            self.open_indexes.iter().any(|index| undecided.contains(&acceptances[*index]))
        }
    }

    /// Returns the indexes that the `counted` votes newly certify, with a minimal set of verified
    /// votes for them, ascending by signer.
    pub fn certify_transfers(
        &mut self,
        now: Duration,
        committee: &Committee,
        counted: ValidatorSet,
        health: &mut Health,
    ) -> Option<(IndexSet, VoteList)> {
        let quorum = committee.get_quorum();
        // Each iteration but the last removes a forged vote.
        while self.iter_entries(counted).count() >= quorum {
            let acceptances = self.count_acceptances(counted);
            let open_indexes = self.open_indexes.iter().copied();
            let indexes: IndexSet = open_indexes.filter(|i| acceptances[*i] >= quorum).collect();
            if indexes.is_empty() {
                break;
            }
            let signers = self.choose_signers(counted, &indexes, acceptances, quorum, health);
            if self.verify_votes(now, committee, signers, health) {
                self.open_indexes.retain(|index| !indexes.contains(*index));
                let mut votes: Vec<_> =
                    self.iter_entries(signers).map(|e| e.vote.clone()).collect();
                votes.sort_unstable_by_key(|vote| vote.signer);
                return Some((indexes, votes.into()));
            }
        }
        None
    }

    /// `retry_limit` is the number of transfers that may fail without making the round look endangered.
    pub fn measure_progress(
        &self,
        committee: &Committee,
        counted: ValidatorSet,
        retry_limit: usize,
    ) -> Progress {
        let vote_count = self.iter_entries(counted).count();
        if self.iter_entries(counted).all(|entry| entry.reasons.is_empty()) {
            let certifiable_count = self.open_indexes.len();
            return Progress { vote_count, certifiable_count, usable_count: vote_count };
        }
        let (acceptances, max_faulty) =
            (self.count_acceptances(counted), committee.get_max_faulty());
        let certifiable = (self.open_indexes.iter())
            .map(|index| acceptances[*index])
            .filter(|count| vote_count - count <= max_faulty);
        let mut supported: Vec<_> =
            certifiable.clone().filter(|count| *count > max_faulty).collect();
        supported.sort_unstable();
        Progress {
            vote_count,
            certifiable_count: certifiable.count(),
            usable_count: supported.get(retry_limit).copied().unwrap_or(vote_count),
        }
    }

    /// Returns the indexes that more than f validators accept and at most f refuse. To refuse one is
    /// a sign of lag or of dishonesty, unlike refusing one half of an equivocation.
    pub fn get_supported_indexes(&self, committee: &Committee) -> IndexSet {
        let acceptances = self.count_acceptances(self.get_voters());
        let max_faulty = committee.get_max_faulty();
        let min_count = self.entries.len().saturating_sub(max_faulty).max(max_faulty + 1);
        (0..self.leaf_count).filter(|index| acceptances[*index] >= min_count).collect()
    }

    /// Returns each uncertified index with its hints.
    pub fn collect_hints(&self) -> Vec<(usize, Hints)> {
        let empty = Hints { voters: self.get_voters(), ..Hints::default() };
        let mut collected: Vec<_> = self.open_indexes.iter().map(|index| (*index, empty)).collect();
        for Entry { vote, reasons, .. } in &self.entries {
            for (index, reason) in vote.body.refused.iter().zip(reasons) {
                let Ok(position) = self.open_indexes.binary_search(&index) else { continue };
                let hints = &mut collected[position].1;
                match reason {
                    RefusalReason::Applied => hints.applied.insert(vote.signer),
                    RefusalReason::AppliedEarlier => hints.applied_earlier_count += 1,
                    RefusalReason::Conflict => hints.conflict.insert(vote.signer),
                    RefusalReason::SequenceGap => hints.gap_count += 1,
                    RefusalReason::InsufficientFunds => hints.insufficient_count += 1,
                }
            }
        }
        collected
    }

    /// Returns the indexes that one validator accepts, and another refuses because it has locked or
    /// applied their slot. A certified index counts only if `is_slot_contested` returns true for it.
    pub fn find_contested_indexes(&self, is_slot_contested: impl Fn(usize) -> bool) -> IndexSet {
        let mut has_hint = Vec::new();
        for Entry { vote, reasons, .. } in &self.entries {
            for (index, reason) in vote.body.refused.iter().zip(reasons) {
                if matches!(reason, RefusalReason::Conflict | RefusalReason::Applied) {
                    has_hint.resize(self.leaf_count, false);
                    has_hint[index] = true;
                }
            }
        }
        (0..has_hint.len())
            .filter(|index| has_hint[*index])
            .filter(|index| {
                self.open_indexes.binary_search(index).is_ok() || is_slot_contested(*index)
            })
            .filter(|index| self.iter_votes().any(|vote| !vote.body.refused.contains(*index)))
            .collect()
    }

    pub fn into_votes(self) -> Vec<Vote> {
        self.entries.into_iter().map(|entry| entry.vote).collect()
    }

    fn get_voters(&self) -> ValidatorSet {
        self.iter_votes().map(|vote| vote.signer).collect()
    }

    fn iter_entries(&self, signers: ValidatorSet) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(move |entry| signers.contains(entry.vote.signer))
    }

    fn count_acceptances(&self, signers: ValidatorSet) -> Vec<usize> {
        let mut acceptances = vec![self.iter_entries(signers).count(); self.leaf_count];
        for entry in self.iter_entries(signers) {
            entry.vote.body.refused.iter().for_each(|index| acceptances[index] -= 1);
        }
        acceptances
    }

    /// Drops each vote that no transfer at `indexes` needs, the least useful first.
    fn choose_signers(
        &self,
        counted: ValidatorSet,
        indexes: &IndexSet,
        mut acceptances: Vec<usize>,
        quorum: usize,
        health: &Health,
    ) -> ValidatorSet {
        let mut entries: Vec<_> = self.iter_entries(counted).collect();
        entries
            .sort_by_key(|e| (health.has_forged(e.vote.signer), e.reasons.len(), !e.is_verified));
        let mut signers = counted & self.get_voters();
        for Entry { vote, .. } in entries.into_iter().rev() {
            let accepted = indexes.iter().filter(|index| !vote.body.refused.contains(*index));
            if signers.len() > quorum && accepted.clone().all(|index| acceptances[index] > quorum) {
                accepted.for_each(|index| acceptances[index] -= 1);
                signers.remove(vote.signer);
            }
        }
        signers
    }

    /// Returns whether the votes of `signers` are all valid, and removes forged ones. Known forgers
    /// are verified first and apart, so that they cannot make the large batch fail.
    fn verify_votes(
        &mut self,
        now: Duration,
        committee: &Committee,
        signers: ValidatorSet,
        health: &mut Health,
    ) -> bool {
        let forgers: ValidatorSet = signers.iter().filter(|s| health.has_forged(*s)).collect();
        [forgers, signers - forgers].into_iter().filter(|group| !group.is_empty()).all(|group| {
            let signatures: Vec<_> = (self.iter_entries(group))
                .filter(|entry| !entry.is_verified)
                .filter_map(|entry| entry.vote.prepare_signature(committee, &self.batch_id))
                .collect();
            let invalid = committee.get_prepared_keys().find_invalid(&signatures).into_iter();
            let invalid: ValidatorSet =
                invalid.map(|index| ValidatorIndex(signatures[index].key_index as u8)).collect();
            invalid.iter().for_each(|signer| health.record_forgery(now, signer));
            self.retain_votes(|vote| !invalid.contains(vote.signer));
            for entry in &mut self.entries {
                entry.is_verified |= group.contains(entry.vote.signer);
            }
            invalid.is_empty()
        })
    }
}
