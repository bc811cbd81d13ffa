//! What the validators said about one uncertified transfer. Each validator can lie only for itself.

use quorumpay_protocol::{Committee, ValidatorIndex, message::RefusalReason};

use crate::ValidatorSet;

#[derive(Clone, Copy, Default)]
pub struct Hints {
    pub voters: ValidatorSet,
    /// If a healthy validator accepted the transfer, those that had yet to vote when it left its batch.
    pub awaited: ValidatorSet,
    pub refusers: ValidatorSet,
    pub applied: ValidatorSet,
    pub conflict: ValidatorSet,
    /// Those that refuse its recipients, and accept it when they are shown f + 1 accepting votes.
    pub unadmitted: ValidatorSet,
    small_order_count: usize,
    applied_earlier: ValidatorSet,
    gap_count: usize,
    insufficient_count: usize,
    frozen_count: usize,
}

impl Hints {
    pub fn new(voters: ValidatorSet) -> Self {
        Self { voters, ..Self::default() }
    }

    pub fn add_refusal(&mut self, validator: ValidatorIndex, reason: RefusalReason) {
        self.refusers.insert(validator);
        match reason {
            RefusalReason::Applied => self.applied.insert(validator),
            RefusalReason::AppliedEarlier => self.applied_earlier.insert(validator),
            RefusalReason::Conflict => self.conflict.insert(validator),
            RefusalReason::SequenceGap => self.gap_count += 1,
            RefusalReason::InsufficientFunds => self.insufficient_count += 1,
            RefusalReason::Frozen => self.frozen_count += 1,
            RefusalReason::OpeningFee => self.unadmitted.insert(validator),
            RefusalReason::SmallOrderRecipient => {
                self.unadmitted.insert(validator);
                self.small_order_count += 1;
            }
        }
    }

    /// Returns a reason that an honest validator has given. Insufficient funds need a quorum, because a
    /// credit may still be on its way to some.
    /// A refusal of the recipients stands once the `connected` validators cannot give f + 1 acceptances.
    pub fn find_confirmed_reason(
        &self,
        committee: &Committee,
        connected: ValidatorSet,
    ) -> Option<RefusalReason> {
        let (quorum, honest_count) = (committee.get_quorum(), committee.get_max_faulty() + 1);
        let lacks_endorsers = ((self.voters | connected) - self.refusers).len() < honest_count;
        let unpaid_count = self.unadmitted.len() - self.small_order_count;
        let reasons = [
            (RefusalReason::InsufficientFunds, self.insufficient_count >= quorum),
            (RefusalReason::Applied, self.applied.len() >= honest_count),
            (RefusalReason::AppliedEarlier, self.applied_earlier.len() >= honest_count),
            (RefusalReason::Conflict, self.conflict.len() >= honest_count),
            (RefusalReason::Frozen, self.frozen_count >= honest_count),
            (RefusalReason::SequenceGap, self.gap_count >= honest_count),
            (RefusalReason::OpeningFee, lacks_endorsers && unpaid_count >= honest_count),
            (
                RefusalReason::SmallOrderRecipient,
                lacks_endorsers && self.small_order_count >= honest_count,
            ),
        ];
        reasons.into_iter().find_map(|(reason, is_confirmed)| is_confirmed.then_some(reason))
    }

    /// Returns the validators that say that the slot is applied or locked, which no retry changes.
    pub fn find_permanent_refusers(&self) -> ValidatorSet {
        self.applied | self.applied_earlier | self.conflict
    }

    /// Returns the validators whose refusal the accepting votes would reverse.
    pub fn find_endorsement_recipients(&self, committee: &Committee) -> ValidatorSet {
        let is_endorsed = (self.voters - self.refusers).len() > committee.get_max_faulty();
        if is_endorsed { self.unadmitted } else { ValidatorSet::default() }
    }

    /// Returns the validators that should get the certificate, if the slot turns out to have one.
    pub fn find_lagging_validators(&self) -> ValidatorSet {
        let lagging = (self.voters - self.refusers) | self.conflict;
        if lagging.is_empty() { lagging } else { (lagging | self.awaited) - self.applied }
    }

    /// Returns the fewest further votes that could make a quorum for or against the transfer.
    pub fn count_missing_votes(&self, committee: &Committee) -> usize {
        let acceptance_count = (self.voters - self.refusers).len();
        committee.get_quorum().saturating_sub(acceptance_count.max(self.insufficient_count))
    }
}
