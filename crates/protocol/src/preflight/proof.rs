//! The proof of one preflight, and what it establishes.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{AnswerList, Predicate, Preflight, StateReports, compute_medians};
use crate::{Address, Committee, Hash, OpeningFee, codec::read_list};

/// The position of a preflight in its batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreflightLeaf {
    /// The account's predicate as the validators received it: the client's, or the gateway's correction.
    pub predicate: Option<Predicate>,
    /// The index of the preflight's first predicate among those of the batch.
    pub first_index: u16,
    pub leaf_count: u16,
    pub index: u16,
    #[borsh(deserialize_with = "read_list")]
    pub path: Vec<Hash>,
    /// The validators' states, if `predicate` is a [`Predicate::Report`] that a quorum accepts.
    pub reports: Option<Box<StateReports>>,
}

/// A quorum's signed decision on each predicate of a preflight, which may refuse some. Fewer answers are a
/// proof only if they prove every predicate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreflightProof {
    pub leaf: PreflightLeaf,
    pub answers: AnswerList,
}

/// What a [`PreflightProof`] establishes.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct VerifiedPreflight {
    /// The account's predicate or its correction, if [`Predicate::get_threshold`] validators accept it. `None`
    /// proves nothing, because a gateway chooses the answers. A [`Predicate::Report`] becomes the
    /// [`Predicate::State`] with the median of each field, which lies between two honest validators' values.
    pub predicate: Option<Predicate>,
    /// For each recipient, whether f + 1 validators, and so an honest one, have its account.
    pub existence: Vec<(Address, bool)>,
    /// What an honest validator charges. It is `None` only if every recipient has an account.
    pub opening_fee: Option<OpeningFee>,
}

impl PreflightProof {
    /// Returns `None` unless a quorum has answered `request` or every predicate is proven, so that a gateway cannot
    /// cause a fee by withholding some answers. The signatures of a shared [`AnswerList`] are verified once.
    pub fn verify(&self, committee: &Committee, request: &Preflight) -> Option<VerifiedPreflight> {
        let account = match (request.account, self.leaf.predicate) {
            (None, None) => None,
            (Some((address, guess)), Some(predicate)) if guess.permits_correction(&predicate) => {
                Some((address, predicate))
            }
            _ => return None,
        };
        let preflight = Preflight { account, ..request.clone() };
        let batch_id =
            self.leaf.compute_batch_id(&preflight, &mut self.answers.lock_path_cache())?;
        let is_valid = self.answers.verify(committee, &batch_id)
            && (self.leaf.reports.iter())
                .all(|reports| reports.verify(self.leaf.first_index, request, &self.answers));
        is_valid.then(|| self.tally_answers(committee, request))?
    }

    /// The last step of [`Self::verify`], for a caller that has verified the proof or built it from valid answers.
    pub fn tally_answers(
        &self,
        committee: &Committee,
        request: &Preflight,
    ) -> Option<VerifiedPreflight> {
        let first_index = usize::from(self.leaf.first_index);
        let mut predicate = self.leaf.predicate.filter(|_| !self.is_refused(committee));
        if let Some(Predicate::Report(_)) = predicate {
            let pairs = self.leaf.reports.as_ref()?.reports.iter().zip(&*self.answers);
            let accepting = pairs.filter(|(_, answer)| !answer.body.refused.contains(first_index));
            let mut states = Vec::from_iter(accepting.map(|(report, _)| report.state));
            predicate = Some(Predicate::State(compute_medians(&mut states)));
        }
        let flags = (first_index + usize::from(request.account.is_some())..)
            .map(|index| self.answers.count_acceptances(index) > committee.get_max_faulty());
        let existence = Vec::from_iter(request.recipients.iter().copied().zip(flags));
        let opening_fee = self.answers.find_signed_fee(committee);
        let do_all_exist = existence.iter().all(|(_, exists)| *exists);
        let is_conclusive = match self.answers.len() >= committee.get_quorum() {
            true => do_all_exist || opening_fee.is_some(),
            false => do_all_exist && predicate.is_some() == request.account.is_some(),
        };
        is_conclusive.then_some(VerifiedPreflight { predicate, existence, opening_fee })
    }

    /// Returns whether the account's predicate has too few acceptances. It verifies nothing.
    pub fn is_refused(&self, committee: &Committee) -> bool {
        let index = self.leaf.first_index.into();
        (self.leaf.predicate).is_some_and(|each| {
            self.answers.count_acceptances(index) < each.get_threshold(committee)
        })
    }
}
